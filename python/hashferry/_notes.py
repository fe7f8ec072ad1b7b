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
        notes = self.as_fields()
        if gates:
            note(gates[0], instructions=instructions)
        else:
            gates = [{"block": []}] * bool(notes)
        if notes:
            note(gates[0], opens=notes[NOTES])
            note(gates[-1], last=True)
        return gates


def with_marked_ends(job: Mapping[str, Any]) -> list[Entry]:
    """A job's gates. If an edit has taken the mark from an end of its circuit, the end of the list gets it."""
    gates, notes = list(job["gates"]), notes_of(job)
    marks = [gate.get(NOTES) or {} for gate in gates]
    if notes and not any(mark.get("opens") == notes for mark in marks):
        gates.insert(0, note({"block": []}, opens=notes))
    if notes and not any(mark.get("last") for mark in marks):
        gates.append(note({"block": []}, last=True))
    return gates


def notes_of(job: Mapping[str, Any]) -> Entry:
    """The notes on a whole job, or else their copy on its first gate."""
    copies = ((gate.get(NOTES) or {}).get("opens") for gate in job["gates"])
    return job.get(NOTES) or next(filter(None, copies), {})


def noise_parameter(job: Mapping[str, Any]) -> int | None:
    """The place of a converted job's `noise_factor` among its parameters."""
    tied = (gate.get("parameter") for gate in job["gates"] if (gate.get(NOTES) or {}).get("rate") == "factored")
    place = notes_of(job).get("noise_parameter", next(tied, None))
    return None if place is None else int(place)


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
