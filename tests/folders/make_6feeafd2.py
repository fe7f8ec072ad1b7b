"""Makes the folders of the bundled solvers and of `stored_parts.cpp` that release 6feeafd2 stored.

Its arguments and needs are those of make_396046d6_shelves.py.
"""

import functools
import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import make_30f970d
import make_752b25e as maker
import make_396046d6
import make_396046d6_shelves
from make_30f970d import FOUR
from make_94b79f1 import MACHINES, POINTS
from make_752b25e import ANGLES, BACKWARD, BETWEEN, BUILDING, FORWARD, GROWTH, JOURNAL, PRUNING, Json

BUNDLED: list[maker.Stopped] = [
    ("gathered", "-n 3", {"building": BUILDING, "pruning": PRUNING, "between": BETWEEN, "finished": None}),
    ("gathered", FOUR, {"four-building": BUILDING}),
    ("gathered", f"{MACHINES} --shared-storage", {"shared-between": BETWEEN}),
    ("spread", "-n 3", {"building": BUILDING, "pruning": ("pruning", 0, 0.7), "evaluating": BACKWARD}),
    ("spread", MACHINES, {"machines-pruning": ("pruning", 0, 0.3)}),
    ("shelved", "-n 2", {"building": ("build", 0, 0.8), "pruning": PRUNING}),
    ("wide", "-n 3", {"building": ("build", 0, 0.7)}),
    ("zero", "-n 2", {"building": BUILDING}),
    ("clifford", "-n 3", {"building": BUILDING}),
    ("majorana", "-n 2", {"evaluating": FORWARD}),
    ("afresh", "-n 3", {"third": ("propagation", 2, 0.5), "finished": None}),
    ("checked", "-n 2", {"propagating": ("propagation", 1, 0.5)}),
    ("operator", "-n 2", {"propagating": ("propagation", 0, 0.3)}),
    ("xor", "-n 3", {"building": 0.3}),
    ("zipf", FOUR, {"four-evaluating": 0.92}),
    ("gathered", JOURNAL, {"journal-building": BUILDING, "journal-pruning": PRUNING}),
    ("spread", JOURNAL, {"journal-evaluating": ("replay", 1, 0.3)}),
    ("longer", JOURNAL, {"journal-afresh": ("propagation", 1, 0.3)}),
    ("uniform", JOURNAL, {"journal": 9}),
]
STEPS = [{"at": "start"} | step for step in GROWTH]
SERVED: dict[str, maker.Served] = {
    "served": ("gathered", "-n 3", POINTS),
    "rebuilt": ("gathered", "-n 3", [POINTS[0], {"build": POINTS[1]}, POINTS[0]]),
    "grown": ("growing", "-n 3", STEPS),
    "grown-machines": ("growing", MACHINES, [POINTS[0], STEPS[0], POINTS[1], STEPS[1]]),
}
OWN: list[maker.Stopped] = [
    ("declared", MACHINES, {"machines-replaying": 18}),
    ("spread", "-n 3", {"recording": 0.3, "replaying": 0.9}),
    ("hot", MACHINES, {"machines-replaying": 0.9}),
    ("shifted", "-n 4", {"recording": 0.4}),
    ("pairs", "-n 3", {"recording": 30, "pruning": 59, "compiling": 62, "forward": 65, "backward": 72}),
    ("spread", JOURNAL, {"journal-recording": 0.4, "journal-replaying": 0.9}),
    ("pairs", JOURNAL, {"journal-recording": 30, "journal-compiling": 59, "journal-passing": 66}),
    ("propagator", "-n 3", {"evaluating": BACKWARD, "building": BUILDING, "pruning": PRUNING, "finished": None}),
]


def compile_released(path: str, scratch: Path, commit: str = "6feeafd2") -> Path:
    source = subprocess.check_output(["git", "show", f"{commit}:{path}"], cwd=Path(__file__).parent)
    program = scratch / Path(path).stem
    words = ["-std=c++20", "-O1", f"-I{maker.INCLUDE}", "-o", program, "-xc++", "-", "-xnone", maker.LIBRARY, "-lm"]
    subprocess.run(["c++", *words], input=source, check=True)
    return program


def kill_after(command: list[str], scratch: Path, safe_points: list[str]) -> None:
    """Rank 0 takes a byte from its leash at each safe point, so the job halts after these."""
    os.mkfifo(path := scratch / "leash")
    with open(path, "r+b", buffering=0) as leash:
        leash.write(bytes(len(safe_points)))
        variables = maker.SEED | {"HASHFERRY_TEST_LEASH": str(path)}
        with subprocess.Popen(command, cwd=scratch, env=variables, stderr=subprocess.DEVNULL) as launch:
            time.sleep(3)
            launch.kill()
        time.sleep(1)
    path.unlink()


def ends_in_journal(launch: Callable[[Path], list[str]], state: Path, scratch: Path) -> bool:
    """A resume from an image may begin with a safe point in the round of its commit, but not in an earlier one."""
    committed = maker.resume(launch, state, scratch)["resumed_from_round"]
    place = (scratch / "traces/0").read_text().partition("\t")[0]
    if place.startswith("after round"):
        return bool(int(place.split()[-1]) < committed)
    return (state / "machine-0/index").read_bytes().rpartition(b"world")[2].count(b"journal") > 1


def provisional(scratch: Path) -> Json:
    """A job that is resized in mid-build, and has cut the new build beside the old commit."""
    state = maker.OUT / "spread-provisional"
    shutil.copytree(maker.OUT / "spread-building", state)
    launch = functools.partial(maker.solve, "spread", "-n 4 --resize --commit-every 1")
    kill_after(launch(state), scratch, [""] * 2)
    assert (state / "machine-0/provisional").exists()
    result = maker.resume(launch, state, scratch)
    return {state.name: {"job": "spread", "round": result["resumed_from_round"], "evaluations": result["evaluations"]}}


if __name__ == "__main__":
    maker.kill_after, maker.ends_in_journal, maker.compile_released = kill_after, ends_in_journal, compile_released
    maker.JOBS["wide"] = make_30f970d.wide(20)
    maker.JOBS["shelved"] = maker.ring(9, 12, ANGLES, max_weight=5, min_coefficient=6e-4)
    maker.JOBS["longer"] = maker.ring(8, 20, ANGLES, gradient=False)
    maker.JOBS["uniform"] |= {"terms": 1500, "evaluations": 40}
    for job in ("afresh", "growing"):
        maker.JOBS[job]["preparation"] = []
    del make_396046d6.LADDERS["banded-climbed"]
    maker.OUT.mkdir(exist_ok=True)
    for job in {job for job, *_ in [*BUNDLED, *SERVED.values()]}:
        (maker.OUT / f"{job}.json").write_text(json.dumps(maker.JOBS[job], separators=(",", ":")) + "\n")
    maker.write_list("served", functools.partial(maker.served, SERVED))
    maker.write_list("ladder", make_396046d6.ladders)
    maker.write_list("cpp", functools.partial(maker.own_solvers, OWN))
    maker.write_list("bundled", functools.partial(maker.bundled, BUNDLED))
    maker.write_list("provisional", provisional)
    maker.write_list("saved", lambda scratch: {"locally-saved": make_396046d6_shelves.save_locally(scratch)})
