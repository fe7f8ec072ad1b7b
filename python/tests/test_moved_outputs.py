"""The files that a job writes are not taken for changed inputs when its ranks move."""

import sys
from pathlib import Path

import pytest

from support import command

SOLVER = """
import os, sys, hashferry

with hashferry.join("parts") as world:
    open(sys.argv[1]).read()
    if os.path.exists("history"):
        open("history").read()
    world.restore("launches", 0)
    world.barrier()
    world.commit({"launches": 1})
    if world.rank == 0:
        with open("history", "a") as history:
            history.write("1")
"""

ONLY_NEW_RANKS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: it passes for their input"
)


@pytest.fixture(autouse=True)
def parts(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("solver.py").write_text(SOLVER)
    for name in ["settings", *(f"{prefix}-{rank}" for prefix in ["part", 2, 4] for rank in range(4))]:
        Path(name).write_text("A")


def launch(processes: int, *options: object) -> int:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("SIZE", str(processes))
        return command("run", "-n", processes, "--dir=state", *options, "--", "sh", "go.sh").returncode


@pytest.mark.parametrize(
    ("old", "new", "machines"), [(4, 2, 1), (4, 2, 2), pytest.param(2, 4, 2, marks=ONLY_NEW_RANKS)]
)
def test_a_resize_that_renames_nothing_leaves_the_jobs_own_file_unchecked(old: int, new: int, machines: int) -> None:
    Path("go.sh").write_text(f"exec {sys.executable} solver.py part-$HASHFERRY_RANK history")
    place = f"--machines={machines}"
    assert [launch(old, place), launch(old, place), launch(new, place, "--resize"), launch(new, place)] == [0] * 4


def test_a_renamed_input_is_checked_beside_one_that_keeps_its_name() -> None:
    Path("go.sh").write_text(f"exec {sys.executable} solver.py $SIZE-$HASHFERRY_RANK settings")
    assert [launch(4), launch(2, "--resize"), launch(2)] == [0] * 3
    Path("2-0").write_text("B")
    assert launch(2) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: it is recorded before any commit")
def test_an_input_that_made_a_resize_fail_may_be_mended() -> None:
    Path("solver.py").write_text(SOLVER.replace("open(sys.argv[1]).read()", 'assert open(sys.argv[1]).read() == "A"'))
    Path("go.sh").write_text(f"exec {sys.executable} solver.py part-$HASHFERRY_RANK")
    Path("part-3").write_text("bad")
    if launch(2) != 0 or launch(4, "--resize") == 0:
        pytest.fail("only the resize should fail")
    Path("part-3").write_text("A")
    assert launch(4, "--resize") == 0
