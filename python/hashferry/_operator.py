"""Reads the operator that a `pauli` job has written."""

import os
import re
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from hashferry._native import InputError


def operator_parts(folder: str | os.PathLike[str]) -> list[NDArray[np.void]]:
    """Each rank's terms, mapped from its file, so that none is read until it is used.

    A row has a `coefficient`, and the bytes of its `pauli` or `majorana` string. `np.unpackbits(part["pauli"], axis=1,
    bitorder="little")` gives each qubit's X bit and Z bit in turn, and the same for `majorana` gives a bit for each.
    """
    names = {path.name for path in Path(folder).iterdir()}
    sizes = {int(match[1]) for name in names if (match := re.fullmatch(r"terms-\d+-of-(\d+)\.npy", name))}
    if len(sizes) != 1:
        found = f"the operators of runs on {sorted(sizes)} processes" if sizes else "no operator"
        raise InputError(f"{folder} holds {found}")
    (size,) = sizes
    wanted = [f"terms-{rank}-of-{size}.npy" for rank in range(size)]
    for name in wanted:
        if name not in names:
            raise InputError(f"{folder} lacks {name}; without shared storage, each host has only its own ranks' files")
    return [np.load(Path(folder, name), mmap_mode="r") for name in wanted]
