"""Notes what a rank's modules hold as they are imported, until `hashferry` is imported and lists them.

`hashferry.pth` loads this as a rank's interpreter starts. It stands outside the package, so that it brings in no NumPy.
"""

from __future__ import annotations

import os
import sys

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Sequence
    from importlib.machinery import ModuleSpec
    from types import ModuleType

_MOST_HASHED_BYTES = 1 << 20
_STANDARD_LIBRARY = os.path.dirname(os.__file__) + os.sep
_seen: dict[str, tuple[os.stat_result, int | None]] = {}


def _look(path: str) -> tuple[os.stat_result, int | None]:
    stamp = os.stat(path)
    if stamp.st_size > _MOST_HASHED_BYTES or "-packages" + os.sep in path or path.startswith(_STANDARD_LIBRARY):
        return stamp, None
    with open(path, "rb") as file:
        return stamp, hash(file.read())


class _Finder:
    """Finds whatever the finders behind it do."""

    def find_spec(self, name: str, path: Sequence[str] | None, target: ModuleType | None = None) -> ModuleSpec | None:
        for finder in sys.meta_path[sys.meta_path.index(self) + 1 :] if self in sys.meta_path else []:
            if not hasattr(finder, "find_spec"):
                break
            if spec := finder.find_spec(name, path, target):
                # A module in a zip file is known by that.
                file = getattr(spec.loader, "archive", spec.origin)
                try:
                    if spec.has_location and isinstance(file, str):
                        _seen[os.path.abspath(file)] = _look(os.path.abspath(file))
                except (OSError, ValueError):
                    pass
                return spec
        return None


def stop() -> None:
    sys.meta_path[:] = [finder for finder in sys.meta_path if not isinstance(finder, _Finder)]


def as_imported(path: str) -> tuple[os.stat_result, bool] | None:
    """A file's stamp when it was imported, and whether it is known to have the same bytes now."""
    if path not in _seen:
        return None
    stamp, content = _seen[path]
    return stamp, content is not None and content == _look(path)[1]


sys.meta_path.insert(0, _Finder())
