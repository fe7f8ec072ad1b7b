"""A job means the same, or gets the same refusal, however it is saved, copied or launched."""

import json
import random

import numpy as np
import pytest
from qiskit import QuantumCircuit, transpile
from qiskit.circuit import Instruction, Parameter
from qiskit.converters import circuit_to_dag
from qiskit.transpiler import CouplingMap
from qiskit_aer import noise

from hashferry import InputError, Objective, PauliJob, converge, minimize
from hashferry.qiskit import gates, job

FLIP = {"gate": "x", "qubits": [0]}
AFRESH = {"gradient": False, "preparation": []}


def turned(*, reset=False, measure=False):
    circuit = QuantumCircuit(3, 1)
    if reset:
        circuit.reset(0)
    circuit.rx(Parameter("t"), range(3))
    circuit.rzz(0.7, [0, 1], [1, 2])
    if measure:
        circuit.measure(0, 0)
    return circuit


def routed():
    return transpile(turned(), coupling_map=CouplingMap.from_line(3), initial_layout=[2, 1, 0], optimization_level=0)


def model():
    found = noise.NoiseModel()
    found.add_all_qubit_quantum_error(noise.depolarizing_error(0.1, 1), "rx")
    return found


def saved(circuit, observable="ZZZ", **options):
    return json.loads(json.dumps(job(circuit, observable, [0.4] * circuit.num_parameters, **options)))


def joined(fields, before=(), after=()):
    return fields | {"gates": [*before, *fields["gates"], *after]}


def unscaled_step():
    circuit = turned()
    return json.loads(json.dumps(gates(circuit, circuit.parameters, noise=model())))


def factored_step(parameters):
    step = QuantumCircuit(1)
    step.rx(0.5, 0)
    return gates(step, parameters, noise=model(), noise_factor=True)


T = Parameter("t")
turned_at_t = QuantumCircuit(3)
turned_at_t.rx(T, 0)
PLAIN = {"kind": "pauli", "qubits": 1, "observable": [{"pauli": "Z0", "coefficient": 1}], "parameters": [0.1]}
MISTAKES = {
    "start_laid_out": lambda: saved(routed()) | {"initial_state": [0]},
    "its initial_state means": lambda: (
        {k: v for k, v in saved(routed()).items() if k != "converted"} | {"initial_state": [0]}
    ),
    "has no noise_factor": lambda: saved(turned()) | {"gates": gates(turned_at_t, [T]) + factored_step([])},
    "end_laid_out": lambda: joined(saved(routed()), after=[FLIP]),
    "its preparation acts on that qubit": lambda: saved(turned(reset=True)) | {"preparation": [FLIP]},
    "a step acts on that qubit": lambda: joined(saved(turned(reset=True)), before=[FLIP]),
    "a step follows it": lambda: joined(saved(turned(measure=True)), after=[FLIP]),
    "give term_values=True": lambda: saved(turned(), "II1") | {"term_values": True},
    "would miss some rates": lambda: joined(saved(turned(), noise=model(), noise_factor=1), after=unscaled_step()),
    "parameter 1 is out of range": lambda: PLAIN | {"gates": [{"pauli": "X0", "parameter": 1}]},
}
WAYS = {
    "PauliJob": lambda given: PauliJob(given, 1).close(),
    "Objective": lambda given: Objective(given, 1).close(),
    "minimize": lambda given: minimize(given, 1),
    "converge": lambda given: converge(given, 1, seconds=1),
}


@pytest.mark.parametrize("way", WAYS)
def test_every_way_in_refuses_the_same_saved_jobs(way, tmp_path):
    path = tmp_path / "job.json"
    for words, mistaken in MISTAKES.items():
        path.write_text(json.dumps(mistaken()))
        for given in (mistaken(), path):
            with pytest.raises(InputError, match=words):
                WAYS[way](given)
    path.write_text('{"min_coefficient": 1e-8,\n' + json.dumps(PLAIN | {"gates": [], "min_coefficient": 0.1})[1:])
    with pytest.raises(InputError, match=r"job.json: line 2.*given twice"):
        WAYS[way](path)


def test_a_saved_job_refuses_the_steps_that_its_circuit_cannot_take():
    turn = [{"pauli": "X0", "coefficient": 1}]
    for options, side in [({"reset": True}, "start"), ({"measure": True}, "end")]:
        with PauliJob(saved(turned(**options), **AFRESH), 1) as driver:
            with pytest.raises(InputError, match="cannot be expressed"):
                driver.grow([FLIP], at=side)
            assert driver.grow([{"gate": "x", "qubits": [1]}], at=side).steps == 1
        with Objective(saved(turned(**options), preparation=[]), 1) as objective:
            value = objective.value([0.4])
            with pytest.raises(InputError, match="cannot be expressed"):
                objective.add(turn, at=side)
            assert objective.value([0.4]) == value
            objective.add(turn, at="end" if side == "start" else "start")
            taken = objective.fields
        with Objective(taken, 1) as objective, pytest.raises(InputError, match="cannot be expressed"):
            objective.add(turn, at=side)


@pytest.mark.parametrize("side", ["start", "end"])
def test_an_objective_heeds_a_layout_though_the_gates_were_edited(side):
    fields = saved(routed(), preparation=[])
    with Objective(fields | {"gates": fields["gates"][1:-1]}, 1) as objective:
        with pytest.raises(InputError, match=f"{side}_laid_out"):
            objective.add([{"pauli": "X0", "coefficient": 1}], at=side)
        assert np.isfinite(objective.value([2.0]))


def test_the_gates_of_another_job_may_follow_a_reset():
    fields = joined(saved(turned(reset=True), "IIZ"), after=saved(turned_at_t)["gates"])
    with (
        PauliJob(fields, 1) as one,
        PauliJob(joined(saved(turned(), "IIZ"), after=gates(turned_at_t, [T])), 1) as other,
    ):
        assert one.evaluate().value == other.evaluate().value


def test_a_circuit_of_measurements_alone_takes_gates_only_before_them():
    circuit, turn = QuantumCircuit(1), [{"pauli": "X0", "coefficient": 1}]
    circuit.measure_all()
    with Objective(saved(circuit, "Z"), 1) as objective:
        objective.add(turn, at="start")
        assert objective.value([0.3]) == pytest.approx(np.cos(0.3))
        with pytest.raises(InputError, match="a step follows it"):
            objective.add(turn, at="end")


def test_a_search_holds_the_noise_factor_of_a_saved_job(tmp_path):
    path = tmp_path / "job.json"
    path.write_text(json.dumps(saved(turned(), "IIZ", noise=model(), noise_factor=1)))
    with Objective(path, 1) as objective:
        assert objective.gradient([0.4, 1])[1] == 0
        taken = objective.fields
    rebuilt = {name: taken[name] for name in ("kind", "qubits", "observable", "parameters")}
    rebuilt["gates"] = gates(circuit := turned(), circuit.parameters, noise=model(), noise_factor=True)
    for given in (path, taken, rebuilt):
        best = minimize(given, 1)
        assert (best.parameters[1], best.value) == (1, pytest.approx(-0.9, abs=1e-6))


@pytest.mark.parametrize("seed", range(3))
def test_a_saved_series_is_refused_whenever_qiskit_has_moved_gates_across_its_cut(seed):
    draw, refusals = random.Random(seed), 0
    for _ in range(8):
        pairs = [draw.sample(range(6), draw.choice([1, 2])) for _ in range(24)]
        blank, circuit = QuantumCircuit(6), QuantumCircuit(6)
        for pair in pairs:
            blank.append(Instruction("any", len(pair), 0, []), pair)
        moved = [[blank.find_bit(bit).index for bit in n.qargs] for n in circuit_to_dag(blank).topological_op_nodes()]
        for pair in moved:
            (circuit.rx if len(pair) == 1 else circuit.rzz)(0.3, *pair)
        # Two instructions on other qubits could have come from either side.
        for cut in (cut for cut in (11, 12, 13) if set(moved[cut - 1]).isdisjoint(moved[cut])):
            with pytest.raises(InputError, match="may have moved gates"):
                PauliJob(saved(circuit, "Z" * 6, **AFRESH) | {"values_of_last": [24 - cut]}, 1)
            refusals += 1
    assert refusals > 0


@pytest.mark.parametrize(
    "strings",
    [
        [{"pauli": "x0"}, {"pauli": "z0 x1"}],
        [{"pauli": "X0 I1"}, {"pauli": "Z0 X1"}],
        [{"pauli": "X00"}, {"pauli": "X1 Z0"}],
        [{"majorana": [0, 1]}, {"pauli": "X0"}],
    ],
)
def test_a_generator_must_commute_in_any_spelling(strings):
    with Objective(PLAIN | {"qubits": 2, "gates": []}, 1) as objective, pytest.raises(InputError, match="not commute"):
        objective.add([string | {"coefficient": 1} for string in strings], at="end")


def test_a_generator_may_be_an_iterator_and_have_identities():
    with Objective(PLAIN | {"qubits": 2, "gates": []}, 1) as objective:
        objective.add(iter([{"pauli": "x0 I1", "coefficient": 1}, {"pauli": "X1", "coefficient": 1}]), at="end")
        assert objective.value([0.1, 0.5]) == pytest.approx(np.cos(0.5))
