"""The optimiser that builds again."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import scipy.optimize

import hashferry
from hashferry import PauliJob
from hashferry._builds import MovingJob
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

    rebuild, jobs = PauliJob.rebuild, []

    def kill_around_a_build(job: PauliJob, *arguments: object, **options: object) -> None:
        jobs.append(job)
        if len(jobs) == 2:
            kill_a_rank(job)
        rebuild(job, *arguments, **options)
        if len(jobs) == 1:
            kill_a_rank(job)

    monkeypatch.setattr(PauliJob, "rebuild", kill_around_a_build)
    assert hashferry.minimize(ring(), 2).history == best.history
    assert jobs[1] is jobs[0] and jobs[0].summary["restarts"] == 2


def test_a_folder_changes_no_step_and_a_second_call_builds_nothing(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    best, call, jobs = hashferry.minimize(ring(), 2), MovingJob.sample, []

    def crash_in_the_third_build(job: MovingJob, point: np.ndarray) -> object:
        jobs.extend({job} - set(jobs))
        if len(jobs) == 3:
            raise KeyboardInterrupt
        return call(job, point)

    monkeypatch.setattr(MovingJob, "sample", crash_in_the_third_build)
    with pytest.raises(KeyboardInterrupt):
        hashferry.minimize(ring(), 2, dir=tmp_path)
    jobs.append(None)
    assert hashferry.minimize(ring(), 2, dir=tmp_path).history == best.history
    # One more gives the gradient.
    assert [job.summary["resumed_from_round"] > 0 for job in jobs[4:]] == [True] * 3 + [False] * (best.builds - 2)


def test_it_builds_no_point_twice_and_stops_at_the_noise(monkeypatch: pytest.MonkeyPatch) -> None:
    call, points = MovingJob.sample, []

    def note(job: MovingJob, point: np.ndarray) -> object:
        if points[-1:] != [tuple(job.parameters)]:
            points.append(tuple(job.parameters))
        return call(job, point)

    monkeypatch.setattr(MovingJob, "sample", note)
    best = hashferry.minimize(ring(), 1, tolerance=1e-12)
    assert best.is_converged and len(set(points)) == len(points) == best.builds + 1
    assert 1e-6 < best.noise < 0.02 and best.builds <= hashferry.minimize(ring(), 1).builds
    # With no cut-off, one build is right everywhere.
    exact = hashferry.minimize(ring(min_coefficient=None), 1)
    assert (exact.is_converged, exact.builds, exact.noise) == (True, 1, 0)
    assert exact.value == pytest.approx(exact_value(ring(), exact.parameters), abs=1e-12)
    assert exact.value <= exact_value(ring(), best.parameters) < exact.value + 0.02


def test_it_takes_a_file_and_a_folder_and_says_when_it_ran_out_of_builds(tmp_path: Path) -> None:
    (tmp_path / "job.json").write_text(json.dumps(ring()), encoding="utf-8-sig")
    first, again = (hashferry.minimize(tmp_path / "job.json", 2, max_builds=2, dir=tmp_path / "kept") for _ in range(2))
    assert (first.is_converged, first.builds) == (False, 2)
    assert np.array_equal(first.parameters, again.parameters)
    assert sorted(path.name[:-9] or path.name for path in (tmp_path / "kept").iterdir()) == [
        "build-1",
        "build-2",
        "build-3",
        "estimate",
    ]
    # Its second build is at another point.
    assert hashferry.minimize(tmp_path / "job.json", 2, radius=0.1, max_builds=2, dir=tmp_path / "kept").builds == 2


@pytest.mark.parametrize(
    ("unit", "constant"), [(1e-9, 0), (1e-3, 0), (1e7, 0), (1, -3e6), (1e-3, 40), (1e-200, 0), (1e200, 0)]
)
def test_units_and_a_constant_change_nothing(unit: float, constant: float) -> None:
    terms = [term | {"coefficient": unit * term["coefficient"]} for term in ring()["observable"]]
    other = ring(observable=[*terms, {"pauli": "I", "coefficient": constant}], min_coefficient=1e-4 * unit)
    plain, best = hashferry.minimize(ring(min_coefficient=1e-4), 1), hashferry.minimize(other, 1)
    assert best.is_converged and best.parameters == pytest.approx(plain.parameters, abs=1e-3)
    assert (best.value - constant) / unit == pytest.approx(plain.value, abs=1e-6)


def test_it_does_not_leave_a_minimum_for_a_gain_that_truncation_explains() -> None:
    """Far along a flat valley, builds give up to 1e-3 less than the true least value."""
    best, least = (hashferry.minimize(ring(min_coefficient=cutoff), 1) for cutoff in (1e-4, None))
    assert best.is_converged and best.value == pytest.approx(least.value, abs=1e-5)


def one_qubit(observable: str, gates: list[dict], start: list[float], **fields: object) -> dict:
    job = {"kind": "pauli", "qubits": 1, "observable": [{"pauli": observable, "coefficient": 1}], "gates": gates}
    return job | {"parameters": start, "min_coefficient": 1e-4, **fields}


TURN, TILT = {"pauli": "Y0", "parameter": 0}, {"pauli": "Y0", "angle": 1.0}
SPINS = [{"pauli": "Z0", "parameter": 0}, {"pauli": "Z0", "parameter": 1}]
HIDDEN_SLOPES = {
    "an angle under the cut-off": (one_qubit("X0", [TURN], [1e-5]), -1),
    "no floor": (one_qubit("X0", [TURN], [0], slope_floor=0), -1),
    "a maximum": (one_qubit("Z0", [TURN], [0]), -1),
    "a cosine of 0": (one_qubit("X0", [TILT, SPINS[0]], [np.pi / 2]), -np.sin(1)),
    "gates that undo each other": (one_qubit("Y0", [TILT, *SPINS], [0.3, -0.3]), -np.sin(1)),
}


@pytest.mark.parametrize(("job", "least"), HIDDEN_SLOPES.values(), ids=HIDDEN_SLOPES)
def test_it_goes_on_where_a_build_shows_no_slope(job: dict, least: float) -> None:
    best = hashferry.minimize(job, 1)
    assert best.is_converged and best.value == pytest.approx(least, abs=1e-4)


def test_a_slope_that_a_build_lacks_is_warned_of_by_default_unless_minimize_allows_for_it(tmp_path: Path) -> None:
    def errors(call: str) -> str:
        program = f"import hashferry; job = {HIDDEN_SLOPES['a cosine of 0'][0]}; hashferry.{call}"
        return subprocess.run(
            [sys.executable, "-c", program], cwd=tmp_path, capture_output=True, text=True, check=True
        ).stderr

    # The second call reads the build back.
    for _ in range(2):
        (line,) = errors("PauliJob(job, 2, dir='state').close()").splitlines()
        assert "warning: at the build, parameter 0 gives a gate a cosine of 0" in line
    assert errors("minimize(job, 2)") == ""


def test_a_cut_off_that_removes_every_slope_is_no_convergence() -> None:
    assert not hashferry.minimize(one_qubit("X0", [TURN], [0], min_coefficient=2), 1).is_converged
    assert hashferry.minimize(one_qubit("X0", [TILT], []), 1).is_converged


def weak_fields(start: float) -> dict:
    """One strong term, and weak ones whose slopes at a small angle are under those that the default floor keeps."""
    qubits = 11
    weak = [{"pauli": f"X{qubit}", "coefficient": 0.004} for qubit in range(1, qubits)]
    return {
        "kind": "pauli",
        "qubits": qubits,
        "observable": [{"pauli": "Z0", "coefficient": -1}, *weak],
        "gates": [{"pauli": f"Y{qubit}", "parameter": qubit} for qubit in range(qubits)],
        "parameters": [start] * qubits,
        "min_coefficient": 1e-4,
    }


@pytest.mark.parametrize("start", [0, 1e-3, 0.1])
def test_weak_terms_are_minimised_from_every_size_of_start(start: float) -> None:
    best = hashferry.minimize(weak_fields(start), 1)
    assert best.is_converged and best.value == pytest.approx(-1.04, abs=1e-4)


def test_a_minimum_that_there_is_no_room_to_confirm_is_returned_unconverged() -> None:
    # Only a floor gives the term a partner at the small gate, and the other gates then make 2^18 terms of that.
    spreading = [{"pauli": f"Z1 X{site}", "angle": np.pi / 4} for site in range(2, 20)]
    job = {
        "kind": "pauli",
        "qubits": 20,
        "observable": [{"pauli": "Z0", "coefficient": -1}],
        "gates": [*spreading, {"pauli": "Y0 X1", "parameter": 0}],
        "parameters": [0.0],
        "min_coefficient": 1e-5,
        "slope_floor": 0,
    }
    best = hashferry.minimize(job, 1, memory="8MiB")
    assert (best.is_converged, best.value, best.builds) == (False, -1, 2)


def test_each_step_is_logged_and_shown_to_a_callback_that_may_end_the_walk(caplog: pytest.LogCaptureFixture) -> None:
    seen = []

    def watch(parameters: np.ndarray, value: float) -> None:
        seen.append((parameters, value))
        if len(seen) == 2:
            raise StopIteration

    with caplog.at_level("INFO", "hashferry"):
        best = hashferry.minimize(ring(), 2, callback=watch)
    assert not best.is_converged and best.history == [value for _, value in seen]
    assert (best.parameters == seen[-1][0]).all() and f"step 1: value {best.value:.9g} ± " in caplog.text


def test_the_steps_have_a_logger_of_their_own_that_rounds_errors_up(caplog: pytest.LogCaptureFixture) -> None:
    # The cut-off drops all of the value, which is 0.1043.
    observable, gates = [{"pauli": "X0", "coefficient": 1}], [{"pauli": "Y0", "angle": 0.1045}]
    job = {"kind": "pauli", "qubits": 1, "observable": observable, "gates": gates, "min_coefficient": 0.2}
    with caplog.at_level("INFO", "hashferry.minimize"):
        hashferry.minimize(job, 1)
    assert caplog.messages == ["step 0: value 0 ± 0.11"]
