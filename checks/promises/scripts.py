"""Trials of the witness that follow a script: failing or slow disks, ranks that are early or absent, and the pace."""

import contextlib
import itertools
import time
from collections.abc import Callable
from pathlib import Path
from signal import SIGKILL

from changes import changes
from connections import connections, openings
from faults import SHORT_S, announce, any_machine, suspended, wait_for_death
from record import BEGUN, COMMIT, WAITED, WAITING, WAIVER, logged
from shapes import LONG_TIMEOUT_S
from stops import stops
from takeovers import harried, takeover
from tampering import HANG, SYNCS, WRITES, tampering
from trial import TIMEOUT_S, Stuck, Trial

PACE_S = 32.0
# At a pace of 100 rounds the witness cuts every second, and `strace` takes a moment to attach.
NEXT_CUT_S = 1.5


def hang_disk(trial: Trial, calls: str) -> None:
    machine, victims = any_machine(trial)
    name, seen = f"hang {calls} on machine {machine}", len(trial.recorder.events)
    announce(trial, name, victims, [])

    def is_named() -> bool:
        return any("stalled" in line for _, line in logged(trial.recorder.events[seen:], WAITING))

    bystander = rf"on machine-(?!{machine})\d+ is stalled"
    with (
        trial.recorder.expecting(22, name, says=[f"on machine-{machine} is stalled"], never=[bystander]),
        tampering(victims, calls, HANG),
    ):
        trial.wait("a stalled disk's name", is_named)
        with trial.recorder.expecting(4, name, never=[COMMIT.pattern]):
            time.sleep(TIMEOUT_S + 2)


def fail_disk(trial: Trial, calls: str) -> None:
    machine, victims = any_machine(trial)
    name = f"fail {calls} on machine {machine}"
    announce(trial, name, victims, [])
    with (
        trial.recorder.expecting(6, name, says=[f"error: .*machine-{machine}.*disk/state/.*Input/output error"]),
        tampering(victims, calls, "error=EIO"),
    ):
        trial.finish(75)
    trial.start()


def disks(trial: Trial) -> None:
    trial.start()
    trial.settle()
    for fault in (hang_disk, fail_disk):
        for calls in (SYNCS, WRITES):
            fault(trial, calls)
            trial.settle()
    trial.release()
    trial.finish(0)


def early(trial: Trial) -> None:
    """First a true deadlock. Then most ranks finish, while two wait for partners that are merely late."""
    trial.release()
    (trial.folder / "epilogue").touch()
    deserter = trial.random.randrange(trial.processes)
    (flag := trial.folder / f"deserter-{deserter}").touch()
    announce(trial, flag.name, [], [])
    with trial.recorder.expecting(23, flag.name, says=[f"error: .*deadlocked.*rank {deserter}, which has finished"]):
        trial.start(max_restarts=0)
        trial.finish(1)
    flag.unlink()
    for ready in trial.folder.glob("ready-*"):
        ready.unlink()
    late = trial.random.sample(range(trial.processes), 2)
    announce(trial, f"ranks {late} are late", [], [])
    for rank in late:
        (trial.folder / f"late-{rank}").touch()
    trial.start()
    trial.wait("the epilogue", lambda: len(list(trial.folder.glob("ready-*"))) == trial.processes)
    for rank in late:
        time.sleep(TIMEOUT_S + trial.random.uniform(0, 2))
        # Its partner still shows a wait that is older than the timeout when the late rank finishes.
        with suspended([other.pid for other in trial.launch.ranks() if other.rank not in late]):
            (trial.folder / f"late-{rank}").unlink()
            time.sleep(SHORT_S)
    trial.finish(0)


def pace(trial: Trial) -> None:
    trial.start()
    time.sleep(PACE_S)
    trial.recorder.add("paced", is_hasty=(trial.folder / "hasty").exists())
    trial.release()
    trial.finish(0)


def hasty(trial: Trial) -> None:
    (trial.folder / "hasty").touch()
    pace(trial)


def interval(trial: Trial) -> None:
    """A commit may take the 2 s that every time limit here allows, and the disk as much again."""
    seconds, events = trial.random.randint(3, 6), trial.recorder.events
    trial.start(more=f"--commit-interval {seconds}s")
    trial.wait("the start", lambda: logged(events, BEGUN))
    time.sleep(PACE_S)
    times = [at for at, _ in logged(events, BEGUN)[:1] + logged(events, COMMIT)] + [time.time()]
    for name, took, limit in [
        ("the longest gap between commits", max(b - a for a, b in itertools.pairwise(times)), 1.25 * seconds + 4),
        ("an interval for each commit", seconds * (len(times) - 2), times[-1] - times[0] + 2),
    ]:
        trial.recorder.add("deadline", statement=72, name=name, took=took, limit=limit)
    trial.release()
    trial.finish(0)


def syncs(trial: Trial) -> None:
    """Cuts are so far apart that writes go on for minutes after a sync has hung."""
    trial.start()
    for _ in range(3):
        trial.settle()
        machine, victims = any_machine(trial)
        name = f"hang syncs on machine {machine}, while writes return"
        announce(trial, name, victims, [])
        says, bystander = [f"on machine-{machine} is stalled"], rf"on machine-(?!{machine})\d+ is stalled"
        with tampering(victims, SYNCS, HANG), trial.recorder.expecting(22, name, says, never=[bystander]):
            time.sleep(NEXT_CUT_S + TIMEOUT_S + 2)
    trial.release()
    trial.finish(0)


def start_running(trial: Trial) -> None:
    seen = set(trial.folder.glob("*.witness"))
    trial.start()
    trial.wait("the first step", lambda: len(set(trial.folder.glob("*.witness")) - seen) == trial.processes)


def slowing_syncs(trial: Trial, how: str) -> contextlib.AbstractContextManager[None]:
    machine, victims = any_machine(trial)
    announce(trial, f"syncs on machine {machine}: {how}", victims, [])
    return tampering(victims, SYNCS, how)


def await_standstill(trial: Trial, seconds: float) -> None:
    """Returns once no rank has made a step for this long, or when the ranks have plainly run on past the bound."""
    deadline, size, since = time.time() + 14, 0, time.time()
    while time.time() < min(since + seconds, deadline):
        if size != (size := sum(path.stat().st_size for path in trial.folder.glob("*.witness"))):
            since = time.time()
        time.sleep(0.02)


def late(trial: Trial) -> None:
    """A commit is late, but not by enough for the waiver. Then another is, and everything is killed meanwhile."""
    start_running(trial)
    with trial.recorder.expecting(26, "a late commit", says=[WAITED.pattern]):
        with slowing_syncs(trial, HANG):
            await_standstill(trial, trial.random.uniform(1, 2.5))
        trial.wait_for_progress()
        trial.wait_for_progress()
    with slowing_syncs(trial, HANG):
        await_standstill(trial, 1)
        trial.recorder.add("paced", is_slowed=True)
        announce(trial, "kill everything", trial.launch.processes(), ["dead"])
        pids = trial.launch.kill()
    wait_for_death(pids)
    trial.finish(-SIGKILL)
    trial.release()
    trial.start()
    trial.finish(0)


def waiver(trial: Trial) -> None:
    """A disk that is too slow for the bound, then quick for long enough to bring it back, and then late once more."""
    start_running(trial)
    delay = f"delay_enter={trial.random.randint(2000, 3500)}ms"
    with trial.recorder.expecting(27, "a slow disk", says=[WAIVER.pattern]), slowing_syncs(trial, delay):
        time.sleep(24)
    # The first of these may still be a slow one.
    for _ in range(4):
        trial.wait_for_progress()
    with slowing_syncs(trial, HANG):
        await_standstill(trial, 1)
        trial.recorder.add("paced", is_slowed=True)
    trial.release()
    trial.finish(0)


def named(trial: Trial) -> None:
    """The ranks wait for a disk that is named as stalled, for far longer than would otherwise bring the waiver."""
    start_running(trial)
    with trial.recorder.expecting(22, "a hung disk", says=["is stalled"]), slowing_syncs(trial, HANG):
        time.sleep(20)
        trial.recorder.add("paced", is_slowed=True)
    trial.wait_for_progress()
    trial.release()
    trial.finish(0)


def nap(trial: Trial) -> None:
    """A rank is suspended across the time of a commit, for less than the timeout."""
    start_running(trial)
    time.sleep(trial.random.uniform(2, 9))
    victim = trial.random.choice(trial.launch.ranks())
    announce(trial, f"pause rank {victim.rank} across a commit", [victim], [])
    with trial.recorder.expecting(27, "a suspended rank", says=[f"rank {victim.rank} on"], never=[WAIVER.pattern]):
        with suspended([victim.pid]):
            time.sleep(16)
        trial.wait_for_progress()
    trial.release()
    trial.finish(0)


def absent(trial: Trial) -> None:
    rank = trial.random.randrange(trial.processes)
    (flag := trial.folder / f"absent-{rank}").touch()
    announce(trial, flag.name, [], [])
    says, bystander = [rf"error: .*rank {rank} on \S+ is absent"], rf"rank (?!{rank})\d+ on \S+ is "
    with trial.recorder.expecting(30, flag.name, says, never=[bystander, COMMIT.pattern]):
        trial.start(max_restarts=0)
        trial.finish(75)
    flag.unlink()
    trial.release()
    trial.start()
    trial.finish(0)


SCRIPTS: dict[str, Callable[[Trial], None]] = {
    script.__name__: script for script in (waiver, disks, late, syncs, named, nap, pace, hasty, early, absent)
} | {script.__name__: script for script in (stops, connections, openings, changes, harried, takeover, interval)}


def run(binaries: Path, folder: Path, seed: str, seconds: float) -> None:
    kind = seed.split("-")[0]
    trial = Trial(
        binaries,
        folder,
        seed,
        4 * seconds if kind in ("disks", "waiver", "stops", "connections", "openings") else seconds,
    )
    trial.has_small_disk = False
    trial.pace = trial.random.choice([1, 7, None]) if kind == "disks" else None
    if kind == "syncs":
        trial.pace = trial.random.choice([40, 100])
    if kind in ("stops", "connections", "openings", "changes"):
        trial.pace = 7
    if kind in ("stops", "connections", "openings", "takeover"):
        trial.machines = {"connections": 3, "openings": 5}.get(kind) or trial.random.randint(3, 4)
        trial.processes = trial.random.randint(trial.machines, 9)
    if kind in ("late", "waiver", "nap", "takeover", "harried"):
        trial.timeout_s = LONG_TIMEOUT_S
    if kind in ("early", "absent"):
        trial.processes, trial.steps = 8, 60
    trial.recorder.add("trial", is_timed=False, **trial.describe())
    try:
        trial.prepare()
        SCRIPTS[kind](trial)
    except Stuck as error:
        trial.recorder.add("stuck", why=str(error))
    finally:
        trial.launch.kill()
