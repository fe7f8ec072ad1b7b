"""Solvers of a user's own, which `run` or `mpirun` starts."""

import json
import shutil
import subprocess
import sys
from pathlib import Path
from random import Random

HOARDS = Path(__file__).parent / "hoards"
LANGUAGES = ["c", "cpp", "steps", "own"]
KEYS_A_RANK = 20_000


def compiled(source: Path, binary: Path, folder: Path) -> list[str]:
    """The library lies beside the binary, and so do its headers unless they are this checkout's."""
    library = binary.parent
    headers = [f"-I{library}/include", f"-I{HOARDS.parents[2]}/crates/c/include"]
    compiler = ["cc"] if source.suffix == ".c" else ["c++", "-std=c++20"]
    linked = [f"-L{library}", "-lhashferry_c", f"-Wl,-rpath,{folder}"]
    dump = subprocess.check_output(["objdump", "-p", library / "libhashferry_c.so"], text=True).split()
    (folder / dump[dump.index("SONAME") + 1]).symlink_to(library / "libhashferry_c.so")
    subprocess.run([*compiler, "-O1", *headers, source, "-o", folder / "solver", *linked], check=True)
    return ["./solver"]


class Hoard:
    """Its shelf outgrows a tight budget. So do its layers if they are to `spill`."""

    def __init__(self, draw: Random, language: str, processes: int, must_spill: bool) -> None:
        self.language, self.is_python = language, language in ("steps", "own")
        layers = [300, 2] if must_spill else [draw.choice([5, 60]), draw.choice([10, 300])]
        arrays = draw.choice([8, 150, 150])
        self.rules = [str(each) for each in (draw.randrange(2**31), KEYS_A_RANK * processes, 2500, arrays, *layers)]
        self.tight_bytes = (56 if self.is_python else 20) << 20

    def prepare(self, binary: Path, folder: Path) -> None:
        if self.is_python:
            shutil.copytree(HOARDS, folder / "hoards")
            self.command = [sys.executable, "hoards/hoard.py", self.language, *self.rules]
        else:
            self.command = [*compiled(HOARDS / f"hoard.{self.language}", binary, folder), *self.rules]

    def under_mpi(self, binary: Path, processes: int, settings: dict[str, object]) -> list[str]:
        launch = f"mpirun --allow-run-as-root --oversubscribe --bind-to none -n {processes} -x PYTHONHASHSEED=0"
        return [*launch.split(), str(binary), "watch", *self.command, json.dumps(settings)]

    def answer(self) -> str:
        return subprocess.check_output([sys.executable, HOARDS / "rules.py", *self.rules], text=True).strip()
