"""A solver with its own safe points gets back the state that it had, or is refused."""

import pickle
import random
from pathlib import Path

import numpy as np
import pytest

from hashferry._names import heads, load_group
from support import run_ranks

PROGRAM = Path(__file__).parent / "solvers/own_place.py"


def stop(folder, *names):
    with pytest.MonkeyPatch.context() as changed:
        changed.setenv("STOP", "1")
        stopped = run_ranks(f"-n 2 --dir {folder}/state", PROGRAM, *names)
    assert "stopped as asked" in stopped.stderr, stopped.stderr


@pytest.mark.parametrize(
    "names",
    [
        ["shared_generator", "views", "records", "byte_order"],
        ["order_of_a_set"],
        ["masked", "history"],
    ],
)
def test_state_comes_back_as_it_was(names, tmp_path):
    stop(tmp_path, *names)
    resumed = run_ranks(f"-n 2 --dir {tmp_path}/state", PROGRAM, *names)
    assert (resumed.returncode, resumed.stdout) == (0, run_ranks("-n 1", PROGRAM, *names).stdout), resumed.stderr


@pytest.mark.parametrize("inherited", ["", "results source sink", "results sink source"])
def test_a_resized_solver_takes_all_of_its_old_state_or_none(inherited, tmp_path, monkeypatch):
    def resize(names, options=""):
        monkeypatch.setenv("INHERITED", names)
        return run_ranks(f"-n 1 --resize {options} --dir {tmp_path}/state", PROGRAM, "shared_generator")

    right = run_ranks("-n 1", PROGRAM, "shared_generator").stdout
    stop(tmp_path, "shared_generator")
    refused = resize("source sink")
    assert (refused.returncode, 'results" as a new job would' in refused.stderr) == (2, True), refused.stderr
    assert resize(inherited, "" if inherited else "--accept-loss").stdout == right


def test_state_that_cannot_be_read_back_is_not_committed(tmp_path):
    refused = run_ranks(f"-n 1 --dir {tmp_path}/state", PROGRAM, "unreadable")
    assert "RecursionError" in refused.stderr, refused.stderr
    assert "committed round" not in refused.stderr


KEYED = """
import sys
import hashferry

with hashferry.join("keyed") as world:
    if "without" in sys.argv:
        world.publish("title")
    step = world.restore("step", 0)
    world.publish_as("title", f"started at step {step}")
    world.publish_as(f"step {step}", "converged")
    world.commit({"step": step + 1})
    world.publish("the end")
"""


def test_a_key_replaces_its_line_and_a_safe_point_needs_one(tmp_path: Path) -> None:
    (program := tmp_path / "keyed.py").write_text(KEYED)
    for step in range(3):
        ended = run_ranks(f"-n 1 --dir {tmp_path}/state", program)
        assert ended.stdout.splitlines() == [f"started at step {step}", *["converged"] * (step + 1), "the end"]
    refused = run_ranks("-n 1", program, "without")
    assert (refused.returncode, "without a key" in refused.stderr) == (1, True), refused.stderr


def test_an_array_is_not_copied_for_the_sake_of_its_view():
    grid = np.zeros(100_000)
    assert all(len(head) < 1000 for head, _ in heads({"grid": grid, "probe": grid[:9]}, ["grid", "probe"]).values())


def churn(members: set[object], seed: int) -> list[object]:
    """Changes a set by drawn calls, and returns all that its order shows."""
    draws, shown = random.Random(seed), []
    for _ in range(draws.randrange(12)):
        some = [draws.choice([int, str, float])(draws.randrange(300)) for _ in range(draws.choice([1, 5, 200]))]
        draws.choice([members.update, members.difference_update, members.symmetric_difference_update])(some)
        shown += [members.pop() for _ in range(draws.randint(0, len(members)))]
    return shown + list(members)


def test_a_set_goes_on_as_if_it_had_not_been_saved() -> None:
    for seed in range(500):
        churn(members := set(), seed)
        state = [members, frozen := frozenset(members)]
        alone = pickle.loads(heads({"state": state}, [])["state"][0])[1]
        group = pickle.loads(heads({"state": state, "twin": members}, [])["state"][0])[1]
        expected = churn(members, seed + 1), list(frozen)
        for its_members, its_frozen in (alone, load_group(*group)["state"]):
            assert (churn(its_members, seed + 1), list(its_frozen)) == expected, seed


class Forgetful:
    def __init__(self) -> None:
        self.known = {1, 2, 3}

    def __setstate__(self, state: dict[str, set[int]]) -> None:
        self.known = state["known"]
        self.known.discard(2)


def test_a_set_stays_as_its_owner_has_left_it_on_being_read() -> None:
    assert pickle.loads(heads({"state": Forgetful()}, [])["state"][0])[1].known == {1, 3}
