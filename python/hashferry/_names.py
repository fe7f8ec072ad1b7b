"""Pickling the names of a solver's own safe point, so that those which share an object or memory do so again."""

import io
import itertools
import pickle
from collections.abc import Iterable
from enum import Enum
from types import BuiltinFunctionType, FunctionType
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hashferry._values import CONSTANTS, PROTOCOL, Pickler

# No program depends on whether two names share one of these.
_UNCHANGING = (*CONSTANTS, tuple, frozenset, type, FunctionType, BuiltinFunctionType, Enum, np.dtype)
_ALIGNMENT_BYTES = 16


class _ViewPickler(Pickler):
    """It knows some arrays, by their ids, as the memory that they share and an offset in that."""

    views: dict[int, tuple[NDArray[np.uint8], int]]

    def reducer_override(self, value: Any) -> Any:
        if view := self.views.get(id(value)):
            return np.ndarray, (value.shape, value.dtype, *view, value.strides)
        return super().reducer_override(value)


def heads(values: dict[str, Any], arrays: list[str]) -> dict[str, bytes]:
    """The pickle of each name. `arrays` can be saved from where they lie, and get one only if they share something."""
    found, parts = {}, {name: [values[name]] for name in arrays}
    for name in [name for name in values if name not in parts]:
        (pickler := Pickler(file := io.BytesIO(), PROTOCOL)).dump(("object", values[name]))
        found[name] = file.getvalue()
        parts[name] = [part for _, part in pickler.memo.copy().values() if not isinstance(part, _UNCHANGING)]
    views = _shared_views(itertools.chain(*parts.values()))
    owners: dict[int, str] = {}
    tied = set()
    for name, its_parts in parts.items():
        for part in its_parts:
            if (owner := owners.setdefault(id(part), name)) != name or id(part) in views:
                tied |= {owner, name}
    if group := {name: value for name, value in values.items() if name in tied}:
        first, *others = group
        (together := _ViewPickler(file := io.BytesIO(), PROTOCOL)).views = views
        together.dump(("group", group))
        found |= {first: file.getvalue()} | dict.fromkeys(others, pickle.dumps(("member", first), PROTOCOL))
    return found


def _shared_views(parts: Iterable[Any]) -> dict[int, tuple[NDArray[np.uint8], int]]:
    """For each array that overlaps another, the memory of all those together and its own offset there."""
    arrays = {id(part): part for part in parts if type(part) is np.ndarray and part.size and not part.dtype.hasobject}
    runs: list[list[NDArray[Any]]] = []
    end = 0
    for array in sorted(arrays.values(), key=_bounds):
        if _bounds(array)[0] >= end:
            runs.append([])
        runs[-1].append(array)
        end = max(end, _bounds(array)[1])
    views = {}
    for run in (run for run in runs if len(run) > 1):
        start = _bounds(run[0])[0] // _ALIGNMENT_BYTES * _ALIGNMENT_BYTES
        memory = np.zeros(max(_bounds(array)[1] for array in run) - start, np.uint8)
        for array in run:
            views[id(array)] = memory, array.ctypes.data - start
            np.ndarray(array.shape, array.dtype, *views[id(array)], array.strides)[...] = array
    return views


def _bounds(array: NDArray[Any]) -> tuple[int, int]:
    """The address of its lowest byte, and the one after its highest."""
    reaches = [(length - 1) * stride for length, stride in zip(array.shape, array.strides, strict=True)]
    lowest = array.ctypes.data + sum(reach for reach in reaches if reach < 0)
    return lowest, lowest + sum(map(abs, reaches)) + array.itemsize
