"""What a copy of an `Estimator` or an `Objective` needs in order to have ranks of its own."""

import os
import threading
from collections.abc import Callable
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any, TypeVar

from hashferry._native import Error

Job = TypeVar("Job")


class HasOwnRanks:
    """A copy starts with no job. So does a forked process, which leaves the job and the lock to its parent."""

    def __init__(self) -> None:
        self._lock, self._owner = threading.RLock(), os.getpid()

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "_lock": None, "_job": None}

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state)
        HasOwnRanks.__init__(self)

    def _own_lock(self) -> AbstractContextManager[object]:
        self._leave_parents_job()
        return self._lock

    def _leave_parents_job(self) -> None:
        if self._owner != os.getpid():
            self.__setstate__(self.__getstate__())


def in_free_folder(folder: Path, launch: Callable[[Path], Job]) -> Job:
    """Another copy may be running the same job there. This one needs nothing of that, so the next name will do."""
    own, taken = folder, 0
    while True:
        try:
            return launch(own)
        except Error as error:
            if own.name not in str(error) or "is in use by another launch" not in str(error):
                raise
        taken += 1
        own = folder.with_name(f"{folder.name}-{taken}")
