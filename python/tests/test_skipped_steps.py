"""A resumed program skips finished steps, and with them whatever else those did to the program."""

import sys
from pathlib import Path

import pytest

from support import command

PROGRAM = """
import hashferry
from hashferry import Variable

def solve():
    for _ in world.steps(5):
        total.value += 4
        if total.value >= 8:
            return "converged"
    return "gave up"

def search():
    for step in world.steps(5):
        if step == 1:
            break
    else:
        return "not found"
    return "found"

def add(pairs):
    for _, batch in pairs:
        total.value += batch
    return total.value

def solve_into_a_variable():
    status.value = solve()
    return status

def search_into_a_variable():
    for step in world.steps(5):
        if step == 1:
            break
    else:
        status.value = "not found"
    return status

def add_the_rest():
    for _, batch in zip(world.steps(3), batches[len(status.value):]):
        total.value += batch
        status.value += "."
    return total.value

with hashferry.join("skipped") as world:
    total, batches = Variable(world, "total", 0), [1, 10, 100]
    status = Variable(world, "status", "")
    result = {}
    world.checkpoint()
    world.publish(str(status.value if result is status else result))
"""
UNDECLARED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: this is undeclared state")


@pytest.mark.parametrize(
    "expression",
    [
        "world.once(solve)",
        "add((step, batches[step]) for step in world.steps(3))",
        "solve_into_a_variable()",
        "search_into_a_variable()",
        "add_the_rest()",
        pytest.param("solve()", marks=UNDECLARED),
        pytest.param("search()", marks=UNDECLARED),
        pytest.param("add(zip(world.steps(3), batches))", marks=UNDECLARED),
    ],
)
def test_a_resume_gives_the_same_result(expression: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    (program := tmp_path / "solver.py").write_text(PROGRAM.format(expression))
    tested = command("test-resume", "-n", 1, "--", sys.executable, program)
    assert tested.stdout.startswith("the result is the same"), tested.stderr
