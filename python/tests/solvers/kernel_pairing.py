"""The layers and the kernel of `pairing.py`, on a pairing that is `declared`, or saved at the solver's `own` points."""

import json
import sys

import numpy as np
from pairing import LAYERS, SHIFTS, Kernel, asks

import hashferry

with hashferry.join("kernel pairing") as world:
    everyone = np.arange(64, dtype=np.uint64)
    keys = everyone[world.owns(hashferry.mixing_hash(everyone))]
    odd = np.flatnonzero(keys % 2)
    is_declared = sys.argv[1] == "declared"
    pairing = hashferry.KernelPairing(world, name="pairs" if is_declared else None)

    def add(layer: int) -> None:
        sources = np.flatnonzero(asks(keys, layer))
        partners = keys[sources] ^ np.uint64(SHIFTS[layer])
        route, asked = world.open_round(hashferry.mixing_hash(partners), partners)
        tags = {"source_tags": 2 * (keys[sources] % 4), "target_tags": np.ones(len(asked), np.uint32)}
        pairing.add(world.retain(route, sources, np.searchsorted(keys, asked), **tags), SHIFTS[layer], keys)

    def work() -> list[float] | None:
        """Returns the answer once it is there."""
        if not pairing.is_started:
            pairing.start(keys, np.arange(len(keys)))
        elif pairing.layers < LAYERS:
            add(pairing.layers)
        elif not pairing.is_finished:
            pairing.finish(keys, odd)
        elif not len(pairing.sums) and not pairing.forward_some(np.ones(len(keys)), Kernel()):
            return None
        elif pairing.backward_some(2 * pairing.outputs, LAYERS, Kernel()):
            own = np.array([pairing.outputs @ pairing.outputs, pairing.input_adjoints.sum()])
            return [*world.all_reduce(own), *pairing.sums]
        return None

    if is_declared:
        answer = world.steps(None, lambda _: (found := work()) and hashferry.Stop(found)).value
    else:
        pairing = world.restore("pairs", pairing)
        while (answer := work()) is None:
            world.safe_point({"pairs": pairing})
    if world.rank == 0:
        world.publish(json.dumps(answer))
