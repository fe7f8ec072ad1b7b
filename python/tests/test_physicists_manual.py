"""The Python snippets of the physicist's pages, run in their order and as they are written."""

import math
import re
from pathlib import Path
from typing import Any

import pytest

from support import ROOT


def test_the_snippets_agree_on_their_quench(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    for module in ("qiskit", "qiskit_aer", "openfermion"):
        pytest.importorskip(module)
    monkeypatch.chdir(tmp_path)
    names: dict[str, Any] = {}
    for page in ("circuits.md", "qiskit.md"):
        for snippet in re.findall(r"(?s)```python\n(.*?)```", (ROOT / "docs" / page).read_text(encoding="utf-8")):
            exec(snippet, names)

    first = names["result"]
    others = [names["magnetisation"][-1], names["profile"].term_values[20], names["grown"].value, names["finest"].value]
    assert first.value_error < 1e-3
    assert [*others, float(names["data"].evs)] == pytest.approx([first.value] * 5, abs=first.value_error)
    assert names["magnetisation"][0] == pytest.approx(math.cos(0.3))
    assert names["profile"].term_values_error.max() < 1e-3
    assert abs(first.value) > abs(names["damped"][0]) > abs(names["damped"][2])
    assert names["spread"].weights_of_last.sum(axis=1) == pytest.approx([1] * 10, abs=1e-6)
    assert names["best"].is_converged and names["finest"].is_converged
    assert abs(first.value - names["finest"].value) < names["judged"].value_estimated_error < first.value_error / 10
    assert names["checked"].value == pytest.approx(names["best"].value, abs=1e-3)
    assert names["adapted"].value == pytest.approx(names["ground"].value, abs=1e-4)
    assert names["ground"].value == pytest.approx(2 - math.sqrt(8), abs=1e-4)
