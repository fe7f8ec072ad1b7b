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
from typing import Any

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
# One step of the optimiser can lead to thousands of times the terms. A draw that outgrows this is passed over.
MEMORY = "200MiB"


def plain_answer(binary: Path, processes: int, built: jobs.Job, point: list[float], folder: Path) -> Answer:
    done = jobs.run(
        binary, f"solve JOB -n {processes} --no-commit", jobs.plain(built) | {"evaluate_at": [point]}, folder
    )
    return dict(json.loads(done.stdout)["evaluations"][-1])


def wrong_calls(
    calls: list[Answer], pool: list[list[jobs.Job]], new: Path, trusted: Path, folder: Path
) -> Iterator[str]:
    """Each call must have the answer of a job at the latest build's point. That of `evaluate` is the call's own."""
    builds, built_at = 0, calls[0]["built_at"]
    for number, call in enumerate(calls):
        job, point = call["fields"], call["fields"]["parameters"]
        SEEN[call["call"] + " that builds" * (call["builds"] > builds)] += 1
        if call["builds"] == builds:
            is_in_place = call["built_at"] == built_at
        else:
            # A parameter moves by a quarter of itself at most, unless it is a rate's.
            rates = {gate.get("parameter") for gate in job["gates"] if "noise" in gate}
            moves = enumerate(zip(point, call["built_at"], strict=False))
            is_in_place = all(abs(at - own) <= 0.2501 * abs(own) for place, (own, at) in moves if place not in rates)
        # The candidates of a pool are built at 0.
        is_in_place &= not any(call["built_at"][len(point) :])
        yield from [f"WRONG place of the build in call {number}"] * (not is_in_place)
        built_at = call["built_at"]
        built, builds = job | {"parameters": point if call["call"] == "evaluate" else call["built_at"]}, call["builds"]
        if call["call"] == "pool":
            gates = [{"pauli": term["pauli"], "parameter": len(point) + at} for at, (term,) in enumerate(pool)]
            gates = gates + job["gates"] if call["side"] == "start" else job["gates"] + gates
            built |= {"gates": gates}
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


class Script:
    """One run of the optimiser, on the first of some hosts. The others run the plain command."""

    def __init__(self, new: Path, folder: Path, record: Record, hosts: int, settings: dict[str, Any]) -> None:
        self.new, self.folder, self.record, self.processes = new, folder, record, settings["processes"]
        self.lines, self.addresses = list[str](), max(hosts, settings.get("machines", 1))
        names = ",".join(f"127.0.0.{host + 1}" for host in range(hosts))
        self.options = f"--hosts {names} --port 22000 --secret-file secret".split() * (hosts > 1)
        options = [*settings.get("options", []), *self.options, *["--machine=0"] * (hosts > 1)]
        program = [sys.executable, str(Path(__file__).with_name("optimiser.py"))]
        command = [*program, json.dumps(settings | {"options": options})]
        self.launchers = {0: Launcher(command, folder, record, 0, self.lines.append)}
        for host in range(1, hosts):
            self.start(host)

    def start(self, host: int) -> None:
        words = f"solve job.json -n {self.processes} --points - --machine {host} --dir state/host-{host}"
        command = [str(self.new), *f"{words} --timeout 5s --max-restarts 30 --memory {MEMORY}".split(), *self.options]
        launcher = self.launchers[host] = Launcher(command, self.folder, self.record, host, lambda _: None)
        assert launcher.process.stdin
        launcher.process.stdin.close()

    def kill(self) -> None:
        for launcher in self.launchers.values():
            launcher.kill()

    def hit(self, way: str, draw: Random) -> None:
        """The script and its own launcher are killed only together with all the rest."""
        ranks = [pid for launcher in self.launchers.values() for pid in launcher.ranks()]
        if not (ranks and (others := self.launchers[0].pids()[2:])):
            return
        SEEN[way] += 1
        self.record.add("fault", name=way)
        seconds = draw.choice([0.3, 2, 7])
        if way == "cut":
            with filtered(0, both_ways(draw.randrange(self.addresses))):
                time.sleep(seconds)
        elif way == "pause":
            send(victim := [draw.choice(others + ranks)], SIGSTOP)
            time.sleep(seconds)
            send(victim, SIGCONT)
        elif way.endswith("a host"):
            self.launchers[host := draw.randrange(1, len(self.launchers))].kill()
            if way == "wipe a host":
                shutil.rmtree(self.folder / f"state/host-{host}")
            time.sleep(seconds)
            self.start(host)
        elif way == "kill all":
            self.kill()
        else:
            send([draw.choice(ranks if way == "kill a rank" else others)], SIGKILL)

    def follow(self, ways: list[str], has_metrics: bool, draw: Random) -> Iterator[str]:
        """Takes a fault from the list after some of the calls, until the script has ended."""
        count, since = 0, time.time()
        while not self.launchers[0].has_ended() and time.time() < since + PATIENCE_S:
            time.sleep(draw.uniform(0, 0.1))
            if len(self.lines) > count:
                count, since = len(self.lines), time.time()
                if has_metrics and (page := scrape(0)):
                    SEEN["pages"] += 1
                    yield from (f"METRICS {what}" for what in oddities(page, self.processes))
                if ways and draw.random() < 0.4:
                    self.hit(ways.pop(), draw)
        if not self.launchers[0].has_ended():
            yield f"STUCK after call {count}"
        elif (status := self.launchers[0].process.returncode) and not self.launchers[0].is_killed:
            yield f"STATUS {status} after call {count}"
        self.kill()


def check(name: str, new: Path, trusted: Path, released: Path, folder: Path) -> Iterator[str]:
    draw = Random(name)
    while (job := jobs.circuit(draw))["qubits"] > 1024 or any("noise" in gate for gate in job["gates"]):
        pass
    hosts = draw.choice([3, 4, 5]) if "hosts" in name else 1
    job |= {"preparation": []} | ({"errors": True} if hosts > 1 else {})
    job = with_estimate(name, jobs.sized(trusted, job, draw.choice([5_000, 30_000]), folder))
    sites = sorted({int(word[1:]) for gate in job["gates"] for word in gate.get("pauli", "").split()})
    # On several hosts it takes no other gates.
    pool = [[{"pauli": jobs.string(draw, sites, 2), "coefficient": 1.0}] for _ in range(12 * (hosts == 1))]
    (folder / "job.json").write_text(json.dumps(job))
    (folder / "pool.json").write_text(json.dumps(pool))
    (folder / "secret").touch(0o600)
    (folder / "secret").write_text(draw.randbytes(16).hex())
    processes, record = max(hosts, draw.choice([1, 2, 3, 5, 8, 17])), Record(folder / f"{name}.jsonl")
    settings = {"processes": processes, "dir": "state/host-0", "timeout": 5, "max_restarts": 30, "memory": MEMORY}

    shutil.rmtree(folder / "state", ignore_errors=True)
    calm = Script(new, folder, record, hosts, settings)
    if found := list(calm.follow([], False, draw)):
        is_too_large = any("BudgetError" in event.get("line", "") for event in record.events)
        SEEN["too large"] += is_too_large
        yield from (f"{what}, with no fault" for what in found if not is_too_large)
        return
    yield from wrong_calls(list(map(json.loads, calm.lines)), pool, new, trusted, folder)

    shutil.rmtree(folder / "state")
    settings |= {"options": ["--metrics", "127.0.0.1:9464"] * ("metrics" in name)}
    settings |= {"machines": draw.randint(1, min(processes, 5))} if hosts == 1 else {}
    ways = ["kill a rank"] * 3 + ["kill any", "pause", "kill all"] + ["kill a host"] * 2 * (hosts > 1)
    ways = draw.choices(ways + ["cut"] * (settings.get("machines") != 1), k=8)
    ways[-3:-3] = ["wipe a host"] * (hosts > 1)
    lines = list[str]()
    while not found and len(lines) < len(calm.lines):
        script = Script(new, folder, record, hosts, settings)
        found, lines = list(script.follow(ways, "metrics" in name, draw)), script.lines
        pairs = enumerate(zip(lines, calm.lines, strict=False))
        found += [f"BITS of call {number} at P={processes}" for number, (one, other) in pairs if one != other][:1]
        SEEN["calls to the bit"] += len(lines)
    yield from found
