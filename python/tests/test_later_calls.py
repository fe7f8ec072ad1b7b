"""A refused, interrupted or failed call spoils no later one."""

import contextlib
import math
import os
import signal
import subprocess

import pytest
from qiskit import QuantumCircuit

import hashferry
from hashferry import _launcher, _pipes
from hashferry.qiskit import Estimator

TURN = {
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "gates": [{"pauli": "X0", "parameter": 0}],
    "parameters": [0.3],
}
JOB = {"kind": "pauli", "qubits": 1, "gradient": False, **TURN}


def estimate(estimator, qubits):
    circuit = QuantumCircuit(qubits)
    circuit.rx(0.3, 0)
    assert estimator.run([(circuit, "Z".rjust(qubits, "I"))]).result()[0].data.evs == pytest.approx(math.cos(0.3))


@pytest.mark.parametrize(
    "change", [{"parameters": [math.nan]}, {"observable": None}, {"observable": [{"pauli": "Z9", "coefficient": 1}]}]
)
@pytest.mark.parametrize("goes_on", [False, True])
def test_bad_input_raises_one_input_error(change, goes_on):
    with hashferry.PauliJob(JOB, 1) as job:
        with pytest.raises(hashferry.InputError):
            job.others([TURN | change])
        with pytest.raises(hashferry.InputError):
            job.rebuild([0.1])
        assert not goes_on or job.evaluate().value == pytest.approx(math.cos(0.3))


def test_an_estimator_with_a_folder_takes_any_width_and_outlives_its_launcher(tmp_path):
    with Estimator(1, dir=tmp_path / "state") as estimator:
        for qubits in (20, 40, 20, 1100):
            estimate(estimator, qubits)
        os.kill(estimator.pid, signal.SIGKILL)
        with contextlib.suppress(hashferry.JobError):
            estimate(estimator, 1100)
        estimate(estimator, 1100)


def test_an_interrupted_call_of_others_leaves_two_circuits_to_finish(monkeypatch):
    exchange, sent = _pipes.Pipes.exchange, []

    def abandoned_at_the_first_reply(pipes, lines, _, *more):
        read, replies = pipes._read_some, []
        pipes._read_some = lambda: replies.append(0) or read()
        sent.extend(exchange(pipes, lines, lambda: not replies, *more))
        return sent

    with hashferry.PauliJob(JOB, 1) as job:
        monkeypatch.setattr(_pipes.Pipes, "exchange", abandoned_at_the_first_reply)
        job.others([TURN] * 100)
    assert len(sent) == 2


def test_an_interrupt_just_after_the_launcher_has_started_ends_it(monkeypatch):
    start, children = subprocess.Popen, []

    def interrupt(*_):
        raise KeyboardInterrupt

    monkeypatch.setattr(
        subprocess, "Popen", lambda *given, **named: children.append(start(*given, **named)) or children[0]
    )
    monkeypatch.setattr(os, "set_blocking", interrupt)
    with pytest.raises(KeyboardInterrupt):
        hashferry.PauliJob(JOB, 1)
    assert children[0].wait(60) is not None


def test_the_executable_is_found_where_pip_moves_it_for_a_target(monkeypatch, tmp_path):
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin/hashferry").touch()
    monkeypatch.setattr(_launcher, "__file__", str(tmp_path / "hashferry/_launcher.py"))
    assert hashferry.executable() == tmp_path / "bin/hashferry"


def test_converge_names_its_operator(tmp_path):
    fields = JOB | {"min_coefficient": 1e-3, "operator": {"folder": str(tmp_path)}}
    first, second = (hashferry.converge(fields | {"parameters": [angle]}, 1).results[0] for angle in (0.3, 1.2))
    assert len(hashferry.operator_parts(tmp_path, second.operator)[0]) == 2
    with pytest.raises(hashferry.InputError, match="a later answer or another job"):
        hashferry.operator_parts(tmp_path, first.operator)
