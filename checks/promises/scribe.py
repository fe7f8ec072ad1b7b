"""A solver whose input is edited as it runs, and whose files are read while faults hit it."""

import contextlib
import itertools
import mmap
import os
import random
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from signal import SIGCONT, SIGKILL

import models
from case import wait
from changes import replace
from faults import suspended, wait_for_death
from launch import Launch, Process, send
from record import BEGUN, RESUME, SAVED, Event, Recorder, logged, of_kind, periods, printed
from tampering import HANG, tampering
from trial import TIMEOUT_S, TRIAL_S, Stuck

STEPS, LINES = 40, 4
OLD, NEW = b"coupling 0.98\n", b"coupling 0.90\n"
EDITS = ["in place", "by a rename", "by a map", "by an open map", "by a link", "with its folder"]
# The options and the argument that put the input on the job's list.
LISTINGS = [("", "in/deck"), ("", "deck=in/deck"), ("--input in/deck", "-iin/deck"), ("--input in", "-iin/deck")]


class Scribe:
    """One job. The file `hold` keeps it in its last step."""

    def __init__(self, binaries: Path, folder: Path, recorder: Recorder, draw: random.Random) -> None:
        self.binaries, self.folder, self.recorder, self.random = binaries, folder, recorder, draw
        self.machines, self.processes = draw.randint(3, 4), draw.randint(4, 7)
        self.pace, self.launches = draw.choice(["", "--commit-every 1", "--commit-every 7"]), list[Launch]()
        self.options, self.input = draw.choice(LISTINGS)
        self.output, self.wrapper = ["out"], list[str]()
        (folder / "in").mkdir(parents=True)
        (folder / "in/deck").write_bytes(OLD)
        (folder / "hold").touch()
        self.names, self.texts = ["total", *(f"part-{rank}" for rank in range(self.processes))], dict[str, str | None]()

    def start(self) -> None:
        options = f"run -n {self.processes} --machines {self.machines} --dir state --timeout {TIMEOUT_S}s --json"
        options += f" --max-restarts 100 {self.pace} {self.options} --"
        solver = [str(self.binaries / "scribe"), self.input, str(STEPS), *self.output]
        self.seen = len(self.recorder.events)
        command = [*self.wrapper, str(self.binaries / "hashferry"), *options.split(), *solver]
        self.launch = Launch(command, self.folder, self.recorder)
        self.launches.append(self.launch)

    def wait(self, what: str, condition: Callable[[], object]) -> None:
        wait(what, lambda: self.launch.has_ended() or condition())

    def finish(self, expected: int) -> None:
        (self.folder / "hold").unlink(missing_ok=True)
        wait("the launcher's exit", self.launch.has_ended)
        self.launch.finish(expected)

    def look(self) -> None:
        """Records each file that has changed since the last look, or has gone."""
        for name in self.names:
            text = None
            with contextlib.suppress(FileNotFoundError):
                text = (self.folder / "out" / name).read_text()
            if text != self.texts.get(name):
                self.texts[name] = text
                self.recorder.add("written", name=name, text=text)

    @contextlib.contextmanager
    def watched(self) -> Iterator[None]:
        def watch() -> None:
            while not is_over.wait(0.003):
                self.look()
            self.look()

        is_over, reader = threading.Event(), threading.Thread(target=watch)
        reader.start()
        try:
            yield
        finally:
            is_over.set()
            reader.join()
            for launch in self.launches:
                launch.kill()

    def step(self) -> int:
        return int((self.texts.get("total") or "-1").split()[0])

    def await_steps(self, count: int) -> None:
        due = min(self.step() + count, STEPS - 2)
        self.wait("later files", lambda: self.step() >= due)

    def strike(self) -> None:
        self.await_steps(1)
        time.sleep(self.random.uniform(0, 0.06))
        if self.random.random() < 0.5 and (ranks := self.launch.ranks()):
            self.recorder.add("fault", name="kill a rank")
            send([self.random.choice(ranks).pid], SIGKILL)
        else:
            self.kill()
            self.start()

    def kill(self) -> None:
        self.recorder.add("fault", name="kill everything")
        wait_for_death(self.launch.kill())
        self.launch.finish(-SIGKILL)


@contextlib.contextmanager
def edited(folder: Path, how: str, open_map: mmap.mmap | None = None) -> Iterator[None]:
    """Meanwhile the input has other content, of the same size."""
    path, before = folder / "in/deck", (folder / "in/deck").stat()

    def put(content: bytes) -> None:
        if open_map:
            open_map[:] = content
        elif how == "in place":
            with path.open("r+b") as file:
                file.write(content)
            os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
        elif how == "by a rename":
            replace(path, content)
        elif how == "by a map":
            with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
                mapped[:] = content
        elif how == "by a link":
            (folder / "link").symlink_to("old" if content == OLD else "new")
            (folder / "link").replace(folder / "in")
        else:
            (folder / "in").rename(folder / ("new" if content == OLD else "old"))
            (folder / ("old" if content == OLD else "new")).rename(folder / "in")

    (folder / "new").mkdir()
    (folder / "new/deck").write_bytes(NEW)
    put(NEW)
    yield
    put(OLD)


def edits(job: Scribe, number: int) -> None:
    """Each way in turn. The edit is undone after a few steps, or only once the job has stopped."""
    how, is_undone, open_map = EDITS[number // 2 % len(EDITS)], number % 2 == 0, None
    if how == "by an open map":
        # As in a notebook that has made the input with `numpy.memmap`, and still holds it.
        with (job.folder / "in/deck").open("r+b") as file:
            open_map = mmap.mmap(file.fileno(), 0)
        open_map[:] = OLD
    if how == "by a link":
        (job.folder / "in").rename(job.folder / "old")
        (job.folder / "in").symlink_to("old")
    job.output = job.random.choice([[], job.output])
    job.start()
    job.wait("the start", lambda: logged(job.recorder.events[job.seen :], BEGUN))
    time.sleep(job.random.uniform(0, 0.3))
    name = f"edit {job.options} {job.input} {how}" + ", and undo that" * is_undone
    job.recorder.add("fault", name=name)
    with job.recorder.expecting(62, name, says=[r"error: .*\bin\b.* changed"]), contextlib.ExitStack() as edit:
        edit.enter_context(edited(job.folder, how, open_map))
        time.sleep(job.random.uniform(0.02, 0.1))
        if is_undone:
            edit.close()
        job.finish(2)
    job.start()
    job.finish(0)


def piped(job: Scribe, number: int) -> None:
    """Standard input is a file or a pipe. Between kills, one launch is given other bytes."""
    job.options, job.input = "", "-"
    job.wrapper = ["bash", "-c", 'exec "$@" < ' + ("in/deck", "<(cat in/deck)")[number % 2], "bash"]
    job.start()
    for _ in range(3):
        job.strike()
    job.wait("a commit", lambda: logged(job.recorder.events[job.seen :], SAVED) or job.step() >= STEPS - 2)
    job.kill()
    with (
        job.recorder.expecting(62, "another standard input", ["error: .*standard input"], [RESUME.pattern]),
        edited(job.folder, "in place"),
    ):
        job.start()
        job.finish(2)
    job.start()
    job.finish(0)


def freeze(job: Scribe, is_at_rename: bool) -> None:
    """A machine sleeps through a take-over. Its ranks wake before its agent, while the others stand still."""
    job.await_steps(2)
    machine = job.random.randrange(job.machines)
    victims = [process for process in job.launch.processes() if process.machine == machine]
    ranks = [victim.pid for victim in victims if victim.rank is not None]
    job.recorder.add("fault", name=f"freeze machine {machine}" + " at a rename" * is_at_rename)
    with contextlib.ExitStack() as renames:
        for pid in ranks * is_at_rename:
            renames.enter_context(tampering([Process(pid, machine, None)], "/^rename", HANG))
        time.sleep(0.5 if is_at_rename else job.random.uniform(0, 0.06))
        with suspended([victim.pid for victim in victims]):
            job.await_steps(3)
            with suspended([rank.pid for rank in job.launch.ranks() if rank.pid not in ranks]):
                renames.close()
                send(ranks, SIGCONT)
                time.sleep(0.3)


def writes(job: Scribe, number: int) -> None:
    is_at_rename = number % 2 == 0
    # `strace` holds the ranks there, and a process can have only one tracer.
    job.options += " --inputs-named" * is_at_rename
    job.start()
    for _ in range(4):
        job.strike()
    freeze(job, is_at_rename)
    job.finish(0)


SCRIPTS = {script.__name__: script for script in (edits, piped, writes)}


def run(binaries: Path, folder: Path, seed: str, seconds: float) -> None:
    recorder, draw, deadline = Recorder(folder), random.Random(seed), time.time() + seconds
    kind = seed.split("-")[0]
    recorder.add("trial", workload="scribe")
    first, fewest = draw.randrange(10), 2 * len(EDITS) if kind == "edits" and seconds >= TRIAL_S else 1
    for number in itertools.takewhile(lambda n: n < first + fewest or time.time() < deadline, itertools.count(first)):
        job = Scribe(binaries, folder / f"job-{number}", recorder, random.Random(f"{seed}-{number}"))
        recorder.add("afresh", name=job.folder.name, readers=1 if kind == "piped" else job.processes)
        try:
            with job.watched():
                SCRIPTS[kind](job, number)
            recorder.add("due files", names=job.names * len(job.output))
        except Stuck as error:
            recorder.add("stuck", why=str(error))


def violations(events: list[Event]) -> Iterator[tuple[int, str]]:
    for job, *rest in periods(events, "afresh"):
        trails, faults = models.scribe(OLD, job["readers"], STEPS), [each["name"] for each in of_kind(rest, "fault")]
        where = f"{job['name']}, after {faults[-1:]}"
        if (results := {each["result"] for each in printed(rest, "result")}) != {str(trails[-1])}:
            yield 62, f"{where}: the results are {results}, and that of the first input is {trails[-1]}"
        steps, last = {f"{step} {trail}\n" * LINES: step for step, trail in enumerate(trails)}, dict[str, int]()
        for event in of_kind(rest, "written"):
            name, step = event["name"], steps.get(event["text"])
            if step is None:
                yield 63, f"{where}: {name} is no step's whole file: {event['text']!r}"
            elif step < last.get(name, 0):
                yield 63, f"{where}: {name} went back from step {last[name]} to {step}"
            else:
                last[name] = step
        for name in (name for event in of_kind(rest, "due files") for name in event["names"]):
            if last.get(name) != STEPS - 1:
                yield 63, f"{where}: at the end, {name} is of step {last.get(name)}"
