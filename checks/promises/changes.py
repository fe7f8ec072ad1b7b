"""A program or an input that changes under a folder's commits."""

import contextlib
import os
import shutil
import time
from collections.abc import Iterator
from pathlib import Path
from signal import SIGKILL, SIGSTOP, SIGTERM

from faults import SHORT_S, announce, wait_for_death
from launch import send
from record import COMMIT, RESUME
from trial import Trial


def replace(path: Path, content: bytes) -> None:
    """By a rename, as a compiler or an editor does."""
    new = path.with_suffix(".new")
    new.write_bytes(content)
    shutil.copymode(path, new)
    new.replace(path)


@contextlib.contextmanager
def changed(trial: Trial, name: str) -> Iterator[None]:
    """An input keeps its size, its inode and its time. Afterwards the file has its old content and a new time."""
    path = trial.folder / name
    content, before = path.read_bytes(), path.stat()
    if name == "input":
        path.write_bytes(content.replace(b"8", b"0"))
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    else:
        replace(path, content + b"\0")
    says = [rf"error: .*{name} has changed.*--accept-changes"]
    with trial.recorder.expecting(33, f"another {name}", says, never=[RESUME.pattern]):
        yield
    replace(path, content)


def refuse(trial: Trial, name: str) -> None:
    with changed(trial, name), trial.recorder.expecting(33, f"another {name}", never=[COMMIT.pattern]):
        trial.start()
        trial.finish(2)


def changes(trial: Trial) -> None:
    trial.program = Path(shutil.copy(trial.program, trial.folder))
    (trial.folder / "input").write_text("0.98\n")
    trial.arguments = ["input", "output"]
    for name, ending in [(name, ending) for name in ("witness", "input") for ending in ("stop", "crash", "restart")]:
        trial.start()
        trial.settle()
        trial.wait_for_progress()
        announce(trial, f"{ending}, and change the {name}", trial.launch.processes(), ["dead"])
        if ending == "restart":
            # No commit may be under way, or its vote would find a changed input before the restart can.
            victim = trial.random.choice(trial.launch.ranks()).pid
            send([victim], SIGSTOP)
            time.sleep(SHORT_S)
            with changed(trial, name):
                send([victim], SIGKILL)
                trial.finish(2)
            continue
        if ending == "stop":
            trial.launch.launcher.send_signal(SIGTERM)
        else:
            wait_for_death(trial.launch.kill())
        trial.finish(75 if ending == "stop" else -SIGKILL)
        refuse(trial, name)
    trial.start()
    trial.settle()
    trial.wait_for_progress()
    announce(trial, "change the input under the running job", trial.launch.processes(), ["dead"])
    with changed(trial, "input"):
        trial.finish(2)
    trial.release()
    (trial.folder / "input").write_text("0.88\n")
    trial.start(more="--accept-changes")
    trial.finish(0)
    for name in ("witness", "input"):
        refuse(trial, name)
