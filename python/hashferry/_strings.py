"""What the converters share about strings and their coefficients."""

import cmath
import functools
import operator
import re
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from hashferry._native import InputError

Entry = dict[str, Any]

# Sums of many products, as in H @ H, leave imaginary parts up to about this share of the largest coefficient.
ROUNDING = 1e-12


def string(letters: Iterable[str], qubits: Iterable[int]) -> str:
    return " ".join(f"{letter}{qubit}" for letter, qubit in zip(letters, qubits, strict=True))


def qubits_of(entry: Mapping[str, Any]) -> set[int]:
    """Those of a job's gate or term. For a Majorana string, its modes."""
    if entry.get("block") is not None:
        return set().union(*map(qubits_of, entry["block"]))
    majoranas, qubits = (() if entry.get(name) is None else entry[name] for name in ("majorana", "qubits"))
    factors = re.findall(r"[XYZxyz](\d+)", entry.get("pauli") or entry.get("noise") or "")
    return {*map(int, factors), *map(int, qubits), *(int(index) // 2 for index in majoranas)}


def real(number: complex, unit: float = 1.0) -> float:
    """A number whose imaginary part is only rounding, beside itself or beside `unit`."""
    if not abs(number.imag) <= ROUNDING * max(unit, abs(number.real)):
        raise InputError(f"the job holds {number}, but its numbers must be real, or an operator is not Hermitian")
    return float(number.real)


def real_parts(coefficients: Sequence[complex], largest: float) -> list[float]:
    """The coefficients of Hermitian strings. `largest` is the size of the largest number that went into them."""
    for number in coefficients:
        if not cmath.isfinite(number):
            raise InputError(f"the operator has the coefficient {number}")
    return [real(number, largest) for number in coefficients]


def first_clash(entries: Sequence[Mapping[str, Any]]) -> str | None:
    """Names two of a job's entries whose strings do not commute. All are of one spelling."""
    # Strings anticommute if an odd number of one's factors clash with the other. This has a bit for each string so far.
    clashes: defaultdict[object, int] = defaultdict(int)
    for number, entry in enumerate(entries):
        spelling = "pauli" if "pauli" in entry else "majorana"
        if spelling == "pauli":
            factors = entry["pauli"].split()
            clashing = [other + factor[1:] for factor in factors for other in "XYZ" if other != factor[0]]
        else:
            factors = clashing = entry["majorana"] + ["odd"] * (len(entry["majorana"]) % 2)
        if odd := functools.reduce(operator.xor, (clashes[factor] for factor in factors), 0):
            return f"{entries[odd.bit_length() - 1][spelling]} and {entry[spelling]}"
        for factor in clashing:
            clashes[factor] |= 1 << number
    return None


def in_blocks(gates: list[Entry]) -> list[Entry]:
    """A wide block would hardly be truncated, so these are as small as they can be.

    Strings belong together if they flip the same modes and agree on all others. If the whole generator conserves a
    number of particles, so does each such part. A real hop gets no block, and is truncated as monoprop does it.
    """
    parts: dict[object, list[Entry]] = {}
    for gate in gates:
        modes = tuple(index // 2 for index in gate.get("majorana", ()))
        parts.setdefault(modes or gate["pauli"].replace("Y", "X"), []).append(gate)
    return [entry for own in parts.values() for entry in (own if len(own) == 1 or is_hop(own) else [{"block": own}])]


def is_hop(gates: list[Entry]) -> bool:
    return all(len(own := gate.get("majorana", ())) == 2 and sum(own) % 2 == 1 for gate in gates)
