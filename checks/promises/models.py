"""Right answers, computed serially from the definitions in docs/jobs.md and checks/witness."""

import cmath
import functools
import json
import math
from typing import Any

MASK = 2**64 - 1
KEYS, SENDS, HOT_KEYS = 1 << 15, 64, 5

Job = dict[str, Any]
Send = tuple[int, int, int]  # source, target, amount
Pauli = tuple[int, int]  # X bits, Z bits


def mix(x: int) -> int:
    x = (x + 0x9E3779B97F4A7C15) * 0xD6E8FEB86659FD93 & MASK
    return ((x ^ x >> 32) * 0xD6E8FEB86659FD93 & MASK) >> 1


def witness_owners(processes: int) -> list[int]:
    return [int(f"{key:032b}"[::-1], 2) * processes >> 32 for key in range(KEYS)]


def witness_edges(step: int) -> list[tuple[int, int]]:
    if step % 6 >= 3:
        built = witness_edges(max(step // 6 - 1, 0) * 6 + step % 6 - 3)
        return [(target, source) for source, target in built] if step % 6 == 3 else built
    shift = mix(step) % KEYS
    draws = [(draw % KEYS, draw >> 32) for draw in map(mix, range(step * SENDS, (step + 1) * SENDS))]
    return [(source, (other % KEYS, source ^ shift, other % HOT_KEYS)[step % 6]) for source, other in draws]


@functools.cache
def witness(steps: int) -> tuple[list[list[Send]], int]:
    """Every contribution of every step, and the final sum."""
    values, history = [mix(key) for key in range(KEYS)], []
    for step in range(steps):
        history.append([(source, target, mix(values[source] ^ step)) for source, target in witness_edges(step)])
        for _, target, amount in history[-1]:
            values[target] = values[target] + amount & MASK
    return history, sum(mix(key ^ value) for key, value in enumerate(values)) & MASK


@functools.cache
def stepper(steps: int, is_crowded: bool) -> str:
    """The result of checks/witness/stepper.rs."""
    values, trail = dict.fromkeys(range(300), 1), 0

    def digest() -> int:
        return sum(mix(mix(key) ^ value) for key, value in values.items()) & MASK

    for outer in range(steps):
        trail = mix(mix(trail ^ outer) ^ digest())
        for salt in map(mix, range(7 * outer, 7 * outer + 7)):
            for draw, value in [(mix(salt ^ key), value) for key, value in values.items()]:
                if draw % 4 == 0:
                    values[draw // 4 % 20_000] = values.get(draw // 4 % 20_000, 1) + mix(value) & MASK
        if is_crowded:
            sent = [(mix(mix(outer) ^ key) % 20_000, value) for key, value in values.items()]
            trail = trail + sum(2 * mix(name) * value for name, value in sent) & MASK
    return f"{trail} {digest()}"


def scribe(content: bytes, readers: int, steps: int) -> list[int]:
    """The trail of checks/witness/scribe.rs after each step, if so many ranks always read this content."""
    total = readers * functools.reduce(lambda digest, byte: mix(digest ^ byte), content, 0) & MASK
    trails = [0]
    for _ in range(steps):
        trails.append(mix(trails[-1] ^ total))
    return trails[1:]


def splitmix(x: int) -> int:
    x = x + 0x9E3779B97F4A7C15 & MASK
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 & MASK
    x = (x ^ x >> 27) * 0x94D049BB133111EB & MASK
    return x ^ x >> 31


def synthetic(job: Job) -> Job:
    """The result of a `u64` job with one evaluation and no spread."""
    terms, bits = job["terms"], (job["terms"] - 1).bit_length()

    def d(tag: int, a: int, b: int = 0) -> int:
        return splitmix(splitmix(splitmix(job["seed"] + tag) + a) + b)

    def target(i: int, layer: int) -> int:
        if job["pattern"] == "xor":
            return int(i ^ d(4, layer) % 2**bits)
        below = 2 ** (d(6, i, layer) % (bits + 1)) if job["pattern"] == "zipf" else 2**64
        return int(d(5, i, layer) % below % terms)

    def run(layers: list[list[Send]], start: int, finish: int) -> str:
        x = [d(start, i) | 1 for i in range(terms)]
        for sends in layers:
            for j, gain in [(j, weight * x[i]) for i, j, weight in sends]:
                x[j] = x[j] + gain & MASK
        return str(sum((d(finish, i) | 1) * x[i] for i in range(terms)) & MASK)

    phases, layers = [d(1, i) for i in range(terms)], []
    for layer in range(job["layers"]):
        start = d(2, layer)
        senders = [i for i, phase in enumerate(phases) if (phase - start) % 2**32 < 2**32 // job["one_in"]]
        layers.append([(i, j, 2 * (d(8, i, layer) | 1)) for i in senders if (j := target(i, layer)) < terms])
    backward = [[(j, i, weight) for i, j, weight in sends] for sends in reversed(layers)]
    evaluation = {"value": run(layers, 7, 9), "adjoint": run(backward, 9, 10)}
    return {"terms": terms, "contributions": sum(map(len, layers)), "evaluations": [evaluation]}


def parse_pauli(text: str) -> Pauli:
    x, z = (sum(1 << int(factor[1:]) for factor in text.split() if factor[0] in kinds) for kinds in ("XY", "ZY"))
    return x, z


def rotated(gate: Pauli, term: Pauli) -> tuple[Pauli, int] | None:
    """Q and s of iGP = sQ, if the two anticommute. A string is i^(its Ys) X^x Z^z."""
    if ((gate[0] & term[1]) ^ (gate[1] & term[0])).bit_count() % 2 == 0:
        return None
    other = (gate[0] ^ term[0], gate[1] ^ term[1])
    ys = [(x & z).bit_count() for x, z in (gate, term, other)]
    return other, 1 - (1 + ys[0] + ys[1] - ys[2] + 2 * (gate[1] & term[0]).bit_count()) % 4


@functools.cache
def pauli(job_text: str) -> "PauliModel":
    return PauliModel(json.loads(job_text))


class PauliModel:
    """A `pauli` job whose gates all have a parameter, and which has both cut-offs."""

    def __init__(self, job: Job) -> None:
        self.start = {parse_pauli(entry["pauli"]): complex(entry["coefficient"]) for entry in job["observable"]}
        self.layers: list[tuple[int, list[Pauli], list[tuple[Pauli, Pauli, int]]]] = []
        terms = dict(self.start)
        for gate in reversed(job["gates"]):
            generator, angle = parse_pauli(gate["pauli"]), job["parameters"][gate["parameter"]]
            moves = {term: move for term in terms if (move := rotated(generator, term))}
            flows = set()
            for term, (other, sign) in moves.items():
                is_light = (other[0] | other[1]).bit_count() <= job["max_weight"] or other[0] == 0
                if is_light and abs(math.sin(angle) * terms[term]) > job["min_coefficient"]:
                    flows |= {(term, other, sign), (other, term, -sign)}
            self.layers.append((gate["parameter"], list(moves), sorted(flows)))
            self._apply(terms, len(self.layers) - 1, angle)
        self.terms, self.pairs = len(terms), sum(len(flows) for _, _, flows in self.layers) // 2

    def _apply(self, terms: dict[Pauli, complex], layer: int, angle: complex) -> None:
        _, anticommuting, flows = self.layers[layer]
        sin, cos = cmath.sin(angle), cmath.cos(angle)
        gains = [(other, sign * sin * terms.get(term, 0)) for term, other, sign in flows]
        for term in anticommuting:
            terms[term] *= cos
        for term, gain in gains:
            terms[term] = terms.get(term, 0) + gain

    @functools.cache  # noqa: B019 (a model lives as long as its process)
    def evaluate(self, point: tuple[float, ...]) -> tuple[float, list[float]]:
        """Value and gradient. A tiny imaginary step gives each derivative with no cancellation."""
        step, sums = 1e-40, []
        for varied in range(len(point)):
            terms = dict(self.start)
            for layer, (parameter, _, _) in enumerate(self.layers):
                self._apply(terms, layer, complex(point[parameter], step * (parameter == varied)))
            sums.append(sum(value for (x, _), value in terms.items() if x == 0) + 0j)
        return sums[0].real, [value.imag / step for value in sums]
