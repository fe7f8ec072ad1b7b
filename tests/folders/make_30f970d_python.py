"""Makes the Python solvers' stored folders of commit 30f970d: make_30f970d_python.py ITS_CHECKOUT NEW_FOLDER.

The `python` on the PATH must run it, and have that release's package.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import hashferry

EXAMPLES, NEW_FOLDER = Path(sys.argv[1], "examples/python"), Path(sys.argv[2])
SOLVERS = Path(__file__).with_name("solvers_of_30f970d.py").read_text()
PASS_BY = SOLVERS[SOLVERS.index("import os") : SOLVERS.index("def declared")]


def example(name: str, places: dict[str, str]) -> str:
    """It passes by a place before each of the given statements."""
    text = (EXAMPLES / name).read_text().replace("100_000, 200", "500, 20")
    for statement, place in places.items():
        text = text.replace(statement, f'pass_by(f"{place}"); {statement}')
    return PASS_BY + text


PROGRAMS = {
    "ported.py": SOLVERS,
    "diffusion.py": example("diffusion.py", {"heat.values = moved": "step {_}"}),
    "sparse_layers.py": example(
        "sparse_layers.py", {"tape.record(": "layer {layer}", "return str(": "{direction} {evaluation}"}
    ),
}
TAPE = "sparse_layers.py 300 30 6 2"
# The name, the solver, its options, and where it is stopped.
FOLDERS = [
    ("declared-within-a-step", "ported.py declared", "-n 3", "step 1 of sweep 1"),
    ("declared-alone", "ported.py declared", "-n 1", "step 2 of sweep 0"),
    ("declared-finished", "ported.py declared", "-n 2", None),
    ("sum-unfinished", "ported.py partial_sum", "-n 3", "step 3"),
    ("sum-finished", "ported.py partial_sum", "-n 2", None),
    ("array-growing", "ported.py growing_array", "-n 1", "step 3"),
    ("arrays-in-dicts", "ported.py arrays_in_dicts", "-n 2", "step 3"),
    ("diffusion-replaying", "diffusion.py", "-n 3", "step 9"),
    ("diffusion-finished", "diffusion.py", "-n 2", None),
    ("tape-recording", TAPE, "-n 2", "layer 20"),
    ("tape-replaying", TAPE, "-n 2", "backward 1"),
    ("tape-finished", TAPE, "-n 2", None),
]


def make(name: str, solver: str, options: str, place: str | None, scratch: Path) -> dict[str, str]:
    def launch(more: str, **variables: str) -> subprocess.CompletedProcess[str]:
        command = [hashferry.executable(), "run", *f"{options} {more} --".split(), "python", *solver.split()]
        return subprocess.run(command, cwd=scratch, env=os.environ | variables, capture_output=True, text=True)

    (scratch / solver.split()[0]).write_text(PROGRAMS[solver.split()[0]])
    stored = launch("--dir state --commit-every 1 --max-restarts 0", STOP=place) if place else launch("--dir state")
    assert (stored.returncode == 0) == (place is None) and "committed round" in stored.stderr, stored.stderr
    shutil.move(scratch / "state", NEW_FOLDER / f"python-{name}")
    return {"folder": f"python-{name}", "solver": solver, "options": options, "answer": launch("--no-commit").stdout}


with tempfile.TemporaryDirectory() as scratch:
    listed = [json.dumps(make(*folder, Path(scratch))) for folder in FOLDERS]
(NEW_FOLDER / "python-folders.json").write_text("[\n" + ",\n".join(listed) + "\n]\n")
