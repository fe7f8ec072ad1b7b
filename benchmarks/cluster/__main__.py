"""Carries out one run, as the first process of the namespaces that `sandbox.py` makes. Not for use by itself."""

import json
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from queue import Empty

import contenders
from contenders import RunError
from recovery import STARTED

from . import mpi
from .agents import Agents
from .disk import VolatileDisk
from .faults import JobEndedError, Saboteur
from .network import Network
from .plan import OURS, Plan, Record

SAMPLE_SECONDS = 0.25


def rounds_by_time(agents: Agents) -> list[tuple[float, int]]:
    """Follows the job to its end. Gives each round that its status showed, and when, by the observer's clock."""
    first_seen: dict[int, float] = {}
    while agents.is_running():
        first_seen.setdefault(agents.status().get("round", 0), time.monotonic() - agents.observer.launched)
        time.sleep(SAMPLE_SECONDS)
    return [(round(seconds, 1), round_) for round_, seconds in first_seen.items()]


def solve(plan: Plan, network: Network, job: Path, reference: Record, record: Record) -> None:
    agents = Agents(plan, network, job, job.parent)
    victims = {fault: network.machines[number] for fault, number in plan.victims.items()}
    disk = VolatileDisk(agents.state(victims["power"])) if "power" in victims else None
    agents.start_all()
    record["log"] = agents.observer.log
    record["seconds_to_launch"] = agents.observer.launched - agents.first_launched
    record["seconds_to_join"] = agents.observer.wait_for(STARTED)[0] - agents.observer.launched
    record["faults"] = []
    with suppress(JobEndedError):
        for fault, machine in victims.items():
            Saboteur(network, agents, reference, disk).measure(fault, machine, record["faults"])
    record["rounds_by_time"] = rounds_by_time(agents)
    record["result"] = agents.result()


def stop(*_: object) -> None:
    raise RunError("stopped")


def main(folder: Path) -> None:
    order = json.loads((folder / "order").read_text())
    plan, record = Plan(**order["plan"]), Record()
    signal.signal(signal.SIGTERM, stop)
    try:
        job = contenders.named_job(plan.binary, plan.job)
        job |= {"layers": plan.layers, "evaluations": 1} if plan.layers else {}
        record["job"] = {name: job[name] for name in ("kind", "observable") if name in job}
        network = Network(plan, folder)
        record["idle_round_trip_ms"] = network.idle_round_trip_ms()
        if plan.program == OURS:
            (folder / "job.json").write_text(json.dumps(job))
            solve(plan, network, folder / "job.json", order["reference"], record)
        else:
            record["result"] = mpi.solve(plan, network, job, folder)
        record["network"] = network.traffic()
    except (RunError, SystemExit, subprocess.SubprocessError, Empty) as error:
        record["error"] = str(error) or "the log fell silent"
    (folder / "record").write_text(json.dumps(record))


main(Path(sys.argv[1]))
