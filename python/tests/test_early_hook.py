"""The hook that every rank's Python loads as it starts changes nothing that a program does."""

import gzip
import os
import subprocess
import sys
from pathlib import Path

import pytest

from support import command
from test_old_checkouts import give_each_host, launch_hosts

JOB = """
import hashferry
with hashferry.join("hook") as world:
    world.commit({"launches": world.restore("launches", 0) + 1})
"""
LEAVES_A_FILE_OPEN = """
import gzip
class Summary:
    def __del__(self):
        print("summary")
summary, result = Summary(), gzip.open("result.gz", "wt")
result.write("the answer")
"""
WAITS_FOR_ALARMS = """
import signal, time
def alarm(*_):
    raise TimeoutError
signal.signal(signal.SIGALRM, alarm)
code = compile("1", "formula", "eval")
for _ in range(20):
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.02)
        end = time.monotonic() + 10
        while time.monotonic() < end:
            eval(code)
        raise SystemExit("the alarm was lost")
    except TimeoutError:
        pass
"""


@pytest.fixture(autouse=True)
def folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def launch() -> subprocess.CompletedProcess[str]:
    return command("run", "-n1", "--dir=state", "--", sys.executable, "-B", "solver.py")


def run_as_if_under_mpi() -> subprocess.CompletedProcess[str]:
    words, environment = [sys.executable, "-B", "solver.py"], {**os.environ, "PMI_RANK": "0"}
    return subprocess.run(words, env=environment, capture_output=True, text=True, timeout=100, check=False)


@pytest.mark.parametrize("is_solver", [True, False])
def test_a_file_that_is_left_for_python_to_close_is_whole(is_solver: bool) -> None:
    Path("solver.py").write_text(JOB * is_solver + LEAVES_A_FILE_OPEN)
    ended = launch() if is_solver else run_as_if_under_mpi()
    assert ended.returncode == 0 and "summary" in ended.stdout + ended.stderr
    assert gzip.decompress(Path("result.gz").read_bytes()) == b"the answer"


def test_an_exception_from_a_signal_handler_is_not_lost() -> None:
    Path("solver.py").write_text(WAITS_FOR_ALARMS)
    run_as_if_under_mpi().check_returncode()


def test_a_file_that_the_job_runs_first_and_then_writes_bars_no_resume() -> None:
    start = "import os, runpy\ncount = runpy.run_path('tally.py')['count'] if os.path.exists('tally.py') else 0\n"
    Path("solver.py").write_text(start + JOB + "open('tally.py', 'w').write(f'count = {count + 1}')")
    assert [launch().returncode for _ in range(3)] == [0] * 3


SAME_NAME = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: names end at the first dot")


@pytest.mark.parametrize("start", ["os, runpy", pytest.param("os, runpy, hashferry", marks=SAME_NAME)])
def test_each_rank_may_run_a_file_of_its_own(start: str, tmp_path: Path) -> None:
    own = "runpy.run_path('params.' + os.environ['HASHFERRY_RANK'] + '.py')"
    give_each_host(tmp_path, "solver.py", f"import {start}\n{own}{JOB}")
    for rank in range(3):
        give_each_host(tmp_path, f"params.{rank}.py", f"VALUE = {rank}")
    assert launch_hosts(tmp_path, "-n 3") == [0] * 3


@pytest.mark.parametrize("start", ["runpy", "runpy, hashferry"])
def test_a_file_that_is_run_does_not_hide_a_module_in_which_hosts_differ(start: str, tmp_path: Path) -> None:
    give_each_host(tmp_path, "solver.py", f"import {start}\nrunpy.run_path('model.cfg')\nimport hashferry, model{JOB}")
    give_each_host(tmp_path, "model.cfg", "")
    give_each_host(tmp_path, "model.py", "VALUE = HOST_NUMBER")
    assert launch_hosts(tmp_path, "-n 3") == [2] * 3


def test_a_namesake_in_the_launch_folder_is_not_taken_for_a_module(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PYTHONPATH", os.pathsep.join(filter(None, sys.path)))
    load = "import os, importlib.machinery as m\nm.SourceFileLoader('own', 'own.py').load_module()\nos.chdir('out')"
    Path("solver.py").write_text(load + JOB)
    Path("case/out").mkdir(parents=True)
    Path("case/own.py").touch()
    Path("go.sh").write_text(f"cd case; exec {sys.executable} -SB ../solver.py")
    for text in ["", "# unrelated"]:
        Path("own.py").write_text(text)
        command("run", "-n1", "--dir=state", "--", "sh", "go.sh").check_returncode()
