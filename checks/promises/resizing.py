"""A job that is cut apart or paused while it moves to another P."""

import contextlib
import itertools
import random
import re
import time
from collections.abc import Callable
from pathlib import Path
from signal import SIGTERM

from case import Case, wait
from faults import dropping, suspended
from launch import Launch
from record import BEGUN, COMMIT, CULPRIT, SAVED, Recorder, logged
from steps import STEPS
from trial import TIMEOUT_S, Stuck

RESIZES = 3
FAULTS = ("freeze", "cut off", "cut apart", "pause")
RESIZED = re.compile(r"(resized) from")


def strike(launch: Launch, first: int, machines: int, draw: random.Random, how: str) -> None:
    """Hits the launch of event `first` as its ranks start, move or have moved, until well after a victim is named."""
    recorder, (a, b) = launch.recorder, draw.sample(range(machines), 2)
    wait("ranks", lambda: launch.has_ended() or len({rank.machine for rank in launch.ranks()}) == machines)
    processes, sign = launch.processes(), draw.choice([None, BEGUN, BEGUN, RESIZED])
    wait("the resize", lambda: not sign or launch.has_ended() or logged(recorder.events[first:], sign))
    victims = [process for process in processes if process.machine == a]
    pairs = [(a, other) for other in range(machines) if other == b or (other != a and how == "cut off")]
    pairs = draw.choice([pairs, [(y, x) for x, y in pairs], pairs + [(y, x) for x, y in pairs]])
    if how == "pause":
        victims = [victim for victim in victims if victim.rank is not None][:1]
    # A rank that is suspended before it joins is absent too.
    words = {"pause": "stopped|absent", "freeze": "cut off|stopped"}.get(how, "cut off")
    right = rf"\d+ on machine-({a}|{b if how == 'cut apart' else a}) is ({words})"
    name = f"{how} machine {a}" + f", losing {pairs}" * how.startswith("cut")
    with (
        recorder.expecting(52, name, never=[rf"\] restart \d+: (?!rank {right})"]),
        contextlib.ExitStack() as stack,
    ):
        # The others stand still until the fault is in place, since a resize can take less time than `nft`.
        held = [victim.pid for victim in victims] * (not how.startswith("cut"))
        with suspended([each.pid for each in processes if each.rank is not None and each.pid not in held]):
            stack.enter_context(dropping(pairs) if how.startswith("cut") else suspended(held))
            recorder.add("fault", name=name, is_in_resize=not logged(recorder.events[first:], COMMIT))
        seen = len(recorder.events)
        wait(f"a name for: {name}", lambda: launch.has_ended() or logged(recorder.events[seen:], CULPRIT))
        end = time.time() + draw.uniform(0.5, 1.5) * TIMEOUT_S
        wait("the fault's end", lambda: launch.has_ended() or time.time() > end)
        stack.close()
        seen = len(recorder.events)
        wait("a commit", lambda: launch.has_ended() or logged(recorder.events[seen:], SAVED))


def carry(start: Callable[[int, str], Launch], recorder: Recorder, draw: random.Random, processes: int) -> None:
    """Stops a job, and hits it as it moves, again and again. Half of the jobs have shared storage."""
    machines = draw.randint(3, min(5, processes))
    options = f"--machines {machines} --resize" + draw.choice(["", " --shared-storage"])
    seen, launch = len(recorder.events), start(processes, options)
    wait("a commit", lambda: launch.has_ended() or logged(recorder.events[seen:], COMMIT))
    for how in draw.sample(FAULTS, RESIZES):
        if launch.has_ended():
            break
        recorder.add("fault", name="SIGTERM")
        launch.launcher.send_signal(SIGTERM)
        wait("the launcher's exit", launch.has_ended)
        if launch.launcher.returncode == 0:
            break
        launch.finish(75)
        processes = draw.choice([each for each in range(machines, 14) if each != processes])
        recorder.add("resize", new=processes)
        with recorder.expecting(52, f"a resize to {processes}", says=[RESIZED.pattern]):
            seen, launch = len(recorder.events), start(processes, options)
            strike(launch, seen, machines, draw, how)
            wait("a commit", lambda: launch.has_ended() or logged(recorder.events[seen:], COMMIT))  # noqa: B023
    wait("the launcher's exit", launch.has_ended)
    launch.finish(0)


def solved(case: Case) -> None:
    def start(processes: int, options: str) -> Launch:
        case.processes = processes
        return case.start(f"--dir state {options}")

    carry(start, case.recorder, case.random, case.processes)
    case.run_calmly(case.processes)


def declared(binaries: Path, folder: Path, seed: str, seconds: float) -> None:
    """The solver of `steps`, whose keys really move."""
    recorder, draw, deadline = Recorder(folder), random.Random(seed), time.time() + seconds
    recorder.add("trial", workload="steps", steps=STEPS, is_crowded=False)
    launches: list[Launch] = []

    def start(processes: int, options: str) -> Launch:
        options = f"run -n {processes} --dir state-{number} --commit-every {pace} --timeout {TIMEOUT_S}s {options}"
        command = [str(binaries / "hashferry"), *options.split(), "--json", "--", str(binaries / "stepper"), str(STEPS)]
        launches.append(Launch(command, folder, recorder))
        return launches[-1]

    try:
        for number in itertools.takewhile(lambda _: time.time() < deadline, itertools.count()):  # noqa: B007
            recorder.add("afresh")
            pace = draw.choice([1, 10])
            carry(start, recorder, draw, draw.randint(4, 9))
    except Stuck as error:
        recorder.add("stuck", why=str(error))
    finally:
        for launch in launches:
            launch.kill()
