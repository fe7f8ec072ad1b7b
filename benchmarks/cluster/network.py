"""Machines as network namespaces, joined by `slow-switch`. All of it ends with the process that made it."""

import ctypes
import fcntl
import ipaddress
import os
import re
import socket
import struct
import subprocess
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from contenders import CORES, RunError

from .plan import Plan

# The range that is set aside for benchmarks.
SUBNET = ipaddress.IPv4Network("198.18.0.0/16")
# Deep enough that the switch alone decides what is lost.
QUEUE_PACKETS = 16384
PINGS = 50
TCP_COUNTERS = {"RetransSegs": "resent_segments", "TCPSynRetrans": "resent_dials", "TCPTimeouts": "timeouts"}

CLONE_NEWUTS, CLONE_NEWNET = 0x04000000, 0x40000000
TUNSETIFF, IFF_TUN, IFF_NO_PI, IFF_VNET_HDR = 0x400454CA, 0x0001, 0x1000, 0x4000
TUNSETPERSIST = 0x400454CB
TUNSETOFFLOAD, TUN_F_CSUM, TUN_F_TSO4 = 0x400454D0, 0x01, 0x02
LIBC = ctypes.CDLL(None, use_errno=True)


@dataclass(frozen=True)
class Machine:
    number: int
    name: str
    address: str
    device: int
    # The words that run a command there.
    enter: list[str]


def make_machine(number: int) -> Machine:
    """Moves this thread into new namespaces, and keeps them open for when it has moved on."""
    if LIBC.unshare(CLONE_NEWNET | CLONE_NEWUTS):
        raise OSError(ctypes.get_errno(), "cannot make a namespace")
    name, address = f"node{number:04}", str(SUBNET[number + 1])
    socket.sethostname(name)
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"eth0", IFF_TUN | IFF_NO_PI | IFF_VNET_HDR))
    fcntl.ioctl(device, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)
    # It then goes with its namespace, many at a time. One by one, each removal waits for the kernel to be quiet.
    fcntl.ioctl(device, TUNSETPERSIST, 1)
    commands = f"""
        link set lo up
        address add {address}/{SUBNET.prefixlen} dev eth0
        link set eth0 addrgenmode none
        link set eth0 txqueuelen {QUEUE_PACKETS} up
    """
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    kinds = {kind: os.open(f"/proc/thread-self/ns/{kind}", os.O_RDONLY) for kind in ("net", "uts")}
    enter = ["nsenter", *(f"--{kind}=/proc/{os.getpid()}/fd/{held}" for kind, held in kinds.items())]
    # With one core, neither program takes the host's cores for its own and spins. A session of its own gives each
    # machine an equal share of that core, where the kernel groups by session.
    enter += ["taskset", "--cpu-list", str(CORES[number % len(CORES)]), "setsid"]
    return Machine(number, name, address, device, enter)


class Network:
    """Needs a mount namespace of its own, since it covers /etc/hosts."""

    def __init__(self, plan: Plan, folder: Path) -> None:
        self.machines = [make_machine(number) for number in range(plan.machines)]
        self.hosts = f"node[0000-{plan.machines - 1:04}]"
        names = folder / "hosts"
        names.write_text("127.0.0.1 localhost\n" + "".join(f"{m.address} {m.name}\n" for m in self.machines))
        subprocess.run(["mount", "--bind", names, "/etc/hosts"], check=True)

        devices = [machine.device for machine in self.machines]
        arguments = [round(plan.round_trip_ms * 500), plan.packet_us, plan.loss_percent, *devices]
        # A switch that queued for a core behind the ranks would add their time slices to the delay.
        command = ["chrt", "--fifo", "1", plan.switch, *map(str, arguments)]
        pipe = subprocess.PIPE
        self.switch = subprocess.Popen(command, pass_fds=devices, stdin=pipe, stdout=pipe, text=True)
        self.set_plugged(self.machines[0], True)

    def set_plugged(self, machine: Machine, is_plugged: bool) -> None:
        """An unplugged machine is silent both ways, and is not told."""
        assert self.switch.stdout
        print("plug" if is_plugged else "unplug", machine.number, file=self.switch.stdin, flush=True)
        if not self.switch.stdout.readline():
            raise RunError("the switch has ended")

    def idle_round_trip_ms(self) -> float:
        first, last = self.machines[0], self.machines[-1]
        report = subprocess.check_output([*first.enter, "ping", "-q", "-c", str(PINGS), "-i", "0.004", last.address])
        return float(re.findall(rb"= [\d.]+/([\d.]+)/", report)[0])

    def traffic(self) -> dict[str, float]:
        """What all machines have sent so far, and what passing it on has cost."""
        totals = Counter[str]()
        for machine in self.machines:
            files = (f"/proc/net/{name}" for name in ("dev", "snmp", "netstat"))
            text = subprocess.check_output([*machine.enter, "cat", *files], text=True)
            sent_bytes, packets, _, overflowed = map(int, re.findall(r"eth0:(.*)", text)[0].split()[8:12])
            totals.update(bytes=sent_bytes, packets=packets, overflowed_packets=overflowed)
            for names, counts in re.findall(r"^Tcp\w*:(.*)\nTcp\w*:(.*)", text, re.MULTILINE):
                tcp = zip(names.split(), counts.split(), strict=True)
                totals.update({TCP_COUNTERS[name]: int(count) for name, count in tcp if name in TCP_COUNTERS})
        ticks = Path(f"/proc/{self.switch.pid}/stat").read_text().split()[13:15]
        return {**totals, "switch_cpu_seconds": sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")}
