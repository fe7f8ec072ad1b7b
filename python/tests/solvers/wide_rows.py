"""Has a column with rows of 64 KiB, and prints how many of them no longer belong to their keys."""

import numpy as np

import hashferry

KEYS, WIDTH = 1024, 8192

with hashferry.join("wide rows") as world:
    table = hashferry.Keys(world, "keys")
    rows = table.column("rows", np.zeros(WIDTH))

    def fill():
        table.insert_own(np.arange(KEYS))
        rows.values[:, [0, -1]] = np.reshape(table.keys(), (-1, 1))

    world.once(fill)
    world.checkpoint()
    is_wrong = (rows.values[:, [0, -1]] != np.reshape(table.keys(), (-1, 1))).any(axis=1)
    wrong, keys = world.all_reduce(int(is_wrong.sum()), "sum"), world.all_reduce(len(is_wrong), "sum")
    if world.rank == 0:
        world.publish(f"{wrong} of {keys} rows are wrong")
