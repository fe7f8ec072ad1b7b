#!/usr/bin/env python3
"""Writes a `pauli` job of rotations as the plain text that propagation.cpp reads: job_as_text.py JOB.json > JOB.txt"""

import json
import sys
from pathlib import Path

FIELDS = {"kind", "qubits", "observable", "gates", "parameters", "evaluate_at", "max_weight", "min_coefficient"}
FIELDS |= {"errors", "converted"}


def counted(pauli: str) -> str:
    factors = [factor for factor in pauli.split() if factor[0] != "I"]
    return " ".join([str(len(factors)), *factors])


job = json.loads(Path(sys.argv[1]).read_text())
if any(job[name] not in (None, []) for name in job.keys() - FIELDS) or any(
    "pauli" not in gate for gate in job["gates"]
):
    sys.exit(f"the example takes only rotations, and the fields {sorted(FIELDS)}")
points = [job.get("parameters", []), *job.get("evaluate_at", [])]

# -1 stands for no least coefficient, and below for no parameter.
print(job["qubits"], len(points[0]), job.get("max_weight", job["qubits"]), job.get("min_coefficient", -1))
print(len(points))
for point in points:
    print(*point)
print(len(job["observable"]))
for term in job["observable"]:
    print(term["coefficient"], counted(term["pauli"]))
# The last gate is the first to act on the observable.
print(len(job["gates"]))
for gate in reversed(job["gates"]):
    print(gate.get("parameter", -1), gate.get("angle", gate.get("scale", 1)), counted(gate["pauli"]))
