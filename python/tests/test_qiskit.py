"""Qiskit's circuits on native ranks, held against its state vectors."""

import json
from pathlib import Path

import numpy as np
import pytest

import hashferry
from support import command, kill_a_rank

qiskit = pytest.importorskip("qiskit")

from qiskit.circuit import Gate, Parameter, ParameterVector, QuantumCircuit  # noqa: E402
from qiskit.circuit.library import PauliEvolutionGate, UnitaryGate, efficient_su2  # noqa: E402
from qiskit.circuit.random import random_circuit  # noqa: E402
from qiskit.quantum_info import Operator, SparsePauliOp, Statevector, random_unitary  # noqa: E402

import hashferry.qiskit  # noqa: E402


def random_observable(qubits: int, seed: int) -> SparsePauliOp:
    random = np.random.default_rng(seed)
    return SparsePauliOp(["".join(random.choice(list("IXYZ"), qubits)) for _ in range(40)], random.normal(size=40))


def exact(circuit: QuantumCircuit, observable: SparsePauliOp, point: np.ndarray, ones: int = 0) -> float:
    state = Statevector.from_int(ones, 2**circuit.num_qubits).evolve(circuit.assign_parameters(point))
    return float(state.expectation_value(observable).real)


@pytest.mark.parametrize("seed", range(8))
def test_random_circuits_have_the_value_and_gradient_of_a_state_vector_through_a_kill(seed: int) -> None:
    angles, observable = ParameterVector("t", 3), random_observable(5, seed)
    circuit = random_circuit(5, 5, max_operands=3, seed=seed)
    circuit.crx(angles[2], 3, 0)
    circuit.rzx(2 * angles[0] - angles[1] / 3 + 0.2, 4, 1)
    circuit.barrier()
    circuit.u(angles[1], -angles[2], np.pi / 2, 2)
    circuit.compose(random_circuit(5, 5, seed=100 + seed), inplace=True)
    built_at, point = np.random.default_rng(seed).uniform(-3, 3, (2, 3))
    with hashferry.PauliJob(hashferry.qiskit.job(circuit, observable, built_at, initial_state=[1, 4]), 3) as job:
        kill_a_rank(job)
        value, gradient = job(point)
    assert job.summary["restarts"] == 1
    assert value == pytest.approx(exact(circuit, observable, point, 0b10010), abs=1e-11)
    ends = [[exact(circuit, observable, point + sign * step, 0b10010) for step in 1e-5 * np.eye(3)] for sign in (1, -1)]
    assert gradient == pytest.approx(np.subtract(*ends) / 2e-5, abs=1e-7)


def test_every_named_clifford_gate_is_qiskit_s_in_the_solver_and_in_the_reference(tmp_path: Path) -> None:
    circuit, random = QuantumCircuit(3), np.random.default_rng(1)
    for name in sorted(hashferry.qiskit.CLIFFORDS) * 2:
        qubits = random.permutation(3)[: 2 if name[0] == "c" or name == "swap" else 1].tolist()
        circuit.u(*random.uniform(-3, 3, 3), qubits[-1])
        getattr(circuit, name)(*qubits)
    for turns in range(-1, 4):
        for name in ("rx", "ry", "rz"):
            getattr(circuit, name)(turns * np.pi / 2, turns % 3)
    observable = random_observable(3, 1)
    job = hashferry.qiskit.job(circuit, observable, initial_state=[2])
    assert sum("angle" in gate for gate in job["gates"]) == 3 * 26
    (tmp_path / "job.json").write_text(json.dumps(job))
    for words in (["reference"], ["solve", "-n2"]):
        (found,) = json.loads(command(*words, tmp_path / "job.json", "--json").stdout)["evaluations"]
        assert found["value"] == pytest.approx(exact(circuit, observable, np.zeros(0), 0b100), abs=1e-12)


def test_library_circuits_matrices_and_openqasm_go_through_their_definitions() -> None:
    circuit = qiskit.qasm2.loads('OPENQASM 2.0; include "qelib1.inc"; qreg q[3]; h q[2]; ccx q[2],q[0],q[1]; t q[1];')
    circuit.append(efficient_su2(3, reps=2), [2, 0, 1])
    circuit.append(UnitaryGate(random_unitary(4, seed=1)), [2, 0])
    circuit.append(PauliEvolutionGate(SparsePauliOp(["XYZ", "YXZ"], [0.4, -1.1]), Parameter("time")), [0, 1, 2])
    circuit.cx(0, 1, ctrl_state=0)
    impostor = QuantumCircuit(1, name="x")
    impostor.ry(0.3, 0)
    circuit.append(impostor.to_gate(), [1])
    observable, point = random_observable(3, 2), np.random.default_rng(2).uniform(-3, 3, circuit.num_parameters)
    with hashferry.PauliJob(hashferry.qiskit.job(circuit, observable, point), 2) as job:
        assert job(point)[0] == pytest.approx(exact(circuit, observable, point), abs=1e-11)


@pytest.mark.parametrize("above", [0, 0.05])
def test_the_operator_is_qiskit_s_through_a_kill(tmp_path: Path, above: float) -> None:
    circuit, observable = random_circuit(5, 6, seed=3), random_observable(5, 3)
    circuit.ry(Parameter("a"), 2)
    files = {"folder": str(tmp_path / "an operator"), "above": above}
    fields = hashferry.qiskit.job(circuit, observable, [0.1], gradient=False, operator=files, initial_state=[0])
    with hashferry.PauliJob(fields, 3) as job:
        kill_a_rank(job)
        job.evaluate([0.7])
    assert job.summary["restarts"] == 1
    parts = hashferry.operator_parts(files["folder"])
    assert len(parts) == 3 and all(len(part) > 50 for part in parts)
    unitary = Operator(circuit.assign_parameters([0.7])).data
    whole = SparsePauliOp.from_operator(unitary.conj().T @ observable.to_matrix() @ unitary, atol=1e-13, rtol=0)
    found = hashferry.qiskit.operator(np.concatenate(parts), 5)
    assert np.abs((found - whole[np.abs(whole.coeffs) > above]).to_matrix()).max() < 1e-11


def test_what_cannot_be_expressed_is_named() -> None:
    def refusal(circuit: QuantumCircuit, observable: SparsePauliOp | None = None) -> str:
        with pytest.raises(hashferry.InputError) as error:
            hashferry.qiskit.job(circuit, observable or SparsePauliOp("ZZ"), np.zeros(circuit.num_parameters))
        return str(error.value)

    measured, prepared, opaque, curved = (QuantumCircuit(2, 1) for _ in range(4))
    measured.measure(1, 0)
    measured.cx(1, 0)
    prepared.h(1)
    prepared.initialize([0, 1], 1)
    opaque.append(Gate("oracle", 2, []), [1, 0])
    curved.rx(Parameter("a") * Parameter("b"), 0)
    assert refusal(measured).startswith("'measure' on qubits [1] cannot be expressed")
    assert refusal(prepared).startswith("'reset' on qubits [1], within 'initialize' on qubits [1]")
    assert refusal(opaque).startswith("'oracle' on qubits [1, 0]")
    assert "'rx' on qubits [0] has the angle a*b, which is not linear" in refusal(curved)
    assert "the observable has 1" in refusal(QuantumCircuit(2), SparsePauliOp("Z"))
    assert "must be real" in refusal(QuantumCircuit(2), SparsePauliOp("ZZ", 1j))
