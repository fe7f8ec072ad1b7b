#!/usr/bin/env python3
"""Times what the `pauli` solver and monoprop both do, on the same cores, and checks that their answers agree.

It needs `pip install monoprop==0.9.2`. Each line gives the median seconds of each side, the memory of all of its
processes, and how many times faster hashferry is. Its seconds include reading the job and starting the ranks, and it
commits as usual. Those of monoprop leave out making its gates. `slope_floor` is 0, so that both make the same pairs,
and errors are left out, since monoprop gives none.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import resource
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import shapes
from shapes import Job

# The side of the lattice, the steps, `max_length` and `min_coefficient`.
HUBBARD = {"hubbard-small": (3, 10, 4, 1e-8), "hubbard-10m": (6, 10, 8, 2e-5)}
STEPS = {"ising": 20, "hubbard": 10}
FEATURES = ["gradient", "value", "steps", "operator"]


class Timing(NamedTuple):
    value: float
    gradient: list[float]
    terms: int
    seconds: list[float]
    memory_bytes: int
    # The part of monoprop's build that it could leave out, for slower gradients.
    paring_seconds: float = 0


def hubbard_quench(side: int, steps: int, max_length: int, min_coefficient: float) -> Job:
    """The central site's double occupancy, from the Néel state, with U = 4 and steps of 0.1."""
    sites = range(side * side)
    bonds = [(a, b) for a, b in itertools.combinations(sites, 2) if b - a == side or (b - a == 1 and b % side)]
    step = []
    for p, q in ((2 * a + spin, 2 * b + spin) for a, b in bonds for spin in (0, 1)):
        step += [([2 * p, 2 * q + 1], 0, 0.5), ([2 * p + 1, 2 * q], 0, -0.5)]

    def both_spins(site: int) -> list[list[int]]:
        modes = list(range(4 * site, 4 * site + 4))
        return [modes[:2], modes[2:], modes]

    step += [(string, 1, 0.25) for site in sites for string in both_spins(site)]
    return {
        "kind": "pauli",
        "qubits": 2 * len(sites),
        "initial_state": [2 * site + sum(divmod(site, side)) % 2 for site in sites],
        "observable": [{"majorana": string, "coefficient": 0.25} for string in both_spins(side // 2 * (side + 1))],
        "gates": [{"majorana": string, "parameter": number, "scale": scale} for string, number, scale in step] * steps,
        "parameters": [-0.2, 0.8],
        "evaluate_at": [[-0.21, 0.75]],
        "max_length": max_length,
        "min_coefficient": min_coefficient,
    }


def with_hashferry(command: list[str], job: Job, feature: str, steps: int) -> Timing:
    with tempfile.TemporaryDirectory() as folder:
        fields: Job = {} if feature == "gradient" else {"gradient": False, "evaluate_at": []}
        step, lines, options = job["gates"][: len(job["gates"]) // steps], "", []
        if feature == "operator":
            fields["operator"] = {"folder": folder, "above": job["min_coefficient"]}
        if feature == "steps":
            fields["gates"], lines, options = [], (json.dumps({"grow": step}) + "\n") * steps, ["--points=-"]
        path = Path(folder, "job.json")
        path.write_text(json.dumps(job | fields | {"slope_floor": 0, "errors": False}))
        run = subprocess.run([*command, str(path), *options], input=lines, capture_output=True, text=True, check=True)
    *replies, result = map(json.loads, run.stdout.splitlines())
    took = result["seconds"]
    seconds = [took["build"], took["evaluations"][-1]] if feature == "gradient" else [took["total"]]
    last = (replies or result["evaluations"])[-1]
    memory_bytes = result["peak_rss_bytes"]["median"] * result["processes"]
    return Timing(last["value"], last.get("gradient", []), result["terms"], seconds, memory_bytes)


def monoprop_parts(job: Job) -> tuple[list[Any], Callable[[], Any]]:
    """A job's gates for monoprop, and what makes a propagator of its observable."""
    import monoprop

    modes, is_fermionic = job["qubits"], "majorana" in job["gates"][0]

    def operator(entries: list[tuple[Job, float]]) -> Any:
        if is_fermionic:
            strings = [(tuple(entry["majorana"]), number) for entry, number in entries]
            return monoprop.MajoranaOperator({s: n * 1j ** (len(s) * (len(s) - 1) // 2) for s, n in strings}, modes)
        factors = [(sorted(entry["pauli"].split(), key=lambda f: int(f[1:])), number) for entry, number in entries]
        paulis = [(monoprop.Pauli("".join(f[0] for f in s), [int(f[1:]) for f in s]), n) for s, n in factors]
        return monoprop.PauliOperator(dict(paulis), modes)

    gates = [monoprop.ExpGate(operator([(g, -g.get("scale", 1) / 2)]), g["parameter"]) for g in job["gates"]]
    kind: Any = monoprop.MajoranaPropagator if is_fermionic else monoprop.PauliPropagator
    observable = operator([(term, term["coefficient"]) for term in job["observable"]])
    cutoff = job.get("max_length", 2 * modes) if is_fermionic else job.get("max_weight", modes)
    rules = {"cutoff": cutoff, "lower_atol": job.get("min_coefficient")}
    return gates, lambda: kind(observable, job.get("initial_state", []), **rules)


def with_monoprop(job: Job, feature: str, steps: int) -> Timing:
    import monoprop

    gates, new_propagator = monoprop_parts(job)
    repeats = steps if feature == "steps" else 1
    step = gates[: len(gates) // repeats]
    circuit = monoprop.Circuit(step, job["qubits"], job["parameters"], job.get("initial_state", []))
    peer = new_propagator()

    laps, gradient, paring_seconds = [time.perf_counter()], [], 0.0
    if feature == "gradient":
        peer.build_graph(circuit)
        built = time.perf_counter()
        evaluate = peer.expectation_value_and_gradient_functional(pare_threshold=0.0)
        paring_seconds = time.perf_counter() - built
        # The first evaluation is slower than the rest, so it is not the one that counts.
        for _ in range(2):
            laps.append(time.perf_counter())
            value, gradient = evaluate(job["evaluate_at"][-1])
    else:
        for _ in range(repeats):
            peer.propagate(circuit)
            value = peer.expectation_value([])
        if feature == "operator":
            peer.evolved_operator([], atol=job["min_coefficient"])
    seconds = [end - start for start, end in itertools.pairwise([*laps, time.perf_counter()])]
    del seconds[1:-1]
    memory_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss << 10
    return Timing(value, list(map(float, gradient)), peer.size(), seconds, memory_bytes, paring_seconds)


def named_job(name: str, binary: str, seed: int) -> Job:
    if name in HUBBARD:
        return hubbard_quench(*HUBBARD[name])
    job: Job = shapes.draw(seed).get(name) or json.loads(subprocess.check_output([binary, "example", name]))
    return job


def distance(ours: Timing, peer: Timing) -> float:
    """The largest difference in the value or in a slope."""
    pairs = zip([ours.value, *ours.gradient], [peer.value, *peer.gradient], strict=True)
    return max(abs(own - other) for own, other in pairs)


def compare(name: str, job: Job, feature: str, given: argparse.Namespace) -> bool:
    """Runs the two in turn, and returns whether their answers agree every time."""
    command = [given.hashferry, "solve", "--json", "-n", given.processes]
    steps, runs = STEPS.get(name.partition("-")[0], 1), []
    for _ in range(given.repeats):
        ours = with_hashferry(command, job, feature, steps)
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
            peer = process.submit(with_monoprop, job, feature, steps).result()
        runs.append((ours, peer))
        with given.json.open("a") as file:
            sides = {"hashferry": ours._asdict(), "monoprop": peer._asdict()}
            print(json.dumps({"job": name, "feature": feature, **sides}), file=file)
    labels = [f"build of {ours.terms:,} terms", feature] if feature == "gradient" else [feature]
    for lap, label in enumerate(labels):
        own, other = (statistics.median(run[side].seconds[lap] for run in runs) for side in (0, 1))
        memory = f"{ours.memory_bytes >> 20} and {peer.memory_bytes >> 20} MiB"
        print(f"{name} {label}: {own:.3f} and {other:.3f} s, {memory}, {other / own:.2f}x", flush=True)
    distances = list(itertools.starmap(distance, runs))
    if not (agree := all(each <= 1e-10 for each in distances)):
        print(f"{name} {feature}: the answers differ by {distances}")
    return agree


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hashferry")
    parser.add_argument("processes")
    names = f"of `hashferry example`, pauli shapes such as lattice-large, or {' and '.join(HUBBARD)}"
    parser.add_argument("jobs", nargs="*", default=["ising-200k", "ising-10m", *HUBBARD], help=names)
    parser.add_argument("--only", nargs="+", choices=FEATURES, default=FEATURES, help="gradient times the build too")
    parser.add_argument("--seed", type=int, default=907, help="of the shapes")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--json", type=Path, default=os.devnull, metavar="FILE", help="gets a line for every run")
    given = parser.parse_args()
    os.environ["monoprop_NUM_THREADS"] = given.processes  # noqa: SIM112
    agree = True
    for name in given.jobs:
        job = named_job(name, given.hashferry, given.seed)
        # Only the Ising circuits and the quenches are made of equal steps.
        known = FEATURES if name.partition("-")[0] in STEPS else ["gradient", "value"]
        for feature in (feature for feature in given.only if feature in known):
            agree &= compare(name, job, feature, given)
    raise SystemExit(0 if agree else 1)


if __name__ == "__main__":
    main()
