"""An optimiser that builds its job again as the point moves."""

import dataclasses
import json
import os
import zlib
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hashferry._driver import PauliJob
from hashferry._launcher import LOG
from hashferry._native import BudgetError

Vector = NDArray[np.float64]

# The default tolerance, as a share of the observable's largest coefficient.
TOLERANCE = 1e-5

# L-BFGS-B goes on until an iteration gains less than this share of the tolerance, since many slow ones add up.
# The search that confirms a minimum goes further, or else rounding would decide whether it gets off a plateau.
SEARCH_SHARE = 1e-3
CONFIRMING_SHARE = 1e-7

# The steps from which L-BFGS-B learns the curvature. SciPy's 10 stall in narrow valleys, and evaluations cost more.
REMEMBERED_STEPS = 50

# The build that confirms a minimum lies within this share of the first radius from it.
NUDGE_SHARE = 0.02

# Its least slope floor. It then sees what a start from angles of this size would, such as the slopes of weak terms.
CONFIRMING_FLOOR = 0.1


@dataclasses.dataclass(frozen=True)
class Minimum:
    """What `minimize` found. Each value is that of a build at its own point."""

    parameters: Vector
    value: float
    gradient: Vector
    is_converged: bool
    """False if it ran out of builds, had no room to confirm the minimum, or has a cut-off that leaves no slope."""
    builds: int
    history: list[float]
    """The value at the start, and after each step that was taken."""


def minimize(
    job: str | os.PathLike[str] | Mapping[str, Any],
    processes: int,
    *,
    tolerance: float | None = None,
    radius: float = 0.5,
    max_builds: int = 50,
    dir: str | os.PathLike[str] | None = None,
    **options: Any,
) -> Minimum:
    """Minimises a `pauli` job's value, from its `parameters` on. It needs SciPy.

    A build's pairs are trusted only while no parameter moves by more than `radius`. L-BFGS-B finds the least value
    there, and a new build at that point says whether it is real. The radius shrinks if it is not, and grows if it is.

    It ends when a step would gain no more than `tolerance`, also by the slopes of a build a little to one side. The
    default is 1e-5 of the observable's largest coefficient, a constant term aside.

    One build is alive at a time. `options` are those of `PauliJob`. With a `dir`, each build is kept in a folder
    within it, and the same call after a crash builds none of them again.
    """
    if not ((tolerance is None or tolerance > 0) and radius > 0 and max_builds > 0):
        raise ValueError("tolerance, radius and max_builds must be above 0")

    # The first build is of the job as it was given, so that its mistakes are named in the user's own file.
    built = PauliJob(job, processes, dir=None if dir is None else Path(dir, "build-1"), **options)
    builds = 1

    def build_again(parameters: Vector, **changed: float) -> PauliJob:
        nonlocal builds
        built.close()
        builds += 1
        # A call that takes another path, as with another radius, must not meet this one's folders.
        name = f"build-{builds}-{zlib.crc32(parameters.tobytes()):08x}"
        moved = {**fields, **changed, "parameters": parameters}
        return PauliJob(moved, processes, dir=None if dir is None else Path(dir, name), **options)

    try:
        fields = job if isinstance(job, Mapping) else json.loads(Path(job).read_text(encoding="utf-8-sig"))
        unit = largest_coefficient(fields)
        tolerance = TOLERANCE * unit if tolerance is None else tolerance
        point, (value, gradient) = built.parameters, built(built.parameters)
        nudge = NUDGE_SHARE * radius * offsets(len(point))
        history, start, slopes, is_confirming, has_slopes = [value], point, gradient, False, True
        while True:
            least_gain = tolerance * (CONFIRMING_SHARE if is_confirming else SEARCH_SHARE)
            trial, promise = search(built, point, slopes, start, radius, unit, least_gain)
            is_done = promise <= tolerance and (is_confirming or not len(point))
            if is_done or builds >= max_builds:
                return Minimum(point, value, gradient, is_done and has_slopes, builds, history)
            if promise <= tolerance:
                # Where a cosine is 0 or two gates undo each other, the point's own pairs lack slopes, and it may be a
                # saddle. Small angles lack those that are too weak for the job's own slope floor.
                start, radius, is_confirming = point + nudge, max(radius, float(np.abs(nudge).max())), True
                try:
                    built = build_again(start, slope_floor=max(fields.get("slope_floor") or 0, CONFIRMING_FLOOR))
                except BudgetError as error:
                    LOG.warning("the build that would confirm the minimum does not fit: %s", error)
                    return Minimum(point, value, gradient, False, builds, history)
                slopes = built(point)[1]
                has_slopes = not fields.get("min_coefficient") or bool(built(start)[1].any())
                continue
            built = build_again(trial)
            fresh, fresh_gradient = built(trial)
            LOG.info("replays promised %.9g within %.3g, and a build there gives %.9g", value - promise, radius, fresh)
            gain, step = value - fresh, float(np.abs(trial - point).max())
            if gain < promise / 4:
                radius = step / 4
            elif gain > promise * 3 / 4:
                radius = max(radius, 2 * step)
            if gain > 0:
                point, value, gradient = trial, fresh, fresh_gradient
                start, slopes, is_confirming = point, gradient, is_confirming and gain <= tolerance
                history.append(value)
    finally:
        built.close()


def search(
    built: PauliJob, point: Vector, slopes: Vector, start: Vector, radius: float, unit: float, least_gain: float
) -> tuple[Vector, float]:
    """Where the replays are least within `radius` of `point`, and what that would gain.

    The build may be that of a step which was taken back, so its replays are tilted to have `slopes` at `point`.
    """
    import scipy.optimize

    if not len(point):
        return point, 0.0
    level, own_slopes = built(point)
    tilt = slopes - own_slopes

    # SciPy's first step and its tests are absolute, so it sees neither the units nor a constant.
    def change(trial: Vector) -> tuple[float, Vector]:
        value, gradient = built(trial)
        return (value - level + float(np.sum(tilt * (trial - point)))) / unit, (gradient + tilt) / unit

    low, high = point - radius, point + radius
    found = scipy.optimize.minimize(
        change,
        np.clip(start, low, high),
        jac=True,
        method="L-BFGS-B",
        bounds=scipy.optimize.Bounds(low, high),
        options={"ftol": least_gain / unit, "gtol": 0.0, "maxcor": REMEMBERED_STEPS},
    )
    return found.x, -float(found.fun) * unit


def largest_coefficient(fields: Mapping[str, Any]) -> float:
    """In size, of the observable's terms that are not constant, or 1 if there is none."""
    sizes = (
        float(abs(term["coefficient"]))
        for term in fields["observable"]
        if len(term.get("majorana", ())) or set(term.get("pauli", "")) & set("XYZxyz")
    )
    return max(sizes, default=0.0) or 1.0


def offsets(count: int) -> Vector:
    """Numbers from 0.5 to 1 in size, of either sign, with no symmetry. They are the same in every call."""
    draws = np.random.RandomState(0).uniform(-0.5, 0.5, count)
    return np.asarray(draws + np.copysign(0.5, draws), dtype=np.float64)
