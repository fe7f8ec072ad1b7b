"""Pickling the names of a solver's own safe point, so that those which share an object or memory do so again."""

import copyreg
import io
import pickle
from enum import Enum
from types import BuiltinFunctionType, FunctionType
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hashferry._memory import SharedMemory, as_kind, attributes_of, has_own_layout, set_attributes, with_own_layout

# Commits of earlier releases name this function here.
from hashferry._memory import view_of as view_of
from hashferry._native import lay_out_set, layout_of_set
from hashferry._values import CONSTANTS, PROTOCOL, Pickler

# No program depends on whether two names share one of these.
_UNCHANGING = (*CONSTANTS, tuple, frozenset, type, FunctionType, BuiltinFunctionType, Enum, np.dtype)
_PICKLING = ("__reduce__", "__reduce_ex__", "__getstate__", "__setstate__")


class _Reduced:
    """Comes back as what this call gives."""

    def __init__(self, reduced: Any) -> None:
        self.reduced = reduced

    def __reduce__(self) -> Any:
        return self.reduced


def _has_own_pickle(kind: type) -> bool:
    """Whether a subclass of `ndarray` says how it is pickled. numpy's own pickles leave out attributes or copy them."""
    base = np.ma.MaskedArray if issubclass(kind, np.ma.MaskedArray) else np.ndarray
    return kind in copyreg.dispatch_table or any(getattr(kind, name, 0) != getattr(base, name, 0) for name in _PICKLING)


class _NamePickler(Pickler):
    """It brings each array back as it lay. A variable needs none of this, since it is copied in the first run too."""

    memory: SharedMemory | None = None

    def reducer_override(self, value: Any) -> Any:
        if not isinstance(value, np.ndarray | np.void):
            return super().reducer_override(value)
        kind, array = type(value), np.asarray(value)
        if place := self.memory and self.memory.place_of(value):
            layout = array.dtype, array.shape, array.strides
            reduced: Any = view_of, (*place, kind if isinstance(value, np.void) else np.ndarray, *layout)
        elif has_own_layout(array) and isinstance(value, np.ndarray):
            reduced = with_own_layout(array)
        elif isinstance(value, np.void):
            # Its own pickle can hold a view of it, which would pass for a second holder.
            reduced = value.copy().__reduce__()
        elif kind is np.ndarray or _has_own_pickle(kind):
            return super().reducer_override(value)
        elif (reduced := super().reducer_override(array)) is NotImplemented:
            reduced = array.__reduce__()
        if kind is np.ndarray or isinstance(value, np.void):
            return reduced
        return as_kind, (kind, _Reduced(reduced)), attributes_of(value), None, None, set_attributes


class _GroupPickler(_NamePickler):
    # The number of each array that is saved from where it lies, by its id.
    hosts: dict[int, int]

    def persistent_id(self, value: Any) -> int | None:
        return self.hosts.get(id(value))


class _GroupUnpickler(pickle.Unpickler):
    hosts: list[NDArray[Any]]

    def persistent_load(self, number: int) -> NDArray[Any]:
        return self.hosts[number]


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
        (pickler := _NamePickler(file := io.BytesIO(), PROTOCOL)).dump(("object", values[name]))
        found[name] = file.getvalue(), False
        visited = [part for _, part in sorted(pickler.memo.copy().values(), key=lambda entry: entry[0])]
        parts[name] = [part for part in visited if not isinstance(part, _UNCHANGING)]
        sets[name] = [part for part in visited if isinstance(part, set | frozenset)]
        del pickler, visited
        if sets[name]:
            _NamePickler(file := io.BytesIO(), PROTOCOL).dump(("object", _WithSets(values[name], sets[name])))
            found[name] = file.getvalue(), False
        # No commit may hold what cannot be read back.
        pickle.loads(found[name][0])
    hosts = {id(values[name]): name for name in arrays}
    memory = SharedMemory(((name, part) for name in parts for part in parts[name]), hosts)
    owners: dict[int, str] = {}
    tied = {holder.name for shared in memory.stretches for holder in shared.holders}
    for name, its_parts in parts.items():
        for part in map(id, its_parts):
            if (owner := owners.setdefault(part, name)) != name:
                tied |= {owner, name}
    group = {name: value for name, value in values.items() if name in tied}
    return found | _heads_of_group(
        group,
        [name for name in hosts.values() if name in tied and not memory.place_of(values[name])],
        memory,
        [one for name in group for one in sets.get(name, [])],
    )


def _heads_of_group(
    group: dict[str, Any], hosts: list[str], memory: SharedMemory, sets: list[Any]
) -> dict[str, tuple[bytes, bool]]:
    if not group:
        return {}
    pickler = _GroupPickler(file := io.BytesIO(), PROTOCOL)
    pickler.memory, pickler.hosts = memory, {id(group[name]): number for number, name in enumerate(hosts)}
    pickler.dump(_WithSets(group, sets) if sets else group)
    first, layouts = next(iter(group)), [(name, (group[name].dtype, group[name].shape)) for name in hosts]
    forms = dict.fromkeys(group, ("member", first)) | {first: ("group", (file.getvalue(), layouts))}
    return {name: (pickle.dumps(form, PROTOCOL), name in hosts) for name, form in forms.items()}
