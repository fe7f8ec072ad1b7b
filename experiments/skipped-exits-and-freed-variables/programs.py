"""Pairs of solvers: one that a resume gets wrong, and a like one that it gets right."""

import resource
import sys

import numpy as np

import hashferry
from hashferry import Variable


def converge() -> str:
    total = Variable(world, "total", 0)
    for _ in world.steps(5):
        total.value += 4
        if total.value >= 8:
            return "converged"
    return "gave up"


def return_is_kept() -> object:
    status = converge()
    world.checkpoint()
    return status


def return_is_declared() -> object:
    status = Variable(world, "status", "")
    status.value = converge()
    world.checkpoint()
    return status.value


def else_is_kept() -> object:
    is_found = True
    for step in world.steps(5):
        if step == 1:
            break
    else:
        is_found = False
    world.checkpoint()
    return is_found


def else_is_declared() -> object:
    is_found = Variable(world, "is found", True)
    for step in world.steps(5):
        if step == 1:
            break
    else:
        is_found.value = False
    world.checkpoint()
    return is_found.value


def coarse(length: int = 10_000) -> np.ndarray:
    field = Variable(world, "coarse", np.zeros(length))
    for _ in world.steps(2):
        field.value += 1
    return field.value


def freed_is_kept() -> object:
    total = coarse().sum()
    world.checkpoint()
    return total


def freed_is_handed_on() -> object:
    fine = Variable(world, "fine", np.repeat(coarse(), 2))
    for _ in world.steps(2):
        fine.value += 1
    return fine.value.sum()


def many_are_freed() -> object:
    total = Variable(world, "total", 0.0)
    for _ in range(100):
        total.value += coarse(500_000)[0]
    world.checkpoint()
    print(f"peak: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10} MiB", file=sys.stderr)
    return total.value


with hashferry.join("programs") as world:
    world.publish(str(globals()[sys.argv[1]]()))
