#!/usr/bin/env python3
"""Times readouts at every step of a quench, the Estimator and blocks, beside pauli-prop and monoprop.

It needs `pip install '.[test]' pauli-prop`. Contenders take turns, and every run is printed.
"""

import argparse
import importlib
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

import hashferry
import hashferry.qiskit

Contenders = dict[str, Callable[[], object]]
STEPS, MEMORY = 10, "1GiB"


def quench(rows: int, columns: int, steps: int, field: Any = 0.3) -> QuantumCircuit:
    circuit = QuantumCircuit(sites := rows * columns)
    bonds = [(a, a + 1) for a in range(sites) if (a + 1) % columns] + [(a, a + columns) for a in range(sites - columns)]
    for _ in range(steps):
        circuit.rx(field, range(sites))
        for bond in bonds:
            circuit.rzz(0.2, *bond)
    return circuit


def spin(site: int, sites: int) -> SparsePauliOp:
    return SparsePauliOp.from_sparse_list([("Z", [site], 1)], sites)


def by_pauli_prop(operator: SparsePauliOp, circuit: QuantumCircuit, cut_off: float) -> SparsePauliOp:
    return importlib.import_module("pauli_prop").propagate_through_circuit(operator, circuit, 10**7, cut_off, "h")[0]


def by_command(fields: dict[str, Any], processes: int) -> str:
    command = [str(hashferry.executable()), "solve", "-", "-n", str(processes), "--memory", MEMORY, "--json"]
    result = json.loads(subprocess.run(command, input=json.dumps(fields), capture_output=True, text=True).stdout)
    first, peak = result["evaluations"][0], result["peak_rss_bytes"]["max"] / 2**20
    return (
        f"{result['terms']} terms, {peak:.1f} MiB, value {first['value']:.6f}, OTOCs {sum(first.get('otocs', ())):.4f}"
    )


def series(side: int, cut_off: float, processes: int) -> Contenders:
    sites, random = side * side, np.random.default_rng()
    circuit, observable = quench(side, side, STEPS), spin(sites // 2, sites)
    ends = [len(circuit) // STEPS * step for step in range(1, STEPS + 1)]
    fields = hashferry.qiskit.job(circuit, observable, min_coefficient=cut_off, preparation=[], values_of_last=ends)
    fields["gradient"] = False
    readouts = {
        "overlaps": [[{"pauli": f"Z{site}", "coefficient": 1}] for site in range(sites)],
        "otocs": [f"Z{site}" for site in range(sites)],
        "states": random.uniform(-0.5, 0.5, (8, sites, 3)).tolist(),
        "weights": True,
    }
    like_peer = {**fields, "otocs": readouts["otocs"], "errors": False}

    def from_python() -> str:
        with hashferry.PauliJob(like_peer, processes, memory=MEMORY) as job:
            return f"OTOCs {np.asarray(job.evaluate().otocs).sum():.4f}"

    def peer() -> str:
        operator = observable
        for _ in range(STEPS):
            # Given its own result again, it returns some strings twice.
            operator = by_pauli_prop(operator, quench(side, side, 1), cut_off).simplify(atol=0, rtol=0)
            otocs = 4 * operator.coeffs.real**2 @ operator.paulis.x
        return f"{len(operator)} terms, OTOCs {otocs.sum():.4f}"

    jobs = {"values alone": fields, **{name: {**fields, name: own} for name, own in readouts.items()}}
    jobs["otocs, no errors"] = like_peer
    commands = {name: partial(by_command, job, processes) for name, job in jobs.items()}
    return {**commands, "the same from Python": from_python, "pauli-prop and numpy": peer}


def estimates(rows: int, steps: int, cut_off: float, processes: int) -> Contenders:
    """Eighty values: of eight spins, in ten fields."""
    fields, spins = np.linspace(0.1, 0.4, 10), [spin(site, 4 * rows) for site in range(8)]
    single = [(quench(rows, 4, steps, field), observable) for field in fields for observable in spins]
    broadcast = (quench(rows, 4, steps, Parameter("field")), spins, fields.reshape(-1, 1, 1))

    def ours(calls: list[list[Any]]) -> object:
        with hashferry.qiskit.Estimator(processes, min_coefficient=cut_off, memory=MEMORY) as estimator:
            return sum(result.data.evs.sum() for pubs in calls for result in estimator.run(pubs).result())

    def peer() -> object:
        operators = (by_pauli_prop(observable, circuit, cut_off) for circuit, observable in single)
        return sum(own.coeffs[~own.paulis.x.any(axis=1)].real.sum() for own in operators)

    return {
        "one PUB": partial(ours, [[broadcast]]),
        "80 PUBs": partial(ours, [single]),
        "80 calls": partial(ours, [[pub] for pub in single]),
        "pauli-prop": peer,
    }


def blocks(modes: int, excitations: int, cut_off: float, processes: int) -> Contenders:
    """Double excitations from four occupied modes, and a random molecule's energy and gradient."""
    monoprop, openfermion = map(importlib.import_module, ("monoprop", "openfermion"))
    converter, random = importlib.import_module("hashferry.openfermion"), np.random.default_rng(1)
    moves = [[*random.permutation(range(4, modes))[:2], *random.permutation(4)[:2]] for _ in range(excitations)]
    raised = [openfermion.FermionOperator("{}^ {}^ {} {}".format(*move), 1j) for move in moves]
    generators = [part + openfermion.hermitian_conjugated(part) for part in raised]
    energy = converter.terms(openfermion.random_interaction_operator(modes // 2, expand_spin=True, seed=1))
    point, ones = random.normal(0, 0.2, excitations).tolist(), [0, 1, 2, 3]
    fields = {"kind": "pauli", "qubits": modes, "initial_state": ones, "observable": energy, "parameters": point}
    fields |= {"min_coefficient": cut_off, "errors": False, "slope_floor": 0}
    whole = [converter.rotations(own, parameter=number)[0] for number, own in enumerate(generators)]
    single = [gate for entry in whole for gate in entry["block"]]

    def operator(entries: list[Any], name: str, factor: float) -> Any:
        strings = [(tuple(entry["majorana"]), factor * entry[name]) for entry in entries]
        return monoprop.MajoranaOperator(
            {own: size * 1j ** (len(own) * (len(own) - 1) // 2) for own, size in strings}, modes
        )

    def peer() -> str:
        gates = [
            monoprop.ExpGate(operator(entry["block"], "scale", -0.5), number) for number, entry in enumerate(whole)
        ]
        own = monoprop.MajoranaPropagator(operator(energy, "coefficient", 1), ones, cutoff=4, lower_atol=cut_off)
        own.build_graph(monoprop.Circuit(gates, modes, point, ones))
        return f"{own.size()} terms, value {own.expectation_value_and_gradient(point)[0]:.6f}"

    jobs = {"blocks": (whole, 4), "single gates": (single, 4), "single gates, length 6": (single, 6)}
    jobs |= {"single gates, length 8": (single, 8), "no limit": (single, 2 * modes)}
    ours = {name: {**fields, "gates": gates, "max_length": most} for name, (gates, most) in jobs.items()}
    return {**{name: partial(by_command, job, processes) for name, job in ours.items()}, "monoprop": peer}


ROWS: dict[str, Callable[[int], Contenders]] = {
    "small-series": partial(series, 5, 1e-3),
    "large-series": partial(series, 7, 1e-4),
    "small-estimates": partial(estimates, 2, 3, 1e-4),
    "large-estimates": partial(estimates, 4, 7, 3e-4),
    "small-blocks": partial(blocks, 12, 20, 1e-3),
    "large-blocks": partial(blocks, 16, 60, 1e-4),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=ROWS, default=ROWS)
    parser.add_argument("--without", nargs="+", default=(), help="contenders to leave out")
    parser.add_argument("-n", "--processes", type=int, default=4)
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    warnings.simplefilter("ignore", hashferry.AccuracyWarning)
    for row in options.only:
        contenders = {name: run for name, run in ROWS[row](options.processes).items() if name not in options.without}
        seconds, answers = dict.fromkeys(contenders, ""), {}
        for name, run in list(contenders.items()) * options.runs:
            started, answers[name] = time.perf_counter(), run()
            seconds[name] += f"{time.perf_counter() - started:8.3f}"
        print(*(f"{row:16}{name:24}{seconds[name]} s  {answers[name]}" for name in contenders), sep="\n", flush=True)


if __name__ == "__main__":
    main()
