"""Rewrites most of its state in each step, and checks what it resumes from. It ends once there is a file `enough`."""

import time
from pathlib import Path

import numpy as np

import hashferry

with hashferry.join("rewriting") as world:
    fixed, first = np.arange(300_000) % 50 + world.rank, world.restore("step", 0)
    moving = np.arange(300_000) >= 20_000
    assert np.array_equal(world.restore("values", fixed.copy()), fixed + first * moving)
    for step in range(first + 1, 10_000):
        time.sleep(0.1)
        state = {"step": step, "values": fixed + step * moving}
        if Path("enough").exists():
            world.commit(state)
            break
        world.safe_point(state)
    world.publish(str(first))
