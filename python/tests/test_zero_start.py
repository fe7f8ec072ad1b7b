"""A variational circuit whose parameters all start at 0 or near it, against a state vector."""

from functools import reduce

import numpy as np
import pytest
from scipy.optimize import minimize

import hashferry
from hashferry import PauliJob
from support import exact_value

QUBITS = 6
MATRICES = {"X": [[0, 1], [1, 0]], "Y": [[0, -1j], [1j, 0]], "Z": [[1, 0], [0, -1]]}
ENERGY = {f"Z{q} Z{q + 1}": -1.0 for q in range(QUBITS - 1)} | {f"X{q}": -0.9 for q in range(QUBITS)}
TURNS = [f"Y{q}" for q in range(QUBITS)] + [f"Z{q} Y{q + 1}" for q in range(QUBITS - 1)]
MIXERS = [{"pauli": f"X{q} X{(q + 2) % QUBITS}", "angle": 0.4} for q in range(QUBITS)]
GATES = [
    *({"pauli": string, "parameter": index} for index, string in enumerate(TURNS)),
    *MIXERS,
    *({"pauli": string, "parameter": len(TURNS) + index, "scale": -2} for index, string in enumerate(TURNS)),
]
PARAMETERS = 2 * len(TURNS)


def matrix(string):
    axes = {int(factor[1:]): MATRICES[factor[0]] for factor in string.split()}
    return reduce(np.kron, [axes.get(qubit, np.eye(2)) for qubit in range(QUBITS)])


def exact_energy(point):
    state = np.eye(2**QUBITS)[0]
    for gate in GATES:
        angle = gate["angle"] if "angle" in gate else gate.get("scale", 1) * point[gate["parameter"]]
        state = np.cos(angle / 2) * state - 1j * np.sin(angle / 2) * (matrix(gate["pauli"]) @ state)
    return sum(weight * np.vdot(state, matrix(string) @ state).real for string, weight in ENERGY.items())


def exact_slopes(point):
    step = 1e-5
    return [
        (exact_energy(point + step * unit) - exact_energy(point - step * unit)) / (2 * step)
        for unit in np.eye(PARAMETERS)
    ]


def fields(parameters, min_coefficient):
    observable = [{"pauli": string, "coefficient": weight} for string, weight in ENERGY.items()]
    job = {"kind": "pauli", "qubits": QUBITS, "observable": observable, "gates": GATES}
    return job | {"parameters": parameters, "min_coefficient": min_coefficient}


def built_at(start, min_coefficient):
    return PauliJob(fields([start] * PARAMETERS, min_coefficient), 2)


@pytest.mark.parametrize("min_coefficient", [1e-3, 1e-5, 1e-8])
def test_slopes_at_zero_are_within_a_hundred_thresholds_of_the_true_ones(min_coefficient):
    true = exact_slopes(np.zeros(PARAMETERS))
    assert max(map(abs, true)) > 0.5
    with built_at(0.0, min_coefficient) as job:
        value, gradient = job(job.parameters)
    assert value == pytest.approx(exact_energy(np.zeros(PARAMETERS)), abs=100 * min_coefficient)
    assert gradient == pytest.approx(true, abs=100 * min_coefficient)


def test_an_optimiser_gets_as_far_from_zero_as_from_a_tenth():
    with built_at(0.1, 1e-12) as job:
        from_a_tenth = exact_energy(minimize(job, job.parameters, jac=True, method="BFGS").x)
    from_zero = exact_energy(hashferry.minimize(fields([0.0] * PARAMETERS, 1e-12), 2).parameters)
    assert from_zero < exact_energy(np.zeros(PARAMETERS)) - 1
    assert from_zero == pytest.approx(from_a_tenth, abs=1e-5)


STARTS = [size * np.random.default_rng(1).uniform(-1, 1, PARAMETERS) for size in (0, 1e-6, 1e-5, 1e-4, 1e-3, 1e-2, 0.1)]


def test_slopes_at_every_size_of_start_are_within_one_bound():
    for start in STARTS:
        true = exact_slopes(start)
        for min_coefficient, most_error in (1e-3, 0.317), (1e-4, 0.1), (1e-8, 2e-4):
            with PauliJob(fields(start, min_coefficient), 3) as job:
                assert job(start)[1] == pytest.approx(true, abs=most_error)


def test_minimize_reaches_one_energy_from_every_size_of_start():
    chain = [gate for gate in GATES if gate.get("parameter", PARAMETERS) < len(TURNS)]
    jobs = [fields(start[: len(TURNS)], 1e-4) | {"gates": chain} for start in STARTS]
    exact = minimize(lambda point: exact_value(jobs[0], point), STARTS[-1][: len(TURNS)]).fun
    for job in jobs:
        best = hashferry.minimize(job, 1)
        assert best.is_converged and exact_value(job, best.parameters) == pytest.approx(exact, abs=1e-4)
