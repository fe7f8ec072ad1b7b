"""Plots a melting domain wall on 64 noisy spins, with error bars: `python noisy_profile.py profile.png`."""

import sys

import matplotlib.pyplot as plt

import hashferry

SITES, STEPS, DT, FIELD, RATE = 64, 8, 0.1, 1.5, 0.004

sites = range(SITES)
step = [{"pauli": f"X{site}", "angle": -2 * FIELD * DT} for site in sites]
step += [{"pauli": f"Z{site} Z{site + 1}", "angle": -2 * DT} for site in sites[:-1]]
# Each spin is depolarised after each step. The job's one parameter multiplies every rate.
step += [{"noise": f"{axis}{site}", "parameter": 0, "scale": RATE} for site in sites for axis in "XYZ"]
chain = {
    "kind": "pauli",
    "qubits": SITES,
    "initial_state": list(sites[SITES // 2 :]),
    "observable": [{"pauli": f"Z{site}", "coefficient": 1} for site in sites],
    "term_values": True,
    "gates": step * STEPS,
    # Noise only shrinks terms, so a build without it serves every rate.
    "parameters": [0],
    # This is coarse, so that the error bars are large enough to see.
    "min_coefficient": 2e-3,
}

with hashferry.PauliJob(chain, processes=4) as job:
    for factor in (0, 1, 3):
        result = job.evaluate([factor])
        profile, errors = result.term_values, result.term_values_error
        assert profile is not None and errors is not None
        print(f"rate {factor * RATE:g}: all within {errors.max():.1e} of the truth; spin 16 has {profile[16]:.4f}")
        plt.errorbar(sites, profile, errors, fmt=".-", capsize=2, label=f"rate {factor * RATE:g}")

plt.gca().set(xlabel="site", ylabel="magnetisation", title=f"A domain wall, a time of {STEPS * DT:g} after a quench")
plt.legend()
plt.savefig(sys.argv[1], bbox_inches="tight")
