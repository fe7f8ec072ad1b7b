"""The faults. Each is one that docs/recovery.md says a job survives, and records who may be blamed for it."""

import contextlib
import random
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from signal import SIGCONT, SIGINT, SIGKILL, SIGSTOP, SIGTERM, SIGUSR1

from launch import Process, is_alive, send
from record import ONLY_HALF, RESTART, asked_token, logged, of_kind
from trial import PATIENCE_S, TIMEOUT_S, Stuck, Trial

SHORT_S = TIMEOUT_S / 3


def announce(trial: Trial, name: str, victims: list[Process], words: list[str], limit_s: float | None = None) -> None:
    """`words` are what a victim may be called. With `limit_s`, one must be named, once, and within that time."""
    ranks = [[victim.rank, victim.machine] for victim in victims if victim.rank is not None]
    trial.recorder.add("fault", name=name, victims=ranks, words=words, limit=limit_s)


def on_machines(trial: Trial, *machines: int) -> list[Process]:
    return [process for process in trial.launch.processes() if process.machine in machines]


def any_machine(trial: Trial) -> tuple[int, list[Process]]:
    machine = trial.random.randrange(trial.machines)
    return machine, on_machines(trial, machine)


def wait_for_death(pids: list[int]) -> None:
    deadline = time.time() + 30
    while any(map(is_alive, pids)):
        if time.time() > deadline:
            raise Stuck("processes outlived their launcher")
        time.sleep(0.01)


@contextlib.contextmanager
def until_named(trial: Trial, may_be_idle: bool = False) -> Iterator[None]:
    """A link that may be idle need not be named, if the job still makes progress once a name is overdue."""
    events, seen, due = trial.recorder.events, len(trial.recorder.events), time.time() + TIMEOUT_S + 2
    yield

    def goes_on() -> bool:
        return may_be_idle and trial.shows_progress([event for event in events[seen:] if event["time"] > due])

    trial.wait("a culprit", lambda: logged(events[seen:], RESTART) or goes_on())
    if not logged(events[seen:], RESTART):
        trial.recorder.add("idle", is_timed=not trial.is_quick)


@contextlib.contextmanager
def suspended(pids: list[int]) -> Iterator[None]:
    send(pids, SIGSTOP)
    try:
        yield
    finally:
        send(pids, SIGCONT)


@contextlib.contextmanager
def competing(cores: list[int]) -> Iterator[list[int]]:
    """Runs a busy program on each of these cores, and gives their ids."""
    with contextlib.ExitStack() as stack:
        commands = [["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"] for core in cores]
        rivals = [stack.enter_context(subprocess.Popen(command)) for command in commands]
        for rival in rivals:
            stack.callback(rival.kill)
        yield [rival.pid for rival in rivals]


@contextlib.contextmanager
def small_disk(folder: Path) -> Iterator[Callable[[int], object]]:
    """Mounts a tmpfs in this trial's own namespace, and gives the means to set its size."""
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "small", folder], check=True)
    try:
        yield lambda size: subprocess.run(["mount", "-o", f"remount,size={size}", "small", folder], check=True)
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


@contextlib.contextmanager
def filtering(rules: str) -> Iterator[None]:
    """Applies `nft` rules to incoming packets, in this trial's own network namespace."""
    table = f"table ip cut {{ chain input {{ type filter hook input priority 0\n{rules} }}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)


def dropping(pairs: list[tuple[int, int]]) -> contextlib.AbstractContextManager[None]:
    """Loses what the first machine of each pair sends to the second."""
    return filtering("".join(f"ip saddr 127.0.0.{a + 1} ip daddr 127.0.0.{b + 1} drop\n" for a, b in pairs))


def linger(trial: Trial) -> None:
    """Ends a machine's absence in the midst of recovery, or only after the others have taken over."""
    delay = trial.random.uniform(0, 1)
    if trial.random.random() < 0.5 and trial.machines > 2:
        trial.wait_for_progress()
    time.sleep(delay)


def kill_rank(trial: Trial) -> None:
    victim = trial.random.choice(trial.launch.ranks())
    announce(trial, f"kill rank {victim.rank}", [victim], ["dead"], 2)
    with until_named(trial):
        send([victim.pid], SIGKILL)


def kill_agent(trial: Trial) -> None:
    machine, victims = any_machine(trial)
    announce(trial, f"kill agent {machine}", victims, ["dead"], 2)
    with until_named(trial):
        send([victim.pid for victim in victims if victim.rank is None], SIGKILL)


def kill_in_recovery(trial: Trial) -> None:
    everyone = [Process(0, machine, rank) for machine in range(trial.machines) for rank in range(trial.processes)]
    announce(trial, "kill processes in quick succession", everyone, ["dead"])
    for _ in range(4):
        share, delay = trial.random.random(), trial.random.uniform(0, 0.15)
        if alive := trial.launch.processes():
            send([alive[int(share * len(alive))].pid], SIGKILL)
        time.sleep(delay)


def pause_briefly(trial: Trial) -> None:
    victim = trial.random.choice(trial.launch.ranks())
    announce(trial, f"pause rank {victim.rank} briefly", [victim], [])
    with suspended([victim.pid]):
        time.sleep(SHORT_S)


def pause_rank(trial: Trial) -> None:
    victim = trial.random.choice(trial.launch.ranks())
    announce(trial, f"pause rank {victim.rank}", [victim], ["stopped"], TIMEOUT_S + 2)
    with until_named(trial):
        send([victim.pid], SIGSTOP)


def freeze_machine(trial: Trial) -> None:
    machine, victims = any_machine(trial)
    announce(trial, f"freeze machine {machine}", victims, ["cut off", "stopped"], TIMEOUT_S + 2)
    with contextlib.ExitStack() as stack:
        with until_named(trial):
            stack.enter_context(suspended([victim.pid for victim in victims]))
        linger(trial)


def cut(trial: Trial, name: str, machines: list[int], outward: list[tuple[int, int]]) -> None:
    inward = [(b, a) for a, b in outward]
    way, pairs = trial.random.choice([("both ways", outward + inward), ("outward", outward), ("inward", inward)])
    announce(trial, f"{name}, {way}", on_machines(trial, *machines), ["cut off"], TIMEOUT_S + 2)
    with contextlib.ExitStack() as stack:
        with until_named(trial, may_be_idle=trial.has_idle_links and len(outward) < trial.machines - 1):
            stack.enter_context(dropping(pairs))
        linger(trial)


def cut_machine(trial: Trial) -> None:
    machine, _ = any_machine(trial)
    others = [(machine, other) for other in range(trial.machines) if other != machine]
    # Of two machines, each is cut off from the other.
    cut(trial, f"cut machine {machine} off", [machine] if trial.machines > 2 else [0, 1], others)


def cut_pair(trial: Trial) -> None:
    a, b = trial.random.sample(range(trial.machines), 2)
    cut(trial, f"cut machine {a} from {b}", [a, b], [(a, b)])


def cut_briefly(trial: Trial) -> None:
    a, b = trial.random.sample(range(trial.machines), 2)
    announce(trial, f"cut machine {a} from {b} briefly", on_machines(trial, a, b), [])
    with dropping([(a, b)]):
        time.sleep(SHORT_S)
    # TCP may take as long again to retransmit.
    time.sleep(SHORT_S)


def keep_busy(trial: Trial) -> None:
    flag = trial.folder / f"busy-{trial.random.randrange(trial.processes)}"
    announce(trial, flag.name, [], [])
    flag.touch()
    time.sleep(TIMEOUT_S + 2.5)
    flag.unlink()


def outgrow_budget(trial: Trial) -> None:
    flag = trial.folder / f"greedy-{trial.random.randrange(trial.processes)}"
    announce(trial, flag.name, [], [])
    flag.touch()
    trial.finish(3)
    flag.unlink()
    trial.start()


def fill_disk(trial: Trial) -> None:
    announce(trial, "fill the disk", [], [])
    path, deadline = trial.folder / "disk/filler", time.time() + PATIENCE_S
    with path.open("wb", buffering=0) as filler:
        while not trial.launch.has_ended() and time.time() < deadline:
            try:
                filler.write(bytes(1 << 20))
            except OSError:
                time.sleep(0.005)
    trial.finish(75)
    path.unlink()
    trial.start()


def launch_again(trial: Trial) -> None:
    announce(trial, "a second launch", [], [])
    command = of_kind(trial.recorder.events, "launch")[-1]["command"]
    second = subprocess.run(command, cwd=trial.folder, input="", capture_output=True, text=True, timeout=PATIENCE_S)
    trial.recorder.add("intruder", status=second.returncode, stdout=second.stdout, stderr=second.stderr)


def damage(folder: Path, how: str, draw: random.Random) -> None:
    if how in ("wipe", "restore"):
        shutil.rmtree(folder)
        if how == "restore":
            shutil.copytree(folder.parent.parent / "backup" / folder.name, folder)
        return
    files = sorted(path for path in folder.iterdir() if path.name != "lock" and path.stat().st_size)
    for path in draw.sample(files, draw.randint(1, len(files))):
        data = bytearray(path.read_bytes())
        if how == "truncate":
            del data[draw.randrange(len(data)) :]
        else:
            for _ in range(draw.randint(1, 20)):
                data[draw.randrange(len(data))] ^= 1 << draw.randrange(8)
        path.write_bytes(data)


def back_up(trial: Trial) -> None:
    with suspended([process.pid for process in trial.launch.processes() if process.rank is None]):
        time.sleep(0.1)
        with contextlib.suppress(shutil.Error):  # A file may go meanwhile, as in any backup of a live folder.
            shutil.copytree(trial.folder / "disk/state", trial.folder / "disk/backup")


def any_damage(trial: Trial, machine: int) -> tuple[str, Callable[[], None]]:
    how, draw = trial.random.choice(["wipe", "truncate", "corrupt", "restore"]), random.Random(trial.random.random())
    return f"{how} machine-{machine}", lambda: damage(trial.folder / "disk/state" / f"machine-{machine}", how, draw)


def vouch_for_half(trial: Trial, seen: int) -> None:
    """A damaged folder of two may leave only half with a vote. If the job says so, one launch gets `--take-over`."""

    def is_refused() -> bool:
        return bool(logged(trial.recorder.events[seen:], ONLY_HALF))

    if trial.machines == 2 and not trial.settle(unless=is_refused):
        trial.finish(1)
        trial.start(more=f"--take-over={asked_token(trial.recorder.events)}")
        trial.settle()
        announce(trial, "stop, to go on without --take-over", trial.launch.processes(), [])
        pids = [process.pid for process in trial.launch.processes()]
        trial.launch.launcher.send_signal(SIGTERM)
        trial.finish(75)
        wait_for_death(pids)
        trial.start()


def reboot_damaged(trial: Trial) -> None:
    machine, victims = any_machine(trial)
    name, do_damage = any_damage(trial, machine)
    announce(trial, f"reboot and {name}", victims, ["dead"])
    # The launcher would start the agent again at once.
    with suspended([trial.launch.launcher.pid]):
        send([victim.pid for victim in victims], SIGKILL)
        wait_for_death([victim.pid for victim in victims])
        do_damage()
        seen = len(trial.recorder.events)
    vouch_for_half(trial, seen)


def kill_everything(trial: Trial) -> None:
    name, do_damage = any_damage(trial, trial.random.randrange(trial.machines))
    is_damaged = trial.random.random() < 0.7 and trial.machines > 1
    announce(trial, "kill everything" + f" and {name}" * is_damaged, trial.launch.processes(), ["dead"])
    wait_for_death(trial.launch.kill())
    trial.finish(-SIGKILL)
    if is_damaged:
        do_damage()
    seen = len(trial.recorder.events)
    trial.start()
    if is_damaged:
        vouch_for_half(trial, seen)


def ask_to_stop(trial: Trial) -> None:
    number, processes = trial.random.choice([SIGTERM, SIGUSR1, SIGINT]), trial.launch.processes()
    whom = trial.random.choice(["launcher", "agent", "all"]) if number != SIGINT else "launcher"
    agent = trial.random.choice([process.pid for process in processes if process.rank is None])
    launcher, pids = trial.launch.launcher.pid, [process.pid for process in processes]
    announce(trial, f"{number.name} to {whom}", processes, [])
    send({"launcher": [launcher], "agent": [agent], "all": [launcher, *pids]}[whom], number)
    trial.finish(75)
    wait_for_death(pids)
    trial.start()


Fault = Callable[[Trial], None]
NAMED: list[Fault] = [kill_rank, kill_agent, pause_rank, freeze_machine, cut_machine, cut_pair]
HARMLESS: list[Fault] = [pause_briefly, cut_briefly, launch_again]
NEED_TWO_MACHINES: list[Fault] = [freeze_machine, cut_machine, cut_pair, cut_briefly, reboot_damaged]
WITNESS_ONLY: list[Fault] = [keep_busy, outgrow_budget]
# These are quick, and hardest on the stored state, so they come more often.
DESTRUCTIVE: list[Fault] = [*[kill_in_recovery, ask_to_stop] * 2, *[reboot_damaged, kill_everything] * 4]


def run(trial: Trial, seconds: float, is_timed: bool) -> None:
    """Runs a trial to its end. A timed one has each fault that has a time limit, however long that takes."""
    trial.recorder.add("trial", is_timed=is_timed, **trial.describe())
    deck = NAMED + HARMLESS + DESTRUCTIVE + WITNESS_ONLY * (trial.workload == "witness")
    deck += [fill_disk] * 3 * trial.has_small_disk
    deck = [fault for fault in deck if trial.machines > 1 or fault not in NEED_TWO_MACHINES]
    faults = [*NAMED, keep_busy] if is_timed else deck * int(seconds)
    try:
        trial.prepare()
        trial.start()
        trial.settle()
        back_up(trial)
        deadline = time.time() + seconds
        for fault in trial.random.sample(faults, len(faults)):
            if not is_timed and time.time() > deadline:
                break
            time.sleep(trial.random.uniform(0, 0.3))
            fault(trial)
            trial.settle()
        trial.release()
        trial.finish(0)
    except Stuck as error:
        trial.recorder.add("stuck", why=str(error))
    finally:
        trial.launch.kill()
