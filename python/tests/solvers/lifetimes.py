"""A program that is drawn from the ways to declare, hold and free state: lifetimes.py SEED.

Its functions share a name. With an odd seed, one step leaves a value that wrongly differs between the ranks.
"""

import collections
import functools
import gc
import random
import sys

import numpy as np

import hashferry
from hashferry import Stop, Variable

SEED = int(sys.argv[1])


class Lazy:
    def __init__(self, number):
        self.number = number

    @functools.cached_property
    def square(self):
        return self.number**2


def shared(name):
    def advance(number):
        variable.value += number
        return variable.value

    variable = Variable.shared(world, name, 1)
    return advance


def share(name, kind=Variable.sum):
    def advance(number):
        variable.value += number * world.rank
        return world.all_reduce(variable.value)

    variable = kind(world, name, 0)
    return advance


def table(name):
    def advance(number):
        keys.insert_own(np.array([number]))
        column.values += number
        return int(world.all_reduce(column.values.sum()))

    keys = hashferry.Keys(world, name)
    column = keys.column(name, 1)
    return advance


def of_a_later_class(name):
    def advance(number):
        variable.value = kind(number + (variable.value or [0])[0])
        return variable.value.number

    variable = Variable.shared(world, name, None)
    kind = globals().setdefault("Later", collections.namedtuple("Later", "number"))
    return advance


def with_a_cache(name):
    def advance(number):
        variable.value = Lazy(variable.value.number + number)
        return variable.value.number**2 if world.rank else variable.value.square

    variable = Variable.shared(world, name, Lazy(1))
    return advance


KINDS = [shared, share, functools.partial(share, kind=Variable.own), table, of_a_later_class, with_a_cache]


def function(seed, number, names):
    def step(index):
        if world.rank in collecting:
            gc.collect()
        result = advance(number + index) % 1009
        return Stop(result) if index == last else None

    dice = random.Random(seed)
    advance, last, collecting = dice.choice(KINDS)(names[0]), dice.randrange(2), dice.choice([[], [0], [0, 1]])
    if dice.random() < 0.6:
        cycle = [advance]
        cycle.append(cycle)
        del cycle
    number = world.steps(3, step).value
    if names[1:] and dice.random() < 0.5:
        inner = functools.partial(function, dice.random(), number, names[1:])
        number = world.once(inner) if dice.random() < 0.5 else inner()
    return number


def slip(number):
    variable = Variable.shared(world, "slip", 0)
    if SEED % 4 == 1:
        return world.once(lambda: number + world.rank)
    world.steps(2, lambda step: setattr(variable, "value", step * world.rank))
    return number


# Only steps set the collector off, so a resumed run has more garbage than the first.
gc.disable()
with hashferry.join("lifetimes") as world:
    answer = 1
    for place in range(5):
        answer = function(f"{SEED} {place}", answer, ["first", f"second {place}"])
        if SEED % 2 and place == SEED % 5:
            answer = slip(answer)
    if world.rank == 0:
        world.publish(str(answer))
