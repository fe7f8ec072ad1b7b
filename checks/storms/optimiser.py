"""Optimises a circuit through an `Objective`, and adds gates from a pool. It prints each call with what came back."""

import json
import sys
import warnings
from pathlib import Path

import numpy as np
import scipy.optimize
from numpy.typing import NDArray

import hashferry


def show(call: str, **reply: object) -> None:
    """`fields` has the gates and the point of the call, and `built_at` the point of the latest build."""
    known = {"call": call, "fields": objective.fields, "builds": objective.builds, "built_at": objective._built_at}
    print(json.dumps(known | reply, default=np.ndarray.tolist), flush=True)


def ask(point: NDArray[np.float64]) -> tuple[float, NDArray[np.float64]]:
    value, gradient = objective(point)
    show("point", value=value, gradient=gradient)
    return value, gradient


warnings.simplefilter("ignore", hashferry.AccuracyWarning)
pool, settings = json.loads(Path("pool.json").read_text()), json.loads(sys.argv[1])
with hashferry.Objective("job.json", **settings) as objective:
    show("start")
    for side in ("end", "start", "end"):
        point = scipy.optimize.minimize(ask, objective.parameters, jac=True, method="L-BFGS-B", options={"maxfun": 6}).x
        show("evaluate", **vars(objective.evaluate(point)))
        if not pool:
            ask(np.roll(point, 1))
            continue
        slopes = objective.pool_slopes(pool, point, at=side)
        show("pool", slopes=slopes, side=side)
        objective.add(pool[int(abs(slopes).argmax())], at=side)
        show("add")
