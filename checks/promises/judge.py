"""Holds a record against the statements of checks/README.md. Each judge yields (statement, what is wrong)."""

import itertools
import json
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import bars
import flips
import ladders
import limited
import local_saves
import loss
import matrices
import models
import neighbours
import noisy
import rooms
import saving
import scribe
import shelves
import statuses
from record import (
    BEGUN,
    COMMIT,
    CULPRIT,
    DEADLOCK,
    FULL_DISK,
    RESTART,
    SAVED,
    WAITING,
    Event,
    begun_at,
    logged,
    of_kind,
    of_launch,
    periods,
    printed,
    reached,
    read_events,
)
from witness_log import Attempts, RankLog, read_attempts

Violations = Iterator[tuple[int, str]]


@dataclass
class Record:
    events: list[Event]
    attempts: Attempts
    calm_events: list[Event]
    calm_attempts: Attempts

    @staticmethod
    def read(folder: Path) -> "Record":
        calm = folder / "calm"
        calm_events = read_events(calm) if calm.exists() else []
        return Record(read_events(folder), read_attempts(folder), calm_events, read_attempts(calm))

    @property
    def trial(self) -> Event:
        return self.events[0]


def endings(record: Record) -> Violations:
    for event in of_kind(record.events, "stuck"):
        faults = [fault["name"] for fault in of_kind(record.events, "fault")]
        yield 5, f"{event['why']}, after: {faults[-1:]}"
    for event in of_kind(record.events + record.calm_events, "exit"):
        if event["status"] != event["expected"]:
            yield 6, f"exit status {event['status']} in place of {event['expected']}"
    for event in of_kind(record.events, "intruder"):
        if event["status"] == 0 or event["stdout"] or "state" not in event["stderr"]:
            yield 18, f"a second launch exited with {event['status']}: {event['stderr']}"
    for fault, *rest in periods(record.events, "fault"):
        if fault["name"] == "fill the disk" and not logged(rest, FULL_DISK):
            yield 6, "a full disk was not named with its host and path"
        # A job that answers points may be idle, and then has nothing to commit.
        must_commit = record.trial["workload"] == "witness" and fault["name"].startswith(("SIGTERM", "SIGUSR1"))
        if must_commit and not logged(list(itertools.takewhile(lambda event: event["kind"] != "exit", rest)), COMMIT):
            yield 6, f"no commit after {fault['name']}"


def reported_commits(record: Record) -> Violations:
    highest = 0
    for event in record.events:
        for round_ in reached([event]):
            if round_ < highest:
                yield 2, f"{event['line']!r} comes after round {highest} was reported"
            highest = max(highest, round_)


def naming_delays(record: Record) -> list[tuple[Event, float]]:
    named = [(period[0], logged(period, RESTART)) for period in periods(record.events, "fault")]
    return [(fault, lines[0][0] - fault["time"]) for fault, lines in named if lines and fault["limit"]]


def culprits(record: Record) -> Violations:
    nothing: Event = {"kind": "fault", "name": "no fault", "victims": [], "words": [], "limit": None}
    for fault, *rest in periods([nothing, *record.events], "fault"):
        restarts = [line for _, line in logged(rest, RESTART)]
        for line in restarts:
            found = CULPRIT.match(line)
            if not fault["words"]:
                yield 12, f"{fault['name']} led to a restart: {line}"
            elif not found or [int(found[1]), int(found[2])] not in fault["victims"] or found[3] not in fault["words"]:
                yield 10, f"{fault['name']} was blamed on: {line}"
        if fault["limit"] and len(restarts) != 1 and (restarts or not of_kind(rest, "idle")):
            yield 10, f"{fault['name']} led to {len(restarts)} errors: {restarts}"
        for idle in [event for event in of_kind(rest, "idle") if event["is_timed"]]:
            answers = [event["time"] for event in of_kind(rest, "stdout") if event["time"] < idle["time"]]
            gap = max((b - a for a, b in itertools.pairwise([fault["time"], *answers])), default=math.inf)
            if gap > fault["limit"]:
                yield 10, f"{fault['name']} held the answers up for {gap:.1f} s, and nobody was named"
        for _, line in logged(rest, WAITING) if record.trial["is_timed"] else []:
            if (found := CULPRIT.match(line)) and int(found[2]) not in [machine for _, machine in fault["victims"]]:
                yield 10, f"during {fault['name']}, the job waited for: {line}"
    for fault, delay in naming_delays(record) if record.trial["is_timed"] else []:
        if delay > fault["limit"]:
            yield 11, f"{fault['name']} was named after {delay:.2f} s, and the limit is {fault['limit']} s"


def host_view(record: Record, machine: int) -> Record:
    """The faults, and one host's lines with each address as its machine's number, for `culprits` to judge."""
    own = {event["launch"] for event in of_kind(record.events, "host") if event["machine"] == machine}
    events, is_cut = [record.trial], False
    for event in record.events:
        if event["kind"] == "fault":
            is_victim = any(machine == at for _, at in event["victims"])
            is_cut = is_victim and event["words"] == ["cut off"]
            # A host that is away need not hear of the error.
            is_away = is_victim and " rank " not in event["name"]
            events.append(event | {"limit": None} if is_away else event)
        # To a host that is cut off, so are the others.
        elif event["kind"] == "stderr" and event["launch"] in own and not (is_cut and "is cut off" in event["line"]):
            line = event["line"].replace("machine-", "no host ")
            line = re.sub(r"127\.0\.0\.(\d+)", lambda found: f"machine-{int(found[1]) - 1}", line)
            events.append(event | {"line": line})
    return replace(record, events=events)


def culprits_by_host(record: Record) -> Violations:
    for machine in range(record.trial["machines"]):
        yield from ((number, f"on host {machine}, {what}") for number, what in culprits(host_view(record, machine)))


def shown_status(record: Record) -> Violations:
    yield from statuses.violations(record.events)


def by_target(rows: Sequence[tuple[int, ...]]) -> dict[int, list[int]]:
    sums: dict[int, list[int]] = {}
    for target, *fields in rows:
        sums[target] = [a + b & models.MASK for a, b in zip(sums.get(target, [0] * 4), fields, strict=True)]
    return sums


def contributions(record: Record) -> Violations:
    """Every step that any rank completed, in abandoned attempts too."""
    history, total = models.witness(record.trial["steps"])
    owners = models.witness_owners(record.trial["processes"])
    calm = next(iter(record.calm_attempts.values()))
    sends, arrivals = defaultdict(list), defaultdict(list)
    for step, sent_in_step in enumerate(history):
        for source, to, amount in sent_in_step:
            sends[step, owners[source]].append((source, amount))
            arrivals[step, owners[to]].append((to, source, amount, 1, step))
    for attempt, ranks in [*record.attempts.items(), *record.calm_attempts.items()]:
        for rank, log in ranks.items():
            for step, applied in log.applied.items():
                where = f"rank {rank}, step {step}, attempt {attempt}"
                sent, due = sends[step, rank], arrivals[step, rank]
                if sorted(log.sent[step]) != sorted(sent):
                    yield 7, f"{where} sent from a wrong state"
                is_combined = step % 3 == 2
                if by_target(applied.rows) != by_target(due) if is_combined else sorted(applied.rows) != sorted(due):
                    count = sum(row[3] for row in applied.rows)
                    yield (
                        9 if count < len(due) else 1,
                        f"{where} applied {count} contributions, not the {len(due)} sent",
                    )
                same = calm[rank].applied[step]
                if (applied.digest, applied.round, applied.rows) != (same.digest, same.round, same.rows):
                    yield 8, f"{where} differs from the undisturbed run"
    for result in printed(record.events + record.calm_events, "result"):
        if int(result["result"].split()[1]) != total:
            yield 7, f"the result is {result['result']}, and the right sum {total}"


def lineage(record: Record) -> Violations:
    """Each attempt carries on from a state that all ranks really had, and that no reported commit is ahead of."""
    commits = [(time, int(round_)) for time, round_ in logged(record.events, COMMIT)]
    for attempt, ranks in record.attempts.items():
        if len({(log.parent, log.first_step, log.round) for log in ranks.values()}) > 1:
            yield 3, f"the ranks of attempt {attempt} resumed from different points"
        for rank, log in ranks.items():
            where = f"rank {rank} of attempt {attempt}"
            if log.steps != list(range(log.first_step, log.first_step + len(log.steps))):
                yield 1, f"{where} skipped or repeated a step"
            if log.first_step:
                parent = record.attempts.get(log.parent, {}).get(rank)
                saved = parent.applied.get(log.first_step - 1) if parent else None
                if not saved or (saved.digest, saved.round) != (log.digest, log.round):
                    yield 3, f"{where} restored a state that it never had"
            # Rounds that come from the journal are run again, but send nothing.
            live = next((each.round for each in log.applied.values() if each.messages > log.messages), None)
            reported = max((round_ for time, round_ in commits if time < log.time), default=0)
            if live is not None and live <= reported:
                yield 2, f"{where} exchanged round {live} again, after round {reported} was reported"
    for rank in range(record.trial["processes"]):
        logs: list[RankLog] = [ranks[rank] for ranks in record.attempts.values() if rank in ranks]
        reached = sorted((applied.time, applied.round) for log in logs for applied in log.applied.values())
        at = furthest = 0
        for time, round_ in commits:
            while at < len(reached) and reached[at][0] <= time:
                at, furthest = at + 1, max(furthest, reached[at][1])
            if round_ > furthest:
                yield 4, f"round {round_} was reported when rank {rank} had only reached {furthest}"


def surviving_history(record: Record) -> Violations:
    """From the attempt that gave the result back to the start, each rank applied each step once."""
    results = printed(record.events, "result")
    if len(results) != (record.trial["machines"] if record.trial["workload"] == "hosts" else 1) and not of_kind(
        record.events, "stuck"
    ):
        yield 7, f"{len(results)} results were printed"
    for result, rank in itertools.product(results, range(record.trial["processes"])):
        attempt, end = int(result["result"].split()[3]), record.trial["steps"]
        times_applied: Counter[int] = Counter()
        while log := record.attempts.get(attempt, {}).get(rank):
            times_applied.update(step for step in log.steps if step < end)
            attempt, end = log.parent, log.first_step
        if wrong := [step for step in range(record.trial["steps"]) if times_applied[step] != 1]:
            yield 1, f"in the surviving history, rank {rank} applied step {wrong[0]} {times_applied[wrong[0]]} times"


def points(record: Record) -> Violations:
    model, pool = models.pauli(json.dumps(record.trial["job"])), record.trial["points"]
    calm = [json.loads(event["line"]) for event in of_kind(record.calm_events, "stdout")][1:]
    for point, answer in zip(pool, calm, strict=True):
        if len(point) == len(pool[0]):
            value, gradient = model.evaluate(tuple(point))
            errors = [abs(a - b) for a, b in zip(answer["gradient"], gradient, strict=True)]
            if not (abs(answer["value"] - value) <= 1e-12 and max(errors) <= 1e-10):
                yield 7, f"at {point} the answer is {answer}, and the right one {value}, {gradient}"
    for ready in printed(record.events + record.calm_events, "ready"):
        if (ready["terms"], ready["pairs"]) != (model.terms, model.pairs):
            yield 7, f"{ready} should have {model.terms} terms and {model.pairs} pairs"
    for launch in periods(record.events, "launch"):
        asked = [event["point"] for event in of_kind(launch, "point")]
        answers = [json.loads(event["line"]) for event in of_kind(launch, "stdout")][1:]
        is_complete = any(event["status"] == 0 for event in of_kind(launch, "exit"))
        if len(answers) > len(asked) or (is_complete and len(answers) < len(asked)):
            yield 13, f"{len(asked)} points got {len(answers)} answers"
        for index, (point, answer) in enumerate(zip(asked, answers, strict=False)):
            if "error" not in answer if "error" in calm[point] else repr(answer) != repr(calm[point]):
                is_misplaced = answer in calm or "error" in answer
                yield 13 if is_misplaced else 8, f"answer {index} of a launch is {answer}, not {calm[point]}"


def excess_routing(result: Event) -> str | None:
    for which in ("max", "median"):
        routing, traffic = result["routing_bytes"][which], result["traffic_bytes"][which]
        if routing > 2 * traffic + 64 * result["processes"] + 4096:
            return f"keeps {routing} bytes to route {traffic} ({which})"
    return None


def sizes(record: Record) -> Violations:
    for run in [run for kind in ("answer", "memory", "given more") for run in of_kind(record.events, kind)]:
        if run["status"] != 0:
            yield 17 if "budget" in run else 6, f"{run['arguments']} exited with {run['status']}: {run['stderr']}"
            continue
        result = run["result"]
        if problem := excess_routing(result):
            yield 14, f"{run['arguments']} {problem}"
        if "job" in run and any(result[field] != right for field, right in models.synthetic(run["job"]).items()):
            yield 7, f"{run['arguments']} on {run['job']} gave {result['evaluations']}"
        if "budget" in run and peak_bytes(run) > run["budget"]:
            yield 17, f"{run['arguments']} took {peak_bytes(run)} bytes"
    runs = [run for run in of_kind(record.events, "memory") if run["status"] == 0]
    for small, large in itertools.pairwise(runs):
        if small["name"] == large["name"] and peak_bytes(large) >= peak_bytes(small):
            yield (
                15,
                f"{large['name']}: {peak_bytes(small)} bytes rose to {peak_bytes(large)} at P={large['processes']}",
            )
    for run in of_kind(record.events, "refusal"):
        if run["status"] != run["expected"] or run["text"] not in run["stderr"] or run["is_changed"] or run["result"]:
            changed = ", and changed the folder" * run["is_changed"]
            yield 16 if run["expected"] == 3 else 18, f"{run['name']}: status {run['status']}{changed}: {run['stderr']}"
    for run in of_kind(record.events, "uncounted"):
        if run["status"] != 3 or "budget" not in run["stderr"] or COMMIT.search(run["stderr"]) or run["result"]:
            yield 16, f"{run['arguments']}: status {run['status']}: {run['stderr']}"


def peak_bytes(run: Event) -> int:
    """The larger of what the job reported and what was seen from outside."""
    return int(max(run["result"]["peak_rss_bytes"]["max"], run["seen_bytes"]))


def tolerance(job: Event, field: str, right: Event) -> float:
    if job["kind"] == "synthetic":
        return float(1e-12 * right["scale"])
    norm: float = sum(abs(entry["coefficient"]) for entry in job["observable"])
    return norm * (1e-12 if field == "value" else 1e-10)


def agrees(job: Event, given: Event, right: Event) -> bool:
    """Whether one evaluation is within the tolerances of docs/jobs.md."""
    if job.get("values") == "u64":
        return all(given[field] == right[field] for field in ("value", "adjoint"))
    pairs = [("value", given["value"], right["value"])]
    if job["kind"] == "synthetic":
        pairs.append(("adjoint", given["adjoint"], right["adjoint"]))
    else:
        if job.get("gradient", True):
            pairs += [("gradient", a, b) for a, b in zip(given["gradient"], right["gradient"], strict=True)]
        if "pool" in job:
            pairs += [
                ("slope", a, b)
                for a, b in itertools.zip_longest(given.get("slopes", []), right["slopes"], fillvalue=math.inf)
            ]
        if "values_of_last" in job:
            pairs += [("value", a, b) for a, b in zip(given["values"], right["values"], strict=True)]
        pairs += [("value", given["fresh_value"], right["fresh_value"])] if job.get("check") else []
        for field in matrices.FIELDS:
            lists = (matrices.flat(each.get(field, [])) for each in (given, right))
            pairs += [(field, a, b) for a, b in itertools.zip_longest(*lists, fillvalue=math.inf)]
    return all(abs(a - b) <= tolerance(job, field, right) for field, a, b in pairs)


def relaunches(record: Record) -> Violations:
    for case, *events in periods(record.events, "case"):
        where, reference = f"{case['name']} at pace {case['pace']}", case["reference"]
        calm = {event["result"]["processes"]: event["result"] for event in of_kind(events, "calm")}
        results = [result for result in printed(events, "evaluations") if result["evaluations"]]
        streams = {event["launch"] for event in of_kind(events, "stream")}
        if len(results) < sum(e["status"] == 0 and e["launch"] not in streams for e in of_kind(events, "exit")):
            yield 7, f"{where}: a launcher succeeded and printed no result"
        # A ladder's result is that of another job, and has a judge of its own.
        for result in [*(result for result in results if "ladder" not in result), *calm.values()]:
            for count in ("terms", "contributions", "pairs"):
                if result.get(count) != reference.get(count):
                    yield 1, f"{where}: {result[count]} {count}, not {reference[count]}"
            for given, right in itertools.zip_longest(result["evaluations"], reference["evaluations"]):
                if not (given and right and agrees(case["job"], given, right)):
                    yield 7, f"{where}: {given} is not within tolerance of {right}"
            # After a resize, the bits may be those of neither P.
            if not of_kind(events, "resize") and repr(result["evaluations"]) != repr(
                calm.get(result["processes"], {}).get("evaluations")
            ):
                yield 8, f"{where}: the bits differ from those of the undisturbed run"
            if problem := excess_routing(result):
                yield 14, f"{where} {problem}"
        for _, line in logged(events, DEADLOCK):
            yield 23, f"{where}: {line}"
        yield from ((2, f"{where}: {what}") for what in steps_back(list(with_admitted_losses(events))))


def with_admitted_losses(events: list[Event]) -> Iterator[Event]:
    """Where a trial lets a job build again, its commits bind until it says that it does.

    A host that slept through that prints it when it wakes. Once each, the lines that it only repeats are passed over.
    """
    is_allowed = is_rebuilding = False
    told, late = defaultdict[str, set[int]](set), set[int]()
    for event in events:
        if event["kind"] in ("may build again", "expected"):
            is_allowed, is_rebuilding = event["kind"] == "may build again", False
        text = event["line"].partition("] ")[2] if event["kind"] == "stderr" else ""
        launch = event.get("launch", 0)
        if is_allowed and "builds again" in text:
            is_allowed, is_rebuilding, told, late = False, True, defaultdict(set), set()
            yield {"kind": "loss"}
        if is_rebuilding:
            told[text].add(launch)
        elif text and launch not in told.get(text, [launch]) and (launch in late or "builds again" in text):
            told[text].add(launch)
            late.add(launch)
            continue
        yield event


def overtaken_commits(events: list[Event]) -> Iterator[str]:
    """A host may report more of its attempt after a fault. However late, that binds the attempts that follow."""
    committing: set[int | None] = set()  # the launches whose last line is a commit
    # Of each fault: those that have said nothing else since, what they have reported, and where attempts have begun.
    faults: list[tuple[set[int | None], list[int], list[int]]] = []
    current = 0
    for event in events:
        if event["kind"] in ("resize", "loss", "afresh"):
            committing, current = set(), len(faults)
        elif event["kind"] == "fault":
            faults.append((committing.copy(), [], []))
        elif event["kind"] == "stderr":
            launch, commits, begun = event.get("launch"), logged([event], SAVED), begun_at([event])
            (committing.add if commits else committing.discard)(launch)
            for unaware, reported, starts in faults[current:]:
                starts += begun
                if not commits:
                    unaware.discard(launch)
                elif launch in unaware:
                    reported.append(int(commits[0][1]))
    for _, reported, starts in faults:
        if starts and max(reported, default=0) > min(starts):
            yield f"an attempt began at round {min(starts)}, and the one before reported round {max(reported)}"


def steps_back(events: list[Event]) -> Iterator[str]:
    """Hosts print with different delays, so what another has reported binds a launch only from its start or restart."""
    highest = before_fault = committed = 0
    floors: dict[int | None, int] = {}
    yield from overtaken_commits(events)
    for event in events:
        launch = event.get("launch")
        if event["kind"] in ("resize", "loss", "afresh"):
            highest = before_fault = committed = 0
        committed = max([committed, *(int(round_) for _, round_ in logged([event], SAVED))])
        if event["kind"] == "save lost":
            # An attempt that began at a local save binds the next no longer.
            highest = before_fault = committed
            floors = {each: min(floor, committed) for each, floor in floors.items()}
        if event["kind"] == "loss":
            floors.clear()
        if event["kind"] in ("fault", "launch"):
            before_fault = highest
        if event["kind"] == "launch" or logged([event], RESTART) or logged([event], BEGUN):
            floors[launch] = max(floors.get(launch, 0), before_fault)
        for round_ in reached([event]):
            if round_ < floors.get(launch, 0):
                yield f"{event['line']!r} comes after round {floors[launch]} was reported"
            floors[launch], highest = max(floors.get(launch, 0), round_), max(highest, round_)


def streams(record: Record) -> Violations:
    """`relaunches` holds the undisturbed run against the reference."""
    for case in periods(record.events, "case"):
        for stream in [event for event in of_kind(case, "stream") if event["asked"]]:
            calm, own = of_kind(case, "calm")[0]["result"]["evaluations"], of_launch(case, stream)
            answers, due = printed(own, "value"), [calm[point] for point in stream["asked"]]
            statement = stream.get("statement", 34)
            for index, (answer, right) in enumerate(zip(answers, [*due, None], strict=False)):
                if repr(answer) != repr(right):
                    yield statement, f"answer {index} is {answer}, not {right}"
            # No host may succeed, until the reader is started again, unless this life of it answered every point.
            later = case[case.index(stream) + 1 :]
            life = list(itertools.takewhile(lambda event: not event.get("asked"), later))
            if any(event["status"] == 0 for event in of_kind(life, "exit")) and len(answers) != len(due):
                yield statement, f"a host exited with 0 after {len(answers)} of {len(due)} answers"


def budgets(record: Record) -> Violations:
    for budget in of_kind(record.events, "budget"):
        own, where = of_launch(record.events, budget), f"with {budget['bytes']} bytes of the {budget['least']} planned"
        if logged(own, COMMIT) and any(event["status"] == 3 for event in of_kind(own, "exit")):
            yield 36, f"{where}, a job committed and then stopped: {of_kind(own, 'stderr')[-1]['line']}"
        if any(event["status"] == 3 for event in of_kind(own, "exit")) and not logged(own, re.compile("(budget)")):
            yield 16, f"{where}, a job was refused with no word of its budget"
        for result in printed(own, "peak_rss_bytes"):
            if result["peak_rss_bytes"]["max"] > budget["bytes"]:
                yield 17, f"{where}, a rank took {result['peak_rss_bytes']['max']}"


def estimates(record: Record) -> Violations:
    for event in of_kind(record.events, "estimate"):
        basis, figure, least = event["plan"]["basis"], event["plan"]["peak_rss_bytes"], event["least"]
        if (basis == "count" and figure != least) or (basis == "upper_bound" and figure < least):
            yield 44, f"a saved count gave {figure} bytes as its {basis}, and the job needs {least}"


def other_builds(record: Record) -> Violations:
    for case in periods(record.events, "case"):
        job, builds, is_resized = case[0]["job"], of_kind(case, "build"), bool(of_kind(case, "resize"))
        for event in of_kind(case, "moved reply"):
            build, reply = builds[event["build"]], event["reply"]
            where = f"{case[0]['name']}, build {event['build']}"
            if (point := event.get("point")) is None:
                counts = [[each.get(count) for count in ("terms", "pairs")] for each in (reply, build["right"])]
                if counts[0] != counts[1] or not reply.get("built" if event["build"] else "ready"):
                    yield 50, f"{where}: the reply is {reply}, and the reference counts {counts[1]}"
                continue
            # The reference's first evaluation is at the build's own point.
            right = build["right"]["evaluations"][1 + point]
            if "value" not in reply or not agrees(job, reply, right):
                yield 50, f"{where}: {reply} is not within tolerance of {right}"
            elif not is_resized and repr(reply) != repr(build["answers"][point]):
                yield 50, f"{where}: {reply} lacks the bits of a job that was built there, {build['answers'][point]}"
        for stream, *rest in periods(case, "stream") if builds else []:
            own, heard = of_launch(case, stream), len(of_kind(rest, "moved reply"))
            if heard and of_kind(own, "exit")[0]["status"] == 0 and len(of_kind(own, "stdout")) != heard + 1:
                yield 50, f"{case[0]['name']}: {heard} replies and a result took {len(of_kind(own, 'stdout'))} lines"


def exact_answers(record: Record) -> Violations:
    for case, *events in periods(record.events, "case"):
        is_truncated = any(case["job"].get(limit) for limit in ("min_coefficient", "max_weight", "max_terms"))
        for index, (reply, right) in enumerate(bars.answers(events)):
            if of_kind(events, "conserved") and not agrees(case["job"], reply, right):
                yield 86, f"{case['name']}, answer {index}: {reply}, and the state vector gives {right}"
            if "value" not in reply or not (is_truncated or agrees(case["job"], reply, right)):
                yield 54, f"{case['name']}, answer {index}: {reply}, and the state vector gives {right}"


def error_bars(record: Record) -> Violations:
    for case in periods(record.events, "case"):
        yield from bars.violations(case)


def flipped_bits(record: Record) -> Violations:
    yield from flips.violations(record.events)


def shelved_bytes(record: Record) -> Violations:
    yield from shelves.violations(record.events)


def saves_and_ladders(record: Record) -> Violations:
    for case in periods(record.events, "case"):
        yield from local_saves.violations(case)
        yield from ladders.violations(case)


def series(record: Record) -> Violations:
    for case in periods(record.events, "case"):
        yield from noisy.violations(case)


def places(record: Record) -> Violations:
    for case in periods(record.events, "case"):
        yield from neighbours.violations(case)
        yield from rooms.violations(case)


def limits_on_terms(record: Record) -> Violations:
    for case in periods(record.events, "case"):
        yield from limited.violations(case)


def inputs_and_files(record: Record) -> Violations:
    yield from scribe.violations(record.events)


def hit_resizes(record: Record) -> Violations:
    hits = [fault["is_in_resize"] for fault in of_kind(record.events, "fault") if "is_in_resize" in fault]
    if hits and not any(hits):
        yield 52, "no fault landed within a resize, so the trial showed nothing"
    if hits and record.trial["workload"] == "steps":
        yield from resumptions(record)
    for case in periods(record.events, "case") if hits else []:
        kept = [int(count) for _, count in logged(case, re.compile(r"resized from .* kept (\d+) (?:of|finished)"))]
        if kept != sorted(kept):
            yield 52, f"{case[0]['name']}: one resize after another kept {kept} evaluations"


def traces(record: Record) -> Violations:
    for trace in of_kind(record.events, "trace"):
        own = of_launch(record.events, trace)
        if len(set(trace["names"])) != 1 + trace["machines"]:
            yield 51, f"a trace of {trace['machines']} machines shows {trace['names']}"
        # Committed rounds that a journal repeats exchange nothing.
        due = range(max(begun_at(own), default=0) + 1, printed(own, "rounds")[0]["rounds"] + 1)
        if missing := sorted(set(due) - set(trace["rounds"])):
            yield 51, f"the trace lacks the rounds {missing} of the last attempt"


def kept_work(record: Record) -> Violations:
    yield from saving.violations(record.events)


def resumptions(record: Record) -> Violations:
    yield from ((2, what) for what in steps_back(record.events))


def deadlines(record: Record) -> Violations:
    for event in of_kind(record.events, "deadline"):
        if event["took"] > event["limit"]:
            yield event["statement"], f"{event['name']} took {event['took']:.2f} s, and the limit is {event['limit']} s"


def points_in_a_pass(events: list[Event]) -> list[int]:
    """The most for each `pauli` result. Points that shared a pass show the very same time."""
    times = [result["seconds"]["evaluations"] for result in printed(events, "pairs") if "seconds" in result]
    return [max(Counter(each).values()) for each in times if each]


def declared_state(record: Record) -> Violations:
    right = models.stepper(record.trial["steps"], record.trial["is_crowded"])
    for job in periods(record.events, "afresh"):
        results = [each["result"] for each in printed(job, "result")]
        if set(results) != {right}:
            yield 39, f"the results are {results}, and the right one is {right}"


def pauses(record: Record) -> Violations:
    if not of_kind(record.events, "pause"):
        yield 19, "no pause landed before a shift round"
    for pause in of_kind(record.events, "pause"):
        if held := sorted(set(pause["free"]) - set(pause["through"])):
            yield 19, f"rank {pause['rank']}, paused before step {pause['step']}, held up the bystanders {held}"


def expectations(record: Record) -> Violations:
    unclosed: list[tuple[Event, list[str]]] = []
    for event in with_admitted_losses(record.events):
        if event["kind"] == "expect":
            unclosed.append((event, []))
        for _, lines in unclosed if event["kind"] == "stderr" else []:
            lines.append(event["line"])
        if event["kind"] == "expected":
            expect, lines = unclosed.pop()
            for pattern in expect["says"]:
                if not any(re.search(pattern, line) for line in lines):
                    yield expect["statement"], f"{expect['name']}: nothing matches {pattern!r} in {lines[-3:]}"
            for pattern, line in itertools.product(expect["never"], lines):
                if re.search(pattern, line):
                    yield expect["statement"], f"{expect['name']} led to: {line}"


def pace(record: Record) -> Violations:
    yield from loss.violations(record.events, record.attempts)


def large_frames(record: Record) -> Violations:
    cuts = [(fault, logged(rest, RESTART)) for fault, *rest in periods(record.events, "fault") if "ends" in fault]
    if cuts and not any(restarts for _, restarts in cuts):
        yield 28, "no loss of large frames was ever named"
    for fault, restarts in cuts:
        for _, line in restarts:
            if not ((found := CULPRIT.match(line)) and int(found[2]) in fault["ends"] and found[3] == "cut off"):
                yield 28, f"{fault['name']} was blamed on: {line}"
        if restarts and (delay := restarts[0][0] - fault["time"]) > fault["limit"]:
            yield 28, f"{fault['name']} was named after {delay:.2f} s, and the limit is {fault['limit']} s"


JUDGES = {
    "builds": [endings, pace, resumptions, expectations],
    "relaunch": [
        endings,
        relaunches,
        expectations,
        large_frames,
        streams,
        budgets,
        estimates,
        deadlines,
        kept_work,
        other_builds,
        traces,
        exact_answers,
        error_bars,
        flipped_bits,
        shelved_bytes,
        saves_and_ladders,
        series,
        places,
        limits_on_terms,
        hit_resizes,
    ],
    "pauses": [pauses],
    "scribe": [endings, resumptions, expectations, inputs_and_files],
    "steps": [endings, declared_state, expectations, hit_resizes],
    "hosts": [endings, resumptions, culprits_by_host, contributions, lineage, surviving_history, shown_status],
    "witness": [
        endings,
        reported_commits,
        culprits,
        contributions,
        lineage,
        surviving_history,
        expectations,
        pace,
        deadlines,
    ],
    "points": [endings, reported_commits, culprits, points],
    "sizes": [sizes],
}


def violations(record: Record) -> list[tuple[int, str]]:
    return [violation for judge in JUDGES[record.trial["workload"]] for violation in judge(record)]
