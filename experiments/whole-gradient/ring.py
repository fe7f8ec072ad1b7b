"""Prints a ring of qubits whose terms wait through most of its gates."""

import argparse
import json
import random

parser = argparse.ArgumentParser(description=__doc__)
for name, default in [("gates", 120), ("parameters", 200_000), ("points", 1), ("qubits", 4), ("large", 12)]:
    parser.add_argument(f"--{name}", type=int, default=default)
parser.add_argument("--cut", type=float, default=0.08)
parser.add_argument("--scatter", action="store_true", help="draw each gate's parameter at random")
options, draws = parser.parse_args(), random.Random(1)


def gate(number: int) -> dict[str, object]:
    qubit = number * 5 // 3 % options.qubits
    in_order = number * options.parameters // options.gates
    return {
        "pauli": f"X{qubit}" if number % 3 else f"Z{qubit} Z{(qubit + 1) % options.qubits}",
        "parameter": draws.randrange(options.parameters) if options.scatter else in_order,
        "scale": 40 if number % (options.gates // options.large) == 1 else 1,
    }


def point(seed: int) -> list[float]:
    return [((index * 7 + seed * 13) % 101 + 1) / 4096 for index in range(options.parameters)]


job = {
    "kind": "pauli",
    "qubits": options.qubits,
    "observable": [{"pauli": "Z0", "coefficient": 3.0}, {"pauli": "Z1 Z2", "coefficient": 1.0}],
    "gates": [gate(number) for number in range(options.gates)],
    "min_coefficient": options.cut,
    "parameters": point(0),
    "evaluate_at": [point(seed) for seed in range(1, options.points)],
}
print(json.dumps(job))
