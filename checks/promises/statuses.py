"""Holds what `hashferry status` showed on each host against the log, and against what then survived."""

import itertools
import re
from collections.abc import Iterator

from record import RESTART, Event, address, begun_at, logged, of_kind, of_launch, periods, reached

# How far the status of a job that runs may be behind its log. The manual gives no figure.
LAG_S = 2.0
NAMED = re.compile(r"rank (\d+) on (\S+) is (.+?) in round (\d+)")


def culprit_of(status: Event) -> tuple[str, ...] | None:
    """In the words of the log. The machine's number must be that of the host."""
    culprit = (status["shown"] or {}).get("culprit")
    if not culprit or culprit["host"] != address(culprit["machine"]):
        return None
    return str(culprit["rank"]), culprit["host"], culprit["fault"].replace("_", " "), str(culprit["round"])


def commits(events: list[Event]) -> Iterator[str]:
    for at, status in enumerate(events):
        if status["kind"] != "status" or not status["shown"]:
            continue
        shown, is_over = status["shown"]["committed_round"], status["due"] in ("stopped", "finished")
        until = status["since"] - (0 if is_over else LAG_S)
        reported = max(reached([event for event in of_launch(events, status) if event["time"] < until]), default=0)
        if (shown or 0) < reported:
            yield f"host {status['machine']} showed the commit {shown}, after it had reported {reported}"
        later = itertools.dropwhile(lambda event: event["kind"] not in ("fault", "launch"), events[at:])
        if (rounds := begun_at(list(later))) and min(rounds) < (shown or 0):
            yield f"host {status['machine']} showed the commit {shown}, and the job resumed from {min(rounds)}"


def states(events: list[Event]) -> Iterator[str]:
    for status in of_kind(events, "status"):
        where, shown = f"on host {status['machine']}, status", status["shown"]
        if not shown:
            yield f"{where} failed: {status['stderr']}"
        elif status["due"] not in (None, shown["state"]):
            yield f"{where} called a job that was {status['due']} {shown['state']}: {shown}"
        elif any(shown[size] != events[0][size] for size in ("processes", "machines")):
            yield f"{where} has the wrong sizes: {shown}"
        if status["is_changed"]:
            yield f"{where} changed the folder"


def culprits(events: list[Event]) -> Iterator[str]:
    for fault, *rest in periods(events, "fault"):
        looks = of_kind(rest, "status")
        # A host that was cut off knew of another round than the rest.
        errors = {named.groups() for _, line in logged(rest, RESTART) if (named := NAMED.match(line))}
        for status in looks:
            if errors and status["due"] == "running" and culprit_of(status) not in errors:
                yield f"the log named {errors}, and the status on host {status['machine']} is {status['shown']}"
        if fault["words"] == ["stopped"]:
            ((rank, machine),) = fault["victims"]
            waiting = [each for each in looks if each["shown"] and each["shown"]["state"] == "waiting"]
            due = (str(rank), address(machine), "stopped")
            knowing = {each["machine"] for each in waiting if (culprit_of(each) or ())[:3] == due}
            if unaware := sorted({each["machine"] for each in looks} - knowing):
                yield f"the hosts {unaware} never showed that the job waited for the suspended rank {rank}"


def violations(events: list[Event]) -> Iterator[tuple[int, str]]:
    yield from ((53, what) for judge in (commits, states, culprits) for what in judge(events))
