"""Runs jobs while faults hit them, and holds the record against the promises. See checks/README.md."""

import argparse
import fcntl
import itertools
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import bars
import builds
import doctor
import faults
import hosts
import judge
import loss
import pauses
import relaunch
import resizing
import saving
import scribe
import scripts
import sizes
import steps
from record import COMMIT, RESTART, RESUME, logged, of_kind, periods
from trial import TRIAL_S, PointsTrial, ReplaysTrial, Trial

ROOT = Path(__file__).resolve().parents[2]
RUNNERS = {
    **dict.fromkeys(hosts.DECKS, hosts.run),
    **dict.fromkeys(scripts.SCRIPTS, scripts.run),
    **dict.fromkeys(builds.SCRIPTS, builds.run),
    **dict.fromkeys(relaunch.SCENARIOS, relaunch.run),
    **dict.fromkeys(scribe.SCRIPTS, scribe.run),
    "cut_steps": resizing.declared,
    "pauses": pauses.run,
    "steps": steps.run,
    "crowds": steps.run,
}
# These judge how soon a fault is named, so they run with no other trial beside them.
ALONE = ("frames", "timed", "takeover", "named_hosts", "named_flips", "named_ailments", "named_clients")
# With these short trials, `--quick` takes a minute or two on two cores. None judges how soon a fault is named.
QUICK = ["edited", "points", "replays", "stages", "tight", "backups", "circuits", "steps", "grown", "short_memory"]
QUICK += ["few_flips", "two_of_five", "bars", "writes"]
QUICK_S = 6.0


def perform(name: str, folder: Path, binaries: Path, seconds: float) -> None:
    """Makes one trial's record. Its name is its seed."""
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    os.environ["PATH"] = f"{binaries}:{os.environ['PATH']}"
    kind = name.split("-")[0]
    if kind == "sizes":
        sizes.run(binaries, folder, name)
        return
    if kind in RUNNERS:
        RUNNERS[kind](binaries, folder, name, seconds)
        return
    trial = {"points": PointsTrial, "replays": ReplaysTrial}.get(kind, Trial)(binaries, folder, name, seconds)
    trial.is_quick = seconds < TRIAL_S
    if kind == "timed":
        trial.pace, trial.machines, trial.processes = 7, 4, 7
    if kind == "edited":
        trial.is_edited = True
    if kind == "beyond":
        # Open rounds change their form beyond 64 processes.
        trial.processes, trial.steps, trial.has_small_disk = trial.random.randint(65, 130), 1200, False
    faults.run(trial, seconds, is_timed=kind == "timed")


def summary(record: judge.Record) -> str:
    trial, events = record.trial, record.events
    if trial["workload"] == "sizes":
        runs = itertools.groupby((run for run in of_kind(events, "memory") if run["result"]), lambda run: run["name"])
        peaks = {name: [f"{judge.peak_bytes(run) / 2**20:.1f}" for run in group] for name, group in runs}
        return "MiB as P doubles: " + "; ".join(f"{name} {' '.join(figures)}" for name, figures in peaks.items())
    if trial["workload"] == "pauses":
        return f"{len(of_kind(events, 'pause'))} pauses before a shift round or its replay"
    if trial["workload"] == "steps":
        resizes = logged(events, re.compile(r"(resized) from"))
        return f"{len(of_kind(events, 'afresh'))} jobs, {len(of_kind(events, 'fault'))} faults, {len(resizes)} resizes"
    if trial["workload"] == "scribe":
        jobs, hits, files = (len(of_kind(events, kind)) for kind in ("afresh", "fault", "written"))
        return f"{jobs} jobs, {hits} faults, {files} files read"
    if trial["workload"] == "relaunch":
        cases = of_kind(events, "case")
        text = f"{len(cases)} jobs, {len(of_kind(events, 'fault'))} faults, {len(logged(events, RESUME))} resumptions, "
        text += f"{sum(case['reference'].get('contributions') or case['reference'].get('pairs', 0) for case in cases)}"
        images = Counter(event["of"] for event in of_kind(events, "image"))
        text += " contributions a pass" + f"; images by pass: {dict(images)}" * bool(images)
        if shared := Counter(judge.points_in_a_pass(events)):
            text += f"; results by most points in a pass: {dict(shared)}"
        for case in periods(events, "case"):
            text += "".join(f"; waited {b:.1f} of {a:.1f} s in {phase}" for phase, a, b in saving.phase_costs(case))
        if of_kind(events, "exact"):
            text += f"; {bars.tally(events)}"
        if flips := of_kind(events, "flip") + of_kind(events, "early flip"):
            text += f"; {len(flips)} flips, {sum(flip.get('is_in_build', 0) for flip in flips)} in builds"
        if points := sum(len(stream["asked"]) for stream in of_kind(events, "stream") if "statement" in stream):
            text += f"; {points} points"
        if of_kind(events, "hounded"):
            text += f"; most attempts in vain: {max(map(saving.attempts_in_vain, periods(events, 'case')))}"
        text += "".join(f"; {each['name']}: {each['took']:.1f} s" for each in of_kind(events, "deadline"))
        cuts = [period for period in periods(events, "fault") if "ends" in period[0]]
        named = [f"{lines[0][0] - period[0]['time']:.2f}" for period in cuts if (lines := logged(period, RESTART))]
        return text + f"; named in {' '.join(named)} s" * bool(named)
    is_paced = trial["workload"] == "builds" or of_kind(events, "paced")
    if is_paced:
        risks = " ".join(f"{each:.2f}" for each in loss.losses(events, record.attempts))
        return f"{len(of_kind(events, 'fault'))} faults, seconds of work at risk: {risks}"
    logs = [log for ranks in record.attempts.values() for log in ranks.values()]
    applied = sum(row[3] for log in logs for step in log.applied.values() for row in step.rows)
    text = f"P={trial['processes']} on {trial['machines']} machines, pace {trial['pace'] or 'default'}: "
    text += f"{len(of_kind(events, 'fault'))} faults, {len(logged(events, COMMIT))} commits, "
    text += f"{applied} contributions" if logs else f"{len(of_kind(events, 'point'))} points"
    delays = judge.naming_delays(record) if trial["is_timed"] else []
    if deadlines := of_kind(events, "deadline"):
        text += "; answered in " + " ".join(f"{each['took']:.1f}" for each in deadlines) + " s"
    return text + "".join(f"\n  {fault['name']}: named in {delay:.2f} s" for fault, delay in delays)


def assess(folder: Path, is_doctored: bool) -> bool:
    record, kind = judge.Record.read(folder), folder.name.split("-")[0]
    found, shown = judge.violations(record), Counter[int]()
    lines = [f"{'FAIL' if found else 'ok'} {folder.name}: {summary(record)}"]
    for statement, what in found:
        shown[statement] += 1
        if shown[statement] <= 3:
            lines.append(f"  statement {statement}: {what[:600]}")
    verdicts = doctor.verdicts(record, kind) if is_doctored and not found else {}
    missed = [name for name, is_caught in verdicts.items() if not is_caught]
    lines += [f"  caught {len(verdicts) - len(missed)} of {len(verdicts)} forgeries"] * bool(verdicts)
    lines += [f"  FAIL: the forgery {name} passed" for name in missed]
    lines += [f"  the record is in {folder}; repeat with --trial {folder.name}"] * bool(found or missed)
    print("\n".join(lines), flush=True)
    return not (found or missed)


def check(name: str, options: argparse.Namespace, is_doctored: bool = True) -> bool:
    """Runs a trial in namespaces of its own, which are all that its cuts and mounts can touch."""
    folder = options.out / name
    folder.mkdir()
    command = [sys.executable, str(Path(__file__).parent), "--binaries", str(options.binaries)]
    command += ["--quick"] * options.quick
    with open(options.quiet_lock if name.startswith(ALONE) else os.devnull, "a") as lock:
        if lock.name != os.devnull:
            fcntl.flock(lock, fcntl.LOCK_EX)
        made = subprocess.run(["unshare", "-rnm", *command, "--perform", str(folder)], check=False)
    command += ["--judge", str(folder)] + ["--forge"] * is_doctored
    is_good = made.returncode == 0 and subprocess.run(command, check=False).returncode == 0
    if is_good and not options.keep:
        shutil.rmtree(folder)
    return is_good


def lane(kind: str, number: int, options: argparse.Namespace) -> list[bool]:
    rounds = max(1, round(options.seconds / TRIAL_S))
    return [
        check(f"{kind}-{options.seed}-{number}-{index}", options, number < 2 and index == 0) for index in range(rounds)
    ]


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=40, help="how long faults hit each lane of jobs")
    parser.add_argument("--lanes", type=int, default=4, help="jobs at a time; every third answers points")
    parser.add_argument("--quick", action="store_true", help="shorten the trials, and by default run only a few")
    parser.add_argument("--trial", action="append", help="run only the trial of this name")
    parser.add_argument("--binaries", type=Path, help="a folder with hashferry and the solvers of witness/, else built")
    parser.add_argument("--quiet-lock", default=os.devnull, help="a file to flock while time limits are judged")
    parser.add_argument("--keep", action="store_true", help="keep the records of trials that pass")
    parser.add_argument("--judge", type=Path, metavar="FOLDER", help="only judge a record")
    parser.add_argument("--forge", action="store_true", help="with --judge, also try the forgeries on the record")
    parser.add_argument("--perform", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.judge:
        return assess(options.judge, is_doctored=options.forge)
    if options.perform:
        perform(options.perform.name, options.perform, options.binaries, QUICK_S if options.quick else TRIAL_S)
        return True
    if not options.binaries:
        build = ["cargo", "build", "--quiet", "--release", "-p", "hashferry-cli", "-p", "hashferry-witness"]
        subprocess.run(build, cwd=ROOT, check=True)
    options.binaries = (options.binaries or ROOT / "target/release").resolve()
    options.out, start = Path(tempfile.mkdtemp(prefix="hashferry-check-")), time.time()
    with ThreadPoolExecutor(options.lanes + 1) as pool:
        if options.trial or options.quick:
            names = options.trial or [f"{kind}-{options.seed}-0" for kind in QUICK]
            results = list(pool.map(lambda name: check(name, options), names))
        else:
            memory = pool.submit(check, f"sizes-{options.seed}-0", options)
            kinds = ["points" if number % 3 == 1 else "witness" for number in range(options.lanes)]
            lanes = [pool.submit(lane, kind, number, options) for number, kind in enumerate(kinds)]
            results = [memory.result(), *(result for each in lanes for result in each.result())]
            names = [
                f"{kind}-{options.seed}-0" for kind in ("beyond", "edited", "replays", *RUNNERS) if kind not in ALONE
            ]
            results += pool.map(lambda name: check(name, options), names)
            results += [check(f"{kind}-{options.seed}-0", options) for kind in ALONE]
    print(f"{sum(results)} of {len(results)} trials passed in {time.time() - start:.0f} s")
    if any(options.out.iterdir()):
        print(f"records: {options.out}")
    else:
        options.out.rmdir()
    return all(results)


sys.exit(0 if main() else 1)
