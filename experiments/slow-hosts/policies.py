#!/usr/bin/env python3
"""Compares rules for leaving out a slow host, on a model in which every round waits for the last host."""

import random
import statistics
from collections.abc import Callable
from typing import NamedTuple

HOSTS, SECONDS, SEEDS = 16, 3600, range(5)
SICK, ONSET_S, FIRST_PROBATION_S = 3, 100, 300


class Second(NamedTuple):
    """Of each host: the work of its own ranks, and the time that it takes for a unit of work."""

    work: list[float]
    slowness: list[float]

    def busy(self, host: int) -> float:
        return self.work[host] * self.slowness[host]

    def rate(self, members: set[int]) -> float:
        """Hot keys follow their ranks, to a host of the usual speed."""
        moved = max((work for host, work in enumerate(self.work) if host not in members), default=0)
        slowest = max(moved * statistics.median(self.slowness), *map(self.busy, members))
        return len(members) / HOSTS / slowest


# A policy takes a host's score and gives the next. The host is left out when that reaches 1.
Policy = Callable[[float, Second, int, set[int], float], float]


def by_busy_time(score: float, seen: Second, host: int, members: set[int], _move_s: float) -> float:
    return score + 0.101 if seen.busy(host) > 2 * statistics.median(map(seen.busy, members)) else 0


def by_slowness(score: float, seen: Second, host: int, members: set[int], _move_s: float) -> float:
    return score + 0.101 if seen.slowness[host] > 2 * statistics.median(seen.slowness[m] for m in members) else 0


def by_cost(score: float, seen: Second, host: int, members: set[int], move_s: float) -> float:
    """Adds up the time that the host has cost, until that would have paid for a move out and one back."""
    if score == 0 and host != max(members, key=seen.busy):
        return 0
    return max(0, score + (1 - seen.rate(members) / seen.rate(members - {host})) / max(2 * move_s, 10))


def draw(case: str, rng: random.Random) -> list[Second]:
    trace, burst_ends, hot = [], [0.0] * HOSTS, 0
    for now in range(SECONDS):
        work, slowness = [1.0] * HOSTS, [rng.lognormvariate(0, 0.05) for _ in range(HOSTS)]
        for host in range(HOSTS):
            if rng.random() < 1 / (60 if case == "noise on all at once" else 600):
                burst_ends[host] = now + rng.expovariate(1 / 4)
        if case.startswith("noise"):
            ends = [burst_ends[0]] * HOSTS if case == "noise on all at once" else burst_ends
            slowness = [own * (4 if now < ends[host] else 1) for host, own in enumerate(slowness)]
        elif case == "hot keys":
            hot = hot if now % 120 else rng.randrange(HOSTS)
            work[hot] = 4
        elif now >= ONSET_S:
            slowness[SICK] *= SLOWDOWNS[case](now - ONSET_S)
        trace.append(Second(work, slowness))
    return trace


SLOWDOWNS: dict[str, Callable[[int], float]] = {
    "10 times slower": lambda _: 10,
    "1.7 times slower": lambda _: 1.7,
    "10 times, 8 s in 10": lambda age: 10 if age % 10 < 8 else 1,
    "10 times, for 20 s": lambda age: 10 if age < 20 else 1,
}


def run(trace: list[Second], policy: Policy, move_s: float, rng: random.Random) -> tuple[float, list[float]]:
    """Returns the mean rate, and what each move has gained over leaving that host in."""
    members, scores, probations = set(range(HOSTS)), [0.0] * HOSTS, [FIRST_PROBATION_S] * HOSTS
    away: dict[int, tuple[int, int]] = {}
    gains: list[float] = []
    done = 0.0
    for now, second in enumerate(trace):
        rate = second.rate(members)
        done += rate
        for host, (until, move) in list(away.items()):
            gains[move] += rate - second.rate(members | {host})
            if now >= until:
                members.add(host)
                del away[host]
        seen = Second(second.work, [own * rng.lognormvariate(0, 0.1) for own in second.slowness])
        for host in members:
            scores[host] = policy(scores[host], seen, host, members, move_s)
        worst = max(members, key=scores.__getitem__)
        if scores[worst] >= 1 and len(members) - 1 > HOSTS / 2:
            members.remove(worst)
            away[worst], scores[worst] = (now + probations[worst], len(gains)), 0
            probations[worst] *= 2
            gains.append(-2 * move_s * second.rate(members))
            done += gains[-1]
    return done / SECONDS, gains


def main() -> None:
    print("| case | a move takes | never | by busy time | by slowness | by cost |\n| --- |" + " --: |" * 5)
    for case in ["noise on all at once", "noise on each in turn", "hot keys", *SLOWDOWNS]:
        traces = [draw(case, random.Random(seed)) for seed in SEEDS]
        never = statistics.fmean(second.rate(set(range(HOSTS))) for trace in traces for second in trace)
        for move_s in (2, 20):
            cells = []
            for policy in (by_busy_time, by_slowness, by_cost):
                runs = [run(trace, policy, move_s, random.Random(1000 + seed)) for seed, trace in enumerate(traces)]
                rate, gains = statistics.fmean(rate for rate, _ in runs), [gain for _, own in runs for gain in own]
                cells.append(f"{rate:.2f} ({sum(gain < 0 for gain in gains)}/{len(gains)})")
            print(f"| {case} | {move_s} s | {never:.2f} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
