"""The start is the minimum, and builds near it have a few thousand terms. Those that look around have millions,
so `is_converged` is false in 16 MiB. Release 94b79f1 made no such builds. The control has 2 GiB.
"""

import harness

import hashferry


def check(case):
    harness.use_in_package(case)
    gates = [{"pauli": f"X0 X{site + 1}", "parameter": site} for site in range(24)]
    fields = {"kind": "pauli", "qubits": 25, "observable": [{"pauli": "Z0", "coefficient": -1}], "gates": gates}
    fields |= {"parameters": [0.0] * len(gates), "min_coefficient": 1e-8}
    best = hashferry.minimize(fields, 1, memory="2G" if case.is_control else "16M")
    print(f"{best.value:.6f} after {best.builds} builds; is_converged is {best.is_converged}")
    return best.is_converged


harness.main(check)
