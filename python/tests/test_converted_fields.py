"""Each field of a converted job means what its caller meant, or is refused."""

import json
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm3, transpile
from qiskit.circuit import Barrier, Delay, Parameter, Reset, library
from qiskit.quantum_info import Pauli, SparseObservable, SparsePauliOp, Statevector
from qiskit.transpiler import CouplingMap
from qiskit_aer import AerSimulator, noise

from hashferry import InputError, PauliJob, minimize
from hashferry.qiskit import gates, job

ROOT = Path(__file__).parents[2]
UP, DOWN = [0, 0, 1], [0, 0, -1]
READOUTS = {"states": [[DOWN, UP, UP]], "otocs": ["X0"], "overlaps": [[{"pauli": "Z0", "coefficient": 1}]]}
READOUTS |= {"operator": {"folder": "out"}, "weights": True}
GENERIC = SparsePauliOp(["XZ", "ZI", "IY", "YX", "IZ", "IX"], [1, 0.7, -0.4, 0.3, 0.9, 0.5])


def evaluate(fields):
    with PauliJob(fields, 1) as driver:
        return driver.evaluate()


def by_aer(circuit, model=None):
    # A copy would lose the labels of delays.
    circuit.save_density_matrix()
    state = AerSimulator(method="density_matrix", noise_model=model).run(circuit).result().data()["density_matrix"]
    circuit.data.pop()
    return pytest.approx(state.expectation_value(GENERIC).real, abs=1e-10)


def turned():
    circuit = QuantumCircuit(3)
    for qubit in range(3):
        circuit.rx(1 + qubit, qubit)
    return circuit


def routed():
    return transpile(turned(), coupling_map=CouplingMap.from_line(3), initial_layout=[2, 0, 1])


def test_every_field_of_a_job_file_is_classified():
    listed = (
        (ROOT / "crates/workloads/src/job/read/pauli.rs").read_text().partition("const FIELDS")[2].partition("];")[0]
    )
    neutral = {"kind", "qubits", "observable", "parameters", "evaluate_at", "gradient", "check", "absorb", "errors"}
    neutral |= {"error_terms", "min_coefficient", "max_weight", "max_length", "max_terms", "slope_floor", "estimate"}
    flip, reset = {"gate": "x", "qubits": [0]}, QuantumCircuit(3)
    reset.reset(0)
    fields = job(reset.compose(turned()), "II1", gradient=False, preparation=[])
    conflicts = {name: {name: value} for name, value in READOUTS.items()}
    conflicts |= {"initial_state": {"initial_state": [0]}, "preparation": {"preparation": [flip]}}
    conflicts |= {"gates": {"gates": [flip, *fields["gates"]]}, "pool": {"pool": [[{"pauli": "X0", "coefficient": 1}]]}}
    conflicts |= {"term_values": {"term_values": True, "gradient": True}}
    # The series have tests of their own below.
    assert set(re.findall(r'"(\w+)"', listed)) == neutral | conflicts.keys() | {"takes_gates", "values_of_last"}
    for conflict in conflicts.values():
        with pytest.raises(InputError, match=r"cannot be expressed|give term_values=True"):
            evaluate(fields | conflict)
    with PauliJob(fields | {"gradient": True, "takes_gates": True}, 1) as driver:
        for others in ([flip], [flip, *fields["gates"]]):
            with pytest.raises(InputError, match="cannot be expressed"):
                driver._ask([{"build": [], "gates": others}])
    with pytest.raises(InputError, match='unknown field "samples"'):
        evaluate(job(routed(), "ZZZ", samples=1))


@pytest.mark.parametrize("name", READOUTS)
def test_readouts_heed_a_layout_and_a_reset(name):
    fields, reset = {"gradient": False, name: READOUTS[name]}, QuantumCircuit(3)
    reset.reset(0)
    with pytest.raises(InputError, match="'reset' on qubits"):
        PauliJob({**job(reset.compose(turned()), "ZZZ"), **fields}, 1)
    assert job(routed(), "ZZZ", start_laid_out=name != "weights", **fields)[name] == READOUTS[name]
    if name != "weights":
        with pytest.raises(InputError, match="start_laid_out"):
            job(routed(), "ZZZ", **fields)


def test_states_that_no_layout_or_reset_changes_are_answered():
    reset, right = QuantumCircuit(3), -np.cos([1, 2, 3]).prod()
    reset.reset(1)
    for circuit, state in [(routed(), [DOWN] * 3), (reset.compose(turned()), [DOWN, UP, UP])]:
        assert evaluate(job(circuit, "ZZZ", gradient=False, states=[state])).states == pytest.approx([right])


def test_term_values_are_those_of_the_callers_terms():
    dipole = {"IIZ": -1, "IZI": 0, "ZII": 1}
    for observable in (dipole, SparseObservable.from_list(list(dipole.items()))):
        assert evaluate(job(turned(), observable, term_values=True)).term_values == pytest.approx(np.cos([1, 2, 3]))
    spins = dict.fromkeys(["ZII", "IIZ", "IZI"], 1)
    assert evaluate({**job(turned(), spins), "term_values": True}).term_values == pytest.approx(np.cos([3, 1, 2]))
    for circuit, observable, words in [(turned(), {"II1": 1, "I1I": 1}, "projector"), (routed(), spins, "laid_out")]:
        with pytest.raises(InputError, match=words):
            job(circuit, observable, term_values=True)
    for circuit, observable in [(turned(), dipole), (turned(), "II1"), (routed(), spins)]:
        with pytest.raises(InputError, match="give term_values=True"):
            evaluate({**job(circuit, observable), "term_values": True})


def quench(steps):
    terms = [("X", [site], 1.0) for site in range(6)] + [("ZZ", [site, site + 1], 0.7) for site in range(5)]
    circuit = QuantumCircuit(6)
    for _ in range(steps):
        circuit.append(library.PauliEvolutionGate(SparsePauliOp.from_sparse_list(terms, 6), 0.2), range(6))
    return circuit


@pytest.mark.parametrize("counts", [[11, 22, 33, 44], [11, 33], [22]])
def test_a_series_of_a_reordered_circuit_is_refused(counts):
    for circuit in (quench(4).decompose(), transpile(quench(4), basis_gates=["rx", "rzz"], optimization_level=0)):
        with pytest.raises(InputError, match="may have moved gates"):
            evaluate({**job(circuit, "IIZIII", gradient=False, preparation=[]), "values_of_last": counts})


def test_a_series_of_unequal_layers_in_the_callers_order_is_answered_unless_its_unit_is_unclear():
    layers = [QuantumCircuit(6) for _ in range(4)]
    for number, layer in enumerate(layers):
        layer.rx(0.3 + number, range(6))
        layer.rzz(0.4, range(number % 2, 5, 2), range(number % 2 + 1, 6, 2))
    tails = [layers[3]]
    for layer in layers[2::-1]:
        tails.append(layer.compose(tails[-1]))
    fields = {"gradient": False, "preparation": [], "values_of_last": list(map(len, tails))}
    right = [Statevector(tail).expectation_value(Pauli("IIZIII")).real for tail in tails]
    assert evaluate(job(tails[-1], "IIZIII", **fields)).values == pytest.approx(right)
    with pytest.raises(InputError, match="instructions"):
        job(tails[-1], "IIZIII", noise=model_of("rx", 1), **fields)


def test_a_brick_wall_is_no_reordered_circuit_but_two_transpiled_dimers_are():
    wall, dimers = QuantumCircuit(5), QuantumCircuit(4)
    for _ in range(4):
        wall.rxx(0.2, [0, 2, 1, 3], [1, 3, 2, 4])
        dimers.rxx(0.4, [0, 2], [1, 3])
        dimers.ry(0.5, range(4))
    afresh = {"gradient": False, "preparation": []}
    assert len(evaluate(job(wall, "IIIIZ", values_of_last=[2, 4, 6, 8], **afresh)).values) == 4
    dimers = transpile(dimers, basis_gates=["rxx", "ry"], optimization_level=0)
    with pytest.raises(InputError, match="may have moved gates"):
        job(dimers, "IIIZ", values_of_last=[6, 12], **afresh)


def model_of(name, qubits):
    model = noise.NoiseModel()
    model.add_all_qubit_quantum_error(noise.depolarizing_error(0.05, qubits), name)
    return model


def test_a_preparation_with_noise_is_refused():
    bell, model = QuantumCircuit(3), model_of("cx", 2)
    bell.h(0)
    bell.cx(0, 1)
    with pytest.raises(InputError, match="a preparation cannot hold the noise on 'cx'"):
        job(turned(), "ZZZ", preparation=bell, noise=model)
    assert job(turned(), "ZZZ", preparation=bell, noise=model_of("rx", 1))["preparation"] == gates(bell)


def test_the_noise_factor_multiplies_the_rates_of_steps():
    step, model = QuantumCircuit(1), model_of("rx", 1)
    step.rx(0.1, 0)
    fields = job(step, "Z", noise=model, noise_factor=3, gradient=False, preparation=[])
    with pytest.raises(InputError, match="noise_factor=True"):
        evaluate({**fields, "gates": gates(step, noise=model) * 2})
    flipped = evaluate({**fields, "gates": [*fields["gates"], {"noise": "X0", "rate": 0.01}]})
    assert flipped.value == pytest.approx(np.cos(0.1) * 0.95**3 * np.exp(-0.02))
    with PauliJob(fields, 1) as driver:
        with pytest.raises(InputError, match="noise_factor=True"):
            driver.grow(gates(step, noise=model))
        assert driver.grow(gates(step, noise=model, noise_factor=True)).value == pytest.approx(np.cos(0.2) * 0.95**6)


@pytest.mark.parametrize("label", [None, "own"])
@pytest.mark.parametrize(
    "instruction",
    [
        Barrier(2),
        Delay(100),
        Reset(),
        library.PauliGate("XY"),
        library.XGate(),
        library.UnitaryGate(library.HGate()),
        noise.depolarizing_error(0.1, 1).to_instruction(),
    ],
    ids=lambda own: own.name,
)
def test_a_models_errors_go_where_aer_puts_them(instruction, label):
    instruction, circuit = instruction.to_mutable(), QuantumCircuit(2)
    instruction.label = label
    circuit.append(instruction, range(instruction.num_qubits))
    circuit.ry(0.7, range(2))
    for name in (instruction.name, "own", "XY"):
        model = model_of(name, instruction.num_qubits)
        assert evaluate(job(circuit, GENERIC, noise=model)).value == by_aer(circuit, model), name


@pytest.mark.parametrize("annotated", [False, True])
@pytest.mark.parametrize("label", ["I", "-Y"])
def test_a_controlled_product_rotation_keeps_its_phase(label, annotated):
    step, circuit = QuantumCircuit(1), QuantumCircuit(2)
    step.append(library.PauliProductRotationGate(Pauli(label), 0.8), [0])
    circuit.h(0)
    right = Statevector(circuit).evolve(step.to_gate().control(1, annotated=True)).expectation_value(GENERIC).real
    circuit.append(step.to_gate().control(1, annotated=annotated), [0, 1])
    assert evaluate(job(circuit, GENERIC)).value == pytest.approx(right)


@pytest.mark.parametrize(
    "is_noted",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a known issue: Qiskit merges them as the gate is made"
            ),
        ),
    ],
)
def test_a_multiplexer_keeps_blocks_that_are_nearly_equal_or_is_refused(is_noted, monkeypatch):
    if not is_noted:
        # So it is with a gate that was made before `hashferry.qiskit` was imported.
        monkeypatch.setattr(library.UCGate, "_simplify", library.UCGate._simplify.__wrapped__)
    circuit = QuantumCircuit(2)
    circuit.x(1)
    circuit.append(library.UCGate([library.RYGate(angle).to_matrix() for angle in (1, 1 + 5e-6)]), [0, 1])
    try:
        assert evaluate(job(circuit.copy(), "IZ")).value == pytest.approx(np.cos(1 + 5e-6), abs=1e-9)
    except InputError as error:
        assert "differ by 2e-06; give it mux_simp=False" in str(error)


def test_a_pauli_error_physical_qubits_and_a_matrix_on_two_targets_are_converted():
    circuit, wide = QuantumCircuit(2), turned()
    circuit.ry(0.7, range(2))
    circuit.append(noise.PauliError(["II", "XZ"], [0.9, 0.1]), [0, 1])
    assert evaluate(job(circuit, GENERIC)).value == by_aer(circuit)
    wide.append(library.MCMTGate(library.UnitaryGate(library.RYGate(0.4)), 1, 2), range(3))
    for own in (wide, qasm3.loads(qasm3.dumps(routed()))):
        assert evaluate(job(own, "ZYI")).value == pytest.approx(Statevector(own).expectation_value(Pauli("ZYI")).real)


@pytest.mark.parametrize("example", ["cpp/job_as_text.py", "python/propagation.py"])
@pytest.mark.parametrize("field", [{"preparation": [{"gate": "x", "qubits": [0]}]}, {"slope_floor": 0}])
def test_the_examples_refuse_fields_that_they_would_ignore(tmp_path, example, field):
    (tmp_path / "job.json").write_text(json.dumps(job(turned(), "ZZZ", **field)))
    done = subprocess.run(
        [sys.executable, ROOT / "examples" / example, "job.json"], cwd=tmp_path, capture_output=True, text=True
    )
    assert done.returncode != 0 and "the example takes only" in done.stderr


def noisy_turns():
    circuit, model = QuantumCircuit(2), noise.NoiseModel()
    circuit.ry(Parameter("x"), 0)
    circuit.rx(0.2, 1)
    model.add_all_qubit_quantum_error(noise.depolarizing_error(0.2, 1), ["rx", "ry"])
    return circuit, model


def test_a_noise_factor_of_false_is_none():
    circuit, model = noisy_turns()
    assert job(circuit, "IZ", [1], noise=model, noise_factor=False) == job(circuit, "IZ", [1], noise=model)


@pytest.mark.parametrize("fields", [{}, {"min_coefficient": 1e-6}])
def test_minimize_leaves_the_noise_factor_alone(fields):
    (circuit, model), factors = noisy_turns(), set()
    noisy = job(circuit, {"IZ": 0.3, "ZI": 1}, [2.5], noise=model, noise_factor=1, **fields)
    best = minimize(noisy, 1, callback=lambda point, _: factors.add(point[1]))
    assert best.is_converged and factors == {best.parameters[1]} == {1}
    assert best.value == pytest.approx(0.8 * (np.cos(0.2) - 0.3), abs=1e-4)
    assert best.gradient[1] == pytest.approx(best.value * np.log(0.8))


def test_a_steps_noise_factor_is_never_an_angle_of_its_job():
    (circuit, model), step = noisy_turns(), QuantumCircuit(2)
    step.rx(0.3, 0)
    with PauliJob(job(circuit, "IZ", [1], gradient=False, preparation=[]), 1) as driver:
        with pytest.raises(InputError, match="has no noise_factor"):
            driver.grow(gates(step, noise=model, noise_factor=True), at="end")
        with pytest.raises(InputError, match="cannot go on from 5"):
            driver.continue_from(5)
        assert driver.grow(gates(step, noise=model), at="end").value == pytest.approx(0.8 * np.cos(1) * np.cos(0.3))


def test_a_joined_step_that_equals_the_circuit_is_told_from_it():
    step, reset = QuantumCircuit(1), QuantumCircuit(1)
    step.ry(0.5, 0)
    reset.reset(0)
    after_reset, measured = job(reset.compose(step), "Z"), job(step.measure_all(inplace=False), "Z")
    assert evaluate(measured | {"gates": gates(step) + measured["gates"]}).value == pytest.approx(np.cos(1))
    with pytest.raises(InputError, match="cannot be expressed"):
        evaluate(after_reset | {"gates": gates(step) + after_reset["gates"]})


def test_joined_gates_pass_no_reset_or_measurement():
    circuit = QuantumCircuit(2, 1)
    circuit.reset(0)
    circuit.ry(0.5, range(2))
    circuit.measure(0, 0)
    fields = job(circuit, "ZZ")
    for place in (0, 2):
        first, second = (
            {**fields, "gates": [*fields["gates"][:place], {"gate": "x", "qubits": [qubit]}, *fields["gates"][place:]]}
            for qubit in range(2)
        )
        with pytest.raises(InputError, match="cannot be expressed"):
            evaluate(first)
        assert evaluate(second).value == pytest.approx(-(np.cos(0.5) ** 2))


@pytest.mark.parametrize(
    "gate", [Delay(10), library.DiagonalGate([1, 1j]), library.RXGate(0.3), library.UnitaryGate(library.RYGate(0.4))]
)
def test_a_labelled_instruction_gets_the_error_that_aer_gives_it(gate):
    gate.label = "idle"
    for key in ("idle", gate.name):
        circuit, model = QuantumCircuit(2), noise.NoiseModel()
        circuit.append(gate, [0])
        model.add_all_qubit_quantum_error(noise.depolarizing_error(0.2, 1), key)
        for own in (circuit, circuit.copy()):
            assert evaluate(job(own, GENERIC, noise=model)).value == by_aer(own, model)
