"""A stream of points on three hosts, of which the one that reads them is lost."""

import contextlib
import json
import shutil
import subprocess
import time
from signal import SIGTERM
from subprocess import DEVNULL, PIPE

from case import Case
from faults import dropping, suspended
from launch import NUMBERS, Launch, descendants
from record import of_kind
from shapes import any_angle
from stops import STOP_S

HOSTS, POINTS = [f"127.0.0.{k + 1}" for k in range(3)], 300


class Stream:
    """Each life of the reader gets the points in another order, so an answer to an earlier life is a wrong one."""

    def __init__(self, case: Case) -> None:
        self.case, self.pool = case, [case.job["parameters"], *case.job["evaluate_at"]]
        self.launches = {machine: self.start(machine) for machine in range(len(HOSTS))}

    def start(self, machine: int) -> Launch:
        asked = self.case.random.choices(range(len(self.pool)), k=POINTS)
        # Another host must have the first one's points, or none.
        lines = [json.dumps(self.pool[k]) + "\n" for k in asked if machine == 0]
        (self.case.folder / f"points-{machine}").write_text("".join(lines))
        options = f"--dir host-{machine} --points points-{machine} --max-restarts 3"
        launch = self.case.start_host(HOSTS, machine, options)
        self.case.recorder.add("stream", launch=launch.number, asked=asked if machine == 0 else None)
        return launch

    def await_answers(self) -> None:
        events, reader = self.case.recorder.events, self.launches[0]
        seen = len(events)
        self.case.wait("answers", lambda: reader.has_ended() or len(of_kind(events[seen:], "stdout")) > 5)

    def silence(self, machine: int, how: str) -> None:
        self.case.recorder.add("fault", name=f"{how} host {machine}")
        launcher, others = self.launches[machine].launcher.pid, [k for k in range(len(HOSTS)) if k != machine]
        pairs = [pair for other in others for pair in ((machine, other), (other, machine))]
        with suspended([launcher, *descendants(launcher)]) if how == "freeze" else dropping(pairs):
            time.sleep(self.case.random.uniform(1.2, 2.5) * self.case.timeout_s)

    def reboot(self, machine: int, how: str) -> None:
        self.case.kill(f"{how} host {machine}", [self.launches[machine]])
        if how == "wipe":
            shutil.rmtree(self.case.folder / f"host-{machine}")
        time.sleep(self.case.random.uniform(0, 1.5) * self.case.timeout_s)
        self.launches[machine] = self.start(machine)

    def settle(self) -> None:
        """Until every host has its ranks back, so that any one can be lost."""
        launches = self.launches.values()
        self.case.wait("ranks on every host", lambda: all(each.ranks() or each.has_ended() for each in launches))
        self.await_answers()


def reader(case: Case) -> None:
    """Each fault has a stream of its own, in the same folders."""
    faults = [(0, how) for how in ("freeze", "cut", "kill", "wipe", "lose")] + [(case.random.randint(1, 2), "kill")]
    for machine, how in case.random.sample(faults, len(faults)):
        stream = Stream(case)
        stream.settle()
        if how == "lose":
            case.kill("lose host 0 for good", [stream.launches.pop(0)])
            with case.recorder.expecting(34, "a lost reader", says=[rf"error: .*{HOSTS[0]}"]):
                case.finish(list(stream.launches.values()), 75)
            continue
        if how in ("freeze", "cut"):
            stream.silence(machine, how)
        else:
            stream.reboot(machine, how)
        if machine:
            # The others need not wait for it, and may have finished.
            case.finish([launch for k, launch in stream.launches.items() if k != machine])
            case.kill("kill the host that came back", [stream.launches[machine]])
        else:
            case.finish(list(stream.launches.values()))


def unread(case: Case) -> None:
    """Nobody reads the answers, so the launcher blocks on its output."""
    points = [[any_angle(case.random, 0) for _ in case.job["parameters"]] for _ in range(20_000)]
    (case.folder / "points").write_text("".join(json.dumps(point) + "\n" for point in points))
    command = f"{case.binary} solve job.json -n {case.processes} --dir state --timeout 3s --points points".split()
    with contextlib.ExitStack() as stack:
        launcher = subprocess.Popen(command, cwd=case.folder, stdout=PIPE, stderr=DEVNULL, pipesize=4096)
        stack.enter_context(launcher)
        stack.callback(launcher.kill)
        time.sleep(case.calm_s + 5)
        case.recorder.add("fault", name="SIGTERM with unread output")
        start = time.time()
        launcher.send_signal(SIGTERM)
        case.wait("the launcher's exit", lambda: launcher.poll() is not None)
        case.recorder.add("deadline", statement=32, name="SIGTERM (unread)", took=time.time() - start, limit=STOP_S)
        case.recorder.add("exit", status=launcher.returncode, expected=75, launch=next(NUMBERS))
    case.finish([case.start("--dir other")])
