"""Joins as two hosts over a given interface. Unless it is resumed, it fails once its state has been saved 100 times.

At the default pace, that would take minutes.
"""

import os
import sys

from mpi4py import MPI

import hashferry


class Counted:
    saves = 0

    def __getstate__(self) -> dict[str, int]:
        Counted.saves += 1
        return {}


host = f"127.0.0.{1 + MPI.COMM_WORLD.rank % 2}"
with hashferry.join_among(
    MPI.COMM_WORLD, "paced", dir=sys.argv[1], host=host, interface=os.environ["INTERFACE"], commit_interval=0.001
) as world:
    while not world.is_resumed:
        if world.all_reduce(Counted.saves) >= 100 * world.size:
            raise RuntimeError("saved often enough")
        world.safe_point({"counted": Counted()})
