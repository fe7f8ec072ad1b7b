#!/usr/bin/env python3
"""Measures the longest gap between the answers of a --points stream, while ranks and machines fail.

By default this host plays the machines, and the script strikes them. With `--watch SECONDS -- --hosts ...` it is the
first of several real hosts, and only watches: start the same job on the others, and strike them by your own means.
Leave several evaluations between faults, or they share a gap.
"""

from __future__ import annotations

import argparse
import os
import re
import signal
import statistics
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass, field
from pathlib import Path

from recovery import PATIENCE_SECONDS, Bench, Run, children, heading, private_network, row

FAULTS = [
    "rank killed",
    *(f"{victim} {fate}" for victim in ("machine", "leader") for fate in ("destroyed", "frozen", "cut off")),
]
DISTINCT_POINTS = 3
HANDED_BACK = "a machine has returned"


@dataclass
class Stream:
    """Asks for the same few points in turn, each as soon as the last is answered."""

    run: Run
    # When each answer came, and the first to each point.
    times: list[float] = field(default_factory=list)
    answers: dict[int, object] = field(default_factory=dict)
    changed: int = 0
    is_open: bool = True

    def ask(self) -> None:
        start = self.run.next_json()["parameters"]
        self.times.append(time.monotonic())
        while self.is_open:
            number = len(self.times) % DISTINCT_POINTS
            print([angle + number / 1000 for angle in start], file=self.run.launcher.stdin, flush=True)
            answer = self.run.next_json()
            self.changed += self.answers.setdefault(number, answer) != answer
            self.times.append(time.monotonic())

    def await_answers(self, count: int) -> None:
        goal, deadline = len(self.times) + count, time.monotonic() + PATIENCE_SECONDS
        while len(self.times) < goal:
            if time.monotonic() > deadline or self.run.launcher.poll() is not None:
                raise SystemExit(f"the answers have stopped:\n{''.join(self.run.log[-10:])}")
            time.sleep(0.01)

    def gaps(self) -> list[float]:
        return [later - earlier for earlier, later in zip(self.times, self.times[1:], strict=False)]

    def longest_gap_near(self, moment: float) -> float:
        """That of the wait in which the moment falls, or of the next."""
        return max([gap for gap, end in zip(self.gaps(), self.times[1:], strict=True) if end > moment][:2], default=0)


def machine_processes(run: Run, rank: int) -> list[int]:
    agent = run.agent_of(rank)
    return [agent, *children(agent)]


def strike(stream: Stream, fault: str, rank: int, machine: int, state: Path, inside: Sequence[str]) -> float:
    """Returns when the fault began, once it is repaired and the machine has its ranks again."""
    run, address = stream.run, f"127.0.0.{machine + 1}"
    if fault == "rank killed":
        victim, began = run.rank(rank), time.monotonic()
        os.kill(victim, signal.SIGKILL)
        run.wait_for("resumed from")
        return began
    victims, began = machine_processes(run, rank), time.monotonic()
    if fault.endswith("cut off"):
        drop = f"ip saddr {address} ip daddr != {address} drop; ip daddr {address} ip saddr != {address} drop;"
        rules = f"table ip cut {{ chain input {{ type filter hook input priority 0; {drop} }}; }}"
        subprocess.run([*inside, "nft", rules], check=True)
    else:
        for pid in victims:
            os.kill(pid, signal.SIGSTOP)
    resumed = run.wait_for("resumed from")[0]
    # A machine that is back within twice the wait would teach the job to wait longer.
    time.sleep(1.5 * (resumed - began))
    stream.await_answers(2)
    if fault.endswith("cut off"):
        subprocess.run([*inside, "nft", "delete table ip cut"], check=True)
    elif fault.endswith("destroyed"):
        (state / f"machine-{machine}").rename(state / f"lost-{began}")
        os.kill(victims[0], signal.SIGKILL)
    else:
        for pid in reversed(victims):
            os.kill(pid, signal.SIGCONT)
    run.wait_for(HANDED_BACK)
    run.wait_for("resumed from")
    return began


def strike_all(stream: Stream, arguments: argparse.Namespace, state: Path, inside: Sequence[str]) -> dict[float, str]:
    moments, leader = {}, 0
    for repeat in range(arguments.repeats):
        for fault in arguments.faults:
            stream.await_answers(3)
            # Faults fall evenly over an evaluation, and the one that is under way is lost.
            time.sleep(statistics.median(stream.gaps()) * (repeat + 0.5) / arguments.repeats)
            machine = leader if fault.startswith("leader") else arguments.machines - 1
            leader = 1 - leader if machine == leader else leader
            rank = -(-machine * arguments.processes // arguments.machines)
            moments[strike(stream, fault, rank, machine, state, inside)] = fault
    return moments


def watch(stream: Stream, seconds: float) -> dict[float, str]:
    """The restarts that the log tells of meanwhile, by their culprit's fault."""
    began, moments = time.monotonic(), {}
    time.sleep(seconds)
    while not stream.run.lines.empty():
        moment, line = stream.run.lines.get()
        if match := re.search(r"restart \d+: rank \d+ on (\S+) is (.+?) in round", line or ""):
            moments[moment] = f"{match[1]} {match[2]}"
        elif HANDED_BACK in (line or ""):
            moments[moment] = "ranks handed back"
    return {moment: fault for moment, fault in moments.items() if moment > began}


def report(stream: Stream, moments: dict[float, str]) -> None:
    gaps = sorted(stream.gaps())
    # No fault has met the first few, but other work on the host may have.
    evaluation = min(statistics.median(stream.gaps()[:DISTINCT_POINTS]), statistics.median(gaps))
    slowest = gaps[-max(1, len(gaps) // 100) :]
    by_fault = defaultdict(list)
    for moment, fault in moments.items():
        by_fault[fault].append(stream.longest_gap_near(moment) - evaluation)
    heading("fault", "times", "gap less one evaluation: median, s", "longest, s")
    for fault, costs in by_fault.items():
        row(fault, len(costs), statistics.median(costs), max(costs))
    print(
        f"{len(gaps)} answers, of which {stream.changed} changed: undisturbed {evaluation:.3g} s, "
        f"median {statistics.median(gaps):.3g} s, "
        f"mean of the slowest 1% {statistics.mean(slowest):.3g} s, slowest {gaps[-1]:.3g} s"
    )


def measure(bench: Bench, arguments: argparse.Namespace) -> int:
    is_cut = not arguments.watch and any(fault.endswith("cut off") for fault in arguments.faults)
    placement = [] if arguments.watch else ["--machines", arguments.machines]
    network: AbstractContextManager[list[str]] = private_network() if is_cut else nullcontext([])
    with network as inside, bench.state() as state:
        options = [*placement, "--dir", state, "--points", "-", *arguments.options]
        with bench.solve(bench.job_file(), *options, inside=inside) as run:
            stream = Stream(run)
            threading.Thread(target=stream.ask, daemon=True).start()
            stream.await_answers(1 + DISTINCT_POINTS)
            print("the stream is steady", flush=True)
            moments = (
                watch(stream, arguments.watch) if arguments.watch else strike_all(stream, arguments, state, inside)
            )
            stream.await_answers(2)
            stream.is_open = False
            stream.await_answers(1)
            run.launcher.terminate()
            run.launcher.wait()
    if arguments.log:
        arguments.log.write_text("".join(run.log))
    report(stream, moments)
    restarts = sum(re.search(r"restart \d+: ", line) is not None for line in run.log)
    print(f"{restarts} restarts")
    return int(stream.changed > 0 or (not arguments.watch and restarts != len(moments)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path(__file__).parent.parent / "target/release/hashferry")
    parser.add_argument("--folder", type=Path, help="a folder on the disk to use")
    parser.add_argument("--job", default="ising-10m", help="a pauli job that `hashferry example` knows")
    parser.add_argument("-n", "--processes", type=int, default=16)
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS, metavar="FAULT", help=", ".join(FAULTS))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--watch", type=float, metavar="SECONDS", help="strike nothing, and watch for so long")
    parser.add_argument("--log", type=Path, help="where to keep the job's log")
    parser.add_argument("options", nargs="*", help="more options for `hashferry solve`, after --")
    arguments = parser.parse_args()
    # Unlike the default action, an exception removes the state folders.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(dir=arguments.folder) as folder:
        bench = Bench(arguments.binary, arguments.job, arguments.processes, Path(folder))
        raise SystemExit(measure(bench, arguments))


if __name__ == "__main__":
    main()
