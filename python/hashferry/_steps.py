"""What steps and loops return."""

import dataclasses
from typing import Generic, NoReturn, TypeVar, cast

from hashferry._native import InputError

T_co = TypeVar("T_co", covariant=True)


@dataclasses.dataclass
class Stop(Generic[T_co]):
    """What a step returns, on all ranks at once, to end its loop. `World.steps` then returns the value."""

    value: T_co = cast(T_co, None)  # noqa: RUF009


class Outcome(Generic[T_co]):
    """What `World.steps` and `World.new_once` return. An earlier release's folder may lack their results.

    A program has to ask for one, so the folder is refused only if it does. No stand-in could raise under `is None`.
    """

    def __init__(self, *saved: T_co) -> None:
        self._saved = saved

    @property
    def value(self) -> T_co:
        """The result. For a loop it is the value of the `Stop`, or `None` if the loop ran out."""
        if not self._saved:
            raise InputError(
                "an earlier release ran this section, and did not save its result; "
                'do without it, or use a new folder. See "Porting a solver" in CHANGELOG.md'
            )
        return self._saved[0]

    def _refuse(self, *_: object) -> NoReturn:
        raise TypeError("this is the outcome of `steps` or `new_once`; the result is its `.value`")

    __bool__ = __eq__ = __str__ = _refuse
