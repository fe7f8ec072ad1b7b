"""ADAPT-VQE for a chain of hydrogen atoms, checked by a state vector: `python adapt.py 6`. It needs PySCF."""

import itertools
import sys

import numpy as np
import openfermion
import pyscf
import pyscf.ao2mo
import pyscf.fci
import scipy.optimize
import scipy.sparse.linalg
from openfermion.chem.molecular_data import spinorb_from_spatial

import hashferry
from hashferry.openfermion import terms

atoms = int(sys.argv[1])
field = pyscf.M(atom=[("H", (0, 0, place)) for place in range(atoms)], basis="sto-3g", verbose=0).RHF().run()
orbitals, full_ci = field.mo_coeff, pyscf.fci.FCI(field).kernel()[0]
two_body = pyscf.ao2mo.restore(1, pyscf.ao2mo.kernel(field.mol, orbitals), atoms).transpose(0, 2, 3, 1)
one, two = spinorb_from_spatial(orbitals.T @ field.get_hcore() @ orbitals, two_body)
hamiltonian = openfermion.InteractionOperator(field.energy_nuc(), one, two / 2)

# The single and double excitations that keep the spin.
generators = []
for count in (1, 2):
    filled, empty = (itertools.combinations(range(first, first + atoms), count) for first in (0, atoms))
    for old, new in itertools.product(filled, empty):
        if sum(mode % 2 for mode in old) == sum(mode % 2 for mode in new):
            raised = openfermion.FermionOperator([(mode, 1) for mode in new] + [(mode, 0) for mode in old], 1j)
            generators.append(raised + openfermion.hermitian_conjugated(raised))

pool, chosen, point = [terms(generator) for generator in generators], [], np.zeros(0)
job = {"kind": "pauli", "qubits": 2 * atoms, "initial_state": list(range(atoms)), "gates": []}
with hashferry.Objective({**job, "observable": terms(hamiltonian), "min_coefficient": 3e-7}, processes=4) as energy:
    while (slopes := abs(energy.pool_slopes(pool, point, at="end"))).max() > 0.012:
        chosen.append(slopes.argmax())
        energy.add(pool[chosen[-1]], at="end")
        point = scipy.optimize.minimize(energy, np.append(point, 0), jac=True, method="L-BFGS-B").x
        print(f"{len(chosen)} operators, {energy.builds} builds: {energy.value(point):.6f}", flush=True)

state = openfermion.jw_hartree_fock_state(atoms, 2 * atoms).astype(complex)
for number, angle in zip(chosen, point, strict=True):
    matrix = openfermion.get_sparse_operator(generators[number], 2 * atoms)
    state = scipy.sparse.linalg.expm_multiply(-0.5j * angle * matrix, state)
true = openfermion.expectation(openfermion.get_sparse_operator(hamiltonian), state).real
print(f"Hartree-Fock {field.e_tot:.6f}, by a state vector {true:.6f}, full CI {full_ci:.6f}")
