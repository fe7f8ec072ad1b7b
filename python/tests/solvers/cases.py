"""Short programs that could go wrong when they resume or are resized. Each is right, or is refused.

The arguments name some. All run to their `yield`, where STOP in the environment ends the job, and then to their ends.
"""

import collections
import contextlib
import functools
import gc
import json
import os
import random
import sys

import numpy as np

import hashferry
from hashferry import Stop, Variable

# A case's answer, or words of its refusal.
RIGHT, REFUSED, RESIZE_REFUSED = {}, {}, {}


def case(group, expected):
    def register(function):
        group[function.__name__] = expected
        return function

    return register


class Job:
    """A world in which a case has names of its own."""

    def __init__(self, world, case):
        self.world, self.case = world, case

    def __getattr__(self, name):
        return getattr(self.world, name)

    def variable(self, initial, name="variable", kind=Variable.shared):
        return kind(self.world, f"{name} of {self.case}", initial)

    def table(self, keys=12):
        table = hashferry.Keys(self.world, f"keys of {self.case}")
        column = table.column(f"column of {self.case}", 1, np.int64)
        self.once(lambda: table.insert_own(np.arange(keys)))
        return table, column

    def get(self, variable):
        return self.once(lambda: variable.value)

    def add(self, steps, variable, more):
        self.steps(steps, lambda _: add(variable, more))

    def edges(self, table, stride):
        route, targets = table.send((table.keys() * stride + 1) % 12)
        return self.retain(route, np.arange(route.sent), targets)

    def total(self, column):
        return int(self.all_reduce(column.values.sum()))

    def share(self):
        return len(range(self.rank, 12, self.size))


def add(variable, more):
    variable.value += more


class Box:
    def __init__(self):
        self.items = []


# Code between steps


@case(RIGHT, [8, 14])
def look_between_loops(job):
    job.add(2, variable := job.variable(0), 4)
    half = job.get(variable)
    job.add(2, variable, 3)
    yield
    return half, job.get(variable)


@case(REFUSED, "only within a step")
def look_without_a_step(job):
    job.add(2, variable := job.variable(0), 4)
    return variable.value


@case(REFUSED, "only within a step")
def change_without_a_step(job):
    job.variable(0).value = 3


@case(REFUSED, "only within a step")
def length_without_a_step(job):
    return len(job.table()[0])


@case(REFUSED, "only within a step")
def look_after_an_inner_section(job):
    _, column = job.table()
    job.once(lambda: (job.checkpoint(), column.values.sum()))


@case(REFUSED, "cannot start a section")
def look_before_an_inner_section(job):
    variable = job.variable(0)
    job.once(lambda: (variable.value, job.once(lambda: 1)))


@case(RIGHT, 100_000)
def large_variable_of_a_function(job):
    def inner():
        job.add(2, large := job.variable(np.zeros(50_000), "large"), 1)
        return job.once(lambda: large.value.sum())

    first = inner()
    job.add(2, job.variable(0), 1)
    yield
    return first


# Exits and iterators that a resume skips


@case(RIGHT, ["converged", "gave up"])
def loop_is_left_early(job):
    def converge(_):
        variable.value += 4
        return Stop("converged") if variable.value == 8 else None

    variable = job.variable(0)
    outcomes = [job.steps(3, converge).value or "gave up" for _ in range(2)]
    yield
    return outcomes


@case(RIGHT, ["converged", 111])
def return_and_zip_between_steps(job):
    def solve():
        for _, batch in zip(range(5), iter([1, 10, 100, 1000]), strict=False):
            job.once(functools.partial(add, variable, batch))
            if job.get(variable) > 100:
                return "converged"
        return "gave up"

    variable = job.variable(0)
    outcome = solve()
    yield
    return outcome, job.get(variable)


@case(RIGHT, 111)
def iterator_as_a_variable(job):
    variable, batches = job.variable(0), job.variable(iter([1, 10, 100]), "batches")
    job.steps(2, lambda _: add(variable, next(batches.value)))
    yield
    job.steps(1, lambda _: add(variable, next(batches.value)))
    return job.get(variable)


@case(RIGHT, 2)
def stop_within_an_outer_loop(job):
    def outer(number):
        job.add(1, variable, len(job.steps(2, lambda _: None if number else Stop("ab")).value or ""))

    variable = job.variable(0)
    job.steps(3, outer)
    yield
    return job.get(variable)


@case(RIGHT, 36 + 108)
def nested_loops(job):
    def raise_by(more):
        column.values += more

    def outer(number):
        job.steps(2, lambda _: raise_by(number))
        job.add(1, variable, job.once(lambda: job.total(column)))

    (_, column), variable = job.table(), job.variable(0)
    job.steps(2, outer)
    yield
    job.steps(2, outer)
    return job.get(variable)


# A step that has raised


def throw(kind, _):
    raise kind


@case(REFUSED, "out of step.*StopIteration")
def stop_iteration_under_map(job):
    list(map(lambda _: job.steps(3, functools.partial(throw, StopIteration)), range(2)))


@case(REFUSED, "out of step.*GeneratorExit")
def generator_exit_is_swallowed(job):
    def generator():
        with contextlib.suppress(BaseException):
            yield job.steps(3, functools.partial(throw, GeneratorExit))

    list(generator())
    job.checkpoint()


@case(REFUSED, "out of step.*ValueError")
def outer_step_swallows_the_exception(job):
    def outer(_):
        with contextlib.suppress(ValueError):
            job.steps(3, functools.partial(throw, ValueError))

    job.steps(1, outer)


@case(REFUSED, "type bool, which would be lost")
def step_returns_false(job):
    job.steps(2, lambda _: False)


@case(REFUSED, "which would be lost")
def step_returns_the_outcome_of_a_stopped_loop(job):
    job.steps(2, lambda _: job.steps(2, Stop))


@case(REFUSED, "differ")
def only_one_rank_stops(job):
    job.steps(3, lambda step: Stop() if job.rank == step == 1 else None)


# Stale names


@case(RIGHT, [[9], [0, 1, 0, 1]])
def first_value_is_named(job):
    variable = job.variable(box := Box())
    job.steps(2, lambda step: variable.value.items.append(step))
    box.items.append(9)
    yield
    job.steps(2, lambda step: variable.value.items.append(step))
    return box.items, job.get(variable).items


@case(RIGHT, [[0, 1, 0], []])
def two_variables_share_an_object(job):
    first, second = job.variable(Box(), "first"), job.variable(None, "second")
    job.once(lambda: setattr(second, "value", first.value))
    job.steps(2, lambda step: first.value.items.append(step))
    yield
    job.steps(1, lambda step: first.value.items.append(step))
    return job.get(first).items, job.get(second).items


@case(RIGHT, [[], [0, 1]])
def result_is_changed(job):
    job.get(variable := job.variable(Box())).items.append(7)
    got = job.get(variable)
    job.steps(2, lambda step: variable.value.items.append(step))
    yield
    return got.items, job.get(variable).items


@case(RIGHT, [[5], [0, 1]])
def object_is_put_into_a_variable(job):
    variable, box = job.variable(None), Box()
    job.once(lambda: setattr(variable, "value", box))
    box.items.append(5)
    job.steps(2, lambda step: variable.value.items.append(step))
    yield
    return box.items, job.get(variable).items


@case(RIGHT, np.random.default_rng(1).random(4)[[0, 3]].tolist())
def generator_of_numbers(job):
    generator, variable = job.variable(first := np.random.default_rng(1), "generator"), job.variable(0.0)
    job.steps(3, lambda _: add(variable, generator.value.random()))
    yield
    return first.random(), job.once(lambda: generator.value.random())


@case(RIGHT, ["01abcdefgh", True])
def set_of_strings(job):
    variable = job.variable(set("abcdefgh"))
    job.steps(2, lambda step: variable.value.add(str(step)))
    order = job.once(lambda: "".join(set("abcdefgh")))
    yield
    return "".join(sorted(job.get(variable))), order == "".join(set("abcdefgh"))


# Partial sums


@case(RIGHT, 48)
def partial_sum(job):
    (table, _), variable = job.table(), job.variable(0, kind=Variable.sum)
    job.steps(2, lambda _: add(variable, len(table)))
    yield
    job.steps(2, lambda _: add(variable, len(table)))
    return job.once(lambda: job.all_reduce(variable.value))


@case(RIGHT, [24, 24])
def equal_partial_sums(job):
    job.add(2, variable := job.variable(np.zeros(2), kind=Variable.sum), job.share())
    yield
    return job.once(lambda: job.all_reduce(variable.value)).tolist()


@case(REFUSED, "differ")
def unequal_partial_sums_called_shared(job):
    job.add(2, job.variable(0), job.rank)


@case(REFUSED, "differ")
def partial_result(job):
    job.once(lambda: job.rank)


@case(REFUSED, "differ")
def draw_between_steps(job):
    drawn = random.random()
    job.once(lambda: drawn)


@case(RESIZE_REFUSED, "each rank's own")
def own_variable(job):
    job.add(2, variable := job.variable(0, kind=Variable.own), job.share())
    yield
    return job.once(lambda: job.all_reduce(variable.value))


@case(RESIZE_REFUSED, "the shapes (1,) and (3,)")
def partial_sums_of_two_shapes(job):
    counts = job.variable(0, kind=Variable.sum)
    job.add(1, counts, np.bincount([2 * job.rank]))
    yield


@case(RESIZE_REFUSED, "overflow when they are added")
def partial_sums_fill_their_type(job):
    job.add(1, counts := job.variable(np.zeros(2, np.int32), kind=Variable.sum), 2**30)
    yield
    return job.once(lambda: job.all_reduce(counts.value.astype(int))).tolist()


# Tables that a resize would have to guess about


@case(RESIZE_REFUSED, "claim the slots of all")
def two_tables_carry_the_layers(job):
    table, _ = job.table()
    for carrier in table, hashferry.Keys(job.world, "other keys"):
        carrier.carry_layers()
    job.once(lambda: job.edges(table, 5))
    yield


def every_rank_holds_a_table(job):
    table = hashferry.Keys(job.world, "rates")
    job.once(lambda: table.insert(np.arange(10)))
    yield
    return job.once(lambda: job.all_reduce(len(table)))


# Builds


@case(RIGHT, 78 * 16)
def two_builds_with_a_changing_stride(job):
    (table, column), stride = job.table(), job.variable(5)
    first = job.build(functools.partial(job.edges, table, job.get(stride)))
    job.add(1, stride, 2)
    second = job.build(lambda: job.edges(table, stride.value))
    job.steps(1, lambda _: job.replay(first, column.values))
    job.get(stride)
    yield
    job.steps(1, lambda _: job.replay([second, second, first], column.values))
    return job.once(lambda: int(job.all_reduce(column.values @ (table.keys() + 1))))


@case(RESIZE_REFUSED, "a `build` reads")
def table_grows_after_a_build(job):
    table, _ = job.table()
    job.build(lambda: job.edges(table, 5))
    job.once(lambda: table.insert_own(np.arange(20)))
    yield


@case(RESIZE_REFUSED, "a `build` reads")
def table_of_a_column_is_cleared_and_refilled(job):
    table, column = job.table()
    job.build(lambda: job.total(column))
    job.once(lambda: (table.clear(), table.insert_own(np.arange(12, 24))))
    yield


@case(RESIZE_REFUSED, "a `build` reads")
def column_changes_after_a_build(job):
    _, column = job.table()
    job.build(lambda: job.total(column))
    job.once(lambda: column.values.fill(2))
    yield


@case(RESIZE_REFUSED, "a `build` reads")
def build_reaches_a_variable_by_a_name_that_is_worked_out(job):
    globals()["hidden"] = variable = job.variable([1])
    job.build(lambda: eval("hid" + "den").value[0])
    job.once(lambda: variable.value.insert(0, 2))
    yield


@case(RESIZE_REFUSED, "a `build` reads")
def dict_is_reordered_after_a_build(job):
    strides = job.variable({5: 0, 7: 0})
    job.build(lambda: list(strides.value))
    job.once(lambda: strides.value.update({5: strides.value.pop(5)}))
    yield


@case(RIGHT, True)
def set_of_a_build_is_read_again(job):
    # These collide, so each copy of a copy has another order.
    strides = job.variable({3, 11, 19})
    order = job.build(lambda: list(strides.value))
    job.get(strides)
    yield
    return all(job.once(lambda: list(strides.value)) == order for _ in range(3))


@case(RIGHT, 3)
def variable_of_a_build_is_copied_and_read_again(job):
    variable, kept = job.variable(None), []
    job.once(lambda: setattr(variable, "value", [np.ones(3), np.float64(1), np.ones(2), np.random.default_rng(1)]))
    total = job.build(lambda: variable.value[0].sum())
    job.once(lambda: kept.append(variable.value))
    job.get(variable)
    yield
    return total


@case(REFUSED, "`build` cannot change")
def build_adds_keys(job):
    table, _ = job.table(4)
    job.build(lambda: job.edges(table, 5))


@case(REFUSED, "`build` cannot change")
def build_assigns_a_variable(job):
    variable = job.variable(0)
    job.build(lambda: add(variable, 1))


@case(REFUSED, "may only read")
def build_draws_from_a_generator(job):
    generator = job.variable(np.random.default_rng(1))
    job.build(lambda: generator.value.random())


@case(REFUSED, "read-only")
def build_writes_to_a_column(job):
    _, column = job.table()
    job.build(lambda: column.values.fill(2))


# What a tape fetches again when it resumes


def replay_with(job, factors):
    (table, column), tape = job.table(), hashferry.AddTape(job.world, "tape", np.int64)
    others = table.column("others", 1, np.int64), table.column(None, 1, np.int64)
    job.once(lambda: tape.record(np.arange(len(table)), table.keys(), table.hashes(table.keys()), table.find))
    tape.finish(table.find)
    tape.replay(column, factors=factors(*others))


@case(REFUSED, "may only read")
def factors_are_drawn_from_a_generator(job):
    generator = job.variable(np.random.default_rng(1))
    replay_with(job, lambda *_: lambda: generator.value.integers(9, size=1))


@case(REFUSED, "read-only")
def factors_change_a_column(job):
    replay_with(job, lambda named, _: lambda: np.add(named.values, 1, out=named.values))


@case(REFUSED, "give the column a name")
def factors_are_a_scratch_column(job):
    replay_with(job, lambda _, scratch: scratch)


# What a step has borrowed


@case(REFUSED, "outlives its step")
def view_is_kept(job):
    (_, column), kept = job.table(), []
    job.once(lambda: kept.append(column.values[1:].view(np.uint8)))


@case(REFUSED, "outlives its step")
def memoryview_is_kept(job):
    (_, column), kept = job.table(), []
    job.once(lambda: kept.append(memoryview(column.values)))


@case(REFUSED, "while a view of it lives")
def table_is_cleared_under_a_view(job):
    table, column = job.table()
    job.once(lambda: (column.values, table.clear()))


@case(REFUSED, "only within a step")
def method_is_kept(job):
    (table, _), kept = job.table(), []
    job.once(lambda: kept.append(table.keys))
    kept[0]()


@case(RIGHT, 36)
def view_is_returned_stored_or_left_in_garbage(job):
    def litter():
        cycle = [column.values]
        cycle.append(cycle)
        # It is then in the oldest generation.
        gc.collect()

    (_, column), variable = job.table(), job.variable(None)
    job.once(lambda: setattr(variable, "value", column.values[:0]))
    job.once(lambda: column.values[:0])
    job.once(litter)
    job.once(lambda: column.values.fill(3))
    yield
    return job.once(lambda: job.total(column))


# Freeing


class WarmUp:
    """Its bound method makes a cycle, so only the collector drops its parts."""

    def __init__(self, job):
        self.count, self.column, self.rule = job.variable(0, "count"), job.table()[1], self.add

    def add(self, _):
        self.count.value += 1

    def run(self, job, steps):
        job.steps(steps, self.rule)
        return job.get(self.count)


@case(RIGHT, [2, 3, 1])
def parts_are_collected_on_one_rank_and_declared_again(job):
    counts = [WarmUp(job).run(job, 2), WarmUp(job).run(job, 3)]
    job.once(lambda: (job.rank or gc.collect()) * 0)
    yield
    return *counts, WarmUp(job).run(job, 1)


@case(RIGHT, 3)
def parts_of_each_step_are_garbage(job):
    total = job.variable(0)
    job.steps(2, lambda step: job.add(1, total, WarmUp(job).run(job, step + 1)))
    yield
    return job.get(total)


@case(RIGHT, 2)
def step_drops_a_handle(job):
    handles = [job.variable(0, "dropped")]
    job.once(handles.clear)
    yield
    return job.once(lambda: 2)


@case(RIGHT, 2)
def garbage_of_a_step_holds_a_part(job):
    def warm_up():
        count = job.variable(2)
        job.once(lambda: (cycle := [count]).append(cycle))
        return job.get(count)

    count = warm_up()
    yield
    return count


def lend_to_a_cycle(job, collecting_ranks):
    """The column goes with its last name on ranks whose collector has run, as it has not in a resumed job."""
    _, column = job.table()
    (cycle := [column]).append(cycle)
    gc.collect()
    del cycle
    job.once(lambda: (job.rank in collecting_ranks and gc.collect()) * 0)


@case(RIGHT, 2)
def cycle_has_held_a_part(job):
    lend_to_a_cycle(job, range(job.size))
    yield
    return job.once(lambda: 2)


@case(RIGHT, 2)
def cycle_has_held_a_part_longer_on_one_rank(job):
    lend_to_a_cycle(job, [0])
    yield
    return job.once(lambda: 2)


@case(RIGHT, 12)
def name_is_used_for_other_kinds_first(job):
    job.variable("text")
    job.variable(None, kind=Variable.own)
    hashferry.Keys(job.world, f"variable of {job.case}")
    job.add(1, variable := job.variable(0, kind=Variable.sum), 12 * (job.rank == 0))
    yield
    return job.once(lambda: job.all_reduce(variable.value))


@case(RIGHT, 12)
def name_is_used_with_another_hash_first(job):
    hashferry.Keys(job.world, f"keys of {job.case}", hash=hashferry.LinearHash())
    _, column = job.table()
    yield
    return job.once(lambda: job.total(column))


@case(RIGHT, 3)
def class_is_defined_below_its_variable(job):
    variable = job.variable(None)
    kind = globals()["Later"] = collections.namedtuple("Later", "number")
    job.once(lambda: setattr(variable, "value", kind(3)))
    yield
    return job.get(variable).number


@case(REFUSED, "differ")
def variable_differs_late_and_is_freed(job):
    variable = job.variable(0)
    for _ in range(10):
        job.get(variable)
    job.add(1, variable, job.rank)


@case(REFUSED, "differ")
def ranks_count_their_steps_differently(job):
    job.steps(3 + job.rank, lambda _: None)
    job.steps(3 - job.rank, lambda _: None)


@case(REFUSED, "a propagator cannot have safe points of its own")
def safe_point_beside_a_propagator(job):
    (circuit := hashferry.Circuit(words=1, parameters=0)).term(1, 1.0)
    hashferry.Propagator(job.world, circuit, [], is_negative=print, worth=lambda keys: np.ones(len(keys)))
    job.safe_point({"step": 1})


@case(REFUSED, "a reference cycle")
def inner_step_takes_the_name_of_garbage(job):
    WarmUp(job)
    job.once(lambda: WarmUp(job).run(job, 1))


@case(REFUSED, "outlives the step that declared it")
def part_outlives_its_step(job):
    kept = []
    job.once(lambda: kept.append(job.variable(0)))


@case(RIGHT, [True] * 3)
def resumed_arrays_keep_their_layout_and_own_their_elements(job):
    def compare():
        read, line = variable.value
        line.resize(199, refcheck=False)
        return [
            (read.strides, read.dtype) == (array.strides, array.dtype),
            np.array_equal(read, array),
            read.flags.owndata,
        ]

    array = np.asfortranarray(np.arange(600, dtype=np.float32).reshape(20, 30))
    variable = job.variable([])
    job.once(lambda: add(variable, [array.copy("F"), np.zeros(200)]))
    yield
    return job.once(compare)


def finish(run):
    try:
        next(run)
    except StopIteration as end:
        return end.value


if __name__ == "__main__":
    with hashferry.join("cases") as world:
        runs = {name: globals()[name](Job(world, name)) for name in sys.argv[1:]}
        for run in runs.values():
            next(run)
        world.checkpoint()
        if "STOP" in os.environ:
            raise RuntimeError("stopped as asked")
        answers = {name: finish(run) for name, run in runs.items()}
        if world.rank == 0:
            world.publish(json.dumps(answers))
