"""Jobs that have grown, or been told to build elsewhere, and lose both copies of a rank while they work on a line."""

import dataclasses
import re
import shutil
import time
from random import Random

from case import Case
from growth import Script
from launch import Launch
from rebuilding import Builds, Client
from record import BEGUN, address, logged
from shapes import Shape
from trial import TIMEOUT_S

HOSTS = 5
BUILDS_AGAIN = re.compile("(builds again)")


def on_all_hosts(shape: Shape, draw: Random) -> Shape:
    return dataclasses.replace(shape, processes=draw.randint(HOSTS, 8), timeout_s=TIMEOUT_S)


def options(machine: int) -> str:
    hosts = ",".join(map(address, range(HOSTS)))
    return f"--hosts {hosts} --secret-file secret --points - --machine {machine} --dir host-{machine}"


class Others:
    """All hosts but the one that reads the lines."""

    def __init__(self, case: Case) -> None:
        self.case, self.launches = case, dict[int, Launch]()
        self.refill()

    def refill(self) -> None:
        self.launches |= {k: self.case.start(options(k)) for k in range(1, HOSTS) if k not in self.launches}

    def await_ranks(self) -> None:
        self.refill()
        self.case.wait("ranks on every host", lambda: all(launch.ranks() for launch in self.launches.values()))

    def lose_a_pair(self, reader: Launch) -> None:
        """Returns a moment after the job has begun anew. Half of the time a rank is killed then."""
        case, draw, seen = self.case, self.case.random, len(self.case.recorder.events)
        pair = [1, 3]
        time.sleep(draw.choice([0, draw.uniform(0, 0.02), draw.uniform(0, case.calm_s)]))
        case.kill(f"kill hosts {pair}", [self.launches.pop(machine) for machine in pair])
        case.recorder.add("loss")
        for machine in pair * draw.randrange(2):
            shutil.rmtree(case.folder / f"host-{machine}")

        def has_begun() -> bool:
            told, begun = (logged(case.recorder.events[seen:], words) for words in (BUILDS_AGAIN, BEGUN))
            return reader.has_ended() or bool(told and begun and begun[-1] > told[0])

        case.wait("a new build", has_begun)
        time.sleep(draw.choice([0, draw.uniform(0, case.calm_s)]))
        if draw.random() < 0.5:
            case.kill_a_rank(reader)

    def kill_everything(self, reader: Launch) -> None:
        self.case.kill("kill everything", [reader, *self.launches.values()])
        self.launches.clear()
        self.refill()

    def finish(self) -> None:
        for launch in self.launches.values():
            self.case.recorder.add("stream", launch=launch.number, asked=None)
        self.case.finish(list(self.launches.values()))


def grown(case: Case) -> None:
    """Half of the losses are followed by a kill of all, which leaves the steps to the folders alone."""
    script, others = Script(case), Others(case)
    talk, start = script.resume(options(0), 0), 0
    for end in sorted(case.random.sample(range(1, len(script.lines), 2), 4)):
        others.await_ranks()
        script.play(talk, start, end)
        talk.send(script.lines[end])
        others.lose_a_pair(talk.launch)
        if case.random.random() < 0.5:
            others.kill_everything(talk.launch)
            answered = script.steps_before(end)
            talk = script.resume(options(0), answered)
            script.go_on_from(talk, answered)
            script.play(talk, script.places[answered], end + 1)
        else:
            case.recorder.add("reply", place=end, reply=talk.hear())
        start = end + 1
    script.play(talk, start, len(script.lines))
    talk.end()
    others.finish()


def moved(case: Case) -> None:
    builds, others = Builds(case), Others(case)
    client = Client(builds, options(0))
    for _ in range(4):
        others.await_ranks()
        client.send_order()
        client.send_any()
        client.hear()
        client.send_any()
        others.lose_a_pair(client.talk.launch)
        client.send_point()
        client.hear()
    client.show_a_move()
    client.talk.end()
    others.finish()
