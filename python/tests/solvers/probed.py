"""Runs the propagation example. In its first attempt, rank 1 stops deep in a probe and waits to be killed."""

import itertools
import runpy
import sys
import time
from pathlib import Path
from typing import Any

import hashferry

Propagator = hashferry.Propagator


def stalling(world: hashferry.World, *arguments: Any, worth: Any, **options: Any) -> hashferry.Propagator:
    def watched(keys: Any) -> Any:
        if is_built and world.rank == 1 and not world.is_resumed and next(calls) == int(sys.argv[2]):
            print("in a probe", file=sys.stderr, flush=True)
            time.sleep(100)
        return worth(keys)

    # Once the build is made, only a probe calls the rules. It asks for worths between its two ways.
    propagator, calls, is_built = Propagator(world, *arguments, worth=watched, **options), itertools.count(), False
    is_built = bool(propagator.summary())
    propagator.commit()
    return propagator


hashferry.Propagator = stalling
runpy.run_path(str(Path(__file__).parents[3] / "examples/python/propagation.py"))
