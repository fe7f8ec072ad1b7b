"""What 396046d6 published of a wrong gradient is not given out again."""

import shutil
import subprocess
import sys

import hashferry
from support import ROOT


def test_a_published_gradient_is_made_again(tmp_path):
    state = shutil.copytree(ROOT / "tests/folders/396046d6/published-slopes", tmp_path / "state")
    for path in [state, *state.rglob("*")]:
        path.chmod(0o700)
    solver = [sys.executable, ROOT / "python/tests/solvers/long_gradient.py"]
    new, first, again = (
        subprocess.run(
            [hashferry.executable(), "run", "-n2", "--dir", folder, "--accept-changes", "--", *solver],
            capture_output=True,
            text=True,
            check=True,
        )
        for folder in (tmp_path / "new", state, state)
    )
    assert "1 finished evaluations are made again" in first.stderr
    assert first.stdout == again.stdout == new.stdout
