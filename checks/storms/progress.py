"""What the log reports as safe must stay so, and the job must go on once its faults have healed."""

import math
import re
from collections.abc import Iterator

from hosts import Event
from trial import PROGRESS

BEGUN = re.compile(r"\] (?:started$|resumed from round (?=\d))(\d*)")
SAFE = {
    "COMMIT": re.compile(r"\] (?:committed|count saved at) round (\d+)"),
    "PARITY": re.compile(r"\] parity covers round (\d+)"),
    "SAVE": re.compile(r"\] local save of round (\d+)"),
}
# A host that wakes from one of these prints the lines that it has missed.
DELAYING = ("freeze", "stutter", "cut", "flap", "lossy", "lasting", "lose_reader")


def losses(events: list[Event]) -> Iterator[str]:
    """Parity and a local save bind the next start. A save does not if the log has given it up."""
    safe, late_until = dict[str, int](), dict[int, float]()
    for event in events:
        kind, line = event["kind"], event.get("line", "")
        if kind in ("fault", "healed") and event["name"].startswith(DELAYING):
            late_until[event["hosts"][0]] = event["time"] + 3 if kind == "healed" else math.inf
        elif kind in ("anew", "resize") or "builds again" in line:
            safe.clear()
        elif kind not in ("log", "page") or event["time"] < late_until.get(event["host"], 0):
            continue
        elif begun := BEGUN.search(line):
            lost = [name for name, round_ in safe.items() if round_ > int(begun[1] or 0)]
            yield from (f"{event['time']:.1f}s {name} LOST: {line} after round {safe[name]}" for name in lost)
            safe = {"COMMIT": safe.get("COMMIT", 0)}
        elif "going back" in line or "from parity" in line:
            safe.pop("SAVE", None)
        else:
            for name, pattern in SAFE.items():
                safe |= {name: max(safe.get(name, 0), int(found[1]))} if (found := pattern.search(line)) else {}


def longest_gap(events: list[Event]) -> float:
    """From the moment at which all faults have healed to the next sign of progress."""
    worst, open_faults, since = 0.0, 0, None
    for event in events:
        kind = event["kind"]
        if kind == "fault" and not event["name"].startswith("restart"):
            open_faults, since = open_faults + 1, None
        elif kind == "healed":
            open_faults -= 1
            since = None if open_faults else event["time"]
        elif kind in ("straggler", "anew"):
            since = None
        elif since and kind != "page" and (kind in ("answer", "out") or PROGRESS.search(event.get("line", ""))):
            worst, since = max(worst, event["time"] - since), None
    return worst
