"""The object of a `Variable`, and putting a commit's value back so that the program's names still lead to it.

A resumed program makes again whatever it gave to the variable between steps. So those objects and their pieces get
labels, which say where that was, and a commit says which of them it still has. Resuming fills just those. It does so as
late as it can, since until then the program may use them as the first run did.
"""

import io
import math
import pickle
import sys
import weakref

from hashferry._native import UsageError
from hashferry._pieces import can_stand_for, pieces, transplant

# The elements that are looked at in an object that is given to a variable.
_MOST_ELEMENTS = 1000
# In place of a number in a pickle's memo.
_TOP = -1

# A pickle, and the label and number in its memo of each piece that has a label.
Image = tuple[bytes, list[tuple[str, int]]]

_catching_up: "weakref.WeakSet[Holder]" = weakref.WeakSet()


class Holder:
    def __init__(self, name: str, initial: object, assigned: list["Holder"]) -> None:
        # What cannot be saved should fail at once, and also in a job that stores nothing.
        pickle.dumps(initial)
        self.name, self.value = name, initial
        # The world's list of those that have been assigned to since the last step began or ended.
        self.assigned = assigned
        self.labelled: dict[int, tuple[object, list[str]]] = {}
        self.first_label = ""
        # What has been read back, and is yet to be put in.
        self.pending: Image | None = None
        # The pieces that the program could have got from a pickle, by their numbers in its memo.
        self.shown: dict[bytes, dict[int, object]] = {}
        self.unpickled: dict[int, object] = {}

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
        if self not in self.assigned:
            self.assigned.append(self)

    def label(self, place: str) -> None:
        """Labels what the program has given it at a place that a resumed run comes by too."""
        self.first_label = self.first_label or place
        before = self.labelled
        self.labelled = dict(before) if self in _catching_up else {}
        others = [other.unpickled for other in _catching_up if other is not self]
        for path, piece in pieces(self.value, _MOST_ELEMENTS):
            # In the first run the other variable had another object here.
            if all(id(piece) not in unpickled for unpickled in others):
                labels = before.get(id(piece), (piece, []))[1]
                is_due = not labels or self in _catching_up
                self.labelled[id(piece)] = piece, [*labels, place + path] if is_due else labels

    def save(self) -> Image:
        if self.pending is not None:
            return self.pending
        file = io.BytesIO()
        pickler = pickle.Pickler(file)
        pickler.dump(self.value)
        memo = pickler.memo.copy() if self.labelled.keys() - {id(self.value)} else {}
        memo[id(self.value)] = _TOP, None
        present = {identity: entry for identity, entry in self.labelled.items() if identity in memo}
        if self not in _catching_up:
            self.labelled = present
        return file.getvalue(), sorted((label, memo[at][0]) for at, (_, labels) in present.items() for label in labels)

    def restore(self, pickled: bytes, labels: list[tuple[str, int]]) -> None:
        """An empty label stands for that of the first object."""
        self.pending = pickled, [(label or self.first_label, number) for label, number in labels]
        _catching_up.add(self)

    def copy(self) -> bytes:
        return pickle.dumps(self.save())

    def rewind(self, copy: bytes) -> None:
        self.restore(*pickle.loads(copy))

    def settle(self, is_arriving: bool) -> None:
        if self.pending is not None:
            self._put_in(*self.pending, is_arriving)
        if is_arriving:
            self.shown, self.unpickled = {}, {}
            _catching_up.discard(self)

    def _put_in(self, pickled: bytes, labels: list[tuple[str, int]], is_arriving: bool) -> None:
        reader = pickle.Unpickler(io.BytesIO(pickled))
        root = reader.load()
        memo = reader.memo.copy() | {_TOP: root}
        pairs = self._pairs(pickled, labels, memo)
        if is_arriving and _TOP in self.shown.get(pickled, {}) and all(new is not root for _, new in pairs):
            self._check_is_not_held()
        numbers = {id(piece): number for number, piece in memo.items()}
        walk = [] if is_arriving else [numbers[id(one)] for _, one in pieces(root, math.inf) if id(one) in numbers]
        marked = list({*walk, *(number for _, number in labels)})
        self.value, outcomes = transplant(root, pairs, [memo[number] for number in marked])
        self.pending, now = None, dict(zip(marked, outcomes, strict=True))
        if is_arriving:
            self.labelled = {}
            for label, number in labels:
                self.labelled.setdefault(id(now[number]), (now[number], []))[1].append(label)
        else:
            self.shown[pickled] = now
            self.unpickled |= {id(one): one for one in outcomes if id(one) not in self.labelled}

    def _pairs(
        self, pickled: bytes, labels: list[tuple[str, int]], memo: dict[int, object]
    ) -> list[tuple[object, object]]:
        """The objects that the program may hold, each with the piece of the pickle that it is to stand for."""
        given = {label: piece for piece, names in self.labelled.values() for label in names}
        known = [*self.shown.get(pickled, {}).items(), *((at, given[label]) for label, at in labels if label in given)]
        pairs, taken = [], set[int]()
        for number, old in known:
            new = memo[number]
            if id(old) not in taken and id(new) not in taken and can_stand_for(old, new):
                taken |= {id(old), id(new)}
                pairs.append((old, new))
        return pairs

    def _check_is_not_held(self) -> None:
        """The later steps would change a stray object that is never saved."""
        stray = [self.value]
        self.value, self.shown, self.unpickled, self.labelled = None, {}, {}, {}
        if _references(stray) - _references([[]]) > _references_to_itself(stray[0]):
            raise UsageError(
                f"the object of the variable '{self.name}' was changed between steps, and resuming must replace it "
                "while the program holds it; make that change within a `once`, or reach the object through `.value` "
                "in each step"
            )


def _references(holder: list[object]) -> int:
    return sys.getrefcount(holder[0])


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
