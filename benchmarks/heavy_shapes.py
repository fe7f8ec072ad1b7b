"""Circuits whose terms take more memory than usual, drawn from a seed."""

import random
from collections.abc import Callable

from shapes import Job, pauli, random_gates, random_string


def ansatz(rng: random.Random) -> Job:
    """A parameter for each gate, on a ring, so the plan has keys and the gradient is long."""
    sites = range(48)
    layer = [f"{letter}{q}" for letter in "XY" for q in sites] + [f"Z{q} Z{(q + 1) % len(sites)}" for q in sites]
    gates = [{"pauli": string, "parameter": number} for number, string in enumerate(layer * 14)]
    job = pauli(rng, len(sites), [f"Z{q}" for q in sites[::6]], gates, [rng.uniform(0.2, 0.8) for _ in gates])
    return job | {"min_coefficient": 4e-5}


def many_pairs(rng: random.Random) -> Job:
    """A long Heisenberg evolution of a short chain, whose terms are paired again in every step."""
    sites = range(12)
    step = [f"{letter}{q} {letter}{q + 1}" for q in sites[:-1] for letter in "XYZ"] + [f"X{q}" for q in sites]
    job = pauli(rng, len(sites), ["Z5"], random_gates(rng, step * 13, 6), [rng.uniform(0.2, 0.4) for _ in range(6)])
    return job | {"min_coefficient": 5e-5}


def dense_keys(rng: random.Random) -> Job:
    """Generators with a factor on most of 256 qubits, so that no key can be packed."""
    qubits = range(256)
    strings = [random_string(rng, qubits, 200) for _ in range(40)]
    gates = random_gates(rng, strings * 4, 20)
    job = pauli(rng, len(qubits), ["Z0 Z1", "Z100"], gates, [rng.uniform(0.1, 0.25) for _ in range(20)])
    return job | {"min_coefficient": 4e-5}


def large_observable(rng: random.Random) -> Job:
    """Half a million terms under a shallow circuit."""
    sites = range(64)
    observable = [random_string(rng, sites, rng.randint(3, 6)) for _ in range(500_000)]
    step = [f"X{q}" for q in sites] + [f"Z{q} Z{q + 1}" for q in sites[:-1]]
    job = pauli(rng, len(sites), observable, random_gates(rng, step * 2, 4), [rng.uniform(0.2, 0.3) for _ in range(4)])
    return job | {"min_coefficient": 2.5e-7}


SHAPES: dict[str, Callable[[random.Random], Job]] = {
    "ansatz": ansatz,
    "many-pairs": many_pairs,
    "dense-keys": dense_keys,
    "large-observable": large_observable,
}
