"""Judges whether work is kept: through kills, refusals and growth, in operator files, and at what cost."""

import itertools
import re
from collections.abc import Iterator

import loss
from record import BEGUN, SAVED, Event, begun_at, logged, of_kind, of_launch, periods, printed

Violations = Iterator[tuple[int, str]]
# The launcher's default for restarts with no progress.
MOST_IN_VAIN = 10
# The kernel counts resident pages in batches, so two readings of one peak differ a little.
PEAK_SHARE = 0.95


def attempts_in_vain(events: list[Event]) -> int:
    """The most attempts in a row that began at the same round."""
    return max((len(list(run)) for _, run in itertools.groupby(begun_at(events))), default=0)


def progress(case: list[Event]) -> Violations:
    for hounded in periods(case, "hounded"):
        gap, faults = hounded[0]["gap"], len(of_kind(hounded, "fault"))
        if (count := attempts_in_vain(hounded)) >= MOST_IN_VAIN:
            yield 40, f"with a kill after each {gap:.1f} s of work, {count} attempts began at the same round"
        if faults < 2:
            yield 40, f"the job ended after {faults} faults, so the trial showed nothing"


def refusals(case: list[Event]) -> Violations:
    for refused, *rest in periods(case, "refused"):
        said = " ".join(event["line"] for event in of_kind(of_launch(case, refused), "stderr")).partition("error: ")[2]
        if refused["lacks"] == "memory" and "budget" not in said:
            yield 41, f"a job that lacked memory was told: {said}"
        if refused["lacks"] == "disk" and (not re.search("too little disk|No space left", said) or "memory" in said):
            yield 41, f"a job that lacked disk was told: {said}"
        if (rounds := begun_at(rest)) and rounds[0] < refused["keeps"]:
            yield 41, f"short of {refused['lacks']}, it went on from round {rounds[0]}, before {refused['keeps']}"


def durability(case: list[Event]) -> Violations:
    for hang, *rest in periods(case, "unsynced"):
        meanwhile = list(itertools.takewhile(lambda event: event["kind"] != "synced", rest))
        if lines := of_kind(meanwhile, "stdout"):
            yield 42, f"{hang['what']} came while a machine could not sync: {lines[0]['line']}"


def phase_costs(case: list[Event]) -> Iterator[tuple[str, float, float]]:
    """Each phase's seconds, and those in which all ranks slept. On one machine they then wait for the agent."""
    for mark in of_kind(case, "costed"):
        own, asleep = of_launch(case, mark), [(each["since"], each["time"]) for each in of_kind(case, "asleep")]
        for result in printed(own, "seconds"):
            start, end = logged(own, BEGUN)[0][0], of_kind(own, "stdout")[-1]["time"]
            built = min(end, start + result["seconds"]["build"])
            yield "the build", built - start, loss.overlap(asleep, start, built)
            yield "the evaluations", end - built, loss.overlap(asleep, built, end)
            # The manual gives its 3 s once an attempt. Only the result's commit is made whatever it costs.
            last = logged(own, SAVED)[-1][0]
            for since, until in reversed(asleep):
                last = min(last, since) if until > last - loss.STILL_S else last
            yield "the attempt", last - start, loss.overlap(asleep, start, last)


def costs(case: list[Event]) -> Violations:
    for phase, seconds, waited in phase_costs(case):
        if waited > loss.allowance(seconds):
            yield 43, f"the ranks waited for {waited:.1f} s of the {seconds:.1f} s of {phase}"


def replies(case: list[Event]) -> Violations:
    calm = {event["place"]: event for event in of_kind(case, "calm reply")}
    limit = 1e-12 * sum(abs(entry["coefficient"]) for entry in case[0]["job"].get("observable", []))

    def is_near(reply: Event, right: Event) -> bool:
        return "value" in reply and abs(reply["value"] - right["value"]) <= limit

    for event in calm.values():
        if not is_near(event["reply"], event["right"]):
            yield 7, f"line {event['place']} got {event['reply']}, and the reference gives {event['right']}"
    for event in of_kind(case, "reply"):
        if repr(event["reply"]) != repr(right := calm[event["place"]]["reply"]):
            yield 45, f"line {event['place']} got {event['reply']}, and undisturbed {right}"
    for event in of_kind(case, "unannounced"):
        if "error" not in event["reply"]:
            yield 45, f"a step that may be old or new was answered with {event['reply']}"
    for event in of_kind(case, "look"):
        rights = [calm[place]["right"] for place in event["places"]]
        if not any(is_near(event["reply"], right) for right in rights):
            yield 45, f"a resumed job answered {event['reply']}, and its grown circuit gives {rights}"
    for event in of_kind(case, "ready"):
        if event["line"].get("grown_steps", 0) < event["answered"]:
            yield 45, f"after {event['answered']} answered steps, a launch began with {event['line']}"


def whole_sum(files: Event) -> int | None:
    """As the manual has a reader do: there is one P, all P files are there, and all name the same operator."""
    due = {f"terms-{rank}-of-{len(files)}.npy" for rank in range(len(files))}
    is_whole = set(files) == due and len({name for name, _ in files.values()}) == 1
    return sum(rows for _, rows in files.values()) if is_whole else None


def operator_files(case: list[Event]) -> Violations:
    """A reader may gather the hosts' folders in any order, each over the ones before."""
    calm = [whole_sum(event["files"]) for event in of_kind(case, "calm files")]
    for event in of_kind(case, "files"):
        orders = itertools.permutations(event["folders"])
        sums = {whole_sum({name: file for folder in order for name, file in folder.items()}) for order in orders}
        if wrong := sums - {None, *(calm[answer] for answer in event["answers"])}:
            got = [f"answer {calm.index(each)}" if each in calm else "no answer of this job" for each in wrong]
            yield 46, f"files that pass for a whole set are of {got[0]}, and not of {event['answers']}"
        elif event["must_be_whole"] and sums == {None}:
            yield 46, f"answer {event['answers']} was given, and its files are no whole set: {event['folders']}"


def operator_syncs(case: list[Event]) -> Violations:
    """Each answer's files are synced as drafts and renamed, and then their folder is synced."""

    def is_synced(path: str, start: float, end: float) -> bool:
        syncs = [each for each in of_kind(case, "sync") if each["paths"] == [path]]
        return any(start <= each["since"] and each["until"] <= end for each in syncs)

    for mark in of_kind(case, "traced"):
        folder, count = mark["folder"], mark["processes"]
        times = [event["time"] for event in of_kind(of_launch(case, mark), "stdout") if '"operator"' in event["line"]]
        if not times:
            yield 48, "no answer named an operator, so the trial showed nothing"
        for answer, (start, end) in enumerate(itertools.pairwise([0, *times])):
            moves = {each["paths"][1]: each for each in of_kind(case, "rename") if start < each["until"] < end}
            for path in (f"{folder}/terms-{rank}-of-{count}.npy" for rank in range(count)):
                if not (move := moves.get(path)):
                    yield 48, f"answer {answer} came before {path}"
                elif not is_synced(move["paths"][0], start, move["since"]):
                    yield 48, f"for answer {answer}, {path} was put in place before it was synced"
                elif not is_synced(folder, move["until"], end):
                    yield 48, f"answer {answer} came before the folder was synced with {path}"


def peaks(case: list[Event]) -> Violations:
    for seen in of_kind(case, "peak"):
        reported = [result["peak_rss_bytes"]["max"] for result in printed(of_launch(case, seen), "peak_rss_bytes")]
        if max(reported, default=0) < PEAK_SHARE * seen["bytes"]:
            yield 47, f"a rank was seen at {seen['bytes']} bytes, and the result says {reported}"


def violations(events: list[Event]) -> Violations:
    for case in periods(events, "case"):
        for judge in (progress, refusals, durability, costs, replies, operator_files, operator_syncs, peaks):
            yield from ((statement, f"{case[0]['name']}: {what}") for statement, what in judge(case))
