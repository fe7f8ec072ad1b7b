"""Makes the folders in which release 0.3.0 holds false estimates: make_0_3_0_estimates.py BINARY - - NEW_FOLDER."""

import functools
import json
from pathlib import Path

import make_752b25e as maker
from make_752b25e import Json

# A cut-off of 0.005 freezes this quench, and the ladder begins above that.
STEP = [
    {"pauli": f"{axis}{site} {axis}{site + 1}", "parameter": 0, "scale": 0.004} for site in (0, 2, 1) for axis in "XY"
]
FROZEN: Json = {
    "kind": "pauli",
    "qubits": 4,
    "initial_state": [0, 2],
    "observable": [{"pauli": "Z2", "coefficient": 1}],
    "gates": 80 * STEP,
    "parameters": [1],
    "min_coefficient": 0.005,
    "estimate": True,
}
JOBS = {
    "frozen": FROZEN | {"gradient": False},
    "frozen-built": FROZEN,
    "frozen-fitted": FROZEN | {"gradient": False, "min_coefficient": 1e-9},
}
STOPPED: list[maker.Stopped] = [
    ("frozen", "-n 2", {"finished": None, "drawing": ("propagation", 0, 0.9)}),
    ("frozen-built", "-n 2", {"finished": None}),
]


def folders(scratch: Path) -> Json:
    (scratch / "operator").mkdir()
    found = maker.bundled(STOPPED, scratch)
    (maker.OUT / "operator-written").rmdir()
    options = "-n 2 --fit --tolerance 0.03"
    launch = functools.partial(maker.solve, "frozen-fitted", options)
    maker.store(launch, state := maker.OUT / "frozen-fitted-finished", None, scratch)
    answer = {"evaluations": maker.resume(launch, state, scratch)["evaluations"]}
    return found | {state.name: {"job": "frozen-fitted", "options": options, "answer": answer}}


if __name__ == "__main__":
    maker.JOBS |= JOBS
    maker.OUT.mkdir()
    for name, job in JOBS.items():
        (maker.OUT / f"{name}.json").write_text(json.dumps(job, separators=(",", ":")) + "\n")
    maker.write_list("frozen", folders)
