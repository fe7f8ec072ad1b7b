"""A `pauli` job as a function, for optimisers."""

import contextlib
import dataclasses
import json
import os
import tempfile
import warnings
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal

import numpy as np
from numpy.typing import ArrayLike, NDArray

from hashferry._launcher import DROPPED_SECONDS, JobError, Launcher, Reply
from hashferry._native import AccuracyWarning, BudgetError, InputError, UsageError, check_job
from hashferry._notes import with_marked_ends
from hashferry._pipes import LINES_AHEAD, above_standard_streams
from hashferry._strings import real

Accuracy = Literal["exact", "estimated", "strayed", "unknown"]
Verdict = Literal["exact", "estimated", "strayed", "not_converged"]

# How the launcher's last words begin if each line has had an error.
ALL_REFUSED = "no line of the points could be used"

# A point whose growth is larger has strayed.
MOST_GROWTH = 3

# A build may be doubted at its own point, and that must not hide that it has gone stale. So that is a kind of its own.
DOUBTS = {
    "stale": f"the point has left what the job's build can answer: its `growth` is over {MOST_GROWTH}, so the value "
    "and the gradient may be far off. `job.rebuild(point)` builds there, and `hashferry.minimize` does so by itself",
    "strayed": "the point has left what the job's build can answer, so the value and the gradient may be far off. "
    "`job.evaluate(point)` gives their errors, and `job.rebuild(point)` builds there. At its own point, truncate less. "
    "If terms cancel there, slopes need a build about 0.05 away, which `Objective` and `minimize` make by themselves",
    "unknown": "the accuracy of this answer is unknown: the cut-offs drop too much for its error to be bounded, "
    "or the job's `dir` holds it without one. Truncate less. `estimate=True` gives a likely error, which is no bound",
    "not_converged": "the value has not converged: the cut-offs drop too much for its error to be estimated. "
    "Truncate less",
}

# How the launcher's log says the same.
LOGGED_DOUBTS = ("accuracy is unknown", "what the build can answer", "has not converged")


@dataclasses.dataclass(frozen=True)
class PauliResult:
    """All that a job gives at one point. What it was not asked for is `None`."""

    value: float
    gradient: NDArray[np.float64] | None = None
    fresh_value: float | None = None
    """With `check`, the value by this point's own pairs. It differs from `value` by what the build lacks here."""
    dropped: float | None = None
    """With `check` or with no gradient, the norm of what truncation drops even with this point's own pairs."""
    values: NDArray[np.float64] | None = None
    """One for each of `values_of_last`."""
    slopes: NDArray[np.float64] | None = None
    """One for each candidate of the `pool`."""
    steps: int = 0
    """The steps that the circuit had grown by."""
    operator: str | None = None
    """The name of the `operator` that was written, for `operator_parts`."""
    value_error: float | None = None
    """How far `value` may be from that of the untruncated circuit. The next four say the same of their numbers."""
    gradient_error: NDArray[np.float64] | None = None
    fresh_value_error: float | None = None
    values_error: NDArray[np.float64] | None = None
    slopes_error: NDArray[np.float64] | None = None
    kept: float | None = None
    """The share of the observable's squared norm, its constant aside, that truncation has kept."""
    accuracy: Accuracy | None = None
    """Whether the errors are rounding alone, estimates, estimates at a point too far from the build, or mere limits."""
    earlier_rules: bool = False
    """An earlier release has stored it, under other rules of truncation than today's."""
    overlaps: NDArray[np.float64] | None = None
    """One for each of the job's `overlaps`. A list `_of_last` has a row for each of `values_of_last`."""
    overlaps_error: NDArray[np.float64] | None = None
    overlaps_of_last: NDArray[np.float64] | None = None
    overlaps_of_last_error: NDArray[np.float64] | None = None
    otocs: NDArray[np.float64] | None = None
    otocs_error: NDArray[np.float64] | None = None
    otocs_of_last: NDArray[np.float64] | None = None
    otocs_of_last_error: NDArray[np.float64] | None = None
    states: NDArray[np.float64] | None = None
    states_error: NDArray[np.float64] | None = None
    states_of_last: NDArray[np.float64] | None = None
    states_of_last_error: NDArray[np.float64] | None = None
    weights: NDArray[np.float64] | None = None
    weights_error: NDArray[np.float64] | None = None
    weights_of_last: NDArray[np.float64] | None = None
    weights_of_last_error: NDArray[np.float64] | None = None
    term_values: NDArray[np.float64] | None = None
    """With `term_values`, the value of each entry of the observable, without its coefficient."""
    term_values_error: NDArray[np.float64] | None = None
    most_terms: int | None = None
    """With `max_terms`, the most terms that were counted at one time."""
    min_coefficient: float | None = None
    """With `max_terms`, the cut-off at the end."""
    growth: float | None = None
    """With a gradient and a cut-off, how many times more the build's pairs lose at this point than at their own.
    Over 3, the point has strayed."""
    value_estimated_error: float | None = None
    """With `estimate`, how far `value` is likely to be off. It is `None` unless the verdict is exact or estimated."""
    gradient_estimated_error: NDArray[np.float64] | None = None
    """The same for the slopes, at the build's own point. At any other these are `gradient_error`."""
    verdict: Verdict | None = None
    """With `estimate`, whether there is one, or else whether to build at this point or to truncate less."""


class Standing:
    """What the replies so far say of a job. Only the launcher's thread changes it."""

    def __init__(self) -> None:
        self.terms = self.pairs = self.steps = 0
        self.parameters: list[float] = []
        self.operator: str | None = None
        self.builds = 1
        # Whether it is clear which step the next call follows.
        self.has_place = True

    def begin(self, ready: Reply) -> None:
        self.terms, self.pairs, self.parameters = ready["terms"], ready["pairs"], ready["parameters"]
        self.steps, self.operator = ready.get("grown_steps", 0), ready.get("operator")
        self.has_place = self.steps == 0 and "warning" not in ready

    def note(self, request: object, reply: Reply) -> None:
        if isinstance(request, dict) and "steps" in request:
            self.has_place = "error" not in reply
        if "error" in reply:
            return
        self.operator = reply.get("operator", self.operator)
        if isinstance(request, dict):
            self.builds += "build" in request
            self.terms, self.pairs = reply.get("terms", self.terms), reply.get("pairs", self.pairs)
            self.parameters, self.steps = request.get("build", self.parameters), reply.get("steps", self.steps)


class BadCallError(InputError, ValueError):
    """A method was given bad input. The job stays as it was."""


class PauliJob:
    """A `pauli` job that is built on native ranks, which then stay alive to evaluate it at any point.

    `job` is a job file's path, or its contents as a dict. The other arguments are the options of `hashferry solve`:
    `timeout` is in seconds, and `options` takes any further ones, as on the command line.

    Calling it gives the value and the gradient, as `scipy.optimize.minimize(job, job.parameters, jac=True)` wants
    them, but only near `parameters`: `hashferry.minimize` builds again as it goes. An `AccuracyWarning` says when a
    point has gone too far, and `evaluate` gives the errors.

    A rank that dies is started again, and changes no answer. A call that Ctrl-C has left may still take effect, so the
    properties wait for it.
    """

    summary: dict[str, Any] | None
    """Once the job is closed, what `hashferry solve --json` prints: times, memory, restarts and so on.
    A client has only the count of its `lines`."""

    _expected_warnings: tuple[str, ...] = ()

    def __init__(
        self,
        job: str | os.PathLike[str] | Mapping[str, Any],
        processes: int,
        *,
        dir: str | os.PathLike[str] | None = None,
        memory: int | str | None = None,
        timeout: float | None = None,
        max_restarts: int | None = None,
        machines: int | None = None,
        options: Sequence[str] = (),
    ) -> None:
        named = {"memory": memory, "max_restarts": max_restarts, "machines": machines}
        given = solve_options(processes, dir, timeout, options, named)
        self._start(job, ["solve", "--points=-", "--json", "--tidy", *given])

    @classmethod
    def connect(
        cls,
        job: str | os.PathLike[str] | Mapping[str, Any],
        hosts: str | Iterable[str] = "127.0.0.1",
        *,
        port: int | None = None,
        secret_file: str | os.PathLike[str] | None = None,
        timeout: float | None = None,
    ) -> "PauliJob":
        """Becomes a client of a job that runs under `hashferry solve --serve`. Closing it leaves that job running.

        One of its `hosts` is enough. The secret is in `secret_file`, or else in the variable HASHFERRY_SECRET. A call
        outlasts the loss of any host, and raises `JobError` if the job stops or no host answers for `timeout` seconds.
        Once another client has built elsewhere, points raise `ValueError` until this one calls `rebuild`.
        """
        named = {
            "hosts": hosts if isinstance(hosts, str) else ",".join(hosts),
            "port": port,
            "secret_file": None if secret_file is None else os.fspath(secret_file),
            "timeout": in_milliseconds(timeout),
        }
        client = cls.__new__(cls)
        client._start(job, ["ask", "--json", *as_options(named)])
        return client

    def _start(self, job: str | os.PathLike[str] | Mapping[str, Any], arguments: Sequence[str]) -> None:
        self._standing, self.summary = Standing(), None
        self._has_refused = False
        self._told_doubts: dict[str, int] = {}
        self._launcher = launch(job, arguments, self._standing.note, (*LOGGED_DOUBTS, *self._expected_warnings))
        weakref.finalize(self, self._launcher.close, DROPPED_SECONDS).atexit = False
        ready = self._launcher.ready
        self._standing.begin(ready)
        self._shape = (len(ready["parameters"]),)
        if "warning" in ready:
            warnings.warn(ready["warning"], stacklevel=3)

    def _settled(self) -> Standing:
        self._launcher.settle()
        return self._standing

    @property
    def terms(self) -> int:
        """Those of the build. With no gradient, those at `parameters` after the latest step."""
        return self._settled().terms

    @property
    def pairs(self) -> int:
        return self._settled().pairs

    @property
    def operator(self) -> str | None:
        """The name of the `operator` that was written last, for `operator_parts`."""
        return self._settled().operator

    @property
    def parameters(self) -> NDArray[np.float64]:
        """A copy of the point at which the job was built last."""
        return np.array(self._settled().parameters, dtype=np.float64)

    @property
    def steps(self) -> int:
        """The steps that the next call follows. At first they are all that the job's `dir` holds from earlier runs."""
        return self._settled().steps

    @property
    def pid(self) -> int:
        """The launcher's process id. The ranks descend from it."""
        return self._launcher.process.pid

    def __call__(self, parameters: ArrayLike) -> tuple[float, NDArray[np.float64]]:
        """The value at a point, and its gradient."""
        values, gradients = self._evaluate_all([np.asarray(parameters)])
        return float(values[0]), gradients[0]

    def evaluate_all(self, points: Iterable[ArrayLike]) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """The value at each point, and a row for each gradient. Where memory allows, up to eight share a pass."""
        return self._evaluate_all(points)

    def results(self, points: Iterable[ArrayLike]) -> list[PauliResult]:
        """All that the job gives at each point, the errors too. They share passes as in `evaluate_all`."""
        replies = self._ask([self._checked(point) for point in points])
        self._tell_doubts(replies, stacklevel=3)
        return list(map(result_of, replies))

    def _evaluate_all(self, points: Iterable[ArrayLike]) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        replies = self._ask([self._checked(point) for point in points])
        if any("gradient" not in reply for reply in replies):
            raise UsageError("the job has no gradient; call `evaluate`")
        self._tell_doubts(replies, stacklevel=4)
        gradients = np.array([reply["gradient"] for reply in replies], dtype=np.float64)
        values = np.array([reply["value"] for reply in replies], dtype=np.float64)
        return values, gradients.reshape(len(replies), *self._shape)

    def evaluate(self, parameters: ArrayLike | None = None) -> PauliResult:
        """All that the job gives at a point, which is its own unless given."""
        (reply,) = self._ask([self._checked(self.parameters if parameters is None else parameters)])
        self._tell_doubts([reply], stacklevel=3)
        return result_of(reply)

    def others(self, circuits: Iterable[Mapping[str, Any]]) -> list[PauliResult]:
        """The values of other circuits on the same ranks, in a job with no gradient. The job itself stays as it is.

        Each has an `observable`, `gates` and perhaps `parameters`, and takes the job's qubits, state and cut-offs.
        """
        circuits = list(circuits)
        if any(circuit.get("observable") is None for circuit in circuits):
            raise BadCallError('each circuit needs an "observable"')
        try:
            lines = [job_text(circuit, allow_nan=False).encode() for circuit in circuits]
        except ValueError:
            raise BadCallError("a circuit has a number that is not finite") from None
        # They share no pass, and an interrupted call must see through all that it has sent.
        replies = self._ask(lines, ahead=2)
        self._tell_doubts(replies, stacklevel=3)
        return list(map(result_of, replies))

    def rebuild(self, parameters: ArrayLike, *, slope_floor: float | None = None) -> None:
        """Builds at another point on the same ranks, with the job's own `slope_floor` unless one is given.

        Later answers have the bits of a job that was built there. A build that outgrows the budget raises
        `BudgetError`, and the job goes on with the one that it had.
        """
        if "grown_steps" in self._launcher.ready:
            raise BadCallError("a job with no gradient has no build")
        point = self._checked(parameters)
        floor = {} if slope_floor is None else {"slope_floor": float(slope_floor)}
        self._ask([{"build": point, **floor}])

    def grow(self, gates: Iterable[Mapping[str, Any]], at: Literal["start", "end"] | None = None) -> PauliResult:
        """Adds gates to a job with no gradient, and evaluates at `parameters`.

        At the "start" they act on the state after the `preparation` and before all others. If the last evaluation was
        at `parameters` too, only they are then passed. At the "end" they act last, and all gates are passed again.
        Without `at` they go to the start, and are refused unless their order among the steps is of no account.

        If its `dir` holds steps already, `continue_from` must first say whether these are repeated or added to.
        A step that outgrows the budget raises `BudgetError`, and a bad one `ValueError`. Neither is added.
        """
        if "grown_steps" not in self._launcher.ready:
            raise BadCallError("a job with a gradient cannot grow. `hashferry.Objective` can add a gate to one")
        request = {"grow": plain_entries(gates), "at": at}
        try:
            (reply,) = self._ask([request])
        except (BudgetError, ValueError):
            # The caller now knows that the step was not added.
            if self._standing.has_place:
                self.continue_from(self.steps)
            raise
        self._tell_doubts([reply], stacklevel=3)
        return result_of(reply)

    def continue_from(self, steps: int) -> None:
        """Makes later calls follow the job's first `steps` steps: 0 to repeat them, `job.steps` to add more."""
        had_place = self._settled().has_place
        try:
            self._ask([{"steps": int(steps)}])
        except BadCallError:
            if had_place:
                with contextlib.suppress(BadCallError):
                    self._ask([{"steps": self.steps}])
            raise

    def _tell_doubts(self, replies: Iterable[Reply], stacklevel: int) -> None:
        for reply in replies:
            for doubt in doubts_of(reply):
                if self._told_doubts.get(doubt) != self._standing.builds:
                    self._told_doubts[doubt] = self._standing.builds
                    # Python shows one text once for each line of the caller, so the text names the build.
                    warnings.warn(f"build {self._standing.builds}: {DOUBTS[doubt]}", AccuracyWarning, stacklevel)

    def _ask(self, requests: Sequence[object], ahead: int = LINES_AHEAD) -> list[dict[str, Any]]:
        replies = self._launcher.ask(requests, ahead)
        for reply in replies:
            if "error" in reply:
                if reply.get("out_of_memory"):
                    raise BudgetError(reply["error"])
                self._has_refused = True
                raise BadCallError(reply["error"])
        return replies

    def _checked(self, parameters: ArrayLike) -> object:
        point = np.asarray(parameters).astype(np.float64, casting="same_kind")
        if point.shape != self._shape:
            raise BadCallError(f"the job's parameters have shape {self._shape}, not {point.shape}")
        if not np.isfinite(point).all():
            raise BadCallError(f"the parameters must be finite, not {point}")
        return point.tolist()

    def close(self) -> None:
        """Ends the ranks, and waits until they have gone. Dropping the job, or leaving Python, does the same."""
        try:
            self.summary = self._launcher.close() or self.summary
        except (InputError, JobError) as error:
            # The launcher's status repeats a refusal that the caller has been given already.
            if not (self._has_refused and (isinstance(error, InputError) or str(error).startswith(ALL_REFUSED))):
                raise

    def __enter__(self) -> "PauliJob":
        return self

    def __exit__(self, kind: object, *_: object) -> None:
        # An input that an exception has cut short may well leave the job in doubt.
        with contextlib.suppress(InputError) if kind else contextlib.nullcontext():
            self.close()


def doubts_of(answer: Mapping[str, Any]) -> list[str]:
    """Its keys of `DOUBTS`. An estimate is no bound, so having one takes none away."""
    if (answer.get("growth") or 1) > MOST_GROWTH:
        return ["stale"]
    return [doubt for doubt in DOUBTS if doubt in (answer.get("accuracy"), answer.get("verdict"))]


def result_of(reply: Mapping[str, Any]) -> PauliResult:
    fields = {name: part for name, part in reply.items() if name not in ("terms", "pairs")}
    fields.update({name: np.array(part, np.float64) for name, part in fields.items() if isinstance(part, list)})
    return PauliResult(**fields)


def solve_options(
    processes: int,
    dir: str | os.PathLike[str] | None,
    timeout: float | None,
    options: Sequence[str],
    named: Mapping[str, object],
) -> list[str]:
    named = {
        "processes": processes,
        "dir": None if dir is None else os.fspath(dir),
        "timeout": in_milliseconds(timeout),
        **named,
    }
    return [*as_options(named), *options]


def in_milliseconds(seconds: float | None) -> str | None:
    return None if seconds is None else f"{round(seconds * 1000)}ms"


def as_options(named: Mapping[str, object]) -> list[str]:
    return [f"--{name.replace('_', '-')}={value}" for name, value in named.items() if value is not None]


def launch(
    job: str | os.PathLike[str] | Mapping[str, Any],
    arguments: Sequence[str],
    note: Callable[[object, Reply], None],
    expected: Sequence[str],
) -> Launcher:
    if not isinstance(job, Mapping):
        return Launcher([*arguments, "--", os.fspath(job)], [], note, expected)
    # A file with no name leaves nothing behind, however this process ends.
    with open(above_standard_streams(nameless_file()), "w", encoding="utf-8") as file:
        file.write(job_text(job))
        file.flush()
        path = f"/dev/fd/{file.fileno()}"
        try:
            return Launcher([*arguments, path], [file.fileno()], note, expected)
        except InputError as error:
            raise InputError(str(error).replace(path, "the job")) from None


def nameless_file() -> int:
    """Some builds of Python, such as conda-forge's, lack `memfd_create`."""
    if hasattr(os, "memfd_create"):
        return os.memfd_create("job.json")
    with tempfile.TemporaryFile() as file:
        return os.dup(file.fileno())


def job_text(job: Mapping[str, Any], *, allow_nan: bool = True) -> str:
    return json.dumps(with_real_observable(job), default=plain, allow_nan=allow_nan)


def fields_of(job: str | os.PathLike[str] | Mapping[str, Any]) -> dict[str, Any]:
    """A copy of a job's fields, as its file has them. The launcher's reader checks the job first, as it was given."""
    name = "the job" if isinstance(job, Mapping) else os.fspath(job)
    try:
        text = job_text(job).encode() if isinstance(job, Mapping) else Path(job).read_bytes()
    except OSError as error:
        raise InputError(f"cannot read {name}: {error.strerror}") from None
    try:
        check_job(text)
    except InputError as error:
        raise InputError(f"{name}: {error}") from None
    fields = dict(json.loads(text.decode("utf-8-sig")))
    return fields | {"gates": with_marked_ends(fields)} if "gates" in fields else fields


def with_real_observable(job: Mapping[str, Any]) -> dict[str, Any]:
    """Measures imaginary parts against the largest coefficient, so that small units hide none."""
    try:
        coefficients = [complex(term["coefficient"]) for term in job["observable"]]
    except (KeyError, TypeError, ValueError, OverflowError):
        # The launcher names the mistake.
        return dict(job)
    largest, terms = max(map(abs, coefficients), default=0.0), [dict(term) for term in job["observable"]]
    for term, coefficient in zip(terms, coefficients, strict=True):
        if isinstance(term["coefficient"], complex | np.complexfloating):
            term["coefficient"] = real(coefficient, largest)
    return {**job, "observable": terms}


def plain_entries(entries: Iterable[Mapping[str, Any]]) -> list[dict[str, Any]]:
    """Copies of some gates or terms, as a file would have them."""
    return list(json.loads(json.dumps([dict(entry) for entry in entries], default=plain)))


def plain(value: object) -> object:
    """What stands in a job file for a value that JSON has no type for."""
    if isinstance(value, complex | np.complexfloating):
        return real(complex(value))
    if isinstance(value, np.floating):
        return float(value)
    if isinstance(value, np.ndarray | np.generic):
        return value.tolist()
    raise TypeError(f"a job cannot hold a {type(value).__name__}")
