"""The builds of a job whose point moves."""

import dataclasses
import os
import zlib
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np

from hashferry._angles import Angles
from hashferry._descent import Sample, Vector
from hashferry._driver import PauliJob, PauliResult, fields_of, result_of
from hashferry._native import UsageError
from hashferry._notes import noise_parameter

LIMITS = ("max_weight", "max_length")


class MovingJob(PauliJob):
    def sample(self, point: Vector) -> Sample:
        """It takes no time for errors."""
        (reply,) = self._ask([{"evaluate": self._checked(point), "errors": False}])
        return sample_of(point, result_of(reply))

    def build(self, line: Mapping[str, Any]) -> None:
        """Like `rebuild`, with any fields of such a line."""
        self._ask([line])

    def result(self, point: Vector) -> PauliResult:
        """It gives no warning, since the walk may yet leave that point."""
        (reply,) = self._ask([self._checked(point)])
        return result_of(reply)


class WalkingJob(MovingJob):
    # `minimize` takes such slopes from builds to one side.
    _expected_warnings = ("a cosine of 0",)


def sample_of(point: Vector, found: PauliResult) -> Sample:
    assert found.gradient is not None
    return Sample(point, float(found.value), found.gradient, found.growth or 1.0)


class Builds:
    """One is alive at a time. They share their ranks, unless each is to be kept in a folder."""

    def __init__(
        self,
        job: str | os.PathLike[str] | Mapping[str, Any],
        processes: int,
        dir: str | os.PathLike[str] | None,
        options: Mapping[str, Any],
    ) -> None:
        self._processes, self._dir, self._options = processes, dir, options
        # The first build is of the job as it was given, so that its mistakes are named in the user's own file.
        self.job, self.count, self.moves = self._launch(job, "build-1"), 1, 1
        self.fields = fields_of(job)
        if self.fields.get("gradient") is False:
            self.job.close()
            raise UsageError("the job has no gradient, and `minimize` needs one")
        self.cutoff = float(self.fields.get("min_coefficient") or 0)
        self.is_truncated = self.cutoff > 0 or any(self.fields.get(name) is not None for name in LIMITS)
        self._known: dict[bytes, Sample] = {}
        self._latest: Sample | None = None
        self._has_ranks = True
        self.held = [] if (place := noise_parameter(self.fields)) is None else [place]
        """The parameters that stay as they are. More noise is no way to a minimum."""
        self._held_values = self.job.parameters[self.held]

    def pinned(self, point: Vector) -> Vector:
        """The point that the job is given for one of the search."""
        point = point.copy()
        point[self.held] = self._held_values
        return point

    def _launch(self, job: str | os.PathLike[str] | Mapping[str, Any], name: str) -> MovingJob:
        dir = None if self._dir is None else Path(self._dir, name)
        return WalkingJob(job, self._processes, dir=dir, **self._options)

    def move_to(self, point: Vector, **floor: float) -> None:
        """Builds at a point. If that does not fit, the ranks end, and the next move starts others."""
        self.moves += 1
        # With no cut-off, every point has the same pairs.
        if self.fields.get("min_coefficient") is None:
            return
        self.count += 1
        self._known, self._latest, point = {}, None, self.pinned(point)
        keeps_ranks, self._has_ranks = self._has_ranks and self._dir is None, False
        if keeps_ranks:
            self.job.rebuild(point, **floor)
        else:
            self.job.close()
            # A call that takes another path, as with another radius, must not meet this one's folders.
            name = f"build-{self.count}-{zlib.crc32(np.append(point, list(floor.values())).tobytes()):08x}"
            self.job = self._launch({**self.fields, **floor, "parameters": point}, name)
        self._has_ranks = True

    def replay(self, point: Vector) -> Sample:
        # A search ends at its last replay as a rule, and the next step starts from there.
        if self._latest is None or not np.array_equal(point, self._latest.point):
            self._latest = self.job.sample(self.pinned(point))._replace(point=point)
            self._latest.slopes[self.held] = 0
        return self._latest

    def at(self, point: Vector) -> Sample:
        """A replay that may be asked for again."""
        if point.tobytes() not in self._known:
            self._known[point.tobytes()] = self.replay(point)
        return self._known[point.tobytes()]

    def result(self, point: Vector) -> PauliResult:
        return self.job.result(self.pinned(point))

    def estimated(self, point: Vector, known: PauliResult) -> PauliResult:
        """`known`, the result at a build's own point, with its estimate. Unless it is exact, that builds once more."""
        if known.accuracy is None or known.verdict is not None or self.fields.get("estimate") is False:
            return known
        if known.accuracy == "exact":
            known = dataclasses.replace(known, verdict="exact", value_estimated_error=known.value_error)
            return dataclasses.replace(known, gradient_estimated_error=known.gradient_error)
        self.job.close()
        point = self.pinned(point)
        fields = {**self.fields, "parameters": point, "evaluate_at": [], "estimate": True}
        self.job = self._launch(fields, f"estimate-{zlib.crc32(point.tobytes()):08x}")
        return self.job.result(point)

    def slopes_from_beside(self, point: Vector) -> Vector | None:
        """Those at a point by a build beside it, unless its own build could lack none."""
        beside = Angles(self.fields).beside(point)
        if np.array_equal(beside, point):
            return None
        self.move_to(beside)
        return self.job.sample(point).slopes

    def close(self) -> None:
        self.job.close()
