"""Whether the counts of `values_of_last` cut a converted circuit where its author meant them to."""

import bisect
import itertools
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Any

from qiskit.circuit import Instruction, QuantumCircuit
from qiskit.converters import circuit_to_dag

from hashferry._native import InputError

Entry = dict[str, Any]


class ConvertedGates(list[Entry]):
    """A job's `gates`, which know the circuit's instructions. A list that the user puts together needs no check."""

    starts: list[int]
    """Each instruction's first entry, and then the number of all."""
    wires: list[tuple[int, ...]]
    """Each instruction's qubits."""

    def check_series(self, counts: Iterable[int]) -> None:
        """Equal steps show that the counts are right. Others pass unless their gates may have shifted."""
        if len(self) != self.starts[-1]:
            return
        given = {len(self) - int(count) for count in counts if 0 <= count <= len(self)}
        cuts = sorted({0, len(self), *given})
        for start, cut, end in zip(cuts, cuts[1:], cuts[2:], strict=False):
            if not are_alike(self[start:cut], self[cut:end]) and (doubt := self._doubt(start, cut, end, min(given))):
                raise InputError(
                    f"the count {len(self) - cut} of values_of_last cuts the circuit into unequal steps, and {doubt}. "
                    'Convert each step with hashferry.qiskit.gates, and give the job those, joined, as its "gates"'
                )

    def _doubt(self, start: int, cut: int, end: int, earliest: int) -> str | None:
        first, middle, last = (bisect.bisect_left(self.starts, place) for place in (start, cut, end))
        # A few instructions may be in Qiskit's order by chance, so half of the circuit must be.
        half = len(self.wires) // 2
        windows = [(first, max(last, first + half)), (min(first, last - half), last)]
        for low, high in windows:
            if (
                low >= 0
                and high <= len(self.wires)
                and may_be_reordered(self.wires[low:middle], self.wires[middle:high])
            ):
                return "`decompose` or `transpile` may have moved gates from one to the next"
        # What precedes a whole series need only end in a like step.
        if start == 0 and 2 * cut > end and are_alike(self[2 * cut - end : cut], self[cut:end]):
            return None
        if self.starts[middle] != cut:
            return "falls within one of its instructions"
        if start > 0 or end == len(self):
            count = len(self) - cut
            if len(self) - earliest <= len(self.wires) and self.starts[len(self.wires) - count] != cut:
                return "counts the job's gates, which are not the circuit's instructions"
        return None


def are_alike(first: Sequence[Entry], second: Sequence[Entry]) -> bool:
    """Whether both have the same gates in the same shares, whatever their angles."""
    one, other = (
        Counter((entry.get("pauli"), entry.get("noise"), entry.get("gate"), *entry.get("qubits", ())) for entry in part)
        for part in (first, second)
    )
    return all(one[gate] * len(second) == other[gate] * len(first) for gate in one | other)


def may_be_reordered(before: list[tuple[int, ...]], after: list[tuple[int, ...]]) -> bool:
    """Whether instructions on these qubits are in the order that Qiskit's passes leave, and some could change sides."""
    if all(set(one) & set(other) for one, other in itertools.product(front(before[::-1]), front(after))):
        return False
    circuit = QuantumCircuit(1 + max(max(wires, default=0) for wires in before + after))
    for wires in before + after:
        circuit.append(Instruction("any", len(wires), 0, []), wires)
    nodes = circuit_to_dag(circuit, copy_operations=False).topological_op_nodes()
    return all(node.qargs == own.qubits for node, own in zip(nodes, circuit.data, strict=True))


def front(instructions: Iterable[tuple[int, ...]]) -> list[tuple[int, ...]]:
    """Those that come first on all of their qubits."""
    used: set[int] = set()
    found = []
    for wires in instructions:
        if wires and used.isdisjoint(wires):
            found.append(wires)
        used.update(wires)
    return found
