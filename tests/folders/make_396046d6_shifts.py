"""Makes `396046d6/journaled-shifts`: make_396046d6_shifts.py PREFIX, where that release's C library is installed."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

PREFIX = Path(sys.argv[1]).resolve()
ROOT = Path(__file__).resolve().parents[2]

with tempfile.TemporaryDirectory() as scratch:
    library = [f"-I{PREFIX}/include", f"{PREFIX}/lib/libhashferry.a", "-lm"]
    source = f"{ROOT}/crates/c/tests/programs/stored_shifts.c"
    subprocess.run(["cc", source, "-o", "stored_shifts", *library], cwd=scratch, check=True)
    options = "run -n 2 --dir state --commit-every 1 --max-restarts 0 -- ./stored_shifts"
    command, variables = [f"{PREFIX}/bin/hashferry", *options.split()], os.environ | {"STOP": "1"}
    stopped = subprocess.run(command, cwd=scratch, env=variables, input="", capture_output=True, text=True)
    assert "committed round 3" in stopped.stderr, stopped
    shutil.move(f"{scratch}/state", ROOT / "tests/folders/396046d6/journaled-shifts")
