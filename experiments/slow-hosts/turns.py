#!/usr/bin/env python3
"""Compares ways to move gigabytes off hosts that are slow by turns. Every round waits for the last host."""

import math
import random
import statistics
from typing import NamedTuple

HOSTS, SECONDS, SEEDS = 128, 7200, range(20)
MEAN_SLOW_HOSTS, SLOWNESS = 3, (1.6, 5.9)
MEAN_SPELLS_S = [20, 60, 300, 1800]


class Way(NamedTuple):
    # For how long a move stops the job, and for how long before that it copies while the job runs.
    stop_s: int = 42
    ahead_s: int = 0
    # An heir's ranks, against its own.
    crowding: float = 1.125
    # The share of the hurdle that a host must have cost, to join another's move.
    joining: float = 0.5
    # A move waits for a spell that has cost so many times as much as the worst that has ended by itself.
    outlasting: int = 3
    # A slow host keeps as many ranks as it can carry.
    sheds_part: bool = False
    # A host that has served its probation waits for the next move, or until the last is ten prices old.
    returns_with_others: bool = False
    prices: int = 1


WAYS = {
    "at twice the price": Way(prices=2, outlasting=0),
    "at the price": Way(outlasting=0),
    "and after outlasting other spells": Way(),
    "every named host joins a move": Way(joining=0),
    "returns wait for a move": Way(returns_with_others=True),
    "both of those": Way(joining=0, returns_with_others=True),
    "shed part of the ranks": Way(stop_s=33, sheds_part=True),
    "copy ahead": Way(stop_s=10, ahead_s=55),
    "copy ahead, and returns wait": Way(stop_s=10, ahead_s=55, returns_with_others=True),
    "move to the second copies": Way(stop_s=10, crowding=2),
}


def draw(mean_spell_s: int, rng: random.Random) -> list[dict[int, float]]:
    """For each second, the slow hosts and how many times as long they take."""
    trace: list[dict[int, float]] = []
    slow = {host: rng.uniform(*SLOWNESS) for host in range(MEAN_SLOW_HOSTS)}
    for _ in range(SECONDS):
        slow = {host: times for host, times in slow.items() if rng.random() >= 1 / mean_spell_s}
        if rng.random() < MEAN_SLOW_HOSTS / mean_spell_s:
            slow[rng.randrange(HOSTS)] = rng.uniform(*SLOWNESS)
        trace.append(slow)
    return trace


def run(trace: list[dict[int, float]], way: Way) -> float:
    """Returns the mean rate."""
    regrets: dict[int, float] = {}
    # Each relieved host's share of its ranks, and the end of its probation.
    relieved: dict[int, tuple[float, int]] = {}
    planned, stops, resumes, worst_spell, done = relieved, 0, 0, 0.0, 0.0
    price, probation_s = way.prices * way.stop_s, 10 * max(30, way.stop_s)
    for now, slow in enumerate(trace):
        if now >= stops:
            relieved = planned
        if stops <= now < resumes:
            continue
        busy = {host: times * relieved.get(host, (1, 0))[0] for host, times in slow.items()}
        done += 1 / max([way.crowding if relieved else 1, *busy.values()])
        ended = [regret for host, regret in regrets.items() if host not in slow]
        worst_spell = max([worst_spell * math.exp(-1 / 1200), *ended])
        savings = {host: 1 - way.crowding / time for host, time in busy.items() if time > way.crowding}
        regrets = {host: regrets.get(host, 0) + saving for host, saving in savings.items()}
        if now < resumes:
            continue
        hurdle = max(15, price, min(way.outlasting * worst_spell, 4 * price))
        is_settled = now >= resumes + 10 * (way.stop_s + way.ahead_s) or not way.returns_with_others
        is_due = is_settled and any(now >= end for _, end in relieved.values())
        is_worth = max(regrets.values(), default=0) >= hurdle
        if is_worth or is_due:
            leaving = [host for host, regret in regrets.items() if is_worth and regret >= max(5, way.joining * hurdle)]
            planned = {host: term for host, term in relieved.items() if now < term[1]}
            planned |= {host: (way.sheds_part / slow[host], now + probation_s) for host in leaving}
            regrets = {host: regret for host, regret in regrets.items() if host not in leaving}
            stops = now + 1 + way.ahead_s
            resumes = stops + way.stop_s
    return done / SECONDS


def main() -> None:
    cases = [[draw(mean_s, random.Random(seed)) for seed in SEEDS] for mean_s in MEAN_SPELLS_S]
    print(f"| way | {' | '.join(f'{mean_s} s' for mean_s in MEAN_SPELLS_S)} |\n| --- |" + " --: |" * len(cases))
    never = [[1 / max(slow.values(), default=1) for trace in traces for slow in trace] for traces in cases]
    rows = {name: [[run(trace, way) for trace in traces] for traces in cases] for name, way in WAYS.items()}
    for name, row in ({"never": never} | rows).items():
        print(f"| {name} | {' | '.join(f'{statistics.fmean(rates):.2f}' for rates in row)} |")


if __name__ == "__main__":
    main()
