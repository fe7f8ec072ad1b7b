"""A host: a launcher, an address on this namespace's loopback, and an ext4 image that can lose power."""

import contextlib
import fcntl
import itertools
import json
import os
import re
import shutil
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from signal import SIGKILL, SIGSTOP, Signals
from typing import IO, Any

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
LIVES = itertools.count(1)
RANK = re.compile("(HASHFERRY|OMPI_COMM_WORLD)_RANK=")
Event = dict[str, Any]


class Record:
    def __init__(self, path: Path) -> None:
        self.events, self.file, self.lock, self.start = list[Event](), path.open("w", 1), threading.Lock(), time.time()

    def add(self, kind: str, **fields: Any) -> None:
        with self.lock:
            self.events.append({"time": round(time.time() - self.start, 3), "kind": kind, **fields})
            self.file.write(json.dumps(self.events[-1]) + "\n")


def shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)


def proc(pid: int, name: str) -> str:
    try:
        return Path(f"/proc/{pid}/{name}").read_text(errors="replace")
    except OSError:
        return ""


def descendants(pid: int) -> list[int]:
    with contextlib.suppress(OSError):
        tasks = os.listdir(f"/proc/{pid}/task")
        children = [int(child) for task in tasks for child in proc(pid, f"task/{task}/children").split()]
        return children + [below for child in children for below in descendants(child)]
    return []


def send(pids: Iterable[int], signal: Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal)


def peak_bytes(pid: int) -> int:
    found = re.search(r"VmHWM:\s+(\d+)", proc(pid, "status"))
    return 1024 * int(found[1]) if found else 0


class Disk:
    def __init__(self, path: Path, image: Path, has_group: bool = False) -> None:
        self.path, self.image, self.has_group = path, image, has_group
        path.mkdir()
        shell(f"truncate -s 3G {image} && mkfs.ext4 -q -m0 -T largefile -J size=8 -E lazy_itable_init {image}")
        self.mount()

    def mount(self) -> None:
        shell(f"mount -o loop,noinit_itable,discard {self.image} {self.path}")
        if self.has_group:
            # As Kubernetes does for `fsGroup`.
            shell(f"chgrp -R 2000 {self.path} && chmod -R g+rw {self.path}")
            shell(f"find {self.path} -type d -exec chmod g+xs {{}} +")

    def own(self) -> Path:
        """Freezing or shutting down any other file system would harm the machine."""
        assert self.path.is_mount()
        return self.path

    def lose_power(self) -> None:
        root = os.open(self.own(), os.O_RDONLY)
        fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(root)

    def regain_power(self) -> None:
        for _ in range(300):
            if not subprocess.run(["umount", self.own()], capture_output=True).returncode:
                return self.mount()
            time.sleep(0.1)
        raise OSError(f"{self.path} stays busy")

    def wipe(self) -> None:
        shutil.rmtree(self.path / "state", ignore_errors=True)
        shell(f"sync -f {self.own()}")


class Launcher:
    def __init__(self, command: list[str], folder: Path, record: Record, host: int, hear: Callable[[str], None]):
        self.life, self.record, self.host, self.hear, self.is_killed = next(LIVES), record, host, hear, False
        self.command = " ".join(command)
        record.add("launch", host=host, life=self.life, command=self.command)
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(command, cwd=folder, stdin=pipe, stdout=pipe, stderr=pipe)
        self.thread = threading.Thread(target=self.follow, daemon=True)
        self.thread.start()

    def copy(self, kind: str, stream: IO[bytes] | None) -> None:
        for line in stream or ():
            if line.endswith(b"\n"):
                text = line[:-1].decode(errors="replace")
                self.record.add(kind, host=self.host, life=self.life, line=text)
                if kind == "out":
                    self.hear(text)

    def follow(self) -> None:
        output = threading.Thread(target=self.copy, args=("out", self.process.stdout), daemon=True)
        output.start()
        self.copy("log", self.process.stderr)
        output.join()
        status = self.process.wait()
        self.record.add("exit", host=self.host, life=self.life, status=status, is_killed=self.is_killed)

    def processes(self) -> int:
        return int(self.command.split(" -n ")[1].split()[0])

    def has_ended(self) -> bool:
        return not self.thread.is_alive()

    def pids(self) -> list[int]:
        return [] if self.process.poll() is not None else [self.process.pid, *descendants(self.process.pid)]

    def ranks(self) -> list[int]:
        return [pid for pid in self.pids()[1:] if RANK.search(proc(pid, "environ"))]

    def has_rank(self, rank: int) -> bool:
        return any(f"HASHFERRY_RANK={rank}\0" in proc(pid, "environ") for pid in self.pids())

    def halt(self) -> None:
        send(self.pids()[:1], SIGSTOP)
        send(self.pids(), SIGSTOP)

    def kill(self) -> None:
        self.is_killed = True
        self.halt()
        send(self.pids(), SIGKILL)
        self.thread.join(60)
