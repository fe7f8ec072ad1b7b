"""Makes the bundled solvers' stored folders of commit 30f970d. Its arguments are those of make_94b79f1.py."""

import functools
import json
import math
import subprocess
import time
from pathlib import Path

import make_752b25e as maker
from make_94b79f1 import POINTS
from make_752b25e import BACKWARD, BETWEEN, BUILDING, FORWARD, GROWTH, JOURNAL, PRUNING, Json


def wide(steps: int) -> Json:
    """A ring of 8 among 57 qubits, so a key is longer than its fingerprint. Its quarter turns leave zeros to file."""
    qubits = range(0, 57, 8)
    step = [{"pauli": f"X{qubit}", "parameter": 0} for qubit in qubits]
    step += [{"pauli": f"Z{qubit} Z{(qubit + 8) % 64}", "parameter": 1} for qubit in qubits]
    return maker.ring(57, 0, [0.6, math.pi / 2], max_weight=5, min_coefficient=2e-3) | {
        "observable": [{"pauli": "Z48", "coefficient": 1.0}, {"pauli": "X0 Y56", "coefficient": 0.5}],
        "gates": [*step, {"pauli": "Y40", "angle": 0.3}] * steps,
    }


def kill_after(command: list[str], scratch: Path, safe_points: list[str]) -> None:
    """Goes by the log, since a trace that is a full pipe leaves this release with no commit."""
    with subprocess.Popen(command, cwd=scratch, env=maker.SEED, stderr=subprocess.PIPE, text=True) as launch:
        rounds = (int(line.split()[-1]) for line in launch.stderr or [] if "] committed round" in line)
        assert any(committed >= len(safe_points) for committed in rounds)
        launch.kill()
    time.sleep(1)


FOUR, SIX = "-n 5 --machines 4", "-n 6 --machines 6"
BUNDLED: list[maker.Stopped] = [
    ("gathered", "-n 3", {"building": BUILDING, "pruning": PRUNING, "between": BETWEEN, "finished": None}),
    ("gathered", FOUR, {"four-building": BUILDING, "four-finished": None}),
    ("gathered", SIX, {"six-between": BETWEEN}),
    ("spread", "-n 3", {"evaluating": BACKWARD}),
    ("angles", "-n 3", {"pruning": PRUNING}),
    ("zero", "-n 2", {"building": BUILDING, "between": BETWEEN}),
    ("clifford", "-n 3", {"building": BUILDING, "between": BETWEEN}),
    ("majorana", "-n 2", {"evaluating": FORWARD}),
    ("wide", "-n 3", {"building": ("build", 0, 0.7), "between": BETWEEN}),
    ("afresh", "-n 3", {"first": ("propagation", 0, 0.5), "finished": None}),
    ("checked", "-n 2", {"propagating": ("propagation", 1, 0.5)}),
    ("operator", "-n 2", {"propagating": ("propagation", 0, 0.3), "finished": None}),
    ("xor", "-n 3", {"building": 0.3}),
    ("uniform", JOURNAL, {"journal": 9}),
    ("zipf", FOUR, {"four-evaluating": 0.92}),
]
SERVED: dict[str, maker.Served] = {
    "served": ("gathered", "-n 3", POINTS),
    "rebuilt": ("gathered", "-n 3", [POINTS[0], {"build": POINTS[1]}, POINTS[0]]),
    "grown": ("growing", "-n 3", GROWTH),
}

if __name__ == "__main__":
    maker.kill_after = kill_after
    maker.JOBS["wide"] = wide(20)
    maker.JOBS["uniform"] |= {"terms": 1500, "evaluations": 40}
    for job in ("afresh", "growing"):
        maker.JOBS[job]["preparation"] = []
    maker.OUT.mkdir(exist_ok=True)
    for job in {job for job, *_ in [*BUNDLED, *SERVED.values()]}:
        (maker.OUT / f"{job}.json").write_text(json.dumps(maker.JOBS[job], separators=(",", ":")) + "\n")
    maker.write_list("bundled", functools.partial(maker.bundled, BUNDLED))
    maker.write_list("served", functools.partial(maker.served, SERVED))
