#!/usr/bin/env python3
"""Measures the errors of `pauli` evaluations.

`widths` holds them against state vectors of drawn circuits, and exits with 1 if one is too small. It needs numpy.
`costs` runs the shapes with and without errors in turn, and gives the worst time and memory of the runs.
"""

import argparse
import json
import math
import random
import statistics
import subprocess
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import Any, NamedTuple

import shapes
from circuits import named_job
from shapes import Job


class Bar(NamedTuple):
    """Both numbers are shares of the most that the answer can be. A gradient has the largest of its slopes'."""

    kind: str
    off_by: float
    error: float
    accuracy: str


def solve(command: list[str], job: Job) -> Any:
    return json.loads(subprocess.run(command, input=json.dumps(job), capture_output=True, text=True, check=True).stdout)


def drawn_job(seed: str) -> Job:
    """Repeated or random layers on a chain. A third of the circuits undo themselves, so what was lost comes back."""
    rng = random.Random(seed)
    qubits, parameters, size = rng.randint(6, 11), rng.choice([2, 4, 12, 80]), rng.choice([0.02, 0.15, 0.4, 0.9])

    def layer() -> list[Job]:
        places = [range(first, first + 3) for first in range(qubits - 2)] * 2
        return shapes.random_gates(rng, [shapes.random_string(rng, at, rng.randint(1, 2)) for at in places], parameters)

    depth = rng.randint(3, 14)
    gates = layer() * depth if rng.random() < 0.5 else [gate for _ in range(depth) for gate in layer()]
    if rng.random() < 0.15:
        # A rotation with many controls, whose small parts all act alike on the state.
        subsets = ([f"Z{q}" for q in range(1, qubits) if bits >> q & 1] for bits in range(0, 1 << qubits, 2))
        parts = [" ".join(["X0", *subset]) for subset in subsets]
        gates = [{"pauli": part, "parameter": 1, "scale": 1 / size / len(parts)} for part in parts] + layer()
    elif rng.random() < 1 / 3:
        gates += [gate | {"scale": -gate["scale"]} for gate in reversed(gates)]
    at = [rng.uniform(-size, size) for _ in range(parameters)]
    if rng.random() < 0.4:
        at[0] = rng.choice([0, math.pi / 2])
        gates = [gate if gate["parameter"] else gate | {"scale": math.copysign(1, gate["scale"])} for gate in gates]
    observable = [f"Z{q}" for q in rng.sample(range(qubits), rng.choice([1, 1, qubits]))]
    points = [[angle + rng.uniform(-reach, reach) for angle in at] for reach in (0.02, 0.3)]
    rules = {"min_coefficient": 10 ** rng.uniform(-5, -2.5), "evaluate_at": points}
    return shapes.pauli(rng, qubits, observable, gates, at) | rules


def true_answer(job: Job, point: list[float]) -> list[float]:
    """The value and then the slopes, from a tensor with an axis for each qubit."""
    import numpy as np

    def times(string: str, state: Any) -> Any:
        for letter, qubit in ((factor[0], int(factor[1:])) for factor in string.split()):
            state = state.reshape(-1, 2, 1 << qubit)
            phases = {"X": [[1], [1]], "Y": [[-1j], [1j]], "Z": [[1], [-1]]}[letter]
            state = (state if letter == "Z" else state[:, ::-1]) * phases
        return state.ravel()

    def turned(gate: Job, way: int, state: Any) -> Any:
        half = way * (gate["scale"] * point[gate["parameter"]] if "parameter" in gate else gate["angle"]) / 2
        return math.cos(half) * state - 1j * math.sin(half) * times(gate["pauli"], state)

    ket = np.eye(1, 1 << job["qubits"], dtype=complex).ravel()
    for gate in job["gates"]:
        ket = turned(gate, 1, ket)
    bra = sum(term["coefficient"] * times(term["pauli"], ket) for term in job["observable"])
    answer = [float(np.vdot(bra, ket).real)] + [0.0] * len(point)
    for gate in job["gates"][::-1]:
        if "parameter" in gate:
            answer[1 + gate["parameter"]] += gate["scale"] * float(np.vdot(bra, times(gate["pauli"], ket)).imag)
        ket, bra = turned(gate, -1, ket), turned(gate, -1, bra)
    return answer


def bars(command: list[str], job: Job) -> list[Bar]:
    norm, found = sum(abs(term["coefficient"]) for term in job["observable"]), []
    limits = [norm] + [0.0] * len(job["parameters"])
    for gate in (gate for gate in job["gates"] if "parameter" in gate):
        limits[1 + gate["parameter"]] += norm * abs(gate["scale"])
    for point, one in zip([job["parameters"], *job["evaluate_at"]], solve(command, job)["evaluations"], strict=True):
        answer, errors = [one["value"], *one["gradient"]], [one["value_error"], *one["gradient_error"]]
        value, *slopes = (
            Bar("slopes", abs(given - right) / limit, error / limit, one["accuracy"])
            for given, right, error, limit in zip(answer, true_answer(job, point), errors, limits, strict=True)
            if limit > 0
        )
        worst = Bar("gradients", max(bar.off_by for bar in slopes), max(bar.error for bar in slopes), value.accuracy)
        found += [value._replace(kind="values"), worst, *slopes]
    return found


def report(found: list[Bar]) -> int:
    """Returns how many errors were too small."""
    print(dict(Counter(bar.accuracy for bar in found if bar.kind == "values")))
    for kind in ("values", "gradients", "slopes"):
        wrong = [bar for bar in found if bar.kind == kind and bar.off_by > 1e-9]
        ratios = sorted(bar.error / bar.off_by for bar in wrong if bar.accuracy != "unknown" and bar.off_by > 1e-6)
        tenths = statistics.quantiles(ratios, n=10)
        print(
            f"{kind}: {sum(bar.error < bar.off_by - 1e-12 for bar in wrong)} of {len(wrong)} missed; error over true",
            f"error: least {ratios[0]:.3f}, median {tenths[4]:.1f}, ninth decile {tenths[8]:.0f}",
        )
    return sum(bar.error < bar.off_by - 1e-9 for bar in found)


def widths(command: list[str], jobs: Iterable[Job]) -> int:
    with ProcessPoolExecutor(4) as pool:
        return report([bar for some in pool.map(partial(bars, command), jobs) for bar in some])


def gentler(job: Job, factor: float) -> Job:
    """The shapes lose most of their norm. With smaller angles and a finer cut-off they keep it, at a like size."""
    first, *others = ([factor * angle for angle in point] for point in [job["parameters"], *job["evaluate_at"]])
    return job | {"parameters": first, "evaluate_at": others, "min_coefficient": job["min_coefficient"] * factor**4}


def costs(command: list[str], name: str, job: Job, repeats: int) -> None:
    runs = [[solve(command, job | {"errors": errors}) for errors in (False, True)] for _ in range(repeats)]
    plain = 1e3 * max(statistics.mean(run[0]["seconds"]["evaluations"]) for run in runs)
    more = 1e3 * max(run[1]["seconds"]["errors"] / len(run[1]["evaluations"]) for run in runs)
    before, after = (max(run[side]["peak_rss_bytes"]["max"] for run in runs) / 2**20 for side in (0, 1))
    result = runs[0][1]
    first, last = result["evaluations"][0], result["evaluations"][-1]
    print(
        f"{name}: {result['terms']:,} terms, {plain:.1f} + {more:.1f} ms, {before:.1f} and {after:.1f} MiB,",
        f"value ± {first['value_error']:.0e} at the build and {last['value_error']:.0e} nearby,",
        f"median slope ± {statistics.median(last['gradient_error']):.0e}, {last['accuracy']}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["widths", "costs"])
    parser.add_argument("hashferry")
    parser.add_argument("processes")
    parser.add_argument("jobs", nargs="*", help="for costs, as in circuits.py")
    parser.add_argument("--seed", type=int, default=907)
    parser.add_argument("--circuits", type=int, default=200)
    parser.add_argument("--angles", type=float, default=0.15, help="the factor on the angles of the jobs for costs")
    parser.add_argument("--repeats", type=int, default=3)
    given = parser.parse_args()
    command = [given.hashferry, "solve", "-", "--json", "-n", given.processes]
    if given.what == "widths":
        raise SystemExit(widths(command, (drawn_job(f"{given.seed} {number}") for number in range(given.circuits))) > 0)
    for name in given.jobs or [name for name, job in shapes.draw(given.seed).items() if "min_coefficient" in job]:
        costs(command, name, gentler(named_job(name, given.hashferry, given.seed), given.angles), given.repeats)


if __name__ == "__main__":
    main()
