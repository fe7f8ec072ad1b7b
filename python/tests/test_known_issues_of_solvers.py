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
def launch_twice(tmp_path):
    def launch(body, first, second):
        (program := tmp_path / "solver.py").write_text(START + textwrap.indent(textwrap.dedent(body), "    "))
        options = f"--dir {tmp_path}/state --commit-interval 1h"
        run_ranks(f"{first} {options}", program).check_returncode()
        return run_ranks(f"{second} {options}", program)

    return launch


@known_issue("a handle that a step took from a list is still there when the job resumes")
def test_a_step_may_take_a_handle_from_a_list(launch_twice):
    body = """
        pending = [seed := hashferry.Variable.shared(world, "seed", 7)]
        world.once(lambda: pending.pop().value)
        del seed
        world.checkpoint()
    """
    assert launch_twice(body, "-n 1", "-n 1").returncode == 0


@known_issue("a build's input is compared by its pickle, which also says which equal strings are one object")
def test_a_build_runs_again_on_a_variable_that_has_kept_its_value(launch_twice):
    body = """
        names = hashferry.Variable.shared(world, "names", ["up"] * 2)
        world.build(lambda: len(names.value))
        world.once(lambda: setattr(names, "value", "up up".split()))
        world.checkpoint()
    """
    assert launch_twice(body, "-n 1", "-n 2 --resize").returncode == 0


@known_issue("a cut holds a variable's pickle and its encoding at once")
def test_a_cut_takes_at_most_one_copy_of_a_variable(launch_twice):
    body = """
        import tracemalloc
        grid = hashferry.Variable.own(world, "grid", np.ones(1 << 20))
        tracemalloc.start()
        world.checkpoint()
        if not world.is_resumed:
            world.publish(str(tracemalloc.get_traced_memory()[1] / (8 << 20)))
        world.checkpoint()
    """
    assert float(launch_twice(body, "-n 1", "-n 1").stdout) < 1.5


@known_issue("a resized job skips a finished step whole, and so does not come to the build within it")
def test_a_build_within_a_finished_step_runs_again(launch_twice):
    body = """
        def link():
            route, _ = world.open_round(np.zeros(1, np.uint32), np.zeros(1))
            return world.retain(route, np.arange(route.sent), np.arange(route.arrived))

        def prepare():
            world.build(link)

        world.once(prepare)
        world.checkpoint()
    """
    resized = launch_twice(body, "-n 1", "-n 2 --resize")
    if resized.returncode and "outside a `build`" not in resized.stderr:
        resized.check_returncode()
    assert resized.returncode == 0
