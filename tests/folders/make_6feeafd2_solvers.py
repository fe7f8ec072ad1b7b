"""Makes `6feeafd2/solver-*`: make_6feeafd2_solvers.py PREFIX EXAMPLES.

PREFIX is where that release's C library is installed, and the `python` on the PATH must have its package. EXAMPLES
holds Rust examples that were built against it. The solvers must be as in the commit that added this script.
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
STORE = ROOT / "tests/folders/6feeafd2"
PROGRAMS = ROOT / "crates/c/tests/programs"
COMPILED = {"structs": "stored_structs.c", "stored": "stored.c", "stored_types": "stored_types.cpp"}
JOURNAL = "-n 2 --commit-every 1"

# A launch's options, and where it stops: after a safe point, where some variables tell it to, or at its end.
Launch = tuple[str, int | dict[str, str] | None]


def with_structs(language: str, program: str) -> dict[str, tuple[str, list[Launch]]]:
    folders: dict[str, tuple[str, list[Launch]]] = {
        "stepping": ("sent", [("-n 2", 6)]),
        "finished": ("sent", [("-n 2", None)]),
        "lone-sent": ("sent", [("-n 1", 6)]),
        "lone-arrived": ("arrived", [("-n 1", 6)]),
        "lone-neighbours": ("neighbours", [("-n 1", 6)]),
        "own-place": ("own", [("-n 2", 4)]),
        "own-finished": ("own", [("-n 2", None)]),
        "own-journal": ("own", [(JOURNAL, {"DIE_AT": "5"})]),
    }
    return {f"{language}-{name}": (f"{program} {mode}", launches) for name, (mode, launches) in folders.items()}


FOLDERS: dict[str, tuple[str, list[Launch]]] = {
    **with_structs("rust", "./stored_structs"),
    **with_structs("python", "python stored_structs.py"),
    "rust-everything": ("./stepping everything", [("-n 3 --machines 3", 12)]),
    "rust-provisional": ("./pagerank 300 12", [("-n 2", 24), ("-n 3 --resize", 4)]),
    "c-named": ("./structs named", [("-n 2", 6)]),
    "c-unnamed": ("./structs unnamed", [("-n 2", 6)]),
    "c-lone": ("./structs named", [("-n 1", 6)]),
    "c-own-place": ("./structs own", [("-n 2", 3)]),
    "c-own-finished": ("./structs own", [("-n 2", None)]),
    "c-journal-building": ("./stored", [(JOURNAL, {"DIE_AT": "9"})]),
    "c-journal-replaying": ("./stored", [(JOURNAL, {"DIE_AT": "31"})]),
    "cpp-stepping": ("./stored_types", [("-n 2", 4)]),
    "cpp-lone": ("./stored_types", [("-n 1", 4)]),
    "python-sweeps": ("python stored.py sweeps", [("-n 2", 5)]),
    "python-backlog": ("python stored.py backlog", [(JOURNAL, {"STOP": "1"})]),
    "python-pairs": ("python pairing.py", [("-n 2", 14)]),
}


def gather_programs(scratch: Path) -> None:
    for name in "pagerank", "stepping", "stored_structs":
        shutil.copy(EXAMPLES / name, scratch)
    for name in "pairing.py", "stored.py", "stored_structs.py":
        shutil.copy(ROOT / "python/tests/solvers" / name, scratch)
    for name, source in COMPILED.items():
        compiler = ["cc"] if source.endswith(".c") else ["c++", "-std=c++20"]
        library = [f"-I{PREFIX}/include", f"{PREFIX}/lib/libhashferry.a", "-lm"]
        subprocess.run([*compiler, str(PROGRAMS / source), "-o", name, *library], cwd=scratch, check=True)


def run(scratch: Path, options: str, words: str, **variables: str) -> subprocess.CompletedProcess[str]:
    command = [str(PREFIX / "bin/hashferry"), *f"run {options} -- {words}".split()]
    return subprocess.run(command, cwd=scratch, env=os.environ | variables, input="", capture_output=True, text=True)


def make(scratch: Path, name: str, words: str, launches: list[Launch]) -> dict[str, str | int]:
    """The answer is the release's, from a copy of the folder."""
    for options, stop in launches:
        traces = tempfile.mkdtemp(dir=scratch)
        how = {"HASHFERRY_REHEARSAL": f"{stop} {traces}"} if isinstance(stop, int) else stop
        stopped = run(scratch, f"{options} --dir state --max-restarts 0", words, **how or {})
        assert (stopped.returncode != 0 or Path(traces, "stopped").exists()) == (stop is not None), (name, stopped)
    shutil.copytree(scratch / "state", STORE / name)
    if "journal" in name:
        # Each rank's image names its world, and may then drop its journal.
        assert (STORE / name / "machine-0/index").read_bytes().rpartition(b"world")[2].count(b"journal") > 1, name
    assert "provisional" not in name or (STORE / name / "machine-0/provisional").exists()
    resumed = run(scratch, f"{options} --dir state --json", words)
    assert resumed.returncode == 0, (name, resumed)
    shutil.rmtree(scratch / "state")
    report = json.loads(resumed.stdout)
    return {"program": words, "options": options, "round": report["resumed_from_round"], "answer": report["result"]}


with tempfile.TemporaryDirectory() as folder:
    STORE.mkdir(exist_ok=True)
    gather_programs(Path(folder))
    listed = {f"solver-{name}": make(Path(folder), f"solver-{name}", *how) for name, how in FOLDERS.items()}
rows = [f" {json.dumps(name)}: {json.dumps(facts)}" for name, facts in listed.items()]
(STORE / "solver-folders.json").write_text("{\n" + ",\n".join(rows) + "\n}\n")
