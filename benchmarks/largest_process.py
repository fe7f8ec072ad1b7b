#!/usr/bin/env python3
"""Prints the peak memory of each kind of process against P, with all machines on this one.

The figures are MiB. Those of agents and the launcher are the kernel's peaks, or the size that a sample has seen if that
is more. A whole machine is its agent, its ranks' private and shared memory, and its sockets. Every answer is held
against answers.json, or else against the job's first run. With --keep, `memory.py --programs --plot` draws the points.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from contenders import RELEASE_BUILD, Result, RunError, check, job_file, named_job
from recovery import children
from shapes import Job

ANSWERS: dict[str, Result] = json.loads((Path(__file__).parent / "answers.json").read_text())
POINTS = Path(__file__).parent / "memory.json"
MIB = 2**20
SAMPLE_SECONDS = 0.1
THREAD_STACK_BYTES = 2 * MIB


@dataclass
class Peak:
    """The most that any process of one kind has had, and its parts at the largest sample."""

    bytes: int = 0
    sampled_bytes: int = 0
    parts: Counter[str] = field(default_factory=Counter)

    def sample(self, pid: int) -> None:
        sizes = dict(re.findall(r"(VmHWM|VmRSS):\s*(\d+)", Path(f"/proc/{pid}/status").read_text()))
        peak, now = (1024 * int(sizes.get(name, 0)) for name in ("VmHWM", "VmRSS"))
        self.bytes = max(self.bytes, peak, now)
        if now > self.sampled_bytes:
            self.sampled_bytes, self.parts = now, parts_of(pid)


def parts_of(pid: int) -> Counter[str]:
    """Resident bytes by kind of mapping."""
    parts, program = Counter[str](), os.readlink(f"/proc/{pid}/exe")
    mapping = r"^(\w+)-(\w+) (\S+) \S+ \S+ \S+ *(.*)\n(?:.*\n)*?Rss: +(\d+)"
    for start, end, rights, name, kib in re.findall(mapping, Path(f"/proc/{pid}/smaps").read_text(), re.MULTILINE):
        if name == program:
            kind = "code" if "x" in rights else "constants"
        elif name == "[stack]" or (not name and abs(int(end, 16) - int(start, 16) - THREAD_STACK_BYTES) <= 8192):
            kind = "stacks"
        else:
            kind = "shared" if "s" in rights else "heaps"
        parts[kind] += 1024 * int(kib)
    return parts


def role_of(pid: int) -> str:
    return Path(f"/proc/{pid}/cmdline").read_text().partition("\0")[2].partition("\0")[0]


def machine_of(agent: int) -> int | None:
    """An agent of `--machines` shows its number only in the environment of its ranks."""
    for rank in children(agent):
        if found := re.search(r"HASHFERRY_MACHINE=(\d+)", Path(f"/proc/{rank}/environ").read_text()):
            return int(found[1])
    return None


class Run:
    """One launch, with the agents that have been found so far by their machines."""

    def __init__(self, args: argparse.Namespace, path: Path, processes: int) -> None:
        self.machines = -(-processes // args.ranks_a_machine)
        self.log = path.with_name("log")
        command = [args.binary, "solve", str(path), "-n", str(processes), "--json", *args.options]
        command += ["--timeout", args.timeout]
        places = [["--machines", str(self.machines), "--dir", str(path.with_name("state"))]]
        if args.hosts:
            hosts = ",".join(f"127.0.{1 + k // 250}.{1 + k % 250}" for k in range(self.machines))
            shared = ["--hosts", hosts, "--port", str(args.port)]
            places = [[*shared, "--machine", str(k), "--dir", f"{path.parent}/{k}"] for k in range(self.machines)]
        environment = os.environ | {"HASHFERRY_SECRET": os.urandom(16).hex()}
        self.result = path.with_name("result")
        with self.log.open("w") as log, self.result.open("w") as result:
            self.launchers = [
                subprocess.Popen(
                    command + place, stdout=subprocess.DEVNULL if k else result, stderr=log, env=environment
                )
                for k, place in enumerate(places)
            ]
        self.agents = {k: launcher.pid for k, launcher in enumerate(self.launchers)} if args.hosts else {}
        self.peaks = {kind: Peak() for kind in ("agent", "leader", "launcher")}

    def sample(self) -> None:
        launcher = self.launchers[0].pid
        family = {*children(launcher), *(process.pid for process in self.launchers if process.poll() is None)}
        for child in family - set(self.agents.values()):
            with suppress(OSError):
                if role_of(child) == "agent" and (machine := machine_of(child)) is not None:
                    self.agents[machine] = child
        watched = [("leader" if machine == 0 else "agent", pid) for machine, pid in self.agents.items()]
        for kind, pid in [*watched, ("launcher", launcher)]:
            with suppress(OSError):
                # The id of one that has ended may be a stranger's by now.
                if pid in family:
                    self.peaks[kind].sample(pid)

    def finish(self, kill_after: float | None) -> Result:
        """`kill_after` counts from the first commit."""
        committed_at = None
        while any(launcher.poll() is None for launcher in self.launchers):
            self.sample()
            if kill_after is not None and "committed" in self.log.read_text():
                committed_at = committed_at or time.monotonic()
                if time.monotonic() >= committed_at + kill_after:
                    os.kill(self.agents[self.machines - 1], signal.SIGKILL)
                    kill_after = None
            time.sleep(SAMPLE_SECONDS)
        if self.launchers[0].returncode != 0:
            raise RunError(f"exit status {self.launchers[0].returncode}: {self.log.read_text()[-600:]}")
        result: Result = json.loads(self.result.read_text())
        return result


def measure(args: argparse.Namespace, name: str, job: Job, processes: int) -> None:
    with job_file(job) as path:
        run = Run(args, path, processes)
        try:
            result = run.finish(args.kill_after)
        finally:
            for process in run.launchers:
                process.kill()
    check(job, result, ANSWERS.setdefault(name, result))
    agent, leader, launcher = (peak.bytes for peak in run.peaks.values())
    rank = result["peak_rss_bytes"]["max"]
    machine = result["machine_bytes_per_rank"]["total"] * processes / run.machines
    sizes = [max(agent, leader, result["agent_peak_rss_bytes"]), agent, leader, launcher, rank, machine]
    cells = [f"`{name}`", processes, *(f"{size / MIB:.2f}" for size in sizes), result["restarts"]]
    print("| " + " | ".join(map(str, cells)) + " |", flush=True)
    if args.keep:
        points = json.loads(POINTS.read_text())
        point = {"peak_rss_bytes": max(sizes[0], launcher, rank), "rank_bytes": rank, "agent_bytes": sizes[0]}
        points[name].setdefault("largest", {})[str(processes)] = point
        POINTS.write_text(json.dumps(points, indent=1) + "\n")
    for kind, peak in run.peaks.items() if args.parts else []:
        parts = ", ".join(f"{part} {size / MIB:.2f}" for part, size in sorted(peak.parts.items()))
        print(f"  {kind}: {parts}", file=sys.stderr, flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=RELEASE_BUILD)
    parser.add_argument("--jobs", nargs="+", default=["ising-91m"], help="examples or files")
    parser.add_argument("-n", dest="processes", nargs="+", type=int, default=[512, 1024, 2048, 4096])
    parser.add_argument("--ranks-a-machine", type=int, default=16)
    parser.add_argument("--hosts", action="store_true", help="a launcher for each machine, which becomes its agent")
    parser.add_argument("--port", type=int, default=7431, help="for --hosts")
    parser.add_argument(
        "--kill-after",
        type=float,
        metavar="SECONDS",
        help="kill the last agent so long after the first commit: a restart, or with --hosts a take-over",
    )
    parser.add_argument("--timeout", default="5min", help="long enough for thousands of ranks on a few cores")
    parser.add_argument("--parts", action="store_true", help="show what the largest sample of each kind was made of")
    parser.add_argument("--keep", action="store_true", help="put the points of the four large jobs in memory.json")
    parser.add_argument("options", nargs="*", help="for `hashferry solve`, after --")
    args = parser.parse_args()
    if args.keep and not set(args.jobs) <= set(json.loads(POINTS.read_text())):
        parser.error("--keep takes only the jobs of memory.json")
    print("| job | P | largest agent | follower | leader | launcher | worst rank | whole machine | restarts |")
    print("| --- |" + " --: |" * 8)
    try:
        for name in args.jobs:
            path = Path(name)
            job = json.loads(path.read_text()) if path.is_file() else named_job(args.binary, name)
            for processes in args.processes:
                measure(args, path.stem, job, processes)
    except RunError as error:
        print(error, file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
