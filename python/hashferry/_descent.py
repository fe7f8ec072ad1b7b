"""L-BFGS within a box. Unlike SciPy's, it keeps the curvature that it has learnt from one search for the next.

No test or step in it depends on the function's units or on a constant.
"""

import collections
import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Vector = NDArray[np.float64]

# The steps from which the curvature is learnt. The usual 10 stall in narrow valleys, and evaluations cost more.
REMEMBERED_STEPS = 50

# No parameter is taken to be this much softer or stiffer than the median. Long steps in flat ones find worse minima.
SCALE_SPREAD = 3

# Wolfe's conditions: a step gains this share of what its first slope promises, and ends on less than this share of it.
GAIN_SHARE = 1e-4
SLOPE_SHARE = 0.9

# Each try shortens a step by at least half, or makes it four times as long.
MOST_TRIES = 20

# SciPy's limit too. The next search goes on from there.
MOST_STEPS = 15_000


class Sample(NamedTuple):
    point: Vector
    value: float
    slopes: Vector
    growth: float = 1.0


Function = Callable[[Vector], Sample]


def dot(one: Vector, other: Vector) -> float:
    """The sum of BLAS would depend on the processor and on its threads."""
    return float((one * other).sum())


def unit_of(vector: Vector) -> float:
    """A power of two near its largest entry. Squares in that unit neither overflow nor vanish, and no bit changes."""
    return math.ldexp(0.5, math.frexp(np.abs(vector).max())[1])


def norm(vector: Vector) -> float:
    unit = unit_of(vector)
    return unit * math.sqrt(dot(vector / unit, vector / unit))


class Curvature:
    """What the latest steps have shown of the Hessian."""

    def __init__(self) -> None:
        self._steps: collections.deque[tuple[Vector, Vector, float]] = collections.deque(maxlen=REMEMBERED_STEPS)
        self._diagonal: Vector | None = None

    def learn(self, start: Sample, end: Sample) -> None:
        step, change = end.point - start.point, end.slopes - start.slopes
        if not is_convex(step, change):
            return
        self._steps.append((step, change, dot(step, change)))
        # Parameters may differ widely in stiffness, so each has a scale of its own (Gilbert and Lemaréchal's update).
        diagonal = np.full_like(step, unit_of(change)) if self._diagonal is None else self._diagonal
        diagonal = diagonal * (dot(change, change / diagonal) / dot(step, change))
        pushed = diagonal * step
        updated = diagonal + change * (change / dot(step, change)) - pushed * (pushed / dot(step, pushed))
        typical = float(np.sort(updated)[len(updated) // 2])
        self._diagonal = np.clip(updated, typical / SCALE_SPREAD, typical * SCALE_SPREAD) if typical > 0 else diagonal

    def forget(self) -> bool:
        """Returns whether anything was known."""
        was_known, self._diagonal = self._diagonal is not None, None
        self._steps.clear()
        return was_known

    def newton_step(self, slopes: Vector, is_free: NDArray[np.bool_]) -> Vector | None:
        """To the least value, if only the free parameters move."""
        if self._diagonal is None:
            return None
        steps = list(self._steps)
        if not is_free.all():
            parts = [(step * is_free, change * is_free) for step, change, _ in steps]
            steps = [(step, change, dot(step, change)) for step, change in parts if is_convex(step, change)]
        rest, shares = -slopes * is_free, []
        for step, change, bend in reversed(steps):
            shares.append(dot(step, rest) / bend)
            rest = rest - shares[-1] * change
        move = rest / self._diagonal
        for step, change, bend in steps:
            move = move + (shares.pop() - dot(change, move) / bend) * step
        return move


def is_convex(step: Vector, change: Vector) -> bool:
    return dot(step, change) > 1e-8 * norm(step) * norm(change)


def descend(
    function: Function,
    here: Sample,
    box: tuple[Vector, Vector],
    curvature: Curvature,
    least: Callable[[float], float],
    rounding: float = 0.0,
    has_strayed: Callable[[Sample], bool] = lambda _: False,
) -> Sample:
    """Goes down until the next step would gain no more than `least` says at the present value, nor did the last.

    Values may be off by `rounding`. It also ends after a step that `has_strayed`.
    """
    (low, high), gain = box, 0.0
    for _ in range(MOST_STEPS):
        is_free = np.where(here.slopes > 0, here.point > low, here.point < high)
        steepest = -here.slopes * is_free
        if not steepest.any():
            break
        move = curvature.newton_step(here.slopes, is_free)
        if move is None:
            move = steepest / np.abs(steepest).max() * (high - low).max() / 8
        elif gain and max(gain, dot(steepest, move) / 2) <= least(here.value):
            break
        there = along(sharpened(function, here, rounding), here, move, box, least(here.value))
        if there is not None:
            curvature.learn(here, there)
            here, gain = there, here.value - there.value
            if has_strayed(here):
                break
        elif dot(steepest, move) <= least(here.value) or not curvature.forget():
            break
    return here


def sharpened(function: Function, start: Sample, rounding: float) -> Function:
    """Slopes show a change from `start` that rounding hides in the values."""

    def sample(point: Vector) -> Sample:
        end = function(point)
        by_slopes = start.value + dot(start.slopes + end.slopes, point - start.point) / 2
        return end._replace(value=by_slopes) if abs(by_slopes - end.value) < rounding else end

    return sample


def along(function: Function, start: Sample, move: Vector, box: tuple[Vector, Vector], least: float) -> Sample | None:
    """A lower point on a line that bends along the box's walls, if there is one."""
    best, length, too_long = None, 1.0, False
    for _ in range(MOST_TRIES):
        point = np.clip(start.point + length * move, *box)
        first_slope = dot(start.slopes, point - start.point)
        if best is not None and np.array_equal(point, best.point):
            break
        if first_slope >= 0:
            # The walls have turned the step uphill.
            if best is not None:
                break
            length, too_long = length / 4, True
            continue
        if too_long and -first_slope <= least:
            break
        end = function(point)
        rise = end.value - start.value
        if rise <= GAIN_SHARE * first_slope and (best is None or end.value < best.value):
            if too_long or dot(end.slopes, point - start.point) >= SLOPE_SHARE * first_slope:
                return end
            best, length = end, 4 * length
        elif best is not None:
            break
        else:
            # To the least of a parabola, counted from where the walls stop the step.
            reach = np.abs(point - start.point).max() / np.abs(move).max()
            length, too_long = reach * min(max(first_slope / (first_slope - rise) / 2, 0.1), 0.5), True
    return best
