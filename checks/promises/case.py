"""A short job under `solve`, and the ways to launch, stop and kill it."""

import json
import os
import random
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from signal import SIGKILL, SIGTERM
from typing import Any

from faults import wait_for_death
from launch import Launch, send
from record import SAVED, Recorder, logged
from shapes import Shape
from trial import PATIENCE_S, Stuck


def wait(what: str, condition: Callable[[], object]) -> None:
    deadline = time.time() + 2 * PATIENCE_S
    while not condition():
        if time.time() > deadline:
            raise Stuck(f"{2 * PATIENCE_S:.0f} s passed without {what}")
        time.sleep(0.005)


class Case:
    """One job, from its undisturbed runs to the result that it gives after the faults."""

    def __init__(self, binaries: Path, folder: Path, recorder: Recorder, draw: random.Random, shape: Shape) -> None:
        self.binary, self.folder, self.recorder, self.random = str(binaries / "hashferry"), folder, recorder, draw
        self.launches: list[Launch] = []
        self.wrapper: list[str] = []  # a command that starts the launcher
        self.job, self.processes, self.pace, self.timeout_s = shape.job, shape.processes, shape.pace, shape.timeout_s
        folder.mkdir()
        (folder / "job.json").write_text(json.dumps(self.job))
        (folder / "secret").touch(0o600)
        (folder / "secret").write_text(draw.randbytes(16).hex())
        reference = self.output(shape.reference) if isinstance(shape.reference, str) else shape.reference
        recorder.add("case", name=folder.name, job=self.job, pace=self.pace, reference=reference)
        used_s = sum(os.times()[2:4])
        self.calm = self.run_calmly(self.processes)
        self.calm_s, self.calm_cpu_s = self.calm["seconds"]["total"], sum(os.times()[2:4]) - used_s

    def output(self, arguments: str) -> Any:
        command = [self.binary, *arguments.split(), "--json"]
        done = subprocess.run(command, cwd=self.folder, capture_output=True, text=True)
        if done.returncode:
            raise Stuck(f"{arguments} in {self.folder.name} exited with {done.returncode}: {done.stderr}")
        return json.loads(done.stdout)

    def run_calmly(self, processes: int) -> Any:
        result = self.output(f"solve job.json -n {processes} --no-commit")
        self.recorder.add("calm", result=result)
        return result

    def start(self, options: str, job: str = "job.json") -> Launch:
        """`options` take the place of the usual ones of the same name."""
        usual = {"-n": self.processes, "--commit-every": self.pace, "--timeout": f"{self.timeout_s}s"}
        usual["--max-restarts"] = 100
        words = options.split()
        if "--no-commit" in words:
            del usual["--commit-every"]
        words += [str(word) for option in usual.items() if option[1] and option[0] not in words for word in option]
        command = [*self.wrapper, self.binary, "solve", job, "--json", *words]
        self.launches.append(Launch(command, self.folder, self.recorder))
        return self.launches[-1]

    def start_host(self, hosts: list[str], machine: int, options: str, job: str = "job.json") -> Launch:
        return self.start(f"--hosts {','.join(hosts)} --machine {machine} --secret-file secret {options}", job)

    def any_machines(self) -> int:
        return self.random.randint(1, min(3, self.processes))

    def any_hosts(self) -> list[str]:
        return [f"127.0.0.{number}" for number in self.random.sample(range(1, 20), self.random.randint(2, 4))]

    wait = staticmethod(wait)

    def wait_for_commit(self, launch: Launch) -> None:
        seen = len(self.recorder.events)
        self.wait("a commit", lambda: launch.has_ended() or logged(self.recorder.events[seen:], SAVED))

    def outlasts_a_delay(self, launch: Launch, share: float = 0.4) -> bool:
        time.sleep(self.random.uniform(0, share * self.calm_s + 0.1))
        return not launch.has_ended()

    def kill(self, name: str, launches: list[Launch]) -> None:
        self.recorder.add("fault", name=name)
        wait_for_death([pid for launch in launches for pid in launch.kill()])
        for launch in launches:
            # It may have finished just before the kill.
            launch.finish(0 if launch.launcher.wait() == 0 else -SIGKILL)

    def kill_a_rank(self, launch: Launch) -> None:
        if ranks := launch.ranks():
            self.recorder.add("fault", name="kill a rank")
            send([self.random.choice(ranks).pid], SIGKILL)

    def finish(self, launches: list[Launch], expected: int = 0) -> None:
        for launch in launches:
            self.wait("the launcher's exit", launch.has_ended)
            launch.finish(expected)

    def stop(self, name: str, launch: Launch) -> None:
        self.recorder.add("fault", name=name)
        launch.launcher.send_signal(SIGTERM)
        self.wait("the launcher's exit", launch.has_ended)
        launch.finish(0 if launch.launcher.returncode == 0 else 75)

    def close(self) -> None:
        for launch in self.launches:
            launch.kill()
