"""OpenFermion's operators as parts of `pauli` jobs. It needs `pip install 'hashferry[openfermion]'`."""

import itertools
from typing import Any, TypeAlias

from openfermion import FermionOperator, InteractionOperator, MajoranaOperator, get_majorana_operator

from hashferry._driver import real
from hashferry._native import InputError

__all__ = ["rotations", "terms"]

Operator: TypeAlias = FermionOperator | InteractionOperator | MajoranaOperator

# Where the parts of a sum cancel, they leave about this share of its largest coefficient.
ROUNDING = 1e-14


def terms(operator: Operator) -> list[dict[str, Any]]:
    """A Hermitian operator as a job's list of terms."""
    products = (operator if isinstance(operator, MajoranaOperator) else get_majorana_operator(operator)).terms
    largest = max(map(abs, products.values()), default=0)
    found = []
    for indices, number in sorted(products.items()):
        if abs(number) > ROUNDING * largest:
            phase = 1j ** (len(indices) * (len(indices) - 1) // 2 % 4)
            found.append({"majorana": [int(index) for index in indices], "coefficient": real(number / phase, largest)})
    return found


def rotations(generator: Operator, *, angle: float | None = None, parameter: int | None = None) -> list[dict[str, Any]]:
    """The gates of `exp(-iθG/2)`, where θ is an `angle` or the job's `parameter` of that number.

    G is Hermitian, and its Majorana strings commute, as those of a hop or of an excitation `i(T - T†)` do.
    """
    if (angle is None) == (parameter is None):
        raise TypeError("give either an angle or a parameter")
    strings = [(term["majorana"], term["coefficient"]) for term in terms(generator) if term["majorana"]]
    for (first, _), (second, _) in itertools.combinations(strings, 2):
        if (len(first) * len(second) - len(set(first) & set(second))) % 2:
            raise InputError(f"the generator's strings {first} and {second} do not commute; split it into steps")
    if angle is not None:
        return [{"majorana": indices, "angle": angle * scale} for indices, scale in strings]
    return [{"majorana": indices, "parameter": parameter, "scale": scale} for indices, scale in strings]
