"""Qiskit's observables as sums of Pauli strings."""

import re
from collections.abc import Mapping
from typing import Any, TypeAlias

import numpy as np
from qiskit.exceptions import QiskitError
from qiskit.quantum_info import Pauli, SparseObservable, SparsePauliOp

from hashferry._native import InputError
from hashferry._strings import real_parts, string

Observable: TypeAlias = SparsePauliOp | SparseObservable | Pauli | str | Mapping[str | Pauli, complex]

# A projector on k qubits is a sum of 2^k strings, and a job file has room for about this many.
MOST_STRINGS = 1 << 20


def terms(observable: Observable) -> list[dict[str, Any]]:
    """A Hermitian operator as a job's list of terms. It may be of any type that Qiskit's Estimator takes."""
    operator = paulis(observable)
    is_simple = len(operator) == 1 and operator.coeffs.all()
    entries = (operator if is_simple else operator.simplify(atol=0, rtol=0)).to_sparse_list()
    numbers = real_parts([number for *_, number in entries], np.abs(operator.coeffs).max(initial=0))
    return [{"pauli": string(*entry[:2]), "coefficient": own} for entry, own in zip(entries, numbers, strict=True)]


def term_count(observable: Observable) -> int:
    """The terms as the caller has them, where a projector is one."""
    return 1 if isinstance(observable, str | Pauli) else len(observable)


def unmerged_terms(observable: Observable) -> list[dict[str, Any]]:
    """One for each of the operator's strings, in its order, even if they repeat or have a coefficient of 0."""
    operator = paulis(observable)
    if len(operator) > max(1, term_count(observable)):
        raise InputError(
            "term_values has a value for each Pauli string, and a projector is a sum of those. "
            "Ask for the strings: the projector on 1 is (I - Z) / 2"
        )
    # Once this has found the sum Hermitian, the imaginary parts are known to cancel.
    terms(operator)
    return [{"pauli": string(*entry[:2]), "coefficient": float(entry[2].real)} for entry in operator.to_sparse_list()]


def paulis(observable: Observable) -> SparsePauliOp:
    """Equal strings are not added up. The Estimator's own coercion would drop small coefficients."""
    if isinstance(observable, str) and re.fullmatch(r"( *[XYZ]\d+)+", observable):
        raise InputError(
            f"in Qiskit's label {observable!r}, a digit is a projector and not a qubit's number. "
            "Use SparsePauliOp.from_sparse_list to number qubits, or a SparseObservable for projectors"
        )
    try:
        if isinstance(observable, str):
            observable = SparseObservable(observable)
        elif isinstance(observable, Mapping):
            # Qiskit's own product with 0 forgets the string.
            parts = [(paulis(label), number) for label, number in observable.items()]
            return paulis(SparsePauliOp.sum([SparsePauliOp(own.paulis, own.coeffs * number) for own, number in parts]))
    except (QiskitError, TypeError, ValueError) as error:
        raise InputError(f"the observable cannot be read: {error}") from None
    if isinstance(observable, Pauli):
        return SparsePauliOp(observable)
    if isinstance(observable, SparseObservable):
        strings = sum(2 ** sum(letter not in "XYZ" for letter in term[0]) for term in observable.to_sparse_list())
        if strings > max(MOST_STRINGS, len(observable)):
            raise InputError(f"the operator's projectors come to {strings} Pauli strings; the limit is {MOST_STRINGS}")
        return SparsePauliOp.from_sparse_observable(observable)
    if not isinstance(observable, SparsePauliOp):
        raise InputError(
            "a job takes one observable, as a SparsePauliOp, a SparseObservable, a Pauli, a label or a dict of labels, "
            f"and not as type {type(observable).__name__}"
        )
    if observable.parameters:
        raise InputError("an operator's coefficients must be numbers; assign its parameters first")
    # This also moves any phase of a string into its coefficient.
    return SparsePauliOp(observable.paulis, observable.coeffs.astype(complex))
