"""A solver that keeps its own arrays and safe points, and hands its pairs to a pairing for the gradients.

`own_pairs.py SIDE KICKS ZZ_ANGLE X_ANGLE LEAST POINTS` finds <Z> at the centre of a kicked Ising lattice. A Pauli
string is two words: its qubits with an X or a Y, and those with a Z or a Y.
"""

import json
import sys
import time

import numpy as np
from numpy.typing import NDArray

import hashferry

SIDE, KICKS, POINTS = int(sys.argv[1]), int(sys.argv[2]), int(sys.argv[6])
COUPLING, FIELD, LEAST = map(float, sys.argv[3:6])
SITES = range(SIDE * SIDE)
BONDS = [(site, site + step) for site in SITES for step in (1, SIDE)]
BONDS = [(one, other) for one, other in BONDS if other in SITES and (other - one == SIDE or other % SIDE)]
KICK = [((0, 1 << one | 1 << other), 0) for one, other in BONDS] + [((1 << site, 0), 1) for site in SITES]
GATES = [(np.array(key, np.uint64), 2 * kick + half) for kick in range(KICKS) for key, half in KICK]
OBSERVABLE = np.array([[0, 1 << (SIDE // 2 * SIDE + SIDE // 2)]], np.uint64)

Keys = NDArray[np.uint64]


def point(number: int) -> NDArray[np.float64]:
    return np.tile([COUPLING + 0.01 * number, FIELD + 0.01 * number], KICKS)


def gains(gate: Keys, keys: Keys) -> NDArray[np.bool_]:
    """Whether each term gains its partner's value times the sine, or loses that. It holds for X and ZZ gates."""
    has_y: NDArray[np.bool_] = keys[:, 0] & keys[:, 1] & (gate[0] | gate[1]) != 0
    return has_y if gate[0] else ~has_y


def circuit() -> hashferry.Circuit:
    described = hashferry.Circuit(2, 2 * KICKS)
    described.term(OBSERVABLE[0], 1)
    for gate, parameter in GATES:
        described.gate(gate, gate[::-1], parameter=parameter)
    return described


class Solver:
    def __init__(self, world: hashferry.World) -> None:
        self.world = world
        self.pairing = world.restore("pairs", hashferry.Pairing(world, circuit()))
        self.keys = world.restore("keys", OBSERVABLE[world.owns(hashferry.mixing_hash(OBSERVABLE))])
        self.values = world.restore("values", np.ones(len(self.keys)))
        self.terms, self.results = world.restore("answer", (0, list[float]()))
        self.index = hashferry.Table(world, 2)
        self.index.insert(self.keys)

    def state(self) -> dict[str, object]:
        return {"pairs": self.pairing, "keys": self.keys, "values": self.values, "answer": (self.terms, self.results)}

    def add_gate(self, gate: Keys, angle: float) -> None:
        """A term asks for its partner if it would give it more than `LEAST`. If both ask, one request is kept."""
        world, old = self.world, len(self.keys)
        turned = np.flatnonzero(np.bitwise_count(self.keys[:, int(gate[0] != 0)] & (gate[0] | gate[1])) & 1)
        sources = turned[np.abs(np.sin(angle) * self.values[turned]) > LEAST]
        partners = self.keys[sources] ^ gate
        route, asked = world.open_round(hashferry.mixing_hash(partners), partners)
        targets = self.index.insert(asked)
        self.keys.resize((len(self.index), 2), refcheck=False)
        self.values.resize(len(self.index), refcheck=False)
        self.keys[old:] = self.index.keys(np.arange(old, len(self.index)))

        kept_here = (np.abs(np.sin(angle) * self.values[targets]) <= LEAST) | gains(gate, asked)
        kept_there = world.backward(route, kept_here)
        sources, targets = sources[kept_there], targets[kept_here]
        from_tags, to_tags = (gains(gate, self.keys[slots]).astype(np.uint32) for slots in (sources, targets))
        route = world.keep(route, kept_there, kept_here)
        layer = world.retain(route, sources, targets, source_tags=from_tags, target_tags=to_tags)
        self.pairing.add(layer, self.keys)

        travelling = world.begin(layer, self.values, direction="both")
        self.values[turned] *= np.cos(angle)
        travelling.finish(self.values, receive_factors=np.array([-np.sin(angle), np.sin(angle)]))

    def build(self) -> None:
        for gate, parameter in GATES[self.pairing.layers :]:
            self.add_gate(gate, point(0)[parameter])
            self.world.safe_point(self.state())
        if not self.pairing.is_finished:
            # In the state |0...0>, a string is worth 1 if it has no X and no Y, and else 0.
            slots = np.flatnonzero(self.keys[:, 0] == 0)
            del self.index
            self.pairing.finish(self.keys, slots, np.ones(len(slots)), point=point(0), values=self.values)
            self.terms = self.world.all_reduce(len(self.keys))
            self.keys, self.values = OBSERVABLE[:0].copy(), np.ones(0)

    def evaluate(self, number: int) -> None:
        angles = point(number)
        while (answer := self.pairing.evaluate_some(angles)) is None:
            self.world.safe_point(self.state())
        self.results += [answer[0], *answer[1].tolist()]


with hashferry.join(f"own pairs {sys.argv[1:]}") as world:
    solver, clock = Solver(world), time.monotonic()
    for number in range(len(solver.results) // (1 + 2 * KICKS) - (not solver.pairing.is_finished), POINTS):
        solver.build() if number < 0 else solver.evaluate(number)
        world.safe_point(solver.state())
        if world.rank == 0:
            what = "the build" if number < 0 else f"point {number}"
            print(f"{what} took {time.monotonic() - clock:.4f} s", file=sys.stderr)
        clock = time.monotonic()
    world.commit(solver.state())
    if world.rank == 0:
        world.publish(json.dumps({"terms": solver.terms, "results": solver.results}))
