"""Holds a run against the right answer, the limits, and the other runs on file."""

import json
from collections.abc import Iterator

import contenders
import memory

from .plan import OURS, Record

JOIN_LIMIT_SECONDS = 60
KIND = ("step", "job", "layers", "processes", "machines", "program", "round_trip_ms", "loss_percent", "packet_us")


def latest(records: list[Record]) -> list[Record]:
    """The last run of each kind, in the order of the tables."""
    by_kind = {(*(r["plan"].get(name) or 0 for name in KIND), *r["plan"]["victims"]): r for r in records}
    return [by_kind[kind] for kind in sorted(by_kind)]


def find(records: list[Record], **wanted: object) -> Record | None:
    """The last run that reached its end with such a plan."""
    return next((r for r in reversed(records) if "result" in r and wanted.items() <= r["plan"].items()), None)


def undisturbed(records: list[Record], job: str, processes: int, machines: int) -> Record | None:
    return find(records, step="growth", job=job, processes=processes, machines=machines)


def at_half_the_size(record: Record, records: list[Record]) -> Record | None:
    plan = record["plan"]
    return undisturbed(records, plan["job"], plan["processes"] / 2, plan["machines"] / 2)


def memory_point(record: Record) -> Record:
    """A run as memory.py keeps it."""
    result = record["result"]
    worst = {name: result[name]["max"] for name in ("peak_rss_bytes", "routing_bytes", "traffic_bytes")}
    return {**worst, "machine_bytes_per_rank": result["machine_bytes_per_rank"]}


def wrong_answers(record: Record, records: list[Record]) -> Iterator[str]:
    plan, result = record["plan"], record["result"]
    if plan["layers"]:
        # No answer is on file for a job that is cut short, so the two programs check each other.
        ours = find(records, job=plan["job"], layers=plan["layers"], program=OURS)
        right = ours["result"] if ours else result
    else:
        right = memory.right_answer(plan["job"])
    try:
        contenders.check(record["job"], result, right)
    except contenders.RunError as error:
        yield str(error)
    other = find(records, step="growth", job=plan["job"], layers=plan["layers"], processes=plan["processes"])
    # As text, because 0.0 equals -0.0.
    if other and json.dumps(result["evaluations"]) != json.dumps(other["result"]["evaluations"]):
        yield "other bits than in `growth`"


def misses(record: Record, records: list[Record]) -> list[str]:
    if "error" in record:
        return [" ".join(record["error"].split())[:400]]
    plan, found = record["plan"], list(wrong_answers(record, records))
    if plan["program"] != OURS:
        return found
    if unstruck := list(plan["victims"])[len(record["faults"]) :]:
        found.append(f"the job ended before {', '.join(unstruck)}")
    if (restarts := record["result"]["restarts"]) != len(record["faults"]):
        found.append(f"{restarts} restarts for {len(record['faults'])} faults")
    if record["seconds_to_join"] > JOIN_LIMIT_SECONDS:
        found.append(f"not joined within {JOIN_LIMIT_SECONDS} s")
    if plan["step"] == "growth" and plan["job"] in memory.BYTES_PER_TERM:
        half = at_half_the_size(record, records)
        found += memory.misses(plan["job"], plan["processes"], memory_point(record), half and memory_point(half))
    return found
