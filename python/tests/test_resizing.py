"""The memory of a resize."""

import json
from pathlib import Path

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
