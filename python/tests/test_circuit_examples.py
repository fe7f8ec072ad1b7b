"""The examples of circuits."""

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


def test_adapt_comes_within_chemical_accuracy() -> None:
    pytest.importorskip("pyscf")
    words = [sys.executable, ROOT / "examples/python/adapt.py", "4"]
    printed = subprocess.run(words, capture_output=True, text=True, check=True).stdout
    start, adapted, exact = map(float, re.findall(r"-\d\.\d+", printed.splitlines()[-1]))
    assert 0 < adapted - exact < 1.6e-3 < start - exact


def test_the_magnetisation_decays_at_every_cut_off(tmp_path: Path) -> None:
    assert printed_numbers("magnetisation.py", tmp_path / "lattice.png") == pytest.approx([0.15] * 3, abs=0.05)


def test_noise_flattens_the_profile(tmp_path: Path) -> None:
    clean, noisy, noisier = map(abs, printed_numbers("noisy_profile.py", tmp_path / "profile.png"))
    assert 1 > clean > noisy > noisier > clean / 4


def test_the_manual_reads_an_operator_of_which_some_ranks_have_nothing(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    pytest.importorskip("qiskit")
    import hashferry.qiskit

    section = (ROOT / "docs/circuits.md").read_text(encoding="utf-8").partition("## The operator")[2]
    fields = {"kind": "pauli", "qubits": 2, "observable": [{"pauli": "X1", "coefficient": -2}], "gates": []}
    fields["gradient"] = False
    monkeypatch.chdir(tmp_path)
    exec(section.split("```")[1].removeprefix("python"), {"hashferry": hashferry, "fields": fields})
    printed = capsys.readouterr().out
    assert (printed.count("2.0 SparsePauliOp(['XI']"), printed.count("0.0 SparsePauliOp(['II']")) == (1, 7)
