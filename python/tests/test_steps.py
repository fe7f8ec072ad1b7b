"""Declared state, and steps that resume by themselves."""

import asyncio
import contextlib
import gc
import itertools
import sys
import textwrap
import types
import weakref
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import hashferry
from support import ROOT, command, run_ranks

DECLARED = Path(__file__).parent / "solvers/declared.py"
ALIASES = Path(__file__).parent / "solvers/aliases.py"


def test_a_restart_at_every_safe_point_changes_nothing() -> None:
    tested = command("test-resume", "-n", 2, "--", sys.executable, DECLARED)
    assert tested.stdout == "the result is the same after 14 restarts\n", tested.stderr


def test_changes_to_a_variables_object_between_steps_count_once() -> None:
    tested = command("test-resume", "-n", 2, "--", sys.executable, ALIASES)
    assert tested.stdout == "the result is the same after 5 restarts\n", tested.stderr


@pytest.mark.parametrize(("held", "name"), [("held", "variable 1"), ("held-array", "opaque")])
def test_a_held_object_that_resuming_must_replace_is_named(held: str, name: str, tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    tested = command("test-resume", "-n", 2, "--", sys.executable, ALIASES, held)
    assert f"an object that the variable '{name}' no longer has" in tested.stderr


def test_equal_sets_move_to_another_size(tmp_path: Path) -> None:
    first = run_ranks(f"-n 3 --dir {tmp_path}/state", ALIASES)
    resized = run_ranks(f"-n 2 --dir {tmp_path}/state --resize", ALIASES)
    assert (resized.returncode, resized.stdout) == (0, first.stdout), resized.stderr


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
    with hashferry.join("views") as world:
        table = hashferry.Keys(world, "keys")
        column, scratch = table.column("values", 0.5, np.float32), table.column(None, 3)
        table.insert(np.arange(2))
        view = column.values
        view[1] = 7
        assert table.insert(np.arange(2)).tolist() == [0, 1]
        with pytest.raises(hashferry.UsageError, match="while a view of it lives"):
            table.insert(np.arange(100_000))
        assert (len(table), len(scratch.values)) == (2, 2)
        del view
        table.insert(np.arange(3))
        assert (column.values.tolist(), column.values.dtype) == ([0.5, 7, 0.5], np.float32)
        assert scratch.values.tolist() == [3, 3, 3]


def test_an_outer_loop_ends_an_inner_one_that_was_left() -> None:
    with hashferry.join("loops") as world:
        left = []
        for outer in world.steps(3):
            inner = world.steps(9)
            for first in inner:
                left.append((outer, first, inner))
                break
        assert [(outer, first, list(inner)) for outer, first, inner in left] == [(0, 0, []), (1, 0, []), (2, 0, [])]


def test_a_round_between_steps_and_a_step_that_raised_end_the_job() -> None:
    with pytest.raises(hashferry.UsageError, match="between steps"), hashferry.join("round") as world:
        hashferry.Keys(world, "keys").send(np.arange(3))
        world.checkpoint()
    with pytest.raises(hashferry.UsageError, match="ZeroDivisionError"), hashferry.join("raise") as world:
        with pytest.raises(ZeroDivisionError):
            world.once(lambda: 1 / 0)
        world.checkpoint()


def through_a_generator(steps):
    yield from steps


def by_next(steps):
    while (step := next(steps, None)) is not None:
        yield step


@pytest.mark.parametrize("is_named", [False, True])
@pytest.mark.parametrize("wrap", [lambda steps: steps, enumerate, through_a_generator, by_next])
def test_nothing_is_committed_after_an_exception_has_left_a_loop(wrap, is_named) -> None:
    def fail(world) -> None:
        named = wrap(world.steps(5)) if is_named else None
        for _ in named or wrap(world.steps(5)):
            raise KeyError

    with pytest.raises(hashferry.UsageError, match="out of step"), hashferry.join("raise") as world:
        with contextlib.suppress(KeyError):
            fail(world)
        with pytest.raises(hashferry.UsageError, match="out of step"):
            world.checkpoint()


def test_an_outer_loop_does_not_end_an_inner_one_whose_step_may_be_half_done() -> None:
    with pytest.raises(hashferry.UsageError, match="stop"), hashferry.join("loops") as world:
        for _ in world.steps(3):
            inner = world.steps(9)
            next(inner)


def test_a_loop_ends_early_by_break_return_stop_or_exit() -> None:
    def find(world):
        for number, _ in enumerate(world.steps()):
            if number == 2:
                return number
        return None

    with pytest.raises(SystemExit), hashferry.join("early") as world:
        assert find(world) == 2
        steps = world.steps()
        for _ in through_a_generator(steps):
            break
        steps.stop()
        world.checkpoint()
        for _ in world.steps():
            sys.exit(0)


def test_a_finally_commits_nothing_after_a_generator_expression_has_raised() -> None:
    with pytest.raises(hashferry.UsageError, match="half done"), hashferry.join("raise") as world:
        try:
            sum(1 / (2 - step) for step in world.steps(5))
        finally:
            world.checkpoint()


def test_a_clean_exit_does_not_forgive_a_step_that_raised() -> None:
    with pytest.raises(hashferry.UsageError, match="half done"), hashferry.join("raise") as world:
        with contextlib.suppress(KeyError):
            for _ in world.steps(5):
                raise KeyError
        sys.exit(0)


def test_the_next_section_ends_a_named_loop_that_a_break_has_left() -> None:
    with hashferry.join("named") as world:
        steps = world.steps(5)
        for _ in steps:
            break
        world.checkpoint()
        with pytest.raises(hashferry.UsageError, match="cannot go on"):
            next(steps)


def test_code_after_the_break_from_a_named_loop_is_between_steps() -> None:
    with pytest.raises(hashferry.UsageError, match="between steps"), hashferry.join("named") as world:
        table, steps = hashferry.Keys(world, "keys"), world.steps(5)
        for _ in steps:
            break
        count, steps = hashferry.Variable(world, "count", 0), world.steps(5)
        for _ in range(2):
            for count.value in steps:
                break
            table.send(np.arange(3))
        assert count.value == 1
        world.checkpoint()


def test_a_handler_may_call_the_function_that_raised_again() -> None:
    def solve(world, size):
        assert size < 10
        for _ in zip([], world.steps(), strict=False):
            pass
        return [world.once(lambda: size) for _ in world.steps(2)]

    with hashferry.join("retry") as world:
        try:
            solve(world, 100)
        except AssertionError:
            assert solve(world, 1) == [1, 1]


class Counted:
    def __init__(self, steps):
        self.steps = iter(steps)

    def __iter__(self):
        return self

    def __next__(self):
        return next(self.steps)


WRAPPERS = [lambda steps: zip(steps, "abcde", strict=False), enumerate, through_a_generator, by_next, Counted]


def commit_in_a_finally(world, loop):
    try:
        for _ in loop:
            raise KeyError
    finally:
        world.checkpoint()


def commit_after_the_handler(world, loop):
    with contextlib.suppress(KeyError):
        for _ in loop:
            raise KeyError
    world.checkpoint()


def commit_in_the_caller(world, loop):
    def fail():
        for _ in loop:
            raise KeyError

    with contextlib.suppress(KeyError):
        fail()
    world.checkpoint()


def commit_after_a_map(world, loop):
    results = map({}.__getitem__, loop)
    try:
        list(results)
    finally:
        world.checkpoint()


@pytest.mark.parametrize("wrap", WRAPPERS)
@pytest.mark.parametrize(
    "commit", [commit_in_a_finally, commit_after_the_handler, commit_in_the_caller, commit_after_a_map]
)
def test_nothing_is_committed_after_a_loop_over_a_named_wrapper_has_raised(wrap, commit) -> None:
    with contextlib.suppress(hashferry.UsageError), hashferry.join("raise") as world:
        loop = wrap(world.steps(5))
        with pytest.raises(hashferry.UsageError, match="out of step"):
            commit(world, loop)


@pytest.mark.parametrize("wrap", WRAPPERS)
def test_a_step_of_a_wrapped_loop_may_hold_sections_anywhere(wrap) -> None:
    def evaluations(world):
        for step in wrap(world.steps(2)):
            yield step
            world.checkpoint()

    with hashferry.join("nested") as world, ThreadPoolExecutor(1) as threads:
        loop, done = wrap(world.steps(3)), []
        for _ in loop:
            try:
                raise KeyError
            except KeyError:
                done.append(world.once(lambda: "handler"))
            finally:
                done.extend(world.once(lambda: "comprehension") for _ in world.steps(1))
            done.append(threads.submit(world.once, lambda: "thread").result())
        assert done == ["handler", "comprehension", "thread"] * 3
        results = evaluations(world)
        next(results)
        assert len(list(results)) == 1


def test_a_loop_that_next_drives_tells_a_handler_within_its_step_from_one_around_it() -> None:
    with pytest.raises(hashferry.UsageError, match="half done"), hashferry.join("by hand") as world:
        steps, caught = world.steps(5), []
        try:
            while (step := next(steps, None)) is not None:
                try:
                    raise KeyError
                except KeyError:
                    caught.append(world.once(lambda: 1))
                assert step < 2
        finally:
            assert caught == [1, 1, 1]
            world.checkpoint()


def test_nothing_is_committed_after_the_handler_around_a_loop_of_next() -> None:
    with contextlib.suppress(hashferry.UsageError), hashferry.join("by hand") as world:
        steps = world.steps(5)
        with contextlib.suppress(KeyError):
            next(steps)
            raise KeyError
        with pytest.raises(hashferry.UsageError):
            world.checkpoint()


def fail_in_a_while(steps):
    while (step := next(steps, None)) is not None:
        {0: 0}[step]


def after_a_while(world, steps):
    try:
        while True:
            {0: 0}[next(steps)]
    except KeyError:
        pass
    world.checkpoint()


def after_one_line(world, steps):
    with contextlib.suppress(KeyError):
        abs({}[next(steps)])
    world.checkpoint()


def after_a_named_map(world, steps):
    results = map({0: 0}.__getitem__, steps)
    with contextlib.suppress(KeyError):
        list(results)
    world.checkpoint()


def after_a_helper_has_asked(world, steps):
    with contextlib.suppress(KeyError):
        {}[(lambda: next(steps))()]
    world.checkpoint()


def after_a_helper_has_raised(world, steps):
    with contextlib.suppress(KeyError):
        fail_in_a_while(steps)
    world.checkpoint()


def after_a_helper_has_handled_it(world, steps):
    def helper():
        with contextlib.suppress(KeyError):
            fail_in_a_while(steps)

    helper()
    world.checkpoint()


def after_an_outer_handler(world, steps):
    with contextlib.suppress(KeyError):
        try:
            step = next(steps)
        except StopIteration:
            step = None
        raise KeyError(step)
    world.checkpoint()


def in_a_second_attempt(world, steps):
    for attempt in range(2):
        with contextlib.suppress(KeyError):
            if attempt:
                world.checkpoint()
            fail_in_a_while(steps)


@pytest.mark.parametrize(
    "commit",
    [
        after_a_while,
        after_one_line,
        after_a_named_map,
        after_a_helper_has_asked,
        after_a_helper_has_raised,
        after_a_helper_has_handled_it,
        after_an_outer_handler,
        in_a_second_attempt,
    ],
)
def test_nothing_is_committed_once_a_loop_with_no_for_has_raised(commit) -> None:
    with contextlib.suppress(hashferry.UsageError), hashferry.join("by hand") as world:
        steps = world.steps(5)
        with pytest.raises(hashferry.UsageError, match="half done"):
            commit(world, steps)


def test_a_step_with_no_for_may_hold_sections() -> None:
    def ask(steps):
        try:
            return next(steps)
        except StopIteration:
            return None

    def work(step):
        done.append(world.once(lambda: step))

    done: list[int] = []
    with hashferry.join("by hand") as world:
        # Enough for the interpreter to specialise the calls.
        for _ in world.steps(30):
            with contextlib.nullcontext():
                step = next(steps := world.steps(2), None)
                while step is not None:
                    work(step)
                    step = next(steps, None)
                steps = world.steps(2)
                while (step := ask(steps)) is not None:
                    work(step)
                steps = world.steps(2)
                while True:
                    with contextlib.nullcontext():
                        step = next(steps, None)
                    if step is None:
                        break
                    work(step)
                steps, clock = world.steps(2), types.SimpleNamespace()
                while True:
                    with contextlib.nullcontext():
                        clock.step = next(steps, None)
                    if clock.step is None:
                        break
                    work(clock.step)
                results = map(work, world.steps(2))
                list(results)
    assert done == [0, 1] * 150


def test_a_block_may_end_with_the_next_of_a_loops_iterator() -> None:
    with hashferry.join("iterator") as world:
        steps = iter(world.steps(1))
        with contextlib.nullcontext():
            next(steps)
        world.checkpoint()
        next(steps, None)


@pytest.mark.xfail(strict=True, raises=hashferry.UsageError, reason="a known issue: a wrapper may do the step's work")
def test_a_block_may_end_with_the_next_of_a_wrapper() -> None:
    with hashferry.join("wrapper") as world:
        steps = enumerate(world.steps(1))
        with contextlib.nullcontext():
            next(steps)
        world.checkpoint()
        next(steps, None)


ENDS_OF_BLOCKS = {
    "with": "with contextlib.nullcontext():\n    step = next(steps, None)",
    "try": "try:\n    step = next(steps)\nexcept StopIteration:\n    step = None",
    "attribute": "with contextlib.nullcontext():\n    step = next(solver.steps, None)",
}


def run_as_program(text: str, is_in_function: bool, **names: object) -> None:
    text = f"def main():\n{textwrap.indent(text, '    ')}\nmain()" if is_in_function else text
    exec(text, {"contextlib": contextlib, "types": types, **names})


def check_is_refused(text: str, is_in_function: bool, **names: object) -> None:
    """The program itself must be refused, and not only the end of its world."""
    with contextlib.suppress(hashferry.UsageError), hashferry.join("refused") as world:
        names["world"] = world
        with pytest.raises(hashferry.UsageError, match="half done"):
            run_as_program(text, is_in_function, **names)


@pytest.mark.parametrize("is_in_function", [False, True])
@pytest.mark.parametrize("block", ENDS_OF_BLOCKS.values(), ids=ENDS_OF_BLOCKS)
def test_the_steps_of_a_loops_iterator_may_hold_sections(block: str, is_in_function: bool) -> None:
    text = "steps = iter(world.steps(30))\nsolver = types.SimpleNamespace(steps=steps)\nwhile True:\n"
    text += textwrap.indent(f"{block}\nif step is None:\n    break\ndone.append(world.once(lambda: step))", "    ")
    done: list[int] = []
    with hashferry.join("iterator") as world:
        run_as_program(text, is_in_function, world=world, done=done)
    assert done == list(range(30))


@pytest.mark.parametrize("is_in_function", [False, True])
@pytest.mark.parametrize(
    ("before", "call"),
    [
        ("", "next(results)"),
        ("", "next(results, steps)"),
        ("", "next(results if world else steps)"),
        ("", "(fail if world else next)(steps)"),
        ("", "fail(steps)"),
        ("", "fail(next(steps))"),
        ("", "next(map(fail, steps))"),
        ("steps = results", "next(steps)"),
        ("steps = types.SimpleNamespace(results=results)", "next(steps.results)"),
        ("global next; next = fail", "next(steps)"),
    ],
)
def test_a_call_that_only_looks_like_the_next_of_an_iterator_may_have_raised(before, call, is_in_function) -> None:
    text = f"steps = iter(world.steps(5))\nresults = map(fail, steps)\n{before}\n"
    text += f"with contextlib.suppress(TypeError):\n    {call}\nworld.checkpoint()"
    # Given an iterator, this takes a step and then raises, with no frame of its own.
    fail = dict
    with contextlib.suppress(hashferry.UsageError), hashferry.join("iterator") as world:
        names = {"world": world, "fail": fail}
        with pytest.raises(hashferry.UsageError, match="half done"):
            run_as_program(text, is_in_function, **names)


def test_asking_an_iterator_for_a_step_keeps_no_variable_alive() -> None:
    with hashferry.join("iterator") as world:
        steps, array = iter(world.steps(1)), np.zeros(1)
        with contextlib.nullcontext():
            next(steps)
        reference = weakref.ref(array)
        del array
        if reference() is not None:
            pytest.fail("the array lives")
        next(steps, None)


def drop_after_a_for(world):
    pairs = enumerate(world.steps(5))
    with contextlib.suppress(KeyError):
        for _ in pairs:
            raise KeyError
    pairs = None
    world.checkpoint()


def drop_after_a_next(world):
    steps = iter(world.steps(5))
    with contextlib.suppress(KeyError):
        {}[next(steps)]
    del steps
    world.checkpoint()


def drop_after_a_map(world):
    loops = [map({}.__getitem__, world.steps(5))]
    with contextlib.suppress(KeyError):
        list(loops[0])
    loops.pop()
    world.checkpoint()


def drop_in_a_later_finally(world):
    steps = iter(world.steps(5))
    step = next(steps)
    try:
        raise KeyError(step)
    finally:
        del steps
        world.checkpoint()


def drop_after_a_later_handler(world):
    pairs = enumerate(world.steps(5))
    for _ in pairs:
        break
    pair = next(pairs)
    with contextlib.suppress(KeyError):
        raise KeyError(pair)
    pairs = None
    world.checkpoint()


@pytest.mark.parametrize(
    "commit",
    [drop_after_a_for, drop_after_a_next, drop_after_a_map, drop_in_a_later_finally, drop_after_a_later_handler],
)
def test_dropping_a_loop_that_has_raised_is_no_break(commit) -> None:
    with pytest.raises(hashferry.UsageError, match="half done"), hashferry.join("dropped") as world:
        commit(world)
        pytest.fail("it has committed")


def test_a_loop_may_be_left_from_within_blocks_or_cut_short_by_a_wrapper() -> None:
    def find(world):
        with contextlib.nullcontext():
            for step in world.steps():
                try:
                    raise KeyError
                except KeyError:
                    return step
                finally:
                    world.checkpoint()
        return None

    with hashferry.join("early") as world:
        # Enough for the interpreter to specialise the loops.
        for _ in world.steps(30):
            assert find(world) == 0
            with contextlib.nullcontext():
                for _ in world.steps():
                    with contextlib.suppress(KeyError):
                        break
                for _ in zip(world.steps(), "ab", strict=False):
                    pass
                assert [step for step in itertools.islice(world.steps(), 2)] == [0, 1]
                assert list(itertools.islice(world.steps(), 2)) == [0, 1]
                assert next(filter(None, world.steps())) == 1
            world.checkpoint()


def test_a_for_may_break_after_its_body_has_taken_further_steps() -> None:
    with hashferry.join("batches") as world:
        steps = world.steps()
        for _ in steps:
            assert next(steps) == 1
            break
        world.checkpoint()
        steps = world.steps()
        for _ in steps:
            assert list(itertools.islice(steps, 2)) == [1, 2]
            break
        world.checkpoint()


def test_a_call_may_cut_a_loop_short_through_a_wrapper() -> None:
    with hashferry.join("calls") as world:
        # Enough for the interpreter to specialise the calls.
        for _ in world.steps(30):
            assert dict(zip(world.steps(), "ab", strict=False)) == {0: "a", 1: "b"}
            assert [*zip(world.steps(), "a", strict=False)] == [(0, "a")]
            assert any(map(bool, world.steps()))
            assert 2 in world.steps()
            world.checkpoint()


PASSES_FOR_THE_END = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a known issue: it passes for the end of the wrapper"
)


@PASSES_FOR_THE_END
@pytest.mark.parametrize("is_in_function", [False, True])
@pytest.mark.parametrize(
    "loop",
    [
        "list(map(fail, world.steps(5)))",
        "list(filter(fail, world.steps(5)))",
        "for _ in map(fail, world.steps(5)): pass",
        "for _ in itertools.takewhile(fail, world.steps(5)): pass",
        "for _ in enumerate(map(fail, zip(world.steps(5), 'abcde'))): pass",
        "list(itertools.starmap(fail, enumerate(world.steps(5))))",
        "list(map(fail, itertools.islice(world.steps(5), 4)))",
        "results = map(fail, world.steps(5)); list(results)",
        "results = map(fail, world.steps(5)); next(results, None)",
        "results = map(fail, world.steps(5)); gc.collect(); list(results); del results",
        "results = map(fail, itertools.chain(world.steps(5))); gc.collect(); list(results); del results",
        "steps = iter(world.steps(5)); next(steps); list(map(fail, steps)); del steps",
    ],
)
def test_nothing_is_committed_after_a_step_under_map_has_raised_stop_iteration(loop, is_in_function) -> None:
    names = {"fail": lambda *_: next(iter([])), "itertools": itertools, "gc": gc}
    check_is_refused(f"{loop}\nworld.checkpoint()", is_in_function, **names)


@pytest.mark.xfail(
    sys.version_info >= (3, 12),
    strict=True,
    raises=pytest.fail.Exception,
    reason="a known issue: it passes for the end of the map",
)
@pytest.mark.parametrize("is_in_function", [False, True])
def test_nothing_is_committed_after_stop_iteration_under_map_in_a_comprehension(is_in_function) -> None:
    text = "[x for x in map(fail, world.steps(5))]\nworld.checkpoint()"
    check_is_refused(text, is_in_function, fail=lambda _: next(iter([])))


@pytest.mark.parametrize("wrap", [enumerate, itertools.chain])
def test_a_wrapped_loop_leaves_another_threads_unfinished_tuple_alone(wrap) -> None:
    with hashferry.join("thread") as world, ThreadPoolExecutor(1) as pool:
        heap = [[number] for number in range(300_000)]
        for _ in world.steps(60):
            batch = pool.submit(tuple, ([number] for number in range(100_000)))
            for _ in wrap(world.steps(2)):
                world.barrier()
            assert batch.result()[-1] == heap[99_999]


@pytest.mark.parametrize("wrap", [enumerate, itertools.chain])
def test_a_wrapped_loop_does_not_scan_the_heap(wrap, monkeypatch: pytest.MonkeyPatch) -> None:
    with hashferry.join("heap") as world, monkeypatch.context() as patch:
        patch.delattr(gc, "get_objects")
        patch.delattr(gc, "get_referrers")
        assert len(list(wrap(world.steps(2)))) == 2


def test_a_loop_under_map_may_run_out_break_or_be_stopped() -> None:
    def work(step):
        return world.once(lambda: step)

    with hashferry.join("map") as world:
        other = map(work, range(3))
        # Enough for the interpreter to specialise the loops.
        for _ in world.steps(30):
            assert list(map(work, world.steps(2))) == [0, 1]
            for step in map(work, world.steps()):
                world.checkpoint()
                if step == 1:
                    break
            steps = world.steps()
            assert any(map(work, steps))
            steps.stop()
            for _ in itertools.takewhile(lambda step: step < 2, world.steps()):
                pass
            for _ in zip(world.steps(), map(abs, [1]), strict=False):
                pass
            results = map(work, world.steps(2))
            assert [next(results), next(results), next(results, None)] == [0, 1, None]
            world.checkpoint()
        assert next(other) == 0


@pytest.mark.xfail(
    sys.version_info < (3, 12),
    strict=True,
    raises=hashferry.UsageError,
    reason="a known issue: its frame outlives its loop",
)
def test_a_zip_may_cut_the_loop_of_a_comprehension_short() -> None:
    with hashferry.join("comprehension") as world:
        assert [step for step, _ in zip(world.steps(), "ab", strict=False)] == [0, 1]
        world.checkpoint()


def return_when_closed(steps):
    for step in steps:
        try:
            yield step
        except GeneratorExit:
            return


def break_when_closed(steps):
    for step in steps:
        with contextlib.suppress(GeneratorExit):
            yield step
            continue
        break


def return_on_anything(steps):
    for step in steps:
        try:
            yield from [step]
        except BaseException:
            return


def break_in_a_bare_except(steps):
    for step in steps:
        try:
            with contextlib.nullcontext():
                yield step
        except IndexError:
            raise
        except:  # noqa: E722
            break


def return_on_one_of_several(steps):
    for step in steps:
        try:
            yield from [step]
        except (
            KeyboardInterrupt,
            GeneratorExit,
        ):
            return


def return_under_another_name(steps, closing=GeneratorExit):
    for step in steps:
        try:
            yield step
        except closing:
            return


class Swallowing(contextlib.AbstractContextManager):
    def __exit__(self, *_):
        return True


def break_after_swallowing(steps):
    for step in steps:
        with Swallowing():
            yield step
            continue
        break


def go_on_when_closed(steps):
    is_closed = False
    for step in steps:
        if is_closed:
            continue
        try:
            yield step
        except GeneratorExit:
            is_closed = True


PASSES_FOR_HANDLED = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a known issue: the step seems to have handled its own exception"
)


@pytest.mark.parametrize(
    "wrap",
    [
        return_when_closed,
        break_when_closed,
        return_on_anything,
        break_in_a_bare_except,
        return_on_one_of_several,
        pytest.param(return_under_another_name, marks=PASSES_FOR_HANDLED),
        pytest.param(break_after_swallowing, marks=PASSES_FOR_HANDLED),
        pytest.param(go_on_when_closed, marks=PASSES_FOR_HANDLED),
    ],
)
@pytest.mark.parametrize(
    "loop",
    [
        "for step in wrap(world.steps(5)): {}[step]",
        "sum({}[step] for step in wrap(world.steps(5)))",
        "list(map({}.__getitem__, wrap(world.steps(5))))",
    ],
)
def test_a_generator_that_catches_its_closing_does_not_end_its_loop(wrap, loop) -> None:
    text = f"with contextlib.suppress(KeyError):\n    {loop}\nworld.checkpoint()"
    check_is_refused(text, True, wrap=wrap)


def test_a_generator_may_break_after_a_block_around_its_yield() -> None:
    def timed(steps):
        for step in steps:
            with contextlib.nullcontext():
                yield step
            if step == 1:
                break

    def tidy(steps):
        for step in steps:
            try:
                yield step
            except GeneratorExit:
                print("closed")
                raise
            if step == 1:
                break

    def until_it_fails(steps):
        for step in steps:
            try:
                yield [0, 1][step]
            except IndexError:
                return

    with hashferry.join("generators") as world:
        # Enough for the interpreter to specialise the loops.
        for _ in world.steps(30):
            for wrap in (timed, tidy, until_it_fails):
                for _ in wrap(world.steps()):
                    world.checkpoint()
                assert list(wrap(world.steps())) == [0, 1]
                assert sum(step for step in wrap(world.steps())) == 1
                loop = wrap(world.steps())
                assert [next(loop), next(loop), next(loop, None)] == [0, 1, None]
                world.checkpoint()


def break_after_yield_from(steps):
    for step in steps:
        yield from [step]
        if step == 1:
            break


def break_within_a_handler_of_its_closing(steps):
    try:
        for step in steps:
            with np.errstate(all="ignore"):
                yield step
            if step == 1:
                break
    except GeneratorExit:
        print("closed")


def break_after_a_handler_of_something_else(steps):
    try:
        for step in steps:
            try:
                yield step
            except (IndexError, KeyError):
                print("failed")
            if step == 1:
                break
    except BaseException:
        print("failed")
        raise


def break_after_a_handler_of_anything(steps):
    for step in steps:
        with contextlib.suppress(BaseException):
            yield step
        if step == 1:
            break


MAY_HAVE_BEEN_CLOSED = pytest.mark.xfail(
    strict=True, raises=hashferry.UsageError, reason="a known issue: its closing could have led there"
)


@pytest.mark.parametrize(
    "wrap",
    [
        break_after_yield_from,
        break_within_a_handler_of_its_closing,
        break_after_a_handler_of_something_else,
        pytest.param(break_after_a_handler_of_anything, marks=MAY_HAVE_BEEN_CLOSED),
    ],
)
def test_a_generator_that_has_not_been_closed_may_break(wrap) -> None:
    with hashferry.join("generators") as world:
        # Enough for the interpreter to specialise the loops.
        for _ in world.steps(30):
            assert [step for step in wrap(world.steps(5))] == [0, 1]
            world.checkpoint()


BREAK_AFTER_A_GROUP = """
def wrap(steps):
    for step in steps:
        try:
            yield step
        except* ValueError:
            pass
        if step == 1:
            break
"""

if sys.version_info >= (3, 11):

    @MAY_HAVE_BEEN_CLOSED
    def test_so_may_one_whose_yield_is_under_a_handler_of_groups() -> None:
        exec(BREAK_AFTER_A_GROUP, names := {})
        test_a_generator_that_has_not_been_closed_may_break(names["wrap"])


async def break_after_await(steps):
    for step in steps:
        await asyncio.sleep(0)
        yield step
        if step == 1:
            break


async def break_after_async_for(steps):
    async def source():
        yield

    for step in steps:
        async for _ in source():
            yield step
        if step == 1:
            break


@pytest.mark.parametrize("wrap", [break_after_await, break_after_async_for])
def test_an_asynchronous_generator_may_break(wrap) -> None:
    async def drive():
        return [step async for step in wrap(world.steps(5))]

    with hashferry.join("asynchronous") as world:
        assert asyncio.run(drive()) == [0, 1]
        world.checkpoint()


class WithProperty:
    step = property(fset=lambda _, step: {}[step])


class WithSetattr:
    def __setattr__(self, name, step):
        raise KeyError(step)


class WithSlots:
    __slots__ = ("step",)


@pytest.mark.parametrize("is_in_function", [False, True])
@pytest.mark.parametrize("kind", [WithProperty, WithSetattr])
@pytest.mark.parametrize("steps", ["world.steps(5)", "iter(world.steps(5))"])
@pytest.mark.parametrize("ask", ["solver.step = next(steps)", "for solver.step in steps: pass"])
def test_nothing_is_committed_after_a_setter_has_raised(ask, steps, kind, is_in_function) -> None:
    text = f"solver, steps = kind(), {steps}\nwith contextlib.suppress(KeyError):\n    {ask}\nworld.checkpoint()"
    check_is_refused(text, is_in_function, kind=kind)


def test_a_block_may_end_by_storing_its_step_in_a_plain_attribute() -> None:
    with hashferry.join("attributes") as world:
        slots, variable, steps = WithSlots(), hashferry.Variable(world, "step", 0), world.steps(2)
        with contextlib.nullcontext():
            slots.step = next(steps)
        world.checkpoint()
        with contextlib.nullcontext():
            variable.value = next(steps)
        world.checkpoint()
        next(steps, None)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a known issue: its variables are not looked at")
def test_nothing_is_committed_after_a_setter_has_raised_in_a_function_that_calls_locals() -> None:
    text = "solver, steps = kind(), world.steps(5)\nlocals()\n"
    text += "with contextlib.suppress(KeyError):\n    solver.step = next(steps)\nworld.checkpoint()"
    check_is_refused(text, True, kind=WithProperty)


@pytest.mark.parametrize("is_in_function", [False, True])
@pytest.mark.parametrize(
    "text",
    [
        "steps = iter(world.steps())\nnext(steps)\nsteps = iter(world.steps(5))\nlist(steps)",
        "for _ in world.steps():\n    inner = world.steps(5)\n    break\nlist(inner)",
        "inner = []\nfor _ in world.steps(2):\n    list(inner)\n    inner = world.steps(5)",
        "outer = world.steps()\nnext(outer)\ninner = world.steps(5)\nouter.stop()\nlist(inner)",
    ],
)
def test_a_loop_that_has_ended_before_its_first_step_does_not_pass_for_empty(text, is_in_function) -> None:
    check_is_refused(text, is_in_function)


def test_nothing_is_committed_after_a_retry_has_replaced_the_loop_that_raised() -> None:
    def solve():
        solver.steps = iter(world.steps(5))
        while (step := next(solver.steps, None)) is not None:
            {}[step]

    with contextlib.suppress(hashferry.UsageError), hashferry.join("retry") as world:
        solver = types.SimpleNamespace()
        for _ in range(2):
            with contextlib.suppress(KeyError, hashferry.UsageError):
                solve()
        with pytest.raises(hashferry.UsageError, match="half done"):
            world.checkpoint()


def test_a_loop_may_end_before_its_first_step() -> None:
    with hashferry.join("unused") as world:
        for _ in world.steps(2):
            unused = world.steps(5)
        stopped = world.steps(5)
        stopped.stop()
        assert list(stopped) == []
        del unused
        world.checkpoint()
