#!/usr/bin/env python3
"""Measures how well a large `pauli` job is saved. Start it on every host, with HASHFERRY_SECRET set.

The job is built without commits, and then with them. It then answers points until the last host falls silent for good.
The first host prints a line of JSON: what commits cost, the most that a crash could lose, and what the fault cost.
"""

from __future__ import annotations

import argparse
import itertools
import json
import os
import re
import signal
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import recovery
from gaps import Stream
from recovery import COMMITTED, Bench, Run, children

SAVED = r"(?:committed|count saved at) round (\d+)"
LOCAL_SAVE = r"local save of round (\d+)"
# A time, and the round that the job had reached or saved by then.
Mark = tuple[float, int]


@contextmanager
def launched(bench: Bench, arguments: argparse.Namespace, port: int, *options: object) -> Iterator[Run]:
    place = ["--hosts", arguments.hosts, "--port", port, "--points", "-"]
    with bench.solve(bench.job_file(**json.loads(arguments.changes)), *place, *options, *arguments.options) as run:
        try:
            yield run
        finally:
            with arguments.log.open("a") as log:
                log.writelines(run.log)


def unsaved_build_seconds(bench: Bench, arguments: argparse.Namespace) -> float:
    with launched(bench, arguments, arguments.port, "--no-commit") as run:
        began = run.wait_for("started")[0]
        if arguments.index == 0:
            run.next_json()
        seconds = time.monotonic() - began
        assert run.launcher.stdin
        run.launcher.stdin.close()
        run.launcher.wait()
        return seconds


def follow_rounds(state: Path, stream: Stream) -> list[Mark]:
    """Until the build has ended."""
    marks = []
    while not stream.times and stream.run.launcher.poll() is None:
        with suppress(FileNotFoundError):
            status = json.loads((state / "machine-0/status.json").read_text())["status"]
            marks.append((time.monotonic(), status["progress"]["round"]))
        time.sleep(0.25)
    return marks


def longest_loss(began: float, rounds: list[Mark], commits: list[Mark]) -> float:
    """From a cut to the report of the next commit. A cut is dated by the last sight of an earlier round."""
    cuts = [max([began, *(when for when, reached in rounds if reached < saved)]) for _, saved in commits]
    return max(reported - cut for cut, (reported, _) in zip([began, *cuts], commits, strict=False))


def lead(run: Run, state: Path, calm_seconds: float) -> dict[str, object]:
    began, stream = run.wait_for("started")[0], Stream(run)
    threading.Thread(target=stream.ask, daemon=True).start()
    rounds = follow_rounds(state, stream)
    stream.await_answers(1)
    time.sleep(max(0, stream.times[0] + calm_seconds + 1 - time.monotonic()))
    stream.await_answers(2)
    stream.is_open = False
    lines: list[tuple[float, str]] = [(when, line or "") for when, line in list(run.lines.queue)]

    def first(pattern: str) -> float:
        return next(when for when, line in lines if re.search(pattern, line))

    built = first(COMMITTED)
    fault = built + calm_seconds

    def marks(pattern: str) -> list[Mark]:
        return [(when, int(saved[1])) for when, line in lines if when <= built and (saved := re.search(pattern, line))]

    commits, local_saves = marks(SAVED), marks(LOCAL_SAVE)
    return {
        "build": built - began,
        "commits": [when - began for when, _ in commits],
        "local_saves": [when - began for when, _ in local_saves],
        "longest_loss": longest_loss(began, rounds, sorted(commits + local_saves)),
        "longest_loss_with_a_disk": longest_loss(began, rounds, commits),
        "answers": [later - earlier for earlier, later in itertools.pairwise(stream.times)],
        "fault_to_restart": first(r"restart \d+: ") - fault,
        "fault_to_resumption": first("resumed from") - fault,
        "fault_to_answer": next(when for when in stream.times if when > first("resumed from")) - fault,
        "changed_answers": stream.changed,
    }


def fall_silent(run: Run, calm_seconds: float) -> None:
    """To the other hosts, a frozen one looks the same as one that was destroyed."""
    time.sleep(max(0, run.wait_for(COMMITTED)[0] + calm_seconds - time.monotonic()))
    family = [run.launcher.pid]
    for pid in family:
        os.kill(pid, signal.SIGSTOP)
        family.extend(children(pid))
    time.sleep(calm_seconds)


def measure(bench: Bench, arguments: argparse.Namespace) -> None:
    unsaved = None if arguments.only_saved else unsaved_build_seconds(bench, arguments)
    with bench.state() as state, launched(bench, arguments, arguments.port + 1, "--dir", state) as run:
        if arguments.index == arguments.count - 1:
            fall_silent(run, arguments.calm)
            return
        if arguments.index == 0:
            figures = json.dumps({"build_without_commits": unsaved} | lead(run, state, arguments.calm))
            print(re.sub(r"(\.\d\d)\d+", r"\1", figures), flush=True)
            run.launcher.terminate()
        run.launcher.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path(__file__).parent.parent / "target/release/hashferry")
    parser.add_argument("--hosts", required=True, help="as for `hashferry solve`")
    parser.add_argument("--count", type=int, required=True, help="how many hosts that names")
    parser.add_argument("--index", type=int, required=True, help="this host's place among them, from 0")
    parser.add_argument("--port", type=int, default=7431, help="the first of two")
    parser.add_argument("--folder", type=Path, default=Path("/var/tmp"), help="on each host's own disk")
    parser.add_argument("--job", default="ising-91m", help="a pauli job that `hashferry example` knows")
    parser.add_argument("--changes", default="{}", metavar="JSON", help="keys of the job to replace")
    parser.add_argument("-n", "--processes", type=int, default=512)
    parser.add_argument("--calm", type=float, default=60, help="the seconds from the build's end to the fault")
    parser.add_argument("--only-saved", action="store_true", help="leave out the build without commits")
    parser.add_argument("--log", type=Path, default=Path(os.devnull), help="where to keep the job's log")
    parser.add_argument("options", nargs="*", help="more options for `hashferry solve`, after --")
    arguments = parser.parse_args()
    # A large build may say nothing for minutes.
    recovery.PATIENCE_SECONDS = 3600
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(dir=arguments.folder) as folder:
        measure(Bench(arguments.binary, arguments.job, arguments.processes, Path(folder)), arguments)


if __name__ == "__main__":
    main()
