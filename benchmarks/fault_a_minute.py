#!/usr/bin/env python3
"""Times a stream of answers under one fault each minute. Start it on every host at once, with HASHFERRY_SECRET set.

Each host starts its launcher again whenever that ends, and strikes itself when the schedule says so. The first host
sends one point at a time, and prints a line of JSON. It exits with 1 if an answer was lost, repeated or changed.

A fault is KIND, which strikes a host drawn from the seed, or KIND:HOST, or KIND:FIRST-LAST. The kinds are:

  cpu      busy programs leave the host's ranks a tenth of its CPU
  crash    its ranks are killed as soon as they start
  full     a file takes all the free space of the disk that holds --folder, so use a disk that nothing else needs
  drain    it is drained, or its launcher is killed if that fails
  destroy  it falls silent, and comes back with an empty folder
  none     nothing, which leaves the minute to a fault from outside
"""

from __future__ import annotations

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from recovery import children

POINTS = [json.dumps([0.6 + step / 50, 1.4]) for step in range(5)]
# How long after the last minute the job may take to answer and to end.
GRACE_SECONDS = 120
BEGAN = time.monotonic()


def now() -> float:
    return time.monotonic() - BEGAN


class Host:
    """Keeps a launcher running."""

    def __init__(self, arguments: argparse.Namespace, folder: Path) -> None:
        self.arguments, self.folder, self.state = arguments, folder, folder / "state"
        job = json.loads(subprocess.check_output([arguments.binary, "example", arguments.job]))
        (folder / "job.json").write_text(json.dumps(job | json.loads(arguments.changes)))
        self.command = [arguments.binary, "solve", folder / "job.json", "-n", arguments.processes, "--points", "-"]
        self.command += ["--hosts", arguments.hosts, "--machine", arguments.index, "--dir", self.state]
        self.launcher: subprocess.Popen[str] | None = None
        # A fault that keeps the host down holds this.
        self.power = threading.Lock()
        self.is_over = threading.Event()

    def launch(self) -> subprocess.Popen[str]:
        command = [str(word) for word in self.command + self.arguments.options]
        pipe = subprocess.DEVNULL if self.arguments.index else subprocess.PIPE
        with self.power, self.arguments.log.open("a") as log:
            print(f"launched at {now():.1f} s", file=log, flush=True)
            self.launcher = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=log, text=True)
            return self.launcher

    def run(self, attend: Callable[[subprocess.Popen[str]], None]) -> None:
        while not self.is_over.is_set():
            launcher = self.launch()
            attend(launcher)
            if launcher.wait() == 0:
                return
            self.is_over.wait(1)

    def family(self) -> list[int]:
        """The launcher, and then its ranks."""
        family = [self.launcher.pid] if self.launcher and self.launcher.poll() is None else []
        for pid in family:
            with suppress(OSError):
                family.extend(children(pid))
        return family

    def kill(self) -> None:
        send(self.family(), signal.SIGKILL)

    def lasts_until(self, end: float) -> bool:
        return not self.is_over.wait(end - now())


def send(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def starve(host: Host, end: float) -> None:
    ranks = max(host.arguments.processes // host.arguments.count, len(os.sched_getaffinity(0)))
    with ExitStack() as stack:
        # They wait for their input to end, or the first would hold up the start of the rest.
        command = ["sh", "-c", "read go; while kill -0 $PPID; do :; done"]
        loops = [stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE)) for _ in range(9 * ranks)]
        for loop in loops:
            stack.callback(loop.kill)
            assert loop.stdin
            loop.stdin.close()
        host.lasts_until(end)


def crash(host: Host, end: float) -> None:
    while now() < end and host.lasts_until(now() + 0.03):
        send(host.family()[1:2], signal.SIGKILL)


def fill(host: Host, end: float) -> None:
    with tempfile.TemporaryFile(dir=host.folder) as file:
        # The job frees space as it goes.
        while now() < end and host.lasts_until(now() + 0.03):
            for bits in range(40, 11, -1):
                if 1 << bits <= (disk := os.fstatvfs(file.fileno())).f_bfree * disk.f_frsize:
                    with suppress(OSError):
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, 1 << bits)


def drain(host: Host, end: float) -> None:
    with host.power:
        with suppress(subprocess.TimeoutExpired):
            command = [host.arguments.binary, "drain", "--dir", host.state]
            subprocess.run(command, stderr=subprocess.DEVNULL, timeout=end - now(), check=False)
        host.kill()
        host.lasts_until(end)


def destroy(host: Host, end: float) -> None:
    with host.power:
        send(host.family(), signal.SIGSTOP)
        host.lasts_until(end)
        host.kill()
        host.lasts_until(end + 1)
        shutil.rmtree(host.state, ignore_errors=True)


KINDS: dict[str, Callable[[Host, float], None]] = {
    "cpu": starve,
    "crash": crash,
    "full": fill,
    "drain": drain,
    "destroy": destroy,
    "none": lambda _host, _end: None,
}


@dataclass
class Fault:
    kind: str
    hosts: range
    start: float


def schedule(arguments: argparse.Namespace) -> list[Fault]:
    victims = random.Random(arguments.seed).sample(range(1, arguments.count), arguments.count - 1)
    faults = []
    for minute, word in enumerate(arguments.faults.split(",")):
        kind, _, place = word.partition(":")
        if kind not in KINDS:
            raise SystemExit(f"there is no fault {kind}")
        ends = [int(end) for end in place.split("-")] if place else [victims[minute % len(victims)]]
        hosts = range(0) if kind == "none" else range(ends[0], ends[-1] + 1)
        faults.append(Fault(kind, hosts, arguments.calm + minute * arguments.minute))
    return faults


def suffer(host: Host, faults: list[Fault], end: float) -> None:
    for fault in faults:
        if host.arguments.index in fault.hosts and host.lasts_until(fault.start):
            KINDS[fault.kind](host, fault.start + host.arguments.lasts)
    host.lasts_until(end + GRACE_SECONDS)
    host.is_over.set()
    host.kill()


@dataclass
class Answer:
    asked: float
    seconds: float
    line: str


class Client:
    """Goes round the points, so an answer that is lost or repeated puts all later ones out of step."""

    def __init__(self, end: float) -> None:
        self.end, self.unasked = end, 0
        self.answers: list[Answer] = []
        # A point that a launcher has left unanswered goes to the next, and its clock runs on.
        self.asked: float | None = None

    def attend(self, launcher: subprocess.Popen[str]) -> None:
        assert launcher.stdin and launcher.stdout
        with suppress(BrokenPipeError), launcher.stdin:
            is_serving = bool(launcher.stdout.readline())
            while is_serving and (now() < self.end or self.asked):
                self.asked = self.asked or now()
                print(POINTS[len(self.answers) % len(POINTS)], file=launcher.stdin, flush=True)
                if is_serving := (line := launcher.stdout.readline()).endswith("\n"):
                    self.answers.append(Answer(self.asked, now() - self.asked, line))
                    self.asked = None
        self.unasked += len(launcher.stdout.readlines())

    def times(self, start: float, end: float) -> dict[str, float]:
        """Of the answers that were awaited at any moment between the two."""
        times = sorted(one.seconds for one in self.answers if one.asked < end and one.asked + one.seconds >= start)
        places = {"median": len(times) // 2, "slowest_percent": len(times) * 99 // 100, "longest": -1}
        return {"answers": len(times)} | {name: round(times[place], 2) for name, place in places.items() if times}

    def report(self, faults: list[Fault], minute: float) -> bool:
        """Returns whether all answers were right."""
        calm = [answer for answer in self.answers if answer.asked + answer.seconds < faults[0].start]
        right = [answer.line for answer in calm[: len(POINTS)] if "value" in json.loads(answer.line)]
        if len(set(right)) < len(POINTS):
            raise SystemExit("not every point had an answer of its own before the first fault; see --calm and --log")
        changed = sum(answer.line != right[number % len(POINTS)] for number, answer in enumerate(self.answers))
        wrong = {"lost": int(self.asked is not None), "repeated": self.unasked, "changed": changed}
        minutes = [
            {"fault": fault.kind, "hosts": list(fault.hosts), **self.times(fault.start, fault.start + minute)}
            for fault in faults
        ]
        parts = {"calm": self.times(0, calm[-1].asked), "minutes": minutes}
        print(json.dumps({**self.times(faults[0].start, self.end), **wrong, **parts}), flush=True)
        return not any(wrong.values())


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=Path(__file__).parent.parent / "target/release/hashferry")
    parser.add_argument("--hosts", required=True, help="as for `hashferry solve`")
    parser.add_argument("--count", type=int, required=True, help="how many hosts that names")
    parser.add_argument("--index", type=int, required=True, help="this host's place among them, from 0")
    parser.add_argument("--folder", type=Path, default=Path("/var/tmp"), help="on each host's own disk")
    parser.add_argument("--job", default="ising-91m", help="a job of two parameters that `hashferry example` knows")
    parser.add_argument("--changes", default="{}", metavar="JSON", help="keys of the job to replace")
    parser.add_argument("-n", "--processes", type=int, default=512)
    parser.add_argument("--faults", default="cpu,crash,drain,destroy,cpu:0,crash,drain,destroy,cpu,crash")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--calm", type=float, default=120, help="seconds until the first fault, with the build")
    parser.add_argument("--minute", type=float, default=60, help="seconds from one fault to the next")
    parser.add_argument("--lasts", type=float, default=55, help="seconds that each lasts")
    parser.add_argument("--log", type=Path, default=Path(os.devnull), help="for the job's log, on another disk")
    parser.add_argument("options", nargs="*", help="more options for `hashferry solve`, after --")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    faults = schedule(arguments)
    client = Client(faults[-1].start + arguments.minute)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(dir=arguments.folder, ignore_cleanup_errors=True) as folder:
        host = Host(arguments, Path(folder))
        striker = threading.Thread(target=suffer, args=(host, faults, client.end))
        striker.start()
        try:
            host.run(client.attend if arguments.index == 0 else lambda _launcher: None)
        finally:
            host.is_over.set()
            striker.join()
    if arguments.index == 0:
        sys.exit(not client.report(faults, arguments.minute))


if __name__ == "__main__":
    main()
