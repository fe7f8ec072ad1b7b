"""Makes the stored folders of 0.1.0: make_0_1_0.py RELEASE_CHECKOUT NEW_FOLDER, after `cargo build --release`."""

import json
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

Json = dict[str, Any]
RELEASE, OUT = (Path(argument).resolve() for argument in sys.argv[1:3])
BINARY = RELEASE / "target/release/hashferry"
EVALUATIONS = 3


def synthetic(pattern: str, values: str, terms: int, layers: int, one_in: int) -> Json:
    sizes = {"terms": terms, "layers": layers, "one_in": one_in, "evaluations": EVALUATIONS}
    return {"kind": "synthetic", "pattern": pattern, "values": values, **sizes}


def ring(qubits: int, steps: int, parameters: list[float]) -> Json:
    step = [{"pauli": f"X{qubit}", "parameter": 0} for qubit in range(qubits)]
    step += [{"pauli": f"Z{qubit} Z{(qubit + 1) % qubits}", "parameter": 1} for qubit in range(qubits)]
    return {
        "kind": "pauli",
        "qubits": qubits,
        "observable": [{"pauli": "Z3", "coefficient": 1.0}, {"pauli": "X0 Y1", "coefficient": 0.5}],
        "gates": [*step, {"pauli": "Y2", "angle": 0.3}] * steps,
        "parameters": parameters,
        "evaluate_at": [[0.7, 1.3], [0.2, -0.4]],
        "max_weight": 5,
        "min_coefficient": 1e-3,
    }


# A synthetic job has waves from `one_in` 16 up.
JOBS = {
    "xor-layers": (synthetic("xor", "u64", 1500, 150, 12), "-n 3"),
    "xor-waves": (synthetic("xor", "f64", 1500, 600, 64), "-n 4 --machines 2"),
    "uniform-layers": (synthetic("uniform", "f64", 1500, 120, 12), "-n 2 --machines 2"),
    "uniform-waves": (synthetic("uniform", "u64", 1500, 600, 64), "-n 3"),
    "zipf-waves": (synthetic("zipf", "u64", 1500, 400, 64), "-n 18"),
    "pauli": (ring(8, 7, [0.6, 0.9]), "-n 3"),
    "pauli-machines": (ring(7, 7, [0.5, 1.1]), "-n 4 --machines 2"),
}


def solve(job: str, options: str, state: Path) -> list[str]:
    return [str(BINARY), "solve", str(OUT / f"{job}.json"), *options.split(), "--dir", str(state), "--json"]


def resumed(command: list[str]) -> Json:
    """The result of a command, on a copy of its folder."""
    at = command.index("--dir") + 1
    with tempfile.TemporaryDirectory() as scratch:
        copy = shutil.copytree(command[at], f"{scratch}/state")
        result: Json = json.loads(run([*command[:at], copy, *command[at + 1 :]]))
        return result


def run(command: list[str]) -> bytes:
    return subprocess.run(command, check=True, capture_output=True).stdout


def describe(job: str, options: str, state: Path) -> Json:
    """What a folder holds. A time that two resumes report to the bit was read from it."""
    first, second = (resumed(solve(job, options, state)) for _ in range(2))
    times = zip(first["seconds"]["evaluations"], second["seconds"]["evaluations"], strict=True)
    kept = [one for one, other in times if one == other]
    answer = {field: first[field] for field in ("terms", "pairs", "contributions", "evaluations") if field in first}
    return {"job": job, "options": options, "round": first["resumed_from_round"], "seconds": kept, "answer": answer}


def stop_between(job: str, options: str, state: Path, rounds: range, longest_seconds: float) -> Json:
    """Stops the job at random times, until its last commit is within these rounds."""
    while True:
        shutil.rmtree(state, ignore_errors=True)
        with subprocess.Popen(solve(job, options, state), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as launch:
            time.sleep(random.uniform(0, longest_seconds))
            launch.send_signal(signal.SIGUSR1)
            log = launch.communicate()[1].decode()
        commits = [int(line.split()[-1]) for line in log.splitlines() if "] committed round" in line]
        if launch.returncode == 75 and commits and commits[-1] in rounds:
            return describe(job, options, state)


def finish(name: str, job: Json, options: str) -> tuple[Json, Json]:
    (OUT / f"{name}.json").write_text(json.dumps(job) + "\n")
    state = OUT / f"{name}-finished"
    return json.loads(run(solve(name, options, state))), describe(name, options, state)


def bundled() -> Json:
    folders = {}
    for name, (job, options) in JOBS.items():
        whole, folders[f"{name}-finished"] = finish(name, job, options)
        # The shares of all rounds that lie within the build, and within an evaluation after the first.
        stretches = {"building": (0.1, 0.2) if job["kind"] == "pauli" else (0.04, 0.1), "replaying": (0.84, 0.96)}
        for stretch, shares in stretches.items():
            rounds = range(*(int(share * whole["rounds"]) for share in shares))
            state = OUT / f"{name}-{stretch}"
            folders[state.name] = stop_between(name, options, state, rounds, whole["seconds"]["total"])
    folders["pauli-from-zero-finished"] = finish("pauli-from-zero", ring(8, 5, [0.6, 0.0]), "-n 2")[1]
    return folders


def own_solver(scratch: str) -> Json:
    source, program = Path(__file__).parents[2] / "crates/c/tests/programs/stored.c", f"{scratch}/stored"
    library = str(RELEASE / "target/release/libhashferry_c.a")
    run(["cc", "-O1", f"-I{RELEASE}/crates/c/include", "-o", program, str(source), library, "-lm"])
    folders = {}
    for name, options, variables in [
        ("c-building", "-n 4", {"STOP_AT": "9"}),
        ("c-replaying", "-n 6 --machines 2", {"STOP_AT": "41"}),
        ("c-replaying-shifts", "-n 8", {"STOP_AT": "17"}),
        ("c-building-journal", "-n 3 --commit-every 1 --max-restarts 0", {"DIE_AT": "11"}),
        ("c-replaying-journal", "-n 4 --machines 2 --commit-every 1 --max-restarts 0", {"DIE_AT": "18"}),
        ("c-finished", "-n 3", {}),
    ]:
        command = [str(BINARY), "run", *options.split(), "--json", "--dir", str(OUT / name), "--", program]
        subprocess.run(command, env=variables, capture_output=True, check=not variables)
        report = resumed(command)
        folders[name] = {"options": options, "round": report["resumed_from_round"], **json.loads(report["result"])}
    return folders


def write_list(name: str, folders: Json) -> None:
    lines = (f" {json.dumps(folder)}: {json.dumps(facts)}" for folder, facts in folders.items())
    (OUT / name).write_text("{\n" + ",\n".join(lines) + "\n}\n")


if __name__ == "__main__":
    OUT.mkdir()
    with tempfile.TemporaryDirectory() as folder:
        write_list("c-folders.json", own_solver(folder))
    write_list("bundled-folders.json", bundled())
