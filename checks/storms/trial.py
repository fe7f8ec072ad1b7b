"""A running job: its launchers and clients, and the ways to wait for it."""

import itertools
import json
import os
import re
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from random import Random

from clients import Dialogue, keep_asking
from hosts import Disk, Event, Launcher, Record, peak_bytes
from setting import Setting, Stuck

from programs import under_mpi

PATIENCE_S = 90
EXCUSES = re.compile("has taken the place of|is not on the job's list|which has 0 B free")
MPI_BYTES = 24 << 20
WAYS = {"pipe": " --points -", "file": " --points points", "serve": " --serve"}
PROGRESS = re.compile(r"committed round|count saved|local save of|parity covers")


class Trial(Setting):
    def __init__(self, name: str, folder: Path, new: Path, trusted: Path, released: Path) -> None:
        super().__init__(name, folder, new, trusted, released)
        self.record = Record(folder / "events.jsonl")
        self.launchers, self.askers = dict[int, Launcher](), dict[int, Launcher]()
        self.client_threads, self.away = list[threading.Thread](), set[int]()
        self.steps_answered, self.is_ending, self.is_over = 0, False, False
        self.committed, self.holds_builds = 0, False
        # The present hosts, those that are lost for now, and the options of those that are started with `--join`.
        self.hosts, self.gone, self.roles = list(range(self.count)), set[int](), dict[int, str]()
        self.newest_host, self.joined_spares = self.count - 1, 0

    def start_clients(self) -> None:
        for number in range(self.draw.choice([1, 2, 3]) * (self.way == "serve")):
            arguments = (self, number, Random(self.draw.random()))
            self.client_threads.append(threading.Thread(target=keep_asking, args=arguments, daemon=True))
            self.client_threads[-1].start()

    def watch_memory(self) -> None:
        worst = 0.0
        while not self.is_over:
            time.sleep(1)
            for launcher in list(self.launchers.values()):
                peaks = list(map(peak_bytes, launcher.ranks()))
                if (share := sum(peaks) / self.host_bytes) > worst:
                    self.record.add("peak", share=(worst := share), bytes=sum(peaks), life=launcher.life)
                peak = max(peaks, default=0)
                if (given := re.search(r"--memory (\d+)", launcher.command)) and peak / int(given[1]) > worst:
                    worst = peak / int(given[1])
                    self.record.add("peak", share=worst, bytes=peak, life=launcher.life)

    def disk(self, host: int) -> Disk:
        return self.disks[0 if self.is_shared else host]

    def command(self, host: int) -> list[str]:
        folder, budget = f"{self.disk(host).path.name}/state", self.budget()
        if self.is_mpi:
            every = re.search(r"--commit-every (\d+)", self.options)
            settings = {"dir": folder, "machines": self.mpi_machines, "timeout": self.timeout_s}
            settings |= {"memory_bytes": budget and budget + MPI_BYTES, "commit_every": every and int(every[1])}
            return under_mpi(self.binary, self.program.command, self.processes, settings)
        words = "run" if self.mode == "solver" else "solve job.json"
        words += f" -n {self.processes} --json --timeout {self.timeout_s}s {self.options} --dir {folder}"
        words += " --max-restarts 30" + " --resize" * self.is_resized + " --spares 1" * self.spares
        words += f" --memory {budget}" if budget else ""
        words += WAYS[self.way] * (self.mode in ("points", "grow")) + " --shared-storage" * self.is_shared
        has_list = self.count > 1 or "join" in self.tags
        if host in self.roles:
            others = ",".join(self.name_of(each) for each in self.hosts if each != host)
            words += f" --hosts {others} --join={self.name_of(host)} {self.roles[host]}"
        elif has_list:
            words += f" --hostfile hosts --machine {host}"
        words += " --port 22000 --secret-file secret" * (has_list or self.way == "serve")
        words += f" --listen 127.0.0.{host + 1}:23000" * ("listen" in self.tags)
        words += " --wait-for-hosts 5min" * ("cramped" in self.tags)
        words += f" --metrics 127.0.0.{host + 1}:9464" * ("metrics" in self.tags)
        program = ["--", *self.program.command] if self.mode == "solver" else []
        return [*self.wrapper, str(self.binary), *words.split(), *program]

    def add_host(self, role: str) -> int:
        host = self.newest_host = self.newest_host + 1
        if not self.is_shared:
            self.disks.append(Disk(self.folder / f"disk-{host}", self.folder / f"images/{host}"))
        self.hosts.append(host)
        self.roles[host] = role
        return host

    def discard_disk(self, host: int) -> None:
        if not self.is_shared:
            self.disk(host).wipe()

    def is_excused(self, life: int) -> bool:
        """Whether that launcher may end with another status than 0 or 75."""
        lines = (each["line"] for each in self.since(0) if each["kind"] == "log" and each.get("life") == life)
        return self.is_mpi or any(map(EXCUSES.search, lines))

    def start_new_job(self) -> None:
        """A lone host that others could join must be told that its job is new. Earlier releases lack that command."""
        if self.count == 1 and {"join", "listen"} & set(self.tags):
            init = [str(self.binary), "init", f"--dir={self.disk(0).path}/state"]
            subprocess.run(init, capture_output=True, check=False)
        self.start(range(self.count))

    def start(self, hosts: Iterable[int]) -> None:
        for host in hosts:
            if host in self.launchers and not self.launchers[host].has_ended():
                continue
            command = self.command(host)
            # Copies count as a cost only on a host with no spare core.
            cores = sorted(os.sched_getaffinity(0))
            command = ["taskset", "-c", str(cores[host % len(cores)])] * self.is_local + command
            client = Dialogue(self, Random(self.draw.random()))
            launcher = self.launchers[host] = Launcher(command, self.folder, self.record, host, client.replies.put)
            if host == 0 and "-" in command:
                client.start(launcher)
            elif launcher.process.stdin:
                launcher.process.stdin.close()

    def has_finished(self) -> bool:
        return any(each.has_ended() and each.process.returncode == 0 for each in self.launchers.values())

    def revive(self) -> None:
        """Does what an operator would: starts launchers that have stopped, and gives up on other statuses."""
        for host, each in list(self.launchers.items()):
            if each.has_ended() and host not in self.away | self.gone and not self.has_finished():
                if each.process.returncode == 2 and self.is_excused(each.life):
                    del self.launchers[host]
                    self.discard_disk(host)
                    self.hosts.remove(host)
                    continue
                if not (each.is_killed or each.process.returncode == 75 or self.is_excused(each.life)):
                    raise Stuck(f"host {host} exited with {each.process.returncode}")
                self.start([host])

    def note_commit(self) -> None:
        """Under MPI no log tells of commits, so this writes its lines from `status`."""
        command = [str(self.binary), "status", "--json", f"--dir={self.disks[0].path}/state"]
        status = subprocess.run(command, capture_output=True)
        if not status.returncode and json.loads(status.stdout)["state"] == "running":
            before, self.committed = self.committed, json.loads(status.stdout)["committed_round"] or self.committed
            if self.committed != before:
                words = "committed" if self.committed > before else "resumed from"
                self.record.add("log", host=0, line=f"[status] {words} round {self.committed}")

    def wait(self, condition: Callable[[], object], seconds: float) -> bool:
        deadline = time.time() + seconds
        while not (condition() or self.has_finished()):
            if time.time() > deadline:
                return False
            self.revive()
            if self.is_mpi:
                self.note_commit()
            time.sleep(0.1)
        return True

    def logs(self, pattern: str | re.Pattern[str]) -> Callable[[], bool]:
        seen = len(self.record.events)
        return lambda: any(each["kind"] == "log" and re.search(pattern, each["line"]) for each in self.since(seen))

    def since(self, seen: int) -> list[Event]:
        return self.record.events[seen:]

    def progresses(self) -> Callable[[], bool]:
        seen, has_saved = len(self.record.events), self.logs(PROGRESS)
        if self.way == "serve":
            return lambda: self.has_grown() or sum(each["kind"] == "answer" for each in self.since(seen)) > 3
        return lambda: has_saved() or sum(each["kind"] == "answer" for each in self.since(seen)) > self.in_flight

    def has_grown(self) -> bool:
        return self.mode == "grow" and self.steps_answered == len(self.steps)

    def await_progress(self) -> None:
        if not self.wait(self.progresses(), PATIENCE_S):
            raise Stuck(f"no progress for {PATIENCE_S} s with no fault")

    def idle_hosts(self) -> list[int]:
        return [host for host in self.workers() if not self.launchers[host].ranks()]

    def workers(self) -> list[int]:
        return self.hosts[: len(self.hosts) - self.spares - self.joined_spares]

    def has_committed(self) -> bool:
        events = itertools.takewhile(lambda event: event["kind"] != "anew", reversed(self.since(0)))
        return any(event["kind"] == "log" and "committed round" in event["line"] for event in events)

    def settle(self) -> None:
        """Waits until every host runs ranks again, so that the job can afford to lose a disk."""
        for attempt in range(4):
            # A host need not catch up with a state that changes faster than its slow link can follow.
            self.holds_builds = self.has_parity and attempt > 0
            if self.wait(lambda: not self.idle_hosts(), self.timeout_s + (60 if self.has_parity else 12)):
                self.await_progress()
                if not self.idle_hosts() or self.has_finished():
                    self.holds_builds = False
                    return
            elif len(idle := self.idle_hosts()) < len(self.workers()):
                self.record.add("fault", name="restart idle hosts", hosts=idle)
                for host in idle:
                    self.launchers[host].kill()
        raise Stuck(f"hosts {self.idle_hosts()} never get their ranks back")

    def finish(self) -> None:
        self.is_ending = True
        if self.way == "serve":
            if not self.wait(lambda: not any(each.is_alive() for each in self.client_threads), PATIENCE_S):
                raise Stuck("a client gets no reply")
            return
        while not self.has_finished():
            self.await_progress()
        deadline = time.time() + 20
        for launcher in self.launchers.values():
            launcher.thread.join(max(0, deadline - time.time()))
            if not launcher.has_ended():
                self.record.add("straggler", host=launcher.host)
                launcher.kill()

    def begin_anew(self) -> None:
        self.record.add("anew")
        for disk in self.disks:
            disk.wipe()
        self.steps_answered, self.is_ending, self.is_resized, self.committed = 0, False, False, 0
        self.launchers.clear()
        self.hosts, self.roles, self.joined_spares = list(range(self.count)), {}, 0
        self.start_new_job()
