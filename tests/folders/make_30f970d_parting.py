"""Makes `30f970d/parting-*`, given its `hashferry` and the test solver `parting.rs` built with it."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

STORE = Path(__file__).resolve().parent / "30f970d"

# The safe point after which it stops.
STOPS = {"within-a-part": 22, "between-parts": 24}

for name, stop in STOPS.items():
    with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryDirectory() as traces:
        shutil.copy(sys.argv[2], f"{scratch}/parting")
        command = [str(Path(sys.argv[1]).resolve()), "run", "-n", "2", "--dir", "state", "--", "./parting"]
        subprocess.run(command, cwd=scratch, env=os.environ | {"HASHFERRY_REHEARSAL": f"{stop} {traces}"}, check=True)
        shutil.copytree(f"{scratch}/state", STORE / f"parting-{name}")
