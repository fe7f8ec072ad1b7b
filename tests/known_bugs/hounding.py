"""Kills a rank again and again, in a job that has 450 MB to restore."""

import contextlib
import json
import os
import random
import re
import signal
import time
from pathlib import Path

import harness


def wait_until(condition, seconds):
    end = time.monotonic() + seconds
    while not condition() and time.monotonic() < end:
        time.sleep(0.005)


def cpu_seconds(pids):
    total = 0
    for pid in pids:
        with contextlib.suppress(OSError):
            total += sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13]))
    return total / os.sysconf("SC_CLK_TCK")


def hound(case, usual_share, seconds):
    """Kills a rank whenever the ranks have used a share of one evaluation's CPU time. Returns the kills and the log."""
    draw, share, end = random.Random(14001), float(os.environ.get("SHARE", usual_share)), time.monotonic() + seconds

    def string():
        return " ".join(f"{draw.choice('XYZ')}{qubit}" for qubit in draw.sample(range(9), 2))

    def point():
        return [draw.uniform(0.25, 0.5) for _ in range(12)]

    fields = {"kind": "pauli", "qubits": 9, "observable": [{"pauli": "Z0", "coefficient": 1}], "parameters": point()}
    gates = [{"pauli": string(), "parameter": draw.randrange(12)} for _ in range(1000)]
    case.write("job.json", {**fields, "gates": gates})
    job = case.start("solve", "job.json", "-n", 2, "--dir", "state", "--points", "-")

    def has_replied(lines):
        return job.status is not None or job.output.count("\n") >= lines

    def wait_for_reply(lines):
        wait_until(lambda: has_replied(lines), seconds)
        if job.output.count("\n") < lines:
            raise harness.CannotSetUp(job.log)

    def strike():
        """Returns whether it has, before the answer."""
        wait_until(lambda: has_replied(3) or len(job.ranks()) == 2, 20)
        ranks = list(job.ranks().values())
        due = cpu_seconds(ranks) + share * evaluation
        wait_until(lambda: has_replied(3) or cpu_seconds(ranks) >= due, 20)
        if has_replied(3) or not ranks:
            return False
        with contextlib.suppress(ProcessLookupError):
            os.kill(ranks[0], signal.SIGKILL)
        wait_until(lambda: not set(ranks) & set(job.descendants()), 20)
        return True

    wait_for_reply(1)
    before = cpu_seconds(job.ranks().values())
    print(json.dumps(point()), file=job.process.stdin, flush=True)
    wait_for_reply(2)
    evaluation, kills = cpu_seconds(job.ranks().values()) - before, 0
    print(json.dumps(point()), file=job.process.stdin)
    job.process.stdin.close()
    while not case.is_control and time.monotonic() < end and strike():
        kills += 1
    wait_until(lambda: job.status is not None, max(end - time.monotonic(), 5))
    rounds = ", ".join(re.findall(r"resumed from round (\d+)", job.log))
    print(f"got: status {job.status} after {kills} kills; attempts began at {rounds}\n{job.tail()}")
    print(f"an evaluation takes {evaluation:.2f} s of CPU time")
    return kills, job.log
