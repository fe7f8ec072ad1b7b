"""The witness with a launcher for each host, through cuts and pauses, while `status` is asked on all of them."""

import hashlib
import json
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from signal import SIGKILL, SIGTERM

import faults
from launch import Launch, Process
from record import address
from trial import PATIENCE_S, Stuck, Trial

LOOK_S = 0.25


class Launches(Launch):
    """Those of all hosts, taken as one."""

    def __init__(self, hosts: dict[int, Launch]) -> None:
        self.hosts = hosts

    def processes(self) -> list[Process]:
        agents = [Process(launch.launcher.pid, machine, None) for machine, launch in self.hosts.items()]
        return agents + [process for launch in self.hosts.values() for process in launch.processes()]

    def has_ended(self) -> bool:
        return any(launch.has_ended() for launch in self.hosts.values())

    def kill(self) -> list[int]:
        return [pid for launch in self.hosts.values() for pid in launch.kill()]

    def finish(self, expected: int) -> None:
        for machine, launch in self.hosts.items():
            try:
                launch.launcher.wait(PATIENCE_S)
            except subprocess.TimeoutExpired:
                raise Stuck(f"host {machine} did not end with the others") from None
            launch.finish(expected)


class HostsTrial(Trial):
    workload = "hosts"

    def __init__(self, binaries: Path, folder: Path, seed: str, seconds: float, is_shared: bool) -> None:
        super().__init__(binaries, folder, seed, seconds)
        self.machines, self.pace = self.random.randint(3, 5), self.random.choice([1, 7, 40])
        self.processes, self.has_small_disk = self.random.randint(self.machines, 9), False
        self.is_shared, self.hosts = is_shared, dict[int, Launch]()
        # Once every host has a folder, this is when `status` was last asked.
        self.looked: float | None = None
        (folder / "secret").touch(0o600)
        (folder / "secret").write_text(self.random.randbytes(16).hex())

    def state(self, machine: int) -> str:
        return "state" if self.is_shared else f"host-{machine}"

    def start_host(self, machine: int) -> None:
        options = f"--hosts {','.join(map(address, range(self.machines)))} --machine {machine} --secret-file secret"
        options += f" --dir {self.state(machine)} --timeout {self.timeout_s}s --commit-every {self.pace}"
        options += " --max-restarts 1000" + " --shared-storage" * self.is_shared
        self.hosts[machine] = Launch(self.command(options, "."), self.folder, self.recorder)
        self.recorder.add("host", machine=machine, launch=self.hosts[machine].number)

    def start(self, max_restarts: int = 1000, more: str = "") -> None:
        for machine in range(self.machines):
            self.start_host(machine)
        self.launch = Launches(self.hosts)

    def wait(self, what: str, condition: Callable[[], object]) -> None:
        def look_and_test() -> object:
            if self.looked and time.time() > self.looked + LOOK_S:
                self.look()
            return condition()

        super().wait(what, look_and_test)

    def contents(self, machine: int) -> dict[Path, bytes]:
        files = (path for path in (self.folder / self.state(machine)).rglob("*") if path.is_file())
        return {path: hashlib.sha256(path.read_bytes()).digest() for path in files}

    def look(self, due: str | None = None) -> None:
        """Asks `status` on every host. `due` is the state that the job is known to be in."""
        for machine, launch in self.hosts.items():
            before = self.contents(machine) if due in ("stopped", "finished") else None
            command = [str(self.binaries / "hashferry"), "status", "--json", "--dir", self.state(machine)]
            since, done = time.time(), subprocess.run(command, cwd=self.folder, capture_output=True, text=True)
            self.recorder.add(
                "status",
                machine=machine,
                launch=launch.number,
                since=since,
                due=due,
                shown=None if done.returncode else json.loads(done.stdout),
                stderr=done.stderr,
                is_changed=before is not None and before != self.contents(machine),
            )
        self.looked = time.time()


def kill_host(trial: Trial) -> None:
    assert isinstance(trial, HostsTrial)
    machine, victims = faults.any_machine(trial)
    faults.announce(trial, f"kill host {machine}", victims, ["dead"], 2)
    launch = trial.hosts.pop(machine)
    with faults.until_named(trial):
        faults.wait_for_death(launch.kill())
    launch.finish(-SIGKILL)
    faults.linger(trial)
    trial.start_host(machine)


def halt(trial: HostsTrial) -> None:
    """The job is stopped through one host, and later killed."""
    faults.announce(trial, "SIGTERM to one host", [], [])
    trial.hosts[trial.random.randrange(trial.machines)].launcher.send_signal(SIGTERM)
    trial.finish(75)
    trial.look("stopped")
    trial.start()
    trial.settle()
    faults.announce(trial, "kill everything", trial.launch.processes(), ["dead"])
    faults.wait_for_death(trial.launch.kill())
    trial.finish(-SIGKILL)
    trial.look("stopped")
    trial.start()


LONG: list[faults.Fault] = [faults.pause_rank, faults.freeze_machine, faults.cut_machine, faults.cut_pair]
DECKS: dict[str, list[faults.Fault]] = {
    "shared_cuts": [*LONG, faults.pause_briefly, faults.cut_briefly, kill_host],
    "named_hosts": [*LONG, faults.kill_rank, kill_host],
}


def run(binaries: Path, folder: Path, seed: str, seconds: float) -> None:
    kind = seed.split("-")[0]
    trial = HostsTrial(binaries, folder, seed, 3 * seconds, is_shared=kind == "shared_cuts")
    trial.recorder.add("trial", is_timed=kind == "named_hosts", **trial.describe())
    try:
        trial.prepare()
        trial.start()
        trial.settle()
        trial.look()
        for fault in trial.random.sample(DECKS[kind], len(DECKS[kind])):
            time.sleep(trial.random.uniform(0, 0.3))
            fault(trial)
            trial.settle()
            # The status file may be a moment behind the log.
            time.sleep(1)
            trial.look("running")
        halt(trial)
        trial.release()
        trial.finish(0)
        trial.look("finished")
    except Stuck as error:
        trial.recorder.add("stuck", why=str(error))
    finally:
        trial.launch.kill()
