#!/usr/bin/env python3
"""Times one point at a time through `--points` and `ask`, for several builds of the command.

All jobs stay alive, and get their points in turn, so a busy machine slows them alike. Give a tiny job, and a folder in
memory, to see what the way to rank 0 and back costs.
"""

from __future__ import annotations

import argparse
import contextlib
import itertools
import json
import os
import statistics
import subprocess
import tempfile
import time

WAYS = ["--no-commit", "one machine", "--machines 3", "three hosts", "ask"]
ENVIRONMENT = {**os.environ, "HASHFERRY_SECRET": os.urandom(16).hex()}


def start(stack: contextlib.ExitStack, words: list[str]) -> subprocess.Popen[str]:
    pipe, quiet = subprocess.PIPE, subprocess.DEVNULL
    process = subprocess.Popen(words, stdin=pipe, stdout=pipe, stderr=quiet, env=ENVIRONMENT, text=True, bufsize=1)
    stack.enter_context(process)
    stack.callback(process.terminate)
    return process


def launch(stack: contextlib.ExitStack, binary: str, job: str, way: str, port: int) -> subprocess.Popen[str]:
    """Returns the process that takes the points."""
    folder, solve = stack.enter_context(tempfile.TemporaryDirectory()), [binary, "solve", job, "-n3"]
    if way == "ask":
        start(stack, [*solve, "--serve", f"--dir={folder}", f"--port={port}"])
        return start(stack, [binary, "ask", job, f"--port={port}"])
    if way == "three hosts":
        solve += ["--points=-", "--hosts=127.0.0.[1-3]", f"--port={port}"]
        hosts = [start(stack, [*solve, f"--machine={k}", f"--dir={folder}/{k}"]) for k in range(3)]
        return hosts[0]
    return start(stack, [*solve, "--points=-", f"--dir={folder}", *(way.split() if way.startswith("-") else [])])


def median_microseconds(drivers: list[subprocess.Popen[str]], points: int) -> list[float]:
    times: list[list[float]] = [[] for _ in drivers]
    parameters = [json.loads(driver.stdout.readline())["parameters"] for driver in drivers if driver.stdout]
    for number, (driver, own) in itertools.product(range(points), list(zip(drivers, times, strict=True))):
        assert driver.stdin and driver.stdout
        line, began = json.dumps([angle + number * 1e-6 for angle in parameters[0]]), time.perf_counter()
        print(line, file=driver.stdin)
        reply = driver.stdout.readline()
        own.append(time.perf_counter() - began)
        assert "value" in reply, reply
    return [statistics.median(own) * 1e6 for own in times]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job")
    parser.add_argument("binaries", nargs="+", help="only the last is tried with `ask`")
    parser.add_argument("--points", type=int, default=1000)
    parser.add_argument("--port", type=int, default=7431, help="the first of one for each binary")
    arguments = parser.parse_args()
    for way in WAYS:
        runs, binaries = [], arguments.binaries[-1:] if way == "ask" else arguments.binaries
        for _ in range(3):
            with contextlib.ExitStack() as stack:
                drivers = [launch(stack, it, arguments.job, way, arguments.port + k) for k, it in enumerate(binaries)]
                runs.append(median_microseconds(drivers, arguments.points))
        figures = (" ".join(f"{each:.0f}" for each in own) for own in zip(*runs, strict=True))
        print(f"{way}, microseconds: {' | '.join(figures)}", flush=True)


if __name__ == "__main__":
    main()
