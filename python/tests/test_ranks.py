"""Rank programs as real processes, under `hashferry run`."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import hashferry
from support import ROOT, run_ranks

SOLVERS = Path(__file__).parent / "solvers"


@pytest.mark.parametrize("options", ["", "--commit-every 1", "--commit-every 7 --machines 2"])
def test_a_killed_rank_resumes_with_all_of_its_state(options: str, tmp_path: Path) -> None:
    calm = json.loads(run_ranks("-n 3 --json --no-commit", SOLVERS / "growing.py").stdout)
    killed = run_ranks(f"-n 3 --json {options}", SOLVERS / "growing.py", tmp_path)
    assert killed.returncode == 0, killed.stderr
    result = json.loads(killed.stdout)
    assert (result["result"], result["restarts"]) == (calm["result"], 2)
    assert result["resumed_from_round"] > 0


def test_every_change_is_restored_and_a_name_that_was_never_saved_is_refused(tmp_path: Path) -> None:
    ended = run_ranks(f"-n 1 --dir {tmp_path}/state", SOLVERS / "restoring.py")
    assert "1.5 absent" in ended.stdout
    assert ended.returncode == 1 and "'valeus' was never saved" in ended.stderr, ended.stderr


@pytest.mark.parametrize(
    ("statement", "exit_status", "message"),
    [
        ("1 / (world.rank - 2)", 1, "ZeroDivisionError"),
        ("raise KeyError('every rank')", 1, "KeyError"),
        ("raise hashferry.InputError('no such graph')", 2, "no such graph"),
        ("world.zeros(1 << 30)", 3, "out of budget"),
        ("world.declare(keys=10**9, bytes_per_key=8)", 3, "keys and values"),
        ("raise ValueError('cannot parse caf' + chr(0xDCE9))", 1, "cannot parse caf"),
        ("sys.exit('no point in going on')", 1, "no point in going on"),
    ],
)
def test_an_exception_is_shown_once(statement: str, exit_status: int, message: str, tmp_path: Path) -> None:
    ended = run_ranks(f"-n 4 --memory 256MiB --dir {tmp_path}/state", SOLVERS / "failing.py", statement)
    assert ended.returncode == exit_status, ended.stderr
    assert (ended.stderr.count(message), ended.stderr.count("Traceback")) == (1, exit_status == 1), ended.stderr
    if message == "ZeroDivisionError":
        assert "rank 2" in ended.stderr and 'failing.py", line 9' in ended.stderr


def test_what_a_rank_printed_is_not_lost_when_it_fails() -> None:
    ended = run_ranks("-n 2 --no-commit", SOLVERS / "failing.py", "if world.rank: print('last words'); 1 / 0")
    assert "[rank 1] last words" in ended.stdout


def test_a_clean_exit_finishes_the_job() -> None:
    assert run_ranks("-n 2 --max-restarts 0", SOLVERS / "failing.py", "sys.exit()").returncode == 0


@pytest.mark.parametrize("ending", ["sys.exit()", "1 / 0", "world.barrier()"])
def test_a_forked_child_does_not_act_for_its_rank(ending: str) -> None:
    statement = f"import os\nif os.fork() == 0: {ending}\nprint('child gave', os.waitstatus_to_exitcode(os.wait()[1]))"
    ended = run_ranks("-n 2 --max-restarts 0", SOLVERS / "failing.py", statement)
    assert (ended.returncode, ended.stdout.count(f"child gave {int(ending != 'sys.exit()')}")) == (0, 2), ended.stderr


def test_an_exception_is_reported_while_another_thread_is_within_a_call() -> None:
    statement = """
import contextlib, threading, time
def talk():
    while True:
        with contextlib.suppress(hashferry.UsageError):
            world.barrier()
if world.rank == 0:
    threading.Thread(target=talk, daemon=True).start()
    with contextlib.suppress(hashferry.UsageError):
        while world.rounds >= 0:
            time.sleep(0.01)
    raise KeyError('meanwhile')
while True:
    time.sleep(0.1)
    world.barrier()
"""
    ended = run_ranks("-n 2 --max-restarts 1", SOLVERS / "failing.py", statement)
    assert (ended.returncode, ended.stderr.count("Traceback")) == (1, 1) and "meanwhile" in ended.stderr, ended.stderr


def test_an_exception_does_not_wait_for_a_threads_call_that_never_ends() -> None:
    statement = """
import contextlib, signal, threading, time
if world.rank == 0:
    threading.Thread(target=world.barrier, daemon=True).start()
    with contextlib.suppress(hashferry.UsageError):
        while world.rounds >= 0:
            time.sleep(0.01)
    raise KeyError('meanwhile')
signal.pause()
"""
    ended = run_ranks("-n 2 --max-restarts 1", SOLVERS / "failing.py", statement)
    assert ended.returncode == 1 and "meanwhile" in ended.stderr and "restart" not in ended.stderr, ended.stderr


def test_an_exception_takes_its_usual_course_without_a_launcher() -> None:
    ended = subprocess.run([sys.executable, SOLVERS / "failing.py", "1 / 0"], capture_output=True, text=True)
    assert (ended.returncode, ended.stderr.count("ZeroDivisionError")) == (1, 1)


def test_the_diffusion_example_matches_plain_numpy() -> None:
    keys, heat = np.arange(100_000), np.ones(100_000)
    for _ in range(200):
        heat = np.bincount(np.r_[keys // 2, (3 * keys + 1) % len(keys)], np.tile(heat, 2)) / 2
    for processes in (1, 5):
        printed = run_ranks(f"-n {processes}", ROOT / "examples/python/diffusion.py").stdout
        assert float(printed.split()[-1]) == pytest.approx(heat.max(), abs=1e-6)


def test_a_job_grows_with_its_state_and_layers(tmp_path: Path) -> None:
    def run(options: str, steps: int) -> list[str]:
        (tmp_path / "steps").write_text(str(steps))
        ended = run_ranks(options, SOLVERS / "resizable.py", tmp_path / "steps")
        assert ended.returncode == 0, ended.stderr
        return ended.stdout.split()

    run(f"-n 2 --dir {tmp_path}/state", 3)
    assert run(f"-n 5 --dir {tmp_path}/state --resize --accept-changes", 7) == [
        run("-n 1 --no-commit", 7)[0],
        "from",
        "2",
    ]


def under_mpirun(solver: str, *words: str | Path) -> list[str | Path]:
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "-n", "3"]
    mpirun += ["--mca", "btl", "self,vader", "--mca", "oob_tcp_if_include", "lo", "-x", "PYTHONHASHSEED=0"]
    return [*mpirun, hashferry.executable(), "watch", sys.executable, SOLVERS / solver, *words]


def test_ranks_under_mpirun_take_an_interface_and_an_interval_for_commits(tmp_path: Path) -> None:
    program = under_mpirun("paced.py", tmp_path / "state")
    refused, failed, resumed = (
        subprocess.run(["env", f"INTERFACE={name}", *program], capture_output=True, text=True, timeout=50)
        for name in ("absent0", "lo", "absent0,lo")
    )
    assert "no interface named absent0" in refused.stderr, refused.stderr
    assert "RuntimeError: saved often enough" in failed.stderr, failed.stderr
    assert resumed.returncode == 0, resumed.stderr


def test_ranks_under_mpirun_fail_if_their_result_cannot_be_printed(tmp_path: Path) -> None:
    solver = """import hashferry, mpi4py.MPI, sys
with hashferry.join_among(mpi4py.MPI.COMM_WORLD, "result", dir=sys.argv[1]) as world:
    world.checkpoint()
    world.rank or world.publish("10")"""
    *mpirun, python, _ = under_mpirun("")
    program = [*mpirun, "sh", "-c", 'exec "$@" > /dev/full', "sh", python, "-c", solver, tmp_path / "state"]
    ended = subprocess.run(program, capture_output=True, text=True, timeout=50)
    assert (ended.returncode != 0, "cannot write the result" in ended.stderr) == (True, True), ended.stderr


def test_ranks_under_mpirun_join_and_resume(tmp_path: Path) -> None:
    program = under_mpirun("under_mpi.py", tmp_path / "state")
    failed, resumed = (subprocess.run(program, capture_output=True, text=True, timeout=50) for _ in range(2))
    assert failed.returncode != 0
    assert failed.stderr.count("RuntimeError: out of luck") == 1, failed.stderr
    assert (resumed.returncode, resumed.stdout) == (0, f"6 {3 * 45 + 30}\n"), resumed.stderr


def test_an_exception_ends_a_job_whose_other_ranks_wait_in_mpi(tmp_path: Path) -> None:
    (program := tmp_path / "typo.py").write_text("""
import hashferry
from mpi4py import MPI

with hashferry.join_among(MPI.COMM_WORLD, "typo", no_commit=True) as world:
    typo if world.rank == 1 else MPI.COMM_WORLD.allreduce(1)
""")
    failed = subprocess.run(under_mpirun(str(program)), capture_output=True, text=True, timeout=100)
    assert (failed.returncode != 0, "NameError" in failed.stderr) == (True, True), failed.stderr
