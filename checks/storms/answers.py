"""Compares answers with those of the reference, within the manual's tolerances."""

from collections.abc import Iterator
from typing import Any

from jobs import Job

Answer = dict[str, Any]
COUNTS = ("terms", "pairs", "contributions", "steps", "result")
NUMBERS = ("value", "adjoint", "gradient", "term_values", "weights")


def differences(job: Job, got: Answer, right: Answer, scale: float = 0) -> Iterator[str]:
    norm = sum(abs(term["coefficient"]) for term in job.get("observable", []))
    for name in (name for name in (*COUNTS, *NUMBERS) if name in right):
        # Sums of `u64` come as text.
        if name in COUNTS or isinstance(right[name], str) or name not in got:
            yield from [f"{name} is {got.get(name)}, not {right[name]}"] * (got.get(name) != right[name])
            continue
        limit = norm * (2e-10 if name == "gradient" else 4e-12) or 1e-12 * right.get("scale", scale)
        # Only `reference` gives a scale.
        limit = limit or 1e-9 * (abs(right[name]) + 1)
        ours, theirs = (each if isinstance(each, list) else [each] for each in (got[name], right[name]))
        wrong = [(a, b) for a, b in zip(ours, theirs, strict=True) if a is None or not abs(a - b) <= limit]
        yield from (f"{name} has {a} for {b}" for a, b in wrong[:1])
    for one, other in zip(got.get("evaluations", []), right.get("evaluations", []), strict=True):
        yield from differences(job, one, other, right.get("scale", 0))
