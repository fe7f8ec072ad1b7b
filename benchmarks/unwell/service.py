"""A job that serves points from several launchers on the loopback, and a client that checks every answer."""

import json
import os
import re
import shutil
import socket
import subprocess
import threading
import time
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

POINTS = [json.dumps([0.6 + step / 50, 1.4]) + "\n" for step in range(7)]
PATIENCE_S = 120


def address(host: int) -> str:
    return f"127.1.{host // 200}.{host % 200 + 1}"


def second_address(host: int) -> str:
    return address(host).replace("127.1", "198.18")


class Service:
    def __init__(self, binary: Path, folder: Path, example: str, hosts: int, processes: int, options: str) -> None:
        self.binary, self.folder, self.hosts, self.ranks_per_host = binary, folder, hosts, processes // hosts
        job = folder / "job.json"
        job.write_bytes(subprocess.check_output([binary, "example", example]))
        self.command = [str(binary), "solve", str(job), "-n", str(processes), "--points", "-"]
        undisturbed = subprocess.run(
            [*self.command, "--no-commit"], input="".join(POINTS), text=True, capture_output=True
        )
        self.right = undisturbed.stdout.splitlines(keepends=True)[1:]
        self.command += ["--hosts", ",".join(map(address, range(hosts))), *options.split()]
        self.cores = sorted(os.sched_getaffinity(0))
        self.launchers: dict[int, subprocess.Popen[str]] = {}
        self.answers: list[float] = []
        self.log: list[tuple[float, str]] = []
        self.wrong, self.asks = 0, threading.Event()
        self.asks.set()
        for host in range(hosts):
            self.start(host)
        for work in self.ask, self.listen:
            threading.Thread(target=work, daemon=True).start()

    def pin(self, host: int) -> list[str]:
        """Host 0 has a core to itself, and so have the others if there are enough."""
        return ["taskset", "-c", str(self.cores[host and 1 + (host - 1) % (len(self.cores) - 1)])]

    def state(self, host: int) -> Path:
        return self.folder / f"host-{host}"

    def start(self, host: int) -> None:
        stream = subprocess.DEVNULL if host else subprocess.PIPE
        chosen = [f"--interface={name}" for _, name in socket.if_nameindex() if name == f"fast{host}"]
        self.launchers[host] = subprocess.Popen(
            [*self.pin(host), *self.command, *chosen, "--machine", str(host), "--dir", self.state(host)],
            stdin=stream,
            stdout=stream,
            stderr=stream,
            text=True,
            env=dict(os.environ, HASHFERRY_SECRET=f"the secret of {self.folder}"),
        )

    def pids(self, host: int) -> list[int]:
        """The launcher, and then its ranks."""
        launcher = self.launchers[host].pid
        children = ""
        for path in Path(f"/proc/{launcher}/task").glob("*/children"):
            with suppress(FileNotFoundError, ProcessLookupError):
                children += path.read_text()
        return [launcher, *map(int, children.split())]

    def destroy(self, host: int) -> None:
        self.launchers[host].kill()
        self.launchers[host].wait()
        shutil.rmtree(self.state(host), ignore_errors=True)

    def ask(self) -> None:
        points, answers = self.launchers[0].stdin, self.launchers[0].stdout
        assert points and answers and "ready" in answers.readline()
        while self.asks.wait():
            number = len(self.answers) % len(POINTS)
            print(POINTS[number], end="", file=points, flush=True)
            if not (answer := answers.readline()):
                return
            self.wrong += answer != self.right[number]
            self.answers.append(time.monotonic())

    def listen(self) -> None:
        for line in self.launchers[0].stderr or []:
            if not re.search(
                r"\] (committed round|round \d|count saved|\d+%|warning: (at the build|the accuracy))", line
            ):
                self.log.append((time.monotonic(), line.split("] ", 1)[-1].rstrip()))

    def wait_for_answers(self, count: int) -> None:
        goal, deadline = len(self.answers) + count, time.monotonic() + PATIENCE_S
        while len(self.answers) < goal:
            assert time.monotonic() < deadline and self.launchers[0].poll() is None, self.log
            time.sleep(0.01)

    def gaps(self, since: float) -> list[float]:
        """The times between answers from then until now, shortest first."""
        times = [since, *(answer for answer in self.answers if answer > since), time.monotonic()]
        return sorted(later - earlier for earlier, later in pairwise(times))

    def rate(self, seconds: float) -> float:
        """Answers a second, over the next so many."""
        before = len(self.answers)
        time.sleep(seconds)
        new = self.answers[before:]
        return (len(new) - 1) / (new[-1] - new[0]) if len(new) > 10 else len(new) / seconds

    def culprit(self) -> str | None:
        status = json.loads(subprocess.check_output([self.binary, "status", "--json", "--dir", self.state(0)]))
        return f"{status['culprit']['host']} is {status['culprit']['fault']}" if status["culprit"] else None
