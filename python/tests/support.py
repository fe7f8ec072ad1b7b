"""Real jobs, and the processes that they leave."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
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


def kill_once(cue: str, program: Path, *arguments: object) -> str:
    """Kills one of two ranks once the log has a line with `cue`, and returns the output of the job that resumes."""
    words = [hashferry.executable(), "run", "-n", "2", "--commit-every", "1", "--", sys.executable, program, *arguments]
    with subprocess.Popen(list(map(str, words)), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as launcher:
        next(line for line in launcher.stderr if cue in line)
        os.kill(ranks(launcher.pid)[1], signal.SIGKILL)
        # An answer that fills its pipe would hold up the end of the log.
        output, log = launcher.communicate()
        assert "restart 1: rank 1" in log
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
