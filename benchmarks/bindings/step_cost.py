"""The cost of a Python step: `hashferry run -n 2 --no-commit -- python step_cost.py`.

It also runs under the package of 30f970d, in which a step was the body of a `for`.
"""

import dataclasses
import random
import time
from collections.abc import Callable
from typing import Any

import numpy as np

import hashferry

STEPS, SINGLE_STEPS = 100_000, 1000
library: Any = hashferry


@dataclasses.dataclass
class State:
    x: Any
    random: Any


USES: dict[str, tuple[Callable[[], Any], Callable[[Any], object]]] = {
    "nothing": (int, lambda _: None),
    "a number": (float, lambda variable: setattr(variable, "value", variable.value + 1)),
    "numpy's generator": (lambda: np.random.default_rng(1), lambda variable: variable.value.random()),
    "Python's generator": (lambda: random.Random(1), lambda variable: variable.value.random()),
    "an array of 8 MB": (lambda: np.zeros(10**6), lambda variable: variable.value.put(0, variable.value[0] + 1)),
    "a dataclass": (lambda: State(np.zeros(1000), np.random.default_rng(1)), lambda state: state.value.random.random()),
    "a list of 1,000": (lambda: [0.5] * 1000, lambda variable: variable.value[0]),
    "a set of 10": (lambda: set(range(10)), lambda variable: variable.value.add(1)),
}


def measure(world: Any, name: str) -> str:
    def step(_: int = 0) -> None:
        use(variable)

    make, use = USES[name]
    variable = getattr(library.Variable, "shared", library.Variable)(world, name, make())
    start = time.perf_counter()
    if hasattr(library, "Stop"):
        world.steps(STEPS, step)
    else:
        for _ in world.steps(STEPS):
            use(variable)
    middle = time.perf_counter()
    for _ in range(SINGLE_STEPS):
        world.once(step)
    of_loop, single = (middle - start) / STEPS, (time.perf_counter() - middle) / SINGLE_STEPS
    return f"{name:20}{of_loop * 1e6:8.2f} us in a loop{single * 1e6:10.1f} us in a `once`"


with hashferry.join("the cost of steps") as world:
    lines = [measure(world, name) for name in USES]
    if world.rank == 0:
        world.publish("\n".join(lines))
