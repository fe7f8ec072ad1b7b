"""Solvers that read a variable between steps: `hashferry test-resume -n 1 -- python programs.py NAME`."""

import sys

import hashferry


def count(step):
    for _ in world.steps(4):
        total.value = step(total.value)


def keeps():
    """It needs the old value."""
    halfway = total.value
    count(lambda now: now + 1)
    return halfway


def caches():
    """It makes the same calls as `keeps`, and needs the commit's value."""
    own = total.value
    for _ in world.steps(4):
        own += 1
        total.value += 1
    return own


def logs():
    print("halfway", total.value, file=sys.stderr)
    count(lambda now: now + 1)


def scales():
    total.value *= 2
    count(lambda now: now + 1)


def keeps_the_first():
    """Its look is the one with which the tutorial fills an index."""
    return total.value - first


with hashferry.join("looks") as world:
    total = hashferry.Variable(world, "total", 0)
    first = total.value
    count(lambda now: now + 1)
    found = globals()[sys.argv[1]]()
    world.checkpoint()
    world.publish(f"{found} {total.value}")
