#!/usr/bin/env python3
"""Rules for the pairs of small angles, each held against a state vector. See journal/slopes-of-small-angles.md.

usage: compare.py CASE [RULE:FLOOR ...]    where CASE is layers, drift, deep, random, or a job file of Majorana strings

Rules are pair, largest, squares, sum, tangent, both-signs, guarded, product, and shift, whose floor was 1e-6.

It stands alone, on numpy 2, and takes up to 12 qubits. A key has the X bits low and the Z bits high.
"""

import json
import sys
from pathlib import Path

import numpy as np

HALF = 12
LOW = (1 << HALF) - 1


def ones(bits):
    return np.bitwise_count(bits).astype(np.int64)


def power(left, right):
    """Of i, in the product of two strings."""
    ys = [ones(key & key >> HALF) for key in (left, right, left ^ right)]
    return (ys[0] + ys[1] - ys[2] + 2 * ones(left >> HALF & right)) % 4


def pauli(text):
    return sum({"X": 1, "Y": 1 + (1 << HALF), "Z": 1 << HALF}[word[0]] << int(word[1:]) for word in text.split())


def majorana(indices):
    key, phase = 0, len(indices) * (len(indices) - 1) // 2
    for index in indices:
        one = 1 << index // 2 | (1 << index // 2 + index % 2) - 1 << HALF
        key, phase = key ^ one, phase + int(power(key, one))
    return key, 1 - phase % 4


def length(keys):
    x, z = keys & LOW, keys >> HALF
    tail = x >> 1
    for step in (1, 2, 4, 8):
        tail ^= tail >> step
    return ones(z ^ tail) + ones(z ^ tail ^ x)


class Case:
    """Gates are (key, parameter or None, scale or angle)."""

    def __init__(self, name, seed=1):
        random, self.start, self.most_length, self.least = np.random.default_rng(seed), 0, None, 1e-5
        self.qubits = n = {"layers": 8, "random": 3}.get(name, 6)
        strings = {f"Z{q} Z{q + 1}": -1 for q in range(n - 1)} | {f"X{q}": -0.9 for q in range(n)}
        self.observable, self.gates = {pauli(text): value for text, value in strings.items()}, []
        turns = [f"Y{q}" for q in range(n)] + [f"Z{q} Y{q + 1}" for q in range(n - 1)]
        if name == "layers":
            for number, text in enumerate(turns * 5):
                self.gates.append((pauli(text), number, 1.0))
        elif name == "drift":
            for step in range(100):
                self.gates += [(key, None, 0.02 * value) for key, value in self.observable.items()]
                self.gates += [(pauli(f"Y{q}"), step // 10 * n + q, 1.0) for q in range(n) if step % 10 == 0]
        elif name == "deep":
            for number in range(300):
                text = " ".join(f"{random.choice(list('XYZ'))}{q}" for q in random.choice(n, 2, replace=False))
                self.gates.append(
                    (pauli(text), *((number // 10, 1.0) if number % 10 == 0 else (None, random.normal())))
                )
        elif name == "random":
            for number in range(30):
                text = " ".join(
                    f"{random.choice(list('XYZ'))}{q}" for q in random.choice(n, 1 + number % 2, replace=False)
                )
                fixed = None, random.choice([np.pi / 2, np.pi / 4, random.normal(), 0.1 * random.normal()])
                own = int(random.integers(100)), random.choice([1.0, -1.0])
                self.gates.append((pauli(text), *(fixed if number and random.random() < 0.5 else own)))
            self.least = 1e-4
        else:
            job = json.loads(Path(name).read_text())
            self.qubits, self.most_length, self.least = job["qubits"], job["max_length"], job["min_coefficient"]
            self.start, self.observable = sum(1 << q for q in job["initial_state"]), {}
            for term in job["observable"]:
                key, sign = majorana(term["majorana"])
                self.observable[key] = sign * term["coefficient"]
            for gate in job["gates"]:
                key, sign = majorana(gate["majorana"])
                self.gates.append((key, gate["parameter"], sign * gate["scale"]))
        self.parameters = 1 + max(gate[1] for gate in self.gates if gate[1] is not None)

    def exact(self, point):
        basis = np.arange(1 << self.qubits)

        def times(key, state):
            return (1j ** int(ones(key & key >> HALF)) * (1 - 2 * (ones(basis & key >> HALF) % 2)) * state)[
                basis ^ key & LOW
            ]

        def turn(key, angle, state):
            return np.cos(angle / 2) * state - 1j * np.sin(angle / 2) * times(key, state)

        state, slopes = (basis == self.start).astype(complex), np.zeros(len(point))
        for key, index, number in self.gates:
            state = turn(key, number * (1 if index is None else point[index]), state)
        back = sum(value * times(key, state) for key, value in self.observable.items())
        value = np.vdot(state, back).real
        for key, index, number in self.gates[::-1]:
            if index is not None:
                slopes[index] += number * np.vdot(back, times(key, state)).imag
            angle = -number * (1 if index is None else point[index])
            state, back = turn(key, angle, state), turn(key, angle, back)
        return value, slopes

    def truncated(self, point, rule, floor):
        """The terms of a build at a point, and the slopes there."""
        keys, values = np.array(list(self.observable)), np.array(list(self.observable.values()), float)
        built, second, places, layers = values.copy(), 0 * values, np.full(1 << HALF + self.qubits, -1, np.int32), []
        places[keys], third = np.arange(len(keys)), 0 * values
        for key, index, number in self.gates[::-1]:
            angle = number * (1 if index is None else point[index])
            draw = np.random.default_rng([index or 0, int(abs(number) * 1e6)]).random()
            is_small = index is not None and abs(np.sin(angle)) < floor
            moved = angle + number * (0.1 + 0.025 * draw) if rule == "shift" and is_small else angle
            sin, cos, lift = np.sin(moved), np.cos(moved), floor * (is_small and rule != "shift")
            test = key >> HALF | (key & LOW) << HALF
            acting = np.flatnonzero(np.bitwise_count(keys & test) & 1)
            asked = np.maximum(
                max(abs(sin), lift) * abs(built[acting]), abs(sin) * np.maximum(abs(second[acting]), third[acting])
            )
            wanted = keys[acting[asked > self.least]] ^ key
            if self.most_length:
                wanted = wanted[(length(wanted) <= self.most_length) | (wanted & LOW == 0)]
            new = wanted[places[wanted] < 0]
            places[new] = len(keys) + np.arange(len(new))
            keys = np.append(keys, new)
            values, built, second = (np.append(array, np.zeros(len(new))) for array in (values, built, second))
            third = np.append(third, np.zeros(len(new)))
            ends = np.unique(np.append(wanted, wanted ^ key))
            to, source, sign = places[ends], places[ends ^ key], power(key, ends ^ key) - 2.0
            layers.append((test, index, number, angle, to, source, sign, values[to], len(keys)))
            gains = sign * np.sin(angle) * values[source], sign * sin * built[source], sign * sin * second[source]
            lifted = sign * lift * built[source]
            values[acting] *= np.cos(angle)
            built[acting] *= cos
            second[acting] *= cos
            values[to] += gains[0]
            built[to] += gains[1]
            parts = np.abs([second[to], gains[2], lifted])
            if rule == "product":
                given = np.maximum(abs(sin) * third[source], abs(lifted))
                third[acting] *= abs(cos)
                third[to] = np.maximum(third[to], given)
                second[to] += gains[2] + lifted * np.sign(number) * (1 - draw / 2)
            elif rule == "tangent":
                second[to] += gains[2] + lifted * np.sign(number) * (1 + draw)
            elif rule == "guarded":
                turned, gain = second[to] + gains[2], lifted * np.sign(number) * (1 + draw)
                second[to] = np.where(abs(turned + gain) < 0.3 * abs(gain), turned, turned + gain)
            elif rule == "both-signs":
                second[to] += gains[2] + lifted * np.sign(number) * (2 * draw if draw > 0.5 else 2 * draw - 2)
            elif rule in ("largest", "squares", "sum"):
                second[to] = np.linalg.norm(parts, {"largest": np.inf, "squares": 2, "sum": 1}[rule], axis=0)
        adjoints, slopes = (keys & LOW == 0) * (1.0 - 2 * (ones(keys >> HALF & self.start) % 2)), np.zeros(len(point))
        for test, index, number, angle, to, source, sign, before, count in layers[::-1]:
            acting, sin, cos = np.flatnonzero(np.bitwise_count(keys[:count] & test) & 1), np.sin(angle), np.cos(angle)
            values[acting] /= cos
            values[to] = before
            if index is not None:
                turned = np.sum(sign * values[source] * adjoints[to])
                slopes[index] += number * (cos * turned - sin * np.sum(values[acting] * adjoints[acting]))
            gain = sign * sin * adjoints[to]
            adjoints[acting] *= cos
            adjoints[source] += gain
        return len(keys), slopes


def tails(choices):
    cases = [Case("random", seed) for seed in range(1500)]
    points = [np.zeros(case.parameters) for case in cases]
    exact = [case.exact(point)[1] for case, point in zip(cases, points, strict=True)]
    print("the worst slope's error over min_coefficient / floor, from zeros: median, 90%, 99%, worst")
    for rule, floor in choices:
        found = [case.truncated(point, rule, float(floor))[1] for case, point in zip(cases, points, strict=True)]
        errors = [abs(slopes - true).max() * float(floor) / 1e-4 for slopes, true in zip(found, exact, strict=True)]
        print(f"{rule:12}", np.quantile(errors, [0.5, 0.9, 0.99, 1]).round(1), flush=True)


if __name__ == "__main__" and sys.argv[1] == "random":
    tails(choice.split(":") for choice in sys.argv[2:])
elif __name__ == "__main__":
    case = Case(sys.argv[1])
    sizes, direction = (0, 1e-4, 1e-3, 1e-2, 0.1), np.random.default_rng(2).uniform(-1, 1, case.parameters)
    exact = [case.exact(size * direction)[1] for size in sizes]
    print(sys.argv[1], "terms, and the worst slope's error over min_coefficient, at sizes", sizes)
    for choice in sys.argv[2:]:
        rule, floor = choice.split(":")
        found = [case.truncated(size * direction, rule, float(floor)) for size in sizes]
        cells = (
            f"{terms:7} {abs(slopes - true).max() / case.least:7.1f}"
            for (terms, slopes), true in zip(found, exact, strict=True)
        )
        print(f"{choice:16}", *cells, sep=" | ", flush=True)
