"""Qiskit Aer's Pauli channels as the rates of their generators. It does not import Aer, which is slow to load."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from qiskit.circuit import CircuitInstruction, QuantumCircuit
from qiskit.quantum_info import Chi, Kraus

from hashferry._native import InputError

# An error whose strings have so many independent ones has up to 4,095 generators.
MOST_INDEPENDENT = 12

ROUNDING = 4 * np.finfo(np.float64).eps

PAULI_GATES = {"id", "x", "y", "z", "pauli"}

# Any other error is read from its matrix, which has 16^n entries. Those may be off by so much.
MOST_MATRIX_QUBITS = 5
MATRIX_ROUNDING = 1e-14

# Aer runs these as they stand, as it does the standard gates.
WHOLE = {"barrier", "delay", "measure", "reset", "unitary", "diagonal", "pauli", "quantum_channel", "kraus"}


class Generator(NamedTuple):
    """The channel `exp(rate (P rho P - rho))`."""

    letters: str
    """P's factor on each of an error's qubits in turn."""
    rate: float


def generators(error: Any, place: str) -> list[Generator]:
    """Those of a `QuantumError`, a `PauliError`, a `PauliLindbladError` or a `Kraus` channel."""
    if hasattr(error, "generators"):
        labels = [label.lstrip("-i")[::-1] for label in error.generators.to_labels()]
        return list(map(Generator, labels, map(float, error.rates)))
    # Each string is a product of some independent ones, and the bits of its index say of which.
    strings, chances = [0], np.zeros(2**MOST_INDEPENDENT)
    for bits, chance in pauli_chances(error, place):
        if bits not in strings:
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


def pauli_chances(error: Any, place: str) -> list[tuple[int, float]]:
    """The strings that an error applies, with an X bit and a Z bit for each qubit, and their chances."""
    others = {"kraus"}
    if not isinstance(error, Kraus):
        error = error if hasattr(error, "circuits") else error.to_quantum_error()
        if not (others := {own.name for circuit in error.circuits for own in circuit.data} - PAULI_GATES):
            return list(zip(map(pauli_bits, error.circuits), error.probabilities, strict=True))
    if error.num_qubits > MOST_MATRIX_QUBITS:
        raise InputError(f"{place} has over {MOST_MATRIX_QUBITS} qubits, so it must be made of Pauli gates")
    # Phase damping, for one, is a Pauli channel that is written with other matrices.
    chi = Chi(error if isinstance(error, Kraus) else error.to_quantumchannel()).data / 2**error.num_qubits
    chances = chi.diagonal().real
    if (rest := np.abs(chi - np.diag(chances)).max()) > MATRIX_ROUNDING:
        raise InputError(
            f"{place} holds {min(others)!r}, and differs by {rest:.1g} from a Pauli channel. Jobs take only those"
        )
    # Qiskit numbers a qubit's factors in the order I, X, Y, Z.
    x_bits = int("01" * error.num_qubits, 2)
    return [(own ^ (own >> 1 & x_bits), float(chances[own])) for own in map(int, np.flatnonzero(chances > ROUNDING))]


def pauli_bits(circuit: QuantumCircuit) -> int:
    bits = 0
    for instruction in circuit.data:
        letters = instruction.params[0][::-1] if instruction.name == "pauli" else instruction.name[0].upper()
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
