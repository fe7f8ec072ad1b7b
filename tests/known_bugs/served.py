"""What the scripts about `solve --points` share."""

import json
import os
import random
import re
import signal
import time

from harness import CannotSetUp

ANGLE = 0.13


def job(**more):
    """160 rotations on 20 qubits. A propagation takes 12 rounds, and a build 28."""
    draw = random.Random(1)
    strings = [" ".join(f"{draw.choice('XYZ')}{qubit}" for qubit in draw.sample(range(20), 2)) for _ in range(160)]
    return {
        "kind": "pauli",
        "qubits": 20,
        "observable": [{"pauli": "Z3 Z7", "coefficient": 1}],
        "preparation": [],
        "gates": [{"pauli": string, "parameter": 0} for string in strings],
        "parameters": [ANGLE],
        "min_coefficient": 1e-5,
    } | more


def points(count):
    return [[ANGLE + number / 1000] for number in range(1, count + 1)]


def wait_until(launch, condition, seconds=60):
    """Returns False if the launch ends first."""
    end = time.time() + seconds
    while not condition():
        if launch.status is not None:
            return condition()
        if time.time() > end:
            raise CannotSetUp(f"nothing came within {seconds} s:\n{launch.tail()}")
        time.sleep(0.001)
    return True


def ask(launch, line):
    """The reply, or None if the job has ended."""
    if not wait_until(launch, lambda: "\n" in launch.output) or launch.status is not None:
        return None
    count = launch.output.count("\n")
    print(json.dumps(line), file=launch.process.stdin, flush=True)
    return launch.result if wait_until(launch, lambda: launch.output.count("\n") > count) else None


def kill_rank(launch):
    def starts():
        return len(re.findall(r"resumed from|\] started", launch.log))

    before = starts()
    if pid := launch.ranks().get(1):
        os.kill(pid, signal.SIGKILL)
        wait_until(launch, lambda: starts() > before)


def last_commit(launch):
    return max(map(int, re.findall(r"(?:committed|saved at) round (\d+)", launch.log)), default=0)


def gets_to_its_end(case, job, lines, rounds_an_attempt, kills=False):
    """Answers a file, and hits the job whenever it has committed so many more rounds: by SIGTERM and the same command,
    or by killing a rank. `--commit-every` only makes that independent of the machine's speed.
    Returns whether it gave all replies, and repeated little."""
    case.write("job.json", job)
    case.write("points", "".join(json.dumps(line) + "\n" for line in lines))
    words = [
        "solve",
        "job.json",
        "-n",
        2,
        *["--points", "points"] * bool(lines),
        "--json",
        "--commit-every",
        2,
        "--dir",
    ]
    clean = case.run(*words, "clean")
    rounds, hits, reached, launch = clean.result["rounds"], 0, 0, case.start(*words, "state")
    while launch.status != 0 and reached < 3 * rounds:
        goal = reached + rounds_an_attempt if reached else 1
        if wait_until(launch, lambda: last_commit(launch) >= goal):  # noqa: B023
            hits += 1
            if kills:
                kill_rank(launch)
            else:
                launch.process.terminate()
                launch.wait()
        reached, replies = last_commit(launch), launch.output.splitlines()[1 : 1 + len(lines)]
        if launch.status == 75 and not kills:
            launch = case.start(*words, "state")
        elif launch.status:
            raise CannotSetUp(f"exit status {launch.status}:\n{launch.tail()}")
    print(f"undisturbed, the {len(lines)} lines take {rounds} rounds")
    print(f"after {hits} hits, round {reached} is committed and {len(replies)} lines are answered")
    return reached <= 1.25 * rounds and replies == clean.output.splitlines()[1:-1]
