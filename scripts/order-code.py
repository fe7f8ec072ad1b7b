#!/usr/bin/env python3
"""Lists the functions that ranks and agents run, by phase, so that the linker can put those together.

    cargo build && cargo build --release
    scripts/order-code.py target/release/hashferry target/debug/hashferry > order && mv order crates/cli/code-order.txt

It runs a few jobs with a breakpoint on every function of some processes. That needs x86-64, nm, and leave to
trace one's own children. One job also needs user namespaces, and 8 GiB of memory. The list serves any processor.
A function that it lacks costs a process a page at most.

Names leave out the hashes, which change with the compiler, the profile and the dependencies. But many instances of a
generic function differ in nothing else. Those of the first program are listed whole, and other builds do without.
"""

import argparse
import ctypes
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "benchmarks"))
import shapes

# A process unmaps its code between these, and the last goes on to its end.
REPLAYED = ["start", "build", "pruning", "start", "evaluation", "start"]
AGENT = ["agent's launch", "agent's start", "agent's opening", "agent's run", "agent's end"]
LAUNCHER = ["agent's launch", "launcher", "agent's end"]
RARE, RESTART = "other jobs", "agent's restart"
RANKS_PHASES = ["build", "pruning", "evaluation", "synthetic", "afresh", "start"]
AGENTS_PHASES = ["agent's run", "agent's opening", "agent's start", "agent's end", "agent's launch", "launcher"]
END_OF_PHASE = re.compile("^main$|shed_finished_code|shed_last_stage")

# Until then each page brings the 64 KiB around it, so these functions lie together whatever else runs them.
FIRST = "before main"
NAMED = ["ising-1m", "zipf-100k", "xor-100k"]
LARGE = "ising-10m"
# Its build then lasts long enough for a few saves, and those get parity in place of second copies.
SMALL_DISK, FEW_CORES = "4g", 4

# Over 64 ranks on several machines, as where code is much of a rank.
MANY_RANKS = "-n 66 --machines 6 --commit-interval 500ms"
FEW_RANKS = "-n 4 --machines 2 --commit-every 50"
TRACED = {b"HASHFERRY_RANK=0", b"HASHFERRY_RANK=16", b"HASHFERRY_RANK=37"}
# More than all link to each other. The leader and one more are traced.
HOSTS, TRACED_AGENTS = 18, 2
# Enough for relays, and for the leader's maps to have several levels.
MANY_HOSTS = 70
SMALL_BYTES = 700
SMALL_CACHES = "glibc.malloc.tcache_max=128:glibc.malloc.mxfast=0:glibc.pthread.stack_cache_size=0"

TRACE_ME, CONTINUE, GET_REGISTERS, SET_REGISTERS, DETACH, SET_OPTIONS = 0, 7, 12, 13, 17, 0x4200
FOLLOW_ALL, KILL_ON_EXIT, EXEC_EVENT, ANY_THREAD = 0x1E, 0x100000, 4, 0x40000000
NEW_USERS_AND_MOUNTS = 0x10020000
REGISTERS, INSTRUCTION_POINTER, BREAKPOINT = 27, 16, b"\xcc"

ptrace = ctypes.CDLL(None).ptrace
ptrace.argtypes = [ctypes.c_long] * 4

Functions = dict[int, list[str]]
# The address of each function that was called, and the phase.
Calls = set[tuple[int, str]]


@dataclass
class Trial:
    """A job, its options, and the phases of its ranks."""

    job: shapes.Job
    options: str
    phases: list[str]
    hosts: int = 1
    # Its last host is killed at the first commit.
    loses_host: bool = False


class Process:
    """A traced process, which stops at its first call of each function in each phase."""

    def __init__(self, pid: int, functions: Functions, phases: list[str]) -> None:
        self.functions, self.phases = functions, [FIRST, *phases]
        self.memory = os.open(f"/proc/{pid}/mem", os.O_RDWR)
        self.first_bytes = {address: os.pread(self.memory, 1, address) for address in functions}
        self.unwatched = list(functions)
        self.ending_thread: int | None = None
        self.watch_all()

    def watch_all(self) -> None:
        while self.unwatched:
            os.pwrite(self.memory, BREAKPOINT, self.unwatched.pop())

    def step_back(self, thread: int) -> tuple[int, str]:
        """Takes away the breakpoint at which a thread has stopped, and returns that address with the phase."""
        registers = (ctypes.c_ulong * REGISTERS)()
        ptrace(GET_REGISTERS, thread, 0, ctypes.addressof(registers))
        address = registers[INSTRUCTION_POINTER] = registers[INSTRUCTION_POINTER] - 1
        ptrace(SET_REGISTERS, thread, 0, ctypes.addressof(registers))
        os.pwrite(self.memory, self.first_bytes[address], address)
        is_end = any(map(END_OF_PHASE.search, self.functions[address]))
        # The thread that has ended a phase must be out of that call before it gets its breakpoint back.
        if self.ending_thread == thread and not is_end:
            self.phases, self.ending_thread = self.phases[1:] or self.phases, None
            self.watch_all()
        self.unwatched.append(address)
        self.ending_thread = thread if is_end else self.ending_thread
        return int(address), self.phases[0]


def functions_of(binary: str) -> Functions:
    functions = defaultdict(list)
    for line in subprocess.check_output(["nm", "--defined-only", "--print-size", binary], text=True).splitlines():
        if match := re.fullmatch(r"(\w+) \w+ [tTwWi] (\S+)", line):
            functions[int(match[1], 16)].append(match[2])
    return functions


def small_functions(binary: str) -> set[str]:
    """By all the names that they may be listed under."""
    listing = subprocess.check_output(["nm", "--defined-only", "--print-size", binary], text=True)
    symbols = [name for size, name in re.findall(r"\w+ (\w+) [tTwW] (\S+)", listing) if int(size, 16) <= SMALL_BYTES]
    return {name for symbol in symbols for name in (pattern(symbol), f"{whole(symbol)}*")}


def start_traced(command: list[str], log: Path) -> int:
    if (pid := os.fork()) == 0:
        os.dup2(os.open(os.devnull, os.O_WRONLY), 1)
        os.dup2(os.open(log, os.O_WRONLY | os.O_CREAT | os.O_APPEND), 2)
        ptrace(TRACE_ME, 0, 0, 0)
        os.execv(command[0], command)
    os.waitpid(pid, 0)
    if ptrace(SET_OPTIONS, pid, 0, FOLLOW_ALL | KILL_ON_EXIT):
        sys.exit("this system does not let a process trace its children")
    return pid


def owner(thread: int, processes: dict[int, Process]) -> Process:
    """Until a child starts its own program, it runs in its parent's memory."""
    ids = re.findall(r"(?:Tgid|PPid):\s*(\d+)", Path(f"/proc/{thread}/status").read_text())
    return next(processes[pid] for pid in map(int, ids) if pid in processes)


def trace(commands: list[list[str]], trial: Trial, functions: Functions, log: Path) -> Calls:
    """Runs a command for each host."""
    agent = [RESTART] if trial.phases == [RARE] else AGENT
    launcher = agent if trial.hosts > 1 or agent == [RESTART] else LAUNCHER
    launchers = [start_traced(command, log) for command in commands[:TRACED_AGENTS]]
    others = [
        subprocess.Popen(it, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for it in commands[TRACED_AGENTS:]
    ]
    processes = {pid: Process(pid, functions, launcher) for pid in launchers}
    for pid in launchers:
        ptrace(CONTINUE, pid, 0, 0)
    calls, agents_left, victims = set(), TRACED_AGENTS, others[-1:] if trial.loses_host else []
    while launchers:
        pid, status = os.waitpid(-1, ANY_THREAD)
        if not os.WIFSTOPPED(status):
            if pid in launchers and status != 0:
                sys.exit(f"{' '.join(commands[0])} failed: {log.read_text()}")
            launchers = [other for other in launchers if other != pid]
            continue
        if victims and "committed" in log.read_text():
            victims.pop().kill()
        cause, event = os.WSTOPSIG(status), status >> 16
        if event == EXEC_EVENT:
            role = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[1]
            if role == b"rank" and not TRACED.isdisjoint(Path(f"/proc/{pid}/environ").read_bytes().split(b"\0")):
                processes[pid] = Process(pid, functions, trial.phases)
            elif role != b"agent":
                ptrace(DETACH, pid, 0, 0)
                continue
            elif (agents_left := agents_left - 1) >= 0:
                processes[pid] = Process(pid, functions, agent[1:] or agent)
        elif cause == signal.SIGTRAP and not event:
            # It may have been killed meanwhile.
            with suppress(OSError, KeyError):
                calls.add(owner(pid, processes).step_back(pid))
        ptrace(CONTINUE, pid, 0, 0 if cause in (signal.SIGTRAP, signal.SIGSTOP) else cause)
    for other in others:
        other.wait()
    return calls


def run(binary: str, trial: Trial, functions: Functions, port: int) -> Calls:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "job.json").write_text(json.dumps(trial.job))
        hosts = ["--hosts", ",".join(f"127.0.0.{1 + host}" for host in range(trial.hosts)), "--port", str(port)]
        commands = [
            [binary, "solve", f"{folder}/job.json", "--dir", f"{folder}/{host}", *trial.options.split()]
            + ([*hosts, "--machine", str(host)] if trial.hosts > 1 else [])
            for host in range(trial.hosts)
        ]
        calls = trace(commands, trial, functions, Path(folder, "log"))
        if trial.phases == [RARE] and not trial.loses_host:
            # This time it resumes.
            calls |= trace(commands, trial, functions, Path(folder, "log"))
        return calls


def trials(binary: str) -> list[Trial]:
    ising, zipf, xor = (json.loads(subprocess.check_output([binary, "example", name])) for name in NAMED)
    lattice = shapes.lattice(random.Random(1), False)
    afresh = lattice | {"gradient": False, "evaluate_at": []}
    checked = lattice | {"check": True, "min_coefficient": 0.01, "evaluate_at": lattice["evaluate_at"] * 6}
    usual = [(ising, REPLAYED), (lattice, REPLAYED), (afresh, ["afresh"]), (zipf, ["synthetic"]), (xor, ["synthetic"])]
    long = ising | {"evaluate_at": ising["evaluate_at"] * 30}
    return [
        *(Trial(job, MANY_RANKS, phases) for job, phases in usual),
        *(Trial(job, FEW_RANKS, [RARE]) for job in (checked, zipf)),
        Trial(long, "-n 72", REPLAYED, HOSTS),
        Trial(ising, "-n 72 --commit-interval 500ms --json", REPLAYED, HOSTS),
        Trial(ising, "-n 140 --commit-interval 2s --timeout 5min", REPLAYED, MANY_HOSTS),
        Trial(ising, "-n 8 --commit-interval 200ms --timeout 10s", [RARE], 4, loses_host=True),
    ]


def run_on_small_disk(binary: str, trial: Trial, functions: Functions, port: int, folder: str) -> Calls:
    """Call it in a process of its own, which gets its own mounts and few cores."""
    maps = {"setgroups": "deny", "uid_map": f"0 {os.getuid()} 1", "gid_map": f"0 {os.getgid()} 1"}
    if ctypes.CDLL(None).unshare(NEW_USERS_AND_MOUNTS):
        raise OSError("there are no user namespaces")
    for name, line in maps.items():
        Path("/proc/self", name).write_text(line)
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", f"size={SMALL_DISK},mode=700", "small", folder])
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:FEW_CORES])
    tempfile.tempdir = folder
    return run(binary, trial, functions, port)


def large_calls(binary: str, functions: Functions, port: int) -> list[Calls]:
    """Those of agents that relay large spreads, sync files on several threads, tidy up and make parity. By trial."""
    job = json.loads(subprocess.check_output([binary, "example", LARGE]))
    calls = [
        run(binary, Trial(job, "-n 144 --timeout 5min", REPLAYED, HOSTS), functions, port),
        run(binary, Trial(job, "-n 280 --commit-interval 2s --timeout 5min", REPLAYED, MANY_HOSTS), functions, port),
    ]
    with tempfile.TemporaryDirectory() as folder, ProcessPoolExecutor(1) as apart:
        trial = Trial(job, "-n 256 --machines 16 --timeout 5min", REPLAYED)
        try:
            calls.append(apart.submit(run_on_small_disk, binary, trial, functions, port, folder).result())
        except (OSError, subprocess.CalledProcessError, SystemExit) as error:
            print(f"the code for parity stays unordered: {error}", file=sys.stderr)
    return [{call for call in of_trial if call[1] in AGENT} for of_trial in calls]


def whole(symbol: str) -> str:
    return symbol.split(".llvm.")[0]


def pattern(symbol: str) -> str:
    """Leaves out the hashes."""
    symbol = re.sub(r"17h[0-9a-f]{16}E.*", "17h*", whole(symbol))
    return re.sub(r"Cs[0-9A-Za-z]{9,11}_", "Cs*_", symbol) if symbol.startswith("_R") else symbol


def members_of_libc() -> dict[str, str]:
    """The C library has a section for each file, not for each function."""
    archive = subprocess.check_output(["cc", "-print-file-name=libc.a"], text=True).strip()
    listing = subprocess.check_output(["nm", "--print-file-name", "--quiet", archive], text=True)
    return {symbol: member for member, symbol in re.findall(r"(libc\.a:\S+):\w+ [TWi] (\S+)", listing)}


def group_of(used: set[str]) -> tuple[str, str]:
    """What ranks use comes first, since there are more of them."""
    if FIRST in used:
        return FIRST, ""
    ranks = ", ".join(phase for phase in RANKS_PHASES if phase in used) or (RARE if RARE in used else "without ranks")
    return ranks, ", ".join(phase for phase in AGENTS_PHASES if phase in used) or (RESTART if RESTART in used else "")


def print_groups(uses: dict[str, set[str]], small: set[str], running_trials: dict[str, set[int]]) -> None:
    """What agents run in every trial lies apart from what they run rarely, and that lies with what the same trials ran.

    Small functions lie together. They are most of those that a job may call in a phase where no trial has.
    """
    groups, runs = defaultdict(list), {name: sorted(running_trials.get(name, ())) for name in uses}
    for name in sorted(uses, key=lambda name: (-len(runs[name]), runs[name], name not in small, name)):
        groups[group_of(uses[name])].append(name)
    for titles, names in sorted(groups.items()):
        print(f"# {'; '.join(filter(None, titles))}", *names, sep="\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("programs", nargs="+")
    parser.add_argument("--port", type=int, default=7431, help="a free one")
    args, members = parser.parse_args(), members_of_libc()
    os.environ["HASHFERRY_SECRET"] = os.urandom(16).hex()
    # With this, a launcher does not start itself again.
    os.environ["GLIBC_TUNABLES"] = SMALL_CACHES
    all_functions = [functions_of(binary) for binary in args.programs]
    namesakes = Counter(pattern(symbol) for symbols in all_functions[0].values() for symbol in symbols)
    sure, ambiguous = defaultdict[str, set[str]](set), defaultdict[str, set[str]](set)
    running_trials = defaultdict[str, set[int]](set)
    for binary, functions in zip(args.programs, all_functions, strict=True):
        is_first = binary == args.programs[0]
        by_trial = [run(binary, it, functions, args.port) for it in trials(binary)]
        by_trial += large_calls(binary, functions, args.port) if is_first else []
        for trial, (address, phase) in ((trial, call) for trial, calls in enumerate(by_trial) for call in calls):
            for symbol in functions[address]:
                name = pattern(symbol) if symbol.startswith(("_ZN", "_R")) else members.get(symbol, "")
                if namesakes[name] > 1 and name != symbol:
                    ambiguous[name].add(phase)
                    name = f"{whole(symbol)}*" if is_first else ""
                # Another build may call a function that the first has inlined wherever it runs.
                if name:
                    (sure if is_first or name not in namesakes else ambiguous)[name].add(phase)
                    if is_first and phase == "agent's run":
                        running_trials[name].add(trial)
    print("# Written by scripts/order-code.py.")
    print_groups(sure, small_functions(args.programs[0]), running_trials)
    print("# The rest is for other builds.")
    rest = {name: used for name, used in ambiguous.items() if name not in sure and used - set(AGENTS_PHASES)}
    print_groups(rest, set(), {})


if __name__ == "__main__":
    main()
