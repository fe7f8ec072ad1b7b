"""The builds that a resize runs again are saved as they go."""

import subprocess
from pathlib import Path

import pytest

from support import run_ranks

SOLVER = """
import os, sys
import hashferry
import numpy as np

with hashferry.join("builds") as world:
    table = hashferry.Keys(world, "keys")
    values = table.column("values", 1)

    def lay(shift):
        route, slots = table.send((table.keys() * 3 + shift) % 50)
        world.retain(route, np.arange(len(table)), slots)
        if world.rank == 0:
            print("laid", shift)

    def build(first):
        laid = hashferry.Variable.own(world, "laid", first)

        def step(_):
            lay(laid.value)
            laid.value += 1

        world.steps(2, step)
        world.checkpoint()

    def spread(_):
        for layer in world.layers():
            world.replay(layer, values.values.copy(), values.values)

    world.once(lambda: table.insert_own(np.arange(50)))
    world.build(lambda: build(0))
    world.steps(1, spread)
    total = getattr(hashferry.Variable, sys.argv[1])(world, "total", 0)
    if world.rank == 0:
        world.publish("halfway")
    world.build(lambda: build(2))
    world.once(lambda: setattr(total, "value", int(values.values.sum())))
    world.checkpoint()
    if "STOP" not in os.environ:
        world.steps(1, spread)
        answer = world.once(lambda: world.all_reduce(int(values.values @ table.keys()) + total.value))
        if world.rank == 0:
            world.publish(str(answer))
"""


def launch(folder: Path, options: str, kind: str = "sum", **variables: str) -> subprocess.CompletedProcess[str]:
    if not (program := folder / "solver.py").exists():
        program.write_text(SOLVER)
    with pytest.MonkeyPatch.context() as changed:
        for name, value in variables.items():
            changed.setenv(name, value)
        return run_ranks(f"{options} --dir {folder}/state", program, kind)


def lines(ended: subprocess.CompletedProcess[str], of_ranks: bool) -> list[str]:
    assert ended.returncode == 0, ended.stderr
    return [line for line in ended.stdout.splitlines() if line.startswith("[rank") == of_ranks]


def resize_by_safe_points(folder: Path, options: str, kind: str) -> list[subprocess.CompletedProcess[str]]:
    """Each launch stops at its first safe point."""
    (notes := folder / "notes").mkdir()
    launches: list[subprocess.CompletedProcess[str]] = []
    while len(launches) < 20:
        launches.append(launch(folder, f"{options} --resize", kind, HASHFERRY_REHEARSAL=f"1 {notes}"))
        if not (stops := [path for path in notes.iterdir() if not path.name.isdigit()]):
            break
        stops[0].unlink()
    return launches


@pytest.mark.parametrize(("old", "new"), [("-n 2", "-n 3"), ("-n 5 --machines 3", "-n 3 --machines 3")])
def test_a_resize_goes_on_from_each_step_of_its_builds(old: str, new: str, tmp_path: Path) -> None:
    (straight := tmp_path / "straight").mkdir()
    launch(tmp_path, old, STOP="1").check_returncode()
    launches = resize_by_safe_points(tmp_path, new, "sum")
    laid = [its_lines for ended in launches if (its_lines := lines(ended, of_ranks=True))]
    assert laid == [[f"[rank 0] laid {shift}"] for shift in range(4)]
    assert lines(launches[-1], of_ranks=False) == lines(launch(straight, "-n 1"), of_ranks=False)


def test_a_resize_that_is_refused_after_its_builds_leaves_the_old_commit(tmp_path: Path) -> None:
    answer = lines(launch(tmp_path, "-n 2", "own"), of_ranks=False)
    *saved, refused = resize_by_safe_points(tmp_path, "-n 3", "own")
    assert (len(saved) > 4, refused.returncode, "each rank's own" in refused.stderr) == (True, 2, True), refused.stderr
    assert launch(tmp_path, "-n 2", "own").stdout.splitlines() == answer
