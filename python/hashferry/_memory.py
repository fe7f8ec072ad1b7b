"""Where arrays lie in memory, which numpy's own pickles forget: their strides, and the bytes that they share."""

import bisect
import io
from array import ArrayType
from collections.abc import Container, Iterable
from dataclasses import dataclass
from types import MemberDescriptorType
from typing import Any

import numpy as np
from numpy.lib.stride_tricks import as_strided
from numpy.typing import NDArray

from hashferry._native import UsageError
from hashferry._values import PROTOCOL, Pickler

_ALIGNMENT_BYTES = 16
# Python cannot say whether a type has a buffer, so one instance of each is tried.
_LACKS_BUFFER: set[type] = set()


def view_of(host: Any, offset: int, kind: Any, dtype: np.dtype[Any], shape: Any, strides: Any) -> Any:
    """Commits name this function."""
    memory = host.reshape(-1) if isinstance(host, np.ndarray) else np.frombuffer(host, np.uint8)
    if dtype.hasobject:
        view = as_strided(memory[offset // dtype.itemsize :], shape, strides)
    else:
        view = np.ndarray(shape, dtype, memory.view(np.uint8), offset, strides)
    return view.view(kind) if issubclass(kind, np.ndarray) else view[()]


def blank(length: int, offset: int, dtype: np.dtype[Any], shape: Any, strides: Any) -> Any:
    """Commits name this function. It gives a view of new memory, whose pages between the elements stay untouched."""
    return view_of(_new_memory(length, dtype), offset, np.ndarray, dtype, shape, strides)


def fill(array: NDArray[Any], elements: NDArray[Any]) -> None:
    """Commits name this function."""
    array[...] = elements


def as_kind(kind: Any, array: NDArray[Any]) -> Any:
    """Commits name this function. The array owns its elements if the plain one does, so that it can be resized."""
    return np.ndarray.copy(array.view(kind), "A") if array.flags.owndata else array.view(kind)


def set_attributes(array: NDArray[Any], attributes: dict[str, Any]) -> None:
    """Commits name this function."""
    slots = _slots(type(array))
    for name, value in attributes.items():
        if slot := slots.get(name):
            slot.__set__(array, value)
        else:
            vars(array)[name] = value


def attributes_of(array: NDArray[Any]) -> dict[str, Any]:
    """All that an instance of a subclass holds beside its elements, such as a mask or a unit."""
    # A mapped file comes back as plain memory.
    if type(array) is np.memmap:
        return {}
    slots = {name: slot.__get__(array) for name, slot in _slots(type(array)).items() if hasattr(array, name)}
    return getattr(array, "__dict__", {}) | slots


def _slots(kind: type) -> dict[str, Any]:
    members = (member for base in kind.__mro__ for member in vars(base).items())
    return {name: member for name, member in members if isinstance(member, MemberDescriptorType)}


def _new_memory(length: int, dtype: np.dtype[Any]) -> NDArray[Any]:
    return np.empty(length // dtype.itemsize, dtype) if dtype.hasobject else np.zeros(length, np.uint8)


def _start_of_copy(start: int, dtype: np.dtype[Any]) -> int:
    """A copy of memory keeps its alignment, since numpy adds unaligned numbers in another order."""
    return start if dtype.hasobject else start - start % _ALIGNMENT_BYTES


def _bounds(array: NDArray[Any]) -> tuple[int, int]:
    """The address of its lowest byte, and the one after its highest."""
    reaches = [(length - 1) * stride for length, stride in zip(array.shape, array.strides, strict=True)]
    lowest = array.ctypes.data + sum(reach for reach in reaches if reach < 0)
    return lowest, lowest + sum(map(abs, reaches)) + array.itemsize


def _has_whole_strides(array: NDArray[Any]) -> bool:
    """Whether numpy can make such a view. It makes one of objects only from whole elements of the same dtype."""
    dtype = array.dtype
    return not dtype.hasobject or (dtype.kind == "O" and all(step % dtype.itemsize == 0 for step in array.strides))


def has_own_layout(array: NDArray[Any]) -> bool:
    """Whether numpy's pickle would lay it out anew. That changes the order of its sums, and what `reshape` copies."""
    return bool(array.nbytes) and not (array.flags.forc and array.flags.aligned) and _has_whole_strides(array)


def with_own_layout(array: NDArray[Any]) -> tuple[Any, ...]:
    """How such an array is pickled. It takes only the room of its elements, however far apart they lie."""
    start, end = _bounds(array)
    start = _start_of_copy(start, array.dtype)
    layout = end - start, array.ctypes.data - start, array.dtype, array.shape, array.strides
    return blank, layout, array.copy("C"), None, None, fill


def _elements_of(part: Any) -> NDArray[Any] | None:
    """A plain array over the memory of an array, a record, or anything else with a buffer that can change."""
    if isinstance(part, np.ndarray | np.void):
        return np.asarray(part)
    if type(part) in _LACKS_BUFFER or isinstance(part, np.generic):
        return None
    try:
        elements = np.frombuffer(memoryview(part), np.uint8)
    except TypeError:
        _LACKS_BUFFER.add(type(part))
        return None
    except (ValueError, BufferError):
        return None
    return elements if elements.flags.writeable and not _is_window(part, elements) else None


def _is_window(buffer: Any, elements: NDArray[Any]) -> bool:
    """Whether its pickle holds an array over the same memory. That array then stands for it."""
    if isinstance(buffer, bytearray | ArrayType):
        return False
    (pickler := Pickler(io.BytesIO(), PROTOCOL)).dump(buffer)
    within = (part for _, part in pickler.memo.copy().values() if isinstance(part, np.ndarray))
    return any(np.may_share_memory(part, elements) for part in within)


class _Objects:
    """Memory that holds objects. It is made before them, since they may hold views of it."""

    def __init__(self, memory: NDArray[Any]) -> None:
        self.memory = memory

    def __reduce__(self) -> Any:
        return np.empty, (len(self.memory), self.memory.dtype), self.memory, None, None, fill


@dataclass
class Holder:
    """An array or a buffer within the value of a name."""

    name: str
    part: Any
    elements: NDArray[Any]
    start: int
    end: int


@dataclass
class Shared:
    """Memory that several holders overlap in. The `host` holds its bytes, the first of which lay at `origin`."""

    holders: list[Holder]
    start: int
    end: int
    host: Any
    origin: int


class SharedMemory:
    """The stretches of memory that are shared. They go by address, since each pickle may make new views."""

    def __init__(self, parts: Iterable[tuple[str, Any]], hosts: Container[int]) -> None:
        """`hosts` are the ids of the arrays that can be saved from where they lie."""
        found = {
            id(part): (name, part, elements) for name, part in parts if (elements := _elements_of(part)) is not None
        }
        holders = [Holder(*one, *_bounds(one[2])) for one in found.values() if one[2].nbytes]
        runs: list[list[Holder]] = []
        end = 0
        for holder in sorted(holders, key=lambda holder: (holder.start, holder.end)):
            if holder.start >= end:
                runs.append([])
            runs[-1].append(holder)
            end = max(end, holder.end)
        self.stretches = [_share(run, hosts) for run in runs if len(run) > 1]

    def place_of(self, part: Any) -> tuple[Any, int] | None:
        """The host that an array or a record is a view of, and its offset there."""
        if not self.stretches or not (array := np.asarray(part)).nbytes:
            return None
        start, end = _bounds(array)
        shared = self.stretches[bisect.bisect_right(self.stretches, start, key=lambda shared: shared.start) - 1]
        is_within = shared.start <= start and end <= shared.end and part is not shared.host
        return (shared.host, array.ctypes.data - shared.origin) if is_within else None


def _share(run: list[Holder], hosts: Container[int]) -> Shared:
    """A buffer must be the host, since it cannot come back as a view. Failing one, a host covers all, or is a copy."""
    start, end = run[0].start, max(holder.end for holder in run)
    buffers = [holder for holder in run if not isinstance(holder.part, np.ndarray | np.void)]
    fit = [holder for holder in buffers or run if (holder.start, holder.end) == (start, end)]
    has_objects = any(holder.elements.dtype.hasobject for holder in run)
    are_views = not has_objects or all(
        holder.elements.dtype.hasobject
        and _has_whole_strides(holder.elements)
        and (holder.start - start) % holder.elements.itemsize == 0
        for holder in run
    )
    if len(buffers) > min(len(fit), 1) or not are_views:
        what = " and ".join(dict.fromkeys(f"a {type(one.part).__name__} of '{one.name}'" for one in run))
        raise UsageError(f"{what} share memory in a way that no commit can bring back; name only what owns that memory")
    if host := next((holder for holder in fit if buffers or id(holder.part) in hosts), None):
        return Shared(run, start, end, host.part, start)
    origin = _start_of_copy(start, run[0].elements.dtype)
    memory = _new_memory(end - origin, run[0].elements.dtype)
    for array in (holder.elements for holder in run):
        fill(view_of(memory, array.ctypes.data - origin, np.ndarray, array.dtype, array.shape, array.strides), array)
    return Shared(run, start, end, _Objects(memory) if has_objects else memory, origin)
