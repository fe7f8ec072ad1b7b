"""Thousands of sparse layers on a tape, which replays them in waves. It survives a kill, with no code for that.

`sparse_layers.py TERMS LAYERS ONE_IN EVALUATIONS` solves the `synthetic` job with those fields, pattern `uniform` and
values `u64`.
"""

import functools
import json
import sys
import time
from typing import Literal

import numpy as np
from numpy.typing import ArrayLike, NDArray

import hashferry

TERMS, LAYERS, ONE_IN, EVALUATIONS = map(int, sys.argv[1:])
PHASE, START, DESTINATION, INITIAL, WEIGHT, READOUT, ADJOINT = 1, 2, 5, 7, 8, 9, 10
TURN, CACHED = 1 << 32, 1 << 15

Words = NDArray[np.uint64]


def mix(numbers: ArrayLike, more: int) -> Words:
    x = np.array(numbers, np.uint64, ndmin=1)
    x += np.uint64((more + 0x9E3779B97F4A7C15) % 2**64)
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB):
        x ^= x >> np.uint64(shift)
        x *= np.uint64(factor)
    return x ^ x >> np.uint64(31)


def draw(tag: int, a: ArrayLike, b: int) -> Words:
    return mix(mix(a, int(mix(1, tag)[0])), b)


def odd_draws(tag: int, keys: Words, b: int) -> Words:
    blocks = [draw(tag, keys[first : first + CACHED], b) | np.uint64(1) for first in range(0, len(keys) + 1, CACHED)]
    return np.concatenate(blocks)


with hashferry.join(f"sparse layers {sys.argv[1:]}") as world:
    table = hashferry.Keys(world, "keys", owned=True)
    values = table.column("values", 0, np.uint64)
    tape = hashferry.AddTape(world, "tape", np.uint64, has_weights=True, has_fixed_index=True)
    results = hashferry.Variable.shared(world, "results", dict[str, str]())

    def load() -> None:
        # With slots in order of phase, a layer's senders are consecutive.
        blocks = (np.arange(first, min(first + CACHED, TERMS), dtype=np.uint64) for first in range(0, TERMS, CACHED))
        own = np.concatenate([block[world.owns(table.hashes(block))] for block in blocks])
        table.insert(own[np.argsort(draw(PHASE, own, 0) % TURN)])

    @functools.cache
    def keys_and_phases() -> tuple[Words, Words]:
        # The table does not change after `load`, so whichever step asks first finds the same.
        keys = table.keys()
        return keys, draw(PHASE, keys, 0) % TURN

    def record(layer: int) -> None:
        keys, phases = keys_and_phases()
        start = int(draw(START, layer, 0)[0]) % TURN
        end = start + TURN // ONE_IN
        first, last, wrapped = np.searchsorted(phases, np.array([start, end, max(end - TURN, 0)], np.uint64))
        slots = np.r_[first:last, :wrapped]
        targets, weights = draw(DESTINATION, keys[slots], layer) % TERMS, 2 * odd_draws(WEIGHT, keys[slots], layer)
        tape.record(slots, targets, table.hashes(targets), table.find, weights=weights)

    world.once(load)
    world.steps(LAYERS, record)
    tape.finish(table.find)
    table.drop_index()

    def one_pass(direction: Literal["forward", "backward"], before: int, after: int, evaluation: int) -> str:
        def fill() -> None:
            values.values = odd_draws(before, keys_and_phases()[0], evaluation)
            world.barrier()

        def read_out() -> str:
            return str(world.all_reduce(odd_draws(after, keys_and_phases()[0], evaluation) @ values.values))

        world.new_once(fill)
        start = time.perf_counter()
        tape.replay(values, direction=direction)
        if world.rank == 0:
            print(f"the {direction} replay took {time.perf_counter() - start:.3f} s", file=sys.stderr)
        return world.once(read_out)

    def evaluate(evaluation: int) -> None:
        value = world.once(lambda: one_pass("forward", INITIAL, READOUT, evaluation))
        adjoint = world.once(lambda: one_pass("backward", READOUT, ADJOINT, evaluation))
        world.once(lambda: results.value.update(value=value, adjoint=adjoint))

    world.steps(EVALUATIONS, evaluate)
    answer = world.once(lambda: json.dumps(results.value))
    world.checkpoint()
    if world.rank == 0:
        world.publish(answer)
