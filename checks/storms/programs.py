"""Solvers of a user's own, which `run` or `mpirun` starts."""

import contextlib
import json
import shutil
import subprocess
import sys
from pathlib import Path
from random import Random
from typing import Any

HOARDS = Path(__file__).parent / "hoards"
ROOT = HOARDS.parents[2]
LANGUAGES = ["c", "cpp", "steps", "own"]
EXAMPLES = ["own_pairs", "own_pairs", "own_index", "own_arrays"]
KEYS_A_RANK = 20_000


def compiled(source: Path, binary: Path, folder: Path) -> str:
    """The library lies beside the binary, and the headers are this checkout's."""
    library = binary.with_name("libhashferry_c.so")
    dump = subprocess.check_output(["objdump", "-p", library], text=True).split()
    with contextlib.suppress(FileExistsError):
        (folder / dump[dump.index("SONAME") + 1]).symlink_to(library)
    compiler = ["cc"] if source.suffix == ".c" else ["c++", "-std=c++20"]
    linked = ["-o", f"{folder}/{source.stem}", str(library), f"-Wl,-rpath,{folder}"]
    subprocess.run([*compiler, "-O1", f"-I{ROOT}/crates/c/include", source, *linked], check=True)
    return f"./{source.stem}"


class Hoard:
    """Its shelf outgrows a tight budget. So do its layers if they are to `spill`."""

    def __init__(self, draw: Random, language: str, processes: int, must_spill: bool) -> None:
        self.name, self.is_python = language, language in ("steps", "own")
        layers = [300, 2] if must_spill else [draw.choice([5, 60]), draw.choice([10, 300])]
        arrays = draw.choice([8, 150, 150])
        self.arguments = [str(each) for each in (draw.randrange(2**31), KEYS_A_RANK * processes, 2500, arrays, *layers)]
        self.tight_bytes = (56 if self.is_python else 20) << 20

    def prepare(self, binary: Path, folder: Path) -> None:
        if self.is_python:
            shutil.copytree(HOARDS, folder / "hoards")
            self.command = [sys.executable, "hoards/hoard.py", self.name, *self.arguments]
        else:
            self.command = [compiled(HOARDS / f"hoard.{self.name}", binary, folder), *self.arguments]

    def exact_result(self) -> str:
        return subprocess.check_output([sys.executable, HOARDS / "rules.py", *self.arguments], text=True).strip()

    def differences(self, exact: str) -> list[str]:
        return []


class Example:
    """A solver of `examples/cpp`, at the least of a few budgets that an undisturbed run keeps."""

    def __init__(self, draw: Random, name: str, processes: int, is_large: bool) -> None:
        self.name, self.processes = name, processes
        angles = [draw.uniform(0.1, 0.3), draw.uniform(0.2, 0.4)] * (name != "own_index")
        sizes = [draw.randint(3, 7), draw.randint(6, 12 if angles else 8), *angles, draw.choice([5e-4, 2e-4, 1e-4]), 50]
        if is_large and angles:
            sizes = [8, 15, draw.uniform(0.08, 0.1), draw.uniform(0.26, 0.3), 3e-5, 25]
        self.arguments = [str(each) for each in sizes]

    def run(self, program: str, words: str) -> dict[str, Any]:
        command = [
            str(self.binary),
            "run",
            "--json",
            "--max-restarts=0",
            *words.split(),
            "--",
            program,
            *self.arguments,
        ]
        done = subprocess.run(command, cwd=self.folder, capture_output=True, text=True)
        shutil.rmtree(self.folder / "aside", ignore_errors=True)
        return dict(json.loads(done.stdout or "{}"))

    def prepare(self, binary: Path, folder: Path) -> None:
        self.binary, self.folder = binary, folder
        self.command = [compiled(ROOT / f"examples/cpp/{self.name}.cpp", binary, folder), *self.arguments]
        self.calm = self.run(self.command[0], f"-n {self.processes} --no-commit --memory 400MiB")
        peak = self.calm["peak_rss_bytes"]["max"]
        for budget in (int(share * peak) for share in (0.6, 0.8, 1, 1.5, 3)):
            if self.run(self.command[0], f"-n {self.processes} --dir aside --commit-every 50 --memory {budget}"):
                break
        # A resumed rank restores its arrays in another order, and keeps more code.
        self.tight_bytes = budget + (2 << 20)

    def exact_result(self) -> str:
        return str(self.calm["result"]).strip()

    def differences(self, exact: str) -> list[str]:
        """From one process, which for a pairing has the solver's own arithmetic on layers."""
        source = ROOT / f"examples/cpp/{self.name.replace('pairs', 'arrays')}.cpp"
        plain = self.run(compiled(source, self.binary, self.folder), "-n 1 --no-commit")["result"]
        pairs = zip(json.loads(exact)["results"], json.loads(plain)["results"], strict=True)
        return [f"{ours} for {theirs}" for ours, theirs in pairs if not abs(ours - theirs) <= 1e-9][:1]


def under_mpi(binary: Path, command: list[str], processes: int, settings: dict[str, object]) -> list[str]:
    launch = f"mpirun --allow-run-as-root --oversubscribe --bind-to none -n {processes} -x PYTHONHASHSEED=0"
    return [*launch.split(), str(binary), "watch", *command, json.dumps(settings)]
