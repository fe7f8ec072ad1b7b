"""A propagator that commits after each evaluation. At P = 1 it leaves itself room for a build but not for its count,
and after a resume for no further evaluation.
"""

import numpy as np

import hashferry

X, Z = 1, 2

with hashferry.join("committing") as world:
    budget, is_tight = world.budget, world.size == 1
    taken = budget.reserve((budget.limit_bytes - budget.used_bytes - (8 << 20)) * is_tight)
    circuit = hashferry.Circuit(1, 1)
    circuit.term(Z, 1.0)
    circuit.gate(np.array([X]), np.uint64(Z), parameter=0)
    rules = {"is_negative": lambda _, keys: keys[:, 0] != Z, "worth": lambda keys: keys[:, 0] == Z}
    propagator = hashferry.Propagator(world, circuit, [0.3], **rules)
    for number in range(1 + is_tight):
        propagator([number / 10])
        propagator.commit()
        if is_tight and world.is_resumed:
            budget.reserve(budget.limit_bytes)
