"""Short optimisations through an `Objective`: each call against a plain job, and to the bit through faults."""

import json
import shutil
import sys
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP

import jobs
from answers import Answer, differences, misestimates
from calm import with_estimate
from faults import both_ways, filtered
from hosts import Launcher, Record, send
from scraper import oddities, scrape
from trial import PATIENCE_S

# The calls and the faults so far.
SEEN = Counter[str]()
# A point with a growth over 3 has strayed. Another job's growth can differ by a few percent.
MOST_GROWTH = 3.3


def plain_answer(binary: Path, processes: int, built: jobs.Job, point: list[float], folder: Path) -> Answer:
    done = jobs.run(
        binary, f"solve JOB -n {processes} --no-commit", jobs.plain(built) | {"evaluate_at": [point]}, folder
    )
    return dict(json.loads(done.stdout)["evaluations"][-1])


def wrong_calls(
    calls: list[Answer], pool: list[list[jobs.Job]], new: Path, trusted: Path, folder: Path
) -> Iterator[str]:
    """A call that has built must have the answer of a job at its point, and any other that of the last build."""
    built, builds = dict[str, object](), 0
    for number, call in enumerate(calls):
        job, point = call["fields"], call["fields"]["parameters"]
        SEEN[call["call"] + " that builds" * (call["builds"] > builds)] += 1
        built, builds = job if call["builds"] > builds or call["call"] == "evaluate" else built, call["builds"]
        if call["call"] == "pool":
            gates = [{"pauli": term["pauli"], "parameter": len(point) + at} for at, (term,) in enumerate(pool)]
            gates = gates + job["gates"] if call["side"] == "start" else job["gates"] + gates
            built = job | {"gates": gates, "parameters": point + [0.0] * len(pool)}
            slopes = plain_answer(trusted, 1, built, point + [0.0] * len(pool), folder)["gradient"][len(point) :]
            wrong = differences(job, {"gradient": call["slopes"]}, {"gradient": slopes})
            yield from (f"WRONG slopes in call {number}: {what}" for what in wrong)
        elif "value" in call:
            right = plain_answer(trusted, 1, built, point, folder)
            wrong = differences(job, call, {name: right[name] for name in ("value", "gradient")})
            yield from (f"WRONG call {number}: {what}" for what in wrong)
            growth = plain_answer(new, 1, built | {"errors": True}, point, folder).get("growth") or 1
            yield from [f"STALE call {number} has a growth of {growth}"] * (growth > MOST_GROWTH)
        if call["call"] == "evaluate" and job.get("estimate"):
            yield from (f"ESTIMATE in call {number}: {what}" for what in misestimates(call))


def hit(script: Launcher, machines: int, draw: Random) -> None:
    """The script itself is killed only together with all that it has started."""
    ranks, others = script.ranks(), script.pids()[2:]
    way = draw.choice(["kill a rank"] * 3 + ["kill any", "pause", "kill all"] + ["cut"] * (machines > 1))
    if not ranks or not others:
        return
    SEEN[way] += 1
    script.record.add("fault", name=way)
    if way == "cut":
        with filtered(0, both_ways(draw.randrange(machines))):
            time.sleep(draw.choice([0.3, 2, 7]))
    elif way == "pause":
        send(victim := [draw.choice(others)], SIGSTOP)
        time.sleep(draw.choice([0.3, 2, 7]))
        send(victim, SIGCONT)
    elif way == "kill all":
        script.kill()
    else:
        send([draw.choice(ranks if way == "kill a rank" else others)], SIGKILL)


def check(name: str, new: Path, trusted: Path, released: Path, folder: Path) -> Iterator[str]:
    draw = Random(name)
    while (job := jobs.circuit(draw))["qubits"] > 1024 or any("noise" in gate for gate in job["gates"]):
        pass
    job = with_estimate(name, jobs.sized(trusted, job | {"preparation": []}, draw.choice([5_000, 30_000]), folder))
    sites = sorted({int(word[1:]) for gate in job["gates"] for word in gate.get("pauli", "").split()})
    pool = [[{"pauli": jobs.string(draw, sites, 2), "coefficient": 1.0}] for _ in range(12)]
    (folder / "job.json").write_text(json.dumps(job))
    (folder / "pool.json").write_text(json.dumps(pool))
    processes = draw.choice([1, 2, 3, 5, 8, 17])
    machines, record = draw.randint(1, min(processes, 5)), Record(folder / f"{name}.jsonl")

    def start(lines: list[str], **settings: object) -> Launcher:
        script = [sys.executable, str(Path(__file__).with_name("optimiser.py"))]
        return Launcher([*script, json.dumps({"processes": processes, **settings})], folder, record, 0, lines.append)

    calm = list[str]()
    (script := start(calm)).thread.join()
    if script.process.returncode:
        yield f"STATUS {script.process.returncode} with no fault: {record.events[-2]}"
        return
    yield from wrong_calls(list(map(json.loads, calm)), pool, new, trusted, folder)

    shutil.rmtree(folder / "state", ignore_errors=True)
    faults_left, lines, options = 8, list[str](), ["--metrics", "127.0.0.1:9464"] * ("metrics" in name)
    while len(lines) < len(calm):
        lines = []
        script = start(lines, dir="state", machines=machines, timeout=5, max_restarts=30, options=options)
        count, since = 0, time.time()
        while not script.has_ended():
            time.sleep(draw.uniform(0, 0.1))
            if len(lines) > count:
                count, since = len(lines), time.time()
                if options and (page := scrape(0)):
                    SEEN["pages"] += 1
                    yield from (f"METRICS {what}" for what in oddities(page, processes))
                if faults_left and draw.random() < 0.4:
                    hit(script, machines, draw)
                    faults_left -= 1
            elif time.time() > since + PATIENCE_S:
                script.kill()
                yield f"STUCK after call {count}"
                return
        differing = [number for number, (one, other) in enumerate(zip(lines, calm, strict=False)) if one != other]
        SEEN["calls to the bit"] += len(lines)
        yield from (f"BITS of call {number} at P={processes} on {machines}" for number in differing[:1])
        if differing or (script.process.returncode and not script.is_killed):
            yield from [f"STATUS {script.process.returncode}: {record.events[-2]}"] * (not differing)
            return
