"""Fits the leading bits of the owner hash to a sample of a build: fit.py SAMPLE BITS FULLEST > FIT

A parity is added to some of the bits at each step: the one that evens out the parts most for each layer that it makes
cross them. It stops once the fullest part of the sample has at most FULLEST times the mean.
"""

import json
import math
import sys
from collections.abc import Iterable
from functools import reduce
from operator import or_, xor
from typing import NamedTuple

WORD_QUBITS = 32


class Parity(NamedTuple):
    """A sum of key bits, with the sampled keys and the layers on which it is 1. All three are bit sets."""

    bits: int = 0
    keys: int = 0
    layers: int = 0

    def __xor__(self, other: "Parity") -> "Parity":
        return Parity(*map(xor, self, other))


def joined(words: list[int]) -> int:
    return sum(word << 64 * at for at, word in enumerate(words))


def transposed(rows: list[int], width: int) -> list[int]:
    text = "".join(format(row, f"0{width}b") for row in reversed(rows))
    return [int(text[width - 1 - bit :: width], 2) for bit in range(width)]


def pool(singles: list[Parity]) -> set[Parity]:
    """Each qubit's X bit, Z bit and their sum, and a basis in which each parity has a layer to itself."""
    sums = [parity ^ singles[bit + WORD_QUBITS] for bit, parity in enumerate(singles) if bit & WORD_QUBITS == 0]
    basis: list[Parity] = []
    for parity in singles:
        for row in basis:
            if parity.layers & row.layers & -row.layers:
                parity ^= row
        pivot = parity.layers & -parity.layers
        basis = [row ^ parity if row.layers & pivot else row for row in basis] + [parity]
    return {parity for parity in singles + sums + basis if parity.keys}


def biases(leading: list[Parity], count: int, extra: int = 0) -> list[float]:
    """For each sum of the leading bits and `extra`, its mean on the sample, counting 0 as 1 and 1 as -1."""
    sums = [extra]
    for parity in leading:
        sums += [keys ^ parity.keys for keys in sums]
    return [1 - 2 * keys.bit_count() / count for keys in sums]


def is_odd(bits: int) -> bool:
    return bits.bit_count() % 2 == 1


def fullest(leading: list[Parity], count: int) -> float:
    means = biases(leading, count)
    return max(sum(-mean if is_odd(at & part) else mean for at, mean in enumerate(means)) for part in range(len(means)))


def crossing(leading: Iterable[Parity]) -> int:
    return reduce(or_, (parity.layers for parity in leading))


def improved(leading: list[Parity], candidates: set[Parity], count: int) -> list[Parity] | None:
    squares = [mean**2 for mean in biases(leading, count)]
    unevenness, crossed = sum(squares[1:]), crossing(leading).bit_count()
    odd_sums = [[at for at in range(len(squares)) if is_odd(at & chosen)] for chosen in range(len(squares))]
    best_score, best = 0.0, None
    for candidate in sorted(candidates):
        gains = [old - new**2 for old, new in zip(squares, biases(leading, count, candidate.keys), strict=True)]
        gain, chosen = max((sum(gains[at] for at in sums), chosen) for chosen, sums in enumerate(odd_sums))
        if gain > unevenness / 100:
            trial = [parity ^ candidate if chosen >> at & 1 else parity for at, parity in enumerate(leading)]
            cost = max(crossing(trial).bit_count() - crossed, 0) + 1
            score = -math.log(max(1 - gain / unevenness, 1e-9)) / cost
            if score > best_score:
                best_score, best = score, trial
    return best


def main() -> None:
    with open(sys.argv[1]) as file:
        sample = json.load(file)
    count, width = len(sample["keys"]), 64 * len(sample["keys"][0])
    keys = transposed([joined(key) for key in sample["keys"]], width)
    layers = transposed([joined(generator) for generator, _ in sample["layers"]], width)
    candidates = pool([Parity(1 << bit, keys[bit], layers[bit]) for bit in range(width)])
    leading = [Parity()] * int(sys.argv[2])
    while fullest(leading, count) > float(sys.argv[3]) and (better := improved(leading, candidates, count)):
        leading = better
    crossed, pairs = crossing(leading), [pairs for _, pairs in sample["layers"]]
    share = sum(number for at, number in enumerate(pairs) if crossed >> at & 1) / sum(pairs)
    print(
        f"{crossed.bit_count()} of {len(pairs)} layers cross, with {share:.0%} of the pairs;", end=" ", file=sys.stderr
    )
    print(f"fullest part / mean {fullest(leading, count):.3f}", file=sys.stderr)
    json.dump([len(leading), transposed([parity.bits for parity in leading], width)], sys.stdout)


if __name__ == "__main__":
    main()
