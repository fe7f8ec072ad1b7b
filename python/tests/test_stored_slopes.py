"""What 396046d6 published of a wrong gradient is not given out again."""

import shlex
import shutil
import subprocess
import sys

import hashferry
from support import ROOT


def test_a_published_gradient_is_made_again(tmp_path):
    state = shutil.copytree(ROOT / "tests/folders/396046d6/published-slopes", tmp_path / "state")
    for path in [state, *state.rglob("*")]:
        path.chmod(0o700)
    shutil.copy(ROOT / "python/tests/solvers/long_gradient.py", tmp_path)
    (tmp_path / "job").write_text(f"exec {shlex.quote(sys.executable)} long_gradient.py")

    def launch(folder):
        words = [hashferry.executable(), "run", "-n2", "--dir", folder, "--accept-changes", "--", "sh", "job"]
        return subprocess.run(words, cwd=tmp_path, capture_output=True, text=True, check=True)

    new, first, again = map(launch, ["new", "state", "state"])
    assert "1 finished evaluations are made again" in first.stderr
    assert first.stdout == again.stdout == new.stdout
