"""A trial's record: what was done to a job and what came back, with times, kept outside its state folder."""

import contextlib
import itertools
import json
import re
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

Event = dict[str, Any]

COMMIT = re.compile(r"\] committed round (\d+)")
# Until a job is known to fit, its commits are called a saved count.
SAVED = re.compile(r"\] (?:committed|count saved at) round (\d+)")
RESUME = re.compile(r"\] resumed from round (\d+)")
BEGUN = re.compile(r"\] (?:started$|resumed from round (?=\d))(\d*)")
RESTART = re.compile(r"\] restart \d+: (.*)")
WAITING = re.compile(r"\] waiting: (rank .*)")
WAITED = re.compile(r"\] the ranks waited ([\d.]+) s for a commit")
WAIVER = re.compile(r"\] warning: commits are slow.* a crash may lose (\d+) s")
DEADLOCK = re.compile(r"(rank \d+ on \S+ is deadlocked.*)")
ONLY_HALF = re.compile(r"error: (only half) of the job's folders have a vote")
FULL_DISK = re.compile(r"error: .*(machine-\d).*disk/state/.*No space left")
CULPRIT = re.compile(r"rank (\d+) on machine-(\d+) is (dead|stopped|cut off|absent|deadlocked|stalled) in round (\d+)")


class Recorder:
    """Appends events to `events.jsonl`, from any thread."""

    def __init__(self, folder: Path) -> None:
        self.events: list[Event] = []
        self._file = (folder / "events.jsonl").open("a", buffering=1)
        self._lock = threading.Lock()

    def add(self, kind: str, **fields: Any) -> None:
        with self._lock:
            event = {"time": time.time(), "kind": kind, **fields}
            self._file.write(json.dumps(event) + "\n")
            self.events.append(event)

    @contextlib.contextmanager
    def expecting(
        self, statement: int, name: str, says: Sequence[str] = (), never: Sequence[str] = ()
    ) -> Iterator[None]:
        """Meanwhile, some line of standard error must match each pattern of `says`, and none any of `never`."""
        self.add("expect", statement=statement, name=name, says=says, never=never)
        yield
        self.add("expected")


def address(machine: int) -> str:
    return f"127.0.0.{machine + 1}"


def read_events(folder: Path) -> list[Event]:
    return [json.loads(line) for line in (folder / "events.jsonl").read_text().splitlines()]


def of_kind(events: list[Event], kind: str) -> list[Event]:
    return [event for event in events if event["kind"] == kind]


def of_launch(events: list[Event], mark: Event) -> list[Event]:
    return [event for event in events if event.get("launch") == mark["launch"]]


def periods(events: list[Event], kind: str) -> list[list[Event]]:
    """The events from each one of this kind up to the next."""
    starts = [index for index, event in enumerate(events) if event["kind"] == kind]
    return [events[start:end] for start, end in itertools.pairwise([*starts, len(events)])]


def asked_token(events: list[Event]) -> str:
    """What the last refusal has printed for `--take-over` or `--accept-loss`."""
    return logged(events, re.compile(r"--(?:take-over|accept-loss)=(\w+)"))[-1][1]


def logged(events: list[Event], pattern: re.Pattern[str]) -> list[tuple[float, str]]:
    """The time and first group of each line of standard error that matches."""
    return [
        (event["time"], found[1]) for event in of_kind(events, "stderr") if (found := pattern.search(event["line"]))
    ]


def begun_at(events: list[Event]) -> list[int]:
    """The round that each attempt began at. One that "started" began at 0."""
    return [int(round_ or 0) for _, round_ in logged(events, BEGUN)]


def reached(events: list[Event]) -> list[int]:
    """Each round that is said to be stored, by a commit or by an attempt that begins there."""
    return begun_at(events) + [int(round_) for _, round_ in logged(events, SAVED)]


def printed(events: list[Event], field: str) -> list[Any]:
    """The JSON objects on standard output that have this field."""
    return [value for event in of_kind(events, "stdout") if field in (value := json.loads(event["line"]))]
