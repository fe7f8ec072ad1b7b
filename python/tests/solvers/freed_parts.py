"""Parts that the first run frees within a step, which a resumed run skips. The argument names the case."""

import gc
import sys

import hashferry
from hashferry import Keys, Variable, World


class WarmUp:
    """Its bound method makes a cycle, so only the collector frees its parts."""

    def __init__(self, world: World, name: str) -> None:
        self.count = Variable(world, name, 0)
        self.keys = Keys(world, f"keys of {name}")
        self.rule = self.add

    def add(self) -> None:
        self.count.value += 1

    def run(self, world: World, steps: int) -> int:
        for _ in world.steps(steps):
            self.rule()
        return world.once(lambda: self.count.value)


def collected(world: World, second_name: str | None = None) -> int:
    total = Variable(world, "total", 0)
    start = WarmUp(world, "count").run(world, 2)
    for _ in world.steps(2):
        gc.collect()
        total.value += start
    # This one is garbage that the last commits still have.
    more = WarmUp(world, second_name).run(world, 3) if second_name else 0
    for _ in world.steps(2):
        total.value += 10 * more
    return total.value


def dropped(world: World, looks_at_handle: bool = False) -> int:
    total = Variable(world, "total", 0)
    warm_up: Variable | None = Variable(world, "warm-up", 0)
    for step in world.steps(4):
        if looks_at_handle and warm_up is not None:
            total.value += 100
        total.value += 1
        if step == 1:
            warm_up = None
    return total.value


def declared_in_each_step(world: World) -> int:
    def evaluate(step: int) -> int:
        inner = Variable(world, "inner", 0)
        world.once(lambda: setattr(inner, "value", step + 1))
        return inner.value

    total = Variable(world, "total", 0)
    for step in world.steps(3):
        found = evaluate(step)
        total.value += found
    return total.value


CASES = {
    "declared-in-each-step": declared_in_each_step,
    "collected": collected,
    "collected-beside-garbage": lambda world: collected(world, "other"),
    "collected-and-declared-again": lambda world: collected(world, "count"),
    "dropped": dropped,
    "dropped-and-looked-for": lambda world: dropped(world, looks_at_handle=True),
}

# The collector then runs only where a case calls it.
gc.disable()
with hashferry.join("freed parts") as world:
    answer = CASES[sys.argv[1]](world)
    world.checkpoint()
    if world.rank == 0:
        world.publish(str(answer))
