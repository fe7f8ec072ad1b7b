"""Hosts that are destroyed with their disks, under a stream of points: neighbours, racks, and those with spares."""

import subprocess
import time
from collections.abc import Iterator, Sequence
from random import Random

from case import Case
from fleet import Fleet
from launch import Process
from record import RESTART, RESUME, Event, address, of_kind
from shapes import Shape, served
from tampering import SYNCS, tampering
from trial import PATIENCE_S

# None of these may be needed, or be said to have happened.
LOSSES = ["builds again", "--accept-loss", "undone", r"\] started$"]


def shape(draw: Random, fewest: int = 12) -> Shape:
    return Shape(served(draw).job, draw.randint(fewest, fewest + 4), draw.choice([None, 7]))


def destroy(fleet: Fleet, victims: Sequence[int], how: str) -> None:
    """They stay away, or come back empty: at once, or at a new launch of all. The job needs the host that reads."""
    case, how = fleet.case, "return" if how == "stay away" and 0 in victims else how
    name = f"destroy hosts {list(victims)} of {len(fleet.machines)}, which {how}"
    killed = list(fleet.launches) if how == "are launched again" else victims
    with case.recorder.expecting(fleet.statement, name, says=[RESUME.pattern], never=LOSSES):
        fleet.kill(name, killed)
        fleet.wipe(victims)
        if how != "stay away":
            time.sleep(case.random.uniform(0, 1.5) * case.timeout_s * (how == "return"))
            fleet.start(killed)
        fleet.settle()


def refill(fleet: Fleet) -> None:
    fleet.start([machine for machine in fleet.machines if machine not in fleet.launches])
    fleet.settle()


def ways(draw: Random) -> list[str]:
    return draw.sample(["stay away", "return", "are launched again"], 3)


def neighbours(case: Case) -> None:
    """While a majority is left, more are destroyed once the others have made two copies again."""
    draw, count = case.random, case.random.choice([6, 7, 8, 9, 10, 11, 12, 12])
    length = max(2, count // 4)
    runs = [range(first, first + length) for first in range(count - length + 1)]
    with Fleet(case, 57, [None] * count) as fleet:
        refill(fleet)
        for how in ways(draw):
            destroy(fleet, draw.choice(runs[how == "stay away" :]), how)
            pairs = [(k, k + 1) for k in fleet.launches if k and k + 1 in fleet.launches]
            if how == "stay away" and len(fleet.launches) - 2 > count / 2:
                destroy(fleet, draw.choice(sorted(pairs)), how)
            refill(fleet)
        fleet.finish()


def two_of_five(case: Case) -> None:
    """The fewest hosts that can lose two."""
    with Fleet(case, 57, [None] * 5) as fleet:
        refill(fleet)
        first = case.random.randint(1, 3)
        destroy(fleet, [first, first + 1], "stay away")
        fleet.finish()


def racks(case: Case) -> None:
    """Racks of under half of the hosts, in any order, of which one may have no name. Each is lost in turn."""
    draw = case.random
    sizes = draw.choice([(2, 2, 2), (3, 3, 1), (3, 3, 2), (4, 3, 2), (4, 2, 2, 2), (5, 4, 2)])
    names = draw.sample(["a", "b", "c", "d", None], len(sizes))
    listed = draw.sample(names, sum(sizes), counts=sizes)
    with Fleet(case, 58, listed) as fleet:
        refill(fleet)
        for name, how in zip(names, 2 * ways(draw), strict=False):
            destroy(fleet, [machine for machine, rack in enumerate(listed) if rack == name], how)
            refill(fleet)
        fleet.finish()


def spares(case: Case) -> None:
    """As many hosts are lost as there are spares, one after the other. When they are back, a spare is lost."""
    draw = case.random
    working, count = draw.choice([(2, 1), (3, 1), (3, 2), (5, 2), (6, 3)])
    with Fleet(case, 59, [None] * (working + count), count) as fleet:

        def note_places() -> None:
            ranks = [[each.rank for each in fleet.launches[k].ranks()] if k in fleet.launches else None for k in hosts]
            case.recorder.add("places", working=ranks[:working], spares=ranks[working:])

        hosts = fleet.machines
        refill(fleet)
        note_places()
        for victim in draw.sample(range(1, working), count):
            destroy(fleet, [victim], "stay away")
            note_places()
        refill(fleet)
        note_places()
        fleet.kill("destroy an idle spare", spare := [draw.choice(hosts[working:])])
        fleet.wipe(spare)
        fleet.settle()
        note_places()
        fleet.finish()


def left_out(case: Case) -> None:
    """One host's syncs fail. Its launcher stays, and ends with the others."""
    with Fleet(case, 60, [None] * case.random.randint(3, 5)) as fleet:
        refill(fleet)
        victim = case.random.choice(fleet.machines[1:])
        launch, name = fleet.launches[victim], f"fail the syncs of host {victim}"
        case.recorder.add("fault", name=name)
        with (
            case.recorder.expecting(60, name, [rf"{address(victim)}\b.*Input/output error", RESUME.pattern], LOSSES),
            tampering([Process(launch.launcher.pid, victim, None)], SYNCS, "error=EIO"),
        ):
            fleet.wait("the end of its ranks", lambda: not launch.ranks())
            fleet.await_answers()
        fleet.finish()


def drain(case: Case, machine: int, expected: int) -> None:
    command = ["timeout", str(PATIENCE_S), case.binary, "drain", "--dir", f"host-{machine}"]
    case.recorder.add("fault", name=f"drain host {machine}")
    done = subprocess.run(command, cwd=case.folder, capture_output=True, text=True)
    case.recorder.add("drain", machine=machine, status=done.returncode, expected=expected, stderr=done.stderr)


def drained(case: Case) -> None:
    """As soon as the command returns, the host's disk goes, and so does the host that kept its copies."""
    count = case.random.randint(5, 8)
    with Fleet(case, 64, [None] * count) as fleet:
        refill(fleet)
        first = case.random.randrange(1, count // 2)
        leaver, partner = case.random.sample([first, first + count // 2], 2)
        with case.recorder.expecting(64, "a drain", never=[RESTART.pattern]):
            drain(case, 0, expected=1)
            fleet.settle()
            drain(case, leaver, expected=0)
            case.finish([fleet.launches.pop(leaver)], 75)
        fleet.wipe([leaver])
        destroy(fleet, [partner], "stay away")
        refill(fleet)
        fleet.finish()


def violations(case: list[Event]) -> Iterator[tuple[int, str]]:
    for event in of_kind(case, "drain"):
        if event["status"] != event["expected"]:
            yield 64, f"draining host {event['machine']} gave {event['status']}: {event['stderr']}"
    for event in of_kind(case, "tried again"):
        if not 0.9 * event["due"] <= event["after"] <= 1.5 * event["due"]:
            yield 81, f"a host was tried again after {event['after']:.1f} s, and was due after {event['due']}"
    places = of_kind(case, "places")
    for place in places:
        homes = list(zip(places[0]["working"], place["working"], strict=True))
        if any(now not in (None, first) for first, now in homes):
            yield 59, f"with spares, the hosts' ranks went from {places[0]['working']} to {place['working']}"
        if sorted(filter(None, place["spares"])) != (lost := sorted(first for first, now in homes if now is None)):
            yield 59, f"the spares run {place['spares']}, and the lost hosts ran {lost}"
