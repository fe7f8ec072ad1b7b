"""Draws jobs. A trusted earlier build sets their size and gives their answers."""

import json
import math
import subprocess
from pathlib import Path
from random import Random
from typing import Any

Job = dict[str, Any]
SPECIAL_ANGLES = [0.0, math.pi / 2, math.pi, -math.pi / 2, math.pi / 2 + 1e-9, 1e-7, 2.4, -2.9]


def angle(draw: Random, special_share: float) -> float:
    return draw.choice(SPECIAL_ANGLES) if draw.random() < special_share else draw.uniform(0.15, 1.0)


def string(draw: Random, qubits: list[int], most: int) -> str:
    return " ".join(draw.choice("XYZ") + str(qubit) for qubit in draw.sample(qubits, draw.randint(1, most)))


def grid_step(sites: list[int], width: int, kinds: str) -> list[list[str]]:
    """The layers of one Trotter step."""
    pairs = [(a, a + 1) for a in range(len(sites) - 1) if (a + 1) % width]
    pairs += [(a, a + width) for a in range(len(sites) - width)]
    return [[f"X{site}" for site in sites]] + [[f"{k}{sites[a]} {k}{sites[b]}" for a, b in pairs] for k in kinds]


def circuit(draw: Random) -> Job:
    family = draw.choice(["grid", "grid", "chain", "random", "deep", "star"])
    count = {"deep": draw.randint(8, 10), "random": draw.randint(12, 24)}.get(family, draw.randint(16, 64))
    register = draw.choice([count, count, 64, 127, 130, 300, 1100])
    sites = sorted(draw.sample(range(max(register, count)), count))
    if family in ("grid", "chain"):
        step = grid_step(sites, draw.randint(3, 7) if family == "grid" else count, draw.choice(["Z", "Z", "ZY"]))
        layers = step * draw.randint(4, 14)
    elif family == "star":
        spokes = [f"Z{sites[0]} Z{site}" for site in sites[1:]]
        layers = [[f"X{site}" for site in sites], spokes] * draw.randint(3, 6)
    else:
        depth = draw.randint(10, 60) if family == "deep" else draw.randint(8, 20)
        layers = [[string(draw, sites, 3) for _ in range(20)] for _ in range(depth)]
    sharing, special = draw.choice(["few", "layer", "gate", "gate"]), draw.choice([0, 0, 0.1, 0.4])
    noise, cliffords = draw.choice([0, 0, 0.1]), draw.choice([0, 0, 0, 0.03])
    gates, parameters = list[Job](), [angle(draw, special) for _ in range(3)]
    rate = len(parameters)
    parameters += [0.004] * bool(noise)
    for index, layer in enumerate(layers):
        parameters += [angle(draw, special)] * (sharing == "layer")
        for pauli in layer:
            parameters += [angle(draw, special)] * (sharing == "gate")
            gate = {"pauli": pauli, "parameter": index % 3 if sharing == "few" else len(parameters) - 1}
            roll = draw.random()
            gate |= {"scale": draw.choice([-1, 0.5, 2])} if roll < 0.05 else {}
            gates.append({"pauli": pauli, "angle": angle(draw, special)} if roll > 0.95 else gate)
            if draw.random() < noise:
                strength: Job = draw.choice([{"rate": 0.01}, {"rate": -0.001}, {"parameter": rate}])
                gates.append({"noise": string(draw, sites, 2), **strength})
            if draw.random() < cliffords:
                gates.append({"gate": draw.choice(["cx", "cz"]), "qubits": draw.sample(sites, 2)})
    terms = {f"Z{sites[count // 2]}"} | {string(draw, sites, 2) for _ in range(draw.choice([0, 0, 3, 30]))}
    job = {"kind": "pauli", "qubits": max(register, count), "gates": gates, "parameters": parameters}
    job["observable"] = [{"pauli": term, "coefficient": draw.uniform(0.3, 1)} for term in sorted(terms)]
    job["initial_state"] = draw.sample(sites, draw.choice([0, 3]))
    job |= {"max_weight": draw.randint(6, 10)} if draw.random() < 0.2 and not cliffords else {}
    return job | ({"errors": False} if draw.random() < 0.3 else {})


def fermions(draw: Random) -> Job:
    modes = draw.randint(6, 40)
    strings = [sorted(draw.sample(range(2 * modes), draw.choice([2, 4, 4]))) for _ in range(draw.randint(60, 900))]
    gates = [{"majorana": each, "parameter": index} for index, each in enumerate(strings)]
    job = {"kind": "pauli", "qubits": modes, "gates": gates, "parameters": [angle(draw, 0.05) / 2 for _ in gates]}
    job["observable"] = [{"majorana": [2 * mode, 2 * mode + 1], "coefficient": 0.5} for mode in range(4)]
    return job | {"initial_state": draw.sample(range(modes), modes // 2), "max_length": draw.choice([4, 6, 8])}


def long_circuit(draw: Random) -> Job:
    """Thousands of small steps, with repeated strings, commuting runs and blocks."""
    sites, gates = list(range(draw.randint(5, 14))), list[Job]()
    strings = [string(draw, sites, 3) for _ in range(draw.choice([6, 30, 300]))]
    count = draw.choice([5, 700, 4000])
    for index in range(draw.choice([500, 2000, 6000])):
        gates.append({"pauli": draw.choice(strings), "parameter": index % count})
        if draw.random() < 0.01:
            a, b = draw.sample(sites, 2)
            gates.append({"block": [{"pauli": f"{k}{a} {k}{b}", "parameter": index % count} for k in "XY"]})
    size, special = draw.choice([0.02, 0.2, 1]), draw.choice([0, 0.02])
    parameters = [angle(draw, 1) if draw.random() < special else size * angle(draw, 0) for _ in range(count)]
    observable = [{"pauli": f"Z{site}", "coefficient": 0.5} for site in sites[:2]]
    return {"kind": "pauli", "qubits": len(sites), "gates": gates, "parameters": parameters, "observable": observable}


def deep_circuit(draw: Random) -> Job:
    """Thousands of gates, most with an angle of their own, and quiet stretches through which terms only wait."""
    sites, count = list(range(draw.choice([7, 10, 16, 40, 70]))), draw.choice([3_000, 9_000, 12_000])
    strings = [each for layer in grid_step(sites, draw.choice([2, 4]), "ZX") for each in layer]
    strings += [string(draw, sites, 4) for _ in range(draw.choice([0, 30, 3_000]))]
    loud_share, special, parameters = draw.choice([0.02, 0.1, 1]), draw.choice([0, 0, 0.003]), list[float]()
    while len(parameters) < count:
        size = draw.choice([0.1, 0.5]) if draw.random() < loud_share or not parameters else 1e-3
        parameters += [angle(draw, 1) if draw.random() < special else size * angle(draw, 0) for _ in range(150)]
    gates: list[Job] = [{"pauli": strings[index % len(strings)], "parameter": index} for index in range(count)]
    for _ in range(draw.choice([0, 0, 40])):
        gates.insert(draw.randrange(count), {"noise": string(draw, sites, 2), "rate": 0.003})
    job = {"kind": "pauli", "qubits": len(sites), "gates": gates[::-1], "parameters": parameters[:count]}
    job["observable"] = [{"pauli": f"Z{site}", "coefficient": 0.5} for site in sites[: draw.choice([1, 7])]]
    return job | {"errors": draw.random() < 0.3} | draw.choice([{}, {"max_weight": 4}])


def any_circuit(draw: Random) -> Job:
    return draw.choice([circuit, circuit, circuit, circuit, fermions, long_circuit])(draw)


def point(draw: Random, job: Job, special: float) -> list[float]:
    def moved(value: float) -> float:
        if value == 0.004:
            return draw.uniform(0, 0.01)
        return (
            draw.choice(SPECIAL_ANGLES)
            if draw.random() < special
            else value * draw.uniform(0.9, 1.1) + draw.uniform(-0.01, 0.01)
        )

    return [moved(value) for value in job["parameters"]]


def synthetic(draw: Random, terms: int) -> Job:
    job: Job = {"kind": "synthetic", "pattern": draw.choice(["xor", "uniform", "zipf", "zipf"]), "terms": 4 * terms}
    job |= {"one_in": draw.choice([1, 3, 20, 100]), "values": draw.choice(["f64", "u64"]), "seed": draw.randrange(999)}
    return job | {"layers": min(1500, 12 * job["one_in"]), "evaluations": 12, "spread": draw.choice([0, 4])}


def plain(job: Job) -> Job:
    """Without the fields that change no value, and that the trusted build may not know."""
    return {name: part for name, part in job.items() if name not in ("estimate", "takes_gates")}


def run(binary: Path, words: str, job: Job, folder: Path, lines: str = "") -> subprocess.CompletedProcess[str]:
    (folder / "aside.json").write_text(json.dumps(job))
    command = [str(binary), *words.replace("JOB", "aside.json").split(), "--json"]
    return subprocess.run(command, cwd=folder, input=lines, capture_output=True, text=True, timeout=400)


def sized(trusted: Path, job: Job, terms: int, folder: Path) -> Job:
    """Halves the cut-off until the job has about so many terms, or thirty times as many pairs.

    A job that is too large at the first cut-off loses half of its gates. It could otherwise fill the machine.
    """
    cut_off = kept = 0.03
    for attempt in range(14):
        trial = job | {"min_coefficient": cut_off, "errors": False, "gradient": True}
        done = run(trusted, "solve JOB -n 1 --no-commit --memory 400MiB --points -", trial, folder)
        if done.returncode == 3 and attempt == 0:
            return sized(trusted, job | {"gates": job["gates"][len(job["gates"]) // 2 :]}, terms, folder)
        if done.returncode:
            break
        size = json.loads(done.stdout.splitlines()[0])
        share = max(size["terms"], size["pairs"] / 30) / terms
        kept = cut_off if share < 3 else kept
        if share > 0.5:
            break
        cut_off /= 4 if share < 0.01 else 2
    return job | {"min_coefficient": kept}
