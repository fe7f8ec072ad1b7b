"""A call on a job's file may fail, as on a network disk. That does not show that the file is absent."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import hashferry

SOLVER = """
import hashferry, model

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
    Path("go").write_text(f"#!/bin/sh\nexec {sys.executable} -B solver.py")
    Path("go").chmod(0o755)
    for name in ["model.py", "input"]:
        Path(name).write_text("# A")


def launch(name: str = "", call: str = "", when: int | str = 0) -> subprocess.CompletedProcess[str]:
    """In each thread, the calls of these numbers on the file fail."""
    options = f"-f --seccomp-bpf -o trace --trace={call} --inject={call}:error=ESTALE:when={when}"
    spoil = ["strace", *options.split(), "-P", Path(name).absolute()]
    job = [hashferry.executable(), "run", "-n1", "--dir=state", "--", Path("go").absolute(), Path("input").absolute()]
    words = list(map(str, [*spoil, *job] if name else job))
    return subprocess.run(words, capture_output=True, text=True, timeout=100, check=False)


@pytest.mark.parametrize("name", ["go", "input", "model.py"])
def test_a_failed_look_leaves_no_file_unchecked(name: str) -> None:
    for when in range(1, 5):
        shutil.rmtree("state", ignore_errors=True)
        first = launch(name, "statx", when)
        assert first.returncode == 0 or (first.returncode == 75 and "Stale file handle" in first.stderr), first.stderr
        assert first.returncode == 0 or launch().returncode == 0
        Path(name).write_text(Path(name).read_text() + " # B")
        assert f"{name} has changed" in launch().stderr, when


@pytest.mark.parametrize(
    ("name", "call"), [("go", "statx"), ("input", "statx"), ("model.py", "statx"), ("input", "read")]
)
def test_nor_is_it_taken_for_a_change(name: str, call: str) -> None:
    assert launch().returncode == 0
    assert {launch(name, call, when).returncode for when in range(1, 4)} in ({0, 75}, {75})
    assert launch().returncode == 0
