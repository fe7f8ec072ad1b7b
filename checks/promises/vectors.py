"""Exact answers to small `pauli` jobs, from a state vector and the definitions in docs/jobs.md.

It moves the state forward, where hashferry and its reference move the observable back, and it absorbs no gate.
"""

import math

from models import Job, parse_pauli

Vector = list[complex]
# A gate or a generator, as a sum of strings with their coefficients. Factors act from the right.
Sum = list[tuple[complex, list[str]]]
# With a and b for a gate's qubits.
CLIFFORDS: dict[str, list[tuple[complex, str]]] = {
    "id": [(1, "")],
    "x": [(1, "X{a}")],
    "y": [(1, "Y{a}")],
    "z": [(1, "Z{a}")],
    "h": [(0.5**0.5, "X{a}"), (0.5**0.5, "Z{a}")],
    "s": [(0.5 + 0.5j, ""), (0.5 - 0.5j, "Z{a}")],
    "sdg": [(0.5 - 0.5j, ""), (0.5 + 0.5j, "Z{a}")],
    "sx": [(0.5 + 0.5j, ""), (0.5 - 0.5j, "X{a}")],
    "sxdg": [(0.5 - 0.5j, ""), (0.5 + 0.5j, "X{a}")],
    "cx": [(0.5, ""), (0.5, "Z{a}"), (0.5, "X{b}"), (-0.5, "Z{a} X{b}")],
    "cy": [(0.5, ""), (0.5, "Z{a}"), (0.5, "Y{b}"), (-0.5, "Z{a} Y{b}")],
    "cz": [(0.5, ""), (0.5, "Z{a}"), (0.5, "Z{b}"), (-0.5, "Z{a} Z{b}")],
    "swap": [(0.5, ""), (0.5, "X{a} X{b}"), (0.5, "Y{a} Y{b}"), (0.5, "Z{a} Z{b}")],
}


def string(entry: Job, factor: complex) -> Sum:
    if "pauli" in entry:
        return [(factor, [entry["pauli"]])]
    count = len(entry["majorana"])
    factors = [" ".join([*(f"Z{q}" for q in range(at // 2)), f"{'XY'[at % 2]}{at // 2}"]) for at in entry["majorana"]]
    return [(factor * 1j ** (count * (count - 1) // 2 % 4), factors)]


def weighted(entries: list[Job]) -> Sum:
    return [term for entry in entries for term in string(entry, entry["coefficient"])]


def unitary(gate: Job, point: list[float], is_inverse: bool = False) -> Sum:
    if "gate" in gate:
        names = dict(zip("ab", gate["qubits"], strict=False))
        return [(c.conjugate() if is_inverse else c, [text.format(**names)]) for c, text in CLIFFORDS[gate["gate"]]]
    angle = gate["angle"] if "angle" in gate else gate.get("scale", 1) * point[gate["parameter"]]
    return [(math.cos(angle / 2), []), *string(gate, (1j if is_inverse else -1j) * math.sin(angle / 2))]


def apply(terms: Sum, state: Vector) -> Vector:
    total = [0j] * len(state)
    for coefficient, factors in terms:
        moved = state
        for x, z in map(parse_pauli, reversed(factors)):
            coefficient *= 1j ** ((x & z).bit_count() % 4)
            moved = [-moved[at ^ x] if (z & (at ^ x)).bit_count() % 2 else moved[at ^ x] for at in range(len(state))]
        total = [sum_ + coefficient * amplitude for sum_, amplitude in zip(total, moved, strict=True)]
    return total


def inner(left: Vector, right: Vector) -> complex:
    return sum(a.conjugate() * b for a, b in zip(left, right, strict=True))


def reach(job: Job) -> Job:
    """How far from 0 each true answer can lie."""

    def norm(entries: list[Job]) -> float:
        return float(sum(abs(entry["coefficient"]) for entry in entries))

    size, turns = norm(job["observable"]), [0.0] * len(job["parameters"])
    for gate in job["gates"]:
        if "parameter" in gate:
            turns[gate["parameter"]] += abs(gate.get("scale", 1))
    return {
        "value": size,
        "values": [size] * len(job.get("values_of_last", [])),
        "gradient": [size * turn for turn in turns],
        "slopes": [size * norm(generator) for generator in job.get("pool", [])],
    }


def evaluate(job: Job, point: list[float]) -> Job:
    """The value, the gradient, the pool's slopes and the values of the last gates."""
    start = sum(1 << qubit for qubit in job["initial_state"])
    state = [complex(at == start) for at in range(1 << job["qubits"])]
    for gate in job["preparation"] + job["gates"]:
        state = apply(unitary(gate, point), state)
    seen, gradient = apply(weighted(job["observable"]), state), [0.0] * len(point)
    value = inner(seen, state).real
    for gate in reversed(job["gates"]):
        if "parameter" in gate:
            gradient[gate["parameter"]] += inner(seen, apply(string(gate, gate.get("scale", 1)), state)).imag
        state, seen = (apply(unitary(gate, point, is_inverse=True), each) for each in (state, seen))
    slopes = [inner(seen, apply(weighted(generator), state)).imag for generator in job.get("pool", [])]
    tails = [job["gates"][len(job["gates"]) - count :] for count in job.get("values_of_last", [])]
    values = [evaluate(job | {"gates": tail, "values_of_last": [], "pool": []}, point)["value"] for tail in tails]
    return {"value": value, "gradient": gradient, "slopes": slopes, "values": values, "reach": reach(job)}
