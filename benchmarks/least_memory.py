#!/usr/bin/env python3
"""Finds the least memory in which each job gives a gradient, under a cgroup's limit that counts the page cache.

The limit covers the launcher, the agent and all ranks, with default commits and errors. A job that is refused, killed
or restarted does not fit. At the least limit, the script also reports the most that the job had on disk, and what its
last evaluation read from there. All three are in bytes a term. It exits with 1 if two limits give different bits.
"""

import argparse
import json
import math
import os
import random
import shlex
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import heavy_shapes
import shapes

SHAPES = ["lattice", "hub", "scrambling", "wide"]
SYSTEMD = "systemd-run --user --scope --quiet -p MemorySwapMax=0 -p MemoryMax={bytes}"


class Run(NamedTuple):
    terms: int
    bits: str
    disk_bytes: int
    read_bytes: int
    build_seconds: float
    evaluation_seconds: float


def family(pid: int) -> Iterator[Path]:
    """The folders in /proc of a process and of its descendants."""
    yield Path(f"/proc/{pid}")
    with suppress(OSError):
        for children in list(Path(f"/proc/{pid}/task").glob("*/children")):
            for child in children.read_text().split():
                yield from family(int(child))


def disk_bytes(pid: int, folder: Path) -> int:
    """Of the folder's files, and of those there that are open and have no name."""
    paths, blocks = [Path(parent, name) for parent, _, names in os.walk(folder) for name in names], {}
    for process in family(pid):
        with suppress(OSError):
            paths += [link for link in (process / "fd").iterdir() if link.readlink().is_relative_to(folder)]
    for path in paths:
        with suppress(OSError):
            status = path.stat()
            blocks[status.st_ino] = status.st_blocks
    return 512 * sum(blocks.values())


def read_bytes(pid: int) -> int:
    lines = [line for process in family(pid) for line in (process / "io").read_text().splitlines()]
    return sum(int(line.split()[1]) for line in lines if line.startswith("read_bytes"))


def converse(job: "subprocess.Popen[str]") -> Run:
    """Waits for the build, and asks twice for its own point."""
    assert job.stdin and job.stdout
    began = time.perf_counter()
    ready = json.loads(job.stdout.readline())
    build_seconds = time.perf_counter() - began
    for _ in range(2):
        bytes_before, began = read_bytes(job.pid), time.perf_counter()
        print(json.dumps(ready["parameters"]), file=job.stdin, flush=True)
        answer = json.loads(job.stdout.readline())
        seconds = time.perf_counter() - began
    bits = json.dumps([answer["value"], answer["gradient"]])
    return Run(ready["terms"], bits, 0, read_bytes(job.pid) - bytes_before, build_seconds, seconds)


def run(command: list[str]) -> Run | None:
    """`None` if the job does not fit."""
    with tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp")) as parent:
        folder, log, has_ended, sizes = Path(parent, "state").resolve(), Path(parent, "log"), threading.Event(), [0]
        options = ["--dir", str(folder), "--points", "-", "--max-restarts", "0"]
        with log.open("w") as errors:
            pipe = subprocess.PIPE
            job = subprocess.Popen([*command, *options], stdin=pipe, stdout=pipe, stderr=errors, text=True)

        def watch_disk() -> None:
            while not has_ended.wait(0.1):
                sizes.append(disk_bytes(job.pid, folder))

        threading.Thread(target=watch_disk).start()
        found = None
        with suppress(ValueError, KeyError, OSError):
            found = converse(job)
        job.communicate()
        has_ended.set()
        if job.returncode == 2:
            sys.exit(log.read_text())
        return found._replace(disk_bytes=max(sizes)) if found and job.returncode == 0 else None


def search(command: list[str], limit: str, first_bytes: int, precision: float) -> dict[int, Run]:
    """The runs that fit, by their limits. Steps away from the first guess grow until one is on each side."""
    runs, too_little, limit_bytes, step = {}, 0, first_bytes, 1 + precision
    while True:
        if found := run([*shlex.split(limit.format(bytes=limit_bytes)), *command]):
            runs[limit_bytes] = found
        elif (too_little := limit_bytes) > 8 * first_bytes:
            sys.exit(f"{shlex.join(command)} fails under any limit")
        if not runs or not too_little:
            limit_bytes, step = round(limit_bytes / step if runs else limit_bytes * step), step * step
        elif min(runs) > too_little * (1 + precision) + 1:
            limit_bytes = round(math.sqrt(too_little * min(runs)))
        else:
            return runs


def time_in_turn(name: str, command: list[str], limit: str, bytes_a_term: float) -> None:
    """Prints three runs with no limit, each followed by one under this one."""
    for _ in range(3):
        ample = run(command) or sys.exit(f"{name} fails with no limit")
        limit_bytes = round(bytes_a_term * ample.terms)
        tight = run([*shlex.split(limit.format(bytes=limit_bytes)), *command]) or sys.exit(f"{name} does not fit")
        show(name, math.inf, ample)
        show(name, limit_bytes, tight)
        if tight.bits != ample.bits:
            sys.exit(f"{name} has other bits under the limit")


def show(name: str, limit_bytes: float, found: Run) -> None:
    memory, disk, read = (size / found.terms for size in (limit_bytes, found.disk_bytes, found.read_bytes))
    seconds = f"{found.build_seconds:7.1f}  {found.evaluation_seconds:12.2f}"
    print(f"{name:16} {found.terms / 1e6:5.1f}M  {memory:7.1f} {disk:5.0f} {read:5.0f}  {seconds}", flush=True)


def job_text(name: str, seed: int, hashferry: str) -> str:
    """Of a shape, a file or a named job."""
    rng = random.Random(f"{seed} {name}")
    if name in shapes.SHAPES:
        return json.dumps(shapes.SHAPES[name](rng, True))
    if name in heavy_shapes.SHAPES:
        return json.dumps(heavy_shapes.SHAPES[name](rng))
    if Path(name).is_file():
        return Path(name).read_text()
    return subprocess.check_output([hashferry, "example", name], text=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("jobs", nargs="*", default=["ising-91m", *SHAPES, *heavy_shapes.SHAPES], help="names or files")
    parser.add_argument("--hashferry", default=str(Path(__file__).parents[1] / "target/release/hashferry"))
    parser.add_argument("-n", type=int, default=8, help="processes")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--limit", default=SYSTEMD, help="what runs a command in a cgroup of {bytes}: %(default)s")
    parser.add_argument("--precision", type=float, default=0.03)
    parser.add_argument("--at", type=float, metavar="BYTES", help="do not search: time this limit a term against none")
    args = parser.parse_args()
    print(f"seed {args.seed}\njob               terms   memory  disk  read  build s  evaluation s")
    for name in args.jobs:
        with tempfile.TemporaryDirectory() as folder:
            path = Path(folder, "job.json")
            path.write_text(job_text(name, args.seed, args.hashferry))
            job = [str(path), "-n", str(args.n)]
            if args.at:
                time_in_turn(name, [args.hashferry, "solve", *job], args.limit, args.at)
                continue
            plan = subprocess.run([args.hashferry, "plan", *job, "--json"], capture_output=True, check=True)
            first_bytes = round(1.05 * args.n * json.loads(plan.stdout)["peak_rss_bytes"]) + (24 << 20)
            runs = search([args.hashferry, "solve", *job], args.limit, first_bytes, args.precision)
        least = runs[min(runs)]
        show(name, min(runs), least)
        if any(found.bits != least.bits for found in runs.values()):
            sys.exit(f"{name} has other bits under other limits")


if __name__ == "__main__":
    main()
