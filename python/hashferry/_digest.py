"""Comparing objects between processes, whose pickles differ in the order within sets and in which strings are one."""

import contextlib
import hashlib
import io
import pickle
from typing import Any

import numpy as np


class _CycleError(Exception):
    pass


class _Digests:
    def __init__(self) -> None:
        # With the object, so that no other takes its identity. The digest is `None` while it is being worked out.
        self.known: dict[int, tuple[object, int | None]] = {}

    def of(self, value: object) -> int:
        if id(value) not in self.known:
            self.known[id(value)] = value, None
            file = io.BytesIO()
            _Canonical(file, self).dump(value)
            self.known[id(value)] = value, _hash(file.getbuffer())
        if (found := self.known[id(value)][1]) is None:
            raise _CycleError
        return found


class _Canonical(pickle.Pickler):
    def __init__(self, file: io.BytesIO, digests: _Digests) -> None:
        super().__init__(file)
        self.digests = digests

    def persistent_id(self, one: Any) -> int | None:
        """Stands for what cannot change, and for sets. Numbers are never shared within a pickle."""
        kind = type(one)
        if kind is str or kind is bytes:
            return _hash(b"s" + one.encode(errors="surrogatepass") if kind is str else b"b" + one)
        if isinstance(one, np.dtype):
            return _hash(b"d" + repr(one).encode())
        if kind in (set, frozenset):
            return _hash(repr((kind, sorted(map(self.digests.of, one)))).encode())
        if kind is tuple and all(type(element) in (int, float, str) for element in one):
            return _hash(repr([(hex(part),) if type(part) is int else part for part in one]).encode())
        return None


def _hash(data: bytes | memoryview) -> int:
    return int.from_bytes(hashlib.sha256(data).digest()[:8], "little")


def digest(value: object) -> int:
    try:
        return _Digests().of(value)
    except (_CycleError, RecursionError):
        # A set leads back to itself, so its elements have no order but that of the pickle.
        return _hash(pickle.dumps(value))


def digest_of_pickle(pickled: bytes) -> int:
    """Bytes that are no pickle, or whose class is yet to be defined, stand for themselves."""
    with contextlib.suppress(Exception):
        if pickled.startswith(pickle.PROTO):
            return digest(pickle.loads(pickled))
    return _hash(pickled)
