#!/usr/bin/env python3
"""Measures what faults and commits cost. docs/recovery-figures.md has the results, and the command for each."""

from __future__ import annotations

import argparse
import json
import os
import queue
import re
import signal
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

PATIENCE_SECONDS = 280
NAMING_TIMEOUT_SECONDS = 5
LARGE_CUT_BYTES = 16 << 20
COMMITTED = r"committed round (\d+)"
STARTED = r"started|resumed from round (\d+)"


@dataclass
class Bench:
    """The binary, the job, and a scratch folder on the disk that is measured."""

    binary: Path
    job: str
    processes: int
    folder: Path

    def job_file(self, **changes: object) -> Path:
        job = json.loads(subprocess.check_output([self.binary, "example", self.job]))
        path = self.folder / "job.json"
        path.write_text(json.dumps(job | changes))
        return path

    @contextmanager
    def state(self) -> Iterator[Path]:
        with tempfile.TemporaryDirectory(dir=self.folder) as folder:
            yield Path(folder)

    @contextmanager
    def solve(self, job: Path, *options: object, inside: Sequence[str] = ()) -> Iterator[Run]:
        run = Run([*inside, self.binary, "solve", job, "-n", self.processes, "--json", *options])
        try:
            yield run
        finally:
            # Agents and ranks die with their launcher.
            run.launcher.kill()
            run.launcher.wait()


class Run:
    """A launcher, and the lines of its log with the times at which they came."""

    def __init__(self, command: Sequence[object]) -> None:
        pipe = subprocess.PIPE
        self.launched = time.monotonic()
        self.launcher = subprocess.Popen(list(map(str, command)), stdin=pipe, stdout=pipe, stderr=pipe, text=True)
        self.lines: queue.Queue[tuple[float, str | None]] = queue.Queue()
        self.log: list[str] = []
        threading.Thread(target=self._read_log, daemon=True).start()

    def _read_log(self) -> None:
        for line in self.launcher.stderr or ():
            self.log.append(line)
            self.lines.put((time.monotonic(), line))
        self.lines.put((time.monotonic(), None))

    def wait_for(self, pattern: str) -> tuple[float, re.Match[str]]:
        while True:
            when, line = self.lines.get(timeout=PATIENCE_SECONDS)
            if line is None:
                raise SystemExit(f"the job ended before {pattern!r}:\n{''.join(self.log[-10:])}")
            if match := re.search(pattern, line):
                return when, match

    def next_json(self) -> Any:
        assert self.launcher.stdout
        return json.loads(self.launcher.stdout.readline() or "null") or self.wait_for("a result")

    def rank(self, rank: int) -> int:
        def is_it(pid: int) -> bool:
            return f"HASHFERRY_RANK={rank}" in Path(f"/proc/{pid}/environ").read_text().split("\0")

        return next(pid for agent in children(self.launcher.pid) for pid in children(agent) if is_it(pid))

    def agent_of(self, rank: int) -> int:
        pid = self.rank(rank)
        return next(agent for agent in children(self.launcher.pid) if pid in children(agent))


def children(pid: int) -> list[int]:
    found: list[int] = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        # A thread may end while it is looked at.
        with suppress(FileNotFoundError, ProcessLookupError):
            found += map(int, path.read_text().split())
    return found


def row(*cells: object) -> None:
    print(
        "| " + " | ".join(f"{cell:.3g}" if isinstance(cell, float) else str(cell) for cell in cells) + " |", flush=True
    )


def heading(*cells: str) -> None:
    row(*cells)
    row("---", *["--:"] * (len(cells) - 1))


def loss(bench: Bench, _: argparse.Namespace) -> None:
    """Work lost by a crash at the default pace: kills a rank at several places between two commits."""
    with (
        bench.state() as state,
        bench.solve(bench.job_file(evaluations=100_000), "--machines", 4, "--dir", state) as run,
    ):
        # The first commits hold the build. After them the job is steady, and rounds stand for time.
        (first_time, first), (last_time, last) = [run.wait_for(COMMITTED) for _ in range(4)][1::2]
        interval, rate = (last_time - first_time) / 2, (int(last[1]) - int(first[1])) / (last_time - first_time)
        print(f"a commit every {interval:.1f} s, and {rate:.0f} rounds a second")
        heading("killed, s after a commit", "rounds lost", "work lost, s")
        for share in (0.1, 0.5, 0.8, 0.95):
            victim = run.rank(bench.processes // 2)
            time.sleep(max(0, last_time + share * interval - time.monotonic()))
            os.kill(victim, signal.SIGKILL)
            lost = int(run.wait_for(r"is dead in round (\d+)")[1][1]) - int(run.wait_for(STARTED)[1][1])
            row(share * interval, lost, lost / rate)
            last_time = run.wait_for(COMMITTED)[0]


def written_bytes(run: Run) -> int:
    return int(re.findall(r"wchar: (\d+)", Path(f"/proc/{run.launcher.pid}/io").read_text())[0])


def exposure(bench: Bench, arguments: argparse.Namespace) -> None:
    """The work that a crash would lose at the worst moment, which is just before each commit is reported."""
    heading("commit, round", "cut at, s", "reported at, s", "written, MB", "at risk until then, s")
    with bench.state() as state, bench.solve(bench.job_file(), "--dir", state) as run:
        safe_since, safe_bytes, cut_time = run.launched, 0, None
        while run.launcher.poll() is None and time.monotonic() - run.launched < arguments.limit:
            try:
                total_bytes = written_bytes(run)
                # A large cut shows by its writes. A small one is reported within milliseconds.
                if cut_time is None and total_bytes - safe_bytes > LARGE_CUT_BYTES:
                    cut_time = time.monotonic()
                when, line = run.lines.get(timeout=0.02)
            except (queue.Empty, PermissionError):
                continue
            if match := re.search(COMMITTED, line or ""):
                cut_time, megabytes = cut_time or when, (total_bytes - safe_bytes) // 10**6
                row(match[1], cut_time - run.launched, when - run.launched, megabytes, when - safe_since)
                safe_since, safe_bytes, cut_time = cut_time, total_bytes, None


@contextmanager
def private_network() -> Iterator[list[str]]:
    """Yields the words that run a command inside it."""
    command = ["unshare", "--map-root-user", "--net", "sh", "-c", "ip link set lo up && echo ready && exec cat"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if not holder.stdout or not holder.stdout.readline():
            raise SystemExit("cutting a link takes a network namespace, and none can be made here")
        yield ["nsenter", "--user", "--preserve-credentials", "--net", "--target", str(holder.pid)]


def naming(bench: Bench, arguments: argparse.Namespace) -> None:
    """Time from a fault to the error that names its rank."""
    job, rank = bench.job_file(evaluations=100_000), bench.processes // 2
    drop = "ip saddr 127.0.0.3 ip daddr != 127.0.0.3 drop; ip daddr 127.0.0.3 ip saddr != 127.0.0.3 drop;"
    cut = ["nft", f"table ip cut {{ chain input {{ type filter hook input priority 0; {drop} }}; }}"]

    def measure(fault: str, verdict: str) -> float:
        with private_network() as inside, bench.state() as state:
            options = ("--machines", 4, "--dir", state, "--timeout", f"{NAMING_TIMEOUT_SECONDS}s")
            with bench.solve(job, *options, inside=inside) as run:
                run.wait_for(STARTED)
                victim = run.agent_of(rank) if fault == "dead machine" else run.rank(rank)
                time.sleep(0.5)
                began = time.monotonic()
                if verdict == "cut off":
                    subprocess.run([*inside, *cut], check=True)
                else:
                    os.kill(victim, signal.SIGSTOP if verdict == "stopped" else signal.SIGKILL)
                return run.wait_for(f"restart 1: rank {rank} on machine-2 is {verdict} ")[0] - began

    heading("fault", "median, s", "slowest, s")
    for fault in ("dead rank", "dead machine", "stopped rank", "cut off machine"):
        seconds = [measure(fault, fault.rsplit(maxsplit=1)[0]) for _ in range(arguments.repeats)]
        row(fault, statistics.median(seconds), max(seconds))


def wait_for_round(bench: Bench, run: Run, state: Path, past: int) -> float:
    """Returns when `status` shows the slowest rank past a round. It lags by up to 1.4 s."""
    while run.launcher.poll() is None:
        status = subprocess.run([bench.binary, "status", "--dir", state, "--json"], capture_output=True, check=False)
        if json.loads(status.stdout or "{}").get("round", 0) > past:
            return time.monotonic()
        time.sleep(0.1)
    return run.wait_for("progress")[0]


def evict(files: Sequence[Path]) -> None:
    for path in files:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def resume(bench: Bench, _: argparse.Namespace) -> None:
    """Time from the launch of a stopped job to computing again, with its commit on the disk and not in memory."""
    job = bench.job_file(evaluations=100_000)
    with bench.state() as state:
        with bench.solve(job, "--dir", state) as run:
            wait_for_round(bench, run, state, json.loads(job.read_text())["layers"] + 200)
            run.launcher.terminate()
            stopped_at = int(run.wait_for(r"stopped on a signal, with round (\d+)")[1][1])
            run.launcher.wait()
        files = [path for path in state.rglob("*") if path.is_file()]
        gigabytes = sum(path.stat().st_size for path in files) / 1e9
        evict(files)
        began = time.monotonic()
        subprocess.run(["cat", *files], stdout=subprocess.DEVNULL, check=True)
        read_seconds = time.monotonic() - began
        evict(files)
        for path in state.glob("*/status.json"):
            # It shows a later round than the commit, which would pass for progress.
            path.unlink()
        with bench.solve(job, "--dir", state) as run:
            started = run.wait_for(STARTED)[0] - run.launched
            computing = wait_for_round(bench, run, state, stopped_at) - run.launched
    heading("round", "folder, GB", "plain read of it, s", "commit verified, s", "slowest rank in a later round, s")
    row(stopped_at, gigabytes, read_seconds, started, computing)


def tail(bench: Bench, arguments: argparse.Namespace) -> None:
    """An optimiser's wait for each evaluation of a pauli job on 4 machines, with and without one of them dying."""
    job = bench.job_file()
    point = json.loads(job.read_text())["parameters"]

    def measure(fault: str) -> tuple[list[float], list[object]]:
        with bench.state() as state, bench.solve(job, "--machines", 4, "--dir", state, "--points", "-") as run:
            run.next_json()
            agent, seconds, answers = run.agent_of(bench.processes // 2), list[float](), []

            def strike() -> None:
                if "disk" in fault:
                    os.kill(agent, signal.SIGSTOP)
                    (state / "machine-2").rename(state / "lost")
                os.kill(agent, signal.SIGKILL)

            for number in range(arguments.evaluations):
                if fault != "none" and number == arguments.evaluations // 2:
                    threading.Timer(statistics.median(seconds) / 2, strike).start()
                began = time.monotonic()
                print([angle + number / 1000 for angle in point], file=run.launcher.stdin, flush=True)
                answer = run.next_json()
                seconds.append(time.monotonic() - began)
                answers.append([answer["value"], answer["gradient"]])
            if fault != "none":
                run.wait_for("restart 1")
            return sorted(seconds), list(answers)

    heading("fault", "median, s", "mean of the slowest 1%, s", "slowest, s", "same bits")
    undisturbed = None
    for fault in ("none", "a machine dies", "a machine dies with its disk"):
        seconds, answers = measure(fault)
        undisturbed = undisturbed or answers
        slowest = seconds[-max(1, len(seconds) // 100) :]
        row(fault, statistics.median(seconds), statistics.mean(slowest), seconds[-1], answers == undisturbed)


def pace(bench: Bench, arguments: argparse.Namespace) -> None:
    """Time and bytes written at each pace of commits. A run that passes the limit is stopped."""
    job = bench.job_file()
    heading("pace", "time, s", "written, MB", "rounds")
    for name in arguments.paces:
        options = {"none": ["--no-commit"], "default": []}.get(name, ["--commit-every", name])
        with bench.state() as state, bench.solve(job, "--dir", state, *options) as run:
            with suppress(subprocess.TimeoutExpired):
                run.launcher.wait(arguments.limit)
            if run.launcher.poll() is None:
                reached = re.findall(COMMITTED, "".join(run.log)) or [0]
                row(name, f"over {arguments.limit}", f"{written_bytes(run) / 1e6:,.0f}", f"only {reached[-1]}")
            else:
                result = run.next_json()
                row(name, result["seconds"]["total"], f"{result['disk_bytes_written'] / 1e6:,.0f}", result["rounds"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path(__file__).parent.parent / "target/release/hashferry")
    parser.add_argument("--folder", type=Path, help="a folder on the disk to measure")
    figures = parser.add_subparsers(required=True)

    def add(measure: Callable[[Bench, argparse.Namespace], None], job: str, processes: int) -> argparse.ArgumentParser:
        figure = figures.add_parser(measure.__name__, help=measure.__doc__)
        figure.add_argument("--job", default=job, help="a name that `hashferry example` knows")
        figure.add_argument("-n", "--processes", type=int, default=processes)
        figure.set_defaults(measure=measure)
        return figure

    add(loss, "xor-90m", 16)
    add(exposure, "ising-91m", 16).add_argument("--limit", type=int, default=120, help="seconds")
    add(naming, "xor-9m", 64).add_argument("--repeats", type=int, default=3)
    add(resume, "xor-90m", 4096)
    add(tail, "ising-10m", 16).add_argument("--evaluations", type=int, default=200)
    paces = add(pace, "ising-10m", 16)
    paces.add_argument("--paces", nargs="+", default=["none", "default", "1000", "100", "10", "1"])
    paces.add_argument("--limit", type=int, default=60, help="seconds")
    arguments = parser.parse_args()
    # Unlike the default action, an exception removes the state folders.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(dir=arguments.folder) as folder:
        arguments.measure(Bench(arguments.binary, arguments.job, arguments.processes, Path(folder)), arguments)


if __name__ == "__main__":
    main()
