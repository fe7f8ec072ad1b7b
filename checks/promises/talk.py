"""A client of `solve --points -` that sends one line at a time."""

import contextlib
import json
from collections.abc import Callable
from typing import Any

from case import Case
from launch import Launch
from record import Event, of_kind
from trial import Stuck


class Talk:
    def __init__(self, case: Case, launch: Launch) -> None:
        self.case, self.launch, self.heard = case, launch, 0
        case.recorder.add("stream", launch=launch.number, asked=None)

    def lines(self) -> list[Event]:
        events = of_kind(self.case.recorder.events, "stdout")
        return [event for event in events if event["launch"] == self.launch.number]

    def send(self, line: Any) -> None:
        assert self.launch.launcher.stdin
        with contextlib.suppress(BrokenPipeError):
            self.launch.launcher.stdin.write(json.dumps(line).encode() + b"\n")

    def hear(self, meanwhile: Callable[[], object] = lambda: None) -> Any:
        def has_come() -> bool:
            meanwhile()
            return len(self.lines()) > self.heard or self.launch.has_ended()

        self.case.wait("a reply", has_come)
        if len(self.lines()) <= self.heard:
            self.launch.finish(0)
            raise Stuck("the job ended before its reply")
        self.heard += 1
        return json.loads(self.lines()[self.heard - 1]["line"])

    def ask(self, line: Any, meanwhile: Callable[[], object] = lambda: None) -> Any:
        self.send(line)
        return self.hear(meanwhile)

    def end(self) -> None:
        assert self.launch.launcher.stdin
        self.launch.launcher.stdin.close()
        self.case.finish([self.launch])
