"""What a hoard does at each step, and its answer in one plain process. `rules.h` says the same in C.

A hoard keeps a value for each key, a shelf of their earlier values and a window of layers. Each step adds to one of
those, uses some, or drops some. All sums wrap at 64 bits, so the answer is the same at every P.
"""

import sys
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

Words = NDArray[np.uint64]
RUN = 24


class Rules(NamedTuple):
    seed: int
    keys: int
    steps: int
    most_arrays: int
    most_layers: int
    one_in: int

    def roll(self, step: int) -> int:
        return int(mix(np.array([self.seed << 32 | step], np.uint64))[0])

    def sends(self, keys: Words, step: int) -> tuple[NDArray[np.intp], Words]:
        """Which of these keys send in the step's layer, and to which keys. One layer in four has a few hot ones."""
        mixed = mix(keys + np.uint64(self.roll(step)))
        senders = np.flatnonzero(mixed % self.one_in == 0)
        return senders, (mixed[senders] >> 24) % (self.keys if step % 4 else self.keys // 9 + 1)


class Store(Protocol):
    def arrays(self) -> int: ...
    def append(self, array: Words) -> None: ...
    def read(self, number: int) -> Words: ...
    def truncate(self, count: int) -> None: ...
    def layers(self) -> int: ...
    def retain(self, step: int) -> None: ...
    def replay(self, number: int, is_forward: bool, values: Words) -> None: ...
    def drop(self, number: int, is_before: bool) -> None: ...


def mix(words: Words) -> Words:
    words = (words ^ words >> 31) * np.uint64(0x9E3779B97F4A7C15)
    words = (words ^ words >> 29) * np.uint64(0xBF58476D1CE4E5B9)
    return np.asarray(words ^ words >> 32, np.uint64)


def run_of(count: int, roll: int) -> range:
    start = (roll >> 8) % count
    return range(start, min(count, start + RUN)) if roll & 64 else range(start, max(-1, start - RUN), -1)


def take_step(rules: Rules, step: int, store: Store, keys: Words, values: Words) -> None:
    roll, arrays, layers = rules.roll(step), store.arrays(), store.layers()
    kind, other = roll % 16, roll >> 8
    if kind < 5 and arrays < rules.most_arrays:
        store.append(values[keys < other % (2 * rules.keys)])
    elif kind < 5:
        store.truncate(other % arrays)
    elif kind < 7 and arrays:
        for number in run_of(arrays, roll):
            array = store.read(number)
            values[: len(array)] = 3 * values[: len(array)] + array
    elif kind == 7:
        store.truncate(arrays - min(arrays, other % 3))
    elif kind < 13 and layers < rules.most_layers:
        store.retain(step)
    elif kind < 13:
        store.drop(other % layers, bool(roll & 64))
    elif layers:
        for number in run_of(layers, roll):
            store.replay(number, bool(roll & 64), values)


def weight(keys: Words, values: Words) -> Words:
    return np.array([(mix(values) * (2 * keys + 1)).sum()], np.uint64)


class Plain:
    def __init__(self, rules: Rules, keys: Words) -> None:
        self.rules, self.keys, self.shelf = rules, keys, list[Words]()
        self.window = list[tuple[NDArray[np.uint32], NDArray[np.uint32]]]()

    def arrays(self) -> int:
        return len(self.shelf)

    def append(self, array: Words) -> None:
        self.shelf.append(array)

    def read(self, number: int) -> Words:
        return self.shelf[number]

    def truncate(self, count: int) -> None:
        del self.shelf[count:]

    def layers(self) -> int:
        return len(self.window)

    def retain(self, step: int) -> None:
        senders, targets = self.rules.sends(self.keys, step)
        self.window.append((senders.astype(np.uint32), targets.astype(np.uint32)))

    def replay(self, number: int, is_forward: bool, values: Words) -> None:
        source, target = self.window[number][:: 1 if is_forward else -1]
        np.add.at(values, target, values[source])

    def drop(self, number: int, is_before: bool) -> None:
        self.window = self.window[number:] if is_before else self.window[:number]


def answer(rules: Rules) -> str:
    keys = np.arange(rules.keys, dtype=np.uint64)
    store, values = Plain(rules, keys), mix(keys + 1)
    for step in range(rules.steps):
        take_step(rules, step, store, keys, values)
    return str(weight(keys, values)[0])


if __name__ == "__main__":
    print(answer(Rules(*map(int, sys.argv[1:]))))
