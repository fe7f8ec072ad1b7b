"""Qiskit's circuits and operators as `pauli` jobs. It needs `pip install 'hashferry[qiskit]'`."""

import math
import os
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray
from qiskit import qasm2, qasm3
from qiskit.circuit import Parameter, ParameterExpression, QuantumCircuit
from qiskit.quantum_info import Clifford, PauliList, SparsePauliOp

from hashferry._estimator import Estimator
from hashferry._native import InputError
from hashferry._qiskit_noise import Model
from hashferry._qiskit_steps import CLIFFORDS as CLIFFORDS
from hashferry._qiskit_steps import Named, Noise, Rotation, Step, steps
from hashferry._qiskit_terms import Observable, paulis, terms, unmerged_terms
from hashferry._start import GuardedQubits
from hashferry._strings import real, string

__all__ = ["Estimator", "gates", "job", "load", "operator", "terms"]

Entry = dict[str, Any]

# Transpilers write Clifford gates as rotations of one qubit by π/2.
QUARTER_TURNS = {"X": ["sx"], "Y": ["z", "h"], "Z": ["s"]}
ROUNDING = 1e-14

# A file need not name its version, but one of OpenQASM 3 can hardly do without its own standard gates.
OPENQASM_3 = re.compile(r"""\A\s*(OPENQASM\s+3|include\s*["']stdgates\.inc)""")

# Stands for 1 in a product.
UNIT = Parameter("hashferry's unit")


def job(
    circuit: QuantumCircuit,
    observable: Observable,
    parameters: ArrayLike | Mapping[Parameter, float] = (),
    *,
    preparation: QuantumCircuit | Clifford | Sequence[Entry] | None = None,
    noise: object = None,
    noise_factor: float | None = None,
    laid_out: bool = False,
    start_laid_out: bool = False,
    end_laid_out: bool = False,
    **fields: Any,
) -> Entry:
    """The job that takes an observable's expectation after a circuit, for `PauliJob` or to save as JSON.

    `parameters` and every later point are in the order of `circuit.parameters`. A `preparation` is a Clifford circuit
    that makes the state, before the circuit and before all that it gains; `[]` says that there is none. `fields` are
    any others of a job file, such as `min_coefficient`. An `InputError` names a gate that cannot be expressed.

    The circuit may hold Qiskit Aer's Pauli errors, and `noise` is a `NoiseModel` of those. A `noise_factor` is one more
    parameter, after the circuit's, which multiplies every rate. The job is built at that factor, so give the lowest.

    For a transpiled circuit, `laid_out` says that the observable is on the qubits where it ends. `start_laid_out` says
    that `initial_state`, the preparation, a pool and steps at the start are on those where it starts. `end_laid_out`
    says that steps at the end are on those where it ends.
    """
    point, observable = point_of(circuit, parameters), paulis(observable)
    check_qubits(circuit, observable, laid_out)
    qubits, layout = GuardedQubits(circuit.num_qubits), None if start_laid_out else circuit.layout
    qubits.are_moved = layout is not None and not is_in_order(layout.initial_index_layout(filter_ancillas=True))
    qubits.end_moved = not (end_laid_out or circuit.layout is None or is_in_order(circuit.layout.final_index_layout()))
    qubits.resets, qubits.earlier_resets, qubits.measurements = {}, {}, {}
    used = set(() if fields.get("initial_state") is None else fields["initial_state"])
    if preparation is not None:
        fields["preparation"] = prepared(preparation, circuit.num_qubits, used, qubits.earlier_resets)
    all_steps = steps(circuit, range(circuit.num_qubits), model=None if noise is None else Model(noise))
    own = entries(unitary(all_steps, used, qubits.resets, qubits.measurements), circuit.parameters)
    if noise_factor is not None:
        for entry in (entry for entry in own if "noise" in entry):
            entry.update(parameter=len(point), scale=entry.pop("rate"))
        point.append(float(noise_factor))
    qubits.check_fields(fields)
    if any(map(is_quarter_turn, own)):
        fields.setdefault("absorb", True)
    return {
        "kind": "pauli",
        "qubits": qubits if any(vars(qubits).values()) else int(qubits),
        "observable": unmerged_terms(observable) if fields.get("term_values") else terms(observable),
        "gates": own,
        "parameters": point,
        **fields,
    }


def gates(
    circuit: QuantumCircuit, parameters: Iterable[Parameter] = (), *, noise: object = None, laid_out: bool = False
) -> list[Entry]:
    """A circuit as a step for `PauliJob.grow`. `parameters` are those of the job's circuit, in their order.

    `laid_out` takes a transpiled circuit's gates as they stand, though they move its qubits or lack its swaps.
    """
    if not laid_out:
        check_unmoved(circuit, "step")
    qubits, model = range(circuit.num_qubits), None if noise is None else Model(noise)
    return entries(unitary(steps(circuit, qubits, model=model), set(qubits), {}), parameters)


def load(path: str | os.PathLike[str]) -> QuantumCircuit:
    """A file of OpenQASM 2 or 3. One of 2 may use the gates that Qiskit once added to `qelib1.inc`, or define them."""
    text = without_comments(Path(path))
    if not text.strip():
        raise InputError(f"{os.fspath(path)} holds no circuit")
    if OPENQASM_3.search(text):
        return load_openqasm_3(text, os.fspath(path))
    texts, seen = [text], {"qelib1.inc"}
    for own in texts:
        for _, name in re.findall(r"""include\s*(["'])(.*?)\1""", own):
            if name not in seen and (Path(path).parent / name).is_file():
                seen.add(name)
                texts.append(without_comments(Path(path).parent / name))
    defined = set(re.findall(r"\bgate\s+(\w+)", "\n".join(texts)))
    added = [gate for gate in qasm2.LEGACY_CUSTOM_INSTRUCTIONS if gate.name not in defined]
    try:
        return qasm2.loads(
            text,
            include_path=[Path(path).parent],
            custom_instructions=added,
            custom_classical=qasm2.LEGACY_CUSTOM_CLASSICAL,
        )
    except qasm2.QASM2ParseError as error:
        raise InputError(error.message.replace("<input>", os.fspath(path))) from None


def operator(part: NDArray[np.void], qubits: int) -> SparsePauliOp:
    """Some rows of `hashferry.operator_parts`, from a job of so many qubits. With no rows it is 0."""
    if "pauli" not in (part.dtype.names or ()):
        raise InputError("these rows hold no Pauli strings; a job with max_length writes Majorana strings")
    bits = np.unpackbits(part["pauli"], axis=1, bitorder="little").astype(bool)
    if part["pauli"].shape[1] != math.ceil(qubits / 4) or bits[:, 2 * qubits :].any():
        raise InputError(f"these rows are not from a job of {qubits} qubits")
    if len(part) == 0:
        return SparsePauliOp("I" * qubits, 0)
    strings = PauliList.from_symplectic(bits[:, 1 : 2 * qubits : 2], bits[:, : 2 * qubits : 2])
    return SparsePauliOp(strings, part["coefficient"])


def load_openqasm_3(text: str, name: str) -> QuantumCircuit:
    try:
        circuit = qasm3.loads(text)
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


def without_comments(path: Path) -> str:
    """Every other character keeps its line and its column."""
    text = path.read_text(encoding="utf-8-sig", errors="replace")
    return re.sub(r"//.*|(?s:/\*.*?\*/)", lambda comment: re.sub(".", " ", comment[0]), text)


def point_of(circuit: QuantumCircuit, parameters: ArrayLike | Mapping[Parameter, float]) -> list[float]:
    if isinstance(parameters, Mapping):
        if missing := [parameter for parameter in circuit.parameters if parameter not in parameters]:
            raise InputError(f"the point has no value for the parameter {missing[0]}")
        parameters = [parameters[parameter] for parameter in circuit.parameters]
    point = np.asarray(parameters).astype(np.float64, casting="same_kind")
    if point.shape != (circuit.num_parameters,):
        raise InputError(f"the circuit has {circuit.num_parameters} parameters, but the point has shape {point.shape}")
    return list(point.tolist())


def check_qubits(circuit: QuantumCircuit, observable: SparsePauliOp, laid_out: bool) -> None:
    remedy = "The circuit was transpiled, so it takes observable.apply_layout(circuit.layout)"
    if observable.num_qubits != circuit.num_qubits:
        counts = f"the circuit has {circuit.num_qubits} qubits, but the observable has {observable.num_qubits}"
        raise InputError(counts if circuit.layout is None else f"{counts}. {remedy}")
    # On a wider device the observable's own width shows that it was laid out. Here nothing can.
    if circuit.layout is not None and not laid_out:
        places = circuit.layout.final_index_layout()
        # Equal strings are added up first, or their rounding would pass for a difference.
        merged = observable.simplify(atol=0, rtol=0)
        moved = merged.apply_layout(places) if len(places) == circuit.num_qubits else merged
        if (merged - moved).simplify(atol=0, rtol=0).coeffs.any():
            raise InputError(f"{remedy}. Nothing shows whether that was done, so then also say laid_out=True")


def check_unmoved(circuit: QuantumCircuit, role: str) -> None:
    """Other gates go before or after a step or a preparation, and know nothing of its layout."""
    layout = circuit.layout
    if layout is not None and not (
        is_in_order(layout.initial_index_layout(filter_ancillas=True)) and is_in_order(layout.routing_permutation())
    ):
        raise InputError(
            f"the {role} was transpiled, which moved its qubits or took out its swaps. Give the circuit from before it "
            "was transpiled. To take its gates as they stand, use hashferry.qiskit.gates(circuit, laid_out=True)"
        )


def is_in_order(places: Sequence[int]) -> bool:
    return all(place == qubit for qubit, place in enumerate(places))


def prepared(
    preparation: QuantumCircuit | Clifford | Sequence[Entry], qubits: int, used: set[int], resets: dict[int, str]
) -> list[Entry]:
    if isinstance(preparation, Clifford):
        preparation = preparation.to_circuit()
    if not isinstance(preparation, QuantumCircuit):
        return list(preparation)
    check_unmoved(preparation, "preparation")
    if preparation.num_qubits != qubits:
        raise InputError(f"the circuit has {qubits} qubits, but the preparation has {preparation.num_qubits}")
    found: list[Entry] = []
    for step in unitary(steps(preparation, range(qubits)), used, resets):
        own = entries([step], preparation.parameters)
        if not all("gate" in entry or is_quarter_turn(entry) for entry in own):
            raise InputError(f"a preparation takes only Clifford gates, and {step.place} is not made of those")
        found += own
    return found


def unitary(
    all_steps: Iterable[Step], used: set[int], resets: dict[int, str], measured: dict[int, str] | None = None
) -> Iterator[Step]:
    """Leaves out phases, resets of qubits that are not yet `used`, and measurements that end the circuit.

    It adds those qubits to `resets` and to `measured`. Without the latter, a measurement is refused.
    """
    for step in all_steps:
        name = step.name if isinstance(step, Named) else None
        if name == "measure":
            if measured is None:
                raise InputError(f"{step.place} cannot be expressed, since other gates may follow it")
            measured.update(dict.fromkeys(step.qubits, step.place))
        elif measured and (earlier := [measured[qubit] for qubit in step.qubits if qubit in measured]):
            raise InputError(f"{earlier[0]} cannot be expressed, since {step.place} follows it")
        elif name == "reset":
            if not used.isdisjoint(step.qubits):
                raise InputError(f"{step.place} cannot be expressed, since the qubit may not be 0 there")
            resets.update(dict.fromkeys(step.qubits, step.place))
        elif step.qubits:
            used.update(step.qubits)
            yield step


def entries(all_steps: Iterable[Step], parameters: Iterable[Parameter]) -> list[Entry]:
    indices = {parameter: index for index, parameter in enumerate(parameters)}
    found: list[Entry] = []
    for step in all_steps:
        if isinstance(step, Rotation):
            found += rotations(step, indices)
        elif isinstance(step, Noise):
            found += ({"noise": string(letters, step.qubits), "rate": rate} for letters, rate in step.generators)
        else:
            found.append({"gate": step.name, "qubits": step.qubits})
    return found


def rotations(step: Rotation, indices: Mapping[Parameter, int]) -> Iterator[Entry]:
    """One rotation for each parameter in the angle, and one for the rest of it."""
    letters, qubits, angle, place, _ = step
    pauli = string(letters, qubits)
    if isinstance(angle, ParameterExpression):
        if unknown := [parameter for parameter in angle.parameters if parameter not in indices]:
            raise InputError(f"{place} has the parameter {unknown[0]}, which is not among the job's")
        for parameter in sorted(angle.parameters, key=indices.__getitem__):
            yield {"pauli": pauli, "parameter": indices[parameter], "scale": slope(angle, parameter, place)}
        try:
            angle = angle.bind(dict.fromkeys(angle.parameters, 0))
        except ZeroDivisionError:
            raise not_linear(angle, place) from None
    rest = real(complex(angle))
    if not math.isfinite(rest):
        raise InputError(f"{place} has the angle {rest}")
    turns = quarter_turns(rest)
    if turns is None:
        yield {"pauli": pauli, "angle": rest}
    elif letters in QUARTER_TURNS:
        yield from ({"gate": name, "qubits": qubits} for name in QUARTER_TURNS[letters] * (turns % 4))
    elif turns != 0:
        yield {"pauli": pauli, "angle": turns * math.pi / 2}


def slope(angle: ParameterExpression, parameter: Parameter, place: str) -> float:
    if isinstance(angle, Parameter):
        return 1.0
    try:
        # Qiskit 2.0 fails on a gradient that is a number of complex type, but not on an expression.
        found = (angle * UNIT).gradient(parameter)
        if isinstance(found, ParameterExpression):
            found = found.bind({UNIT: 1}, allow_unknown_parameters=True)
        return real(complex(found))
    except (TypeError, RuntimeError, ZeroDivisionError):
        raise not_linear(angle, place) from None


def not_linear(angle: ParameterExpression, place: str) -> InputError:
    return InputError(f"{place} has the angle {angle}, which is not linear in its parameters")


def quarter_turns(angle: float) -> int | None:
    turns = round(angle / (math.pi / 2))
    return turns if abs(angle - turns * math.pi / 2) <= ROUNDING else None


def is_quarter_turn(entry: Entry) -> bool:
    return "angle" in entry and quarter_turns(entry["angle"]) is not None
