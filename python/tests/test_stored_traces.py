"""What the tracer of 0.3.0 has stored binds as it did, with no option."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy
import pytest

import hashferry
from support import ROOT

STORED = ROOT / "tests/folders/0.3.0"
UNLISTED = [os.path.realpath(sys.executable), sys.base_prefix, sys.prefix, Path(numpy.__file__).parents[1]]
PRODUCT = 2 * 3 * 5 * 7 * 11 * 13 * 17 * 19 * 23

CHANGES = [
    ("echo 1 > deck", "deck has changed"),
    ("echo 1 > both", "both has changed"),
    ("echo 1 > late.py", "late.py has changed"),
    ("echo 1 > template", "template has changed"),
    ("echo 1 > sized", "sized, which the job has looked for, has changed its size"),
    ("echo 1 > missing", "missing, which the job has looked for, has appeared"),
    ("echo 1 > tables/c", "has gained tables/c"),
    ("echo 1 > parts/b.dat", "has gained parts/b.dat"),
    ("ln -sf deck link", "now leads to deck"),
    ("echo 1 > held", "held has changed since the job wrote it"),
    ("echo 1 > unread; mkdir finish", "unread has changed since the job wrote it"),
]


def launch(name: str, project: Path, change: str = ":") -> subprocess.CompletedProcess[str]:
    shutil.copytree(STORED / "traced-project", project)
    state = Path(shutil.copytree(STORED / name, project / "state"))
    for path in [state, *state.rglob("*")]:
        path.chmod(0o700)
    accepted = "for file in deck late.py sized tables/b; do echo >> $file; done" if "accepted" in name else ":"
    own = "ln -s linked link; printf 23 > held; printf 29 > unread"
    subprocess.run(f"{own}; {accepted}; {change}", shell=True, cwd=project, check=True)
    words = [hashferry.executable(), "run", "-n2", "--dir=state", f"--machines={1 + ('machines' in name)}"]
    words += [*(f"--output={path}" for path in UNLISTED), "--", "./job"]
    variables = {name: value for name, value in os.environ.items() if name != "PYTHONHASHSEED"}
    variables["PYTHON"] = sys.executable
    return subprocess.run(words, cwd=project, env=variables, input="", capture_output=True, text=True, check=False)


@pytest.mark.parametrize("kind", ["committed", "accepted", "machines-committed", "machines-accepted"])
def test_a_folder_resumes_unchanged(kind: str, tmp_path: Path) -> None:
    ended = launch(f"traced-{kind}", tmp_path / "project", "mkdir finish; touch parts/plot.png")
    assert (ended.returncode, ended.stdout) == (0, f"{PRODUCT} 29\n"), ended.stderr


@pytest.mark.parametrize(("change", "text"), CHANGES)
@pytest.mark.parametrize("kind", ["committed", "machines-accepted"])
def test_it_refuses_each_kind_of_change(kind: str, change: str, text: str, tmp_path: Path) -> None:
    ended = launch(f"traced-{kind}", tmp_path / "project", change)
    assert (ended.returncode, ended.stdout) == (2, "") and text in ended.stderr, ended.stderr
