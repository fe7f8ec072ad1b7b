"""The converters read the qubits and the formula that the user meant, or refuse."""

import copy
from pathlib import Path

import numpy as np
import pytest
from scipy.linalg import block_diag, expm

import hashferry
from hashferry import InputError, PauliJob

qiskit = pytest.importorskip("qiskit")
openfermion = pytest.importorskip("openfermion")

from qiskit import QuantumCircuit, transpile  # noqa: E402
from qiskit.circuit import AnnotatedOperation, ControlModifier, Parameter, PowerModifier  # noqa: E402
from qiskit.circuit.library import (  # noqa: E402
    CRYGate,
    GlobalPhaseGate,
    HamiltonianGate,
    Isometry,
    PauliEvolutionGate,
    StatePreparation,
    UCGate,
    XXPlusYYGate,
)
from qiskit.quantum_info import DensityMatrix, SparsePauliOp, Statevector, random_pauli_list, random_unitary  # noqa: E402
from qiskit.synthesis import LieTrotter, QDrift, SuzukiTrotter  # noqa: E402
from qiskit.transpiler import CouplingMap  # noqa: E402

import hashferry.openfermion  # noqa: E402
from hashferry.qiskit import gates, job, load, terms  # noqa: E402

BASIS = ["rz", "sx", "x", "cx"]
OBSERVABLE = SparsePauliOp(random_pauli_list(3, 30, seed=1, phase=False))


def value(fields: dict) -> float:
    with PauliJob(fields, 1, options=["--no-commit"]) as running:
        return running.evaluate().value


def exact(circuit: QuantumCircuit, observable: SparsePauliOp = OBSERVABLE) -> object:
    return pytest.approx(Statevector(circuit).expectation_value(observable).real, abs=1e-9)


def tangled() -> QuantumCircuit:
    circuit = QuantumCircuit(3)
    for qubit in range(3):
        circuit.ry(0.3 + 0.4 * qubit, qubit)
        circuit.cx(qubit, (qubit + 1) % 3)
    return circuit


def placed(circuit: QuantumCircuit, width: int, places: list[int]) -> QuantumCircuit:
    line = CouplingMap.from_line(width)
    return transpile(circuit, coupling_map=line, initial_layout=places, basis_gates=BASIS, seed_transpiler=1)


@pytest.mark.parametrize(("width", "places"), [(3, [2, 0, 1]), (5, [4, 2, 3])])
def test_what_goes_before_a_circuit_that_starts_elsewhere_must_say_its_qubits(width: int, places: list[int]) -> None:
    circuit, flip, step = placed(tangled(), width, places), QuantumCircuit(width), QuantumCircuit(3)
    flip.x(0)
    step.ry(0.7, 1)
    observable = OBSERVABLE.apply_layout(circuit.layout)
    fields = job(circuit, observable, laid_out=True, gradient=False, preparation=[])
    assert value(fields) == exact(tangled())
    for start in ({"initial_state": [0]}, {"preparation": gates(flip)}, {"pool": [terms("Y")]}):
        with pytest.raises(InputError, match=f"{next(iter(start))}.*start_laid_out=True"):
            job(circuit, observable, laid_out=True, **{"gradient": False, "preparation": [], **start})
        with pytest.raises(InputError, match="start_laid_out=True"):
            PauliJob({**fields, **start}, 1)
    with pytest.raises(InputError, match="start_laid_out=True"):
        job(circuit, observable, laid_out=True, preparation=flip)
    with PauliJob(fields, 1) as running, pytest.raises(InputError, match=r"a step.*start_laid_out=True"):
        running.grow(gates(step))

    said = job(circuit, observable, laid_out=True, start_laid_out=True, initial_state=places[:1], preparation=[])
    whole = QuantumCircuit(3)
    whole.x(0)
    with PauliJob({**said, "gradient": False}, 1) as running:
        grown = running.grow(gates(QuantumCircuit(width).compose(step, places)))
    assert grown.value == exact(whole.compose(step).compose(tangled()))


def test_a_circuit_that_starts_in_place_takes_its_state_unasked() -> None:
    circuit, whole = placed(tangled(), 4, [0, 1, 2]), QuantumCircuit(3)
    whole.x(0)
    fields = job(circuit, OBSERVABLE.apply_layout(circuit.layout), initial_state=[0])
    assert value(fields) == exact(whole.compose(tangled())) and "preparation" not in fields


def test_a_step_or_a_preparation_whose_qubits_were_moved_is_refused() -> None:
    swapped, chain = QuantumCircuit(3), QuantumCircuit(3)
    swapped.x(0)
    swapped.swap(0, 2)
    chain.cx(0, 1)
    for moved in (transpile(swapped, basis_gates=BASIS, optimization_level=2), placed(chain, 3, [2, 1, 0])):
        with pytest.raises(InputError, match="the step was transpiled"):
            gates(moved)
        with pytest.raises(InputError, match="the preparation was transpiled"):
            job(tangled(), OBSERVABLE, preparation=moved)
        fields = job(tangled(), OBSERVABLE, preparation=gates(moved, laid_out=True))
        assert value(fields) == exact(moved.compose(tangled()))
    for kept in (transpile(swapped, basis_gates=BASIS, optimization_level=1), placed(chain, 3, [0, 1, 2])):
        assert value(job(tangled(), OBSERVABLE, preparation=kept)) == exact(kept.compose(tangled()))


def test_an_evolution_gate_has_the_formula_and_the_time_that_it_has_now() -> None:
    energy = SparsePauliOp(["IXI", "IZZ", "YIY"], [1, 0.7, 0.4])

    def converted(gate: PauliEvolutionGate) -> dict:
        circuit = QuantumCircuit(3)
        circuit.append(gate, range(3))
        return job(circuit, OBSERVABLE)

    gate = PauliEvolutionGate(energy, 1.5)
    with pytest.raises(InputError, match="needs a product formula"):
        converted(gate)
    for steps, time in (1, 1.5), (4, 1.5), (4, 0.5):
        gate.synthesis, gate.time = SuzukiTrotter(reps=steps), time
        assert converted(gate) == converted(PauliEvolutionGate(energy, time, synthesis=SuzukiTrotter(reps=steps)))


def test_a_root_of_a_phase_counts_under_a_control() -> None:
    circuit = QuantumCircuit(1)
    circuit.h(0)
    circuit.append(AnnotatedOperation(GlobalPhaseGate(0.6), [PowerModifier(0.5), ControlModifier(1)]), [0])
    assert value(job(circuit, "Y")) == pytest.approx(np.sin(0.3), abs=1e-12)


def test_a_root_of_an_evolution_with_a_parameter_is_refused_as_input() -> None:
    circuit = QuantumCircuit(1)
    circuit.append(AnnotatedOperation(PauliEvolutionGate(SparsePauliOp("X"), Parameter("t")), PowerModifier(0.5)), [0])
    with pytest.raises(InputError, match="not linear in its parameters"):
        hashferry.qiskit.gates(circuit)


@pytest.mark.parametrize("quote", "\"'")
def test_a_gate_that_a_nested_include_defines_is_kept(tmp_path: Path, quote: str) -> None:
    (tmp_path / "inner.inc").write_text("gate rzz(t) a, b { cx a, b; rz(2 * t) b; cx a, b; }")
    (tmp_path / "outer.inc").write_text(f"include {quote}inner.inc{quote};")
    (tmp_path / "main.qasm").write_text(
        'include "qelib1.inc"; include "outer.inc"; qreg q[2]; h q; rzz(0.3) q[0], q[1];'
    )
    assert value(job(load(tmp_path / "main.qasm"), "IX")) == pytest.approx(np.cos(0.6), abs=1e-12)


def test_a_hamiltonian_of_pairs_is_refused_with_a_remedy_that_works() -> None:
    pairs = openfermion.DOCIHamiltonian(0.5, np.array([1.0, 2.0]), 0.3 - 0.3 * np.eye(2), np.zeros((2, 2)))
    with pytest.raises(InputError, match="qubit_operator"):
        hashferry.openfermion.terms(pairs)
    fields = {"kind": "pauli", "qubits": 2, "gates": [], "initial_state": [1]}
    assert value(fields | {"observable": hashferry.openfermion.terms(pairs.qubit_operator)}) == pytest.approx(2.5)


def circuit_of(*operations: object, first: list[int] = ()) -> QuantumCircuit:
    circuit = QuantumCircuit(3)
    for qubit in first:
        circuit.h(qubit)
    for operation in operations:
        circuit.append(operation, range(operation.num_qubits))
    return circuit


def noisy_states() -> list[np.ndarray]:
    random = np.random.default_rng(1)
    drawn = [random.integers(2, size=8) + 1e-7 * (random.normal(size=8) + 1j * random.normal(size=8)) for _ in range(8)]
    given = [[0, 0, 2e-7, 0, 1, 1e-7, 1e-7, 1.0000001], [1, 1, 1.000004, 0.999996] * 2]
    return [state / np.linalg.norm(state) for state in map(np.array, given + drawn)]


@pytest.mark.parametrize("state", noisy_states())
def test_a_state_with_nearly_equal_amplitudes_is_the_one_that_is_prepared(state: np.ndarray) -> None:
    circuit, gate = QuantumCircuit(3), StatePreparation(state)
    circuit.initialize(state)
    assert value(job(circuit, OBSERVABLE)) == exact(state)
    assert value(job(circuit.compose(gate.inverse()), OBSERVABLE)) == exact(QuantumCircuit(3))
    # Under a control its phase counts.
    wider, observable = QuantumCircuit(4), OBSERVABLE ^ SparsePauliOp(["X", "Y", "Z"])
    wider.h(0)
    wider.append(gate.control(1, annotated=False), range(4))
    assert value(job(wider, observable)) == exact(np.stack([np.eye(8)[0], state], 1).ravel() / np.sqrt(2), observable)


def bell_curve(qubits: int, width: float) -> np.ndarray:
    state = np.exp(-((np.arange(2**qubits) - 2 ** (qubits - 1)) ** 2) / (2 * width**2))
    return state / np.linalg.norm(state)


@pytest.mark.parametrize("state", [*noisy_states()[1:5], bell_curve(5, 2), bell_curve(6, 4), bell_curve(6, 30)])
def test_on_any_qubits_a_preparation_is_as_near_to_qiskits_as_that_is_to_its_state(state: np.ndarray) -> None:
    gate = StatePreparation(state)
    count, miss = gate.num_qubits, np.linalg.norm(Statevector(gate.definition).data - state)
    observable, used = SparsePauliOp(random_pauli_list(count, 10, seed=1, phase=False)) / 10, QuantumCircuit(count)
    for qubit in range(count):
        used.u(1 + qubit, 0.3, 0.2, qubit)
    for circuit in (used.compose(gate), used.compose(gate.inverse())):
        right = Statevector(circuit).expectation_value(observable).real
        assert value(job(circuit, observable)) == pytest.approx(right, abs=2 * miss + 1e-11)


def test_a_preparation_and_its_inverse_cancel_on_either_side_of_the_threshold(monkeypatch: pytest.MonkeyPatch) -> None:
    for state in noisy_states()[:6]:
        gate, zeros = StatePreparation(state), np.eye(8)[0]
        ways = [(gate, zeros, state), (gate.inverse(), state, zeros)]
        misses = [np.linalg.norm(Statevector(start).evolve(own.definition).data - end) for own, start, end in ways]
        for threshold in (*misses, np.mean(misses)):
            monkeypatch.setattr("hashferry._qiskit_steps.STATE_ERROR", threshold)
            assert value(job(tangled().compose(gate).compose(gate.inverse()), OBSERVABLE)) == exact(tangled())


def test_a_multiplexer_with_repeated_blocks_is_right_or_refused() -> None:
    random, outcomes = np.random.default_rng(2), set()
    for _ in range(20):
        first = random_unitary(2, random).data
        kinds = [first, expm(-1j * 10 ** random.uniform(-8, 0) * np.diag([1, -1])) @ first]
        blocks = [kinds[int(number & random_bit > 0)] for random_bit in [random.integers(1, 4)] for number in range(4)]
        try:
            found = value(job(circuit_of(UCGate(blocks), first=range(3)), OBSERVABLE))
        except InputError as error:
            outcomes.add("merged" if "mux_simp=False" in str(error) else "is off by" in str(error))
        else:
            outcomes.add("right" if found == exact(block_diag(*blocks) @ np.ones(8) / np.sqrt(8)) else False)
    assert {"right", "merged"} <= outcomes and False not in outcomes


def test_an_isometry_or_a_multiplexer_is_right_or_refused() -> None:
    columns, blocks = random_unitary(8, seed=1).data[:, :2], [random_unitary(2, seed=seed).data for seed in range(4)]
    near = expm(-2e-6j * np.diag([1, -1])) @ blocks[0]
    plus = np.ones(8) / np.sqrt(8)
    assert value(job(circuit_of(Isometry(columns, 0, 0), first=[0]), OBSERVABLE)) == exact(columns.sum(1) / np.sqrt(2))
    for own in (blocks, blocks[:2] * 2):
        assert value(job(circuit_of(UCGate(own), first=range(3)), OBSERVABLE)) == exact(block_diag(*own) @ plus)
    doubtful = [(UCGate([blocks[0], near] * 2, mux_simp=False), range(3), block_diag(*[blocks[0], near] * 2) @ plus)]
    for gate, first, state in [*doubtful, (Isometry(noisy_states()[0], 0, 0), [], noisy_states()[0])]:
        try:
            assert value(job(circuit_of(gate, first=first), OBSERVABLE)) == exact(state)
        except InputError as error:
            assert "is off by" in str(error)


@pytest.mark.parametrize("control", [0, 1])
def test_a_short_step_within_a_controlled_gate_is_kept(control: int) -> None:
    energy = SparsePauliOp(["XX", "ZI", "IZ"], [1, 0.7, 0.4]).to_matrix()
    step, wrapped = expm(-3e-5j * energy), QuantumCircuit(2)
    wrapped.unitary(step, [0, 1])
    start, chosen = Statevector(circuit_of(first=[0, 1])).data, np.diag([1 - control, control])
    expected = exact((np.kron(step, chosen) + np.kron(np.eye(4), np.eye(2) - chosen)) @ start)
    for gate in HamiltonianGate(energy, 3e-5), wrapped.to_gate():
        circuit = circuit_of(gate.control(1, ctrl_state=control, annotated=False), first=[0, 1])
        assert value(job(circuit, OBSERVABLE)) == expected
    wrapped.rx(Parameter("turn"), 0)
    circuit = circuit_of(wrapped.to_gate().control(1, ctrl_state=control, annotated=False))
    with pytest.raises(InputError, match="a control of its own"):
        job(circuit.assign_parameters([0.4]), OBSERVABLE)


def test_nothing_may_act_on_a_qubit_before_its_reset() -> None:
    circuit, start = QuantumCircuit(3), QuantumCircuit(3)
    circuit.reset(0)
    start.reset(2)
    circuit.compose(tangled(), inplace=True)
    fields, refusal = job(circuit, OBSERVABLE, gradient=False, preparation=start), r"'reset' on qubits \[0\]"
    for before in ({"initial_state": [0]}, {"preparation": [{"gate": "x", "qubits": [0]}]}, {"pool": [terms("IIY")]}):
        with pytest.raises(InputError, match=refusal):
            job(circuit, OBSERVABLE, **{"gradient": False, "preparation": [], **before})
        with pytest.raises(InputError, match=refusal):
            PauliJob(copy.deepcopy(fields) | before, 1)
    with pytest.raises(InputError, match=r"'reset' on qubits \[2\]"):
        PauliJob(fields | {"initial_state": [2]}, 1)
    step = QuantumCircuit(3)
    step.ry(1.0, [1, 2])
    with PauliJob(fields, 1) as running:
        with pytest.raises(InputError, match=refusal):
            running.grow([{"pauli": "Y0", "angle": 1.0}])
        expected = DensityMatrix(step.compose(circuit)).expectation_value(OBSERVABLE).real
        assert running.grow(gates(step)).value == pytest.approx(expected, abs=1e-12)


def test_an_angle_that_divides_by_its_parameter_is_refused() -> None:
    circuit, turn = QuantumCircuit(1), Parameter("turn")
    circuit.rx(turn * turn / turn, 0)
    with pytest.raises(InputError, match="not linear"):
        job(circuit, "Z", [0.3])


def test_a_reversed_gate_is_its_definition() -> None:
    evolution = PauliEvolutionGate(SparsePauliOp(["IXI", "IZZ"]), 1.5, synthesis=LieTrotter(reps=2))
    for gate in evolution, StatePreparation(random_unitary(8, seed=1).data[0]):
        circuit = circuit_of(gate, first=[0, 2]).reverse_ops()
        assert value(job(circuit, OBSERVABLE)) == exact(circuit.decompose())


def test_a_gate_has_the_angle_that_it_has_now() -> None:
    energy = SparsePauliOp(["IX", "ZZ", "XI"], [1, 0.7, 0.4]).to_matrix()
    for gate in HamiltonianGate(energy, 0.1), XXPlusYYGate(0.1), CRYGate(0.1), CRYGate(0.1, ctrl_state=0):
        for angle in 0.1, 0.8, 0.4:
            gate.params = [energy, angle] if isinstance(gate, HamiltonianGate) else [angle, *gate.params[1:]]
            circuit = circuit_of(gate, first=[0])
            assert value(job(circuit, OBSERVABLE)) == exact(circuit)
            if angle == 0.8:
                assert gate.definition, "Qiskit's own calls cache it too"


def test_a_random_formula_is_drawn_once_for_each_gate_and_time() -> None:
    formula, energy = QDrift(reps=2, seed=3), SparsePauliOp(["IIX", "IIY", "IIZ"], [1, 0.7, 0.4])
    first, second = (PauliEvolutionGate(energy, 0.8, synthesis=formula) for _ in range(2))
    drawn = gates(circuit_of(first))
    assert drawn == gates(circuit_of(first)) == gates(circuit_of(first).decompose()) != gates(circuit_of(second))
    first.time = 1.6
    assert len(gates(circuit_of(first))) > 2 * len(drawn)


def test_an_empty_preparation_leaves_a_first_reset_alone() -> None:
    circuit = QuantumCircuit(3)
    circuit.reset(range(3))
    fields = job(circuit.compose(tangled()), OBSERVABLE, gradient=False, values_of_last=[6], preparation=[])
    assert value(fields) == exact(tangled())


def test_a_step_at_the_end_follows_the_circuit_and_no_measurement() -> None:
    circuit, step = QuantumCircuit(2, 1), QuantumCircuit(2)
    circuit.ry(1.0, 0)
    circuit.measure(1, 0)
    step.rz(0.4, 0)
    with PauliJob(job(circuit, "IY", gradient=False), 1) as running:
        assert running.grow(gates(step), at="end").value == pytest.approx(np.sin(1.0) * np.sin(0.4), abs=1e-12)
        with pytest.raises(InputError, match=r"'measure' on qubits \[1\].*a step follows it"):
            running.grow([{"gate": "h", "qubits": [1]}], at="end")


def test_a_step_at_the_end_of_a_transpiled_circuit_says_which_qubits_it_means() -> None:
    circuit = QuantumCircuit(2)
    circuit.ry(1.0, 0)
    moved, step = transpile(circuit, initial_layout=[1, 0]), [{"pauli": "Z1", "angle": 0.4}]
    with PauliJob(job(moved, "YI", laid_out=True, start_laid_out=True, gradient=False), 1) as running:
        assert running.evaluate().value == 0
        with pytest.raises(InputError, match="end_laid_out=True"):
            running.grow(step, at="end")
    with PauliJob(job(moved, "YI", laid_out=True, end_laid_out=True, gradient=False), 1) as running:
        assert running.grow(step, at="end").value == pytest.approx(np.sin(1.0) * np.sin(0.4), abs=1e-12)
