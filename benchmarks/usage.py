"""Samples what this machine's processors do for the one job that this process has started."""

import json
import os
import socket
import threading
import time
from contextlib import suppress
from pathlib import Path

from recovery import children

TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")
SAMPLE_SECONDS = 0.2
# They add up to the time that has passed, times the cores.
USES = ["ranks' code", "kernel for ranks", "routers", "rest of the agent", "other", "on disk", "stolen", "idle"]


def process_seconds(stat: Path) -> tuple[float, float]:
    """In its own code, and in the kernel."""
    user, system = stat.read_text().rpartition(")")[2].split()[11:13]
    return int(user) / TICKS_A_SECOND, int(system) / TICKS_A_SECOND


class Sampler:
    """Each sample has the monotonic clock's microseconds, and the seconds so far of each use."""

    def __init__(self, done: threading.Event) -> None:
        self.samples: list[tuple[float, dict[str, float]]] = []
        # By use and id, since a process or thread takes its count with it when it ends.
        self.seconds: dict[tuple[str, int], float] = {}
        self.thread = threading.Thread(target=self.run, args=[done], daemon=True)
        self.thread.start()

    def run(self, done: threading.Event) -> None:
        self.sample()
        while not done.wait(SAMPLE_SECONDS):
            self.sample()

    def read_job(self) -> None:
        for agent in children(os.getpid()):
            for thread in Path(f"/proc/{agent}/task").iterdir():
                with suppress(OSError):
                    if (thread / "comm").read_text() == "router\n":
                        self.seconds["routers", int(thread.name)] = sum(process_seconds(thread / "stat"))
            self.seconds["rest of the agent", agent] = sum(process_seconds(Path(f"/proc/{agent}/stat")))
            for rank in children(agent):
                own, kernel = process_seconds(Path(f"/proc/{rank}/stat"))
                self.seconds["ranks' code", rank], self.seconds["kernel for ranks", rank] = own, kernel

    def sample(self) -> None:
        with suppress(OSError):
            self.read_job()
        uses = dict.fromkeys(USES, 0.0)
        for (use, _), seconds in self.seconds.items():
            uses[use] += seconds
        uses["rest of the agent"] -= uses["routers"]
        ticks = Path("/proc/stat").read_text().split()[1:9]
        user, nice, system, idle, on_disk, hard, soft, stolen = (int(count) / TICKS_A_SECOND for count in ticks)
        other = user + nice + system + hard + soft - sum(uses.values())
        uses.update({"other": other, "on disk": on_disk, "stolen": stolen, "idle": idle})
        self.samples.append((time.monotonic() * 1e6, uses))

    def write(self, path: Path) -> None:
        self.thread.join()
        path.write_text(json.dumps({"host": socket.gethostname(), "samples": self.samples}))
