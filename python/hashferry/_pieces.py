"""The objects within an object, as pickling finds them, and which of those the program still refers to."""

import contextlib
import enum
import gc
import hashlib
import pickle
import sys
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Set
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType, SimpleNamespace

import numpy as np

_CONSTANTS = (str, bytes, int, float, complex, type(None), np.generic, np.dtype)
_PICKLED_BY_NAME = (type, FunctionType, BuiltinFunctionType, np.ufunc, enum.Enum)

# Objects by their identities.
Pieces = dict[int, object]


def _pickle(value: object, write: Callable[[bytes], object]) -> pickle.Pickler:
    # Later protocols refer to arrays from buffers, which would pass for the program's references.
    pickler = pickle.Pickler(SimpleNamespace(write=write), protocol=4)
    # An object may well be unfit to pickle where no safe point falls.
    with contextlib.suppress(Exception):
        pickler.dump(value)
    return pickler


def checksum(value: object) -> bytes:
    """It tells whether an object has changed, within one process."""
    hasher = hashlib.sha256()
    _pickle(value, hasher.update)
    return hasher.digest()


def _can_change(one: object) -> bool:
    if type(one) is tuple or type(one) is frozenset:
        return any(map(_can_change, one))
    return not isinstance(one, _CONSTANTS + _PICKLED_BY_NAME)


def _viewed(one: object) -> list[object]:
    return [one.base] if isinstance(one, np.ndarray) and isinstance(one.base, np.ndarray) else []


def _attributes(one: object) -> list[object]:
    """Pickling may meet only a copy of them."""
    return [vars(one)] if type(one).__dictoffset__ else []


def pieces(roots: Iterable[object]) -> Pieces:
    """The roots and the objects within them, as far as they can change."""
    met = (one for _, one in _pickle(tuple(roots), len).memo.copy().values() if _can_change(one))
    return {id(piece): piece for one in met for piece in (one, *_viewed(one), *_attributes(one))}


def held_pieces(roots: list[object], *owners: object) -> Pieces:
    """Those to which something else refers than other pieces, the list and the owners."""
    found = [[], *pieces(roots).values()]
    within = Counter(id(one) for piece in (roots, *owners, *found) for one in gc.get_referents(piece) + _viewed(piece))
    # Nothing else refers to the first, so it has just the references that counting takes.
    outside = [sys.getrefcount(found[at]) - within[id(found[at])] for at in range(len(found))]
    return {id(one): one for one, count in zip(found, outside, strict=True) if count > outside[0]}


def _names(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for constant in code.co_consts:
        yield from _names(constant) if isinstance(constant, CodeType) else ()


def _named(scope: dict[str, object], names: Set[str]) -> Iterator[object]:
    """What those names give in a module, and in the modules that they lead to."""
    scopes = [scope]
    for searched in scopes:
        for one in (searched[name] for name in names if name in searched):
            if not isinstance(one, ModuleType):
                yield one
            elif all(vars(one) is not other for other in scopes):
                scopes.append(vars(one))


def can_reach(function: object, identities: Set[int]) -> bool:
    """Whether references lead from a function to any of those objects. Only the globals that code mentions count."""
    waiting, seen = [function], {}
    while waiting:
        if id(one := waiting.pop()) in identities:
            return True
        if id(one) not in seen and not isinstance(one, (*_CONSTANTS, ModuleType)):
            seen[id(one)] = one
            if isinstance(one, FunctionType):
                waiting += one.__closure__, one.__defaults__, one.__kwdefaults__, vars(one)
                waiting += _named(one.__globals__, set(_names(one.__code__)))
            else:
                waiting += gc.get_referents(one) + _viewed(one)
    return False
