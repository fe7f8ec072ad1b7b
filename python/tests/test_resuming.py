"""Whatever a program does with steps, a resumed or resized run is right, or it is refused."""

import json
import os
import random
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import hashferry
from solvers import cases
from support import command, run_ranks

CASES, DRAWN = Path(cases.__file__), Path(cases.__file__).with_name("drawn.py")


def stop(folder: Path, *names: str) -> None:
    with pytest.MonkeyPatch.context() as changed:
        changed.setenv("STOP", "1")
        stopped = run_ranks(f"-n 2 --dir {folder}", CASES, *names)
    assert "stopped as asked" in stopped.stderr, stopped.stderr


@pytest.mark.parametrize("options", [None, "-n 2", "-n 3 --resize", "-n 1 --resize"])
def test_sound_programs_are_right(options: str | None, tmp_path: Path) -> None:
    if options:
        stop(tmp_path / "state", *cases.RIGHT)
    ended = run_ranks(f"{options or '-n 2'} --dir {tmp_path}/state", CASES, *cases.RIGHT)
    assert ended.returncode == 0, ended.stderr
    assert json.loads(ended.stdout) == cases.RIGHT


def test_sound_programs_outlast_restarts() -> None:
    tested = command("test-resume", "-n", 2, "--every", 13, "--", sys.executable, CASES, *cases.RIGHT)
    assert tested.stdout.startswith("the result is the same"), tested.stderr


@pytest.mark.parametrize("name", cases.REFUSED)
def test_a_mistake_is_refused_in_the_first_run(name: str) -> None:
    with pytest.raises((hashferry.UsageError, ValueError), match=cases.REFUSED[name]):
        hashferry.run_in_threads(2, lambda world: getattr(cases, name)(cases.Job(world, name)))


@pytest.mark.parametrize("name", cases.RESIZE_REFUSED)
def test_a_resize_that_would_be_wrong_is_refused(name: str, tmp_path: Path) -> None:
    stop(tmp_path / "state", name)
    # Shares are added only where ranks merge.
    size = 1 if name.startswith("partial_sums") else 3
    refused = run_ranks(f"-n {size} --resize --dir {tmp_path}/state", CASES, name)
    assert (refused.returncode, cases.RESIZE_REFUSED[name] in refused.stderr) == (2, True), refused.stderr
    assert run_ranks(f"-n 2 --dir {tmp_path}/state", CASES, name).returncode == 0


@pytest.mark.parametrize("seed", range(int(os.environ.get("DRAWN_PROGRAMS", 6))))
def test_a_drawn_program_outlasts_kills_and_resizes(seed: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def launch():
        size = 2 if kind == "fixed" else dice.randint(1, 3)
        return run_ranks(
            f"-n {size} --resize --dir {tmp_path}/state --commit-every 1 --max-restarts 0", DRAWN, seed, kind
        )

    dice, kind = random.Random(seed), "resizable" if seed % 3 else "fixed"
    monkeypatch.chdir(tmp_path)
    straight = run_ranks("-n 2 --no-commit", DRAWN, seed, kind)
    assert straight.returncode == 0, straight.stderr
    answer, _, steps, _ = straight.stdout.split()
    for _ in range(3):
        monkeypatch.setenv("KILL", str(dice.randint(int(steps) // 5, int(steps) // 3) or 1))
        killed = launch()
        assert "SIGKILL" in killed.stderr, killed.stderr
    monkeypatch.delenv("KILL")
    ended = launch()
    assert ended.stdout.split()[:1] == [answer], ended.stderr
    assert "from round" in ended.stderr, ended.stderr


def test_a_drawn_program_is_refused_in_its_first_run_or_resumes_from_every_cut(tmp_path: Path) -> None:
    def check(seed: int) -> None:
        if seed % 2:
            for _ in range(2):
                refused = run_ranks(f"-n 2 --dir {tmp_path}/{seed}", program, seed)
                assert (refused.returncode, "differ" in refused.stderr) == (1, True), refused.stderr
        tested = command("test-resume", "-n", 2, "--", sys.executable, program, seed)
        assert tested.stdout.startswith("the result is the same") != seed % 2, (seed, tested.stderr)

    program = DRAWN.with_name("lifetimes.py")
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(check, range(2 * int(os.environ.get("DRAWN_PROGRAMS", 6)))))


DIFFERING = """
import sys
import hashferry

with hashferry.join("differing") as world:
    variable = hashferry.Variable.shared(world, "variable", 0)
    world.steps(2, lambda _: None)
    if sys.argv[1] == "result":
        world.once(lambda: world.rank)
    world.steps(2, lambda step: setattr(variable, "value", 0 if step else world.rank))
"""


@pytest.mark.parametrize("what", ["result", "variable"])
def test_no_difference_between_ranks_is_committed(what: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (program := tmp_path / "differing.py").write_text(DIFFERING)
    monkeypatch.setenv("HASHFERRY_REHEARSAL", f"3 {tmp_path}")
    refused = run_ranks(f"-n 2 --dir {tmp_path}/state --commit-interval 1h", program, what)
    assert (refused.returncode, "differ" in refused.stderr) == (1, True), refused.stderr
    assert "committed round" not in refused.stderr


def test_a_table_that_every_rank_holds_does_not_leave_one_rank(tmp_path: Path) -> None:
    def launch(options):
        return run_ranks(f"{options} --dir {tmp_path}/state", CASES, "every_rank_holds_a_table")

    assert launch("-n 1 --commit-interval 1h").returncode == 0
    refused = launch("-n 2 --resize")
    assert (refused.returncode, "`owned`" in refused.stderr) == (2, True), refused.stderr


FILLING = """
import sys
import hashferry
import numpy as np

with hashferry.join("filling") as world:
    nodes, keys = hashferry.Keys(world, "nodes"), np.arange(9)
    other = hashferry.Keys(world, "other", owned="owned" in sys.argv)

    def fill():
        nodes.send(keys)
        edges = np.arange(900) % 9, np.arange(900) // 100
        tails, heads = (world.open_round(nodes.hashes(edges[0]), ends)[1] for ends in edges)
        ways = {"all": keys, "heads": heads, "tails": tails, "nodes": nodes.keys(), "none": keys}
        other.insert(ways[sys.argv[1]])
        other.retain(np.full(len(other), sys.argv[1] != "none"))

    world.once(fill)
    world.checkpoint()
"""


@pytest.mark.parametrize("way", ["all", "heads", "tails", "nodes", "none", "tails owned", "nodes owned"])
def test_inserted_keys_leave_one_rank_only_in_an_owned_table(way: str, tmp_path: Path) -> None:
    (program := tmp_path / "filling.py").write_text(FILLING)
    run_ranks(f"-n 1 --dir {tmp_path}/state", program, *way.split()).check_returncode()
    resized = run_ranks(f"-n 2 --resize --dir {tmp_path}/state", program, *way.split())
    status = 0 if way.endswith(("none", "owned")) else 2
    assert (resized.returncode, "`owned`" in resized.stderr) == (status, status == 2), resized.stderr


@pytest.mark.parametrize(("way", "status"), [("tails", 0), ("heads", 1)])
def test_an_owned_table_refuses_another_ranks_key(way: str, status: int, tmp_path: Path) -> None:
    (program := tmp_path / "filling.py").write_text(FILLING)
    ended = run_ranks("-n 3", program, way, "owned")
    assert (ended.returncode, "declared as owned" in ended.stderr) == (status, status == 1), ended.stderr


FORGETFUL = """
import hashferry

with hashferry.join("forgetful") as world:
    history = []
    world.steps(2, history.append)
    world.write("history.txt", lambda draft: draft.write_text(str(history)))
"""


def test_a_file_that_differs_after_restarts_fails_the_test_of_resuming(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("forgetful.py").write_text(FORGETFUL)
    tested = command("test-resume", "-n", 1, "--", sys.executable, "forgetful.py")
    assert (tested.returncode, 'history.txt" is written differently' in tested.stderr) == (1, True), tested.stderr


WRITING = """
import os
import sys
import hashferry

def save(draft):
    draft.write_text("saved")
    if "KILL" in os.environ:
        os.kill(os.getpid(), 9)

with hashferry.join("writing") as world:
    world.steps(2, lambda _: None)
    world.write(sys.argv[1], save)
"""


def test_a_file_that_the_straight_run_makes_is_no_input_of_the_second(tmp_path):
    (program := tmp_path / "writing.py").write_text(WRITING)
    tested = command("test-resume", "-n", 1, "--", sys.executable, program, tmp_path / "out.txt")
    assert tested.returncode == 0, tested.stderr


def test_a_job_that_dies_in_every_write_gives_up(tmp_path, monkeypatch):
    (program := tmp_path / "writing.py").write_text(WRITING)
    monkeypatch.setenv("KILL", "1")
    ended = run_ranks(f"-n 1 --max-restarts 1 --dir {tmp_path}/state", program, tmp_path / "out.txt")
    assert ended.returncode in (1, 75), ended.stderr
    assert "restart 4" not in ended.stderr
