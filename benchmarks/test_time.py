"""Measures what each Rust test costs, in a way that other work on the machine hardly disturbs.

Usage: cargo test --workspace --no-run --message-format=json | python3 benchmarks/test_time.py [WORD...] > times.tsv

Each test runs in a process of its own. Its line gives the CPU seconds of all its processes, those of the test's own
process, the seconds in which all of them slept, the seconds on the clock, its exit status and its name.
"""

import argparse
import contextlib
import ctypes
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from multiprocessing import Pool
from pathlib import Path
from typing import NamedTuple

PR_SET_CHILD_SUBREAPER = 36
SAMPLE_S = 0.1


class Test(NamedTuple):
    program: str
    package: Path
    name: str


def tests() -> Iterator[Test]:
    for message in map(json.loads, sys.stdin.readlines()):
        if (program := message.get("executable")) and message["profile"]["test"]:
            for line in subprocess.check_output([program, "--list", "--format=terse"], text=True).splitlines():
                yield Test(program, Path(message["manifest_path"]).parent, line.removesuffix(": test"))


def stat_fields(task: Path) -> list[str]:
    return (task / "stat").read_text().rpartition(")")[2].split()


def has_busy_descendant(pid: int) -> bool:
    """A thread that waits for a core or for the disk counts as busy."""
    family = [str(pid)]
    for member in family:
        with contextlib.suppress(OSError):
            for thread in Path(f"/proc/{member}/task").iterdir():
                if member != family[0] and stat_fields(thread)[0] in "RD":
                    return True
                family.extend((thread / "children").read_text().split())
    return False


def measure(test: Test) -> str:
    # Tests kill launchers, and the time of their orphans would be lost.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    began, asleep_s = time.monotonic(), 0.0
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        command = [test.program, "--include-ignored", "--exact", test.name]
        child = subprocess.Popen(command, cwd=test.package, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
        while not os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            is_asleep, sampled = not has_busy_descendant(os.getpid()), time.monotonic()
            time.sleep(SAMPLE_S)
            asleep_s += is_asleep * (time.monotonic() - sampled)
        own_s = sum(map(int, stat_fields(Path(f"/proc/{child.pid}"))[11:13])) / os.sysconf("SC_CLK_TCK")
        if status := child.wait():
            output.seek(0)
            print(output.read(), file=sys.stderr)
    with contextlib.suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    seconds = (usage.ru_utime + usage.ru_stime, own_s, asleep_s, time.monotonic() - began)
    return "\t".join([*(f"{part:.2f}" for part in seconds), str(status), test.package.name, test.name])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*", default=[""], help="run only the tests whose names have one of these")
    parser.add_argument("--jobs", type=int, default=4, help="how many tests run at a time")
    options = parser.parse_args()
    chosen = [test for test in tests() if any(word in test.name for word in options.words)]
    with Pool(options.jobs, maxtasksperchild=1) as pool:
        for line in pool.imap_unordered(measure, chosen):
            print(line, flush=True)


if __name__ == "__main__":
    main()
