"""Times a stream of answers while hosts are slow, sick, drained or lost. Run it in a network namespace of its own:

unshare -rn python3 benchmarks/unwell target/release/hashferry cpu:3 link:3 loss:3 disk:3

A case is FAULT:HOST, or several such joined by +. Each gets a new job.
"""

import argparse
import os
import random
import re
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

import hot_keys
from service import Service, address, second_address


@contextmanager
def shell(do: str, undo: str) -> Iterator[None]:
    subprocess.run(do, shell=True, check=True)
    try:
        yield
    finally:
        subprocess.run(undo, shell=True, check=True)


def hog(service: Service, host: int, loops: int, stack: ExitStack) -> None:
    for _ in range(loops):
        loop = stack.enter_context(subprocess.Popen([*service.pin(host), "sh", "-c", "while :; do :; done"]))
        stack.callback(loop.kill)


def throttle(service: Service, host: int, stack: ExitStack) -> None:
    """Holds a host to a quarter of its core. It needs root, and the CPU controller of cgroups 1."""
    own = next(line for line in Path("/proc/self/cgroup").read_text().split() if "cpu" in re.split("[:,]", line))
    group = Path(tempfile.mkdtemp(prefix="unwell-", dir="/sys/fs/cgroup/cpu" + own.split(":")[2]))

    def move(pids: list[str], to: Path) -> None:
        for pid in pids:
            with suppress(ProcessLookupError, FileNotFoundError):
                (to / "cgroup.procs").write_text(pid)
                for children in Path(f"/proc/{pid}/task").glob("*/children"):
                    move(children.read_text().split(), to)

    stack.callback(group.rmdir)
    stack.callback(lambda: move((group / "cgroup.procs").read_text().split(), group.parent))
    (group / "cpu.cfs_quota_us").write_text("25000")
    move([str(service.launchers[host].pid)], group)


def lose(host: int, packets: list[str], stack: ExitStack) -> None:
    table = f"ip lossy{host}"
    rules = f"add table {table}; add chain {table} in {{ type filter hook input priority 0; }};"
    rules += "".join(f"add rule {table} in {which} drop;" for which in packets)
    stack.enter_context(shell(f"nft '{rules}'", f"nft delete table {table}"))


def drop(host: int, percent: int, stack: ExitStack) -> None:
    share = f"numgen random mod 100 <= {percent - 1}"
    lose(host, [f"ip {end} {address(host)} {share}" for end in ("saddr", "daddr")], stack)


def hold_to_100_mbit(packets: str, stack: ExitStack) -> None:
    shape = "tc qdisc add dev lo root handle 1: htb"
    shape += " && tc class add dev lo parent 1: classid 1:1 htb rate 100mbit quantum 1500"
    shape += f" && tc filter add dev lo parent 1: protocol ip u32 match ip {packets} flowid 1:1"
    stack.enter_context(shell(shape, "tc qdisc del dev lo root"))


def break_link(host: int, stack: ExitStack) -> None:
    """The host hears nothing from the one before it."""
    lose(host, [f"ip saddr {address(host - 1)} ip daddr {address(host)}"], stack)


def suspend(pids: list[int], stack: ExitStack) -> None:
    def send(number: int) -> None:
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    send(signal.SIGSTOP)
    stack.callback(send, signal.SIGCONT)


def in_spells(harm: Callable[[ExitStack], None], ill_s: float, well_s: Callable[[], float], stack: ExitStack) -> None:
    is_over = threading.Event()

    def repeat() -> None:
        while not is_over.is_set():
            with ExitStack() as spell:
                harm(spell)
                is_over.wait(ill_s)
            is_over.wait(well_s())

    thread = threading.Thread(target=repeat)
    thread.start()
    stack.callback(thread.join)
    stack.callback(is_over.set)


def strike(service: Service, fault: str, host: int, stack: ExitStack) -> None:
    """The stack undoes it."""
    match fault:
        case "cpu" | "neighbour":
            hog(service, host, 9 * service.ranks_per_host if fault == "cpu" else 1, stack)
        case "quota":
            throttle(service, host, stack)
        case "link" | "interface":
            source = address(host) if fault == "link" else second_address(host)
            hold_to_100_mbit(f"src {source}", stack)
        case "loss" | "drips":
            drop(host, 20 if fault == "loss" else 5, stack)
        case "broken":
            break_link(host, stack)
        case "flap":
            in_spells(lambda spell: drop(host, 100, spell), 3, lambda: 1, stack)
        case "flaplink":
            in_spells(lambda spell: break_link(host, spell), 3, lambda: 1, stack)
        case "stutter" | "flicker":
            period = 3.7 if fault == "stutter" else 0.1
            in_spells(lambda spell: suspend(service.pids(host), spell), 0.95 * period, lambda: 0.05 * period, stack)
        case "kill":
            time.sleep(1)
            os.kill(service.pids(host)[-1], signal.SIGKILL)
        case "disk" | "hang":
            threads = Path(f"/proc/{service.launchers[host].pid}/task").iterdir()
            disk = next(thread.name for thread in threads if (thread / "comm").read_text() == "disk\n")
            microseconds = 333333 if fault == "disk" else 10**9
            delay = f"-e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter={microseconds}"
            tracer = stack.enter_context(subprocess.Popen(f"strace -qq -o /dev/null {delay} -p {disk}".split()))
            stack.callback(tracer.terminate)
        case "drain":
            subprocess.run([service.binary, "drain", "--dir", service.state(host)], check=True)
        case "destroy":
            drop(host, 100, stack)
            service.destroy(host)
        case _:
            raise SystemExit(f"there is no fault {fault}")


def suffer(service: Service, case: str, seconds: float) -> str:
    faults = [(fault, int(host)) for fault, host in (part.split(":") for part in case.split("+"))]
    with ExitStack() as stack:
        for fault, host in faults:
            strike(service, fault, host, stack)
        first = service.rate(10)
        time.sleep(seconds - 10)
        report = f"at first {first:.2f}, after {seconds:.0f} s {service.rate(10):.2f}; status: {service.culprit()}"
    if sick := [host for fault, host in faults if host and fault != "kill" and service.launchers[host].poll() is None]:
        for host in sick:
            service.destroy(host)
        service.wait_for_answers(3)
        report += f"; without those hosts {service.rate(10):.2f}"
    return report


def make_noise(service: Service, seconds: float, is_even: bool) -> str:
    """Bursts that last 4 s on average, on all hosts at once. Unless it is even, half of them hit only one."""
    end, bursts = time.monotonic() + seconds, 0
    while time.monotonic() < end:
        with ExitStack() as stack:
            faults = ["cpu", "neighbour", "disk", "drips"]
            shared = random.choice(faults)
            for host in range(service.hosts) if is_even or random.random() < 0.5 else [random.randrange(service.hosts)]:
                strike(service, shared if is_even else random.choice(faults), host, stack)
            time.sleep(random.expovariate(1 / 4))
        time.sleep(random.expovariate(1 / 6))
        bursts += 1
    return f"{bursts} bursts"


def keep_busy(service: Service, seconds: float) -> str:
    """Every host shares its core with busy programs, and is suspended for 2 s about twice a minute."""
    with ExitStack() as stack:
        for host in range(service.hosts):
            hog(service, host, 2 * service.ranks_per_host, stack)
            pause = partial(suspend, service.pids(host))
            in_spells(pause, 2, lambda: random.expovariate(1 / 30), stack)
        rate = service.rate(seconds)
    return f"{rate:.2f} when busy, and {sum('take over' in line for _, line in service.log)} take-overs"


def bring_back(service: Service) -> str:
    """The last host is destroyed. Another takes its place, and receives 100 Mbit/s until it has its ranks."""
    host = service.hosts - 1
    service.destroy(host)
    service.wait_for_answers(3)
    with ExitStack() as stack:
        hold_to_100_mbit(f"dst {address(host)}", stack)
        since = time.monotonic()
        service.start(host)
        while not any(when > since and line.startswith("resumed") for when, line in service.log):
            assert service.launchers[0].poll() is None, service.log
            time.sleep(0.01)
    service.wait_for_answers(2)
    size = sum(path.stat().st_size for path in service.state(host).glob("*/data-*"))
    return f"longest pause {service.gaps(since)[-1]:.1f} s as the host returns, with {size >> 20} MiB"


def rest(service: Service) -> str:
    service.asks.clear()
    time.sleep(10)
    threads = list(Path(f"/proc/{service.launchers[0].pid}/task").glob("*/schedstat"))
    before = sum(int(thread.read_text().split()[0]) for thread in threads)
    time.sleep(10)
    after = sum(int(thread.read_text().split()[0]) for thread in threads)
    return f"the idle leader takes {(after - before) / 1e10:.1%} of a core"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    faults = "cpu, neighbour, quota, link, interface, loss, drips, disk, broken, flap, flaplink, stutter, flicker, "
    faults += "hang, kill, drain or destroy"
    parser.add_argument("cases", nargs="+", help=f"with {faults}; or noise, even, busy, hot, return or idle")
    parser.add_argument("--example", default="ising-10m")
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--processes", type=int, default=12)
    parser.add_argument("--seconds", type=float, default=40)
    parser.add_argument("--options", default="", help="for hashferry solve")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if socket.if_nameindex() != [(1, "lo")]:
        parser.error("this changes the loopback, so run it in a network namespace of its own")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for host in range(args.hosts if "interface" in "".join(args.cases) else 0):
        steps = f"link add fast{host} type veth peer name far{host}\nlink set far{host} up\nlink set fast{host} up\n"
        steps += f"address add {second_address(host)} dev fast{host}\n"
        subprocess.run(["ip", "-batch", "-"], input=steps, text=True, check=True)
    for case in args.cases:
        if case == "hot":
            hot_keys.run(args.binary.resolve(), args.hosts, args.processes, args.seconds)
            continue
        with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
            service = Service(
                args.binary.resolve(), Path(folder), args.example, args.hosts, args.processes, args.options
            )
            for host in range(args.hosts):
                stack.callback(service.destroy, host)
            service.wait_for_answers(3)
            calm, since = service.rate(5), time.monotonic()
            match case:
                case "noise" | "even":
                    report = make_noise(service, args.seconds, case == "even")
                case "busy":
                    report = keep_busy(service, args.seconds)
                case "return":
                    report = bring_back(service)
                case "idle":
                    report = rest(service)
                case _:
                    report = suffer(service, case, args.seconds)
            print(f"{case}: {calm:.2f} answers a second when calm, {report}")
            pause = service.gaps(since)[-1]
            print(f"    longest pause {pause:.1f} s; {service.wrong} of {len(service.answers)} answers wrong")
            for when, line in service.log:
                if when > since:
                    print(f"    {when - since:5.1f} s: {line}")
            sys.stdout.flush()


main()
