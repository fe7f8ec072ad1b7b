"""The arrays, containers and generators within an object, and which of those the program still refers to.

Instances of other classes are not watched, since a mere read may fill a cache of theirs.
"""

import array
import contextlib
import dis
import enum
import gc
import hashlib
import logging
import pickle
import random
import sys
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Iterable, Iterator, Set
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np

_CONSTANTS = (str, bytes, int, float, complex, type(None), np.generic, np.dtype)
_SHARED = (type, ModuleType, FunctionType, BuiltinFunctionType, np.ufunc, enum.Enum, logging.Logger)
_MAPPINGS = {dict, Counter, OrderedDict, defaultdict}
_SEQUENCES = {list, deque, tuple}
_GENERATORS = {random.Random, np.random.Generator, np.random.RandomState}
_PIECES = {np.ndarray, array.array, bytearray, set, SimpleNamespace, *_MAPPINGS, *_SEQUENCES, *_GENERATORS}

# How far an object is searched, from its top. Each takes a few hundred bytes meanwhile, outside the budget.
_MOST_PIECES = 10_000

# Objects by a hash of the path that leads to each.
Pieces = dict[int, object]
ROOT = 0


def _children(piece: Any) -> Iterable[tuple[object, object]]:
    if type(piece) is SimpleNamespace:
        return [("", vars(piece))]
    if type(piece) in _MAPPINGS:
        return ((key if type(key) in (str, int) else (at,), one) for at, (key, one) in enumerate(piece.items()))
    return enumerate(piece) if type(piece) in _SEQUENCES else ()


def _viewed(one: object) -> list[object]:
    return [one.base] if isinstance(one, np.ndarray) and isinstance(one.base, np.ndarray) else []


def pieces(root: object) -> Pieces:
    """An object and its unpickled copy give the same paths."""
    found, seen = [(ROOT, root)] if type(root) in _PIECES else [], {id(root)}
    for path, piece in found:
        for key, child in _children(piece):
            if type(child) in _PIECES and id(child) not in seen and len(found) < _MOST_PIECES:
                seen.add(id(child))
                found.append(
                    (int.from_bytes(hashlib.sha256(ascii((path, key)).encode()).digest()[:8], "little"), child)
                )
    return dict(found)


def generators(root: object) -> set[int]:
    """The identities of the random generators within an object."""
    return {id(one) for one in pieces(root).values() if type(one) in _GENERATORS}


def held(among: list[Pieces], *owners: object) -> set[int]:
    """The identities of those to which something else refers than these and the owners, or that view such an array."""
    found = [
        [],
        *{id(one): one for some in among for piece in some.values() for one in (piece, *_viewed(piece))}.values(),
    ]
    referrers = {id(one): one for one in (*among, *owners, *found)}
    referred = (id(one) for referrer in referrers.values() for one in gc.get_referents(referrer) + _viewed(referrer))
    inside = Counter(filter(referrers.__contains__, referred))
    referrers.clear()
    # Nothing else refers to the first, so it has just the references that counting takes.
    outside = [sys.getrefcount(found[at]) - inside[id(found[at])] for at in range(len(found))]
    # Code shares its constant tuples.
    direct = {id(one) for one, count in zip(found, outside, strict=True) if count > outside[0] and _can_change(one)}
    return direct | {id(one) for one in found if not direct.isdisjoint(map(id, _viewed(one)))}


def _can_change(one: object) -> bool:
    return any(map(_can_change, one)) if type(one) is tuple else type(one) in _PIECES


class _Shallow(pickle.Pickler):
    def persistent_id(self, one: Any) -> object:
        if type(one) in _GENERATORS:
            return pickle.dumps(one)
        return None if type(one) in _PIECES or isinstance(one, _CONSTANTS) else type(one).__name__


def checksum(piece: object) -> bytes:
    """It tells whether a piece has changed, within one process."""
    hasher = hashlib.sha256()
    pickler = _Shallow if type(piece) in _PIECES else pickle.Pickler
    # An object may well be unfit to pickle where no safe point falls.
    with contextlib.suppress(Exception):
        pickler(SimpleNamespace(write=hasher.update), protocol=4).dump(piece)
    return hasher.digest()


def within(root: object) -> set[int]:
    """The identities of what could change within an object, instances too."""
    found: list[object] = [[root]]
    seen: dict[int, bool] = {}
    for owner in found:
        # An unpickled array can be a view, and views of it then refer to its base instead.
        for one in gc.get_referents(owner) + _viewed(owner):
            if len(found) < _MOST_PIECES and id(one) not in seen and not isinstance(one, _CONSTANTS + _SHARED):
                seen[id(one)] = type(one) not in (tuple, frozenset)
                found.append(one)
    return {identity for identity, can_change in seen.items() if can_change}


def _codes(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        yield from _codes(constant) if isinstance(constant, CodeType) else ()


def _imported(function: FunctionType, codes: list[CodeType]) -> list[ModuleType]:
    """The loaded modules that its own `import` statements could name, from any level of its package."""
    package = (function.__globals__.get("__package__") or "").split(".")
    names = [one.argval for code in codes for one in dis.get_instructions(code) if one.opname == "IMPORT_NAME"]
    names += [".".join(filter(None, [*package[: at + 1], name])) for name in names for at in range(len(package))]
    names += [name.partition(".")[0] for name in names]
    return [module for name in set(names) if isinstance(module := sys.modules.get(name), ModuleType)]


def _named(function: FunctionType) -> Iterator[object]:
    """The globals that it mentions, and the attributes that it mentions of the modules that they lead to."""
    codes = list(_codes(function.__code__))
    attributes = {name for code in codes for name in code.co_names}
    loads = (one for code in codes for one in dis.get_instructions(code) if one.opname.startswith("LOAD_"))
    scopes = [(function.__globals__, {one.argval for one in loads if "GLOBAL" in one.opname or "NAME" in one.opname})]
    scopes += [(vars(module), attributes) for module in _imported(function, codes)]
    for scope, names in scopes:
        for one in (scope[name] for name in names if name in scope):
            if not isinstance(one, ModuleType):
                yield one
            elif all(vars(one) is not other for other, _ in scopes[1:]):
                scopes.append((vars(one), attributes))


def _referents(one: object) -> list[object]:
    """A row of a structured array is a view too, and a view's base may be a mere carrier of the array."""
    bases = [one.base] if isinstance(one, np.ndarray | np.void) else []
    return [other for other in gc.get_referents(one) + bases if not _leads_nowhere(other)]


def _leads_nowhere(one: object) -> bool:
    return isinstance(one, _CONSTANTS) and not isinstance(one, np.void)


def can_reach(function: object, identities: Set[int]) -> bool:
    """Whether references lead from a function to any of those objects. Only the globals that code mentions count."""
    waiting, seen = [function], {}
    while waiting:
        if id(one := waiting.pop()) in identities:
            return True
        if id(one) not in seen and not (_leads_nowhere(one) or isinstance(one, ModuleType)):
            if isinstance(one, FunctionType):
                more = [one.__closure__, one.__defaults__, one.__kwdefaults__, vars(one), *_named(one)]
            else:
                more = _referents(one)
            # Most of a large input leads nowhere, and is not worth remembering.
            if more:
                seen[id(one)] = one
                waiting += more
    return False
