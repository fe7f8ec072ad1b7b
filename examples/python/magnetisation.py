"""Plots the magnetisation at the centre of a 7 x 7 Ising lattice over time: `python magnetisation.py lattice.png`."""

import sys

import matplotlib.pyplot as plt

import hashferry

SIDE, STEPS, DT, FIELD = 7, 12, 0.05, 2.0

sites = range(SIDE * SIDE)
bonds = [(site, site + 1) for site in sites if (site + 1) % SIDE] + [(site, site + SIDE) for site in sites[:-SIDE]]
step = [{"pauli": f"X{site}", "angle": -2 * FIELD * DT} for site in sites]
step += [{"pauli": f"Z{a} Z{b}", "angle": -2 * DT} for a, b in bonds]
centre = [{"pauli": f"Z{len(sites) // 2}", "coefficient": 1}]
lattice = {"kind": "pauli", "qubits": len(sites), "observable": centre, "gates": [], "gradient": False}

for least in (1e-3, 1e-4, 1e-5):
    with hashferry.PauliJob({**lattice, "min_coefficient": least}, processes=4) as job:
        # Each step goes on from the terms that the last one left.
        results = [job.evaluate(), *(job.grow(step) for _ in range(STEPS))]
    print(
        f"cut off at {least:g}: {results[-1].value:.4f} at the end, within {results[-1].value_error:.2g} of the truth"
    )
    plt.plot(
        [DT * number for number in range(STEPS + 1)], [own.value for own in results], label=f"cut off at {least:g}"
    )

plt.gca().set(xlabel="time", ylabel="magnetisation at the centre", title="A quench of the transverse field")
plt.legend()
plt.savefig(sys.argv[1], bbox_inches="tight")
