"""A module's path may lead through a symbolic link."""

import sys
import zipfile
from pathlib import Path

import pytest

from support import command

SOLVER = """
import os, sys
sys.path.insert(0, os.environ["FOLDER"])
{}
with hashferry.join("links") as world:
    world.commit({{"used": [*world.restore("used", []), model.VALUE]}})
"""


@pytest.fixture(autouse=True)
def linked_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("real/bin").mkdir(parents=True)
    Path("link").symlink_to("real/bin")


def launch(folder: str) -> int:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("FOLDER", folder)
        return command("run", "-n", 1, "--dir=state", "--", sys.executable, "-B", "solver.py").returncode


@pytest.mark.parametrize("imports", ["import model, hashferry", "import hashferry, model"])
@pytest.mark.parametrize("folder", ["real", "real/bin/..", "link/..", "link/..//bin/../", "link/../all.zip"])
def test_an_edited_module_is_refused(folder: str, imports: str) -> None:
    Path("solver.py").write_text(SOLVER.format(imports))
    statuses = []
    for value in [1, 1, 22]:
        Path("real/model.py").write_text(f"VALUE = {value}")
        with zipfile.ZipFile("real/all.zip", "w") as archive:
            archive.writestr(zipfile.ZipInfo("model.py"), f"VALUE = {value}")
        statuses.append(launch(folder))
    assert statuses == [0, 0, 2]


def test_a_module_keeps_its_name_however_its_folder_is_spelt() -> None:
    Path("solver.py").write_text(SOLVER.format("import model, hashferry"))
    Path("real/model.py").write_text("VALUE = 1")
    Path("other").mkdir()
    Path("other/model.py").write_text("VALUE = 2")
    assert [launch(folder) for folder in ["link/..", "real", "other"]] == [0, 0, 2]


def test_a_module_that_is_generated_once_blocks_nothing() -> None:
    generate = "if not os.path.exists('real/model.py'):\n    open('real/model.py', 'w').write('VALUE = 1')\n"
    Path("solver.py").write_text(SOLVER.format(generate + "import model, hashferry"))
    assert [launch("link/..") for _ in range(2)] == [0, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: it passes for a new module")
def test_a_module_that_is_loaded_by_such_a_path_is_refused_once_the_link_is_turned() -> None:
    load = "model = importlib.machinery.SourceFileLoader('model', 'link/../lib/model.py').load_module()"
    Path("solver.py").write_text(SOLVER.format(f"import importlib.machinery, hashferry\n{load}"))
    statuses = []
    for value, tree in enumerate(["one", "two"]):
        for part in ["bin", "lib"]:
            Path(tree, part).mkdir(parents=True)
        Path(tree, "lib/model.py").write_text(f"VALUE = {value}")
        Path("link").unlink()
        Path("link").symlink_to(f"{tree}/bin")
        statuses.append(launch("real"))
    assert statuses == [0, 2]
