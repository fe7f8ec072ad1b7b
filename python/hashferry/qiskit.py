"""Qiskit's circuits and operators as `pauli` jobs. It needs `pip install 'hashferry[qiskit]'`."""

import contextlib
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray
from qiskit.circuit import Parameter, ParameterExpression, QuantumCircuit
from qiskit.quantum_info import Clifford, PauliList, SparsePauliOp
from qiskit.transpiler import TranspileLayout

from hashferry._driver import job_text
from hashferry._estimator import Estimator
from hashferry._native import InputError, check_job
from hashferry._notes import Conversion, is_converted_noise, note
from hashferry._qasm import load
from hashferry._qiskit_matrices import LIMITS_WEIGHT
from hashferry._qiskit_noise import Model
from hashferry._qiskit_parts import CLIFFORDS as CLIFFORDS
from hashferry._qiskit_parts import Named, Noise, Rotation, Step, quarter_turns
from hashferry._qiskit_steps import steps, steps_by_instruction
from hashferry._qiskit_terms import Observable, paulis, term_count, terms, unmerged_terms
from hashferry._strings import real, string

__all__ = ["Estimator", "gates", "job", "load", "operator", "terms"]

Entry = dict[str, Any]

# Transpilers write Clifford gates as rotations of one qubit by π/2.
QUARTER_TURNS = {"X": ["sx"], "Y": ["z", "h"], "Z": ["s"]}

# These fields conflict with no circuit, so a job that has no others need not be read at once.
CUT_OFFS = {"min_coefficient", "max_weight", "max_length", "max_terms", "errors", "estimate", "absorb"}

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
    that `initial_state`, the preparation, a pool, readouts, the operator's files and steps at the start are on those
    where it starts. `end_laid_out` says that steps at the end are on those where it ends.
    """
    point, summed, has_term_values = point_of(circuit, parameters), paulis(observable), bool(fields.get("term_values"))
    known, layout, model = Conversion(), layout_of(circuit), None if noise is None else Model(noise)
    check_qubits(circuit, summed, laid_out, has_term_values)
    if layout is not None:
        known.start_moved = not (start_laid_out or is_in_order(layout.initial_index_layout(filter_ancillas=True)))
        known.end_moved = not (end_laid_out or is_in_order(layout.final_index_layout()))
    used = set(() if fields.get("initial_state") is None else fields["initial_state"])
    if preparation is not None:
        fields["preparation"] = prepared(preparation, circuit.num_qubits, known, used, model)
    token = LIMITS_WEIGHT.set(fields.get("max_weight") is not None and fields.get("max_length") is None)
    try:
        own = converted(circuit, known, used, model)
    finally:
        LIMITS_WEIGHT.reset(token)
    # A factor of 0 is one, and False is none.
    if noise_factor is not None and (noise_factor or np.asarray(noise_factor).dtype != bool):
        tie_rates(own, len(point))
        known.noise_parameter = len(point)
        point.append(float(noise_factor))
    if any(map(is_quarter_turn, own)):
        fields.setdefault("absorb", True)
    listed = unmerged_terms(observable) if has_term_values else terms(summed)
    is_unsure = not laid_out and is_moved(circuit, summed, has_term_values=True)
    if listed and (is_unsure or not len(listed) == len(summed) == term_count(observable)):
        note(listed[0], merged=True)
    found = {
        "kind": "pauli",
        "qubits": circuit.num_qubits,
        "observable": listed,
        "gates": own,
        "parameters": point,
        **known.as_fields(),
        **fields,
    }
    # The launcher makes the same check, whatever is added later. It names a field of the wrong form too.
    with contextlib.suppress(TypeError, ValueError):
        if fields.keys() - CUT_OFFS:
            check_job(job_text(found).encode(), only_conflicts=True)
    return found


def gates(
    circuit: QuantumCircuit,
    parameters: Iterable[Parameter] = (),
    *,
    noise: object = None,
    noise_factor: bool = False,
    laid_out: bool = False,
) -> list[Entry]:
    """A circuit as a step for `PauliJob.grow`. `parameters` are those of the job's circuit, in their order.

    `noise_factor` says that the job has one, which then multiplies the step's rates too. `laid_out` takes a transpiled
    circuit's gates as they stand, though they move its qubits or lack its swaps.
    """
    if not laid_out:
        check_unmoved(circuit, "step")
    if not isinstance(noise_factor, bool):
        raise InputError("a step takes noise_factor=True, and the factor itself is the last of the job's parameters")
    qubits, model, parameters = range(circuit.num_qubits), None if noise is None else Model(noise), list(parameters)
    own = entries(unitary(steps(circuit, qubits, model=model), set(qubits), {}), numbered(parameters))
    if noise_factor:
        tie_rates(own, len(parameters))
    return own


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


def point_of(circuit: QuantumCircuit, parameters: ArrayLike | Mapping[Parameter, float]) -> list[float]:
    if isinstance(parameters, Mapping):
        if missing := [parameter for parameter in circuit.parameters if parameter not in parameters]:
            raise InputError(f"the point has no value for the parameter {missing[0]}")
        parameters = [parameters[parameter] for parameter in circuit.parameters]
    point = np.asarray(parameters).astype(np.float64, casting="same_kind")
    if point.shape != (circuit.num_parameters,):
        raise InputError(f"the circuit has {circuit.num_parameters} parameters, but the point has shape {point.shape}")
    return list(point.tolist())


def layout_of(circuit: QuantumCircuit) -> TranspileLayout | None:
    """Qiskit's importer gives physical qubits such as `$3` a layout that moves nothing, and whose methods fail."""
    layout = circuit.layout
    is_idle = layout is not None and layout._input_qubit_count is None and layout.final_layout is None
    return None if is_idle and is_in_order(layout.initial_index_layout()) else layout


def check_qubits(circuit: QuantumCircuit, observable: SparsePauliOp, laid_out: bool, has_term_values: bool) -> None:
    remedy = "The circuit was transpiled, so it takes observable.apply_layout(circuit.layout)"
    if observable.num_qubits != circuit.num_qubits:
        counts = f"the circuit has {circuit.num_qubits} qubits, but the observable has {observable.num_qubits}"
        raise InputError(counts if layout_of(circuit) is None else f"{counts}. {remedy}")
    if not laid_out and is_moved(circuit, observable, has_term_values):
        raise InputError(f"{remedy}. Nothing shows whether that was done, so then also say laid_out=True")


def is_moved(circuit: QuantumCircuit, observable: SparsePauliOp, has_term_values: bool) -> bool:
    """Whether the layout would change the answer. On a wider device, the width shows that it was applied."""
    layout = layout_of(circuit)
    if layout is None or len(places := layout.final_index_layout()) != circuit.num_qubits:
        return False
    if has_term_values:
        return bool(observable.apply_layout(places).paulis != observable.paulis)
    # Equal strings are added up first, or their rounding would pass for a difference.
    merged = observable.simplify(atol=0, rtol=0)
    return bool((merged - merged.apply_layout(places)).simplify(atol=0, rtol=0).coeffs.any())


def check_unmoved(circuit: QuantumCircuit, role: str) -> None:
    """Other gates go before or after a step or a preparation, and know nothing of its layout."""
    layout = layout_of(circuit)
    if layout is not None and not (
        is_in_order(layout.initial_index_layout(filter_ancillas=True)) and is_in_order(layout.routing_permutation())
    ):
        raise InputError(
            f"the {role} was transpiled, which moved its qubits or took out its swaps. Give the circuit from before it "
            "was transpiled. To take its gates as they stand, use hashferry.qiskit.gates(circuit, laid_out=True)"
        )


def is_in_order(places: Sequence[int]) -> bool:
    return all(place == qubit for qubit, place in enumerate(places))


def converted(circuit: QuantumCircuit, known: Conversion, used: set[int], model: Model | None) -> list[Entry]:
    found: list[Entry] = []
    indices, instructions = numbered(circuit.parameters), []
    for wires, own in steps_by_instruction(circuit, range(circuit.num_qubits), model=model):
        added = entries(unitary(own, used, known.resets, known.measurements), indices)
        instructions.append(f"{len(added)}:{','.join(map(str, wires))}")
        found += added
    return known.framed(found, " ".join(instructions))


def tie_rates(own: Iterable[Entry], parameter: int) -> None:
    for entry in filter(is_converted_noise, own):
        note(entry, rate="factored").update(parameter=parameter, scale=entry.pop("rate"))


def prepared(
    preparation: QuantumCircuit | Clifford | Sequence[Entry],
    qubits: int,
    known: Conversion,
    used: set[int],
    model: Model | None,
) -> list[Entry]:
    if isinstance(preparation, Clifford):
        # It names no gates that a model could know.
        preparation, model = preparation.to_circuit(), None
    if not isinstance(preparation, QuantumCircuit):
        return list(preparation)
    check_unmoved(preparation, "preparation")
    if preparation.num_qubits != qubits:
        raise InputError(f"the circuit has {qubits} qubits, but the preparation has {preparation.num_qubits}")
    found: list[Entry] = []
    for step in unitary(steps(preparation, range(qubits), model=model), used, known.earlier_resets):
        if isinstance(step, Noise):
            raise InputError(
                f"a preparation cannot hold {step.place}. Put its gates at the start of the circuit. "
                "For a state that is made without noise, give preparation=hashferry.qiskit.gates(circuit)"
            )
        own = entries([step], numbered(preparation.parameters))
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


def numbered(parameters: Iterable[Parameter]) -> dict[Parameter, int]:
    return {parameter: index for index, parameter in enumerate(parameters)}


def entries(all_steps: Iterable[Step], indices: Mapping[Parameter, int]) -> list[Entry]:
    found: list[Entry] = []
    for step in all_steps:
        if isinstance(step, Rotation):
            found += rotations(step, indices)
        elif isinstance(step, Noise):
            channels = ({"noise": string(letters, step.qubits), "rate": rate} for letters, rate in step.generators)
            found += (note(channel, rate="fixed") for channel in channels)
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


def is_quarter_turn(entry: Entry) -> bool:
    return "angle" in entry and quarter_turns(entry["angle"]) is not None
