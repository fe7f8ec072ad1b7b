"""Qiskit's circuits for states and multiplexers treat nearly equal numbers as equal, and may then be far off."""

import copy
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray
from qiskit.circuit import Operation, QuantumCircuit
from qiskit.circuit.library import Isometry, StatePreparation, UCGate, get_standard_gate_name_mapping
from qiskit.quantum_info import Pauli, Statevector

from hashferry._qiskit_multiplexers import all_blocks
from hashferry._qiskit_parts import Named, Rotation, Step, inverse

Amplitudes = NDArray[np.complex128]
# The letters, the qubits and the angle of a rotation.
Turn = tuple[str, list[int], float]


def amplitudes(operation: Operation) -> Amplitudes | None:
    """Those that a `StatePreparation` was given, unless it has a label or a number."""
    if not isinstance(operation, StatePreparation) or len(operation.params) != 2**operation.num_qubits:
        return None
    state = np.array(operation.params, np.complex128)
    return state / np.linalg.norm(state)


def is_undoing(preparation: StatePreparation) -> bool:
    return bool(preparation._inverse)


def forward_gate(preparation: StatePreparation) -> StatePreparation:
    """The gate itself, or the one that it undoes."""
    forward = copy.copy(preparation)
    forward._inverse = False
    return forward


def error_of(circuit: QuantumCircuit, operation: Operation) -> float:
    """How far a definition takes one state from where its gate's own numbers do. It is 0 for other kinds of gate.

    A preparation must be a forward one.
    """
    size = 2**operation.num_qubits
    if (state := amplitudes(operation)) is not None:
        start, end = np.eye(1, size)[0], state
    elif isinstance(operation, Isometry):
        columns = np.array(operation.params[0], np.complex128)
        mixed = generic_state(columns.shape[1])
        start, end = np.pad(mixed, (0, size - len(mixed))), np.pad(columns @ mixed, (0, size - len(columns)))
    elif isinstance(operation, UCGate) and not operation.up_to_diagonal:
        start = generic_state(size)
        end = np.einsum("kij,kj->ki", all_blocks(operation), start.reshape(-1, 2)).ravel()
    else:
        return 0.0
    return float(np.linalg.norm(Statevector(start).evolve(circuit).data - end))


def generic_state(size: int) -> Amplitudes:
    return np.asarray(np.exp(2j * np.pi * np.random.RandomState(0).uniform(size=size)) / np.sqrt(size))


def preparing_rotations(state: Amplitudes) -> Iterator[Turn]:
    """Rotations that make a state of zeros, phase and all. On other states, they differ from Qiskit's circuit."""
    count, weights = len(state).bit_length() - 1, np.abs(state) ** 2
    # From the highest qubit down, each is turned by an angle that depends on those above it.
    for qubit in reversed(range(count)):
        halves = np.sqrt(weights.reshape(-1, 2, 2**qubit).sum(axis=2))
        for controls, angle in z_strings(2 * np.arctan2(halves[:, 1], halves[:, 0])):
            yield "Y" + "Z" * len(controls), [qubit, *(qubit + 1 + control for control in controls)], angle
    for qubits, angle in z_strings(-2 * np.angle(state)):
        yield "Z" * len(qubits), qubits, angle


def z_strings(diagonal: NDArray[np.float64]) -> Iterator[tuple[list[int], float]]:
    """A diagonal matrix as a sum of strings of Z, by the Walsh transform."""
    count, shares = len(diagonal).bit_length() - 1, diagonal
    for bit in range(count):
        low, high = np.moveaxis(shares.reshape(-1, 2, 2**bit), 1, 0)
        shares = np.stack([low + high, low - high], axis=1).ravel() / 2
    for mask in map(int, np.flatnonzero(shares)):
        yield [bit for bit in range(count) if mask >> bit & 1], float(shares[mask])


def state_before(steps: list[Step], qubits: list[int], state: Amplitudes) -> Amplitudes:
    """The state that these gates, whose angles are fixed, take to the given one."""
    found, named = Statevector(state), get_standard_gate_name_mapping()
    for step in map(inverse, reversed(steps)):
        own = list(map(qubits.index, step.qubits))
        if isinstance(step, Named):
            found = found.evolve(named[step.name], own)
        elif isinstance(step, Rotation):
            turned, half = found.evolve(Pauli(step.letters[::-1]), own) if own else found, float(step.angle) / 2
            found = Statevector(np.cos(half) * found.data - 1j * np.sin(half) * turned.data)
    return np.asarray(found.data)


def correcting_rotations(wanted: Amplitudes) -> Iterator[Turn]:
    """Rotations that make a state of zeros too, and move no state further than they move that one.

    They are two reflections, and so turn only the plane of the two states.
    """
    phase = float(np.angle(wanted[0]))
    middle = wanted + np.exp(1j * phase) * np.eye(1, len(wanted))[0]
    to_middle = list(preparing_rotations(middle / np.linalg.norm(middle)))
    yield from phase_of_zeros(np.pi + phase, len(wanted))
    yield from ((letters, qubits, -angle) for letters, qubits, angle in reversed(to_middle))
    yield from phase_of_zeros(np.pi, len(wanted))
    yield from to_middle


def phase_of_zeros(phase: float, size: int) -> Iterator[Turn]:
    for qubits, angle in z_strings(-2 * phase * np.eye(1, size)[0]):
        yield "Z" * len(qubits), qubits, angle
