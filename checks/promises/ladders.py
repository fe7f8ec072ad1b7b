"""Jobs under `solve --fit`, which climb a ladder of cut-offs while faults hit them."""

import itertools
import json
import re
import shutil
import time
from collections.abc import Iterator
from random import Random

import noisy
from case import Case
from growth import halt, unsynced
from launch import Launch
from record import BEGUN, Event, address, logged, of_kind, periods, printed
from shapes import Shape, kicked_ring

RUNG = re.compile(r"\] min_coefficient (\S+): value (\S+) .*, (\d+) terms")
GIVEN_UP = re.compile(r"\] min_coefficient (\S+) does not fit")
MOST_HITS = 8


def shape(draw: Random) -> Shape:
    """The ladder gets this job without its cut-off."""
    job = kicked_ring(draw) | {"min_coefficient": 0.01}
    if draw.random() < 0.6:
        job = noisy.with_lists(draw, noisy.with_noise(draw, job, 0.004))
    return Shape(job, draw.randint(5, 7), draw.choice([None, None, 20]))


def fitting(case: Case) -> int:
    """Writes the ladder's job, and returns its budget."""
    (case.folder / "ladder.json").write_text(json.dumps(case.job | {"min_coefficient": None}))
    budget = case.random.randint(7 << 20, 11 << 20)
    case.recorder.add("ladder", bytes=budget)
    return budget


def climbs(case: Case, launch: Launch) -> bool:
    """Waits for a rung of a new attempt. Half of the faults then come at once, before its commit."""
    seen = len(case.recorder.events)

    def has_climbed() -> bool:
        fresh = case.recorder.events[seen:]
        return bool(logged(list(itertools.dropwhile(lambda event: not logged([event], BEGUN), fresh)), RUNG))

    case.wait("a rung", lambda: launch.has_ended() or has_climbed())
    time.sleep(case.random.choice([0, case.random.uniform(0, 0.3)]))
    return not launch.has_ended()


def run_plainly(case: Case) -> None:
    for result in printed(periods(case.recorder.events, "ladder")[-1], "ladder")[:1]:
        (case.folder / "plain.json").write_text(json.dumps(case.job | {"min_coefficient": result["min_coefficient"]}))
        case.recorder.add("plain", result=case.output(f"solve plain.json -n {case.processes} --no-commit"))


def on_machines(case: Case) -> None:
    """First one machine's syncs hang. At the end, the folder is asked again under another budget."""
    budget, options = fitting(case), f"--fit --dir state --machines {case.random.randint(2, 3)}"
    seen, launch = len(case.recorder.events), case.start(f"{options} --memory {budget}", "ladder.json")
    case.wait("the start", lambda: logged(case.recorder.events[seen:], BEGUN))
    with unsynced(case, launch, "a ladder's result"):
        pass
    for _ in range(MOST_HITS):
        if case.random.random() < 0.5 and launch.ranks():
            case.kill_a_rank(launch)
        else:
            halt(case, launch)
            launch = case.start(f"{options} --memory {budget}", "ladder.json")
        if not climbs(case, launch):
            break
    case.finish([launch])
    case.finish([case.start(f"{options} --memory {2 * budget}", "ladder.json")])
    run_plainly(case)


def on_hosts(case: Case) -> None:
    """Of five hosts, one is wiped and returns, and one is then destroyed for good."""
    budget, hosts = fitting(case), [address(machine) for machine in range(5)]

    def start(machine: int) -> Launch:
        return case.start_host(hosts, machine, f"--fit --dir host-{machine} --memory {budget}", "ladder.json")

    launches = {machine: start(machine) for machine in range(len(hosts))}
    for how in ("wipe", "destroy", "kill a rank", "kill a rank"):
        victim = case.random.choice(sorted(launches)[how == "destroy" :])
        if not climbs(case, launches[0]):
            break
        if how == "kill a rank":
            case.kill_a_rank(launches[victim])
            continue
        case.kill(f"{how} host {victim}", [launches.pop(victim)])
        shutil.rmtree(case.folder / f"host-{victim}")
        if how == "wipe":
            launches[victim] = start(victim)
    case.finish(list(launches.values()))
    run_plainly(case)


def violations(case: list[Event]) -> Iterator[tuple[int, str]]:
    if not (results := printed(case, "ladder")) or of_kind(case, "stuck"):
        return
    (plain,), first = (event["result"] for event in of_kind(case, "plain")), results[0]
    for result, field in itertools.product(results, ("terms", "pairs", "evaluations")):
        if repr(result[field]) != repr(plain[field]) or result["ladder"] != first["ladder"]:
            yield 76, f"at a cut-off of {result['min_coefficient']}, the {field} are not those of a plain job"
    if first["peak_rss_bytes"]["max"] > of_kind(case, "ladder")[0]["bytes"]:
        yield 76, f"a ladder took {first['peak_rss_bytes']['max']} bytes, which is over its budget"
    # Other hosts print the same lines, with delays of their own.
    commands = {event["launch"]: " ".join(event["command"]) for event in case if "command" in event}
    own = [event for event in case if not re.search("--machine [^0]", commands.get(event.get("launch"), ""))]
    rungs = {rung["min_coefficient"]: (rung["value"], rung["terms"]) for rung in first["ladder"]}
    given_up, climbed = {float(cut_off) for _, cut_off in logged(own, GIVEN_UP)}, list[float]()
    for found in filter(None, (RUNG.search(event["line"]) for event in of_kind(own, "stderr"))):
        if (cut_off := float(found[1])) in climbed and cut_off != climbed[-1]:
            yield 77, f"the rung at {cut_off} was climbed again, after that at {climbed[-1]}"
        if cut_off not in given_up and rungs.get(cut_off) != (float(found[2]), int(found[3])):
            yield 77, f"{found[0]} was logged, and the result has {rungs.get(cut_off)}"
        climbed.append(cut_off)
    for _, *rest in periods(own, "unsynced"):
        meanwhile = logged(list(itertools.takewhile(lambda event: event["kind"] != "synced", rest)), RUNG)
        if len({cut_off for _, cut_off in meanwhile}) > 1:
            yield 77, "a second rung ended while a machine could not sync"
