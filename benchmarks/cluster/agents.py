"""hashferry on the machines, with one command on each, as docs/cluster.md has it."""

import json
import secrets
import subprocess
import time
from pathlib import Path
from typing import Any

from contenders import Result, RunError
from recovery import Run

from .network import Machine, Network
from .plan import Plan

# How long after the first host has printed the result the others may take.
FAREWELL_SECONDS = 60


class Agents:
    """The last machine is the observer: its log and status stand for the job's, so no fault may strike it."""

    def __init__(self, plan: Plan, network: Network, job: Path, folder: Path) -> None:
        self.folder, self.machines = folder, network.machines
        secret = folder / "secret"
        secret.write_text(secrets.token_urlsafe())
        self.arguments = [plan.binary, "solve", str(job), "-n", str(plan.processes), "--hosts", network.hosts]
        self.arguments += ["--secret-file", str(secret), "--json", *plan.options]
        self.others: dict[int, subprocess.Popen[bytes]] = {}
        for machine in self.machines:
            self.state(machine).mkdir()

    def state(self, machine: Machine) -> Path:
        return self.folder / machine.name

    def command(self, machine: Machine) -> list[str]:
        folder = [] if "--no-commit" in self.arguments else ["--dir", str(self.state(machine))]
        return [*machine.enter, *self.arguments, *folder]

    def start(self, machine: Machine) -> None:
        state = self.state(machine)
        with state.with_suffix(".json").open("w") as output, state.with_suffix(".log").open("a") as log:
            self.others[machine.number] = subprocess.Popen(self.command(machine), stdout=output, stderr=log)

    def start_all(self) -> None:
        self.first_launched = time.monotonic()
        for machine in self.machines[:-1]:
            self.start(machine)
        self.observer = Run(self.command(self.machines[-1]))

    def status(self) -> dict[str, Any]:
        """It is a second or two old, and empty at first."""
        command = [self.arguments[0], "status", "--dir", str(self.state(self.machines[-1])), "--json"]
        return dict(json.loads(subprocess.run(command, capture_output=True).stdout or "{}"))

    def is_running(self) -> bool:
        return self.observer.launcher.poll() is None

    def result(self) -> Result:
        """Waits for the end, at which every host that is still there must have the same answer."""
        result: Result = self.observer.next_json()
        for number, agent in self.others.items():
            state = self.state(self.machines[number])
            if agent.wait(FAREWELL_SECONDS):
                last_words = state.with_suffix(".log").read_text()[-2000:]
                raise RunError(f"{state.name} exited with {agent.returncode}:\n{last_words}")
            if json.loads(state.with_suffix(".json").read_text())["evaluations"] != result["evaluations"]:
                raise RunError(f"{state.name} has another answer than the last machine")
        return result
