"""What the converter makes of Qiskit's circuits and observables, held against Qiskit's own matrices."""

import json
import warnings
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
from scipy.linalg import expm

import hashferry
from support import command

qiskit = pytest.importorskip("qiskit")

from qiskit.circuit import (  # noqa: E402
    AnnotatedOperation,
    ControlModifier,
    Gate,
    InverseModifier,
    Operation,
    Parameter,
    ParameterVector,
    PowerModifier,
    QuantumCircuit,
    library,
)
from qiskit.quantum_info import (  # noqa: E402
    Operator,
    Pauli,
    SparseObservable,
    SparsePauliOp,
    Statevector,
    random_clifford,
    random_hermitian,
    random_pauli_list,
    random_statevector,
    random_unitary,
)
from qiskit.synthesis import LieTrotter, MatrixExponential, SuzukiTrotter  # noqa: E402

from hashferry.qiskit import gates, job, load, operator, terms  # noqa: E402

QUBITS = 5
ANGLES = ParameterVector("t", 3)
STANDARD = [gate for gate in library.get_standard_gate_name_mapping().values() if isinstance(gate, Gate)]
Random = np.random.Generator


@pytest.fixture
def value(tmp_path: Path) -> Callable[[dict], float]:
    def solved(fields: dict) -> float:
        (tmp_path / "job.json").write_text(json.dumps(fields))
        finished = command("solve", tmp_path / "job.json", "-n1", "--no-commit", "--json")
        assert finished.returncode == 0, finished.stderr
        return json.loads(finished.stdout)["evaluations"][0]["value"]

    return solved


def refusal(circuit: QuantumCircuit, observable: object = None, **fields: object) -> str:
    observable = "Z" * circuit.num_qubits if observable is None else observable
    with pytest.raises(hashferry.InputError) as error:
        job(circuit, observable, np.zeros(circuit.num_parameters), **fields)
    return str(error.value)


def circuit_of(*operations: Operation) -> QuantumCircuit:
    circuit = QuantumCircuit(max(operation.num_qubits for operation in operations))
    for operation in operations:
        circuit.append(operation, range(operation.num_qubits))
    return circuit


def number(random: Random) -> float:
    kinds = [random.uniform(-7, 7), random.uniform(-7, 7), random.integers(-5, 6) * np.pi / 2, random.normal() * 1e-5]
    return float(random.choice(kinds))


def angle(random: Random) -> object:
    first, second = (ANGLES[index] for index in random.permutation(3)[:2])
    return [number(random), number(random), first, 0.3 - 2 * first + second / 3][random.integers(4)]


def standard_gate(random: Random, draw: Callable[[Random], object] = angle) -> Gate:
    gate = STANDARD[random.integers(len(STANDARD))]
    return gate.base_class(*(draw(random) for _ in gate.params)) if gate.num_qubits < 4 else library.RZZGate(np.pi / 2)


def composite_gate(random: Random) -> Gate:
    circuit = QuantumCircuit(3, global_phase=number(random))
    for gate in (standard_gate(random, number) for _ in range(3)):
        circuit.append(gate, random.permutation(3)[: gate.num_qubits].tolist())
    return circuit.to_gate()


def matrix_gate(random: Random) -> Gate:
    """Most are close to a matrix that has a simpler circuit."""
    size = int(random.integers(1, 4))
    near = [np.eye(2**size), random_clifford(size, random).to_matrix(), random_unitary(2**size, random).data]
    nudge = expm(1j * 10.0 ** random.integers(-9, -2) * random_hermitian(2**size, seed=random).data)
    return library.UnitaryGate(nudge @ near[random.integers(3)])


def evolution_gate(random: Random) -> Gate:
    commuting = SparsePauliOp(["XXI", "YYZ", "III", "ZZI"], [number(random) for _ in range(4)])
    others = SparsePauliOp(["XZI", "YII", "IZZ"], random.normal(size=3))
    choices = [
        library.PauliEvolutionGate(commuting, angle(random)),
        library.PauliEvolutionGate([commuting[:2], commuting[2:]], angle(random)),
        library.PauliEvolutionGate(SparseObservable.from_list([("1+Z", 0.7), ("0-I", -0.4)]), angle(random)),
        library.PauliEvolutionGate(others, number(random), synthesis=MatrixExponential()),
        library.HamiltonianGate(others.to_matrix(), number(random)),
    ]
    return choices[random.integers(len(choices))]


def library_gate(random: Random) -> Operation:
    numbers = [number(random) for _ in range(4)]
    choices = [
        lambda: random_clifford(3, random),
        lambda: library.PermutationGate(random.permutation(4)),
        lambda: library.LinearFunction([[1, 1, 0], [0, 1, 0], [1, 1, 1]]),
        lambda: library.QFTGate(3),
        lambda: library.DiagonalGate(np.exp(1j * np.array(numbers))),
        lambda: library.UCRYGate(numbers),
        lambda: library.UCGate([random_unitary(2, random).data for _ in range(4)]),
        lambda: library.StatePreparation(random_statevector(8, random)),
        lambda: library.PauliGate("XYZ"),
        lambda: library.RVGate(*numbers[:3]),
        lambda: library.MCXGate(3, ctrl_state=5),
        lambda: library.MCPhaseGate(angle(random), 2),
        lambda: library.MCMTGate(library.HGate(), 2, 2),
        lambda: library.HalfAdderGate(1),
        lambda: library.GraphStateGate(np.array([[0, 1, 1], [1, 0, 0], [1, 0, 0]])),
    ]
    return choices[random.integers(len(choices))]()


def controlled_gate(random: Random) -> Gate:
    base = standard_gate(random, number) if random.integers(2) else composite_gate(random)
    controls = int(random.integers(1, 3))
    return base.control(controls, ctrl_state=int(random.integers(2**controls)), annotated=False)


def annotated_gate(random: Random) -> Operation:
    base = [standard_gate, standard_gate, composite_gate, evolution_gate, library_gate][random.integers(5)](random)
    modifiers = [InverseModifier(), PowerModifier(int(random.integers(-2, 3)))]
    modifiers += [ControlModifier(1, int(random.integers(2))), ControlModifier(2, int(random.integers(4)))]
    found = AnnotatedOperation(base, [modifiers[index] for index in random.permutation(4)[:2]])
    is_bound = not getattr(base, "is_parameterized", bool)()
    if is_bound and found.num_qubits < 3 and random.integers(2):
        return AnnotatedOperation(found, PowerModifier(0.3))
    return found if found.num_qubits <= QUBITS else base


KINDS = [standard_gate, matrix_gate, evolution_gate, library_gate, controlled_gate, annotated_gate]


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("kind", KINDS)
def test_random_gates_have_the_value_of_a_state_vector(value: Callable, kind: Callable, seed: int) -> None:
    random, circuit = np.random.default_rng(seed), QuantumCircuit(QUBITS)
    for qubit in range(QUBITS):
        circuit.u(*random.uniform(-3, 3, 3), qubit)
    for gate in (kind(random) for _ in range(10 if kind is standard_gate else 3)):
        circuit.append(gate, random.permutation(QUBITS)[: gate.num_qubits].tolist())
        circuit.barrier()
    point = dict(zip(ANGLES, random.uniform(-3, 3, 3), strict=True))
    observable = SparsePauliOp(random_pauli_list(QUBITS, 30, seed=seed, phase=False), random.normal(size=30))
    expected = Statevector(circuit.assign_parameters(point, strict=False)).expectation_value(observable).real
    circuit.measure_all()
    assert value(job(circuit, observable, point)) == pytest.approx(expected, abs=1e-10)


@pytest.mark.parametrize("seed", range(4))
def test_a_controlled_matrix_is_exact_where_qiskit_s_circuit_is_not(value: Callable, seed: int) -> None:
    start = library.StatePreparation(random_statevector(8, seed))
    matrix = library.UnitaryGate(expm(1e-7j * random_hermitian(2, seed=seed).data))
    observable = SparsePauliOp(random_pauli_list(3, 30, seed=seed, phase=False))
    exact = Statevector(circuit_of(start, AnnotatedOperation(matrix, ControlModifier(1, seed % 2))))
    found = value(job(circuit_of(start, matrix.control(1, ctrl_state=seed % 2, annotated=False)), observable))
    assert found == pytest.approx(exact.expectation_value(observable).real, abs=1e-11)


@pytest.mark.parametrize("flatten", [True, False])
def test_library_ansatzes_have_the_value_of_a_state_vector(value: Callable, flatten: bool) -> None:
    cost = SparsePauliOp(["ZZI", "IZZ", "ZIZ"], [1, 0.5, -2])
    hops = [SparsePauliOp(["XYI", "YXI"], [1, -1]), SparsePauliOp(["ZXX", "ZYY"])]
    circuit = library.qaoa_ansatz(cost, reps=2, flatten=flatten)
    circuit.compose(library.evolved_operator_ansatz(hops, flatten=flatten), inplace=True)
    circuit.compose(library.excitation_preserving(3, reps=1), inplace=True)
    point = np.random.default_rng(1).uniform(-3, 3, circuit.num_parameters)
    expected = Statevector(circuit.assign_parameters(point)).expectation_value(cost).real
    assert value(job(circuit, cost, point)) == pytest.approx(expected, abs=1e-11)


def test_terms_that_do_not_commute_need_a_chosen_formula(value: Callable) -> None:
    hamiltonian = SparsePauliOp(["ZZ", "IX", "XI"], [1, 0.7, 0.7])
    plain = library.PauliEvolutionGate(hamiltonian, 2.0)
    wrapped = circuit_of(plain).to_gate()
    listed = library.PauliEvolutionGate([hamiltonian[0], hamiltonian[1:]], 2.0)
    for gate in (plain, listed, plain.control(), wrapped, wrapped.control(annotated=False)):
        assert "which do not commute, so it needs a product formula" in refusal(circuit_of(gate))
    assert "Z0 Z1 and X0" in refusal(circuit_of(AnnotatedOperation(plain, InverseModifier())))

    formulas = (LieTrotter(reps=3), SuzukiTrotter(), None)
    for gate in (library.PauliEvolutionGate(hamiltonian, 2.0, synthesis=formula) for formula in formulas):
        circuit = circuit_of(gate).decompose() if gate.synthesis.reps == gate.synthesis.order else circuit_of(gate)
        expected = Statevector(gate.definition).expectation_value(Pauli("IZ")).real
        assert value(job(circuit, "IZ")) == pytest.approx(expected, abs=1e-12)


def test_every_type_of_observable_has_its_value(value: Callable) -> None:
    circuit = circuit_of(library.UnitaryGate(random_unitary(4, seed=1)))
    plus_one = np.kron([[0.5, 0.5], [0.5, 0.5]], [[0, 0], [0, 1]])
    xz, yi = Pauli("XZ").to_matrix(), Pauli("YI").to_matrix()
    assigned = SparsePauliOp(["XZ"], np.array([ANGLES[0]], dtype=object)).assign_parameters([2.0])
    for observable, matrix in (
        ("XZ", xz),
        ("+1", plus_one),
        (Pauli("-XZ"), -xz),
        (assigned, 2 * xz),
        (SparseObservable.from_list([("+1", 2), ("YI", -1)]), 2 * plus_one - yi),
        (SparseObservable.zero(2), 0 * xz),
        ({"+1": 0.5, Pauli("-YI"): 3}, 0.5 * plus_one - 3 * yi),
        ({"XZ": 1e-30}, 1e-30 * xz),
    ):
        expected = Statevector(circuit).expectation_value(Operator(matrix)).real
        assert value(job(circuit, observable)) == pytest.approx(expected, rel=1e-11, abs=0)
    for observable, cause in (
        (["XZ", "ZZ"], "takes one observable, as a SparsePauliOp"),
        (Operator(xz), "not as type Operator"),
        ("Z0", "not a qubit's number"),
        ("ZA", "cannot be read"),
        ({"Z": 1, "ZZ": 1}, "cannot be read"),
        (Pauli("iXZ"), "not Hermitian"),
        (SparsePauliOp("XZ", 1e-20j), "not Hermitian"),
        (SparsePauliOp("XZ", np.nan), "has the coefficient"),
        ("0" * 40, "the limit is"),
    ):
        assert cause in refusal(circuit, observable)


def test_a_squared_hamiltonian_is_hermitian_in_any_units() -> None:
    for unit in (1e-9, 10, 1e9):
        random = np.random.default_rng(1)
        hamiltonian = SparsePauliOp(random_pauli_list(4, 60, seed=1, phase=False), unit * random.normal(size=60))
        trace = np.trace(hamiltonian.to_matrix() @ hamiltonian.to_matrix()).real / 16
        for squared in (hamiltonian @ hamiltonian, (hamiltonian @ hamiltonian).simplify(atol=0, rtol=0)):
            assert {term["pauli"]: term["coefficient"] for term in terms(squared)}[""] == pytest.approx(trace, 1e-12, 0)


def test_only_resets_at_the_start_and_measurements_at_the_end_are_left_out(value: Callable) -> None:
    circuit = QuantumCircuit(2, 1)
    circuit.initialize([0.6, 0.8], 1)
    circuit.measure(1, 0)
    circuit.reset(0)
    circuit.x(0)
    assert value(job(circuit, "ZZ")) == pytest.approx(0.28, abs=1e-12)
    assert "'reset' on qubits [1], within 'initialize'" in refusal(circuit, initial_state=[1])
    assert "may not be 0" in refusal(circuit, preparation=circuit_of(library.HGate(), library.CXGate()))
    with pytest.raises(hashferry.InputError, match="may not be 0"):
        gates(circuit)

    turned, reset, conditional = circuit.copy(), circuit.copy(), circuit.copy()
    turned.h(1)
    reset.reset(0)
    with conditional.if_test((0, 1)):
        conditional.x(0)
    assert refusal(turned) == "'measure' on qubits [1] cannot be expressed, since 'h' on qubits [1] follows it"
    assert refusal(reset).startswith("'reset' on qubits [0] cannot be expressed")
    assert refusal(conditional).startswith("'if_else' on qubits [0] cannot be expressed")


def test_an_angle_that_is_not_linear_is_refused() -> None:
    a, b = Parameter("a"), Parameter("b")
    for curved in (a * b, abs(a), a.sign(), 1 / a, a.sin(), a * a + b):
        assert "is not linear" in refusal(circuit_of(library.RXGate(curved)))
    assert "is not linear" in refusal(circuit_of(AnnotatedOperation(library.RXGate(a), PowerModifier(0.5))))


def test_an_observable_that_may_lack_the_layout_is_refused(value: Callable) -> None:
    circuit, observable = QuantumCircuit(3), SparsePauliOp("IIZ")
    circuit.ry(0.4, 0)
    circuit.cx(0, 2)
    line = [[0, 1], [1, 2], [2, 3]]
    wide = qiskit.transpile(circuit, coupling_map=line, initial_layout=[3, 0, 1], seed_transpiler=1)
    equal = qiskit.transpile(circuit, coupling_map=line[:2], initial_layout=[2, 0, 1], seed_transpiler=1)
    assert "apply_layout" in refusal(wide, observable)
    assert "laid_out=True" in refusal(equal, observable)
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        job(equal, "ZZZ")
        for transpiled, fields in ((wide, {}), (equal, {"laid_out": True})):
            found = value(job(transpiled, observable.apply_layout(transpiled.layout), **fields))
            assert found == pytest.approx(np.cos(0.4), abs=1e-12)


@pytest.mark.parametrize("line", [[[0, 1]], [[0, 1], [1, 2]]], ids=["as wide", "wider"])
def test_a_repeated_string_does_not_pass_for_a_moved_observable(line: list[list[int]], value) -> None:
    circuit = QuantumCircuit(2)
    circuit.h(0)
    circuit.cx(0, 1)
    transpiled = qiskit.transpile(circuit, coupling_map=line, initial_layout=[1, 0], seed_transpiler=1)
    observable = SparsePauliOp(["ZZ", "XX", "ZZ"], [0.1, 1, 0.2]).apply_layout(transpiled.layout)
    assert value(job(transpiled, observable)) == pytest.approx(1.3, abs=1e-12)


def test_steps_and_a_pool_follow_the_preparation() -> None:
    start, step, whole = random_clifford(3, 2).to_circuit(), QuantumCircuit(3), QuantumCircuit(3)
    start.rzx(-np.pi / 2, 2, 0)
    whole.rzz(ANGLES[0], 0, 1)
    whole.rx(ANGLES[1], 1)
    step.rxx(ANGLES[1], 1, 2)
    observable = SparsePauliOp(random_pauli_list(3, 40, seed=2, phase=False))

    def exact(first: float) -> float:
        circuit = start.copy()
        circuit.ry(first, 0)
        circuit = circuit.compose(step).compose(whole).assign_parameters([0.3, 0.8])
        return Statevector(circuit).expectation_value(observable).real

    fields = job(whole, observable, [0.3, 0.8], preparation=start, gradient=False, pool=[terms("IIY")])
    with hashferry.PauliJob(fields, 2) as running:
        result = running.grow(gates(step, whole.parameters))
    assert result.value == pytest.approx(exact(0), abs=1e-12)
    assert result.slopes == pytest.approx([(exact(np.pi / 2) - exact(-np.pi / 2)) / 2], abs=1e-12)
    assert abs(result.slopes[0]) > 0.1
    with pytest.raises(hashferry.InputError, match="not among the job's"):
        gates(step)
    assert "only Clifford gates, and 'rxx' on qubits [1, 2]" in refusal(whole, preparation=step)


def test_fixed_quarter_turns_take_no_more_terms_than_named_gates() -> None:
    turned, named = QuantumCircuit(8), QuantumCircuit(8)
    for _ in range(4):
        for circuit in (turned, named):
            circuit.rx(0.4, range(8))
        for qubit in range(7):
            turned.rzz(-np.pi / 2, qubit, qubit + 1)
            named.cz(qubit, qubit + 1)
            named.sdg([qubit, qubit + 1])
    found = []
    for circuit in (turned, named):
        with hashferry.PauliJob(job(circuit, "IIIZIIII", min_coefficient=1e-3), 1) as running:
            found.append((running.terms, running([])[0]))
    assert found[0] == found[1]


ADDER = """// In the style of QASMBench: é
OPENQASM 2.0;
include "qelib1.inc";
include "own.inc";
gate rzz(t) a, b { cx a, b; ry(t) b; }  // gate swap is not defined here
qreg carry[1]; qreg a[2]; qreg b[2];
creg low[2]; creg high[2];
reset a;
h a; u(0.3, 0.2, 0.1) carry[0]; u0(1) b[0]; sx b[0]; p(pi/8) b[0]; u2(0, asin(0.3)) b[1]; id b[1];
cry carry[0], b[0], a[0];
cswap a[0], a[1], b[1]; swap a[1], b[0]; cu1(pi/4) a[0], b[1]; cp(0.2) a, b; crx(0.5) b[0], carry[0];
rxx(0.7) a[0], b[0]; rzz(0.9) a[1], b[1]; csx a[0], a[1]; cu(1, 2, 3, 4) b[1], a[0]; sxdg a[1];
rccx a[0], a[1], b[0]; c3x a[0], a[1], b[0], b[1]; c3sqrtx b[0], a[1], a[0], carry[0];
rc3x a[0], a[1], b[0], b[1]; c4x a[0], a[1], b[0], b[1], carry[0];
barrier a, b;
measure a -> low;
t b[1];
measure b -> high;
"""


def test_openqasm_files_load_with_old_gates_and_keep_their_own(value: Callable, tmp_path: Path) -> None:
    (tmp_path / "own.inc").write_text("gate cry a, b, c { cx c, b; cx c, a; ccx a, b, c; }")
    (tmp_path / "plain.inc").write_text("gate majority a, b, c { cx c, b; cx c, a; ccx a, b, c; }")
    (tmp_path / "adder.qasm").write_text(ADDER, encoding="utf-8-sig", newline="\r\n")
    renamed = (
        ADDER.replace("own.inc", "plain.inc")
        .replace("cry", "majority")
        .replace("rzz", "own")
        .replace("measure", "// measure")
    )
    (tmp_path / "plain.qasm").write_text(renamed, encoding="utf-8")
    observable = SparsePauliOp(random_pauli_list(5, 40, seed=3, phase=False))
    expected = Statevector(QuantumCircuit.from_qasm_file(tmp_path / "plain.qasm")).expectation_value(observable).real
    assert value(job(load(tmp_path / "adder.qasm"), observable)) == pytest.approx(expected, abs=1e-11)
    (tmp_path / "bad.qasm").write_text("qreg q[1];\nkick q;")
    with pytest.raises(hashferry.InputError, match=r"bad\.qasm:2,0: 'kick' is not defined"):
        load(tmp_path / "bad.qasm")


def test_rows_of_an_operator_may_be_none_but_not_of_other_qubits() -> None:
    rows = np.array([(0.5, [0b01, 0b1100])], dtype=[("coefficient", "<f8"), ("pauli", "u1", (2,))])
    assert operator(rows, 6) == SparsePauliOp("YIIIIX", 0.5)
    assert operator(rows[:0], 6) == SparsePauliOp("IIIIII", 0)
    for qubits in (4, 5, 9):
        with pytest.raises(hashferry.InputError, match=f"not from a job of {qubits} qubits"):
            operator(rows, qubits)
