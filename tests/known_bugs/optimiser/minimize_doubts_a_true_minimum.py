"""An Ising lattice of 16 qubits starts in its exact ground state. Every build's replays promise to gain about 0.8 away
from its own point, so `is_converged` is false, with a warning. The control has 4 qubits.
"""

import harness

import hashferry


def check(case):
    harness.use_in_package(case)
    side = 2 if case.is_control else 4
    sites = range(side * side)
    bonds = [(site, site + 1) for site in sites if (site + 1) % side] + [(site, site + side) for site in sites[:-side]]
    observable = [{"pauli": f"Z{a} Z{b}", "coefficient": -1} for a, b in bonds]
    pairs = [[form.format(*bond)] for form in ("Y{} Z{}", "Z{} Y{}", "X{} Y{}") for bond in bonds]
    groups = 2 * [[f"Y{site}" for site in sites], *pairs]
    gates = [{"pauli": string, "parameter": number} for number, group in enumerate(groups) for string in group]
    fields = {"kind": "pauli", "qubits": len(sites), "observable": observable, "gates": gates, "min_coefficient": 1e-4}
    best = hashferry.minimize({**fields, "parameters": [0.0] * len(groups)}, 1)
    print(f"{best.value:.6f} after {best.builds} builds; is_converged is {best.is_converged}")
    return best.is_converged


harness.main(check)
