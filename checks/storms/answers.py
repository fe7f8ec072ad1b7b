"""Compares answers with those of the reference, within the manual's tolerances."""

from collections.abc import Iterator
from typing import Any

from jobs import Job

Answer = dict[str, Any]
COUNTS = ("terms", "pairs", "contributions", "steps", "result")
NUMBERS = ("value", "adjoint", "gradient", "term_values", "weights")


def misestimates(got: Answer) -> Iterator[str]:
    """A verdict says whether there is an estimate, and no estimate passes the bound."""
    for each in got.get("evaluations", [got] * ("value" in got)):
        verdict, estimate = each.get("verdict"), each.get("value_estimated_error")
        if verdict not in (("strayed", "not_converged") if estimate is None else ("exact", "estimated")):
            yield f"{estimate} under the verdict {verdict}"
        elif estimate is not None and not 0 <= estimate <= each["value_error"]:
            yield f"{estimate} under a bound of {each['value_error']}"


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
