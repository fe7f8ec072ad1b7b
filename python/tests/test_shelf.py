"""A solver's own shelf. The program checks every array that it reads."""

import os
import signal
import sys
from pathlib import Path

import numpy as np
import pytest

import hashferry
from support import Leashed, command, ranks, run_ranks

PROGRAM = Path(__file__).parent / "solvers/shelving.py"
WAYS = pytest.mark.parametrize("way", ["steps", "own"])


@WAYS
def test_twice_the_budget_keeps_its_bits_through_kills(way: str) -> None:
    solver = [PROGRAM, way, 200, 80_000]
    roomy = run_ranks("-n 2 --no-commit", *solver)
    assert roomy.returncode == 0, roomy.stderr
    with Leashed([hashferry.executable(), "run", "-n", 2, "--memory", "64MiB", "--", sys.executable, *solver]) as job:
        for restart, cue in [(1, "committed pass 0"), (2, "committed pass 2")]:
            job.run_until(lambda cue=cue: cue in job.log())
            os.kill(ranks(job.launcher.pid)[1], signal.SIGKILL)
            job.run_until(lambda restart=restart: f"restart {restart}: rank 1" in job.log())
        assert job.finish() == roomy.stdout


@WAYS
def test_it_resumes_from_safe_points_and_refuses_a_resize(way: str, tmp_path: Path) -> None:
    solver = [PROGRAM, way, 4, 3000]
    rehearsed = command("test-resume", "-n", 2, "--every", 3, "--", sys.executable, *solver)
    assert rehearsed.stdout.startswith("the result is the same"), rehearsed.stderr
    assert run_ranks(f"-n 2 --dir {tmp_path}/state", *solver).returncode == 0
    refused = run_ranks(f"-n 3 --resize --dir {tmp_path}/state", *solver)
    cause = "it is a shelf" if way == "steps" else "a resize would lose all of it"
    assert (refused.returncode, cause in refused.stderr) == (2, True), refused.stderr


LEAVES_ITS_SHELF = """
import os
import hashferry
import numpy as np

with hashferry.join("history") as world:
    history, step = hashferry.Shelf(world, None, np.float64), 0
    for old_rank in world.inherited_ranks:
        step = world.restore("step", 0, old_rank=old_rank)
    if world.rank == 1 and not world.inherited_size:
        history.append(np.ones(3))
    if "ENDS" not in os.environ:
        world.commit({"step": step + 1, "history": history})
"""


def test_a_solver_that_goes_on_without_its_shelf_must_accept_the_loss(tmp_path: Path) -> None:
    (program := tmp_path / "solver.py").write_text(LEAVES_ITS_SHELF)
    assert run_ranks(f"-n 2 --dir {tmp_path}/state", program).returncode == 0
    resize = f"-n 3 --resize --dir {tmp_path}/state"
    with pytest.MonkeyPatch.context() as changed:
        changed.setenv("ENDS", "1")
        ending = run_ranks(resize, program)
    for refused in (ending, run_ranks(resize, program)):
        assert (refused.returncode, 'history" holds arrays' in refused.stderr) == (2, True), refused.stderr
    accepted = run_ranks(f"{resize} --accept-loss", program)
    assert (accepted.returncode, "drops the arrays of the shelf" in accepted.stderr) == (0, True), accepted.stderr


def test_misuse_is_refused_and_leaves_the_shelf_as_it_was() -> None:
    def solver(world: hashferry.World) -> None:
        with pytest.raises(TypeError, match="cannot hold object"):
            hashferry.Shelf(world, dtype=object)
        shelf = hashferry.Shelf(world, dtype=np.uint32)
        shelf.append(np.arange(3, dtype=np.uint32))
        shelf.append(np.arange(0, dtype=np.uint32))
        with pytest.raises(TypeError, match="holds uint32, not float64"):
            shelf.append(np.ones(3))
        with pytest.raises(ValueError, match="one axis"):
            shelf.append(np.ones((3, 2), np.uint32))
        with pytest.raises(IndexError, match="no array -3, since it has only 2"):
            shelf[-3]
        with pytest.raises(hashferry.UsageError, match="cannot keep 3 arrays"):
            shelf.truncate(3)
        with pytest.raises(hashferry.UsageError, match="has another name too"):
            world.safe_point({"one": shelf, "two": shelf})
        assert [list(array) for array in reversed(shelf)] == [[], [0, 1, 2]]
        shelf.truncate(1)
        assert (len(shelf), list(shelf[-1])) == (1, [0, 1, 2])

    hashferry.run_in_threads(1, solver)
