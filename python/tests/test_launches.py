"""Drivers that meet a stopped job, or another task of their starter."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from hashferry import InputError, JobError, PauliJob
from support import claimed_port, is_running, wait_until

JOB = {
    "kind": "pauli",
    "qubits": 1,
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "gates": [{"pauli": "X0", "angle": 0.3}],
    "gradient": False,
}
STEP = [{"pauli": "X0", "angle": 0.2}]


@pytest.fixture
def temporary_folders(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """A job that has grown leaves a file in the working folder too."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    return tmp_path


def assert_goes_on_only_with_its_folder(folders: Path) -> None:
    (folder,) = folders.glob("hashferry-*")
    with pytest.raises(InputError, match=f"give --dir {folder}"):
        PauliJob(JOB, 2)
    with PauliJob(JOB, 2, dir=folder) as job:
        assert job.steps == 1
    assert list(folders.iterdir()) == [folder]


def test_a_grown_job_that_was_stopped_does_not_start_anew(temporary_folders: Path) -> None:
    with PauliJob(JOB, 2) as job:
        job.grow(STEP)
        os.kill(job.pid, signal.SIGTERM)
        with pytest.raises(JobError):
            while True:
                job.evaluate()
    assert_goes_on_only_with_its_folder(temporary_folders)


def test_nor_does_one_whose_driver_was_killed(temporary_folders: Path) -> None:
    program = (
        f"import hashferry, os; job = hashferry.PauliJob({JOB}, 2, options=['--commit-every=1']); job.grow({STEP})"
    )
    program += "; print(job.pid, flush=True); os.kill(os.getpid(), 9)"
    launcher = int(subprocess.run([sys.executable, "-c", program], stdout=subprocess.PIPE, check=False).stdout)
    wait_until(lambda: not is_running(launcher))
    assert_goes_on_only_with_its_folder(temporary_folders)


CALLS = {
    "job": "print(hashferry.PauliJob(JOB, 2, **options).evaluate().value)",
    "estimator": "from hashferry.qiskit import Estimator; from qiskit import QuantumCircuit;"
    "print(Estimator(2, **options).run([(QuantumCircuit(1), 'Z')]).result()[0].data.evs)",
}


@pytest.mark.parametrize("call", CALLS)
@pytest.mark.parametrize(
    ("options", "words"), [("", "machines"), ("dir=f'state-{task}'", "only host 0 answers"), ("machines=1", "")]
)
def test_tasks_of_one_srun_are_jobs_of_their_own_or_all_fail(
    call: str, options: str, words: str, tmp_path: Path
) -> None:
    step = {
        "SLURM_STEP_NUM_TASKS": "2",
        "SLURM_STEP_NODELIST": "127.0.0.[31-32]",
        "HASHFERRY_SECRET": "a secret of the tests",
    }
    with claimed_port() as claim:
        port = "" if "machines" in options else f"'--port={claim}'"

        def start(task: int) -> subprocess.Popen[str]:
            program = (
                f"import hashferry; JOB, task = {JOB}, {task}; options = dict(timeout=3, options=[{port}], {options});"
            )
            variables = os.environ | step | {"SLURM_PROCID": str(task), "SLURM_NODEID": str(task)}
            pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
            command = [sys.executable, "-c", program + CALLS[call]]
            return subprocess.Popen(command, cwd=tmp_path, env=variables, text=True, **pipes)

        for task in [start(0), start(1)]:
            output, log = task.communicate(timeout=60)
            assert (task.returncode, bool(output)) == ((1, False) if words else (0, True)) and words in log, log
