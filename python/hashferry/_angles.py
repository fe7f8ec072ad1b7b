"""Where to build for a point, and how far from there to trust that build.

A term that is 0 at a build asks for no pairs, though its derivative is not 0. A cosine of 0, angles that undo each
other and equal couplings all make such terms, and no cut-off brings their slopes back. A little beside the point
nothing cancels. See `journal/slopes-where-terms-cancel.md`.
"""

from collections.abc import Mapping
from typing import Any

import numpy as np

from hashferry._descent import Vector
from hashferry._driver import MOST_GROWTH
from hashferry._notes import noise_parameter
from hashferry._strings import qubits_of
from hashferry._surroundings import STRIDES, Surroundings, varied_gates

# A build is up to so many radians away. Its slopes then lack only paths under about the cut-off over this.
ASIDE = 0.05

# And up to this share of a parameter, or small angles would take far more terms. The slope floor sees to those at 0.
MOST_SHARE = 0.25

# Two moves of one size would leave equal angles equal, or undone ones undone. So parameters whose gates have the same
# qubits go on by this, and each such group starts by a stride. Their multiples keep well apart modulo 1.
GOLDEN_SECTION = (5**0.5 - 1) / 2

# No build is trusted further, in radians. Growth cannot see the terms that nearly cancelled there.
FURTHEST = 0.5

QUARTER_TURN = np.pi / 2


class Angles:
    """Those that a job's parameters give its gates."""

    def __init__(self, fields: Mapping[str, Any]) -> None:
        gates = {
            (int(own["parameter"]), own.get("scale") or 1, own.get("noise") is not None) for own in varied_gates(fields)
        }
        turns = sorted((place, scale) for place, scale, is_noise in gates if not is_noise)
        self._places = np.array([place for place, _ in turns], int)
        self._scales = np.array([scale for _, scale in turns], np.float64)
        self._rates = {place: scale for place, scale, is_noise in sorted(gates) if is_noise}
        self._held = noise_parameter(fields)
        self._units = Surroundings(fields).units
        self._shares = np.zeros(len(self._units))
        latest: dict[frozenset[int], float] = {}
        for gate in varied_gates(fields):
            if self._shares[place := int(gate["parameter"])] == 0:
                qubits = frozenset(qubits_of(gate))
                latest[qubits] = latest.get(qubits, len(latest) * STRIDES[0]) + GOLDEN_SECTION
                self._shares[place] = 1 - latest[qubits] % 1 / 2
        # Without one, no build lacks a slope that another has.
        self._has_cutoff = bool(fields.get("min_coefficient"))

    def beside(self, point: Vector) -> Vector:
        if not self._has_cutoff:
            return point
        count, angles = len(point), self._of(point)
        sines, scales = np.zeros(count), np.zeros(count)
        np.maximum.at(sines, self._places, abs(np.sin(angles)))
        np.maximum.at(scales, self._places, abs(self._scales))
        # Many small gates of one parameter share the turn, but each of those at an ordinary angle must move by itself.
        steps = ASIDE * np.maximum(self._units, np.divide(sines, scales, out=np.zeros(count), where=scales > 0))
        steps = np.minimum(steps, MOST_SHARE * abs(point)) * (scales > 0)
        ways = np.random.RandomState(0).choice([-1.0, 1.0], count)
        # No angle must land on a quarter turn.
        past = (angles - QUARTER_TURN * np.round(angles / QUARTER_TURN)) / self._scales
        is_near = (past != 0) & (abs(past) < 2 * steps[self._places])
        ways[self._places[is_near]] = np.sign(past[is_near])
        for place, scale in self._rates.items():
            # A negative rate would enlarge all errors.
            steps[place], ways[place] = ASIDE * self._units[place] * (place != self._held), np.sign(scale)
        return np.asarray(point + ways * steps * self._shares, np.float64)

    def has_left(self, build: Vector, point: Vector) -> bool:
        """Whether a point may need terms that were too small at a build to ask, and so to show in its growth."""
        old, new = self._of(build), self._of(point)
        has_grown = abs(np.cos(new)) > MOST_GROWTH * np.maximum(abs(np.cos(old)), ASIDE)
        return self._has_cutoff and bool((has_grown | (abs(new - old) > FURTHEST)).any())

    def are_near(self, one: Vector, other: Vector) -> bool:
        """Whether the errors at one point tell of those at the other."""
        return bool((abs(one - other) <= ASIDE * self._units).all())

    def _of(self, point: Vector) -> Vector:
        return np.asarray(self._scales * point[self._places], np.float64)
