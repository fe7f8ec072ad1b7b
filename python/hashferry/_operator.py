"""Reads the operator that a `pauli` job has written."""

import os
import re
import warnings
from pathlib import Path

import numpy as np
from numpy.lib import format as npy
from numpy.typing import NDArray

from hashferry._native import InputError

STAMP = re.compile(rb"# operator ([0-9a-f]{16})\n")


def operator_parts(folder: str | os.PathLike[str], name: str | None = None) -> list[NDArray[np.void]]:
    """Each rank's terms, mapped from its file, so that none is read until it is used. A part may be empty.

    The parts are all of one answer, or this raises `InputError`. Give the `name` that the answer had as its `operator`
    to be sure that no later answer, or other job, has replaced it.

    A row has a `coefficient`, and the bytes of its `pauli` or `majorana` string. `np.unpackbits(part["pauli"], axis=1,
    bitorder="little")` gives each qubit's X bit and Z bit in turn, and the same for `majorana` gives a bit for each.
    """
    matches = (re.fullmatch(r"terms-\d+-of-(\d+)\.npy", path.name) for path in Path(folder).iterdir())
    sizes = {int(match[1]) for match in matches if match}
    if len(sizes) != 1:
        found = f"the operators of runs on {sorted(sizes)} processes" if sizes else "no operator"
        raise InputError(f"{folder} holds {found}")
    (size,) = sizes
    files = [read(Path(folder, f"terms-{rank}-of-{size}.npy")) for rank in range(size)]
    first = files[0][1]
    for rank, (_, own) in enumerate(files):
        if own != first:
            raise InputError(
                f"{folder} mixes the files of different answers: those of ranks 0 and {rank} do not belong together. "
                "Take each from the host that ran its rank last, or run the job again"
            )
    if name is not None and first != name:
        raise InputError(f"{folder} holds the operator {first}, not {name}: a later answer or another job wrote it")
    if first is None:
        warnings.warn(f"an earlier version of hashferry wrote {folder}, so it may mix several answers", stacklevel=2)
    return [rows for rows, _ in files]


def read(path: Path) -> tuple[NDArray[np.void], str | None]:
    """The rows, and the operator's name. Both are of one file, even if that is being replaced."""
    try:
        with path.open("rb") as file:
            npy.read_magic(file)
            (count,), _, dtype = npy.read_array_header_1_0(file)
            start = file.tell()
            stamp = STAMP.search(os.pread(file.fileno(), start, 0))
            if os.fstat(file.fileno()).st_size != start + count * dtype.itemsize:
                raise ValueError("it has the wrong length")
            rows = np.memmap(file, dtype, "r", start, (count,)) if count else np.empty(0, dtype)
    except FileNotFoundError:
        raise InputError(
            f"{path.parent} lacks {path.name}; without shared storage, each host has only its own ranks' files"
        ) from None
    except ValueError as error:
        raise InputError(f"{path} is damaged: {error}") from None
    return rows, stamp[1].decode() if stamp else None
