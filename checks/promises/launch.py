"""One launch of `hashferry`: its output goes to the record, and its processes can be found and signalled."""

import contextlib
import itertools
import os
import re
import signal
import subprocess
import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import IO

from record import Recorder

# The record knows a launch by one of these, since a process id can come twice. Forgeries use the lower ones.
NUMBERS = itertools.count(100)


@dataclass(frozen=True)
class Process:
    pid: int
    machine: int
    rank: int | None  # an agent has none


def send(pids: Iterable[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def proc_text(pid: int, name: str) -> str:
    """Empty once the process has gone."""
    try:
        return Path(f"/proc/{pid}/{name}").read_text(errors="replace")
    except OSError:
        return ""


def is_alive(pid: int) -> bool:
    return re.search(r"State:\s+[^ZX\s]", proc_text(pid, "status")) is not None


def cpu_seconds(pids: list[int]) -> float:
    ticks = [proc_text(pid, "stat").rpartition(")")[2].split()[11:13] for pid in pids]
    return sum(int(each) for pair in ticks for each in pair) / os.sysconf("SC_CLK_TCK")


def descendants(pid: int) -> list[int]:
    try:
        tasks = os.listdir(f"/proc/{pid}/task")
    except OSError:
        return []
    children = [int(child) for task in tasks for child in proc_text(pid, f"task/{task}/children").split()]
    return children + [below for child in children for below in descendants(child)]


def identify(pid: int) -> Process | None:
    """A rank is known by its environment, and an agent by the lock that it holds."""
    variables = dict(re.findall(r"HASHFERRY_(RANK|MACHINE)=(\d+)", proc_text(pid, "environ")))
    if "RANK" in variables:
        return Process(pid, int(variables["MACHINE"]), int(variables["RANK"]))
    with contextlib.suppress(OSError):
        for descriptor in os.listdir(f"/proc/{pid}/fd"):
            if found := re.search(r"/machine-(\d+)/lock$", os.readlink(f"/proc/{pid}/fd/{descriptor}")):
                return Process(pid, int(found[1]), None)
    return None


class Launch:
    def __init__(self, command: list[str], folder: Path, recorder: Recorder) -> None:
        self.recorder, pipe, start = recorder, subprocess.PIPE, time.time()
        self.number = next(NUMBERS)
        self.launcher = subprocess.Popen(command, cwd=folder, stdin=pipe, stdout=pipe, stderr=pipe, bufsize=0)
        recorder.add("launch", command=command, launch=self.number, time=start)
        streams = {"stdout": self.launcher.stdout, "stderr": self.launcher.stderr}
        self._readers = [threading.Thread(target=self._copy, args=item, daemon=True) for item in streams.items()]
        for reader in self._readers:
            reader.start()

    def _copy(self, kind: str, stream: IO[bytes]) -> None:
        for line in open(stream.fileno(), errors="replace", closefd=False):  # noqa: SIM115
            if line.endswith("\n"):
                self.recorder.add(kind, line=line[:-1], launch=self.number)

    def processes(self) -> list[Process]:
        return [process for pid in descendants(self.launcher.pid) if (process := identify(pid))]

    def ranks(self) -> list[Process]:
        return sorted((each for each in self.processes() if each.rank is not None), key=lambda each: each.rank or 0)

    def is_asleep(self) -> bool:
        states = [proc_text(rank.pid, "status") for rank in self.ranks()]
        return bool(states) and all("(sleeping)" in state for state in states)

    def peak_bytes(self) -> int:
        """The largest that any of its present ranks has been."""
        statuses = "".join(proc_text(rank.pid, "status") for rank in self.ranks())
        return 1024 * max(map(int, re.findall(r"VmHWM:\s+(\d+)", statuses)), default=0)

    def has_ended(self) -> bool:
        return self.launcher.poll() is not None

    def kill(self) -> list[int]:
        """Kills all of its processes at once, and returns them."""
        if self.has_ended():
            return []
        send([self.launcher.pid], signal.SIGSTOP)
        pids = [self.launcher.pid, *descendants(self.launcher.pid)]
        send(pids, signal.SIGKILL)
        return pids

    def finish(self, expected: int) -> None:
        """Records the exit status of a launch that has ended or is about to."""
        status = self.launcher.wait()
        for reader in self._readers:
            reader.join()
        self.recorder.add("exit", status=status, expected=expected, launch=self.number)
