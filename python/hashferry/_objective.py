"""A job as a function for any optimiser. It builds again by itself, and can gain gates."""

import hashlib
import json
import os
import warnings
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal

import numpy as np
from numpy.typing import ArrayLike

from hashferry._angles import Angles
from hashferry._builds import LIMITS, MovingJob, sample_of
from hashferry._copies import HasOwnRanks, in_free_folder
from hashferry._descent import Sample, Vector
from hashferry._driver import (
    MOST_GROWTH,
    BadCallError,
    PauliResult,
    doubts_of,
    fields_of,
    job_text,
    plain_entries,
)
from hashferry._native import AccuracyWarning, BudgetError, InputError, UsageError, pauli_strings
from hashferry._notes import noise_parameter
from hashferry._strings import first_clash, in_blocks

Entry = dict[str, Any]
Generator = Sequence[Mapping[str, Any]]
Side = Literal["start", "end"]

# The job has room for so many more parameters, and for at least twice its needs whenever it has to start again.
SPARE_PARAMETERS = 1024

# A wider job takes no other gates, since its keys have room only for its own.
MOST_QUBITS = 1024


class Objective(HasOwnRanks):
    """The value and the gradient of a `pauli` job at any point, however far from the last.

    Where a point has strayed, it answers with a new build. So it can be given to any optimiser, as in
    `scipy.optimize.minimize(objective, objective.parameters, jac=True)`. The value steps a little at each build.

    Each build is a little beside its point, since one at the point can lack slopes. It reads the errors at each build
    and as the point moves on, and gives an `AccuracyWarning` for each kind of doubt that a `PauliJob` would have.

    The arguments are those of `PauliJob`. With a `dir`, each of its launches has a folder there. Threads take turns.
    A copy, as in an optimiser's workers, starts ranks of its own at its first call.
    The `noise_factor` of a converted job has a slope of 0 here, and only `evaluate` takes another one.
    On several hosts it runs the job as it is, since the others have that, and so takes no further gates.
    """

    builds: int
    """How many it has made."""

    def __init__(self, job: str | os.PathLike[str] | Mapping[str, Any], processes: int, **options: Any) -> None:
        self._processes, self._options, self._fields = processes, options, fields_of(job)
        self._point = np.array(self._fields.get("parameters") or [], np.float64)
        if self._fields.get("gradient") is False:
            raise UsageError("the job has no gradient, and an `Objective` needs one")
        self._shared_job = job if has_other_hosts(options) else None
        if self._shared_job is not None and self._fields.get("errors") is False:
            raise UsageError('on several hosts, an `Objective` needs the errors; take "errors": false out of the job')
        self._fields.pop("evaluate_at", None)
        self._takes_gates = isinstance(qubits := self._fields.get("qubits"), int) and qubits <= MOST_QUBITS
        self.builds = 0
        self._own_point = self._point
        # A point needs its build until it has been answered.
        super().__init__()
        self._is_closed = self._is_copy = False
        self._last: Sample | None = None
        self._job: MovingJob | None = None
        self._angles, self._told_doubts = Angles(self._fields), set[str]()
        self._built_at = self._point
        # The point that the build is beside, if calls can use it, and the latest whose errors it has given.
        self._built_for: Vector | None = None
        self._judged: tuple[Vector, list[str]] | None = None
        self._has_own_gates = True
        if self._shared_job is None:
            self._build_beside(self._fields["gates"], self._point, 0, is_first=True)
            self._built_for = self._point
        else:
            self._start(self._fields["gates"], self._point)
            self._note_build_at(self._point)

    def __getstate__(self) -> dict[str, Any]:
        """A copy has no build, and makes one when it needs it."""
        lacks_build = {"_built_for": None, "_last": None, "_judged": None, "_has_own_gates": False}
        own = {"_fields": dict(self._fields), "_told_doubts": set(self._told_doubts)}
        return {**super().__getstate__(), **lacks_build, **own, "_is_copy": True}

    @property
    def parameters(self) -> Vector:
        """A copy of the latest point, with a 0 for each gate that was added since."""
        return self._point.copy()

    @property
    def fields(self) -> Entry:
        """The job with the gates that were added, at the latest point."""
        return {**self._fields, "gates": list(self._fields["gates"]), "parameters": self._point.tolist()}

    @property
    def pid(self) -> int:
        """The launcher's process id."""
        self._leave_parents_job()
        return self._running().pid

    def __call__(self, parameters: ArrayLike) -> tuple[float, Vector]:
        """The value at a point, and its gradient."""
        with self._own_lock():
            point = self._checked(parameters)
            held = self._held_places(point)
            if self._last is None or not np.array_equal(point, self._last.point):
                found = self._sample_if_trusted(point)
                if found is None:
                    self._build_beside(self._fields["gates"], point, 0)
                    self._built_for = point
                    self._judge_build(point)
                    found = self._sample(point)
                found.slopes[held] = 0
                self._last = found
            self._point = point
            self._tell_doubts()
            return self._last.value, self._last.slopes[: len(point)].copy()

    def value(self, parameters: ArrayLike) -> float:
        return self(parameters)[0]

    def gradient(self, parameters: ArrayLike) -> Vector:
        return self(parameters)[1]

    def evaluate(self, parameters: ArrayLike | None = None) -> PauliResult:
        """All that a build at this point gives there, the errors too. By default that is the latest point."""
        with self._own_lock():
            point = self._checked(self._point if parameters is None else parameters)
            if not (self._has_own_gates and np.array_equal(point, self._built_at)):
                self._build(self._fields["gates"], point)
                self._note_build_at(point)
            self._point, found = point, vars(self._running().evaluate(self._padded(point)))
        of_slopes = (name for name in found if name.startswith("gradient") and found[name] is not None)
        return PauliResult(**{**found, **{name: found[name][: len(point)] for name in of_slopes}})

    def for_jax(self) -> Callable[[Any], Any]:
        """The value as a function that JAX can compile, map and differentiate once. It keeps this objective alive."""
        import jax

        recast = jax.lax.bitcast_convert_type

        def both(point: Any) -> Any:
            kind = point.dtype

            # It may run on a thread that lacks the caller's `enable_x64`, so numbers travel as bytes.
            def call(given: Any, _: Any) -> Any:
                value, gradient = self(np.array(given).view(kind)[..., 0].astype(np.float64))
                return np.append(value, gradient).astype(kind)[:, None].view(np.uint8)

            shape = jax.ShapeDtypeStruct((1 + point.size, kind.itemsize), np.uint8)
            # The point itself goes too. JAX then refuses a second derivative, which it would take for 0 with bytes.
            found = jax.pure_callback(call, shape, recast(point, np.uint8), point, vmap_method="sequential")
            numbers = recast(found, kind)
            return numbers[0], numbers[1:]

        def with_slope(points: Any, directions: Any) -> tuple[Any, Any]:
            value, gradient = both(points[0])
            return value, gradient @ directions[0]

        function = jax.custom_jvp(lambda point: both(point)[0])
        function.defjvp(with_slope)

        def value(parameters: Any) -> Any:
            point = jax.numpy.asarray(parameters)
            # An error in the callback would come wrapped, and perhaps only later.
            self._checked(np.zeros(point.shape, complex if jax.numpy.iscomplexobj(point) else float))
            return function(point.astype(jax.numpy.result_type(point, float)))

        return value

    def pool_slopes(self, pool: Iterable[Generator], parameters: ArrayLike | None = None, *, at: Side) -> Vector:
        """The slope at θ = 0 that `exp(-iθG/2)` would have at one end, for each G. It takes one build.

        Each G is a list of terms, like the job's observable. The point is the latest unless given.
        """
        with self._own_lock():
            point, pool = self._checked(self._point if parameters is None else parameters), list(pool)
            gates = [gate for number, own in enumerate(pool, len(point)) for gate in self._rotations(own, number)]
            self._build_beside(self._joined(gates, at), point, len(pool))
            self._judge_build(point)
            self._point, found = point, self._sample(point)
            self._tell_doubts()
            return found.slopes[len(point) : len(point) + len(pool)]

    def add(self, generator: Generator, *, at: Side) -> None:
        """Adds the gate `exp(-iθG/2)`, whose θ is a new last parameter. The strings of G must commute.

        At the "start" it acts after the job's `preparation` and before all other gates, and at the "end" after all.
        """
        generator = list(generator)
        if clash := first_clash([{"pauli": string} for string in self._strings(terms_of(generator))]):
            raise BadCallError(f"the generator's strings {clash} do not commute; add it in several steps")
        with self._own_lock():
            gates, point = self._joined(self._rotations(generator, len(self._point)), at), np.append(self._point, 0.0)
            self._build_beside(gates, self._point, 1)
            self._fields["gates"], self._point = gates, point
            self._angles, self._built_for, self._has_own_gates = Angles(self.fields), point, True

    def _held_places(self, point: Vector) -> list[int]:
        """An optimiser would find any value by changing the noise."""
        if (place := noise_parameter(self._fields)) is None:
            return []
        # JAX rounds it to 32 bits.
        if np.float32(point[place]) != np.float32(self._own_point[place]):
            raise BadCallError(
                f"parameter {place} is the job's noise_factor, which must stay {self._own_point[place]} in a search. "
                "`evaluate` takes any. For an optimiser that moves it, convert the circuit with no noise_factor"
            )
        return [place]

    def _strings(self, terms: list[Entry]) -> list[str]:
        """In one spelling, so that they can be compared."""
        try:
            return pauli_strings(json.dumps(terms).encode(), int(self._fields["qubits"]))
        except InputError as error:
            raise BadCallError(f"the generator: {error}") from None

    def _rotations(self, generator: Generator, parameter: int) -> list[Entry]:
        gates = terms_of(generator)
        for gate, string in zip(gates, self._strings(gates), strict=True):
            spelling = {"pauli": string} if gate.get("pauli") is not None else {}
            gate.update(spelling, parameter=parameter, scale=gate.pop("coefficient"))
        gates = [gate for gate in gates if gate.get("pauli") or gate.get("majorana")]
        # Under a limit, a block keeps the number of particles.
        return in_blocks(gates) if any(self._fields.get(name) is not None for name in LIMITS) else gates

    def _joined(self, gates: list[Entry], at: Side) -> list[Entry]:
        if self._shared_job is not None:
            raise UsageError("an `Objective` on several hosts takes no further gates, since the others have its job")
        own = list(self._fields["gates"])
        if at not in ("start", "end"):
            raise BadCallError(f'at is "start" or "end", not {at!r}')
        may_make_state = any("gate" in gate or "angle" in gate for gate in own)
        if at == "start" and may_make_state and self._fields.get("preparation") is None:
            raise BadCallError(
                "that goes before all gates, and the job does not say whether some of those make the state. Move any "
                'that do to its "preparation", which takes Clifford gates, or give it "preparation": [] if none does'
            )
        return gates + own if at == "start" else own + gates

    def _build_beside(self, gates: list[Entry], point: Vector, zeros: int, *, is_first: bool = False) -> None:
        """So many more parameters are 0. Where terms cancel, a build at the very point can be far smaller."""
        beside, own = (np.append(numbers, np.zeros(zeros)) for numbers in (self._angles.beside(point), point))
        try:
            (self._start if is_first else self._build)(gates, beside)
            self._built_at = beside
        except BudgetError:
            if np.array_equal(beside, own):
                raise
            (self._start if self._job is None else self._build)(gates, own)
            self._built_at = own
            text = "a build beside the point does not fit in memory, so the objective's gradient may lack slopes"
            warnings.warn(text, AccuracyWarning, stacklevel=3)
        self._has_own_gates = gates is self._fields["gates"]

    def _note_build_at(self, point: Vector) -> None:
        """The latest build has the job's gates. One at the very point serves no calls, unless it could lack nothing."""
        self._has_own_gates = True
        self._built_for = point if np.array_equal(self._built_at, self._angles.beside(point)) else None

    def _build(self, gates: list[Entry], point: Vector) -> None:
        """On the same ranks, unless there are none, or they have no room for so many parameters, or take no gates."""
        if self._is_closed:
            raise UsageError("the objective is closed")
        self._built_for = self._last = self._judged = None
        self._built_at, self._has_own_gates = point, False
        other = {} if gates is self._launched_gates else {"gates": gates, "absorb": bool(self._fields.get("absorb"))}
        if self._job is None or len(point) > self._room or (other and not self._takes_gates):
            return self._start(gates, point)
        self._running().build({"build": self._padded(point).tolist(), **other})
        self.builds += 1

    def _start(self, gates: Any, point: Vector) -> None:
        # Gates that are refused must leave the old job running.
        if self._job is not None:
            try:
                fields_of({**self._fields, "gates": gates, "parameters": point})
            except InputError as error:
                raise BadCallError(str(error)) from None
        self._end_job()
        self._launched_gates = gates
        if self._shared_job is not None:
            if self._is_copy:
                raise UsageError("an `Objective` on several hosts cannot be copied, since the others run only one job")
            self._room, self._job = len(point), MovingJob(self._shared_job, self._processes, **self._options)
            self.builds += 1
            return
        self._room = max(len(point) + SPARE_PARAMETERS, 2 * len(point))
        # Without the errors there would be no growth. No call then asks for more than that.
        fields = {**self._fields, "gates": gates, "parameters": self._padded(point), "errors": True}
        fields["takes_gates"] = self._takes_gates
        self._job = self._launched(fields)
        self.builds += 1

    def _launched(self, fields: Entry) -> MovingJob:
        def launch(folder: Path | None) -> MovingJob:
            return MovingJob(fields, self._processes, **{**self._options, "dir": folder})

        if self._options.get("dir") is None:
            return launch(None)
        folder = Path(self._options["dir"], f"job-{hashlib.sha256(job_text(fields).encode()).hexdigest()[:16]}")
        # The original resumes its folder, so it must not pass over one that is in use.
        return in_free_folder(folder, launch) if self._is_copy else launch(folder)

    def _running(self) -> MovingJob:
        if self._job is None:
            raise UsageError("the objective is closed" if self._is_closed else "its ranks start at its next call")
        return self._job

    def _sample(self, point: Vector) -> Sample:
        """Errors can take many times as long as a replay, so small steps go by the latest."""
        job, padded = self._running(), self._padded(point)
        if self._judged is None or self._angles.are_near(point, self._judged[0]):
            return job.sample(padded)._replace(point=point)
        found = job.result(padded)
        self._judged = (point, doubts_of(vars(found)))
        return sample_of(point, found)

    def _judge_build(self, point: Vector) -> None:
        """Its errors at its own point stand for those at the one that it is beside. Growth needs that pass anyway."""
        if self._judged is None and self._fields.get("errors") is not False:
            self._judged = (point, doubts_of(vars(self._running().result(self._padded(self._built_at)))))

    def _sample_if_trusted(self, point: Vector) -> Sample | None:
        """There is none if a new build would do better."""
        if self._built_for is None or self._angles.has_left(self._built_at, point):
            return None
        self._judge_build(self._built_for)
        could_gain = self._fields.get("min_coefficient") is not None and not np.array_equal(point, self._built_for)
        # A build that had strayed before is too coarse, and so would the next be.
        had_strayed, found = "strayed" in self._doubts(), self._sample(point)
        has_strayed = found.growth > MOST_GROWTH or ("strayed" in self._doubts() and not had_strayed)
        return None if could_gain and has_strayed else found

    def _doubts(self) -> list[str]:
        return [] if self._judged is None else self._judged[1]

    def _tell_doubts(self) -> None:
        """Once for each kind, since a search has many builds."""
        for doubt in self._doubts():
            if doubt not in self._told_doubts:
                self._told_doubts.add(doubt)
                text = f"the objective's value and gradient may be far off: their accuracy is {doubt!r}. "
                warnings.warn(text + "`evaluate` gives a point's errors. Truncate less", AccuracyWarning, stacklevel=3)

    def _padded(self, point: Vector) -> Vector:
        return np.pad(point, (0, self._room - len(point)))

    def _checked(self, parameters: ArrayLike) -> Vector:
        point = np.asarray(parameters).astype(np.float64, casting="same_kind")
        if point.shape != self._point.shape:
            raise BadCallError(f"the objective's parameters have shape {self._point.shape}, not {point.shape}")
        if not np.isfinite(point).all():
            raise BadCallError(f"the parameters must be finite, not {point}")
        return point

    def close(self) -> None:
        """Ends the ranks."""
        self._is_closed = True
        self._end_job()

    def _end_job(self) -> None:
        job, self._job = self._job, None
        if job is not None:
            job.close()

    def __enter__(self) -> "Objective":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def has_other_hosts(options: Mapping[str, Any]) -> bool:
    """Whether the options of a `PauliJob` name any, or `srun` does."""
    given = {word.partition("=")[0] for word in options.get("options", ())}
    is_alone = options.get("machines") is not None or "--machines" in given
    is_step = os.environ.get("SLURM_STEP_NUM_TASKS", "1") != "1"
    return bool(given & {"--hosts", "--hostfile"}) or (is_step and not is_alone)


def terms_of(generator: Generator) -> list[Entry]:
    """A copy of its terms."""
    terms = list(generator)
    if not all(isinstance(term, Mapping) and "coefficient" in term for term in terms):
        raise BadCallError(
            'a generator is a list of terms, each with a string and a "coefficient". `hashferry.qiskit.terms` and '
            "`hashferry.openfermion.terms` make one of an operator"
        )
    return plain_entries(terms)
