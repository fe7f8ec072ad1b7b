"""Tells a rank's tracer what no system call shows: which imports fail, which files are run, and what a listing is for.

`hashferry.pth` loads this as a rank or its child starts. It lies outside the package, so that it brings in no NumPy.
"""

import os
import sys

# A program may put mocks in their places.
from os import fsdecode
from posix import F_OK, access
from posixpath import join, normpath, split

# `typing` is slow to import.
TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

_STANDARD_LIBRARY = split(os.__file__)[0] + "/"
# The tracer has the same one.
_PRIME = (1 << 56) - 5
# These list the folders of the search path, and pass over all but modules and their metadata.
_SEEKERS = {
    "_frozen_importlib_external",
    "importlib._bootstrap_external",
    "importlib.metadata",
    "importlib_metadata",
    "pkg_resources",
    "site",
}
_last_opened: object = None
# Those of the calls of `glob` that have yet to list this folder.
_patterns: dict[str, set[str]] = {}
# The folder below which the last such call searches, and the pattern that tells the agent of a folder on its way.
_searched: str | None = None
_PASSED = "**"


def _tell(kind: str, text: str) -> None:
    try:  # noqa: SIM105 (`contextlib` is slow to import)
        access(f"/dev/null/hashferry/{kind}/{text}", F_OK)
    except ValueError:
        pass


def _tell_of_file(kind: str, path: str) -> None:
    _tell(kind, path if path.startswith("/") else f"proc/self/cwd/{path}")


def _as_text(path: object) -> str | None:
    return fsdecode(path) if isinstance(path, str | bytes | os.PathLike) else None


def _hear_run(file: object) -> None:
    if (path := _as_text(file)) and not path.startswith(("<", _STANDARD_LIBRARY)) and "-packages/" not in path:
        _tell_of_file("runs", path)


def _hear_open(file: object, *_: object) -> None:
    global _last_opened
    _last_opened = file if isinstance(file, str) else None


def _hear_compile(source: object, name: object) -> None:
    """The code of `exec(open(path).read())` does not know its file. `ast.literal_eval` has no name, and runs none."""
    if isinstance(source, bytes) and name != "<unknown>" and "-packages/" not in str(name):
        text = source.replace(b"\r", b"\n").replace(b"\n", b"")
        _tell("compiles", f"{len(source)}/{int.from_bytes(text, 'big') % _PRIME}")


def _hear_glob(whole: object) -> None:
    """Only the first folder that it lists is known here. `**` may stand for no folder at all."""
    global _searched
    steps, _searched = (_as_text(whole) or "").split("/"), None
    for place, step in enumerate(steps):
        if set(step) & set("*?["):
            pattern = next((later for later in steps[place:] if later != "**"), "") or "*"
            folder = normpath("".join(f"{earlier}/" for earlier in steps[:place]))
            patterns = {pattern, step.replace("**", "*")}
            # Any folder may come there, but only one that holds what the rest seeks is an input.
            if step in ("*", "**") and "".join(steps[place:]).strip("*"):
                patterns, _searched = {_PASSED if one == "*" else one for one in patterns}, folder
                patterns.add("/".join(steps[place:]))
            _patterns.setdefault(folder, set()).update(patterns)
            return


def _hear_glob_from(whole: object, _: object, root: object, descriptor: object) -> None:
    """A listing below a descriptor finds no pattern, and so holds all its names."""
    _hear_glob(join(_as_text(root) or "", _as_text(whole) or "") if descriptor is None else "")


def _hear_listing(folder: object) -> None:
    caller = sys._getframe(1).f_back
    module = str(caller and caller.f_globals.get("__name__"))
    path = f"/proc/self/fd/{folder}" if isinstance(folder, int) else _as_text(folder) or "."
    if module in _SEEKERS:
        return _tell_of_file("seeks", path)
    patterns = {_PASSED if module == "pkgutil" else "*"}
    if caller and module.startswith(("glob", "pathlib")) and caller.f_code.co_name != "iterdir":
        below = normpath(path)
        is_passed = _searched and (below.startswith(f"{_searched}/") or (_searched == "." and below[0] != "/"))
        patterns = _patterns.pop(below, {_PASSED if is_passed else "*"})
    # The tracer takes the folder of the last one for that which is about to be listed.
    for pattern in sorted(patterns, key=lambda pattern: "/" not in pattern):
        _tell_of_file("lists", f"{path}/{pattern}")


def _hear(event: str, arguments: tuple[object, ...]) -> None:
    # At the interpreter's end, this module may have been emptied.
    if _HEARERS and event in _HEARERS:
        _HEARERS[event](*arguments)


_HEARERS: "dict[str, Callable[..., None]]" = {
    "exec": lambda code: _hear_run(getattr(code, "co_filename", None)),
    "compile": _hear_compile,
    # Bytecode has the name of its source, and not that of the file from which it has come.
    "cpython.run_file": _hear_run,
    "open": _hear_open,
    "marshal.load": lambda: _hear_run(_last_opened),
    "glob.glob/2": _hear_glob_from,
    "pathlib.Path.glob": lambda folder, pattern: _hear_glob(f"{folder}/{pattern}"),
    "pathlib.Path.rglob": lambda folder, pattern: _hear_glob(f"{folder}/**/{pattern}"),
    "os.listdir": _hear_listing,
    "os.scandir": _hear_listing,
}


class _LastFinder:
    """Python asks it only for what no other finder has. It finds that from its cache of folders, with no call."""

    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        if not isinstance(sys.meta_path[-1], _LastFinder):
            sys.meta_path.append(_LastFinder())
        elif sys.meta_path[-1] is self and all(part.isidentifier() for part in name.split(".")):
            _tell("misses", name)


sys.addaudithook(_hear)
sys.meta_path.append(_LastFinder())
