"""`hashferry.Objective`, held against state vectors."""

import numpy as np
import pytest
from scipy.optimize import minimize

import hashferry
from support import exact_value, kill_a_rank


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
        ]:
            with pytest.raises(ValueError, match=cause):
                energy.add(own, at=at)
        with pytest.raises(ValueError, match="shape"):
            energy([0.0])
        assert energy.value(job["parameters"]) == before
