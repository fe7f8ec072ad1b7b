"""What a crash would have lost at the default pace, and whether the waits and the waiver kept to their rules."""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass

from record import BEGUN, COMMIT, SAVED, WAITED, WAITING, WAIVER, Event, logged, of_kind, periods
from witness_log import Attempts, RankLog

LOSS_S, SHORT_JOB_S = 10.0, 9.0
# The witness makes a step every 15 ms, so a gap of this length is a wait.
STILL_S = 0.25
# How far the launcher's account of a wait may be from what the ranks' logs show.
SLACK_S = 0.5
# The manual's 4.5 s, less the slack: a commit that looks this quick from outside surely counts as prompt.
PROMPT_S = 4.5 - SLACK_S
Span = tuple[float, float]


def overlap(spans: list[Span], start: float, end: float) -> float:
    return sum(max(0.0, min(end, stop) - max(start, begin)) for begin, stop in spans)


def admitted(events: list[Event], start: float, end: float) -> float:
    """The waits that the log owns up to. Each is printed just before the commit that ends it."""
    return sum(float(seconds) for time, seconds in logged(events, WAITED) if start < time <= end)


def standstills(log: RankLog, end: float) -> list[Span]:
    times = [log.time, *sorted(each.time for each in log.applied.values() if each.time < end), end]
    return [(before, after) for before, after in itertools.pairwise(times) if after - before > STILL_S]


def allowance(age: float) -> float:
    return age / 10 + 3


def dear_waits(events: list[Event]) -> Iterator[tuple[int, str]]:
    """On a healthy disk a logged wait excuses a loss, so it must itself be one that the manual allows."""
    for launch in periods(events, "launch"):
        for time, _ in logged(launch, WAITED):
            waited, allowed = admitted(launch, -math.inf, time), allowance(time - launch[0]["time"])
            if waited > allowed + 2 * SLACK_S:
                yield 27, f"the log tells of {waited:.1f} s of waiting, and the waiver was due at {allowed:.1f} s"


def build_losses(events: list[Event]) -> list[float]:
    """These jobs do not show when they were cut, so each loss counts only from the report before it."""
    found = []
    for launch in periods(events, "launch"):
        asleep = [(event["since"], event["time"]) for event in of_kind(launch, "asleep")]
        for watched in of_kind(launch, "watched"):
            # On a core that other programs crowd, a waiver excuses the time after its notice.
            notices = [time for time, _ in logged(launch, WAIVER) if watched["may_waive"]]
            last = min([watched["time"], *notices])
            times = [time for time, _ in logged(launch, BEGUN) + logged(launch, SAVED) if time < last]
            times += [last] * bool(notices or not watched["has_ended"])
            for start, end in itertools.pairwise(sorted(times)):
                found.append(end - start - min(overlap(asleep, start, end), admitted(launch, start, end)))
    return found


@dataclass
class Watch:
    """One rank of the witness, from its first step until the watch ended."""

    events: list[Event]
    log: RankLog

    def __post_init__(self) -> None:
        paced = of_kind(self.events, "paced")[0]
        self.end, self.is_slowed = paced["time"], paced.get("is_slowed", False)
        self.still = standstills(self.log, self.end)
        self.notices = [time for time, _ in logged(self.events, WAIVER) if time < self.end]
        # From each cut to its report.
        self.commits: list[Span] = [
            (max(each.time for each in self.log.applied.values() if each.round <= int(round_)), time)
            for time, round_ in logged(self.events, COMMIT)
            if time < self.end
        ]

    def waived_until(self, notice: float) -> float:
        for pair in itertools.pairwise(commit for commit in self.commits if commit[0] > notice):
            if all(report - cut <= PROMPT_S for cut, report in pair):
                return pair[1][1]
        return math.inf

    def losses(self) -> list[float]:
        """Just before each commit was reported, and when the watch ended. On a slowed disk, not during a waiver."""
        cuts, reports = [cut for cut, _ in self.commits], [report for _, report in self.commits]
        found = []
        for cut, report in zip([self.log.time, *cuts], [*reports, self.end], strict=True):
            if self.is_slowed:
                end = min([report, *(time for time in self.notices if time < report <= self.waived_until(time))])
                found.append(max(0.0, end - cut - overlap(self.still, cut, end)))
            else:
                found.append(report - cut - min(overlap(self.still, cut, report), admitted(self.events, cut, report)))
        return found

    def allowance(self, time: float) -> float:
        return allowance(time - self.log.time)

    def unnamed_waits(self, end: float) -> float:
        """A machine stays named until the next commit."""
        names = [time for time, _ in logged(self.events, WAITING)]
        reports = [report for _, report in self.commits] + [self.end]
        first_names = {min(each for each in reports if each >= time): time for time in names[::-1] if time < self.end}
        named = [(time, report) for report, time in first_names.items()]
        spans = [(start, min(stop, end)) for start, stop in self.still if start < end]
        return sum(stop - start - overlap(named, start, stop) for start, stop in spans)

    def waits(self) -> Iterator[tuple[int, str]]:
        for notice in self.notices:
            if (waited := self.unnamed_waits(notice)) < self.allowance(notice) - SLACK_S:
                yield 27, f"the waiver came after {waited:.1f} s of waiting, not {self.allowance(notice):.1f} s"
        for earlier, later in itertools.pairwise(self.notices):
            if sum(earlier < report < later for _, report in self.commits) < 2:
                yield 27, "one waiver had two notices"
        for start, stop in self.still:
            if (waited := self.unnamed_waits(stop)) > self.allowance(stop) + 2 * SLACK_S:
                yield (
                    27,
                    f"the ranks waited {waited:.1f} s in all, and the waiver was due at {self.allowance(stop):.1f} s",
                )
            ending = next((report for _, report in self.commits if report > stop - SLACK_S), None)
            if ending and stop - start > 2 * SLACK_S and admitted(self.events, start, ending) < stop - start - SLACK_S:
                yield 26, f"the ranks stood still for {stop - start:.1f} s, and the log does not say so"


def watches(events: list[Event], attempts: Attempts) -> list[Watch]:
    first = min(attempts.values(), key=lambda ranks: ranks[0].time)
    return [Watch(events, log) for log in first.values()]


def losses(events: list[Event], attempts: Attempts) -> list[float]:
    """The worst rank's."""
    if of_kind(events, "watched"):
        return build_losses(events)
    return [max(each) for each in zip(*(watch.losses() for watch in watches(events, attempts)), strict=True)]


def repeated_work(attempts: Attempts) -> Iterator[float]:
    """The running time of the steps that a real crash made each rank do again."""
    for ranks in attempts.values():
        for rank, log in ranks.items():
            if parent := attempts.get(log.parent, {}).get(rank):
                times = [each.time for step, each in parent.applied.items() if step >= log.first_step - 1]
                yield sum(gap for a, b in itertools.pairwise(times) if (gap := b - a) <= STILL_S)


def violations(events: list[Event], attempts: Attempts) -> Iterator[tuple[int, str]]:
    marks = of_kind(events, "paced") + of_kind(events, "watched")
    for seconds in losses(events, attempts) if marks else []:
        if seconds > LOSS_S:
            yield 24, f"a crash would have lost {seconds:.2f} s"
    if any(mark.get("is_slowed") for mark in marks):
        yield from watches(events, attempts)[0].waits()
        if (seconds := max(repeated_work(attempts), default=0)) > LOSS_S:
            yield 24, f"a crash lost {seconds:.2f} s"
    elif marks:
        yield from dear_waits(events)
    if any(mark.get("is_hasty") for mark in marks):
        first = min(time for time, _ in logged(events, COMMIT)) - of_kind(events, "launch")[0]["time"]
        if first < SHORT_JOB_S:
            yield 25, f"a job that said it was about to end committed after {first:.2f} s"
