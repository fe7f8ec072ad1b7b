"""A matrix as Pauli rotations. They are small if it is near the identity, and keep to the strings that generate it.

Qiskit's circuit for a matrix has `cx` gates and large angles, however little the matrix does. See
`journal/bugs/matrix-gates-under-a-weight-limit-gave-zero.md`.
"""

import contextvars
import functools
import itertools
import math
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from qiskit.circuit.library import SwapGate, get_standard_gate_name_mapping
from qiskit.quantum_info import Operator, Pauli, SparsePauliOp
from scipy.linalg import expm, polar, schur

from hashferry._qiskit_parts import Named, Rotation, Step

Matrix = NDArray[np.complexfloating[Any, Any]]

# A smaller angle is left out.
ROUNDING = 1e-13

# Each pass about squares the root of the generator's summed squares, if that is at most this.
NEAR_IDENTITY = 1.5
MOST_PASSES = 12

# A gate on two qubits is a rotation in six dimensions, and each of the 15 strings turns one of the 15 planes. The
# first three axes belong to one qubit, and the last three to the other.
PLANES = {(0, 1): "ZI", (0, 2): "YI", (1, 2): "XI", (3, 4): "IZ", (3, 5): "IY", (4, 5): "IX"}
PLANES |= {(one, 3 + other): "XYZ"[one] + "XYZ"[other] for one, other in itertools.product(range(3), repeat=2)}

# It is set for a job with a limit on weight, and none on length.
LIMITS_WEIGHT = contextvars.ContextVar("limits weight", default=False)


class Turn(NamedTuple):
    """`exp(-i angle P / 2)`, with a letter of P for each of the matrix's qubits in turn."""

    letters: str
    angle: float


class Rotations(NamedTuple):
    turns: list[Turn]
    swaps_first: bool = False


def rotations_of(matrix: Matrix) -> Rotations | None:
    """`None` for a matrix on over two qubits, if it is far from the identity and has most strings."""
    if len(matrix) == 2:
        return Rotations([Turn(letters[0], angle) for letters, angle in plane_rotations(np.kron(np.eye(2), matrix))])
    if len(matrix) > 4:
        return small_rotations(matrix) or rotations_by_roots(matrix)
    if takes_swap(matrix):
        return Rotations(plane_rotations(matrix @ SwapGate().to_matrix()), swaps_first=True)
    return Rotations(plane_rotations(matrix))


def takes_swap(matrix: Matrix) -> bool:
    """A named swap changes no weight, whereas rotations that move a letter to the other qubit pass a heavier string."""
    # The singular values are the cosines by which three axes stay on their qubit. A swap makes them sines.
    staying = np.linalg.svd(in_six_dimensions(matrix)[:3, :3], compute_uv=False)
    if LIMITS_WEIGHT.get():
        return bool(np.sum(staying**2) < 1.5 - 1e-6)
    # A swap leaves a frame in which Majorana strings are long, so a gate that could act on fermions takes one only if
    # that is all it does.
    return bool(staying.max() < (ROUNDING if conserves_parity(matrix) else math.sqrt(0.5) - 1e-6))


def conserves_parity(matrix: Matrix) -> bool:
    return bool(np.abs(matrix @ pauli_matrix("ZZ") - pauli_matrix("ZZ") @ matrix).max() < 1e-8)


def plane_rotations(matrix: Matrix) -> list[Turn]:
    """Givens's QR decomposition in six dimensions. Taking the largest entries first keeps the other angles small."""
    rest, turned, found = matrix, in_six_dimensions(matrix), []
    for column in range(5):
        for row in sorted(range(column + 1, 6), key=lambda row: -abs(turned[row, column])):
            if abs(turned[row, column]) > ROUNDING:
                letters = PLANES[column, row]
                angle = math.remainder(math.atan2(turned[row, column], turned[column, column]), math.pi)
                found.append(Turn(letters, angle * sense(letters)))
                undoing = rotation_matrix(letters, -found[-1].angle)
                rest, turned = undoing @ rest, in_six_dimensions(undoing) @ turned
    # Only signs are left, so the rest is one string and a phase.
    shares = {letters: np.vdot(pauli_matrix(letters), rest) / 4 for letters in ("II", *PLANES.values())}
    letters = max(shares, key=lambda letters: abs(shares[letters]))
    phase = -2 * float(np.angle(shares[letters]))
    # One qubit at a time, so that these become named gates.
    signs = [Turn(own, math.pi) for own in (letters[0] + "I", "I" + letters[1]) if own != "II"]
    return [Turn("II", phase - math.pi * len(signs)), *signs, *reversed(found)]


@functools.cache
def axes() -> Matrix:
    """Six antisymmetric matrices, which `U A Uᵀ` rotates among themselves if U has the determinant 1."""
    strings = [pauli_matrix(axis + "I") for axis in "XYZ"] + [1j * pauli_matrix("I" + axis) for axis in "XYZ"]
    return np.asarray(np.array(strings) @ pauli_matrix("YY"))


def in_six_dimensions(matrix: Matrix) -> NDArray[np.float64]:
    moved = matrix @ axes() @ matrix.T / np.sqrt(complex(np.linalg.det(matrix)))
    return np.asarray(np.einsum("aij,bij->ab", axes().conj(), moved).real / 4)


@functools.cache
def sense(letters: str) -> float:
    """Whether a positive angle about this string turns the first axis of its plane toward the second."""
    first, second = next(plane for plane, own in PLANES.items() if own == letters)
    return float(np.sign(in_six_dimensions(rotation_matrix(letters, 1.0))[second, first]))


def small_rotations(matrix: Matrix) -> Rotations | None:
    """Each pass turns about the strings of the logarithm of what is left, until that is nothing."""
    # Qiskit takes a matrix that is unitary to 1e-8, and no rotation can make up for that.
    rest, found = polar(matrix)[0], list[Turn]()
    for _ in range(MOST_PASSES):
        generator = logarithm(rest)
        strings = without_phase(generator)
        if np.linalg.norm(strings.coeffs) > NEAR_IDENTITY and not all_commute(strings):
            return None
        for label, angle in generator.to_list():
            found.append(Turn(label[::-1], angle.real))
            turned = Pauli(label).to_matrix(sparse=True) @ rest
            rest = math.cos(angle.real / 2) * rest + 1j * math.sin(angle.real / 2) * turned
        if strings.size == 0:
            return Rotations(found[::-1])
    return None


def rotations_by_roots(matrix: Matrix) -> Rotations | None:
    """Those of a root that is near the identity, several times over.

    That pays only if the logarithm has a structure to keep, as when it conserves parity, and so lacks half the strings.
    """
    generator = logarithm(polar(matrix)[0])
    strings = without_phase(generator)
    if 2 * strings.size > matrix.size:
        return None
    count = int(np.linalg.norm(strings.coeffs) / NEAR_IDENTITY) + 1
    root = small_rotations(expm(-0.5j * generator.to_matrix() / count))
    return root and Rotations(root.turns * count)


def without_phase(generator: SparsePauliOp) -> SparsePauliOp:
    return generator[np.flatnonzero((generator.paulis.x | generator.paulis.z).any(axis=1))]


def logarithm(matrix: Matrix) -> SparsePauliOp:
    """G of `exp(-i G / 2)`. The cut is in the widest gap between eigenvalues, so that a phase does not count."""
    triangle, vectors = schur(matrix, output="complex")
    phases = np.angle(np.diag(triangle))
    rising = np.sort(phases)
    lowest = rising[np.argmax(np.diff(rising, prepend=rising[-1] - 2 * math.pi))]
    phases = np.where(phases < lowest, phases + 2 * math.pi, phases)
    generator = SparsePauliOp.from_operator(-2 * (vectors * phases) @ vectors.conj().T, atol=0, rtol=0)
    return generator[np.flatnonzero(np.abs(generator.coeffs) > ROUNDING)]


def all_commute(strings: SparsePauliOp) -> bool:
    # No more strings than this can commute, and the table of all pairs would be huge.
    if strings.size > 2**strings.num_qubits:
        return False
    clashes = strings.paulis.x.astype(np.float32) @ strings.paulis.z.T
    return not ((clashes + clashes.T) % 2).any()


@functools.lru_cache(maxsize=1024)
def pauli_matrix(letters: str) -> Matrix:
    return np.asarray(Pauli(letters[::-1]).to_matrix())


def rotation_matrix(letters: str, angle: float) -> Matrix:
    return math.cos(angle / 2) * np.eye(2 ** len(letters)) - 1j * math.sin(angle / 2) * pauli_matrix(letters)


def placed(rotations: Rotations, qubits: Sequence[int], place: str, *, is_correction: bool) -> Iterator[Step]:
    if rotations.swaps_first:
        yield Named("swap", list(qubits), place)
    for letters, angle in rotations.turns:
        own = [qubit for letter, qubit in zip(letters, qubits, strict=True) if letter != "I"]
        yield Rotation(letters.replace("I", ""), own, angle, place, is_correction)


def matrix_of(steps: Iterable[Named | Rotation], qubits: list[int]) -> Matrix:
    """The angles must be fixed."""
    found = np.eye(2 ** len(qubits), dtype=np.complex128)
    for step in steps:
        if isinstance(step, Named):
            found = named_matrix(step.name, tuple(map(qubits.index, step.qubits)), len(qubits)) @ found
        else:
            letters = dict(zip(step.qubits, step.letters, strict=True))
            found = rotation_matrix("".join(letters.get(qubit, "I") for qubit in qubits), float(step.angle)) @ found
    return found


@functools.cache
def named_matrix(name: str, qubits: tuple[int, ...], count: int) -> Matrix:
    return np.asarray(Operator(np.eye(2**count)).compose(get_standard_gate_name_mapping()[name], list(qubits)).data)
