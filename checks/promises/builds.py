"""Long builds on one core at the default pace, which are killed once they have had time for two commits."""

import json
import os
import random
import shutil
import subprocess
import time
from pathlib import Path

import shapes
from faults import wait_for_death
from launch import Launch, proc_text
from record import Recorder

WATCH_S = 22.0


def watch(launch: Launch, machine: Path, recorder: Recorder) -> None:
    """Notes each new data file, which tells a late cut from a slow commit, and each spell in which all ranks sleep."""
    deadline, known, looked, was_asleep = time.time() + WATCH_S, set[str](), time.time(), False
    while time.time() < deadline:
        states = [proc_text(rank.pid, "status") for rank in launch.ranks()]
        is_asleep = bool(states) and all("(sleeping)" in state for state in states)
        if is_asleep and was_asleep:
            recorder.add("asleep", since=looked)
        looked, was_asleep = time.time(), is_asleep
        if new := {path.name for path in machine.glob("data-*")} - known:
            recorder.add("written", files=sorted(new))
            known |= new
        time.sleep(0.05)


def run(binaries: Path, folder: Path, seed: str, seconds: float) -> None:
    recorder, draw, binary = Recorder(folder), random.Random(seed), str(binaries / "hashferry")
    recorder.add("trial", workload="builds")
    ising = json.loads(subprocess.run([binary, "example", "ising-10m"], capture_output=True, check=True).stdout)
    # With this cut-off, the build takes one core about as long as it is watched.
    ising["min_coefficient"] *= 0.8
    synthetic = shapes.synthetic(draw, 500, pattern="zipf", terms=9_000_000, layers=15_000, spread=0)
    for job in (ising, synthetic):
        (folder / "job.json").write_text(json.dumps(job))
        core = draw.choice(sorted(os.sched_getaffinity(0)))
        sizes = f"job.json -n {draw.randint(2, 4)}"
        if job is ising:
            # A build commits only once its size is known.
            sizes += " --count count"
            subprocess.run([binary, "plan", *sizes.split()], cwd=folder, capture_output=True, check=True)
        arguments = f"solve {sizes} --dir state --json".split()
        launch = Launch(["taskset", "-c", str(core), binary, *arguments], folder, recorder)
        deadline, seen = time.time() + 4 * WATCH_S, len(recorder.events)
        while len(recorder.events) == seen and time.time() < deadline:
            time.sleep(0.05)
        watch(launch, folder / "state/machine-0", recorder)
        recorder.add("watched", name=job["kind"], has_ended=launch.has_ended())
        wait_for_death(launch.kill())
        shutil.rmtree(folder / "state")
