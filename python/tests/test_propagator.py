"""The propagator, with rules in numpy."""

import json
from collections.abc import Callable
from functools import reduce
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import scipy.linalg
import scipy.optimize

import hashferry
from support import RING_JOB, ROOT, command, kill_once, run_ranks

EXAMPLE = ROOT / "examples/python/propagation.py"
X, Z = 1, 2


def numbers(output: str) -> list[float]:
    result = json.loads(output)
    sums = [number for each in result["evaluations"] for number in (each["value"], *each["gradient"])]
    return [result["terms"], result["pairs"], *sums]


def assert_is_right(job: Path, output: str) -> None:
    assert numbers(output) == pytest.approx(numbers(command("reference", job, "--json").stdout), rel=0, abs=1e-11)


def one_qubit(world: hashferry.World, **changes: Any) -> hashferry.Propagator:
    """Its value is the cosine of its parameter."""
    circuit = hashferry.Circuit(1, 1)
    circuit.term(Z, 1.0)
    circuit.gate(np.array([X]), np.uint64(Z), parameter=0)
    rules = {"is_negative": lambda _, keys: keys[:, 0] != Z, "worth": lambda keys: keys[:, 0] == Z}
    return hashferry.Propagator(world, circuit, [0.3], **(rules | changes))


def test_noise_scales_the_terms_that_it_tests() -> None:
    circuit = hashferry.Circuit(1, 1)
    circuit.term(Z, 1.0)
    circuit.noise(Z, rate=0.1)
    circuit.gate(X, Z, angle=0.3)
    circuit.noise(X, rate=7)
    circuit.noise(Z, parameter=0, scale=0.5)
    with pytest.raises(ValueError, match="either a rate"):
        circuit.noise(Z, rate=0.1, scale=2)
    rules = {"is_negative": lambda _, keys: keys[:, 0] != Z, "worth": lambda keys: keys[:, 0] == Z}
    with hashferry.join("noise") as world:
        value, (slope,) = hashferry.Propagator(world, circuit, [0.0], **rules)([-0.6])
    assert [value, -slope] == pytest.approx([np.cos(0.3) * np.exp(0.4)] * 2, rel=1e-15)


@pytest.mark.parametrize("job", [ROOT / "examples/jobs/three-qubits.json", RING_JOB])
def test_the_example_is_short_and_matches_the_reference(job: Path) -> None:
    assert len(EXAMPLE.read_text().splitlines()) <= 80
    assert_is_right(job, run_ranks("-n 3", EXAMPLE, job).stdout)


def test_the_example_keeps_its_bits_through_a_kill(tmp_path: Path) -> None:
    # No rank runs more than 256 cuts ahead of the commit, and these points take about 600 rounds.
    job, points = tmp_path / "job.json", [[0.5 + step / 999, 0.9] for step in range(400)]
    job.write_text(json.dumps(json.loads(RING_JOB.read_text()) | {"evaluate_at": points}))
    undisturbed = run_ranks("-n 2 --no-commit", EXAMPLE, job).stdout
    assert_is_right(job, undisturbed)
    assert numbers(kill_once("committed round", EXAMPLE, job)) == numbers(undisturbed)


def test_so_do_its_errors_through_a_kill_in_a_probe(tmp_path: Path) -> None:
    job, points = tmp_path / "job.json", [[0.2 + step / 99, 0.3] for step in range(6)]
    job.write_text(json.dumps(json.loads(RING_JOB.read_text()) | {"parameters": points[0], "evaluate_at": points[1:]}))
    undisturbed = run_ranks("-n 2 --no-commit", EXAMPLE, job).stdout
    assert_is_right(job, undisturbed)
    assert all(1e-6 < each["value_error"] < 0.5 for each in json.loads(undisturbed)["evaluations"])
    for calls in (0, 40):
        assert kill_once("in a probe", Path(__file__).parent / "solvers/probed.py", job, calls) == undisturbed


def test_majorana_monomials_match_their_matrices() -> None:
    """Another algebra, with worths of both signs, and a test that is not a Pauli string's."""
    x, y, z, one = np.array([[0, 1], [1, 0]]), np.array([[0, -1j], [1j, 0]]), np.diag([1, -1]), np.eye(2)
    modes = [reduce(np.kron, [z] * at + [axis] + [one] * (2 - at)) for at in range(3) for axis in (x, y)]

    def matrix(key: int) -> np.ndarray:
        factors = [mode for bit, mode in enumerate(modes) if int(key) >> bit & 1]
        return 1j ** (len(factors) // 2) * reduce(np.matmul, factors, np.eye(8))

    def is_negative(shift: np.ndarray, keys: np.ndarray) -> list[bool]:
        return [np.allclose(1j * matrix(shift[0]) @ matrix(key), -matrix(key ^ shift[0])) for (key,) in keys]

    gates, observable, point = [0b000110, 0b011000, 0b110101, 0b100010, 0b001111, 0b010100], 0b000011, [0.4, 0.7]

    def exact(point: list[float]) -> float:
        turned = matrix(observable)
        for at, gate in enumerate(gates):
            rotation = scipy.linalg.expm(-0.5j * point[at % 2] * matrix(gate))
            turned = rotation.conj().T @ turned @ rotation
        return turned[0, 0].real

    def solver(world: hashferry.World) -> tuple[float, np.ndarray]:
        circuit = hashferry.Circuit(1, 2)
        circuit.term(observable, 1.0)
        for at, gate in enumerate(gates):
            circuit.gate(gate, gate, parameter=at % 2)
        rules = {"is_negative": is_negative, "worth": lambda keys: [matrix(key)[0, 0].real for (key,) in keys]}
        return hashferry.Propagator(world, circuit, [1, 1], **rules)(point)

    for value, gradient in hashferry.run_in_threads(3, solver):
        assert value == pytest.approx(exact(point), abs=1e-14)
        assert gradient == pytest.approx(scipy.optimize.approx_fprime(point, exact), abs=1e-6)


def test_an_optimiser_drives_it_and_a_bad_point_does_no_harm() -> None:
    with hashferry.join("optimiser") as world:
        propagator = one_qubit(world)
        for point, complaint in ([1, 2], "not 2"), ([np.nan], "not finite"):
            with pytest.raises(hashferry.UsageError, match=complaint):
                propagator(point)
        assert scipy.optimize.minimize(propagator, np.array([2.0]), jac=True).x == pytest.approx([np.pi], abs=1e-4)
        propagator.move_to([1.0])
        evaluations = propagator.evaluate_all(np.array([[0.0], [np.pi / 2]]))
        assert [(each.value, *each.gradient) for each in evaluations] == pytest.approx(np.array([[1, 0], [0, -1]]))
        assert propagator.summary()["terms"] == 2
        propagator.finish()
        with pytest.raises(hashferry.UsageError, match="has finished"):
            propagator([1.0])


MOVING = """
import hashferry

with hashferry.join("moving") as world:
    circuit = hashferry.Circuit(1, 1)
    circuit.term(1 << 40, 1.0)
    for bit in range(23):
        circuit.gate(1 << bit, 1 << 40, parameter=0)
    rules = {"is_negative": lambda shift, keys: keys[:, 0] & shift[0] != 0, "worth": lambda keys: keys[:, 0] == 1 << 40}
    propagator = hashferry.Propagator(world, circuit, [0.0], min_coefficient=1e-12, slope_floor=0, **rules)
    first = propagator([0.0])[0]
    propagator.commit()
    propagator.move_to([0.7])
    values = [first, propagator([0.7])[0]]
    if world.rank == 0:
        print(*values)
"""


def test_a_move_that_does_not_fit_stops_the_job_and_more_memory_resumes_it(tmp_path: Path) -> None:
    """Each gate doubles the terms, unless its angle is 0."""
    program = tmp_path / "moving.py"
    program.write_text(MOVING)
    short, ample = (run_ranks(f"-n 2 --dir {tmp_path}/state --memory {size}", program) for size in ("80MiB", "1GiB"))
    assert short.returncode == 3 and "a larger --memory" in short.stderr and not short.stdout
    assert "resumed from round" in ample.stderr
    assert [float(word) for word in ample.stdout.split()[-2:]] == pytest.approx([1, np.cos(0.7) ** 23])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: a later build has no size at the start")
def test_a_job_that_has_committed_is_not_stopped_by_a_move(tmp_path: Path) -> None:
    program = tmp_path / "moving.py"
    program.write_text(MOVING)
    short = run_ranks(f"-n 2 --dir {tmp_path}/state --memory 80MiB", program)
    assert short.returncode == 0 or "committed round" not in short.stderr


@pytest.mark.parametrize(("floor", "pairs"), [(None, 1), (0, 0), (1e-5, 0), (0.5, 1)])
def test_a_small_angle_gets_its_pair_from_the_slope_floor(floor: float | None, pairs: int) -> None:
    with hashferry.join("floor") as world:
        propagator = one_qubit(world, min_coefficient=1e-4, slope_floor=floor, worth=lambda keys: keys[:, 0] != Z)
        propagator.move_to([1e-6])
        assert propagator.summary()["pairs"] == pairs
        assert propagator([0.0])[1] == pytest.approx([pairs])


@pytest.mark.parametrize(
    ("rule", "complaint"), [(lambda _: 1 / 0, "ZeroDivisionError"), (lambda keys: keys, "has the shape")]
)
def test_a_rule_that_fails_ends_the_job_even_if_that_is_caught(rule: Callable[..., object], complaint: str) -> None:
    with (
        pytest.raises(hashferry.UsageError, match=complaint),
        hashferry.join("failing rule") as world,
        pytest.raises((ZeroDivisionError, ValueError)),
    ):
        one_qubit(world, keep=rule)([0.3])


def test_a_sign_that_is_the_same_on_both_terms_of_a_pair_is_refused() -> None:
    with pytest.raises(hashferry.UsageError, match="opposite answers"), hashferry.join("one sign") as world:
        one_qubit(world, is_negative=lambda _, keys: np.zeros(len(keys), bool))([0.3])


def test_a_second_propagator_is_refused_since_it_would_share_the_saved_state() -> None:
    with pytest.raises(hashferry.UsageError, match="one propagator"), hashferry.join("two") as world:
        one_qubit(world)
        one_qubit(world)


def test_a_circuit_refuses_keys_and_angles_that_cannot_be_meant() -> None:
    circuit = hashferry.Circuit(2, 1)
    for key in -1, 1 << 128, np.arange(3):
        with pytest.raises(ValueError, match="key must"):
            circuit.term(key, 1.0)
    with pytest.raises(TypeError):
        circuit.term(1.5, 1.0)
    for angle in {}, {"angle": 1, "parameter": 0}, {"angle": 1, "scale": 2}:
        with pytest.raises(ValueError, match="either an angle"):
            circuit.gate(X, Z, **angle)
