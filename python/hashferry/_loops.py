"""Whether the program is still within the loop that asked for a step.

A wrapper that has a name, such as a `zip`, keeps a loop of steps alive after an exception has left its `for`. Only the
place at which the function stands shows that.
"""

import dis
import functools
import inspect
import sys
import traceback
from collections.abc import Callable, Iterator
from types import CodeType, FrameType

_RESUMABLE = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
_NEVER_GO_ON = ("RETURN_VALUE", "RETURN_CONST", "RAISE_VARARGS", "RERAISE")
_SETUPS = ("SETUP_FINALLY", "SETUP_WITH")
_ALWAYS_JUMP = ("JUMP_FORWARD", "JUMP_ABSOLUTE", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT")

# A frame's identity, code and offset. Holding the frame itself would keep its variables alive.
Asker = tuple[int, CodeType, int]
# The askers of a step, and the identity of the exception that was being handled.
Request = tuple[list[Asker], int]


def request() -> Request:
    """The frames that ask for a step now: any generators and iterators, and then the function that drives those."""
    askers, frame = [], sys._getframe().f_back
    while frame is not None:
        code = frame.f_code
        askers.append((id(frame), code, frame.f_lasti))
        frame = frame.f_back if code.co_flags & inspect.CO_GENERATOR or code.co_name == "__next__" else None
    return askers, id(sys.exc_info()[1])


def has_left(request: Request) -> bool:
    """Whether the step was left without its loop being told."""
    askers, handled = request
    for identity, code, offset in askers:
        frame = next((frame for frame in _running_frames() if id(frame) == identity and frame.f_code is code), None)
        outside = _outside_of_loop(code, offset)
        if frame is not None and outside is not None:
            return frame.f_lasti in outside
        # A generator or a coroutine that is not running may be waiting within its loop.
        if outside is not None and not code.co_flags & _RESUMABLE and code.co_name != "__next__":
            return True
        # With no `for`, a handler lies outside the step if it would also catch an exception from asking for one.
        is_in_handler = id(sys.exc_info()[1]) != handled and _has_exception_reached(identity, code)
        if is_in_handler and (frame is None or frame.f_lasti in _handling(code, offset)):
            return True
    return False


def _running_frames() -> Iterator[FrameType]:
    for top in sys._current_frames().values():
        frame: FrameType | None = top
        while frame is not None:
            yield frame
            frame = frame.f_back


def _has_exception_reached(identity: int, code: CodeType) -> bool:
    return any(id(frame) == identity and frame.f_code is code for frame, _ in traceback.walk_tb(sys.exc_info()[2]))


class _Flow:
    """The ways through some code, as seen from the instruction at an offset."""

    def __init__(self, code: CodeType, offset: int) -> None:
        bytecode = dis.Bytecode(code)
        self.instructions = {one.offset: one for one in bytecode}
        self.ends = dict(zip(self.instructions, [*list(self.instructions)[1:], len(code.co_code)], strict=True))
        self.asker = next(one for one in bytecode if self.ends[one.offset] > offset and one.opname != "EXTENDED_ARG")
        self.handlers = [(entry.start, entry.end, entry.target) for entry in getattr(bytecode, "exception_entries", ())]
        # Python 3.10 names its handlers in jumps.
        self.setups = [(one.offset, one.argval, one.argval) for one in bytecode if one.opname in _SETUPS]

    def reach(self, starts: list[int], ends_way: Callable[[int], bool]) -> frozenset[int]:
        """The offsets that can follow. Where `ends_way` says so, only a jump or an exception leads on."""
        reached = set()
        while starts:
            if (at := starts.pop()) in reached or at not in self.instructions:
                continue
            reached.add(at)
            one = self.instructions[at]
            starts.extend(target for start, end, target in self.handlers if start <= at < end)
            if one.opcode in dis.hasjrel or one.opcode in dis.hasjabs:
                starts.append(one.argval)
            if not ends_way(at) and one.opname not in _NEVER_GO_ON + _ALWAYS_JUMP:
                starts.append(self.ends[at])
        return frozenset(offset for at in reached for offset in range(at, self.ends[at]))


@functools.lru_cache(256)
def _outside_of_loop(code: CodeType, offset: int) -> frozenset[int] | None:
    """The offsets that can be reached without entering the body of the `for` at `offset`, if there is one."""
    flow = _Flow(code, offset)
    if flow.asker.opname != "FOR_ITER":
        return None
    # A generator does its step's work while its driver stands at the `for` itself.
    return flow.reach([0], flow.asker.offset.__eq__).difference(range(offset, flow.ends[flow.asker.offset]))


@functools.lru_cache(256)
def _handling(code: CodeType, offset: int) -> frozenset[int]:
    """The offsets that an exception at `offset` can lead to before its line is run again."""
    flow = _Flow(code, offset)
    lines = {start: line for start, _, line in code.co_lines()}
    own = next(line for start, end, line in code.co_lines() if start <= offset < end)
    handlers = [target for start, end, target in flow.handlers + flow.setups if start <= offset < end]
    return flow.reach(handlers, lambda at: lines.get(at, -1) == own)
