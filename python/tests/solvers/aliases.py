"""Changes its variables' objects between steps and within them. With an argument, it keeps a name for one."""

import array
import collections
import dataclasses
import enum
import random
import sys

import numpy as np

import hashferry


class Phase(enum.Enum):
    WARM = 1


@dataclasses.dataclass
class Tally:
    count: int = 0


with hashferry.join("aliases") as world:
    given = np.ones(2)
    objects = [np.zeros(2), [], {}, np.random.default_rng(1), random.Random(1), Tally(), collections.deque(), set()]
    variables = [hashferry.Variable(world, f"variable {at}", one) for at, one in enumerate([*objects, given])]
    replaced = hashferry.Variable(world, "replaced", [0])
    replaced.value = constant = [2]
    doubled = hashferry.Variable(world, "doubled", np.ones(1))
    start, phase = hashferry.Variable(world, "start", doubled.value), hashferry.Variable(world, "phase", Phase.WARM)
    nested = hashferry.Variable(world, "nested", {"history": []})
    nested.value["constant"] = constant
    looped = hashferry.Variable(world, "looped", Tally())
    looped.value.itself = looped.value
    opaque = hashferry.Variable(world, "opaque", array.array("i"))
    world.once(lambda: opaque.value.append(1))
    held = variables[1].value if sys.argv[1:] == ["held"] else None
    held_array = opaque.value if sys.argv[1:] == ["held-array"] else None
    opaque.value.append(2)

    def advance() -> None:
        point, history, seen, generator, dice, tally, recent, words, tripled = (one.value for one in variables)
        history = history if held is None else held
        (opaque.value if held_array is None else held_array).append(3)
        point[:] = point / 2 + generator.random() + dice.random() + generator.spawn(1)[0].random()
        tripled *= 3
        tally.count += 1
        looped.value.itself.count += 1
        seen[len(seen)] = constant[0]
        words.update(f"word {tally.count} {at}" for at in range(9))
        for one in (history, recent, nested.value["history"]):
            one.append(len(one))

    advance()
    for _ in world.steps(3):
        advance()
        doubled.value = doubled.value * 2
        replaced.value = [replaced.value[0] + 1]
    world.checkpoint()
    if world.rank == 0:
        point, history, seen, _, _, tally, recent, words, _ = (one.value for one in variables)
        named = [point, history, seen, tally, recent, sorted(words), constant, looped.value.count, opaque.value]
        world.publish(
            f"{named} {[one.value for one in (*variables[:3], variables[-1], start, doubled, phase, replaced, nested)]}"
        )
