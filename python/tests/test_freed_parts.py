"""Parts that are freed within a step, which a resumed run skips."""

import sys
from pathlib import Path

import pytest

from support import command, run_ranks

SOLVER = Path(__file__).parent / "solvers/freed_parts.py"
COLLECTED = [("collected", 4), ("collected-beside-garbage", 64), ("collected-and-declared-again", 64)]
STILL_HELD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: the resumed run holds it")


@pytest.fixture(autouse=True)
def keep_failed_trials_apart(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TMPDIR", str(tmp_path))


@STILL_HELD
@pytest.mark.parametrize("case", [*(case for case, _ in COLLECTED), "dropped"])
def test_a_part_that_a_skipped_step_freed_does_not_bar_a_resume(case: str) -> None:
    tested = command("test-resume", "-n", 2, "--", sys.executable, SOLVER, case)
    assert tested.stdout.startswith("the result is the same"), tested.stderr


def test_a_part_that_a_step_declares_is_freed_after_a_resume_too() -> None:
    tested = command("test-resume", "-n", 1, "--", sys.executable, SOLVER, "declared-in-each-step")
    assert tested.stdout.startswith("the result is the same"), tested.stderr


@STILL_HELD
@pytest.mark.parametrize(("case", "answer"), COLLECTED)
def test_a_part_that_was_collected_does_not_bar_a_resize(case: str, answer: int, tmp_path: Path) -> None:
    for options in ["-n 2", "-n 3 --resize"]:
        ended = run_ranks(f"{options} --dir {tmp_path}/state", SOLVER, case)
        assert (ended.returncode, ended.stdout) == (0, f"{answer}\n"), ended.stderr


def test_a_solver_that_could_tell_that_it_still_has_the_handle_is_refused() -> None:
    tested = command("test-resume", "-n", 2, "--", sys.executable, SOLVER, "dropped-and-looked-for")
    assert '"warm-up" was freed before the commit, but this run still holds it' in tested.stderr
