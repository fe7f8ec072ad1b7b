#!/usr/bin/env python3
"""Lists the functions that ranks run, by the phases that run them, so that the linker can put those together.

    scripts/order-code.py target/release/hashferry target/debug/hashferry > order && mv order crates/cli/code-order.txt

It runs a few small jobs with a breakpoint on every function of some ranks. That needs x86-64, nm, and leave to trace
one's own children. The list serves any processor. A function that it lacks costs a rank a page at most.
"""

import ctypes
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "benchmarks"))
import shapes

# A rank unmaps its code between these, and the last goes on to its end.
REPLAYED = ["start", "build", "pruning", "start", "evaluation", "start"]
RARE = "other jobs"
PHASES = ["build", "pruning", "evaluation", "synthetic", "afresh", "start"]
END_OF_PHASE = re.compile("^main$|shed_finished_code")

# Until then each page brings the 64 KiB around it, so these functions lie together whatever else runs them.
FIRST = "before main"
NAMED = ["ising-1m", "zipf-100k", "xor-100k"]

# Over 64 ranks on several machines, as where code is much of a rank.
MANY_RANKS = "-n 66 --machines 6 --commit-interval 500ms"
FEW_RANKS = "-n 4 --machines 2 --commit-every 50"
TRACED = {b"HASHFERRY_RANK=0", b"HASHFERRY_RANK=16", b"HASHFERRY_RANK=37"}

TRACE_ME, CONTINUE, GET_REGISTERS, SET_REGISTERS, DETACH, SET_OPTIONS = 0, 7, 12, 13, 17, 0x4200
FOLLOW_ALL, KILL_ON_EXIT, EXEC_EVENT, ANY_THREAD = 0x1E, 0x100000, 4, 0x40000000
REGISTERS, INSTRUCTION_POINTER, BREAKPOINT = 27, 16, b"\xcc"

ptrace = ctypes.CDLL(None).ptrace
ptrace.argtypes = [ctypes.c_long] * 4


class Rank:
    """A traced rank, which stops at its first call of each function in each phase."""

    def __init__(self, pid: int, functions: dict[int, list[str]]) -> None:
        self.pid, self.functions, self.phase = pid, functions, -1
        self.memory = os.open(f"/proc/{pid}/mem", os.O_RDWR)
        self.first_bytes = {address: os.pread(self.memory, 1, address) for address in functions}
        self.unwatched = list(functions)
        self.is_between_phases = False
        self.watch_all()

    def watch_all(self) -> None:
        while self.unwatched:
            os.pwrite(self.memory, BREAKPOINT, self.unwatched.pop())

    def step_back(self) -> int:
        """Takes away the breakpoint at which it has stopped, and returns that address."""
        registers = (ctypes.c_ulong * REGISTERS)()
        ptrace(GET_REGISTERS, self.pid, 0, ctypes.addressof(registers))
        address = registers[INSTRUCTION_POINTER] = registers[INSTRUCTION_POINTER] - 1
        ptrace(SET_REGISTERS, self.pid, 0, ctypes.addressof(registers))
        os.pwrite(self.memory, self.first_bytes[address], address)
        if self.is_between_phases:
            self.phase += 1
            self.watch_all()
        self.unwatched.append(address)
        self.is_between_phases = any(map(END_OF_PHASE.search, self.functions[address]))
        return int(address)


def functions_of(binary: str) -> dict[int, list[str]]:
    functions = defaultdict(list)
    for line in subprocess.check_output(["nm", "--defined-only", "--print-size", binary], text=True).splitlines():
        if match := re.fullmatch(r"(\w+) \w+ [tTwWi] (\S+)", line):
            functions[int(match[1], 16)].append(match[2])
    return functions


def trace(command: list[str], functions: dict[int, list[str]]) -> set[tuple[int, int]]:
    """The address and the phase of each call."""
    if (launcher := os.fork()) == 0:
        os.dup2(os.open(os.devnull, os.O_WRONLY), 1)
        ptrace(TRACE_ME, 0, 0, 0)
        os.execv(command[0], command)
    os.waitpid(launcher, 0)
    if ptrace(SET_OPTIONS, launcher, 0, FOLLOW_ALL | KILL_ON_EXIT) or ptrace(CONTINUE, launcher, 0, 0):
        sys.exit("this system does not let a process trace its children")
    ranks, calls = {}, set()
    while True:
        pid, status = os.waitpid(-1, ANY_THREAD)
        if not os.WIFSTOPPED(status):
            if pid == launcher:
                return calls if status == 0 else sys.exit(f"{' '.join(command)} failed")
            continue
        cause, event = os.WSTOPSIG(status), status >> 16
        if event == EXEC_EVENT and Path(f"/proc/{pid}/cmdline").read_bytes().endswith(b"\0rank\0"):
            if TRACED.isdisjoint(Path(f"/proc/{pid}/environ").read_bytes().split(b"\0")):
                ptrace(DETACH, pid, 0, 0)
                continue
            ranks[pid] = Rank(pid, functions)
        elif cause == signal.SIGTRAP and not event:
            calls.add((ranks[pid].step_back(), ranks[pid].phase))
        ptrace(CONTINUE, pid, 0, 0 if cause in (signal.SIGTRAP, signal.SIGSTOP) else cause)


def pattern(symbol: str) -> str:
    """Leaves out the hashes, which change with every build."""
    symbol = re.sub(r"17h[0-9a-f]{16}E.*", "17h*", symbol.split(".llvm.")[0])
    return re.sub(r"Cs[0-9A-Za-z]{9,11}_", "Cs*_", symbol) if symbol.startswith("_R") else symbol


def members_of_libc() -> dict[str, str]:
    """The C library has a section for each file, not for each function."""
    archive = subprocess.check_output(["cc", "-print-file-name=libc.a"], text=True).strip()
    listing = subprocess.check_output(["nm", "--print-file-name", "--quiet", archive], text=True)
    return {symbol: member for member, symbol in re.findall(r"(libc\.a:\S+):\w+ [TWi] (\S+)", listing)}


def jobs(binary: str) -> list[tuple[shapes.Job, str, list[str]]]:
    """Each with its options and its phases."""
    ising, zipf, xor = (json.loads(subprocess.check_output([binary, "example", name])) for name in NAMED)
    lattice = shapes.lattice(random.Random(1), False)
    afresh = lattice | {"gradient": False, "evaluate_at": []}
    checked = lattice | {"check": True, "min_coefficient": 0.01, "evaluate_at": lattice["evaluate_at"] * 6}
    usual = [(ising, REPLAYED), (lattice, REPLAYED), (afresh, ["afresh"]), (zipf, ["synthetic"]), (xor, ["synthetic"])]
    return [(job, MANY_RANKS, phases) for job, phases in usual] + [(job, FEW_RANKS, [RARE]) for job in (checked, zipf)]


def main() -> None:
    uses, members = defaultdict(set), members_of_libc()
    for binary in sys.argv[1:] or sys.exit(__doc__):
        functions = functions_of(binary)
        for job, options, phases in jobs(binary):
            with tempfile.TemporaryDirectory() as folder:
                Path(folder, "job.json").write_text(json.dumps(job))
                command = [binary, "solve", f"{folder}/job.json", "--dir", f"{folder}/state", *options.split()]
                calls = trace(command, functions)
                if phases == [RARE]:
                    # This time it resumes.
                    calls |= trace(command, functions)
            for address, phase in calls:
                for symbol in functions[address]:
                    if name := pattern(symbol) if symbol.startswith(("_ZN", "_R")) else members.get(symbol):
                        uses[name].add(FIRST if phase < 0 else phases[min(phase, len(phases) - 1)])
    groups = defaultdict(list)
    for name, used in sorted(uses.items()):
        groups[FIRST if FIRST in used else ", ".join(phase for phase in PHASES if phase in used) or RARE].append(name)
    print("# Written by scripts/order-code.py.")
    for title, names in sorted(groups.items()):
        print(f"# {title}", *names, sep="\n")


if __name__ == "__main__":
    main()
