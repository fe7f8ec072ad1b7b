"""What a step does to declared state counts, or the solver is refused at that step."""

import collections
import functools
import types

import numpy as np
import pytest

import hashferry
from hashferry import UsageError, Variable, run_in_threads


class Halving:
    def turn(self, layers, tags, values):
        return values / 2

    def idle(self, keys, start, end, values):
        return values / 2


def test_a_pass_of_a_pairing_leaves_a_step_what_it_holds():
    def solver(world):
        table, point = hashferry.Keys(world, "keys"), Variable.shared(world, "point", np.zeros(2))
        heat, pairing = table.column("heat", 1.0), hashferry.KernelPairing(world, name="pairs")

        def build():
            table.insert_own(np.arange(8))
            keys = table.keys()
            pairing.start(keys, np.arange(len(keys)))
            sources = np.flatnonzero(keys % 2)
            route, asked = world.open_round(table.hashes(keys[sources] ^ 1), keys[sources] ^ 1)
            tags = {"source_tags": np.zeros(len(sources), np.uint32), "target_tags": np.ones(len(asked), np.uint32)}
            pairing.add(world.retain(route, sources, table.find(asked), **tags), 1, keys)
            pairing.finish(keys, np.arange(len(keys)))

        def descend(_):
            angles, values = point.value, heat.values
            while not pairing.forward_some(values, Halving()):
                pass
            angles += 1
            values[:] = pairing.outputs

        world.once(build)
        world.steps(3, descend)
        return world.once(lambda: (list(point.value), world.all_reduce(heat.values.sum())))

    assert run_in_threads(2, solver) == [([3, 3], 1)] * 2


@pytest.mark.parametrize("make", [float, lambda one: {one}, lambda one: np.full(100_000, one)])
@pytest.mark.parametrize("step", [2, 6, 20])
def test_a_shared_variable_may_not_differ_for_even_one_step(make, step):
    def solver(world):
        size = Variable.shared(world, "size", make(0.0))

        def advance(number):
            if isinstance(size.value, np.ndarray):
                size.value[-1] = world.rank * (number == step)
            else:
                size.value = make(float(world.rank * (number == step)))

        world.steps(50, advance)

    with pytest.raises(hashferry.Error, match="size"):
        run_in_threads(2, solver)


class Slotted:
    __slots__ = ("new", "old")

    def __init__(self, old, new):
        self.old, self.new = old, new

    def swap(self, *_):
        self.old, self.new = self.new, self.old


def by_cells(old, new):
    def swap(*_):
        nonlocal old, new
        old, new = new, old

    return swap


def by_code(text):
    def make(old, new):
        names = {"__name__": "solver", "old": old, "new": new}
        exec(text, names)
        return names["step"]

    return make


SWAP = "global old, new; old, new = new, old"


def by_a_module(old, new, body="state.old, state.new = state.new, state.old"):
    names = {"state": types.ModuleType("state")}
    vars(names["state"]).update(old=old, new=new)
    exec(f"def swap(): {SWAP}", vars(names["state"]))
    exec(f"def step(*_): {body}", names)
    return names["step"]


def by_a_dict(old, new):
    both = {"old": old, "new": new}
    return lambda *_: both.update(old=both["new"], new=both["old"])


SWAPS = {
    "cells": by_cells,
    "globals": by_code(f"def swap(): {SWAP}\nstep = lambda *_: swap()"),
    "a method's globals": by_code(f"class Own:\n def swap(_): {SWAP}\nown = Own()\nstep = lambda *_: own.swap()"),
    "a module's function": lambda old, new: by_a_module(old, new, "state.swap()"),
    "a new pair": by_code("pair = old, new\ndef step(*_): global pair; pair = pair[::-1]"),
    "beside data": by_code(
        "own = [[(n, [n]) for n in range(510)], [[old, new]]]\nstep = lambda *_: own[1][0].reverse()"
    ),
    "holders of one table": lambda old, new: by_cells([shared := [0], [old]], [shared, [new]]),
    "module": by_a_module,
    "dict": by_a_dict,
    "slots": lambda old, new: Slotted(old, new).swap,
    "attributes": lambda old, new: functools.partial(Slotted.swap, types.SimpleNamespace(old=old, new=new)),
    "list": lambda old, new: lambda *_, both=[old, new]: both.reverse(),
    "ring": lambda old, new: lambda *_, ring=collections.deque([old, new, (0,)]): ring.rotate(),
    "holders": lambda old, new: by_cells(Slotted(old, 0), Slotted(new, 0)),
}


@pytest.mark.parametrize("way", SWAPS)
@pytest.mark.parametrize("section", ["steps", "once"])
def test_a_step_may_not_swap_names_for_declared_state(way, section):
    def solver(world):
        table = hashferry.Keys(world, "keys")
        step = SWAPS[way](table.column("old", 1.0), table.column("new", 1.0))
        world.steps(2, step) if section == "steps" else world.once(step)

    with pytest.raises(UsageError, match="has swapped names"):
        run_in_threads(1, solver)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a known issue: it may be choosing among those")
@pytest.mark.parametrize("are_unlike", [False, True])
def test_nor_may_a_step_that_has_lasting_names_for_that_state_too(are_unlike):
    def solver(world):
        both = [Variable.own(world, name, 1) for name in ("old", "new")]
        swap = by_cells(Slotted(both[0], 0), {"column": both[1]}) if are_unlike else by_cells(*both)
        world.steps(2, swap if are_unlike else lambda _: both and swap())

    with pytest.raises(UsageError, match="has swapped names"):
        run_in_threads(1, solver)


def test_a_step_may_choose_among_lasting_names_in_any_way():
    def solver(world):
        both = tuple(Variable.own(world, name, 1) for name in ("even", "odd"))
        chosen, order, cached = Slotted(*both), list(both), functools.lru_cache(lambda place: both[place])

        def double(number):
            chosen.old, chosen.new = cached(number % 2), cached(1 - number % 2)
            order.sort(key=lambda own: own is chosen.new)
            order[1].value = 2 * order[0].value

        world.steps(4, double)
        return world.once(lambda: both[0].value)

    assert run_in_threads(1, solver) == [16]


def test_a_step_may_fill_a_slot_or_delete_an_attribute_beside_handles():
    class Cached:
        __slots__ = ("cache", "first", "second")

    def solver(world):
        own = Cached()
        own.first, own.second = (Variable.own(world, name, 1) for name in ("first", "second"))
        world.steps(4, lambda number: delattr(own, "cache") if number % 2 else setattr(own, "cache", [0]))

    run_in_threads(1, solver)


def test_names_may_be_swapped_between_steps_or_within_one():
    def solver(world):
        old, new = (Variable.own(world, name, 1) for name in ("old", "new"))
        latest, by_name = types.SimpleNamespace(one=old), collections.OrderedDict(old=old, new=new)
        cached = [types.SimpleNamespace(of=old, number=number) for number in range(2)]

        def double(number):
            source, target = (new, old) if number % 2 else (old, new)
            latest.one, target.value = target, 2 * source.value
            cached.reverse()
            by_name.move_to_end("old" if number % 2 else "new")

        for _ in range(2):
            world.steps(3, double)
            old, new = new, old
        return world.once(lambda: old.value)

    assert run_in_threads(1, solver) == [64]
