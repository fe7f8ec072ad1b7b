"""What may be added to a converted circuit: an `initial_state`, a `preparation`, a pool and steps."""

import contextlib
from collections.abc import Iterable, Mapping
from typing import Any

from hashferry._native import InputError
from hashferry._strings import qubits_of


class GuardedQubits(int):
    """The `qubits` of a job whose gates do not show all that is known of its start and its end.

    Users add fields to a converted job, and steps come later still. This goes with the count, which they keep.
    """

    are_moved: bool
    """A transpiler starts them in other places, and nobody has said which numbers are meant."""
    resets: dict[int, str]
    """Those that the circuit's resets took to be 0 already, with the place of each."""
    earlier_resets: dict[int, str]
    """The same for the preparation."""
    end_moved: bool
    """A transpiler ends them in other places, and nobody has said which numbers are meant."""
    measurements: dict[int, str]
    """Those that the circuit measures at its end, with the place of each."""

    def check_fields(self, job: Mapping[str, Any]) -> None:
        # The launcher names a field of the wrong form.
        with contextlib.suppress(TypeError, ValueError, AttributeError):
            given = {
                name: () if job.get(name) is None else job[name] for name in ("initial_state", "preparation", "pool")
            }
            self._check(
                set(map(int, given["initial_state"])), "its initial_state", {**self.resets, **self.earlier_resets}
            )
            self.check_gates(given["preparation"], "its preparation")
            self.check_gates([term for candidate in given["pool"] for term in candidate], "its pool")

    def check_gates(self, gates: Iterable[Mapping[str, Any]], what: str) -> None:
        with contextlib.suppress(TypeError, ValueError, AttributeError):
            self._check({qubit for gate in gates for qubit in qubits_of(gate)}, what, self.resets)

    def check_step(self, gates: Iterable[Mapping[str, Any]], *, is_at_end: bool) -> None:
        if not is_at_end:
            return self.check_gates(gates, "a step")
        touched: set[int] = set()
        with contextlib.suppress(TypeError, ValueError, AttributeError):
            touched = {qubit for gate in gates for qubit in qubits_of(gate)}
        if touched and self.end_moved:
            raise InputError(
                "the job's circuit was transpiled to end on other qubits, and nothing shows which a step means. "
                "Convert the circuit from before it was transpiled. Or put whatever is meant for qubit q on "
                "circuit.layout.final_index_layout()[q], and give hashferry.qiskit.job end_laid_out=True"
            )
        if measured := touched & self.measurements.keys():
            raise InputError(f"{self.measurements[min(measured)]} cannot be expressed, since a step follows it")

    def _check(self, touched: set[int], what: str, resets: Mapping[int, str]) -> None:
        if touched and self.are_moved:
            raise InputError(
                f"the job's circuit was transpiled to start on other qubits, and nothing shows which {what} means. "
                "Convert the circuit from before it was transpiled. Or put whatever is meant for qubit q on "
                "circuit.layout.initial_index_layout()[q], and give hashferry.qiskit.job start_laid_out=True"
            )
        if erased := touched & resets.keys():
            raise InputError(f"{resets[min(erased)]} cannot be expressed, since {what} acts on that qubit before it")


def guard_of(job: object) -> GuardedQubits | None:
    qubits = job.get("qubits") if isinstance(job, Mapping) else None
    return qubits if isinstance(qubits, GuardedQubits) else None
