"""Folders that an earlier release made with Python solvers open under their ports."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from support import ROOT, command

STORED = ROOT / "tests/folders/30f970d"
FOLDERS = {entry["folder"]: entry for entry in json.loads((STORED / "python-folders.json").read_text())}
WITH_STEPS = json.loads((ROOT / "tests/folders/396046d6/solver-folders.json").read_text())
OF_6FEEAFD2 = json.loads((ROOT / "tests/folders/6feeafd2/solver-folders.json").read_text())


def copy_privately(stored: Path, state: Path) -> None:
    shutil.copytree(stored, state)
    for path in [state, *state.rglob("*")]:
        path.chmod(0o700)


def launch(
    name: str, scratch: Path, options: str = "", edit=("", ""), trust: str = "1"
) -> subprocess.CompletedProcess[str]:
    program, *arguments = FOLDERS[name]["solver"].split()
    text = (ROOT / ("python/tests/solvers" if program == "ported.py" else "examples/python") / program).read_text()
    assert edit[0] in text
    (scratch / program).write_text(text.replace("100_000, 200", "500, 20").replace(*edit))
    if not (state := scratch / "state").exists():
        copy_privately(STORED / name, state)
    words = f"{options or FOLDERS[name]['options']} --dir state --accept-changes -- python".split()
    with pytest.MonkeyPatch.context() as changed:
        changed.setenv("HASHFERRY_TRUST_PORT", trust)
        return command("run", *words, program, *arguments)


@pytest.fixture(autouse=True)
def work_in_scratch(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    # The command is part of a job's identity.
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)


@pytest.mark.parametrize("name", FOLDERS)
def test_a_folder_resumes(name: str, tmp_path: Path) -> None:
    refused = launch(name, tmp_path, trust="")
    assert (refused.returncode, "HASHFERRY_TRUST_PORT=1" in refused.stderr) == (2, True), refused.stderr
    ended = launch(name, tmp_path)
    assert (ended.stdout, "resumed from" in ended.stderr) == (FOLDERS[name]["answer"], True), ended.stderr


@pytest.mark.parametrize("name", [name for name in FOLDERS if "tape" not in name])
def test_a_folder_is_resized(name: str, tmp_path: Path) -> None:
    edit = ("", "")
    if name == "python-declared-alone":
        refused = launch(name, tmp_path, "-n 3 --resize")
        assert (refused.returncode, "`owned`" in refused.stderr) == (2, True), refused.stderr
        edit = ("hash=hashferry.LinearHash(2))", "hash=hashferry.LinearHash(2), owned=True)")
    ended = launch(name, tmp_path, "-n 2 --resize" if FOLDERS[name]["options"] == "-n 3" else "-n 3 --resize", edit)
    assert (ended.stdout, "kept the solver's place" in ended.stderr) == (FOLDERS[name]["answer"], True), ended.stderr


@pytest.mark.parametrize("name", ["python-array-growing", "python-arrays-in-dicts"])
def test_a_build_that_read_a_variable_is_resized_after_the_upgrade(name: str, tmp_path: Path) -> None:
    for options in [FOLDERS[name]["options"], "-n 3 --resize"]:
        ended = launch(name, tmp_path, options)
        assert ended.stdout == FOLDERS[name]["answer"], ended.stderr


@pytest.mark.parametrize(
    "edit",
    [
        ("world.steps(None, sweep)", "print(world.steps(None, sweep).value is None)"),
        ("world.steps(None, sweep)", "print(world.new_once(lambda: 1).value is None); world.steps(None, sweep)"),
    ],
)
def test_a_port_cannot_use_a_result_that_the_release_did_not_save(edit: tuple[str, str], tmp_path: Path) -> None:
    name = "python-declared-finished"
    refused = launch(name, tmp_path, edit=edit)
    assert (refused.returncode, "did not save its result" in refused.stderr) == (2, True), refused.stderr
    assert launch(name, tmp_path).stdout == FOLDERS[name]["answer"]


@pytest.mark.parametrize(
    ("name", "options"),
    [(name, "-n 2") for name in WITH_STEPS if "python" in name]
    + [(name, "-n 3 --resize") for name in WITH_STEPS if "python" in name and not name.endswith(("sweeps", "backlog"))],
)
def test_a_folder_of_396046d6_opens_even_if_that_could_not_open_it(name: str, options: str, tmp_path: Path) -> None:
    copy_privately(ROOT / "tests/folders/396046d6" / name, tmp_path / "state")
    shutil.copy(ROOT / "python/tests/solvers/stored.py", tmp_path)
    ended = command("run", *f"{options} --dir state --accept-changes -- {WITH_STEPS[name]['program']}".split())
    assert ended.stdout.strip() == WITH_STEPS[name]["answer"], ended.stderr
    assert "carrying on" in ended.stderr


def open_of_6feeafd2(name: str, options: str) -> subprocess.CompletedProcess[str]:
    words = OF_6FEEAFD2[name]["program"].split()
    if not Path("state").exists():
        copy_privately(ROOT / "tests/folders/6feeafd2" / name, Path("state"))
        shutil.copy(ROOT / "python/tests/solvers" / words[1], ".")
    return command("run", *options.split(), "--dir=state", "--accept-changes", "--json", "--", *words)


@pytest.mark.parametrize("name", [name for name in OF_6FEEAFD2 if "python" in name])
def test_a_folder_of_6feeafd2_goes_on_and_has_published_every_line_once(name: str) -> None:
    stored = OF_6FEEAFD2[name]
    ended = open_of_6feeafd2(name, stored["options"])
    assert ended.returncode == 0, ended.stderr
    report = json.loads(ended.stdout)
    assert report["resumed_from_round"] == stored["round"]
    if name.endswith("pairs"):
        assert json.loads(report["result"]) == pytest.approx(json.loads(stored["answer"]), abs=1e-12, rel=0)
    else:
        assert report["result"] == stored["answer"]


@pytest.mark.parametrize("place", ["stepping", "finished", "lone-sent", "lone-arrived", "lone-neighbours"])
def test_its_table_moves_unless_a_lone_rank_holds_keys_that_were_not_sent_to_it(place: str) -> None:
    name = f"solver-python-{place}"
    ended = open_of_6feeafd2(name, "-n 3 --resize")
    if place == "lone-neighbours":
        assert (ended.returncode, "sites" in ended.stderr) == (2, True), ended.stderr
        ended = open_of_6feeafd2(name, "-n 1")
    assert ended.returncode == 0, ended.stderr
    assert json.loads(ended.stdout)["result"] == OF_6FEEAFD2[name]["answer"]
