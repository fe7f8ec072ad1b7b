"""Real jobs, and the processes that they leave."""

import contextlib
import os
import random
import select
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np

import hashferry

ROOT = Path(__file__).parents[2]
RING_JOB = ROOT / "examples/jobs/ising-ring.json"


def command(*arguments: object) -> subprocess.CompletedProcess[str]:
    words = [hashferry.executable(), *map(str, arguments)]
    return subprocess.run(words, capture_output=True, text=True, timeout=100, check=False)


def run_ranks(options: str, program: Path, *arguments: object) -> subprocess.CompletedProcess[str]:
    return command("run", *options.split(), "--", sys.executable, program, *arguments)


@contextlib.contextmanager
def claimed_port() -> Iterator[int]:
    """A port below those that the kernel hands to outgoing links, so that it is free on every host's address.

    A listener on an address that no host has keeps other tests, the Rust ones too, from choosing it.
    """
    lowest = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    # Drawn, since the agents of the last test may outlive their claim by a moment.
    for port in random.Random().sample(range(lowest // 2, lowest), 100):
        try:
            claim = socket.create_server(("127.0.255.1", port))
        except OSError:
            continue
        with claim:
            yield port
        return
    raise OSError(f"no port is free below {lowest}")


def status(pid: int) -> tuple[str, int]:
    """A process's state and its parent."""
    with contextlib.suppress(OSError):
        state, parent, *_ = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return state, int(parent)
    return "X", 0


def is_running(pid: int) -> bool:
    return status(pid)[0] not in "XZ"


def family(pid: int) -> list[int]:
    """A process and all that descend from it."""
    parents = {int(entry.name): status(int(entry.name))[1] for entry in Path("/proc").glob("[0-9]*")}
    found = [pid]
    for member in found:
        found.extend(child for child, parent in parents.items() if parent == member)
    return found


def ranks(launcher: int) -> dict[int, int]:
    """The process id of each rank."""
    found = {}
    for pid in family(launcher):
        with contextlib.suppress(OSError):
            for variable in Path(f"/proc/{pid}/environ").read_bytes().split(b"\0"):
                if variable.startswith(b"HASHFERRY_RANK="):
                    found[int(variable.partition(b"=")[2])] = pid
    return found


class Leashed(contextlib.ExitStack):
    """A job that passes safe points only while the test waits for something, so it cannot end before the test acts."""

    def __init__(self, words: list[object]) -> None:
        super().__init__()
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory()))
        os.mkfifo(path := self.folder / "leash")
        self.leash = self.enter_context(path.open("r+b", buffering=0))
        environment = os.environ | {"HASHFERRY_TEST_LEASH": str(path)}
        with (self.folder / "output").open("w") as output, (self.folder / "log").open("w") as log:
            self.launcher = subprocess.Popen(
                list(map(str, words)), stdin=subprocess.PIPE, stdout=output, stderr=log, env=environment, text=True
            )
        self.enter_context(self.launcher)
        self.callback(self.launcher.kill)

    def output(self) -> str:
        return (self.folder / "output").read_text()

    def log(self) -> str:
        return (self.folder / "log").read_text()

    def run_until(self, condition: Callable[[], object]) -> None:
        while not condition():
            assert self.launcher.poll() is None, self.log()
            if not select.select([self.leash], [], [], 0)[0]:
                self.leash.write(bytes(4))
            time.sleep(0.002)

    def finish(self) -> str:
        self.leash.close()
        self.launcher.communicate()
        assert self.launcher.returncode == 0, self.log()
        return self.output()


def kill_once(cue: str, program: Path, *arguments: object) -> str:
    """Kills one of two ranks once the log has a line with `cue`, and returns the output of the job that resumes."""
    words = [hashferry.executable(), "run", "-n", "2", "--commit-every", "1", "--", sys.executable, program, *arguments]
    with Leashed(words) as job:
        job.run_until(lambda: cue in job.log())
        os.kill(ranks(job.launcher.pid)[1], signal.SIGKILL)
        output = job.finish()
        assert "restart 1: rank 1" in job.log()
        return output


def wait_until(condition: Callable[[], object], seconds: float = 30) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.01)


def kill_a_rank(job: hashferry.PauliJob) -> None:
    """Rank 1 is stopped first, so that it dies with the next point on its way."""
    pid = ranks(job.pid)[1]
    os.kill(pid, signal.SIGSTOP)
    threading.Timer(0.1, os.kill, (pid, signal.SIGKILL)).start()


def exact_value(job: dict, point: np.ndarray) -> float:
    """By a state vector, for a job with only Pauli rotations."""
    basis = np.arange(2 ** job["qubits"])

    def times(string: str, state: np.ndarray) -> np.ndarray:
        for letter, bit in ((factor[0], 1 << int(factor[1:])) for factor in string.split()):
            state = state if letter == "X" else np.where(basis & bit, -state, state)
            state = state if letter == "Z" else state[basis ^ bit] * (1j if letter == "Y" else 1)
        return state

    state = (basis == sum(1 << qubit for qubit in job.get("initial_state", []))).astype(complex)
    for gate in job["gates"]:
        angle = gate["angle"] if "angle" in gate else gate.get("scale", 1) * point[gate["parameter"]]
        state = np.cos(angle / 2) * state - 1j * np.sin(angle / 2) * times(gate["pauli"], state)
    return sum(term["coefficient"] * np.vdot(state, times(term["pauli"], state)).real for term in job["observable"])
