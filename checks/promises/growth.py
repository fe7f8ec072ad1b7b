"""Circuits that grow under `--points` through restarts, and answers that are asked for while no disk can sync."""

import contextlib
import json
import time
from collections.abc import Iterator
from signal import SIGKILL
from typing import Any

from case import Case
from faults import suspended
from launch import Launch, send
from record import BEGUN, logged
from shapes import any_angle
from talk import Talk
from tampering import HANG, SYNCS, tampering

STEPS, STILL_S = 10, 1.5


def draw_steps(case: Case, count: int) -> list[Any]:
    """Pieces of the job's own circuit, or one piece over and over, as in a Trotter circuit."""
    gates = case.job["gates"]
    steps = [{"grow": case.random.sample(gates, len(gates) // 8), "at": "start"} for _ in range(count)]
    return steps[:1] * count if case.random.random() < 0.3 else steps


class Script:
    """Steps with a few points between them, and the replies of an undisturbed run."""

    def __init__(self, case: Case) -> None:
        self.case, self.lines, self.stored_steps = case, list[Any](), 0
        for step in draw_steps(case, STEPS):
            point = [any_angle(case.random, 0) / 2 for _ in case.job["parameters"]]
            self.lines += [step, point] if case.random.random() < 0.3 else [step]
        # Where the input goes on after each number of steps.
        self.places = [0, *(place + 1 for place, line in enumerate(self.lines) if "grow" in line)]
        talk, job = Talk(case, case.start("--no-commit --points -")), case.job
        talk.hear()
        for place, line in enumerate(self.lines):
            job = job | {"gates": line["grow"] + job["gates"]} if "grow" in line else job
            (case.folder / "grown.json").write_text(json.dumps(job if "grow" in line else job | {"parameters": line}))
            right = case.output("reference grown.json")["evaluations"][0]
            case.recorder.add("calm reply", place=place, reply=talk.ask(line), right=right)
        talk.end()

    def steps_before(self, place: int) -> int:
        return sum("grow" in line for line in self.lines[:place])

    def play(self, talk: Talk, start: int, end: int) -> None:
        """Now and then a rank is killed as it works on a line."""
        for place in range(start, end):
            talk.send(self.lines[place])
            if self.case.random.random() < 0.15 and (ranks := talk.launch.ranks()):
                time.sleep(self.case.random.uniform(0, 0.02))
                self.case.recorder.add("fault", name="kill a rank")
                send([self.case.random.choice(ranks).pid], SIGKILL)
            self.case.recorder.add("reply", place=place, reply=talk.hear())

    def resume(self, options: str, answered: int) -> Talk:
        talk = Talk(self.case, self.case.start(options))
        ready = talk.hear()
        self.case.recorder.add("ready", line=ready, answered=answered)
        self.stored_steps = ready.get("grown_steps", 0)
        return talk

    def go_on_from(self, talk: Talk, steps: int) -> None:
        """Only a launch that found steps in its folder has to be told."""
        if self.stored_steps:
            talk.ask({"steps": steps})

    def look(self, options: str, answered: int, sent: int) -> None:
        """A launch that only asks for the value. It may also have a step that was sent and never answered."""
        talk = self.resume(options, answered)
        places = [self.places[steps] - 1 for steps in range(answered, sent + 1)]
        self.case.recorder.add("look", places=places, reply=talk.ask(self.case.job["parameters"]))
        talk.end()


def grown(case: Case) -> None:
    """Each launch gets further. It repeats all steps, at times after an unannounced one, or goes on from its own."""
    script, options = Script(case), f"--dir state --points - --machines {case.any_machines()}"
    answered = 0
    for end in sorted(case.random.sample(range(1, len(script.lines)), 4)):
        talk, how = script.resume(options, answered), case.random.choice(["again", "again from 0", "on"])
        held = answered if how == "on" else 0
        if answered and how == "again":
            case.recorder.add("unannounced", reply=talk.ask(script.lines[0]))
        script.go_on_from(talk, held)
        script.play(talk, script.places[held], end)
        talk.send(script.lines[end])
        time.sleep(case.random.uniform(0, 0.03))
        halt(case, talk.launch)
        answered = script.steps_before(end)
        script.look(options, answered, script.steps_before(end + 1))
    for last in (options, "--no-commit --points -"):
        talk = script.resume(last, answered)
        script.go_on_from(talk, 0)
        script.play(talk, 0, len(script.lines))
        talk.end()
        answered = 0
        case.recorder.add("afresh")
    rerun_a_file(script, options.replace("state --points -", "other --points lines.jsonl"))


def rerun_a_file(script: Script, options: str) -> None:
    """The same command, with no word on where it goes on from, after each of four stops."""
    case, answered = script.case, 0
    (case.folder / "lines.jsonl").write_text("".join(json.dumps(line) + "\n" for line in script.lines))
    for end in [*sorted(case.random.sample(range(len(script.lines)), 4)), len(script.lines)]:
        talk = script.resume(options, answered)
        for place in range(end):
            case.recorder.add("reply", place=place, reply=talk.hear())
        if end == len(script.lines):
            talk.end()
        else:
            halt(case, talk.launch)
        answered = script.steps_before(end)


def halt(case: Case, launch: Launch) -> None:
    if case.random.random() < 0.3:
        case.stop("SIGTERM", launch)
    else:
        case.kill("kill everything", [launch])


def carried(case: Case) -> None:
    """After each step everything is killed, and the next launch has another P. Only the tolerance holds then."""
    script, options = Script(case), "--dir state --points - --resize"
    for steps in range(STEPS):
        talk, place = script.resume(options, steps), script.places[steps + 1] - 1
        talk.ask({"steps": steps})
        case.recorder.add("look", places=[place], reply=talk.ask(script.lines[place]))
        case.kill("kill everything", [talk.launch])
        case.processes = case.random.choice([each for each in (1, 2, 3, 5, 8, 13) if each != case.processes])
        case.recorder.add("resize")
    script.look(options, STEPS, STEPS)


@contextlib.contextmanager
def unsynced(case: Case, launch: Launch, what: str) -> Iterator[None]:
    """One machine's syncs hang from before the block until the ranks have long run out of work."""
    machine = case.random.randrange(2)
    with contextlib.ExitStack() as stack:
        with suspended([rank.pid for rank in launch.ranks()]):
            stack.enter_context(
                tampering([each for each in launch.processes() if each.machine == machine], SYNCS, HANG)
            )
            # A commit whose last sync had returned may still be reported.
            time.sleep(0.5)
            case.recorder.add("unsynced", what=what, launch=launch.number)
        yield
        busy = time.time()

        def has_rested() -> bool:
            nonlocal busy
            busy = busy if launch.is_asleep() else time.time()
            return launch.has_ended() or time.time() > busy + STILL_S

        case.wait("the ranks' rest", has_rested)
        case.recorder.add("synced")


def durable(case: Case, more: str = "") -> None:
    """The ready line, points, a step and the result. After the last answer everything is killed at once."""
    options = "--dir state --points - --machines 2"

    def start(options: str) -> Launch:
        seen, launch = len(case.recorder.events), case.start(f"{options} {more}")
        case.wait("the start", lambda: logged(case.recorder.events[seen:], BEGUN))
        return launch

    talk = Talk(case, start(options))
    with unsynced(case, talk.launch, "the ready line"):
        pass
    talk.hear()
    lines: list[Any] = [[angle * case.random.uniform(0.8, 0.9) for angle in case.job["parameters"]] for _ in range(2)]
    can_grow = case.job.get("gradient") is False
    for line in lines + [{"grow": case.job["gates"][:20], "at": "start"}] * can_grow:
        with unsynced(case, talk.launch, "a step" if "grow" in line else "a point"):
            talk.send(line)
        talk.hear()
    case.kill("kill everything", [talk.launch])
    talk = Talk(case, case.start(options))
    case.recorder.add("ready", line=talk.hear(), answered=int(can_grow))
    talk.end()
    case.recorder.add("afresh")
    launch = start("--dir other --machines 2")
    with unsynced(case, launch, "the result"):
        pass
    case.finish([launch])


def durable_at_an_interval(case: Case) -> None:
    case.pace = None
    durable(case, "--commit-interval 1h")
