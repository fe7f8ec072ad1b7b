"""The tables of `scale.py report`."""

import re
from collections.abc import Callable, Iterator
from itertools import pairwise

import memory
from memory import MIB
from recovery import heading, row

from . import verdict
from .plan import OURS, Record

Cells = dict[str, object]
Rows = Callable[[Record, list[Record]], Iterator[Cells]]

# The status is written once a second, from reports that are a heartbeat or two old.
STATUS_LAG_SECONDS = 2


def holds(record: Record) -> list[tuple[float, float]]:
    """When each wait of the ranks for a commit ended, and its length. A status that shows them moving cuts it short."""
    found = []
    for end, length in re.findall(r"\[([\d.]+)s\] the ranks waited ([\d.]+) s", "".join(record["log"])):
        moved = [at for at, _ in record["rounds_by_time"] if at < float(end)]
        found.append((float(end), min(float(length), float(end) - max(moved, default=0) + STATUS_LAG_SECONDS)))
    return found


def running_seconds(waits: list[tuple[float, float]], seconds: float) -> float:
    """The time by a clock that stands still during those waits."""
    return seconds - sum(min(max(seconds - (end - length), 0), length) for end, length in waits)


def seconds_at(reference: Record, round_: int) -> float:
    """The running time in which the run without faults reached that round, between two samples of its status."""
    waits = holds(reference)
    samples = [(running_seconds(waits, at), seen) for at, seen in reference["rounds_by_time"]]
    for (since, first), (until, last) in pairwise(samples):
        if round_ <= last:
            return float(since + (until - since) * (round_ - first) / (last - first))
    return running_seconds(waits, reference["result"]["seconds"]["total"])


def seconds_at_risk(record: Record) -> Iterator[float]:
    """The work that a crash would have lost just before each commit was reported."""
    safe_since, waits = record["seconds_to_join"], holds(record)
    for seconds, round_ in re.findall(r"\[([\d.]+)s\] committed round (\d+)", "".join(record["log"])):
        yield running_seconds(waits, float(seconds)) - safe_since
        safe_since = seconds_at(record, int(round_))


def times(record: Record, _: list[Record]) -> Iterator[Cells]:
    seconds, result = record["result"]["seconds"], record["result"]
    yield {
        "start, s": record["seconds_to_join"],
        "build, s": seconds["build"] - record["seconds_to_join"],
        "evaluation, s": seconds["evaluations"][-1],
        "messages": result["messages"]["max"],
        "links": result["links"]["max"],
        "written, GB": result["disk_bytes_written"] / 1e9,
        "sent, GB": record["network"]["bytes"] / 1e9,
        "most at risk, s": max(seconds_at_risk(record)),
        "waited for commits, s": sum(length for _, length in holds(record)),
    }


def sizes(record: Record, records: list[Record]) -> Iterator[Cells]:
    def worst_and_total_bytes(result: Record) -> tuple[int, int]:
        return result["peak_rss_bytes"]["max"], result["machine_bytes_per_rank"]["total"]

    job, processes = record["plan"]["job"], record["plan"]["processes"]
    worst, total = worst_and_total_bytes(record["result"])
    half = verdict.at_half_the_size(record, records)
    before = worst_and_total_bytes(half["result"]) if half else None
    yield {
        "worst rank, MiB": worst / MIB,
        "ceiling": memory.ceiling_bytes(job, processes) / MIB if job in memory.BYTES_PER_TERM else "",
        "fall from P/2": before[0] / worst if before else "",
        "machine's total a rank, MiB": total / MIB,
        "its fall": before[1] / total if before else "",
        "agent, MiB": record["result"]["agent_peak_rss_bytes"] / MIB,
    }


def undisturbed_before(record: Record, records: list[Record]) -> Record | None:
    """A later run may be of other code, or on a busier host."""
    plan = record["plan"]
    return verdict.undisturbed(records[: records.index(record)], plan["job"], plan["processes"], plan["machines"])


def faults(record: Record, records: list[Record]) -> Iterator[Cells]:
    reference = undisturbed_before(record, records)
    assert reference
    for found in record["faults"]:
        dropped = f", {found['dropped_bytes'] / 1e6:.3g} MB dropped" if "dropped_bytes" in found else ""
        resumed_round = found["round"] - found["rounds_lost"]
        yield {
            "fault": f"{found['fault']} {found['host']}{dropped}",
            "memory, of the peak": f"{found['rss_bytes'] / reference['result']['peak_rss_bytes']['max']:.0%}",
            "named as": found["named"],
            "named after, s": found["seconds_to_name"],
            "resumed after a further, s": found["seconds_to_resume"],
            "rounds lost": found["rounds_lost"],
            "work lost, s": round(seconds_at(reference, found["round"]) - seconds_at(reference, resumed_round), 1),
            "redone in, s": found.get("seconds_to_catch_up", ""),
        }


def width(record: Record, records: list[Record]) -> Iterator[Cells]:
    worst_mib = record["result"]["peak_rss_bytes"]["max"] / MIB
    yield {"launching, s": record["seconds_to_launch"], **next(times(record, records)), "worst rank, MiB": worst_mib}


def slow(record: Record, records: list[Record]) -> Iterator[Cells]:
    for run in filter(None, (undisturbed_before(record, records), record)):
        cells = next(times(run, records))
        yield {
            "round trip when idle, ms": run["idle_round_trip_ms"],
            "loss": f"{run['plan']['loss_percent']:g}%",
            **{name: cells[name] for name in ("start, s", "build, s", "evaluation, s")},
            "segments resent": run["network"]["resent_segments"],
        }


def against_mpi(record: Record, _: list[Record]) -> Iterator[Cells]:
    plan, seconds = record["plan"], record["result"]["seconds"]
    build, evaluation = seconds["build"] - record.get("seconds_to_join", 0), seconds["evaluations"][-1]
    yield {
        "layers": plan["layers"],
        "program": plan["program"] if plan["program"] == OURS else "MPI " + plan["program"].replace("--", ""),
        "start and end, s": seconds["total"] - build - evaluation,
        "build a layer, ms": 1000 * build / plan["layers"],
        "evaluation a layer, ms": 1000 * evaluation / plan["layers"],
        "worst rank, MiB": record["result"]["peak_rss_bytes"]["max"] / MIB,
        "the whole host, GiB": record["host"]["memory_bytes"] / (1 << 30),
    }


TABLES: list[tuple[str, Rows]] = [
    ("growth", sizes),
    ("growth", times),
    ("faults", faults),
    ("width", width),
    ("slow", slow),
    ("mpi", against_mpi),
]


def shown(cell: object) -> object:
    return f"{cell:,.0f}" if isinstance(cell, int | float) and cell >= 100 else cell


def print_tables(records: list[Record], only_step: str | None = None) -> None:
    latest = [record for record in verdict.latest(records) if only_step in (None, record["plan"]["step"])]
    for step, rows in TABLES:
        table = [
            {"job": f"`{plan['job']}`", "P": plan["processes"], "machines": plan["machines"], **cells}
            for record in latest
            if (plan := record["plan"])["step"] == step and "error" not in record
            for cells in rows(record, records)
        ]
        if table:
            print(f"\n{step}:\n")
            heading(*table[0])
            for cells in table:
                row(*map(shown, cells.values()))
    for record in latest:
        for miss in verdict.misses(record, records):
            print("\nmissed: {step}, {job}, {program}, P = {processes}:".format(**record["plan"]), miss)
