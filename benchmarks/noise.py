#!/usr/bin/env python3
"""Times noise on every gate, a noisy value beside pauli-prop, and a profile over 64 sites.

It needs `pip install '.[test]' pauli-prop`. Contenders take turns three times, and every run is printed.
"""

import argparse
import importlib
import itertools
import json
import subprocess
import time
import warnings
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.quantum_info import SparsePauliOp
from qiskit_aer.noise import PauliLindbladError

import hashferry
import hashferry.qiskit

Fields = dict[str, Any]
Contenders = dict[str, Callable[[], str]]
PROCESSES, MEMORY, RANDOM = 4, "1GiB", np.random.default_rng()


def command(*arguments: object, text: str = "") -> Any:
    words = [str(word) for word in (hashferry.executable(), *arguments)]
    return json.loads(subprocess.run(words, input=text, capture_output=True, text=True, check=True).stdout)


def by_command(text: str) -> str:
    result = command("solve", "-", "-n", PROCESSES, "--memory", MEMORY, "--json", text=text)
    seconds, first = result["seconds"], result["evaluations"][0]
    return (
        f"{result['terms']} terms, {result['peak_rss_bytes']['max'] >> 20} MiB, value {first['value']:.6f}, "
        f"build {seconds['build']:.3f} s, evaluation {np.median(seconds['evaluations']):.4f} s, "
        f"errors {seconds.get('errors', 0):.4f} s, widest of a term {max(first.get('term_values_error', [0])):.2g}"
    )


def evaluations(name: str, has_few_angles: bool) -> Contenders:
    """Each rate is drawn, and so small that the noisy job has nearly all of the terms."""
    plain = command("example", name) | {"errors": False}
    plain["evaluate_at"] = [[own + step for own in plain["parameters"]] for step in (0.01, 0.02)]
    for gate in (gate for gate in plain["gates"] if not has_few_angles and " " not in gate["pauli"]):
        gate["scale"] = gate.get("scale", 1) * RANDOM.uniform(0.999, 1.001)

    def channels(gate: Fields, letters: str, rate: float = 1e-6) -> list[Fields]:
        factors = [[letter + factor[1:] for letter in letters] for factor in gate["pauli"].split()]
        strings = [" ".join(own) for own in itertools.product(*factors)]["I" in letters :]
        return [{"noise": string, "rate": rate * RANDOM.uniform(0.5, 1.5)} for string in strings]

    def noisy(run: int, noise: Callable[[Fields], list[Fields]]) -> Fields:
        runs = [plain["gates"][first : first + run] for first in range(0, len(plain["gates"]), run)]
        return {**plain, "gates": [entry for own in runs for entry in itertools.chain(own, *map(noise, own))]}

    jobs = {
        "no noise": plain,
        "1 after each gate": noisy(1, lambda gate: channels(gate, RANDOM.choice(list("XYZ")))),
        "3 or 9, after each step": noisy(len(plain["gates"]) // 20, partial(channels, letters="XYZ")),
        "3 or 15 after each gate": noisy(1, partial(channels, letters="IXYZ")),
        "the same at rates of 1e-4": noisy(1, partial(channels, letters="IXYZ", rate=1e-4)),
    }
    return {label: partial(by_command, json.dumps(job)) for label, job in jobs.items()}


def quench(rows: int, columns: int, field: Any, rate: float) -> QuantumCircuit:
    circuit = QuantumCircuit(sites := rows * columns)
    bonds = [(a, a + 1) for a in range(sites) if (a + 1) % columns] + [(a, a + columns) for a in range(sites - columns)]
    strings = ["".join(letters) for letters in itertools.product("IXYZ", repeat=2)][1:]
    errors = [PauliLindbladError(strings, rate * RANDOM.uniform(0.5, 1.5, 15)) for _ in bonds]
    for _ in range(10):
        circuit.rx(field, range(sites))
        for bond, error in zip(bonds, errors, strict=True):
            circuit.rzz(0.2, *bond)
            if rate:
                circuit.append(error, bond)
    return circuit


def value(side: int, cut_off: float) -> Contenders:
    circuit, sites = quench(side, side, 0.3, 1e-4), side * side
    spin = SparsePauliOp.from_sparse_list([("Z", [sites // 2], 1)], sites)
    fields = partial(hashferry.qiskit.job, circuit, spin, min_coefficient=cut_off, gradient=False, errors=False)

    def from_python() -> str:
        with hashferry.PauliJob(fields(), PROCESSES, memory=MEMORY) as job:
            return f"{job.terms} terms, value {job.evaluate().value:.6f}"

    def by_pauli_prop() -> str:
        found, _ = importlib.import_module("pauli_prop").propagate_through_circuit(spin, circuit, 10**6, cut_off, "h")
        return f"{len(found)} terms, value {found.coeffs[~found.paulis.x.any(axis=1)].sum().real:.6f}"

    return {"command": partial(by_command, json.dumps(fields())), "Python": from_python, "pauli-prop": by_pauli_prop}


def profile(rows: int, cut_off: float) -> Contenders:
    spins = SparsePauliOp.from_sparse_list([("Z", [site], 1) for site in range(64)], 64)
    fields = hashferry.qiskit.job(quench(rows, 64 // rows, Parameter("h"), 0), spins, [0.3], min_coefficient=cut_off)

    def from_python(own: Fields) -> str:
        with hashferry.PauliJob(own, PROCESSES, memory=MEMORY) as job:
            return f"value {job.evaluate().value:.6f}"

    jobs = {"gradient": fields, "profile": fields | {"term_values": True}}
    contenders: Contenders = {f"{name}, command": partial(by_command, json.dumps(own)) for name, own in jobs.items()}
    return contenders | {f"{name}, Python": partial(from_python, own) for name, own in jobs.items()}


CASES: dict[str, Callable[[], Contenders]] = {
    "few-angles-small": partial(evaluations, "ising-200k", True),
    "few-angles": partial(evaluations, "ising-10m", True),
    "many-angles": partial(evaluations, "ising-10m", False),
    "value-small": partial(value, 3, 1e-3),
    "value": partial(value, 7, 2e-4),
    "profile-small": partial(profile, 1, 1e-6),
    "profile": partial(profile, 8, 2e-4),
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    warnings.simplefilter("ignore", hashferry.AccuracyWarning)
    for case in parser.parse_args().cases:
        for label, contender in list(CASES[case]().items()) * 3:
            start, outcome = time.perf_counter(), contender()
            print(f"{case}, {label}: {time.perf_counter() - start:.3f} s; {outcome}", flush=True)
