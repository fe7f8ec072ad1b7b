"""Builds a sparse map once and applies it many times. Run it with `hashferry run -n 4 -- python diffusion.py`."""

import numpy as np

import hashferry

KEYS, STEPS = 100_000, 200

with hashferry.join(f"diffusion {KEYS} {STEPS}") as world:
    table = hashferry.Keys(world, "keys")
    heat = table.column("heat", 1.0)
    world.once(lambda: table.insert_own(np.arange(KEYS)))

    def retain_edges() -> int:
        # Each key has two neighbours, on whichever ranks own them.
        keys = table.keys()
        route, targets = table.send(np.concatenate([keys // 2, (3 * keys + 1) % KEYS]), combine=True)
        return world.retain(route, np.tile(np.arange(len(keys)), 2), targets)

    edges = world.build(retain_edges)

    def diffuse(_step: int) -> None:
        moved = np.zeros_like(heat.values)
        world.replay(edges, heat.values, moved)
        heat.values = moved / 2

    world.steps(STEPS, diffuse)
    hottest = world.once(lambda: world.all_reduce(heat.values.max(initial=0.0), "max"))
    world.checkpoint()
    if world.rank == 0:
        world.publish(f"the hottest key holds {hottest:.6f}")
