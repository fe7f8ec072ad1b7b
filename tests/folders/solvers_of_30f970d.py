"""Solvers in the Python interface of commit 30f970d. python/tests/solvers/ported.py has them as they are written today.

The argument names one. It ends at the place that STOP names in the environment, once its commit has had time.
"""

import os
import sys
import time

import numpy as np

import hashferry


def pass_by(place):
    if os.environ.get("STOP") == place:
        time.sleep(1)
        os._exit(1)


def declared(world):
    table = hashferry.Keys(world, "keys", 2, hash=hashferry.LinearHash(2))
    rows = table.column("rows", [1, 2], np.uint64)
    random = hashferry.Variable(world, "random", np.random.default_rng(1))
    notes = hashferry.Variable(world, "notes", {"sizes": [], "counts": np.zeros(200, int), "seen": set("abcdef")})
    table.insert_own(np.arange(40).reshape(-1, 2))
    for sweep in world.steps():
        scale = world.once(lambda: int(random.value.integers(2, 9)))
        for step in world.steps(5):
            route, slots = table.send(table.keys() * 3 % 101, combine=True)
            np.add.at(rows.values, slots, world.forward(route, rows.values[: route.sent]))
            rows.values *= scale
            notes.value["counts"][random.value.integers(200)] += 1
            pass_by(f"step {step} of sweep {sweep}")
            if step == 2:
                break
        world.once(lambda: notes.value["sizes"].append(world.all_reduce(len(table))))
        if sweep == 2:
            break
    world.checkpoint()
    total, found = world.all_reduce((rows.values * table.keys()).sum()), notes.value
    return f"{total} {found['sizes']} {found['counts'] @ np.arange(200)} {sorted(found['seen'])}"


def partial_sum(world):
    count = hashferry.Variable(world, "count", np.zeros(2, int))
    for step in world.steps(6):
        world.open_round(np.zeros(1, np.uint32), np.zeros(1))
        count.value[step % 2] += sum(range(world.rank, 10 + step, world.size))
        pass_by(f"step {step}")
    world.checkpoint()
    return str(world.all_reduce(count.value))


def growing_array(world):
    history = hashferry.Variable(world, "history", np.ones(200, int))
    settings = hashferry.Variable(world, "settings", {"gain": 3})
    gain = world.build(lambda: settings.value["gain"])
    for step in world.steps(6):
        world.open_round(np.zeros(1, np.uint32), np.zeros(1))
        history.value.resize(201 + step, refcheck=False)
        history.value[-1] = gain * history.value.sum()
        pass_by(f"step {step}")
    return str(history.value[-1])


def arrays_in_dicts(world):
    weights = hashferry.Variable(world, "weights", np.ones(200, int))
    notes = hashferry.Variable(world, "notes", None)
    total = world.build(lambda: int(weights.value.sum()))
    for step in world.steps(6):
        world.open_round(np.zeros(1, np.uint32), np.zeros(1))
        notes.value = notes.value or {"history": np.ones(200, int)}
        notes.value["history"].resize(201 + step, refcheck=False)
        notes.value["history"][-1] = total + weights.value[step]
        pass_by(f"step {step}")
    return str(notes.value["history"].sum())


with hashferry.join("stored") as world:
    answer = globals()[sys.argv[1]](world)
    if world.rank == 0:
        world.publish(answer)
