"""The objects within an object, and giving one the content of another."""

import copyreg
import io
import pickle
import random
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Iterable, Iterator
from itertools import chain, islice
from types import SimpleNamespace
from typing import Any

import numpy as np

from hashferry._digest import digest

# How far an object is searched.
_MOST_PIECES = 1000
_MOST_CHILDREN = 100

_SCALARS = (int, float, complex, str, bytes, type(None), np.generic)
_OWN_PICKLING = ("__new__", "__reduce__", "__reduce_ex__", "__getstate__", "__setstate__")
_SEQUENCES = (list, bytearray, deque)
_MAPPINGS = (dict, Counter, OrderedDict, defaultdict)
_GENERATORS = (random.Random, np.random.RandomState)


def pieces(root: object) -> Iterator[tuple[str, object]]:
    """The objects near the top that could change, with their paths. An object and its unpickled copy give the same."""
    waiting, seen = deque([("", root)]), {id(root)}
    while waiting:
        path, piece = waiting.popleft()
        if not isinstance(piece, (*_SCALARS, tuple)):
            yield path, piece
        for key, child in children(piece) if len(seen) < _MOST_PIECES else ():
            if not isinstance(child, _SCALARS) and id(child) not in seen:
                seen.add(id(child))
                waiting.append((f"{path[-200:]}/{key!r}", child))


def children(piece: Any) -> Iterator[tuple[object, object]]:
    found: Iterable[tuple[object, object]] = ()
    if type(piece) in _MAPPINGS:
        found = ((key if isinstance(key, str) else at, one) for at, (key, one) in enumerate(piece.items()))
    elif type(piece) in (list, deque, tuple):
        found = enumerate(piece)
    elif _is_plain(type(piece)):
        attributes, slots = _state(piece)
        found = chain(attributes.items(), slots.items())
    return islice(found, _MOST_CHILDREN)


def _state(plain: object) -> tuple[dict[str, Any], dict[str, Any]]:
    """Its attributes and its slots."""
    state: Any = plain.__reduce_ex__(4)[2]
    attributes, slots = state if isinstance(state, tuple) else (state, {})
    return attributes or {}, slots


def _is_plain(kind: Any) -> bool:
    """Whether its instances are pickled as just their attributes."""
    is_default = all(getattr(kind, name, None) is getattr(object, name, None) for name in _OWN_PICKLING)
    is_own = kind.__module__ != "builtins" and kind not in copyreg.dispatch_table
    return kind is SimpleNamespace or (is_default and is_own)


def _can_fill(old: Any, new: Any) -> bool:
    """It takes only types for which that gives just what unpickling does."""
    kind = type(old)
    if kind is np.ndarray:
        # Unpickling may change the order of bytes.
        return old.shape == new.shape and np.can_cast(new.dtype, old.dtype, "equiv") and old.flags.writeable
    if kind is np.random.Generator:
        return type(old.bit_generator) is type(new.bit_generator)
    if kind is deque:
        return bool(old.maxlen == new.maxlen)
    return kind in (set, *_SEQUENCES, *_MAPPINGS, *_GENERATORS) or _is_plain(kind)


def can_stand_for(old: object, new: object) -> bool:
    return old is not new and type(old) is type(new) and (_can_fill(old, new) or digest(old) == digest(new))


def _content(new: Any) -> Any:
    kind = type(new)
    if kind is np.ndarray:
        return new.view()
    if kind is np.random.Generator or kind in _GENERATORS:
        return getattr(new, "bit_generator", new).__getstate__()
    if _is_plain(kind):
        return tuple(map(dict, _state(new)))
    if kind in _MAPPINGS:
        return list(new.items()), getattr(new, "default_factory", None), dict(getattr(new, "__dict__", {}))
    return list(new)


def _fill(old: Any, content: Any) -> None:
    kind = type(old)
    if kind is np.ndarray:
        old[...] = content
    elif kind is np.random.Generator or kind in _GENERATORS:
        getattr(old, "bit_generator", old).__setstate__(content)
    elif _is_plain(kind):
        attributes, slots = content
        for name in _state(old)[1]:
            object.__delattr__(old, name)
        getattr(old, "__dict__", {}).clear()
        getattr(old, "__dict__", {}).update(attributes)
        for name, value in slots.items():
            object.__setattr__(old, name, value)
    elif kind in _MAPPINGS:
        items, factory, attributes = content
        # Only these two are pickled with more than their items.
        if kind is defaultdict:
            old.default_factory = factory
        elif kind is OrderedDict:
            vars(old).clear()
            vars(old).update(attributes)
        kind.clear(old)
        kind.update(old, dict(items))
    else:
        old.clear()
        (old.extend if kind in _SEQUENCES else old.update)(content)


def transplant(root: object, pairs: list[tuple[Any, Any]], marked: list[object]) -> tuple[object, list[object]]:
    """Returns the like of `root`, in which the old object of each pair stands for the new one, with its content.

    It also returns what has become of the `marked` pieces of `root`.
    """
    if not pairs:
        return root, marked
    kept = {id(new): old for old, new in pairs}
    filled = [(old, _content(new)) for old, new in pairs if _can_fill(old, new)]

    # Only pickling finds every reference to a piece, such as one within a bound method.
    class Writer(pickle.Pickler):
        def persistent_id(self, one: Any) -> int | None:
            if type(one) is np.ndarray and not one.dtype.hasobject:
                kept.setdefault(id(one), one)
            return id(one) if id(one) in kept else None

    class Reader(pickle.Unpickler):
        def persistent_load(self, identity: int) -> object:
            return kept[identity]

    file = io.BytesIO()
    Writer(file).dump((root, marked, [content for _, content in filled]))
    # What is being unpickled may hash a piece, or look into it.
    for old, content in filled:
        _fill(old, content)
    file.seek(0)
    root, marked, contents = Reader(file).load()
    # A class outlives this call, and must not keep these alive.
    kept.clear()
    for (old, _), content in zip(filled, contents, strict=True):
        _fill(old, content)
    return root, marked
