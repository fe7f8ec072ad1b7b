"""An optimiser that builds its job again as the point moves."""

import dataclasses
import json
import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hashferry._driver import PauliJob
from hashferry._launcher import LOG


@dataclasses.dataclass(frozen=True)
class Minimum:
    """What `minimize` found. Each value is that of a build at its own point."""

    parameters: NDArray[np.float64]
    value: float
    gradient: NDArray[np.float64]
    is_converged: bool
    """False if it ran out of builds first."""
    builds: int
    history: list[float]
    """The value at the start, and after each step that was taken."""


def minimize(
    job: str | os.PathLike[str] | Mapping[str, Any],
    processes: int,
    *,
    tolerance: float = 1e-5,
    radius: float = 0.5,
    max_builds: int = 50,
    dir: str | os.PathLike[str] | None = None,
    **options: Any,
) -> Minimum:
    """Minimises a `pauli` job's value, from its `parameters` on. It needs SciPy.

    A build's pairs are trusted only while no parameter moves by more than `radius`. L-BFGS-B finds the least value
    there, and a new build at that point says whether it is real. The radius shrinks if it is not, and grows if it is.
    It ends when a step would gain no more than `tolerance`.

    One build is alive at a time. `options` are those of `PauliJob`. With a `dir`, each build is kept in a folder
    within it, and the same call after a crash builds none of them again.
    """
    import scipy.optimize

    if not (tolerance > 0 and radius > 0 and max_builds > 0):
        raise ValueError("tolerance, radius and max_builds must be above 0")

    builds = 0

    def build(source: str | os.PathLike[str] | Mapping[str, Any]) -> PauliJob:
        nonlocal builds
        builds += 1
        return PauliJob(source, processes, dir=None if dir is None else Path(dir, f"build-{builds}"), **options)

    # The first build is of the job as it was given, so that its mistakes are named in the user's own file.
    built = build(job)
    try:
        fields = job if isinstance(job, Mapping) else json.loads(Path(job).read_text(encoding="utf-8-sig"))
        point, (value, gradient) = built.parameters, built(built.parameters)
        history = [value]
        while True:
            box = scipy.optimize.Bounds(point - radius, point + radius)
            found = (
                scipy.optimize.minimize(built, point, jac=True, method="L-BFGS-B", bounds=box) if len(point) else None
            )
            promise = 0.0 if found is None else value - found.fun
            if found is None or promise <= tolerance or builds >= max_builds:
                return Minimum(point, value, gradient, bool(promise <= tolerance), builds, history)
            built.close()
            built = build({**fields, "parameters": found.x})
            fresh, fresh_gradient = built(found.x)
            LOG.info("replays promised %.9g within %.3g, and a build there gives %.9g", found.fun, radius, fresh)
            gain, step = value - fresh, float(np.abs(found.x - point).max())
            if gain < promise / 4:
                radius = step / 4
            elif gain > promise * 3 / 4:
                radius = max(radius, 2 * step)
            if gain > 0:
                point, value, gradient = found.x, fresh, fresh_gradient
                history.append(value)
            elif builds >= max_builds:
                return Minimum(point, value, gradient, False, builds, history)
            else:
                built.close()
                built = build({**fields, "parameters": point})
    finally:
        built.close()
