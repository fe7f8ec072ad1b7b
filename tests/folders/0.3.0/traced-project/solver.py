import glob
import math
import os
import sys
from pathlib import Path

import hashferry


def multiply() -> int:
    import late

    if world.rank == 0:
        Path("held").write_text("23")
        Path("unread").write_text("29")
    world.barrier()
    with open("both", "r+") as both:
        factors = [late.FACTOR, int(both.read()), os.path.getsize("sized"), 1 + os.path.exists("missing")]
    paths = ["deck", "held", sys.argv[1], os.path.realpath("link"), *glob.glob("parts/*.dat")]
    paths += [f"tables/{name}" for name in os.listdir("tables")]
    return math.prod([*factors, *(int(Path(path).read_text()) for path in paths)])


with hashferry.join("product") as world:
    product = world.once(multiply)
    world.checkpoint()
    if world.rank == 0:
        world.publish(f"{product} {Path('unread').read_text() if os.path.isdir('finish') else ''}")
