#!/usr/bin/env python3
"""Says where the time of a propagation went, from the trace and each host's usage that `hosts.py --phases` writes.

All machines meet at every exchange, so they end each phase together, and its long tail lies within its steps. A step
lasts from the end of one exchange to the end of the next. The first table adds up, over a phase's steps, the time until
half of the machines had finished computing, until 90% had, and until the last had. The rest is the exchange itself.
"""

import argparse
import bisect
import json
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from usage import USES

Event = dict[str, Any]
SHARES = [0.5, 0.9, 1.0]
# Machines are the same processes in the trace, from 1.
JOB = 0
# The exchanges that only evaluations have.
REPLAYS = ("forward", "backward", "both ways")


@dataclass
class Step:
    start: int
    end: int
    sent_bytes: int
    # By machine, when its last rank had finished computing.
    arrivals: dict[int, int] = field(default_factory=dict)

    def until(self, share: float) -> int:
        times = sorted(self.arrivals.values()) or [self.start]
        return times[max(round(share * len(times)) - 1, 0)] - self.start


@dataclass
class Machine:
    host: str
    # The trace's times less those of this machine's clock.
    offset: int = 0
    samples: list[tuple[float, dict[str, float]]] = field(default_factory=list)

    def seconds_by(self, use: str, moment: int) -> float:
        """Between two samples, it is taken to grow evenly."""
        times = [time + self.offset for time, _ in self.samples]
        after = min(max(bisect.bisect(times, moment), 1), len(times) - 1)
        share = min(max((moment - times[after - 1]) / (times[after] - times[after - 1]), 0), 1)
        return (1 - share) * self.samples[after - 1][1][use] + share * self.samples[after][1][use]

    def seconds(self, use: str, steps: list[Step]) -> float:
        return self.seconds_by(use, steps[-1].end) - self.seconds_by(use, steps[0].start)


def read_machines(events: list[Event], usages: list[Path]) -> dict[int, Machine]:
    """A host's name in the list must be its own, or start with that and a dot."""
    samples = {
        usage["host"].partition(".")[0]: usage["samples"] for usage in map(json.loads, map(Path.read_text, usages))
    }
    machines = {}
    for event in (event for event in events if event["pid"] != JOB):
        if event["name"] == "process_name":
            host = event["args"]["name"].partition("(")[2].removesuffix(")").partition(".")[0]
            machines[event["pid"]] = Machine(host, samples=samples.get(host, []))
        elif event["name"] == "clock":
            machines[event["pid"]].offset = event["args"]["ts_less_monotonic"]
    return machines


def read_phases(events: list[Event], machines: list[int]) -> dict[str, list[Step]]:
    phases: dict[str, list[Step]] = defaultdict(list)
    phase = "start"
    for event in (event for event in events if event["pid"] == JOB and event["ph"] == "X"):
        if event["name"] in REPLAYS:
            phase = "evaluations"
        elif phase != "evaluations":
            phase = event["args"]["task"] or phase
        step = Step(event["ts"], event["ts"] + event["dur"], event["args"]["bytes"])
        step.arrivals = dict.fromkeys(machines, step.start)
        phases[phase].append(step)
    steps = [step for own in phases.values() for step in own]
    ends = [step.end for step in steps]
    for event in (event for event in events if event["name"] == "computing"):
        end = event["ts"] + event["dur"]
        step = steps[min(bisect.bisect_left(ends, end), len(steps) - 1)]
        step.arrivals[event["pid"]] = min(end, step.end)
    return phases


def show(head: list[str], rows: list[list[str]]) -> None:
    for cells in [head, ["---"] + ["--:"] * (len(head) - 1), *rows]:
        print(f"| {' | '.join(cells)} |")
    print()


def show_tails(phases: dict[str, list[Step]]) -> None:
    rows = []
    for phase, steps in phases.items():
        half, most, last = (sum(step.until(share) for step in steps) / 1e6 for share in SHARES)
        whole = (steps[-1].end - steps[0].start) / 1e6
        times = [f"{seconds:.2f}" for seconds in (half, most, last, whole, last - most, whole - last)]
        rows.append([phase, str(len(steps)), f"{sum(step.sent_bytes for step in steps) / 1e9:.2f}", *times])
    show(["phase", "exchanges", "GB", "half, s", "90%", "last", "whole", "long tail", "after the last"], rows)


def show_uses(phases: dict[str, list[Step]], machines: list[Machine]) -> None:
    rows = []
    for phase, steps in phases.items():
        means = (statistics.mean(machine.seconds(use, steps) for machine in machines) for use in USES)
        rows.append([phase, *(f"{seconds:.2f}" for seconds in means)])
    show(["a mean machine's core-seconds", *USES], rows)


def show_last(steps: list[Step], machines: dict[int, Machine], sent_bytes: Counter[int]) -> None:
    """A slower machine takes more seconds for the same bytes. One with more work has more bytes."""
    lateness: Counter[int] = Counter()
    for step in steps:
        lateness[max(step.arrivals, key=step.arrivals.__getitem__)] += step.until(1.0) - step.until(0.9)

    def figures(number: int) -> list[float]:
        machine = machines[number]
        computing = sum(step.arrivals[number] - step.start for step in steps) / 1e6
        uses = [machine.seconds(use, steps) if machine.samples else 0.0 for use in ("ranks' code", "on disk", "stolen")]
        return [lateness[number] / 1e6, computing, sent_bytes[number] / 1e6, *uses]

    all_figures = {number: figures(number) for number in machines}
    rows = [(f"machine {number - 1}", all_figures[number]) for number, _ in lateness.most_common(3)]
    rows.append(("the median", [statistics.median(column) for column in zip(*all_figures.values(), strict=True)]))
    head = ["came last", "its part of the tail, s", "computing", "sent, MB", "ranks' code", "on disk", "stolen"]
    show(head, [[name, *(f"{figure:.2f}" for figure in own)] for name, own in rows])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("trace", type=Path)
    parser.add_argument("usages", nargs="*", type=Path, help="that run's, from each host")
    args = parser.parse_args()
    events = json.loads(args.trace.read_text())["traceEvents"]
    machines = read_machines(events, args.usages)
    phases = read_phases(events, list(machines))
    show_tails(phases)
    if sampled := [machine for machine in machines.values() if machine.samples]:
        show_uses(phases, sampled)
    sent_bytes: Counter[int] = Counter()
    for event in (event for event in events if event["name"] == "posting"):
        sent_bytes[event["pid"]] += event["args"]["bytes"]
    show_last([step for steps in phases.values() for step in steps], machines, sent_bytes)


if __name__ == "__main__":
    main()
