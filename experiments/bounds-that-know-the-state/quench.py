"""How narrow could the error of a 4 by 4 quench be, if each dropped string counted only for what it can be worth?

`quench.py CUTOFF STEPS` needs numpy 2 and nothing of hashferry. See journal/errors-with-no-gradient.md.
"""

import sys

import numpy as np

QUBITS, FIELD, BOND, DRAWS = 16, 0.2, 0.1, 40
BASIS = np.arange(1 << QUBITS)
BONDS = [(q, q + 1) for q in range(QUBITS) if q % 4 < 3] + [(q, q + 4) for q in range(QUBITS - 4)]
# A string has its X bits low and its Z bits high.
STEP = [(1 << q, FIELD) for q in range(QUBITS)] + [((1 << a | 1 << b) << QUBITS, BOND) for a, b in BONDS]


def count(bits):
    return np.bitwise_count(bits).astype(int)


def split(string):
    return string & BASIS[-1], string >> QUBITS


def times(string, state):
    x, z = split(string)
    return 1j ** count(x & z) * (1 - 2 * (count((BASIS ^ x) & z) & 1)) * state[BASIS ^ x]


def turned(state, string, angle):
    return np.cos(angle / 2) * state - 1j * np.sin(angle / 2) * times(string, state)


def pass_gate(keys, sizes, gate, angle, cutoff):
    """The terms after it, and those that it drops."""
    (x, z), (gx, gz) = split(keys), split(gate)
    acts = count(x & gz ^ z & gx) & 1 == 1
    quarters = 1 + count(x & z) + count(gx & gz) - count((x ^ gx) & (z ^ gz)) + 2 * count(x & gz)
    gifts = (1 - (quarters & 2)) * np.sin(angle) * sizes
    asks = acts & (np.abs(gifts) > cutoff)
    is_paired = asks | np.isin(keys, keys[asks] ^ gate)
    new, places = np.unique(np.append(keys, keys[is_paired] ^ gate), return_inverse=True)
    sums = np.bincount(places, np.append(np.where(acts, np.cos(angle), 1) * sizes, gifts[is_paired]))
    return new, sums, keys[acts & ~is_paired] ^ gate, np.abs(gifts[acts & ~is_paired])


def main(cutoff, steps):
    state, keys, sizes = (BASIS == 0).astype(complex), np.array([1 << QUBITS + 5]), np.ones(1)
    for gate in STEP * steps:
        state = turned(state, *gate)
    truth, random, sums = np.vdot(state, times(keys[0], state)).real, np.random.default_rng(0), np.zeros(4)
    for place, (gate, angle) in reversed(list(enumerate(STEP * steps))):
        keys, sizes, lost, weights = pass_gate(keys, sizes, gate, angle, cutoff)
        state, total = turned(state, gate, -angle), weights.sum()
        if total:
            worths = [abs(np.vdot(state, times(one, state))) for one in random.choice(lost, DRAWS, p=weights / total)]
            turns = [FIELD * len(range(q, place, len(STEP))) for q in range(QUBITS)]
            reach = np.prod([np.where(lost >> q & 1, min(1, np.sinh(turn)), 1) for q, turn in enumerate(turns)], 0)
            sums += total, weights @ (reach > 0), weights @ reach, total * np.mean(worths)
    print(f"{len(keys)} terms, off by {abs(sizes[split(keys)[0] == 0].sum() - truth):.2g}")
    print("L {:.3g}, can count {:.3g}, reach {:.3g}, worth {:.3g}".format(*sums))


main(float(sys.argv[1]), int(sys.argv[2]))
