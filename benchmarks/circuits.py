#!/usr/bin/env python3
"""Times what the `pauli` solver and monoprop both do, on the same cores, and checks that their values agree.

usage: circuits.py HASHFERRY PROCESSES [JOB...]       (pip install monoprop==0.9.2)

A job is a name that `hashferry example` knows, or one of HUBBARD. Each line gives the seconds of each side, the memory
of all of its processes, and how many times faster hashferry is. Its seconds include reading the job and starting the
ranks, and it commits as usual. Those of monoprop leave out making its gates.
"""

import itertools
import json
import multiprocessing
import os
import resource
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

Job = dict[str, Any]

# The side of the lattice, the steps, `max_length` and `min_coefficient`.
HUBBARD = {"hubbard-small": (3, 10, 4, 1e-8), "hubbard-10m": (6, 10, 8, 2e-5)}
STEPS = {"ising": 20, "hubbard": 10}
FEATURES = ["gradient", "value", "steps", "operator"]


class Timing(NamedTuple):
    value: float
    terms: int
    seconds: list[float]
    memory_bytes: int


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
        path.write_text(json.dumps(job | fields))
        run = subprocess.run([*command, str(path), *options], input=lines, capture_output=True, text=True, check=True)
    *replies, result = map(json.loads, run.stdout.splitlines())
    took = result["seconds"]
    seconds = [took["build"], took["evaluations"][-1]] if feature == "gradient" else [took["total"]]
    value = (replies or result["evaluations"])[-1]["value"]
    return Timing(value, result["terms"], seconds, result["peak_rss_bytes"]["median"] * result["processes"])


def with_monoprop(job: Job, feature: str, steps: int) -> Timing:
    import monoprop

    modes, ones, is_fermionic = job["qubits"], job.get("initial_state", []), "max_length" in job

    def operator(entries: list[tuple[Job, float]]) -> Any:
        if is_fermionic:
            strings = [(tuple(entry["majorana"]), number) for entry, number in entries]
            return monoprop.MajoranaOperator({s: n * 1j ** (len(s) * (len(s) - 1) // 2) for s, n in strings}, modes)
        factors = [(entry["pauli"].split(), number) for entry, number in entries]
        paulis = [(monoprop.Pauli("".join(f[0] for f in s), [int(f[1:]) for f in s]), n) for s, n in factors]
        return monoprop.PauliOperator(dict(paulis), modes)

    gates = [monoprop.ExpGate(operator([(g, -g.get("scale", 1) / 2)]), g["parameter"]) for g in job["gates"]]
    repeats = steps if feature == "steps" else 1
    circuit = monoprop.Circuit(gates[: len(gates) // repeats], modes, job["parameters"], ones)
    kind: Any = monoprop.MajoranaPropagator if is_fermionic else monoprop.PauliPropagator
    observable = operator([(term, term["coefficient"]) for term in job["observable"]])
    peer = kind(observable, ones, cutoff=job.get("max_length") or job["max_weight"], lower_atol=job["min_coefficient"])

    laps = [time.perf_counter()]
    if feature == "gradient":
        peer.build_graph(circuit)
        evaluate = peer.expectation_value_and_gradient_functional(pare_threshold=0.0)
        laps.append(time.perf_counter())
        value, _ = evaluate(job["evaluate_at"][-1])
    else:
        for _ in range(repeats):
            peer.propagate(circuit)
            value = peer.expectation_value([])
        if feature == "operator":
            peer.evolved_operator([], atol=job["min_coefficient"])
    seconds = [end - start for start, end in itertools.pairwise([*laps, time.perf_counter()])]
    return Timing(value, peer.size(), seconds, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss << 10)


def main(binary: str, processes: str, *names: str) -> None:
    os.environ["monoprop_NUM_THREADS"] = processes  # noqa: SIM112
    for name in names or ["ising-200k", "ising-10m", *HUBBARD]:
        example = [binary, "example", name]
        job = hubbard_quench(*HUBBARD[name]) if name in HUBBARD else json.loads(subprocess.check_output(example))
        steps = STEPS[name.partition("-")[0]]
        for feature in FEATURES:
            ours = with_hashferry([binary, "solve", "--json", "-n", processes], job, feature, steps)
            with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
                peer = process.submit(with_monoprop, job, feature, steps).result()
            if abs(ours.value - peer.value) > 1e-10:
                print(f"{name} {feature}: the values differ: {ours.value} and {peer.value}")
            labels = [f"build of {ours.terms:,} terms", feature] if feature == "gradient" else [feature]
            for label, own, other in zip(labels, ours.seconds, peer.seconds, strict=True):
                memory = f"{ours.memory_bytes >> 20} and {peer.memory_bytes >> 20} MiB"
                print(f"{name} {label}: {own:.3f} and {other:.3f} s, {memory}, {other / own:.2f}x", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
