"""Joining from inside an MPI job."""

import atexit
import os
import signal
from collections.abc import Sequence
from datetime import timedelta
from typing import Protocol

from hashferry._launcher import executable
from hashferry._native import World, join_gathered

# How long a rank that has failed waits for the others, once it has begun to exit.
_LONGEST_EXIT_SECONDS = 10

_latest_world: list[World] = []


def _bound_the_exit() -> None:
    """`MPI_Finalize` waits for ever for a rank that waits for this one in MPI. A rank that dies makes MPI end all."""
    if _latest_world[0]._has_failed:
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
        signal.alarm(_LONGEST_EXIT_SECONDS)


class Communicator(Protocol):
    """The part of an mpi4py communicator that joining uses."""

    @property
    def rank(self) -> int: ...
    @property
    def size(self) -> int: ...
    def allgather(self, mine: bytes, /) -> Sequence[bytes]: ...


def join_among(
    communicator: Communicator,
    fingerprint: str | bytes,
    *,
    dir: str | os.PathLike[str] | None = None,
    memory_bytes: int | None = None,
    timeout: float | None = None,
    commit_every: int | None = None,
    commit_interval: float | None = None,
    host: str | None = None,
    interface: str | None = None,
    machines: int | None = None,
    no_commit: bool = False,
    shared_storage: bool = False,
    tcp_only: bool = False,
    accept_loss: bool = False,
    resize: bool = False,
    accept_changes: bool = False,
    inputs: Sequence[str | os.PathLike[str]] = (),
    host_inputs: Sequence[str | os.PathLike[str]] = (),
    outputs: Sequence[str | os.PathLike[str]] = (),
    env: Sequence[str] = (),
) -> World:
    """Forms a job from the ranks of an mpi4py communicator, and starts an agent on each machine. Collective.

    The settings are those of `hashferry run`, with times in seconds. `host` is this machine's name or address,
    which picks the network. Nobody restarts these ranks: a fault ends the job, and launching it again resumes.
    Unless `no_commit` is set, start them as `mpirun -x PYTHONHASHSEED=0 hashferry watch python ...`.
    """
    settings: dict[str, object] = {
        "dir": dir,
        "memory_bytes": memory_bytes,
        "timeout": None if timeout is None else timedelta(seconds=timeout),
        "commit_every": commit_every,
        "commit_interval": None if commit_interval is None else timedelta(seconds=commit_interval),
        "host": host,
        "interface": interface,
        "program": executable(),
        "machines": machines,
        "no_commit": no_commit,
        "shared_storage": shared_storage,
        "tcp_only": tcp_only,
        "accept_loss": accept_loss,
        "resize": resize,
        "accept_changes": accept_changes,
        "inputs": inputs,
        "host_inputs": host_inputs,
        "outputs": outputs,
        "env": env,
    }
    world = join_gathered(
        communicator.rank, communicator.size, settings, fingerprint, lambda mine: b"".join(communicator.allgather(mine))
    )
    if not _latest_world:
        atexit.register(_bound_the_exit)
    _latest_world[:] = [world]
    return world
