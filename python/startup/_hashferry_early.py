"""Notes what a rank's modules hold as they are imported, until `hashferry` is imported and lists them.

`hashferry.pth` loads this as a rank's interpreter starts. It stands outside the package, so that it brings in no NumPy.
"""

from __future__ import annotations

import os
import sys
from importlib.machinery import PathFinder, SourceFileLoader
from stat import S_ISREG

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Sequence
    from types import CodeType, ModuleType

_MOST_HASHED_BYTES = 1 << 20
_STANDARD_LIBRARY = os.path.dirname(os.__file__) + os.sep
# A program may put mocks in their places, which Python's own import does not notice.
_open, _stat = open, os.stat
_seen: dict[str, tuple[os.stat_result, int | None]] = {}
# A module that is loaded by its path need not be in `sys.modules`.
loaded_files: list[str] = []


def _absolute(path: str | os.PathLike[str]) -> str:
    """The same as in `hashferry._modules`, which asks for files by these paths."""
    head, parent, tail = os.path.join(path, "").rpartition("/../")
    if parent and (real := os.path.realpath(head + parent)) != os.path.realpath(os.path.abspath(head + parent)):
        return os.path.normpath(os.path.join(real, f"./{tail}"))
    return os.path.abspath(path)


def _look(path: str) -> tuple[os.stat_result, int | None]:
    stamp = _stat(path)
    if stamp.st_size > _MOST_HASHED_BYTES or "-packages" + os.sep in path or path.startswith(_STANDARD_LIBRARY):
        return stamp, None
    with _open(path, "rb") as file:
        return stamp, hash(file.read())


def _is_failed_look(error: Exception) -> bool:
    """Any other may come from the program's signal handler, as a `TimeoutError` with no number does."""
    if isinstance(error, OSError):
        return error.errno is not None
    return isinstance(error, (ImportError, LookupError, AttributeError, TypeError, ValueError))


def _note(path: str) -> None:
    try:
        file = _absolute(path)
        if S_ISREG(_stat(file).st_mode):
            _seen[file] = _look(file)
    except Exception as error:
        if not _is_failed_look(error):
            raise


def _get_code(self: SourceFileLoader, fullname: str) -> CodeType | None:
    """Stands in for the method that the class inherits. No finder is asked for a module that is loaded by its path."""
    if isinstance(path := getattr(self, "path", None), str | os.PathLike):
        # The program may change its folder before these are listed. If that is gone, nothing is loaded from it.
        try:
            file = _absolute(path)
        except OSError as error:
            if not _is_failed_look(error):
                raise
        else:
            _note(file)
            loaded_files.append(file)
    return super(SourceFileLoader, self).get_code(fullname)


class _Watcher:
    """A finder that finds nothing, so every import goes as it would without it."""

    def find_spec(self, name: str, path: Sequence[str] | None = None, target: ModuleType | None = None) -> None:
        # Other finders may do anything when they are asked, but not those that `pip install -e` writes.
        editables = [
            finder for finder in sys.meta_path if str(getattr(finder, "__module__", "")).startswith("__editable__")
        ]
        try:
            specs = (finder.find_spec(name, path) for finder in editables)
            spec = PathFinder.find_spec(name, path) or next(filter(None, specs), None)
            if spec and spec.has_location:
                # A module in a zip file is known by that.
                _note(getattr(spec.loader, "archive", None) or str(spec.origin))
        except Exception as error:
            if not _is_failed_look(error):
                raise


def stop() -> None:
    sys.meta_path[:] = [finder for finder in sys.meta_path if not isinstance(finder, _Watcher)]
    if vars(SourceFileLoader).get("get_code") is _get_code:
        del SourceFileLoader.get_code


def as_imported(path: str) -> tuple[os.stat_result, bool] | None:
    """A file's stamp when it was imported, and whether it is known to have the same bytes now."""
    if path not in _seen:
        return None
    stamp, content = _seen[path]
    return stamp, content is not None and content == _look(path)[1]


def _note_loaded() -> None:
    """The script is read next, and other `.pth` files have just loaded their modules.

    No module may be kept. Python would tear it down in another order, and leave the program's open files unfinished.
    """
    modules = [module for module in sys.modules.values() if type(module) is type(sys)]
    for path in [*sys.argv[:1], *(vars(module).get("__file__") for module in modules)]:
        if isinstance(path, str):
            _note(path)


_note_loaded()
if "get_code" not in vars(SourceFileLoader):
    SourceFileLoader.get_code = _get_code  # type: ignore[method-assign, assignment]
if PathFinder in sys.meta_path:
    sys.meta_path.insert(sys.meta_path.index(PathFinder), _Watcher())
