"""Jobs with a `preparation`, a `pool`, Clifford gates and Majorana strings, small enough for a state vector."""

import math
import time
from collections.abc import Callable
from random import Random
from typing import Any

import vectors
from case import Case
from growth import halt
from models import Job
from shapes import LONG_TIMEOUT_S, Shape, any_angle
from talk import Talk

QUBITS, PARAMETERS, STEPS = 7, 4, 12
ONE_QUBIT, TWO_QUBITS = ["id", "x", "y", "z", "h", "h", "s", "sdg", "sx", "sxdg"], ["cx", "cy", "cz", "swap"]


def string(draw: Random) -> Job:
    if draw.random() < 0.3:
        return {"majorana": sorted(draw.sample(range(2 * QUBITS), draw.randint(1, 4)))}
    return {"pauli": " ".join(f"{draw.choice('XYZ')}{at}" for at in draw.sample(range(QUBITS), draw.randint(1, 3)))}


def terms(draw: Random, count: int) -> list[Job]:
    """Their 1-norm is at most 1."""
    return [string(draw) | {"coefficient": draw.uniform(-1, 1) / count} for _ in range(count)]


def clifford(draw: Random) -> Job:
    if draw.random() < 0.2:
        return string(draw) | {"angle": draw.randint(-2, 4) * math.pi / 2}
    name = draw.choice(draw.choice([ONE_QUBIT, TWO_QUBITS]))
    return {"gate": name, "qubits": draw.sample(range(QUBITS), 1 + (name in TWO_QUBITS))}


def gates(draw: Random, count: int) -> list[Job]:
    def rotation() -> Job:
        turned = {"parameter": draw.randrange(PARAMETERS), "scale": draw.choice([1, 1, -1, 0.5])}
        return string(draw) | draw.choice([turned, turned, {"angle": draw.uniform(-1.5, 1.5)}])

    return [clifford(draw) if draw.random() < 0.2 else rotation() for _ in range(count)]


def any_point(draw: Random, clifford_share: float) -> list[float]:
    return [any_angle(draw, clifford_share) for _ in range(PARAMETERS)]


def with_pool(draw: Random, points: int = 0) -> Shape:
    """With no cut-off, the answers are exact."""
    job = {
        "kind": "pauli",
        "qubits": QUBITS,
        "observable": terms(draw, draw.randint(1, 4)),
        "initial_state": sorted(draw.sample(range(QUBITS), draw.randint(0, QUBITS))),
        "preparation": [clifford(draw) for _ in range(draw.randint(5, 30))],
        "gates": gates(draw, draw.randint(100, 250)),
        "parameters": any_point(draw, 0),
        "evaluate_at": [any_point(draw, draw.choice([0, 0.5])) for _ in range(points)],
        "gradient": False,
        "pool": [terms(draw, draw.randint(1, 3)) for _ in range(draw.choice([1, 7, 60]))],
    }
    return Shape(job, draw.randint(1, 7), draw.choice([1, 7, 40]), LONG_TIMEOUT_S)


def prepared(draw: Random) -> Shape:
    """A third of these have a gradient in place of the pool."""
    shape = with_pool(draw, points=5)
    if draw.random() < 1 / 3:
        del shape.job["pool"], shape.job["gradient"]
    return shape


def note(case: Case, job: Job, point: list[float], reply: Job) -> None:
    case.recorder.add("exact", point=point, reply=reply, right=vectors.evaluate(job, point))


def another_size(case: Case) -> None:
    case.processes = case.random.choice([each for each in (1, 2, 3, 5, 8, 13) if each != case.processes])
    case.recorder.add("resize")


def solve(case: Case, model: Callable[[Job, list[float]], Job] = vectors.evaluate) -> None:
    """The job is hit after a commit, again and again. Half of the jobs change P on the way."""
    is_resized, options = case.random.random() < 0.5, f"--dir state --machines {case.any_machines()}"
    options = "--dir state --resize" if is_resized else options
    launch = case.start(options)
    for _ in range(6):
        case.wait_for_commit(launch)
        if not case.outlasts_a_delay(launch, 0.1):
            break
        if case.random.random() < 0.4:
            case.kill_a_rank(launch)
            continue
        halt(case, launch)
        if is_resized:
            another_size(case)
        launch = case.start(options)
    case.finish([launch])
    if is_resized:
        case.run_calmly(case.processes)
    for point in [case.job["parameters"], *case.job["evaluate_at"]]:
        case.recorder.add("exact", point=point, right=model(case.job, point))


def adapt(case: Case, end_share: float = 0) -> None:
    """A driver asks for the slopes, and grows the circuit by the steepest generator's first string and other gates."""
    draw, job = case.random, case.job

    def resume(steps: int) -> Talk:
        talk = Talk(case, case.start("--dir state --points - --resize"))
        case.recorder.add("ready", line=talk.hear(), answered=steps)
        talk.ask({"steps": steps})
        return talk

    talk = resume(0)

    def ask(line: Any, steps: int) -> Any:
        """Most lines are hit as they are worked on. After a stop, the same line is sent again."""
        nonlocal talk
        talk.send(line)
        time.sleep(draw.uniform(0, 0.5 * case.calm_s))
        how = draw.choice(["nothing", "kill a rank", "stop", "resize"])
        if how == "kill a rank":
            case.kill_a_rank(talk.launch)
        elif how != "nothing":
            halt(case, talk.launch)
            if how == "resize":
                another_size(case)
            talk = resume(steps)
            talk.send(line)
        return talk.hear()

    for steps in range(STEPS):
        point = draw.choice([job["parameters"], any_point(draw, 0.3)])
        note(case, job, point, reply := ask(point, steps))
        steepest = max(zip(map(abs, reply.get("slopes", [0])), job["pool"], strict=False), key=lambda each: each[0])[1]
        chosen = {key: value for key, value in steepest[0].items() if key != "coefficient"}
        step = [chosen | {"angle": draw.uniform(-1, 1)}, *gates(draw, draw.randint(0, 8))]
        side = "end" if end_share and draw.random() < end_share else "start"
        job = job | {"gates": step + job["gates"] if side == "start" else job["gates"] + step}
        note(case, job, job["parameters"], ask({"grow": step, "at": side}, steps))
    talk.end()


def adapt_at_both_ends(case: Case) -> None:
    adapt(case, end_share=0.4)
