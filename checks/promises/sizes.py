"""Records memory figures, undisturbed answers and refusals."""

import hashlib
import json
import random
import shutil
import time
from pathlib import Path
from typing import Any

from launch import Launch
from models import Job
from record import Recorder, of_kind
from trial import PATIENCE_S


def fingerprint(folder: Path) -> dict[str, str] | None:
    if not folder.exists():
        return None
    return {str(path): hashlib.sha256(path.read_bytes()).hexdigest() for path in folder.rglob("*") if path.is_file()}


class Sizes:
    def __init__(self, binaries: Path, folder: Path, seed: str) -> None:
        self.binary, self.folder, self.random = str(binaries / "hashferry"), folder, random.Random(seed)
        self.recorder = Recorder(folder)
        (folder / "launches").mkdir()

    def run(self, arguments: str, job: Job | None = None) -> dict[str, Any]:
        """Runs a command, and reads the ranks' peak memory from outside as it goes."""
        if job:
            (self.folder / "job.json").write_text(json.dumps(job))
        recorder = Recorder(self.folder / "launches")
        launch, peak = Launch([self.binary, *arguments.split()], self.folder, recorder), 0
        deadline = time.time() + 3 * PATIENCE_S
        while not launch.has_ended() and time.time() < deadline:
            peak = max(peak, launch.peak_bytes())
            time.sleep(0.02)
        launch.kill()
        launch.finish(0)
        out, errors = ("\n".join(e["line"] for e in of_kind(recorder.events, kind)) for kind in ("stdout", "stderr"))
        outcome = {"arguments": arguments, "status": launch.launcher.returncode, "stderr": errors}
        return {**outcome, "result": json.loads(out) if out else None, "seen_bytes": peak}

    def synthetic(self, pattern: str, terms: int, layers: int, one_in: int) -> Job:
        sizes = {"terms": terms + self.random.randrange(terms // 4), "layers": layers, "one_in": one_in}
        return {"kind": "synthetic", "pattern": pattern, "values": "u64", "seed": self.random.getrandbits(32), **sizes}

    def answers(self, pattern: str) -> None:
        """Thin layers on many ranks are also the hardest case for the bound on metadata."""
        job = self.synthetic(pattern, 2000, 400, self.random.choice([20, 200]))
        for options in ("-n 1", f"-n {self.random.randint(5, 40)} --machines 3", "-n 64 --tcp"):
            self.recorder.add("answer", job=job, **self.run(f"solve job.json --json {options}", job))

    def doubling(self, name: str, job: Job) -> None:
        """Each run gets the smallest budget that the job is said to need, after being refused with half of it."""
        first = self.random.choice([2, 3])
        for processes in (first, 2 * first, 4 * first, 8 * first):
            options = f"job.json -n {processes} --json"
            count = f"--count count-{processes}" if job["kind"] == "pauli" else ""
            budget = self.run(f"plan {options} {count}", job)["result"]["peak_rss_bytes"]
            self.refusal("half the memory", f"solve {options} {count} --dir unmade --memory {budget // 2}", 3, "budget")
            outcome = self.run(f"solve {options} --memory {budget}")
            self.recorder.add("memory", name=name, processes=processes, budget=budget, **outcome)
            if count:
                self.uncounted(f"solve {options} --dir uncounted-{processes}", budget)

    def uncounted(self, arguments: str, budget: int) -> None:
        """With no count a job is refused only on its way, and keeps its folder. That must then serve."""
        self.recorder.add("uncounted", **self.run(f"{arguments} --memory {budget // 2}"))
        self.recorder.add("given more", budget=budget, **self.run(f"{arguments} --memory {budget}"))

    def refusal(self, name: str, arguments: str, expected: int, text: str, job: Job | None = None) -> None:
        folder = self.folder / arguments.split("--dir ")[1].split()[0]
        before, outcome = fingerprint(folder), self.run(arguments, job)
        is_changed = expected != 1 and before != fingerprint(folder)
        self.recorder.add("refusal", name=name, expected=expected, text=text, is_changed=is_changed, **outcome)

    def folders(self) -> None:
        job, solve = self.synthetic("uniform", 20000, 50, 20), "solve job.json --json --machines 5 --dir kept -n"
        self.run(f"{solve} 10", job)
        self.refusal("another P", f"{solve} 11", 2, "kept")
        self.refusal("another job", f"{solve} 10", 2, "kept", {**job, "seed": job["seed"] + 1})
        for machine in (0, 2):
            shutil.rmtree(self.folder / "kept" / f"machine-{machine}")
        self.refusal("both copies lost", f"{solve} 10 --timeout 2s", 1, "kept/machine-2", job)


def run(binaries: Path, folder: Path, seed: str) -> None:
    sizes = Sizes(binaries, folder, seed)
    sizes.recorder.add("trial", workload="sizes")
    sizes.folders()
    for pattern in ("xor", "uniform", "zipf"):
        sizes.answers(pattern)
        sizes.doubling(pattern, sizes.synthetic(pattern, 1_500_000, 500, 200))
    sizes.doubling("pauli", sizes.run("example ising-1m")["result"])
