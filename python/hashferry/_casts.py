"""Giving a solver's values another dtype. numpy alone would drop fractions, high bits, imaginary parts and masks."""

from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from hashferry._strings import ROUNDING


def check_has_no_mask(name: str, values: Any) -> None:
    if hasattr(values, "mask") and isinstance(values, np.ma.MaskedArray) and any(np.ma.getmask(values).tobytes()):
        raise ValueError(f"{name} has masked elements, whose mask would be lost; pass its `.filled(...)`")


def cast(name: str, values: Any, dtype: DTypeLike | None, wraps: bool = False) -> NDArray[Any]:
    """Floats may be rounded. With `wraps`, an integer may wrap into a narrower type."""
    check_has_no_mask(name, values)
    # Only the dtype tells a structure's tuple from a row.
    if dtype is None or (np.dtype(dtype).base.names and not hasattr(values, "dtype")):
        return np.asarray(values, dtype)
    given = np.asarray(values)
    wanted: np.dtype[Any] = np.dtype(dtype)
    for old, new in zip(given.dtype.names or (), wanted.names or (), strict=False):
        cast(name, given[old], wanted[new].base)
    if given.dtype.kind == "c" and wanted.base.kind != "c":
        if not np.all(np.abs(given.imag) <= ROUNDING * np.fmax(1.0, np.abs(given.real))):
            raise ValueError(f"{name} must be real, since {wanted} holds no imaginary part")
        values = given = given.real
    is_exact = wanted.kind in "biuSU" and not (wraps and given.dtype.kind in "biu")
    if not is_exact or np.can_cast(given.dtype, wanted):
        return np.asarray(values, wanted)
    with np.errstate(invalid="ignore"):
        result = np.asarray(values, wanted)
    exact = given.astype(wanted.kind) if wanted.kind in "SU" else given
    if np.any(changed := result != exact):
        raise ValueError(f"{name} holds {given[changed][0]}, which {wanted} cannot; use another dtype, or `astype`")
    return result


def real(number: Any) -> Any:
    return cast("a number", number, float) if isinstance(number, complex | np.generic | np.ndarray) else number
