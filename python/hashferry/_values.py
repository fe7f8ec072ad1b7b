"""What the native code must know of classes in order to copy and compare the values of variables and steps."""

import contextlib
import copy
import copyreg
import functools
import io
import pickle
import random
import sys
import weakref
from collections.abc import Callable, Iterator
from types import FunctionType, SimpleNamespace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hashferry._classes import places, with_places
from hashferry._gaps import describe, zero_gaps
from hashferry._native import InputError, digest

# The commonest come first.
CONSTANTS = [float, int, np.float64, str, np.int64, bool, type(None), complex, bytes]
CONSTANTS += [np.dtype(code).type for code in "?" + np.typecodes["AllFloat"] + np.typecodes["AllInteger"]]

# A later one would keep an array read-only.
PROTOCOL = 4
_BLOCK_ELEMENTS = 1 << 15
_MOST_VERDICTS = 4096
_MERE_CACHES: dict[tuple[str, object], bool] = {}
_HOOKS = {"__new__", "__reduce__", "__reduce_ex__", "__getstate__", "__setstate__", "__getattr__"}


class _Elements:
    def __init__(self, array: NDArray[Any]) -> None:
        self.array = array

    def __reduce__(self) -> Any:
        return self.array.__reduce__()


class Pickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        if type(value) is np.ndarray and not value.dtype.hasobject:
            # A copy's dtype is a new object, which would give the same value another pickle.
            is_built_in = value.dtype.kind in "biufc" and value.dtype.isnative and not value.dtype.metadata
            array = value.view(value.dtype.char) if is_built_in else value
            # numpy would leave a long array within the bytes that it was read from, where it cannot be resized.
            return np.array, (_Elements(array), array.dtype)
        if isinstance(value, type) and (its_places := places(value)):
            return with_places, (pickle.dumps(value, PROTOCOL), "\n".join(its_places))
        # numpy 1 would give the copy of a generator fresh entropy to spawn from.
        if "numpy.random" in sys.modules:
            if type(value) is np.random.Generator:
                return type(value), (value.bit_generator,)
            if _members_of_numpy_generators().get(type(value)) == ("seed_seq",) and value.seed_seq:
                return type(value), (value.seed_seq,), value.state
        return NotImplemented


@functools.cache
def _members_of_numpy_generators() -> dict[type, tuple[str, ...]]:
    """It imports numpy.random, which other programs should be spared."""
    from numpy.random import MT19937, PCG64, PCG64DXSM, SFC64, Generator, Philox, RandomState, SeedSequence

    return {
        Generator: ("bit_generator",),
        RandomState: ("_bit_generator",),
        SeedSequence: ("entropy",),
        **dict.fromkeys([MT19937, PCG64, PCG64DXSM, Philox, SFC64], ("seed_seq",)),
    }


def dumps(value: object) -> bytes:
    if type(value) in (int, float, bool, str):
        return pickle.dumps(value, PROTOCOL)
    Pickler(file := io.BytesIO(), PROTOCOL).dump(value)
    return file.getvalue()


class _Copier(Pickler):
    """It copies plain arrays itself, and pickles only their numbers."""

    arrays: list[NDArray[Any]]

    def reducer_override(self, value: Any) -> Any:
        if (reduced := super().reducer_override(value)) is NotImplemented or reduced[0] is not np.array:
            return reduced
        self.arrays.append(reduced[1][0].array.copy("A"))
        return _Elements, (len(self.arrays) - 1,)


class _CopyReader(pickle.Unpickler):
    arrays: list[NDArray[Any]]

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        return self.arrays.__getitem__ if found is _Elements else found


def copied(value: object) -> Any:
    """What its pickle would give, with one copy of each array where that takes three."""
    (copier := _Copier(file := io.BytesIO(), PROTOCOL)).arrays = []
    copier.dump(value)
    (reader := _CopyReader(io.BytesIO(file.getvalue()))).arrays = copier.arrays
    return reader.load()


class _SavedReader(pickle.Unpickler):
    """It notes the arrays that numpy makes."""

    arrays: list[weakref.ref[NDArray[Any]]]

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        if name != "_reconstruct" or not module.startswith("numpy."):
            return found
        arrays = self.arrays

        def reconstruct(*arguments: Any) -> Any:
            arrays.append(weakref.ref(array := found(*arguments)))
            return array

        return reconstruct


def loads_saved(saved: bytes) -> Any:
    """Reads a commit's pickle. An earlier release's leaves long arrays within bytes, where they cannot be resized."""
    arrays: list[weakref.ref[NDArray[Any]]] = []
    (reader := _SavedReader(io.BytesIO(saved))).arrays = arrays
    value = reader.load()
    del reader
    has_views = any(type(array) is np.ndarray and array.base is not None for array in (held() for held in arrays))
    return copied(value) if has_views else value


@functools.cache
def members(kind: type) -> tuple[str, ...] | None:
    """The attributes that lead to all that an instance holds, if a pickle is known to bring it back as it was."""
    if kind is SimpleNamespace or kind is random.Random:
        return ("__dict__",)
    if "numpy.random" in sys.modules and (known := _members_of_numpy_generators().get(kind)):
        return known
    bases = [vars(base) for base in kind.__mro__[:-1]]
    has_hooks = any(_HOOKS & base.keys() or base.get("__slots__") or "__module__" not in base for base in bases)
    if has_hooks or not kind.__dictoffset__ or kind in copyreg.dispatch_table:
        return None
    # A class that no pickle can name must fail now, and not only where a commit happens to fall.
    pickle.dumps(kind)
    return ("__dict__",)


def compared_as(value: Any) -> object:
    """Built-in values that stand for any other, and are equal if it is."""
    if isinstance(value, np.bool_ | np.integer | np.float16 | np.float32 | np.complex64 | np.complex128):
        return value.item()
    if isinstance(value, complex):
        return ("complex", value.real, value.imag) if value.imag else value.real
    if type(value) is np.ndarray or isinstance(value, np.generic | np.recarray):
        array = np.asarray(value)
        return describe(array.dtype), array.shape, array.tolist() if array.dtype.hasobject else digest(_blocks(array))
    if isinstance(value, np.ma.MaskedArray):
        return value.filled(), np.ma.getmaskarray(value)
    if isinstance(value, type | FunctionType):
        return f"{value.__module__}.{value.__qualname__}"
    if (sparse := sys.modules.get("scipy.sparse")) and sparse.issparse(value) and hasattr(value, "sum_duplicates"):
        return _entries(value)
    reducer: Callable[[Any], Any] | None = copyreg.dispatch_table.get(type(value))
    parts = reducer(value) if reducer else value.__reduce_ex__(PROTOCOL)
    if isinstance(parts, str):
        return parts
    maker, arguments, state, elements, items, *_ = list(parts) + [None] * 3
    if type(state) is dict and (cached := _cached_properties(value.__class__)):
        state = {
            name: member for name, member in state.items() if name not in cached or not _is_mere_cache(value, name)
        }
    return maker, arguments, state, list(elements or ()), dict(items or ())


@functools.cache
def _cached_properties(kind: type) -> set[str]:
    """Merely reading one adds it to the instance."""
    members = {name: member for base in reversed(kind.__mro__) for name, member in vars(base).items()}
    return {name for name, member in members.items() if isinstance(member, functools.cached_property)}


def _is_mere_cache(value: Any, name: str) -> bool:
    """Whether a cached property holds what it would compute now. It is tried on a copy, once for each state."""
    whole = dumps(value)
    if (key := (name, digest([whole]))) not in _MERE_CACHES:
        if len(_MERE_CACHES) >= _MOST_VERDICTS:
            _MERE_CACHES.clear()
        cached = vars(twin := pickle.loads(whole)).pop(name)
        try:
            _MERE_CACHES[key] = dumps(pickle.loads(dumps(getattr(twin, name)))) == dumps(cached)
        except Exception:
            _MERE_CACHES[key] = False
    return _MERE_CACHES[key]


def _entries(matrix: Any) -> object:
    """Reading a sparse matrix can leave flags in it, sort its entries, and add up those that share a place."""
    form = copy.copy(matrix)
    # SciPy cannot sort every dtype, so no reading has either.
    with contextlib.suppress(ValueError, TypeError):
        # Only its own method adds in the order that a reading does, but that takes several copies of a COO matrix.
        if matrix.format == "coo" and (form := form.tocsr()).nnz < matrix.nnz:
            (form := matrix.copy()).sum_duplicates()
            form = form.tocsr()
        if not form.has_canonical_format:
            (form := form.copy()).sum_duplicates()
    places = (form.row, form.col) if form.format == "coo" else (form.indptr, form.indices)
    return type(matrix), matrix.shape, places, form.data


def _blocks(array: NDArray[Any]) -> Iterator[bytes]:
    flat = array.reshape(-1) if array.flags.c_contiguous else array.flat
    for first in range(0, array.size if array.itemsize else 0, _BLOCK_ELEMENTS):
        block = flat[first : first + _BLOCK_ELEMENTS]
        # The sum takes the sign from a zero.
        yield zero_gaps(block + 0 if array.dtype.kind in "fc" else block).tobytes()


def add_shares(first: Any, second: Any) -> Any:
    """numpy would stretch one shape to fit another, which keeps the total only of a lone zero."""
    shapes = [np.shape(share) for share in (first, second) if np.ndim(share) or share != 0]
    if len(set(shapes)) > 1:
        raise _cannot_move(f"have the shapes {shapes[0]} and {shapes[1]}")
    try:
        with np.errstate(over="ignore"):
            total = first + second
    except OverflowError:
        total = None
    if total is None or _has_overflowed(first, second, total):
        raise _cannot_move("overflow when they are added")
    return np.asarray(total) if np.ndarray in (type(first), type(second)) else total


def _has_overflowed(first: Any, second: Any, total: Any) -> bool:
    """Integers of 64 bits are taken to wrap on purpose."""
    if isinstance(total, int):
        return False
    if (dtype := np.result_type(total)).kind in "fc":
        return bool(np.any(np.isfinite(first + 0.0) & np.isfinite(second + 0.0) & ~np.isfinite(total)))
    return dtype.itemsize < 8 and bool(np.any(np.add(first, second, dtype=np.int64) != total))


def _cannot_move(reason: str) -> InputError:
    return InputError(
        f"a `sum` variable cannot move to another number of processes, since its shares {reason}; "
        "the folder is unchanged, and carries on at the old number"
    )


def zero_like(value: Any) -> Any:
    """Refuses what cannot be a partial sum. Lists, for one, would be joined."""
    if isinstance(value, int | float | complex | np.number) and not isinstance(value, bool):
        return type(value)()
    if type(value) is np.ndarray and value.dtype.kind in "iufc":
        return np.zeros(value.shape, value.dtype)
    raise TypeError(f"a `sum` variable holds a number or a numpy array of numbers, not {value!r}")
