"""The objects within an object, and giving one the content of another."""

import io
import pickle
import random
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Iterator
from types import SimpleNamespace
from typing import Any

import numpy as np

from hashferry._digest import digest

_SCALARS = (int, float, complex, str, bytes, type(None), np.generic)
_SEQUENCES = (list, bytearray, deque)
_MAPPINGS = (dict, Counter, OrderedDict, defaultdict)
_GENERATORS = (random.Random, np.random.RandomState)


def pieces(root: object, most: float) -> Iterator[tuple[str, object]]:
    """Each object that could change, with its path, from the top down. It looks at `most` elements."""
    waiting, seen = deque([("", root)]), {id(root)}
    while waiting:
        path, piece = waiting.popleft()
        if not isinstance(piece, (*_SCALARS, tuple)):
            yield path, piece
        for key, child in _children(piece):
            if (most := most - 1) < 0:
                break
            if not isinstance(child, _SCALARS) and id(child) not in seen:
                seen.add(id(child))
                waiting.append((f"{path[-200:]}/{key!r}", child))


def _children(piece: Any) -> Iterator[tuple[object, object]]:
    if _is_plain(type(piece)):
        yield from getattr(piece, "__dict__", {}).items()
        yield from ((name, getattr(piece, name, None)) for name in getattr(type(piece), "__slots__", ()))
    if isinstance(piece, dict):
        yield from ((key if isinstance(key, str | int) else at, one) for at, (key, one) in enumerate(dict.items(piece)))
    elif type(piece) in (list, deque) or isinstance(piece, tuple):
        yield from enumerate(piece)


def _is_plain(kind: Any) -> bool:
    """Whether unpickling makes an empty instance, and then gives it its state."""
    is_default = kind.__reduce__ is object.__reduce__ and kind.__reduce_ex__ is object.__reduce_ex__
    is_empty = kind.__new__ in (object.__new__, dict.__new__, list.__new__) and kind.__module__ != "builtins"
    return kind is SimpleNamespace or (is_default and is_empty)


def _can_fill(old: Any, new: Any) -> bool:
    """It takes only types for which that gives just what unpickling does."""
    kind = type(old)
    if kind is np.ndarray:
        return (old.shape, old.dtype) == (new.shape, new.dtype) and old.flags.writeable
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
    items = list(new.items()) if isinstance(new, dict) else list(new) if isinstance(new, (set, *_SEQUENCES)) else []
    return (new.__reduce_ex__(4)[2] if _is_plain(kind) else None), items


def _fill(old: Any, content: Any) -> None:
    kind = type(old)
    if kind is np.ndarray:
        old[...] = content
    elif kind is np.random.Generator or kind in _GENERATORS:
        getattr(old, "bit_generator", old).__setstate__(content)
    else:
        state, items = content
        if _is_plain(kind):
            _set_state(old, state)
        if isinstance(old, dict):
            old.clear()
            for key, value in items:
                old[key] = value
        elif isinstance(old, (set, *_SEQUENCES)):
            old.clear()
            (old.update if isinstance(old, set) else old.extend)(items)


def _set_state(old: Any, state: Any) -> None:
    getattr(old, "__dict__", {}).clear()
    if state is not None and hasattr(type(old), "__setstate__"):
        old.__setstate__(state)
    elif state is not None:
        attributes, slots = state if isinstance(state, tuple) else (state, {})
        getattr(old, "__dict__", {}).update(attributes or {})
        for name, value in slots.items():
            object.__setattr__(old, name, value)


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
