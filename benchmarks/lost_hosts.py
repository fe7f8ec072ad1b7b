#!/usr/bin/env python3
"""Measures what saving costs a `pauli` build on separate hosts, and what a lost host or rack costs it.

Start the same command on every host, with HASHFERRY_SECRET set. Each call is one run:

    lost_hosts.py --hosts 'node[01-18]' --spares 2 --job big.json -n 256 -- --no-commit
    lost_hosts.py --hosts 'node[01-18]' --spares 2 --job big.json -n 256
    lost_hosts.py --hosts 'node[01-18]' --spares 2 --job big.json -n 256 --strikes host host --over 400 --seed 1

The victims and the moments follow from the seed, so every host draws the same ones before the run. A victim's
processes freeze, its folder is deleted, and it does not come back. Each host prints a line of JSON, with its disk in
bytes a term. With `--local`, this one process plays all hosts, on loopback addresses.
"""

from __future__ import annotations

import argparse
import json
import os
import random
import re
import secrets
import shutil
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from contenders import named_job
from disk import EVENTS, occupied_bytes
from recovery import Run, children

# More looks at the disk would count toward the cost of saving.
LOOK_SECONDS = 0.25
# The others have taken over by then.
FROZEN_SECONDS = 20


@dataclass
class Strike:
    seconds: float
    victims: list[int]


def host_names(hosts: str) -> list[str]:
    """Of a list with commas, or of one name with one range."""
    match = re.fullmatch(r"([^,]*)\[(\d+)-(\d+)\]", hosts)
    if not match:
        return hosts.split(",")
    return [f"{match[1]}{number:0{len(match[2])}}" for number in range(int(match[2]), int(match[3]) + 1)]


def draw_strikes(arguments: argparse.Namespace, workers: int) -> list[Strike]:
    """Each falls in its own equal part of the time, and on a rack that no earlier one has hit."""
    rng, size = random.Random(arguments.seed), arguments.rack_hosts
    racks = [list(range(first, min(first + size, workers))) for first in range(0, workers, size)]
    part = arguments.over / max(1, len(arguments.strikes))
    return [
        Strike(round(part * (number + rng.random()), 1), rack if kind == "rack" else [rng.choice(rack)])
        for number, (kind, rack) in enumerate(
            zip(arguments.strikes, rng.sample(racks, len(arguments.strikes)), strict=True)
        )
    ]


def family(pid: int) -> list[int]:
    return [pid, *(member for child in children(pid) for member in family(child))]


def destroy(run: Run, folder: Path) -> None:
    """A host that has lost power closes no connection, so the others must notice its silence."""
    pids = family(run.launcher.pid)
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, number)
        shutil.rmtree(folder, ignore_errors=True)
        time.sleep(FROZEN_SECONDS * (number == signal.SIGSTOP))


def times_of(log: list[str], pattern: str) -> list[float]:
    return [float(match[1]) for line in log if (match := re.search(rf"\[([\d.]+)s\] {pattern}", line))]


def aftermath(log: list[str], strike: Strike) -> dict[str, object]:
    """The seconds from a strike until the job ran again, and until it would have outlasted another."""
    resumed = next((at for at in times_of(log, "(resumed from|started)") if at > strike.seconds), None)
    safe_times = times_of(log, f"({EVENTS['parities']}|{EVENTS['commits']})")
    safe = next((at for at in safe_times if resumed and at >= resumed), None)
    spans = {"resumed_after": resumed, "safe_after": safe}
    return vars(strike) | {name: at and round(at - strike.seconds, 1) for name, at in spans.items()}


def play_host(arguments: argparse.Namespace, names: list[str], machine: int) -> dict[str, object]:
    workers = len(names) - arguments.spares
    strikes, peak_bytes, peak_seconds = draw_strikes(arguments, workers), 0, 0.0
    doom = min((strike.seconds for strike in strikes if machine in strike.victims), default=None)
    with tempfile.TemporaryDirectory(dir=arguments.dir) as scratch:
        job, hosts, state = (Path(scratch) / name for name in ("job.json", "hosts", "state"))
        given = Path(arguments.job)
        fields = json.loads(given.read_text()) if given.is_file() else named_job(arguments.binary, arguments.job)
        job.write_text(json.dumps(fields | {"errors": False} | json.loads(arguments.changes)))
        racks = [
            f" rack=r{number // arguments.rack_hosts}" * (arguments.rack_hosts > 1) for number in range(len(names))
        ]
        hosts.write_text("".join(f"{name}{rack}\n" for name, rack in zip(names, racks, strict=True)))
        place = ["--hostfile", hosts, "--machine", machine, "--port", arguments.port, "--spares", arguments.spares]
        solve = [arguments.binary, "solve", job, "-n", arguments.processes, "--json", "--dir", state]
        run = Run([*solve, *place, *arguments.options])
        try:
            # A long result would fill the pipe.
            output = ThreadPoolExecutor(1).submit((run.launcher.stdout or sys.stdin).read)
            while run.launcher.poll() is None and time.monotonic() - run.launched < arguments.limit:
                if (held_bytes := occupied_bytes(state / f"machine-{machine}")) > peak_bytes:
                    peak_bytes, peak_seconds = held_bytes, time.monotonic() - run.launched
                if doom is not None and time.monotonic() - run.launched >= doom:
                    destroy(run, state)
                    return {"machine": machine, "destroyed_at": doom}
                time.sleep(LOOK_SECONDS)
            seconds = time.monotonic() - run.launched
        finally:
            run.launcher.kill()
            run.launcher.wait()
            if arguments.logs:
                (arguments.logs / f"host-{machine}.log").write_text("".join(run.log))
    if run.launcher.returncode != 0:
        return {"machine": machine, "error": "".join(run.log[-3:]), "peak_disk_bytes": peak_bytes}
    result = json.loads(output.result())
    return {
        "machine": machine,
        "terms": result["terms"],
        "seconds": round(seconds, 1),
        "build_seconds": round(result["seconds"]["build"], 1),
        "disk": round(peak_bytes * workers / result["terms"], 1),
        "fullest_at": round(peak_seconds, 1),
        **{event: len(times_of(run.log, pattern)) for event, pattern in EVENTS.items()},
        "strikes": [aftermath(run.log, strike) for strike in strikes],
        "value": result["evaluations"][0]["value"],
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    where = parser.add_mutually_exclusive_group(required=True)
    where.add_argument("--hosts", help="names with commas, or one name with a range; spares come last")
    where.add_argument("--local", type=int, metavar="HOSTS", help="with the spares")
    parser.add_argument("--machine", type=int, help="which of the hosts this is [default: by its name]")
    parser.add_argument("--spares", type=int, default=0)
    parser.add_argument("--rack-hosts", type=int, default=1, help="so many neighbours form each rack")
    parser.add_argument("--strikes", nargs="*", choices=["host", "rack"], default=[])
    parser.add_argument("--over", type=float, default=0, help="the seconds over which they are drawn: a calm run's")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--binary", default=str(Path(__file__).parent.parent / "target/release/hashferry"))
    parser.add_argument("--job", default="ising-91m", help="an example, or a file")
    parser.add_argument("--changes", default="{}", metavar="JSON", help="keys of the job to replace")
    parser.add_argument("-n", dest="processes", type=int, default=256)
    parser.add_argument("--port", type=int, default=7431)
    parser.add_argument("--dir", type=Path, default=Path("/var/tmp"), help="on each host's own disk")
    parser.add_argument("--logs", type=Path, metavar="FOLDER", help="where to keep each host's log")
    parser.add_argument("--limit", type=float, default=3600, help="seconds for the run")
    parser.add_argument("options", nargs="*", help="for `hashferry solve`, after --")
    arguments = parser.parse_args()
    if arguments.strikes and arguments.over <= 0:
        parser.error("--strikes needs --over")
    names = host_names(arguments.hosts or f"127.0.0.[1-{arguments.local}]")
    own_name = os.uname().nodename.split(".")[0]
    if arguments.local:
        os.environ.setdefault("HASHFERRY_SECRET", secrets.token_hex(16))
        machines = list(range(len(names)))
    elif arguments.machine is not None or own_name in names:
        machines = [names.index(own_name) if arguments.machine is None else arguments.machine]
    else:
        parser.error(f"{own_name} is not among the hosts; give --machine")
    with ThreadPoolExecutor(len(machines)) as pool:
        rows = list(pool.map(lambda machine: play_host(arguments, names, machine), machines))
    print(*map(json.dumps, rows), sep="\n")
    return any("error" in row for row in rows)


if __name__ == "__main__":
    sys.exit(main())
