"""The solvers of tests/folders/solvers_of_30f970d.py, ported. The argument names one."""

import sys

import numpy as np

import hashferry
from hashferry import Stop, Variable


def declared(world):
    table = hashferry.Keys(world, "keys", 2, hash=hashferry.LinearHash(2))
    rows = table.column("rows", [1, 2], np.uint64)
    random = Variable.shared(world, "random", np.random.default_rng(1))
    notes = Variable.shared(world, "notes", {"sizes": [], "counts": np.zeros(200, int), "seen": set("abcdef")})

    def spread(step, scale):
        route, slots = table.send(table.keys() * 3 % 101, combine=True)
        np.add.at(rows.values, slots, world.forward(route, rows.values[: route.sent]))
        rows.values *= scale
        notes.value["counts"][random.value.integers(200)] += 1
        return Stop() if step == 2 else None

    def sweep(number):
        scale = world.once(lambda: int(random.value.integers(2, 9)))
        world.steps(5, lambda step: spread(step, scale))
        world.once(lambda: notes.value["sizes"].append(world.all_reduce(len(table))))
        return Stop() if number == 2 else None

    def describe():
        total, found = world.all_reduce((rows.values * table.keys()).sum()), notes.value
        return f"{total} {found['sizes']} {found['counts'] @ np.arange(200)} {sorted(found['seen'])}"

    world.new_once(lambda: table.insert_own(np.arange(40).reshape(-1, 2)))
    world.steps(None, sweep)
    world.checkpoint()
    return world.once(describe)


def partial_sum(world):
    def add(step):
        world.open_round(np.zeros(1, np.uint32), np.zeros(1))
        count.value[step % 2] += sum(range(world.rank, 10 + step, world.size))

    count = Variable.sum(world, "count", np.zeros(2, int))
    world.steps(6, add)
    return world.once(lambda: str(world.all_reduce(count.value)))


def growing_array(world):
    def extend(step):
        history.value.resize(201 + step, refcheck=False)
        history.value[-1] = gain * history.value.sum()

    history = Variable.shared(world, "history", np.ones(200, int))
    settings = Variable.shared(world, "settings", {"gain": 3})
    gain = world.build(lambda: settings.value["gain"])
    world.steps(6, extend)
    return world.once(lambda: str(history.value[-1]))


def arrays_in_dicts(world):
    def extend(step):
        world.open_round(np.zeros(1, np.uint32), np.zeros(1))
        notes.value = notes.value or {"history": np.ones(200, int)}
        notes.value["history"].resize(201 + step, refcheck=False)
        notes.value["history"][-1] = total + weights.value[step]

    weights = Variable.shared(world, "weights", np.ones(200, int))
    notes = Variable.shared(world, "notes", None)
    total = world.build(lambda: int(weights.value.sum()))
    world.steps(6, extend)
    world.checkpoint()
    return world.once(lambda: str(notes.value["history"].sum()))


with hashferry.join("stored") as world:
    answer = globals()[sys.argv[1]](world)
    if world.rank == 0:
        world.publish(answer)
