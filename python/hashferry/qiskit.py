"""Qiskit's circuits and operators as `pauli` jobs. It needs `pip install 'hashferry[qiskit]'`."""

import math
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray
from qiskit.circuit import Parameter, ParameterExpression, QuantumCircuit
from qiskit.quantum_info import PauliList, SparsePauliOp

from hashferry._driver import real
from hashferry._native import InputError

__all__ = ["job", "operator", "terms"]

Entry = dict[str, Any]

CLIFFORDS = {"id", "x", "y", "z", "h", "s", "sdg", "sx", "sxdg", "cx", "cy", "cz", "swap"}
IDLE = {"barrier", "delay", "global_phase"}

# The rotations that make up a gate but for its phase, in order: each one's string, and the place of its angle.
ROTATIONS = {name: [(name[1:].upper(), 0)] for name in ("rx", "ry", "rz", "rxx", "ryy", "rzz", "rzx")}
ROTATIONS |= {"p": [("Z", 0)], "u": [("Z", 2), ("Y", 0), ("Z", 1)]}

# Transpilers write Clifford gates as rotations of one qubit by π/2.
QUARTER_TURNS = {"X": ["sx"], "Y": ["z", "h"], "Z": ["s"]}
ROUNDING = 1e-14


def job(circuit: QuantumCircuit, observable: SparsePauliOp, parameters: ArrayLike = (), **fields: Any) -> Entry:
    """The job that takes an observable's expectation after a circuit, for `PauliJob` or to save as JSON.

    `parameters` and every later point are in the order of `circuit.parameters`. `fields` are any others of a job file,
    such as `min_coefficient`. An `InputError` names a gate that cannot be expressed.
    """
    point = np.asarray(parameters).astype(np.float64, casting="same_kind")
    if point.shape != (circuit.num_parameters,):
        raise InputError(f"the circuit has {circuit.num_parameters} parameters, but the point has shape {point.shape}")
    if observable.num_qubits != circuit.num_qubits:
        raise InputError(f"the circuit has {circuit.num_qubits} qubits, but the observable has {observable.num_qubits}")
    indices = {parameter: index for index, parameter in enumerate(circuit.parameters)}
    return {
        "kind": "pauli",
        "qubits": circuit.num_qubits,
        "observable": terms(observable),
        "gates": list(gates(circuit, range(circuit.num_qubits), indices, "")),
        "parameters": point.tolist(),
        **fields,
    }


def terms(observable: SparsePauliOp) -> list[Entry]:
    """A Hermitian operator as a job's list of terms."""
    if observable.parameters:
        raise InputError("an operator's coefficients must be numbers; assign its parameters first")
    entries = observable.simplify(atol=0, rtol=0).to_sparse_list()
    return [{"pauli": string(letters, qubits), "coefficient": real(number)} for letters, qubits, number in entries]


def operator(part: NDArray[np.void], qubits: int) -> SparsePauliOp:
    """Some rows of `hashferry.operator_parts`, from a job of so many qubits."""
    bits = np.unpackbits(part["pauli"], axis=1, count=2 * qubits, bitorder="little").astype(bool)
    return SparsePauliOp(PauliList.from_symplectic(bits[:, 1::2], bits[:, ::2]), part["coefficient"])


def string(letters: str, qubits: Sequence[int]) -> str:
    return " ".join(f"{letter}{qubit}" for letter, qubit in zip(letters, qubits, strict=True))


def gates(
    circuit: QuantumCircuit, outer_qubits: Sequence[int], indices: Mapping[Parameter, int], within: str
) -> Iterator[Entry]:
    """A circuit's gates. Those that a job has no word for are replaced by Qiskit's definitions of them."""
    for instruction in circuit.data:
        name, qubits = instruction.name, [outer_qubits[circuit.find_bit(qubit).index] for qubit in instruction.qubits]
        place = f"{name!r} on qubits {qubits}{within}"
        # A user's own gate may have any name.
        is_standard = instruction.is_standard_gate()
        if is_standard and name in CLIFFORDS:
            yield {"gate": name, "qubits": qubits}
        elif is_standard and name in ROTATIONS:
            for letters, number in ROTATIONS[name]:
                yield from rotations(letters, qubits, instruction.params[number], indices, place)
        elif (definition := getattr(instruction.operation, "definition", None)) is not None:
            yield from gates(definition, qubits, indices, f", within {place}")
        elif name not in IDLE:
            raise InputError(f"{place} cannot be expressed by rotations and Clifford gates")


def rotations(
    letters: str, qubits: list[int], angle: ParameterExpression | float, indices: Mapping[Parameter, int], place: str
) -> Iterator[Entry]:
    """One rotation for each parameter in the angle, and one for the rest of it."""
    pauli = string(letters, qubits)
    if isinstance(angle, ParameterExpression):
        for parameter in sorted(angle.parameters, key=indices.__getitem__):
            try:
                scale = real(complex(angle.gradient(parameter)))
            except (TypeError, RuntimeError):
                raise InputError(f"{place} has the angle {angle}, which is not linear in its parameters") from None
            yield {"pauli": pauli, "parameter": indices[parameter], "scale": scale}
        angle = angle.bind(dict.fromkeys(angle.parameters, 0))
    rest = real(complex(angle))
    if not math.isfinite(rest):
        raise InputError(f"{place} has the angle {rest}")
    turns = round(rest / (math.pi / 2))
    if letters in QUARTER_TURNS and abs(rest - turns * math.pi / 2) <= ROUNDING:
        yield from ({"gate": name, "qubits": qubits} for name in QUARTER_TURNS[letters] * (turns % 4))
    elif rest != 0:
        yield {"pauli": pauli, "angle": rest}
