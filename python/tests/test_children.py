"""Ranks that start processes of their own."""

from pathlib import Path

import pytest

from support import run_ranks


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_pool_can_be_ended_before_and_after_joining(method: str) -> None:
    ran = run_ranks("-n 2 --max-restarts 0", Path(__file__).parent / "solvers/pooling.py", method)
    assert ran.returncode == 0, ran.stderr
