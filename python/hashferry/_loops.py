"""Whether the program is still within the loop that asked for a step.

A wrapper that has a name, such as a `zip`, keeps a loop of steps alive after an exception has left its `for`. Only the
place at which the function stands shows that.
"""

import dis
import functools
import inspect
import sys
import traceback
from collections.abc import Iterator
from types import CodeType, FrameType

_RESUMABLE = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
_NEVER_GO_ON = ("RETURN_VALUE", "RETURN_CONST", "RAISE_VARARGS", "RERAISE")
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
        # With no `for` that is running, nothing shows whether a handler lies within the step.
        if id(sys.exc_info()[1]) != handled and _has_exception_reached(identity, code):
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


@functools.lru_cache(256)
def _outside_of_loop(code: CodeType, offset: int) -> frozenset[int] | None:
    """The offsets that can be reached without entering the body of the `for` at `offset`, if there is one."""
    bytecode = dis.Bytecode(code)
    instructions = {one.offset: one for one in bytecode}
    following = dict(zip(instructions, [*list(instructions)[1:], len(code.co_code)], strict=True))
    loop = next(one for at, one in instructions.items() if following[at] > offset and one.opname != "EXTENDED_ARG")
    if loop.opname != "FOR_ITER":
        return None
    # Python 3.10 names its handlers in jumps.
    handlers = getattr(bytecode, "exception_entries", ())
    reached, waiting = set(), [0]
    while waiting:
        if (at := waiting.pop()) in reached or at not in instructions:
            continue
        reached.add(at)
        one = instructions[at]
        waiting.extend(entry.target for entry in handlers if entry.start <= at < entry.end)
        if one.opcode in dis.hasjrel or one.opcode in dis.hasjabs:
            waiting.append(one.argval)
        if one is not loop and one.opname not in _NEVER_GO_ON + _ALWAYS_JUMP:
            waiting.append(following[at])
    # A generator does its step's work while its driver stands at the `for` itself.
    spans = (range(at, following[at]) for at in reached)
    return frozenset(at for span in spans for at in span if not offset <= at < following[loop.offset])
