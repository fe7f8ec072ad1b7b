"""A job under load on several machines, which is launched again whenever a fault ends it."""

import contextlib
import json
import math
import random
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from launch import Launch
from record import COMMIT, Event, Recorder, logged, of_kind

TIMEOUT_S = 3.0
# A job that shows no progress for this long has hung.
PATIENCE_S = 60.0
# Long enough for several faults to build on each other, and short enough to try many shapes of job.
TRIAL_S = 20.0


class Stuck(Exception):
    """The job hung, or ended by itself, so the trial cannot go on."""


class Trial:
    """The witness, under `hashferry run`."""

    workload, has_idle_links = "witness", False

    def __init__(self, binaries: Path, folder: Path, seed: str, seconds: float) -> None:
        self.binaries, self.folder, self.random = binaries, folder, random.Random(seed)
        self.recorder = Recorder(folder)
        self.machines = self.random.choice([1, 2, 3, 3, 4, 5])
        self.processes = self.random.randint(max(self.machines, 2), 9)
        self.pace = self.random.choice([1, 1, 7, 7, 40, 40, None])
        self.timeout_s = TIMEOUT_S
        self.has_small_disk = self.random.random() < 0.3
        # While it is held, the witness takes 15 ms a step or more, so it outlasts the faults.
        self.steps = int((seconds + 20) / 0.015)
        self.program, self.arguments, self.is_edited = binaries / "witness", list[str](), False
        # A quick trial may share its cores, so it judges no time limit.
        self.is_quick = False

    def describe(self) -> dict[str, Any]:
        sizes = {"processes": self.processes, "machines": self.machines, "pace": self.pace, "steps": self.steps}
        return {"workload": self.workload, "timeout": self.timeout_s, **sizes}

    def command(self, options: str, logs: str) -> list[str]:
        arguments = f"run -n {self.processes} --json {options} --".split()
        return [str(self.binaries / "hashferry"), *arguments, str(self.program), logs, str(self.steps), *self.arguments]

    def prepare(self) -> None:
        """Makes the undisturbed run, on one machine and with no commits."""
        calm = self.folder / "calm"
        calm.mkdir()
        for folder in (calm, self.folder) * self.is_edited:
            (folder / "edited").touch()
        self.launch = Launch(self.command("--no-commit", "."), calm, Recorder(calm))
        self.feed_calm_run()
        self.finish(0)
        (self.folder / "hold").touch()
        if self.has_small_disk:
            (self.folder / "disk").mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "small", self.folder / "disk"], check=True)

    def feed_calm_run(self) -> None:
        pass

    def start(self, max_restarts: int = 1000, more: str = "") -> None:
        options = f"--dir disk/state --machines {self.machines} --timeout {self.timeout_s}s"
        options += f" --max-restarts {max_restarts} {more}"
        options += f" --commit-every {self.pace}" if self.pace else ""
        self.launch = Launch(self.command(options, "."), self.folder, self.recorder)

    def release(self) -> None:
        """Lets the job run to its end."""
        (self.folder / "hold").unlink()

    def finish(self, expected: int) -> None:
        self.wait("the launcher's exit", self.launch.has_ended)
        self.launch.finish(expected)

    def wait(self, what: str, condition: Callable[[], object]) -> None:
        deadline = time.time() + PATIENCE_S
        while True:
            had_ended = self.launch.has_ended()
            if condition():
                return
            if had_ended:
                self.launch.finish(0)
                raise Stuck(f"the job ended before {what}")
            if time.time() > deadline:
                raise Stuck(f"{PATIENCE_S:.0f} s passed without {what}")
            time.sleep(0.02)

    def shows_progress(self, events: list[Event]) -> bool:
        return bool(logged(events, COMMIT))

    def wait_for_progress(self, unless: Callable[[], bool] = lambda: False) -> None:
        seen = len(self.recorder.events)
        self.wait("progress", lambda: unless() or self.shows_progress(self.recorder.events[seen:]))

    def settle(self, unless: Callable[[], bool] = lambda: False) -> bool:
        """Waits until every machine takes part again, so that the job can afford to lose any one.

        Returns False if `unless` comes true first.
        """

        def whole_set() -> list[int]:
            ranks = self.launch.ranks()
            is_whole = len(ranks) == self.processes and len({rank.machine for rank in ranks}) == self.machines
            return [rank.pid for rank in ranks] if is_whole else []

        while True:
            self.wait("ranks on every machine", lambda: unless() or whole_set())
            before = whole_set()
            self.wait_for_progress(unless)
            if unless():
                return False
            if before and before == whole_set():
                return True


class PointsTrial(Trial):
    """A `pauli` job under `solve --points -`, with a client that keeps up to three points in flight.

    Each point is also propagated afresh, which takes every rank and every link.
    """

    workload = "points"

    def __init__(self, binaries: Path, folder: Path, seed: str, seconds: float) -> None:
        super().__init__(binaries, folder, seed, seconds)
        draw, qubits = self.random, range(12)
        strings = [" ".join(draw.choice("XYZ") + str(q) for q in draw.sample(qubits, 2)) for _ in range(90)]
        self.job = {
            "kind": "pauli",
            "qubits": len(qubits),
            "observable": [{"pauli": "Z3", "coefficient": 0.75}, {"pauli": "Z7 Z8", "coefficient": -0.25}],
            "gates": [{"pauli": string, "parameter": draw.randrange(3)} for string in strings],
            "parameters": [draw.uniform(0.2, 0.6) for _ in range(3)],
            "max_weight": 6,
            "min_coefficient": 2e-3,
            "check": not self.has_idle_links,
        }
        self.points = [[draw.uniform(-1, 1) for _ in range(3)] for _ in range(6)]
        self.points += [[math.pi / 2, 0.3, 0.0], [0.1, math.pi, math.pi / 2 + 1e-9], [0.5]]
        self.is_released = False

    def describe(self) -> dict[str, Any]:
        return {**super().describe(), "job": self.job, "points": self.points}

    def command(self, options: str, logs: str) -> list[str]:
        job = self.folder / "job.json"
        job.write_text(json.dumps(self.job))
        return [
            str(self.binaries / "hashferry"),
            "solve",
            str(job),
            *f"-n {self.processes} --points - {options}".split(),
        ]

    def _send(self, launch: Launch, point: int) -> None:
        assert launch.launcher.stdin
        launch.recorder.add("point", point=point)
        launch.launcher.stdin.write(json.dumps(self.points[point]).encode() + b"\n")

    def feed_calm_run(self) -> None:
        assert self.launch.launcher.stdin
        for point in range(len(self.points)):
            self._send(self.launch, point)
        self.launch.launcher.stdin.close()

    def _feed(self, launch: Launch, seen: int, draw: random.Random) -> None:
        assert launch.launcher.stdin
        in_flight = 1  # the line that says "ready"
        with contextlib.suppress(BrokenPipeError), launch.launcher.stdin:
            while not (self.is_released or launch.has_ended()):
                fresh = self.recorder.events[seen:]
                seen += len(fresh)
                in_flight -= len(of_kind(fresh, "stdout"))
                if in_flight < 3:
                    self._send(launch, draw.randrange(len(self.points)))
                    in_flight += 1
                time.sleep(0.005)

    def start(self, max_restarts: int = 1000, more: str = "") -> None:
        seen = len(self.recorder.events)
        super().start(max_restarts, more)
        arguments = (self.launch, seen, random.Random(self.random.random()))
        self._feeder = threading.Thread(target=self._feed, args=arguments, daemon=True)
        self._feeder.start()

    def finish(self, expected: int) -> None:
        super().finish(expected)
        if self.launch.recorder is self.recorder:
            self._feeder.join()

    def release(self) -> None:
        self.is_released = True

    def shows_progress(self, events: list[Event]) -> bool:
        return any('"value"' in event["line"] for event in of_kind(events, "stdout"))


class ReplaysTrial(PointsTrial):
    """The points are only replayed. So small a replay runs on a few ranks, and leaves some links idle."""

    has_idle_links = True
