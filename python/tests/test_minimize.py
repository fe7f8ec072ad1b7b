"""The optimiser that builds again."""

import json
from pathlib import Path

import numpy as np
import pytest
import scipy.optimize

import hashferry
from hashferry import PauliJob
from support import exact_value, kill_a_rank


def ring(**fields: object) -> dict:
    """An ansatz for the ground state of an Ising ring, cut off so hard that one build is wrong far from its point."""
    bonds = [f"Z{qubit} Z{(qubit + 1) % 8}" for qubit in range(8)]
    layers = [[f"Y{qubit}" for qubit in range(8)], [bond.replace("Z", "Y", 1) for bond in bonds]] * 2
    return {
        "kind": "pauli",
        "qubits": 8,
        "observable": [{"pauli": bond, "coefficient": -0.5} for bond in bonds]
        + [{"pauli": f"X{qubit}", "coefficient": -1} for qubit in range(8)],
        "gates": [{"pauli": string, "parameter": number} for number, layer in enumerate(layers) for string in layer],
        "parameters": [0.0] * 4,
        "min_coefficient": 3e-3,
        **fields,
    }


def test_it_ends_at_the_value_of_a_fresh_build_where_one_build_misleads(monkeypatch: pytest.MonkeyPatch) -> None:
    with PauliJob(ring(), 2) as job:
        frozen = scipy.optimize.minimize(job, job.parameters, jac=True, method="L-BFGS-B")
    best = hashferry.minimize(ring(), 2)
    assert best.is_converged and best.builds > 1 and best.history == sorted(best.history, reverse=True)
    with PauliJob(ring(parameters=best.parameters), 2) as job:
        assert job(best.parameters)[0] == best.value
    true = exact_value(ring(), best.parameters)
    assert abs(best.value - true) < 0.02 < 0.1 < abs(frozen.fun - exact_value(ring(), frozen.x))
    assert true < exact_value(ring(), frozen.x)

    start, jobs = PauliJob.__init__, []

    def start_and_kill(job: PauliJob, *arguments: object, **options: object) -> None:
        start(job, *arguments, **options)
        jobs.append(job)
        if len(jobs) == 2:
            kill_a_rank(job)

    monkeypatch.setattr(PauliJob, "__init__", start_and_kill)
    assert hashferry.minimize(ring(), 2).history == best.history
    assert jobs[1].summary["restarts"] == 1


def test_it_takes_a_file_and_a_folder_and_says_when_it_ran_out_of_builds(tmp_path: Path) -> None:
    (tmp_path / "job.json").write_text(json.dumps(ring()), encoding="utf-8-sig")
    first, again = (hashferry.minimize(tmp_path / "job.json", 2, max_builds=2, dir=tmp_path / "kept") for _ in range(2))
    assert (first.is_converged, first.builds) == (False, 2)
    assert np.array_equal(first.parameters, again.parameters)
    assert sorted(path.name for path in (tmp_path / "kept").iterdir()) == ["build-1", "build-2"]
