"""Tapes, and their example."""

import json
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import hashferry
from solvers import pairing
from support import ROOT, command, kill_once, run_ranks

EXAMPLE = ROOT / "examples/python/sparse_layers.py"


def test_the_example_matches_the_reference_through_a_kill_and_through_restarts(tmp_path: Path) -> None:
    job, sizes = tmp_path / "job.json", {"terms": 30_000, "layers": 400, "one_in": 100, "evaluations": 40}
    job.write_text(json.dumps({"kind": "synthetic", "pattern": "uniform", "values": "u64"} | sizes))
    right = json.loads(command("reference", job, "--json").stdout)["evaluations"][-1]
    assert json.loads(kill_once("the backward replay took", EXAMPLE, *sizes.values())) == right
    tested = command("test-resume", "-n", 2, "--every", 4, "--", sys.executable, EXAMPLE, 3000, 30, 60, 1)
    assert tested.stdout.startswith("the result is the same"), tested.stderr


@pytest.mark.parametrize("has_tags", [False, True])
def test_factors_go_by_layer_or_by_tag_and_backward_is_the_transpose(has_tags: bool) -> None:
    count, layers, random = 200, 40, np.random.default_rng(1)
    sends, factors = random.integers(count, size=(layers, 2, 5)), np.exp(1j * np.arange(count))
    matrix = np.eye(count, dtype=complex)
    for layer, (sources, targets) in enumerate(sends):
        np.add.at(matrix, targets, factors[sources if has_tags else [layer], None] * matrix[sources])

    def solver(world: hashferry.World) -> None:
        table = hashferry.Keys(world, "keys")
        column = table.column("values", 1, complex)
        tape = hashferry.AddTape(world, "tape", complex, targets="hot", has_tags=has_tags)

        def record(layer: int) -> None:
            sources, targets = sends[layer][:, world.owns(table.hashes(sends[layer, 0]))].copy()
            tape.record(
                table.find(sources), targets, table.hashes(targets), table.find, tags=sources if has_tags else None
            )

        def check(direction: str, axis: int) -> None:
            world.once(lambda: column.values.fill(1))
            tape.replay(column, direction=direction, factors=declared if axis else factors)
            assert world.once(lambda: column.values == pytest.approx(matrix.sum(axis)[table.keys()]))

        declared = hashferry.Variable.shared(world, "factors", factors)
        world.once(lambda: table.insert_own(np.arange(count)))
        world.steps(layers, record)
        tape.finish(table.find)
        check("forward", 1)
        check("backward", 0)

    hashferry.run_in_threads(3, solver)


def test_pairs_give_a_loss_and_its_gradient_and_resume() -> None:
    def loss(change: np.ndarray) -> float:
        keys, values = np.arange(64), np.full(64, 1 + change[0])
        for layer, angle in enumerate(pairing.ANGLES + change[1:]):
            firsts = keys[pairing.asks(keys, layer)]
            pairs = np.column_stack([firsts, firsts ^ pairing.SHIFTS[layer]])
            turned = pairing.rotated(angle * (firsts % 4), values[pairs])
            values *= pairing.damping(keys)
            values[pairs] = turned
        return values[1::2] @ values[1::2]

    changes = 1e-6 * np.eye(1 + pairing.LAYERS)
    right = [loss(0 * changes[0]), *((loss(change) - loss(-change)) / 2e-6 for change in changes)]
    assert json.loads(run_ranks("-n 3", Path(pairing.__file__)).stdout) == pytest.approx(right, abs=1e-6)
    tested = command("test-resume", "-n", 2, "--every", 3, "--", sys.executable, pairing.__file__)
    assert tested.stdout.startswith("the result is the same"), tested.stderr


class Lopsided(pairing.Kernel):
    def turn(self, layers: np.ndarray, tags: np.ndarray, values: np.ndarray) -> np.ndarray:
        return values[:, 0]


def added(
    world: hashferry.World, name="values", dtype=float, **changes: Any
) -> tuple[hashferry.Column, hashferry.AddTape]:
    table, one = hashferry.Keys(world, "keys"), np.array([1])
    column, tape = table.column(name, 1.0, dtype), hashferry.AddTape(world, "tape")
    world.once(lambda: tape.record(one - 1, one, table.hashes(one), **({"resolve": table.insert} | changes)))
    tape.finish(table.insert)
    return column, tape


def replay(column: hashferry.Column, tape: hashferry.AddTape, **options: Any) -> None:
    tape.replay(column, **options)


MISTAKES: list[tuple[Callable[[hashferry.World], object], type[Exception], str]] = [
    (lambda world: added(world, resolve=lambda keys: keys[:0]), ValueError, "one for each key"),
    (lambda world: added(world, resolve=lambda _: 1 / 0), ZeroDivisionError, "division"),
    (lambda world: added(world, weights=np.ones(1)), ValueError, "has_weights"),
    (lambda world: added(world)[1].replay(np.ones(1)), TypeError, "the column itself"),
    (lambda world: replay(*added(world, name=None)), ValueError, "declared state"),
    (lambda world: replay(*added(world, dtype=np.int64)), TypeError, "must be float64"),
    (lambda world: replay(*added(world), factors=np.ones(0)), IndexError, "tag 0"),
    (lambda world: hashferry.AddTape(world, "tape", str), TypeError, "cannot hold"),
    (lambda world: pairing.compiled(world)[1].forward(np.ones(64), Lopsided()), ValueError, "result of turn"),
    (lambda world: pairing.compiled(world)[1].forward(np.ones(64), object()), AttributeError, "idle"),
]


@pytest.mark.parametrize(("mistake", "kind", "words"), MISTAKES)
def test_a_mistake_raises(mistake: Callable[[hashferry.World], object], kind: type[Exception], words: str) -> None:
    with pytest.raises(kind, match=words), hashferry.join("mistake") as world:
        mistake(world)


def test_a_wrong_length_leaves_the_world_usable() -> None:
    with hashferry.join("lengths") as world:
        table = hashferry.Keys(world, "keys")
        values, tape = table.column("values", 1.0), hashferry.AddTape(world, "tape", has_tags=True)
        short, keys = hashferry.Keys(world, "no keys").column("short", 1.0), np.arange(4)

        def record() -> None:
            table.insert(keys)
            with pytest.raises(ValueError, match="4 tags"):
                tape.record(keys, keys, table.hashes(keys), table.insert, tags=keys[:2])
            tape.record(keys, keys, table.hashes(keys), table.insert, tags=keys)

        world.once(record)
        tape.finish(table.insert)
        with pytest.raises(ValueError, match="4 slots"):
            tape.replay(short)
        tape.replay(values)
        assert world.once(lambda: values.values.tolist()) == [2] * 4
