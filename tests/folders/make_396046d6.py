"""Makes the folders of the bundled solvers that release 396046d6 stored. Its arguments are those of make_94b79f1.py."""

import functools
import json
from pathlib import Path

import make_752b25e as maker
from make_752b25e import BACKWARD, BETWEEN, BUILDING, FORWARD, GROWTH, PRUNING, Json

PARAMETERS = 8193
POINTS = [[0.1, 0.2], [0.7, 1.3]]


def long_point(shift: int) -> list[float]:
    return [(1 + (index * index + shift) % 5) / 10 for index in range(PARAMETERS)]


def lattice(steps: int, angles: int) -> Json:
    """Ising steps on a grid, whose gates share so many of a long list of parameters."""
    side, qubits = 16, 256
    bonds = [(q, q + 1) for q in range(qubits) if (q + 1) % side] + [(q, q + side) for q in range(qubits - side)]
    strings = ([f"Z{a} Z{b}" for a, b in bonds] + [f"X{q}" for q in range(qubits)]) * steps
    return {
        "kind": "pauli",
        "qubits": qubits,
        "observable": [{"pauli": f"Z{q}", "coefficient": 1} for q in range(3, qubits, 5)],
        "gates": [{"pauli": string, "parameter": number % angles} for number, string in enumerate(strings)],
        "parameters": long_point(0),
        "evaluate_at": [long_point(1)],
        "min_coefficient": 0.04,
    }


BUNDLED: list[maker.Stopped] = [
    ("gathered", "-n 3", {"building": BUILDING, "pruning": PRUNING, "between": BETWEEN, "finished": None}),
    ("angles", "-n 4 --machines 4", {"four-evaluating": BACKWARD}),
    ("majorana", "-n 2", {"evaluating": FORWARD}),
    ("afresh", "-n 3", {"first": ("propagation", 0, 0.5), "finished": None}),
    ("checked", "-n 2", {"propagating": ("propagation", 1, 0.5)}),
    ("operator", "-n 2", {"finished": None}),
    ("xor", "-n 3", {"building": 0.3}),
    ("zipf", "-n 3", {"evaluating": 0.92}),
    # That release got this job's slopes wrong, and those of the next two right.
    ("banded", "-n 2", {"evaluating": ("replay", 0, 0.97), "estimating": BETWEEN, "finished": None}),
    ("shallow", "-n 2", {"finished": None}),
    ("counted", "-n 2", {"finished": None}),
]
SERVED: dict[str, maker.Served] = {
    "served": ("gathered", "-n 3", POINTS),
    "rebuilt": ("gathered", "-n 3", [POINTS[0], {"build": POINTS[1]}, POINTS[0]]),
    "grown": ("growing", "-n 3", [{"at": "start"} | step for step in GROWTH]),
}
LADDERS: dict[str, maker.Stop] = {"gathered-climbing": 0.5, "gathered-climbed": None, "banded-climbed": None}


def ladders(scratch: Path) -> Json:
    folders = {}
    for name, stop in LADDERS.items():
        job, options = name.partition("-")[0], "-n 2 --fit"
        launch = functools.partial(maker.solve, job, options)
        maker.store(launch, maker.OUT / name, stop, scratch)
        result = maker.resume(launch, maker.OUT / name, scratch)
        values = [evaluation["value"] for evaluation in result["evaluations"]]
        folders[name] = {"job": job, "options": options, "round": result["resumed_from_round"], "values": values}
    return folders


def scaled_ladder(scratch: Path) -> Json:
    """An unfinished one, whose last gate has an angle of 0 and a large scale."""
    step = [
        gate
        for q in range(16)
        for gate in (
            {"pauli": f"Z{q} Z{(q + 1) % 16}", "angle": 0.7 + 0.01 * q},
            {"pauli": f"X{q}", "parameter": 0},
            {"pauli": f"Z{q}", "parameter": 1},
        )
    ]
    job = {
        "kind": "pauli",
        "qubits": 16,
        "observable": [{"pauli": "Z1", "coefficient": 2.5}],
        "gates": [*step * 9, {"pauli": "Y1", "parameter": 2, "scale": 1000}],
        "parameters": [0.6, 0.4, 0],
        "errors": False,
    }
    (maker.OUT / "scaled.json").write_text(json.dumps(job, separators=(",", ":")) + "\n")
    options = "-n 2 --fit --memory 16MiB"
    maker.store(functools.partial(maker.solve, "scaled", options), maker.OUT / "scaled-climbing", 0.3, scratch)
    return {"scaled-climbing": {"job": "scaled", "options": options}}


if __name__ == "__main__":
    maker.JOBS |= {
        "banded": lattice(7, 1000) | {"error_terms": 500},
        "shallow": lattice(3, 1000),
        "counted": lattice(7, 2),
    }
    for job in ("afresh", "growing"):
        maker.JOBS[job]["preparation"] = []
    maker.OUT.mkdir(exist_ok=True)
    for job in {job for job, *_ in [*BUNDLED, *SERVED.values()]}:
        (maker.OUT / f"{job}.json").write_text(json.dumps(maker.JOBS[job], separators=(",", ":")) + "\n")
    maker.write_list("bundled", functools.partial(maker.bundled, BUNDLED))
    maker.write_list("served", functools.partial(maker.served, SERVED))
    maker.write_list("ladder", ladders)
    maker.write_list("scaled", scaled_ladder)
