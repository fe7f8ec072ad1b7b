"""On very wide keys, the worst rank stays above the floor of 4 MiB and stops falling with P.

The control is a kicked Ising model, which falls to the floor.
"""

import itertools
import json

import common
from common import MIB, size


def jobs(case):
    if case.is_control:
        return {"ising-1m": json.loads(case.run("example", "ising-1m").output)}
    long_string = " ".join(f"Z{qubit}" for qubit in range(16_384))
    return {
        "1,024 terms on 16,384 qubits": {
            "kind": "pauli",
            "qubits": 16_384,
            "observable": [{"pauli": long_string, "coefficient": 1}],
            "gates": [{"pauli": f"X{qubit}", "angle": 0.3} for qubit in range(10)],
        },
    }


def check(case):
    print("expected: above 4 MiB, the worst rank falls by a tenth or more when P doubles\ngot:")
    behaves = True
    for name, job in jobs(case).items():
        case.write("job.json", job)
        peaks = [
            case.run("solve", "job.json", "-n", processes, "--no-commit", "--json").result["exact_peak_rss_bytes"][
                "max"
            ]
            for processes in (16, 32, 64, 128)
        ]
        print(f"  {name}, at P = 16, 32, 64 and 128: {', '.join(map(size, peaks))}")
        behaves &= all(more <= max(4 * MIB, 0.9 * fewer) for fewer, more in itertools.pairwise(peaks))
    return behaves


common.main(check)
