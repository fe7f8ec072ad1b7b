"""A file that the job has written, and has yet to read, may not be edited while the job is stopped."""

import subprocess
import sys
from pathlib import Path

import pytest

from support import command

# The last rank writes a table. The first launch is then stopped, and a later one reads the table's first byte.
SOLVER = """
import os, signal, sys, time
import hashferry

def write(text):
    global table
    table = open("table", "wb", buffering=0)
    table.write(text * int(sys.argv[1]))

with hashferry.join("table") as world:
    is_last = world.rank == 1
    world.once(lambda: write(b"1") if is_last else None)
    world.checkpoint()
    exec(os.environ["THEN"])
    if is_last:
        print(open("table").read(1))
"""
FAIL = "os._exit(7)"
SMALL, LARGE = 10, 5 << 20

known_issue = pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue: see tests/known_bugs")


@pytest.fixture(autouse=True)
def project(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "project").mkdir()
    monkeypatch.chdir(tmp_path / "project")
    Path("solver.py").write_text(SOLVER)


def launch(options: str = "", size: int = SMALL, then: str = "") -> subprocess.CompletedProcess[str]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("THEN", then)
        return command("run", "-n2", "--dir=state", *options.split(), "--", sys.executable, "-B", "solver.py", size)


def stop(options: str = "", size: int = SMALL, then: str = FAIL) -> None:
    ended = launch(f"--max-restarts=0 {options}", size, then)
    assert ended.returncode not in (0, 2) and Path("table").exists(), ended.stderr


def edit() -> None:
    with open("table", "r+b") as table:
        table.write(b"2")


def expect_answer(answer: str, options: str = "", size: int = SMALL) -> None:
    ended = launch(options, size)
    assert (ended.returncode, ended.stdout) == (0, f"[rank 1] {answer}\n"), ended.stderr


def expect_refusal(options: str = "", size: int = SMALL, then: str = "") -> None:
    ended = launch(options, size, then)
    assert ended.returncode == 2 and "table has changed since the job wrote it" in ended.stderr, ended.stderr


@pytest.mark.parametrize("size", [SMALL, LARGE])
@pytest.mark.parametrize("hosts", ["", "--machines=2"])
def test_an_edit_is_refused_until_it_is_accepted(hosts: str, size: int) -> None:
    stop(hosts, size)
    edit()
    expect_refusal(hosts, size)
    expect_refusal(hosts, size)
    expect_answer("2", f"{hosts} --accept-changes", size)
    expect_answer("2", hosts, size)


def test_so_it_is_after_a_stop_by_a_signal() -> None:
    stop(then="is_last and os.kill(os.getppid(), signal.SIGTERM); world.steps(2000, lambda _: time.sleep(0.01))")
    edit()
    expect_refusal(then="world.steps(2000, lambda _: None)")


def test_so_it_is_if_only_another_host_reads_it() -> None:
    stop("--machines=2")
    edit()
    expect_refusal("--machines=2", then="is_last or open('table').read(); is_last = False")


def test_so_it_is_if_the_job_first_adds_to_it() -> None:
    stop()
    edit()
    expect_refusal(then="is_last and open('table', 'a').write('1')")


def test_so_it_is_among_many_files() -> None:
    stop()
    many = "[open(str(name), 'w').close() for name in range(4100)]"
    stop(then=f"({many}, write(b'1'), {FAIL}) if is_last else time.sleep(100)")
    edit()
    expect_refusal()


def test_an_output_may_be_edited() -> None:
    stop()
    edit()
    expect_answer("2", "--output=table")


@pytest.mark.parametrize("write", ["table.seek(0), table.write(b'2')", "write(b'2')"])
def test_the_job_may_write_it_after_its_last_commit(write: str) -> None:
    stop(then=f"({write}, os._exit(7)) if is_last else time.sleep(60)")
    expect_answer("2")


def test_so_may_another_host() -> None:
    stop("--machines=2")
    stop("--machines=2", then="time.sleep(60) if is_last else (write(b'2'), os._exit(7))")
    expect_answer("2", "--machines=2")


@pytest.mark.parametrize(
    ("copy", "size"),
    [
        ("cp -r project copy", SMALL),
        ("cp -a project copy", LARGE),
        ("mkdir copy && tar -cC project . | tar -xC copy", LARGE),
        pytest.param("cp -r project copy", LARGE, marks=known_issue),
    ],
)
def test_a_copy_of_a_stopped_job_goes_on(copy: str, size: int, monkeypatch: pytest.MonkeyPatch) -> None:
    stop(size=size)
    subprocess.run(copy, shell=True, check=True, cwd="..")
    monkeypatch.chdir("../copy")
    expect_answer("1", size=size)


@known_issue
def test_an_edit_is_seen_after_the_agent_was_killed() -> None:
    stop(then="is_last and os.kill(os.getppid(), signal.SIGKILL); time.sleep(60)")
    edit()
    expect_refusal()
