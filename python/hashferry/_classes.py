"""Classes whose instances are pickled by place or by number, so that an edited one would take them for others."""

import dataclasses
import pickle
from enum import Enum
from typing import Any

from hashferry._native import UsageError


def places(kind: type) -> list[str]:
    """Each name that a pickle leaves out, with what stands for it there."""
    if issubclass(kind, Enum):
        values = {name: member.value for name, member in kind.__members__.items()}
        return [f"{name} = {value!r}" for name, value in values.items() if type(value) in (int, float, str)]
    names: Any = ()
    if issubclass(kind, tuple):
        names = getattr(kind, "_fields", ())
    elif (
        dataclasses.is_dataclass(kind)
        and getattr(getattr(kind, "__getstate__", None), "__module__", "") == "dataclasses"
    ):
        # It is frozen and has slots, so its state is a list.
        names = [field.name for field in dataclasses.fields(kind)]
    return [f"{name} in place {place}" for place, name in enumerate(names)]


def with_places(pickled: bytes, saved: str) -> type:
    """Gives the class, if it has only gained names. Commits name this function."""
    kind: type = pickle.loads(pickled)
    present = set(places(kind))
    if lost := [place for place in saved.split("\n") if place not in present]:
        raise UsageError(
            f"{kind.__qualname__} was saved with other fields or members than it has now, such as `{lost[0]}`; "
            "give it the old ones again, and add new ones at its end"
        )
    return kind
