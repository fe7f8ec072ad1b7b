"""Fills a shelf and reads it both ways. usage: shelving.py steps|own ARRAYS LENGTH"""

import sys

import numpy as np
from numpy.typing import NDArray

import hashferry

way, arrays, length = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])

with hashferry.join("shelving") as world:

    def values_of(number: int) -> NDArray[np.float64]:
        return 1 / (np.arange(0 if number == 2 else length + number) + number + world.rank + 1)

    def take_turn(turn: int, total: float) -> float:
        if turn < arrays:
            shelf.append(values_of(turn))
            return total
        number = min(turn - arrays, 3 * arrays - 1 - turn)
        values = shelf[number]
        assert np.array_equal(values, values_of(number))
        return 0.9 * total + float(world.all_reduce(values.sum()))

    def report(turn: int) -> None:
        if world.rank == 0:
            print(f"committed pass {turn // arrays}", file=sys.stderr, flush=True)

    if way == "own":
        shelf, total = world.restore("bulk", hashferry.Shelf(world)), world.restore("total", 0.0)
        for turn in range(world.restore("turn", 0), 3 * arrays):
            total = take_turn(turn, total)
            state = {"bulk": shelf, "total": total, "turn": turn + 1}
            if turn % arrays == arrays // 2:
                world.commit(state)
                report(turn)
            else:
                world.safe_point(state)
    else:
        shelf, shared = hashferry.Shelf(world, "bulk"), hashferry.Variable.shared(world, "total", 0.0)
        for first in range(0, 3 * arrays, arrays // 2):

            def step(number: int, first: int = first) -> None:
                shared.value = take_turn(first + number, shared.value)

            world.steps(arrays // 2, step)
            world.checkpoint()
            report(first)
        total = world.once(lambda: shared.value)
    if world.rank == 0:
        world.publish(total.hex())
