"""What becomes of a program that has names for a variable's objects."""

import contextlib
import itertools
import os
import pickle
import random
import runpy
import subprocess
import sys
import tracemalloc
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import hashferry
from hashferry._digest import digest
from hashferry._objects import Holders
from support import command, run_ranks

NAMED = Path(__file__).parent / "solvers/named_pieces.py"
NO_LONGER_HAS = "the program has changed an object that the variable '{}' no longer has"


def resume(every: int, *cases: str) -> subprocess.CompletedProcess[str]:
    return command("test-resume", "-n", 1, "--every", every, "--", sys.executable, NAMED, *cases)


@pytest.fixture(autouse=True)
def keep_failed_folders_apart(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TMPDIR", str(tmp_path))


def check_resumes(every: int, *cases: str) -> None:
    tested = resume(every, *cases)
    assert tested.stdout.startswith("the result is the same"), tested.stderr


# 94b79f1 publishes the same in a straight run.
SOUND = {
    "a_first_guess_is_read_before_any_step": "array([1.87867966, 1.87867966])",
    "steps_change_what_is_shared": "{'x': array([3., 3.]), 'start': array([0., 0.]), 'phases': [{'n': 3}], 'current'",
    "variables_are_freed": "18.0",
    "inputs_are_left_alone": "{'number': 8}], 10, [], [1, 1, 1])",
    "names_from_value_last_while_nothing_changes_between_steps": "3, {'history': [0, 1, 2]})",
    "a_first_guess_is_changed_once_its_variable_is_freed": "array([16., 16.])",
}
ALONE = [
    (1, "a_first_guess_is_read_after_a_look", "array([8., 8.])"),
    (1, "settings_in_a_first_object_change_between_steps", "(14, [4, 2, 1])"),
    (1, "stale_names_are_merely_kept", "(array([8., 8.]), [[0, 1], [0, 1, 2, 3, 4]], [0, 1, 2, 3, 4])"),
    (1, "the_result_is_copied_back", "array([3., 3.])"),
    (4, "two_buffers_swap", "array([3., 3.])"),
    (1, "a_result_with_a_generator_is_copied_back", "True"),
    (3, "freed_variables_have_16_kib_of_numbers", "[3.0, 3.0]"),
    (1, "named_loops_are_left_by_break", "[8, 4, 4]"),
    (2, "a_freed_array_is_trimmed", "3.0"),
    (2, "a_freed_variable_has_many_named_rows", "[0, 1]"),
    (3, "a_variable_shrinks_and_is_freed", "4.0"),
    (3, "first_values_are_put_to_other_uses", "(9, array([9., 9.]), array([3., 3.]), array([1., 1.]))"),
    # The fourth safe point is a checkpoint within a step, and a whole step follows it.
    (4, "stale_names_are_merely_kept", ""),
    (4, "a_buffer_is_given_again_in_each_step", "{'x': array([2., 2.])}"),
]


def test_sound_uses_of_names_outlast_restarts() -> None:
    published = run_ranks("-n 1 --no-commit", NAMED, *SOUND).stdout
    assert [case for case, right in SOUND.items() if right not in published] == []
    check_resumes(1, *SOUND)


@pytest.mark.parametrize(("every", "case", "right"), ALONE)
def test_an_object_that_a_variable_has_left_may_be_kept_and_used(every: int, case: str, right: str) -> None:
    assert right in run_ranks("-n 1 --no-commit", NAMED, case).stdout
    check_resumes(every, case)


@pytest.mark.parametrize(
    ("every", "case", "name"),
    [
        (1, "first_objects_of_any_plain_class", "first 0"),
        (1, "pieces_of_a_first_object", "state"),
        (1, "a_name_is_read_after_its_last_step", "freed"),
        (1, "mappings_have_more_than_items", "mappings"),
        (1, "a_view_of_the_first_value_is_changed", "part"),
        (1, "an_object_is_assigned", "history"),
        (2, "an_array_is_written_back", "total"),
        (1, "a_name_is_changed_between_steps", "point"),
        (4, "a_stale_name_is_assigned_again", "state"),
        (3, "a_freed_variable_is_changed_through_a_name", "freed"),
        (2, "the_first_value_of_many_named_rows_is_changed", "counts"),
        (2, "a_change_is_repeated_before_a_section", "point"),
        (1, "a_stale_generator_repeats_its_draw", "repeated"),
        (1, "a_generator_in_a_stale_list_repeats_its_draw", "repeated"),
    ],
)
def test_a_change_through_a_name_that_a_resume_has_left_stale_is_refused(every: int, case: str, name: str) -> None:
    tested = resume(every, case)
    assert "failed once restarted" in tested.stderr
    assert NO_LONGER_HAS.format(name) in tested.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: not every use of a stale name is seen")
@pytest.mark.parametrize(
    "case",
    [
        "a_stale_name_is_read",
        "a_first_guess_is_read_after_the_steps",
        "a_name_is_read_after_the_last_step_of_a_freed_variable",
        "an_instance_is_changed_under_its_own_name",
        "an_object_is_put_into_another",
        "two_variables_share_an_object",
        "a_stale_change_is_followed_by_an_assignment",
        "a_piece_is_changed_between_loops",
        "a_stale_array_repeats_its_change",
    ],
)
def test_any_other_use_of_a_stale_name_is_right_or_refused(case: str) -> None:
    assert "the solver goes on from" not in resume(1, case).stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: a copy looks like a repeated change")
def test_a_result_may_be_copied_back_before_a_section() -> None:
    check_resumes(2, "the_result_is_copied_back_before_a_section")


def test_a_resumed_array_owns_its_elements() -> None:
    check_resumes(1, "a_longer_array_is_trimmed")


def test_a_resumed_array_keeps_its_order_and_type() -> None:
    array = np.asfortranarray(np.arange(600, dtype=np.float32).reshape(20, 30))
    holder = Holders(0).declare("array", None)
    holder.restore(pickle.dumps(array), paths=[])
    read = holder.get()
    assert (read.strides, read.dtype, read.tolist()) == (array.strides, array.dtype, array.tolist())
    assert read.flags.owndata


PADDED = """
import os, pathlib, sys, numpy as np, hashferry
with hashferry.join("padded") as world:
    records = hashferry.Variable(world, "records", np.zeros(500, np.dtype([("flag", "u1"), ("x", "f8")], align=True)))
    for step in world.steps(6):
        if step == 3 and not pathlib.Path(sys.argv[1]).exists():
            os._exit(9)
        records.value["x"] += world.all_reduce(np.array([1.0]))[0] / world.size
        world.checkpoint()
    world.checkpoint()
    print(records.value["x"].sum())
"""


def test_a_resume_leaves_padded_records_fit_for_a_resize(tmp_path: Path) -> None:
    (solver := tmp_path / "solver.py").write_text(PADDED)
    options, mended = f"--max-restarts 0 --dir {tmp_path}/state", tmp_path / "mended"
    assert run_ranks(f"-n 2 {options}", solver, mended).returncode != 0
    mended.touch()
    for size in ["-n 2", "-n 3 --resize"]:
        ended = run_ranks(f"{size} {options}", solver, mended)
        assert (ended.returncode, ended.stdout.split()[-1:]) == (0, ["3000.0"]), ended.stderr


def test_resumed_records_keep_their_padding() -> None:
    kind = np.dtype([("flag", "u1"), ("x", "f8")], align=True)
    data = random.Random(0).randbytes(500 * kind.itemsize)
    holder = Holders(0).declare("records", None)
    holder.restore(pickle.dumps(np.frombuffer(bytearray(data), kind)), paths=[])
    assert holder.get().view(np.uint8).tobytes() == data


@pytest.mark.xfail(strict=True, raises=ValueError, reason="a known issue: numpy leaves it in the pickle's bytes")
def test_resumed_records_own_their_elements() -> None:
    holder = Holders(0).declare("records", None)
    holder.restore(pickle.dumps(np.zeros(200, [("x", "f8")])), paths=[])
    holder.get().resize(199, refcheck=False)


@pytest.mark.xfail(strict=True, raises=ValueError, reason="a known issue: numpy leaves it in the pickle's bytes")
def test_an_array_within_a_resumed_object_owns_its_elements() -> None:
    holder = Holders(0).declare("found", None)
    holder.restore(pickle.dumps({"array": np.zeros(200)}), paths=[])
    holder.get()["array"].resize(199, refcheck=False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: a large variable's last value is lost")
def test_a_look_at_a_large_freed_variable_is_right_or_refused() -> None:
    assert "the solver goes on from" not in resume(2, "a_larger_variable_is_freed").stderr


@pytest.mark.xfail(
    strict=True, reason="a known issue: an earlier release did not say that it still had the first value"
)
def test_a_change_to_the_first_value_is_refused_in_a_folder_of_an_earlier_release() -> None:
    holder = Holders(0).declare("history", history := [])
    holder.restore(pickle.dumps([0]), paths=[])
    holder.begin()
    holder.arrive()
    history.append(1)
    with pytest.raises(hashferry.UsageError):
        holder.save()


@pytest.mark.parametrize(
    ("case", "count"),
    [
        ("a_first_guess_is_read_after_the_steps", 1),
        ("an_instance_is_changed_under_its_own_name", 1),
        ("an_array_is_written_back", 1),
        ("settings_in_a_first_object_change_between_steps", 0),
        ("first_values_are_put_to_other_uses", 0),
        ("variables_are_freed", 0),
        ("a_name_is_changed_between_steps", 0),
    ],
)
def test_the_first_run_warns_if_a_first_value_that_the_program_keeps_has_changed(
    case, count, monkeypatch, caplog
) -> None:
    monkeypatch.setattr(sys, "argv", ["solver", case])
    runpy.run_path(str(NAMED))
    assert caplog.text.count("the program still has the object") == count


def containers(root: list[Any]) -> list[list[Any]]:
    found = [root]
    for one in found:
        for child in one:
            if isinstance(child, list) and all(child is not other for other in found):
                found.append(child)
    return found


def test_a_resume_leaves_drawn_graphs_alone_and_sees_a_change_to_any_piece_that_the_variable_had() -> None:
    def draw(seed: int, times: int) -> list[Any]:
        dice, root = random.Random(seed), []
        for _ in range(times):
            one, other = dice.choice(containers(root)), dice.choice(containers(root))
            one[dice.randrange(len(one) + 1) :] = dice.choice([[], [other], [[], dice.random()], [[], [], *one]])
        return root

    for seed in range(300):
        first, resumed = (Holders(1).declare("drawn", draw(seed, 8)) for _ in range(2))
        kept, name = (random.Random(seed).choice(containers(holder.value)) for holder in (first, resumed))
        first.begin()
        random.Random(-seed).choice(containers(first.value)).clear()
        is_its_own, before = any(one is kept for one in containers(first.value)), pickle.dumps(name)
        resumed.restore(*first.save())
        resumed.begin()
        resumed.arrive()
        assert (resumed.save(), pickle.dumps(name)) == (first.save(), before)
        name.append(0)
        with pytest.raises(hashferry.UsageError) if is_its_own else contextlib.nullcontext():
            resumed.save()


@pytest.mark.parametrize("make", [float, lambda at: [at]])
def test_looking_for_names_takes_little_memory(make) -> None:
    holder = Holders(0).declare("large", {(at, 1): make(at) for at in range(200_000)})
    edges = [(at, 1) for at in range(200_000)]
    holder.holders.function = lambda: edges
    tracemalloc.start()
    holder.begin()
    assert not holder.is_named_by_build(was_rewound=False)
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak < 10 << 20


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
    found = [world.build(lambda: settings.value.stride)]
    if not len(given.padding):
        world.once(lambda: setattr(settings.value, "stride", 10))
        found.append(world.build(lambda: settings.value.stride))
        settings.value.stride += 1
    for stop in "12":
        world.checkpoint()
        assert os.environ["STOP"] != stop
    if world.rank == 0:
        world.publish(str([*found, settings.value.stride]))
"""


@pytest.mark.parametrize(("padding", "right"), [(0, "[4, 10, 11]"), (10_000, "[4, 4]")])
def test_builds_find_their_settings_after_a_resume_and_a_resize(padding, right, tmp_path, monkeypatch) -> None:
    (tmp_path / "solver.py").write_text(BUILDS)
    monkeypatch.setenv("PADDING", str(padding))
    for stop, options in [("1", "-n 2"), ("2", "-n 2"), ("", "-n 3 --resize")]:
        monkeypatch.setenv("STOP", stop)
        ended = run_ranks(f"{options} --dir {tmp_path}/state", tmp_path / "solver.py")
    assert ended.stdout == right + os.linesep, ended.stderr


UNSEEN_VIEW = pytest.mark.xfail(strict=True, reason="a known issue: a read through an earlier view is unseen")
EARLY_NAME = """
import sys, numpy as np, hashferry
with hashferry.join("name") as world:
    table, length = hashferry.Keys(world, "keys"), sys.argv[1]
    world.once(lambda: table.insert_own(np.arange(100)))
    if length == "column":
        part, attribute = table.column("weights", 1.0), "values"
    else:
        part, attribute = hashferry.Variable(world, "weights", np.ones(int(length))), "value"
    weights, other = getattr(part, attribute), np.ones(1)

    class Model:
        def first(self):
            return float(weights[0])

    read = {"value": lambda: float(part.value[0]), "other": lambda: float(other[0])}.get(sys.argv[2], Model().first)
    found = world.build(read)
    world.once(lambda: weights.fill(1 if sys.argv[2] == "unchanged" else 2))
    world.checkpoint()
    assert world.size == 3
    world.once(lambda: weights.__iadd__(1).size and None)
    if world.rank == 0:
        world.publish(f"{found} {getattr(part, attribute)[0]}")
"""


@pytest.mark.parametrize(
    ("length", "read"),
    [
        *itertools.product(["1", "10000"], ["name", "other"]),
        ("2048", "value"),
        ("column", "other"),
        pytest.param("column", "name", marks=UNSEEN_VIEW),
        ("1", "value"),
        ("1", "unchanged"),
    ],
)
def test_a_resize_is_refused_only_if_a_build_reads_changed_state_by_an_earlier_name(length, read, tmp_path) -> None:
    (tmp_path / "solver.py").write_text(EARLY_NAME)
    assert "AssertionError" in run_ranks(f"-n 2 --dir {tmp_path}/state", tmp_path / "solver.py", length, read).stderr
    resized = run_ranks(f"-n 3 --resize --dir {tmp_path}/state", tmp_path / "solver.py", length, read)
    if read == "name":
        assert (resized.returncode, 'may have read "weights' in resized.stderr) == (2, True), resized
    else:
        assert resized.stdout.split() == ["1.0", "2.0" if read == "unchanged" else "3.0"], resized.stderr


INDIRECT = """
import json, pkgutil, sys, numpy as np, hashferry, settings
look_up = getattr
with hashferry.join("indirect") as world:
    weights = hashferry.Variable(world, "weights", np.ones(4, [("x", "f8")]))
    row, settings.weights = weights.value[0], weights.value
    windows = np.lib.stride_tricks.sliding_window_view(weights.value["x"], 2)

    def by_import():
        from settings import weights
        return weights["x"].sum()

    builds = {
        "row": lambda: row["x"],
        "windows": lambda: windows.sum(),
        "import": by_import,
        "globals": lambda: globals()["row"]["x"],
        "eval": lambda: eval("windows.sum()"),
        "getattr": lambda: getattr(settings, "weights")["x"].sum(),
        "modules": lambda: sys.modules["settings"].weights["x"].sum(),
        "renamed": lambda: look_up(settings, "weights")["x"].sum(),
        "resolved": lambda: pkgutil.resolve_name("settings:weights")["x"].sum(),
        "library": lambda: np.sum([1]) + len(json.dumps([1])),
    }
    world.build(builds[sys.argv[1]])
    world.once(lambda: weights.value.fill(5))
    world.checkpoint()
"""


NAME_IS_HIDDEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: the name is worked out")
HIDDEN = ["globals", "eval", "getattr", "modules", "renamed", "resolved"]


@pytest.mark.parametrize(
    "read", ["row", "windows", "import", *(pytest.param(read, marks=NAME_IS_HIDDEN) for read in HIDDEN)]
)
def test_a_resize_is_refused_if_a_build_reaches_changed_state_indirectly(read: str, tmp_path: Path) -> None:
    (tmp_path / "settings.py").touch()
    (tmp_path / "solver.py").write_text(INDIRECT)
    run_ranks(f"-n 2 --dir {tmp_path}/state", tmp_path / "solver.py", read).check_returncode()
    resized = run_ranks(f"-n 3 --resize --dir {tmp_path}/state", tmp_path / "solver.py", read)
    assert (resized.returncode, 'may have read "weights' in resized.stderr) == (2, True), resized


def test_a_build_may_call_a_library_that_works_out_names(tmp_path: Path) -> None:
    (tmp_path / "settings.py").touch()
    (tmp_path / "solver.py").write_text(INDIRECT)
    for options in ["-n 2", "-n 3 --resize"]:
        ended = run_ranks(f"{options} --dir {tmp_path}/state", tmp_path / "solver.py", "library")
        assert ended.returncode == 0, ended.stderr


WORKED_OUT = """
import numpy as np, hashferry
from numpy import linalg, ones
with hashferry.join("worked out") as world:
    weights = hashferry.Variable(world, "weights", ones(4))
    print(world.build(lambda: getattr(weights, "value").sum()))
    world.once(lambda: weights.value.fill(5))
    world.checkpoint()
"""


def test_a_build_may_work_out_names_if_none_leads_to_changed_state(tmp_path: Path) -> None:
    (tmp_path / "solver.py").write_text(WORKED_OUT)
    for options in ["-n 2", "-n 3 --resize"]:
        ended = run_ranks(f"{options} --dir {tmp_path}/state", tmp_path / "solver.py")
        assert (ended.returncode, ended.stdout.split()[-1:]) == (0, ["4.0"]), ended.stderr


OPTIONS = """
import argparse, sys, weakref, numpy as np, hashferry
options = argparse.Namespace(n=4)

class Owner:
    pass

class Library:
    @property
    def __class__(self):
        sys.exit("the search has gone through an object that the build never mentions")

with hashferry.join("options") as world:
    weights = hashferry.Variable(world, "weights", np.ones(4))
    unread = {"name": lambda: weights.value, "proxy": lambda: weakref.proxy(Owner()), "library": Library}[sys.argv[1]]()
    world.build(lambda: getattr(options, "n", 8))
    for step in world.steps(3):
        weights.value += 1
    world.checkpoint()
    print(weights.value.sum())
"""


@pytest.mark.parametrize("unread", ["name", "proxy", "library"])
def test_other_globals_do_not_matter_to_a_build_that_calls_getattr(unread: str, tmp_path: Path) -> None:
    (tmp_path / "solver.py").write_text(OPTIONS)
    for options in ["-n 2", "-n 3 --resize"]:
        ended = run_ranks(f"{options} --max-restarts 0 --dir {tmp_path}/state", tmp_path / "solver.py", unread)
        assert (ended.returncode, ended.stdout.split()[-1:]) == (0, ["16.0"]), ended.stderr


UNREAD = """
import logging, types, hashferry
log, weights = logging.getLogger("solver"), {"a": 1}
with hashferry.join("unread") as world:
    state = hashferry.Variable(world, "state", types.SimpleNamespace(log=log, history=[]))
    values = state.value.history
    world.build(lambda: log.info(sum(weights.values())))
    world.once(lambda: values.append(1))
    world.checkpoint()
"""
CLEARED = """
import numpy as np, hashferry
with hashferry.join("cleared") as world:
    part = hashferry.Variable(world, "part", np.zeros(2))
    for _ in range(2):
        part.value[:] = 0
        world.once(lambda: part.value.fill(world.rank))
    del part
    world.checkpoint()
"""
NO_WRITE_IS_SEEN = pytest.mark.xfail(strict=True, reason="a known issue: clearing through `.value` passes for a read")


@pytest.mark.parametrize("program", [UNREAD, pytest.param(CLEARED, marks=NO_WRITE_IS_SEEN)], ids=["unread", "cleared"])
def test_a_resize_is_not_refused_for_what_nothing_reads(program: str, tmp_path: Path) -> None:
    (tmp_path / "solver.py").write_text(program)
    run_ranks(f"-n 2 --dir {tmp_path}/state", tmp_path / "solver.py").check_returncode()
    resized = run_ranks(f"-n 3 --resize --dir {tmp_path}/state", tmp_path / "solver.py")
    assert resized.returncode == 0, resized.stderr
