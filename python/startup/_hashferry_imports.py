"""Tells a rank's tracer of each import that fails. Python finds that from its cache of folders, with no system call.

`hashferry.pth` loads this as a rank starts. It lies outside the package, so that it brings in no NumPy.
"""

import sys

# A program may put a mock in the place of `os.access`.
from posix import F_OK, access


class _LastFinder:
    """Python asks it only for what no other finder has."""

    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        if not isinstance(sys.meta_path[-1], _LastFinder):
            sys.meta_path.append(_LastFinder())
        elif sys.meta_path[-1] is self and all(part.isidentifier() for part in name.split(".")):
            access(f"/dev/null/hashferry/misses/{name}", F_OK)


sys.meta_path.append(_LastFinder())
