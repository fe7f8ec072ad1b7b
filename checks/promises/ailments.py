"""Hosts that fall ill under a stream of points: the leader, two at once, and the keeper of a rank's last copy."""

import contextlib
import dataclasses
import itertools
import re
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from random import Random
from signal import SIGKILL

import unwell
from case import Case
from faults import suspended
from fleet import Fleet
from launch import Launch, Process, descendants, send
from neighbours import LOSSES, destroy, drain, refill
from record import RESUME, address, logged, of_kind
from shapes import Shape
from tampering import SYNCS, tampering

# The log gives these reasons for leaving a host out.
SICK = {"failed disk": "Input/output error", "full disk": "No space left", "dying ranks": "is left out"}
# After these, the job cannot count on a host's copies.
DISKLESS = ["destroyed", "frozen", "failed disk", "full disk"]
QUICK = [*DISKLESS, "dying ranks", "drained"]
NAMED_S, LEFT_OUT_S, SICK_S, DRAIN_S, RACK_S = 15, 40, 5, 2, 10


def patient(draw: Random) -> Shape:
    """A slow host is not taken for a silent one, and one that returns is soon taken in."""
    return dataclasses.replace(unwell.shape(draw), timeout_s=8)


@contextlib.contextmanager
def killing_ranks(launch: Launch) -> Iterator[None]:
    def kill() -> None:
        while not over.wait(0.002):
            send([rank.pid for rank in launch.ranks()], SIGKILL)

    over = threading.Event()
    with ThreadPoolExecutor() as pool:
        killer = pool.submit(kill)
        try:
            yield
        finally:
            over.set()
        killer.result()


@contextlib.contextmanager
def draining(fleet: Fleet, victim: int) -> Iterator[None]:
    launch = fleet.launches.pop(victim)
    with ThreadPoolExecutor() as pool:
        command = pool.submit(drain, fleet.case, victim, 0)
        yield
        command.result()
    fleet.case.finish([launch], 75)
    fleet.wipe([victim])


def ailing(fleet: Fleet, victim: int, how: str) -> contextlib.AbstractContextManager[None]:
    launch, name = fleet.launches[victim], f"host {victim}: {how}"
    if how == "drained":
        return draining(fleet, victim)
    if how == "destroyed":
        fleet.kill(name, [victim])
        fleet.wipe([victim])
        return contextlib.nullcontext()
    fleet.case.recorder.add("fault", name=name)
    if how == "frozen":
        return suspended([launch.launcher.pid, *descendants(launch.launcher.pid)])
    if how == "dying ranks":
        return killing_ranks(launch)
    if error := {"failed disk": "EIO", "full disk": "ENOSPC"}.get(how):
        return tampering([Process(launch.launcher.pid, victim, None)], SYNCS, f"error={error}")
    return unwell.slowing(how, victim, launch)


def await_answers_without(fleet: Fleet, victims: Sequence[int]) -> None:
    def others_run_all() -> bool:
        others = [launch for machine, launch in fleet.launches.items() if machine not in victims]
        return len({each.rank for launch in others for each in launch.ranks()}) == fleet.case.processes

    fleet.wait(f"a take-over from hosts {list(victims)}", others_run_all)
    fleet.await_answers()


def restart(fleet: Fleet, victims: Sequence[int]) -> None:
    if left := [victim for victim in victims if victim in fleet.launches]:
        fleet.kill(f"restart the launchers of hosts {left}", left)
    refill(fleet)


def sicken(fleet: Fleet, victim: int, how: str) -> None:
    says = [rf"{address(victim)}\b.*{SICK[how]}", RESUME.pattern]
    never = [*LOSSES, bystander_left_out([victim])]
    with (
        fleet.case.recorder.expecting(fleet.statement, f"host {victim}: {how}", says, never),
        ailing(fleet, victim, how),
    ):
        await_answers_without(fleet, [victim])


def bystander_left_out(victims: Sequence[int]) -> str:
    return rf"\b(?!(?:{'|'.join(map(address, victims))}) )127\.0\.0\.\d+ is left out"


def sick_host(case: Case, how: str) -> None:
    """Its launcher stays, and ends with the others."""
    with Fleet(case, 60, [None] * case.random.randint(3, 5)) as fleet:
        refill(fleet)
        sicken(fleet, case.random.choice(fleet.machines[1:]), how)
        fleet.finish()


def sick_reader(case: Case) -> None:
    """The host that leads and reads the points falls ill in each way, in a launch of its own."""
    with Fleet(case, 60, [None] * case.random.randint(3, 6)) as fleet:
        for how in case.random.sample(list(SICK), len(SICK)):
            refill(fleet)
            sicken(fleet, 0, how)
            fleet.finish()


def tried_again(case: Case) -> None:
    """One host recovers by itself. Another's launcher is restarted."""
    with Fleet(case, 81, [None] * 5) as fleet:
        refill(fleet)
        first, second = case.random.sample(fleet.machines[1:], 2)
        fresh, start = fleet.since_now(), time.time()
        sicken(fleet, first, "dying ranks")
        fleet.wait("its ranks' return", fleet.launches[first].ranks)
        left_at = min((at for at, _ in logged(fresh(), re.compile("(is left out)"))), default=start)
        case.recorder.add("tried again", after=time.time() - left_at, due=10 * case.timeout_s)
        fleet.settle()
        sicken(fleet, second, "failed disk")
        restart(fleet, [second])
        fleet.finish()


def strike_two(fleet: Fleet, victims: Sequence[int], ways: Sequence[str]) -> None:
    """The second fault comes with the first, or as the job recovers from it. Partners are half the list apart."""
    case, name = fleet.case, " and ".join(f"host {k}: {how}" for k, how in zip(victims, ways, strict=True))
    may_lose = abs(victims[0] - victims[1]) * 2 == len(fleet.machines) and set(ways) <= set(DISKLESS)
    says, never = ([], ["--accept-loss", "undone"]) if may_lose else ([RESUME.pattern], LOSSES)
    with (
        case.recorder.expecting(fleet.statement, name, says, [*never, "two histories", bystander_left_out(victims)]),
        contextlib.ExitStack() as stack,
    ):
        if may_lose:
            case.recorder.add("may build again")
        stack.enter_context(ailing(fleet, victims[0], ways[0]))
        time.sleep(case.random.choice([0, case.random.uniform(0, 0.3), case.random.uniform(0, 4)]))
        stack.enter_context(ailing(fleet, victims[1], ways[1]))
        await_answers_without(fleet, victims)


def two_faults(case: Case, who: str) -> None:
    """Three times, two faults of different kinds hit strangers, partners, or the reader and any other."""
    draw, half = case.random, case.random.choice([3, 4])
    deck = draw.sample(QUICK, len(QUICK))
    with Fleet(case, 79, [None] * 2 * half) as fleet:
        refill(fleet)
        for turn, sickness in enumerate(draw.sample(list(SICK), len(SICK))):
            first, ways = draw.randrange(1, half), deck[2 * turn : 2 * turn + 2]
            victims = [first, first + half]
            if who == "strangers":
                victims[1] = draw.choice([k for k in fleet.machines[1:] if k not in victims])
            if who == "reader":
                victims = [0, draw.choice(fleet.machines[1:])]
                ways = [sickness, draw.choice([how for how in QUICK if how != sickness])]
            order = draw.choice([1, -1])
            strike_two(fleet, victims[::order], ways[::order])
            with case.recorder.expecting(79, f"the return of hosts {victims}", never=[*LOSSES, "two histories"]):
                restart(fleet, [k for k, how in zip(victims, ways, strict=True) if how != "frozen"])
        fleet.finish()


def slow_and_sick(case: Case) -> None:
    """Any host turns slow, and another then has a fault of a quick kind."""
    draw = case.random
    with Fleet(case, 79, [None] * 6) as fleet:
        refill(fleet)
        slow = draw.choice(fleet.machines)
        other = draw.choice([k for k in fleet.machines[1:] if k != slow])
        strike_two(fleet, [slow, other], [draw.choice(unwell.CAUSES), draw.choice(QUICK)])
        fleet.finish()


def slow_keeper(case: Case, cause: str) -> None:
    """A slow host's partner is destroyed: at once, when the host is named, or as it is left out."""
    draw = case.random
    with Fleet(case, 80, [None] * 6) as fleet:
        refill(fleet)
        partner = draw.choice(fleet.machines[1:])
        slow, words = (partner + 3) % 6, draw.choice([None, "is slow", "is left out"])
        says, never = [RESUME.pattern], [*LOSSES, bystander_left_out([slow, partner])]
        with case.recorder.expecting(80, f"host {slow} has the last copy", says, never), ailing(fleet, slow, cause):
            if words:
                unwell.await_log(fleet, f"{address(slow)} {words}")
            with ailing(fleet, partner, "destroyed"):
                await_answers_without(fleet, [slow, partner])
        fleet.finish()


@contextlib.contextmanager
def pausing_at_most(fleet: Fleet, name: str, limit_s: float) -> Iterator[None]:
    fresh, start = fleet.since_now(), time.time()
    yield
    times = [start, *(event["time"] for event in of_kind(fresh(), "stdout"))]
    pause = max(later - earlier for earlier, later in itertools.pairwise(times))
    fleet.case.recorder.add("deadline", statement=82, name=f"the pause after {name}", took=pause, limit=limit_s)


def timed(case: Case) -> None:
    """Each fault of a host that has a time limit, one at a time."""
    draw = case.random
    with Fleet(case, 82, list("aabbccc")) as fleet:
        refill(fleet)
        for how, victim in zip([*SICK, "drained"], draw.sample(fleet.machines[1:], 4), strict=True):
            with pausing_at_most(fleet, how, SICK_S if how in SICK else DRAIN_S), ailing(fleet, victim, how):
                await_answers_without(fleet, [victim])
            restart(fleet, [victim])
        with pausing_at_most(fleet, "a lost rack", RACK_S):
            destroy(fleet, draw.choice([[2, 3], [4, 5, 6]]), "stay away")
        refill(fleet)
        fresh, start, cause = fleet.since_now(), time.time(), draw.choice(unwell.CAUSES)
        unwell.slow_down(case, fleet, draw.choice(fleet.machines), cause)
        for words, limit in ("is slow", NAMED_S), ("resumed from", LEFT_OUT_S):
            took = min((at for at, _ in logged(fresh(), re.compile(f"({words})"))), default=time.time()) - start
            case.recorder.add("deadline", statement=82, name=f"'{words}' after {cause}", took=took, limit=limit)
        fleet.finish()
