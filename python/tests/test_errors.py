"""Answers come with their errors, and a caller who takes only the value and the gradient is warned."""

import contextlib
import warnings
from typing import Any

import numpy as np
import pytest

import hashferry
from hashferry import AccuracyWarning, PauliJob

pytestmark = pytest.mark.filterwarnings("error::hashferry.AccuracyWarning")

# Its build at 0 makes no pair, so it gives cos² x for cos 2x.
TWO_TURNS: dict[str, Any] = {
    "kind": "pauli",
    "qubits": 1,
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "gates": [{"pauli": "X0", "parameter": 0}] * 2,
    "parameters": [0.0],
    "min_coefficient": 1e-4,
    "slope_floor": 0,
}
LOSSY = {**TWO_TURNS, "parameters": [0.8], "min_coefficient": 0.9}


def test_a_caller_hears_once_a_build_that_its_point_has_strayed(caplog: pytest.LogCaptureFixture) -> None:
    with PauliJob(TWO_TURNS, 2) as job:
        for _ in range(2):
            value, (slope,) = job([0.0])
            assert (value, slope) == (1, 0)
            with pytest.warns(AccuracyWarning, match="has left") as caught:
                job([0.8])
                job.evaluate_all([[0.7], [0.9]])
            assert [warning.filename for warning in caught] == [__file__]
            near, far = job.results([[0.0], [0.8]])
            assert (near.accuracy, far.accuracy, far.kept) == ("estimated", "strayed", 1)
            assert near.value_error < 1e-9 and 0.5 < abs(far.value - np.cos(1.6)) <= far.value_error
            assert 0.5 < abs(far.gradient[0] + 2 * np.sin(1.6)) <= far.gradient_error[0]
            job.rebuild([0.0])
        job.rebuild([0.8])
        assert job.evaluate().value_error < 1e-9
    assert not caplog.records


@pytest.mark.parametrize("gradient", [False, True])
def test_an_unknown_accuracy_is_warned_of_once_unless_errors_are_left_out(gradient: bool) -> None:
    with PauliJob({**LOSSY, "gradient": gradient}, 2) as job:
        with pytest.warns(AccuracyWarning, match="unknown"):
            result = job.evaluate()
        job.evaluate()
    assert (result.kept, result.value_error) == pytest.approx((np.cos(0.8) ** 4, result.value + 1))
    with PauliJob({**LOSSY, "gradient": gradient, "errors": False}, 2) as job:
        bare = job.evaluate()
    assert (bare.value, bare.value_error, bare.kept, bare.accuracy) == (result.value, None, None, None)


def test_a_minimum_has_the_errors_of_a_build_at_its_point() -> None:
    fields = {**TWO_TURNS, "parameters": [0.3], "gates": [*TWO_TURNS["gates"], {"pauli": "Y0", "angle": 9e-5}]}
    best = hashferry.minimize(fields, 1)
    with PauliJob({**fields, "parameters": best.parameters}, 1) as job:
        there = job.evaluate()
    assert (best.value, best.value_error, best.kept) == (there.value, there.value_error, there.kept)
    assert best.gradient_error.tolist() == there.gradient_error.tolist() and 0 < best.value_error < 1e-3
    bare = hashferry.minimize({**fields, "errors": False}, 1)
    assert (bare.history, bare.value_error) == (best.history, None)
    with pytest.warns(AccuracyWarning, match="not_converged"):
        assert hashferry.minimize({**LOSSY, "min_coefficient": 2}, 1).accuracy == "unknown"


def test_the_error_covers_a_rotation_with_many_controls_from_qiskit() -> None:
    qiskit = pytest.importorskip("qiskit")
    from hashferry.qiskit import job

    circuit = qiskit.QuantumCircuit(9)
    circuit.append(qiskit.circuit.library.RYGate(0.2).control(8, ctrl_state=0, annotated=True), range(9))
    for gradient in (False, True):
        fields = job(circuit, "X" + 8 * "I", min_coefficient=1e-3, gradient=gradient)
        with PauliJob(fields, 1) as running, pytest.warns(AccuracyWarning) if gradient else contextlib.nullcontext():
            result = running.evaluate()
        assert result.value == 0 and np.sin(0.2) <= result.value_error < 0.5


def test_a_propagator_of_ones_own_gives_errors_and_warns() -> None:
    def program(world: hashferry.World, **options: Any) -> hashferry.Evaluation:
        circuit = hashferry.Circuit(1, 1)
        circuit.term(2, 1.0)
        for _ in range(2):
            circuit.gate(1, 2, parameter=0)
        rules = {"is_negative": lambda _, keys: keys[:, 0] != 2, "worth": lambda keys: keys[:, 0] == 2}
        own = hashferry.Propagator(world, circuit, [0.0], min_coefficient=1e-4, slope_floor=0, **rules, **options)
        value, _ = own([0.8])
        (far,) = own.evaluate_all([[0.8]])
        assert value == far.value
        return far

    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        far = hashferry.run_in_threads(2, program)[1]
    assert [warning.category for warning in caught] == [AccuracyWarning] and far.accuracy == "strayed"
    assert 0.5 < abs(far.value - np.cos(1.6)) <= far.value_error < 0.6
    assert abs(far.gradient[0] + 2 * np.sin(1.6)) <= far.gradient_error[0]
    bare = hashferry.run_in_threads(2, lambda world: program(world, errors=False))[1]
    assert (bare.value, bare.value_error, bare.gradient_error) == (far.value, None, None)
    assert far.growth > 3 and bare.growth is None
