"""`hashferry.qiskit.Estimator` against Qiskit's own, and OpenQASM 3."""

import copy
import multiprocessing
import pickle

import numpy as np
import pytest

import hashferry
from support import kill_a_rank

pytest.importorskip("qiskit")

from qiskit import QuantumCircuit, qasm3, transpile
from qiskit.circuit import Parameter
from qiskit.circuit.library import PauliEvolutionGate, efficient_su2, zz_feature_map
from qiskit.primitives import BaseEstimatorV2, StatevectorEstimator
from qiskit.primitives.containers.estimator_pub import EstimatorPub
from qiskit.quantum_info import SparseObservable, SparsePauliOp

from hashferry.qiskit import Estimator, load


def pubs():
    random, circuit = np.random.default_rng(5), efficient_su2(5, reps=2)
    points = random.uniform(-1, 1, (3, 2, circuit.num_parameters))
    bound, mixed = circuit.assign_parameters(points[0, 0]), SparsePauliOp(["XYZII", "IIIII", "IZIIZ"], [0.5, 2, -1])
    routed = transpile(circuit, coupling_map=[[0, 2], [2, 4], [4, 1], [1, 3]], seed_transpiler=1)
    narrow = QuantumCircuit(2)
    narrow.h(0)
    narrow.rzz(np.pi / 2, 0, 1)
    return [
        (circuit, [[[mixed]], [["ZIIII"]], [[{"IXIII": 0.3, "YIIIY": 1}]], [["IIIII"]]], points),
        (circuit, ["IIIIZ", "IIZXI"], points[0]),
        (circuit, mixed, dict(zip(reversed(circuit.parameters), points[:, 0].T, strict=True))),
        (bound, mixed),
        EstimatorPub.coerce((bound, [mixed, "ZZIII"])),
        (routed, mixed.apply_layout(routed.layout), points[1]),
        (narrow, ["IY", "ZX"]),
    ]


def test_pubs_broadcast_as_in_qiskit_and_keep_their_ranks_and_bits_through_a_kill():
    wanted = StatevectorEstimator().run(pubs()).result()
    with Estimator(2) as estimator:
        job, pid = estimator.run(pubs()), estimator.pid
        assert isinstance(estimator, BaseEstimatorV2) and job.done()
        kill_a_rank(estimator)
        again = estimator.run(pubs()[::-1]).result()
        assert estimator.pid == pid
    for own, later, exact in zip(job.result(), list(again)[::-1], wanted, strict=True):
        assert own.data.evs.shape == own.data.stds.shape == exact.data.evs.shape
        assert (abs(own.data.evs - exact.data.evs) <= own.data.stds + 1e-14).all() and (own.data.stds < 1e-11).all()
        assert own.data.evs.tobytes() == later.data.evs.tobytes()


def test_stds_hold_under_a_cut_off_and_a_missed_precision_is_told():
    wanted = StatevectorEstimator().run(pubs()[:1]).result()[0].data.evs
    with Estimator(2, min_coefficient=3e-3, estimate=False) as estimator:
        for _ in range(2):
            with pytest.warns(hashferry.AccuracyWarning, match="unknown"):
                estimator.run(pubs()[:1])
        with pytest.warns(hashferry.AccuracyWarning, match="precision"):
            own = estimator.run(pubs()[:1], precision=1e-6).result()[0].data
    assert abs(own.evs - wanted).max() > 1e-4 and (abs(own.evs - wanted) <= own.stds + 1e-14).all()


def test_wide_circuits_small_projectors_and_mistakes():
    with pytest.raises(hashferry.InputError, match="takes no 'cutoff'"):
        Estimator(1, cutoff=3)
    with Estimator(1, errors=False, memory="200MiB") as estimator:
        for qubits in (40, 1100):
            circuit = QuantumCircuit(qubits)
            circuit.rx(0.4, qubits - 1)
            one = SparseObservable.from_sparse_list([("1", [qubits - 1], 1e-20)], qubits)
            own = estimator.run([(circuit, one)]).result()[0].data
            assert own.evs * 1e20 == pytest.approx(np.sin(0.2) ** 2) and np.isnan(own.stds)
        with pytest.raises(ValueError, match="number of qubits"):
            estimator.run([(circuit, "ZZ")])
        circuit.reset(qubits - 1)
        with pytest.raises(hashferry.InputError, match="reset"):
            estimator.run([(circuit, one)])


def test_another_circuit_leaves_a_growing_job_as_it_is():
    def circuit(letter, angle):
        return {"observable": [{"pauli": f"{letter}0", "coefficient": 1}], "gates": [{"pauli": "X0", "angle": angle}]}

    fields = {"kind": "pauli", "qubits": 1, "initial_state": [0], "gradient": False, **circuit("Z", 0.3)}
    with hashferry.PauliJob(fields, 2) as job:
        job.grow(fields["gates"])
        assert job.others([circuit("Y", 1.1)])[0].value == pytest.approx(np.sin(1.1))
        with pytest.raises(ValueError, match=r"observable\[0\].pauli"):
            job.others([circuit("Q", 1.1)])
        assert job.grow(fields["gates"]).value == pytest.approx(-np.cos(0.9))


def test_openqasm_3_is_read_as_it_is_saved_and_its_mistakes_have_a_place(tmp_path):
    circuit, path = efficient_su2(3, reps=1), tmp_path / "circuit.qasm"
    circuit.rzz(0.7, 0, 2)
    point = np.linspace(0.1, 1, circuit.num_parameters)
    text = qasm3.dumps(circuit.assign_parameters(point))
    wanted = StatevectorEstimator().run([(circuit, "XIY", point)]).result()[0].data.evs
    own_gate = "OPENQASM 3;\ninput float t;\ngate rz(a) q { U(a, 0, 0) q; }\nrz(2 * t) $1;"
    with Estimator(1) as estimator:
        for saved in (text, "\ufeff/* a // b\n*/ // c\n" + text.replace("\n", "\r\n"), text.split("\n", 1)[1]):
            path.write_bytes(saved.encode())
            assert estimator.run([(load(path), "XIY")]).result()[0].data.evs == pytest.approx(wanted)
        path.write_text(own_gate)
        assert estimator.run([(load(path), "ZI", [0.3])]).result()[0].data.evs == pytest.approx(np.cos(0.6))
    path.write_text("")
    with pytest.raises(hashferry.InputError, match="holds no circuit"):
        load(path)
    for mistake in ("rz(t $1;", "swirl $1;", "rz(t) `;"):
        path.write_text(f"{own_gate}\n{mistake}")
        with pytest.raises(hashferry.InputError, match=r"circuit\.qasm:L?5"):
            load(path)


def test_max_terms_holds_each_value_to_so_many_terms():
    circuit = efficient_su2(5, reps=2)
    circuit.assign_parameters(np.random.default_rng(6).uniform(-0.2, 0.2, circuit.num_parameters), inplace=True)
    exact = StatevectorEstimator().run([(circuit, "ZIIII")]).result()[0].data.evs
    with Estimator(2, max_terms=30) as estimator:
        own = estimator.run([(circuit, "ZIIII")]).result()[0].data
    assert 1e-12 < abs(own.evs - exact) <= own.stds < 0.2
    fields = hashferry.qiskit.job(circuit, SparsePauliOp("ZIIII"), gradient=False, max_terms=30)
    with hashferry.PauliJob(fields, 2) as job:
        result = job.evaluate()
    assert 15 < result.most_terms <= 30 and result.min_coefficient > 0 and abs(result.value - own.evs) < 1e-14
    with pytest.raises(hashferry.InputError, match="has 2 terms"), Estimator(1, max_terms=1) as estimator:
        estimator.run([(circuit, SparsePauliOp(["ZIIII", "IZIII"]))])


def test_stds_are_estimates_that_are_far_narrower_than_the_bounds():
    circuit = QuantumCircuit(12)
    for _ in range(6):
        circuit.rx(0.5, range(12))
        circuit.rzz(0.6, range(12), [*range(1, 12), 0])
    pub = (circuit, "I" * 11 + "Z")
    exact = StatevectorEstimator().run([pub]).result()[0].data.evs
    with Estimator(2, min_coefficient=1e-4) as estimator, Estimator(2, min_coefficient=1e-4, estimate=False) as bare:
        own, bounded = (one.run([pub]).result()[0] for one in (estimator, bare))
    assert own.metadata["verdict"] == "estimated" and own.metadata["value_error"] == bounded.data.stds
    assert own.data.evs == bounded.data.evs and 0 < abs(own.data.evs - exact) < own.data.stds < bounded.data.stds / 10
    with Estimator(2, min_coefficient=0.2) as estimator, pytest.warns(hashferry.AccuracyWarning, match="not converged"):
        coarse = estimator.run([pub]).result()[0]
    assert coarse.metadata["verdict"] == "not_converged" and coarse.data.stds == coarse.metadata["value_error"]


def test_angles_that_are_not_linear_take_their_values_and_a_copy_has_its_own_ranks():
    a, b = Parameter("a"), Parameter("b")
    circuit, points = zz_feature_map(2).assign_parameters([a, b]), np.random.default_rng(1).uniform(0.1, 1, (3, 2))
    circuit.cry(a.sin(), 0, 1)
    circuit.rzz(a**2 + 1 / b, 0, 1)
    pub = (circuit, [["XY"], ["ZI"]], points)
    wanted = StatevectorEstimator().run([pub]).result()[0].data.evs
    with Estimator(1) as estimator:
        assert estimator.run([pub]).result()[0].data.evs == pytest.approx(wanted, abs=1e-12)
        with pickle.loads(pickle.dumps(estimator)) as twin:
            assert twin.run([pub]).result()[0].data.evs == pytest.approx(wanted, abs=1e-12)
            assert twin.pid != estimator.pid


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_copy_and_a_forked_process_start_ranks_of_their_own_in_one_dir(tmp_path):
    (circuit := QuantumCircuit(1)).rx(0.4, 0)

    def check(own):
        assert own.run([(circuit, "Z")]).result()[0].data.evs == pytest.approx(np.cos(0.4))

    def check_and_close(own):
        with own:
            check(own)

    with Estimator(1, dir=tmp_path) as estimator:
        check(estimator)
        first = estimator.pid
        check_and_close(copy.deepcopy(estimator))
        (child := multiprocessing.get_context("fork").Process(target=check_and_close, args=[estimator])).start()
        child.join()
        check(estimator)
        assert (child.exitcode, estimator.pid) == (0, first)


def test_an_evolution_gate_takes_the_step_that_a_transpiler_would_give_it_and_says_so():
    circuit = QuantumCircuit(2)
    circuit.append(PauliEvolutionGate(SparsePauliOp(["XI", "ZZ", "IY"]), 0.7), [0, 1])
    wanted = StatevectorEstimator().run([(circuit.decompose(), "YZ")]).result()[0].data.evs
    with Estimator(1) as estimator, pytest.warns(UserWarning, match="one step of LieTrotter"):
        assert estimator.run([(circuit, "YZ")]).result()[0].data.evs == pytest.approx(wanted, abs=1e-12)
    with pytest.raises(hashferry.InputError, match="needs a product formula"):
        hashferry.qiskit.job(circuit, "YZ")


def test_the_files_of_pennylane_and_cirq_are_read(tmp_path):
    two, three = (
        'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[2];',
        'OPENQASM 3.0;\ninclude "stdgates.inc";\nqubit[2] q;',
    )
    texts = [
        f"{two}\ngphase(0.3) ;\ngphase(-1) q[0],q[1];\nrx(0.4) q[0];\nrx(-pi/2) q[0];\ngphase(0.7) q[1];",
        f"{three}\nrx(0.4) q[0];\nsxdg q[0];",
        f"{three}\ngate sxdg a {{ rx(-pi/4) a; }}\nrx(0.4 - pi/4) q[0];\nsxdg q[0];",
    ]
    with Estimator(1) as estimator:
        for text in texts:
            (path := tmp_path / "circuit.qasm").write_text(text)
            assert estimator.run([(load(path), "IZ")]).result()[0].data.evs == pytest.approx(np.sin(0.4))
    # The condition must not pass to the next statement.
    path.write_text(f"{two}\ncreg c[1];\nif(c==1) gphase(0.3);\nx q[0];")
    with pytest.raises(hashferry.InputError, match="gphase"):
        load(path)
