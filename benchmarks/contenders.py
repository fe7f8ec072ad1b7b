"""Runs a job on hashferry or on one of its peers, and compares their answers."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from shapes import Job

Result = dict[str, Any]

RELEASE_BUILD = str(Path(__file__).resolve().parent.parent / "target/release/hashferry")
# The disk that hashferry commits to by default.
SCRATCH = os.environ.get("TMPDIR", "/var/tmp")
CORES = sorted(os.sched_getaffinity(0))


class RunError(Exception):
    """A program failed, or its answer was wrong."""


@dataclass(frozen=True)
class Contender:
    """A program in one of its settings."""

    setting: str
    solve: Callable[[Job, int], Result]


def execute(command: Sequence[str], cores: int, **environment: str) -> Result:
    """Runs a command on that many cores. Returns the JSON that it printed, with its time as `seconds.wall`."""
    pinned = ["taskset", "-c", ",".join(map(str, CORES[:cores])), *command]
    started = time.perf_counter()
    done = subprocess.run(pinned, env=os.environ | environment, capture_output=True, text=True)
    wall = time.perf_counter() - started
    if done.returncode:
        raise RunError(f"{' '.join(command)} exited with {done.returncode}:\n{done.stderr[-2000:]}")
    result: Result = json.loads(done.stdout)
    result.setdefault("seconds", {})["wall"] = wall
    return result


@contextlib.contextmanager
def job_file(job: Job) -> Iterator[Path]:
    """The job, written to a folder that is removed afterwards."""
    with tempfile.TemporaryDirectory(prefix="hashferry-benchmark-", dir=SCRATCH) as folder:
        path = Path(folder, "job.json")
        path.write_text(json.dumps(job))
        yield path


def named_job(program: str, name: str) -> Job:
    """One of the jobs that `hashferry example` prints."""
    job: Job = json.loads(subprocess.check_output([program, "example", name]))
    return job


def without_errors(program: str, job: Job) -> Job:
    """The job as a release that gives no errors would run it. Such a release refuses the field."""
    least = json.dumps({"kind": "pauli", "qubits": 1, "observable": [], "gates": [], "errors": False})
    tried = subprocess.run([program, "reference", "-"], input=least, capture_output=True, text=True, check=False)
    return job | {"errors": False} if job["kind"] == "pauli" and tried.returncode == 0 else job


def hashferry(program: str, *options: str, keeps_folder: bool = False) -> Contender:
    """`hashferry solve`. A folder that is kept also gets the layers, which a temporary one may be spared."""

    def solve(job: Job, processes: int) -> Result:
        with job_file(job) as path:
            folder = ["--dir", str(path.with_name("state"))] if keeps_folder else []
            return execute([program, "solve", str(path), "-n", str(processes), "--json", *options, *folder], processes)

    return Contender(" ".join(options) or "default", solve)


def reference(program: str, job: Job) -> Result:
    """The answer of the single-process reference solver."""
    with job_file(job) as path:
        return execute([program, "reference", str(path), "--json"], 1)


def predicted_bytes(program: str, job: Job, processes: int) -> int:
    """The worst process's peak, as `hashferry plan` expects it."""
    with job_file(job) as path:
        return int(execute([program, "plan", str(path), "-n", str(processes), "--json"], processes)["peak_rss_bytes"])


def mpi_arguments(job: Job, mode: str) -> list[str]:
    """A job as the MPI baseline takes it."""
    flags = [("--" + field.replace("_", "-"), str(value)) for field, value in job.items() if field != "kind"]
    return ["--mode", *mode.split(), *(word for flag in flags for word in flag)]


def mpi_result(result: Result) -> Result:
    """Counts the MPI baseline's loading as part of its build, as hashferry does."""
    result["seconds"]["build"] += result["seconds"].pop("load")
    return result


def mpi(program: str, mode: str, over_tcp: bool = False) -> Contender:
    """The MPI baseline under Open MPI. `mode` is what follows its `--mode`, such as `sparse --combine`."""
    parameters = {"pml": "ob1", "oob_tcp_if_include": "lo"}
    if over_tcp:
        parameters |= {"btl": "self,tcp", "btl_tcp_if_include": "lo"}
    else:
        parameters |= {"btl": "self,vader", "btl_vader_eager_limit": "32768"}

    def solve(job: Job, processes: int) -> Result:
        is_crowded = processes > len(CORES)
        command = ["mpirun", "--allow-run-as-root", "--oversubscribe", "-np", str(processes)]
        command += ["--bind-to", "none" if is_crowded else "core"]
        for name, value in (parameters | {"mpi_yield_when_idle": str(int(is_crowded))}).items():
            command += ["--mca", name, value]
        return mpi_result(execute([*command, program, *mpi_arguments(job, mode)], processes))

    return Contender("MPI " + mode.replace("--", ""), solve)


def mpi_modes(program: str, job: Job, processes: int, over_tcp: bool) -> list[Contender]:
    """Every mode of the MPI baseline that may be its fastest on this job."""
    modes = ["dense", "sparse"]
    if job["pattern"] == "zipf":
        modes += [f"{mode} --combine" for mode in modes]
    if job["pattern"] == "xor" and processes.bit_count() == 1:
        modes.append("sparse --linear")
    return [mpi(program, mode, over_tcp) for mode in modes]


def monoprop(command: Sequence[str], pares: bool, skips_first: bool) -> Contender:
    """monoprop, through a script that takes a job file and prints an answer as hashferry does."""
    flags = ["--pare"] * pares + ["--skip-first"] * skips_first

    def solve(job: Job, processes: int) -> Result:
        with job_file(job) as path:
            return execute([*command, str(path), *flags], processes, monoprop_NUM_THREADS=str(processes))

    return Contender("monoprop pare" if pares else "monoprop", solve)


def disk_seconds(size_bytes: int) -> float:
    """How long the disk takes to store that much, written in one stream and synced once."""
    block = memoryview(os.urandom(8 << 20))
    with tempfile.TemporaryFile(dir=SCRATCH) as file:
        started = time.perf_counter()
        for offset in range(0, size_bytes, len(block)):
            file.write(block[: size_bytes - offset])
        file.flush()
        os.fsync(file.fileno())
        return time.perf_counter() - started


def check(job: Job, ours: Result, theirs: Result) -> None:
    """Raises `RunError` unless the answers agree within the job's tolerance. `theirs` may lack the first point."""
    for count in ("terms", "pairs", "contributions"):
        if ours.get(count) != theirs.get(count):
            raise RunError(f"hashferry counts {ours.get(count)} {count}, and its peer {theirs.get(count)}")
    skipped = len(ours["evaluations"]) - len(theirs["evaluations"])
    if skipped not in (0, int(job["kind"] == "pauli")):
        raise RunError("the answers differ in their number of evaluations")
    norm = sum(abs(entry["coefficient"]) for entry in job.get("observable", []))
    for mine, other in zip(ours["evaluations"][skipped:], theirs["evaluations"], strict=True):
        scale = other.get("scale", norm)
        sums = [(mine[name], other[name], 1e-12) for name in ("value", "adjoint") if name in other]
        slopes = [(a, b, 1e-10) for a, b in zip(mine.get("gradient", []), other.get("gradient", []), strict=True)]
        for a, b, tolerance in sums + slopes:
            if not (a == b if isinstance(a, str) else abs(a - b) <= tolerance * scale):
                raise RunError(f"hashferry answers {a}, and its peer {b}")
