"""What a solver is told when it gets something wrong."""

import numpy as np
import pytest

import hashferry
from hashferry import Table, UsageError, World, run_in_threads

HASHES = np.arange(4, dtype=np.uint32) << 30
SLOTS = np.arange(4)


def prepare(world: World) -> tuple[hashferry.Route, int]:
    route, arrived = world.open_round(HASHES, SLOTS)
    return route, world.retain(route, SLOTS, arrived, source_tags=SLOTS)


@pytest.mark.parametrize(
    ("call", "kind", "message"),
    [
        ("world.open_round(SLOTS, SLOTS)", TypeError, "hashes must be uint32, not int64"),
        ("world.open_round([1, 2], SLOTS)", TypeError, "hashes must be a numpy array, not list"),
        ("world.open_round(HASHES, SLOTS[:3])", ValueError, "records has 3 rows, but needs 4"),
        ("world.open_round(HASHES, [1, 2, 3, 4])", TypeError, "records must be a numpy array, or a list of bytes"),
        ("world.open_round(HASHES, [b''])", ValueError, "4 hashes need as many records"),
        ("world.open_round(HASHES, SLOTS.astype(object))", TypeError, "not plain data"),
        ("world.open_round(HASHES, np.ones((4, 0)))", ValueError, "hold no bytes"),
        ("world.open_round(HASHES.reshape(2, 2), SLOTS)", ValueError, "hashes must have one axis, not 2"),
        ("world.forward(route, x[::-1])", ValueError, "values must be C-contiguous"),
        ("world.forward(route, np.zeros(33, 'u1')[1:].view('f8'))", ValueError, "aligned"),
        ("world.forward(route, x.astype('>f8'))", TypeError, "native byte order, not >f8"),
        ("world.forward(route, x > 0)", TypeError, "not bool"),
        ("world.backward(route, x[:1])", ValueError, "one for each record that arrived"),
        ("world.keep(route, SLOTS, SLOTS)", TypeError, "sent must be bool"),
        ("world.retain(route, SLOTS - 1, SLOTS)", ValueError, "sources must be from 0"),
        ("world.retain(route, SLOTS, SLOTS << 32)", ValueError, "targets must be from 0"),
        ("world.retain(route, x, SLOTS)", TypeError, "sources must hold integers, not float64"),
        ("world.retain(route, SLOTS, SLOTS, target_tags=SLOTS[:2])", ValueError, "target_tags has 2 rows"),
        ("world.replay(layer, x, x.astype('f4'))", TypeError, "target must be float64 as source is, not float32"),
        ("world.replay(layer, x, np.ones((4, 2)))", ValueError, "1 values a slot, but target has 2"),
        ("world.replay(layer, np.frombuffer(bytes(32)))", ValueError, "target is read-only"),
        ("world.replay(layer, x, direction='up')", ValueError, "not 'up'"),
        ("world.replay(layer, x, send_factors=SLOTS)", TypeError, "send_factors must be float64, not int64"),
        ("world.replay(layer, x, receive_factors=x[1:])", ValueError, "must not share memory"),
        ("world.open_layer(9)", UsageError, "layer 9"),
        ("world.all_reduce(1, 'mean')", ValueError, "not 'mean'"),
        ("world.all_reduce('one')", TypeError, "must hold integers"),
        ("world.broadcast(x, root=1)", ValueError, "no rank 1"),
        ("world.zeros(3, object)", TypeError, "not plain data"),
        ("world.zeros((1 << 40, 1 << 40))", hashferry.BudgetError, "out of budget"),
        ("world.safe_point(append={'steps': [1]})", TypeError, "'steps' can be appended only if"),
        ("world.safe_point({'x': x}, append={'x': x})", UsageError, "'x' is saved twice"),
        ("world.safe_point({'open': (n for n in x)})", TypeError, "cannot pickle"),
        ("Table(world).insert(x)", TypeError, "keys must be uint64 or int64, not float64"),
        ("Table(world, 2).find(SLOTS)", ValueError, "each key must have 2 words, not 1"),
        ("Table(world).keys(SLOTS)", IndexError, "slot 0 is out of range for 0 keys"),
        ("Table(world, 0)", ValueError, "at least one word"),
        ("hashferry.LinearHash(1)(SLOTS.reshape(2, 2))", ValueError, "each key must have 1 words, not 2"),
    ],
)
def test_a_bad_argument_is_named_and_leaves_the_world_usable(call: str, kind: type[Exception], message: str) -> None:
    with hashferry.join("mistakes") as world:
        (route, layer), x = prepare(world), np.ones(4)
        with pytest.raises(kind, match=message):
            eval(call, globals(), {"world": world, "route": route, "layer": layer, "x": x, "Table": Table})
        world.replay(layer, x)
        assert x.tolist() == [2] * 4


@pytest.mark.parametrize(
    ("source", "target", "factors", "message"),
    [
        (3, 4, 4, "layer 1 has slot 3, but source has only 3 rows"),
        (4, 0, 4, "layer 1 has slot 3, but target has only 0 rows"),
        (4, 4, 2, "layer 1 has tag 3, but send_factors has only 2 rows"),
    ],
)
def test_a_failed_replay_ends_the_job_even_if_it_is_caught(
    source: int, target: int, factors: int, message: str
) -> None:
    def solver(world: World) -> None:
        with pytest.raises(IndexError, match=message):
            world.replay(prepare(world)[1], np.ones(source), np.ones(target), send_factors=np.ones(factors))
        with pytest.raises(UsageError, match="out of step"):
            world.commit()

    with pytest.raises(UsageError, match=message):
        run_in_threads(1, solver)


def test_a_partner_gets_no_values_from_a_replay_that_could_not_read_them() -> None:
    finished = []

    def solver(world: World) -> None:
        world.replay(prepare(world)[1], np.ones(1 if world.rank == 1 else 4))
        finished.append(world.rank)

    with pytest.raises(IndexError):
        run_in_threads(2, solver)
    assert finished == []


def test_an_empty_sum_is_not_mistaken_for_a_float() -> None:
    with pytest.raises(UsageError, match="different types"):
        run_in_threads(3, lambda world: world.all_reduce(sum([0.5] * world.rank)))


def test_a_world_is_used_only_within_its_block() -> None:
    world = hashferry.join("block")
    with pytest.raises(UsageError, match="`with` block"):
        world.barrier()
    with world:
        world.safe_point()
        with pytest.raises(UsageError, match="before the first safe point"):
            world.restore("x", 0)
    with pytest.raises(UsageError, match="has left the job"):
        world.barrier()


def test_a_replay_that_is_never_finished_fails_the_job() -> None:
    with pytest.raises(UsageError, match="must be finished"):
        run_in_threads(1, lambda world: world.begin(prepare(world)[1], np.ones(4)))


@pytest.mark.parametrize("call", ["all_reduce", "operation", "broadcast", "open_round", "forward", "backward"])
def test_ranks_that_differ_in_a_dtype_or_an_operation_are_refused(call: str) -> None:
    def solver(world: World) -> None:
        hashes, own = np.array([0, 2**32 - 1], np.uint32), np.ones(2, np.int64 if world.rank else np.float64)
        route, _ = world.open_round(hashes, own if call == "open_round" else hashes)
        if call in ("all_reduce", "broadcast"):
            getattr(world, call)(own)
        elif call in ("forward", "backward"):
            getattr(world, call)(route, own)
        else:
            world.all_reduce(1.0, "max" if world.rank and call == "operation" else "sum")

    with pytest.raises(UsageError, match="different types of value or different operations"):
        run_in_threads(2, solver)


@pytest.mark.parametrize("call", ["all_reduce", "broadcast", "open_round", "forward", "backward"])
def test_ranks_that_differ_in_a_shape_are_refused(call: str) -> None:
    def solver(world: World, shapes: list[tuple[int, ...]]) -> None:
        hashes, own = np.array([0, 2**32 - 1], np.uint32), np.ones(shapes[world.rank])
        route, _ = world.open_round(hashes, own if call == "open_round" else hashes)
        if call != "open_round":
            getattr(world, call)(*([route] if call.endswith("ward") else []), own)

    run_in_threads(2, lambda world: solver(world, [(2, 6), (2, 1, 6)]))
    with pytest.raises(UsageError, match="different types"):
        run_in_threads(2, lambda world: solver(world, [(2, 2, 3), (2, 3, 2)]))


def test_ranks_that_differ_in_the_seed_of_a_tables_hash_are_refused() -> None:
    with pytest.raises(UsageError, match="different types"):
        run_in_threads(2, lambda world: hashferry.Keys(world, "keys", hash=hashferry.LinearHash(seed=world.rank)))


def test_gaps_between_fields_are_neither_hashed_nor_sent() -> None:
    inner = np.dtype([("small", "u1"), ("large", "u4")], align=True)
    rows = np.zeros(60, [("site", "u4"), ("weight", "f8"), ("pair", inner, 2)])
    rows.view(np.uint8)[:] = np.arange(rows.nbytes) % 251
    rows["site"], rows["pair"]["small"], rows["pair"]["large"] = np.arange(60) % 5, 1, 2
    keys = rows[["site", "pair"]]

    def solver(world: World) -> list[int]:
        world.open_round(hashferry.mixing_hash(keys[:0]), keys[:0])
        return world.open_round(hashferry.mixing_hash(keys), keys, combine=True)[1]["site"].tolist()

    # Each site has one owner, which gets one record of it from each rank.
    arrived = run_in_threads(3, solver)
    assert sorted(site for sites in arrived for site in set(sites)) == [0, 1, 2, 3, 4]
    assert sum(map(len, arrived)) == 15


def test_equal_dtypes_need_not_be_made_in_the_same_way() -> None:
    aligned = np.dtype([("small", "u1"), ("large", "u8")], align=True)
    by_offsets = np.dtype({"names": ["small", "large"], "formats": ["u1", "u8"], "offsets": [0, 8]})
    dtypes = [aligned, by_offsets, np.dtype((np.record, by_offsets))]
    run_in_threads(3, lambda world: world.broadcast(np.zeros(2, dtypes[world.rank])))


def test_equal_long_doubles_have_one_hash() -> None:
    keys = np.ones(2, np.longdouble)
    if np.finfo(np.longdouble).nmant == 63:
        keys.view(np.uint8)[-1] ^= 1
    assert len(set(hashferry.mixing_hash(keys))) == 1
