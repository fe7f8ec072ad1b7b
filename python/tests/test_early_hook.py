"""The hook that every rank's Python loads as it starts changes nothing that a program does."""

import gzip
import os
import subprocess
import sys
import time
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

# The signal comes just as a hook reads the module.
INTERRUPTED_IMPORT = """
import signal, sys
def alarm(*_):
    signal.signal(signal.SIGALRM, signal.SIG_IGN)
    print("raised")
    raise {error}
def hear(event, arguments):
    if event == "open" and str(arguments[0]).endswith("late.py"):
        if "hashferry" in sys._getframe(1).f_globals["__name__"]:
            signal.raise_signal(signal.SIGALRM)
signal.signal(signal.SIGALRM, alarm)
sys.addaudithook(hear)
try:
    import late
except {error}:
    print("caught")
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


@pytest.mark.parametrize("name", ["formula", "<string>"])
def test_nor_is_it_once_hashferry_is_imported(name: str) -> None:
    # The first run of the code lists its file, which an alarm may still interrupt.
    alarms = WAITS_FOR_ALARMS.replace("formula", name).replace("for _ in range(20)", "eval(code)\nfor _ in range(100)")
    Path("solver.py").write_text(JOB + alarms)
    ended = launch()
    assert ended.returncode == 0, ended.stderr


@pytest.mark.parametrize("start", ["", "import hashferry"])
@pytest.mark.parametrize("mocked", ["builtins.open", "os.stat"])
def test_a_mock_that_raises_fails_no_import(mocked: str, start: str) -> None:
    Path("late.py").touch()
    Path("solver.py").write_text(f"""
{start}
from unittest import mock
with mock.patch("{mocked}", side_effect=FileNotFoundError):
    import late
""")
    ended = run_as_if_under_mpi()
    assert ended.returncode == 0, ended.stderr


FAILS_THE_IMPORT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: it may be a handler's")


@pytest.mark.parametrize(
    "patch",
    [
        "'os.stat', side_effect=FileNotFoundError(2, 'gone')",
        pytest.param("'os.write', side_effect=OSError('full')", marks=FAILS_THE_IMPORT),
    ],
)
def test_nor_does_one_in_a_rank_that_lists_its_modules(patch: str) -> None:
    Path("late.py").touch()
    start = "import hashferry, signal\nfrom unittest import mock\nsignal.alarm(20)\n"
    Path("solver.py").write_text(f"{start}with mock.patch({patch}):\n    import late\nsignal.alarm(0){JOB}")
    ended = command("run", "-n1", "--max-restarts=0", "--dir=state", "--", sys.executable, "-B", "solver.py")
    assert ended.returncode == 0, ended.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: its size and time are the same")
def test_a_module_that_is_replaced_by_its_like_before_the_join_is_noticed() -> None:
    for name, text in [("model.py", "VALUE = 1"), ("new", "VALUE = 2")]:
        Path(name).write_text(text)
        os.utime(name, (1e9, 1e9))
    replace = "import hashferry, model, os\nif os.path.exists('new'):\n    os.rename('new', 'model.py')"
    Path("solver.py").write_text(replace + JOB)
    time.sleep(0.2)
    if (first := launch()).returncode:
        pytest.fail(first.stderr)
    assert launch().returncode == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: the hook stands in for `get_code`")
def test_a_traceback_has_no_frame_of_the_hook() -> None:
    Path("late.py").write_text("not Python at all")
    Path("solver.py").write_text("import late")
    assert "_hashferry_early" not in run_as_if_under_mpi().stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: it passes for a failed look")
@pytest.mark.parametrize(("start", "error"), [("", "ValueError"), ("import hashferry", "TimeoutError")])
def test_an_exception_from_a_signal_handler_is_not_lost_in_an_import(start: str, error: str) -> None:
    Path("late.py").touch()
    Path("solver.py").write_text(start + INTERRUPTED_IMPORT.format(error=error))
    if "raised" not in (ended := run_as_if_under_mpi()).stdout:
        pytest.fail(ended.stderr)
    assert "caught" in ended.stdout


GOES_UNLISTED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: its import goes on")


@pytest.mark.parametrize("error", ["RuntimeError", pytest.param("ValueError", marks=GOES_UNLISTED)])
def test_a_module_is_checked_if_its_first_import_was_interrupted(error: str) -> None:
    Path("late.py").write_text("# A")
    start = "import hashferry" + INTERRUPTED_IMPORT.format(error=error)
    Path("solver.py").write_text(start + "import late" + JOB)
    if (first := launch()).returncode or ("caught" if error == "RuntimeError" else "raised") not in first.stdout:
        pytest.fail(first.stderr)
    Path("late.py").write_text("# edited")
    assert "late.py has changed" in launch().stderr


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
