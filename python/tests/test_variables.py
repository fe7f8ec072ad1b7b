"""Variables and results cross by copy, and are compared by value."""

import collections
import dataclasses
import decimal
import enum
import functools
import random
import tracemalloc
import types
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
from scipy.sparse import csr_array

import hashferry
from hashferry import UsageError, Variable, run_in_threads


@dataclasses.dataclass
class Box:
    content: Any


class Node:
    near: set["Node"]


class Spin(enum.Enum):
    UP = 1
    DOWN = 2


# How to put a piece into a value, and how to find it there.
WRAPPERS: dict[str, tuple[Callable[[Any], Any], Callable[[Any], Any]]] = {
    "bare": (lambda piece: piece, lambda value: value),
    "list": (lambda piece: [0, piece], lambda value: value[1]),
    "tuple": (lambda piece: (0, piece), lambda value: value[1]),
    "dict": (lambda piece: {"a": piece}, lambda value: value["a"]),
    "instance": (Box, lambda value: value.content),
    "namespace": (lambda piece: types.SimpleNamespace(a=piece), lambda value: value.a),
    "deque": (lambda piece: collections.deque([piece]), lambda value: value[0]),
    "objects": (lambda piece: np.array([Box(piece)]), lambda value: value[0].content),
}
# How to make a piece, what the program keeps of it, how it changes that, and what then shows the change.
PIECES = {
    "list": (list, lambda one: one, lambda kept: kept.append(1), len),
    "method": (list, lambda one: one.append, lambda kept: kept(1), len),
    "set": (set, lambda one: one, lambda kept: kept.add(len(kept)), len),
    "view": (lambda: np.zeros(900), lambda one: one[5:], lambda kept: np.add(kept, 1, out=kept), np.sum),
    "attributes": (lambda: Box(0), vars, lambda kept: kept.update(content=kept["content"] + 1), repr),
    "random": (lambda: random.Random(1), lambda one: one.random, lambda kept: kept(), lambda one: one.random()),
    "bits": (
        lambda: np.random.default_rng(1),
        lambda one: one.bit_generator,
        lambda kept: kept.random_raw(),
        lambda one: one.random(),
    ),
    "seeds": (
        lambda: np.random.default_rng(1),
        lambda one: one.bit_generator.seed_seq,
        lambda kept: kept.spawn(1),
        lambda one: one.spawn(1)[0].random(),
    ),
}


@pytest.mark.parametrize("wrapper", WRAPPERS)
@pytest.mark.parametrize("piece", PIECES)
def test_a_change_counts_within_the_step_and_never_through_a_name_from_elsewhere(wrapper: str, piece: str) -> None:
    (wrap, find), (make, keep, change, show) = WRAPPERS[wrapper], PIECES[piece]
    change(keep(right := make()))

    def step() -> None:
        kept.append(keep(find(variable.value)))
        change(kept[-1])

    with hashferry.join("names") as world:
        variable, kept = Variable.shared(world, "variable", wrap(first := make())), [keep(first)]
        change(kept[0])
        world.once(step)
        kept.append(keep(find(world.once(lambda: variable.value))))
        for one in kept:
            change(one)
        assert world.once(lambda: show(find(variable.value))) == show(right)


def test_what_nothing_else_refers_to_is_not_copied() -> None:
    def step(_: int) -> None:
        state.value.content["x"][0] += state.value.content["random"].random()
        addresses.add(state.value.content["x"].ctypes.data)
        # These take the place that a copy would have left.
        litter.append(np.zeros(1000))

    addresses, litter = set(), []
    with hashferry.join("cheap") as world:
        fields = {"x": np.zeros(1000), "random": np.random.default_rng(1), "best": (np.float64(1), random.Random(1))}
        state = Variable.own(world, "state", Box(fields))
        world.steps(20, step)
    assert len(addresses) == 1


class Forgetful:
    def __getstate__(self) -> dict[str, int]:
        return {"cache": 0}


def test_the_next_step_finds_what_a_resume_would() -> None:
    with hashferry.join("hooks") as world:
        variable = Variable.shared(world, "variable", Forgetful())
        world.once(lambda: setattr(variable.value, "cache", 1))
        assert world.once(lambda: variable.value.cache) == 0


class Compiled:
    """Like the type of Cython 3.1's functions, it has no text for its module."""

    __module__ = property()

    def __reduce__(self) -> Any:
        return int, (7,)


def test_a_value_is_copied_whatever_its_module_is_called() -> None:
    assert run_in_threads(1, lambda world: world.once(Compiled)) == [7]


PADDED = np.dtype([("flag", "u1"), ("x", "f8")], align=True)


@pytest.mark.parametrize("array", [np.ones((20, 30), np.float32, "F"), np.ones(500, PADDED), np.ones(500, ">f8")])
def test_a_copied_array_keeps_its_layout_and_owns_its_elements(array: np.ndarray) -> None:
    def step() -> None:
        (copy,) = variable.value
        assert (copy.strides, copy.dtype, copy.tolist()) == (array.strides, array.dtype, array.tolist())
        assert copy.flags.owndata

    with hashferry.join("layout") as world:
        variable = Variable.shared(world, "variable", [array])
        world.once(step)


def local_instance() -> object:
    class Local:
        pass

    return Local()


@pytest.mark.parametrize("make", [lambda: [lambda: 0], local_instance])
def test_what_cannot_be_saved_fails_in_its_step_and_not_at_a_commit(make: Callable[[], object]) -> None:
    with pytest.raises(Exception, match=r"pickle|local object"), hashferry.join("unfit") as world:
        variable = Variable.own(world, "variable", None)
        world.once(lambda: setattr(variable, "value", make()))


def test_a_sum_holds_only_numbers() -> None:
    with pytest.raises(TypeError, match="not 'text'"), hashferry.join("sum") as world:
        with pytest.raises(TypeError, match=r"numpy array of numbers, not \[0, 0\]"):
            Variable.sum(world, "counts", [0, 0])
        count = Variable.sum(world, "count", 0)
        world.once(lambda: setattr(count, "value", "text"))


def records(padding: int) -> np.ndarray:
    rows = np.full(500 * PADDED.itemsize, padding, np.uint8).view(PADDED)
    rows["flag"], rows["x"] = 1, 2
    return rows


def ring(length: int) -> list[Node]:
    nodes = [Node() for _ in range(length)]
    for at, node in enumerate(nodes):
        node.near = {nodes[at - 1], nodes[(at + 1) % length]}
    return nodes


class LazyBox(Box):
    @functools.cached_property
    def text(self) -> str:
        return str(self.content)


def after(look: Callable[[Any], object], value: object) -> object:
    look(value)
    return value


def unsorted() -> csr_array:
    return csr_array(([0.1, 1.0, 0.2, 0.3], [2, 0, 2, 2], [0, 4]))


GRID = np.arange(6.0).reshape(2, 3)
EQUAL = [
    ({0, 8, 16}, {16, 8, 0}),
    ({"a": 1, "b": 2}, {"b": 2, "a": 1}),
    (collections.Counter("abb"), collections.Counter("bba")),
    (["word", "word"], ["word", "".join("word")]),
    ([[0]] * 2, [[0], [0]]),
    ([0, 1, 2**70, 0.5, 1j], [-0.0, np.int8(1), 2.0**70, np.float32(0.5), np.complex128(1j)]),
    (float("nan"), -float("nan")),
    (GRID, np.asfortranarray(GRID)),
    (np.zeros(2), -np.zeros(2)),
    (records(0), records(255)),
    (ring(30), ring(30)),
    (LazyBox(1), after(lambda box: box.text, LazyBox(1))),
    (unsorted(), after(csr_array.max, unsorted())),
    (unsorted().tocoo(), after(lambda matrix: matrix.max(), unsorted().tocoo())),
    (Box({Spin.UP, len, np.add, Box}), Box({Box, np.add, len, Spin.UP})),
]
UNEQUAL = [
    (-1, -2),
    (2**70, 2**70 + 1),
    (10**5000, 10**5000 + 1),
    (0.1, np.nextafter(0.1, 1)),
    (None, 0),
    ("a", b"a"),
    ([1, 2], [2, 1]),
    ([[1], []], [[], [1]]),
    ({"a": 1, "b": 2}, {"a": 2, "b": 1}),
    ({1, 2}, {1, 3}),
    (GRID, GRID.reshape(3, 2)),
    (np.arange(100_000) > 0, np.arange(100_000) % 99_999 > 0),
    (np.ma.array([1, 2], mask=[0, 1]), np.ma.array([1, 2])),
    (np.random.default_rng(1), np.random.default_rng(2)),
    (random.Random(1), random.Random(2)),
    (Box(Spin.UP), Box(Spin.DOWN)),
    (decimal.Decimal(1), decimal.Decimal(2)),
    (collections.deque([1]), collections.deque([2])),
    (ring(30), ring(29)),
    (LazyBox(1), LazyBox(2)),
    (LazyBox(1), after(lambda box: setattr(box, "text", "changed"), LazyBox(1))),
    (unsorted(), 2 * unsorted()),
    (csr_array(np.eye(2)), csr_array(np.eye(2)[::-1])),
]


def as_result(world: hashferry.World, value: object) -> None:
    world.once(lambda: value)


def as_result_of_a_loop(world: hashferry.World, value: object) -> None:
    world.steps(2, lambda _: hashferry.Stop(value))


def as_variable(world: hashferry.World, value: object) -> None:
    variable = Variable.shared(world, "variable", None)
    world.steps(7, lambda step: setattr(variable, "value", value) if step == 6 else None)


def as_variable_after_many_sections(world: hashferry.World, value: object) -> Variable:
    variable = Variable.shared(world, "variable", None)
    for _ in range(20):
        world.once(lambda: variable.value)
    world.once(lambda: setattr(variable, "value", value))
    return variable


@pytest.mark.parametrize("use", [as_result, as_result_of_a_loop, as_variable, as_variable_after_many_sections])
def test_ranks_are_refused_just_if_their_values_differ(use: Callable[[hashferry.World, object], None]) -> None:
    for pair in EQUAL:
        run_in_threads(2, lambda world, pair=pair: use(world, pair[world.rank]))
    for pair in UNEQUAL:
        with pytest.raises(UsageError, match="differ"):
            run_in_threads(2, lambda world, pair=pair: use(world, pair[world.rank]))


def test_declaring_takes_one_copy_of_a_variables_arrays() -> None:
    def declare(world: hashferry.World) -> None:
        grid = np.ones(1 << 20)
        tracemalloc.start()
        variable = Variable.shared(world, "grids", {"grid": grid})
        _, peak_bytes = tracemalloc.get_traced_memory()
        tracemalloc.stop()
        grid[0] = 2
        assert world.once(lambda: variable.value["grid"][0]) == 1
        assert peak_bytes < 1.25 * grid.nbytes

    run_in_threads(1, declare)


def test_a_view_that_only_garbage_holds_lets_its_table_grow() -> None:
    def solve(world: hashferry.World) -> None:
        column = (table := hashferry.Keys(world, "keys")).column("values", 0.0)

        def grow() -> int:
            table.insert(np.arange(3))
            cycle: list[object] = [column.values]
            cycle.append(cycle)
            del cycle
            table.send(np.arange(9))
            return len(table)

        assert world.once(grow) == 9

    run_in_threads(1, solve)
