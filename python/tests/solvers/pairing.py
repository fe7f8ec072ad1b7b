"""Rotations of pairs on a tape, with a factor for each term that a layer leaves alone. Run it under `hashferry run`."""

import json

import numpy as np

import hashferry

LAYERS = 24
SHIFTS = [(5 * layer + 1) % 63 + 1 for layer in range(LAYERS)]
ANGLES = np.linspace(0.1, 1.3, LAYERS)


def asks(keys: np.ndarray, layer: int) -> np.ndarray:
    """Of the two terms of a pair, only one asks."""
    return (keys < keys ^ SHIFTS[layer]) & ((keys + layer) % 3 == 0)


def damping(keys: np.ndarray) -> np.ndarray:
    return 1 - keys / 640


def rotated(angles: np.ndarray, pairs: np.ndarray) -> np.ndarray:
    first, second = pairs.T
    cos, sin = np.cos(angles), np.sin(angles)
    return np.column_stack([cos * first - sin * second, cos * second + sin * first])


class Kernel:
    def turn(self, layers: np.ndarray, tags: np.ndarray, values: np.ndarray) -> np.ndarray:
        return rotated(ANGLES[layers] * tags, values)

    def idle(self, keys: np.ndarray, starts: np.ndarray, ends: np.ndarray, values: np.ndarray) -> np.ndarray:
        return values * damping(keys) ** (ends - starts)

    def turn_back(self, *arguments: np.ndarray) -> np.ndarray:
        layers, tags, before, adjoints, sums = arguments
        np.add.at(sums, layers, tags * (adjoints * rotated(ANGLES[layers] * tags + np.pi / 2, before)).sum(axis=1))
        return rotated(-ANGLES[layers] * tags, adjoints)

    def idle_back(self, *arguments: np.ndarray) -> np.ndarray:
        keys, starts, ends, _, adjoints, _ = arguments
        return self.idle(keys, starts, ends, adjoints)


def compiled(world: hashferry.World) -> tuple[hashferry.Keys, hashferry.PairTape]:
    """All of 64 keys are inputs, and the odd ones are outputs."""
    table = hashferry.Keys(world, "keys", hash=hashferry.LinearHash())
    tape = hashferry.PairTape(world, "tape", hashferry.LinearHash())

    def record(layer: int) -> None:
        keys = table.keys()
        slots = np.flatnonzero(asks(keys, layer))
        tape.record(SHIFTS[layer], slots, keys[slots], table.find, tags=keys[slots] % 4)

    world.once(lambda: table.insert_own(np.arange(64)))
    world.steps(LAYERS, record)
    tape.compile(table, lambda: np.arange(len(table)), lambda: np.flatnonzero(table.keys() % 2))
    return table, tape


if __name__ == "__main__":
    with hashferry.join("pairing") as world:
        table, tape = compiled(world)
        tape.forward(lambda: np.ones(len(table)), Kernel())
        tape.backward(lambda: 2 * tape.outputs, LAYERS, Kernel())
        ends = world.once(lambda: world.all_reduce(np.array([tape.outputs @ tape.outputs, tape.input_adjoints.sum()])))
        sums = world.once(lambda: tape.sums)
        if world.rank == 0:
            world.publish(json.dumps([*ends, *sums]))
