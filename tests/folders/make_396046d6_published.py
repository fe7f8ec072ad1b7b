"""Makes `396046d6/published-slopes`. Run it with a Python that has that release."""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import hashferry

HERE = Path(__file__).resolve().parent

with tempfile.TemporaryDirectory() as folder:
    shutil.copy(HERE / "../../python/tests/solvers/long_gradient.py", folder)
    Path(folder, "job").write_text('#!/bin/sh\nexec "$PYTHON" long_gradient.py\n')
    words = ["run", "-n2", "--dir=state", "--output=/", "--", "sh", "job"]
    subprocess.run(
        [hashferry.executable(), *words], cwd=folder, env={"PYTHON": sys.executable, "PATH": "/bin"}, check=True
    )
    shutil.copytree(Path(folder, "state"), HERE / "396046d6/published-slopes")
