"""Runs one trial: a job on hosts whose disks can lose power, through drawn faults. See README.md beside this file."""

import argparse
import json
import os
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path
from random import Random

import calm
import faults
import gaps
import joins
import objective
import twins
from hosts import shell
from judge import Judge
from progress import longest_gap
from scraper import keep_scraping
from setting import Stuck
from trial import Trial

SHORT_JOBS = {"calm": calm.check, "twins": twins.check, "objective": objective.check}
NEWS = ["takes the place", "has joined the job, which", "for more hosts", "goes on after"]
NEWS += ["parity covers", "is catching up"]


def storm(trial: Trial, seconds: float) -> None:
    deadline = time.time() + seconds
    trial.start_new_job()
    trial.start_clients()
    while time.time() < deadline and not (trial.way == "serve" and trial.has_grown()):
        trial.wait(lambda: False, trial.draw.uniform(0, 1.5))
        if trial.has_finished():
            trial.finish()
            trial.begin_anew()
        else:
            (gaps if "gaps" in trial.tags else joins if "join" in trial.tags else faults).strike(trial)
    trial.finish()


def counts(trial: Trial, judge: Judge) -> dict[str, object]:
    def distinct(words: str) -> int:
        return len({line.split("] ")[-1] for line in lines if words in line})

    lines = [event["line"] for event in judge.of_kind("log")]
    return {
        "faults": Counter(event["name"] for event in judge.of_kind("fault")),
        "answers": judge.compared,
        "to_the_bit": judge.to_the_bit,
        "pages": len(judge.of_kind("page")),
        "gap": round(longest_gap(judge.events), 1),
        "gaps": [[event["name"], event["host"], event["seconds"]] for event in judge.of_kind("gap")],
        "peak": max((round(event["share"], 2) for event in judge.of_kind("peak")), default=0),
        "local_saves": distinct("] local save"),
        "rebuilt": distinct("from parity"),
        "seen": {words: distinct(words) for words in NEWS if distinct(words)},
        "seconds": round(time.time() - trial.record.start),
    }


def perform(options: argparse.Namespace, folder: Path) -> tuple[dict[str, object], list[str]]:
    trial = Trial(options.name, folder, options.binary, options.trusted, options.released)
    found, shape = list[str](), trial.describe()
    trial.prepare()
    threading.Thread(target=trial.watch_memory, daemon=True).start()
    if "metrics" in trial.tags:
        threading.Thread(target=keep_scraping, args=(trial, Random(options.name)), daemon=True).start()
    try:
        storm(trial, options.seconds * (2 if trial.is_local or trial.has_parity or "join" in trial.tags else 1))
    except Stuck as stuck:
        found.append(f"STUCK {stuck}")
        for disk in trial.disks:
            command = [str(trial.binary), "status", "--json", f"--dir={disk.path}/state"]
            trial.record.add("status", line=subprocess.run(command, capture_output=True, text=True).stdout)
    finally:
        trial.is_over = True
        for launcher in [*trial.launchers.values(), *trial.askers.values()]:
            launcher.kill()
    if found:
        folders = [f"{disk.path.name}/state" for disk in trial.disks]
        subprocess.run(["tar", "-Scf", "folders.tar", *folders], cwd=folder, capture_output=True)
    judge = Judge(trial)
    try:
        found.extend(judge.findings())
    except Stuck as stuck:
        found.append(f"STUCK {stuck}")
    return {"shape": shape, **counts(trial, judge)}, found


def within_namespaces(options: argparse.Namespace, folder: Path) -> int:
    shell("ip link set lo up")
    if check := SHORT_JOBS.get(options.name.split("-")[0].split("+")[0]):
        binaries = [options.binary, options.trusted, options.released]
        count, found = calm.run(check, options.name, binaries, folder, options.seconds)
        summary: dict[str, object] = {"jobs": count, "seen": twins.SEEN + objective.SEEN}
    else:
        summary, found = perform(options, folder)
    print(json.dumps({"name": options.name, "build": options.binary.parent.name, "found": found[:8], **summary}))
    return int(bool(found))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", help="the seed; words before its first dash, joined by +, fix parts of the trial")
    for name in ("binary", "trusted", "released", "out"):
        parser.add_argument(f"--{name}", type=lambda text: Path(text).resolve(), required=True)
    parser.add_argument("--seconds", type=float, default=70)
    options = parser.parse_args()
    folder = options.out / options.name
    if os.getpid() == 1:
        return within_namespaces(options, folder)
    folder.mkdir(parents=True)
    namespaces = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    status = subprocess.run(
        [*namespaces, sys.executable, *sys.argv], env=os.environ | {"TMPDIR": str(folder)}
    ).returncode
    for path in [*folder.glob("disk-*"), folder / "images"]:
        shutil.rmtree(path, ignore_errors=True)
    return status


sys.exit(main())
