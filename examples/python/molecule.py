"""Plots a molecule's energy as a coupled-cluster circuit is optimised from zeros: `python molecule.py energy.png`."""

import itertools
import sys
from pathlib import Path

import matplotlib.pyplot as plt
import openfermion
from openfermion.config import DATA_DIRECTORY

import hashferry
from hashferry.openfermion import rotations, terms

# OpenFermion comes with the integrals of lithium hydride. Its two core electrons are frozen.
molecule = openfermion.MolecularData(filename=str(Path(DATA_DIRECTORY, "H1-Li1_sto-3g_singlet_1.45")))
hamiltonian = molecule.get_molecular_hamiltonian(occupied_indices=[0], active_indices=range(1, 6))

ups, downs = range(2, 10, 2), range(3, 10, 2)
excitations = [f"{up}^ {down}^ 1 0" for up, down in itertools.product(ups, downs)]
excitations += [f"{mode}^ {mode % 2}" for mode in range(2, 10)]
raised = [openfermion.FermionOperator(text, 1j) for text in excitations]
generators = [part + openfermion.hermitian_conjugated(part) for part in raised]
job = {
    "kind": "pauli",
    "qubits": 10,
    "initial_state": [0, 1],
    "observable": terms(hamiltonian),
    "gates": [gate for number, generator in enumerate(generators) for gate in rotations(generator, parameter=number)],
    "parameters": [0.0] * len(generators),
    "max_length": 8,
    "min_coefficient": 1e-7,
}
best = hashferry.minimize(job, processes=4, radius=0.05, tolerance=1e-6)
print(f"Hartree-Fock {best.history[0]:.6f}, optimised {best.value:.6f}, exact {molecule.fci_energy:.6f}")

plt.plot(best.history, "o-", label="hashferry")
plt.axhline(molecule.fci_energy, color="gray", linestyle="--", label="full configuration interaction")
plt.gca().set(xlabel="step", ylabel="energy (hartree)", title="LiH, from the Hartree-Fock state")
plt.legend()
plt.savefig(sys.argv[1], bbox_inches="tight")
