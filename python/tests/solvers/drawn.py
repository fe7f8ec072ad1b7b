"""A program that is drawn from the whole interface: drawn.py SEED fixed|resizable.

Its arithmetic is exact, so a resizable one has one answer at every P. With KILL in the environment, a rank dies within
the step that is so many after the start of this run.
"""

import dataclasses
import functools
import gc
import itertools
import os
import random
import signal
import sys

import numpy as np

import hashferry
from hashferry import Stop, Variable

MODULUS, NODES = 1_000_003, 40
STEPS_RUN = itertools.count(1)


@dataclasses.dataclass
class Notes:
    history: list
    tags: set
    weights: np.ndarray


class Swap:
    def turn(self, layers, tags, values):
        return values[:, ::-1] + values * (layers[:, None] + 1)


class Solver:
    """Its parts are those of one function of the program. Each step takes a number, and returns one."""

    def __init__(self, world, name, is_fixed):
        self.world, self.name, self.is_fixed, self.kept = world, name, is_fixed, []
        self.walkers, self.nodes = (hashferry.Keys(world, f"{name} {table}") for table in ["walkers", "nodes"])
        self.counts, self.heat = self.walkers.column(f"{name} counts", [1, 2]), self.nodes.column(f"{name} heat", 1)
        self.scratch = self.nodes.column(None, 0)
        self.random = Variable.shared(world, f"{name} random", np.random.default_rng(1))
        self.notes = Variable.shared(world, f"{name} notes", Notes([1], set(), np.ones(300, int)))
        self.array = Variable.shared(world, f"{name} array", np.ones(300, int))
        self.sum = Variable.sum(world, f"{name} sum", np.zeros(2, int))
        self.own = Variable.own(world, f"{name} own", random.Random(world.rank)) if is_fixed else None
        world.once(lambda: self.nodes.insert_own(np.arange(NODES)))

    def total(self, numbers):
        return int(self.world.all_reduce(np.sum(numbers))) % MODULUS

    def walk(self, number):
        self.walkers.insert_own(np.arange(number % 9))
        route, slots = self.walkers.send((self.walkers.keys() * 3 + number) % 101, combine=bool(number % 2))
        np.add.at(self.counts.values, slots, self.world.forward(route, self.counts.values[: route.sent]))
        self.counts.values %= MODULUS
        return self.total(self.walkers.keys().astype(int) @ self.counts.values)

    def erase(self, number):
        self.walkers.retain((self.counts.values[:, 0] + number) % 3 != 0)
        return self.total(len(self.walkers))

    def draw(self, number):
        self.array.value[self.random.value.integers(300)] += number
        return int(self.array.value @ np.arange(300))

    def note(self, number):
        notes = self.notes.value
        notes.history.append(number)
        notes.tags.add(str(number % 7))
        return sum(notes.history) + len(notes.tags) + int(notes.weights.sum())

    def share(self, _):
        self.notes.value.weights = self.array.value
        return 1

    def keep_names(self, _):
        for stale in self.kept:
            stale[0] += 1
        self.kept += [self.array.value[1:], self.notes.value.history]
        return 2

    def count(self, number):
        self.sum.value[number % 2] += len(self.walkers) + len(self.nodes)
        self.scratch.values += self.heat.values * self.nodes.keys().astype(int)
        own = self.own.value.randrange(9) if self.own else 0
        return self.total(self.sum.value @ [1, 5] + self.scratch.values.sum() + own)

    def replay(self, layer, _):
        self.world.replay(layer, self.heat.values)
        self.heat.values %= MODULUS

    def retain(self, stride):
        route, targets = self.nodes.send((self.nodes.keys() * stride + 1) % NODES)
        return self.world.retain(route, np.arange(route.sent), targets)

    def add_tape(self, number):
        def record(layer):
            targets = (self.nodes.keys() * number + layer) % NODES
            tape.record(np.arange(len(targets)), targets, self.nodes.hashes(targets), self.nodes.find)

        tape = hashferry.AddTape(self.world, f"{self.name} additions", int)
        self.world.steps(3, record)
        tape.finish(self.nodes.find)
        tape.replay(self.heat, direction="backward" if number % 2 else "forward", factors=self.array)
        self.world.once(tape.clear)

    def pair_tape(self, number):
        def record(layer):
            slots = np.flatnonzero(table.keys() >> layer & 1)
            tape.record(1 << layer, slots, table.keys(slots), table.find)

        table = hashferry.Keys(self.world, f"{self.name} terms", hash=hashferry.LinearHash())
        tape = hashferry.PairTape(self.world, f"{self.name} pairs", hashferry.LinearHash(), int, has_idle_terms=False)
        self.world.once(lambda: table.insert_own(np.arange(16)))
        self.world.steps(3, record)
        tape.compile(table, lambda: np.arange(len(table)), lambda: np.arange(len(table)))
        tape.forward(lambda: self.array.value[table.keys()] + number, Swap())
        return self.world.once(lambda: (self.total(tape.outputs), tape.clear()))[0]

    def work(self, step, number):
        result = step(self, number)
        # A commit can fall only after a round.
        self.world.open_round(np.zeros(1, np.uint32), np.zeros(1))
        if next(STEPS_RUN) == int(os.environ.get("KILL", 0)) and self.world.rank == number % self.world.size:
            os.kill(os.getpid(), signal.SIGKILL)
        return result

    def section(self, dice, number, depth):
        world, work, seed = self.world, functools.partial(self.work, dice.choice(STEPS)), dice.random()
        kinds = [
            "once",
            "once",
            "loop",
            "loop",
            "checkpoint",
            "write",
            "collect",
            *["nested", "function"] * (depth < 2),
        ]
        # Layers can be built again only by a build that a resumed run comes by.
        kinds += ["add tape", "pair tape"] * self.is_fixed + ["build"] * (depth == 0)
        match dice.choice(kinds):
            case "once":
                return world.once(lambda: work(number))
            case "loop":
                return world.steps(dice.randrange(5), lambda step: stop_at_times(work(number + step))).value
            case "nested":
                return world.steps(2, lambda step: stop_at_times(self.run(seed, number + step, depth + 1, 3))).value
            case "function":

                def function():
                    inner = Solver(world, f"{self.name} {depth} {seed < 0.5}", self.is_fixed)
                    inner.cycle = inner if number % 2 else None
                    return inner.run(seed, number, depth + 1, 3)

                return world.once(function) if seed < 0.5 else function()
            case "build":
                world.steps(2, functools.partial(self.replay, world.build(lambda: self.retain(number))))
            case "add tape":
                self.add_tape(number)
            case "pair tape":
                return self.pair_tape(number)
            case "write":
                world.write(f"{world.rank}.npy", lambda draft: np.save(draft, self.array.value))
            case "checkpoint":
                world.checkpoint()
            case "collect" if world.rank == 0 and "KILL" in os.environ:
                gc.collect()

    def run(self, seed, number, depth, sections):
        dice = random.Random(seed)
        for _ in range(sections):
            number = (number * 31 + (self.section(dice, number, depth) or 7)) % MODULUS
        return number + self.world.once(lambda: sum(step(self, number) for step in STEPS)) % MODULUS


STEPS = [Solver.walk, Solver.erase, Solver.draw, Solver.note, Solver.share, Solver.keep_names, Solver.count]


def stop_at_times(number):
    return Stop(number) if number % 4 == 0 else None


with hashferry.join("drawn") as world:
    solver = Solver(world, "main", sys.argv[2] == "fixed")
    world.once(lambda: solver.walk(8))
    world.checkpoint()
    answer = solver.run(int(sys.argv[1]), 1, 0, 12)
    if world.rank == 0:
        world.publish(f"{answer} after {next(STEPS_RUN) - 1} steps")
