"""A variable's objects keep their names across resumes and resizes."""

import os
import pickle
import random
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import hashferry
from hashferry._digest import digest
from hashferry._objects import Holder
from support import command, run_ranks

NAMED = Path(__file__).parent / "solvers/named_pieces.py"


def check_resumes(*cases: str) -> None:
    tested = command("test-resume", "-n", 1, "--", sys.executable, NAMED, *cases)
    assert tested.stdout.startswith("the result is the same"), tested.stderr


def test_names_for_objects_and_their_pieces_outlast_restarts() -> None:
    check_resumes(
        "a_first_guess_is_read_before_any_step",
        "first_objects_of_any_plain_class",
        "pieces_of_a_first_object",
        "steps_change_what_is_shared",
        "variables_are_freed",
        "a_name_is_read_after_its_last_step",
        "inputs_are_left_alone",
    )


@pytest.mark.xfail(strict=True, reason="a known issue: only a first object can be known again")
@pytest.mark.parametrize("case", ["an_object_is_assigned", "an_object_is_put_into_another"])
def test_a_name_for_a_later_object_outlasts_restarts(case: str) -> None:
    check_resumes(case)


def test_a_mapping_comes_back_with_its_factory_and_its_attributes() -> None:
    check_resumes("mappings_have_more_than_items")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: a first object shows the commit early")
@pytest.mark.parametrize(
    "case", ["settings_in_a_first_object_change_between_steps", "a_first_guess_is_read_after_a_look"]
)
def test_an_input_that_a_first_object_shares_reads_the_same_after_a_restart(case: str) -> None:
    check_resumes(case)


def containers(root: list[Any]) -> list[list[Any]]:
    found = [root]
    for one in found:
        for child in one:
            if isinstance(child, list) and all(child is not other for other in found):
                found.append(child)
    return found


def test_drawn_graphs_come_back_with_their_sharing_and_their_names() -> None:
    def change(dice: random.Random, root: list[Any], times: int) -> None:
        for _ in range(times):
            one, other = dice.choice(containers(root)), dice.choice(containers(root))
            one[dice.randrange(len(one) + 1) :] = dice.choice([[], [other], [[], dice.random()], [[], [], *one]])

    def declare(seed: int) -> tuple[Holder, list[list[Any]]]:
        change(random.Random(seed), root := [], 8)
        return Holder("drawn", root, "top"), containers(root)

    for seed in range(300):
        (first, names), (resumed, new_names) = declare(seed), declare(seed)
        change(random.Random(-seed), names[0], 4)
        resumed.restore(*first.save())
        if seed % 2:
            change(random.Random(seed + 1), resumed.get(), 2)
            resumed.restore(*first.save())
        resumed.settle(is_arriving=True)
        assert resumed.save() == first.save()
        assert resumed.value is new_names[0]
        for one, new in zip(containers(names[0]), containers(new_names[0]), strict=True):
            assert [one is name for name in names] == [new is name for name in new_names]


class Node:
    near: object


def test_a_digest_ignores_only_what_differs_between_processes() -> None:
    words = [f"word {at}" for at in range(40)]
    value = {"names": set(words), "order": "names", "x": np.ones(2), "pairs": {(1, "a"), frozenset(words)}}
    again = pickle.loads(pickle.dumps(value)) | {"names": set(reversed(words)), "order": "".join("names")}
    assert digest(value) == digest(again) != digest(value | {"names": set(words[1:])})
    assert digest([shared := [0], shared]) != digest([[0], [0]])
    ring = [Node() for _ in range(30)]
    for at, node in enumerate(ring):
        node.near = {ring[at - 1], ring[(at + 1) % 30]}
    assert digest(ring) != digest(ring[1:])
    with hashferry.join("ring") as world:
        assert hashferry.Variable(world, "ring", ring).value is ring


BUILDS = """
import os, types, numpy as np, hashferry
with hashferry.join("builds") as world:
    names = world.once(lambda: set("one two three four five six seven eight".split()))
    given = types.SimpleNamespace(stride=2, order="stride", names=names, padding=np.zeros(int(os.environ["PADDING"])))
    settings = hashferry.Variable(world, "settings", given)
    given.stride *= 2
    found = [world.build(lambda: given.stride)]
    if not len(given.padding):
        world.once(lambda: setattr(given, "stride", 10))
        found.append(world.build(lambda: settings.value.stride))
        settings.value.stride += 1
    for stop in "12":
        world.checkpoint()
        assert os.environ["STOP"] != stop
    if world.rank == 0:
        world.publish(str([*found, given.stride]))
"""


@pytest.mark.parametrize(("padding", "right"), [(0, "[4, 10, 11]"), (10_000, "[4, 4]")])
def test_builds_find_their_settings_after_a_resume_and_a_resize(padding, right, tmp_path, monkeypatch) -> None:
    (tmp_path / "solver.py").write_text(BUILDS)
    monkeypatch.setenv("PADDING", str(padding))
    for stop, options in [("1", "-n 2"), ("2", "-n 2"), ("", "-n 3 --resize")]:
        monkeypatch.setenv("STOP", stop)
        ended = run_ranks(f"{options} --dir {tmp_path}/state", tmp_path / "solver.py")
    assert ended.stdout == right + os.linesep, ended.stderr


EARLY_NAME = """
import numpy as np, hashferry
with hashferry.join("name") as world:
    weights = np.ones(10_000)
    variable = hashferry.Variable(world, "weights", weights)
    found = world.build(lambda: float(weights[0]))
    world.once(lambda: weights.fill(2))
    second = world.build(lambda: float(weights[0]))
    world.once(lambda: weights.fill(3))
    world.checkpoint()
    if world.rank == 0:
        world.publish(str([found, second]))
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: a read through an earlier name is unseen")
def test_a_build_that_reads_a_large_variable_by_its_own_name_is_right_or_refused_in_a_resize(tmp_path) -> None:
    (tmp_path / "solver.py").write_text(EARLY_NAME)
    run_ranks(f"-n 2 --dir {tmp_path}/state", tmp_path / "solver.py").check_returncode()
    resized = run_ranks(f"-n 3 --resize --dir {tmp_path}/state", tmp_path / "solver.py")
    assert resized.returncode == 2 or resized.stdout == "[1.0, 2.0]" + os.linesep
