"""Makes the folders of release 0.3.0: make_0_3_0.py BINARY C_LIBRARY C_INCLUDE_FOLDER NEW_FOLDER.

The Rust examples must lie in `examples` beside BINARY. It needs user namespaces.
"""

import functools
import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import make_6feeafd2
import make_752b25e as maker
from make_6feeafd2 import STEPS
from make_94b79f1 import MACHINES, POINTS
from make_752b25e import ANGLES, BACKWARD, BETWEEN, BUILDING, PRUNING, Json

# The layers of `layered` do not fit in this budget, so they lie on the disk.
TIGHT = " --memory 3300KiB"
BUNDLED: list[maker.Stopped] = [
    ("gathered", "-n 3", {"finished": None}),
    ("gathered", MACHINES, {"machines-between": BETWEEN}),
    ("spread", "-n 3", {"building": BUILDING, "pruning": PRUNING, "evaluating": BACKWARD}),
    ("estimated", "-n 2", {"between": BETWEEN}),
    ("afresh", "-n 3", {"third": ("propagation", 2, 0.5)}),
    ("operator", "-n 2", {"propagating": ("propagation", 0, 0.3)}),
    ("layered", f"-n 2{TIGHT}", {"evaluating": 0.7}),
    ("uniform", maker.JOURNAL, {"journal": 9}),
]
SERVED: dict[str, maker.Served] = {
    "served": ("gathered", "-n 3", POINTS),
    "rebuilt": ("gathered", "-n 3", [POINTS[0], {"build": POINTS[1]}, POINTS[0]]),
    "grown": ("growing", "-n 3", STEPS),
}
OWN: list[maker.Stopped] = [
    ("spread", "-n 3", {"replaying": 0.9}),
    ("pairs", "-n 3", {"recording": 30, "pruning": 59, "backward": 0.95}),
]
# A Rust example, its options, and the safe point at which each folder was stopped.
SOLVERS: list[tuple[str, str, dict[str, maker.Stop]]] = [
    ("pairing 6", "-n 2", {"pairing-recording": 150, "pairing-pruning": 203, "pairing-evaluating": 0.9}),
    ("pairing 3", "-n 3", {"pairing-many-angles": 0.9}),
    ("stored_window", "-n 2", {"window": 30}),
]
# A launch that was killed leaves its claim, which names this machine.
CLAIMS = shutil.ignore_patterns("held-by+*")
SECRET = {"HASHFERRY_SECRET": "a secret of the stored folders"}


def bundled(scratch: Path) -> Json:
    """Another build may need another budget, so the list has none."""
    folders = maker.bundled(BUNDLED, scratch)
    return {name: facts | {"options": facts["options"].removesuffix(TIGHT)} for name, facts in folders.items()}


def solvers(scratch: Path) -> Json:
    def command(program: str, options: str, state: Path) -> list[str]:
        return [str(maker.BINARY), *f"run {options} --json --dir {state.name} -- ./{program}".split()]

    folders = {}
    for program, options, stops in SOLVERS:
        shutil.copy(maker.BINARY.parent / "examples" / program.split()[0], scratch)
        launch = functools.partial(command, program, options)
        for name, stop in stops.items():
            maker.store(launch, state := scratch / f"solver-rust-{name}", stop, scratch)
            report = maker.resume(launch, state, scratch)
            shutil.copytree(state, maker.OUT / state.name)
            facts = {"round": report["resumed_from_round"], "answer": report["result"]}
            folders[state.name] = {"program": f"./{program}", "options": options} | facts
    return folders


def covered(scratch: Path) -> Json:
    """A build on a small disk, which is killed once a save beyond its commit has parity."""
    options, state, log = "-n 4 --machines 4", maker.OUT / "shelved-covered", scratch / "log"
    launch = functools.partial(maker.solve, "shelved", options)
    small_disk = 'mkdir disk && mount -t tmpfs -o size=120m,mode=700 small disk && exec "$@"'
    os.mkfifo(scratch / "leash")
    with open(scratch / "leash", "r+b", buffering=0) as leash, log.open("w") as errors:
        words = ["unshare", "-rm", "sh", "-c", small_disk, "sh", *launch(Path("disk"))]
        variables = {"PATH": os.environ["PATH"], "HASHFERRY_TEST_LEASH": leash.name}
        with subprocess.Popen(words, cwd=scratch, env=variables, stderr=errors) as job:
            while "parity covers round" not in log.read_text():
                assert job.poll() is None, log.read_text()
                leash.write(bytes(1))
                time.sleep(0.5)
            shutil.copytree(f"/proc/{job.pid}/cwd/disk", state, ignore=CLAIMS)
            job.kill()
    result = maker.resume(launch, state, scratch)
    facts = {"round": result["resumed_from_round"], "evaluations": result["evaluations"]}
    return {state.name: {"job": "shelved", "options": options} | facts}


def joined(scratch: Path) -> Json:
    """A served job of three hosts that has grown by a step. A fourth has joined it, and a fifth replaced the second."""
    call, pipe = "--hosts 127.0.1.[1-3] --port 11000", subprocess.PIPE
    places = {host: f"--machine {host - 1}" if host <= 3 else f"--join=127.0.1.{host}" for host in range(1, 6)}

    def start(host: int) -> subprocess.Popen[str]:
        words = f"solve growing.json -n 4 --serve {call} --timeout 3s {places[host]} --dir host-{host}"
        return subprocess.Popen([maker.BINARY, *words.split()], cwd=scratch, env=SECRET, stderr=pipe, text=True)

    def ask(*lines: object) -> list[Json]:
        words, text = f"ask growing.json {call}".split(), "".join(json.dumps(line) + "\n" for line in lines)
        output = subprocess.check_output([maker.BINARY, *words], cwd=scratch, env=SECRET, input=text, text=True)
        return [json.loads(line) for line in output.splitlines()]

    def join(host: int) -> None:
        hosts[host] = start(host)
        assert any("resumed from" in line for line in hosts[host].stderr or [])

    shutil.copy(maker.OUT / "growing.json", scratch)
    hosts = {host: start(host) for host in (1, 2, 3)}
    ask({"steps": 0}, STEPS[0])
    join(4)
    ask({"steps": 1}, POINTS[0])
    hosts[2].kill()
    join(5)
    reply = ask({"steps": 1}, STEPS[1], POINTS[0])[-1]
    hosts[1].terminate()
    for host, launch in hosts.items():
        launch.communicate()
        shutil.copytree(scratch / f"host-{host}", maker.OUT / f"joined/host-{host}", ignore=CLAIMS)
    return {"joined": {"job": "growing", "point": POINTS[0], "reply": reply}}


if __name__ == "__main__":
    maker.kill_after, maker.ends_in_journal = make_6feeafd2.kill_after, make_6feeafd2.ends_in_journal
    maker.compile_released = functools.partial(make_6feeafd2.compile_released, commit="HEAD")
    maker.JOBS["shelved"] = maker.ring(9, 12, ANGLES, max_weight=5, min_coefficient=6e-4)
    maker.JOBS["estimated"] = maker.JOBS["gathered"] | {"estimate": True}
    maker.JOBS["layered"] = maker.synthetic("xor", "f64") | {"terms": 12_000, "layers": 200, "one_in": 4}
    maker.JOBS["uniform"] |= {"terms": 1500, "evaluations": 40}
    for job in ("afresh", "growing"):
        maker.JOBS[job]["preparation"] = []
    maker.OUT.mkdir()
    for job in {"shelved", *(job for job, *_ in [*BUNDLED, *SERVED.values()])}:
        (maker.OUT / f"{job}.json").write_text(json.dumps(maker.JOBS[job], separators=(",", ":")) + "\n")
    maker.write_list("covered", covered)
    maker.write_list("joined", joined)
    maker.write_list("solver", solvers)
    maker.write_list("served", functools.partial(maker.served, SERVED))
    maker.write_list("bundled", bundled)
    maker.write_list("cpp", functools.partial(maker.own_solvers, OWN))
