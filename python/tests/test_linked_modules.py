"""A module's path may lead through a symbolic link."""

import sys
from pathlib import Path

import pytest

from support import command

SOLVER = """
import sys
sys.path.insert(0, sys.argv[1])
import model, hashferry
with hashferry.join("links") as world:
    world.commit({"used": [*world.restore("used", []), model.VALUE]})
"""
FOLDED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: `..` is folded as text")


@pytest.mark.parametrize("folder", ["real", pytest.param("link/..", marks=FOLDED)])
def test_an_edited_module_is_refused(folder: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("real/bin").mkdir(parents=True)
    Path("link").symlink_to("real/bin")
    Path("solver.py").write_text(SOLVER)
    statuses = []
    for value in [1, 22]:
        Path("real/model.py").write_text(f"VALUE = {value}")
        statuses.append(command("run", "-n", 1, "--dir=state", "--", sys.executable, "solver.py", folder).returncode)
    assert statuses == [0, 2]
