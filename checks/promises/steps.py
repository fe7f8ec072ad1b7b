"""A solver with declared state, which is killed or stopped at random moments and carried on at any P."""

import random
import time
from pathlib import Path
from signal import SIGKILL, SIGTERM

from faults import wait_for_death
from launch import Launch, send
from record import Recorder
from trial import PATIENCE_S

STEPS = 40


def run(binaries: Path, folder: Path, seed: str, seconds: float) -> None:
    recorder, draw, deadline, number = Recorder(folder), random.Random(seed), time.time() + seconds, 0
    is_crowded = seed.startswith("crowds")
    recorder.add("trial", workload="steps", steps=STEPS, is_crowded=is_crowded)
    solver = [str(binaries / "stepper"), str(STEPS), *["crowded"] * is_crowded]
    while time.time() < deadline:
        number += 1
        pace, processes = draw.choice(["", "--commit-every 1", "--commit-every 10"]), draw.randint(3, 9)
        recorder.add("afresh")
        for is_last in [False] * 12 + [True]:
            processes = draw.choice([processes, processes, draw.randint(3, 9), draw.randint(3, 9), 70])
            options = f"run -n {processes} --machines 3 --dir state-{number} {pace} --resize --json --".split()
            launch = Launch([str(binaries / "hashferry"), *options, *solver], folder, recorder)
            end = time.time() + (2 * PATIENCE_S if is_last else draw.uniform(0.1, 1))
            while not launch.has_ended() and time.time() < end:
                time.sleep(0.01)
            if launch.has_ended() or is_last:
                launch.kill()
                launch.finish(0)
                break
            how = draw.choice(["SIGTERM", "SIGTERM", "kill a rank, then everything", "kill everything"])
            recorder.add("fault", name=how)
            if how == "SIGTERM" and launch.ranks():
                launch.launcher.send_signal(SIGTERM)
                launch.finish(0 if launch.launcher.wait(PATIENCE_S) == 0 else 75)
                continue
            if how != "kill everything":
                send([rank.pid for rank in launch.ranks()[-1:]], SIGKILL)
                time.sleep(draw.uniform(0, 0.3))
            wait_for_death(launch.kill())
            launch.finish(0 if launch.launcher.wait() == 0 else -SIGKILL)
