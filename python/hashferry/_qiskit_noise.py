"""Qiskit Aer's Pauli channels as the rates of their generators. It does not import Aer, which is slow to load."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from qiskit.circuit import CircuitInstruction, QuantumCircuit

from hashferry._native import InputError

# An error whose strings have so many independent ones has up to 4,095 generators.
MOST_INDEPENDENT = 12

ROUNDING = 4 * np.finfo(np.float64).eps

# Aer runs these as they stand, as it does the standard gates.
WHOLE = {"barrier", "delay", "measure", "reset", "unitary", "diagonal", "pauli", "quantum_channel", "kraus"}


class Generator(NamedTuple):
    """The channel `exp(rate (P rho P - rho))`."""

    letters: str
    """P's factor on each of an error's qubits in turn."""
    rate: float


def generators(error: Any, place: str) -> list[Generator]:
    """Those of a `QuantumError`, a `PauliError` or of a `PauliLindbladError`."""
    if hasattr(error, "generators"):
        labels = [label.lstrip("-i")[::-1] for label in error.generators.to_labels()]
        return list(map(Generator, labels, map(float, error.rates)))
    # Each string is a product of some independent ones, and the bits of its index say of which.
    strings, chances = [0], np.zeros(2**MOST_INDEPENDENT)
    error = error if hasattr(error, "circuits") else error.to_quantum_error()
    for circuit, chance in zip(error.circuits, error.probabilities, strict=True):
        if (bits := pauli_bits(circuit, place)) not in strings:
            strings += [bits ^ other for other in strings]
        if len(strings) > len(chances):
            raise InputError(f"{place} has over {MOST_INDEPENDENT} independent strings; use a PauliLindbladError")
        chances[strings.index(bits)] += chance
    # These give each fidelity less 1, which keeps the digits of a weak error.
    chances[0] = -chances[1:].sum()
    losses = with_signs(chances[: len(strings)])
    if not losses.min() > ROUNDING - 1:
        raise InputError(f"{place} has a Pauli fidelity of {round(1 + losses.min(), 12):g}, which no rate can give")
    rates = with_signs(np.log1p(losses))[1:] / len(strings)
    return [
        Generator("".join("IXZY"[bits >> 2 * qubit & 3] for qubit in range(error.num_qubits)), float(rate))
        for bits, rate in zip(strings[1:], rates, strict=True)
        if abs(rate) > ROUNDING * -chances[0]
    ]


def pauli_bits(circuit: QuantumCircuit, place: str) -> int:
    """The string that one of an error's circuits applies, with an X bit and a Z bit for each qubit."""
    bits = 0
    for instruction in circuit.data:
        name = instruction.name
        if name not in ("id", "x", "y", "z", "pauli"):
            raise InputError(f"{place} holds {name!r}, and only errors that are made of Pauli gates can be expressed")
        letters = instruction.params[0][::-1] if name == "pauli" else name[0].upper()
        for letter, qubit in zip(letters, instruction.qubits, strict=True):
            bits ^= "IXZY".index(letter) << 2 * circuit.find_bit(qubit).index
    return bits


def with_signs(numbers: NDArray[np.float64]) -> NDArray[np.float64]:
    """The Walsh-Hadamard transform."""
    for _ in range(len(numbers).bit_length() - 1):
        numbers = np.concatenate([numbers[::2] + numbers[1::2], numbers[::2] - numbers[1::2]])
    return numbers


def name_in_model(instruction: CircuitInstruction) -> str | None:
    """What Aer looks up an instruction's error by, if it runs the instruction as one and gives it any."""
    name = str(instruction.name)
    if name in ("barrier", "quantum_channel", "kraus") or (instruction.is_controlled_gate() and "_o" in name):
        return None
    if name == "pauli":
        return str(instruction.params[0])
    # A circuit's copy keeps a delay's label only on the instruction, where Aer does not look.
    label = instruction.operation.label if name == "delay" else instruction.label
    return name if name in ("diagonal", "measure", "reset") else label or name


class Model:
    """A `NoiseModel`. Aer has no public way to read its errors but a dictionary that spells every one out."""

    def __init__(self, model: Any) -> None:
        if not hasattr(model, "_local_quantum_errors"):
            raise InputError(f"noise takes a NoiseModel, not a {type(model).__name__}; append an error to the circuit")
        if model._default_readout_error or model._local_readout_errors:
            raise InputError("the noise model has a ReadoutError, and only Pauli errors on gates can be expressed")
        for own in model._custom_noise_passes:
            raise InputError(f"the noise model has a {type(own).__name__}, and only Pauli errors can be expressed")
        self._model = model
        self._known: dict[int, list[Generator]] = {}

    def generators(self, instruction: CircuitInstruction, qubits: list[int], place: str) -> list[Generator]:
        """Those that Aer would apply with an instruction."""
        name = name_in_model(instruction)
        default = self._model._default_quantum_errors.get(name)
        error = self._model._local_quantum_errors.get(name, {}).get(tuple(qubits), default)
        if error is None:
            if instruction.is_standard_gate() or instruction.name in WHOLE:
                return []
            raise InputError(f"the noise model would miss the gates within {place}; transpile or decompose it first")
        if error.num_qubits != len(qubits):
            raise InputError(f"the noise model's error on {place} is for {error.num_qubits} qubits")
        if id(error) not in self._known:
            self._known[id(error)] = generators(error, f"the noise model's error on {place}")
        return self._known[id(error)]
