"""The best answer that fits a budget."""

import contextlib
import dataclasses
import math
import os
import warnings
from collections.abc import Mapping, Sequence
from typing import Any, Literal

from hashferry._driver import (
    DOUBTS,
    LOGGED_DOUBTS,
    PauliResult,
    Verdict,
    doubts_of,
    fields_of,
    launch,
    result_of,
    solve_options,
)
from hashferry._native import AccuracyWarning


@dataclasses.dataclass(frozen=True)
class Rung:
    """What one cut-off has given at the job's `parameters`."""

    min_coefficient: float
    terms: int
    value: float
    value_error: float | None
    seconds: float
    kept: float | None = None
    value_estimated_error: float | None = None
    verdict: Verdict | None = None


@dataclasses.dataclass(frozen=True)
class Convergence:
    """What `converge` found. Its results have the bits of a job with this `min_coefficient`."""

    value: float
    value_error: float | None
    min_coefficient: float
    terms: int
    limited_by: Literal["cut_off", "memory", "disk", "time", "tolerance"]
    ladder: list[Rung]
    """The finest is last. Rungs can agree and still be wrong, so read their errors too."""
    results: list[PauliResult]
    """One for `parameters`, and one for each of `evaluate_at`."""
    value_estimated_error: float | None = None
    verdict: Verdict | None = None
    is_converged: bool = False
    """Whether the estimated error is within the `tolerance`. Without one it is false, unless the value is exact."""


def converge(
    job: str | os.PathLike[str] | Mapping[str, Any],
    processes: int,
    *,
    tolerance: float | None = None,
    memory: int | str | None = None,
    seconds: float | None = None,
    dir: str | os.PathLike[str] | None = None,
    timeout: float | None = None,
    max_restarts: int | None = None,
    machines: int | None = None,
    options: Sequence[str] = (),
) -> Convergence:
    """Runs a `pauli` job at ever finer cut-offs, down to its own, and answers with the finest that fits the budget.

    It ends sooner at a rung whose estimated error is within `tolerance`. With `seconds`, it begins no rung that is
    expected to end later than that. The other arguments are those of `PauliJob`. With a `dir`, the same call after a
    crash repeats one rung at most. Every rung is estimated, unless the job has `"estimate": false`.
    """
    if seconds is not None and not 0 < seconds < math.inf:
        raise ValueError("seconds must be finite and above 0")
    if tolerance is not None and not 0 < tolerance < math.inf:
        raise ValueError("tolerance must be finite and above 0")
    within = [] if seconds is None else [f"--within={math.ceil(seconds * 1000)}ms"]
    within += ["--estimate"] if allows_estimate(job) else []
    named = {"memory": memory, "max_restarts": max_restarts, "machines": machines, "tolerance": tolerance}
    arguments = ["solve", "--fit", "--json", "--tidy", *within, *solve_options(processes, dir, timeout, options, named)]
    found = launch(job, arguments, lambda *_: None, LOGGED_DOUBTS).only_line()
    results = [result_of({"operator": found.get("operator"), **own}) for own in found["evaluations"]]
    for doubt in dict.fromkeys(doubt for own in found["evaluations"] for doubt in doubts_of(own)):
        warnings.warn(DOUBTS[doubt], AccuracyWarning, stacklevel=2)
    ladder, first = [Rung(**rung) for rung in found["ladder"]], results[0]
    limits = (found["min_coefficient"], found["terms"], found["limited_by"])
    error = first.value_estimated_error
    is_converged = first.verdict == "exact" if tolerance is None else error is not None and error <= tolerance
    return Convergence(first.value, first.value_error, *limits, ladder, results, error, first.verdict, is_converged)


def allows_estimate(job: str | os.PathLike[str] | Mapping[str, Any]) -> bool:
    # The launcher names a mistake. A pipe can be read only once, and is left to it.
    with contextlib.suppress(OSError, TypeError, ValueError):
        fields = job if isinstance(job, Mapping) else fields_of(job) if os.path.isfile(job) else {}
        return all(fields.get(name) in (None, True) for name in ("errors", "estimate"))
    return False
