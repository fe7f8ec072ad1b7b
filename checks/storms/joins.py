"""Hosts that join a running job, as further ones or in the place of a lost one, while other faults go on."""

import contextlib
from collections.abc import Iterator
from random import Random
from signal import SIGCONT

import faults
from faults import ANYWHERE, OF_A_CLUSTER, OF_A_DISK, apply, both_ways, cue, filtered
from hosts import send
from setting import Stuck
from trial import PATIENCE_S, PROGRESS, Trial

MOST_HOSTS = 7
CUES = ["is catching up", "takes the place|has joined", "resumed from", "committed round|count saved"]


@contextlib.contextmanager
def lost(trial: Trial, host: int, draw: Random) -> Iterator[None]:
    """It comes back afterwards, and must then either be a member or be turned away."""
    way = draw.choice(["destroyed", "destroyed", "killed", "frozen", "cut off", "drained"])
    trial.record.add("fault", name=f"lasting: {way}", hosts=[host])
    trial.gone.add(host)
    launcher, is_replaced = trial.launchers[host], trial.logs(f"takes the place of {trial.name_of(host)}$")
    with filtered(100 + host, both_ways(host) * (way == "cut off")):
        if way == "frozen":
            launcher.halt()
        elif way == "drained":
            faults.drain(trial, host, draw)
        elif way != "cut off":
            launcher.kill()
        if way == "destroyed":
            trial.disk(host).wipe()
            trial.roles.setdefault(host, "")
        yield
    send(launcher.pids(), SIGCONT)
    # With `--join`, it would become a further host.
    if launcher.has_ended() and is_replaced() and len(trial.hosts) > MOST_HOSTS:
        trial.hosts.remove(host)
        del trial.launchers[host]
    trial.gone.discard(host)
    trial.record.add("healed", name=f"lasting: {way}", hosts=[host])


def join(trial: Trial, role: str, draw: Random, is_awaited: bool) -> None:
    are_two = not role and draw.random() < 0.2 and len(trial.hosts) < MOST_HOSTS
    newcomers = [trial.add_host(role) for _ in range(1 + are_two)]
    trial.record.add("fault", name="restart: join", hosts=newcomers, role=role)
    trial.start(newcomers)
    for _ in range(draw.choice([0, 1, 1, 2])):
        cue(trial, draw, draw.choice(CUES), draw.choice([0.2, 1, 6]))
        present = [host for host in trial.hosts if host not in trial.gone]
        mild = [*ANYWHERE, *OF_A_CLUSTER, *OF_A_DISK * (not trial.is_shared), *[faults.power_all] * 3]
        apply(trial, draw.choice(mild), draw.choice([newcomers[0], draw.choice(present)]), draw)
    if is_awaited and not trial.wait(lambda: trial.launchers[newcomers[0]].ranks(), 2 * trial.timeout_s + 10):
        trial.record.add("not taken in", host=newcomers[0])


def raise_ghosts(trial: Trial, draw: Random) -> None:
    """Replaces most hosts in turn. The old ones then meet behind a cut, where they must commit nothing."""
    ghosts = draw.sample(trial.hosts, draw.randint(len(trial.hosts) // 2 + 1, len(trial.hosts)))
    for ghost in ghosts:
        trial.record.add("fault", name="lasting: ghost", hosts=[ghost])
        trial.hosts.remove(ghost)
        trial.gone.add(ghost)
        draw.choice([trial.launchers[ghost].halt, trial.launchers[ghost].kill])()
        trial.start([trial.add_host(f"--in-place-of {trial.name_of(ghost)}")])
        trial.settle()
        trial.roles = dict.fromkeys(trial.roles, "")
    own, living = (", ".join(map(trial.name_of, hosts)) for hosts in (ghosts, trial.hosts))
    rules = [f"ip saddr {{ {one} }} ip daddr {{ {other} }} drop" for one, other in ((own, living), (living, own))]
    with filtered(100, rules):
        for ghost in ghosts:
            send(trial.launchers[ghost].pids(), SIGCONT)
        trial.start(ghosts)
        # One that wakes first reads what had been sent to it.
        trial.wait(lambda: False, 3)
        seen = len(trial.record.events)
        trial.wait(lambda: False, 2 * trial.timeout_s + 2)
        for event in trial.since(seen):
            if event["kind"] == "log" and event["host"] in ghosts and PROGRESS.search(event["line"]):
                raise Stuck(f"a host that was replaced has gone on: {event}")
    trial.wait(lambda: False, 4)
    for ghost in ghosts:
        trial.launchers.pop(ghost).kill()
        trial.discard_disk(ghost)
        trial.gone.discard(ghost)
        trial.record.add("healed", name="lasting: ghost", hosts=[ghost])


def give_room(trial: Trial, draw: Random) -> None:
    """Adds hosts while the job says that it waits for more, with faults as it waits and as they come."""
    seen = 0
    while not (trial.has_committed() or trial.has_finished()):

        def waits(seen: int = seen) -> bool:
            return any("for more hosts" in event.get("line", "") for event in trial.since(seen))

        if not trial.wait(lambda: waits() or trial.has_committed(), PATIENCE_S):
            raise Stuck("the job neither fits nor says that it waits for hosts")
        if trial.has_committed() or trial.has_finished():
            return
        if len(trial.hosts) == trial.processes:
            raise Stuck("the job lacks memory with a host for each rank")
        if draw.random() < 0.5:
            apply(trial, draw.choice([*ANYWHERE, faults.power_all]), draw.choice(trial.hosts), draw)
        seen = len(trial.record.events)
        join(trial, "--join-as worker", draw, is_awaited=False)


def use_spare(trial: Trial, draw: Random) -> None:
    """A spare joins. It must then stand in for any host, even for one of two, and give the ranks back."""
    if not trial.joined_spares:
        trial.joined_spares, has_joined = 1, trial.logs("has joined the job")
        join(trial, "--join-as spare", draw, is_awaited=False)
        if not trial.wait(has_joined, PATIENCE_S):
            raise Stuck("the spare is not taken in")
        trial.wait(lambda: False, 3)
        trial.settle()
    spare = trial.hosts[-1]
    with lost(trial, draw.choice(trial.workers()), draw):
        if not trial.wait(lambda: trial.launchers[spare].ranks(), PATIENCE_S):
            raise Stuck("the spare gets no ranks")
        trial.await_progress()


def strike(trial: Trial) -> None:
    draw = Random(trial.draw.random())
    if "cramped" in trial.tags:
        give_room(trial, draw)
    trial.settle()
    if trial.has_finished():
        return
    # Each has its place by now.
    trial.roles, roll = dict.fromkeys(trial.roles, ""), draw.random()
    if "spare" in trial.tags and roll < 0.72:
        use_spare(trial, draw)
    elif roll > 0.85 and "spare" not in trial.tags and len(trial.hosts) > 2 and trial.mode == "points":
        raise_ghosts(trial, draw)
    elif roll < 0.3 and len(trial.hosts) < MOST_HOSTS:
        join(trial, draw.choice(["", "--join-as worker"]), draw, is_awaited=True)
    elif roll < 0.72 and len(trial.hosts) > 2:
        host = draw.choice(trial.hosts)
        with lost(trial, host, draw):
            trial.wait(lambda: False, draw.choice([0, 0, 2, 6]))
            join(trial, draw.choice(["", "", f"--in-place-of {trial.name_of(host)}"]), draw, draw.random() < 0.75)
    else:
        whole: list[faults.Fault] = [faults.power_all, faults.stop_all, *[faults.resize] * trial.may_resize]
        apply(trial, draw.choice(whole), draw.choice(trial.hosts), draw)
    trial.revive()
    if "resize" in trial.tags and trial.mode != "solver" and draw.random() < 0.6:
        trial.settle()
        apply(trial, faults.resize, draw.choice(trial.hosts), draw)
    trial.await_progress()
