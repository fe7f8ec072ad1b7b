"""A test that is skipped is listed, and in CI it fails."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

SKIPS = {
    "a module": "pytest.importorskip('no_such_module')\ndef test_it(): pass",
    "a mark": "@pytest.mark.skip(reason='no moon')\ndef test_it(): pass",
    "a call": "def test_it(): pytest.skip('no moon')",
    "an expected failure": "@pytest.mark.xfail\ndef test_it(): assert False",
    "a known issue that may pass": "@pytest.mark.xfail(reason='a known issue: no moon')\ndef test_it(): assert False",
    "a race with any error": "@pytest.mark.xfail(reason='a known race: no moon')\ndef test_it(): import moon",
}


@pytest.mark.parametrize("kind", SKIPS)
def test_a_skip_is_listed_and_in_ci_it_fails(kind: str, tmp_path: Path) -> None:
    shutil.copy(Path(__file__).with_name("conftest.py"), tmp_path)
    (tmp_path / "test_skipping.py").write_text(f"import pytest\n{SKIPS[kind]}\n")
    (tmp_path / "test_passing.py").write_text("def test_it(): pass\n")

    def passes(ci: str) -> bool:
        variables = {**os.environ, "CI": ci, "HASHFERRY_LEFT_OUT": "left-out", "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"}
        ended = subprocess.run([sys.executable, "-m", "pytest"], cwd=tmp_path, env=variables, capture_output=True)
        return ended.returncode == 0

    assert passes("") and not passes("true")
    [listed] = (tmp_path / "left-out").read_text().splitlines()
    assert listed.startswith("SKIPPED in test_skipping.py")


def passes_ci(folder: Path, mark: str, holds: bool) -> bool:
    shutil.copy(Path(__file__).with_name("conftest.py"), folder)
    test = f"import pytest\n@pytest.mark.xfail({mark})\ndef test_it(): assert {holds}\n"
    (folder / "test_known.py").write_text(test)
    variables = {**os.environ, "CI": "true", "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"}
    ended = subprocess.run([sys.executable, "-m", "pytest"], cwd=folder, env=variables, capture_output=True)
    assert ended.returncode in (0, 1)
    return ended.returncode == 0


@pytest.mark.parametrize("holds", [False, True])
def test_a_known_issue_passes_ci_only_while_it_fails(holds: bool, tmp_path: Path) -> None:
    assert passes_ci(tmp_path, "strict=True, reason='a known issue: no moon'", holds) != holds


@pytest.mark.parametrize("holds", [False, True])
def test_a_known_race_passes_ci_either_way(holds: bool, tmp_path: Path) -> None:
    assert passes_ci(tmp_path, "raises=AssertionError, reason='a known race: no moon'", holds)
