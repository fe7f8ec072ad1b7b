"""A limit on weight takes from a converted gate what it would take from the gate itself, however that is written."""

import itertools
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from scipy.linalg import expm

import hashferry

qiskit = pytest.importorskip("qiskit")

from qiskit import qasm2, qasm3  # noqa: E402
from qiskit.circuit import AnnotatedOperation, ControlModifier, Operation, PowerModifier, QuantumCircuit  # noqa: E402
from qiskit.circuit import library as lib  # noqa: E402
from qiskit.quantum_info import (  # noqa: E402
    Clifford,
    Operator,
    Pauli,
    SparsePauliOp,
    Statevector,
    random_hermitian,
    random_statevector,
    random_unitary,
)

from hashferry.qiskit import gates, job, load  # noqa: E402

Random = np.random.Generator
STANDARD = [gate for gate in lib.get_standard_gate_name_mapping().values() if isinstance(gate, qiskit.circuit.Gate)]
SMALL = 1e-3


@pytest.fixture(scope="module")
def value() -> Iterator[Callable[[QuantumCircuit, SparsePauliOp], float]]:
    """Under `max_weight=2`."""
    with hashferry.qiskit.Estimator(1, max_weight=2, errors=False) as estimator:
        yield lambda circuit, observable: float(estimator.run([(circuit, observable)]).result()[0].data.evs)


def circuit_of(gate: Operation) -> QuantumCircuit:
    circuit = QuantumCircuit(gate.num_qubits)
    circuit.append(gate, circuit.qubits)
    return circuit


def near_identity(random: Random, qubits: int) -> np.ndarray:
    return expm(1j * SMALL * random_hermitian(2**qubits, seed=random).data / 2**qubits)


def small_gates(random: Random, folder: Path) -> Iterator[Operation]:
    """Each is within about `SMALL` of a gate that changes no weight."""

    def angles(count: int) -> list[float]:
        return (SMALL * random.normal(size=count)).tolist()

    def through_a_file(gate: Operation, dumps: Callable[[QuantumCircuit], str]) -> Operation:
        (folder / "gate.qasm").write_text(dumps(circuit_of(gate)))
        return load(folder / "gate.qasm").data[0].operation

    turning = [gate.base_class(*angles(len(gate.params))) for gate in STANDARD if gate.params and gate.num_qubits]
    yield from turning
    for gate in turning:
        if gate.name != "u2" and gate.name != "cu":
            yield AnnotatedOperation(gate, ControlModifier(1, int(random.integers(2))))
            yield gate.control(int(random.integers(1, 3)), annotated=False)
    large = float(random.uniform(-3, 3))
    yield from (lib.XXPlusYYGate(SMALL, large), lib.CUGate(SMALL, large, -large, 0), lib.MCPhaseGate(SMALL, 4))
    yield from (AnnotatedOperation(gate, PowerModifier(SMALL)) for gate in (lib.SwapGate(), lib.CCXGate()))
    yield from (lib.UCRXGate(angles(4)), lib.UCRZGate(angles(4)), lib.DiagonalGate(np.exp(1j * np.array(angles(8)))))
    yield lib.UCGate([near_identity(random, 1) for _ in range(4)], mux_simp=False)
    yield lib.PauliEvolutionGate(SparsePauliOp(["XYZ", "YXZ"], [1, 0.5]), SMALL)
    yield lib.HamiltonianGate(random_hermitian(8, seed=random).data / 8, SMALL)
    yield lib.UnitaryGate(near_identity(random, 1)).control(2, annotated=False)
    local = np.kron(*(random_unitary(2, random).data for _ in range(2)))
    for other in (np.eye(4), local, lib.SwapGate().to_matrix(), np.kron(lib.HGate().to_matrix(), np.eye(2))):
        yield lib.UnitaryGate(near_identity(random, 2) @ other)
    for matrix in (lib.UnitaryGate(near_identity(random, qubits)) for qubits in (2, 3, 4)):
        yield from (matrix, through_a_file(matrix, qasm2.dumps), through_a_file(matrix, qasm3.dumps))


def weights(strings: SparsePauliOp) -> np.ndarray:
    return (strings.paulis.x | strings.paulis.z).sum(axis=1)


@pytest.mark.parametrize("seed", range(2))
def test_a_small_gate_keeps_what_its_matrix_keeps(value: Callable, tmp_path: Path, seed: int) -> None:
    random, wrong = np.random.default_rng(seed), []
    for gate in small_gates(random, tmp_path):
        count, matrix = gate.num_qubits, Operator(gate)
        singles = [(letter, [qubit], random.normal()) for letter, qubit in itertools.product("XYZ", range(count))]
        observable = kept = SparsePauliOp.from_sparse_list(singles, count)
        # One more qubit has an X, so that every string is at the limit, and none is all Z.
        circuit = QuantumCircuit(count + 1)
        for qubit in range(count + 1):
            circuit.u(*random.uniform(-3, 3, 3), qubit)
        start = Statevector(circuit)
        for _ in range(2):
            circuit.append(gate, range(count))
            kept = SparsePauliOp.from_operator(matrix.adjoint() @ kept.to_operator() @ matrix, atol=0, rtol=0)
            kept = kept[weights(kept) == 1]
        expected = start.expectation_value(kept.expand(Pauli("X"))).real
        # What passes through a heavier string within a gate is of the second order.
        if abs((found := value(circuit, observable.expand(Pauli("X")))) - expected) > 30 * SMALL**2:
            wrong.append((gate.name, count, found, expected))
    assert wrong == []


def swapping_gates() -> Iterator[Operation]:
    """Each takes a Z to the other qubit."""
    random, swap = np.random.default_rng(3), lib.SwapGate().to_matrix()
    phases = [
        [1, 1j, 1j, 1],
        [1, 1, 1, -1],
        [1, -1j, -1j, np.exp(-1j * np.pi / 6)],
        *np.exp(7j * random.random((5, 4))),
    ]
    yield from (lib.UnitaryGate(swap @ np.diag(own)) for own in phases)
    yield from (lib.XXPlusYYGate(np.pi), lib.XXPlusYYGate(np.pi, 0.4), lib.XXMinusYYGate(np.pi))
    yield lib.UnitaryGate(np.kron(lib.XGate(), np.eye(2)) @ lib.iSwapGate().to_matrix())


def after_turns(gate: Operation) -> tuple[QuantumCircuit, SparsePauliOp, object]:
    circuit, observable = QuantumCircuit(4), SparsePauliOp("ZIZI")
    for qubit in range(4):
        circuit.ry(0.5 + 0.12 * qubit, qubit)
    circuit.append(gate, [0, 1])
    circuit.append(gate, [2, 3])
    return circuit, observable, pytest.approx(Statevector(circuit).expectation_value(observable).real, abs=1e-12)


def test_a_gate_that_swaps_loses_no_string_halfway(value: Callable) -> None:
    for circuit, observable, right in map(after_turns, swapping_gates()):
        assert value(circuit, observable) == right, circuit.data[-1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: the converter was not told of the limit")
def test_nor_does_it_under_a_limit_that_is_added_later() -> None:
    circuit, observable, right = after_turns(next(swapping_gates()))
    with hashferry.PauliJob(job(circuit, observable, absorb=False, errors=False) | {"max_weight": 2}, 1) as running:
        assert running.evaluate().value == right


def large_gates(random: Random) -> Iterator[Operation]:
    """None is one of Qiskit's Clifford gates."""
    for gate in STANDARD:
        for draw in (lambda: random.uniform(-7, 7), lambda: random.integers(1, 8) * np.pi / 2):
            if gate.params and gate.num_qubits:
                yield gate.base_class(*(draw() for _ in gate.params))
    yield from (lib.CHGate(), lib.CSGate(), lib.CSXGate(), lib.CCXGate(), lib.CCZGate(), lib.CSwapGate())
    yield from (lib.RCCXGate(), lib.RC3XGate(), lib.C3SXGate(), lib.MCXGate(4), lib.MCMTGate(lib.HGate(), 2, 2))
    yield from (lib.UnitaryGate(random_unitary(2**qubits, random)) for qubits in (1, 2, 2, 2, 3))
    yield from (lib.UnitaryGate(gate) for gate in (lib.RZZGate(np.pi / 2), lib.iSwapGate(), lib.CCXGate()))
    yield lib.UCGate([random_unitary(2, random).data for _ in range(4)])
    yield lib.StatePreparation(random_statevector(8, random))
    yield lib.Isometry(random_unitary(8, random).data[:, :2], 0, 0)
    yield lib.PauliEvolutionGate(SparsePauliOp(["XYZZXI", "ZZZZII"], [1, 0.3]), np.pi / 4)
    yield from (lib.QFTGate(4), lib.HalfAdderGate(2), lib.FullAdderGate(2), lib.PhaseOracleGate("(a & b) ^ (c & d)"))


def circuit_from(entries: list[dict], qubits: int) -> QuantumCircuit:
    circuit = QuantumCircuit(qubits)
    for entry in entries:
        if "gate" in entry:
            getattr(circuit, entry["gate"])(*entry["qubits"])
        else:
            letters, places = zip(*((factor[0], int(factor[1:])) for factor in entry["pauli"].split()), strict=True)
            circuit.append(lib.PauliEvolutionGate(Pauli("".join(letters[::-1])), entry["angle"] / 2).definition, places)
    return circuit


@pytest.mark.parametrize("seed", range(2))
def test_no_gate_leaves_a_frame_in_which_strings_are_heavier(seed: int) -> None:
    wrong = []
    for gate in large_gates(np.random.default_rng(seed)):
        entries = gates(circuit_of(gate))
        assert Operator(circuit_from(entries, gate.num_qubits)).equiv(Operator(gate), atol=1e-10), gate.name
        frame = Clifford(circuit_from([entry for entry in entries if "gate" in entry], gate.num_qubits))
        if (frame.x | frame.z).sum(axis=1).max() > 1:
            wrong.append(gate.name)
    assert wrong == []


def chain(bond: Operation | QuantumCircuit, start: QuantumCircuit) -> QuantumCircuit:
    circuit = start.copy()
    for layer in range(10):
        for site in range(layer % 2, circuit.num_qubits - 1, 2):
            circuit.compose(bond, [site, site + 1], inplace=True)
    return circuit


@pytest.mark.parametrize("limit", ["max_weight", "max_length"])
def test_a_chain_of_matrices_has_the_value_of_its_rotations(limit: str) -> None:
    bond, start = QuantumCircuit(2), QuantumCircuit(10)
    bond.rxx(0.2, 0, 1)
    bond.ryy(0.14, 0, 1)
    bond.rzz(0.1, 0, 1)
    bond.rz(0.08, 0)
    if limit == "max_weight":
        bond.rx(0.12, 1)
    else:
        start.x([2, 7])
    middle = SparsePauliOp.from_sparse_list([("Z", [5], 1)], 10)
    exact = Statevector(chain(bond, start)).expectation_value(middle).real
    for own in (bond, lib.UnitaryGate(Operator(bond))):
        with hashferry.PauliJob(job(chain(own, start), middle, errors=False, **{limit: 4}), 2) as running:
            assert running.evaluate().value == pytest.approx(exact, rel=0.02)


def value_of(circuit: QuantumCircuit, observable: SparsePauliOp, **limit: Any) -> float:
    with hashferry.PauliJob(job(circuit, observable, errors=False, **limit), 1) as running:
        return running.evaluate().value


def test_a_matrix_near_a_swap_leaves_majorana_strings_as_short_as_its_rotations_do() -> None:
    bond, start = QuantumCircuit(2), QuantumCircuit(8)
    for turn in (bond.rxx, bond.ryy, bond.rzz):
        turn(1.2, 0, 1)
    start.x([1, 4])
    middle = SparsePauliOp.from_sparse_list([("Z", [4], 1)], 8)
    rotations, matrix = (
        value_of(chain(own, start), middle, max_length=4) for own in (bond, lib.UnitaryGate(Operator(bond)))
    )
    assert matrix == pytest.approx(rotations, abs=1e-9)


@pytest.mark.parametrize(("qubits", "time"), [(3, 0.6), (4, 0.5), (6, 0.01)])
def test_a_large_or_wide_matrix_of_free_fermions_keeps_every_length(qubits: int, time: float) -> None:
    hops = [(letters, [site, site + 1], 1 + site / 10) for site in range(qubits - 1) for letters in ("XX", "YY")]
    energy = SparsePauliOp.from_sparse_list([*hops, ("Z", [0], 0.5)], qubits)
    circuit, second = QuantumCircuit(qubits), SparsePauliOp.from_sparse_list([("Z", [1], 1)], qubits)
    circuit.x(1)
    circuit.unitary(expm(-1j * time * energy.to_matrix()), circuit.qubits)
    exact = Statevector(circuit).expectation_value(second).real
    assert value_of(circuit, second, max_length=2) == pytest.approx(exact, abs=1e-9)


@pytest.mark.parametrize("qubits", [1, 2, 3])
def test_a_matrix_that_was_typed_with_nine_digits_is_taken(qubits: int) -> None:
    for matrix in (near_identity(np.random.default_rng(1), qubits), random_unitary(2**qubits, 1).data):
        entries = gates(circuit_of(lib.UnitaryGate(matrix.round(9))))
        assert Operator(circuit_from(entries, qubits)).equiv(matrix, atol=1e-7)


def test_a_subcircuit_s_clifford_gates_count_as_if_they_were_written_out() -> None:
    written = QuantumCircuit(3)
    written.ry(0.3, 0)
    written.cx(0, 1)
    written.cx(1, 2)
    assert gates(circuit_of(written.to_gate())) == gates(written)
