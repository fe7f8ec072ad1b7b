"""The object of a `Variable`, and putting a commit's value back so that the program's names still lead to it.

A resumed program makes the variable's first object again. So that and its pieces get labels, which say where it was
declared and what it then held, and a commit says which of them it still has. Resuming fills just those, and what
`.value` has shown since, and only if the program holds any. It does so as late as it can, since until then the program
may use them as the first run did.
"""

import contextlib
import io
import pickle
import sys
import weakref
from collections import Counter

from hashferry._digest import digest
from hashferry._native import UsageError
from hashferry._pieces import can_stand_for, children, pieces, transplant

# The sections after a declaration in which the first object is watched for its first change.
_MOST_WATCHED_SECTIONS = 16
# The label that has the number of those in which it did not change.
_UNTOUCHED = "untouched"

# The label of each piece that has one, and its number among the `pieces`.
Labels = list[tuple[str, int]]

_catching_up: "weakref.WeakSet[Holder]" = weakref.WeakSet()


class Holder:
    labelled: dict[int, tuple[object, str]]

    def __init__(self, name: str, initial: object, place: str) -> None:
        # What cannot be saved should fail at once, and also in a job that stores nothing.
        pickle.dumps(initial)
        self.name, self.value = name, initial
        found = list(pieces(initial))
        self.first_label = f"{place}#{digest(initial) if found else ''}#"
        # In the first run another variable had some other object than the one that it has read back.
        taken = {id(one) for other in _catching_up for shown in other.shown.values() for one in shown}
        taken -= {identity for other in _catching_up for identity in other.labelled}
        self.labelled = {id(one): (one, self.first_label + path) for path, one in found if id(one) not in taken}
        self.sections = self.untouched = 0
        # What has been read back, and is yet to be put in.
        self.pending: tuple[bytes, Labels] | None = None
        # The pieces that the program could have got from each pickle.
        self.shown: dict[bytes, list[object]] = {}

    def get(self) -> object:
        if self.pending is not None:
            self.settle(is_arriving=False)
        return self.value

    def set(self, value: object) -> None:
        # `value += more` assigns the object that is there.
        if value is self.value and self.pending is None:
            return
        if self.labelled and self not in _catching_up:
            self.labelled.pop(id(self.value), None)
        self.value, self.pending, self.shown = value, None, {}

    def save(self) -> tuple[bytes, Labels]:
        if self.pending is not None:
            return self.pending
        found = enumerate(pieces(self.value) if self.labelled else ())
        numbers = {id(one): number for number, (_, one) in found if id(one) in self.labelled}
        if self not in _catching_up:
            self.labelled = {identity: self.labelled[identity] for identity in numbers}
        labels = [(self.labelled[identity][1], number) for identity, number in numbers.items()]
        return pickle.dumps(self.value), [(_UNTOUCHED, self.untouched), *labels]

    def restore(self, pickled: bytes, labels: Labels) -> None:
        """An empty label stands for that of the first object."""
        self.pending = pickled, [(label or self.first_label, number) for label, number in labels]
        self.untouched = dict(labels).get(_UNTOUCHED, 0)
        _catching_up.add(self)

    def copy(self) -> bytes:
        """The object's pickle, and then that of the labels."""
        pickled, labels = self.save()
        return pickled + (rest := pickle.dumps(labels)) + len(rest).to_bytes(4, "little")

    def rewind(self, copy: bytes) -> None:
        end = len(copy) - 4 - int.from_bytes(copy[-4:], "little")
        self.restore(copy[:end], pickle.loads(copy[end:]))

    def pass_section(self, was_skipped: bool) -> None:
        """A section beside the declaration has ended. The first object shows the commit once one has changed it."""
        self.sections += 1
        if was_skipped and self.sections > self.untouched:
            self.settle(is_arriving=False)
        elif not was_skipped and self.untouched == self.sections - 1 < _MOST_WATCHED_SECTIONS and self.labelled:
            # An object may well be unfit to pickle where no safe point falls.
            with contextlib.suppress(Exception):
                self.untouched += self._is_held() and self.first_label.endswith(f"#{digest(self.value)}#")

    def settle(self, is_arriving: bool) -> None:
        if self.pending is not None:
            pickled, labels = self.pending
            self._put_in(pickled, [label for label in labels if label[0] != _UNTOUCHED], is_arriving)
        if is_arriving:
            self.shown = {}
            _catching_up.discard(self)

    def _put_in(self, pickled: bytes, labels: Labels, is_arriving: bool) -> None:
        if not self._is_held():
            self.value, self.labelled, self.shown = None, {}, {}
        root = pickle.loads(pickled)
        new = [one for _, one in pieces(root)]
        labels = [(label, number) for label, number in labels if number < len(new)]
        pairs = self._pairs(pickled, labels, new)
        is_shown = any(one is self.value for one in self.shown.get(pickled, [])[:1])
        if is_arriving and is_shown and root is not self.value and all(one is not root for _, one in pairs):
            self._check_is_not_held()
        self.value, now = transplant(root, pairs, new)
        self.pending = None
        self.shown[pickled] = now
        labelled = {id(now[number]): (now[number], label) for label, number in labels}
        self.labelled = labelled if is_arriving else self.labelled | labelled

    def _pairs(self, pickled: bytes, labels: Labels, new: list[object]) -> list[tuple[object, object]]:
        """The objects that the program may hold, each with the new piece that it is to stand for."""
        given = {label: piece for piece, label in reversed(self.labelled.values())}
        known = [*enumerate(self.shown.get(pickled, [])), *((at, given[one]) for one, at in labels if one in given)]
        # A first object may differ from run to run. If steps have changed it in place, it is the variable's own all the
        # same, though nothing tells which of its pieces are.
        for label, number in labels if self.first_label in given else ():
            place, first, path = label.split("#", 2)
            is_other_first = not path and label != self.first_label and self.first_label.startswith(f"{place}#")
            if is_other_first and str(digest(new[number])) != first:
                known.append((number, given[self.first_label]))
        pairs, taken = [], set[int]()
        for number, old in known:
            if id(old) not in taken and id(new[number]) not in taken and can_stand_for(old, new[number]):
                taken |= {id(old), id(new[number])}
                pairs.append((old, new[number]))
        return pairs

    def _is_held(self) -> bool:
        """Whether anything but this and their likes may refer to the objects that could be filled."""
        own = [self.value, *(one for one, _ in self.labelled.values())]
        own += (one for shown in self.shown.values() for one in shown)
        identities = Counter(map(id, own))
        own = list({id(one): one for one in own}.values())
        identities.update(id(child) for one in own for _, child in children(one))
        return any(_references(own, at) - _references([[]]) > identities[id(own[at])] for at in range(len(own)))

    def _check_is_not_held(self) -> None:
        """The later steps would change a stray object that is never saved."""
        stray = [self.value]
        self.value, self.shown, self.labelled = None, {}, {}
        if _references(stray) - _references([[]]) > _references_to_itself(stray[0]):
            raise UsageError(
                f"the object of the variable '{self.name}' was changed between steps, and resuming must replace it "
                "while the program holds it; make that change within a `once`, or reach the object through `.value` "
                "in each step"
            )


def _references(holder: list[object], at: int = 0) -> int:
    return sys.getrefcount(holder[at])


def _references_to_itself(value: object) -> int:
    # The class outlives this call, so it must not hold the value.
    identity = id(value)
    meetings: list[None] = []

    class Searcher(pickle.Pickler):
        def persistent_id(self, one: object) -> None:
            if id(one) == identity:
                meetings.append(None)

    Searcher(io.BytesIO()).dump(value)
    return len(meetings) - 1
