"""Leaves a pool while its workers are busy, so that it has to end them with SIGTERM."""

import multiprocessing
import sys
import time

import hashferry


def abandon_a_pool() -> None:
    with multiprocessing.get_context(sys.argv[1]).Pool(2) as pool:
        pool.apply_async(time.sleep, [1000])
        assert pool.apply(abs, [-1]) == 1


if __name__ == "__main__":
    abandon_a_pool()
    with hashferry.join("pooling") as world:
        abandon_a_pool()
        world.barrier()
