"""Bugs of solvers with steps that are still open. Each test fails only in its last assertion."""

import textwrap

import pytest

from support import run_ranks

START = """
import hashferry
import numpy as np

with hashferry.join("known issue") as world:
"""


def known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"a known issue: {reason}")


@pytest.fixture
def launch_twice(tmp_path, monkeypatch):
    def launch(body, first, second):
        (program := tmp_path / "solver.py").write_text(START + textwrap.indent(textwrap.dedent(body), "    "))
        options = f"--dir {tmp_path}/state --commit-interval 1h"
        run_ranks(f"{first} {options}", program).check_returncode()
        # The second launch lists its safe points, in a file for each rank.
        monkeypatch.setenv("HASHFERRY_REHEARSAL", f"0 {tmp_path}")
        return run_ranks(f"{second} {options}", program)

    return launch


@known_issue("a build that a resize runs again has no safe points")
def test_a_build_that_runs_again_can_be_saved(launch_twice, tmp_path):
    body = """
        world.build(lambda: world.steps(5, lambda _: None).value)
        world.checkpoint()
    """
    launch_twice(body, "-n 1", "-n 2 --resize").check_returncode()
    assert len((tmp_path / "0").read_text().splitlines()) >= 5


@known_issue("a handle that a step took from a list is still there when the job resumes")
def test_a_step_may_take_a_handle_from_a_list(launch_twice):
    body = """
        pending = [seed := hashferry.Variable.shared(world, "seed", 7)]
        world.once(lambda: pending.pop().value)
        del seed
        world.checkpoint()
    """
    assert launch_twice(body, "-n 1", "-n 1").returncode == 0
