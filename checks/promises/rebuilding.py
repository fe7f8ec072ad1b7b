"""Jobs that serve, and are told to build at other points while faults hit them."""

import json
import time
from typing import Any

from case import Case
from growth import unsynced
from models import Job
from shapes import any_angle
from talk import Talk

BUILDS, LAUNCHES = 4, 5
# More than two full passes.
MOST_WAITING = 20


class Builds:
    """The job's own build and a few others. Each gets its right replies from a job of its own, which never moves."""

    def __init__(self, case: Case) -> None:
        draw, own = case.random, case.job["parameters"]
        self.case, self.points = case, case.job["evaluate_at"][:5]
        self.changes: list[Job] = [{}]
        for _ in range(BUILDS):
            point = draw.choice([own, *([any_angle(draw, share) / 2 for _ in own] for share in (0, 0, 0.5))])
            self.changes.append({"parameters": point} | draw.choice([{}, {"slope_floor": 0}, {"slope_floor": 0.1}]))
        # Those may all be at the job's own point, and then give the same replies. This one is not.
        self.changes.append({"parameters": [angle / 2 for angle in own]})
        for change in self.changes:
            job = case.job | change | {"evaluate_at": self.points}
            (case.folder / "moved.json").write_text(json.dumps(job))
            talk = Talk(case, case.start("--no-commit --points -", "moved.json"))
            ready, answers = talk.hear(), [talk.ask(point) for point in self.points]
            talk.end()
            case.recorder.add("build", ready=ready, answers=answers, right=case.output("reference moved.json"))

    def order(self, build: int) -> Job:
        return {"build" if field == "parameters" else field: value for field, value in self.changes[build].items()}


class Client:
    """One launch, which starts from the job's own build."""

    def __init__(self, builds: Builds, options: str) -> None:
        self.builds, self.case, self.build = builds, builds.case, 0
        self.talk, self.due = Talk(self.case, self.case.start(options)), list[dict[str, Any]]([{"build": 0}])

    def send_order(self) -> None:
        self.build = self.case.random.randint(1, BUILDS)
        self.talk.send(self.builds.order(self.build))
        self.due.append({"build": self.build})

    def send_point(self) -> None:
        point = self.case.random.randrange(len(self.builds.points))
        self.talk.send(self.builds.points[point])
        self.due.append({"build": self.build, "point": point})

    def send_any(self) -> None:
        for _ in range(self.case.random.choice([1, 3, MOST_WAITING])):
            (self.send_order if self.case.random.random() < 0.15 else self.send_point)()

    def hear(self, count: int | None = None) -> None:
        for _ in self.due[:count]:
            self.case.recorder.add("moved reply", reply=self.talk.hear(), **self.due.pop(0))

    def show_a_move(self) -> None:
        """Asks for every point on the last build, whose replies differ from those of the build before."""
        self.build = BUILDS + 1
        for line in self.builds.order(self.build), *self.builds.points:
            self.talk.send(line)
        self.due.append({"build": self.build})
        self.due += [{"build": self.build, "point": point} for point in range(len(self.builds.points))]
        self.hear()

    def play(self) -> None:
        """Ranks are killed between lines, and with lines waiting. The last lines are left unanswered."""
        draw = self.case.random
        for _ in range(draw.randint(1, 4)):
            self.send_any()
            self.hear(draw.randint(0, len(self.due)))
            if draw.random() < 0.6:
                time.sleep(draw.choice([0, draw.uniform(0, 0.01), draw.uniform(0, self.case.calm_s)]))
                self.case.kill_a_rank(self.talk.launch)
            self.hear()
        draw.choice([self.send_order, self.send_any])()
        time.sleep(draw.uniform(0, self.case.calm_s))


def moved(case: Case, is_resized: bool = False) -> None:
    """Each launch finds the folder as a kill or a stop left it, often within another build than the job's own."""
    builds, options = Builds(case), f"--dir state --points - --machines {case.any_machines()}"
    for _ in range(LAUNCHES):
        client = Client(builds, options + " --resize" * is_resized)
        client.play()
        if case.random.random() < 0.3:
            case.stop("SIGTERM", client.talk.launch)
        else:
            case.kill("kill everything", [client.talk.launch])
        if is_resized:
            case.processes = case.random.choice([each for each in (3, 4, 5, 8, 13) if each != case.processes])
            case.recorder.add("resize")
    for _ in range(2):
        client = Client(builds, options + " --resize" * is_resized)
        client.send_point()
        client.play()
        client.hear()
        client.show_a_move()
        client.talk.end()


def moved_and_resized(case: Case) -> None:
    moved(case, is_resized=True)


def durable(case: Case) -> None:
    """No reply comes while a machine cannot sync. The second launch finds another build than its own."""
    builds, options = Builds(case), "--dir state --points - --machines 2"
    for is_last in False, True:
        client = Client(builds, options)
        client.hear()
        for what, send in (("a point", client.send_point), ("a build", client.send_order)) * 2:
            with unsynced(case, client.talk.launch, what):
                send()
            client.hear()
        if is_last:
            client.show_a_move()
        case.kill("kill everything", [client.talk.launch])
