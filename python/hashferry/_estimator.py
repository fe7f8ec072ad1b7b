"""Qiskit's Estimator interface, on the ranks of one `pauli` job."""

import functools
import hashlib
import inspect
import math
import uuid
import warnings
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np
from qiskit.circuit import QuantumCircuit
from qiskit.primitives import BaseEstimatorV2, BasePrimitiveJob, DataBin, PrimitiveResult, PubResult
from qiskit.primitives.containers.estimator_pub import EstimatorPub, EstimatorPubLike
from qiskit.primitives.containers.object_array import object_array
from qiskit.primitives.containers.observables_array import ObservablesArray
from qiskit.providers import JobStatus
from qiskit.quantum_info import PauliList, SparseObservable, SparsePauliOp

import hashferry.qiskit
from hashferry._copies import HasOwnRanks, in_free_folder
from hashferry._driver import PauliJob, PauliResult, job_text
from hashferry._native import AccuracyWarning, InputError
from hashferry._notes import without_notes
from hashferry._qiskit_steps import DEFAULT_FORMULAS
from hashferry._qiskit_terms import paulis, terms

Entry = dict[str, Any]
ReadPub = tuple[EstimatorPub, list[list[Entry]]]

OPTIONS = [name for name, own in inspect.signature(PauliJob).parameters.items() if own.kind is own.KEYWORD_ONLY]
FIELDS = ["min_coefficient", "max_weight", "max_length", "max_terms", "errors", "estimate", "noise"]

# A key has room for a multiple of so many qubits, so the same ranks serve narrower circuits at no cost.
WORD_QUBITS = 32
# The keys of a wider job have room only for its own circuit.
MOST_SHARED_QUBITS = 1024
# Requests wait as text, so those that go together have about so many gates.
GATES_AT_ONCE = 100_000


class SilentJob(PauliJob):
    """A job warns only once, but each call of an Estimator may have other circuits."""

    def _tell_doubts(self, replies: object, stacklevel: int) -> None:
        pass

    def has_ended(self) -> bool:
        return self._launcher.process.poll() is not None


class Estimator(HasOwnRanks, BaseEstimatorV2):  # type: ignore[misc]
    """Expectations by Pauli propagation, for code that was written for any other `BaseEstimatorV2`.

    `fields` are a job's cut-offs, such as `min_coefficient`, and the options of `PauliJob`, such as `memory`. Each
    value is propagated by itself. `stds` holds its estimated error, or its bound where it has none, and no standard
    deviation. `estimate=False` leaves the bounds in half the time, and with `errors=False` they are NaN. A PUB's
    precision changes no value: an `AccuracyWarning` says if an error exceeds it.

    The ranks start at the first `run`, and stay until `close`. With a `dir`, each of its jobs has a folder there.
    A copy has ranks of its own.
    """

    def __init__(self, processes: int, *, default_precision: float = 0.0, **fields: Any) -> None:
        if unknown := fields.keys() - {*FIELDS, *OPTIONS}:
            raise InputError(f"an Estimator takes no {min(unknown)!r}; it takes {', '.join(FIELDS + OPTIONS)}")
        self._options = {name: fields.pop(name) for name in OPTIONS if name in fields}
        fields.setdefault("estimate", fields.get("errors") is not False)
        HasOwnRanks.__init__(self)
        self._processes, self._fields = processes, fields
        self._job: SilentJob | None = None
        self._job_text = ""
        self.default_precision = default_precision

    @property
    def pid(self) -> int | None:
        """The launcher's process id, while the ranks run."""
        self._leave_parents_job()
        return None if self._job is None else self._job.pid

    def run(self, pubs: Iterable[EstimatorPubLike], *, precision: float | None = None) -> "FinishedJob":
        """Returns once all values are known, so that Ctrl-C and warnings reach the caller."""
        read = [read_pub(pub, self.default_precision if precision is None else precision) for pub in pubs]
        circuits = {id(pub.circuit): pub.circuit for pub, _ in read}
        formulas: list[str] = []
        token = DEFAULT_FORMULAS.set(formulas)
        try:
            jobs = {name: self._for_all_points(circuit) for name, circuit in circuits.items()}
            results = self._run_pubs(read, jobs)
        finally:
            DEFAULT_FORMULAS.reset(token)
        if formulas:
            warnings.warn(
                f"{formulas[0]} takes one step of LieTrotter, as it does once it is transpiled. "
                "StatevectorEstimator may take the exact exponential; for that, give the gate a finer synthesis",
                stacklevel=2,
            )
        for (pub, _), result in zip(read, results, strict=True):
            if doubt := doubt_of(result, pub.precision):
                warnings.warn(doubt, AccuracyWarning, stacklevel=2)
        return FinishedJob(PrimitiveResult(results, metadata={"version": 2}))

    def _for_all_points(self, circuit: QuantumCircuit) -> Entry | None:
        """None if it may yet be expressed once its parameters have values, as with an angle that is not linear."""
        try:
            return self._converted(circuit)
        except InputError:
            if circuit.num_parameters == 0:
                raise
            return None

    def _converted(self, circuit: QuantumCircuit) -> Entry:
        # A PUB's observables are on the circuit's own qubits, whether or not it was transpiled.
        point = np.zeros(circuit.num_parameters)
        fields = hashferry.qiskit.job(circuit, identity(circuit.num_qubits), point, laid_out=True, **self._fields)
        # Nothing is added to it, and the notes of one circuit would keep another off the same ranks.
        return without_notes(fields)

    def _run_pubs(self, read: list[ReadPub], jobs: dict[int, Entry | None]) -> list[PubResult]:
        with self._own_lock():
            try:
                return [self._run_pub(pub, jobs[id(pub.circuit)], observables) for pub, observables in read]
            except hashferry.Error:
                if self._job is not None and self._job.has_ended():
                    self.close()
                raise

    def _run_pub(self, pub: EstimatorPub, fields: Entry | None, observables: list[list[Entry]]) -> PubResult:
        circuit, count = pub.circuit, pub.circuit.num_parameters
        points = pub.parameter_values.as_array(circuit.parameters).reshape(pub.parameter_values.size, count).tolist()
        places = (np.arange(own.size).reshape(own.shape) for own in (pub.observables, pub.parameter_values))
        pairs = list(np.broadcast(*places))
        if fields is not None:
            found = self._evaluate(fields, [(observables[one], points[other]) for one, other in pairs])
        else:
            wanted: dict[int, list[int]] = {}
            for one, other in pairs:
                wanted.setdefault(other, []).append(one)
            known: dict[tuple[int, int], PauliResult] = {}
            for other, ones in wanted.items():
                bound = self._converted(circuit.assign_parameters(points[other]))
                own = self._evaluate(bound, [(observables[one], []) for one in ones])
                known |= {(one, other): result for one, result in zip(ones, own, strict=True)}
            found = [known[pair] for pair in pairs]

        def gathered(name: str, kind: type) -> Any:
            return np.array([getattr(result, name) for result in found], kind).reshape(pub.shape)

        bounds, estimates = gathered("value_error", float), gathered("value_estimated_error", float)
        data = DataBin(evs=gathered("value", float), stds=np.asarray(np.fmin(estimates, bounds)), shape=pub.shape)
        metadata = {"target_precision": pub.precision, "circuit_metadata": circuit.metadata, "value_error": bounds}
        labels = {name: gathered(name, object) for name in ("accuracy", "verdict")}
        return PubResult(data, {**metadata, **labels, "kept": gathered("kept", float)})

    def _evaluate(self, fields: Entry, wanted: list[tuple[list[Entry], list[float]]]) -> list[PauliResult]:
        fields = {**fields, "gradient": False, "absorb": False}
        others = [{"observable": own, "gates": fields["gates"], "parameters": point} for own, point in wanted]
        if fields["qubits"] > MOST_SHARED_QUBITS:
            return [self._started({**fields, **other}).evaluate() for other in others]
        qubits = WORD_QUBITS * math.ceil(fields["qubits"] / WORD_QUBITS)
        job = self._started({**fields, "qubits": qubits, "observable": [], "gates": [], "parameters": []})
        step = 1 + GATES_AT_ONCE // (1 + len(fields["gates"]) + max((len(own) for own, _ in wanted), default=0))
        return [one for first in range(0, len(others), step) for one in job.others(others[first : first + step])]

    def _started(self, fields: Entry) -> PauliJob:
        text = job_text(dict(sorted(fields.items())))
        if self._job is None or text != self._job_text:
            self.close()
            self._job, self._job_text = self._launched(fields, text), text
        return self._job

    def _launched(self, fields: Entry, text: str) -> SilentJob:
        if (folder := self._options.get("dir")) is None:
            return SilentJob(fields, self._processes, **self._options)
        folder = Path(folder, f"job-{hashlib.sha256(text.encode()).hexdigest()[:16]}")
        return in_free_folder(folder, lambda own: SilentJob(fields, self._processes, **{**self._options, "dir": own}))

    def close(self) -> None:
        """Ends the ranks. A later `run` starts new ones."""
        with self._own_lock():
            job, self._job = self._job, None
            if job is not None:
                job.close()

    def __enter__(self) -> "Estimator":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class FinishedJob(BasePrimitiveJob):  # type: ignore[misc]
    """What `Estimator.run` returns."""

    def __init__(self, result: PrimitiveResult) -> None:
        super().__init__(str(uuid.uuid4()))
        self._result = result

    def result(self) -> PrimitiveResult:
        return self._result

    def status(self) -> JobStatus:
        return JobStatus.DONE

    def done(self) -> bool:
        return True

    def running(self) -> bool:
        return False

    in_final_state, cancelled, cancel = done, running, running


def doubt_of(result: PubResult, precision: float | None) -> str | None:
    verdicts = result.metadata["verdict"]
    if precision and (error := np.max(result.data.stds, initial=0)) > precision:
        return f"a value may be off by {error:.2g}, and the precision is {precision}; truncate less"
    if "not_converged" in verdicts:
        return "a value has not converged, since the cut-offs drop too much, and `stds` has its bound; truncate less"
    if "unknown" in result.metadata["accuracy"]:
        return "the accuracy of a value is unknown, since the cut-offs drop too much for a useful bound; truncate less"
    return None


def read_pub(given: EstimatorPubLike, precision: float | None) -> ReadPub:
    """With the terms of each observable. Qiskit would drop coefficients under 1e-8, so it sees only their shape."""
    if not isinstance(given, tuple | list) or len(given) < 2 or isinstance(given[1], ObservablesArray):
        pub = EstimatorPub.coerce(given, precision)
        labels = pub.observables.reshape(pub.observables.size).tolist()
        return pub, [terms(SparseObservable.from_list(list(own.items()))) for own in labels]
    circuit, observables = given[0], object_array(given[1], list_types=(PauliList,))
    operators = [paulis(own) for own in observables.flat]
    stand_ins = np.reshape(["I" * own.num_qubits for own in operators], observables.shape).tolist()
    return EstimatorPub.coerce((circuit, stand_ins, *given[2:]), precision), list(map(terms, operators))


@functools.cache
def identity(qubits: int) -> SparsePauliOp:
    return SparsePauliOp("I" * qubits)
