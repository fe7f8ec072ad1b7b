"""Jobs of other shapes than the named ones, drawn from a seed, so that nothing is tuned to one benchmark."""

import random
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
