"""Whether a wrapper such as `map` calls a function for each step of a loop.

If that function raises `StopIteration`, whatever asked the wrapper takes it for the end, and the loop sees just what
it sees when a `zip` cuts it short. Only the wrapper's type tells those apart, and only the collector knows the wrapper.
"""

import dis
import gc
import itertools
import sys
from types import FrameType

# `takewhile` is not among them, since its function is there to end the loop.
_OTHER_MAPS = (itertools.accumulate, itertools.dropwhile, itertools.filterfalse, itertools.groupby, itertools.starmap)
# Types go by their identities, since a metaclass may have no hash.
_MAPS = {*map(id, (map, filter, *_OTHER_MAPS))}
_BUILT_IN = {*map(id, (map, filter, zip, enumerate))}
_CONVERSIONS = (bool, int, float, str)
_GET_ITER = dis.opmap["GET_ITER"]


class Wrappers:
    """Those of one iterator of a loop."""

    def __init__(self) -> None:
        self.has_map = False
        # Where the program stood as something may have wrapped it, and how many collections had been made by then.
        self.wrapped: tuple[int, int] | None = None

    def note_iter(self) -> None:
        frame = sys._getframe(1)
        if frame.f_code.co_code[frame.f_lasti] != _GET_ITER:
            self.wrapped = frame.f_lasti, _collections()

    def is_mapped(self, iterator: object, asker: FrameType) -> bool:
        if self.wrapped is not None:
            (offset, collections), self.wrapped = self.wrapped, None
            # Wrappers are made after what they wrap, so the youngest objects have them, unless one is lazy, as `chain`.
            objects = gc.get_objects(0)
            if offset == asker.f_lasti or collections != _collections():
                objects = gc.get_objects()
            maps = itertools.compress(objects, map(_MAPS.__contains__, map(id, map(type, objects))))
            self.has_map = any(_has_function(one) and _wraps(one, iterator) for one in maps)
        return self.has_map


def _collections() -> int:
    return sum(generation["collections"] for generation in gc.get_stats())


def _has_function(wrapper: object) -> bool:
    harmless = {*map(id, (type(wrapper), *_CONVERSIONS))}
    return any(callable(one) and id(one) not in harmless for one in gc.get_referents(wrapper))


def _wraps(wrapper: object, iterator: object) -> bool:
    """A wrapper that is written in Python asks from a frame of its own, which shows how it was left."""
    found = {id(wrapper): wrapper}
    waiting = [wrapper]
    while waiting:
        held = gc.get_referents(waiting.pop())
        for one in held + [item for some in held if type(some) is tuple for item in some]:
            if one is iterator:
                return True
            is_wrapper = id(type(one)) in _BUILT_IN or getattr(type(one), "__module__", "") == "itertools"
            if is_wrapper and id(one) not in found:
                found[id(one)] = one
                waiting.append(one)
    return False
