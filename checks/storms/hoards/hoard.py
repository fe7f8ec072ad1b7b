"""A hoard in Python. Its arguments are `steps` or `own`, the rules, and under MPI the settings as JSON."""

import importlib
import json
import os
import sys
import time
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from rules import Rules, Words, mix, take_step, weight

import hashferry

REST_S = 0.004


class Ranked:
    def __init__(self, world: hashferry.World, rules: Rules, shelf: hashferry.Shelf) -> None:
        self.world, self.rules, self.shelf = world, rules, shelf
        keys = np.arange(rules.keys, dtype=np.uint64)
        self.keys = keys[world.owns(self.hashes(keys))]

    def hashes(self, keys: Words) -> NDArray[np.uint32]:
        return ((keys << 32) // self.rules.keys).astype(np.uint32)

    def arrays(self) -> int:
        return len(self.shelf)

    def append(self, array: Words) -> None:
        self.shelf.append(array)

    def read(self, number: int) -> Words:
        return self.shelf[number]

    def truncate(self, count: int) -> None:
        self.shelf.truncate(count)

    def layers(self) -> int:
        return len(self.world.layers())

    def retain(self, step: int) -> None:
        senders, targets = self.rules.sends(self.keys, step)
        route, arrived = self.world.open_round(self.hashes(targets), targets)
        self.world.retain(route, senders, arrived - self.keys[0])

    def replay(self, number: int, is_forward: bool, values: Words) -> None:
        self.world.replay(self.world.layers()[number], values, direction="forward" if is_forward else "backward")

    def drop(self, number: int, is_before: bool) -> None:
        (self.world.drop_layers_before if is_before else self.world.drop_layers_from)(self.world.layers()[number])

    def step(self, step: int, values: Words) -> None:
        take_step(self.rules, step, self, self.keys, values)
        # A file of the job's own, which it must be allowed to read back through any fault.
        if step % 50 == 0:
            scratch = Path(f"scratch-{os.environ.get('HASHFERRY_MACHINE')}-{self.world.rank}.npy")
            np.save(scratch, values)
            values[:] = np.load(scratch)
        time.sleep(REST_S)


def in_steps(world: hashferry.World, rules: Rules) -> Words:
    store = Ranked(world, rules, hashferry.Shelf(world, "shelf", np.uint64))
    values = hashferry.Variable.own(world, "values", mix(store.keys + 1))
    world.steps(rules.steps, lambda step: store.step(step, values.value))
    return world.once(lambda: world.all_reduce(weight(store.keys, values.value)))


def in_own_place(world: hashferry.World, rules: Rules) -> Words:
    store = Ranked(world, rules, world.restore("shelf", hashferry.Shelf(world, dtype=np.uint64)))
    values = world.restore("values", mix(store.keys + 1))
    for step in range(world.restore("step", 0), rules.steps):
        store.step(step, values)
        world.safe_point({"step": step + 1, "values": values, "shelf": store.shelf})
    world.commit({"step": rules.steps, "values": values, "shelf": store.shelf})
    return world.all_reduce(weight(store.keys, values))


def join(settings: list[str]) -> hashferry.World:
    if not settings:
        return hashferry.join("hoard")
    return hashferry.join_among(importlib.import_module("mpi4py.MPI").COMM_WORLD, "hoard", **json.loads(settings[0]))


with join(sys.argv[8:]) as joined:
    total = (in_steps if sys.argv[1] == "steps" else in_own_place)(joined, Rules(*map(int, sys.argv[2:8])))
    if joined.rank == 0:
        joined.publish(str(total[0]))
