"""A build on hosts with one core each, whose network is so slow that most cuts get no second copy."""

import contextlib
import os
import re
import subprocess
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from random import Random

import neighbours
import shelves
from case import Case
from faults import suspended
from record import BEGUN, SAVED, Event, begun_at, logged, of_kind, of_launch, periods
from shapes import LONG_TIMEOUT_S, Shape, example, with_points
from shelves import LOSSES, STAND_IN, ShelvedFleet

LOCAL_SAVE = re.compile(r"\] local save of round (\d+)")
WARNING = re.compile("(saves only to its own disk)")
GOING_BACK = re.compile(r"lack their local save; going back to round (\d+)")
COVERED = re.compile(r"\] parity covers round (\d+)")
WITH_PARITY = re.compile("(parity covers some of those saves)")
HOSTS = 5
# The ranks do not wait for parity, so a few saves can overtake it.
MOST_SAVES_AHEAD = 3


def shape(draw: Random) -> Shape:
    job = with_points(draw, example("ising-1m") | {"min_coefficient": draw.uniform(4.5e-4, 5.5e-4)}, 2)
    return Shape(job, draw.randint(HOSTS, 7), None, LONG_TIMEOUT_S, STAND_IN)


@contextlib.contextmanager
def slow_network() -> Iterator[None]:
    """With large buffers, a copy would seem to have left long before it had."""
    Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 16384 65536")
    limit = "ip link set lo mtu 9000 && tc qdisc add dev lo root tbf rate 48mbit burst 64k latency 400ms"
    subprocess.run(limit, shell=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)


class SlowFleet(ShelvedFleet):
    def __init__(self, case: Case) -> None:
        super().__init__(case, 73, HOSTS)
        self.options = case.random.choice(["", "--count count"])
        self.budget = case.random.choice([self.least, 2 * self.ample])

    def start(self, machines: Iterable[int], more: str = "") -> None:
        """Copies count as a cost only on a host with no spare core."""
        cores = sorted(os.sched_getaffinity(0))
        for machine in machines:
            self.case.wrapper = ["taskset", "-c", str(cores[(os.getpid() + machine) % len(cores)])]
            super().start([machine], more)

    def refill(self, budget: int = 0) -> None:
        super().refill(budget or self.budget)

    def any_but_the_reader(self) -> int:
        return self.case.random.choice(sorted(self.launches)[1:])

    def owe_the_save(self) -> None:
        self.case.recorder.add("save owed", launch=self.launches[0].number)


Hit = Callable[[SlowFleet], None]


def kill_a_rank(fleet: SlowFleet) -> None:
    fleet.owe_the_save()
    shelves.kill_a_rank(fleet)


def kill_everything(fleet: SlowFleet) -> None:
    fleet.owe_the_save()
    shelves.kill_everything(fleet)


def stop_and_wipe(fleet: SlowFleet) -> None:
    """The stop must have given the save its second copies."""
    fleet.owe_the_save()
    victim = fleet.case.random.choice(sorted(fleet.launches))
    shelves.stop(fleet)
    fleet.wipe([victim])
    with fleet.until_begun():
        fleet.refill()


def drain_and_wipe(fleet: SlowFleet) -> None:
    fleet.owe_the_save()
    with fleet.until_begun():
        neighbours.drain(fleet.case, victim := fleet.any_but_the_reader(), 0)
        fleet.case.finish([fleet.launches.pop(victim)], 75)
        fleet.wipe([victim])


def wipe(fleet: SlowFleet) -> None:
    fleet.case.recorder.add("save lost", launch=fleet.launches[0].number)
    with fleet.until_begun():
        fleet.kill("wipe a host, which returns", victims := [fleet.any_but_the_reader()])
        fleet.wipe(victims)
        fleet.refill()


def wipe_neighbours(fleet: SlowFleet) -> None:
    first = fleet.case.random.randrange(1, HOSTS - 1)
    fleet.case.recorder.add("save lost", launch=fleet.launches[0].number)
    with fleet.until_begun():
        fleet.kill("wipe two neighbours, which return", victims := [first, first + 1])
        fleet.wipe(victims)
        fleet.refill()


def damage(fleet: SlowFleet) -> None:
    fleet.case.recorder.add("save lost", launch=fleet.launches[0].number)
    with suspended(fleet.ranks()):
        shelves.flip_bits(fleet.case, fleet.case.folder / f"host-{fleet.case.random.choice(fleet.machines)}")
    shelves.kill_a_rank(fleet)


def walk(case: Case, hits: list[Hit]) -> None:
    """Each hit follows a new local save. Once the job is ready, no loss of a host may take it back into its build."""
    with SlowFleet(case) as fleet, case.recorder.expecting(73, "local saves", [WARNING.pattern], LOSSES):

        def saves_again() -> bool:
            fresh, reader = fleet.since_now(), {"launch": fleet.launches[0].number}
            fleet.wait("a local save", lambda: fleet.lines() or logged(of_launch(fresh(), reader), LOCAL_SAVE))
            return not fleet.lines()

        with slow_network():
            fleet.refill()
            for hit in hits:
                if saves_again():
                    hit(fleet)
            saves_again()
        fleet.wait("the end of the build", fleet.lines)
        fleet.owe_the_save()
        shelves.destroy(fleet, fleet.any_but_the_reader())
        fleet.await_answers()
        fleet.finish()


def killed(case: Case) -> None:
    walk(case, [kill_a_rank, kill_a_rank, kill_everything])


def lost(case: Case) -> None:
    walk(case, [kill_a_rank, *case.random.sample([wipe, damage], 2)])


def rack_lost(case: Case) -> None:
    walk(case, [wipe_neighbours])


def stopped(case: Case) -> None:
    walk(case, [kill_a_rank, *case.random.sample([drain_and_wipe, stop_and_wipe], 2)])


def violations(case: list[Event]) -> Iterator[tuple[int, str]]:
    """The judge of statement 2 sees that no reported commit is undone."""
    owed = 0
    for at, event in enumerate(case):
        if event["kind"] == "save owed":
            owed = max([owed, *(int(round_) for _, round_ in logged(of_launch(case[:at], event), LOCAL_SAVE)[-1:])])
        elif event["kind"] == "save lost":
            owed = 0
        elif any(round_ < owed for round_ in begun_at([event])):
            yield 73, f"{event['line']!r} comes after the local save of round {owed}, which was not lost"
    for loss, *rest in periods(case, "save lost"):
        before = of_launch(case[: case.index(loss)], loss)
        saved, began = int(logged(before, LOCAL_SAVE)[-1][1]), logged(before, BEGUN)[-1][0]
        lines = of_kind(of_launch(rest, loss), "stderr")
        start = next((at for at, line in enumerate(lines) if logged([line], BEGUN)), None)
        if start is None or begun_at(lines)[0] >= saved:
            continue
        if not logged(lines, GOING_BACK):
            yield 74, f"the job went back behind the local save of round {saved}, and did not say so"
        earlier = before + lines[:start]
        if all(time < began for time, _ in logged(earlier, SAVED)) and not has_covered_own_save(before):
            has_parity = bool(logged(of_launch(case, loss), WITH_PARITY))
            for line in lines[start:]:
                for _, round_ in logged([line], LOCAL_SAVE):
                    later = rest[rest.index(line) + 1 :]
                    if int(round_) < saved and not (has_parity and is_being_covered(int(round_), later, loss)):
                        yield 75, f"round {round_} got only a local save, though all up to {saved} had just been lost"


def has_covered_own_save(lines: list[Event]) -> bool:
    """Whether the last attempt has covered a later round than it began at."""
    began, round_ = logged(lines, BEGUN)[-1]
    return any(time >= began and int(covered) > int(round_ or 0) for time, covered in logged(lines, COVERED))


def is_being_covered(round_: int, later: list[Event], loss: Event) -> bool:
    """Whether the next parity is of this save or of an earlier one, unless a hit or a commit comes first."""
    saves = 0
    for event in later:
        own = of_launch([event], loss)
        saves += len(logged(own, LOCAL_SAVE))
        if event["kind"] == "save owed" or logged(own, SAVED):
            return True
        if logged(own, BEGUN) or saves > MOST_SAVES_AHEAD:
            return False
        for _, covered in logged(own, COVERED):
            return int(covered) <= round_
    return True
