"""A variable's first value may hold a random generator that nothing draws from."""

import sys
from pathlib import Path

import pytest

from support import command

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: any stale generator counts")
def test_a_result_may_be_copied_back_beside_it(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    (program := tmp_path / "solver.py").write_text(COPIES_BACK)
    assert "no longer has" not in command("test-resume", "-n", 1, "--", sys.executable, program).stderr
