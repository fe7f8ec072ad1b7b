"""Makes the stored folders of commit 752b25e: make_752b25e.py BINARY C_LIBRARY C_INCLUDE_FOLDER NEW_FOLDER."""

import fcntl
import functools
import itertools
import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Json = dict[str, Any]
BINARY, LIBRARY, INCLUDE, OUT = (Path(argument).resolve() for argument in sys.argv[1:5])
SEED = {"SEED": "7"}
GROWTH = [
    {"grow": [{"pauli": "Y3", "angle": 0.8}, {"pauli": "X2 X3", "parameter": 1}]},
    {"grow": [{"pauli": "Y0 Z1", "parameter": 0}, {"pauli": "X3", "angle": -0.5}]},
]


def ring(qubits: int, steps: int, parameters: list[float], **more: Any) -> Json:
    """Each step takes the next two parameters, round and round."""
    gates: list[Json] = []
    for step in range(steps):
        first = 2 * step % len(parameters)
        gates += [{"pauli": f"X{qubit}", "parameter": first} for qubit in range(qubits)]
        gates += [{"pauli": f"Z{qubit} Z{(qubit + 1) % qubits}", "parameter": first + 1} for qubit in range(qubits)]
        gates += [{"pauli": "Y2", "angle": 0.3}]
    job = {
        "kind": "pauli",
        "qubits": qubits,
        "observable": [{"pauli": "Z3", "coefficient": 1.0}, {"pauli": "X0 Y1", "coefficient": 0.5}],
        "gates": gates,
        "parameters": parameters,
        "evaluate_at": [[angle + change for angle in parameters] for change in (0.125, -0.25)],
        "max_weight": 4,
        "min_coefficient": 4e-3,
    }
    return job | more


def with_cliffords(job: Json) -> Json:
    before = [{"gate": "h", "qubits": [1]}, {"gate": "cx", "qubits": [1, 2]}]
    between = [{"gate": "s", "qubits": [3]}, {"pauli": "Z0 Z4", "angle": math.pi / 2}, {"gate": "cz", "qubits": [0, 3]}]
    return job | {"gates": [*before, *job["gates"][:40], *between, *job["gates"][40:]], "initial_state": [0, 3]}


def with_idle_parameters(job: Json, spacing: int) -> Json:
    """Only one parameter in `spacing` has gates."""
    gates = [
        gate | {"parameter": spacing * gate["parameter"]} if "parameter" in gate else gate for gate in job["gates"]
    ]
    first, *others = (
        [number for angle in point for number in [angle] + [0] * (spacing - 1)]
        for point in [job["parameters"], *job["evaluate_at"]]
    )
    return job | {"gates": gates, "parameters": first, "evaluate_at": others}


def synthetic(pattern: str, values: str) -> Json:
    sizes = {"terms": 800, "layers": 200, "one_in": 64, "evaluations": 3}
    return {"kind": "synthetic", "pattern": pattern, "values": values, **sizes}


ANGLES = [0.6, 0.9]
POOL = [[{"pauli": "Y3", "coefficient": 1.0}], [{"pauli": "X2 Y3", "coefficient": 0.5}]]
JOBS = {
    # All of its stages are small, and are gathered on rank 0.
    "gathered": ring(7, 10, ANGLES),
    # Only its last stage is.
    "spread": ring(6, 12, ANGLES, max_weight=5, min_coefficient=1e-3),
    "angles": ring(7, 10, [0.3 + 0.0625 * index for index in range(12)]),
    "parameters": with_idle_parameters(ring(7, 10, [0.3 + 0.0625 * index for index in range(12)]), 750),
    "zero": ring(7, 10, [0.6, 0.9, 0.0, 0.8]),
    "clifford": with_cliffords(ring(7, 10, ANGLES)),
    "majorana": ring(7, 10, ANGLES, max_weight=None, max_length=8),
    "afresh": ring(7, 10, ANGLES, gradient=False, values_of_last=[30, 75], pool=POOL),
    "checked": ring(7, 10, ANGLES, check=True),
    "operator": ring(7, 10, ANGLES, gradient=False, evaluate_at=[], operator={"folder": "operator", "above": 0.01}),
    "growing": ring(7, 6, ANGLES, gradient=False, evaluate_at=[]),
    "xor": synthetic("xor", "f64"),
    "zipf": synthetic("zipf", "u64"),
    "uniform": synthetic("uniform", "u64") | {"terms": 6000, "layers": 40, "one_in": 20},
}

# Where to stop: a phase, which stretch of that phase, and a share of the stretch. Or else the number of a safe point,
# or a share of all of them, or nowhere.
Stop = tuple[str, int, float] | int | float | None
# A job or a solver's part, its options, and where to stop under each name.
Stopped = tuple[str, str, dict[str, Stop]]
# A job, its options, and the lines that it is sent.
Served = tuple[str, str, list[Any]]
BUILDING, PRUNING, BETWEEN = ("build", 0, 0.5), ("pruning", 0, 0.5), ("between", 1, 0.0)
FORWARD, BACKWARD = ("replay", 1, 0.3), ("replay", 1, 0.8)
MACHINES, JOURNAL = "-n 4 --machines 2", "-n 3 --commit-every 1"
BUNDLED: list[Stopped] = [
    ("gathered", "-n 3", {"building": BUILDING, "pruning": PRUNING, "between": BETWEEN, "finished": None}),
    ("gathered", MACHINES, {"machines-building": BUILDING, "machines-evaluating": FORWARD}),
    ("gathered", JOURNAL, {"journal-building": BUILDING, "journal-pruning": ("pruning", 0, 0.7)}),
    ("spread", "-n 3", {"pruning": ("pruning", 0, 0.7), "evaluating": BACKWARD}),
    ("spread", JOURNAL, {"journal-evaluating": ("replay", 0, 0.5)}),
    ("angles", "-n 3", {"pruning": PRUNING, "evaluating": BACKWARD}),
    ("parameters", "-n 3", {"evaluating": BACKWARD}),
    ("zero", "-n 2", {"building": BUILDING, "between": BETWEEN, "finished": None}),
    ("clifford", "-n 3", {"building": BUILDING, "between": BETWEEN}),
    ("majorana", "-n 2", {"evaluating": FORWARD}),
    ("afresh", "-n 3", {"first": ("propagation", 0, 0.5), "third": ("propagation", 2, 0.5), "finished": None}),
    ("afresh", MACHINES, {"machines-between": ("between", 0, 0.0)}),
    ("afresh", JOURNAL, {"journal": ("propagation", 1, 0.0)}),
    ("checked", "-n 2", {"propagating": ("propagation", 1, 0.5), "evaluating": FORWARD}),
    ("operator", "-n 2", {"propagating": ("propagation", 0, 0.3), "finished": None}),
    ("xor", "-n 3", {"building": 0.3, "evaluating": 0.9}),
    ("zipf", MACHINES, {"machines-evaluating": 0.92}),
    ("uniform", "-n 17 --commit-every 1", {"journal-grid": 5}),
    ("uniform", "-n 66 --commit-every 1", {"journal-spread": 5}),
]
SERVED: dict[str, Served] = {
    "served": ("gathered", "-n 3", [[0.1, 0.2], [0.7, 1.3]]),
    "grown": ("growing", "-n 3", GROWTH),
}
OWN: list[Stopped] = [
    ("declared", "-n 3", {"within-a-step": 6, "finished": None}),
    ("declared", MACHINES, {"machines-replaying": 18}),
    ("declared", JOURNAL, {"journal": 8}),
    ("spread", "-n 3", {"recording": 50, "finishing": 93, "forward": 104, "between": 114}),
    ("spread", JOURNAL, {"journal-backward": 125}),
    ("hot", MACHINES, {"machines-recording": 41, "machines-backward": 127}),
    ("shifted", "-n 4", {"recording": 64, "backward": 122}),
    ("pairs", "-n 3", {"recording": 30, "pruning": 59, "compiling": 62, "forward": 65, "backward": 72}),
    ("pairs", JOURNAL, {"journal-recording": 20}),
    ("propagator", "-n 3", {"evaluating": BACKWARD, "building": BUILDING, "pruning": PRUNING, "finished": None}),
    ("propagator", MACHINES, {"machines-between": BETWEEN}),
]


def run(command: list[str], folder: Path, variables: dict[str, str] | None = None) -> bytes:
    return subprocess.run(command, cwd=folder, env=variables or {}, check=True, capture_output=True).stdout


def rehearsal(traces: Path, stop_at: int) -> dict[str, str]:
    """As under `test-resume`, ranks note each safe point in `traces`, and commit and exit at the one so numbered."""
    shutil.rmtree(traces, ignore_errors=True)
    traces.mkdir()
    return {"HASHFERRY_REHEARSAL": f"{stop_at} {traces}"}


def phase(safe_point: str) -> str:
    regions = {
        "propagation": "propagation",
        "stage build": "build",
        "travelling build": "build",
        "stage pruning": "pruning",
        "stage replay": "replay",
    }
    return next((name for region, name in regions.items() if f'\t"{region}" ' in safe_point), "between")


def number_of(stop: tuple[str, int, float] | float, safe_points: list[str]) -> int:
    if isinstance(stop, int):
        return stop
    numbers = list(range(1, len(safe_points) + 1))
    if isinstance(stop, tuple):
        name, which, stop = stop
        stretches = itertools.groupby(numbers, lambda number: phase(safe_points[number - 1]))
        numbers = [list(stretch) for its_name, stretch in stretches if its_name == name][which]
    return numbers[int(stop * len(numbers))]


def kill_after(command: list[str], scratch: Path, safe_points: list[str]) -> None:
    """Rank 0's trace is a pipe with room for about these lines, so the job halts there until it is killed."""
    variables = SEED | rehearsal(scratch / "traces", 0)
    os.mkfifo(scratch / "traces/0")
    with open(scratch / "traces/0", "r+b", buffering=0) as pipe:
        pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ) - sum(len(line) + 1 for line in safe_points) - 20))
        with subprocess.Popen(command, cwd=scratch, env=variables, stderr=subprocess.DEVNULL) as launch:
            time.sleep(3)
            launch.kill()
        time.sleep(1)


def ends_in_journal(launch: Callable[[Path], list[str]], state: Path, scratch: Path) -> bool:
    """A resume then passes a safe point again that its commit covers. Steps give no round, so the index is read."""
    committed = resume(launch, state, scratch)["resumed_from_round"]
    place = (scratch / "traces/0").read_text().partition("\t")[0]
    if place.startswith("after round"):
        return bool(int(place.split()[-1]) <= committed)
    # Each rank's image names its world, and may then drop its journal.
    return (state / "machine-0/index").read_bytes().rpartition(b"world")[2].count(b"journal") > 1


def store(launch: Callable[[Path], list[str]], state: Path, stop: Stop, scratch: Path) -> None:
    traces = scratch / "traces"
    run(launch(state), scratch, SEED | rehearsal(traces, 0))
    if stop is None:
        return
    safe_points = (traces / "0").read_text().splitlines()
    number = number_of(stop, safe_points)
    if "--commit-every" not in launch(state):
        shutil.rmtree(state)
        subprocess.run(
            launch(state), cwd=scratch, env=SEED | rehearsal(traces, number), capture_output=True, check=False
        )
        assert (traces / "stopped").exists()
        return
    for passed in range(number, len(safe_points)):
        shutil.rmtree(state)
        kill_after(launch(state), scratch, safe_points[:passed])
        if ends_in_journal(launch, state, scratch):
            return
    raise RuntimeError(f"no journal was cut for {state.name}")


def resume(launch: Callable[[Path], list[str]], state: Path, scratch: Path) -> Json:
    """The result from a copy of a folder."""
    shutil.rmtree(scratch / "copy", ignore_errors=True)
    output = run(launch(shutil.copytree(state, scratch / "copy")), scratch, rehearsal(scratch / "traces", 0))
    result: Json = json.loads(output)
    first = (scratch / "traces/0").read_text().partition("\n")[0]
    print(state.name, result["resumed_from_round"], "of", result["rounds"], phase(first), first.partition("\t")[0])
    return result


def kept(first: list[float], second: list[float]) -> list[float]:
    """A time that two resumes report to the bit was read from the folder."""
    return [one for one, other in zip(first, second, strict=True) if one == other]


def solve(job: str, options: str, state: Path) -> list[str]:
    return [str(BINARY), "solve", str(OUT / f"{job}.json"), *options.split(), "--dir", str(state), "--json"]


def bundled(wanted: list[Stopped], scratch: Path) -> Json:
    folders = {}
    for job, options, stops in wanted:
        # A build commits only once the job has been counted.
        counted = f"{options} --count {job}.count" if JOBS[job]["kind"] == "pauli" else options
        launch = functools.partial(solve, job, counted)
        run([str(BINARY), "plan", str(OUT / f"{job}.json"), *counted.split(), "--dir", "planned"], scratch)
        for name, stop in stops.items():
            state = OUT / f"{job}-{name}"
            store(launch, state, stop, scratch)
            first, second = (resume(launch, state, scratch) for _ in range(2))
            fields = [field for field in ("terms", "pairs", "contributions", "evaluations") if field in first]
            folders[state.name] = {
                "job": job,
                "options": options,
                "round": first["resumed_from_round"],
                "seconds": kept(first["seconds"]["evaluations"], second["seconds"]["evaluations"]),
                "answer": {field: first[field] for field in fields},
            }
    shutil.copytree(scratch / "operator", OUT / "operator-written")
    return folders


def served(wanted: dict[str, Served], scratch: Path) -> Json:
    folders = {}
    for name, (job, options, lines) in wanted.items():
        (scratch / "points").write_text("".join(json.dumps(line) + "\n" for line in lines))
        output = run([*solve(job, options, OUT / name), "--points", "points"], scratch)
        _, *replies, report = map(json.loads, output.splitlines())
        folders[name] = {"job": job, "options": options, "round": report["rounds"], "lines": lines, "replies": replies}
    return folders


def compile_released(path: str, scratch: Path) -> Path:
    """Builds a program as 30f970d had it, since it has been ported to calls that no release until then had."""
    folders = ["examples/c", "examples/cpp", "crates/c/tests/programs"]
    sources = subprocess.check_output(["git", "archive", "30f970d", *folders], cwd=Path(__file__).parents[2])
    subprocess.run(["tar", "x"], input=sources, cwd=scratch, check=True)
    compiler = ["c++", "-std=c++20"] if path.endswith(".cpp") else ["cc"]
    program = scratch / Path(path).stem
    subprocess.run([*compiler, "-O1", f"-I{INCLUDE}", "-o", program, scratch / path, LIBRARY, "-lm"], check=True)
    return program


def own_solvers(wanted: list[Stopped], scratch: Path) -> Json:
    program = compile_released("crates/c/tests/programs/stored_parts.cpp", scratch)

    def command(part: str, options: str, state: Path) -> list[str]:
        return [str(BINARY), "run", *options.split(), "--json", "--dir", str(state), "--", str(program), part]

    folders = {}
    for part, options, stops in wanted:
        launch = functools.partial(command, part, options)
        for name, stop in stops.items():
            state = OUT / f"cpp-{part}-{name}"
            store(launch, state, stop, scratch)
            reports = [resume(launch, state, scratch) for _ in range(2)]
            first, second = (json.loads(report["result"]) for report in reports)
            facts = {"part": part, "options": options, "round": reports[0]["resumed_from_round"]}
            folders[state.name] = facts | first | {"seconds": kept(first["seconds"], second["seconds"])}
    return folders


def write_list(name: str, make_folders: Callable[[Path], Json]) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        rows = [f" {json.dumps(folder)}: {json.dumps(facts)}" for folder, facts in make_folders(Path(scratch)).items()]
    (OUT / f"{name}-folders.json").write_text("{\n" + ",\n".join(rows) + "\n}\n")


def make(bundled_folders: list[Stopped], served_folders: dict[str, Served], own_folders: list[Stopped]) -> None:
    OUT.mkdir()
    for job in {job for job, *_ in [*bundled_folders, *served_folders.values()]}:
        (OUT / f"{job}.json").write_text(json.dumps(JOBS[job], separators=(",", ":")) + "\n")
    write_list("bundled", functools.partial(bundled, bundled_folders))
    write_list("served", functools.partial(served, served_folders))
    write_list("cpp", functools.partial(own_solvers, own_folders))


if __name__ == "__main__":
    make(BUNDLED, SERVED, OWN)
