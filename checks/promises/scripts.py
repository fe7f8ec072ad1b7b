"""Trials of the witness that follow a script: failing disks, ranks that finish early, and the default pace."""

import contextlib
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from faults import SHORT_S, announce, any_machine, suspended
from launch import Process
from record import COMMIT, WAITING, logged
from trial import TIMEOUT_S, Stuck, Trial

SYNCS, WRITES = "fsync,fdatasync", "pwrite64"
PACE_S = 32.0


@contextlib.contextmanager
def tampering(machine: list[Process], calls: str, how: str) -> Iterator[None]:
    """Has `strace` delay or fail these calls of a machine's agent."""
    agent = next(process.pid for process in machine if process.rank is None)
    command = f"strace -qq -o /dev/null -f -p {agent} -e trace={calls} -e inject={calls}:{how}"
    with subprocess.Popen(command.split()) as tracer:
        try:
            yield
        finally:
            tracer.terminate()


def hang_disk(trial: Trial, calls: str) -> None:
    machine, victims = any_machine(trial)
    name, seen = f"hang {calls} on machine {machine}", len(trial.recorder.events)
    announce(trial, name, victims, [])

    def is_named() -> bool:
        return any("stalled" in line for _, line in logged(trial.recorder.events[seen:], WAITING))

    bystander = rf"on machine-(?!{machine})\d+ is stalled"
    with (
        trial.recorder.expecting(22, name, says=[f"on machine-{machine} is stalled"], never=[bystander]),
        tampering(victims, calls, "delay_enter=600s"),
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


SCRIPTS: dict[str, Callable[[Trial], None]] = {"disks": disks, "early": early, "pace": pace, "hasty": hasty}


def run(binaries: Path, folder: Path, seed: str, seconds: float) -> None:
    kind = seed.split("-")[0]
    trial = Trial(binaries, folder, seed, 4 * seconds if kind == "disks" else seconds)
    trial.has_small_disk = False
    # A hung sync is named only once writes stop too, which takes 256 cuts under `--commit-every`.
    trial.pace = trial.random.choice([1, 7, None]) if kind == "disks" else None
    if kind == "early":
        trial.processes, trial.steps = 8, 60
    trial.recorder.add("trial", is_timed=False, **trial.describe())
    try:
        trial.prepare()
        SCRIPTS[kind](trial)
    except Stuck as error:
        trial.recorder.add("stuck", why=str(error))
    finally:
        trial.launch.kill()
