"""Propagates Pauli strings through the rotations of a `pauli` job, and gives the value and the gradient at its points.

It survives a kill, with no code for that, and needs numpy 2: `hashferry run -n 4 -- python propagation.py JOB.json`.
With `--times` after the job, the result has the seconds too.
"""

import json
import sys
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

import hashferry

Words = NDArray[np.uint64]

# A qubit has two bits side by side, X and then Z.
X = np.uint64(0x5555_5555_5555_5555)

FIELDS = {"kind", "qubits", "observable", "gates", "parameters", "evaluate_at", "max_weight", "min_coefficient"}
FIELDS |= {"errors", "converted"}


def string(pauli: str, axes: str = "IXZY") -> int:
    return sum(axes.index(factor[0]) << 2 * int(factor[1:] or 0) for factor in pauli.split())


def ys(words: Words) -> NDArray[np.uint8]:
    return np.asarray(np.bitwise_count(words & words >> 1 & X))


def is_negative(gate: Words, keys: Words) -> NDArray[np.bool_]:
    """The sign in i G P = ± Q."""
    quarter_turns = np.ones(len(keys), np.uint8)
    for at in gate.nonzero()[0]:
        g, p = gate[at], keys[:, at]
        quarter_turns += ys(p) - ys(p ^ g) + ys(g) + 2 * np.bitwise_count(p & (g >> 1 & X))
    return quarter_turns & 2 > 0


def is_diagonal(keys: Words) -> NDArray[np.bool_]:
    return np.asarray(np.bitwise_or.reduce(keys, axis=1) & X == 0)


def keep(keys: Words) -> NDArray[np.bool_]:
    weights = np.bitwise_count((keys | keys >> 1) & X).sum(axis=1, dtype=np.uint32)
    return np.asarray((weights <= job.get("max_weight", job["qubits"])) | is_diagonal(keys))


with hashferry.join("Pauli propagation") as world:
    job = json.loads(Path(sys.argv[1]).read_text())
    if any(job[name] not in (None, []) for name in job.keys() - FIELDS) or any(
        "pauli" not in gate for gate in job["gates"]
    ):
        raise hashferry.InputError(f"the example takes only rotations, and the fields {sorted(FIELDS)}")
    points = [job.get("parameters", []), *job.get("evaluate_at", [])]

    circuit = hashferry.Circuit(words=(job["qubits"] + 31) // 32, parameters=len(points[0]))
    for term in job["observable"]:
        circuit.term(string(term["pauli"]), term["coefficient"])
    for gate in reversed(job["gates"]):
        # A gate acts on the strings that anticommute with it, so its test is its own string with X and Z swapped.
        pauli = gate.pop("pauli")
        circuit.gate(string(pauli), string(pauli, axes="IZXY"), **gate)

    options = {name: job[name] for name in ("min_coefficient", "errors") if name in job}
    propagator = hashferry.Propagator(
        world, circuit, points[0], is_negative=is_negative, keep=keep, worth=is_diagonal, is_bounded=True, **options
    )
    evaluations = propagator.evaluate_all(points)
    build = propagator.summary()
    propagator.finish()

    if world.rank == 0:
        names = ("value", "value_error", "gradient", "gradient_error")
        results = [{name: np.asarray(getattr(each, name)).tolist() for name in names} for each in evaluations]
        seconds = {"build": build["seconds"], "evaluations": [each.seconds for each in evaluations]}
        result = {"terms": build["terms"], "pairs": build["pairs"], "evaluations": results}
        world.publish(json.dumps({**result, "seconds": seconds} if "--times" in sys.argv else result))
