#!/usr/bin/env python3
"""Times light layers against sparse MPI on the same links, and exits with 1 if their answers differ.

It needs Open MPI. Each BUILD is a folder in which cargo has left `hashferry` and `libhashferry_c.a`, and they run in
turn. A row is named LINK/P/SENDS, with `/idle` if a loop of idle priority runs on each core meanwhile. Times are for
one layer, and the other figures for a whole job.
"""

import argparse
import json
import math
import os
import resource
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROWS = [
    *(f"{link}/4/{sends}{idle}" for link in ("memory", "tcp") for idle in ("", "/idle") for sends in (4, 100)),
    *(f"{link}/{size}/{sends}" for link, size in (("memory", 16), ("memory", 64), ("tcp", 16)) for sends in (4, 100)),
]
MPI_ON_THIS_MACHINE = "--allow-run-as-root --oversubscribe --bind-to none --host localhost --mca pml ob1"
MPI_ON_THIS_MACHINE += " --mca oob_tcp_if_include lo --mca btl_tcp_if_include lo"


@dataclass
class Row:
    is_tcp: bool
    size: int
    sends: int
    has_idle_loops: bool

    @staticmethod
    def named(name: str) -> "Row":
        link, size, sends, *idle = name.split("/")
        return Row(link == "tcp", int(size), int(sends), bool(idle))

    def problem(self) -> list[str]:
        layers = max(40, (4000 if self.is_tcp else 40_000) * 4 // self.size**2)
        return [str(number) for number in (5000 * self.size, layers, self.sends, 9)]


@contextmanager
def idle_loops(cores: list[int]) -> Iterator[None]:
    loop = f"while kill -0 {os.getpid()}; do :; done"
    loops = [subprocess.Popen(["taskset", "-c", str(core), "chrt", "-i", "0", "sh", "-c", loop]) for core in cores]
    try:
        yield
    finally:
        for process in loops:
            process.kill()
            process.wait()


def measured(command: list[str]) -> dict[str, float]:
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"{command[0]} failed:\n{done.stderr}")
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    figures: dict[str, float] = json.loads(done.stdout)
    figures["cpu"] = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    figures["sleeps"], figures["turns"] = after.ru_nvcsw - before.ru_nvcsw, after.ru_nivcsw - before.ru_nivcsw
    return figures


def on_mpi(row: Row, cores: list[int], solver: Path) -> dict[str, float]:
    options = f"{MPI_ON_THIS_MACHINE} --mca btl self,{'tcp' if row.is_tcp else 'vader'}"
    options += f" --mca mpi_yield_when_idle {int(row.size > len(cores))} -n {row.size}"
    # Ranks that spin can share a core for long before the kernel parts them.
    core = f"$(echo {' '.join(map(str, cores))} | cut -d' ' -f$((1 + OMPI_COMM_WORLD_RANK % {len(cores)})))"
    bound = ["sh", "-c", f'exec taskset -c {core} "$@"', "sh"]
    return measured(["mpirun", *options.split(), *bound, str(solver), *row.problem()])


def on_layers(row: Row, build: Path, solver: Path) -> dict[str, float]:
    with tempfile.TemporaryDirectory() as state:
        options = ["-n", str(row.size), "--machines", str(row.size if row.is_tcp else 1), "--dir", f"{state}/job"]
        return measured([str(build / "hashferry"), "run", *options, "--", str(solver), *row.problem()])


def compiled(compiler: str, source: str, program: Path, *more: str) -> Path:
    subprocess.run([compiler, "-std=c++20", "-O3", HERE / source, *more, "-o", program], check=True)
    return program


def cells(runs: list[dict[str, float]], peer: list[dict[str, float]]) -> Iterator[str]:
    def median(runs: list[dict[str, float]], name: str) -> float:
        return statistics.median(run[name] for run in runs)

    for name in "replay", "build":
        times = sorted(run[name] for run in runs)
        yield f"{median(runs, name):.4g} ({times[0]:.3g} to {times[-1]:.3g})"
        yield f"{median(runs, name) / median(peer, name):.2f}"
    yield from (f"{median(runs, 'cpu'):.2f}", f"{median(runs, 'sleeps'):.0f}", f"{median(runs, 'turns'):.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", metavar="BUILD", type=Path, nargs="+")
    parser.add_argument("--rows", nargs="+", default=ROWS)
    parser.add_argument("--cores", type=int, default=4, help="all runs share the last so many")
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    cores, builds = sorted(os.sched_getaffinity(0))[-options.cores :], [build.resolve() for build in options.builds]
    os.sched_setaffinity(0, cores)

    print("| row | program | replay, µs | over MPI | build, µs | over MPI | CPU s | sleeps | preemptions |")
    print("| --- | --- |" + " --: |" * 7)
    with tempfile.TemporaryDirectory() as name:
        twin, headers = compiled("mpicxx", "on_mpi.cpp", Path(name, "mpi")), f"-I{HERE}/../../crates/c/include"
        solvers = [
            (build, compiled("c++", "on_layers.cpp", Path(name, str(index)), headers, f"{build}/libhashferry_c.a"))
            for index, build in enumerate(builds)
        ]
        for title in options.rows:
            row = Row.named(title)
            with idle_loops(cores * row.has_idle_loops):
                turns = [
                    [on_mpi(row, cores, twin), *(on_layers(row, *solver) for solver in solvers)]
                    for _ in range(options.repeats)
                ]
            for index, program in enumerate(["sparse MPI", *(build.name for build in builds)]):
                figures = cells([turn[index] for turn in turns], [turn[0] for turn in turns])
                print(f"| {title} | {program} | {' | '.join(figures)} |", flush=True)
            if not all(
                math.isclose(run["total"], turns[0][0]["total"], rel_tol=1e-12) for turn in turns for run in turn
            ):
                sys.exit(f"the answers differ in {title}")


if __name__ == "__main__":
    main()
