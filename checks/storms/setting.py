"""What a trial's name fixes: the job, its lines, the hosts and their disks and network."""

import json
import math
import os
import re
import shutil
import subprocess
from pathlib import Path
from random import Random

import jobs
from hosts import Disk, shell

from programs import EXAMPLES, LANGUAGES, Example, Hoard

PACES = ["", "", "", "--commit-every 7", "--commit-every 40", "--commit-interval 1s"]
# Under either, ranks share no boxes with their router.
LIMITS = ["--fsize=300000000", "--as=4000000000"]
AGENT_BYTES = 20 << 20


class Stuck(Exception):
    """The job hung, or ended as it should not have."""


class Setting:
    def __init__(self, name: str, folder: Path, new: Path, trusted: Path, released: Path) -> None:
        draw = self.draw = Random(name)
        self.folder, self.new, self.trusted, self.tags = folder, new, trusted, name.split("-")[0].split("+")
        self.mode = self.pick(["points", "points", "points", "batch", "batch", "afresh", "grow", "synthetic"])
        is_wide = "wide" in self.tags
        self.count = draw.choice([5, 9, 17, 24] if is_wide else [1, 2, 3, 3, 4, 5, 5, 6, 7, 8])
        self.count = next((int(tag[1:]) for tag in self.tags if re.fullmatch(r"h\d+", tag)), self.count)
        self.count = max(self.count, 3 * ("behind" in self.tags))
        # Beyond 64 machines, routers relay. One launcher acts as all of them, on one disk.
        self.machines = draw.choice([33, 65, 67, 81, 101]) if "many" in self.tags else 0
        self.count, is_wide = (1, True) if self.machines else (self.count, is_wide)
        self.spares = int(self.count > 2 and draw.random() < 0.2)
        self.choices = [67, 97, 128, 131, 200, 259] if is_wide else [1, 2, 3, 4, 5, 7, 8, 9, 11, 13, 16, 17, 23, 33]
        self.choices = [each for each in self.choices if each >= max(self.count, self.machines)]
        self.processes, self.is_resized = draw.choice(self.choices), False
        self.is_tight = draw.random() < 0.6 or "tight" in self.tags
        self.may_resize = draw.random() < 0.35 or "resize" in self.tags
        self.binary = released if draw.random() < 0.2 or "upgrade" in self.tags else new
        self.is_shared = self.count > 1 and draw.random() < 0.1
        self.timeout_s = draw.choice([10, 15] if is_wide else [5, 8, 8, 12])
        self.options = draw.choice(PACES) + " --tcp" * (draw.random() < 0.15)
        self.options += f" --machines {self.machines}" * bool(self.machines)
        self.wrapper = ["prlimit", draw.choice(LIMITS)] if "limit" in self.tags else []
        self.in_flight, self.rest_s = draw.choice([1, 3, 9, 20]), 1.0 if self.mode == "grow" else 0.05
        self.build_share = draw.choice([0, 0.03, 0.15])
        self.terms = 1_500_000 if "large" in self.tags else draw.choice([3_000, 30_000, 100_000, 250_000])
        self.is_local, self.has_parity, self.builders = "local" in self.tags, "parity" in self.tags, 1
        # Lines come through a pipe to the first host, from a file that every host has, or from clients.
        self.way = next((tag for tag in self.tags if tag in ("serve", "file")), "pipe")
        self.budgets, self.host_bytes = dict[tuple[bool, int], int](), math.inf
        self.points, self.builds, self.steps = list[list[float]](), list[list[float]](), list[list[jobs.Job]]()
        self.other_gates = list[jobs.Job]()
        self.specialise()

    def specialise(self) -> None:
        draw, new = self.draw, self.new
        # A job that ends by itself must outlast a few faults.
        self.terms = max(self.terms, 250_000) if self.mode in ("batch", "afresh") else self.terms
        if self.is_local:
            self.count, self.spares, self.is_shared, self.options = draw.choice([3, 4, 5]), 0, False, ""
            self.choices, self.terms, self.binary = [5, 7, 8, 11], 1_200_000, new
            self.processes, self.mode = draw.choice(self.choices), self.pick(["batch", "batch", "points"])
        if self.has_parity:
            self.count, self.is_shared, self.options, self.binary = draw.choice([3, 4, 5, 6, 9, 11]), False, "", new
            self.choices, self.terms = [each for each in (5, 7, 8, 11, 13, 22) if each >= self.count], 400_000
            self.processes, self.mode = draw.choice(self.choices), self.pick(["batch", "batch", "points"])
            self.build_share, self.in_flight, self.timeout_s = 0.4, 1, 8
        if self.way != "pipe":
            self.mode = self.pick(["points", "points", "grow"] if self.way == "serve" else ["points"])
            self.binary, self.builders = new, draw.choice([1, 1, 3])
        if "pair" in self.tags:
            self.count, self.spares, self.is_shared, self.choices = draw.choice([6, 8]), 0, False, [8, 9, 13, 17]
            self.processes, self.timeout_s, self.binary = draw.choice(self.choices), 5, new
        # Steps are few, and must outlast the faults.
        self.rest_s = 2.0 if (self.mode, self.way) == ("grow", "serve") else self.rest_s
        if "gaps" in self.tags:
            self.count, self.is_shared, self.timeout_s, self.binary = draw.choice([3, 4, 5, 7]), False, 30, new
            self.mode, self.terms, self.build_share, self.processes = "points", 10_000, 0, draw.choice([7, 8, 13])
            self.terms = 250_000 if "behind" in self.tags else self.terms
        if {"estimate", "gates"} & set(self.tags):
            self.binary, self.build_share = new, max(self.build_share, 0.1 * ("gates" in self.tags))
            self.terms = min(self.terms, 100_000) if self.mode == "points" else self.terms
        if "longer" in self.tags:
            self.count, self.spares, self.choices = draw.choice([3, 4, 5]), 0, [9, 11, 13, 16]
            self.processes, self.binary = draw.choice(self.choices), new
        self.racks = list[list[int]]()
        if "racks" in self.tags:
            sizes = draw.choice([[2, 2, 2], [3, 2, 2], [1, 3, 3], [4, 4, 1], [2, 2, 2, 2], [3, 3, 2, 2]])
            self.count, self.is_shared, self.choices = sum(sizes), False, [11, 13, 16, 22]
            hosts, self.processes = draw.sample(range(self.count), self.count), draw.choice(self.choices)
            self.racks = [[hosts.pop() for _ in range(size)] for size in sizes]
        if {"listen", "group", "metrics"} & set(self.tags):
            self.binary, self.options = new, self.options + " --trust-group" * ("group" in self.tags)
        self.is_mpi = "mpi" in self.tags
        if {"hoard", "example", "mpi"} & set(self.tags):
            self.mode, self.binary, self.may_resize = "solver", new, False
            self.count, self.spares, self.is_shared = (1, 0, False) if self.is_mpi else (self.count, self.spares, False)
            self.processes = 9 if "join" in self.tags else draw.randint(self.count, max(self.count, 6))
            language = self.pick(LANGUAGES[2 * self.is_mpi :])
            self.program: Hoard | Example = Hoard(draw, language, self.processes, "spill" in self.tags)
            if "example" in self.tags:
                self.processes = 9 if "join" in self.tags else draw.choice(self.choices[:7])
                self.program = Example(draw, self.pick(EXAMPLES), self.processes, "large" in self.tags)
                # On more cores it would end before a host has joined or caught up.
                core = draw.choice(sorted(os.sched_getaffinity(0)))
                self.wrapper += ["taskset", "-c", str(core)] * ("large" in self.tags)
            self.mpi_machines = draw.randint(1, self.processes)
        if "join" in self.tags:
            self.count = self.count if self.racks else draw.choice([1, 2, 3, 3, 3, 4, 5, 5])
            self.spares, self.binary, self.choices = 0, new, [11, 13, 16, 22]
            self.way, self.is_shared = "serve" if self.mode in ("points", "grow") else "pipe", draw.random() < 0.1
            self.is_shared &= not self.has_parity
            self.processes = draw.choice(self.choices) if self.mode != "solver" else self.processes
            self.timeout_s, self.rest_s = 30 if "gaps" in self.tags else 5, self.rest_s * 2
        if "behind" in self.tags:
            self.count, self.is_shared, self.binary = max(3, self.count), False, new
        if "spare" in self.tags:
            self.count, self.is_shared = draw.choice([2, 3, 4]), False
        if "cramped" in self.tags:
            self.count, self.is_shared, self.is_tight, self.may_resize = draw.choice([1, 2, 3]), False, False, False
            self.terms, self.build_share, self.processes = 1_500_000, 0, 12

    def name_of(self, host: int) -> str:
        """Under `listen`, a host is called by an address and a port that lead to others, as a container is."""
        return f"127.0.{int('listen' in self.tags)}.{host + 1}"

    def changes(self, build: int) -> jobs.Job:
        """What makes the job one that is built there."""
        gates = {"gates": self.other_gates} if build and self.other_gates else {}
        return {"parameters": self.builds[build], **gates}

    def build_line(self, build: int) -> jobs.Job:
        return {name.replace("parameters", "build"): part for name, part in self.changes(build).items()}

    def pick(self, options: list[str]) -> str:
        drawn = self.draw.choice(options)
        return next((tag for tag in self.tags if tag in options), drawn)

    def draw_circuit(self) -> jobs.Job:
        draw = self.draw
        job = jobs.circuit(draw) if self.mode == "grow" else jobs.any_circuit(draw)
        job = jobs.deep_circuit(draw) if "deep" in self.tags else job
        while job["qubits"] > 1024 and self.mode == "grow":
            job = jobs.circuit(draw)
        if self.is_local or (self.has_parity and draw.random() < 0.5):
            example = subprocess.run([self.trusted, "example", "ising-1m"], capture_output=True, check=True)
            cut_off = draw.uniform(4e-4, 5.5e-4) * (1 + self.has_parity)
            job = json.loads(example.stdout) | {"min_coefficient": cut_off, "evaluate_at": []}
        else:
            job = jobs.sized(self.trusted, job, self.terms, self.folder)
        self.points = [job["parameters"]] + [jobs.point(draw, job, special) for special in (0, 0, 0.1, 0.6)]
        self.builds = self.points[: 2 if self.build_share else 1]
        job |= {"estimate": True, "errors": True} if "estimate" in self.tags else {}
        if "gates" in self.tags and job["qubits"] <= 1024:
            job["takes_gates"], self.other_gates = True, [gate for gate in job["gates"] if draw.random() < 0.9]
        if self.mode in ("points", "batch") and draw.random() < 0.2:
            job["term_values"] = True
        if self.mode == "batch":
            points = [*self.points[1:], *(jobs.point(draw, job, 0.05) for _ in range(7))]
            job["evaluate_at"] = points[: 1 if self.is_local or self.has_parity else None]
        if self.mode == "afresh":
            job |= {"gradient": False, "evaluate_at": self.points[1:3]}
        if self.mode == "grow":
            gates, size = job["gates"], len(job["gates"]) // 40 + 1
            self.steps = [gates[max(0, end - size) : end] for end in range(len(gates), 0, -size)]
            job |= {"gradient": False, "gates": [], "preparation": []}
        return job

    def prepare(self) -> None:
        if self.mode == "solver":
            self.job = {}
            self.program.prepare(self.new, self.folder)
        elif self.mode == "synthetic":
            self.job = jobs.synthetic(self.draw, self.terms) | {"evaluations": 12 if self.processes < 40 else 2}
            if "spill" in self.tags:
                self.job |= {"terms": 20_000 * self.processes, "layers": 600, "one_in": self.draw.choice([1, 3, 9])}
        else:
            self.job = self.draw_circuit()
        (self.folder / "job.json").write_text(json.dumps(self.job))
        (self.folder / "points.json").write_text(json.dumps(self.points))
        if self.way == "file":
            self.write_points()
        if self.way == "serve":
            # Clients get an address of their own, so that no host's cut is theirs.
            shell("ip address add 127.0.0.200/32 dev lo")
            shell("ip route replace local 127.0.0.0/8 dev lo src 127.0.0.200 table local")
        if "listen" in self.tags:
            shell("nft add table ip ports && nft add chain ip ports out '{ type nat hook output priority 0; }'")
            for host in range(self.count):
                rule = f"ip daddr {self.name_of(host)} tcp dport 22000 dnat to 127.0.0.{host + 1}:23000"
                shell(f"nft add rule ip ports out {rule}")
        self.write_hosts()
        (self.folder / "secret").touch(0o600)
        (self.folder / "secret").write_text(self.draw.randbytes(16).hex())
        (self.folder / "images").mkdir()
        shell(f"mount -t tmpfs -o size=3G images {self.folder}/images")
        disks = range(1 if self.is_shared else self.count)
        has_group = "group" in self.tags
        self.disks = [Disk(self.folder / f"disk-{each}", self.folder / f"images/{each}", has_group) for each in disks]
        if self.is_local:
            Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 16384 65536")
            slow_network(48)
        if "cramped" in self.tags:
            # Twice the hosts, or three for one, have the room.
            ranks = self.processes // max(3, 2 * self.count)
            self.host_bytes = int(((ranks + 0.2) * self.planned("peak_rss_bytes") + AGENT_BYTES) * 32 / 31)
            kib = self.host_bytes >> 10
            (self.folder / "meminfo").write_text(f"MemTotal: {kib} kB\nMemAvailable: {kib} kB\n")
            # A launcher's own mounts must not keep another host's disk mounted through a power cut.
            shell("mount --make-rshared /")
            script = 'mount --bind meminfo /proc/meminfo && exec "$@"'
            self.wrapper = ["unshare", "-m", "--propagation=slave", "sh", "-c", script, "-"]
        if self.has_parity:
            room_bytes = int(self.planned("disk_bytes") * self.draw.choice([1.7, 2.5, 4]))
            # The old P's state stays beside the new one's.
            room_bytes *= 1 + ("resize" in self.tags)
            for disk in self.disks:
                ballast_bytes = shutil.disk_usage(disk.path).free - room_bytes
                shell(f"fallocate -l {ballast_bytes} {disk.own()}/ballast && sync -f {disk.path}")
            # A plan would take minutes on that network.
            for processes in [*self.choices * ("resize" in self.tags), self.processes]:
                self.processes = processes
                self.budget()
            slow_network(self.draw.choice([24, 48]))

    def write_hosts(self) -> None:
        rack_of = {host: f" rack=r{number}" for number, rack in enumerate(self.racks) for host in rack}
        names = (self.name_of(host) + rack_of.get(host, "") + "\n" for host in range(self.count))
        (self.folder / "hosts").write_text("".join(names))

    def write_points(self) -> None:
        build, self.keys = 0, list[tuple[int, int]]()
        with (self.folder / "points").open("w") as file:
            for _ in range(self.draw.choice([40, 150])):
                index = -1 if self.draw.random() < self.build_share else self.draw.randrange(len(self.points))
                build = self.draw.randrange(len(self.builds)) if index < 0 else build
                print(json.dumps(self.build_line(build) if index < 0 else self.points[index]), file=file)
                self.keys.append((build, index))

    def describe(self) -> str:
        words = [self.mode, self.way, f"P={self.processes}", f"hosts={self.count}", f"terms~{self.terms}", self.options]
        words += [self.program.name, *self.program.arguments] if self.mode == "solver" else []
        flags = {"spare": self.spares, "tight": self.is_tight, "shared": self.is_shared, "upgrade": self.is_old()}
        return " ".join(words + [name for name, is_set in flags.items() if is_set])

    def is_old(self) -> bool:
        return self.binary != self.new

    def planned(self, field: str) -> int:
        """The most that `plan` gives for any build that a client may ask for."""
        words = (
            f"plan JOB -n {self.processes} {self.options.replace(' --trust-group', '')}" + " --spares 1" * self.spares
        )
        words += f" --machines {self.count}" * (not self.machines)
        changes = list(map(self.changes, range(len(self.builds)))) if self.mode == "points" else [{}]
        plans = [jobs.run(self.binary, words, self.job | change, self.folder) for change in changes]
        if failed := [plan.stderr for plan in plans if plan.returncode]:
            raise Stuck(f"plan failed: {failed[0]}")
        return max(int(json.loads(plan.stdout)[field]) for plan in plans)

    def budget(self) -> int | None:
        if not self.is_tight or self.mode == "grow":
            return None
        if self.mode == "solver":
            return self.program.tight_bytes
        if (key := (self.is_old(), self.processes)) not in self.budgets:
            self.budgets[key] = self.planned("peak_rss_bytes")
        return self.budgets[key]


def slow_network(megabits: int) -> None:
    shell(f"ip link set lo mtu 9000 && tc qdisc add dev lo root tbf rate {megabits}mbit burst 64k latency 400ms")
