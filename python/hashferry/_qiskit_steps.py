"""Qiskit's circuits as named gates, Pauli rotations and noise. Phases are kept, since a control makes them count."""

import contextvars
import itertools
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from qiskit.circuit import (
    AnnotatedOperation,
    Barrier,
    CircuitInstruction,
    ControlledGate,
    ControlModifier,
    Delay,
    Gate,
    InverseModifier,
    Measure,
    Operation,
    ParameterExpression,
    QuantumCircuit,
    Reset,
    library,
)
from qiskit.circuit.library import Initialize, PauliEvolutionGate, UCGate, UnitaryGate, get_standard_gate_name_mapping
from qiskit.exceptions import QiskitError
from qiskit.quantum_info import Kraus, Operator, SparsePauliOp
from qiskit.synthesis import LieTrotter

from hashferry._native import InputError
from hashferry._qiskit_definitions import definition, is_reversed
from hashferry._qiskit_frames import cliffords_last, gate_steps, subcircuit_steps
from hashferry._qiskit_matrices import Matrix, placed, rotations_of, small_rotations
from hashferry._qiskit_multiplexers import merged_difference
from hashferry._qiskit_noise import Model, generators
from hashferry._qiskit_parts import CLIFFORDS, Named, Noise, Rotation, Step, inverse
from hashferry._qiskit_states import (
    amplitudes,
    correcting_rotations,
    error_of,
    forward_gate,
    is_undoing,
    preparing_rotations,
    state_before,
)
from hashferry._qiskit_terms import paulis
from hashferry._strings import first_clash, string

# The rotations that make up a gate, in order: each one's string, the place of its angle, and a factor for that.
ROTATIONS = {name: [(name[1:].upper(), 0, 1)] for name in ("rx", "ry", "rz", "rxx", "ryy", "rzz", "rzx")}
ROTATIONS |= {
    "p": [("Z", 0, 1), ("", 0, -1)],
    "u": [("Z", 2, 1), ("Y", 0, 1), ("Z", 1, 1), ("", 1, -1), ("", 2, -1)],
    "global_phase": [("", 0, -2)],
}

# Qiskit 2.0 lacks it.
PRODUCT_ROTATION: Any = getattr(library, "PauliProductRotationGate", ())

# Each control of an annotated rotation doubles the rotations that it takes.
MOST_CONTROLS = 16
# With more, Qiskit's circuit for a plain rotation is shorter.
MOST_KEPT_CONTROLS = 6

# Qiskit's circuit for a matrix may be off by about 1e-4. One that is off by more than this is wrong.
MATRIX_ERROR = 1e-2

# Qiskit's circuit for a state or a control is corrected if it is further off than the first. Others are refused beyond
# the second, since Qiskit takes their numbers only to 1e-10.
STATE_ERROR = 1e-12
DEFINITION_ERROR = 1e-9

# While it is set, an evolution gate with no formula of its own takes Qiskit's default, and its place is added here.
DEFAULT_FORMULAS: contextvars.ContextVar[list[str] | None] = contextvars.ContextVar("default formulas", default=None)


def steps(
    circuit: QuantumCircuit, outer_qubits: Sequence[int], within: str = "", model: Model | None = None
) -> Iterator[Step]:
    """A circuit on these qubits, in order, with the noise that a model gives its instructions."""
    yield Rotation("", [], -2 * circuit.global_phase, within or "the circuit's phase")
    for _, own in steps_by_instruction(circuit, outer_qubits, within, model):
        yield from own


def steps_by_instruction(
    circuit: QuantumCircuit, outer_qubits: Sequence[int], within: str = "", model: Model | None = None
) -> Iterator[tuple[list[int], Iterator[Step]]]:
    """The same without the phase: each instruction's qubits, and its steps."""
    for instruction in circuit.data:
        qubits = [outer_qubits[circuit.find_bit(qubit).index] for qubit in instruction.qubits]
        place = f"{instruction.name!r} on qubits {qubits}" + (f", within {within}" if within else "")
        own, errors = (
            instruction_steps(instruction, qubits, place),
            model and model.generators(instruction, qubits, place),
        )
        noise = [Noise(errors, qubits, f"the noise on {place}")] if errors else []
        yield qubits, itertools.chain(noise, own) if instruction.name == "measure" else itertools.chain(own, noise)


def instruction_steps(instruction: CircuitInstruction, qubits: list[int], place: str) -> Iterator[Step]:
    # A user's own gate may have any name.
    name = instruction.name if instruction.is_standard_gate() else None
    if name in CLIFFORDS:
        yield Named(name, qubits, place)
    elif name in ROTATIONS:
        for letters, number, factor in ROTATIONS[name]:
            angle = instruction.params[number]
            yield Rotation(letters, qubits[: len(letters)], angle if factor == 1 else factor * angle, place)
    else:
        operation = instruction.operation
        own = list(operation_steps(operation, qubits, place))
        yield from (subcircuit_steps if is_subcircuit(operation) else gate_steps)(own, qubits, place)


def is_subcircuit(operation: Operation) -> bool:
    """Whether its definition is a part of the user's circuit, and not just one of Qiskit's ways to write a gate."""
    if isinstance(operation, AnnotatedOperation):
        modifiers = operation.modifiers
        return is_subcircuit(operation.base_op) and not any(isinstance(own, ControlModifier) for own in modifiers)
    kind = getattr(operation, "base_class", type(operation))
    return not (isinstance(operation, ControlledGate) or kind.__module__.startswith("qiskit.circuit.library."))


def operation_steps(operation: Operation, qubits: list[int], place: str) -> Iterator[Step]:
    if isinstance(operation, AnnotatedOperation):
        yield from annotated_steps(operation, qubits, place)
    elif (error := getattr(operation, "_quantum_error", None)) is not None:
        yield Noise(generators(error, place), qubits, place)
    elif operation.name == "kraus" and not isinstance(operation, Gate):
        yield Noise(generators(Kraus(list(operation.params)), place), qubits, place)
    elif isinstance(operation, PRODUCT_ROTATION):
        # Its definition lacks the phase of a rotation about the identity.
        ((letters, own, sign),) = SparsePauliOp(operation.pauli()).to_sparse_list()
        yield Rotation(letters, [qubits[qubit] for qubit in own], sign.real * operation.params[0], place, not letters)
    elif is_matrix(operation):
        yield from matrix_steps(operation, qubits, place)
    elif (circuit := definition(operation, place)) is not None:
        yield from defined_steps(operation, circuit, qubits, place)
    elif isinstance(operation, Measure | Reset):
        yield Named("measure" if isinstance(operation, Measure) else "reset", qubits, place)
    elif hasattr(operation, "__array__") and not operation.is_parameterized():
        yield from matrix_steps(UnitaryGate(operation), qubits, place)
    elif not isinstance(operation, Barrier | Delay):
        raise InputError(f"{place} cannot be expressed by rotations and Clifford gates")


def defined_steps(operation: Operation, circuit: QuantumCircuit, qubits: list[int], place: str) -> Iterator[Step]:
    """Those of a gate's definition, unless that is not what the gate means."""
    check_formula(operation, place)
    if is_reversed(operation):
        yield from steps(circuit, qubits, place)
        return
    if isinstance(operation, ControlledGate) and (own := corrected_control(operation, qubits, place)):
        yield from own
        return
    if isinstance(operation, Initialize):
        yield from initializing_steps(circuit, qubits, place)
    elif amplitudes(operation) is not None:
        yield from corrected_preparation(operation, qubits, place, are_zeros=False) or steps(circuit, qubits, place)
    elif (
        isinstance(operation, UCGate)
        and not operation.up_to_diagonal
        and ((merged := merged_difference(operation)) > STATE_ERROR)
    ):
        raise InputError(f"Qiskit has merged blocks of {place} that differ by {merged:.1g}; give it mux_simp=False")
    elif (error := error_of(circuit, operation)) <= DEFINITION_ERROR:
        yield from steps(circuit, qubits, place)
    else:
        raise InputError(
            f"Qiskit's circuit for {place} is off by {error:.1g}; give its whole matrix to circuit.unitary"
        )


def initializing_steps(circuit: QuantumCircuit, qubits: list[int], place: str) -> Iterator[Step]:
    """For the definition of `initialize`. Its resets leave zeros, so its preparation need be right only on those."""
    *resets, (_, preparing) = steps_by_instruction(circuit, qubits, place)
    yield from itertools.chain(*(own for _, own in resets))
    own = corrected_preparation(circuit.data[-1].operation, qubits, place, are_zeros=True)
    yield from gate_steps(own, qubits, place) if own else preparing


def corrected_preparation(gate: Operation, qubits: list[int], place: str, *, are_zeros: bool) -> list[Step]:
    """Empty if the definition will do. Otherwise the steps differ from that by no more than it misses its state.

    An inverse goes by the gate that it undoes, so that the two always cancel.
    """
    if (state := amplitudes(gate)) is None:
        return []
    circuit = definition(forward := forward_gate(gate), place)
    if error_of(circuit, forward) <= STATE_ERROR:
        return []
    # Qiskit's own matrices in that circuit need not be unitary, so the correction goes by the steps that they become.
    kept = [] if are_zeros else list(steps(circuit, qubits, place))
    turns = preparing_rotations(state) if are_zeros else correcting_rotations(state_before(kept, qubits, state))
    made = [Rotation(letters, [qubits[bit] for bit in own], angle, place, True) for letters, own, angle in turns] + kept
    return [inverse(step) for step in reversed(made)] if is_undoing(gate) else made


def corrected_control(gate: ControlledGate, qubits: list[int], place: str) -> list[Step]:
    """Empty if the definition will do, which no longer shows the evolution gates and matrices in the base gate."""
    base, controls = gate.base_gate, gate.num_ctrl_qubits
    inner = list(instruction_steps(CircuitInstruction(base), qubits[controls : controls + base.num_qubits], place))
    turns = [step for step in inner if isinstance(step, Rotation)]
    if not is_controlled_rotation(gate):
        if not (is_closed(gate) and any(step.is_correction and not is_tiny(step.angle) for step in turns)):
            return []
        # Assigning a circuit's parameters does not reach those within a base gate.
        has_parameters = any(isinstance(step.angle, ParameterExpression) for step in turns)
        if controls + base.num_qubits != len(qubits) or has_parameters:
            raise InputError(f"Qiskit's circuit for {place} rounds a matrix or a state; give that a control of its own")
    return [own for step in cliffords_last(inner) for own in controlled(step, qubits[:controls], gate.ctrl_state)]


def is_controlled_rotation(gate: ControlledGate) -> bool:
    """Qiskit's circuit for one has Toffoli gates that undo each other, and a limit on weight would cut between them."""
    base, controls = gate.base_gate, gate.num_ctrl_qubits
    if CircuitInstruction(gate).is_standard_gate() or not CircuitInstruction(base).is_standard_gate():
        return False
    # The base gate of `cu` lacks its phase.
    has_angles = len(base.params) > 0 and base.name != "u"
    return has_angles and controls <= MOST_KEPT_CONTROLS and controls + base.num_qubits == gate.num_qubits


def is_tiny(angle: ParameterExpression | float) -> bool:
    return not isinstance(angle, ParameterExpression) and abs(angle) <= STATE_ERROR


def check_formula(gate: Operation, place: str) -> None:
    """An evolution gate means the exact exponential, but its definition is one Trotter step unless a user chose."""
    if not isinstance(gate, PauliEvolutionGate) or vars(gate.synthesis) != vars(LieTrotter()):
        return
    parts = gate.operator if isinstance(gate.operator, list) else [gate.operator]
    entries = [entry for part in parts for entry in paulis(part).to_sparse_list() if entry[2] != 0]
    if clash := first_clash([{"pauli": string(*entry[:2])} for entry in entries]):
        if (places := DEFAULT_FORMULAS.get()) is not None:
            return places.append(place)
        raise InputError(
            f"{place} has the terms {clash}, which do not commute, so it needs a product formula. Give it one, such as "
            "synthesis=SuzukiTrotter(reps=10). For one step of LieTrotter, Qiskit's default, use circuit.decompose()"
        )


def is_closed(gate: Operation) -> bool:
    """A gate with an open control is not. Its definition holds the closed one, which must not be corrected twice."""
    return isinstance(gate, ControlledGate) and gate.ctrl_state == 2**gate.num_ctrl_qubits - 1


def is_matrix(gate: Operation) -> bool:
    is_controlled = is_closed(gate) and gate.num_ctrl_qubits + gate.base_gate.num_qubits == gate.num_qubits
    return isinstance(gate.base_gate if is_controlled else gate, UnitaryGate)


def matrix_steps(gate: UnitaryGate | ControlledGate, qubits: list[int], place: str) -> Iterator[Step]:
    """Our own rotations, or else Qiskit's circuit. That may round the matrix, so small rotations make up for it."""
    if not qubits:
        yield Rotation("", [], -2 * float(np.angle(gate.to_matrix()[0, 0])), place)
        return
    is_controlled = isinstance(gate, ControlledGate)
    exact = AnnotatedOperation(gate.base_gate, ControlModifier(gate.num_ctrl_qubits)) if is_controlled else gate
    matrix = Operator(exact).data
    if (own := rotations_of(matrix)) is not None:
        yield from placed(own, qubits, place, is_correction=not has_exact_circuit(gate, matrix))
        return
    circuit = definition(gate, place)
    rest = matrix @ Operator(circuit).data.conj().T
    if np.abs(rest - np.eye(len(rest))).max() > MATRIX_ERROR or (own := small_rotations(rest)) is None:
        raise InputError(f"Qiskit's circuit for {place} does not have its matrix")
    yield from steps(circuit, qubits, place)
    yield from placed(own, qubits, place, is_correction=True)


def has_exact_circuit(gate: Operation, matrix: Matrix) -> bool:
    """If not, Qiskit's circuit for a control of the gate is not exact either."""
    try:
        return bool(np.abs(Operator(definition(gate, "")).data - matrix).max() <= STATE_ERROR)
    except InputError:
        return False


def annotated_steps(operation: AnnotatedOperation, qubits: list[int], place: str) -> Iterator[Step]:
    """Qiskit's own synthesis of these fails on unbound parameters."""
    if not operation.modifiers:
        yield from instruction_steps(CircuitInstruction(operation.base_op), qubits, place)
        return
    *others, modifier = operation.modifiers
    controls = modifier.num_ctrl_qubits if isinstance(modifier, ControlModifier) else 0
    inner = list(annotated_steps(AnnotatedOperation(operation.base_op, others), qubits[controls:], place))
    if any(isinstance(step, Named) and step.name not in CLIFFORDS for step in inner):
        raise InputError(f"{place} modifies a measurement or a reset")
    if isinstance(modifier, ControlModifier):
        for step in cliffords_last(inner):
            yield from controlled(step, qubits[:controls], modifier.ctrl_state)
        return
    power = -1 if isinstance(modifier, InverseModifier) else modifier.power
    if not isinstance(power, ParameterExpression) and power == round(power):
        yield from (inner if power > 0 else [inverse(step) for step in reversed(inner)]) * abs(round(power))
        return
    try:
        matrix = Operator(operation)
    except (QiskitError, TypeError, ValueError):
        raise InputError(f"{place} has the power {power}, which is not linear in its parameters") from None
    yield from matrix_steps(UnitaryGate(matrix), qubits, place)


def controlled(step: Step, controls: list[int], state: int) -> Iterator[Step]:
    if isinstance(step, Noise):
        raise InputError(f"{step.place} is noise, which takes no control")
    if isinstance(step, Named):
        gate = get_standard_gate_name_mapping()[step.name].control(len(controls), ctrl_state=state, annotated=False)
        yield from instruction_steps(CircuitInstruction(gate), controls + step.qubits, step.place)
    elif isinstance(step.angle, ParameterExpression) or step.angle != 0:
        if len(controls) > MOST_CONTROLS:
            raise InputError(f"{step.place} has more than the limit of {MOST_CONTROLS} controls; transpile it first")
        # The projector on a control's 0 is (1 + Z) / 2, and on its 1 it is (1 - Z) / 2.
        for chosen in range(2 ** len(controls)):
            qubits = list(itertools.compress(controls, (chosen >> bit & 1 for bit in itertools.count())))
            angle = step.angle * ((-1) ** (chosen & state).bit_count() / 2 ** len(controls))
            yield step._replace(letters=step.letters + "Z" * len(qubits), qubits=step.qubits + qubits, angle=angle)
