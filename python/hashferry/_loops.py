"""Whether the program is still within the loop that asked for a step.

A wrapper that has a name, such as a `zip`, keeps a loop of steps alive after an exception has left its `for`. Only the
place at which the function stands shows that. With no `for`, a step ends with the `try` or `with` block in which it was
asked for, since an exception may have led to what follows that.
"""

import dis
import functools
import inspect
import itertools
import sys
from collections.abc import Container, Iterator
from types import CodeType, FrameType, GetSetDescriptorType, MemberDescriptorType, WrapperDescriptorType
from typing import NamedTuple

_GENERATORS = inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR
_RESUMABLE = _GENERATORS | inspect.CO_COROUTINE
_NEVER_GO_ON = ("RETURN_VALUE", "RETURN_CONST", "RAISE_VARARGS", "RERAISE")
_SETUPS = ("SETUP_FINALLY", "SETUP_WITH")
_ALWAYS_JUMP = ("JUMP_FORWARD", "JUMP_ABSOLUTE", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT")
_FOR_ITER = dis.opmap["FOR_ITER"]
_CANNOT_FAIL = ("STORE_FAST", "STORE_NAME", "STORE_GLOBAL", "STORE_DEREF", "POP_TOP", "NOP", "NOT_TAKEN")
_SETTING_AN_ATTRIBUTE = ("LOAD_FAST", "LOAD_FAST_BORROW", "LOAD_DEREF", "LOAD_NAME", "STORE_ATTR")
_LOCAL_LOADS = ("LOAD_FAST", "LOAD_FAST_BORROW", "LOAD_FAST_CHECK", "LOAD_DEREF")
_GLOBAL_LOADS = ("LOAD_GLOBAL", "LOAD_NAME")
_CONSTANT_LOADS = ("LOAD_CONST", "LOAD_SMALL_INT")
_PREPARING_A_CALL = ("EXTENDED_ARG", "PRECALL", "PUSH_NULL")
_TYPES = ("LOAD_", "BUILD_TUPLE", "EXTENDED_ARG")
# The interpreter's own handlers for `yield from`, `await` and `async for`, which let `GeneratorExit` through.
_ENDS_OF_ITERATION = ("CLEANUP_THROW", "END_ASYNC_FOR")

# A frame's identity, code and offset. Holding the frame itself would keep its variables alive.
Asker = tuple[int, CodeType, int]


class Request(NamedTuple):
    # Any generators and iterators that asked for a step, and then the function that drives those.
    askers: list[Asker]
    # If that has no `for`: its callers, and all places from which this loop has been asked.
    callers: list[Asker]
    places: frozenset[tuple[CodeType, int]]
    # The loop or its iterator was given to `next`, so that call did none of the step's work, and nor does a setter.
    is_plain_next: bool


def request(last: Request | None, iterator: object | None) -> Request:
    """Where the program stands as it asks for a step, from an iterator of the loop or else from the loop itself."""
    askers, frame = [], sys._getframe(1)
    is_plain_next = iterator is None or _is_given_to_next(iterator, frame)
    is_plain_next = is_plain_next and _is_plainly_stored(frame)
    while True:
        askers.append((id(frame), code := frame.f_code, frame.f_lasti))
        if frame.f_back is None or not (code.co_flags & inspect.CO_GENERATOR or code.co_name == "__next__"):
            break
        frame = frame.f_back
    if code.co_code[frame.f_lasti] == _FOR_ITER:
        return Request(askers, [], last.places if last else frozenset(), is_plain_next)
    callers = []
    # The frames of an event loop come and go while a coroutine waits.
    while frame.f_back is not None and not frame.f_code.co_flags & inspect.CO_COROUTINE:
        frame = frame.f_back
        callers.append((id(frame), frame.f_code, frame.f_lasti))
    places = frozenset((code, offset) for _, code, offset in askers + callers)
    return Request(askers, callers, places | last.places if last else places, is_plain_next)


def running_code() -> CodeType:
    """For native code, which must not call `sys._getframe()` itself: as a generator ends, Python 3.13 gives garbage."""
    return sys._getframe(1).f_code


def drop_may_be_break(request: Request) -> bool:
    """Whether the iterator that took this request is dropped by its `for`, or where no handler can have led since."""
    identity, code, offset = request.askers[0]
    frame = sys._getframe(1)
    if _outside_of_loop(code, offset) is not None:
        # A generator is closed when its driver's step has raised.
        return frame.f_lasti not in _after_closing(code, offset)
    return id(frame) == identity and frame.f_code is code and frame.f_lasti not in _after_later_handlers(code, offset)


def has_left(request: Request) -> bool:
    """Whether the step may have been left without its loop being told."""
    running = {(id(frame), id(frame.f_code)): frame.f_lasti for frame in _running_frames()}
    for number, (identity, code, offset) in enumerate(request.askers + request.callers):
        now = running.get((identity, id(code)))
        # A generator or a coroutine that is not running may be waiting within its loop.
        if now is None and (code.co_flags & _RESUMABLE or code.co_name == "__next__"):
            continue
        if number < len(request.askers) and (outside := _outside_of_loop(code, offset)) is not None:
            return now is None or now in outside
        if now != offset:
            asked = frozenset(at for other, at in request.places if other is code)
            after = _after_handlers(code, offset, asked, request.is_plain_next and number == 0)
            if now in after or (now is None and any(at in after for at in _returns(code))):
                return True
    return False


def _is_given_to_next(iterator: object, frame: FrameType) -> bool:
    """Whether the frame's call is `next` of this very iterator. One of a `map` that holds it could still raise."""
    if frame.f_code.co_code[frame.f_lasti] == _FOR_ITER or not (loads := _loads_for_next(frame.f_code, frame.f_lasti)):
        return False
    function, variable, *attributes = loads
    value = _loaded(variable, frame)
    for attribute in attributes:
        value = inspect.getattr_static(value, attribute.argval, None)
    return value is iterator and _loaded(function, frame) is next


def _is_plainly_stored(frame: FrameType) -> bool:
    """Whether no setter of the program's runs between the frame's call and the end of its block."""
    if frame.f_code.co_code[frame.f_lasti] == _FOR_ITER or not (stores := _stores_after(frame.f_code, frame.f_lasti)):
        return True
    for load, name in stores:
        # To look at a function's variables would change what its `locals()` has returned.
        if load.opname in _LOCAL_LOADS and {"locals", "vars"} & set(frame.f_code.co_names):
            continue
        kind = type(_loaded(load, frame))
        if not isinstance(kind.__setattr__, WrapperDescriptorType):
            return False
        setter = inspect.getattr_static(kind, name, None)
        if hasattr(type(setter), "__set__") and not isinstance(setter, MemberDescriptorType | GetSetDescriptorType):
            return False
    return True


def _loaded(load: dis.Instruction, frame: FrameType) -> object:
    if load.opname in _GLOBAL_LOADS:
        scopes = [frame.f_locals] if load.opname == "LOAD_NAME" else []
        scopes += [frame.f_globals, frame.f_builtins]
        return next((scope[load.argval] for scope in scopes if load.argval in scope), None)
    code, variables = frame.f_code, frame.f_locals
    value = variables.get(load.argval)
    # Before Python 3.13 these are copies that the frame keeps, and they would keep arrays and loops alive.
    if isinstance(variables, dict) and code.co_flags & inspect.CO_OPTIMIZED:
        for name in code.co_varnames + code.co_cellvars + code.co_freevars:
            variables.pop(name, None)
    return value


def _running_frames() -> Iterator[FrameType]:
    # One of them is this function's own. If that were still held at its end, the cycle would keep its callers.
    frame: FrameType | None
    for frame in sys._current_frames().values():
        while frame is not None:
            yield frame
            frame = frame.f_back


class _Flow:
    """The ways through some code, as seen from the instruction at an offset."""

    def __init__(self, code: CodeType, offset: int) -> None:
        self.code, bytecode = code, dis.Bytecode(code)
        self.instructions = {one.offset: one for one in bytecode}
        self.ends = dict(zip(self.instructions, [*list(self.instructions)[1:], len(code.co_code)], strict=True))
        self.asker = next(one for one in bytecode if self.ends[one.offset] > offset and one.opname != "EXTENDED_ARG")
        self.handlers = [(entry.start, entry.end, entry.target) for entry in getattr(bytecode, "exception_entries", ())]
        # Python 3.10 names its handlers in jumps.
        self.setups = [(one.offset, one.argval, one.argval) for one in bytecode if one.opname in _SETUPS]

    def handlers_around(self, offset: int) -> list[int]:
        """From the innermost."""
        around = [target for start, end, target in reversed(self.setups) if start <= offset < end]
        # Later versions name only the innermost, whose own code lies within the next.
        while inner := [target for start, end, target in self.handlers if start <= offset < end]:
            around.append(offset := inner[0])
        return around

    def after_asker(self) -> list[dis.Instruction]:
        """The assignments that follow the asker's call, and then one more instruction."""
        at = self.ends[self.asker.offset]
        after = [self.instructions[self.ends[at] if self.asker.opname == "PRECALL" else at]]
        while after[-1].opname in _CANNOT_FAIL + _SETTING_AN_ATTRIBUTE:
            after.append(self.instructions[self.ends[after[-1].offset]])
        return after

    def asker_ends_block(self, handler: int) -> bool:
        """Whether nothing but an assignment follows the asker's call in the handler's block."""
        at = self.after_asker()[-1].offset
        if self.setups:
            return self.instructions[at].opname == "POP_BLOCK"
        return all(end <= at for _, end, target in self.handlers if target == handler)

    def catches_of_other_types(self, names: Container[str]) -> Iterator[int]:
        """Where an exception goes to be swallowed by an `except` of a type, or a `with`, that has none of the names."""
        ordered = list(self.instructions.values())
        loads = [one.offset for one in ordered if one.opname.startswith("LOAD_") and one.opname != "LOAD_CONST"]
        named = {at for at in loads if self.instructions[at].argval in names}
        lines = {at: line for start, end, line in self.code.co_lines() for at in range(start, end, 2)}
        for number, one in enumerate(ordered):
            if one.opname == "WITH_EXCEPT_START" and all(lines[at] != lines[one.offset] for at in named):
                yield one.offset
            elif one.opname in ("CHECK_EXC_MATCH", "JUMP_IF_NOT_EXC_MATCH"):
                types = itertools.takewhile(lambda load: load.opname.startswith(_TYPES), reversed(ordered[:number]))
                if named.isdisjoint(load.offset for load in types):
                    yield self.ends[next(jump.offset for jump in ordered[number:] if "JUMP" in jump.opname)]

    def reach(self, starts: list[int], barred: Container[int]) -> frozenset[int]:
        """The offsets that can follow without passing any that is barred."""
        reached = set()
        while starts:
            if (at := starts.pop()) in reached or at in barred or at not in self.instructions:
                continue
            reached.add(at)
            one = self.instructions[at]
            starts.extend(target for start, end, target in self.handlers if start <= at < end)
            if one.opcode in dis.hasjrel or one.opcode in dis.hasjabs:
                starts.append(one.argval)
            if one.opname not in _NEVER_GO_ON + _ALWAYS_JUMP:
                starts.append(self.ends[at])
        return frozenset(offset for at in reached for offset in range(at, self.ends[at]))


@functools.lru_cache(256)
def _outside_of_loop(code: CodeType, offset: int) -> frozenset[int] | None:
    """The offsets that can be reached without entering the body of the `for` at `offset`, if there is one."""
    flow = _Flow(code, offset)
    if flow.asker.opname != "FOR_ITER":
        return None
    # A generator does its step's work while its driver stands at the `for` itself.
    own = [*range(offset, flow.ends[flow.asker.offset])]
    # Python 3.14 drops an iterator that has run out just after the loop.
    if flow.instructions[end := flow.asker.argval].opname == "END_FOR":
        own += [flow.ends[end]] if flow.instructions[flow.ends[end]].opname == "POP_ITER" else []
    return flow.reach([0], [flow.ends[flow.asker.offset]]).difference(own)


@functools.lru_cache(256)
def _loads_for_next(code: CodeType, offset: int) -> list[dis.Instruction]:
    """The loads of `f`, `a` and `b`, if a block ends at `offset` with a call such as `f(a.b)` or `f(a.b, default)`."""
    flow = _Flow(code, offset)
    handlers, call = flow.handlers_around(offset), flow.asker
    if call.opname not in ("CALL_FUNCTION", "PRECALL", "CALL") or call.arg not in (1, 2):
        return []
    # To look at a function's variables would change what its `locals()` has returned.
    if not (handlers and flow.asker_ends_block(handlers[0])) or {"locals", "vars"} & set(code.co_names):
        return []
    before = [one for at, one in flow.instructions.items() if at < call.offset and one.opname not in _PREPARING_A_CALL]
    if call.arg == 2 and before.pop().opname not in _CONSTANT_LOADS + _LOCAL_LOADS + _GLOBAL_LOADS:
        return []
    attributes: list[dis.Instruction] = []
    while before[-1].opname == "LOAD_ATTR":
        attributes.insert(0, before.pop())
    if before[-1].opname not in _LOCAL_LOADS + _GLOBAL_LOADS or before[-2].opname not in _GLOBAL_LOADS:
        return []
    # A jump into these loads would bring other values.
    if any(one.is_jump_target for at, one in flow.instructions.items() if before[-2].offset < at <= call.offset):
        return []
    return [*before[-2:], *attributes]


@functools.lru_cache(256)
def _stores_after(code: CodeType, offset: int) -> list[tuple[dis.Instruction, str]]:
    """The load of `a` and the name `b`, if a block ends at `offset` with an assignment such as `a.b = f()`."""
    flow = _Flow(code, offset)
    if not ((handlers := flow.handlers_around(offset)) and flow.asker_ends_block(handlers[0])):
        return []
    pairs = itertools.pairwise(flow.after_asker())
    return [(load, store.argval) for load, store in pairs if store.opname == "STORE_ATTR"]


@functools.lru_cache(256)
def _returns(code: CodeType) -> list[int]:
    return [one.offset for one in dis.get_instructions(code) if one.opname in ("RETURN_VALUE", "RETURN_CONST")]


@functools.lru_cache(256)
def _after_handlers(code: CodeType, offset: int, asked: frozenset[int], is_plain_next: bool) -> frozenset[int]:
    """The offsets to which the handlers around `offset` can lead, before any line that has `asked` is run again."""
    flow = _Flow(code, offset)
    lines = {at: line for start, end, line in code.co_lines() for at in range(start, end, 2)}
    # The compiler may have made several copies of a line.
    asking_lines = {lines[at] for at in (offset, *asked)}
    calls = [at for at, one in flow.instructions.items() if "CALL" in one.opname and lines[at] in asking_lines]
    handlers = flow.handlers_around(offset)
    if handlers and is_plain_next and flow.asker_ends_block(handlers[0]):
        return flow.reach(handlers[1:], [*calls, handlers[0]])
    return flow.reach(handlers, calls)


@functools.lru_cache(256)
def _after_closing(code: CodeType, offset: int) -> frozenset[int]:
    """The offsets to which `GeneratorExit` at a `yield` can lead, before the `for` at `offset` asks again."""
    if not code.co_flags & _GENERATORS:
        return frozenset()
    flow = _Flow(code, offset)
    barred = [flow.asker.offset]
    body = flow.reach([flow.ends[flow.asker.offset]], barred)
    yields = [at for at, one in flow.instructions.items() if at in body and one.opname.startswith("YIELD_")]
    barred += flow.catches_of_other_types(("GeneratorExit", "BaseException"))
    handlers = [handler for at in yields for handler in flow.handlers_around(at)]
    return flow.reach([at for at in handlers if flow.instructions[at].opname not in _ENDS_OF_ITERATION], barred)


@functools.lru_cache(256)
def _after_later_handlers(code: CodeType, offset: int) -> frozenset[int]:
    """The offsets to which an exception after the call at `offset` can lead, before that call is made again."""
    flow = _Flow(code, offset)
    call = [flow.asker.offset]
    later = flow.reach([flow.ends[flow.asker.offset]], call)
    blocks = flow.handlers + flow.setups
    return flow.reach([target for start, end, target in blocks if not later.isdisjoint(range(start, end))], call)
