"""OpenQASM 3. Qiskit's importer walks the file, but misreads arguments, ranges and modifiers. This reads those."""

import functools
import operator
import re
from typing import Any, TypeAlias

import numpy as np
import openqasm3
from openqasm3 import ast
from qiskit.circuit import (
    AnnotatedOperation,
    CircuitInstruction,
    ControlModifier,
    Gate,
    InverseModifier,
    Operation,
    ParameterExpression,
    PowerModifier,
    QuantumCircuit,
    Qubit,
)
from qiskit.circuit.library import GlobalPhaseGate, IGate, SXdgGate
from qiskit.quantum_info import Operator
from qiskit_qasm3_import import types
from qiskit_qasm3_import.converter import ConvertVisitor
from qiskit_qasm3_import.data import Scope, Symbol
from qiskit_qasm3_import.exceptions import raise_from_node
from qiskit_qasm3_import.expression import ValueResolver
from qiskit_qasm3_import.state import GateScope, State

from hashferry._native import InputError
from hashferry._qiskit_steps import MOST_KEPT_CONTROLS

Modifier: TypeAlias = ControlModifier | InverseModifier | PowerModifier

# The standard gates that are another with one control. Qiskit 2.0 does not find them for an annotated control.
CONTROLLED = {"x", "y", "z", "h", "s", "sdg", "sx", "swap", "p", "rx", "ry", "rz", "cx", "cz"}

ARITHMETIC = {"+": operator.add, "-": operator.sub, "*": operator.mul, "/": operator.truediv}
NUMBERS = {types.Angle, types.Float, types.Int, types.Uint}


def load_openqasm_3(text: str, name: str) -> QuantumCircuit:
    try:
        circuit = Importer(text).convert(openqasm3.parse(text)).circuit
    except ImportError:
        raise
    except Exception as error:
        # The parser lets many types through. Its error for bad syntax has no text, but its cause holds the token.
        cause = next(iter(getattr(error.__cause__, "args", ())), None)
        if token := getattr(cause, "offendingToken", None):
            raise InputError(f"{name}:{token.line},{token.column}: {token.text!r} was not expected here") from None
        raise InputError(f"{name}:{getattr(error, 'message', error)}") from None
    # Physical qubits such as `$3` get a layout that moves nothing, and whose methods fail.
    circuit._layout = None
    return circuit


class Values(ValueResolver):
    def __init__(self, context: State, strict: bool) -> None:
        super().__init__(context, strict)
        # Operands are looked at twice, which would otherwise double the work at each level of an expression.
        self._seen: dict[int, tuple[Any, types.Type]] = {}

    def visit(self, node: ast.Expression, context: None = None) -> tuple[Any, types.Type]:
        if id(node) not in self._seen:
            self._seen[id(node)] = super().visit(node)
        return self._seen[id(node)]

    def visit_BinaryExpression(self, node: ast.BinaryExpression) -> tuple[Any, types.Type]:
        (left, left_kind), (right, right_kind) = self.visit(node.lhs), self.visit(node.rhs)
        kinds = {type(left_kind), type(right_kind)}
        # A gate's angle is a plain number. Qiskit's importer refuses to add an integer to one, or to multiply two.
        if not self._strict and node.op.name in ARITHMETIC and types.Angle in kinds and kinds <= NUMBERS:
            return ARITHMETIC[node.op.name](left, right), types.Angle(left_kind.const and right_kind.const)
        value, kind = super().visit_BinaryExpression(node)
        if node.op.name == "/" and isinstance(kind, types.Int | types.Uint) and kind.const and left % right:
            raise_from_node(
                node, f"{left}/{right} divides integers, which rounds; write {left}.0/{right}, or the integer"
            )
        return value, kind

    def _index_collection(self, bits: Any, kind: types.Type, index: Any, node: ast.QASMNode) -> tuple[Any, types.Type]:
        found, found_kind = super()._index_collection(bits, kind, index, node)
        if not (isinstance(index, list) and isinstance(index[0], ast.RangeDefinition)):
            return found, found_kind
        step = self._integer(index[0].step, 1)
        first, last = (0, -1) if step > 0 else (-1, 0)
        first, last = self._integer(index[0].start, first), self._integer(index[0].end, last)
        if not all(-len(bits) <= end < len(bits) for end in (first, last)):
            raise_from_node(node, f"a range holds both of its ends, and this register has only {len(bits)} places")
        places = range(first % len(bits), last % len(bits) + (1 if step > 0 else -1), step)
        if not places:
            raise_from_node(node, "this range is empty")
        return [bits[place] for place in places], type(kind)(len(places))

    def _integer(self, node: ast.Expression | None, default: int) -> int:
        return default if node is None else int(self.visit(node)[0])


class Importer(ConvertVisitor):
    def __init__(self, text: str) -> None:
        super().__init__()
        self._defines_sxdg = bool(re.search(r"\bgate\s+sxdg\b", text))

    def _resolve_generic(self, node: ast.Expression, context: State, strict: bool) -> Any:
        return Values(context, strict).resolve(node)

    def visit_Include(self, node: ast.Include, context: State) -> State:
        context = super().visit_Include(node, context)
        # A noise model knows it by its name.
        context.symbol_table.get("id").data = IGate
        # Cirq takes it for a standard gate.
        return context if self._defines_sxdg else self._define_gate("sxdg", SXdgGate, 0, 1, node, context)

    def visit_QuantumGateDefinition(self, node: ast.QuantumGateDefinition, context: State) -> State:
        """Each call reads the body anew with its own angles, among the names that were known here."""
        known = State()
        known.symbol_table[0].symbols.update(context.symbol_table[0].symbols)

        @functools.cache
        def body(*angles: ParameterExpression | float) -> QuantumCircuit:
            with GateScope(known) as inner:
                inner.circuit.add_bits([Qubit() for _ in node.qubits])
                for name, angle in zip(node.arguments, angles, strict=True):
                    inner.symbol_table.insert(Symbol(name.name, angle, types.Angle(), Scope.GATE, node))
                    inner.all_parameters.update(getattr(angle, "parameters", ()))
                for name, qubit in zip(node.qubits, inner.circuit.qubits, strict=True):
                    inner.symbol_table.insert(Symbol(name.name, qubit, types.Qubit(), Scope.GATE, node))
                for statement in node.body:
                    self.visit(statement, inner)
            return inner.circuit

        context = super().visit_QuantumGateDefinition(node, context)
        name = node.name.name
        context.symbol_table.get(name).data = lambda *angles: gate_of(name, angles, body(*angles).copy())
        return context

    def visit_QuantumGate(self, node: ast.QuantumGate, context: State) -> State:
        # Qiskit's gates would take one more angle for their label, or for the state of their control.
        wanted = getattr(getattr(context.symbol_table.get(node.name.name, node), "type", None), "n_classical", None)
        if isinstance(wanted, int) and wanted != len(node.arguments):
            raise_from_node(node, f"'{node.name.name}' takes {wanted} angles, not {len(node.arguments)}")
        return super().visit_QuantumGate(node, context)

    def visit_ForInLoop(self, node: ast.ForInLoop, context: State) -> State:
        try:
            return super().visit_ForInLoop(node, context)
        except TypeError:
            # Qiskit cannot choose a qubit by the loop's variable, and names no line.
            raise_from_node(node, "this `for` loop is control flow; write out its gates")
            raise

    def visit_QuantumPhase(self, node: ast.QuantumPhase, context: State) -> State:
        gate = GlobalPhaseGate(self._resolve_angle(node.argument, context))
        for modifier in reversed(node.modifiers):
            gate = self._apply_gate_modifier(modifier, gate, context)
        given = [self._resolve_qarg(qubit, context) for qubit in node.qubits]
        for qubits in self._broadcast_gate(given, node) if given else [()]:
            if isinstance(gate, GlobalPhaseGate):
                context.circuit.global_phase += gate.params[0]
            else:
                context.circuit.append(gate, qubits[: gate.num_qubits])
        return context

    def _apply_gate_modifier(self, node: ast.QuantumGateModifier, gate: Operation, context: State) -> Operation:
        if node.modifier.name == "inv":
            return modified(gate, InverseModifier())
        if node.modifier.name == "pow":
            return modified(gate, PowerModifier(self._resolve_constant_float(node.argument, context)))
        count = 1 if node.argument is None else self._resolve_constant_int(node.argument, context)
        return modified(gate, ControlModifier(count, 2**count - 1 if node.modifier.name == "ctrl" else 0))


def gate_of(name: str, angles: Any, body: QuantumCircuit) -> Gate:
    gate = Gate(name, body.num_qubits, list(angles))
    gate.definition = body
    return gate


def modified(gate: Operation, modifier: Modifier) -> Operation:
    """Qiskit's own controls and inverses can be wrong, so the modifier is kept for the converter to apply.

    Only a standard gate stands in for it, as `cx` does for `ctrl @ x`, since a noise model knows that by its name.
    """
    if isinstance(gate, AnnotatedOperation):
        # Qiskit cannot assign the parameters of one that holds another.
        return AnnotatedOperation(gate.base_op, [*gate.modifiers, modifier])
    kept = AnnotatedOperation(gate, modifier)
    # A controlled gate's own `is_parameterized` is always false.
    has_input = any(isinstance(angle, ParameterExpression) for angle in gate.params)
    is_root = isinstance(modifier, PowerModifier) and modifier.power != round(modifier.power)
    if not CircuitInstruction(gate).is_standard_gate() or (is_root and has_input):
        return kept
    if isinstance(modifier, InverseModifier):
        plain = gate.inverse()
    elif isinstance(modifier, ControlModifier):
        is_wide = modifier.num_ctrl_qubits > MOST_KEPT_CONTROLS and gate.name in ("p", "rx", "ry", "rz")
        is_standard = gate.name in CONTROLLED and modifier.num_ctrl_qubits == 1
        is_annotated = not is_standard and (not is_wide or has_input)
        plain = gate.control(modifier.num_ctrl_qubits, ctrl_state=modifier.ctrl_state, annotated=is_annotated)
        if is_wide:
            return plain
    else:
        plain = gate.power(modifier.power, annotated=True)
    if not CircuitInstruction(plain).is_standard_gate():
        return kept
    # The principal root of a rotation is a part of its angle only if that is small.
    return kept if is_root and np.abs(Operator(plain).data - Operator(kept).data).max() > 1e-12 else plain
