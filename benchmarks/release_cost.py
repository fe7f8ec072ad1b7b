#!/usr/bin/env python3
"""Prints figures by which two releases can be compared: a large job, a restart, and a step in each language.

It measures the checkout that is the working folder, which may be an older one. Run it there once with `--build`.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

STEPS = Path(__file__).resolve().parent / "bindings"
BUILT = Path("target/release-cost").resolve()
PROGRAM, PYTHON = BUILT / "bin/hashferry", BUILT / "venv/bin/python"
RANKS_A_MACHINE = 16

MANIFEST = """
package = {{ name = "step-rust", edition = "2024" }}
bin = [{{ name = "step-rust", path = "{source}" }}]
dependencies.hashferry.path = "{library}"
profile.release = {{ lto = true, codegen-units = 1 }}
workspace = {{}}
"""


def run(*words: object) -> str:
    return subprocess.run(list(map(str, words)), check=True, stdout=subprocess.PIPE, text=True).stdout


def build() -> None:
    run("crates/c/install.sh", BUILT)
    linking = [f"-I{BUILT}/include", BUILT / "lib/libhashferry.a", "-lpthread", "-ldl", "-lm"]
    run("cc", "-O3", STEPS / "step.c", *linking, "-o", BUILT / "bin/step-c")
    run("c++", "-std=c++20", "-O3", STEPS / "step.cpp", *linking, "-o", BUILT / "bin/step-cpp")
    crate = BUILT / "crate"
    crate.mkdir(exist_ok=True)
    library = Path("crates/hashferry").resolve()
    (crate / "Cargo.toml").write_text(MANIFEST.format(source=STEPS / "step.rs", library=library))
    (crate / "Cargo.lock").write_bytes(Path("Cargo.lock").read_bytes())
    run("cargo", "install", "--no-track", "--force", "--path", crate, "--root", BUILT)
    run(sys.executable, "-m", "venv", BUILT / "venv")
    run(PYTHON, "-m", "pip", "install", ".")


def step_costs() -> dict[str, float]:
    def first_figure(after: str, *solver: object) -> float:
        found = re.search(after + r" +([0-9.]+)", run(PROGRAM, "run", "-n", 1, "--", *solver))
        assert found, solver
        return float(found[1])

    compiled = {f"{name}_ns": first_figure("opening", BUILT / f"bin/step-{name}") for name in ("rust", "c", "cpp")}
    return {**compiled, "python_ns": round(1000 * first_figure("a number", PYTHON, STEPS / "step_cost.py"))}


def ranks_under(process: int) -> Iterator[int]:
    for children in Path(f"/proc/{process}/task").glob("*/children"):
        for child in map(int, children.read_text().split()):
            if b"HASHFERRY_RANK=" in Path(f"/proc/{child}/environ").read_bytes():
                yield child
            yield from ranks_under(child)


def job_costs(name: str, processes: int, is_hit: bool) -> dict[str, Any]:
    """If it is hit, a rank is killed before the last point. The memory is then that of both attempts."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        job = Path(folder, "job.json")
        job.write_text(run(PROGRAM, "example", name))
        point = json.loads(job.read_text())["parameters"]
        sizes = ["-n", processes, "--machines", processes // RANKS_A_MACHINE]
        words = list(map(str, [PROGRAM, "solve", job, *sizes, "--points", "-", "--json", "--dir", f"{folder}/state"]))
        with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1) as solver:
            lines, replies = solver.stdin, solver.stdout
            assert lines
            assert replies

            def time_reply(field: str, shift: float | None = None) -> float:
                start = time.monotonic()
                if shift is not None:
                    print([angle + shift for angle in point], file=lines)
                assert field in json.loads(replies.readline())
                return round(time.monotonic() - start, 2)

            costs: dict[str, Any] = {"build_s": time_reply("ready")}
            costs["gradients_s"] = [time_reply("gradient", number / 1000) for number in range(3)]
            if is_hit:
                os.kill(next(ranks_under(solver.pid)), signal.SIGKILL)
                costs["restart_and_gradient_s"] = time_reply("gradient", 0.01)
            lines.close()
            result = json.loads(replies.read())
    assert result["restarts"] == is_hit
    peaks = {"rank_mib": result["peak_rss_bytes"]["max"], "agent_mib": result["agent_peak_rss_bytes"]}
    return costs | {kind: round(peak / 2**20, 2) for kind, peak in peaks.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", action="store_true", help="build the programs, and measure nothing")
    parser.add_argument("--job", default="ising-91m")
    parser.add_argument("-n", dest="processes", nargs="+", type=int, default=[512, 4096], help="the first is also hit")
    options = parser.parse_args()
    if options.build:
        build()
        return
    jobs = {processes: job_costs(options.job, processes, False) for processes in options.processes}
    print(json.dumps({"step": step_costs(), **jobs, "hit": job_costs(options.job, options.processes[0], True)}))


if __name__ == "__main__":
    main()
