"""A call on a job's file may fail, as on a network disk. That does not show that the file is absent."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import hashferry

SOLVER = """
import sys, hashferry, model

open(sys.argv[1]).read()
with hashferry.join("looks") as world:
    world.commit({"launches": world.restore("launches", 0) + 1})
    world.barrier()
"""


@pytest.fixture(autouse=True)
def job(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    if not shutil.which("strace") or subprocess.run(["strace", "-o", "trace", "true"], check=False).returncode:
        pytest.skip("failed calls, which need strace")
    Path("solver.py").write_text(SOLVER)
    Path("go").write_text(
        f'#!/bin/sh\ncat "$1" > /dev/null\nexec {sys.executable} -B solver.py $PWD/part-$HASHFERRY_RANK'
    )
    Path("go").chmod(0o755)
    for name in ["model.py", "input", "part-0"]:
        Path(name).write_text("# A")


def launch(name: str = "", call: str = "", when: int = 0) -> subprocess.CompletedProcess[str]:
    """In each thread, the call of this number on the file fails."""
    options = f"-f --seccomp-bpf -o trace --trace={call} --inject={call}:error=ESTALE:when={when}"
    spoil = ["strace", *options.split(), "-P", Path(name).absolute()]
    job = [hashferry.executable(), "run", "-n1", "--dir=state", "--", Path("go").absolute(), Path("input").absolute()]
    words = list(map(str, [*spoil, *job] if name else job))
    return subprocess.run(words, capture_output=True, text=True, timeout=100, check=False)


@pytest.mark.parametrize("name", ["go", "input", "part-0", "model.py"])
def test_a_failed_look_leaves_no_file_unchecked(name: str) -> None:
    for when in range(1, 6):
        shutil.rmtree("state", ignore_errors=True)
        first = launch(name, "statx", when)
        assert first.returncode == 0 or (first.returncode == 75 and "Stale file handle" in first.stderr), first.stderr
        assert launch().returncode == 0
        Path(name).write_text(Path(name).read_text() + " # B")
        assert f"{name} has changed" in launch().stderr, when


@pytest.mark.parametrize("name", ["go", "input", "part-0", "model.py"])
def test_nor_is_it_taken_for_a_change(name: str) -> None:
    assert launch().returncode == 0
    assert {launch(name, "statx", when).returncode for when in range(1, 4)} <= {0, 75}
    assert launch().returncode == 0


def test_a_file_that_cannot_be_read_is_not_recorded_without_its_bytes() -> None:
    ended = launch("input", "read", 1)
    assert ended.returncode == 75 and "input could not be checked" in ended.stderr


@pytest.mark.parametrize("failures", [1, 2, 1000])
@pytest.mark.parametrize("first", [0, 1, 2])
def test_a_module_that_its_rank_cannot_look_at_is_checked(first: int, failures: int) -> None:
    spoil = f"""
import os, hashferry, itertools
stat, count = os.stat, itertools.count()
def failing(path, **options):
    if str(path).endswith("model.py") and 0 <= next(count) - {first} < {failures}:
        raise OSError(116, "Stale file handle")
    return stat(path, **options)
os.stat = failing
import model
os.stat = stat
"""
    Path("solver.py").write_text(spoil + SOLVER)
    assert [launch().returncode for _ in range(2)] == [0, 0]
    Path("model.py").write_text("# B")
    assert "model.py has changed" in launch().stderr
