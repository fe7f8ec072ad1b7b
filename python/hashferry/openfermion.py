"""OpenFermion's operators as parts of `pauli` jobs. It needs `pip install 'hashferry[openfermion]'`."""

import itertools
from typing import Any, TypeAlias

from openfermion import (
    DiagonalCoulombHamiltonian,
    DOCIHamiltonian,
    FermionOperator,
    MajoranaOperator,
    PolynomialTensor,
    QubitOperator,
    get_majorana_operator,
)

from hashferry._native import InputError
from hashferry._strings import first_clash, in_blocks, real_parts, string

__all__ = ["preparation", "rotations", "terms"]

Entry = dict[str, Any]
Operator: TypeAlias = FermionOperator | PolynomialTensor | DiagonalCoulombHamiltonian | MajoranaOperator | QubitOperator

# Where the parts of a sum cancel, they leave about this share of its largest coefficient.
ROUNDING = 1e-14


def terms(operator: Operator) -> list[Entry]:
    """A Hermitian operator as a job's list of terms."""
    is_pauli = isinstance(operator, QubitOperator)
    if not is_pauli and not isinstance(operator, MajoranaOperator):
        operator = get_majorana_operator(fermion_operator(operator))
    try:
        products = {factors: complex(number) for factors, number in sorted(operator.terms.items())}
    except TypeError:
        raise InputError("an operator's coefficients must be numbers; substitute its symbols first") from None
    if not is_pauli:
        products = {own: number / 1j ** (len(own) * (len(own) - 1) // 2 % 4) for own, number in products.items()}
    largest = max(map(abs, products.values()), default=0)
    found = []
    for factors, number in zip(products, real_parts(list(products.values()), largest), strict=True):
        if abs(number) > ROUNDING * largest:
            spelt = {"pauli": pauli(factors)} if is_pauli else {"majorana": [int(index) for index in factors]}
            found.append({**spelt, "coefficient": number})
    return found


def rotations(
    generator: Operator, *, angle: float | None = None, parameter: int | None = None, block: bool = True
) -> list[Entry]:
    """The gates of `exp(-iθG/2)`, where θ is an `angle` or the job's `parameter` of that number.

    G is Hermitian, and its strings commute, as those of a hop or of an excitation `i(T - T†)` do. An excitation's
    gates come as one block, which `max_length` does not cut into, so that the number of particles is kept. With
    `block=False` they come one by one, which takes far fewer terms and is less accurate.
    """
    if (angle is None) == (parameter is None):
        raise TypeError("give either an angle or a parameter")
    gates = [term for term in terms(generator) if term.get("majorana") or term.get("pauli")]
    if clash := first_clash(gates):
        raise InputError(f"the generator's strings {clash} do not commute; split it into steps")
    for gate in gates:
        scale = gate.pop("coefficient")
        gate.update({"parameter": parameter, "scale": scale} if angle is None else {"angle": angle * scale})
    return in_blocks(gates) if block else gates


def preparation(state: FermionOperator) -> list[Entry]:
    """A job's `preparation` of the state that a product such as `FermionOperator("1^ 0^")` makes of the vacuum."""
    products = list(state.terms) if isinstance(state, FermionOperator) else []
    modes = [mode for product in products for mode, is_raised in product if is_raised]
    if len(products) != 1 or len(set(modes)) != len(products[0]):
        raise InputError('a state is one product of creation operators, each on its own mode, such as "1^ 0^"')
    return [{"gate": "x", "qubits": [mode]} for mode in sorted(modes)]


def pauli(factors: tuple[tuple[int, str], ...]) -> str:
    return string((letter for _, letter in factors), (qubit for qubit, _ in factors))


def fermion_operator(operator: Operator) -> FermionOperator:
    """OpenFermion's own conversion drops every entry under 1e-8, whatever the units."""
    if isinstance(operator, FermionOperator):
        return operator
    if isinstance(operator, DOCIHamiltonian):
        raise InputError(
            "a DOCIHamiltonian may mean a qubit for each pair of electrons or for each spin orbital. "
            "Give its `qubit_operator` for the first, or an InteractionOperator for the second"
        )
    found = FermionOperator()
    if isinstance(operator, PolynomialTensor):
        found.terms = {product: operator[product] for product in operator}
    elif isinstance(operator, DiagonalCoulombHamiltonian):
        found.terms[()] = operator.constant
        for p, q in itertools.product(range(len(operator.one_body)), repeat=2):
            found.terms[(p, 1), (q, 0)] = operator.one_body[p, q]
            found.terms[(p, 1), (p, 0), (q, 1), (q, 0)] = operator.two_body[p, q]
    else:
        raise InputError(f"an operator must be one of OpenFermion's, and not of type {type(operator).__name__}")
    found.terms = {product: complex(number) for product, number in found.terms.items()}
    return found
