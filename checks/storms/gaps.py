"""Faults that last until the job answers again, with the default timeout. The record gets the gap that each causes."""

import contextlib
import time
from collections.abc import Iterator
from random import Random
from signal import SIGCONT

from faults import both_ways, filtered, full_disk, slow_link
from hosts import send
from scraper import seems_present
from trial import PATIENCE_S, Trial

# The manual's 10 s and one evaluation, with room for a crowded machine.
MOST_GAP_S = 15


def link(a: int, b: int, draw: Random) -> list[str]:
    ways = draw.choice([[(a, b)], [(b, a)], [(a, b), (b, a)]])
    return [f"ip saddr 127.0.0.{one + 1} ip daddr 127.0.0.{other + 1} drop" for one, other in ways]


@contextlib.contextmanager
def lasting(trial: Trial, name: str, host: int, draw: Random) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        if name == "full, then cut from the heir":
            stack.enter_context(full_disk(trial, host))
            trial.wait(trial.logs("is left out"), 10)
            trial.await_progress()
            heir = next((each for each, it in trial.launchers.items() if it.has_rank(0)), host)
            stack.enter_context(filtered(host, link(host, heir, draw) * (heir != host)))
        elif name == "one link":
            stack.enter_context(filtered(host, link(host, (host + draw.randrange(1, trial.count)) % trial.count, draw)))
        elif name == "frozen":
            trial.launchers[host].halt()
            stack.callback(lambda: send(trial.launchers[host].pids(), SIGCONT))
        else:
            rules = both_ways(host)
            stack.enter_context(filtered(host, draw.choice([rules, rules[:1], rules[1:]])))
        yield


def note_gap(trial: Trial, name: str, host: int, seen: int, start: float) -> None:
    times = [it["time"] + trial.record.start for it in trial.since(seen) if it["kind"] == "answer"]
    gap = max(b - a for a, b in zip([start, *times], [*times, time.time()], strict=True))
    trial.record.add("gap", name=name, host=host, seconds=round(gap, 1), is_long=gap > MOST_GAP_S)


def catch_up(trial: Trial, draw: Random) -> None:
    """A host returns empty, or another joins. Its link is so slow that a job which waited for it would show a gap."""
    host = draw.choice(trial.workers()[trial.way == "pipe" :])
    held_bytes = sum(512 * path.stat().st_blocks for path in trial.disk(host).path.glob("state/*/data*"))
    name = draw.choice(["replaced at once", "returns empty", *["joins"] * 2 * ("join" in trial.tags)])
    trial.record.add("fault", name=f"lasting: {name}", hosts=[host])
    seen, start = len(trial.record.events), time.time()
    if name == "joins":
        newcomer = trial.add_host("--join-as worker")
    else:
        trial.away.add(newcomer := host)
        trial.launchers[host].kill()
        trial.disk(host).wipe()
        if name == "returns empty":
            trial.wait(trial.logs("resumed from"), PATIENCE_S)
    with slow_link(newcomer, f"{max(8 * held_bytes // (2 * MOST_GAP_S), 400_000)}bit"):
        trial.away.discard(newcomer)
        trial.start([newcomer])
        trial.wait(trial.launchers[newcomer].ranks, 1.5 * MOST_GAP_S)
        if "metrics" in trial.tags and name != "joins":
            odd = [f"{each} hides it" for each in seems_present(trial, host)]
            trial.record.add("page", host=host, odd=odd * (not trial.launchers[host].ranks()))
    trial.wait(trial.launchers[newcomer].ranks, PATIENCE_S)
    trial.await_progress()
    note_gap(trial, name, newcomer, seen, start)
    trial.record.add("healed", name=f"lasting: {name}", hosts=[host])


def strike(trial: Trial) -> None:
    draw = Random(trial.draw.random())
    trial.settle()
    if "behind" in trial.tags:
        return catch_up(trial, draw)
    name = draw.choice(
        ["one link", "one link", "frozen", "cut off", *["full, then cut from the heir"] * (trial.count > 3)]
    )
    host = draw.choice([0, draw.randrange(trial.count)])
    # Nobody stands in for a pipe.
    host = host or int(trial.way == "pipe" and name in ("frozen", "cut off"))
    trial.record.add("fault", name=f"lasting: {name}", hosts=[host])
    with lasting(trial, name, host, draw):
        seen, start = len(trial.record.events), time.time()
        time.sleep(2)
        trial.wait(
            lambda: any(
                it["kind"] == "answer" and it["time"] > start + 9 - trial.record.start for it in trial.since(seen)
            ),
            45,
        )
        note_gap(trial, name, host, seen, start)
        if "metrics" in trial.tags and name in ("frozen", "cut off"):
            trial.record.add("page", host=host, odd=[f"{each} hides it" for each in seems_present(trial, host)])
    trial.record.add("healed", name=f"lasting: {name}", hosts=[host])
    # Hosts that have returned from silences would otherwise be waited for longer.
    for launcher in trial.launchers.values():
        launcher.kill()
    trial.revive()
