"""No value loses more than rounding on its way into the library."""

import numpy as np
import pytest

import hashferry
from hashferry import UsageError, run_in_threads
from support import run_ranks

PAIR = np.dtype([("count", "i4"), ("x", "f8")])


def assigned(dtype, values):
    with hashferry.join("casts") as world:
        table = hashferry.Keys(world, "keys")
        column = table.column("column", np.zeros((), dtype))
        world.once(lambda: table.insert_own(np.arange(2)))
        world.once(lambda: setattr(column, "values", values))
        return world.once(lambda: column.values.tolist())


@pytest.mark.parametrize(
    ("dtype", "values", "expected"),
    [
        (int, np.array([1.0, 2.0]), [1, 2]),
        ("u8", np.arange(2), [0, 1]),
        ("u8", [1, 2**64 - 1], [1, 2**64 - 1]),
        ("i1", 3, [3, 3]),
        (bool, [0, 1], [False, True]),
        ("f4", np.array([0.1, np.inf]), [np.float32(0.1), np.inf]),
        (float, np.array([1, 2 + 1e-17j]), [1, 2]),
        (complex, [1, 2.5], [1, 2.5]),
        ("S3", ["ab", "abc"], [b"ab", b"abc"]),
        (PAIR, (1, 0.5), [(1, 0.5)] * 2),
        (PAIR, np.ones(2, "i8, f4"), [(1, 1.0)] * 2),
    ],
)
def test_a_column_takes_what_it_can_hold(dtype, values, expected):
    assert assigned(dtype, values) == expected


@pytest.mark.parametrize(
    ("dtype", "values"),
    [
        (int, np.array([1, 0.5])),
        (int, 0.5),
        (int, np.array([np.nan, 1])),
        ("i4", np.array([1, 2**40])),
        ("u8", np.array([1, -1])),
        (bool, np.array([0.5, 1])),
        (float, np.array([1, 1j])),
        (float, np.ma.array([1.0, 2.0], mask=[0, 1])),
        ("S3", ["ab", "abcd"]),
        (PAIR, np.full(2, 0.5, "f8, f8")),
        (PAIR, [(1.5, 2), (2, 1)]),
    ],
)
def test_a_column_refuses_what_it_would_change(dtype, values):
    with pytest.raises(ValueError, match="the assigned value"):
        assigned(dtype, values)
    with hashferry.join("casts") as world, pytest.raises(ValueError, match="the fill"):
        hashferry.Keys(world, "keys").column("column", values, dtype)


def test_a_fill_is_checked_against_a_dtype_with_a_shape():
    with hashferry.join("casts") as world, pytest.raises(ValueError, match="the fill"):
        hashferry.Keys(world, "keys").column("column", 0.5, "3i4")


def test_a_list_of_integers_is_not_reduced_as_floats():
    assert run_in_threads(2, lambda world: world.all_reduce([2**63 + 1, 1], "max").tolist())[0] == [2**63 + 1, 1]


def test_a_sum_of_pythons_integers_never_wraps():
    assert run_in_threads(3, lambda world: world.all_reduce(2**62)) == [3 * 2**62] * 3
    assert run_in_threads(2, lambda world: world.all_reduce([2**62, np.int64(2**62)][world.rank])) == [2**63, -(2**63)]
    assert run_in_threads(2, lambda world: world.all_reduce([-5, 2**61]).tolist()) == [[-10, 2**62]] * 2
    for values in [2**62], [1, 2**62], [-(2**63), 0], 2**63:
        with pytest.raises(UsageError, match="does not fit in 64 bits"):
            run_in_threads(2, lambda world, values=values: world.all_reduce(values))


def test_a_mask_is_not_dropped():
    masked = np.ma.array([1.0, 2.0], mask=[0, 1])
    with hashferry.join("casts") as world:
        for call in world.all_reduce, world.broadcast, lambda rows: world.open_round(np.zeros(2, "u4"), rows):
            call(np.ma.array([1.0, 2.0]))
            with pytest.raises(ValueError, match="mask would be lost"):
                call(masked)


def test_a_propagator_drops_no_imaginary_part():
    def value(coefficient=1, scale=1, angle=0, worth=1):
        with hashferry.join("casts") as world:
            circuit = hashferry.Circuit(words=1, parameters=1)
            circuit.term(1, coefficient)
            circuit.gate(2, 2, parameter=0, scale=scale)
            rules = {"is_negative": lambda _, keys: keys[:, 0] > 9, "worth": lambda keys: np.full(len(keys), worth)}
            return hashferry.Propagator(world, circuit, [0.5], **rules)(np.array([angle]))[0]

    assert value(*np.full(4, 2, complex)) == 4
    for name in "coefficient", "scale", "angle", "worth":
        with pytest.raises(ValueError, match="must be real"):
            value(**{name: np.complex128(1 + 1j)})


RESHAPED = """
import os
import numpy as np
import hashferry

with hashferry.join("reshaped") as world:
    column = hashferry.Keys(world, "keys").column("rows", np.ones(6).reshape(int(os.environ["ROWS"]), -1))
    world.checkpoint()
"""


def test_rows_do_not_come_back_in_another_shape(tmp_path, monkeypatch):
    (program := tmp_path / "reshaped.py").write_text(RESHAPED)
    for rows, is_refused in ("2", False), ("3", True), ("2", False):
        monkeypatch.setenv("ROWS", rows)
        ended = run_ranks(f"-n 1 --dir {tmp_path}/state", program)
        assert (ended.returncode, "shape [2, 3]" in ended.stderr) == (is_refused, is_refused), ended.stderr
