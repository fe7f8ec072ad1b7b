"""Makes the stored folders of commit 9d68493. Its arguments are those of make_94b79f1.py."""

import functools
import json

import make_752b25e as maker
from make_30f970d import wide
from make_752b25e import BETWEEN, GROWTH, PRUNING

BUNDLED: list[maker.Stopped] = [
    ("gathered", "-n 3", {"pruning": PRUNING, "between": BETWEEN}),
    ("wide", "-n 3", {"building": ("build", 0, 0.7)}),
    ("afresh", "-n 3", {"first": ("propagation", 0, 0.5), "finished": None}),
    ("checked", "-n 2", {"propagating": ("propagation", 1, 0.5)}),
    ("operator", "-n 2", {"finished": None}),
]
SERVED: dict[str, maker.Served] = {"grown": ("growing", "-n 3", [{"at": "start"} | step for step in GROWTH])}

if __name__ == "__main__":
    maker.JOBS["wide"] = wide(20)
    for job in ("afresh", "growing"):
        maker.JOBS[job]["preparation"] = []
    maker.OUT.mkdir(exist_ok=True)
    for job in {job for job, *_ in [*BUNDLED, *SERVED.values()]}:
        (maker.OUT / f"{job}.json").write_text(json.dumps(maker.JOBS[job], separators=(",", ":")) + "\n")
    maker.write_list("bundled", functools.partial(maker.bundled, BUNDLED))
    maker.write_list("served", functools.partial(maker.served, SERVED))
