"""Faults that the manual says a job survives. Each has healed when its function returns."""

import contextlib
import os
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from hosts import Launcher, Record, send, shell
from setting import Stuck
from trial import PATIENCE_S, Trial

Fault = Callable[[Trial, int, Random], None]
CUES = [r"is catching up", r"take over", r"resumed from|started", r"restart \d", r"committed round|count saved"]


def linger(trial: Trial, draw: Random, most_s: float = 9) -> None:
    deadline = time.time() + draw.choice([0, 0.3, 2, 5.5, most_s])
    while time.time() < deadline and not trial.has_finished():
        time.sleep(0.05)


@contextlib.contextmanager
def filtered(host: int, rules: list[str]) -> Iterator[None]:
    table = f"table ip cut{host} {{ chain input {{ type filter hook input priority 0\n{';'.join(rules)}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    try:
        yield
    finally:
        shell(f"nft delete table ip cut{host}")


def both_ways(host: int, verdict: str = "drop") -> list[str]:
    own = f"127.0.0.{host + 1}"
    return [f"ip saddr {own} ip daddr != {own} {verdict}", f"ip daddr {own} ip saddr != {own} {verdict}"]


@contextlib.contextmanager
def slow_link(host: int, rate: str) -> Iterator[None]:
    shell("tc qdisc add dev lo root handle 1: htb")
    shell(f"tc class add dev lo parent 1: classid 1:1 htb rate {rate} quantum 65536")
    shell(f"tc filter add dev lo parent 1: protocol ip u32 match ip dst 127.0.0.{host + 1} flowid 1:1")
    try:
        yield
    finally:
        shell("tc qdisc del dev lo root")


def cut_power(trial: Trial, hosts: list[int]) -> None:
    """Shared storage outlives single hosts."""
    disks = [trial.disk(host) for host in hosts if not trial.is_shared] or trial.disks * (hosts == trial.hosts)
    for host in hosts:
        trial.launchers[host].halt()
    for disk in disks:
        disk.lose_power()
    for host in hosts:
        trial.launchers[host].kill()
    for disk in disks:
        disk.regain_power()


def kill_rank(trial: Trial, host: int, draw: Random) -> None:
    if ranks := trial.launchers[host].ranks():
        send([draw.choice(ranks)], SIGKILL)


def pause_rank(trial: Trial, host: int, draw: Random) -> None:
    ranks = trial.launchers[host].ranks()
    ranks = draw.sample(ranks, min(1, len(ranks)))
    send(ranks, SIGSTOP)
    linger(trial, draw, trial.timeout_s + 3)
    send(ranks, SIGCONT)


def jitter(trial: Trial, host: int, draw: Random) -> None:
    pids = [pid for each in trial.launchers.values() for pid in each.pids()]
    for _ in range(120 * bool(pids)):
        victim = [draw.choice(pids)]
        send(victim, SIGSTOP)
        time.sleep(draw.uniform(0, 0.06))
        send(victim, SIGCONT)


def kill_host(trial: Trial, host: int, draw: Random) -> None:
    trial.launchers[host].kill()
    linger(trial, draw)


def power(trial: Trial, host: int, draw: Random) -> None:
    with filtered(host, both_ways(host)):
        cut_power(trial, [host])
        linger(trial, draw)


def freeze(trial: Trial, host: int, draw: Random) -> None:
    trial.launchers[host].halt()
    linger(trial, draw)
    send(trial.launchers[host].pids(), SIGCONT)


def stutter(trial: Trial, host: int, draw: Random) -> None:
    for _ in range(draw.randint(3, 9)):
        trial.launchers[host].halt()
        time.sleep(draw.uniform(0.3, 2))
        send(trial.launchers[host].pids(), SIGCONT)
        time.sleep(0.2)


def cut(trial: Trial, host: int, draw: Random) -> None:
    one_link = f"ip saddr 127.0.0.{host + 1} ip daddr 127.0.0.{(host + 1) % trial.count + 1} drop"
    with filtered(host, draw.choice([both_ways(host), both_ways(host)[:1], both_ways(host)[1:], [one_link]])):
        linger(trial, draw)


def cut_machine(trial: Trial, host: int, draw: Random) -> None:
    machine = draw.randrange(trial.machines)
    with filtered(host, both_ways(machine, draw.choice(["drop", "drop", "numgen random mod 100 < 8 drop"]))):
        linger(trial, draw)


def kill_any(trial: Trial, host: int, draw: Random) -> None:
    if pids := trial.launchers[host].pids()[1:]:
        send(draw.sample(pids, 1), SIGKILL)


def hit_client(trial: Trial, host: int, draw: Random) -> None:
    for client in draw.sample(list(trial.askers.values()), min(1, len(trial.askers))):
        client.halt()
        linger(trial, draw, trial.timeout_s + 3)
        send(client.pids(), SIGCONT) if draw.random() < 0.6 else client.kill()


def lose_reader(trial: Trial, host: int, draw: Random) -> None:
    """For long enough that another host reads the file of points in its place, and perhaps to the job's end."""
    with filtered(host, both_ways(host)):
        if blow := draw.choice([trial.launchers[host].kill, trial.launchers[host].halt, None]):
            blow()
        trial.wait(lambda: False, draw.choice([7, 12, 30]))
    send(trial.launchers[host].pids(), SIGCONT)


def flap(trial: Trial, host: int, draw: Random) -> None:
    for _ in range(4):
        with filtered(host, both_ways(host)):
            time.sleep(draw.uniform(0.5, 3))
        time.sleep(draw.uniform(0.1, 1))


def lossy(trial: Trial, host: int, draw: Random) -> None:
    with filtered(host, both_ways(host, "numgen random mod 100 < 8 drop")):
        linger(trial, draw)


def reset(trial: Trial, host: int, draw: Random) -> None:
    with filtered(host, both_ways(host, "meta l4proto tcp numgen random mod 100 < 20 reject with tcp reset")):
        time.sleep(0.3)


def hang_disk(trial: Trial, host: int, draw: Random) -> None:
    path = trial.disk(host).own()
    shell(f"fsfreeze -f {path}")
    try:
        linger(trial, draw, 20)
    finally:
        shell(f"fsfreeze -u {path}")


@contextlib.contextmanager
def full_disk(trial: Trial, host: int) -> Iterator[None]:
    filler = trial.disk(host).own() / "filler"
    subprocess.run(["fallocate", "-l", "4G", filler], capture_output=True)
    yield
    filler.unlink(missing_ok=True)
    shell(f"sync -f {trial.disk(host).path}")


def fill_disk(trial: Trial, host: int, draw: Random) -> None:
    with full_disk(trial, host):
        linger(trial, draw)


def drain(trial: Trial, host: int, draw: Random) -> None:
    command = [str(trial.binary), "drain", f"--dir={trial.disk(host).path}/state"]
    with contextlib.suppress(subprocess.TimeoutExpired):
        done = subprocess.run(command, capture_output=True, text=True, timeout=40)
        trial.record.add("drained", host=host, status=done.returncode, line=done.stderr)
    linger(trial, draw, 3)


def wipe(trial: Trial, host: int, draw: Random) -> None:
    trial.launchers[host].kill()
    trial.disk(host).wipe()
    linger(trial, draw)


def lose_pair(trial: Trial, host: int, draw: Random) -> None:
    """Two hosts half the list apart keep each other's copies, so the job must build again."""
    pair = {host, (host + trial.count // 2) % trial.count}
    trial.away |= pair
    for each in pair:
        trial.launchers[each].kill()
        trial.disk(each).wipe()
    trial.wait(lambda: False, draw.choice([0, 0, 3, 2 * trial.timeout_s + 3]))
    trial.away -= pair


def lose_rack(trial: Trial, host: int, draw: Random) -> None:
    """With its disks, or only its power. The others must go on before it returns."""
    rack = next(each for each in trial.racks if host in each)
    trial.away |= set(rack)
    with filtered(host, [rule for each in rack for rule in both_ways(each)]):
        cut_power(trial, rack)
        for each in rack * (draw.random() < 0.7):
            trial.disk(each).wipe()
        if 0 not in rack or trial.way == "serve" or trial.mode not in ("points", "grow"):
            time.sleep(1)
            trial.await_progress()
    trial.away -= set(rack)


def damage(trial: Trial, host: int, draw: Random) -> None:
    for path in sorted(trial.disk(host).path.glob("state/*/*")):
        if path.name.startswith(("data", "parity")) and draw.random() < 0.6:
            with contextlib.suppress(OSError, ValueError), path.open("r+b") as file:
                for _ in range(5):
                    os.pwrite(file.fileno(), draw.randbytes(3), draw.randrange(path.stat().st_size - 3))
    trial.launchers[host].kill()


def power_all(trial: Trial, host: int, draw: Random) -> None:
    cut_power(trial, list(trial.hosts))


def stop_all(trial: Trial, host: int, draw: Random) -> None:
    """What a stop has promised must survive a power cut right after it."""
    send(trial.launchers[host].pids()[:1], SIGTERM)
    deadline = time.time() + trial.timeout_s + 45
    trial.launchers[host].thread.join(deadline - time.time())
    if not trial.launchers[host].has_ended():
        raise Stuck(f"host {host} ignores SIGTERM")
    for launcher in trial.launchers.values():
        launcher.thread.join(0.5)
    power_all(trial, host, draw)


def resize(trial: Trial, host: int, draw: Random) -> None:
    draw.choice([stop_all, power_all])(trial, host, draw)
    if not trial.has_finished():
        trial.processes, trial.is_resized = draw.choice(trial.choices), True
        trial.record.add("resize", processes=trial.processes)


def refuse_resize(trial: Trial, host: int, draw: Random) -> None:
    """A pairing belongs to one P. Every host must refuse another, and leave its folder fit to resume."""
    draw.choice([stop_all, power_all])(trial, host, draw)
    if not trial.has_finished():
        trial.processes, trial.is_resized = trial.processes + 1, True
        aside = Record(trial.folder / "refusal.jsonl")
        launchers = [Launcher(trial.command(each), trial.folder, aside, each, lambda _: None) for each in trial.hosts]
        trial.processes, trial.is_resized = trial.processes - 1, False
        deadline = time.time() + PATIENCE_S
        for launcher in launchers:
            launcher.thread.join(max(0, deadline - time.time()))
            launcher.kill()
        lines = [event["line"] for event in aside.events if "line" in event]
        trial.record.add("refusal", statuses=[each.process.returncode for each in launchers], lines=lines)


def lengthen(trial: Trial, host: int, draw: Random) -> None:
    """A launch on a longer list. The added hosts get their copies only behind the job."""
    draw.choice([stop_all, power_all])(trial, host, draw)
    if not trial.has_finished():
        for _ in range(min(draw.randint(1, 3), trial.processes - trial.count)):
            del trial.roles[trial.add_host("")]
        trial.count = len(trial.hosts)
        trial.write_hosts()
        trial.start(trial.hosts)


def upgrade(trial: Trial, host: int, draw: Random) -> None:
    draw.choice([stop_all, power_all])(trial, host, draw)
    trial.binary = trial.new
    trial.record.add("upgrade")
    trial.launchers.clear()
    trial.start(range(trial.count))


ANYWHERE: list[Fault] = [kill_rank, kill_rank, pause_rank, jitter, kill_host, power, power, freeze]
OF_A_CLUSTER: list[Fault] = [cut, cut, flap, stutter, lossy, reset]
OF_A_DISK: list[Fault] = [hang_disk, fill_disk]
OF_ALL: list[Fault] = [power_all, stop_all, resize, refuse_resize, lengthen, upgrade]


def apply(trial: Trial, fault: Fault, host: int, draw: Random) -> None:
    hosts = set(trial.hosts) if fault in OF_ALL else {host}
    if (trial.has_finished() and fault is not upgrade) or host not in trial.hosts:
        return
    trial.away |= hosts
    trial.record.add("fault", name=fault.__name__, hosts=sorted(hosts))
    try:
        fault(trial, host, draw)
    finally:
        trial.away -= hosts
    trial.record.add("healed", name=fault.__name__, hosts=sorted(hosts))


def cue(trial: Trial, draw: Random, pattern: str, seconds: float) -> None:
    trial.wait(trial.logs(pattern), seconds)
    time.sleep(draw.choice([0, 0, 0.02, 0.1, 0.5]))


def strike(trial: Trial) -> None:
    """One fault, two at once, or a loss and then a fault while the lost host catches up."""
    draw = Random(trial.draw.random())
    mild = ANYWHERE + OF_A_CLUSTER * (trial.count > 1) + OF_A_DISK * (not trial.is_shared)
    mild = [kill_any, kill_any, cut_machine, cut_machine, jitter, pause_rank] if trial.machines else mild
    mild = mild + [hit_client] * 2 * (trial.way == "serve")
    mild = [kill_rank, kill_any, kill_host, pause_rank, jitter, power, *OF_A_DISK] if trial.is_mpi else mild
    host, roll = draw.randrange(trial.count), draw.random()
    host = 0 if "first" in trial.tags and draw.random() < 0.5 else host
    if trial.is_old():
        trial.wait(trial.progresses(), draw.choice([1, 3, 20, 20]))
        if draw.random() < 0.4:
            apply(trial, draw.choice(mild), host, draw)
        apply(trial, upgrade, host, draw)
        cue(trial, draw, CUES[2], 3)
    elif trial.way == "file" and trial.count > 2 and roll > 0.6:
        trial.settle()
        apply(trial, lose_reader, 0, draw)
    elif "pair" in trial.tags and roll < 0.6:
        trial.settle()
        apply(trial, lose_pair, host, draw)
        cue(trial, draw, CUES[2], 10)
        apply(trial, draw.choice([kill_rank, jitter, cut]), draw.randrange(trial.count), draw)
    elif "longer" in trial.tags and roll > 0.5 and 2 < trial.count < min(trial.processes, 10):
        trial.settle()
        has_resumed = trial.logs("resumed from")
        apply(trial, lengthen, host, draw)
        if trial.wait(has_resumed, 20) and not trial.is_shared:
            apply(trial, wipe, draw.choice(trial.hosts), draw)
        trial.settle()
    elif {"own_pairs", "resize"} <= set(trial.tags) and roll > 0.6 and trial.has_committed():
        trial.settle()
        apply(trial, refuse_resize, host, draw)
    elif trial.racks and roll > 0.6:
        trial.settle()
        cue(trial, draw, "parity covers", 25 * trial.has_parity)
        apply(trial, lose_rack, host, draw)
    elif trial.has_parity:
        cue(trial, draw, draw.choice(["parity covers", "parity covers", "local save of"]), 25)
        harsh: list[Fault] = [*[wipe] * 7, damage, drain] * (set(trial.idle_hosts()) <= {host})
        harsh += [resize] * 6 * ("resize" in trial.tags and not trial.idle_hosts())
        apply(trial, draw.choice([*harsh, power, power_all, stop_all, draw.choice(mild)]), host, draw)
        if roll < 0.5:
            cue(trial, draw, draw.choice([CUES[2], "from parity", "from parity|take over"]), 12)
            apply(trial, draw.choice([power_all, power, kill_rank, cut]), draw.randrange(trial.count), draw)
    elif trial.is_local:
        cue(trial, draw, "local save of", 40)
        moving: list[Fault] = [kill_host, power, stutter, drain, freeze, hang_disk]
        apply(trial, draw.choice([*moving, kill_rank, power_all, *[resize] * trial.may_resize]), host, draw)
        if roll < 0.6:
            cue(trial, draw, draw.choice([CUES[2], "to move|to give it|take over"]), 25)
            apply(trial, draw.choice([power_all, power_all, power, kill_rank]), draw.randrange(trial.count), draw)
    elif roll < (0.7 if "behind" in trial.tags else 0.2) and trial.count > 2 and not trial.is_shared:
        trial.settle()
        if trial.has_finished():
            return
        apply(trial, draw.choice([wipe, wipe, damage, drain]), host, draw)
        with slow_link(host, draw.choice(["20mbit", "100mbit", "10gbit"])):
            cue(trial, draw, draw.choice([CUES[0], CUES[0], CUES[2]]), 10)
            during = [*mild, power_all, power_all, *[resize] * 12 * ("behind" in trial.tags and trial.may_resize)]
            apply(trial, draw.choice(during), draw.choice([host, host - 1]) % trial.count, draw)
        trial.settle()
    elif roll < 0.4:
        whole: list[Fault] = [power_all, power_all, stop_all, *[resize] * 3 * trial.may_resize]
        if (fault := draw.choice(whole)) is resize:
            trial.settle()
        cue(trial, draw, draw.choice(CUES[2:]), 2)
        apply(trial, fault, host, draw)
        cue(trial, draw, CUES[2], 3)
    elif roll < 0.6 and trial.count > 2:
        first = threading.Thread(target=apply, args=(trial, draw.choice(mild), host, Random(draw.random())))
        first.start()
        try:
            cue(trial, draw, draw.choice(CUES[1:]), 6)
            apply(trial, draw.choice(mild), (host + draw.randrange(1, trial.count)) % trial.count, draw)
        finally:
            first.join()
    else:
        apply(trial, draw.choice(mild), host, draw)
    trial.revive()
    if draw.random() < 0.7:
        trial.await_progress()
    trial.wait(lambda: False, draw.uniform(0, 1.5))
