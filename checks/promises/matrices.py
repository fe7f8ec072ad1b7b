"""Exact answers to small noisy jobs and to their readouts, from dense matrices and the definitions in docs/jobs.md."""

import itertools
import math

import vectors
from models import Job
from vectors import Sum, Vector, apply, inner, string, unitary, weighted

Matrix = list[Vector]  # its columns
READOUTS = ("overlaps", "otocs", "states", "weights")
# The lists of an evaluation that only these jobs have.
FIELDS = ("term_values", *READOUTS, *(f"{name}_of_last" for name in READOUTS))


def flat(numbers: list[float] | list[list[float]]) -> list[float]:
    return [number for row in numbers for number in (row if isinstance(row, list) else [row])]


def times(terms: Sum, matrix: Matrix) -> Matrix:
    return [apply(terms, column) for column in matrix]


def sandwich(terms: Sum, hermitian: Matrix) -> Matrix:
    return times(terms, [[entry.conjugate() for entry in row] for row in zip(*times(terms, hermitian), strict=True)])


def mix(a: float, left: Matrix, b: float, right: Matrix) -> Matrix:
    return [[a * x + b * y for x, y in zip(*columns, strict=True)] for columns in zip(left, right, strict=True)]


def trace(hermitian: Matrix, other: Matrix) -> complex:
    """That of their product."""
    return sum(map(inner, hermitian, other))


def identity(qubits: int) -> Matrix:
    return [[complex(row == column) for row in range(1 << qubits)] for column in range(1 << qubits)]


def move(gate: Job, point: list[float], matrix: Matrix, is_backward: bool = False) -> Matrix:
    if "noise" not in gate:
        return sandwich(unitary(gate, point, is_backward), matrix)
    chance = -math.expm1(-2 * (gate["rate"] if "rate" in gate else gate["scale"] * point[gate["parameter"]])) / 2
    return mix(1 - chance, matrix, chance, sandwich([(1, [gate["noise"]])], matrix))


def weights(operator: Matrix, qubits: int) -> list[float]:
    sums, size = [0.0] * (qubits + 1), len(operator)
    for x, z in itertools.product(range(size), repeat=2):
        coefficient = sum((-1) ** (z & at).bit_count() * operator[at][at ^ x] for at in range(size)) / size
        sums[(x | z).bit_count()] += abs(coefficient) ** 2
    return sums


def read(job: Job, operator: Matrix) -> Job:
    one, size = identity(job["qubits"]), len(operator)

    def otoc(text: str) -> float:
        change = mix(1, operator, -1, sandwich([(1, [text])], operator))
        return trace(change, change).real / size

    def expectation(blochs: list[list[float]]) -> float:
        state = one
        for qubit, bloch in enumerate(blochs):
            parts: Sum = [(part / 2, [f"{axis}{qubit}"]) for axis, part in zip("XYZ", bloch, strict=True)]
            state = times([(0.5, []), *parts], state)
        return trace(operator, state).real

    return {
        "overlaps": [trace(operator, times(weighted(each), one)).real / size for each in job["overlaps"]],
        "otocs": [otoc(text) for text in job["otocs"]],
        "states": [expectation(blochs) for blochs in job["states"]],
        "weights": weights(operator, job["qubits"]),
    }


def reach(job: Job, answer: Job) -> Job:
    """A rate counts twice in a slope. No readout passes 4, since no list of strings has a 1-norm over 1."""
    doubled = [gate | {"scale": 2 * gate.get("scale", 1)} if "noise" in gate else gate for gate in job["gates"]]
    lists = {field: [1.0 if field == "term_values" else 4.0] * len(flat(answer.get(field, []))) for field in FIELDS}
    return vectors.reach(job | {"gates": doubled}) | lists


def evaluate(job: Job, point: list[float]) -> Job:
    """A job has all readouts, or else a gradient and its terms' values. It has no `preparation`."""
    one, start = identity(job["qubits"]), sum(1 << qubit for qubit in job["initial_state"])
    states = [[[entry * (column == start) for entry in entries] for column, entries in enumerate(one)]]
    for gate in job["gates"]:
        states.append(move(gate, point, states[-1]))
    seen = times(weighted(job["observable"]), one)
    answer: Job = {"value": trace(seen, states[-1]).real, "gradient": [0.0] * len(point), "values": []}
    if job.get("term_values"):
        answer["term_values"] = [trace(states[-1], times(string(entry, 1), one)).real for entry in job["observable"]]
    for count, gate in enumerate(reversed(job["gates"]), 1):
        state = states[-count]
        if "parameter" in gate and "noise" in gate:
            change = mix(1, sandwich([(1, [gate["noise"]])], state), -1, state)
            answer["gradient"][gate["parameter"]] += gate["scale"] * trace(seen, change).real
        elif "parameter" in gate:
            answer["gradient"][gate["parameter"]] += trace(seen, times(string(gate, gate["scale"]), state)).imag
        seen = move(gate, point, seen, is_backward=True)
        if count in job.get("values_of_last", []):
            answer["values"].append(trace(seen, states[0]).real)
            for name, numbers in read(job, seen).items():
                answer.setdefault(f"{name}_of_last", []).append(numbers)
    answer |= read(job, seen) if "otocs" in job else {}
    return answer | {"reach": reach(job, answer)}
