"""Every example that is a solver passes `hashferry test-resume`."""

import sys
from pathlib import Path

import pytest

from support import ROOT, command

SOLVERS = sorted(path for path in ROOT.glob("examples/python/*.py") if "hashferry.join(" in path.read_text())
# The safe points between two restarts, and the arguments.
RUNS: dict[str, tuple[int, list[object]]] = {
    "diffusion": (67, []),
    "own_pairs": (13, [3, 2, 0.3, 0.6, 1e-3, 2]),
    "propagation": (2, [ROOT / "examples/jobs/three-qubits.json"]),
    "sparse_layers": (17, [3000, 30, 60, 1]),
}


@pytest.mark.parametrize("solver", SOLVERS, ids=lambda path: path.stem)
def test_it_gives_the_same_result_through_restarts(solver: Path) -> None:
    every, arguments = RUNS[solver.stem]
    tested = command("test-resume", "-n", 2, "--every", every, "--", sys.executable, solver, *arguments)
    assert tested.stdout.startswith("the result is the same") and " 0 restarts" not in tested.stdout, tested.stderr
