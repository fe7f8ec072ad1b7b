"""Runs a job with hot keys over and over. Their owners hold up the others, and must not be taken for slow."""

import json
import os
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from service import address

EVALUATIONS = 60


def solve_on_hosts(command: list[str], hosts: int) -> tuple[str, str]:
    """Returns the first host's result and log. Each host has a core, if there are enough."""
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        for host in reversed(range(hosts)):
            place = ["--hosts", ",".join(map(address, range(hosts))), f"--machine={host}", f"--dir={folder}/{host}"]
            stream = subprocess.DEVNULL if host else subprocess.PIPE
            launcher = subprocess.Popen(
                ["taskset", "-c", str(cores[host % len(cores)]), *command, *place],
                stdout=stream,
                stderr=stream,
                text=True,
                env=dict(os.environ, HASHFERRY_SECRET=f"the secret of {folder}"),
            )
            stack.callback(stack.enter_context(launcher).kill)
        return launcher.communicate()


def sums(result: str) -> list[tuple[str, str]]:
    return [(evaluation["value"], evaluation["adjoint"]) for evaluation in json.loads(result)["evaluations"]]


def run(binary: Path, hosts: int, processes: int, seconds: float) -> None:
    with tempfile.NamedTemporaryFile("w", suffix=".json") as job:
        example = json.loads(subprocess.check_output([binary, "example", "zipf-9m"]))
        print(json.dumps(example | {"evaluations": EVALUATIONS}), file=job, flush=True)
        command = [str(binary), "solve", job.name, "--json"]
        right = sums(
            subprocess.check_output([*command, "-n", "1", "--no-commit"], stderr=subprocess.DEVNULL, text=True)
        )
        end = time.monotonic() + seconds
        while (began := time.monotonic()) < end:
            result, log = solve_on_hosts([*command, "-n", str(processes)], hosts)
            assert result, log
            print(f"hot: {time.monotonic() - began:.0f} s, {'right' if sums(result) == right else 'wrong'}", flush=True)
            for line in log.splitlines():
                if " is slow " in line or " is left out" in line:
                    print(f"    {line}")
