"""`PauliJob.connect`, as a client of `hashferry solve --serve`."""

import contextlib
import json
import signal
import subprocess
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import pytest

import hashferry
from hashferry import InputError, JobError, PauliJob
from support import RING_JOB, claimed_port

pytestmark = pytest.mark.filterwarnings("ignore::hashferry.AccuracyWarning")

POINT = [0.1, 0.2]


@contextlib.contextmanager
def serving(job: Mapping[str, Any], folder: Path) -> Iterator[tuple[int, list["subprocess.Popen[bytes]"]]]:
    """The port, and the launchers of three hosts."""
    (folder / "job.json").write_text(json.dumps(job))
    with claimed_port() as port, contextlib.ExitStack() as stack:
        solve = [str(hashferry.executable()), "solve", "job.json", "-n3", "--serve", "--hosts=127.0.0.[31-33]"]
        solve += [f"--port={port}", "--timeout=3s"]
        hosts = [subprocess.Popen([*solve, f"--machine={k}", f"--dir=disk-{k}"], cwd=folder) for k in range(3)]
        for host in hosts:
            stack.enter_context(host)
            stack.callback(host.kill)
        yield port, hosts


@pytest.fixture(autouse=True)
def secret(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("HASHFERRY_SECRET", "a secret of the tests")


def test_a_client_outlasts_the_only_host_that_it_was_given(tmp_path: Path) -> None:
    with PauliJob(RING_JOB, 3) as own:
        value, gradient = own(POINT)
    with serving(json.loads(RING_JOB.read_text()), tmp_path) as (port, hosts):
        with PauliJob.connect(RING_JOB, "127.0.0.31", port=port) as job:
            assert (job.terms, job(POINT)[0]) == (own.terms, value)
            hosts[0].kill()
            assert job(POINT)[1].tolist() == gradient.tolist()
        assert job.summary == {"lines": 2}
        with PauliJob.connect(RING_JOB, ["127.0.0.31", "127.0.0.33"], port=port) as job:
            assert job(POINT)[0] == value
            hosts[1].send_signal(signal.SIGTERM)
            assert [host.wait() for host in hosts[1:]] == [75, 75]
            with pytest.raises(JobError, match="stopped on a signal"):
                job(POINT)


def test_a_point_is_refused_once_another_client_has_built_elsewhere(tmp_path: Path) -> None:
    ring = json.loads(RING_JOB.read_text())
    with serving(ring, tmp_path) as (port, _), PauliJob.connect(ring, "127.0.0.32", port=port) as one:
        with pytest.raises(InputError, match="another job"):
            PauliJob.connect({**ring, "max_weight": 3}, "127.0.0.32", port=port)
        with PauliJob.connect(ring, "127.0.0.33", port=port) as other:
            other.rebuild([0.3, 0.4])
            value, _ = other(POINT)
        with pytest.raises(ValueError, match="replaced the build"):
            one(POINT)
        with PauliJob.connect(ring, "127.0.0.31", port=port) as late:
            assert (late.parameters.tolist(), late(POINT)[0]) == ([0.3, 0.4], value)
        one.rebuild([0.3, 0.4])
        assert one(POINT)[0] == value


def test_a_client_whose_only_point_was_refused_closes_quietly(tmp_path: Path) -> None:
    ring = json.loads(RING_JOB.read_text())
    with serving(ring, tmp_path) as (port, _), PauliJob.connect(ring, "127.0.0.31", port=port) as other:
        one = PauliJob.connect(ring, "127.0.0.31", port=port)
        other.rebuild([0.3, 0.4])
        with pytest.raises(ValueError, match="replaced the build"):
            one(POINT)
        one.close()


def test_one_client_grows_on_from_another(tmp_path: Path) -> None:
    ring, step = {**json.loads(RING_JOB.read_text()), "gradient": False}, [{"pauli": "X8 Y9", "angle": 0.3}]
    with PauliJob(ring, 3) as own:
        values = [own.grow(step, at="start").value for _ in range(2)]
    with serving(ring, tmp_path) as (port, _):
        for steps, value in enumerate(values):
            with PauliJob.connect(ring, "127.0.0.31", port=port) as job:
                assert job.steps == steps
                job.continue_from(steps)
                assert job.grow(step, at="start").value == value
