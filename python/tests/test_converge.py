"""A budget in place of a cut-off."""

import pytest

import hashferry
from support import exact_value


def quench(qubits: int, steps: int) -> dict:
    bonds = [{"pauli": f"Z{qubit} Z{(qubit + 1) % qubits}", "angle": 0.7} for qubit in range(qubits)]
    fields = [{"pauli": f"{axis}{qubit}", "parameter": 0} for axis in "XZ" for qubit in range(qubits)]
    observable = [{"pauli": "Z1", "coefficient": 1}]
    job = {"kind": "pauli", "qubits": qubits, "observable": observable, "parameters": [0.6]}
    return job | {"gates": (bonds + fields) * steps}


@pytest.mark.filterwarnings("ignore::hashferry.AccuracyWarning")
def test_it_answers_as_a_job_with_the_cut_off_that_fits() -> None:
    job = quench(12, 8)
    best = hashferry.converge(job, 2, memory="12MiB")
    assert best.limited_by == "memory" and best.ladder[-1].min_coefficient == best.min_coefficient > 0
    with hashferry.PauliJob(job | {"min_coefficient": best.min_coefficient}, 2) as plain:
        right = plain.evaluate()
        assert (best.value, best.value_error, best.terms) == (right.value, right.value_error, plain.terms)
    assert (best.results[0].gradient == right.gradient).all()


@pytest.mark.filterwarnings("ignore::hashferry.AccuracyWarning")
def test_it_is_exact_unless_its_time_is_up() -> None:
    job = quench(5, 4)
    best, hurried = hashferry.converge(job, 2), hashferry.converge(job, 2, seconds=1e-4)
    assert (best.limited_by, hurried.limited_by) == ("cut_off", "time")
    assert best.value == pytest.approx(exact_value(job, job["parameters"]), abs=1e-12)
    assert 0 < abs(hurried.value - best.value) <= hurried.value_error


def test_mistakes_are_named() -> None:
    with pytest.raises(ValueError, match="seconds"):
        hashferry.converge(quench(5, 1), 1, seconds=0)
    with pytest.raises(hashferry.BudgetError, match="does not fit"):
        hashferry.converge(quench(5, 1), 1, memory="1MiB")
    with pytest.raises(hashferry.InputError, match="qubit"):
        hashferry.converge(quench(5, 1) | {"qubits": 2}, 1)


def test_it_ends_at_a_tolerance_and_minimize_has_an_estimate_too() -> None:
    job = quench(10, 4)
    best = hashferry.converge(job, 2, tolerance=5e-3)
    assert best.is_converged and best.limited_by == "tolerance" and best.ladder[0].kept < best.ladder[-1].kept
    assert 0 < abs(best.value - exact_value(job, job["parameters"])) < best.value_estimated_error <= 5e-3
    least = hashferry.minimize(job | {"min_coefficient": 1e-4}, 2)
    assert abs(least.value - exact_value(job, least.parameters)) < least.value_estimated_error <= least.value_error


def test_a_false_plateau_has_not_converged() -> None:
    """Three cut-offs of this quench agree on 0.926(5), and its value is 0.9024."""
    bonds = [(site, site + 1) for site in range(16) if site % 4 < 3] + [(site, site + 4) for site in range(12)]
    step = [{"pauli": f"X{one} X{other}", "angle": -0.02} for one, other in bonds]
    step += [{"pauli": f"Z{site}", "angle": -0.02 * 3.04438} for site in range(16)]
    job = {"kind": "pauli", "qubits": 16, "observable": [{"pauli": "Z5", "coefficient": 1}], "gates": step * 80}
    with pytest.warns(hashferry.AccuracyWarning, match="unknown|not converged") as told:
        found = hashferry.converge(job | {"gradient": False, "min_coefficient": 1e-5}, 2, tolerance=0.01)
    assert not found.is_converged and abs(found.value - 0.9024) > 0.02
    assert (found.verdict, found.value_estimated_error, len(told)) == ("not_converged", None, 2)


def test_nor_has_a_quench_whose_steps_are_all_under_the_first_cut_off() -> None:
    step = [{"pauli": f"{axis}{site} {axis}{site + 1}", "angle": 0.004} for site in (0, 2, 4, 1, 3) for axis in "XYZ"]
    job = {"kind": "pauli", "qubits": 6, "observable": [{"pauli": "Z2", "coefficient": 1}], "gates": step * 150}
    job |= {"initial_state": [0, 2, 4], "gradient": False, "min_coefficient": 1e-9}
    found = hashferry.converge(job, 2, tolerance=0.01)
    assert found.is_converged and abs(found.value - exact_value(job, [])) < found.value_estimated_error
