#!/usr/bin/env python3
"""Writes variational jobs of several kinds, for minimize.py.

usage: variational.py FOLDER [SEED]       (pip install . openfermion)
"""

import itertools
import json
import random
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import openfermion
from openfermion.config import DATA_DIRECTORY
from shapes import Job

from hashferry.openfermion import rotations, terms


def coupled_cluster(hamiltonian: Any, modes: int, electrons: int, min_coefficient: float) -> Job:
    """All single and double excitations that keep the spin, from zeros."""
    excitations = [
        openfermion.FermionOperator([*((mode, 1) for mode in raised), *((mode, 0) for mode in lowered)], 1j)
        for count in (2, 1)
        for lowered in itertools.combinations(range(electrons), count)
        for raised in itertools.combinations(range(electrons, modes), count)
        if sum(mode % 2 for mode in lowered) == sum(mode % 2 for mode in raised)
    ]
    generators = [part + openfermion.hermitian_conjugated(part) for part in excitations]
    # monoprop truncates between the rotations of an excitation, and both sides must solve one problem.
    gates = [gate for number, one in enumerate(generators) for gate in rotations(one, parameter=number, block=False)]
    return {
        "kind": "pauli",
        "qubits": modes,
        "initial_state": list(range(electrons)),
        "observable": terms(hamiltonian),
        "gates": gates,
        "parameters": [0.0] * len(generators),
        "max_length": 8,
        "min_coefficient": min_coefficient,
    }


def molecule(name: str, **space: Iterable[int]) -> Any:
    return openfermion.MolecularData(filename=str(Path(DATA_DIRECTORY, name))).get_molecular_hamiltonian(**space)


def spins(rng: random.Random, qubits: int, energy: dict[str, float], layers: list[list[str]], **more: Any) -> Job:
    """The gates of a layer share a parameter."""
    return {
        "kind": "pauli",
        "qubits": qubits,
        "observable": [{"pauli": string, "coefficient": weight} for string, weight in energy.items()],
        "gates": [{"pauli": string, "parameter": number} for number, layer in enumerate(layers) for string in layer],
        "parameters": [rng.uniform(-0.1, 0.1) for _ in layers],
        **more,
    }


def heisenberg_chain(rng: random.Random, qubits: int = 14) -> Job:
    bonds = [(site, site + 1) for start in (0, 1) for site in range(start, qubits - 1, 2)]
    energy = {f"{axis}{a} {axis}{b}": rng.uniform(0.8, 1.2) for a, b in bonds for axis in "XYZ"}
    layers = [[f"{pair[0]}{a} {pair[1]}{b}"] for pair in ("XY", "YX", "XY") for a, b in bonds]
    return spins(rng, qubits, energy, layers, initial_state=list(range(0, qubits, 2)), min_coefficient=1e-5)


def ising_lattice(rng: random.Random, side: int = 4) -> Job:
    sites = range(side * side)
    bonds = [(a, a + step) for step in (1, side) for a in sites if a + step in sites and (step > 1 or (a + 1) % side)]
    energy = {f"Z{a} Z{b}": -1.0 for a, b in bonds} | {f"X{site}": -rng.uniform(2.5, 3.5) for site in sites}
    layers = [[f"Y{site}" for site in sites], [f"Y{a} Z{b}" for a, b in bonds], [f"Z{a} Y{b}" for a, b in bonds]]
    return spins(rng, len(sites), energy, layers * 2, min_coefficient=1e-4)


def main(folder: str, seed: str = "1") -> None:
    rng, lithium = random.Random(int(seed)), "H1-Li1_sto-3g_singlet_1.45"
    frozen = molecule(lithium, occupied_indices=[0], active_indices=range(1, 6))
    jobs = {
        "h2-631g": coupled_cluster(molecule("H2_6-31g_singlet_0.75"), 8, 2, 1e-8),
        "lih-frozen": coupled_cluster(frozen, 10, 2, 1e-7),
        "lih-coarse": coupled_cluster(molecule(lithium), 12, 4, 1e-5),
        "heisenberg": heisenberg_chain(rng),
        "ising": ising_lattice(rng),
    }
    Path(folder).mkdir(parents=True, exist_ok=True)
    for name, job in jobs.items():
        Path(folder, f"{name}.json").write_text(json.dumps(job))


if __name__ == "__main__":
    main(*sys.argv[1:])
