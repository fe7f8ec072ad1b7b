"""Makes `396046d6/solver-*`: make_396046d6_solvers.py PREFIX EXAMPLES.

PREFIX is where that release's C library is installed, and EXAMPLES holds its built Rust examples. The `python` on the
PATH must have its package.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

PREFIX, EXAMPLES = (Path(word).resolve() for word in sys.argv[1:])
ROOT = Path(__file__).resolve().parents[2]
STORE = ROOT / "tests/folders/396046d6"
SOURCES = {"sparse_layers": "examples/c/sparse_layers.c", "stored_types": "crates/c/tests/programs/stored_types.cpp"}

# The command, and the safe point after which it stops. With None it stops itself.
FOLDERS = {
    "rust-building": ("./pagerank 300 12", 9),
    "rust-iterating": ("./pagerank 300 12", 24),
    "rust-everything": ("./stepping everything", 8),
    "c-recording": ("./sparse_layers 200 12 10 2", 6),
    "c-replaying": ("./sparse_layers 200 12 10 2", 19),
    "cpp-stepping": ("./stored_types", 4),
    "cpp-lone-column": ("./stored_types", 9),
    "python-sweeps": ("python stored.py sweeps", 5),
    "python-cycle": ("python stored.py cycle", None),
    "python-reused-name": ("python stored.py reused_name", None),
    "python-late-class": ("python stored.py late_class", None),
    "python-sparse-matrix": ("python stored.py sparse_matrix", None),
    "python-backlog": ("python stored.py backlog", None),
}


def gather_programs(scratch: Path) -> None:
    for path in EXAMPLES / "pagerank", EXAMPLES / "stepping", ROOT / "python/tests/solvers/stored.py":
        shutil.copy(path, scratch)
    for name, source in SOURCES.items():
        compiler = ["cc"] if source.endswith(".c") else ["c++", "-std=c++20"]
        library = [f"-I{PREFIX}/include", f"{PREFIX}/lib/libhashferry.a", "-lm"]
        subprocess.run([*compiler, str(ROOT / source), "-o", name, *library], cwd=scratch, check=True)


def run(scratch: Path, options: str, words: str, **variables: str) -> subprocess.CompletedProcess[str]:
    command = [str(PREFIX / "bin/hashferry"), *f"run -n 2 {options} -- {words}".split()]
    return subprocess.run(command, cwd=scratch, env=os.environ | variables, input="", capture_output=True, text=True)


def make(scratch: Path, name: str, words: str, stop: int | None) -> dict[str, str]:
    how = {"HASHFERRY_REHEARSAL": f"{stop} {tempfile.mkdtemp(dir=scratch)}"} if stop else {"STOP": "1"}
    pace = "--commit-every 1" if "backlog" in name else ""
    stopped = run(scratch, f"--dir state --max-restarts 0 {pace}", words, **how)
    assert "committed round" in stopped.stderr and not stopped.stdout, (name, stopped)
    shutil.move(scratch / "state", STORE / name)
    straight = run(scratch, "--no-commit", words)
    straight.check_returncode()
    return {"program": words, "answer": straight.stdout.strip()}


with tempfile.TemporaryDirectory() as folder:
    STORE.mkdir(exist_ok=True)
    gather_programs(Path(folder))
    listed = {f"solver-{name}": make(Path(folder), f"solver-{name}", *how) for name, how in FOLDERS.items()}
(STORE / "solver-folders.json").write_text(json.dumps(listed, indent=1) + "\n")
