"""Sound launches that a guard against wrong answers refuses."""

import sys
from pathlib import Path

import pytest

from support import command

READS_ITS_PART = """
import sys, hashferry
with hashferry.join("parts") as world:
    world.restore("launches", 0)
    world.barrier()
    float(open(sys.argv[1]).read())
    world.barrier()
    world.commit({"launches": 1})
"""
COPIES_BACK = """
import random, hashferry
with hashferry.join("idle") as world:
    first = {"x": 0, "generator": random.Random(1)}
    state = hashferry.Variable(world, "state", first)
    for _ in world.steps(3):
        state.value["x"] += 1
    first["x"] = state.value["x"]
    world.checkpoint()
    for _ in world.steps(2):
        pass
    world.publish(str(first["x"]))
"""


@pytest.fixture(autouse=True)
def work_apart(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.chdir(tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: it is recorded before any commit")
def test_the_input_of_a_failed_resize_may_be_mended() -> None:
    def run(options: str) -> str:
        script = f'exec "{sys.executable}" solver.py part-$HASHFERRY_RANK'
        return command("run", "--dir", "state", *options.split(), "--", "sh", "-c", script).stderr

    Path("solver.py").write_text(READS_ITS_PART)
    for rank, text in enumerate(["1.5", "1.5", "1.5", "1,5"]):
        Path(f"part-{rank}").write_text(text)
    run("-n 2")
    run("-n 4 --resize --max-restarts 0")
    Path("part-3").write_text("2.25")
    assert "part-3 has changed" not in run("-n 4 --resize")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: any stale generator counts")
def test_a_result_may_be_copied_back_beside_an_idle_generator() -> None:
    Path("solver.py").write_text(COPIES_BACK)
    assert "no longer has" not in command("test-resume", "-n", 1, "--", sys.executable, "solver.py").stderr
