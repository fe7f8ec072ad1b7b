#!/usr/bin/env python3
"""Measures the gaps in a served job's answers, while each host in turn is destroyed and replaced under a new name, and
then one more joins. It drops packets, so run it in a network namespace of its own:

unshare -rn python3 benchmarks/joins.py target/release/hashferry
"""

import argparse
import json
import os
import shutil
import signal
import socket
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path
from typing import IO

POINTS = [json.dumps([0.6 + step / 50, 1.4]) + "\n" for step in range(3)]
CLIENTS = 3
PATIENCE_S = 300


def address(host: int) -> str:
    return f"127.1.0.{host + 1}"


def wait_until(is_there: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not is_there():
        if time.monotonic() > deadline:
            raise SystemExit("the job has stopped")
        time.sleep(0.01)


class Job:
    def __init__(self, args: argparse.Namespace, folder: Path, stack: ExitStack) -> None:
        self.binary, self.folder, self.stack = args.binary.resolve(), folder, stack
        file = folder / "job.json"
        file.write_bytes(subprocess.check_output([self.binary, "example", args.example]))
        self.solve = ["solve", str(file), "-n", str(args.processes)]
        alone = [self.binary, *self.solve, "--points", "-", "--no-commit"]
        self.right = subprocess.check_output(alone, input="".join(POINTS), text=True).splitlines(keepends=True)[1:]
        self.hosts: dict[int, subprocess.Popen[str]] = {}
        # When each reply came, to any client.
        self.replies: list[float] = []
        self.wrong, self.is_shaped = 0, bool(args.mbit)
        for host in range(args.hosts):
            self.start(host, ["--hosts", ",".join(map(address, range(args.hosts))), "--machine", str(host)])
        for _ in range(CLIENTS):
            client = self.spawn(["ask", str(file), "--hosts", address(0)], subprocess.PIPE, subprocess.DEVNULL)
            threading.Thread(target=self.ask, args=[client], daemon=True).start()

    def spawn(self, arguments: list[str], pipes: int, log: int | IO[str]) -> subprocess.Popen[str]:
        secret = dict(os.environ, HASHFERRY_SECRET=f"the secret of {self.folder}")
        child = subprocess.Popen(
            [self.binary, *arguments], stdin=pipes, stdout=pipes, stderr=log, text=True, env=secret
        )
        self.stack.callback(child.wait)
        self.stack.callback(child.kill)
        return child

    def start(self, host: int, place: list[str]) -> None:
        command = [*self.solve, "--serve", "--dir", str(self.folder / str(host)), *place]
        with (self.folder / f"{host}.log").open("w") as log:
            self.hosts[host] = self.spawn(command, subprocess.DEVNULL, log)

    def ask(self, client: subprocess.Popen[str]) -> None:
        assert client.stdin and client.stdout and "ready" in client.stdout.readline()
        while True:
            for point, right in zip(POINTS, self.right, strict=True):
                print(point, end="", file=client.stdin, flush=True)
                if not (reply := client.stdout.readline()):
                    return
                self.wrong += reply != right
                self.replies.append(time.monotonic())

    def destroy(self, host: int) -> None:
        """As with a machine that has lost power, nothing tells the others."""
        drop = f"ip saddr {address(host)} drop; ip daddr {address(host)} drop;"
        rules = f"table ip lost{host} {{ chain input {{ type filter hook input priority 0; {drop} }}; }}"
        subprocess.run(["nft", rules], check=True)
        launcher = self.hosts.pop(host)
        launcher.kill()
        launcher.wait()
        shutil.rmtree(self.folder / str(host))

    def join(self, host: int) -> None:
        if self.is_shaped:
            rule = f"tc filter add dev lo parent 1: protocol ip u32 match ip dst {address(host)} flowid 1:1"
            subprocess.run(rule.split(), check=True)
        self.start(host, ["--hosts", address(max(self.hosts)), f"--join={address(host)}"])
        wait_until(lambda: "resumed from" in (self.folder / f"{host}.log").read_text())
        if self.is_shaped:
            subprocess.run(["tc", "filter", "del", "dev", "lo", "parent", "1:"], check=True)

    def gaps_around(self, event: Callable[[int], None], host: int) -> tuple[float, list[float]]:
        """How long the event took, and the times between replies until each client has had two more."""
        first, began = max(len(self.replies) - 1, 0), time.monotonic()
        event(host)
        took, goal = time.monotonic() - began, len(self.replies) + 2 * CLIENTS + 1
        wait_until(lambda: len(self.replies) >= goal)
        return took, [later - earlier for earlier, later in pairwise(self.replies[first:])]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--example", default="ising-10m")
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--processes", type=int, default=20)
    parser.add_argument("--mbit", type=int, help="what a joiner can receive until it is in, in Mbit/s")
    parser.add_argument("--folder", type=Path, help="a folder on the disk to use")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if socket.if_nameindex() != [(1, "lo")]:
        parser.error("this changes the loopback, so run it in a network namespace of its own")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    if args.mbit:
        subprocess.run(["tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb"], check=True)
        subprocess.run(
            f"tc class add dev lo parent 1: classid 1:1 htb rate {args.mbit}mbit quantum 1500".split(), check=True
        )
    with tempfile.TemporaryDirectory(dir=args.folder) as folder, ExitStack() as stack:
        job = Job(args, Path(folder), stack)
        wait_until(lambda: len(job.replies) > 2 * CLIENTS)
        calm = job.gaps_around(lambda _: time.sleep(5), 0)[1]
        print(f"calm: a reply every {statistics.mean(calm):.2f} s, and at most {max(calm):.1f} s between two")
        for host in range(args.hosts + 1):
            if host < args.hosts:
                print(f"host {host} is destroyed: longest gap {max(job.gaps_around(job.destroy, host)[1]):.1f} s")
            took, gaps = job.gaps_around(job.join, args.hosts + host)
            stored = sum(path.stat().st_blocks for path in job.folder.glob(f"{args.hosts + host}/*/data-*")) >> 11
            what = "replaces it" if host < args.hosts else "is added"
            print(f"a host {what}: in after {took:.1f} s, with {stored} MiB; longest gap {max(gaps):.1f} s", flush=True)
        print(f"{job.wrong} of {len(job.replies)} replies were wrong")
        return int(job.wrong > 0)


if __name__ == "__main__":
    raise SystemExit(main())
