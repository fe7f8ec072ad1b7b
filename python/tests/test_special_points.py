"""An `Objective` and `minimize` at points where terms cancel, so that a build at the very point lacks slopes."""

import warnings

import numpy as np
import pytest
import scipy.optimize

import hashferry
from support import exact_value

QUBITS = 5


def sites(letter: str, qubits: int = QUBITS) -> list[str]:
    return [f"{letter}{qubit}" for qubit in range(qubits)]


def bonds(letter: str, qubits: int = QUBITS) -> list[str]:
    return [f"{letter}{qubit} {letter}{qubit + 1}" for qubit in range(qubits - 1)]


def gates(strings: list[str], **angle: float) -> list[dict]:
    return [{"pauli": string, **angle} for string in strings]


def apart(strings: list[str]) -> list[dict]:
    return [{"pauli": string, "parameter": number} for number, string in enumerate(strings)]


def job_of(own: list[dict], point, observed: list[str], **fields: object) -> dict:
    job = {"kind": "pauli", "qubits": QUBITS, "gates": own, "parameters": list(point), "initial_state": [0, 2]}
    return job | {"observable": gates(observed, coefficient=1), "min_coefficient": 1e-8, **fields}


def cosine_of_0(draw: np.random.Generator) -> dict:
    step = gates(sites("X"), parameter=0) + gates([*bonds("Z"), "Z0 Z2"], parameter=1)
    return job_of(5 * step, [draw.uniform(0.4, 0.9), np.pi / 2], ["Z2"])


def undone_angles(draw: np.random.Generator) -> dict:
    layer = sites("X") + sites("Y") + bonds("Z")
    first, second = draw.uniform(0.3, 1.2, (2, len(layer)))
    return job_of(apart(2 * layer + layer[::-1]), [*first, *second, *-second[::-1]], ["Z1 Z2"])


def equal_couplings(draw: np.random.Generator) -> dict:
    same = zip(*map(bonds, "XYZ"), strict=True)
    step = [gate for strings in same for gate in apart(list(strings))]
    return job_of(gates(sites("Y"), angle=draw.uniform(0.5, 1.2)) + 3 * step, 3 * [draw.uniform(0.3, 0.7)], ["Z2"])


def exact_gradient(job: dict, point: np.ndarray) -> np.ndarray:
    steps = 1e-5 * np.eye(len(point))
    return np.array([exact_value(job, point + step) - exact_value(job, point - step) for step in steps]) / 2e-5


@pytest.mark.filterwarnings("ignore::hashferry.AccuracyWarning")
@pytest.mark.parametrize("family", [cosine_of_0, undone_angles, equal_couplings])
def test_optimisers_get_the_slopes_that_a_build_at_the_point_lacks(family) -> None:
    job = family(np.random.default_rng(1))
    point = np.array(job["parameters"])
    right = exact_gradient(job, point)
    with hashferry.Objective(job, 2) as objective:
        assert objective.gradient(point) == pytest.approx(right, abs=1e-4)
        assert abs(objective.evaluate(point).gradient - right).max() > 0.01
        assert objective.gradient(point) == pytest.approx(right, abs=1e-4)
    stopped = hashferry.minimize(job, 2, max_builds=1)
    assert stopped.gradient == pytest.approx(right, abs=1e-4) and stopped.builds == 1
    assert (abs(stopped.gradient - right) <= stopped.gradient_estimated_error + 1e-8).all()


@pytest.mark.filterwarnings("ignore::hashferry.AccuracyWarning")
def test_equal_couplings_are_parted_however_their_parameters_are_numbered() -> None:
    hops = [bond for first in (0, 1) for axis in "XY" for bond in bonds(axis, 16)[first::2]]
    start = gates(sites("Y", 16), angle=0.7) + gates(bonds("Z", 16), angle=0.6) + gates(sites("X", 16), angle=0.5)
    job = job_of(start + apart(hops), 30 * [0.05], sites("Z", 16), qubits=16, initial_state=[], min_coefficient=1e-4)
    with hashferry.PauliJob(job | {"min_coefficient": None}, 1) as whole, hashferry.Objective(job, 1) as objective:
        assert objective.gradient(job["parameters"]) == pytest.approx(whole(job["parameters"])[1], abs=0.1)


def test_an_objective_builds_at_the_very_point_if_only_that_fits() -> None:
    pairs = [f"Z{qubit} Z{(qubit + reach) % 40}" for reach in (1, 7) for qubit in range(40)]
    step = gates(sites("X", 40), parameter=0) + gates(pairs, parameter=1)
    job = job_of(8 * step, 2 * [np.pi / 2], ["Z3"], qubits=40, min_coefficient=1e-7)
    with pytest.warns(hashferry.AccuracyWarning) as told, hashferry.Objective(job, 1, memory="16MiB") as objective:
        assert abs(objective.value(job["parameters"])) in (pytest.approx(0), pytest.approx(1))
    assert "does not fit" in str(told[0].message)


def test_an_objective_has_the_slope_by_a_rate_of_0() -> None:
    there = gates(sites("X"), angle=0.6) + gates(bonds("Z"), angle=0.9)
    back = [gate | {"angle": -gate["angle"]} for gate in reversed(there)]
    noise = [{"noise": string, "parameter": 0, "scale": 0.01} for string in sites("Z")]
    job = job_of(gates(sites("Y"), angle=0.5) + 3 * (there + noise) + 3 * (back + noise), [0], ["Z2"])
    with hashferry.PauliJob(job | {"min_coefficient": None}, 1) as whole, hashferry.Objective(job, 1) as objective:
        assert objective.gradient([0]) == pytest.approx(whole([0])[1], abs=1e-6)


@pytest.mark.parametrize("errors", [True, False])
@pytest.mark.filterwarnings("ignore::hashferry.AccuracyWarning")
def test_an_objective_builds_again_where_growth_is_blind(errors: bool) -> None:
    quench = 8 * (gates(bonds("Z", 12), angle=0.5) + gates(sites("X", 12), angle=0.6))
    fields = {"qubits": 12, "initial_state": [], "min_coefficient": 1e-4, "errors": errors}
    job = job_of(gates(sites("Y", 12), parameter=0) + quench, [1.57], ["Z6"], **fields)
    with hashferry.Objective(job | ({"error_terms": 1} if errors else {}), 1) as objective:
        for point in ([1.57], [1.3], [0.8]):
            assert objective.value(point) == pytest.approx(exact_value(job, point), abs=0.03)


def test_an_objective_gives_each_warning_once_and_none_for_right_answers() -> None:
    layer = sites("Y") + [bond.replace("Z", "Y", 1) for bond in bonds("Z")]
    job = job_of(apart(3 * layer), np.linspace(0.02, 0.1, 3 * len(layer)), bonds("Z") + sites("X"))
    for limits, doubts in [
        ({}, []),
        ({"min_coefficient": None, "max_weight": 2}, ["strayed"]),
        ({"min_coefficient": 1e-4, "error_terms": 1}, ["unknown"]),
    ]:
        with warnings.catch_warnings(record=True) as told, hashferry.Objective(job | limits, 1) as objective:
            warnings.simplefilter("always")
            scipy.optimize.minimize(objective, objective.parameters, jac=True, options={"maxiter": 15})
        assert [str(warning.message).split("'")[2] for warning in told] == doubts
