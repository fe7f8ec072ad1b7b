"""The objects of variables, and the rule that a program reaches them through `.value`.

A resume gives a variable a new object, and never writes into one that the program has. A name for the old object then
leads to something that is not saved. So a variable copies a first value that the program keeps, in every run alike.
What the program holds of an object that a variable has left is watched, and a change to it fails the job.
"""

import pickle
import weakref
from collections.abc import Set

from hashferry._digest import digest
from hashferry._native import UsageError
from hashferry._pieces import Pieces, can_reach, checksum, held_pieces, pieces


class Holders:
    """The variables of one world."""

    def __init__(self) -> None:
        self.live: weakref.WeakSet[Holder] = weakref.WeakSet()
        self.new: list[weakref.ref[Holder]] = []
        # That of the section which is about to begin.
        self.function: object = None
        # What a variable found as it was freed, where nothing can be raised.
        self.mistake: str | None = None

    def declare(self, name: str, initial: object) -> "Holder":
        holder = Holder(self, name, initial)
        self.live.add(holder)
        self.new.append(weakref.ref(holder))
        return holder

    def before_step(self) -> None:
        while self.new:
            if (holder := self.new.pop(0)()) is not None:
                holder.get()
        if self.mistake is not None:
            raise UsageError(self.mistake)

    def end(self) -> None:
        for holder in list(self.live):
            holder.end()
        if self.mistake is not None:
            raise UsageError(self.mistake)


class _Bounded:
    def __init__(self, most_bytes: int) -> None:
        self.most_bytes, self.data = most_bytes, b""

    def write(self, more: bytes) -> None:
        if len(self.data) + memoryview(more).nbytes > self.most_bytes:
            raise OverflowError
        self.data += more


class _Watch:
    """Objects that a variable has left, and that the program holds."""

    def __init__(self, strays: list[object], put_in: set[int]) -> None:
        self.strays, self.checksum = strays, checksum(strays)
        # Those that the program had assigned to the variable, or put into its object.
        self.put_in = put_in


class Holder:
    """The object of one variable."""

    def __init__(self, holders: Holders, name: str, initial: object) -> None:
        self.holders, self.name, self.value = holders, name, initial
        self.watches: list[_Watch] = []
        # The first value has not been asked for, so the program may still set it up under its own name.
        self.is_first = True
        # The rest is for a resumed run that catches up: the objects that it has replaced,
        self.replaced: list[object] = []
        # the pieces of the first value and of what it has read back,
        self.own: Pieces = {}
        # the object that has made way for a build which runs again,
        self.before_rewind: list[object] = []
        # and whether the program has assigned another.
        self.was_assigned = False
        # What cannot be saved should fail at once, and also in a job that stores nothing.
        pickle.dumps(initial)

    def get(self) -> object:
        if self.is_first:
            if held := self._held():
                try:
                    self.value = pickle.loads(pickle.dumps(self.value))
                except Exception as error:
                    raise UsageError(f"the variable '{self.name}' cannot be read back from its pickle") from error
                self._watch(held, own=held.keys())
            self.is_first = False
        return self.value

    def set(self, value: object) -> None:
        # `value += more` assigns the object that is there.
        if value is not self.value:
            self.value, self.is_first, self.was_assigned = value, False, True

    def copy(self, most_bytes: int) -> bytes:
        """Raises as soon as the pickle is too long. This protocol does not first copy a large array."""
        pickle.dump(self.value, file := _Bounded(most_bytes), protocol=5)
        return file.data

    def save(self) -> bytes:
        self._check()
        return pickle.dumps(self.value)

    def restore(self, pickled: bytes) -> None:
        if self.is_first:
            self.own = self._held()
        self.replaced += self.own.values() if self.is_first else [self.value]
        self.value, self.is_first = None, False
        self.value = pickle.loads(pickled)
        if self.before_rewind and digest(self.before_rewind[0]) == digest(self.value):
            self.value = self.before_rewind.pop()
        else:
            self.replaced += self.before_rewind
            self.own |= pieces([self.value])
            self.before_rewind, self.was_assigned = [], False

    def rewind(self, copy: bytes) -> None:
        earlier = pickle.loads(copy)
        if digest(earlier) != digest(self.get()):
            self.before_rewind = self.before_rewind or [self.value]
            self.value = earlier

    def is_named_by_build(self, was_rewound: bool) -> bool:
        held = held_pieces(self.before_rewind, self.own, self.replaced) if was_rewound else self._held()
        return bool(held) and can_reach(self.holders.function, held.keys())

    def arrive(self) -> None:
        # An object that was assigned on the way may merely be equal to the one that the commit had.
        if self.was_assigned:
            self.restore(pickle.dumps(self.value))
        own, self.own = set(self.own), {}
        replaced, self.replaced = self.replaced, []
        self._watch(held_pieces(replaced), own)

    def end(self) -> None:
        try:
            self._check()
        except UsageError as error:
            self.holders.mistake = self.holders.mistake or str(error)
        self.watches = []

    __del__ = end

    def _held(self) -> Pieces:
        return held_pieces([self.value], vars(self), self.own, self.replaced)

    def _watch(self, held: Pieces, own: Set[int]) -> None:
        # A first value may well be the object of another variable, which is saved.
        saved = pieces(holder.value for holder in self.holders.live) if held else {}
        if strays := [one for identity, one in held.items() if identity not in saved]:
            self.watches.append(_Watch(strays, held.keys() - own - saved.keys()))

    def _check(self) -> None:
        for watch in self.watches.copy():
            has_changed = checksum(watch.strays) != watch.checksum
            # A program may fill a buffer of its own in each step, and give that to the variable again.
            if has_changed and watch.put_in.isdisjoint(pieces([self.value])):
                raise UsageError(
                    f"the program has changed an object that the variable '{self.name}' no longer has, and that is "
                    "not saved. A variable copies its first value, and a resume replaces its object. Reach the "
                    "object through `.value` in each step; or, if yours is no state, give the variable a deep copy"
                )
            if has_changed or not held_pieces(watch.strays):
                self.watches.remove(watch)
