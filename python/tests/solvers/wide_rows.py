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

    def count():
        is_wrong = (rows.values[:, [0, -1]] != np.reshape(table.keys(), (-1, 1))).any(axis=1)
        return world.all_reduce(int(is_wrong.sum()), "sum"), world.all_reduce(len(is_wrong), "sum")

    world.once(fill)
    # A build runs again after a resize, and so looks at the rows that have moved.
    wrong, keys = world.build(count)
    world.checkpoint()
    if world.rank == 0:
        world.publish(f"{wrong} of {keys} rows are wrong")
