"""Jobs with noise among their gates, and with the values of their terms or with readouts."""

import re
from collections.abc import Iterator
from random import Random

import matrices
import pools
import shapes
from case import Case
from models import Job
from record import Event, of_kind
from shapes import LONG_TIMEOUT_S, Shape

QUBITS = 5
PASSED = re.compile(r"evaluation (\d+), last (\d+) gates: value ([^ ,]+)")


def with_noise(draw: Random, job: Job, most_rate: float) -> Job:
    """A channel follows about every other gate, on its qubits. Half have a new last parameter, which is at least 1."""

    def channel(gate: Job) -> Job:
        text = " ".join(draw.choice("XYZ") + factor[1:] for factor in gate["pauli"].split())
        rate = draw.uniform(0, most_rate)
        return {"noise": text} | draw.choice([{"rate": rate}, {"parameter": len(job["parameters"]), "scale": rate}])

    return job | {
        "gates": [entry for gate in job["gates"] for entry in [gate, channel(gate)][: draw.randint(1, 2)]],
        "parameters": [*job["parameters"], 1.0],
        "evaluate_at": [[*point, draw.uniform(1, 3)] for point in job["evaluate_at"]],
    }


def with_lists(draw: Random, job: Job) -> Job:
    """Half get every readout at three times, and the others the values of many terms."""
    used = sorted({int(factor[1:]) for gate in job["gates"] for factor in gate.get("pauli", "").split()})

    def string() -> str:
        return " ".join(f"{draw.choice('XYZZ')}{qubit}" for qubit in draw.sample(used, draw.randint(1, 2)))

    def terms(count: int) -> list[Job]:
        return [{"pauli": string(), "coefficient": draw.uniform(-1, 1) / count} for _ in range(count)]

    if draw.random() < 0.5:
        return job | {"observable": terms(draw.randint(2, 9)), "term_values": True}
    observable = terms(2)
    return job | {
        "observable": observable,
        "gradient": False,
        "preparation": [],
        "values_of_last": sorted(draw.sample(range(1, len(job["gates"])), 3)),
        "overlaps": [observable, terms(5)],
        "otocs": [string() for _ in range(3)],
        "states": [[[draw.uniform(-0.57, 0.57) for _ in "xyz"] for _ in range(job["qubits"])] for _ in range(2)],
        "weights": True,
    }


def small(draw: Random) -> Shape:
    """Half have no cut-off, and so exact answers."""
    job = shapes.with_points(draw, shapes.narrow_circuit(draw, QUBITS, draw.randint(40, 120)), 3)
    job["gates"] = [gate | {"scale": draw.choice([1, -1, 0.5])} for gate in job["gates"]]
    job["initial_state"] = sorted(draw.sample(range(QUBITS), draw.randint(0, QUBITS)))
    job["min_coefficient"] = draw.choice([None, None, 1.1e-4, 3e-3])
    return Shape(with_lists(draw, with_noise(draw, job, 0.02)), draw.randint(1, 7), draw.choice([1, 3]), LONG_TIMEOUT_S)


def ring(draw: Random) -> Shape:
    job = with_lists(draw, with_noise(draw, shapes.kicked_ring(draw), 0.004))
    # The reference takes far longer to propagate afresh at random points.
    job["min_coefficient"] = 5e-4 if "term_values" in job else 4e-3
    return Shape(job, draw.choice([2, 3, 4, 7, 16, 66]), draw.choice([None, 1, 5, 20]), LONG_TIMEOUT_S)


def solve(case: Case) -> None:
    pools.solve(case, matrices.evaluate)


def violations(case: list[Event]) -> Iterator[tuple[int, str]]:
    """After a resize, the bits may be those of neither P."""
    if of_kind(case, "resize") or "otocs" not in case[0]["job"] or of_kind(case, "ladder"):
        return
    calm, counts = of_kind(case, "calm")[0]["result"]["evaluations"], case[0]["job"]["values_of_last"]
    if not (lines := [found for event in of_kind(case, "stderr") if (found := PASSED.search(event["line"]))]):
        yield 78, "no value of the series was logged"
    for found in lines:
        if float(found[3]) != (right := calm[int(found[1])]["values"][counts.index(int(found[2]))]):
            yield 78, f"{found[0]} was logged, and an undisturbed run gives {right}"
