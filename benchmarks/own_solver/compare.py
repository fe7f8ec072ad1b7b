#!/usr/bin/env python3
"""Runs one kicked Ising problem on a pairing, on layers, on sparse MPI and in the bundled propagator.

It needs hashferry on the PATH and in pkg-config, and Open MPI. It exits with 1 if an answer differs. The solver is in
C++. For those in other languages, put the Rust example `own_pairs` on the PATH, and install the Python package.
"""

import argparse
import json
import math
import os
import re
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).parent
WAYS = ["pairing", "layers", "sparse MPI", "propagator", "propagator, with errors"]
LANGUAGES = ["pairing in C", "pairing in Rust", "pairing in Python"]
MPI_ON_THIS_MACHINE = "--allow-run-as-root --oversubscribe --bind-to none --host localhost --mca pml ob1"
MPI_ON_THIS_MACHINE += " --mca btl self,vader --mca oob_tcp_if_include lo"


@dataclass
class Answer:
    terms: int
    results: list[float]
    """For each point, the value and then the gradient."""
    build_seconds: float
    gradient_seconds: float


@dataclass
class Run:
    answer: Answer
    cpu_seconds: float
    peak_mib: float


def compile_solvers(folder: Path, ways: list[str]) -> None:
    flags = ["-std=c++20", "-O3", *["-mpopcnt"] * (os.uname().machine == "x86_64")]
    library = shlex.split(subprocess.check_output(["pkg-config", "--cflags", "--libs", "hashferry"], text=True))
    for way, example in ("layers", "own_arrays"), ("pairing", "own_pairs"):
        source = HERE / f"../../examples/cpp/{example}.cpp"
        subprocess.run(["c++", *flags, source, *library, "-o", folder / way], check=True)
    if "pairing in C" in ways:
        source = HERE / "../../examples/c/own_pairs.c"
        subprocess.run(["cc", *flags[1:], source, *library, "-lm", "-o", folder / "pairing in C"], check=True)
    if "sparse MPI" in ways:
        subprocess.run(["mpicxx", *flags, HERE / "on_mpi.cpp", "-o", folder / "mpi"], check=True)


def angles_at(options: argparse.Namespace, point: int) -> list[float]:
    return [angle + 0.01 * point for _ in range(options.kicks) for angle in options.angles]


def as_job(options: argparse.Namespace) -> dict[str, object]:
    side, gates = options.side, []
    for kick in range(options.kicks):
        for site in range(side * side):
            others = [site + 1] * (site % side + 1 < side) + [site + side] * (site + side < side * side)
            gates += [{"pauli": f"Z{site} Z{other}", "parameter": 2 * kick} for other in others]
        gates += [{"pauli": f"X{site}", "parameter": 2 * kick + 1} for site in range(side * side)]
    return {
        "kind": "pauli",
        "qubits": side * side,
        "gates": gates[::-1],
        "observable": [{"pauli": f"Z{side // 2 * side + side // 2}", "coefficient": 1}],
        "min_coefficient": options.least,
        "slope_floor": 0,
        "parameters": angles_at(options, 0),
    }


def ask_one_at_a_time(job: subprocess.Popen[str], options: argparse.Namespace, points: int) -> Answer:
    """Points that come together would share a pass, which the other solvers cannot do."""
    assert job.stdin and job.stdout
    terms, results, seconds = json.loads(job.stdout.readline())["terms"], [], []
    for point in range(points):
        start = time.monotonic()
        print(angles_at(options, point), file=job.stdin, flush=True)
        reply = json.loads(job.stdout.readline())
        seconds.append(time.monotonic() - start)
        results += [reply["value"], *reply["gradient"]]
    job.stdin.close()
    return Answer(terms, results, json.load(job.stdout)["seconds"]["build"], statistics.median(seconds))


def read_answer(job: subprocess.Popen[str], log: Path) -> Answer:
    assert job.stdout
    answer = json.load(job.stdout)
    build, *gradients = map(float, re.findall(r"(?:the build|point \d+) took (\S+) s", log.read_text()))
    # A pairing prunes within its first evaluation, which the propagator counts toward its build.
    usual = statistics.median(gradients[1:] or gradients)
    return Answer(answer["terms"], answer["results"], build + gradients[0] - usual, usual)


def run(way: str, options: argparse.Namespace, points: int, folder: Path) -> Run:
    problem = [options.side, options.kicks, *options.angles, options.least, points]
    if way in ("pairing", "layers", *LANGUAGES):
        script = HERE.resolve() / "../../examples/python/own_pairs.py"
        programs: dict[str, list[object]] = {
            "pairing in Rust": ["own_pairs"],
            "pairing in Python": [sys.executable, script],
        }
        words = ["hashferry", "run", "-n", options.n, "--", *programs.get(way, [folder / way]), *problem]
    elif way == "sparse MPI":
        words = ["mpirun", *MPI_ON_THIS_MACHINE.split(), "-n", options.n, folder / "mpi", *problem]
    else:
        (folder / "job.json").write_text(json.dumps(as_job(options) | {"errors": way != "propagator"}))
        words = ["hashferry", "solve", "job.json", "-n", options.n, "--json", "--points", "-"]
    command, log, is_served = [str(word) for word in words], folder / "log", "--points" in words
    feed = subprocess.PIPE if is_served else subprocess.DEVNULL
    with (
        log.open("w") as errors,
        subprocess.Popen(command, stdin=feed, stdout=subprocess.PIPE, stderr=errors, cwd=folder, text=True) as job,
    ):
        try:
            answer = ask_one_at_a_time(job, options, points) if is_served else read_answer(job, log)
        except json.JSONDecodeError:
            sys.exit(f"{way} gave no answer:\n{log.read_text()}")
        _, job.returncode, usage = os.wait4(job.pid, 0)
    if job.returncode:
        sys.exit(f"{way} failed:\n{log.read_text()}")
    return Run(answer, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1024)


def agree(one: Run, other: Run) -> bool:
    pairs = zip(one.answer.results, other.answer.results, strict=True)
    are_close = all(math.isclose(a, b, rel_tol=1e-9, abs_tol=1e-10) for a, b in pairs)
    return are_close and one.answer.terms == other.answer.terms


def spread(figures: list[float]) -> str:
    return f"{statistics.median(figures):.3g}" + f" ({min(figures):.3g} to {max(figures):.3g})" * (len(figures) > 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-n", type=int, default=4, help="processes, a power of two")
    parser.add_argument("--side", type=int, default=8)
    parser.add_argument("--kicks", type=int, default=15)
    parser.add_argument("--angles", type=float, nargs=2, default=[0.1, 0.3], metavar=("ZZ", "X"))
    parser.add_argument("--least", type=float, default=3e-5, help="the least coefficient of a new term")
    parser.add_argument("--points", type=int, default=11, choices=range(2, 51), metavar="2-50")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--ways", nargs="+", choices=WAYS + LANGUAGES, default=WAYS)
    parser.add_argument("--no-cpu", action="store_true", help="leave out the jobs of one point, and the CPU times")
    options = parser.parse_args()

    # A gradient's CPU time is the difference between a job with one point and a job with many.
    runs: dict[str, list[list[Run]]] = {way: [] for way in options.ways}
    counts = [options.points] if options.no_cpu else [1, options.points]
    with tempfile.TemporaryDirectory() as name:
        compile_solvers(folder := Path(name), options.ways)
        for way in options.ways * options.repeats:
            runs[way].append([run(way, options, points, folder) for points in counts])

    first, titles = runs[options.ways[0]][0], ["build, s", "gradient, s", "largest process, MiB"]
    titles += [] if options.no_cpu else ["a job of one point, CPU s", "gradient, CPU s"]
    print(f"{first[0].answer.terms:,} terms at P = {options.n}. Cells are medians, with their ranges.\n")
    print(f"| | {' | '.join(titles)} |\n| --- |{' --: |' * len(titles)}")
    for way, repeats in runs.items():
        columns = [
            [jobs[-1].answer.build_seconds for jobs in repeats],
            [jobs[-1].answer.gradient_seconds for jobs in repeats],
            [jobs[-1].peak_mib for jobs in repeats],
            [jobs[0].cpu_seconds for jobs in repeats],
            [(jobs[-1].cpu_seconds - jobs[0].cpu_seconds) / (options.points - 1) for jobs in repeats],
        ]
        print(f"| {way} | {' | '.join(map(spread, columns[: len(titles)]))} |")
    if wrong := [way for way, repeats in runs.items() if not all(all(map(agree, jobs, first)) for jobs in repeats)]:
        sys.exit(f"these differ from the first run: {wrong}")


if __name__ == "__main__":
    main()
