"""An optimiser that builds its job again as the point moves."""

import contextlib
import dataclasses
import decimal
import logging
import math
import os
import sys
import warnings
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hashferry._builds import Builds
from hashferry._descent import Curvature, Sample, Vector, descend, dot
from hashferry._driver import MOST_GROWTH, Accuracy, PauliResult, Verdict, doubts_of
from hashferry._native import AccuracyWarning, BudgetError
from hashferry._surroundings import TURN, Promise, Surroundings, largest_coefficient

# The launcher logs a line for each replay, so the steps have a logger that can be turned on alone.
LOG = logging.getLogger("hashferry.minimize")

# An error that was rounded down would no longer be a bound.
ERROR_DIGITS = decimal.Context(prec=2, rounding=decimal.ROUND_UP)

# The default tolerance, as a share of the observable's largest coefficient.
TOLERANCE = 1e-5

# A search goes on until a step gains less than this share of the tolerance, since many slow ones add up.
# The search that confirms a minimum goes further, or else rounding would decide whether it gets off a plateau.
SEARCH_SHARE = 1e-3
CONFIRMING_SHARE = 1e-7

# Replays are no better than this share of what they promise, or of truncation's noise, so a search ends there too.
PROMISE_SHARE = 1e-3
NOISE_SHARE = 1e-2

# The build that confirms a point's slopes lies within this share of the first radius from it, and of a radian.
NUDGE_SHARE = 0.02

# Its highest slope floor. It then sees what a start from angles of this size would, such as the slopes of weak terms.
CONFIRMING_FLOOR = 0.1

# A parameter that shows no slope nearby is turned by so many radians, whose sine is nearly 1.
WIDE_TURN = 1.4

# A slope's error is about that of so many of the largest paths that a floor hides.
HIDDEN_PATHS = 10

# The growth of every point, if a build is blind to it. Only the radius then says how far to trust the build.
BLIND = sys.float_info.max

# A step that is this much shorter than the one before may well be the last.
CONVERGING_RATIO = 3


@dataclasses.dataclass(frozen=True)
class Minimum:
    """What `minimize` found. Each value is that of a build at its own point."""

    parameters: Vector
    value: float
    gradient: Vector
    """By a build a little beside the point, since one at the point can lack slopes."""
    is_converged: bool
    """Searches around the point found nothing lower. False if it had no builds or no room left for them, or if a
    cut-off leaves no slope or is too coarse to tell."""
    builds: int
    history: list[float]
    """The value at the start, and after each step that was taken."""
    noise: float = 0.0
    """By how much builds near the minimum were seen to differ on one point's value."""
    value_error: float | None = None
    """This and the rest are as in `PauliResult`. They are `None` if the job has `"errors": false`."""
    gradient_error: Vector | None = None
    kept: float | None = None
    accuracy: Accuracy | None = None
    value_estimated_error: float | None = None
    gradient_estimated_error: Vector | None = None
    verdict: Verdict | None = None


def minimize(
    job: str | os.PathLike[str] | Mapping[str, Any],
    processes: int,
    *,
    tolerance: float | None = None,
    radius: float = 0.5,
    max_builds: int = 50,
    dir: str | os.PathLike[str] | None = None,
    callback: Callable[[Vector, float], object] | None = None,
    **options: Any,
) -> Minimum:
    """Minimises a `pauli` job's value, from its `parameters` on.

    A build's pairs are trusted only while no parameter moves by more than `radius`. L-BFGS finds the least value
    there, or goes until its point has strayed, and a new build at that point says whether the gain is real. The radius
    shrinks if it is not, and grows if it is.

    It ends when a step would gain no more than `tolerance`, or than truncation's noise, by the slopes of a build a
    little to one side, and when searches from further away find no such gain either. The default is 1e-5 of the
    observable's largest coefficient, a constant term aside.

    The start and each step are logged with their values, and given to `callback` as the parameters and the value. If
    that raises `StopIteration`, the walk ends there, and has not converged.

    At the end, one more build gives the gradient, and two more the estimated errors, unless the job has
    `"estimate": false`. Neither `builds` nor `max_builds` counts those.

    One build is alive at a time. `options` are those of `PauliJob`. With a `dir`, each build is kept in a folder
    within it, and the same call after a crash builds none of them again.
    """
    if not ((tolerance is None or tolerance > 0) and radius > 0 and max_builds > 0):
        raise ValueError("tolerance, radius and max_builds must be above 0")
    with contextlib.closing(Builds(job, processes, dir, options)) as builds:
        tolerance = TOLERANCE * largest_coefficient(builds.fields) if tolerance is None else tolerance
        walk = Walk(builds, tolerance, radius, callback)
        try:
            is_converged = walk.run(max_builds)
        except StopIteration:
            is_converged = False
        point, found, count, slopes = builds.pinned(walk.best.point), walk.result, builds.count, None
        try:
            slopes = builds.slopes_from_beside(point)
        except BudgetError as error:
            LOG.warning("the gradient may lack slopes, since a build beside the minimum needs more memory: %s", error)
        try:
            found = builds.estimated(point, found)
        except BudgetError as error:
            LOG.warning("the minimum has no estimated error, since that needs more memory: %s", error)
        found = found if slopes is None else with_slopes(found, slopes)
        assert found.gradient is not None
        if labels := " and ".join(map(repr, doubts_of(vars(found)))):
            doubt = f"the minimum may be far off: its accuracy is {labels}. Read its errors, or truncate less"
            warnings.warn(doubt, AccuracyWarning, stacklevel=2)
        bounds = (found.value_error, found.gradient_error, found.kept, found.accuracy)
        errors = (*bounds, found.value_estimated_error, found.gradient_estimated_error, found.verdict)
        return Minimum(point, walk.best.value, found.gradient, is_converged, count, walk.history, walk.noise, *errors)


def with_slopes(found: PauliResult, slopes: Vector) -> PauliResult:
    """The errors of other slopes hold for these once their distance is added."""
    distances = abs(slopes - np.asarray(found.gradient))
    bound, estimate = (
        None if own is None else own + distances for own in (found.gradient_error, found.gradient_estimated_error)
    )
    return dataclasses.replace(found, gradient=slopes, gradient_error=bound, gradient_estimated_error=estimate)


class Walk:
    """The steps from build to build."""

    def __init__(
        self, builds: Builds, tolerance: float, radius: float, callback: Callable[[Vector, float], object] | None
    ) -> None:
        self.builds, self.tolerance, self.radius, self.callback = builds, tolerance, radius, callback
        self.best = builds.at(builds.job.parameters)
        # The best point with its errors. They are taken while its build is alive, which spares making that again.
        self.result = builds.result(self.best.point)
        self.history, self.curvature, self.last_step = [self.best.value], Curvature(), 0.0
        self.surroundings = Surroundings(builds.fields)
        self.surroundings.is_used[builds.held] = False
        # Builds that are no further apart than this in any parameter differ only by truncation's noise.
        self.reach, self.noise = NUDGE_SHARE * np.minimum(radius, self.surroundings.units), 0.0
        self.nudge = self.reach * offsets(len(self.best.point))
        # The slopes at the best point, by its own build or by one to its side.
        self.slopes = self.best.slopes
        # Where a build was made to one side, if that is within reach of the best point.
        self.confirmed: Vector | None = None

    def run(self, max_builds: int) -> bool:
        """Returns whether it converged."""
        self.report()
        while len(self.best.point):
            if not self.settle(max_builds):
                return False
            settled = self.best
            may_be_minimum = self.look_around(max_builds)
            if self.best is settled:
                return may_be_minimum
        return True

    def settle(self, max_builds: int) -> bool:
        """Steps until no slope is worth following. Returns whether it got that far."""
        start = self.best.point
        while True:
            is_confirming = self.confirmed is not None
            trial, promise = self.search(
                self.best.point, self.slopes, start, is_confirming, self.radius, may_stray=False
            )
            step, is_slight = distance(trial, self.best.point), promise <= self.slight
            if is_slight and self.confirmed is not None:
                return True
            if self.builds.moves >= max_builds:
                return False
            # So short a step would tell less than the build that must confirm it anyway.
            if self.confirmed is None and (is_slight or self.is_within_reach(trial, self.best.point)):
                try:
                    self.confirm()
                except BudgetError as error:
                    LOG.warning("the build that would confirm the minimum does not fit: %s", error)
                    return False
                start = self.best.point + self.nudge
                continue
            may_be_last = step < min(self.radius / 2, self.last_step / CONVERGING_RATIO) and self.confirmed is None
            if not (may_be_last and self.builds.cutoff and self.builds.moves + 2 <= max_builds):
                self.try_step(trial, promise)
            elif self.leap(trial, promise):
                return True
            start = self.best.point

    def look_around(self, max_builds: int) -> bool:
        """Goes to a lower point if searches around the best one find any. Returns whether they showed none."""
        point, has_slope = self.best.point, np.full(len(self.best.point), not self.builds.is_truncated)
        floor = max(self.builds.fields.get("slope_floor") or 0, CONFIRMING_FLOOR)
        # Steps that lost may have shrunk the radius until no slope seemed worth following.
        promises = [Promise(*self.search(point, self.slopes, point, True, TURN * self.surroundings.units))]
        doubt = promises[0].gain
        try:
            if not self.refutes(promises, max_builds):
                return False
            for offset in self.surroundings.offsets():
                if self.builds.moves >= max_builds:
                    return False
                self.builds.move_to(point + offset, slope_floor=floor)
                has_slope |= self.builds.at(point + offset).slopes != 0
                promises = self.surroundings.search(self.builds.replay, point, offset, self.slight, self.noise)
                doubt = min(doubt, promises[0].gain)
                if not self.refutes(promises, max_builds):
                    return False
            if not self.refutes_unseen(self.surroundings.is_used & ~has_slope, max_builds):
                return False
        except BudgetError as error:
            LOG.warning("the minimum is not confirmed, since the builds around it need more memory: %s", error)
            return False
        # One build may promise too much far from its point. If all do, none has shown a minimum.
        if doubt > max(self.slight, self.builds.cutoff):
            LOG.warning("all builds promise to gain %.3g nearby, and none does. Try a lower min_coefficient", doubt)
            return False
        return bool(has_slope.any())

    def refutes_unseen(self, is_unseen: NDArray[np.bool_], max_builds: int) -> bool:
        """As `refutes`, for parameters that have shown no slope. A weak term has pairs only at a large angle."""
        if not (self.builds.cutoff and is_unseen.any()):
            return True
        point, turns = self.best.point, WIDE_TURN * self.surroundings.units * is_unseen

        def is_refuted_at(build: Vector, **floor: float) -> bool:
            if self.builds.moves >= max_builds:
                return False
            self.builds.move_to(build, **floor)
            slopes = self.builds.at(point).slopes
            return self.refutes([Promise(*self.search(point, slopes, point, True, turns))], max_builds)

        # One wide turn can hide the terms that another needs. Under a floor of 1, each asks as if it alone had turned.
        floor = self.surroundings.highest_floor(point)
        is_enough = is_unseen.sum() == 1 or floor <= CONFIRMING_FLOOR
        return is_refuted_at(point + turns) and (is_enough or is_refuted_at(point, slope_floor=floor))

    def refutes(self, promises: list[Promise], max_builds: int) -> bool:
        """Whether builds show that none of them gains. The walk goes to the first that does."""
        trials = [promise.point for promise in promises if promise.gain > self.slight]
        for number, trial in enumerate(trials):
            is_new = not any(self.is_within_reach(trial, tried) for tried in trials[:number])
            if is_new and (self.builds.moves >= max_builds or self.try_escape(trial)):
                return False
        return True

    def try_escape(self, trial: Vector) -> bool:
        """Builds at `trial`, and walks on from there if that gains enough."""
        self.builds.move_to(trial)
        fresh = self.builds.at(trial)
        LOG.info("a search around %.9g ended where a build gives %.9g", self.best.value, fresh.value)
        gain = self.best.value - fresh.value
        if gain <= self.slight or self.may_be_truncation(trial, gain):
            return False
        step = distance(trial, self.best.point)
        self.radius, self.confirmed = max(self.radius, step), None
        self.go_to(fresh, step)
        return True

    def may_be_truncation(self, trial: Vector, gain: float) -> bool:
        """Whether one dropped term could be all of a gain, and the errors do not rule that out.

        The noise at the best point says nothing of that at a far one, where the walk would go on to follow it.
        """
        if gain > self.builds.cutoff:
            return False
        own, other = self.result.value_error, self.builds.result(trial).value_error
        return own is not None and other is not None and gain <= own + other

    @property
    def slight(self) -> float:
        """A gain that does not count."""
        return max(self.tolerance, self.noise)

    def is_within_reach(self, one: Vector, other: Vector) -> bool:
        return bool((np.abs(one - other) <= self.reach).all())

    def search(
        self,
        point: Vector,
        slopes: Vector,
        start: Vector,
        is_confirming: bool,
        radius: float | Vector,
        may_stray: bool = True,
    ) -> tuple[Vector, float]:
        """Where the replays are least within `radius` of the best point, and what that would gain over `point`.

        The build may be that of a step which was taken back, so its replays are tilted to have `slopes` at `point`.
        """
        centre = self.builds.at(point)
        tilt = slopes - centre.slopes

        def tilted(sample: Sample) -> Sample:
            change = sample.value - centre.value + dot(tilt, sample.point - point)
            return sample._replace(value=change, slopes=sample.slopes + tilt)

        def has_strayed(sample: Sample) -> bool:
            """A search that ended with too short a step or too slight a gain would be taken for a minimum."""
            is_step = -sample.value > self.slight and not self.is_within_reach(sample.point, self.best.point)
            return not may_stray and is_step and MOST_GROWTH * max(centre.growth, 1) < sample.growth < BLIND

        least = max((CONFIRMING_SHARE if is_confirming else SEARCH_SHARE) * self.tolerance, NOISE_SHARE * self.noise)
        promise_share = PROMISE_SHARE if self.builds.cutoff else 0.0
        low, high = self.best.point - radius, self.best.point + radius
        found = descend(
            lambda trial: tilted(self.builds.replay(trial)),
            tilted(self.builds.at(np.clip(start, low, high))),
            (low, high),
            self.curvature,
            lambda change: max(least, promise_share * abs(change)),
            has_strayed=has_strayed,
        )
        return found.point, -found.value

    def try_step(self, trial: Vector, promise: float) -> None:
        """Builds at `trial`, and goes there if that gains."""
        self.builds.move_to(trial)
        best, fresh = self.best, self.builds.at(trial)
        expected, gain, step = best.value - promise, best.value - fresh.value, distance(trial, best.point)
        LOG.info("replays promised %.9g within %.3g, and a build there gives %.9g", expected, self.radius, fresh.value)
        if self.is_within_reach(trial, best.point):
            self.noise = max(self.noise, abs(self.builds.at(best.point).value - best.value), abs(promise - gain))
        if gain < promise / 4:
            self.radius = step / 4
        elif gain > promise * 3 / 4:
            self.radius = max(self.radius, 2 * step)
        if gain > 0:
            self.go_to(fresh, step)

    def report(self) -> None:
        bound = self.result.value_error
        error = "" if bound is None else f" ± {float(ERROR_DIGITS.create_decimal(bound)):.2g}"
        LOG.info("step %d: value %.9g%s", len(self.history) - 1, self.best.value, error)
        if self.callback is not None:
            self.callback(self.builds.pinned(self.best.point), self.best.value)

    def go_to(self, fresh: Sample, step: float) -> None:
        self.best, self.slopes, self.last_step = fresh, fresh.slopes, step
        self.result = self.builds.result(fresh.point)
        self.history.append(fresh.value)
        self.report()
        if self.confirmed is None or not self.is_within_reach(fresh.point, self.confirmed):
            self.confirmed, self.noise = None, 0.0

    def confirm(self) -> None:
        here = self.build_aside(self.best.point)
        self.slopes, self.noise = here.slopes, abs(here.value - self.best.value)
        self.confirmed, self.radius = here.point, max(self.radius, float(self.reach.max()))

    def leap(self, trial: Vector, promise: float) -> bool:
        """Makes the confirming build at once, beside `trial`, and tries a step to the least point by that.

        It saves a build. It also ends nearer the true minimum than a build's own slopes would, which lack more.
        Returns whether the step has ended at a minimum that is thus confirmed.
        """
        try:
            here = self.build_aside(trial)
        except BudgetError as error:
            LOG.warning("it goes on without a build that might have confirmed the minimum: %s", error)
            self.try_step(trial, promise)
            return False
        # A search that the radius has stopped has found no minimum.
        room = np.minimum(self.reach, self.radius / 4)
        end, more = self.search(trial, here.slopes, trial + self.nudge, is_confirming=True, radius=self.radius)
        self.try_step(end, promise + more)
        if self.best.point is not end or (np.abs(end - trial) > room).any():
            return False
        self.noise = abs(here.value - more - self.best.value)
        return True

    def build_aside(self, point: Vector) -> Sample:
        """Builds a little to one side of a point, and replays at the point itself.

        Where a cosine is 0 or two gates undo each other, a point's own pairs lack slopes, and it may be a saddle.
        """
        self.builds.move_to(point + self.nudge, slope_floor=self.confirming_floor(point))
        return self.builds.at(point)

    def confirming_floor(self, point: Vector) -> float:
        """One that hides no slope which is worth the tolerance.

        A floor f hides paths under `min_coefficient / f`, and a slope s is worth s²/2h at a curvature of h. So weak
        terms need a high floor, and they show as a parameter whose slope hardly follows it.
        """
        fields, cutoff = self.builds.fields, self.builds.cutoff
        here = self.builds.at(point)
        change = self.builds.at(point + self.nudge).slopes - here.slopes
        path = math.sqrt(2 * self.tolerance) * math.sqrt(np.abs(change / self.nudge).min()) / HIDDEN_PATHS
        needed = max(cutoff / path if path else math.inf, 2 * math.sqrt(cutoff / largest_coefficient(fields)))
        return float(max(fields.get("slope_floor") or 0, min(needed, CONFIRMING_FLOOR)))


def distance(one: Vector, other: Vector) -> float:
    return float(np.abs(one - other).max())


def offsets(count: int) -> Vector:
    """Numbers from 0.5 to 1 in size, of either sign, with no symmetry. They are the same in every call."""
    draws = np.random.RandomState(0).uniform(-0.5, 0.5, count)
    return np.asarray(draws + np.copysign(0.5, draws), dtype=np.float64)
