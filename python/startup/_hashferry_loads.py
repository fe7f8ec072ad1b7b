"""Notes the files that this interpreter runs and the imports that fail, which `sys.modules` does not show.

`hashferry.pth` loads this as a rank or a rank's child starts. It only listens, and replaces nothing of Python's. It
lies outside the package, so that it brings in no NumPy, and it keeps no module or frame alive.
"""

import os
import sys
from posix import close, dup2, getcwd, getpid, pread, readlink, stat, stat_result, write
from posix import open as open_descriptor

# A program may put mocks in their places.
from posixpath import normpath

# `typing` is slow to import.
TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import TypeVar

    _Result = TypeVar("_Result")

# Holds the path of a rank's memory file, to which its children add what they load.
_VARIABLE = "HASHFERRY_LOADS"
# A rank has that file under this number too, where its agent and a child with other variables find it.
_DESCRIPTOR = 213
_STANDARD_LIBRARY = os.path.dirname(os.__file__) + "/"
# A disk may keep only whole seconds, so a source up to this size is known by its bytes too.
_COMPARED_BYTES = 1 << 20
_MOST_OPENED = 64
_MOST_MADE = 256
_PRIME = (1 << 120) - 119

# Each load is whether it is of a library, the path, and the file's stamp at the time.
_loads: list[tuple[bool, str, str]] = []
_seen: set[str] = set()
# The latest files of the user's that were opened to be read, as they were then.
_opened: dict[str, stat_result] = {}
# The latest that this process has written from their start. They are its data, though it may run them.
# Each has its digest if it has been run since it was last written.
_made: "dict[str, int | None]" = {}
# Those whose digests stand in the log, and other files that it names as written.
_logged_runs: set[str] = set()
_amended: set[str] = set()
# The process that has made the memory file, its descriptor, and how much of it has been read.
_owner, _children_log, _read_bytes = 0, -1, 0
_has_joined = False
failed_imports: list[str] = []


def _unless_refused(call: "Callable[[str], _Result]", path: str) -> "_Result | None":
    try:
        return call(path)
    except OSError as error:
        # One with no number comes from the program's own signal handler.
        if error.errno is None:
            raise
        return None


def _read(path: str) -> bytes:
    descriptor = open_descriptor(path, os.O_RDONLY)
    try:
        return pread(descriptor, stat(descriptor).st_size, 0)
    finally:
        close(descriptor)


def _stamp(path: str) -> str:
    """Empty if there is no such file."""
    if not (file := _unless_refused(stat, path)):
        return ""
    stamp = f"{file.st_ino} {file.st_size} {file.st_mtime_ns}"
    if file.st_mtime_ns % 10**9 or not 0 < file.st_size <= _COMPARED_BYTES or "-packages/" in path:
        return stamp
    # The hash of a number, unlike that of bytes, is the same under every seed.
    return f"{stamp} {hash(int.from_bytes(_unless_refused(_read, path) or b'', 'little'))}"


def _is_log(path: str) -> bool:
    return readlink(path).startswith(f"/memfd:{_VARIABLE}")


def _absolute(path: str) -> str:
    return path if path.startswith("/") else _unless_refused(lambda end: f"{getcwd()}/{end}", path) or path


def _log(kind: str, stamp: object, path: str) -> None:
    def append(log: str) -> None:
        if _is_log(log):
            descriptor = open_descriptor(log, os.O_WRONLY | os.O_APPEND)
            write(descriptor, os.fsencode(f"{kind}\n{stamp}\n{path}\0"))
            close(descriptor)

    _unless_refused(append, os.environ.get(_VARIABLE, ""))


def _note(path: str, is_library: bool = False) -> None:
    if path.startswith("<") or "\0" in path or (path.startswith(_STANDARD_LIBRARY) and "-packages/" not in path):
        return
    path = _absolute(path)
    if _is_made(path) and not is_library:
        if (text := _unless_refused(_read, path)) is not None:
            _note_run(normpath(path), text)
            # It may be a copy of the user's code.
            _note_text(text)
    elif path not in _seen and (stamp := _stamp(path)):
        _seen.add(path)
        _loads.append((is_library, path, stamp))
        # The agent must hear of a rank's own run even if the file is gone by the next report.
        if _owner != getpid() or (_has_joined and "-packages/" not in path):
            _log("library" if is_library else "script", stamp, path)


def _hear(event: str, arguments: tuple[object, ...]) -> None:
    if event not in {"exec", "open", "compile", "import", "ctypes.dlopen", "os.rename"} or not callable(_note):
        return
    first = arguments[0]
    if event == "exec":
        _note(getattr(first, "co_filename", "<"))
    elif event == "open":
        if isinstance(first, str | os.PathLike) and isinstance(flags := arguments[2], int):
            _note_opening(os.fsdecode(first), arguments[1], flags)
    elif event == "os.rename":
        if isinstance(first, str) and isinstance(arguments[1], str) and _is_made(_absolute(first)):
            _note_making(_absolute(arguments[1]))
    elif event == "compile":
        # This may be `exec(open(path).read())`, whose code does not know its file.
        if arguments[1] == "<string>" and isinstance(first, bytes):
            _note_text(first)
    elif event == "import":
        # Only an extension module has its path here.
        if isinstance(arguments[1], str):
            _note(arguments[1])
    elif isinstance(first, str | bytes | os.PathLike) and "/" in os.fsdecode(first):
        _note(os.fsdecode(first), is_library=True)


def _note_opening(path: str, mode: object, flags: int) -> None:
    if path.startswith(_STANDARD_LIBRARY) or "-packages/" in path or ".pyc" in path or "\0" in path:
        return
    if mode == "r":
        if file := _unless_refused(stat, path):
            _opened[_absolute(path)] = file
            for old in list(_opened)[:-_MOST_OPENED]:
                _opened.pop(old, None)
    elif flags & (os.O_WRONLY | os.O_RDWR):
        _opened.pop(path := _absolute(path), None)
        if flags & os.O_TRUNC or _is_made(path) or (flags & os.O_CREAT and not _unless_refused(stat, path)):
            _note_making(path)
        elif path not in _amended and len(_amended) < _MOST_MADE:
            _amended.add(path)
            _log("amended", "", path)


def _is_made(path: str) -> bool:
    return normpath(path) in _made


def _note_making(path: str) -> None:
    path = normpath(path)
    if path in _logged_runs or (path not in _made and len(_made) < _MOST_MADE):
        _logged_runs.discard(path)
        _log("made", "", path)
    _made[path] = None
    for old in list(_made)[:-_MOST_MADE]:
        _made.pop(old, None)


def _digest(text: bytes) -> int:
    return int.from_bytes(b"\1" + text, "big") % _PRIME


def _note_run(path: str, text: bytes) -> None:
    if _made.get(path) not in (None, digest := _digest(text)):
        _log("differs", "", path)
    _made[path] = digest
    if _owner != getpid():
        _log_runs()


def _log_runs() -> None:
    """A rank does so only as it reports, or a script that each step writes would swell the log."""
    for path, digest in list(_made.items()):
        if digest is not None and path not in _logged_runs and len(_logged_runs) < _MOST_MADE:
            _logged_runs.add(path)
            _log("ran", digest, path)


def _is_literal(text: bytes) -> bool:
    try:
        code = compile(text.lstrip(b" \t"), "<literal>", "eval")
    except (SyntaxError, ValueError):
        return False
    return not code.co_names and not any(isinstance(constant, type(code)) for constant in code.co_consts)


def _note_text(text: bytes) -> None:
    """Notes each of those that holds just this, with either kind of line end. A literal is only data."""
    for form in {text, text.replace(b"\n", b"\r\n")} if text else ():
        for path in [path for path, file in list(_opened.items()) if file.st_size == len(form)]:
            if _unless_refused(_read, path) != form or _is_literal(text):
                continue
            if _is_made(path):
                _note_run(normpath(path), form)
            else:
                _note(path)


class _LastFinder:
    """Python asks it only for what no other finder has."""

    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        if not isinstance(sys.meta_path[-1], _LastFinder):
            sys.meta_path.append(_LastFinder())
        elif sys.meta_path[-1] is self and name not in failed_imports:
            failed_imports.append(name)


def hear_children(is_rank: bool) -> None:
    """A process that may itself be a rank's child leaves them to that rank."""
    global _owner, _children_log, _read_bytes
    if _owner != getpid() and (is_rank or _VARIABLE not in os.environ) and hasattr(os, "memfd_create"):
        _owner, _children_log, _read_bytes = getpid(), os.memfd_create(_VARIABLE), 0
        os.environ[_VARIABLE] = f"/proc/{_owner}/fd/{_children_log}"
        known = f"/proc/{_owner}/fd/{_DESCRIPTOR}"
        if _unless_refused(_is_log, known) is not False:
            _unless_refused(lambda _: dup2(_children_log, _DESCRIPTOR, inheritable=False), known)


def note_edits() -> None:
    """Call at the join, from which on the agent watches the rank's files."""
    global _has_joined
    _has_joined = True
    for path, old in list(_opened.items()):
        if (new := _unless_refused(stat, path)) and (new.st_ino, new.st_mtime_ns) != (old.st_ino, old.st_mtime_ns):
            _log("edited", old.st_ctime_ns, path)


def loads_from(start: int) -> list[tuple[bool, str, bool]]:
    """With whether each file is still as it was loaded, in place of its stamp."""
    global _read_bytes
    if _owner == getpid():
        for record in pread(_children_log, stat(_children_log).st_size - _read_bytes, _read_bytes).split(b"\0")[:-1]:
            _read_bytes += len(record) + 1
            kind, stamp, path = os.fsdecode(record).split("\n", 2)
            if kind in {"library", "script"} and path not in _seen and not _is_made(path):
                _seen.add(path)
                _loads.append((kind == "library", path, stamp))
            elif kind == "script" and _is_made(path):
                text = _unless_refused(_read, path)
                # The rank may have written it again since the child ran it.
                if text is not None and _stamp(path) == stamp:
                    _note_run(normpath(path), text)
        _log_runs()
    # The rank looks at each file too, and knows a failed look from a file that has gone.
    return [(is_library, path, _stamp(path) in (stamp, "")) for is_library, path, stamp in _loads[start:]]


sys.addaudithook(_hear)
sys.meta_path.append(_LastFinder())
if "HASHFERRY_AGENT" in os.environ:
    hear_children(is_rank=False)
for _known in [f"/proc/{pid}/fd/{_DESCRIPTOR}" for pid in (os.getppid(), os.getpgrp())]:
    if _unless_refused(_is_log, _known):
        os.environ.setdefault(_VARIABLE, _known)
