"""A build that has gone stale is noticed, even where its errors say nothing."""

import warnings
from typing import Any

import numpy as np
import pytest
import scipy.optimize
from qiskit.circuit.library import efficient_su2
from qiskit.quantum_info import SparsePauliOp, Statevector

import hashferry
import hashferry.qiskit
from hashferry import AccuracyWarning, PauliJob

ANSATZ = efficient_su2(10, reps=4, entanglement="linear")
ENERGY = SparsePauliOp.from_sparse_list(
    [("ZZ", [site, site + 1], -1) for site in range(9)] + [("X", [site], -1) for site in range(10)], 10
)
START = np.random.default_rng(1).normal(0, 0.3, ANSATZ.num_parameters)


def fields() -> dict[str, Any]:
    """Its probe is too small to tell anything, as that of a large job is."""
    return {**hashferry.qiskit.job(ANSATZ, ENERGY, START, min_coefficient=1e-3), "error_terms": 100}


def exact(point: Any) -> float:
    return float(Statevector(ANSATZ.assign_parameters(point)).expectation_value(ENERGY).real)


def test_scipy_is_warned_before_the_value_is_far_off() -> None:
    with PauliJob(fields(), 2) as job, warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        first, quiet = job.evaluate(), []
        caught.clear()

        def energy(point: Any) -> Any:
            found = job(point)
            if not any("`growth`" in str(warning.message) for warning in caught):
                quiet.append(abs(found[0] - exact(point)))
            return found

        end = scipy.optimize.minimize(energy, START, jac=True, method="L-BFGS-B", options={"maxiter": 30}).x
        last = job.evaluate(end)
        job.rebuild(end)
        assert (first.growth, job.evaluate().growth) == (1, 1)
    assert max(quiet) < 0.2 < 1 < abs(last.value - exact(end))
    assert last.accuracy == "strayed" and last.growth is not None and last.growth > 3
    assert [warning.category for warning in caught if "`growth`" in str(warning.message)] == [AccuracyWarning]


@pytest.mark.filterwarnings("ignore::hashferry.AccuracyWarning")
def test_minimize_builds_again_where_a_point_has_strayed_however_wide_its_radius() -> None:
    steps: list[Any] = []
    best = hashferry.minimize(fields(), 2, radius=100, max_builds=2, callback=lambda point, _: steps.append(point))
    with PauliJob(fields(), 2) as job:
        found = job.evaluate(steps[1])
    assert found.growth is not None and found.growth > 3
    assert abs(found.value - best.value) < 0.3 and best.value < best.history[0] - 1
