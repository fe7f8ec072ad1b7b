"""A `pauli` job as a function, for optimisers."""

import json
import os
import weakref
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from hashferry._launcher import Launcher
from hashferry._native import InputError, UsageError

# Libraries keep coefficients as complex numbers, and their arithmetic leaves imaginary parts up to about this size.
ROUNDING = 1e-14

# The launcher reads so many points ahead of its answers, so writing them never waits for a reply to be read.
POINTS_AT_ONCE = 16


class PauliJob:
    """A `pauli` job that is built once, on native ranks, which then stay alive to evaluate it at any point.

    `job` is a job file's path, or its contents as a dict. The other arguments are the options of `hashferry solve`:
    `timeout` is in seconds, and `options` takes any further ones, as on the command line.

    Calling it gives the value and the gradient, as `scipy.optimize.minimize(job, job.parameters, jac=True)` wants
    them, but only near `parameters`: `hashferry.minimize` builds again as it goes. A rank that dies is started again,
    and changes no answer.
    """

    terms: int
    pairs: int
    parameters: NDArray[np.float64]
    """The point at which the job was built."""
    summary: dict[str, Any] | None
    """Once the job is closed, what `hashferry solve --json` prints: times, memory, restarts and so on."""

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
        named = {
            "processes": processes,
            "dir": None if dir is None else os.fspath(dir),
            "memory": memory,
            "timeout": None if timeout is None else f"{round(timeout * 1000)}ms",
            "max-restarts": max_restarts,
            "machines": machines,
        }
        given = [f"--{name}={value}" for name, value in named.items() if value is not None]
        self._launcher = launch(job, ["solve", "--points=-", "--json", *given, *options])
        self._close = weakref.finalize(self, self._launcher.close)
        ready = self._launcher.ready
        self.terms, self.pairs, self.summary = ready["terms"], ready["pairs"], None
        self.parameters = np.array(ready["parameters"], dtype=np.float64)

    @property
    def pid(self) -> int:
        """The launcher's process id. The ranks descend from it."""
        return self._launcher.process.pid

    def __call__(self, parameters: ArrayLike) -> tuple[float, NDArray[np.float64]]:
        """The value at a point, and its gradient."""
        values, gradients = self.evaluate_all([np.asarray(parameters)])
        return float(values[0]), gradients[0]

    def evaluate_all(self, points: Iterable[ArrayLike]) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """The value at each point, and a row for each gradient. Where memory allows, up to eight share a pass."""
        checked = [self._checked(point) for point in points]
        if not self._close.alive:
            raise UsageError("the job is closed")
        replies = []
        for first in range(0, len(checked), POINTS_AT_ONCE):
            replies += self._launcher.ask(checked[first : first + POINTS_AT_ONCE])
        for reply in replies:
            if "error" in reply:
                raise ValueError(reply["error"])
        gradients = np.array([reply["gradient"] for reply in replies], dtype=np.float64)
        values = np.array([reply["value"] for reply in replies], dtype=np.float64)
        return values, gradients.reshape(len(replies), len(self.parameters))

    def _checked(self, parameters: ArrayLike) -> object:
        point = np.asarray(parameters).astype(np.float64, casting="same_kind")
        if point.shape != self.parameters.shape:
            raise ValueError(f"the job's parameters have shape {self.parameters.shape}, not {point.shape}")
        if not np.isfinite(point).all():
            raise ValueError(f"the parameters must be finite, not {point}")
        return point.tolist()

    def close(self) -> None:
        """Ends the ranks, and waits until they have gone. Dropping the job, or leaving Python, does the same."""
        self.summary = self._close() or self.summary

    def __enter__(self) -> "PauliJob":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def launch(job: str | os.PathLike[str] | Mapping[str, Any], arguments: Sequence[str]) -> Launcher:
    if not isinstance(job, Mapping):
        return Launcher([*arguments, "--", os.fspath(job)], [])
    # A file with no name leaves nothing behind, however this process ends.
    with open(os.memfd_create("job.json"), "w", encoding="utf-8") as file:
        json.dump(dict(job), file, default=plain)
        file.flush()
        path = f"/dev/fd/{file.fileno()}"
        try:
            return Launcher([*arguments, path], [file.fileno()])
        except InputError as error:
            raise InputError(str(error).replace(path, "the job")) from None


def plain(value: object) -> object:
    """What stands in a job file for a value that JSON has no type for."""
    if isinstance(value, np.ndarray | np.generic):
        return value.tolist()
    if isinstance(value, complex):
        return real(value)
    raise TypeError(f"a job cannot hold a {type(value).__name__}")


def real(value: complex, unit: float = 1.0) -> float:
    """A number whose imaginary part is only rounding, beside itself or beside `unit`."""
    if not abs(value.imag) <= ROUNDING * max(unit, abs(value.real)):
        raise InputError(f"the job holds {value}, but its numbers must be real, as a Hermitian observable's are")
    return float(value.real)
