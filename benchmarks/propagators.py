#!/usr/bin/env python3
"""Runs the C++ and Python examples of the propagator beside the bundled solver, in turn, and checks their answers."""

import argparse
import json
import statistics
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from contenders import Result, RunError, check, execute, named_job

ROOT = Path(__file__).resolve().parent.parent
EXAMPLES = ROOT / "examples"

FIGURES: dict[str, Callable[[Result], float]] = {
    "build, s": lambda result: result["seconds"]["build"],
    "an evaluation, s": lambda result: statistics.mean(result["seconds"]["evaluations"]),
    "launch to exit, s": lambda result: result["seconds"]["wall"],
    "private memory a rank, MiB": lambda result: result["machine_bytes_per_rank"]["private"] / 2**20,
}


def build(prefix: Path) -> None:
    """Installs the library, and builds the C++ example against that alone."""
    for command in (
        [ROOT / "crates/c/install.sh", prefix],
        ["cmake", "-S", EXAMPLES / "cpp", "-B", prefix / "cpp", f"-DCMAKE_PREFIX_PATH={prefix}"],
        ["cmake", "--build", prefix / "cpp"],
    ):
        subprocess.run(list(map(str, command)), check=True, stdout=sys.stderr)


def launch(command: list[str], processes: int) -> Result:
    """An example's own result, joined with the launcher's figures."""
    outer = execute(command, processes, OPENBLAS_NUM_THREADS="1")
    inner = json.loads(outer.get("result", "{}"))
    return {**outer, **inner, "seconds": outer["seconds"] | inner.get("seconds", {})}


def measure(name: str, options: argparse.Namespace) -> dict[str, list[Result]]:
    program = str(options.prefix / "bin/hashferry")
    job, flags = named_job(program, name), ["-n", str(options.processes), "--json", *options.launcher]
    # On a cluster, every host must give the same command, paths included.
    path = options.prefix / f"{name}.json"
    path.write_text(json.dumps(job))
    text = path.with_suffix(".txt")
    text.write_bytes(subprocess.check_output([sys.executable, EXAMPLES / "cpp/job_as_text.py", path]))
    commands = {
        "bundled": [program, "solve", str(path), *flags],
        "C++": [program, "run", *flags, "--", str(options.prefix / "cpp/propagation"), str(text), "--times"],
    }
    if options.python:
        script = str(EXAMPLES / "python/propagation.py")
        commands["Python"] = [program, "run", *flags, "--", options.python, script, str(path), "--times"]
    results: dict[str, list[Result]] = {solver: [] for solver in commands}
    for _ in range(options.runs):
        for solver, command in commands.items():
            result = launch(command, options.processes)
            results[solver].append(result)
            check(job, result, results["bundled"][-1])
            print(name, solver, *(f"{figure(result):.3g}" for figure in FIGURES.values()), file=sys.stderr)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", nargs="+", default=["ising-10m", "ising-91m"], help="names of `hashferry example`")
    parser.add_argument("-n", "--processes", type=int, default=8)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--python", help="an interpreter that has the hashferry package, to time that too")
    parser.add_argument("--prefix", type=lambda path: Path(path).resolve(), default=ROOT / "target/propagators")
    parser.add_argument("--built", action="store_true", help="use what an earlier run left in the prefix")
    parser.add_argument("launcher", nargs="*", help="after --, more options for the launcher")
    options = parser.parse_args()
    if not options.built:
        build(options.prefix)

    print("| job | solver |", " | ".join(FIGURES), "|")
    print("| --- | --- |" + " --: |" * len(FIGURES))
    for name in options.jobs:
        medians = {
            solver: [statistics.median(map(figure, runs)) for figure in FIGURES.values()]
            for solver, runs in measure(name, options).items()
        }
        for solver, own in medians.items():
            ratios = [
                f" ({mine / base:.2f}x)" * (solver != "bundled")
                for mine, base in zip(own, medians["bundled"], strict=True)
            ]
            cells = [f"{figure:.3g}{ratio}" for figure, ratio in zip(own, ratios, strict=True)]
            print(f"| `{name}` | {solver} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    try:
        main()
    except RunError as error:
        sys.exit(str(error))
