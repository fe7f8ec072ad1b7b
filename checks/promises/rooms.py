"""Hosts with little memory, or with different amounts. Each sees a `/proc/meminfo` of the trial's making."""

import dataclasses
import os
import re
from collections.abc import Iterable, Iterator, Sequence
from random import Random

import neighbours
from case import Case
from fleet import Fleet
from neighbours import LOSSES, destroy, refill
from record import COMMIT, RESUME, Event, logged, of_kind
from shapes import Shape

HOSTS, RANKS_A_HOST = 7, 6
AGENT_BYTES = (12 << 20) + (256 << 10) * min(RANKS_A_HOST, len(os.sched_getaffinity(0))) + (3 << 10) * HOSTS
NO_ROOM = re.compile("(too little memory to take over)")


def shape(draw: Random) -> Shape:
    return dataclasses.replace(neighbours.shape(draw), processes=HOSTS * RANKS_A_HOST, pace=None)


class SmallFleet(Fleet):
    """By the rule of docs/memory.md, each host has room for so many ranks, and half of one more."""

    def __init__(self, case: Case, rooms: Sequence[int]) -> None:
        super().__init__(case, 84, [None] * len(rooms))
        self.rooms = list(rooms)
        self.need = case.output(f"plan job.json -n {case.processes} --machines {HOSTS} --count count")["peak_rss_bytes"]

    def start(self, machines: Iterable[int], more: str = "") -> None:
        for machine in machines:
            kib = int(((self.rooms[machine] + 0.5) * self.need + AGENT_BYTES) * 32 / 31) >> 10
            (self.case.folder / f"meminfo-{machine}").write_text(f"MemTotal: {kib} kB\nMemAvailable: {kib} kB\n")
            script = f'mount --bind meminfo-{machine} /proc/meminfo && exec "$@"'
            self.case.wrapper = ["unshare", "-m", "sh", "-c", script, "-"]
            super().start([machine], f"--count count {more}")

    def settle(self) -> None:
        super().settle()
        loads = [[len(launch.ranks()), self.rooms[machine]] for machine, launch in self.launches.items()]
        self.case.recorder.add("loads", loads=loads)


def nearly_full(case: Case) -> None:
    """Each host has room for one more rank. So one can be lost, and after a second the job must wait for either."""
    with SmallFleet(case, [RANKS_A_HOST + 1] * HOSTS) as fleet:
        refill(fleet)
        victims = case.random.sample(fleet.machines[1:], 2)
        destroy(fleet, victims[:1], "stay away")
        with case.recorder.expecting(84, "a loss too many", [NO_ROOM.pattern, RESUME.pattern], LOSSES):
            fresh = fleet.since_now()
            fleet.kill(f"destroy host {victims[1]}", victims[1:])
            fleet.wipe(victims[1:])
            fleet.wait("word of the lack", lambda: logged(fresh(), NO_ROOM))
            fleet.start([case.random.choice(victims)])
            fleet.settle()
        fleet.finish()


def uneven(case: Case) -> None:
    """The hosts first lack the room for one rank. Then they have just enough, and then a host to spare."""
    draw, rooms = case.random, [1] * HOSTS
    for machine in draw.choices(range(HOSTS), [draw.random() for _ in rooms], k=case.processes - HOSTS - 1):
        rooms[machine] += 1
    with SmallFleet(case, rooms) as fleet:
        with case.recorder.expecting(84, f"room for {rooms} ranks", ["error: .*memory"], [COMMIT.pattern]):
            fleet.start(fleet.machines)
            fleet.finish(3)
        fleet.rooms[draw.randrange(HOSTS)] += 1
        refill(fleet)
        fleet.kill("kill everything", fleet.machines)
        victim = draw.randrange(1, HOSTS)
        for machine in draw.choices([k for k in fleet.machines if k != victim], k=fleet.rooms[victim]):
            fleet.rooms[machine] += 1
        refill(fleet)
        destroy(fleet, [victim], "stay away")
        fleet.finish()


def violations(events: list[Event]) -> Iterator[tuple[int, str]]:
    for event in of_kind(events, "loads"):
        if any(ranks > room for ranks, room in event["loads"]):
            yield 84, f"a host runs more ranks than it has room for: {event['loads']}"
