"""`is_converged` is true only where a state vector has nothing lower nearby."""

import math
from random import Random

import numpy as np
import pytest
import scipy.optimize

import hashferry
from hashferry._builds import MovingJob
from support import exact_value


def job(terms: dict[str, float], gates: list[tuple], start: list[float], least: float | None, **more: object) -> dict:
    """A gate is its string, its parameter and its scale, or its string and its angle."""
    names = {3: ("pauli", "parameter", "scale"), 2: ("pauli", "angle")}
    return {
        "kind": "pauli",
        "qubits": 6,
        "observable": [{"pauli": string, "coefficient": number} for string, number in terms.items()],
        "gates": [dict(zip(names[len(gate)], gate, strict=True)) for gate in gates],
        "parameters": start,
        "min_coefficient": least,
        **more,
    }


def minimize(fields: dict, **arguments: object) -> hashferry.Minimum:
    return hashferry.minimize(fields, 1, options=["--no-commit"], **arguments)


BONDS = [f"Z{qubit} Z{(qubit + 1) % 6}" for qubit in range(6)]
QAOA = (
    [(f"Y{q}", math.pi / 2) for q in range(6)] + [(bond, 1, 2) for bond in BONDS] + [(f"X{q}", 0, 2) for q in range(6)]
)
TURNS = [(f"Y{qubit}", qubit, 1) for qubit in range(6)]
UNDONE = [("X0", 1.0), ("Z0", 0, 1), ("Z0", 3, -1), ("X1", 1, 1), ("X2", 2, 1)]
TRAPS = {
    "QAOA from zeros": (job(dict.fromkeys(BONDS, 1), QAOA, [0, 0], 1e-6), {}, -3),
    "the same with no cut-off": (job(dict.fromkeys(BONDS, 1), QAOA, [0, 0], None), {}, -3),
    "a small radius": (job({"Z0": 1}, TURNS[:1], [1.5], 1e-8), {"radius": 1e-3, "tolerance": 1.6e-3}, -1),
    "a loose tolerance": (job({"Z0": 1}, TURNS[:1], [0], 1e-8), {"tolerance": 0.2}, -1),
    "a small scale": (job({"Z0": 1}, [("X0", 0, 0.005)], [0], 1e-8), {}, -1),
    "two scales": (job({"Z0": -1, "Z1": 1}, [("X0", 0, 1), ("X1", 1, 0.001)], [0, 0], 1e-4), {}, -2),
    "angles that undo each other": (job({"X0": 1, "Z1": 1, "Z2": 1}, UNDONE, [0.5] * 4, 1e-4), {}, -2 - math.sin(1)),
    "a saddle under the cut-off": (job({"Z0": -1, "X1 X2": -1}, TURNS[:3], [0] * 3, 1e-3), {}, -2),
    "one of the fourth order": (job({"Z0": -1, "X1 X2 X3 X4": 1}, TURNS[:5], [0] * 5, 1e-4), {}, -2),
    "a cubic": (job({"X0 X1 X2": 1}, [(f"Y{q}", 0, 1) for q in range(3)], [0], 1e-4), {}, -1),
    "the other cubic": (job({"X0 X1 X2": -1}, [(f"Y{q}", 0, 1) for q in range(3)], [0], 1e-4), {}, -1),
}


@pytest.mark.parametrize(("fields", "arguments", "least"), TRAPS.values(), ids=TRAPS)
def test_it_leaves_a_point_that_only_looks_like_a_minimum(fields: dict, arguments: dict, least: float) -> None:
    best = minimize(fields, **arguments)
    assert best.is_converged
    assert exact_value(fields, best.parameters) == pytest.approx(least, abs=arguments.get("tolerance", 1e-3))


# A valley leaves this point so flatly that it has fallen by 1e-7 after 0.4 radians. In the end it falls by 1e-3.
FLAT_SADDLE = [-0.1, -0.1, 0.001, 0.2, -3.142, 0, 0.674, 1.698, 0.519, 0.562, -0.519, -3.229]
FLAT_SADDLE += [0, 0, 0, -2.626, 1.571, 1.571, 1.571, -1.57, 0, 0, 0, 0.228]


@pytest.mark.parametrize(("unit", "constant"), [(1, 0), (1e-6, 0), (1, -22000)])
def test_it_leaves_a_flat_saddle_in_any_units(unit: float, constant: float) -> None:
    strings = [*BONDS[:3], *(f"X{qubit}" for qubit in range(4))]
    fields = job(dict.fromkeys(strings, -unit) | {"I": constant}, [], FLAT_SADDLE, None, qubits=4)
    for place in range(len(FLAT_SADDLE)):
        if place in (8, 16):
            fields["gates"] += [{"gate": "cx", "qubits": [qubit, qubit + 1]} for qubit in (2, 1, 0)]
        fields["gates"].append({"pauli": f"{'YZ'[place // 4 % 2]}{place % 4}", "parameter": place})
    best = minimize(fields)
    assert best.is_converged and (best.value - constant) / unit == pytest.approx(-4.758669, abs=1e-4)


def test_gains_under_a_loose_tolerance_are_not_followed_to_their_end(monkeypatch: pytest.MonkeyPatch) -> None:
    terms = dict.fromkeys([*BONDS[:3], *(f"X{qubit}" for qubit in range(4))], -1)
    fields = job(terms, [], 0.1 * np.random.RandomState(0).randn(16), None, qubits=4)
    for place in range(16):
        if place and place % 4 == 0:
            fields["gates"] += [{"gate": "cx", "qubits": [qubit, qubit + 1]} for qubit in range(3)]
        fields["gates"].append({"pauli": f"Y{place % 4}", "parameter": place})
    replay, tolerances = MovingJob.sample, []
    monkeypatch.setattr(MovingJob, "sample", lambda *given: tolerances.append(tolerance) or replay(*given))
    for tolerance in (None, 1e-2):
        minimize(fields, tolerance=tolerance)
    assert tolerances.count(1e-2) < 3 * tolerances.count(None)


@pytest.mark.parametrize("limit", ["max_weight", "max_length"])
def test_a_limit_that_leaves_no_slope_is_no_convergence(limit: str) -> None:
    fields = job({"X0 X2 X4": 1}, TURNS, [0.3] * 6, None)
    assert minimize(fields).value == pytest.approx(-1) and not minimize(fields | {limit: 1}).is_converged


def test_it_does_not_converge_without_the_builds_to_look_around() -> None:
    fields = job({"Z0": -1}, TURNS[:1], [0], 1e-4)
    assert [minimize(fields, max_builds=most).is_converged for most in (3, 4)] == [False, True]


def test_null_stands_for_a_field_that_is_left_out() -> None:
    terms = [{"pauli": "Z0", "majorana": None, "coefficient": 1}, {"pauli": None, "majorana": [], "coefficient": 1}]
    gate = {"pauli": "X0", "majorana": None, "parameter": 0.0, "scale": None, "angle": None}
    fields = job({}, [], np.array([0.5], np.longdouble), 1e-6, slope_floor=None, max_weight=None)
    assert minimize(fields | {"observable": terms, "gates": [gate]}).value == pytest.approx(0, abs=1e-4)


def drawn_job(random: np.random.Generator) -> dict:
    qubits, count = random.integers(2, 5), random.integers(2, 7)

    def string(most: int) -> str:
        return " ".join(
            f"{random.choice([*'XYZ'])}{q}" for q in random.permutation(qubits)[: random.integers(most) + 1]
        )

    terms = {string(4): random.normal() for _ in range(random.integers(2, 8))}
    gates = [(string(2), place % count, random.choice([1, -1, 2, 0.5])) for place in range(count + random.integers(4))]
    starts = [np.zeros(count), np.zeros(count), random.integers(4, size=count) * np.pi / 2, random.normal(size=count)]
    least = [None, 1e-8, 1e-5, 1e-3][random.integers(4)]
    return job(terms, gates, starts[random.integers(4)], least, qubits=qubits)


def is_false_minimum(fields: dict, best: hashferry.Minimum) -> bool:
    """Whether a search with a state vector gains much more nearby than truncation can hide."""
    start = best.parameters + np.random.default_rng(1).normal(0, 0.003, len(best.parameters))
    box = [(angle - 0.25, angle + 0.25) for angle in best.parameters]
    found = scipy.optimize.minimize(
        lambda point: exact_value(fields, point), start, bounds=box, options={"maxiter": 30}
    )
    return exact_value(fields, best.parameters) - found.fun > 1e-4 + 3 * (best.noise + (fields["min_coefficient"] or 0))


def test_a_search_with_a_state_vector_finds_nothing_lower_on_drawn_jobs() -> None:
    random, converged = np.random.default_rng(1), 0
    for _ in range(60):
        fields = drawn_job(random)
        best = minimize(fields)
        assert not (best.is_converged and is_false_minimum(fields, best)), fields
        converged += best.is_converged
    assert converged >= 50


def rough_job(seed: int) -> dict:
    """Many parameters under a coarse cut-off. Steps lose to truncation's errors until the radius is tiny."""
    random, bonds = np.random.default_rng(seed), BONDS[:4]
    terms = {bond.replace("Z", letter): random.normal() for bond in bonds for letter in "XYZ"}
    layer = [*bonds, *(bond.replace("Z", "Y") for bond in bonds), *(f"X{qubit}" for qubit in range(5))]
    gates = [(f"Y{q}", math.pi / 2) for q in range(5)] + [(string, place, 2) for place, string in enumerate(layer * 3)]
    return job(terms, gates, [0.0] * 39, 3e-3, qubits=5)


@pytest.mark.parametrize(("seed", "least"), [(2, 3e-3), (16, 3e-3), (29, 3e-3), (39, 3e-3), (79, 1e-2)])
def test_a_point_where_truncation_stops_the_steps_is_not_called_a_minimum(seed: int, least: float) -> None:
    fields = rough_job(seed) | {"min_coefficient": least}
    best = minimize(fields)
    assert not (best.is_converged and is_false_minimum(fields, best))


@pytest.mark.parametrize("weak", [1.2e-3, 3.5e-3])
def test_weak_terms_are_followed_beside_a_strong_one(weak: float) -> None:
    terms = {f"X{qubit}": weak if qubit else 1 for qubit in range(6)}
    best = hashferry.minimize(job(terms, [(f"Y{qubit}", qubit, 1) for qubit in range(6)], [0] * 6, 1e-3), 2)
    assert best.is_converged and best.value == pytest.approx(-1 - 5 * weak, abs=1e-4)


def test_weak_terms_are_followed_behind_a_second_idle_parameter() -> None:
    terms = {f"X{qubit}": 3.5e-3 if qubit else 1 for qubit in range(6)}
    gates = [(f"{'YZ'[number // 6]}{number % 6}", number, 1) for number in range(12)]
    best = hashferry.minimize(job(terms, gates, [0] * 12, 1e-3), 2)
    assert best.value < -1.017


def test_a_gate_of_a_large_scale_does_not_swell_the_build_for_idle_parameters() -> None:
    draw = Random(1)
    strings = [" ".join(f"{draw.choice('XYZ')}{q}" for q in draw.sample(range(20), 2)) for _ in range(160)]
    fields = job({"Z3 Z7": 1}, [("Z3", 1, 1), ("Z7", 2, 1), ("Y3", 0, 1e3)], [2.5e-3, 0, 0], 3e-4, qubits=20)
    fields["gates"][2:2] = [{"pauli": string, "angle": 0.13} for string in strings]
    assert hashferry.minimize(fields, 1, memory="64MiB", radius=5e-4).is_converged
