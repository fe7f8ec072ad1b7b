#!/usr/bin/env python3
"""Times `hashferry.minimize` and a loop around monoprop, in turn and to convergence.

usage: minimize.py PROCESSES JOB.json...       (pip install . scipy monoprop==0.9.2)

Every gate of a job must have a `parameter`. Each run has a process of its own, and its time leaves out the imports.
That of monoprop also leaves out making its gates. Up to 20 qubits, a state vector gives the true value at each result.
"""

import json
import multiprocessing
import os
import statistics
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from circuits import monoprop_parts
from shapes import Job

REPEATS = 5
STATE_QUBITS = 20

# monoprop has no slopes at 0, so its loop starts here if the job starts there.
PEER_START = 0.03
PEER_LEAST_GAIN = 1e-5
PEER_MOST_BUILDS = 50


class Run(NamedTuple):
    seconds: float
    builds: int
    value: float
    parameters: list[float]


def with_hashferry(job: Job, processes: int) -> Run:
    import hashferry

    start = time.perf_counter()
    best = hashferry.minimize(job | {"errors": False}, processes)
    return Run(time.perf_counter() - start, best.builds, best.value, best.parameters.tolist())


def with_monoprop(job: Job, _processes: int) -> Run:
    """Builds with exact paring, runs L-BFGS-B to its end, and builds again until that gains next to nothing."""
    import monoprop
    import scipy.optimize

    gates, new_propagator = monoprop_parts(job)
    point = job["parameters"] if any(job["parameters"]) else [PEER_START] * len(job["parameters"])
    start, builds, gain = time.perf_counter(), 0, float("inf")
    while gain >= PEER_LEAST_GAIN and builds < PEER_MOST_BUILDS:
        peer = new_propagator()
        peer.build_graph(monoprop.Circuit(gates, job["qubits"], point, job.get("initial_state", [])))
        evaluate = peer.expectation_value_and_gradient_functional(pare_threshold=0.0)
        found = scipy.optimize.minimize(evaluate, point, jac=True, method="L-BFGS-B")
        point, builds, gain = found.x.tolist(), builds + 1, evaluate(point)[0] - found.fun
    return Run(time.perf_counter() - start, builds, found.fun, point)


def true_value(job: Job, point: list[float]) -> float:
    import numpy as np

    basis = np.arange(2 ** job["qubits"])
    # Whether an odd number of the qubits below each one are 1.
    odd_below = np.cumsum([0 * basis] + [basis >> qubit & 1 for qubit in range(job["qubits"])], axis=0) % 2 == 1

    def turned(letter: str, qubit: int, state: Any) -> Any:
        state = state if letter == "X" else np.where(basis >> qubit & 1, -state, state)
        return state if letter == "Z" else state[basis ^ 1 << qubit] * (1j if letter == "Y" else 1)

    def times(entry: Job, state: Any) -> Any:
        for factor in entry.get("pauli", "").replace("I", "").split():
            state = turned(factor[0], int(factor[1:]), state)
        modes = entry.get("majorana", [])
        for mode in reversed(modes):
            state = turned("XY"[mode % 2], mode // 2, np.where(odd_below[mode // 2], -state, state))
        return state * 1j ** (len(modes) * (len(modes) - 1) // 2)

    state = (basis == sum(1 << qubit for qubit in job.get("initial_state", []))).astype(complex)
    for gate in job["gates"]:
        angle = gate.get("scale", 1) * point[gate["parameter"]]
        state = np.cos(angle / 2) * state - 1j * np.sin(angle / 2) * times(gate, state)
    return float(sum(term["coefficient"] * np.vdot(state, times(term, state)).real for term in job["observable"]))


def main(processes: str, *paths: str) -> None:
    # The optimiser's own algebra is too small for threads, whose spinning would slow both sides.
    os.environ.update(monoprop_NUM_THREADS=processes, OPENBLAS_NUM_THREADS="1")
    for path in map(Path, paths):
        job = json.loads(path.read_text())
        runs: dict[Any, list[Run]] = {with_hashferry: [], with_monoprop: []}
        for side in list(runs) * REPEATS:
            with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
                runs[side].append(process.submit(side, job, int(processes)).result())
        medians = [statistics.median(run.seconds for run in own) for own in runs.values()]
        for name, median, own in zip(["hashferry", "monoprop"], medians, runs.values(), strict=True):
            (least, *_), (most, *_), (_, builds, value, point) = min(own), max(own), own[0]
            line = f"{path.stem} {name}: {median:.2f} s ({least:.2f} to {most:.2f}), {builds} builds, value {value:.6f}"
            print(line + (f", truly {true_value(job, point):.6f}" if job["qubits"] <= STATE_QUBITS else ""))
        print(f"{path.stem}: {medians[1] / medians[0]:.2f}x", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
