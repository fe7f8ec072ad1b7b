"""Makes `396046d6/list-*`, or those of the release that its argument names. Run it with that release's package."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy

import hashferry

STORE = Path(__file__).resolve().parent / [*sys.argv, "396046d6"][1]

# The interpreter and NumPy differ from one machine to the next.
UNLISTED = [os.path.realpath(sys.executable), sys.base_prefix, Path(numpy.__file__).parents[1]]


def launch(project: Path, *options: str, command: str = "./job") -> None:
    words = [str(hashferry.executable()), "run", "-n2", "--machines=2", "--dir=state", "--input=mesh", "--env=RATE"]
    words += [*options, *(f"--output={path}" for path in UNLISTED), "--", command, "deck", "-imore", "result"]
    variables = os.environ | {"PYTHON": sys.executable, "RATE": "11"}
    subprocess.run(words, cwd=project, env=variables, input=b"13\n", check=True)


with tempfile.TemporaryDirectory() as scratch:
    project = shutil.copytree(STORE.parent / "396046d6/list-project", Path(scratch, "project"))
    launch(project)
    shutil.copytree(project / "state", STORE / "list-committed")
    for name in ["early.py", "late.py"]:
        with open(project / name, "a") as file:
            file.write("# accepted\n")
    launch(project, "--accept-changes")
    shutil.copytree(project / "state", STORE / "list-accepted")
    shutil.rmtree(project / "state")
    launch(project, command="./settings_job")
    shutil.copytree(project / "state", STORE / "list-settings")
