"""The Python solvers of tests/folders/396046d6: stored.py NAME. Change nothing that they save.

With STOP in the environment, a rank dies partway. That release could then resume only `sweeps` and `backlog`.
"""

import collections
import os
import signal
import sys
import time

import numpy as np

import hashferry
from hashferry import Variable


def die_if_asked():
    if "STOP" in os.environ and world.rank == 1:
        os.kill(os.getpid(), signal.SIGKILL)


def checkpoint():
    world.checkpoint()
    die_if_asked()


def sweeps():
    def record(layer):
        slots = np.flatnonzero(table.keys() % 50 == layer)
        targets = (table.keys(slots) + 50) % 1000
        tape.record(slots, targets, table.hashes(targets), table.find)

    tape = hashferry.AddTape(world, "tape", int)
    world.steps(1, record)
    tape.finish(table.find)
    for _ in range(6):
        tape.replay(heat)
        world.steps(3, lambda step: hashferry.Stop(step) if step else None)


def cycle():
    def warm_up():
        def add(_):
            heat.values += guess.values * len([[key] for key in range(100_000)])

        guess = table.column("guess", 8)
        ring = [guess]
        ring.append(ring)
        del ring
        world.steps(3, add)

    warm_up()
    checkpoint()


def reused_name():
    Variable.shared(world, "error", 1)
    error = Variable.sum(world, "error", 0)
    world.once(lambda: setattr(error, "value", 7 * (world.rank == 0)))
    checkpoint()
    return world.once(lambda: world.all_reduce(error.value))


def late_class():
    best = Variable.shared(world, "best", None)
    kind = globals()["Best"] = collections.namedtuple("Best", "step energy")
    world.steps(3, lambda step: setattr(best, "value", kind(step, -step)))
    checkpoint()
    return world.once(lambda: best.value.energy)


def sparse_matrix():
    from scipy.sparse import csr_array

    def mix(step):
        matrix.value = matrix.value @ csr_array(2 * np.eye(3))
        if step == 8 and world.rank == 0:
            matrix.value.max()

    def epoch(number):
        world.steps(3 if number else 9, mix)
        checkpoint()

    matrix = Variable.shared(world, "matrix", csr_array(np.eye(3)))
    world.steps(2, epoch)
    return world.once(lambda: matrix.value.sum())


def backlog():
    def record(layer):
        if layer == 44:
            time.sleep(0.5 * ("STOP" in os.environ))
            die_if_asked()
        slots = np.flatnonzero(table.keys() % 100 == layer)
        targets = (table.keys(slots) + 1) % 1000
        tape.record(slots, targets, table.hashes(targets), table.insert)

    tape = hashferry.AddTape(world, "tape", int)
    world.steps(99, record)
    tape.finish(table.insert)
    tape.replay(heat)


with hashferry.join("stored") as world:
    table = hashferry.Keys(world, "keys")
    heat = table.column("heat", 1)
    world.once(lambda: table.insert_own(np.arange(1000)))
    result = globals()[sys.argv[1]]()
    total = world.once(lambda: world.all_reduce(heat.values.sum()))
    if world.rank == 0:
        world.publish(f"{result} {total}")
