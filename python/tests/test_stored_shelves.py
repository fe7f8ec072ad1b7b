"""Folders of earlier releases that have shelves or a local save."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from support import ROOT, command

STORED = ROOT / "tests/folders/396046d6"
FOLDERS = json.loads((STORED / "shelved-folders.json").read_text())


@pytest.fixture(autouse=True)
def work_in_scratch(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)


@pytest.mark.parametrize("name", ["shelved-building", "shelved-between"])
def test_a_folder_with_shelves_resumes(name):
    shutil.copytree(STORED / name, "state")
    subprocess.run(["chmod", "-R", "go-w", "state"], check=True)
    ended, stored = command("solve", str(STORED / "shelved.json"), "-n2", "--dir=state", "--json"), FOLDERS[name]
    result = json.loads(ended.stdout)
    assert result["resumed_from_round"] == stored["round"]
    assert result["seconds"]["evaluations"][: len(stored["seconds"])] == stored["seconds"]
    for got, right in zip(result["evaluations"], stored["evaluations"], strict=True):
        assert [got["value"], *got["gradient"]] == pytest.approx([right["value"], *right["gradient"]], abs=1e-12, rel=0)


@pytest.mark.parametrize(("step", "lost"), [("saved", "nothing"), ("committed", "machine-0")])
@pytest.mark.parametrize("listed", ["396046d6/shelved-folders.json", "6feeafd2/saved-folders.json"])
def test_a_local_save_resumes_and_so_does_the_commit_beside_it(step, lost, listed):
    listed = STORED.parent / listed
    Path("state").mkdir(0o700)
    unpack = ["tar", "xf", listed.with_name("locally-saved.tar.xz"), "--no-same-owner", f"--exclude={lost}"]
    subprocess.run(unpack, cwd="state", check=True)
    shutil.copy(STORED.with_name("rewriting_of_396046d6.py"), "solver.py")
    Path("enough").touch()
    # The interpreter and NumPy differ from one machine to the next.
    options = ["-n1", "--machines=2", "--spares=1", "--dir=state", "--accept-changes"]
    if lost != "nothing":
        refused = command("run", *options, "--", "python", "solver.py")
        assert (refused.returncode, refused.stdout) == (1, "") and "give --take-over" in refused.stderr
        options.append(next(word for word in refused.stderr.split() if word.startswith("--take-over=")))
    ended = command("run", *options, "--", "python", "solver.py")
    assert ended.stdout == f"{json.loads(listed.read_text())['locally-saved'][step]}\n", ended.stderr
