"""Faults of single connections between agents, while all others carry on."""

import contextlib
import re
import subprocess
import time
from dataclasses import dataclass, replace
from signal import SIGKILL

from faults import announce, filtering, on_machines, suspended, until_named
from launch import send
from record import COMMIT, RESTART, logged
from trial import TIMEOUT_S, Trial

# Larger than any packet of a handshake.
HANDSHAKE_BYTES = 300


@dataclass(frozen=True, order=True)
class Connection:
    machines: tuple[int, int]  # the lower first
    ports: tuple[int, int]

    def rules(self, verdict: str, ways: tuple[int, ...] = (0, 1)) -> str:
        ends = [(f"127.0.0.{machine + 1}", port) for machine, port in zip(self.machines, self.ports, strict=True)]
        return "".join(
            f"ip saddr {source} tcp sport {sport} ip daddr {target} tcp dport {dport} {verdict}\n"
            for (source, sport), (target, dport) in ((ends[way], ends[1 - way]) for way in ways)
        )


def established() -> list[Connection]:
    """Those of this network namespace that join two machines, by pair and then from the quietest to the busiest."""
    listing = subprocess.run(["ss", "-HtniO", "state", "established"], capture_output=True, text=True, check=True)
    found = []
    for line in listing.stdout.splitlines():
        (a, a_port), (b, b_port) = (map(int, end) for end in re.findall(r"127\.0\.0\.(\d+):(\d+)", line))
        traffic = sum(map(int, re.findall(r"bytes_(?:sent|received):(\d+)", line)))
        found += [((a - 1, b - 1), traffic, (a_port, b_port))] * (a < b)
    return [Connection(machines, ports) for machines, _, ports in sorted(found)]


def fault_one(trial: Trial, place: int) -> None:
    """The fault stays until the job has committed without that connection."""
    listed = established()
    connection = listed[place % len(listed)]
    verdict, ways = trial.random.choice(
        [("drop", (0, 1)), ("drop", (0,)), ("drop", (1,)), ("reject with tcp reset", (0, 1))]
    )
    name = f"{verdict} on connection {place} of {len(listed)}, {connection}, ways {ways}"
    announce(trial, name, on_machines(trial, *connection.machines), ["cut off"])
    with filtering(connection.rules(verdict, ways)):
        seen, start = len(trial.recorder.events), time.time()
        # Commits that were under way prove nothing.
        time.sleep(1)
        later = len(trial.recorder.events)
        trial.wait(
            "a culprit or a commit",
            lambda: logged(trial.recorder.events[seen:], RESTART) or logged(trial.recorder.events[later:], COMMIT),
        )
        trial.recorder.add("deadline", statement=31, name=name, took=time.time() - start, limit=TIMEOUT_S + 2)
        time.sleep(max(0, start + TIMEOUT_S + 2 - time.time()))
        trial.wait_for_progress()


def fault_new_ones(trial: Trial, is_fetching: bool) -> None:
    """Old connections carry on. New ones between two machines never open, or open and then bring nothing."""
    a, b, c = trial.random.sample(range(trial.machines), 3)
    how = trial.random.choice(["tcp flags syn / syn,ack", f"meta length > {HANDSHAKE_BYTES}"])
    spared = "".join(connection.rules("accept") for connection in established())
    rules = "".join(f"ip saddr 127.0.0.{x + 1} ip daddr 127.0.0.{y + 1} {how} drop\n" for x, y in ((a, b), (b, a)))
    name, third = f"drop {how} on new connections of {a} and {b}", on_machines(trial, c)
    name += f", and {'freeze machine' if is_fetching else 'kill a rank of'} {c}"
    # The frozen machine's ranks may move to either end, and be cut off there.
    moved = [replace(process, machine=end) for process in third for end in (a, b)] * is_fetching
    announce(trial, name, on_machines(trial, a, b, c) + moved, ["cut off", "dead", "stopped"])
    ends = re.compile(rf"(on machine-[{a}{b}] is cut off)")
    killed = [process for process in third if process.rank is not None][:1]
    blame = rf"\d+ on machine-{c} is (cut off|stopped)" if is_fetching else rf"{killed[0].rank} on machine-{c} is dead"
    wrong = rf"\] restart \d+: rank (?!{blame}|\d+ on machine-[{a}{b}] is cut off)"
    with (
        trial.recorder.expecting(10, name, never=[wrong]),
        filtering(spared + rules),
        contextlib.ExitStack() as stack,
    ):
        with until_named(trial):
            if is_fetching:
                stack.enter_context(suspended([process.pid for process in third]))
            else:
                send([killed[0].pid], SIGKILL)
        seen, start = len(trial.recorder.events), time.time()
        trial.wait("the name of either end", lambda: logged(trial.recorder.events[seen:], ends))
        trial.recorder.add("deadline", statement=31, name=name, took=time.time() - start, limit=2 * TIMEOUT_S + 2)


def connections(trial: Trial) -> None:
    trial.start()
    trial.settle()
    for place in range(len(established())):
        fault_one(trial, place)
        trial.settle()
    trial.release()
    trial.finish(0)


def openings(trial: Trial) -> None:
    trial.start()
    for is_fetching in (False, True) * 2:
        trial.settle()
        fault_new_ones(trial, is_fetching)
    trial.settle()
    trial.release()
    trial.finish(0)
