"""Publishes the norm of a long gradient before its last commit."""

import numpy as np

import hashferry

X = np.uint64(0x5555_5555_5555_5555)
SIDE, PARAMETERS = 16, 8193

with hashferry.join("a long gradient") as world:
    circuit, sites = hashferry.Circuit(words=8, parameters=PARAMETERS), range(SIDE**2)
    for site in sites[3::5]:
        circuit.term(2 * 4**site, 1.0)
    bonds = [5 * 4**site for site in sites if (site + 1) % SIDE] + [(1 + 4**SIDE) * 4**site for site in sites[:-SIDE]]
    for number, gate in enumerate(9 * ([(2 * bond, bond) for bond in bonds] + [(4**at, 2 * 4**at) for at in sites])):
        circuit.gate(*gate, parameter=number)
    point = 0.1 + np.arange(PARAMETERS) ** 2 % 5 / 10
    propagator = hashferry.Propagator(
        world,
        circuit,
        point,
        is_negative=lambda shift, keys: np.bitwise_count(keys & keys >> 1 & (shift | shift >> 1) & X).sum(axis=1) == 1,
        worth=lambda keys: np.bitwise_or.reduce(keys, axis=1) & X == 0,
        min_coefficient=0.04,
        errors=False,
    )
    norm = np.linalg.norm(propagator(point)[1])
    if world.rank == 0:
        world.publish(f"{norm:.6f}")
    propagator.finish()
