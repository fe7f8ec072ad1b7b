"""Makes the served folders of commit 396046d6 that lie on five hosts: make_396046d6_recaps.py BINARY . . FOLDER."""

import json
import shutil
import subprocess
from pathlib import Path
from typing import Any

import make_752b25e as maker
from make_752b25e import GROWTH, Json

POINT = [0.1, 0.2]
STEPS = [{"at": "start"} | step for step in GROWTH]
# A job and its lines. At `LOSS` two hosts that keep each other's copies are killed, and keep their folders.
LOSS = "loss"
FOLDERS: dict[str, tuple[str, list[Any]]] = {
    "five-served": ("gathered", [POINT, {"build": [0.7, 1.3]}, POINT]),
    "five-served-built-again": ("gathered", [POINT, LOSS, POINT]),
    "five-grown": ("growing", [STEPS[0], POINT, STEPS[1]]),
    "five-grown-building-again": ("growing", [STEPS[0], POINT, STEPS[1], LOSS]),
    "five-grown-built-again": ("growing", [STEPS[0], POINT, LOSS, STEPS[1]]),
}


def start(job: str, machine: int, scratch: Path) -> subprocess.Popen[str]:
    place = f"--hosts 127.0.1.[1-5] --port 22000 --machine {machine} --dir disk-{machine}"
    command = [str(maker.BINARY), *f"solve five-{job}.json -n 5 --points - --timeout 3s {place}".split()]
    secret, pipe = {"HASHFERRY_SECRET": "a secret of the stored folders"}, subprocess.PIPE
    return subprocess.Popen(command, cwd=scratch, env=secret, stdin=pipe, stdout=pipe, stderr=pipe, text=True)


def store(name: str, job: str, lines: list[Any], scratch: Path) -> Json:
    shutil.copy(maker.OUT / f"five-{job}.json", scratch)
    reader, *_ = hosts = [start(job, machine, scratch) for machine in range(5)]
    assert reader.stdout
    assert reader.stderr
    replies = [json.loads(reader.stdout.readline())]
    for line in lines:
        if line == LOSS:
            hosts[1].kill()
            hosts[3].kill()
            next(said for said in reader.stderr if "resumed from round 0" in said)
        else:
            print(json.dumps(line), file=reader.stdin, flush=True)
            replies.append(json.loads(reader.stdout.readline()))
    reader.terminate()
    for machine, host in enumerate(hosts):
        host.wait()
        shutil.copytree(scratch / f"disk-{machine}/machine-{machine}", maker.OUT / name / f"machine-{machine}")
        shutil.rmtree(scratch / f"disk-{machine}")
    asked = [line for line in lines if line != LOSS]
    return {"job": f"five-{job}", "options": "-n 5 --machines 5", "lines": asked, "replies": replies[1:]}


if __name__ == "__main__":
    maker.JOBS["growing"]["preparation"] = []
    maker.OUT.mkdir(exist_ok=True)
    for job in ("gathered", "growing"):
        (maker.OUT / f"five-{job}.json").write_text(json.dumps(maker.JOBS[job], separators=(",", ":")) + "\n")
    maker.write_list("five", lambda scratch: {name: store(name, *it, scratch) for name, it in FOLDERS.items()})
