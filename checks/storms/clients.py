"""Clients, which record each line together with the reply that came in its place."""

import contextlib
import json
import queue
import sys
import threading
import time
from pathlib import Path
from random import Random
from typing import TYPE_CHECKING

from hosts import Launcher

if TYPE_CHECKING:
    from trial import Trial

# A line is known by its build and by the number of its point or step.
BUILD_LINE = STEPS_LINE = -1


class Dialogue:
    """One life of `solve --points -` or of `ask`."""

    def __init__(self, trial: "Trial", draw: Random, may_build: bool = True, most_lines: int = 10**9) -> None:
        self.trial, self.replies, self.draw, self.size = trial, queue.Queue[str](), draw, trial.processes
        self.build_share, self.lines_left, self.build, self.step = trial.build_share * may_build, most_lines, 0, 0
        self.has_sent = False

    def start(self, launcher: Launcher) -> threading.Thread:
        self.launcher = launcher
        thread = threading.Thread(target=self.run, daemon=True)
        thread.start()
        return thread

    def reply(self) -> str | None:
        while True:
            had_ended = self.launcher.has_ended()
            with contextlib.suppress(queue.Empty):
                return self.replies.get(timeout=0.2)
            if had_ended:
                return None

    def write(self, line: object) -> None:
        assert self.launcher.process.stdin
        with contextlib.suppress(OSError, ValueError):
            self.launcher.process.stdin.write(json.dumps(line).encode() + b"\n")
            self.launcher.process.stdin.flush()

    def send_one(self) -> list[int]:
        trial = self.trial
        self.lines_left, self.has_sent = self.lines_left - 1, True
        if trial.mode == "grow":
            self.write({"grow": trial.steps[self.step], "at": "start"})
            self.step += 1
            return [0, self.step - 1]
        if self.draw.random() < self.build_share and not trial.holds_builds:
            self.build = self.draw.randrange(len(trial.builds))
            trial.record.add("build", build=self.build)
            self.write(trial.build_line(self.build))
            return [self.build, BUILD_LINE]
        index = self.draw.randrange(len(trial.points))
        self.write(trial.points[index])
        return [self.build, index]

    def has_more(self) -> bool:
        is_grown = self.trial.mode == "grow" and self.step == len(self.trial.steps)
        return self.lines_left > 0 and not ((self.trial.is_ending and self.has_sent) or is_grown)

    def run(self) -> None:
        trial, waiting, life = self.trial, list[list[int]](), self.launcher.life
        is_lost = False
        if not (ready := self.reply()):
            return
        self.step = trial.steps_answered
        if trial.mode == "grow":
            self.write({"steps": self.step})
            waiting.append([STEPS_LINE, STEPS_LINE])
        else:
            self.build = trial.builds.index(json.loads(ready)["parameters"])
        trial.record.add("ready", line=ready, size=self.size, steps=self.step, build=self.build, life=life)
        while True:
            while len(waiting) < trial.in_flight and self.has_more():
                waiting.append(self.send_one())
            if not waiting:
                break
            if not (line := self.reply()):
                trial.record.add("unanswered", lines=len(waiting), life=life)
                return
            key, reply = waiting.pop(0), json.loads(line)
            if is_lost or (reply.get("replaced") and trial.builders > self.is_builder()):
                # The lines after a refused `build` line are for the build before it.
                self.lines_left, is_lost = 0, is_lost or key[1] == BUILD_LINE
                trial.record.add("replaced", life=life)
                continue
            trial.record.add("answer", key=key, line=line, size=self.size, life=life)
            if trial.mode == "grow" and key[1] >= 0 and "error" not in reply:
                trial.steps_answered = max(trial.steps_answered, key[1] + 1)
            time.sleep(trial.rest_s)
        assert self.launcher.process.stdin
        with contextlib.suppress(OSError):
            self.launcher.process.stdin.close()
        while line := self.reply():
            trial.record.add("last", line=line, size=self.size)

    def is_builder(self) -> bool:
        return self.build_share > 0


def keep_asking(trial: "Trial", number: int, draw: Random) -> None:
    """Runs `ask` again and again, each time with other hosts to call."""
    while not (trial.is_ending or trial.is_over):
        hosts = draw.sample(present := list(trial.hosts), draw.randint(min(2, len(present)), len(present)))
        names = ",".join(map(trial.name_of, hosts))
        dialogue = Dialogue(trial, draw, number < trial.builders, draw.choice([3, 10, 100]))
        command = [str(trial.new), *f"ask job.json --hosts {names} --port 22000 --secret-file secret".split()]
        if "connect" in trial.tags:
            command = [sys.executable, str(Path(__file__).with_name("connect.py")), names]
        trial.askers[number] = Launcher(command, trial.folder, trial.record, -1 - number, dialogue.replies.put)
        dialogue.start(trial.askers[number]).join()
        time.sleep(0.3)
