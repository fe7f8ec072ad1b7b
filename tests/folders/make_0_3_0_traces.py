"""Makes `0.3.0/traced-*`. Run it with that release's package, from an environment that is then removed."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy

import hashferry

STORE = Path(__file__).resolve().parent / "0.3.0"

# The interpreter and NumPy differ from one machine to the next.
UNLISTED = [os.path.realpath(sys.executable), sys.base_prefix, sys.prefix, Path(numpy.__file__).parents[1]]


def launch(project: Path, *options: str) -> None:
    words = [str(hashferry.executable()), "run", "-n2", "--dir=state", *options]
    words += [*(f"--output={path}" for path in UNLISTED), "--", "./job"]
    variables = {"PATH": os.defpath, "PYTHON": sys.executable}
    subprocess.run(words, cwd=project, env=variables, stdin=subprocess.DEVNULL, check=True)


for name, options in [("traced", []), ("traced-machines", ["--machines=2"])]:
    with tempfile.TemporaryDirectory() as scratch:
        project = shutil.copytree(STORE / "traced-project", Path(scratch, "project"))
        (project / "link").symlink_to("linked")
        launch(project, *options)
        shutil.copytree(project / "state", STORE / f"{name}-committed")
        for edited in ["deck", "late.py", "sized", "tables/b"]:
            with open(project / edited, "a") as file:
                file.write("\n")
        launch(project, *options, "--accept-changes")
        shutil.copytree(project / "state", STORE / f"{name}-accepted")
