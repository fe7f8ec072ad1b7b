"""Minimises a pauli job's value over its parameters: `python minimize.py ../jobs/ising-ring.json 4`."""

import sys

import hashferry

best = hashferry.minimize(sys.argv[1], processes=int(sys.argv[2]))
print(f"the least value is {best.value} ± {best.value_error}, at {best.parameters}, after {best.builds} builds")
