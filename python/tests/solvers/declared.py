"""Uses each kind of declared state in nested steps. With STOP in the environment, it fails after a commit.

Its arithmetic wraps, so its answer is the same at every P.
"""

import os

import numpy as np

import hashferry

with hashferry.join("declared") as world:
    table = hashferry.Keys(world, "keys", 2, hash=hashferry.LinearHash(2))
    rows = table.column("rows", [1, 2], os.environ.get("DTYPE", "uint64"))
    random = hashferry.Variable(world, "random", np.random.default_rng(1))
    sizes = hashferry.Variable[list[int]](world, "sizes", [])
    table.insert_own(np.arange(40).reshape(-1, 2))
    for sweep in world.steps():
        scale = world.once(lambda: int(random.value.integers(2, 9)))
        inner = world.steps(5)
        for step in inner:
            route, slots = table.send(table.keys() * 3 % 101, combine=True)
            np.add.at(rows.values, slots, world.forward(route, rows.values[: route.sent]))
            rows.values *= scale
            if step == 1:
                break
        del inner
        sizes.value.append(world.once(lambda: int(world.all_reduce(len(table)))))
        world.checkpoint()
        if sweep == 1 and "STOP" in os.environ:
            raise RuntimeError("stopped as asked")
        if sweep == 2:
            break
    total = world.all_reduce((rows.values * table.keys()).sum())
    if world.rank == 0:
        world.publish(f"{total} {sizes.value}")
