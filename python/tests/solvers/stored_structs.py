"""The Python solvers of tests/folders/6feeafd2, which save records and publish. Change nothing that they save.

The argument `own` has its own safe points. `sent`, `arrived` and `neighbours` say how a table gets its keys.
With DIE_AT=N, the solver with its own safe points dies in step N, after the cuts that were due.
"""

import os
import sys
import time
from dataclasses import dataclass

import numpy as np

import hashferry

SITE = np.dtype([("visits", np.uint64), ("heat", np.float64)])


@dataclass
class Tally:
    steps: int = 0
    weight: float = 0.5


def publish(key: str, line: str) -> None:
    if world.rank == 0 and sys.argv[1] == "own" and key:
        world.publish_as(key, line)
    elif world.rank == 0:
        world.publish(line)


def advance(sites: np.ndarray, tally: Tally) -> Tally:
    total = world.all_reduce(sites["visits"].sum() + 1000 * sites["heat"].sum())
    publish(str(tally.steps), f"step {tally.steps} has {total}")
    return Tally(tally.steps + 1, tally.weight + 0.25)


def with_steps(source: str) -> Tally:
    def fill() -> None:
        keys = np.arange(100, 140, dtype=np.uint64)
        if source == "sent":
            table.send(keys)
        else:
            table.insert(world.open_round(table.hashes(keys), keys)[1] if source == "arrived" else keys)

    def step(number: int) -> None:
        sites.values["visits"] += table.keys() * np.uint64(number)
        sites.values["heat"] += tally.value.weight
        tally.value = advance(sites.values, tally.value)

    table = hashferry.Keys(world, "sites", owned=source != "neighbours")
    sites = table.column("state", np.array((0, 0.5), SITE))
    tally = hashferry.Variable.shared(world, "tally", Tally())
    world.once(lambda: table.insert_own(np.arange(20)))
    world.once(fill)
    world.steps(6, step)
    last = world.once(lambda: tally.value)
    world.checkpoint()
    return last


def with_own_place() -> Tally:
    sites, tally = world.restore("sites", np.zeros(500, SITE)), world.restore("tally", Tally())
    while tally.steps < 8:
        sent = np.arange(3, dtype=np.uint64) + 100 * world.rank + 3 * tally.steps
        _, arrived = world.open_round(hashferry.mixing_hash(sent), sent)
        sites["visits"][arrived], sites["heat"][arrived] = arrived, tally.weight
        tally = advance(sites, tally)
        world.safe_point({"sites": sites, "tally": tally})
        if os.environ.get("DIE_AT") == str(tally.steps):
            time.sleep(1)
            os._exit(9)
    world.commit({"sites": sites, "tally": tally})
    return tally


with hashferry.join("stored structs") as world:
    # A stored folder has the title already, without a key.
    if not world.is_resumed:
        publish("title", "a title")
    last = with_own_place() if sys.argv[1] == "own" else with_steps(sys.argv[1])
    publish("", f"{last.steps} steps weigh {last.weight}")
