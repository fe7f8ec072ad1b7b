#!/usr/bin/env python3
"""Measures the fullest disk of a `pauli` build on several machines of this host, and what a lost machine costs it.

The machines share a loopback of their own, in a network namespace. `--mbit` slows that down, which gives a small job
the pace of a large one: second copies are dear, and the build lasts for minutes. Each run prints a line of JSON.
"""

from __future__ import annotations

import argparse
import json
import os
import random
import re
import shutil
import signal
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from recovery import Bench, Run

LOOK_SECONDS = 0.1
EVENTS = {
    "commits": r"(committed|count saved at) round",
    "saves": r"local save of round",
    "parities": r"parity covers round",
    "resumptions": r"resumed from",
}


def generic(bench: Bench, seed: int) -> dict[str, object]:
    """The changes that give each gate of an Ising job an angle of its own."""
    rng, gates = random.Random(seed), json.loads(bench.job_file().read_text())["gates"]
    return {"gates": [gate | {"scale": rng.uniform(0.7, 1.3)} for gate in gates], "max_weight": 8}


def occupied_bytes(folder: Path) -> int:
    total = 0
    with suppress(OSError):
        for entry in os.scandir(folder):
            with suppress(FileNotFoundError):
                total += 512 * entry.stat().st_blocks
    return total


def sent_bytes(run: Run) -> int:
    lines = Path(f"/proc/{run.launcher.pid}/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if "lo:" in line)


def count(run: Run, event: str) -> int:
    return sum(bool(re.search(EVENTS[event], line)) for line in run.log)


def destroy(run: Run, state: Path, machine: int, rank: int) -> None:
    """The launcher starts the machine again, with an empty disk, as if it were a spare."""
    agent = run.agent_of(rank)
    os.kill(agent, signal.SIGSTOP)
    shutil.rmtree(state / f"machine-{machine}", ignore_errors=True)
    os.kill(agent, signal.SIGKILL)


def namespace(bench: Bench, arguments: argparse.Namespace) -> list[str]:
    steps = ["ip link set lo up", f"mkdir -m 700 '{bench.folder}/state'"]
    if arguments.mbit:
        steps.append(f"tc qdisc add dev lo root tbf rate {arguments.mbit}mbit burst 256k latency 20ms")
    if arguments.disk_mb:
        steps.append(f"mount -t tmpfs -o size={arguments.disk_mb * 1_000_000},mode=700 disk '{bench.folder}/state'")
    return ["unshare", "-rnm", "sh", "-c", " && ".join([*steps, 'exec "$@"']), "sh"]


def measure(bench: Bench, job: Path, arguments: argparse.Namespace) -> dict[str, object]:
    machines, losses = arguments.machines, sorted(arguments.lose_at)
    peak, peak_in_build, saves, sent = 0, 0, 0, 0
    options = ["--machines", machines, "--dir", bench.folder / "state", *arguments.options]
    with bench.solve(job, *options, inside=namespace(bench, arguments)) as run:
        state = Path(f"/proc/{run.launcher.pid}/root{bench.folder.absolute()}/state")
        while run.launcher.poll() is None:
            age = time.monotonic() - run.launched
            fullest = max(occupied_bytes(state / f"machine-{machine}") for machine in range(machines))
            peak, earlier_saves, saves = max(peak, fullest), saves, count(run, "saves")
            peak_in_build = peak if saves > earlier_saves else peak_in_build
            with suppress(OSError):
                sent = sent_bytes(run)
            if losses and age >= losses[0]:
                machine = len(losses) % machines
                destroy(run, state, machine, -(-machine * bench.processes // machines))
                losses.pop(0)
            time.sleep(LOOK_SECONDS)
        seconds = time.monotonic() - run.launched
        with arguments.log.open("a") as log:
            log.writelines(run.log)
        result = run.next_json()
    terms = result["terms"]
    return {
        "terms": terms,
        "seconds": round(seconds, 1),
        "fullest_disk": round(peak * machines / terms, 1),
        "fullest_by_last_save": round(peak_in_build * machines / terms, 1),
        "written": round(result["disk_bytes_written"] / terms, 1),
        "sent": round(sent / terms, 1),
        **{event: count(run, event) for event in EVENTS},
        "value": result["evaluations"][0]["value"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Disk and traffic are in bytes a term.")
    parser.add_argument(
        "--binary", type=Path, nargs="+", default=[Path(__file__).parent.parent / "target/release/hashferry"]
    )
    parser.add_argument("--folder", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--job", default="ising-10m", help="a pauli job that `hashferry example` knows")
    parser.add_argument("--generic", type=int, metavar="SEED", help="scale each gate's angle at random")
    parser.add_argument("--changes", default="{}", metavar="JSON", help="keys of the job to replace")
    parser.add_argument("-n", "--processes", type=int, default=16)
    parser.add_argument("--machines", type=int, default=8)
    parser.add_argument("--mbit", type=int, help="what all machines together may send")
    parser.add_argument(
        "--lose-at", type=float, nargs="*", default=[], metavar="SECONDS", help="destroy a machine then"
    )
    parser.add_argument("--disk-mb", type=int, help="what all machines together may store, in a folder held in memory")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--log", type=Path, default=Path(os.devnull), help="where to keep the jobs' logs")
    parser.add_argument("options", nargs="*", help="more options for `hashferry solve`, after --")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for binary in arguments.binary * arguments.repeats:
        with tempfile.TemporaryDirectory(dir=arguments.folder) as folder:
            bench = Bench(binary, arguments.job, arguments.processes, Path(folder))
            changes = {} if arguments.generic is None else generic(bench, arguments.generic)
            job = bench.job_file(**{"errors": False} | changes | json.loads(arguments.changes))
            print(json.dumps({"binary": str(binary)} | measure(bench, job, arguments)), flush=True)


if __name__ == "__main__":
    main()
