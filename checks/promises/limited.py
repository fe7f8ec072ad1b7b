"""Jobs with a limit on their terms or with blocks, and lines that each bring a circuit of their own."""

import itertools
import time
from collections.abc import Iterator
from random import Random

import bars
import matrices
import noisy
import pools
import shapes
import vectors
from case import Case
from models import Job
from record import Event, printed
from shapes import LONG_TIMEOUT_S, Shape
from talk import Talk

MODES = 6


def capped(draw: Random) -> Shape:
    """With no other cut-off, so that the limit is what truncates."""
    shape = pools.with_pool(draw, points=5)
    del shape.job["pool"]
    shape.job |= draw.choice([bars.kicked, bars.scrambled])(draw) | {"max_terms": draw.choice([50, 400, 3000])}
    return shape


def excitation(draw: Random) -> Job:
    """A single or a double excitation of qubits. It keeps the number of ones, and none of its rotations does."""
    modes, parameter = draw.sample(range(MODES), draw.choice([2, 4])), draw.randrange(pools.PARAMETERS)
    half, gates = len(modes) // 2, []
    for axes in itertools.product("XY", repeat=len(modes)):
        # Its coefficient in a product of X + iY on one half of the modes and X - iY on the other.
        if sign := (1j ** axes[:half].count("Y") * (-1j) ** axes[half:].count("Y")).imag:
            text = " ".join(f"{axis}{mode}" for axis, mode in zip(axes, modes, strict=True))
            gates.append({"pauli": text, "parameter": parameter, "scale": sign / half**2})
    return {"block": gates}


def with_blocks(draw: Random) -> Shape:
    """Half measure the number of particles under a limit on weight. The others measure anything, with no cut-off."""
    job = {
        "kind": "pauli",
        "qubits": pools.QUBITS,
        "observable": pools.terms(draw, 4),
        "initial_state": sorted(draw.sample(range(MODES), draw.choice([2, 4]))),
        "preparation": [],
        "gates": [excitation(draw) for _ in range(draw.randint(15, 40))],
        "parameters": pools.any_point(draw, 0),
        "evaluate_at": [pools.any_point(draw, share) for share in (0, 0, 0.5)],
        "gradient": draw.random() < 0.5,
    }
    if draw.random() < 0.5:
        number = [{"pauli": f"Z{mode}", "coefficient": 1 / MODES} for mode in range(MODES)]
        job |= {"observable": number, "max_weight": draw.randint(1, 3)}
    return Shape(job, draw.randint(1, 7), draw.choice([1, 7]), LONG_TIMEOUT_S)


def unblocked(job: Job, point: list[float]) -> Job:
    return vectors.evaluate(job | {"gates": [gate for entry in job["gates"] for gate in entry["block"]]}, point)


def blocks(case: Case) -> None:
    case.recorder.add("conserved")
    pools.solve(case, unblocked)


def for_others(draw: Random) -> Shape:
    job = shapes.narrow_circuit(draw, noisy.QUBITS, 20) | {"gradient": False}
    job["initial_state"] = sorted(draw.sample(range(noisy.QUBITS), 2))
    return Shape(job, draw.randint(1, 7), draw.choice([None, 1, 7]), LONG_TIMEOUT_S)


def other_circuit(draw: Random) -> Job:
    """Some of its rates of noise are negative."""
    job: Job = shapes.narrow_circuit(draw, noisy.QUBITS, draw.randint(1, 60)) | {"evaluate_at": []}
    job = noisy.with_noise(draw, job | {"gates": [gate | {"scale": 1} for gate in job["gates"]]}, 0.02)
    observable = [{"pauli": f"Z{qubit}", "coefficient": draw.uniform(-0.2, 0.2)} for qubit in range(noisy.QUBITS)]
    point = [*job["parameters"][:-1], draw.uniform(-1, 1)]
    return {"observable": observable, "gates": job["gates"], "parameters": point}


def others(case: Case) -> None:
    """Up to nine lines wait while a rank is killed. Points of the job's own circuit come between them."""
    draw, talk = case.random, Talk(case, case.start(f"--dir state --points - --machines {case.any_machines()}"))
    talk.hear()
    for _ in range(6):
        lines = [other_circuit(draw) if draw.random() < 0.8 else {} for _ in range(draw.choice([1, 3, 9]))]
        for line in lines:
            talk.send(line or case.job["parameters"])
        time.sleep(draw.uniform(0, 0.02))
        case.kill_a_rank(talk.launch)
        for line in lines:
            job = case.job | line
            job["gates"] = [{"scale": 1} | gate for gate in job["gates"]]
            right = matrices.evaluate(job, job["parameters"])
            case.recorder.add("exact", point=job["parameters"], reply=talk.hear(), right=right)
    talk.end()


def violations(case: list[Event]) -> Iterator[tuple[int, str]]:
    limit = case[0]["job"].get("max_terms")
    for result in printed(case, "evaluations") if limit else []:
        if (most := max(evaluation["most_terms"] for evaluation in result["evaluations"])) > limit:
            yield 85, f"{case[0]['name']} held {most} terms, and its limit is {limit}"
