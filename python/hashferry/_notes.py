"""The fields named `converted`, in which a job carries what its gates do not show of its circuit.

The launcher's reader holds other fields and later steps against them, so they work in a saved or copied job too.
"""

import dataclasses
from collections.abc import Mapping
from typing import Any

Entry = dict[str, Any]

NOTES = "converted"


@dataclasses.dataclass
class Conversion:
    """The notes on a whole job. `crates/workloads/src/job/conversion.rs` describes each."""

    start_moved: bool = False
    end_moved: bool = False
    resets: dict[int, str] = dataclasses.field(default_factory=dict)
    earlier_resets: dict[int, str] = dataclasses.field(default_factory=dict)
    measurements: dict[int, str] = dataclasses.field(default_factory=dict)
    noise_parameter: int | None = None

    def as_fields(self) -> Entry:
        """No field, for a plain circuit."""
        unset = vars(Conversion())
        notes = {name: value for name, value in vars(self).items() if value != unset[name]}
        for name, value in notes.items():
            if isinstance(value, dict):
                notes[name] = [{"qubit": qubit, "place": place} for qubit, place in sorted(value.items())]
        return {NOTES: notes} if notes else {}

    def framed(self, gates: list[Entry], instructions: str) -> list[Entry]:
        """Marks the ends of the circuit's gates, so that those which are joined to them can be told apart."""
        guards_end = self.end_moved or bool(self.measurements)
        if not gates and (guards_end or self.start_moved or self.resets):
            gates = [{"block": []}]
        if gates:
            note(gates[0], instructions=instructions)
        if guards_end:
            note(gates[-1], last=True)
        return gates


def note(entry: Entry, **notes: object) -> Entry:
    """Adds notes to a gate or a term."""
    entry[NOTES] = {**entry.get(NOTES, {}), **notes}
    return entry


def is_converted_noise(entry: Entry) -> bool:
    return "rate" in entry.get(NOTES, {})


def without_notes(job: Mapping[str, Any]) -> Entry:
    """A copy of a job with no notes on itself or its gates."""

    def bare(entry: Mapping[str, Any]) -> Entry:
        return {name: value for name, value in entry.items() if name != NOTES}

    return bare(job) | {"gates": [bare(gate) if NOTES in gate else gate for gate in job["gates"]]}
