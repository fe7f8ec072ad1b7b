"""Searches around a point that looks like a minimum.

A build at the point, or just beside it, lacks the paths that need several angles to move. These searches replay
builds that lie well away from it, in units that follow from the circuit, and start with no knowledge of the curvature.
"""

import collections
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np

from hashferry._descent import Curvature, Function, Sample, Vector, descend
from hashferry._strings import qubits_of

# A build lies up to this many radians away in each parameter.
TURN = 0.25

# Where more parameters than this act on one qubit they share that turn, or the build would grow without bound.
FULL_TURNS = 16

# Converted gates have scales up to this.
USUAL_SCALE = 4

# Searches start at the build, and at this share of the way on the other side, since a cubic falls on one side only.
STARTS = (1.0, -0.125)

# A search that ends on a wall goes on in a box this much wider, until it gains this many times what would count.
WIDENING = 4
MOST_WIDENINGS = 20

# A search ends at a step that adds less than this share of its gain. While that gain is flat and does not count,
# it goes on down to the same share of truncation's noise, since a valley that starts flat may fall far.
GAIN_SHARE = 1e-3

# The most that is flat, and the step that ends a search in any case, as shares of the observable's largest coefficient.
FLAT_SHARE = 1e-5
FINEST_SHARE = 1e-18

# Rounding may put a value off by this share of the observable's 1-norm.
ROUNDING_SHARE = 1e-14

# Multiples of these, modulo 1, are points that keep apart in the unit square: 1/x and 1/x², where x³ = x + 1.
STRIDES = (0.7548776662466927, 0.5698402909980532)


class Promise(NamedTuple):
    """Where a search on replays has ended, and what they say that it gains."""

    point: Vector
    gain: float


class Surroundings:
    def __init__(self, fields: Mapping[str, Any]) -> None:
        rates: dict[int, dict[int, float]] = collections.defaultdict(lambda: collections.defaultdict(float))
        self._steep: set[tuple[int, float]] = set()
        for gate in varied_gates(fields):
            if abs(scale := gate.get("scale") or 1) > USUAL_SCALE and "noise" not in gate:
                self._steep.add((int(gate["parameter"]), scale))
            for qubit in qubits_of(gate):
                rates[qubit][int(gate["parameter"])] += abs(scale)
        count = len(fields.get("parameters") or ())
        fastest, crowd = np.zeros(count), np.full(count, FULL_TURNS)
        for own in rates.values():
            places = list(own)
            fastest[places] = np.maximum(fastest[places], list(own.values()))
            crowd[places] = np.maximum(crowd[places], len(own))
        self.units: Vector = 1 / np.where(fastest > 1e-100, fastest, 1)
        """The change in each parameter that turns no qubit by more than a radian."""
        self.is_used = fastest > 1e-100
        self._turns = TURN * np.sqrt(FULL_TURNS / crowd)
        self._largest = largest_coefficient(fields)
        self._rounding = ROUNDING_SHARE * sum(abs(term["coefficient"]) for term in fields["observable"])

    def highest_floor(self, point: Vector) -> float:
        """Under a higher slope floor, a gate of a large scale would make the whole build so many times finer."""
        return min((0.99 * abs(float(np.sin(scale * point[place]))) for place, scale in self._steep), default=1.0)

    def offsets(self) -> Iterator[Vector]:
        """Where to build, from the point. Two gates that undo each other there are parted in one build at least."""
        draws = np.random.RandomState(1)
        places = 1 + draws.permutation(len(self.units))
        for stride in STRIDES:
            yield draws.choice([-1, 1], len(places)) * (1 + places * stride % 1) / 2 * self._turns * self.units

    def search(self, replay: Function, point: Vector, offset: Vector, slight: float, noise: float) -> list[Promise]:
        """The ends of searches on the build at an offset, lowest first. A gain of `slight` does not count."""
        centre = replay(point).value

        def change(turns: Vector) -> Sample:
            sample = replay(point + turns * self.units)
            return Sample(turns, sample.value - centre, sample.slopes * self.units)

        def least(value: float) -> float:
            is_flat = -value <= min(slight, FLAT_SHARE * self._largest)
            return max(FINEST_SHARE * self._largest, GAIN_SHARE * (min(-value, noise) if is_flat else -value))

        def free_search(share: float) -> Sample:
            """No wall ends it before it has gained."""
            here, radius, curvature = change(share * offset / self.units), 2 * TURN * abs(share), Curvature()
            for _ in range(MOST_WIDENINGS):
                wall = np.full(len(point), radius)
                here = descend(change, here, (-wall, wall), curvature, least, self._rounding)
                if np.abs(here.point).max() < radius or -here.value > WIDENING * slight:
                    break
                radius *= WIDENING
            return here

        ends = sorted(map(free_search, STARTS), key=lambda end: end.value)
        return [Promise(point + end.point * self.units, -end.value) for end in ends]


def varied_gates(fields: Mapping[str, Any]) -> Iterator[Mapping[str, Any]]:
    """Those that a parameter acts on."""
    gates = (gate for entry in fields["gates"] for gate in entry.get("block") or [entry])
    return (gate for gate in gates if gate.get("parameter") is not None and gate.get("scale") != 0)


def largest_coefficient(fields: Mapping[str, Any]) -> float:
    """In size, of the observable's terms that are not constant, or 1 if there is none."""
    sizes = (float(abs(term["coefficient"])) for term in fields["observable"] if qubits_of(term))
    return max(sizes, default=0.0) or 1.0
