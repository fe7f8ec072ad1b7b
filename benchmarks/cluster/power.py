"""Cuts the power under a job on a real ext4, and shows that this notices each sync of a commit that is taken out.

Usage, as root: unshare --mount python3 -m benchmarks.cluster.power HASHFERRY

`strace` makes the chosen syncs return at once. With none taken out, no reported commit may be lost.
"""

import itertools
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from .disk import VolatileDisk, dropped_bytes, file_bytes, file_sizes

JOB = {"kind": "synthetic", "pattern": "uniform", "layers": 4, "one_in": 4, "evaluations": 1_000_000}
# A large job replaces its index after each commit, which would hide a missing sync of it.
TERMS = [2_000_000, 2_000]
DATA_FILES = [f"data-1-{number}" for number in range(1, 200)]
TAKEN_OUT = {"none": [], "data": DATA_FILES, "index": ["index"], "ledger": ["ledger"]}
# From the moment at which the files begin to grow.
DELAYS_SECONDS = [0, 0.002, 0.01, 0.05, 0.2]


def start(binary: str, job: Path, state: Path, unsynced: list[str]) -> subprocess.Popen[str]:
    paths = [f"--trace-path={state}/machine-0/{name}" for name in unsynced]
    trace = ["strace", "-f", "--seccomp-bpf", "-o/dev/null", "-etrace=fdatasync", "-einject=fdatasync:retval=0", *paths]
    solve = [binary, "solve", str(job), "-n2", "--commit-every=400", f"--dir={state}"]
    return subprocess.Popen(
        [*trace, *solve] if paths else solve, stderr=subprocess.PIPE, text=True, start_new_session=True
    )


def next_round(launch: subprocess.Popen[str], words: str) -> int | None:
    """That of the log's next line with these words, or None if the launch ends first."""
    assert launch.stderr
    matches = (re.search(rf"{words} round (\d+)|\] started", line) for line in launch.stderr)
    return next((int(match[1] or 0) for match in matches if match), None)


def kill(launch: subprocess.Popen[str]) -> None:
    if launch.poll() is None:
        os.killpg(launch.pid, signal.SIGKILL)
    launch.communicate()


def cut_power(binary: str, folder: Path, unsynced: list[str], terms: int, delay_seconds: float) -> tuple[bool, int]:
    """Whether the last reported commit has survived, and how many bytes the cut has dropped."""
    job, state = folder / "job.json", folder / "disk/state"
    job.write_text(json.dumps(JOB | {"terms": terms}))
    state.parent.mkdir()
    disk = VolatileDisk(state.parent)
    launch = start(binary, job, state, unsynced)
    reported = [next_round(launch, "committed") for _ in range(4)][-1]
    assert reported, "the job has not committed"
    least_bytes = file_bytes(state)
    while (now_bytes := file_bytes(state)) <= least_bytes + 4096:
        least_bytes = min(least_bytes, now_bytes)
    time.sleep(delay_seconds)
    disk.lose_power()
    written = file_sizes(state)
    kill(launch)
    # The agent and the ranks end just after their launcher.
    while subprocess.run(["umount", state.parent], capture_output=True).returncode:
        time.sleep(0.1)
    disk.mount()
    dropped = dropped_bytes(written, state)
    launch = start(binary, job, state, [])
    resumed = next_round(launch, "resumed from")
    kill(launch)
    subprocess.run(["umount", "--lazy", state.parent], check=True)
    return resumed is not None and resumed >= reported, dropped


def main(binary: str) -> int:
    is_right = True
    for name, unsynced in TAKEN_OUT.items():
        cuts = []
        for terms, delay_seconds in itertools.product(TERMS, DELAYS_SECONDS):
            with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
                cuts.append(cut_power(binary, Path(folder), unsynced, terms, delay_seconds))
        losses = sum(not has_survived for has_survived, _ in cuts)
        print(
            f"taken out: {name}; {losses} of {len(cuts)} cuts lost a commit; kB dropped:", *(n // 1000 for _, n in cuts)
        )
        is_right &= bool(losses) == bool(unsynced)
    return 0 if is_right else 1


if __name__ == "__main__":
    sys.exit(main(os.path.abspath(sys.argv[1])))
