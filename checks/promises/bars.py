"""Truncated `pauli` jobs, whose errors must reach from each answer to that of a state vector."""

import math
import re
from collections.abc import Iterator
from random import Random

import pools
from matrices import FIELDS, flat
from models import Job
from record import Event, logged, of_kind, periods, printed
from shapes import Shape

# The state vector's own rounding, as a share of an answer's limit.
ROUNDING = 1e-13
WARNINGS = {
    "unknown": re.compile("(accuracy.* unknown|unknown.* accuracy)"),
    "strayed": re.compile("(has left what the build can answer)"),
}


def kicked(draw: Random) -> Job:
    """Like the named `ising` jobs, it may be built at a Clifford coupling, where the cut-off takes a whole slope."""
    qubits = range(pools.QUBITS)
    step = [{"pauli": f"X{at}", "parameter": at % 2} for at in qubits]
    step += [{"pauli": f"Z{at} Z{(at + 1) % len(qubits)}", "parameter": 2 + at % 2} for at in qubits]
    coupling = draw.choice([math.pi / 2, draw.uniform(0.05, 0.4)])
    return {"gates": step * draw.randint(2, 6), "parameters": [draw.uniform(0.05, 0.8)] * 2 + [coupling] * 2}


def controlled(draw: Random) -> Job:
    """A rotation with many controls. Its parts are small, and what is dropped of them counts with one sign."""
    controls = range(1, draw.randint(4, pools.QUBITS))
    strings = [[f"Z{at}" for at in controls if subset >> at & 1] for subset in range(0, 2 ** (len(controls) + 1), 2)]
    gates = [{"pauli": " ".join(["X0", *each]), "parameter": 0, "scale": 1 / len(strings)} for each in strings]
    observable = [{"pauli": draw.choice(["Y0", "Z0"]), "coefficient": draw.uniform(0.5, 3)}]
    return {"gates": gates, "observable": observable, "preparation": [], "initial_state": []}


def scrambled(draw: Random) -> Job:
    shrink = draw.choice([1, 0.3, 0.05])
    return {
        "gates": pools.gates(draw, draw.randint(10, 90)),
        "parameters": [shrink * angle for angle in pools.any_point(draw, draw.choice([0, 0.5]))],
    }


def growing(draw: Random) -> Shape:
    shape = pools.with_pool(draw)
    shape.job |= {"pool": shape.job["pool"][:7], "min_coefficient": draw.choice([1.1e-5, 1.1e-4, 1.1e-3, 0.011, 0.06])}
    if draw.random() < 0.6:
        observable = [{"pauli": f"Z{at}", "coefficient": draw.uniform(-1, 1)} for at in range(draw.randint(1, 3))]
        shape.job |= {"preparation": [], "observable": observable}
    shape.job |= draw.choice([kicked, controlled, scrambled, scrambled])(draw)
    return shape


def truncated(draw: Random) -> Shape:
    """Points lie ever further from the build's. Over half of the jobs have a gradient in place of the pool."""
    shape = growing(draw)
    job = shape.job
    job["evaluate_at"] = [[angle + draw.gauss(0, far) for angle in job["parameters"]] for far in (0.01, 0.1, 1)]
    if not job["preparation"] and all("pauli" in gate for gate in job["gates"]) and draw.random() < 0.4:
        job |= {"max_weight": draw.randint(2, 5), "min_coefficient": draw.choice([None, job["min_coefficient"]])}
    if draw.random() < 0.6:
        del job["pool"], job["gradient"]
        job |= draw.choice([dict[str, object](), {"check": True}, {"error_terms": draw.choice([30, 1000])}])
    # The manual refuses values of the last gates after Clifford gates that do not cancel.
    elif draw.random() < 0.5 and all("parameter" in gate for gate in job["gates"]):
        job["values_of_last"] = sorted(draw.sample(range(1, len(job["gates"])), 2))
    return shape


def answers(case: list[Event]) -> Iterator[tuple[Job, Job]]:
    """Each with the state vector's. An entry with no reply of its own stands for an evaluation of each result."""
    results = [result["evaluations"] for result in printed(case, "evaluations") if result["evaluations"]]
    for index, event in enumerate(of_kind(case, "exact")):
        for reply in [event["reply"]] if "reply" in event else [result[index] for result in results]:
            yield reply, event["right"]


def numbers(reply: Job, right: Job) -> Iterator[tuple[str, float, float, float, float]]:
    """The field, the number, its error, the truth, and how far from 0 the truth can be. A missing error is NaN."""
    for field in ("value", "fresh_value", "values", "gradient", "slopes", *FIELDS):
        if (given := reply.get(field)) is not None:
            errors, truth = reply.get(f"{field}_error"), field.removeprefix("fresh_")
            if isinstance(given, list):
                given, errors = flat(given), flat(errors or [])
                errors = errors if len(errors) == len(given) else [math.nan] * len(given)
                columns = zip(given, errors, flat(right[truth]), right["reach"][truth], strict=False)
                yield from ((field, *column) for column in columns)
            else:
                yield field, given, math.nan if errors is None else errors, right[truth], right["reach"][truth]


def tally(events: list[Event]) -> str:
    """How much the trial has shown: an error says most where the answer is wrong and its accuracy is known."""
    pairs = [pair for case in periods(events, "case") for pair in answers(case)]
    rows = [(pair[0].get("accuracy"), abs(row[1] - row[3]) > 1e-9) for pair in pairs for row in numbers(*pair)]
    known = sum(is_off and accuracy != "unknown" for accuracy, is_off in rows)
    return f"{len(rows)} numbers, {sum(is_off for _, is_off in rows)} off, {known} of those of a known accuracy"


def violations(case: list[Event]) -> Iterator[tuple[int, str]]:
    for reply, right in answers(case):
        accuracy = reply.get("accuracy")
        if not accuracy or (accuracy in WARNINGS and not logged(case, WARNINGS[accuracy])):
            yield 61, f"{case[0]['name']}: an accuracy of {accuracy} came with no warning: {reply}"
        for field, given, error, truth, reach in numbers(reply, right):
            what = f"{case[0]['name']}: {field} is {given} ± {error} ({accuracy})"
            if not abs(given - truth) <= error + ROUNDING * reach:
                yield 61, f"{what}, and the state vector gives {truth}"
            if error > (1e-9 * reach if accuracy == "exact" else (abs(given) + reach) * (1 + 1e-9)):
                yield 61, f"{what}, which is too wide for a truth within {reach} of 0"
