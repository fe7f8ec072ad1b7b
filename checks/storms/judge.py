"""Holds a trial's record against the promises."""

import functools
import json
import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import jobs
from answers import Answer, differences, misestimates
from hosts import Event
from progress import losses
from setting import Stuck
from trial import Trial

ALARM = re.compile(
    r"panicked|crashed|deadlocked|SIG(SEGV|ABRT|BUS)|undone|their checksums|exited with|builds again|damaged in memory"
    r"|gave damaged bytes|was cut short"
)


class Judge:
    def __init__(self, trial: Trial) -> None:
        self.trial, self.events = trial, list(trial.record.events)
        self.calm, self.reference = functools.cache(self.run_calmly), functools.cache(self.run_reference)
        self.launched, self.hosts, self.at_launch = dict[int, int](), dict[int, int](), dict[int, set[int]]()
        self.resizes, self.outbid = self.of_kind("resize"), {event["life"] for event in self.of_kind("replaced")}
        self.statuses = {event["life"]: event["status"] for event in self.of_kind("exit")}
        self.turns, self.first_answers = self.resizes + self.of_kind("anew"), dict[tuple[int, int, int], Event]()
        self.compared = self.to_the_bit = 0

    def output(self, binary: Path, words: str, job: jobs.Job, lines: str = "") -> list[Answer]:
        job = jobs.plain(job) if binary == self.trial.trusted else job
        done = jobs.run(binary, words, job, self.trial.folder, lines)
        if done.returncode:
            raise Stuck(f"undisturbed `{words}` exited with {done.returncode}: {done.stderr[-600:]}")
        return [json.loads(line) for line in done.stdout.splitlines()]

    def replies(self, binary: Path, processes: int, build: int) -> list[Answer]:
        trial, words = self.trial, f"solve JOB -n {processes} --no-commit"
        if trial.mode == "grow":
            lines = "".join(json.dumps({"grow": step, "at": "start"}) + "\n" for step in trial.steps)
            return self.output(binary, words + " --points -", trial.job, lines)[1:-1]
        if trial.mode == "points":
            job, lines = trial.job | trial.changes(build), "\n".join(map(json.dumps, trial.points))
            ready, *answers, _ = self.output(binary, words + " --points -", job, lines + "\n")
            return [*answers, ready]
        return self.output(binary, words, trial.job)

    def run_calmly(self, processes: int, build: int) -> list[Answer]:
        return self.replies(self.trial.new, processes, build)

    def run_reference(self, build: int) -> list[Answer]:
        """The plain solver is too slow for large jobs and for growth, so the trusted build's one process stands in."""
        trial = self.trial
        if trial.mode == "solver":
            return [{"result": trial.program.exact_result()}]
        if trial.terms > 100_000 or trial.mode == "grow":
            return self.replies(trial.trusted, 1, build)
        if trial.mode != "points":
            return self.output(trial.trusted, "reference JOB", trial.job)
        job = trial.job | trial.changes(build) | {"evaluate_at": trial.points}
        (result,) = self.output(trial.trusted, "reference JOB", job)
        return [*result["evaluations"][1:], {"terms": result["terms"], "pairs": result["pairs"]}]

    def answer(self, got: Answer, key: tuple[int, int], sizes: list[int] | None) -> Iterator[str]:
        """It must have the bits of one of these numbers of processes, if they are given."""
        self.compared += 1
        build, index = key
        if "error" in got:
            yield f"ERROR LINE {got}"
            return
        yield from (
            f"WRONG [{build}, {index}]: {what}"
            for what in differences(self.trial.job, got, self.reference(build)[index])
        )
        yield from (f"ESTIMATE {what}" for what in misestimates(got) if self.trial.job.get("estimate"))
        if sizes:
            self.to_the_bit += 1
            for processes in sizes:
                calm = self.calm(processes, build)[index]
                names = ["evaluations"] if "evaluations" in calm else set(calm) - {"ready", "built", "parameters"}
                if not (differing := [name for name in names if json.dumps(got.get(name)) != json.dumps(calm[name])]):
                    return
            yield f"BITS [{build}, {index}] at P={sizes}: {differing}"

    def sizes(self, answer: Answer) -> list[int]:
        """A client may outlive a resize."""
        later = [event["processes"] for event in self.resizes if event["time"] < answer["time"]]
        return [*later[::-1][:2], answer["size"]] if self.trial.way == "serve" else [answer["size"]]

    def repeats(self, event: Event) -> Iterator[str]:
        """A build that was carried has bits of its own, but keeps them from one launch to the next."""
        since = sum(each["time"] < event["time"] for each in self.turns)
        first = self.first_answers.setdefault((since, event["size"], event["key"][1]), event)
        if json.loads(first["line"]) != json.loads(event["line"]) and self.trial.way == "pipe":
            yield f"BITS {event['key']} differ from those at {first['time']}s"

    def printed_files(self) -> Iterator[str]:
        """Each launch prints the file's replies from the first on, and some launch of a finished job prints all."""
        trial, printed, is_whole, is_done, is_carried = self.trial, Counter[int](), False, False, False
        for event in [*self.events, {"kind": "anew", "time": 0}]:
            if event["kind"] == "anew":
                yield from [f"{event['time']}s NOBODY PRINTED ALL"] * (is_done and not is_whole)
                is_whole = is_done = is_carried = False
            elif event["kind"] == "exit":
                is_done |= event["status"] == 0
            elif event["kind"] == "resize":
                is_carried = True
            elif event["kind"] == "launch":
                self.launched[event["life"]] = int(event["command"].split(" -n ")[1].split()[0])
            elif event["kind"] == "out" and not {"ready", "processes"} & set(reply := json.loads(event["line"])):
                if (place := printed[event["life"]]) == len(trial.keys):
                    yield f"{event['time']}s EXTRA LINE"
                    continue
                sizes = None if is_carried else [self.launched[event["life"]]]
                yield from (f"{event['time']}s {it}" for it in self.answer(reply, trial.keys[place], sizes))
                printed[event["life"]] += 1
                is_whole |= place + 1 == len(trial.keys)

    def latest_builds(self) -> Iterator[str]:
        """With one builder, a new client finds the build that was last answered, or one that was asked for since."""
        possible, asked = {0}, list[int]()
        for event in self.events:
            if event["kind"] == "build":
                asked.append(event["build"])
            elif event["kind"] == "unanswered" and self.hosts[event["life"]] == -1:
                possible, asked = possible | set(asked), []
            elif event["kind"] == "answer" and event["key"][1] < 0:
                possible = {asked.pop(0)}
            elif event["kind"] == "launch":
                self.hosts[event["life"]], self.at_launch[event["life"]] = event["host"], set()
            elif event["kind"] == "ready" and event["build"] not in {*self.at_launch[event["life"]], *possible, *asked}:
                yield f"{event['time']}s BUILD LOST: {event['build']} for {possible}"
            for seen in list(self.at_launch.values())[-12:]:
                seen |= possible

    def result(self, result: Answer) -> Iterator[str]:
        routing, traffic = (result[name]["max"] for name in ("routing_bytes", "traffic_bytes"))
        if routing > 3 * traffic + 64 * result["processes"] + 4096:
            yield f"ROUTING {routing} for traffic of {traffic}"
        budget = self.trial.budgets.get((False, result["processes"]))
        if budget and result["peak_rss_bytes"]["max"] > budget:
            yield f"MEMORY {result['peak_rss_bytes']} over {budget}"

    def of_event(self, event: Event, is_carried: bool) -> Iterator[str]:
        """Work that `is_carried` from another release or P has last bits of its own."""
        trial, kind, line = self.trial, event["kind"], event.get("line", "")
        if (
            kind == "log"
            and line.startswith("hashferry")
            and ALARM.search(line)
            and not ("pair" in trial.tags and "builds again" in line)
        ):
            yield f"ALARM {line}"
        elif kind == "ready" and trial.way == "serve" and trial.mode != "grow":
            yield from self.answer(json.loads(line), (event["build"], -1), None)
        elif kind == "ready" and json.loads(line).get("grown_steps", 0) < event["steps"]:
            yield f"STEPS LOST: {line} after {event['steps']}"
        elif kind == "answer" and event["key"][0] >= 0:
            yield from self.answer(json.loads(line), event["key"], None if is_carried else self.sizes(event))
            yield from self.repeats(event) if is_carried and trial.mode == "points" and not trial.build_share else ()
        elif kind == "last" and "processes" not in json.loads(line):
            yield f"EXTRA LINE {line}"
        elif kind == "out" and '"processes"' in line:
            yield from self.result(result := json.loads(line))
            if trial.mode == "solver":
                yield from self.answer({"result": result.get("result", "").strip()}, (0, 0), None)
            elif trial.mode not in ("points", "grow"):
                yield from self.answer(result, (0, 0), None if is_carried else [result["processes"]])
        elif kind == "out" and trial.is_mpi:
            yield from self.answer({"result": line}, (0, 0), None)
        elif kind == "unanswered" and self.statuses.get(event["life"]) == 0:
            yield f"UNANSWERED {event}"
        elif kind == "page" and event["odd"]:
            yield f"METRICS {event}"
        elif kind == "refusal" and set(event["statuses"]) != {2}:
            yield f"STATUS {event}"
        elif kind == "gap" and event["is_long"]:
            yield f"GAP {event}"
        elif kind == "peak" and event["share"] > 1:
            yield f"MEMORY {event}"
        elif kind == "exit" and not event["is_killed"] and event["status"] not in (0, 75):
            yield from [f"STATUS {event}"] * (event["life"] not in self.outbid and not trial.is_excused(event["life"]))

    def of_kind(self, kind: str) -> list[Event]:
        return [event for event in self.events if event["kind"] == kind]

    def findings(self) -> Iterator[str]:
        trial = self.trial
        yield from losses(self.events)
        if trial.mode == "solver":
            yield from (f"WRONG {what}" for what in trial.program.differences(self.reference(0)[0]["result"]))
        yield from self.printed_files() if trial.way == "file" else ()
        yield from self.latest_builds() if (trial.way, trial.mode, trial.builders) == ("serve", "points", 1) else ()
        is_old = is_carried = bool(self.of_kind("upgrade")) or trial.is_old()
        for event in self.events:
            if event["kind"] == "anew":
                is_carried = is_old
            is_old &= event["kind"] != "upgrade"
            is_carried |= event["kind"] == "resize" and trial.mode != "points"
            is_carried |= "goes on after" in event.get("line", "")
            if not is_old:
                yield from (f"{event['time']:.1f}s {each[:400]}" for each in self.of_event(event, is_carried))
