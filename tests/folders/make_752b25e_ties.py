"""Makes the folders of commit 752b25e whose job has ties: make_752b25e_ties.py BINARY - - NEW_FOLDER."""

import functools
import json
import math
import tempfile
from pathlib import Path

import make_752b25e as maker

QUBITS, POINT = 10, [math.pi / 4] * 2
BONDS = [(q, (q + 1) % QUBITS) for q in range(QUBITS)] + [(q, (q + 5) % QUBITS) for q in range(0, QUBITS, 3)]
STEP = [{"pauli": f"X{q}", "parameter": 0} for q in range(QUBITS)]
STEP += [{"pauli": f"Z{a} Z{b}", "parameter": 1} for a, b in BONDS]
# It is the smallest of a hundred such jobs in which later engines round a tie otherwise.
JOB = {
    "kind": "pauli",
    "qubits": QUBITS,
    "observable": [{"pauli": "Z2", "coefficient": 1}],
    "gates": STEP * 5,
    "parameters": POINT,
    "min_coefficient": 2**-8,
}
JOBS = {"checked": JOB | {"check": True, "evaluate_at": [[0.5, 0.6]]}, "afresh": JOB | {"gradient": False}}

if __name__ == "__main__":
    maker.OUT.mkdir()
    for name, job in JOBS.items():
        (maker.OUT / f"{name}.json").write_text(json.dumps(job, separators=(",", ":")) + "\n")
    maker.write_list(
        "served", functools.partial(maker.served, {f"{job}-served": (job, "-n 2", [POINT]) for job in JOBS})
    )
    with tempfile.TemporaryDirectory() as scratch:
        # A build commits only once the job has been counted.
        plan = [str(maker.BINARY), "plan", str(maker.OUT / "checked.json"), "-n", "2", "--count", "count"]
        maker.run([*plan, "--dir", "planned"], Path(scratch))
        launch = functools.partial(maker.solve, "checked", "-n 2 --count count")
        maker.store(launch, maker.OUT / "checked-propagating", ("propagation", 1, 0.5), Path(scratch))
