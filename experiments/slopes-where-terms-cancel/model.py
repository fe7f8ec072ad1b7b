"""Ways to give a truncated build its slopes at points where terms cancel: model.py SEED [BINARY].

It holds all 4^n coefficients, so the truth is the same replay with every pair. With a binary, it also checks that its
first two ways have that binary's slopes.
"""

import functools
import json
import multiprocessing
import subprocess
import sys
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

QUBITS, CASES, CUT_OFFS = 6, 10, (1e-2, 1e-3, 1e-4, 1e-6)
KEYS = np.arange(4**QUBITS)
Array = Any


class Gate(NamedTuple):
    string: str
    parameter: int | None
    scale: float = 1.0
    """With no parameter, the angle."""
    is_noise: bool = False

    def turn(self, point: Array) -> tuple[float, float]:
        angle = self.scale * (1 if self.parameter is None else point[self.parameter])
        return (0, np.exp(-2 * angle)) if self.is_noise else (np.sin(angle), np.cos(angle))


class Job(NamedTuple):
    gates: list[Gate]
    observable: list[str]
    point: Array


def key_of(string: str) -> int:
    """Each qubit has two bits, with 1, 2 and 3 for X, Y and Z."""
    return sum(" XYZ".index(factor[0]) << 2 * int(factor[1:]) for factor in string.split())


@functools.cache
def action(string: str) -> tuple[Array, Array]:
    """Each key's partner, and the sign with which the key gains from it, which is 0 if it commutes."""
    key, powers = key_of(string), np.ones_like(KEYS)
    for qubit in range(QUBITS):
        own, other = key >> 2 * qubit & 3, KEYS >> 2 * qubit & 3
        powers += (own != 0) * (other != 0) * np.array([0, 1, 3])[(other - own) % 3]
    return KEYS ^ key, np.array([-1, 0, 1, 0])[powers % 4]


def start_of(job: Job) -> Array:
    return np.bincount([key_of(string) for string in job.observable], minlength=len(KEYS)).astype(float)


def apply(values: Array, gate: Gate, pairs: Array, sin: float, cos: float) -> Array:
    partner, sign = action(gate.string)
    return np.where(sign != 0, cos * values, values) + sin * sign * pairs * values[partner]


def build(job: Job, point: Array, cut_off: float, every: float = 0) -> list[Array]:
    """The pairs of each gate. With `every`, each gate with a parameter feeds the largest path, with that weight."""
    floor = min(max(10 * cut_off, np.clip(2 * cut_off**0.5, 1e-3, 0.02)), 0.1)
    values, sums, largest, found = start_of(job), np.zeros(len(KEYS)), np.zeros(len(KEYS)), []
    for gate in reversed(job.gates):
        (partner, sign), (sin, cos), sizes = action(gate.string), gate.turn(point), abs(values)
        varies = gate.parameter is not None
        raised = floor * (varies and not gate.is_noise and abs(sin) < floor)
        asks = np.maximum(max(abs(sin), raised) * sizes, abs(sin) * np.maximum(abs(sums), largest)) > cut_off
        pairs = (asks | asks[partner]) & (sign != 0)
        gains = pairs * np.maximum(abs(sin) * largest, max(raised, every * varies * abs(cos)) * sizes)[partner]
        own = every * varies * (2 * gate.scale if gate.is_noise else abs(sin)) * sizes * (sign != 0)
        largest = np.maximum(np.where(sign != 0, abs(cos) * largest, largest), np.maximum(gains, own))
        weight = np.sign(gate.scale) * (1 - (gate.parameter or 0) * 2654435769 % 2**32 / 2**33)
        sums = apply(sums, gate, pairs, sin, cos) + raised * weight * sign * pairs * values[partner]
        values = apply(values, gate, pairs, sin, cos)
        found.append(pairs)
    return found


def slopes(job: Job, point: Array, all_pairs: list[Array]) -> Array:
    values, history, found = start_of(job), [], np.zeros(len(point))
    for gate, pairs in zip(reversed(job.gates), all_pairs, strict=True):
        history.append((gate, pairs, values))
        values = apply(values, gate, pairs, *gate.turn(point))
    adjoints = 1.0 * ((KEYS ^ KEYS >> 1) & (len(KEYS) - 1) // 3 == 0)
    for gate, pairs, values in reversed(history):
        (sin, cos), (partner, sign) = gate.turn(point), action(gate.string)
        shrink, turn = (adjoints * values)[sign != 0].sum(), (adjoints * sign * pairs * values[partner]).sum()
        if gate.parameter is not None:
            found[gate.parameter] += gate.scale * (-2 * cos * shrink if gate.is_noise else cos * turn - sin * shrink)
        adjoints = apply(adjoints, gate, pairs, -sin, cos)
    return found


def beside(job: Job, turn: float) -> Array:
    places = np.arange(len(job.point))
    moves = turn * (1 - places * 0.6180339887 % 1 / 2) * np.random.RandomState(0).choice([-1, 1], len(places))
    for gate in job.gates:
        if gate.is_noise and gate.parameter is not None:
            moves[gate.parameter] = turn / (12 * gate.scale)
    return job.point + moves


def union(one: list[Array], other: list[Array]) -> list[Array]:
    return [own | more for own, more in zip(one, other, strict=True)]


WAYS: dict[str, Callable[[Job, float], list[Array]]] = {
    "at the point": lambda job, cut: build(job, job.point, cut),
    "0.05 beside it": lambda job, cut: build(job, beside(job, 0.05), cut),
    "0.15 beside it": lambda job, cut: build(job, beside(job, 0.15), cut),
    "0.3 beside it": lambda job, cut: build(job, beside(job, 0.3), cut),
    "every gate, at 0.02": lambda job, cut: build(job, job.point, cut, 0.02),
    "every gate, at 1": lambda job, cut: build(job, job.point, cut, 1),
    "every gate at 0.02, and 0.05 beside": lambda job, cut: build(job, beside(job, 0.05), cut, 0.02),
    "every gate at 0.3, and 0.05 beside": lambda job, cut: build(job, beside(job, 0.05), cut, 0.3),
    "the pairs of both points": lambda job, cut: union(build(job, job.point, cut), build(job, beside(job, 0.15), cut)),
    "0.05 beside, 4 times finer": lambda job, cut: build(job, beside(job, 0.05), cut / 4),
    "at the point, 100 times finer": lambda job, cut: build(job, job.point, cut / 100),
}


def sites(letter: str) -> list[str]:
    return [f"{letter}{qubit}" for qubit in range(QUBITS)]


def bonds(letter: str) -> list[str]:
    return [f"{letter}{qubit} {letter}{qubit + 1}" for qubit in range(QUBITS - 1)]


def apart(strings: list[str]) -> list[Gate]:
    return [Gate(string, number) for number, string in enumerate(strings)]


def fixed(strings: list[str], angle: float) -> list[Gate]:
    return [Gate(string, None, angle) for string in strings]


def cosine_of_0(draw: np.random.Generator) -> Job:
    step = [Gate(own, 0) for own in sites("X")] + [Gate(own, 1) for own in [*bonds("Z"), "Z0 Z3"]]
    return Job(step * int(draw.integers(4, 8)), ["Z2"], np.array([draw.uniform(0.3, 0.9), np.pi / 2]))


def quarter_turns(draw: np.random.Generator) -> Job:
    gates = apart((sites("Y") + bonds("Z")) * int(draw.integers(2, 5)) + sites("Y"))
    return Job(gates, bonds("Z") + sites("X"), np.pi / 2 * draw.integers(0, 3, len(gates)).clip(0, 1))


def undone_angles(draw: np.random.Generator) -> Job:
    layer = sites("Y") + bonds("Z") + sites("X")
    first, second = draw.uniform(0.2, 1.2, (2, len(layer)))
    return Job(apart(2 * layer + layer[::-1]), ["Z2 Z3", "X1"], np.concatenate([first, second, -second[::-1]]))


def equal_couplings(draw: np.random.Generator) -> Job:
    step = [Gate(own, place) for same in zip(*map(bonds, "XYZ"), strict=True) for place, own in enumerate(same)]
    start = fixed(sites("X")[::2], np.pi) + fixed(sites("Y"), draw.uniform(0.5, 1.2))
    return Job(start + step * int(draw.integers(2, 5)), ["Z2"], np.full(3, draw.uniform(0.2, 0.7)))


def no_noise(draw: np.random.Generator) -> Job:
    there = fixed(sites("X"), draw.uniform(0.4, 0.8)) + fixed(bonds("Z"), draw.uniform(0.6, 1))
    back = [gate._replace(scale=-gate.scale) for gate in reversed(there)]
    noise = [Gate(own, 0, 0.05, True) for own in sites("Z")]
    return Job(fixed(sites("Y"), 0.5) + 3 * (there + noise) + 3 * (back + noise), ["Z3"], np.zeros(1))


FAMILIES = [cosine_of_0, quarter_turns, undone_angles, equal_couplings, no_noise]


def of_binary(job: Job, point: Array, cut_off: float) -> Array:
    def entry(gate: Gate) -> dict[str, object]:
        angle = {"angle": gate.scale} if gate.parameter is None else {"parameter": gate.parameter, "scale": gate.scale}
        return {"noise" if gate.is_noise else "pauli": gate.string, **angle}

    fields = {"kind": "pauli", "qubits": QUBITS, "gates": list(map(entry, job.gates)), "min_coefficient": cut_off}
    fields |= {"observable": [{"pauli": own, "coefficient": 1} for own in job.observable]}
    text = json.dumps(fields | {"parameters": list(point), "evaluate_at": [list(job.point)]})
    output = subprocess.check_output([sys.argv[2], "reference", "-", "--json"], input=text.encode())
    return np.array(json.loads(output)["evaluations"][1]["gradient"])


def judge(number: int) -> Array:
    """For a special point and an ordinary one, each cut-off and each way: the worst slope's error, and the pairs."""
    draw = np.random.default_rng([int(sys.argv[1]), number])
    special, found = FAMILIES[number % len(FAMILIES)](draw), []
    for job in (special, special._replace(point=special.point + draw.uniform(0.1, 0.6, len(special.point)))):
        truth = slopes(job, job.point, [np.True_] * len(job.gates))
        for cut_off in CUT_OFFS:
            for way in WAYS.values():
                pairs = way(job, cut_off)
                found.append([abs(slopes(job, job.point, pairs) - truth).max(), sum(map(np.sum, pairs))])
            for point in (job.point, beside(job, 0.05)) if len(sys.argv) > 2 else ():
                gap = abs(slopes(job, job.point, build(job, point, cut_off)) - of_binary(job, point, cut_off)).max()
                assert gap < 1e-9, (number, cut_off, gap)
    return np.reshape(found, (2, len(CUT_OFFS), len(WAYS), 2))


if __name__ == "__main__":
    with multiprocessing.Pool(4) as pool:
        results = np.array(pool.map(judge, range(CASES * len(FAMILIES)), 1))
    for kind, title in enumerate(["where terms cancel", "at ordinary points"]):
        print(f"\n| {title}: off by over 0.05, median and worst error, median pairs", *CUT_OFFS, "", sep=" | ")
        for place, name in enumerate(WAYS):
            errors, pairs = results[:, kind, :, place].T
            shares = np.median(pairs / results[:, kind, :, 0, 1].T, 1)
            cells = [
                f"{(own > 0.05).sum()}, {np.median(own):.1g}, {own.max():.1g}, {share:.1f}x"
                for own, share in zip(errors, shares, strict=True)
            ]
            print(f"| {name} | {' | '.join(cells)} |")
