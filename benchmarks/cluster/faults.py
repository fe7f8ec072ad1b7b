"""Strikes machines when a job's memory is at its peak, and times what follows."""

import os
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass

from contenders import RunError
from recovery import STARTED, children

from .agents import Agents
from .disk import VolatileDisk, dropped_bytes, file_bytes, file_sizes
from .network import Machine, Network
from .plan import Record

NAMED = r"restart \d+: (rank \d+ on (\S+) is [a-z ]+) in round (\d+)"
STATUS_POLL_SECONDS = 0.1
# Short enough to catch a write before its sync.
DISK_POLL_SECONDS = 0.001
# Power is cut in the first commit after this share of the build's time, since there is then something to lose.
LATE_IN_THE_BUILD = 0.8


class JobEndedError(Exception):
    """It ended before the moment that was waited for."""


def family(pid: int) -> list[int]:
    return [pid, *(member for child in children(pid) for member in family(child))]


def send(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def round_at(reference: Record, share_of_build: float) -> int:
    """The first round that the run without faults showed after that time."""
    seconds = share_of_build * reference["result"]["seconds"]["build"]
    return int(min((round_ for at, round_ in reference["rounds_by_time"] if at >= seconds), default=0))


@dataclass
class Saboteur:
    network: Network
    agents: Agents
    reference: Record
    disk: VolatileDisk | None

    def wait_until(self, has_come: Callable[[], bool], poll_seconds: float) -> None:
        while self.agents.is_running():
            if has_come():
                return
            time.sleep(poll_seconds)
        raise JobEndedError

    def wait_for_status(self, field: str, least: int) -> None:
        self.wait_until(lambda: self.agents.status().get(field, -1) >= least, STATUS_POLL_SECONDS)

    def wait_for_moment(self, fault: str, machine: Machine) -> None:
        # Without a commit the job would merely start again, which tests no recovery.
        self.wait_for_status("committed_round", 1)
        self.wait_for_status("round", round_at(self.reference, LATE_IN_THE_BUILD if fault == "power" else 1))
        if fault == "power":
            state = self.agents.state(machine)
            # The status file's length also changes, by a few bytes.
            enough_bytes = file_bytes(state) + 4096
            self.wait_until(lambda: file_bytes(state) > enough_bytes, DISK_POLL_SECONDS)

    def strike(self, fault: str, machine: Machine) -> Iterator[Record]:
        """Yields once the fault holds, and again once it is undone. A destroyed machine never returns."""
        state, agent = self.agents.state(machine), self.agents.others[machine.number]
        processes = family(agent.pid)
        if fault == "pause":
            send(processes, signal.SIGSTOP)
            yield {}
            send(processes, signal.SIGCONT)
            yield {}
            return

        # Unplugged first, so that nobody hears its sockets close.
        self.network.set_plugged(machine, False)
        if fault == "cut":
            yield {}
            self.network.set_plugged(machine, True)
            yield {}
            return

        send(processes, signal.SIGSTOP)
        written = file_sizes(state)
        if fault == "power" and self.disk:
            self.disk.lose_power()
        send(processes, signal.SIGKILL)
        self.agents.others.pop(machine.number).wait()
        if fault == "destroy":
            shutil.rmtree(state)
            yield {}
            yield {}
            return

        yield {}
        assert self.disk
        self.disk.regain_power()
        dropped = dropped_bytes(written, state)
        self.network.set_plugged(machine, True)
        self.agents.start(machine)
        yield {"dropped_bytes": dropped}

    def measure(self, fault: str, machine: Machine, findings: list[Record]) -> None:
        """Fills in its finding as it goes, so that a run that fails keeps what it has seen."""
        self.wait_for_moment(fault, machine)
        status, observer = self.agents.status(), self.agents.observer
        found = {"fault": fault, "host": machine.name, "rss_bytes": status["rss_bytes"]}
        findings.append(found)
        phases, struck = self.strike(fault, machine), time.monotonic()
        next(phases)
        named, culprit = observer.wait_for(NAMED)
        found |= {"named": culprit[1], "round": int(culprit[3]), "seconds_to_name": named - struck}
        if culprit[2] != machine.name:
            raise RunError(f"{fault} struck {machine.name}, but the log says: {culprit.string}")
        found |= next(phases)
        resumed, start = observer.wait_for(STARTED)
        found |= {"seconds_to_resume": resumed - named, "rounds_lost": found["round"] - int(start[1] or 0)}
        self.wait_for_status("round", found["round"] + 1)
        found["seconds_to_catch_up"] = time.monotonic() - resumed
