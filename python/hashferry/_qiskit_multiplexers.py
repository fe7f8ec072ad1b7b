"""A `UCGate` merges blocks that are equal to 1e-5 as it is made, and keeps no trace of how they differed.

So importing this has each later gate note that. The gate itself stays what Qiskit makes it.
"""

import functools
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray
from qiskit.circuit.library import UCGate

Blocks = NDArray[np.complex128]


def all_blocks(gate: UCGate) -> Blocks:
    """One for each state of the controls, those that were merged included."""
    is_merged, kept = getattr(gate, "simp_contr", (False, ()))
    return spread(gate.params, kept, gate.num_qubits - 1) if is_merged else np.array(gate.params, np.complex128)


def spread(blocks: Any, kept: Iterable[int], controls: int) -> Blocks:
    """Qiskit numbers the controls that are `kept` from 1, starting at the highest."""
    shape = [2 if number in kept else 1 for number in range(1, controls + 1)]
    merged = np.array(blocks, np.complex128).reshape(*shape, 2, 2)
    return np.broadcast_to(merged, (2,) * (controls + 2)).reshape(-1, 2, 2)


def merged_difference(gate: UCGate) -> float:
    """How far the merging has moved a block. It is 0 for a gate that was made before this was imported."""
    return float(getattr(gate, "_hashferry_merged_difference", 0))


def noting_difference(merge: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(merge)
    def noting(gate: UCGate, given: Any, controls: float) -> Any:
        kept, blocks = merged = merge(gate, given, controls)
        if difference := float(np.abs(spread(blocks, kept, int(controls)) - np.array(given)).max()):
            gate._hashferry_merged_difference = difference
        return merged

    return noting


if hasattr(UCGate, "_simplify"):
    UCGate._simplify = noting_difference(UCGate._simplify)
