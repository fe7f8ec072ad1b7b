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
    if dtype is None:
        return array_of(values)
    wanted: np.dtype[Any] = np.dtype(dtype)
    if wanted.shape:
        return np.asarray(cast(name, values, wanted.base), wanted)
    if wanted.names:
        # Only a dtype tells a structure's tuple from a row.
        given = np.asarray(values, None if hasattr(values, "dtype") else _of_objects(wanted))
        fields = [given[old] for old in given.dtype.names or ()] or [given] * len(wanted.names)
        for field, new in zip(fields, wanted.names, strict=False):
            cast(name, field.tolist() if field.dtype.kind == "O" else field, wanted[new].base)
        return np.asarray(values, wanted)
    given = np.asarray(values)
    if given.dtype.kind == "c" and wanted.kind != "c":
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


def _of_objects(dtype: np.dtype[Any]) -> np.dtype[Any]:
    fields = [(name, _of_objects(dtype[name].base), dtype[name].shape) for name in dtype.names or ()]
    return np.dtype(fields) if fields else np.dtype(object)


def array_of(values: Any) -> NDArray[Any]:
    """numpy would make floats of integers that lie on both sides of 2**63."""
    array = np.asarray(values)
    if hasattr(values, "dtype") or array.dtype.kind != "f" or not np.any(array >= 2**63):
        return array
    numbers = np.asarray(values, object)
    if not all(isinstance(number, int | np.integer) for number in numbers.flat):
        return array
    if array.min() < 0:
        raise ValueError("no integer of 64 bits holds all of these values")
    return numbers.astype(np.uint64)


def real(number: Any) -> Any:
    return cast("a number", number, float) if isinstance(number, complex | np.generic | np.ndarray) else number
