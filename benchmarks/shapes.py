"""Jobs of other shapes than the named ones, drawn from a seed, so that nothing is tuned to one benchmark."""

import argparse
import json
import math
import random
import sys
from collections.abc import Callable
from typing import Any

Job = dict[str, Any]


def pauli(rng: random.Random, qubits: int, observable: list[str], gates: list[Job], at: list[float]) -> Job:
    """A circuit that is built at the parameters `at`, and also evaluated at two points nearby."""
    return {
        "kind": "pauli",
        "qubits": qubits,
        "observable": [{"pauli": string, "coefficient": 1 / len(observable)} for string in observable],
        "gates": gates,
        "parameters": at,
        "evaluate_at": [[angle * rng.uniform(0.9, 1.1) for angle in at] for _ in range(2)],
    }


def lattice(rng: random.Random, is_large: bool) -> Job:
    """Trotter steps of a tilted-field Ising model on a square lattice. No angle is near a Clifford one."""
    side, steps = 9, 12
    sites = range(side * side)
    bonds = [(q, q + 1) for q in sites if (q + 1) % side] + [(q, q + side) for q in sites[:-side]]
    families = [[f"X{q}" for q in sites], [f"Z{a} Z{b}" for a, b in bonds], [f"Z{q}" for q in sites]]
    gates = [
        {"pauli": string, "parameter": 3 * step + family, "scale": rng.uniform(0.8, 1.2)}
        for step in range(steps)
        for family, strings in enumerate(families)
        for string in strings
    ]
    job = pauli(rng, len(sites), [f"Z{len(sites) // 2}"], gates, [0.45, 0.35, 0.2] * steps)
    return job | {"min_coefficient": 1e-4 if is_large else 1.2e-3}


def chemistry(rng: random.Random, is_large: bool) -> Job:
    """Double excitations under the Jordan-Wigner mapping: long strings, and hardly a generator twice."""
    qubits, excitations = 48, 500
    gates = []
    for parameter in range(excitations):
        ends = a, b, c, d = sorted(rng.sample(range(qubits), 4))
        chains = [f"Z{q}" for q in [*range(a + 1, b), *range(c + 1, d)]]
        for letters in ("XXXY", "XXYX", "XYXX", "YXXX", "YYYX", "YYXY", "YXYY", "XYYY"):
            string = " ".join([f"{letter}{q}" for letter, q in zip(letters, ends, strict=True)] + chains)
            gates.append({"pauli": string, "parameter": parameter, "scale": rng.choice([-1, 1])})
    observable = [f"Z{q} Z{q + 1}" for q in range(0, qubits, 4)]
    job = pauli(rng, qubits, observable, gates, [rng.uniform(0.005, 0.03) for _ in range(excitations)])
    return job | {"min_coefficient": 4e-6 if is_large else 5e-5}


def random_string(rng: random.Random, qubits: range, weight: int) -> str:
    return " ".join(f"{rng.choice('XYZ')}{q}" for q in rng.sample(qubits, weight))


def random_gates(rng: random.Random, strings: list[str], parameters: int) -> list[Job]:
    return [{"pauli": s, "parameter": rng.randrange(parameters), "scale": rng.uniform(0.5, 1.5)} for s in strings]


def scrambling(rng: random.Random, is_large: bool) -> Job:
    """Random strings, half of which anticommute with any other, so that no run of gates commutes."""
    qubits = range(12)
    gates = random_gates(rng, [random_string(rng, qubits, rng.randint(4, 12)) for _ in range(400)], 40)
    job = pauli(rng, len(qubits), ["Z0", "Z5 Z6"], gates, [rng.uniform(0.08, 0.16) for _ in range(40)])
    return job | {"min_coefficient": 4e-5 if is_large else 3e-4}


def deep(rng: random.Random, is_large: bool) -> Job:
    """A few qubits under thousands of layers, with nothing cut off."""
    qubits = range(8 if is_large else 5)
    gates = random_gates(rng, [random_string(rng, qubits, rng.randint(1, 2)) for _ in range(6000)], 100)
    return pauli(rng, len(qubits), ["Z0"], gates, [rng.uniform(0.1, 1) for _ in range(100)])


def hub(rng: random.Random, is_large: bool) -> Job:
    """One qubit that every other is coupled to, by gates that do not commute."""
    spokes = range(1, 60)
    step = [f"{rng.choice('XYZ')}0 {rng.choice('XYZ')}{q}" for q in spokes] + [f"X{q}" for q in spokes]
    job = pauli(rng, 60, ["Z0"], random_gates(rng, step * 6, 12), [rng.uniform(0.08, 0.12) for _ in range(12)])
    return job | {"min_coefficient": 7e-5 if is_large else 6e-4}


def wide(rng: random.Random, is_large: bool) -> Job:
    """The magnetisation of a chain of 400 qubits, whose keys take 13 words."""
    sites = range(400)
    step = [f"X{q}" for q in sites] + [f"Z{q} Z{q + 1}" for q in sites[:-1]] + [f"Y{q}" for q in sites]
    job = pauli(rng, len(sites), [f"Z{q}" for q in sites], random_gates(rng, step * 8, 3), [0.5, 0.45, 0.4])
    return job | {"min_coefficient": 5e-7 if is_large else 2e-5}


def one_coset(rng: random.Random, is_large: bool) -> Job:
    """Commuting gates that turn one term into millions, all of one coset, and then turn them back."""
    qubits = range(22 if is_large else 15)
    gates = [{"pauli": f"X{q}", "parameter": parameter} for parameter in (0, 1) for q in qubits]
    return pauli(rng, len(qubits), [" ".join(f"Z{q}" for q in qubits)], gates, [-0.6, 0.7])


class Angles:
    """The gates of a circuit, and its parameters as they are drawn."""

    def __init__(self, rng: random.Random) -> None:
        self.rng = rng
        self.gates: list[Job] = []
        self.at: list[float] = []

    def new(self, angle: float) -> int:
        self.at.append(angle)
        return len(self.at) - 1

    def share(self, strings: list[str], parameter: int, spread: float = 0.25) -> None:
        """A gate for each string, each with a scale of its own."""
        for string in strings:
            self.gates.append({"pauli": string, "parameter": parameter, "scale": 1 + self.rng.uniform(-spread, spread)})

    def each(self, strings: list[str], least: float, most: float) -> None:
        """A gate for each string, each with a parameter of its own."""
        self.gates += [{"pauli": string, "parameter": self.new(self.rng.uniform(least, most))} for string in strings]


def majoranas(modes: list[int]) -> str:
    """The product of distinct Majorana operators under the Jordan-Wigner mapping, without its phase."""
    factors = []
    for qubit in range(max(modes) // 2 + 1):
        has_x = sum(mode // 2 == qubit for mode in modes) % 2
        has_z = sum(mode > 2 * qubit for mode in modes) % 2
        if has_x or has_z:
            factors.append(f"{' XZY'[has_x + 2 * has_z]}{qubit}")
    return " ".join(factors)


def fermions(rng: random.Random, is_large: bool) -> Job:
    """Symmetric Trotter steps of random hoppings and two-body terms, whose strings have dozens of factors."""
    qubits, circuit = 72, Angles(rng)
    products = [majoranas(rng.sample(range(2 * qubits), modes)) for modes in [4] * 600 + [2] * 60]
    terms = [(string, circuit.new(rng.choice([-1, 1]) * rng.uniform(0.02, 0.05))) for string in products]
    terms += [(f"Z{q}", circuit.new(rng.uniform(0.1, 0.35))) for q in range(qubits)]
    for string, parameter in (terms + terms[::-1]) * 4:
        circuit.share([string], parameter, 0.1)
    job = pauli(rng, qubits, [f"Z{q}" for q in rng.sample(range(qubits), 8)], circuit.gates, circuit.at)
    return job | {"min_coefficient": 1.5e-5 if is_large else 2e-4}


def by_weight(rng: random.Random, is_large: bool) -> Job:
    """An ansatz on a ring with chords that is cut by weight alone, so that nearly every pair reaches the value."""
    qubits, circuit = 30 if is_large else 14, Angles(rng)
    bonds = [(q, (q + reach) % qubits) for reach in (1, 5) for q in range(qubits)]
    for layer in range(22):
        circuit.each([f"{letter}{q}" for letter in "YZ" for q in range(qubits)], -0.7, 0.7)
        circuit.each([f"{'XZ'[layer % 2]}{a} {'XZ'[layer % 2]}{b}" for a, b in bonds], 0.05, 0.3)
    job = pauli(rng, qubits, [f"Z{a} Z{b}" for a, b in bonds[:qubits]], circuit.gates, circuit.at)
    return job | {"max_weight": 4}


def long_wait(rng: random.Random, is_large: bool) -> Job:
    """Couplings that fall with distance, a long stretch of weak fields in which terms only wait, and more couplings."""
    qubits, circuit = 32, Angles(rng)

    def couple(sign: int) -> None:
        for letter in "ZXZXZX":
            strength = circuit.new(sign * rng.uniform(0.35, 0.5))
            for reach in (1, 3, 10):
                bonds = [f"{letter}{q} {letter}{(q + reach) % qubits}" for q in range(qubits)]
                scales = [reach**-0.7 * rng.uniform(0.6, 1.2) for _ in bonds]
                for bond, scale in zip(bonds, scales, strict=True):
                    circuit.gates.append({"pauli": bond, "parameter": strength, "scale": scale})
            if letter == "X":
                circuit.each([f"Y{q}" for q in range(qubits)], 0.25, 0.5)

    couple(1)
    for letter in "XYZ" * 40:
        circuit.share([f"{letter}{q}" for q in range(qubits)], circuit.new(rng.uniform(0.015, 0.035)))
    couple(-1)
    job = pauli(rng, qubits, [f"Z{q}" for q in range(qubits)], circuit.gates, circuit.at)
    return job | {"min_coefficient": 1.8e-5 if is_large else 2e-4}


def disorder(rng: random.Random, is_large: bool) -> Job:
    """A kicked lattice with one diagonal and random fields. It has a parameter for each gate, nearly 9,000 in all."""
    side, circuit = 11, Angles(rng)
    sites = range(side * side)
    bonds = [(q, q + far) for far in (1, side, side + 1) for q in sites[:-far] if far == side or (q + 1) % side]
    for _ in range(16):
        circuit.each([f"X{q}" for q in sites], 0.1, 0.4)
        circuit.each([f"Z{a} Z{b}" for a, b in bonds], 0.3, 1.3)
        circuit.each([f"Z{q}" for q in sites], -math.pi, math.pi)
    job = pauli(rng, len(sites), [f"Z{len(sites) // 2}", f"Z{len(sites) // 3}"], circuit.gates, circuit.at)
    return job | {"min_coefficient": 1e-4 if is_large else 6e-4}


def pulses(rng: random.Random, is_large: bool) -> Job:
    """Deep and narrow: hundreds of slices of two shaped drives on a short ladder, cut by weight and by size."""
    qubits, circuit = 12 if is_large else 8, Angles(rng)
    bonds = [(q, q + 2) for q in range(qubits - 2)] + [(q, q + 1) for q in range(0, qubits, 2)]
    couplings = [f"{letter}{a} {letter}{b}" for letter in "XZ" for a, b in bonds]
    drift = [(string, circuit.new(rng.uniform(0.015, 0.04))) for string in couplings]
    drift += [(f"Z{q}", circuit.new(rng.uniform(0.02, 0.06))) for q in range(qubits)]
    for moment in range(600 if is_large else 200):
        for string, parameter in drift:
            circuit.share([string], parameter, 0)
        for letter, wave in (("X", math.sin), ("Y", math.cos)):
            drive = circuit.new(0.08 * wave(moment / 29) + rng.uniform(-0.03, 0.03))
            circuit.share([f"{letter}{q}" for q in range(qubits)], drive, 0.15)
    job = pauli(rng, qubits, [f"Z{q}" for q in range(qubits)], circuit.gates, circuit.at)
    return job | {"max_weight": 4, "min_coefficient": 2e-5}


def synthetic(rng: random.Random, pattern: str, terms: int, **shape: int) -> Job:
    """Its values are integers, so that answers can be compared exactly."""
    drawn = {"terms": round(terms * rng.uniform(0.9, 1.1)), "seed": rng.getrandbits(63)}
    return {"kind": "synthetic", "pattern": pattern, "values": "u64", "evaluations": 2, **drawn, **shape}


def hot_keys(rng: random.Random, is_large: bool) -> Job:
    """Heavy and uneven layers, in which a few keys receive much of the traffic."""
    return synthetic(rng, "zipf", 20_000_000 if is_large else 200_000, layers=400, one_in=10, spread=4)


def huge_layers(rng: random.Random, is_large: bool) -> Job:
    """Every term sends in every layer."""
    return synthetic(rng, "uniform", 40_000_000 if is_large else 400_000, layers=4, one_in=1)


def almost_idle(rng: random.Random, is_large: bool) -> Job:
    """A few contributions in each of very many layers."""
    terms = 10_000_000 if is_large else 100_000
    return synthetic(rng, "uniform", terms, layers=100_000 if is_large else 10_000, one_in=terms // 4)


SHAPES: dict[str, Callable[[random.Random, bool], Job]] = {
    "lattice": lattice,
    "chemistry": chemistry,
    "scrambling": scrambling,
    "deep": deep,
    "hub": hub,
    "wide": wide,
    "one-coset": one_coset,
    "fermions": fermions,
    "by-weight": by_weight,
    "long-wait": long_wait,
    "disorder": disorder,
    "pulses": pulses,
    "hot-keys": hot_keys,
    "huge-layers": huge_layers,
    "almost-idle": almost_idle,
}


def draw(seed: int) -> dict[str, Job]:
    """Every shape at both sizes, by name."""
    return {
        f"{name}-{size}": shape(random.Random(f"{seed} {name}"), size == "large")
        for name, shape in SHAPES.items()
        for size in ("small", "large")
    }


def main() -> None:
    parser = argparse.ArgumentParser(description="Prints one job.")
    parser.add_argument("name", help="a shape and a size, such as long-wait-large")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--bare", action="store_true", help="without errors and the growth signal, as peers run it")
    given = parser.parse_args()
    jobs = draw(given.seed)
    if given.name not in jobs:
        parser.error(f"the jobs are {', '.join(jobs)}")
    json.dump(jobs[given.name] | ({"errors": False, "slope_floor": 0} if given.bare else {}), sys.stdout)


if __name__ == "__main__":
    main()
