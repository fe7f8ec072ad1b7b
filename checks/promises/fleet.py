"""A launcher for each host, and a client of the first that keeps three points in flight until it is told to end."""

import contextlib
import json
import shutil
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from random import Random
from typing import TypeVar

from case import Case
from launch import Launch
from record import Event, address, of_kind
from trial import Stuck

IN_FLIGHT = 3
AnyFleet = TypeVar("AnyFleet", bound="Fleet")


class Client:
    """Its points are drawn from the job's own, which the undisturbed run has answered."""

    def __init__(self, case: Case, launch: Launch) -> None:
        self.case, self.launch, self.asked, self.lines, self._is_ending = case, launch, list[int](), 0, False
        self._thread = threading.Thread(target=self._feed, args=(Random(case.random.random()),), daemon=True)
        self._thread.start()

    def _feed(self, draw: Random) -> None:
        launcher, pool, seen = self.launch.launcher, [self.case.job["parameters"], *self.case.job["evaluate_at"]], 0
        assert launcher.stdin
        with contextlib.suppress(BrokenPipeError), launcher.stdin:
            while not (self._is_ending or self.launch.has_ended()):
                fresh = self.case.recorder.events[seen:]
                seen += len(fresh)
                self.lines += sum(event["launch"] == self.launch.number for event in of_kind(fresh, "stdout"))
                # The first line says "ready".
                if len(self.asked) + 1 - self.lines < IN_FLIGHT:
                    self.asked.append(draw.randrange(len(pool)))
                    launcher.stdin.write(json.dumps(pool[self.asked[-1]]).encode() + b"\n")
                time.sleep(0.01)

    def end(self, statement: int) -> None:
        self._is_ending = True
        self._thread.join()
        self.case.recorder.add("stream", launch=self.launch.number, asked=self.asked, statement=statement)


class Fleet:
    """A wrong or missing answer breaks `statement`. Each host has a folder of its own, unless one is `shared`."""

    def __init__(
        self, case: Case, statement: int, racks: Sequence[str | None], spares: int = 0, shared: str | None = None
    ) -> None:
        self.case, self.statement, self.spares, self.machines = case, statement, spares, range(len(racks))
        self.launches, self.shared = dict[int, Launch](), shared
        self.client: Client | None = None
        lines = [address(machine) + f" rack={rack}" * bool(rack) + "\n" for machine, rack in enumerate(racks)]
        (case.folder / "hosts").write_text("".join(lines))

    def __enter__(self: AnyFleet) -> AnyFleet:
        return self

    def __exit__(self, *_: object) -> None:
        """What a job answered before it hung is judged too."""
        self.end_stream()

    def start(self, machines: Iterable[int], more: str = "") -> None:
        options = f"--hostfile hosts --secret-file secret --points - {more}"
        options += f" --spares {self.spares}" * bool(self.spares)
        for machine in machines:
            folder = f"{self.shared} --shared-storage" if self.shared else f"host-{machine}"
            launch = self.launches[machine] = self.case.start(f"--machine {machine} --dir {folder} {options}")
            self.case.recorder.add("stream", launch=launch.number, asked=None)
            if machine == 0:
                self.client = Client(self.case, launch)
            elif launch.launcher.stdin:
                launch.launcher.stdin.close()

    def end_stream(self) -> None:
        if self.client:
            self.client.end(self.statement)
        self.client = None

    def finish(self, expected: int = 0) -> None:
        self.end_stream()
        self.case.finish([self.launches.pop(machine) for machine in list(self.launches)], expected)

    def kill(self, name: str, machines: Sequence[int]) -> None:
        self.case.kill(name, [self.launches.pop(machine) for machine in machines])
        if 0 in machines:
            self.end_stream()

    def wipe(self, machines: Iterable[int]) -> None:
        for machine in machines:
            shutil.rmtree(self.case.folder / f"host-{machine}")

    def wait(self, what: str, condition: Callable[[], object]) -> None:
        launches = self.launches.values()
        self.case.wait(what, lambda: any(launch.has_ended() for launch in launches) or condition())
        for launch in launches:
            if launch.has_ended():
                launch.finish(0)
                raise Stuck(f"a host ended before {what}")

    def since_now(self) -> Callable[[], list[Event]]:
        seen = len(self.case.recorder.events)
        return lambda: self.case.recorder.events[seen:]

    def lines(self) -> int:
        return self.client.lines if self.client else 0

    def await_answers(self) -> None:
        """More than can have been under way."""
        due = self.lines() + IN_FLIGHT + 2
        self.wait("answers", lambda: self.lines() >= due)

    def settle(self) -> None:
        """Until the job answers with ranks on every host that is there and is no spare."""
        working = [launch for machine, launch in self.launches.items() if machine < len(self.machines) - self.spares]
        while True:
            self.wait("ranks on every host", lambda: all(launch.ranks() for launch in working))
            before = [launch.ranks() for launch in working]
            self.await_answers()
            if all(before) and before == [launch.ranks() for launch in working]:
                return
