"""The manual's solvers. Each begins with its file's name, and ends with what it prints."""

import re
from pathlib import Path

import pytest

from support import ROOT, run_ranks

SOLVER = re.compile(r"```python\n(# (\w+\.py)\n[^`]* prints (.*))\n```")


@pytest.mark.parametrize("page", ["tutorial", "state", "rounds", "tape", "pairing", "shelf", "propagator"])
def test_a_pages_solvers_print_what_it_says(page: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    text = (ROOT / f"docs/{page}.md").read_text(encoding="utf-8")
    solvers = SOLVER.findall(text)
    assert len(solvers) == text.count("```python") > 0
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    for source, name, printed in solvers:
        Path(name).write_text(source, encoding="utf-8")
        job = run_ranks("-n 4", Path(name))
        assert (job.returncode, job.stdout.strip()) == (0, printed), job.stderr
