"""`hashferry.Objective`, held against state vectors."""

import copy
import json
import multiprocessing
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from scipy.optimize import minimize

import hashferry
from support import claimed_port, exact_value, kill_a_rank


def chain(qubits: int, layers: int, **fields: object) -> dict:
    """An Ising chain's energy under an ansatz, with an angle for each gate."""
    bonds = [f"Z{qubit} Z{qubit + 1}" for qubit in range(qubits - 1)]
    strings = [*(f"Y{qubit}" for qubit in range(qubits)), *(bond.replace("Z", "Y", 1) for bond in bonds)] * layers
    terms = [{"pauli": own, "coefficient": -1} for own in bonds + [f"X{qubit}" for qubit in range(qubits)]]
    gates = [{"pauli": own, "parameter": number} for number, own in enumerate(strings)]
    start = np.random.default_rng(2).normal(0, 0.1, len(gates)).tolist()
    return {"kind": "pauli", "qubits": qubits, "observable": terms, "gates": gates, "parameters": start, **fields}


def generator(*strings: str) -> list[dict]:
    return [{"pauli": own, "coefficient": 0.5 + number} for number, own in enumerate(strings)]


def exact_slope(job: dict, own: list[dict], at: str) -> float:
    def value(angle: float) -> float:
        gates = [{"pauli": term["pauli"], "angle": angle * term["coefficient"]} for term in own]
        gates = gates + job["gates"] if at == "start" else job["gates"] + gates
        return exact_value(job | {"gates": gates}, job["parameters"])

    return (value(1e-5) - value(-1e-5)) / 2e-5


@pytest.mark.filterwarnings("ignore::hashferry.AccuracyWarning")
@pytest.mark.parametrize("errors", [True, False])
def test_an_optimiser_ends_at_a_true_value_where_one_build_would_mislead_it(errors: bool) -> None:
    job = chain(10, 3, min_coefficient=1e-3, errors=errors)
    with hashferry.PauliJob(job, 2) as plain, hashferry.Objective(job, 2) as energy:
        stale, found = (minimize(own, job["parameters"], jac=True, method="L-BFGS-B") for own in (plain, energy))
        assert 1 < energy.builds < found.nfev / 2
    assert abs(stale.fun - exact_value(job, stale.x)) > 0.3
    assert abs(found.fun - exact_value(job, found.x)) < 0.03 and found.fun < -12


def test_jax_differentiates_compiles_and_maps_it() -> None:
    jax = pytest.importorskip("jax")
    with hashferry.Objective(chain(4, 1, min_coefficient=1e-9), 1) as energy:
        function, points = energy.for_jax(), np.random.default_rng(3).normal(size=(2, 7))
        values, slopes = jax.jit(jax.vmap(jax.value_and_grad(lambda point: function(2 * point) ** 2)))(points)
        for point, value, slope in zip(points, values, slopes, strict=True):
            right, gradient = energy(2 * point)
            assert value == pytest.approx(right**2, abs=1e-4) and slope == pytest.approx(4 * right * gradient, abs=1e-3)

        def in_a_loop(point):
            return jax.lax.scan(lambda total, _: (function(point + total), None), 0.0, length=2)[0]

        for own in (function, in_a_loop):
            with pytest.raises(ValueError, match="JVP"):
                jax.hessian(own)(points[0])


def test_jax_keeps_64_bits_on_its_own_threads_and_takes_a_list() -> None:
    jax, job = pytest.importorskip("jax"), chain(4, 1)
    with hashferry.Objective(job, 1) as energy, jax.enable_x64(True):
        function, right = energy.for_jax(), exact_value(job, job["parameters"])
        # JAX leaves work of this size to another thread.
        slow = jax.jit(lambda point, zeros: function(point + (zeros @ zeros)[0, 0]))
        assert float(slow(np.array(job["parameters"]), np.zeros((600, 600)))) == pytest.approx(right, abs=1e-12)
        assert float(function(job["parameters"])) == pytest.approx(right, abs=1e-12)
        with pytest.raises(hashferry.InputError, match="shape"):
            function([0.0])


def test_each_thread_is_answered_from_a_build_that_suits_its_point() -> None:
    job = chain(8, 2, min_coefficient=1e-6)
    points = np.random.default_rng(4).normal(size=(32, len(job["parameters"]))) * np.tile([[1e-4], [1]], (16, 1))
    with hashferry.Objective(job, 2) as energy, ThreadPoolExecutor(4) as threads:
        values = list(threads.map(energy.value, points))
    assert values == pytest.approx([exact_value(job, point) for point in points], abs=1e-3)


def test_an_optimiser_leaves_the_noise_factor_of_a_converted_job() -> None:
    noise = pytest.importorskip("qiskit_aer.noise")
    from qiskit.circuit import Parameter, QuantumCircuit

    from hashferry.qiskit import job

    circuit = QuantumCircuit(1)
    circuit.rx(Parameter("angle"), 0)
    circuit.append(noise.depolarizing_error(0.1, 1), [0])
    with hashferry.Objective(job(circuit, "Z", [2.0], noise_factor=1), 1) as energy:
        found = minimize(energy, energy.parameters, jac=True, method="L-BFGS-B")
        assert found.x == pytest.approx([np.pi, 1], abs=1e-4) and found.fun == pytest.approx(-0.9)
        with pytest.raises(ValueError, match="noise_factor"):
            energy([np.pi, 2])
        assert energy.evaluate([np.pi, 2]).value == pytest.approx(-0.81)


def test_gates_go_to_either_end_on_the_same_ranks_and_outlast_a_kill() -> None:
    pool = [generator("Y0 X1", "X0 Y1"), generator("Y2 Z3"), generator("Y1", "Z1 Y2")]
    with hashferry.Objective(chain(5, 1, min_coefficient=1e-10, initial_state=[2], estimate=True), 2) as energy:
        pid = energy.pid
        for at, chosen in [("start", 0), ("end", 1), ("end", 0)]:
            wanted = [exact_slope(energy.fields, own, at) for own in pool]
            assert energy.pool_slopes(pool, at=at) == pytest.approx(wanted, abs=1e-7) and abs(wanted[chosen]) > 1e-3
            energy.add(pool[chosen], at=at)
            assert energy.gradient(energy.parameters)[-1] == pytest.approx(wanted[chosen], abs=1e-7)
            kill_a_rank(energy)
            point = energy.parameters + 0.4
            assert energy.value(point) == pytest.approx(exact_value(energy.fields, point), abs=1e-7)
        result = energy.evaluate()
        assert result.verdict == "estimated" and result.gradient.shape == result.gradient_estimated_error.shape == (12,)
        assert energy.pid == pid


@pytest.mark.parametrize("qubits", [70, 1100])
def test_it_starts_again_for_more_qubits_or_parameters_than_its_ranks_have_room_for(qubits: int) -> None:
    job = {"kind": "pauli", "qubits": qubits, "observable": generator("Z0"), "gates": [], "min_coefficient": 1e-9}
    with hashferry.Objective(job | {"initial_state": [66]}, 1) as energy:
        pid = energy.pid
        energy.add(generator("X0 Z66"), at="end")
        assert (energy.pid == pid) == (qubits == 70) and energy.value([1.0]) == pytest.approx(0.5 * np.cos(0.5))
        wanted = 0.25 * np.sin(0.5)
        assert energy.pool_slopes([generator("X0")] * 1100, at="end") == pytest.approx([wanted] * 1100, abs=1e-7)
        assert energy.value([2.0]) == pytest.approx(0.5 * np.cos(1))


def test_it_builds_again_on_several_hosts_which_have_the_plain_job(monkeypatch: pytest.MonkeyPatch, tmp_path) -> None:
    monkeypatch.setenv("HASHFERRY_SECRET", "a secret of the tests")
    job = chain(6, 2, min_coefficient=1e-6)
    (path := tmp_path / "job.json").write_text(json.dumps(job))
    with claimed_port() as port:
        cluster, far = ["--hosts=127.0.0.[31-32]", f"--port={port}"], np.array(job["parameters"]) + 0.7
        solve = [hashferry.executable(), "solve", path, "-n2", "--points=-", f"--dir={tmp_path / 'state'}", *cluster]
        options = {"dir": tmp_path / "state", "options": [*cluster, "--machine=0"]}
        with subprocess.Popen([*solve, "--machine=1"], stdin=subprocess.DEVNULL) as other:
            try:
                with pytest.raises(hashferry.UsageError, match="needs the errors"):
                    hashferry.Objective(job | {"errors": False}, 2, **options)
                with hashferry.Objective(job, 2, **options) as energy:
                    with pytest.raises(hashferry.UsageError, match="no further gates"):
                        energy.add(generator("Y0"), at="end")
                    assert energy.value(far) == pytest.approx(exact_value(job, far), abs=1e-4) and energy.builds == 2
                assert other.wait() == 0
            finally:
                other.kill()


def test_a_gate_that_a_copy_gains_stays_out_of_the_original() -> None:
    job = chain(3, 1, min_coefficient=1e-9)
    with hashferry.Objective(job, 1) as energy, copy.copy(energy) as other:
        other.add(generator("Y0"), at="end")
        assert energy.fields["gates"] == job["gates"] == other.fields["gates"][:-1]


def test_mistakes_are_named_and_change_nothing(tmp_path) -> None:
    job = chain(3, 1, min_coefficient=1e-9)
    with pytest.raises(hashferry.UsageError, match="no gradient"):
        hashferry.Objective(job | {"gradient": False}, 1)
    (path := tmp_path / "job.json").write_text('{"kind": "pauli",')
    with pytest.raises(hashferry.InputError, match=r"job\.json"):
        hashferry.Objective(path, 1)
    with hashferry.PauliJob(job, 1) as plain, pytest.raises(ValueError, match="with a gradient cannot grow"):
        plain.grow(job["gates"])
    with hashferry.Objective(job | {"gates": [{"gate": "x", "qubits": [0]}, *job["gates"]]}, 1) as energy:
        before = energy.value(job["parameters"])
        for own, at, cause in [
            (generator("X0", "Z0"), "end", "do not commute"),
            (generator("X7"), "end", "qubit 7"),
            (generator("Y0"), "start", "preparation"),
            (generator("Y0"), "middle", "start"),
            (job["gates"][:1], "end", "coefficient"),
            (["Y0"], "end", "qiskit.terms"),
        ]:
            with pytest.raises(ValueError, match=cause):
                energy.add(own, at=at)
        with pytest.raises(ValueError, match="shape"):
            energy([0.0])
        assert energy.value(job["parameters"]) == before


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_copy_and_a_worker_start_ranks_of_their_own(tmp_path) -> None:
    job, forking = chain(3, 1), multiprocessing.get_context("fork")
    points = [np.array(job["parameters"]) + shift for shift in (0, 0.3)]
    right = pytest.approx([exact_value(job, point) for point in points], abs=1e-12)

    def check() -> None:
        assert list(map(energy.value, points)) == right

    with hashferry.Objective(job, 1, dir=tmp_path) as energy:
        first = energy.pid
        with copy.deepcopy(energy) as twin:
            assert list(map(twin.value, points)) == right and twin.pid != first
        with forking.Pool(1) as pool:
            assert pool.map(energy.value, points, chunksize=2) == right
        (child := forking.Process(target=check)).start()
        child.join()
        check()
        assert (child.exitcode, energy.pid) == (0, first)
    with pytest.raises(hashferry.UsageError, match="is closed"):
        copy.deepcopy(energy).evaluate()


@pytest.mark.parametrize("failure", [KeyboardInterrupt, hashferry.BudgetError])
def test_it_outlasts_a_launch_that_fails(failure: type[BaseException], monkeypatch: pytest.MonkeyPatch) -> None:
    def fail(*_: object, **__: object) -> None:
        raise failure

    job = chain(3, 1)
    with hashferry.Objective(job, 1) as energy:
        with monkeypatch.context() as changed, pytest.raises(failure):
            changed.setattr("hashferry._objective.MovingJob", fail)
            # It has no room for so many, and so launches again.
            energy.pool_slopes([generator("X0")] * 1100, at="end")
        assert energy.value(job["parameters"]) == pytest.approx(exact_value(job, job["parameters"]), abs=1e-12)
