"""The examples that plot."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from support import ROOT


def printed_numbers(example: str, picture: Path) -> list[float]:
    words = [sys.executable, ROOT / "examples/python" / example, picture]
    printed = subprocess.run(words, capture_output=True, text=True, check=True).stdout
    assert picture.read_bytes().startswith(b"\x89PNG")
    return [float(number) for number in re.findall(r"(-?\d\.\d+)(?:,| at the end|$)", printed, re.MULTILINE)]


def test_the_molecule_comes_within_chemical_accuracy(tmp_path: Path) -> None:
    pytest.importorskip("openfermion")
    start, optimised, exact = printed_numbers("molecule.py", tmp_path / "energy.png")
    assert abs(optimised - exact) < 1.6e-3 < start - exact


def test_the_magnetisation_decays_at_every_cut_off(tmp_path: Path) -> None:
    assert printed_numbers("magnetisation.py", tmp_path / "lattice.png") == pytest.approx([0.15] * 3, abs=0.05)
