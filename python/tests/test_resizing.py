"""The memory of a resize, and the builds that it need not repeat."""

import json
from pathlib import Path

import pytest

from support import run_ranks

SOLVER = Path(__file__).parent / "solvers/wide_rows.py"


def test_wide_rows_move_with_their_keys_in_the_memory_of_a_new_job(tmp_path: Path) -> None:
    peak = json.loads(run_ranks("-n 4 --no-commit --json", SOLVER).stdout)["peak_rss_bytes"]["max"]
    assert run_ranks(f"-n 2 --dir {tmp_path}/state", SOLVER).returncode == 0
    resized = run_ranks(f"-n 4 --dir {tmp_path}/state --resize --memory {peak * 3 // 2}", SOLVER)
    assert resized.stdout == "0 of 1024 rows are wrong\n", resized.stderr


def test_a_resize_that_is_refused_twice_can_still_be_given_up(tmp_path: Path) -> None:
    solver, folder = SOLVER.with_name("committing.py"), f"--dir {tmp_path}/state"
    assert run_ranks(f"-n 2 {folder}", solver).returncode == 0
    for said in ("count saved", "resumed"):
        refused = run_ranks(f"-n 1 {folder} --resize --memory 1GiB", solver)
        assert refused.returncode == 3 and said in refused.stderr, refused.stderr
        assert "committed round" not in refused.stderr, refused.stderr
    assert run_ranks(f"-n 2 {folder}", solver).returncode == 0


TWO_PHASES = """
import sys
import hashferry
import numpy as np

with hashferry.join("two phases") as world:
    table, total = hashferry.Keys(world, "keys"), hashferry.Variable.shared(world, "total", 0)
    world.once(lambda: table.insert_own(np.arange(64)))

    def link():
        route, arrived = table.send(table.keys())
        layer = world.retain(route, np.arange(len(table)), arrived)
        return layer if sys.argv[1] == "with a result" else None

    def end_phase():
        total.value = world.all_reduce(len(table))
        world.drop_layers_from(world.layers()[0])

    world.build(link)
    world.once(end_phase)
    del table
    world.checkpoint()
    found = world.once(lambda: total.value)
    if world.rank == 0:
        world.publish(str(found))
"""
HAS_RESULT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: a result may depend on P")


@pytest.mark.parametrize("way", ["with none", pytest.param("with a result", marks=HAS_RESULT)])
def test_a_build_whose_layers_are_gone_bars_no_resize(way: str, tmp_path: Path) -> None:
    (program := tmp_path / "solver.py").write_text(TWO_PHASES)
    run_ranks(f"-n 2 --dir {tmp_path}/state", program, way).check_returncode()
    resized = run_ranks(f"-n 3 --dir {tmp_path}/state --resize", program, way)
    if "TRUST_BUILDS" in resized.stderr:
        pytest.fail(resized.stderr)
    assert (resized.returncode, resized.stdout) == (0, "64\n"), resized.stderr
