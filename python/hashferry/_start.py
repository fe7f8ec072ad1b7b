"""What may be added to a converted circuit: other fields of its job, and steps."""

import contextlib
import operator
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

from hashferry._native import InputError
from hashferry._strings import qubits_of

# These mean the same whatever the converter has seen. Any other field must have its check in `GuardedQubits`.
NEUTRAL_FIELDS = {"kind", "qubits", "observable", "parameters", "evaluate_at", "gradient", "check", "absorb", "errors"}
NEUTRAL_FIELDS |= {"error_terms", "min_coefficient", "max_weight", "max_length", "max_terms", "slope_floor"}
NEUTRAL_FIELDS |= {"estimate"}


class ConvertedNoise(dict[str, Any]):
    """A channel that the converter has made. A user who writes one has chosen its rate."""

    has_factor = False


class GuardedQubits(int):
    """The `qubits` of a job whose gates do not show all that is known of its start and its end.

    Users add fields to a converted job, and steps come later still. This goes with the count, which they keep.
    """

    are_moved: bool = False
    """A transpiler starts them in other places, and nobody has said which numbers are meant."""
    resets: dict[int, str]
    """Those that the circuit's resets took to be 0 already, with the place of each."""
    earlier_resets: dict[int, str]
    """The same for the preparation."""
    end_moved: bool = False
    """A transpiler ends them in other places, and nobody has said which numbers are meant."""
    measurements: dict[int, str]
    """Those that the circuit measures at its end, with the place of each."""
    noise_factor: int | None = None
    """The parameter that multiplies every rate."""
    other_terms: object = None
    """The job's list of terms, unless those are the caller's, one for one."""
    own_gates: tuple[Mapping[str, Any], ...] = ()
    """Those of the converted circuit."""

    def check_field(self, job: Mapping[str, Any], name: str) -> None:
        what, value = f"its {name}", job[name]
        match name:
            case "gates":
                self._check_rates(value)
                self._check_joined(tuple(value))
            case "initial_state":
                self._check(set(map(int, value)), what, {**self.resets, **self.earlier_resets})
            case "preparation":
                self.check_gates(value, what)
            case "pool":
                self.check_gates([term for candidate in value for term in candidate], what)
            case "states":
                for state in value:
                    turned = {qubit for qubit, vector in enumerate(state) if tuple(vector) != (0, 0, 1)}
                    is_uniform = len(set(map(tuple, state))) == 1
                    self._check(turned & self.resets.keys() if is_uniform else turned, "one of its states", self.resets)
            case "overlaps" | "otocs" | "operator" | "weights":
                self._check_operator(name, value)
            case "term_values":
                if self.other_terms is not None and job.get("observable") == self.other_terms:
                    raise InputError(
                        "the job's terms may not be the observable's own; give term_values=True to hashferry.qiskit.job"
                    )
            case "takes_gates":
                if value:
                    raise InputError("this converted job cannot take other gates, since nothing would check them")
            case "values_of_last":
                pass  # The gates check it.
            case _:
                raise InputError(f"a converted job has no field {name!r}")

    def _check_operator(self, name: str, value: Any) -> None:
        """These read the whole evolved operator, which any reset changes. Only the weights name no qubits."""
        if name != "weights" and len(value) == 0:
            return
        if self.resets:
            raise InputError(
                f"{self.resets[min(self.resets)]} cannot be expressed, since {name!r} reads the whole operator"
            )
        self._check(set() if name == "weights" else set(range(self)), repr(name), {})

    def _check_joined(self, gates: tuple[Mapping[str, Any], ...]) -> None:
        """Gates before or after the circuit's own are as steps."""
        own, count = self.own_gates, len(self.own_gates)

        def starts(are_same: Callable[[object, object], bool]) -> Iterator[int]:
            places = range(len(gates) - count + 1)
            return (start for start in places if all(are_same(gate, gates[at]) for at, gate in enumerate(own, start)))

        # A step may equal the circuit. If both are copies, either could be which.
        found = list(starts(operator.is_)) or list(starts(operator.eq))
        if found:
            self.check_step(gates[: found[-1]], is_at_end=False)
            self.check_step(gates[found[0] + count :], is_at_end=True)

    def _check_rates(self, gates: Iterable[Mapping[str, Any]]) -> None:
        channels = [gate for gate in gates if isinstance(gate, ConvertedNoise)]
        if self.noise_factor is None and any(gate.has_factor for gate in channels):
            raise InputError("a step was converted with noise_factor=True, but its job has no noise_factor")
        if self.noise_factor is not None and any(gate.get("parameter") != self.noise_factor for gate in channels):
            raise InputError(
                "the job's noise_factor would miss some rates. Convert a step with "
                "hashferry.qiskit.gates(step, circuit.parameters, noise=model, noise_factor=True)"
            )

    def check_gates(self, gates: Iterable[Mapping[str, Any]], what: str) -> None:
        with contextlib.suppress(TypeError, ValueError, AttributeError):
            self._check({qubit for gate in gates for qubit in qubits_of(gate)}, what, self.resets)

    def check_step(self, gates: Iterable[Mapping[str, Any]], *, is_at_end: bool) -> None:
        with contextlib.suppress(TypeError, ValueError, AttributeError):
            self._check_rates(gates)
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


def check_fields(job: object) -> None:
    """Refuses a field of a converted job that would not mean what its caller meant."""
    if not isinstance(job, Mapping):
        return
    guard, check_series = guard_of(job), getattr(job.get("gates"), "check_series", None)
    for name, value in job.items():
        if name in NEUTRAL_FIELDS or value is None or value is False:
            continue
        # The launcher names a field of the wrong form.
        with contextlib.suppress(TypeError, ValueError, AttributeError):
            if name == "values_of_last" and check_series is not None:
                check_series(value)
            if guard is not None:
                guard.check_field(job, name)


def guard_of(job: object) -> GuardedQubits | None:
    qubits = job.get("qubits") if isinstance(job, Mapping) else None
    return qubits if isinstance(qubits, GuardedQubits) else None
