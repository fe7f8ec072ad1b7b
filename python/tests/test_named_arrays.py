"""The arrays of a solver's own safe point come back as they lay: with their strides, and sharing what they shared."""

import array
import ctypes
import itertools
import pickle
import random
from typing import Any

import numpy as np
import pytest

from hashferry import UsageError
from hashferry._names import heads, load_group


class Field(np.ndarray):
    pass


class Tagged(np.ndarray):
    __slots__ = ("unit",)


class Turned:
    """Each pickle of it holds a new view."""

    def __init__(self, turned: np.ndarray) -> None:
        self.values = turned.T

    def __reduce__(self) -> Any:
        return Turned, (self.values.T,)


def restored(values: dict[str, Any]) -> dict[str, Any]:
    """What `world.restore` gives for each name."""
    is_plain = lambda one: type(one) is np.ndarray and one.flags.carray and one.ndim and not one.dtype.hasobject  # noqa: E731
    found = {name: one.copy() for name, one in values.items() if is_plain(one)}
    for name, (head, _) in heads(values, list(found)).items():
        form, detail = pickle.loads(head)
        if form == "object":
            found[name] = detail
        elif form == "group":
            found |= load_group(detail[0], [values[host].copy() for host, _ in detail[1]])
    return found


def drawn_view(draws: random.Random, whole: np.ndarray) -> Any:
    cuts = [slice(draws.randrange(2), None, draws.choice([1, 1, 2, -1])) for _ in range(3)]
    view = whole[tuple(cuts) if draws.random() < 0.7 else ...].transpose(draws.sample(range(3), 3))
    kind = draws.choice([np.ndarray, np.ndarray, Field, Tagged, np.ma.MaskedArray, Turned])
    if kind is Turned:
        return Turned(view)
    if kind is np.ma.MaskedArray:
        return np.ma.masked_array(view, np.arange(view.size).reshape(view.shape) % 3 == 0)
    view = view.view(kind)
    if kind is not np.ndarray:
        view.unit = draws.random()
    return view


def drawn_state(draws: random.Random) -> dict[str, Any]:
    state: dict[str, Any] = {}
    for name in "ab":
        numbers = np.random.default_rng(draws.randrange(100)).random(120)
        owner = draws.choice([numbers, numbers.astype(object), bytearray(numbers), array.array("d", numbers)])
        whole = (owner if isinstance(owner, np.ndarray) else np.frombuffer(owner)).reshape(4, 5, 6)
        state |= {name: owner} if draws.random() < 0.5 else {}
        state |= {f"{name}{number}": drawn_view(draws, whole) for number in range(draws.randrange(1, 4))}
    return state


def elements(value: Any) -> np.ndarray:
    return np.frombuffer(value) if isinstance(value, bytearray | array.array) else getattr(value, "values", value)


def shown(state: dict[str, Any]) -> list[object]:
    """All that a program could tell of it, after a write through each name."""
    found: list[object] = []
    for writer, name in itertools.product(sorted(state), repeat=2):
        elements(state[writer])[...] *= 1.25
        seen = elements(state[name])
        # The stride of an axis with one element means nothing.
        strides = [stride for stride, length in zip(seen.strides, seen.shape, strict=True) if length > 1]
        found += [type(state[name]), getattr(seen, "unit", None), strides, seen.tolist(), seen.sum()]
    return found


def test_drawn_views_go_on_as_if_they_had_not_been_saved() -> None:
    for seed in range(300):
        state = drawn_state(random.Random(seed))
        assert shown(restored(restored(state))) == shown(state), seed


def test_a_thin_view_takes_only_the_room_of_its_elements() -> None:
    column = np.ones((100, 10_000))[:, 7]
    assert len(heads({"column": column}, [])["column"][0]) < 2000
    assert restored({"column": column})["column"].strides == column.strides


def test_objects_may_hold_views_of_their_own_array() -> None:
    cells = np.empty((2, 2), object)
    cells[0, 0], cells[1, 1] = {"row": cells[1]}, 5
    state = restored({"cells": cells, "top": cells[0]})
    state["cells"][1, 1] += 1
    assert state["top"][0]["row"][1] == 6


def test_an_instance_of_a_subclass_can_still_grow() -> None:
    field = restored({"field": Field(1000)})["field"]
    field.resize(2000, refcheck=False)
    assert (type(field), len(field)) == (Field, 2000)


def test_sharing_that_cannot_come_back_is_refused_by_name() -> None:
    rows = np.zeros(3, [("name", object), ("size", float)])
    with pytest.raises(UsageError, match=r"of 'rows'.* of 'sizes'|of 'sizes'.* of 'rows'"):
        heads({"rows": rows, "sizes": rows["size"]}, [])


def test_a_record_with_an_object_shares_nothing_with_itself() -> None:
    record = np.array([("a", 2.0)], [("name", object), ("size", float)])[0]
    assert restored({"record": record})["record"] == record


class Window(ctypes.Structure):
    """It has a buffer, and its pickle holds the array that owns that memory."""

    _fields_ = (("first", ctypes.c_double),)

    def __reduce__(self) -> Any:
        return window_on, (self.values,)


def window_on(values: np.ndarray) -> Window:
    (window := Window.from_buffer(values)).values = values
    return window


@pytest.mark.parametrize("length", [1, 3])
def test_a_buffer_may_be_a_window_on_an_array(length: int) -> None:
    values = np.zeros(length)
    state = restored({"window": window_on(values), "mirrored": values[::-1]})
    state["mirrored"][-1] = 7
    assert state["window"].first == 7
