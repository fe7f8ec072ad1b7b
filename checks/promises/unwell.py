"""Hosts that turn slow under a stream of points, and a pair that is lost with both copies of its ranks."""

import contextlib
import dataclasses
import os
import subprocess
import time
from collections.abc import Iterator
from random import Random

import neighbours
from case import Case
from faults import filtering
from fleet import Fleet
from launch import Launch, Process
from record import RESUME, address
from shapes import LONG_TIMEOUT_S, Shape, narrow_circuit, with_points
from shelves import STAND_IN
from tampering import SYNCS, tampering

CAUSES = ["short of CPU", "packet loss", "slow disk"]
NOISE_S = 45


def shape(draw: Random) -> Shape:
    return dataclasses.replace(neighbours.shape(draw, fewest=7), timeout_s=LONG_TIMEOUT_S)


@contextlib.contextmanager
def crowding(launch: Launch) -> Iterator[None]:
    """Puts a host on one core, beside many busy programs."""
    core = str(max(os.sched_getaffinity(0)))
    for pid in launch.launcher.pid, *(rank.pid for rank in launch.ranks()):
        subprocess.run(["taskset", "-acp", core, str(pid)], check=True, stdout=subprocess.DEVNULL)
    with contextlib.ExitStack() as stack:
        for _ in range(40):
            loop = stack.enter_context(subprocess.Popen(["taskset", "-c", core, "sh", "-c", "while :; do :; done"]))
            stack.callback(loop.kill)
        yield


@contextlib.contextmanager
def throttling(machine: int) -> Iterator[None]:
    """Holds what a host sends to 100 Mbit/s."""
    limit = "tc qdisc add dev lo root handle 1: htb"
    limit += " && tc class add dev lo parent 1: classid 1:1 htb rate 100mbit quantum 1500"
    limit += f" && tc filter add dev lo parent 1: protocol ip u32 match ip src {address(machine)} flowid 1:1"
    subprocess.run(limit, shell=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)


def slowing(cause: str, machine: int, launch: Launch) -> contextlib.AbstractContextManager[None]:
    if cause == "packet loss":
        ends = (f"ip {end} {address(machine)}" for end in ("saddr", "daddr"))
        return filtering("".join(f"{end} numgen random mod 100 < 20 drop\n" for end in ends))
    if cause == "slow disk":
        return tampering([Process(launch.launcher.pid, machine, None)], SYNCS, "delay_enter=1s")
    return throttling(machine) if cause == "slow link" else crowding(launch)


def slow_hosts(case: Case) -> None:
    """Three hosts of seven turn slow, each in its own way and one after the other."""
    causes = case.random.sample(CAUSES, 3)
    with Fleet(case, 65, [None] * 7) as fleet:
        neighbours.refill(fleet)
        for cause, victim in zip(causes, case.random.sample(fleet.machines[1:], 3), strict=True):
            slow_down(case, fleet, victim, cause)
        fleet.finish()


def slow_reader(case: Case) -> None:
    """The host that leads and reads the points turns slow, and then the one that has taken over rank 0."""
    causes = case.random.sample(CAUSES, 2)
    with Fleet(case, 65, [None] * 7) as fleet:
        neighbours.refill(fleet)
        for victim, cause in enumerate(causes):
            slow_down(case, fleet, victim, cause)
        fleet.finish()


def talkative(draw: Random) -> Shape:
    """Nothing is pruned, so an evaluation sends megabytes."""
    job = with_points(draw, narrow_circuit(draw, 9, draw.randint(150, 200)), 2)
    return Shape(job, 7, None, LONG_TIMEOUT_S, STAND_IN)


def slow_link(case: Case) -> None:
    with Fleet(case, 65, [None] * 7) as fleet:
        neighbours.refill(fleet)
        slow_down(case, fleet, case.random.choice(fleet.machines), "slow link")
        fleet.finish()


def all_alike(case: Case) -> None:
    """Every host loses packets, and then every disk is slow, each for twice as long as one host would be borne."""
    with Fleet(case, 83, [None] * 7) as fleet:
        neighbours.refill(fleet)
        slow_disks = [slowing("slow disk", machine, launch) for machine, launch in fleet.launches.items()]
        for name, noise in ("packet loss", [filtering("numgen random mod 100 < 3 drop\n")]), ("slow disk", slow_disks):
            case.recorder.add("fault", name=f"every host: {name}")
            never = ["is left out", RESUME.pattern, *neighbours.LOSSES]
            with case.recorder.expecting(83, f"every host: {name}", never=never), contextlib.ExitStack() as stack:
                for each in noise:
                    stack.enter_context(each)
                time.sleep(NOISE_S)
                fleet.await_answers()
        fleet.finish()


def slow_down(case: Case, fleet: Fleet, victim: int, cause: str) -> None:
    host, launch, name = address(victim), fleet.launches[victim], f"host {victim}: {cause}"
    says = [rf"on {host} is slow .*{cause}", rf"{host} is left out"]
    never = [rf"on (?!{host} )\S+ is slow", *neighbours.LOSSES]
    case.recorder.add("fault", name=name)
    with case.recorder.expecting(65, name, says, never), slowing(cause, victim, launch):
        await_log(fleet, f"{host} is left out")
        fleet.await_answers()


def await_log(fleet: Fleet, words: str) -> None:
    events = fleet.since_now()
    fleet.wait(f"the words '{words}'", lambda: any(words in event.get("line", "") for event in events()))


def lost_pair(case: Case) -> None:
    """Two hosts that keep each other's copies stay away. Later they return, with their folders or without."""
    count, never = case.random.randint(5, 8), [*neighbours.LOSSES[1:], "two histories"]
    with Fleet(case, 66, [None] * count) as fleet:
        neighbours.refill(fleet)
        for is_wiped in case.random.sample([False, True], 2):
            first = case.random.randrange(1, count // 2)
            pair = [first, first + count // 2]
            with case.recorder.expecting(66, f"lose hosts {pair}", ["builds again"], never):
                fleet.kill(f"kill hosts {pair}", pair)
                case.recorder.add("loss")
                fleet.wipe(pair * is_wiped)
                fleet.settle()
                neighbours.refill(fleet)
        fleet.finish()
