"""Suspends a rank just before a shift round or its replay, and records who gets through that round all the same."""

import random
import re
import time
from pathlib import Path

import models
from faults import suspended
from launch import Launch, proc_text
from record import Recorder
from witness_log import RankLog, read_attempts

PROCESSES, PAUSES, WAIT_S = 8, 12, 5.0
# A rank that has a tracer shows its stop in lower case.
STOPPED = re.compile(r"State:\s+[Tt] ")


def logs(folder: Path) -> dict[int, RankLog]:
    return next(iter(read_attempts(folder).values()), {})


def through(folder: Path, step: int) -> list[int]:
    return sorted(rank for rank, log in logs(folder).items() if step in log.applied)


def run(binaries: Path, folder: Path, seed: str, seconds: float) -> None:
    recorder, draw, owners = Recorder(folder), random.Random(seed), models.witness_owners(PROCESSES)
    recorder.add("trial", workload="pauses")
    (folder / "hold").touch()
    arguments = f"run -n {PROCESSES} --machines {draw.randint(1, 3)} --no-commit --timeout 2min --".split()
    launch = Launch([str(binaries / "hashferry"), *arguments, str(binaries / "witness"), ".", "9000"], folder, recorder)
    deadline, pauses = time.time() + 2 * seconds, 0
    while len(logs(folder)) < PROCESSES and time.time() < deadline:
        time.sleep(0.05)
    while pauses < PAUSES and time.time() < deadline and not launch.has_ended():
        time.sleep(draw.uniform(0, 0.1))
        victim = draw.choice(launch.ranks())
        assert victim.rank is not None
        with suspended([victim.pid]):
            while not STOPPED.search(proc_text(victim.pid, "status")) and time.time() < deadline:
                time.sleep(0.001)
            log = logs(folder)[victim.rank]
            step = len(log.steps)
            if step % 3 != 1 or step in log.sent:
                continue
            source, target = models.witness_edges(step)[0]
            free = sorted(set(range(PROCESSES)) - {victim.rank, victim.rank ^ owners[source ^ target]})
            limit = time.time() + WAIT_S
            while not set(free) <= set(through(folder, step)) and time.time() < limit:
                time.sleep(0.02)
            recorder.add("pause", rank=victim.rank, step=step, free=free, through=through(folder, step))
            pauses += 1
    launch.kill()
