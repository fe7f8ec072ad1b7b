"""Three clients of `solve --serve` stream points, while each host in turn is destroyed, frozen or cut off."""

import shutil
import time
from collections.abc import Callable
from itertools import pairwise
from signal import SIGTERM

from case import Case
from faults import dropping, suspended
from fleet import IN_FLIGHT, Client
from launch import Launch, descendants
from neighbours import LOSSES
from record import address, of_kind

REPLIES, GAPS = 87, 88
GAP_S, DEFAULT_TIMEOUT_S = 10.0, 30


class Service:
    """The hosts' addresses start at the second, since calls on loopback come from the first."""

    def __init__(self, case: Case, hosts: int, timeout_s: float) -> None:
        self.case, self.timeout_s, self.names = case, timeout_s, [address(1 + machine) for machine in range(hosts)]
        self.hosts = {machine: self.start(machine) for machine in range(hosts)}
        self.clients = [self.connect(case.random.choice(self.names)) for _ in range(3)]

    def start(self, machine: int) -> Launch:
        return self.case.start_host(self.names, machine, f"--serve --dir host-{machine} --timeout {self.timeout_s}s")

    def connect(self, host: str) -> Client:
        command = [self.case.binary, "ask", "job.json", "--hosts", host, "--secret-file", "secret"]
        self.case.launches.append(launch := Launch(command, self.case.folder, self.case.recorder))
        self.case.recorder.add("stream", launch=launch.number, asked=None)
        return Client(self.case, launch)

    def await_answers(self) -> None:
        """More than can have been under way."""
        due = [(client, client.lines + IN_FLIGHT + 2) for client in self.clients]
        self.case.wait("answers", lambda: all(client.lines >= lines for client, lines in due))

    def settle(self) -> None:
        while True:
            self.case.wait("ranks on every host", lambda: all(host.ranks() for host in self.hosts.values()))
            before = [host.ranks() for host in self.hosts.values()]
            self.await_answers()
            if all(before) and before == [host.ranks() for host in self.hosts.values()]:
                return

    def strike(self, machine: int, how: str) -> None:
        """The fault lasts until every client has had further answers."""
        name = f"{how} host {machine}"
        if how == "destroy":
            self.case.kill(name, [self.hosts.pop(machine)])
            shutil.rmtree(self.case.folder / f"host-{machine}")
            self.await_answers()
            self.hosts[machine] = self.start(machine)
            return
        self.case.recorder.add("fault", name=name)
        # After a "split", the clients still hear it.
        others = [other for other in range(how == "split", 1 + len(self.names)) if other != 1 + machine]
        pairs = [pair for other in others for pair in ((1 + machine, other), (other, 1 + machine))]
        launcher = self.hosts[machine].launcher.pid
        with suspended([launcher, *descendants(launcher)]) if how == "freeze" else dropping(pairs):
            self.await_answers()

    def longest_gap(self, since: int) -> float:
        """Of any client, from its last line before so many events."""
        start, lines = self.case.recorder.events[since - 1]["time"], of_kind(self.case.recorder.events, "stdout")
        own = ([line["time"] for line in lines if line["launch"] == client.launch.number] for client in self.clients)
        return float(max(end - begin for times in own for begin, end in pairwise(times) if end > start))

    def finish(self) -> None:
        for client in self.clients:
            client.end(REPLIES)
            self.case.finish([client.launch])
        self.case.random.choice(list(self.hosts.values())).launcher.send_signal(SIGTERM)
        self.case.finish(list(self.hosts.values()), 75)


def each_host(case: Case, timeout_s: float, judge_gap: Callable[[str, float], None]) -> None:
    service = Service(case, case.random.randint(4, 5), timeout_s)
    ways = case.random.sample(["destroy", "freeze", "cut", "split"], 4)
    service.settle()
    with case.recorder.expecting(REPLIES, "a fault of each host", never=LOSSES):
        for machine in range(len(service.names)):
            time.sleep(case.random.uniform(0, 0.5))
            seen, how = len(case.recorder.events), ways[machine % len(ways)]
            service.strike(machine, how)
            service.settle()
            judge_gap(f"{how} host {machine}", service.longest_gap(seen))
    service.finish()


def clients(case: Case) -> None:
    each_host(case, case.timeout_s, lambda _name, _gap: None)


def named_clients(case: Case) -> None:
    """At the default timeout. The undisturbed run's whole time stands for an evaluation."""

    def judge_gap(name: str, gap: float) -> None:
        case.recorder.add("deadline", statement=GAPS, name=name, took=gap, limit=GAP_S + case.calm_s)

    each_host(case, DEFAULT_TIMEOUT_S, judge_gap)
