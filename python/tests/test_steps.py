"""Declared state, and steps that resume by themselves."""

import contextlib
import gc
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import hashferry
from hashferry import Stop, UsageError
from support import ROOT, command, run_ranks

DECLARED = Path(__file__).parent / "solvers/declared.py"


def test_a_restart_at_every_safe_point_changes_nothing() -> None:
    tested = command("test-resume", "-n", 2, "--", sys.executable, DECLARED)
    assert tested.stdout == "the result is the same after 20 restarts\n", tested.stderr


def test_state_moves_to_another_size_and_keeps_its_dtype(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    right = run_ranks("-n 1 --no-commit", DECLARED).stdout
    with monkeypatch.context() as changed:
        changed.setenv("STOP", "1")
        assert "stopped as asked" in run_ranks(f"-n 3 --dir {tmp_path}/state", DECLARED).stderr
        changed.setenv("DTYPE", "int64")
        assert '"rows: int64" was never saved' in run_ranks(f"-n 3 --dir {tmp_path}/state", DECLARED).stderr
    resized = run_ranks(f"-n 2 --dir {tmp_path}/state --resize", DECLARED)
    assert (resized.stdout, "kept the solver's place" in resized.stderr) == (right, True), resized.stderr


def test_the_diffusion_example_builds_its_layer_again_after_a_resize(tmp_path: Path) -> None:
    example = ROOT / "examples/python/diffusion.py"
    first = run_ranks(f"-n 2 --dir {tmp_path}/state", example)
    resized = run_ranks(f"-n 3 --dir {tmp_path}/state --resize", example)
    assert (resized.stdout, "the layers were built again" in resized.stderr) == (first.stdout, True), resized.stderr


def test_a_column_grows_with_its_table_unless_a_view_of_it_lives() -> None:
    def step() -> None:
        table.insert(np.arange(2))
        view = column.values
        view[1] = 7
        assert table.insert(np.arange(2)).tolist() == [0, 1]
        with pytest.raises(UsageError, match="while a view of it lives"):
            table.insert(np.arange(100_000))
        assert (len(table), len(scratch.values)) == (2, 2)
        del view
        table.insert(np.arange(3))
        assert (column.values.tolist(), column.values.dtype) == ([0.5, 7, 0.5], np.float32)
        assert scratch.values.tolist() == [3, 3, 3]

    with hashferry.join("views") as world:
        table = hashferry.Keys(world, "keys")
        column, scratch = table.column("values", 0.5, np.float32), table.column(None, 3)
        world.once(step)


def test_a_view_that_outlives_its_step_is_refused_and_does_not_dangle() -> None:
    def solver(world: hashferry.World) -> None:
        table = hashferry.Keys(world, "keys")
        column = table.column("heat", 2.0)
        world.once(lambda: table.insert_own(np.arange(1_000_000)))
        with pytest.raises(UsageError, match='a view of "heat" outlives its step'):
            world.once(lambda: kept.append(column.values[::2]))

    kept: list[np.ndarray] = []
    with pytest.raises(UsageError, match="out of step"):
        hashferry.run_in_threads(1, solver)
    assert kept[0].sum() == 1_000_000


def test_a_view_in_garbage_is_no_mistake_while_another_thread_collects() -> None:
    class Slow:
        def __del__(self) -> None:
            is_collecting.set()
            time.sleep(0.2)

    def collect() -> None:
        (cycle := [Slow()]).append(cycle)
        del cycle
        gc.collect()

    def step() -> None:
        (cycle := [column.values]).append(cycle)
        threading.Thread(target=collect).start()
        is_collecting.wait()

    is_collecting = threading.Event()
    with hashferry.join("garbage") as world:
        column = hashferry.Keys(world, "keys").column("heat", 0.0)
        world.once(step)


def test_a_round_between_steps_ends_the_job() -> None:
    with pytest.raises(UsageError, match="`once`"), hashferry.join("round") as world:
        world.checkpoint()
        world.open_round(np.zeros(1, np.uint32), np.zeros(1))
        world.checkpoint()


def test_a_step_that_is_no_function_is_refused_and_the_job_goes_on() -> None:
    with hashferry.join("called") as world:
        with pytest.raises(TypeError, match="without calling it"):
            world.once(None)
        assert world.steps(None, lambda step: Stop(step) if step == 3 else None).value == 3


@pytest.mark.parametrize("use", [bool, str, "{}".format, lambda outcome: outcome == 0])
def test_an_outcome_does_not_pass_for_its_value(use) -> None:
    with hashferry.join("outcome") as world, pytest.raises(TypeError, match=r"its `\.value`"):
        use(world.steps(1, Stop))


SECTIONS = {
    "steps": lambda world, step: world.steps(2, lambda _: step()),
    "once": lambda world, step: world.once(step),
    "build": lambda world, step: world.build(step),
    "nested": lambda world, step: world.steps(2, lambda _: world.once(step)),
}


@pytest.mark.parametrize("section", SECTIONS)
@pytest.mark.parametrize("kind", [ValueError, StopIteration, GeneratorExit, KeyboardInterrupt, SystemExit])
def test_any_exception_that_leaves_a_step_ends_the_attempt(section: str, kind: type[BaseException]) -> None:
    def step() -> None:
        raise kind

    with pytest.raises(UsageError, match=f"out of step.*{kind.__name__}"), hashferry.join("raise") as world:
        with pytest.raises(kind):
            SECTIONS[section](world, step)
        with pytest.raises(UsageError, match="out of step"):
            world.checkpoint()


def generator():
    yield


async def coroutine():
    pass


async def asynchronous_generator():
    yield


@pytest.mark.filterwarnings("ignore:coroutine")
@pytest.mark.parametrize("section", SECTIONS)
@pytest.mark.parametrize("step", [generator, coroutine, asynchronous_generator])
def test_a_step_whose_body_would_not_run_is_refused(section: str, step) -> None:
    with pytest.raises(UsageError, match="no `yield` or `async`"), hashferry.join("lazy") as world:
        SECTIONS[section](world, step)


def test_a_file_is_replaced_only_by_a_whole_draft(tmp_path: Path) -> None:
    def fail(draft: Path) -> None:
        draft.write_text("half")
        raise ZeroDivisionError

    with pytest.raises(ZeroDivisionError), hashferry.join("files") as world:
        variable = hashferry.Variable.shared(world, "variable", np.arange(3))
        world.write(tmp_path / "heat.npy", lambda draft: np.save(draft, variable.value))
        world.write(f"{tmp_path}/heat.npy", fail)
    assert np.load(tmp_path / "heat.npy").tolist() == [0, 1, 2]


def test_a_write_that_raises_for_a_full_disk_can_be_resumed(tmp_path: Path) -> None:
    solver = f"""import errno, hashferry
def fill(draft):
    raise OSError(errno.ENOSPC, "the room has been given back")
with hashferry.join("files") as world:
    world.write("{tmp_path}/file", fill)"""
    ended = command("run", "-n1", f"--dir={tmp_path}/state", "--", sys.executable, "-c", solver)
    assert (ended.returncode, "No space left" in ended.stderr) == (75, True), ended.stderr


def test_rows_follow_the_keys_that_are_retained() -> None:
    def step() -> None:
        table.insert(np.arange(10, 16))
        rows.values[:, 1] = table.keys()
        with pytest.raises(TypeError, match="must be bool"):
            table.retain(np.arange(6))
        with pytest.raises(ValueError, match="one for each key"):
            table.retain(np.ones(5, bool))
        with pytest.raises(UsageError, match="while a view of it lives"):
            table.retain((view := rows.values)[:, 1] % 2 == 1)
        del view
        table.retain(rows.values[:, 1] % 2 == 1)
        assert rows.values.tolist() == [[7, 11], [7, 13], [7, 15]]
        assert table.find(np.array([15, 14])).tolist() == [2, hashferry.Table.ABSENT]

    with hashferry.join("retain") as world:
        table = hashferry.Keys(world, "keys")
        rows = table.column("rows", [7, 0])
        world.once(step)


def test_a_step_may_hand_its_work_to_other_threads() -> None:
    with hashferry.join("threads") as world, ThreadPoolExecutor(4) as pool:
        seen = hashferry.Variable.shared(world, "seen", set())
        add = lambda: list(pool.map(lambda number: seen.value.add(number), range(100)))  # noqa: E731
        world.once(lambda: pool.submit(world.once, add).result())
        assert world.once(lambda: pool.submit(world.all_reduce, len(seen.value)).result()) == 100


def test_a_view_is_no_mistake_while_a_pool_has_yet_to_let_go_of_it() -> None:
    def step() -> None:
        may_end = threading.Event()
        work = pool.submit(lambda _: may_end.wait(), column.values)
        work.add_done_callback(lambda _: time.sleep(0.3))
        may_end.set()
        work.result()

    with hashferry.join("pool") as world, ThreadPoolExecutor(1) as pool:
        column = hashferry.Keys(world, "keys").column("heat", 0.0)
        world.once(step)


def test_a_step_that_ends_before_the_steps_of_its_thread_fails() -> None:
    def endless() -> None:
        with contextlib.suppress(UsageError):
            world.steps(None, lambda _: has_begun.set())

    has_begun, thread = threading.Event(), threading.Thread(target=endless)
    with pytest.raises(UsageError, match="another thread"), hashferry.join("threads") as world:
        world.once(lambda: (thread.start(), has_begun.wait()))
    thread.join()
