"""Keeps the Clifford gates within a gate's definition from changing what a limit on weight counts.

A job absorbs its Clifford gates, and counts weight in the frame that they leave. Those of a definition are not the
circuit's own, so they must leave none that makes a string heavier.
"""

import functools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from qiskit.circuit import ParameterExpression, QuantumCircuit
from qiskit.quantum_info import Clifford

from hashferry._qiskit_matrices import LIMITS_WEIGHT, Rotations, matrix_of, placed, rotations_of
from hashferry._qiskit_parts import CLIFFORDS, Named, Noise, Rotation, Step, inverse, quarter_turns

# A definition is held against its matrix up to this size. On n qubits, that takes up to 4^n rotations in each pass.
MOST_QUBITS = 5

# Each named gate but for its phase, as rotations by so many quarter turns.
TURNS = {"id": [], "x": [("X", 2)], "y": [("Y", 2)], "z": [("Z", 2)], "h": [("Z", 2), ("Y", 1)]}
TURNS |= {"s": [("Z", 1)], "sdg": [("Z", -1)], "sx": [("X", 1)], "sxdg": [("X", -1)]}
TURNS |= {f"c{axis.lower()}": [("ZI", 1), (f"I{axis}", 1), (f"Z{axis}", -1)] for axis in "XYZ"}
TURNS |= {"swap": [("XX", 1), ("YY", 1), ("ZZ", 1)]}


class String(NamedTuple):
    """`i^power X^x Z^z`, with a bit of x and of z for each qubit."""

    x: int = 0
    z: int = 0
    power: int = 0

    def times(self, other: "String") -> "String":
        power = self.power + other.power + 2 * (self.z & other.x).bit_count()
        return String(self.x ^ other.x, self.z ^ other.z, power % 4)


class Frame:
    """`C† P C`, for the product C of some Clifford gates on these qubits."""

    def __init__(self, qubits: Sequence[int]) -> None:
        self.qubits = qubits
        self.images = {qubit: [String(x=1 << bit), String(z=1 << bit)] for bit, qubit in enumerate(qubits)}

    def image(self, letters: str, qubits: Sequence[int]) -> String:
        found = String(power=letters.count("Y") % 4)
        for letter, qubit in zip(letters, qubits, strict=True):
            for part, is_used in zip(self.images[qubit], (letter in "XY", letter in "YZ"), strict=True):
                found = found.times(part) if is_used else found
        return found

    def turn(self, letters: str, qubits: Sequence[int], quarters: int) -> None:
        """Adds a rotation about G after the other gates. A quarter turn takes an anticommuting P to iGP."""
        axis = self.image(letters, qubits)
        factor = [String(), axis.times(String(power=1)), String(power=2), axis.times(String(power=3))][quarters % 4]
        for letter, qubit in zip(letters, qubits, strict=True):
            x, z = self.images[qubit]
            self.images[qubit] = [factor.times(x) if letter in "YZ" else x, factor.times(z) if letter in "XY" else z]

    def push(self, gate: Named) -> None:
        for letters, quarters in TURNS[gate.name]:
            self.turn(letters, gate.qubits, quarters)

    def moved(self, step: Rotation) -> Rotation:
        """The same rotation, for a place before the Clifford gates."""
        x, z, power = self.image(step.letters, step.qubits)
        bits, left = [], x | z
        while left:
            bits.append((left & -left).bit_length() - 1)
            left &= left - 1
        letters = "".join("IXZY"[(x >> bit & 1) + 2 * (z >> bit & 1)] for bit in bits)
        angle = step.angle if (power - letters.count("Y")) % 4 == 0 else -step.angle
        return step._replace(letters=letters, qubits=[self.qubits[bit] for bit in bits], angle=angle)

    def keeps_weights(self) -> bool:
        return all((x.x | x.z | z.x | z.z).bit_count() == 1 for x, z in self.images.values())


def gate_steps(steps: list[Step], qubits: list[int], place: str) -> list[Step]:
    """The same gate, whose named gates keep all weights. One of named gates alone is a Clifford gate, and stays so."""
    if (own := unitary_parts(steps)) is None or not any(isinstance(step, Rotation) and step.qubits for step in own):
        return steps
    if (smaller := by_its_matrix(own, qubits, place)) is not None:
        return smaller
    if absorbed_frame(own, qubits).keeps_weights():
        return steps
    moved = cliffords_last(steps)
    named = [step for step in moved if isinstance(step, Named)]
    if absorbed_frame(named, qubits).keeps_weights():
        return moved
    # Qiskit's shortest circuit has another phase, which drops out since it is both undone and done.
    shortest = shortest_circuit(named, qubits, place)
    return [*moved, *map(inverse, reversed(shortest)), *(own for gate in shortest for own in unabsorbed(gate))]


def subcircuit_steps(steps: list[Step], qubits: list[int], place: str) -> list[Step]:
    """Its Clifford gates count as if they were written out, unless they just spell a smaller matrix."""
    own = unitary_parts(steps)
    return steps if own is None or (smaller := by_its_matrix(own, qubits, place)) is None else smaller


def unitary_parts(steps: Iterable[Step]) -> list[Named | Rotation] | None:
    found = []
    for step in steps:
        if isinstance(step, Noise) or (isinstance(step, Named) and step.name not in CLIFFORDS):
            return None
        found.append(step)
    return found


def fixed_angle(step: Rotation) -> float:
    """That with all parameters at 0, or NaN if there is none. The converter refuses such a gate later."""
    try:
        angle = step.angle
        angle = angle.bind(dict.fromkeys(angle.parameters, 0)) if isinstance(angle, ParameterExpression) else angle
        return complex(angle).real
    except ZeroDivisionError:
        return math.nan


def absorbed_frame(steps: Iterable[Named | Rotation], qubits: list[int]) -> Frame:
    """The converter writes a quarter turn of one qubit as named gates too."""
    frame = Frame(qubits)
    for step in steps:
        if isinstance(step, Named):
            frame.push(step)
        elif len(step.qubits) == 1 and math.isfinite(angle := fixed_angle(step)) and (turns := quarter_turns(angle)):
            frame.turn(step.letters, step.qubits, turns)
    return frame


def cliffords_last(steps: list[Step]) -> list[Step]:
    """The same gate with all rotations first, and without the named gates that then meet their inverses."""
    if (own := unitary_parts(steps)) is None:
        return steps
    frame = Frame(sorted({qubit for step in own for qubit in step.qubits}))
    rotations: list[Step] = []
    named: dict[int, Named] = {}
    on_qubit: defaultdict[int, list[int]] = defaultdict(list)
    for number, step in enumerate(own):
        if isinstance(step, Rotation):
            rotations.append(frame.moved(step))
            continue
        frame.push(step)
        last, *others = {on_qubit[qubit][-1] if on_qubit[qubit] else -1 for qubit in step.qubits}
        if last in named and not others and inverse(named[last])[:2] == step[:2]:
            for qubit in named.pop(last).qubits:
                on_qubit[qubit].pop()
        else:
            named[number] = step
            for qubit in step.qubits:
                on_qubit[qubit].append(number)
    return [*rotations, *named.values()]


def by_its_matrix(steps: list[Named | Rotation], qubits: list[int], place: str) -> list[Step] | None:
    """The rotations of the gate's matrix, if they show that most of what its steps do to weights is undone again."""
    turns = [step for step in steps if isinstance(step, Rotation)]
    if not 2 <= len(qubits) <= MOST_QUBITS or any(isinstance(step.angle, ParameterExpression) for step in turns):
        return None
    if not all(math.isfinite(fixed_angle(step)) for step in turns) or not any(step.qubits for step in turns):
        return None
    shape = tuple(
        (step[0], tuple(map(qubits.index, step.qubits)), fixed_angle(step) if isinstance(step, Rotation) else None)
        for step in steps
    )
    if (found := smaller_rotations(shape, len(qubits), LIMITS_WEIGHT.get())) is None:
        return None
    return list(placed(found, qubits, place, is_correction=any(step.is_correction for step in turns)))


# A circuit repeats a few gates in many places, and this takes far longer than the rest of their conversion.
@functools.lru_cache(maxsize=256)
def smaller_rotations(
    shape: tuple[tuple[str, tuple[int, ...], float | None], ...], count: int, limits_weight: bool
) -> Rotations | None:
    """`shape` has each step's name or letters, its qubits among `count`, and its angle if it is a rotation."""
    steps = [
        Named(name, list(own), "") if angle is None else Rotation(name, list(own), angle, "")
        for name, own, angle in shape
    ]
    moved, qubits = cliffords_last(list(steps)), list(range(count))
    named = [step for step in moved if isinstance(step, Named)]
    # A frame that changes weights counts as one `cx`.
    own = spreading(moved) + (0 if absorbed_frame(named, qubits).keeps_weights() else 1)
    if own < 1 or (found := rotations_of(matrix_of(steps, qubits))) is None:
        return None
    # With a swap, the steps move a letter through heavier strings, so any gain counts.
    most = own - 1e-6 if limits_weight and found.swaps_first else own / 2
    return found if spreading(placed(found, qubits, "", is_correction=False)) < most else None


def spreading(steps: Iterable[Step]) -> float:
    """How much the rotations hand on to strings of other weights."""
    return sum(abs(math.sin(fixed_angle(own))) for own in steps if isinstance(own, Rotation) and len(own.qubits) > 1)


def shortest_circuit(gates: list[Named], qubits: list[int], place: str) -> list[Named]:
    circuit, bits = QuantumCircuit(len(qubits)), {qubit: bit for bit, qubit in enumerate(qubits)}
    for gate in gates:
        getattr(circuit, gate.name)(*(bits[qubit] for qubit in gate.qubits))
    short = Clifford(circuit).to_circuit()
    found = [Named(own.name, [qubits[short.find_bit(bit).index] for bit in own.qubits], place) for own in short.data]
    return min(gates, found, key=lambda own: sum(gate.name[0] == "c" for gate in own))


def unabsorbed(gate: Named) -> Iterator[Step]:
    """A controlled gate as one quarter turn of both qubits, which a job with a limit on weight does not absorb."""
    if gate.name[0] != "c":
        yield gate
        return
    for letters, quarters in [("II", -1), *TURNS[gate.name]]:
        own = [qubit for letter, qubit in zip(letters, gate.qubits, strict=True) if letter != "I"]
        yield Rotation(letters.replace("I", ""), own, quarters * math.pi / 2, gate.place)
