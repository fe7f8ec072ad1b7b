"""Importing the package must leave the program's other threads alone."""

import os
import sys
from pathlib import Path

import pytest

from support import command

PROGRAM = """
import threading
is_done, errors = False, []

def fill_tuples():
    while not is_done:
        try:
            tuple([number] for number in range(1000))
        except SystemError as error:
            errors.append(error)

import numpy
heap = [[number] for number in range(300_000)]
(thread := threading.Thread(target=fill_tuples)).start()
try:
    import hashferry
finally:
    is_done = True
    thread.join()
with hashferry.join("threads") as world:
    world.checkpoint()
print(len(errors))
"""
SCANS_THE_HEAP = pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="a known race: the search for modules refers to the unfinished tuple"
)


@pytest.mark.parametrize("is_installed", [True, pytest.param(False, marks=SCANS_THE_HEAP)])
def test_an_unfinished_tuple_is_left_alone(is_installed: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Without `site`, no `.pth` file is read, as for a package that is only on `PYTHONPATH`."""
    (program := tmp_path / "solver.py").write_text(PROGRAM)
    if not is_installed:
        monkeypatch.setenv("PYTHONPATH", os.pathsep.join(filter(None, sys.path)))
    python = [sys.executable] if is_installed else [sys.executable, "-S"]
    ended = command("run", "-n1", f"--dir={tmp_path}/state", "--", *python, program)
    ended.check_returncode()
    assert ended.stdout.split()[-1] == "0"
