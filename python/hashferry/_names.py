"""Pickling the names of a solver's own safe point, so that those which share an object or memory do so again."""

import io
import itertools
import pickle
from collections.abc import Container, Iterable
from enum import Enum
from types import BuiltinFunctionType, FunctionType
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hashferry._native import lay_out_set, layout_of_set
from hashferry._values import CONSTANTS, PROTOCOL, Pickler, dumps

# No program depends on whether two names share one of these.
_UNCHANGING = (*CONSTANTS, tuple, frozenset, type, FunctionType, BuiltinFunctionType, Enum, np.dtype)
_ALIGNMENT_BYTES = 16
_VIEW_TYPES = (np.ndarray, np.recarray, np.matrix, np.void, np.record)

# By the id of each array that overlaps another: an array that holds its bytes, and its offset there.
_Views = dict[int, tuple[NDArray[Any], int]]


class _GroupPickler(Pickler):
    views: _Views
    # The number of each array that is saved from where it lies, by its id.
    hosts: dict[int, int]

    def persistent_id(self, value: Any) -> int | None:
        return self.hosts.get(id(value))

    def reducer_override(self, value: Any) -> Any:
        if view := self.views.get(id(value)):
            return view_of, (*view, type(value), value.dtype, value.shape, value.strides)
        return super().reducer_override(value)


class _GroupUnpickler(pickle.Unpickler):
    hosts: list[NDArray[Any]]

    def persistent_load(self, number: int) -> NDArray[Any]:
        return self.hosts[number]


def view_of(host: NDArray[Any], offset: int, kind: Any, dtype: np.dtype[Any], shape: Any, strides: Any) -> Any:
    """Commits name this function."""
    view = np.ndarray(shape, dtype, host.reshape(-1).view(np.uint8), offset, strides)
    return view.view(kind) if issubclass(kind, np.ndarray) else view[()]


class _WithSets:
    """Comes back as the value, with the sets within it in their order."""

    def __init__(self, value: Any, sets: list[Any]) -> None:
        self.value = value
        self.sets = [(one, list(_base_of(one).__iter__(one)), layout) for one in sets if (layout := layout_of_set(one))]

    def __reduce__(self) -> Any:
        return with_sets, (self.value, self.sets)


def _base_of(one: Any) -> Any:
    return set if isinstance(one, set) else frozenset


def with_sets(value: Any, sets: list[tuple[Any, list[Any], tuple[bytes, int, int]]]) -> Any:
    """Commits name this function."""
    for one, members, layout in sets:
        # A `__setstate__` may have changed it.
        present = {member: member for member in _base_of(one).__iter__(one)}
        if len(present) == len(members) and all(member in present for member in members):
            lay_out_set(one, [present[member] for member in members], layout)
    return value


def load_group(pickled: bytes, hosts: list[NDArray[Any]]) -> Any:
    (unpickler := _GroupUnpickler(io.BytesIO(pickled))).hosts = hosts
    return unpickler.load()


def heads(values: dict[str, Any], arrays: list[str]) -> dict[str, tuple[bytes, bool]]:
    """The pickle of each name, and whether its bytes are still to be saved beside that.

    `arrays` can be saved from where they lie, and get a pickle only if they share something.
    """
    found, parts = {}, {name: [values[name]] for name in arrays}
    sets: dict[str, list[Any]] = {}
    for name in [name for name in values if name not in parts]:
        (pickler := Pickler(file := io.BytesIO(), PROTOCOL)).dump(("object", values[name]))
        found[name] = file.getvalue(), False
        visited = [part for _, part in sorted(pickler.memo.copy().values(), key=lambda entry: entry[0])]
        parts[name] = [part for part in visited if not isinstance(part, _UNCHANGING)]
        sets[name] = [part for part in visited if isinstance(part, set | frozenset)]
        del pickler, visited
        if sets[name]:
            found[name] = dumps(("object", _WithSets(values[name], sets[name]))), False
        # No commit may hold what cannot be read back.
        pickle.loads(found[name][0])
    hosts = {id(values[name]): name for name in arrays}
    views = _shared_views(itertools.chain(*parts.values()), hosts)
    memories = {id(memory) for memory, _ in views.values()}
    owners: dict[int, str] = {}
    tied = set()
    for name, its_parts in parts.items():
        for part in map(id, its_parts):
            if (owner := owners.setdefault(part, name)) != name or part in views or part in memories:
                tied |= {owner, name}
    group = {name: value for name, value in values.items() if name in tied}
    return found | _heads_of_group(
        group,
        [name for key, name in hosts.items() if name in tied and key not in views],
        views,
        [one for name in group for one in sets.get(name, [])],
    )


def _heads_of_group(
    group: dict[str, Any], hosts: list[str], views: _Views, sets: list[Any]
) -> dict[str, tuple[bytes, bool]]:
    if not group:
        return {}
    pickler = _GroupPickler(file := io.BytesIO(), PROTOCOL)
    pickler.views, pickler.hosts = views, {id(group[name]): number for number, name in enumerate(hosts)}
    pickler.dump(_WithSets(group, sets) if sets else group)
    first, layouts = next(iter(group)), [(name, (group[name].dtype, group[name].shape)) for name in hosts]
    forms = dict.fromkeys(group, ("member", first)) | {first: ("group", (file.getvalue(), layouts))}
    return {name: (pickle.dumps(form, PROTOCOL), name in hosts) for name, form in forms.items()}


def _shared_views(parts: Iterable[Any], hosts: Container[int]) -> _Views:
    """Arrays that overlap lie in one of the `hosts` if that covers them all, and otherwise in a copy."""
    arrays = {id(part): np.asarray(part) for part in parts if type(part) in _VIEW_TYPES}
    bounds = {key: _bounds(array) for key, array in arrays.items() if array.nbytes and not array.dtype.hasobject}
    runs: list[list[int]] = []
    end = 0
    for key in sorted(bounds, key=bounds.__getitem__):
        if bounds[key][0] >= end:
            runs.append([])
        runs[-1].append(key)
        end = max(end, bounds[key][1])
    views: _Views = {}
    for run in (run for run in runs if len(run) > 1):
        start, end = bounds[run[0]][0], max(bounds[key][1] for key in run)
        if host := next((key for key in run if key in hosts and bounds[key] == (start, end)), None):
            views |= {key: (arrays[host], arrays[key].ctypes.data - start) for key in run if key != host}
            continue
        start -= start % _ALIGNMENT_BYTES
        memory = np.zeros(end - start, np.uint8)
        for key in run:
            views[key] = memory, (array := arrays[key]).ctypes.data - start
            view_of(*views[key], np.ndarray, array.dtype, array.shape, array.strides)[...] = array
    return views


def _bounds(array: NDArray[Any]) -> tuple[int, int]:
    """The address of its lowest byte, and the one after its highest."""
    reaches = [(length - 1) * stride for length, stride in zip(array.shape, array.strides, strict=True)]
    lowest = array.ctypes.data + sum(reach for reach in reaches if reach < 0)
    return lowest, lowest + sum(map(abs, reaches)) + array.itemsize
