"""Runs the script of each known bug, which is expected to fail. See README.md beside it."""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import BEHAVES, SHOWS

HERE = Path(__file__).resolve().parent
LIMIT_S = 300
ISOLATED = ["unshare", "--map-root-user", "--net", "--mount"]
ISOLATED += ["sh", "-c", 'PATH=$PATH:/usr/sbin:/sbin ip link set lo up && exec "$@"', "sh"]
# These depend on timing, so they may pass. Every other script must show its bug.
RACES = {
    "a_fault_turns_a_refusal_into_acceptance",
    "a_job_that_is_hit_often_crawls",
    "a_job_that_is_hit_often_gives_up",
    "prediction_refuses_a_job_that_would_fit",
}
# These take over half a minute, or a gigabyte of memory.
SLOW = {
    "a_job_that_is_hit_often_crawls",
    "a_job_that_is_hit_often_gives_up",
    "build_is_not_saved_on_a_small_disk",
    "minimize_doubts_a_true_minimum",
}


def run(script, binary, is_control):
    """Returns the exit status, the seconds and the output."""
    command = ["timeout", "--kill-after=10", str(LIMIT_S), *ISOLATED, sys.executable, script, binary]
    command += ["--control"] * is_control
    variables = os.environ | {"PYTHONPATH": str(HERE), "PYTHONDONTWRITEBYTECODE": "1", "OPENBLAS_NUM_THREADS": "1"}
    began = time.monotonic()
    # A pipe would keep this waiting for any process that the script has left behind.
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        status = subprocess.call(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, env=variables)
        output.seek(0)
        return status, time.monotonic() - began, output.read()


def judge(script, status, is_control):
    """Returns what to say, and whether that is a failure."""
    if is_control:
        return ("passes", False) if status == BEHAVES else ("FAILS", True)
    if status == SHOWS:
        return "fails, as expected", False
    if status != BEHAVES:
        return "COULD NOT BE SET UP", True
    return ("did not show", False) if script.stem in RACES else ("DID NOT SHOW", True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("words", nargs="*", help="run only the scripts whose paths have one of these")
    parser.add_argument("--control", action="store_true", help="leave the triggers out")
    parser.add_argument("--quick", action="store_true", help="leave the slow scripts out")
    options = parser.parse_args()
    scripts = sorted(HERE.glob("*/*.py"))
    scripts = [path for path in scripts if not options.words or any(word in str(path) for word in options.words)]
    scripts = [path for path in scripts if not (options.quick and path.stem in SLOW)]
    # A background shell hands these on as ignored.
    for number in (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT):
        signal.signal(number, signal.SIG_DFL)

    failures = 0
    with ThreadPoolExecutor(max(2, len(os.sched_getaffinity(0)) // 4)) as pool:
        outcomes = pool.map(lambda script: run(script, options.binary, options.control), scripts)
        for script, (status, seconds, output) in zip(scripts, outcomes, strict=True):
            verdict, is_failure = judge(script, status, options.control)
            print(f"{script.relative_to(HERE)}: {verdict} ({seconds:.0f} s)", flush=True)
            if is_failure or options.words:
                print(output[-2000:])
            failures += is_failure
    return int(failures > 0)


if __name__ == "__main__":
    sys.exit(main())
