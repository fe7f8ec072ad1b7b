import runpy
from pathlib import Path

import hashferry


def factor() -> int:
    settings = Path(f"settings{world.rank}.py")
    if not settings.exists():
        settings.write_text("FACTOR = 1\n")
    return int(runpy.run_path(str(settings))["FACTOR"])


with hashferry.join("settings") as world:
    first = world.once(factor)
    world.checkpoint()
    second = factor()
    if world.rank == 0:
        world.publish(f"{first} {second}")
