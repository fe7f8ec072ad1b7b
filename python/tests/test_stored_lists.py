"""The lists of earlier releases bind as they did, with no option."""

import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy
import pytest

import hashferry
from support import ROOT, claimed_port

STORED = ROOT / "tests/folders/396046d6"
UNLISTED = [os.path.realpath(sys.executable), sys.base_prefix, Path(numpy.__file__).parents[1]]


def launch(deck="13\n", python=sys.executable, command="./job", options=("--machines=2",), folder="."):
    words = [hashferry.executable(), "run", "-n2", "--dir=state", "--input=mesh", "--env=RATE"]
    words += [*(f"--output={path}" for path in UNLISTED), *options, "--", command, "deck", "-imore", "result"]
    variables = os.environ | {"PYTHON": python, "RATE": "11"}
    return subprocess.run(words, cwd=folder, env=variables, input=deck, capture_output=True, text=True, check=False)


def unpack(name, tmp_path, monkeypatch, release="396046d6"):
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    monkeypatch.chdir(shutil.copytree(STORED / "list-project", tmp_path / "project"))
    state = Path(shutil.copytree(STORED.parent / release / name, "state"))
    for path in [state, *state.rglob("*")]:
        path.chmod(0o700)
    for path in map(Path, ["early.py", "late.py"] * (name == "list-accepted")):
        path.write_text(path.read_text() + "# accepted\n")
    Path("result").write_text("the job's own")


@pytest.mark.parametrize("name", ["list-committed", "list-accepted"])
@pytest.mark.parametrize("release", ["396046d6", "29a4b4a2", "6feeafd2"])
def test_a_folder_resumes_and_refuses_a_change(name, release, tmp_path, monkeypatch):
    unpack(name, tmp_path, monkeypatch, release)
    ended = launch()
    assert (ended.returncode, ended.stdout) == (0, "30030\n"), ended.stderr
    assert "standard input has changed" in launch("17\n").stderr
    for edited in ["late.py", "deck"]:
        Path(edited).write_text("17")
        assert f"{edited} has changed" in launch().stderr


def test_a_file_that_it_had_not_listed_may_be_the_jobs_own(tmp_path, monkeypatch):
    unpack("list-committed", tmp_path, monkeypatch)
    Path("python").write_text(f'#!/bin/sh\necho >> more; exec {sys.executable} "$@"')
    Path("python").chmod(0o755)
    Path("more").write_text("a log")
    ended = launch(python="./python")
    assert ended.stdout == "30030\n", ended.stderr


@pytest.mark.parametrize("is_edited", [False, True])
def test_a_script_that_it_had_not_listed_must_be_older_than_its_commit(is_edited, tmp_path, monkeypatch):
    unpack("list-settings", tmp_path, monkeypatch)
    for rank in "01":
        Path(f"settings{rank}.py").write_text("FACTOR = 1\n")
    for path in Path("state").rglob("data-*"):
        os.utime(path, (time.time(), time.time()))
    if is_edited:
        # The kernel's clock for files must tick.
        time.sleep(0.02)
        Path("settings0.py").write_text("FACTOR = 5\n")
    for _ in range(2):
        ended = launch(command="./settings_job")
        assert (ended.returncode, ended.stdout) == ((2, "") if is_edited else (0, "1 1\n")), ended.stderr
    if is_edited:
        assert "settings0.py is newer than the commit" in ended.stderr
        assert launch(command="./settings_job", options=["--machines=2", "--accept-changes"]).stdout == "1 5\n"


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="a known issue: see tests/known_bugs")
def test_an_edit_to_such_a_script_before_its_last_commit_is_seen(tmp_path, monkeypatch):
    unpack("list-settings", tmp_path, monkeypatch)
    for rank in "01":
        Path(f"settings{rank}.py").write_text("FACTOR = 5\n")
    for path in Path("state").rglob("data-*"):
        os.utime(path, (time.time(), time.time()))
    ended = launch(command="./settings_job")
    if ended.stdout == "1 5\n":
        pytest.fail("the answer mixes two versions")
    assert ended.returncode == 2, ended.stderr


def test_a_file_within_a_word_may_be_the_jobs_own_though_a_change_is_accepted(tmp_path, monkeypatch):
    unpack("list-committed", tmp_path, monkeypatch)
    Path("more").write_text("a log")
    Path("solver.py").write_text(Path("solver.py").read_text() + "        open('more', 'a').write('.')\n")
    ended = launch(options=["--machines=2", "--accept-changes"])
    assert ended.stdout == "30030\n", ended.stderr


def test_such_a_log_may_differ_between_hosts(tmp_path, monkeypatch):
    unpack("list-committed", tmp_path, monkeypatch)
    monkeypatch.setenv("HASHFERRY_SECRET", "a secret of the tests")

    def run_host(machine):
        folder = shutil.copytree(".", f"../host-{machine}")
        Path(folder, "more").write_text(f"the log of host {machine}")
        return launch(options=[*place, f"--machine={machine}"], folder=folder)

    with claimed_port() as port, ThreadPoolExecutor(2) as pool:
        place = ["--hosts=127.0.7.[1-2]", f"--port={port}"]
        first, _ = pool.map(run_host, [0, 1])
    assert first.stdout == "30030\n", first.stderr


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="a known issue: see tests/known_bugs")
def test_a_copy_of_such_a_script_passes(tmp_path, monkeypatch):
    unpack("list-settings", tmp_path, monkeypatch)
    time.sleep(0.02)
    for rank in "01":
        Path(f"settings{rank}.py").write_text("FACTOR = 1\n")
    ended = launch(command="./settings_job")
    if "is newer than the commit" in ended.stderr:
        pytest.fail("it is refused")
    assert ended.stdout == "1 1\n", ended.stderr
