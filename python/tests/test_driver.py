"""`PauliJob`, on native ranks."""

import contextlib
import json
import multiprocessing
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from scipy.optimize import minimize

import hashferry
from hashferry import PauliJob
from support import RING_JOB, ROOT, claimed_port, command, family, is_running, ranks, wait_until

COSINE_JOB = {
    "kind": "pauli",
    "qubits": 1,
    "observable": [{"pauli": "Z0", "coefficient": np.float32(1)}],
    "gates": [{"pauli": "X0", "parameter": 0}],
    "parameters": np.array([0.5]),
}


@pytest.fixture(autouse=True)
def temporary_folders(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    (tmp_path / "temporary").mkdir()
    monkeypatch.setenv("TMPDIR", str(tmp_path / "temporary"))
    return tmp_path / "temporary"


def test_a_job_needs_no_memfd_create(monkeypatch: pytest.MonkeyPatch, tmp_path: Path, temporary_folders: Path) -> None:
    monkeypatch.delattr(os, "memfd_create", raising=False)
    # The second resumes the folder.
    for _ in range(2):
        with PauliJob(COSINE_JOB, 2, dir=tmp_path / "state") as job:
            assert job([0.25])[0] == pytest.approx(np.cos(0.25))
    assert not list(temporary_folders.iterdir())


def test_answers_match_the_reference_and_come_from_native_ranks() -> None:
    reference = json.loads(command("reference", RING_JOB, "--json").stdout)
    with PauliJob(RING_JOB, 3) as job:
        assert (job.terms, job.pairs) == (reference["terms"], reference["pairs"])
        for point, expected in zip([job.parameters, [np.pi / 4, np.pi / 2]], reference["evaluations"], strict=True):
            value, gradient = job(point)
            assert value == pytest.approx(expected["value"], abs=1e-12)
            assert gradient == pytest.approx(expected["gradient"], abs=1e-10)
        assert [Path(f"/proc/{pid}/exe").resolve() for pid in ranks(job.pid).values()] == [hashferry.executable()] * 3


def test_a_complex_coefficient_is_taken_if_it_is_real() -> None:
    def job_with(coefficient: complex) -> PauliJob:
        return PauliJob({**COSINE_JOB, "observable": [{"pauli": "Z0", "coefficient": coefficient}]}, 1)

    for coefficient in [2 + 0j, np.complex128(2 + 1e-17j)]:
        with job_with(coefficient) as job:
            assert job([0.0])[0] == 2
    with pytest.raises(hashferry.InputError, match=r"holds \(2\+1j\), but its numbers must be real"):
        job_with(2 + 1j)
    for in_joules in [4e-18j, np.complex64(4e-18 + 1e-18j)]:
        with pytest.raises(hashferry.InputError, match="must be real"):
            job_with(in_joules)


def test_killed_ranks_change_no_iterate() -> None:
    def optimise(victims: dict[int, int]) -> tuple[list[bytes], int]:
        trace: list[bytes] = []

        def objective(point: np.ndarray) -> tuple[float, np.ndarray]:
            if len(trace) in victims:
                # Stopped first, so that it dies with this point on its way.
                pid = ranks(job.pid)[victims[len(trace)]]
                os.kill(pid, signal.SIGSTOP)
                threading.Timer(0.1, os.kill, (pid, signal.SIGKILL)).start()
            value, gradient = job(point)
            trace.append(np.r_[point, value, gradient].tobytes())
            return value, gradient

        with PauliJob(RING_JOB, 4) as job:
            best = minimize(objective, job.parameters, jac=True, method="BFGS")
            assert best.fun < job(job.parameters)[0]
        return trace, job.summary["restarts"]

    calm, restarts = optimise({})
    assert restarts == 0
    assert optimise({2: 3, 4: 0}) == (calm, 2)


def test_a_kept_folder_answers_without_building_again(tmp_path: Path) -> None:
    answers = []
    for is_resumed in (False, True):
        with PauliJob(RING_JOB, 2, dir=tmp_path / "a folder", machines=2, timeout=20.5, memory="200MiB") as job:
            answers.append(job([0.1, 0.2])[0])
        assert (job.summary["resumed_from_round"] > 0) == is_resumed
    assert answers[0] == answers[1]


def test_a_bad_point_is_refused_and_threads_get_their_own_answers() -> None:
    with PauliJob(COSINE_JOB, 2) as job:
        for point, kind in [([1, 2], ValueError), ([np.nan], ValueError), ([1j], TypeError)]:
            with pytest.raises(kind):
                job(point)
        angles = np.arange(20.0)
        with ThreadPoolExecutor(4) as threads:
            answers = [(value, *gradient) for value, gradient in threads.map(job, angles[:, None])]
    assert np.allclose(answers, np.c_[np.cos(angles), -np.sin(angles)], rtol=0, atol=1e-14)
    with pytest.raises(hashferry.UsageError, match="closed"):
        job([0.0])


def test_an_interrupted_call_leaves_no_stale_answer() -> None:
    previous = signal.signal(signal.SIGUSR2, signal.default_int_handler)
    with PauliJob(COSINE_JOB, 2) as job:
        paused = ranks(job.pid)[0]
        os.kill(paused, signal.SIGSTOP)
        threading.Timer(0.2, signal.pthread_kill, (threading.get_ident(), signal.SIGUSR2)).start()
        with pytest.raises(KeyboardInterrupt):
            job([1.0])
        os.kill(paused, signal.SIGCONT)
        assert job([0.0])[0] == 1.0
    signal.signal(signal.SIGUSR2, previous)


def test_refusals_become_exceptions() -> None:
    with pytest.raises(hashferry.InputError, match=r"^the job.*gates\[0\]"):
        PauliJob({**COSINE_JOB, "gates": [{"pauli": "X7", "angle": 1}]}, 2)
    with pytest.raises(hashferry.InputError, match=r"-missing\.json"):
        PauliJob("-missing.json", 2)
    with pytest.raises(hashferry.InputError, match="--no-such-option"):
        PauliJob(RING_JOB, 2, options=["--no-such-option"])
    with pytest.raises(hashferry.BudgetError, match="budget"):
        PauliJob(RING_JOB, 2, memory=100_000)


def test_no_refusal_leaves_a_default_folder(temporary_folders: Path) -> None:
    # Each gate doubles the terms.
    gates = [{"pauli": f"X0 X{site}", "parameter": 0} for site in range(1, 24)]
    with pytest.raises(hashferry.BudgetError) as caught:
        PauliJob({**COSINE_JOB, "qubits": 24, "gates": gates}, 1, memory="10MiB", options=["--commit-every=1"])
    assert "is kept" not in str(caught.value)
    # It has committed its build, and no line could be used.
    with pytest.raises(ValueError, match="overflow"), PauliJob(with_scale(1e300), 1) as job:
        job([1e300])
    assert list(temporary_folders.iterdir()) == []


def with_scale(scale: float) -> dict[str, object]:
    return {**COSINE_JOB, "gates": [{"pauli": "X0", "parameter": 0, "scale": scale}]}


def test_a_job_that_stops_between_calls_names_its_folder(
    temporary_folders: Path, caplog: pytest.LogCaptureFixture
) -> None:
    with PauliJob(COSINE_JOB, 2, max_restarts=0) as job:
        os.kill(ranks(job.pid)[1], signal.SIGKILL)
        wait_until(lambda: not Path(f"/proc/{job.pid}").exists())
    (folder,) = temporary_folders.iterdir()
    assert f"--dir {folder}" in caplog.text


def test_a_job_that_gives_up_names_the_rank() -> None:
    with PauliJob(COSINE_JOB, 2, max_restarts=0) as job:
        os.kill(ranks(job.pid)[1], signal.SIGKILL)
        for _ in range(2):
            with pytest.raises(hashferry.JobError, match="rank 1") as caught:
                job([0.0])
            assert caught.value.exit_status == 75


@pytest.mark.parametrize("is_dropped", [False, True])
def test_closing_or_dropping_leaves_nothing(is_dropped: bool, temporary_folders: Path) -> None:
    with ThreadPoolExecutor(1) as short_lived:
        job = short_lived.submit(PauliJob, COSINE_JOB, 3, machines=2).result()
    assert job([0.0])[0] == 1.0
    processes = family(job.pid)
    assert len(processes) >= 5
    # A forked worker holds copies of the driver's files.
    with multiprocessing.get_context("fork").Pool(1):
        if is_dropped:
            del job
        else:
            job.close()
        assert not any(map(is_running, processes))
    assert list(temporary_folders.iterdir()) == []


@pytest.mark.parametrize("is_building", [False, True])
@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGINT])
def test_a_killed_driver_leaves_no_process(
    number: int, is_building: bool, tmp_path: Path, temporary_folders: Path
) -> None:
    # The build must outlast the search for its ranks.
    (tmp_path / "job.json").write_text(command("example", "ising-10m").stdout)
    program = (
        "import hashferry, signal, sys; signal.signal(signal.SIGINT, signal.default_int_handler);"
        # A large process closes its files some time after it has died.
        "ballast = [bytes([n % 256]) * 100_000 for n in range(5000)];"
        "job = hashferry.PauliJob(sys.argv[1], 3); print(flush=True); signal.pause()"
    )
    job = tmp_path / "job.json" if is_building else RING_JOB
    with subprocess.Popen(
        [sys.executable, "-c", program, job], stdout=subprocess.PIPE, stderr=subprocess.PIPE
    ) as driver:
        wait_until(lambda: len(ranks(driver.pid)) == 3)
        if is_building:
            # This build will never end by itself.
            os.kill(ranks(driver.pid)[1], signal.SIGSTOP)
        else:
            driver.stdout.readline()
        processes = family(driver.pid)
        driver.send_signal(number)
        wait_until(lambda: not any(map(is_running, processes)), seconds=15)
        log = driver.stderr.read().decode()
    # Only an interrupted build keeps its folder, and then the user is told where it is.
    is_kept = is_building and number == signal.SIGINT
    assert [f"--dir {folder}" in log for folder in temporary_folders.iterdir()] == [True] * is_kept


def test_the_example_finds_a_minimum() -> None:
    example = [sys.executable, ROOT / "examples/python/minimize.py", ROOT / "examples/jobs/three-qubits.json", "2"]
    assert "the least value is -" in subprocess.run(example, capture_output=True, text=True, check=True).stdout


def test_a_driver_whose_host_is_paused_gets_its_answer(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    monkeypatch.setenv("HASHFERRY_SECRET", "a secret of the tests")
    with claimed_port() as port, contextlib.ExitStack() as stack:
        cluster = ["--hosts=127.0.0.[31-33]", f"--port={port}", "--timeout=1s", "--max-restarts=100"]
        cluster.append(f"--dir={tmp_path / 'state'}")
        solve = [str(hashferry.executable()), "solve", str(RING_JOB), "-n3", "--points=-", *cluster]
        others = [subprocess.Popen([*solve, f"--machine={k}"], stderr=subprocess.PIPE, text=True) for k in (1, 2)]
        for other in others:
            stack.enter_context(other)
            stack.callback(other.kill)
        with PauliJob(RING_JOB, 3, options=[*cluster, "--machine=0"]) as job:
            value, _ = job([0.1, 0.2])
            os.kill(job.pid, signal.SIGSTOP)
            has_waited = any("reads the points" in line for line in others[0].stderr or ())
            os.kill(job.pid, signal.SIGCONT)
            assert job([0.1, 0.2])[0] == value
        assert has_waited
        assert [other.wait() for other in others] == [0, 0]


def test_many_points_have_the_bits_that_they_have_alone() -> None:
    points = np.random.default_rng(1).uniform(0, 1.5, (21, 2))
    with PauliJob(RING_JOB, 3) as job:
        values, gradients = job.evaluate_all(points)
        alone = [job(point) for point in points]
        assert job.evaluate_all([])[1].shape == (0, 2)
    assert values.tolist() == [value for value, _ in alone]
    assert gradients.tolist() == [gradient.tolist() for _, gradient in alone]
