import os
import sys
from pathlib import Path

import early

import hashferry


def multiply():
    import late

    files = int(Path(sys.argv[1]).read_text()) * int(Path("mesh").read_text())
    piped = world.all_reduce(int(sys.stdin.read() or 0))
    return early.FACTOR * late.FACTOR * files * int(os.environ["RATE"]) * piped


with hashferry.join("product") as world:
    product = world.once(multiply)
    world.checkpoint()
    if world.rank == 0:
        world.publish(str(product))
