"""Uses each kind of declared state in nested steps. With STOP in the environment, it fails after a commit.

Its arithmetic wraps, so its answer is the same at every P.
"""

import os

import numpy as np

import hashferry

with hashferry.join("declared") as world:
    table = hashferry.Keys(world, "keys", 2, hash=hashferry.LinearHash(2))
    rows = table.column("rows", [1, 2], os.environ.get("DTYPE", "uint64"))
    random = hashferry.Variable.shared(world, "random", np.random.default_rng(1))
    sizes = hashferry.Variable[list[int]].shared(world, "sizes", [])

    def spread(step, scale):
        route, slots = table.send(table.keys() * 3 % 101, combine=True)
        np.add.at(rows.values, slots, world.forward(route, rows.values[: route.sent]))
        rows.values *= scale
        return hashferry.Stop() if step == 1 else None

    def sweep(number):
        scale = world.once(lambda: int(random.value.integers(2, 9)))
        world.steps(5, lambda step: spread(step, scale))
        world.once(lambda: sizes.value.append(world.all_reduce(len(table))))
        world.checkpoint()
        if number == 1 and "STOP" in os.environ:
            raise RuntimeError("stopped as asked")
        return hashferry.Stop() if number == 2 else None

    world.once(lambda: table.insert_own(np.arange(40).reshape(-1, 2)))
    world.steps(None, sweep)
    answer = world.once(lambda: f"{world.all_reduce((rows.values * table.keys()).sum())} {sizes.value}")
    if world.rank == 0:
        world.publish(answer)
