"""A loss of power for the data files, with no privileges: what `strace` has not seen synced is taken back."""

import os
import re
from collections import defaultdict
from pathlib import Path

TRACE = "strace -D -f -qq -y -s0 --seccomp-bpf -A -o calls -e signal=none -e trace=pwrite64,fdatasync"
WRITE = re.compile(r'pwrite64\(\d+<(.*/data-[\d-]+)>, ""\.*, (\d+), (\d+)')
SYNC = re.compile(r"fdatasync\(\d+<(.*/data-[\d-]+)>")
Writes = set[tuple[int, int]]  # the offset and length of each


def unsynced(calls: str) -> dict[str, Writes]:
    """A sync that returns covers the writes that had returned when it began."""
    begun, ended = defaultdict[str, Writes](set), defaultdict[str, Writes](set)
    writing, syncing = dict[str, tuple[str, Writes]](), dict[str, tuple[str, Writes]]()
    for line in calls.splitlines():
        thread = line.split()[0]
        if found := WRITE.search(line):
            writing[thread] = found[1], {(int(found[3]), int(found[2]))}
            begun[found[1]] |= writing[thread][1]
        elif found := SYNC.search(line):
            syncing[thread] = found[1], ended[found[1]].copy()
        if line.endswith("<unfinished ...>"):
            continue
        if write := writing.pop(thread, None):
            ended[write[0]] |= write[1]
        if (sync := syncing.pop(thread, None)) and line.endswith("= 0"):
            begun[sync[0]] -= sync[1]
            ended[sync[0]] -= sync[1]
    return begun


def drop_unsynced(folder: Path) -> int:
    """Zeroes those bytes, and returns how many they were. Every process that was traced must have ended."""
    dropped_bytes = 0
    for path, writes in unsynced((folder / "calls").read_text()).items():
        if os.path.exists(path):
            with open(path, "r+b") as file:
                dropped_bytes += sum(os.pwrite(file.fileno(), bytes(length), offset) for offset, length in writes)
    (folder / "calls").unlink()
    return dropped_bytes
