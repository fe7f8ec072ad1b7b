"""Lists the modules that a rank loads, so that its agent can refuse to resume with changed ones.

The list is a file with no path, which the agent finds among the rank's descriptors. Each entry is a name that does not
depend on the host, a path, and a stamp, each ended by a zero byte. The stamp has the file's size, times and perhaps
digest as it is loaded. If nothing saw it being loaded, they are those of a later time, and a question mark follows.
"""

import contextlib
import errno
import functools
import gc
import os
import re
import stat
import sys
import tempfile
from types import ModuleType

from hashferry._native import digest

_LIST_NAME = "hashferry-modules"
# Every rank hashes the files that it loads up to this size, but for those of installed packages.
_MOST_HASHED_BYTES = 1 << 20
# It is there in a rank, unless the package was found without `site`.
_EARLY = sys.modules.get("_hashferry_early")


def _absolute(path: str) -> str:
    """Like `abspath`, but `..` after a link leads where the kernel takes it. Links are kept otherwise."""
    head, parent, tail = os.path.join(path, "").rpartition("/../")
    if parent and (real := os.path.realpath(head + parent)) != os.path.realpath(os.path.abspath(head + parent)):
        return os.path.normpath(os.path.join(real, f"./{tail}"))
    return os.path.abspath(path)


_OWN_FOLDER = os.path.dirname(_absolute(__file__)) + os.sep


def _open_list() -> int:
    with contextlib.suppress(AttributeError, OSError):
        return os.memfd_create(_LIST_NAME)
    descriptor, path = tempfile.mkstemp(prefix=_LIST_NAME)
    os.unlink(path)
    return descriptor


def _mode(path: str) -> int:
    """0 if nothing is there. What cannot be looked at passes for a file, so that the agent looks at it."""
    for _ in range(3):
        try:
            return os.stat(path).st_mode
        except OSError as error:
            if error.errno in (errno.ENOENT, errno.ENOTDIR):
                return 0
    return stat.S_IFREG


def _entry(file: str, standard_library: str, paths: dict[str, str], is_loaded: bool) -> bytes:
    """Nothing for a file of Python or of hashferry, which may be upgraded under a job."""
    path = _absolute(file)
    # A module in a zip file is known by that.
    while file.endswith(".py") and not _mode(path) and os.path.dirname(path) != path:
        path = os.path.dirname(path)
    is_standard = path.startswith(standard_library) and "-packages" + os.sep not in path
    is_own = path.startswith(_OWN_FOLDER) or path == getattr(_EARLY, "__file__", None)
    if is_standard or is_own or not stat.S_ISREG(_mode(path)):
        return b""
    folders = [os.path.join(_absolute(folder), "") for folder in sys.path if isinstance(folder, str)]
    start = max((len(folder) for folder in folders if path.startswith(folder)), default=0)
    # Two folders of the search path may each have given a module of one name.
    # The name stays when a module becomes a package or an extension.
    name = re.sub(r"(/__init__)?\.[^/]*$", "", path[start:])
    # Another kind of file, as `runpy.run_path` may run, must leave that name to the module.
    if not file.endswith((".py", ".pyc", ".so")):
        name += os.path.splitext(file)[1]
    name = name if paths.setdefault(name, path) == path else path
    return _stamped(name, path, is_loaded)


@functools.cache
def _maps() -> bytes:
    with contextlib.suppress(OSError), open("/proc/self/maps", "rb") as file:
        return file.read()
    return b""


def _is_mapped(path: str) -> bool:
    """Whether an extension is still the file that was loaded. The kernel marks one that has been replaced."""
    return not path.endswith(".py") and os.fsencode(f" {os.path.realpath(path)}\n") in _maps()


def _stamped(name: str, path: str, is_loaded: bool = False) -> bytes:
    try:
        stamp = _stamp(path, is_loaded)
    except OSError:
        # The agent looks for itself, and stops the job if that fails too.
        stamp = ""
    return os.fsencode(f"{name}\0{path}\0{stamp}\0")


def _stamp(path: str, is_loaded: bool) -> str:
    noted = is_loaded and _EARLY and _EARLY.as_imported(path)
    stamp, is_as_loaded = noted or (os.stat(path), True)
    doubt = " ?" if is_loaded and not noted and not _is_mapped(path) else ""
    numbers = [stamp.st_size, stamp.st_mtime_ns, stamp.st_ctime_ns]
    if (
        is_as_loaded
        and stamp.st_size <= _MOST_HASHED_BYTES
        and "-packages" + os.sep not in path
        and os.path.isfile(path)
    ):
        with open(path, "rb") as file:
            numbers.append(digest([file.read()]))
    return " ".join(map(str, numbers)) + doubt


@functools.cache
def list_from_now_on() -> None:
    """Lists those that are loaded already, and each one that follows."""
    descriptor, standard_library = _open_list(), os.path.dirname(os.__file__) + os.sep
    opened = os.fstat(descriptor)
    files: set[str] = set()
    paths: dict[str, str] = {}

    def write(file: str, place: str, is_library: bool, is_loaded: bool) -> None:
        files.add(place)
        try:
            # The program may have closed the descriptor, and got its number again.
            if os.path.samestat(os.fstat(descriptor), opened):
                if is_library:
                    os.write(descriptor, _stamped("", os.path.realpath(file)))
                else:
                    os.write(descriptor, _entry(file, standard_library, paths, is_loaded))
        except BaseException:
            # A signal handler may have ended the import, which the program can try again.
            files.discard(place)
            raise

    def add(file: object, is_library: bool = False, is_loaded: bool = False) -> None:
        if not isinstance(file, str) or file in files:
            return
        try:
            # A relative name means another file in each folder.
            place = file if file.startswith((os.sep, "<")) else os.path.join(os.getcwd(), file)
            if place not in files:
                write(file, place, is_library, is_loaded)
        except (OSError, ValueError) as error:
            # One with no number is not the system's. A signal handler may have raised it.
            if isinstance(error, OSError) and error.errno is None:
                raise

    def hear(event: str, arguments: tuple[object, ...]) -> None:
        if event == "exec":
            add(getattr(arguments[0], "co_filename", None))
        elif event == "import":
            # It has a file only for an extension.
            add(arguments[1])
        elif event == "ctypes.dlopen" and isinstance(arguments[0], str | bytes | os.PathLike):
            # It may be closed before the agent sees it mapped. A bare name is for the loader to find.
            file = os.fsdecode(arguments[0])
            if os.sep in file:
                add(file, is_library=True)

    # A module that is loaded by its path need not be in `sys.modules`.
    others = [] if _EARLY else [one for one in gc.get_objects() if type(one) is ModuleType]
    for module in [*sys.modules.values(), *others]:
        # Asking a lazy module for its file would load it.
        with contextlib.suppress(AttributeError):
            add(object.__getattribute__(module, "__dict__").get("__file__"), is_loaded=True)
    for file in list(_EARLY.loaded_files) if _EARLY else []:
        add(file, is_loaded=True)
    sys.addaudithook(hear)
    if _EARLY:
        _EARLY.stop()


# A rank that `hashferry run` or MPI has started. Any other begins when it joins.
if not os.environ.keys().isdisjoint(["HASHFERRY_AGENT", "OMPI_COMM_WORLD_RANK", "PMI_RANK", "PMIX_RANK"]):
    list_from_now_on()
