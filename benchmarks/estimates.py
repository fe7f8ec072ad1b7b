#!/usr/bin/env python3
"""Holds estimated errors against state vectors, on drawn circuits of 12 to 16 qubits: `estimates.py BINARY SEED`.

Each circuit runs at cut-offs that fall by fours, from 1,000 terms up to a million pairs. A width is an estimate
over the true error. It needs numpy, and exits with 1 if under 95% of the estimates cover the truth.
"""

import argparse
import itertools
import json
import subprocess
import sys
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

Entries = list[tuple[str, float]]
# The gates, the observable, and the qubits that start as 1.
Circuit = tuple[Entries, Entries, list[int]]
Family = Callable[[np.random.Generator, int], Circuit]


def ring(qubits: int) -> list[tuple[int, int]]:
    return [(site, (site + 1) % qubits) for site in range(qubits)]


def each(letter: str, qubits: int, angle: float) -> Entries:
    return [(f"{letter}{site}", angle) for site in range(qubits)]


def quench(random: np.random.Generator, qubits: int) -> Circuit:
    """Ising spins on a twisted torus."""
    time, bonds = random.uniform(0.1, 0.25), ring(qubits) + [(site, (site + 4) % qubits) for site in range(qubits)]
    step = [(f"X{one} X{other}", time) for one, other in bonds] + each("Z", qubits, time * random.uniform(1, 3))
    return step * int(random.integers(4, 9)), [("Z0", 1)], []


def heisenberg(random: np.random.Generator, qubits: int) -> Circuit:
    time = random.uniform(0.1, 0.3)
    step = [(f"{axis}{one} {axis}{other}", time) for one, other in ring(qubits) for axis in "XYZ"]
    return step * int(random.integers(3, 8)), [("Z3 Z4", 1)], list(range(0, qubits, 2))


def anneal(random: np.random.Generator, qubits: int) -> Circuit:
    pairs = sorted({tuple(sorted(random.choice(qubits, 2, replace=False))) for _ in range(3 * qubits // 2)})
    energy = [(f"X{one} X{other}", float(random.choice([-1, 1]))) for one, other in pairs]
    time, gates = random.uniform(0.2, 0.5), []
    for share in np.linspace(0.05, 0.95, random.integers(6, 16)):
        gates += [(bond, time * share * sign) for bond, sign in energy] + each("Z", qubits, time * (share - 1))
    return gates, energy, []


def ions(random: np.random.Generator, qubits: int) -> Circuit:
    time, power = random.uniform(0.1, 0.2), random.uniform(0.7, 2.5)
    step = [(f"X{a} X{b}", time / (b - a) ** power) for a, b in itertools.combinations(range(qubits), 2)]
    return (step + each("Z", qubits, 2 * time)) * int(random.integers(4, 12)), [("Z5", 1)], []


def time_crystal(random: np.random.Generator, qubits: int) -> Circuit:
    step = each("X", qubits, np.pi * random.uniform(0.8, 0.97))
    step += [(f"Z{one} Z{other}", random.uniform(0.8, 2.4)) for one, other in ring(qubits)]
    step += [(f"Z{site}", random.uniform(-3, 3)) for site in range(qubits)]
    return step * int(random.integers(5, 16)), [("Z2", 1)], np.flatnonzero(random.random(qubits) < 0.5).tolist()


def ansatz(random: np.random.Generator, qubits: int) -> Circuit:
    bonds, spread = [f"Z{one} Z{other}" for one, other in ring(qubits)], random.uniform(0.15, 0.5)
    layer = [f"{axis}{site}" for axis in "YX" for site in range(qubits)] + bonds
    gates = [(string, random.normal(0, spread)) for string in layer * int(random.integers(3, 6))]
    return gates, [(bond, -1.0) for bond in bonds] + each("X", qubits, -1), []


def twisting_echo(random: np.random.Generator, qubits: int) -> Circuit:
    angle, bonds = random.uniform(0.1, 0.35), [f"X{a} X{b}" for a, b in itertools.combinations(range(qubits), 2)]
    turns = each("Y", qubits, random.uniform(0.04, 0.2))
    return [(bond, angle) for bond in bonds] + turns + [(bond, -angle) for bond in bonds], [("Z0", 1)], []


FAMILIES: list[Family] = [quench, heisenberg, anneal, ions, time_crystal, ansatz, twisting_echo]


def exact_value(qubits: int, circuit: Circuit) -> float:
    (gates, observable, ones), basis = circuit, np.arange(2**qubits)

    def times(string: str, state: NDArray[np.complex128]) -> NDArray[np.complex128]:
        for letter, bit in ((factor[0], 1 << int(factor[1:])) for factor in string.split()):
            state = state if letter == "X" else np.where(basis & bit, -state, state)
            state = state if letter == "Z" else state[basis ^ bit] * (1j if letter == "Y" else 1)
        return state

    state = (basis == sum(1 << qubit for qubit in ones)).astype(np.complex128)
    for string, angle in gates:
        state = np.cos(angle / 2) * state - 1j * np.sin(angle / 2) * times(string, state)
    return float(sum(coefficient * np.vdot(state, times(string, state)).real for string, coefficient in observable))


def answers(binary: str, qubits: int, circuit: Circuit) -> Iterator[dict[str, Any]]:
    gates, observable, ones = circuit
    job: dict[str, Any] = {"kind": "pauli", "qubits": qubits, "initial_state": ones, "gradient": False}
    job["gates"] = [{"pauli": string, "angle": angle} for string, angle in gates]
    job["observable"] = [{"pauli": string, "coefficient": coefficient} for string, coefficient in observable]
    for power in range(4, 14):
        words = [binary, "solve", "-", "-n", "1", "--json", "--no-commit", "--estimate"]
        text = json.dumps({**job, "min_coefficient": 4.0**-power})
        found = json.loads(subprocess.run(words, input=text, capture_output=True, text=True, check=True).stdout)
        if found["terms"] >= 1000:
            yield found["evaluations"][0]
        if found["pairs"] >= 1e6:
            return


def report(name: str, runs: list[tuple[float | None, float, float]]) -> float:
    """Each run has its estimate, its bound and its true error. Returns the share that is covered."""
    widths = np.array([(estimate / off, bound / off) for estimate, bound, off in runs if estimate is not None])
    covered, (median, of_bounds), least = np.mean(widths[:, 0] >= 1), np.median(widths, axis=0), widths[:, 0].min()
    print(f"| {name} | {len(runs)} | {len(widths)} | {covered:.0%} | {median:.0f} | {least:.1f} | {of_bounds:.0f} |")
    return float(covered)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("seed", type=int)
    parser.add_argument("--circuits", type=int, default=10, help="of each family")
    options, everything = parser.parse_args(), []
    print("| family | runs | estimated | covered | median width | least width | the bound's median width |")
    for number, family in enumerate(FAMILIES):
        random, runs = np.random.default_rng([options.seed, number]), []
        for qubits in random.choice([12, 14, 16], options.circuits).tolist():
            circuit = family(random, qubits)
            exact = exact_value(qubits, circuit)
            for own in answers(options.binary, qubits, circuit):
                if (off := abs(own["value"] - exact)) > 1e-9:
                    runs.append((own["value_estimated_error"], own["value_error"], off))
        report(family.__name__.replace("_", " "), runs)
        everything += runs
    return int(report("all", everything) < 0.95)


if __name__ == "__main__":
    sys.exit(main())
