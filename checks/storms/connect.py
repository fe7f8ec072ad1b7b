"""Speaks the lines of `ask`, through `PauliJob.connect`."""

import dataclasses
import json
import sys
import warnings

import numpy as np

import hashferry


def reply_to(job: hashferry.PauliJob, line: object) -> dict[str, object]:
    if isinstance(line, dict) and "build" in line:
        job.rebuild(line["build"])
        return {"terms": job.terms, "pairs": job.pairs}
    if isinstance(line, dict) and "steps" in line:
        job.continue_from(line["steps"])
        return {}
    result = job.grow(line["grow"], line["at"]) if isinstance(line, dict) else job.evaluate(np.array(line))
    fields = {name: part for name, part in dataclasses.asdict(result).items() if part is not None}
    return fields | {"terms": job.terms, "pairs": job.pairs}


def show(reply: dict[str, object]) -> None:
    print(json.dumps(reply, default=np.ndarray.tolist), flush=True)


warnings.simplefilter("ignore", hashferry.AccuracyWarning)
try:
    with hashferry.PauliJob.connect("job.json", sys.argv[1], port=22000, secret_file="secret") as client:
        show(
            {"terms": client.terms, "pairs": client.pairs, "parameters": client.parameters, "grown_steps": client.steps}
        )
        for text in sys.stdin:
            try:
                show(reply_to(client, json.loads(text)))
            except ValueError as error:
                show({"error": str(error), "replaced": "replaced" in str(error)})
except hashferry.JobError as stop:
    print(stop, file=sys.stderr)
    sys.exit(75)
