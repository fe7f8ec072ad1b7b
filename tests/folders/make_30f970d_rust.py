"""Makes `30f970d/rust-*`, given a checkout of that release after `cargo build --release --bins --examples`."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

BUILT = Path(sys.argv[1]).resolve() / "target/release"
STORE = Path(__file__).resolve().parent / "30f970d"

# The program with its arguments, and the safe point after which it stops. None lets it finish.
FOLDERS = {
    "pagerank-building": ("pagerank 300 12", 9),
    "pagerank-iterating": ("pagerank 300 12", 24),
    "pagerank-finished": ("pagerank 300 12", None),
    "everything-growing": ("stepping everything", 2),
    "everything-before-a-change": ("stepping everything", 6),
    "everything-after-a-change": ("stepping everything", 8),
    "everything-at-a-checkpoint": ("stepping everything", 15),
    "everything-after-the-last-step": ("stepping everything", 20),
    "sums-finished": ("stepping partial-sum", None),
    "look-to-come": ("stepping looking", 2),
    "look-passed": ("stepping looking", 3),
    "change-finished": ("stepping changing-and-looking", None),
    "loop-under-way": ("stepping freed", 1),
    "loop-passed": ("stepping freed", 3),
}


def run(scratch: Path, options: list[str], words: str, stop: int | None) -> str:
    traces = tempfile.mkdtemp(dir=scratch)
    environment = os.environ | ({"HASHFERRY_REHEARSAL": f"{stop} {traces}"} if stop else {})
    command = [str(BUILT / "hashferry"), "run", "-n", "2", *options, "--", *f"./{words}".split()]
    return subprocess.run(command, cwd=scratch, env=environment, check=True, capture_output=True, text=True).stdout


def main() -> None:
    listed = {}
    for name, (words, stop) in FOLDERS.items():
        with tempfile.TemporaryDirectory() as folder:
            scratch = Path(folder)
            shutil.copy(BUILT / "examples" / words.split()[0], scratch)
            run(scratch, ["--dir", "state"], words, stop)
            shutil.copytree(scratch / "state", STORE / f"rust-{name}")
            listed[f"rust-{name}"] = {"program": words, "answer": run(scratch, ["--no-commit"], words, None).strip()}
    (STORE / "rust-folders.json").write_text(json.dumps(listed, indent=1) + "\n")


main()
