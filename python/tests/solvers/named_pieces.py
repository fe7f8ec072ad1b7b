"""Ways to hold a variable's objects. Each function declares, yields its step, and yields what it has found."""

import collections
import dataclasses
import enum
import functools
import os
import random
import sys
import time
import types

import numpy as np

import hashferry
from hashferry import Variable


@dataclasses.dataclass
class Base:
    count: int = 0


@dataclasses.dataclass
class Derived(Base):
    more: list[int] = dataclasses.field(default_factory=list)


@dataclasses.dataclass(slots=True)
class Slotted:
    count: int = 0


class Model:
    def __init__(self):
        self.count, self.rule = 0, self.add

    def add(self):
        self.count += 1


def a_first_guess_is_read_before_any_step():
    guess = np.ones(2)
    point = Variable(world, "point", guess)
    scale = np.linalg.norm(guess)
    world.once(lambda: None)
    scale += guess.sum()
    yield
    yield lambda: point.value.__iadd__(1 / scale)
    yield point.value


def a_first_guess_is_read_after_the_steps():
    guess = np.ones(2)
    point = Variable(world, "point", guess)
    yield
    yield lambda: point.value.__iadd__(1)
    yield guess


def an_instance_is_changed_under_its_own_name():
    model = Model()
    variable = Variable(world, "model", model)
    yield
    yield model.add
    yield variable.value.count


def two_variables_share_an_object():
    first, second = Variable(world, "first", np.ones(2)), Variable(world, "second", None)
    world.once(lambda: setattr(second, "value", first.value))
    yield
    yield lambda: first.value.__iadd__(1)
    yield second.value


class Problem:
    @functools.cached_property
    def norm(self):
        return 3


def first_values_are_put_to_other_uses():
    problem, trial, seed = Problem(), np.zeros(2), np.zeros(2)
    state, best = Variable(world, "cached", {"x": 0, "problem": problem}), Variable(world, "greatest", trial)
    reused, started = Variable(world, "reused", seed), Variable(world, "started", None)
    yield

    def advance():
        state.value["x"] += problem.norm
        trial[:] = state.value["x"]
        best.value = np.maximum(best.value, trial)
        reused.value = reused.value + 1
        seed[:] = 7

    def start_again():
        trial[:] = 2
        started.value = trial
        for _ in world.steps(1):
            started.value = started.value / 2

    yield lambda: (world.once(advance), start_again())
    yield state.value["x"], best.value, reused.value, started.value


def a_freed_variable_is_changed_through_a_name():
    def train():
        weights = Variable(world, "freed", np.ones(2))
        named = weights.value
        for _ in world.steps(2):
            weights.value *= 2
        named /= 4
        return weights.value.sum()

    size = train()
    yield
    yield lambda: None
    yield size


def two_buffers_swap():
    field, spares = Variable(world, "field", np.zeros(2)), [np.empty(2)]
    yield

    def advance():
        np.add(field.value, 1, out=spares[0])
        field.value, spares[0] = spares[0], field.value
        world.checkpoint()

    yield advance
    yield field.value


def the_result_is_copied_back():
    guess = np.zeros(2)
    point = Variable(world, "point", guess)
    yield
    yield lambda: point.value.__iadd__(1)
    guess[:] = point.value
    yield guess


def a_stale_change_is_followed_by_an_assignment():
    first = np.zeros(2)
    total = Variable(world, "total", first)
    yield
    yield lambda: (first.__iadd__(1), setattr(total, "value", total.value / 2))
    yield total.value


def a_piece_is_changed_between_loops():
    rates = np.ones(2)
    state = Variable(world, "state", {"rates": rates, "x": 0.0})
    for _ in range(2):
        for _ in world.steps(2):
            state.value["x"] += state.value["rates"].sum()
        rates *= 0.5
    yield
    yield lambda: None
    yield state.value["x"]


def change_once_more_after_the_step(first, change):
    variable = Variable(world, "repeated", first)
    world.once(lambda: change(first))
    world.checkpoint()
    found = change(first)
    yield
    yield lambda: variable.value
    yield found


def a_stale_generator_repeats_its_draw():
    return change_once_more_after_the_step(np.random.default_rng(1), np.random.Generator.random)


def a_generator_in_a_stale_list_repeats_its_draw():
    return change_once_more_after_the_step([random.Random(1)], lambda first: first[0].random())


def a_stale_array_repeats_its_change():
    return change_once_more_after_the_step(np.zeros(2), lambda first: first.__iadd__(1).sum())


def a_result_with_a_generator_is_copied_back():
    first = {"x": 0, "random": random.Random(1)}
    state = Variable(world, "state", first)
    yield
    yield lambda: state.value.update(x=state.value["random"].random())
    first.update(state.value)
    yield first["x"] > 0


def freed_variables_have_16_kib_of_numbers():
    def train(first):
        weights = Variable(world, "weights", first)
        world.once(lambda: weights.value.__setitem__(0, 3.0))
        return float(weights.value[0])

    found = [train(np.zeros(2048)), train([0.5] * 2048)]
    yield
    yield lambda: None
    yield found


def a_larger_variable_is_freed():
    weights = Variable(world, "weights", np.zeros(10_000))
    world.once(lambda: weights.value.fill(3))
    found, weights = weights.value[0], None
    yield
    yield lambda: None
    yield found


def named_loops_are_left_by_break():
    def add_up(divisor):
        total, steps = Variable(world, "total", 0), world.steps(100)
        for _ in steps:
            total.value += 4
            if total.value >= 8:
                break
        total.value //= divisor
        return total.value

    def halve():
        total, steps = Variable(world, "half", 0), world.steps(100)
        for _ in steps:
            inner = world.steps(100)
            for _ in inner:
                total.value += 4
                break
            total.value += 4
            break
        total.value //= 2
        inner = steps = None
        return total.value

    found = [add_up(1), add_up(2), halve()]
    yield
    yield lambda: None
    yield found


def the_first_value_of_many_named_rows_is_changed():
    rows = [[0] for _ in range(2000)]
    table = list(rows)
    counts = Variable(world, "counts", table)
    world.once(lambda: counts.value[0].append(1))
    table.append([1])
    size, counts = len(counts.value), None
    yield
    yield lambda: None
    yield size


def change_before_a_section(change):
    guess = np.zeros(2)
    point = Variable(world, "point", guess)
    world.once(lambda: guess.__iadd__(1).size)
    world.checkpoint()
    change(guess, point.value)
    total = world.once(guess.sum)
    yield
    yield lambda: point.value
    yield total


def the_result_is_copied_back_before_a_section():
    return change_before_a_section(np.copyto)


def a_change_is_repeated_before_a_section():
    return change_before_a_section(lambda guess, _: guess.__iadd__(1))


def a_longer_array_is_trimmed():
    found = Variable(world, "found", np.zeros(200))
    yield
    yield lambda: found.value.resize(len(found.value) - 1, refcheck=False)
    yield len(found.value)


def a_freed_array_is_trimmed():
    found = Variable(world, "found", np.zeros(8))
    world.once(lambda: found.value.fill(1))
    found.value.resize(3, refcheck=False)
    total, found = found.value.sum(), None
    yield
    yield lambda: None
    yield total


def a_freed_variable_has_many_named_rows():
    rows = [[0] for _ in range(900)]
    counts = Variable(world, "counts", list(rows))
    world.once(lambda: counts.value[0].append(1))
    first, counts = counts.value[0], None
    yield
    yield lambda: None
    yield first


def an_array_is_written_back():
    total, x = Variable(world, "total", None), np.zeros(2)
    total.value = x
    yield
    yield lambda: setattr(total, "value", x.__iadd__(1))
    yield total.value


def first_objects_of_any_plain_class():
    stats, model = {"started": time.time(), "pid": os.getpid(), "count": 0}, Model()
    plain = [Derived(), Slotted(), types.SimpleNamespace(count=0)]
    variables = [Variable(world, f"first {at}", one) for at, one in enumerate([stats, model, *plain])]
    world.once(lambda: stats.update(count=1))

    def advance():
        stats["count"] += 1
        model.rule()
        for one in plain:
            one.count += 1

    yield
    yield advance
    yield stats["count"], model.count, plain, [one.value for one in variables[2:]]


def pieces_of_a_first_object():
    given, seen = [], set()
    state = Variable(
        world, "state", {"given": given, "taken": [], "replaced": [0], "counts": (np.zeros(2, ">f8"), seen)}
    )
    taken, replaced, counts = state.value["taken"], [0], state.value["counts"][0]
    state.value["taken"].append("between steps")
    yield

    def advance():
        for one in (given, taken):
            one.append(len(one))
        seen.add(len(seen))
        counts[:] += 1
        state.value["replaced"] = [state.value["replaced"][0] + 1]

    yield advance
    yield state.value, given, taken, replaced, counts.tolist()


def steps_change_what_is_shared():
    guess = np.zeros(2)
    state = Variable(world, "sharing", {"x": guess, "start": guess, "phases": [{"n": 0}], "current": {"n": 0}})
    world.once(lambda: state.value.update(x=guess.copy(), current=state.value["phases"][0]))
    yield

    def advance():
        state.value["x"] += 1
        state.value["current"]["n"] += 1

    yield advance
    yield state.value


def variables_are_freed():
    def power(name, base):
        product = Variable(world, name, np.zeros(1))
        product.value += 1
        for _ in world.steps(2):
            product.value *= base
        product.value /= 2
        return product.value[0]

    powers = [power("one name", 4), power("another", 5), power("one name", 6)]
    yield
    yield lambda: None
    yield powers


def a_variable_shrinks_and_is_freed():
    def shrink():
        array = Variable(world, "shrunk", np.zeros(10_000))
        world.once(lambda: None)
        world.once(lambda: setattr(array, "value", np.ones(2)))
        array.value += 1
        return array.value.sum()

    total = shrink()
    yield
    yield lambda: None
    yield total


def a_name_is_read_after_its_last_step():
    def train(name):
        weights = np.ones(2)
        variable = Variable(world, name, weights)
        for _ in world.steps(2):
            weights *= 2
        return weights.sum(), variable

    norms = train("freed")[0], train("kept")
    yield
    yield lambda: None
    yield norms[0], norms[1][0]


class Phase(enum.Enum):
    WARM = 1


class Forgetful:
    def __init__(self):
        self.rate, self.rule = 2, lambda: 10

    def __getstate__(self):
        return {"rate": self.rate}


def inputs_are_left_alone():
    cities, model = [{"number": number} for number in range(9)], Forgetful()
    given = [random.sample(cities, 9), random.choice(cities), model]
    variables = [Variable(world, f"input {at}", one) for at, one in enumerate(given)]
    stage, current = Variable(world, "stage", 0), Variable(world, "current", None)
    phase, bins = Variable(world, "phase", Phase.WARM), [[], []]
    current.value = bins[stage.value]
    world.once(lambda: setattr(stage, "value", 1))
    world.build(lambda: phase.value)
    yield
    yield lambda: (variables[0].value.reverse(), current.value.append(1))
    yield cities, model.rule(), bins[1], current.value


def mappings_have_more_than_items():
    groups, cache = collections.defaultdict(int), collections.OrderedDict()
    cache.is_new = True
    state = Variable(world, "mappings", [groups, cache])
    yield

    def advance():
        if not cache:
            groups.default_factory, cache.hits, cache.groups = list, 0, groups
            del cache.is_new
        cache.groups[len(cache)].append(cache.hits)
        cache[len(cache)] = None
        cache.hits += 1

    yield advance
    yield state.value, vars(cache), cache.groups is groups


def settings_in_a_first_object_change_between_steps():
    settings, rates = {"rate": 8}, []
    state = Variable(world, "state", {"x": 0, "settings": settings})
    for _ in range(3):
        settings["rate"] //= 2
        rates.append(settings["rate"])
        for _ in world.steps(2):
            state.value["x"] += settings["rate"]
    yield
    yield lambda: None
    yield state.value["x"], rates


def a_first_guess_is_read_after_a_look():
    guess = np.ones(2)
    point = Variable(world, "point", guess)
    world.once(lambda: None)
    size = len(point.value)
    scale = guess.sum() / size
    yield
    yield lambda: point.value.__imul__(2)
    yield point.value / scale


def an_object_is_assigned():
    history = Variable(world, "history", None)
    history.value = named = []
    yield
    yield lambda: named.append(1)
    yield history.value, named


def an_object_is_put_into_another():
    state, history = Variable(world, "container", {}), []
    yield
    state.value["history"] = history
    yield lambda: history.append(1)
    yield state.value, history


def a_name_is_changed_between_steps():
    point = Variable(world, "point", np.zeros(2))
    named = point.value
    named[:] = [8, 16]
    yield
    yield lambda: named.__imul__(0.5)
    yield point.value


def a_stale_name_is_assigned_again():
    state = Variable(world, "state", {"x": np.ones(2)})
    named = state.value["x"]
    yield

    def advance():
        named[:] *= 2
        state.value["x"] = named
        world.checkpoint()

    yield advance
    yield state.value


def a_view_of_the_first_value_is_changed():
    whole = np.zeros(4)
    part = Variable(world, "part", whole[:2])
    yield
    yield lambda: whole.__iadd__(1)
    yield part.value


def names_from_value_last_while_nothing_changes_between_steps():
    given = np.zeros(2)
    point, model = Variable(world, "set up", given), Variable(world, "model", Model())
    given[0] = 8
    dice, state = Variable(world, "dice", np.random.default_rng(1)), Variable(world, "defaults", {})
    x, rule, generator, history = point.value, model.value.rule, dice.value, state.value.setdefault("history", [])
    yield
    yield lambda: (x.__iadd__(generator.random()), rule(), history.append(len(history)))
    yield point.value, x, model.value.count, state.value


def stale_names_are_merely_kept():
    guess, rows = np.ones(2), Variable(world, "rows", [[0], [0]])
    point, best = Variable(world, "assigned", None), Variable(world, "best", rows.value)
    point.value = guess
    for row in rows.value:
        row.append(1)
    yield

    def advance():
        x = point.value
        x *= 2
        rows.value[1].append(len(rows.value[1]))
        best.value = rows.value[1].copy()
        world.checkpoint()

    yield advance
    yield point.value, rows.value, best.value


def a_buffer_is_given_again_in_each_step():
    buffer, last, count = np.zeros(2), Variable(world, "last", {}), Variable(world, "count", 0)
    yield

    def advance():
        buffer.fill(count.value)
        last.value["x"] = buffer
        count.value += 1
        world.checkpoint()

    yield advance
    yield last.value


def a_first_guess_is_changed_once_its_variable_is_freed():
    def solve(guess):
        point = Variable(world, "solved", guess)
        for _ in world.steps(2):
            point.value *= 2
        return point.value

    guess = np.ones(2)
    for _ in range(2):
        guess[:] = solve(guess)
    yield
    yield lambda: None
    yield guess


def a_stale_name_is_read():
    point = Variable(world, "point", np.zeros(2))
    named = point.value
    named[:] = [8, 16]
    yield
    yield lambda: point.value.__imul__(0.5)
    yield named


def a_name_is_read_after_the_last_step_of_a_freed_variable():
    def train():
        variable = Variable(world, "freed", np.ones(2))
        weights = variable.value
        for _ in world.steps(2):
            weights *= 2
        return weights.sum()

    norm = train()
    yield
    yield lambda: None
    yield norm


with hashferry.join("named pieces") as world:
    cases = [globals()[name]() for name in sys.argv[1:]]
    for case in cases:
        next(case)
    world.checkpoint()
    advances = [next(case) for case in cases]
    for _ in world.steps(3):
        for advance in advances:
            advance()
    world.checkpoint()
    if world.rank == 0:
        world.publish(repr([next(case) for case in cases]))
