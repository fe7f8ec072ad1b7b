"""Fills the disk just as an heir begins to empty the folders that it has inherited. strace only holds it up there."""

import atexit
import contextlib
import itertools
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from common import HASHFERRY, ROOT, end_all, example, path, start_hosts, write_job

KIND, EARLY_BINS = sys.argv[2], int(sys.argv[3])
JOB = write_job({**example("ising-200k"), "evaluate_at": [[0.7 + step / 1000, 1.4] for step in range(3000)]})
EXT4 = "truncate -s 100M img && mkfs.ext4 -q -m0 -b 4096 img && mount -o loop img disk"
TMPFS = "mount -t tmpfs -o size=100m,nr_inodes=400,mode=700 small disk"
DELAY = "-e trace=mkdir -e inject=mkdir:delay_enter=1500000:when=1"


def shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True, cwd=ROOT)


def fill() -> None:
    with open(path("disk/ballast"), "w") as file:
        for size in [1 << 20, 4096, 4096]:
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
    with contextlib.suppress(OSError):
        for number in itertools.count() if KIND == "inodes" else []:
            Path(path(f"disk/ballast{number}")).touch()


def launch(hosts: int, fills: bool = False) -> None:
    command, binary = ["solve", JOB, "-n", 4, "--shared-storage"], path("traced") if fills else HASHFERRY
    launchers = start_hosts(list(range(hosts)), command, folder=path("disk/state"), binary=binary)
    while launchers[0].is_running() and (fills or not launchers[0].said("committed round")):
        time.sleep(0.02)
        if fills and Path(path("trace")).read_text().count("bin.new") > EARLY_BINS:
            fill()
            time.sleep(2.5)
            break
    time.sleep(0.5)
    launchers[0].signal(signal.SIGTERM)
    launchers[0].show(f"{hosts} hosts ended with {end_all(launchers, 30)}", 3)
    shell("du -sk disk/state/machine-* | xargs")


shell(f"mkdir disk && {EXT4 if KIND == 'ext4' else TMPFS}")
atexit.register(subprocess.run, ["umount", "-l", path("disk")])
strace = f"strace -D -f --seccomp-bpf -o {path('trace')} {DELAY}"
Path(path("traced")).write_text(f'#!/bin/sh\nexec {strace} {HASHFERRY} "$@"\n')
shell("chmod 700 traced && touch trace")
launch(4)
launch(1, fills=True)
launch(1)
shell("rm disk/ballast*")
launch(1)
