"""The README's snippets, run as they are written. Each ends with what it prints."""

import re
from pathlib import Path

import pytest

from support import ROOT, run_ranks


def snippets() -> list[tuple[str, str]]:
    return re.findall(r"```python\n([^`]*  # (.*))\n```", (ROOT / "README.md").read_text(encoding="utf-8"))


def test_the_quench_prints_what_it_says(capsys: pytest.CaptureFixture[str]) -> None:
    pytest.importorskip("qiskit")
    (source, printed), _ = snippets()
    exec(source, {})
    (value, error), (told_value, told_error) = (text.split(" ± ") for text in (capsys.readouterr().out, printed))
    # The estimate rests on a sample, and may round up.
    assert value == told_value and float(told_error) <= float(error) <= 2 * float(told_error)


def test_so_does_the_solver(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    _, (source, printed) = snippets()
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    Path("squares.py").write_text(source, encoding="utf-8")
    job = run_ranks("-n 4", Path("squares.py"))
    assert job.returncode == 0, job.stderr
    assert sorted(job.stdout.splitlines()) == [f"[rank {rank}] {printed}" for rank in range(4)]
