"""The objects of variables, and the names that a resume leaves stale.

A resume gives a variable a new object, and never writes into one that the program has. A change through a name for the
old object would then be lost, so such objects are watched. They are what a resumed run has read back and replaced,
and the pieces of the first value that the commit says were still the variable's.
"""

import dataclasses
import io
import logging
import pickle
import sys
import weakref

import numpy as np

from hashferry._digest import digest
from hashferry._native import UsageError
from hashferry._pieces import ROOT, Pieces, can_reach, checksum, generators, held, pieces, within

# For each piece of the first value that the program held and the variable still has: its path then, and now.
Paths = list[tuple[int, int]]


class Holders:
    """The variables of one world."""

    def __init__(self, rank: int) -> None:
        self.rank = rank
        self.live: weakref.WeakSet[Holder] = weakref.WeakSet()
        self.new: list[weakref.ref[Holder]] = []
        self.has_watches = False
        self.is_outside_steps = True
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
        self.is_outside_steps = False
        while self.new:
            if (holder := self.new.pop(0)()) is not None:
                holder.begin()
        if self.mistake is not None:
            raise UsageError(self.mistake)

    def before_outermost_section(self) -> None:
        for holder in self.live if self.has_watches else ():
            for watch in holder.watches:
                watch.checksum = checksum(watch.old) if watch.may_be_input else watch.checksum
        self.before_step()
        self.is_outside_steps = True

    def after_outermost_section(self) -> None:
        for holder in self.live if self.has_watches else ():
            holder.check([watch for watch in holder.watches if watch.may_be_input or watch.old is not watch.new])
        self.is_outside_steps = True

    def end(self) -> None:
        for holder in list(self.live):
            holder.end()
        if self.mistake is not None:
            raise UsageError(self.mistake)


def _unpickled(pickled: bytes) -> object:
    """numpy leaves a long array in the bytes that it was read from, where it cannot be resized."""
    value = pickle.loads(pickled)
    is_view = type(value) is np.ndarray and not value.flags.owndata and value.flags.writeable
    # A copy of records would leave their padding unset, and then the ranks' values would seem to differ.
    return value.copy(order="K") if is_view and value.dtype.names is None else value


class _Bounded:
    def __init__(self, most_bytes: int) -> None:
        self.most_bytes, self.data = most_bytes, b""

    def write(self, more: bytes) -> None:
        if len(self.data) + memoryview(more).nbytes > self.most_bytes:
            raise OverflowError
        self.data += more


@dataclasses.dataclass(eq=False)
class _Watch:
    # What the program holds, and what stands for that in the variable. They are one until a resume.
    old: object
    new: object
    checksum: bytes
    # It is a mere piece of the first value, such as settings, and so may change outside all steps.
    may_be_input: bool


class Holder:
    """The object of one variable."""

    def __init__(self, holders: Holders, name: str, initial: object) -> None:
        self.holders, self.name, self.value = holders, name, initial
        self.watches: list[_Watch] = []
        # The pieces of the first value that the program has under names of its own, once that is known.
        self.given: Pieces | None = None
        self.is_named = False
        # What stands in the variable for the pieces that the program held at the first step, by their paths then.
        self.followed: Pieces = {}
        # The rest is for a resumed run that catches up: the commit's paths, what has been read back, and the object
        # that has made way for a build which runs again.
        self.paths: Paths | None = None
        self.read_back: list[Pieces] = []
        self.before_rewind: list[object] = []
        # What cannot be saved should fail at once, and also in a job that stores nothing.
        pickle.dumps(initial)

    def get(self) -> object:
        if self.given is None:
            # One reference is this holder's, and one the argument.
            self.is_named = sys.getrefcount(self.value) > 2
            self.given = self._held(pieces(self.value))
        return self.value

    def begin(self) -> None:
        """The first value is what the variable has at its first step."""
        given = {*map(id, self._given().values())}
        now = self._held(pieces(self.value))
        if self.paths is None:
            self.followed, self.given = now, {}
            named = {path: one for path, one in now.items() if id(one) in given}
            # A warning does no harm, so it is given for an instance too.
            if self.is_named and not pieces(self.value) and within(self.value):
                named[ROOT] = self.value
            self._watch([(one, one, path) for path, one in named.items()])
        else:
            read = {id(one) for some in self.read_back for one in some.values()}
            self._given().update((path, one) for path, one in now.items() if id(one) not in read)

    def save(self) -> tuple[bytes, Paths]:
        self.check(self.watches)
        return pickle.dumps(self.value), self._paths()

    def copy(self, most_bytes: int) -> bytes:
        """Raises as soon as the pickle is too long. This protocol does not first copy a large array."""
        pickle.dump(self.value, file := _Bounded(most_bytes), protocol=5)
        # The value matters more than the watch on its names. The outermost of those come first.
        paths = self._paths()
        while len(file.data) + len(pickled := pickle.dumps(paths)) > most_bytes and paths:
            paths = paths[: len(paths) // 2]
        file.write(pickled)
        return file.data

    def restore(self, pickled: bytes, paths: Paths) -> None:
        self.get()
        if self.read_back and not self.before_rewind:
            # What the program has itself taken out of the variable is its own.
            kept = {*map(id, pieces(self.value).values())}
            self.read_back[-1] = {path: one for path, one in self.read_back[-1].items() if id(one) in kept}
        self.value, self.paths, self.watches = None, paths, []
        self.value = _unpickled(pickled)
        if self.before_rewind and digest(self.before_rewind[0]) == digest(self.value):
            self.value = self.before_rewind[0]
        self.before_rewind = []
        self.read_back.append(pieces(self.value))

    def rewind(self, copy: bytes) -> None:
        if self.paths is None:
            self.given, self.followed = self.followed, {}
        earlier, self.paths = pickle.load(file := io.BytesIO(copy)), pickle.load(file)
        self.before_rewind = self.before_rewind or [self.value]
        if digest(earlier) != digest(self.value):
            # Under the copy's protocol an array would not own its elements.
            self.value = _unpickled(pickle.dumps(earlier))
        # A variable that the commit no longer has never arrives.
        self._watch_stale_names()
        self.read_back.append(pieces(self.value))

    def arrive(self) -> None:
        self._watch_stale_names()
        self.given, self.paths, self.read_back = {}, None, []

    def is_named_by_build(self, was_rewound: bool) -> bool:
        wrong = self.before_rewind[0] if was_rewound else self.value
        named = set() if was_rewound and wrong is self.value else within(wrong)
        return bool(named) and can_reach(self.holders.function, named)

    def check(self, watches: list[_Watch]) -> None:
        saved = {id(self.value), *map(id, pieces(self.value).values())} if watches else set()
        for watch in list(watches):
            # Once the variable has moved on to another object, the program may do as it likes with the old one.
            is_its_own = id(watch.new) in saved or id(watch.old) in saved
            if is_its_own and (now := checksum(watch.old)) == watch.checksum:
                continue
            # Nothing is lost if the program has only copied the variable's content to its own object. A step may give
            # the stale object that content too, by repeating an earlier one. So may any draws from a stale generator.
            is_stale = id(watch.new) in saved and watch.old is not watch.new
            may_be_copy = is_stale and self.holders.is_outside_steps and generators(watch.old) <= saved
            if may_be_copy and now == checksum(watch.new):
                watch.checksum = now
                continue
            if is_its_own and watch.old is not watch.new:
                raise UsageError(
                    f"the program has changed an object that the variable '{self.name}' no longer has, since resuming "
                    "has replaced it, so the change would be lost. Reach the object through `.value` in each step or, "
                    "if yours is no state, give the variable a deep copy; then resume with --accept-changes"
                )
            if is_its_own:
                self._warn()
                return
            self.watches.remove(watch)

    def end(self) -> None:
        try:
            self.check([watch for watch in self.watches if not watch.may_be_input])
        except UsageError as error:
            self.holders.mistake = self.holders.mistake or str(error)
        self.watches = []

    __del__ = end

    def _warn(self) -> None:
        self.watches = []
        if self.holders.rank == 0:
            logging.getLogger("hashferry").warning(
                "the variable '%s' has changed, and the program still has the object that it gave as the first value. "
                "After a resume that is no longer the variable's: use only `.value`, and give the variable a copy",
                self.name,
            )

    def _given(self) -> Pieces:
        self.get()
        assert self.given is not None
        return self.given

    def _held(self, some: Pieces) -> Pieces:
        others = [self.given or {}, self.followed, *self.read_back]
        # In Python 3.13 the attributes are the object's referents, and not its dictionary's.
        identities = held([some, *others], self, vars(self), self.before_rewind)
        return {path: one for path, one in some.items() if id(one) in identities}

    def _paths(self) -> Paths:
        if self.paths is not None or not self.followed:
            return self.paths or []
        now = {id(one): path for path, one in pieces(self.value).items()}
        self.followed = {first: one for first, one in self.followed.items() if id(one) in now}
        return [(first, now[id(one)]) for first, one in self.followed.items()]

    def _watch_stale_names(self) -> None:
        self.watches = []
        self.given = self._held(self._given())
        self.read_back = [some for some in map(self._held, self.read_back) if some]
        now = pieces(self.value)
        self.followed = {first: now[path] for first, path in self.paths or [] if path in now}
        stale = [(one, self.followed.get(path), path) for path, one in self.given.items()]
        stale += [(one, now.get(path), ROOT) for some in self.read_back for path, one in some.items()]
        self._watch([(old, new, path) for old, new, path in stale if new is not None and new is not old])

    def _watch(self, pairs: list[tuple[object, object, int]]) -> None:
        self.watches = [_Watch(old, new, checksum(old), path != ROOT) for old, new, path in pairs]
        self.holders.has_watches |= bool(pairs)
