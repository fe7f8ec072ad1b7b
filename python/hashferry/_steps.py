"""What steps and loops return."""

import dataclasses
from typing import Generic, NoReturn, TypeVar, cast

from hashferry._native import UsageError

T_co = TypeVar("T_co", covariant=True)


@dataclasses.dataclass
class Stop(Generic[T_co]):
    """What a step returns, on all ranks at once, to end its loop. `World.steps` then returns the value."""

    value: T_co = cast(T_co, None)  # noqa: RUF009


class Unrecorded:
    """Stands for a result that an earlier release did not save. It does no harm until it is used."""

    def _refuse(self, *_: object, **__: object) -> NoReturn:
        raise UsageError(
            "an earlier release ran this section, and did not save its result; "
            'see "Porting a solver" in CHANGELOG.md, or use a new folder'
        )

    __bool__ = __eq__ = __hash__ = __repr__ = __iter__ = __index__ = __float__ = __array__ = _refuse
