"""Rules for a block of commuting gates under `max_length`, in numpy: rules.py MODES BLOCKS MAX_LENGTH CUT_OFF"""

import itertools
import sys

import numpy as np

MODES, BLOCKS, MOST, CUT_OFF = *map(int, sys.argv[1:4]), float(sys.argv[4])
FILLED, FIRSTS = 4, int("01" * MODES, 2)
# The strings of a double excitation: which Majorana each mode has, and the sign.
CHOICES = itertools.product((0, 1), repeat=4)
DOUBLE = [(own, (2 - sum(own)) * (-1) ** sum(own[:2])) for own in CHOICES if sum(own) % 2]


def length(keys):
    return np.bitwise_count(keys).astype(np.int64)


def is_paired(keys):
    return (keys ^ keys >> 1) & FIRSTS == 0


def is_light(keys):
    return (length(keys) <= MOST) | is_paired(keys)


RULES = {
    "each gate": lambda keys, _: is_light(keys),
    "remove after": lambda keys, _: keys >= 0,
    "one factor": lambda keys, own: (length(keys & ~own) < MOST) | is_paired(keys & ~own),
    "paired outside": lambda keys, own: is_light(keys) | is_paired(keys & ~own),
    "no limit": lambda keys, _: keys >= 0,
}


def union(some, others):
    keys = np.sort(np.concatenate([some, others]))
    return keys[np.diff(keys, prepend=-1) > 0]


def turn(keys, values, gate, angle, is_kept):
    acts = length(keys & gate) % 2 == 1
    asks = acts & (abs(values * np.sin(angle)) > CUT_OFF) & is_kept(keys ^ gate)
    ends = union(keys[asks], keys[asks] ^ gate)
    new_keys = union(keys, ends)
    old = np.zeros(len(new_keys))
    old[np.searchsorted(new_keys, keys)] = values
    new = np.where(length(new_keys & gate) % 2 == 1, old * np.cos(angle), old)
    passed = sum(length(ends & (1 << bit) - 1) for bit in range(2 * MODES) if gate >> bit & 1)
    own, other = length(ends), length(ends ^ gate)
    signs = 1 - (7 + own * (own - 1) // 2 - other * (other - 1) // 2 + 2 * passed) % 4
    new[np.searchsorted(new_keys, ends ^ gate)] += signs * np.sin(angle) * old[np.searchsorted(new_keys, ends)]
    return new_keys, new, len(ends) // 2


def propagate(rule, keys, values, blocks):
    most = pairs = 0
    for modes, angle in blocks:
        own = sum(3 << 2 * mode for mode in modes)
        for choice, sign in DOUBLE:
            gate = sum(1 << 2 * mode + second for mode, second in zip(modes, choice, strict=True))
            keys, values, more = turn(keys, values, gate, sign * angle / 8, lambda it, own=own: RULES[rule](it, own))
            most, pairs = max(most, len(keys)), pairs + more
        if rule == "remove after":
            keys, values = keys[is_light(keys)], values[is_light(keys)]
    empty = FIRSTS >> 2 * FILLED << 2 * FILLED
    return (values * is_paired(keys) * (-1.0) ** length(keys & empty)).sum(), most, pairs


random = np.random.default_rng(1)
halves = [range(FILLED), range(FILLED, MODES)]
blocks = [
    (sorted(int(mode) for half in halves for mode in random.choice(half, 2, replace=False)), random.normal(0, 0.3))
    for _ in range(BLOCKS)
]
numbers = [3 << 2 * mode for mode in range(MODES)]
energy = numbers + [one | other for one, other in itertools.combinations(numbers, 2)]
energy = np.unique(energy + [sum(1 << 2 * mode for mode in modes) for modes, _ in blocks])
sizes = random.normal(0, 0.1, len(energy))
for rule in RULES:
    particles = MODES / 2 + propagate(rule, np.array(numbers), np.full(MODES, 0.5), blocks)[0]
    value, most, pairs = propagate(rule, energy, sizes, blocks)
    print(f"{rule:15} energy {value:.6f}, most terms {most}, pairs {pairs}, particles {particles:.9f}", flush=True)
