"""The `hashferry` executable as a child process that does not outlive this one."""

import atexit
import collections
import contextlib
import functools
import importlib.metadata
import json
import logging
import math
import os
import queue
import re
import signal
import threading
import time
import weakref
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from hashferry._native import BudgetError, Error, InputError, UsageError
from hashferry._pipes import Pipes

LOG = logging.getLogger("hashferry")
# The launcher's last words are a few lines, or a refusal with its parts.
KEPT_LOG_LINES = 50
# How often a caller that waits looks whether it still should.
LOOK_SECONDS = 0.1
# How long closing waits for a call whose caller has left, before it stops the job.
ABANDONED_SECONDS = 1.0
# How long a job that is dropped is waited for. The garbage collector may run under a lock that its threads need.
DROPPED_SECONDS = 10.0

WARNING = re.compile(r"hashferry: \[[\d.]+s\] warning: ")
RESUMABLE = 75
CLOSED = "the job is closed"

Reply = dict[str, Any]


class JobError(Error):
    """The job stopped. With an `exit_status` of 75, the same job in the same `dir` carries on from its last commit."""

    exit_status: int


def executable() -> Path:
    """The `hashferry` command that was installed with this package, whether or not it is on the PATH."""
    for file in importlib.metadata.files("hashferry") or ():
        if file.name == "hashferry":
            # `pip install --target` moves it there after writing the record.
            moved = Path(__file__).parents[1] / "bin" / file.name
            return (moved if moved.is_file() else Path(file.locate())).resolve()
    raise Error("this package was built without the hashferry executable; install it with `pip install .`")


class Call:
    """Work for a launcher's thread.

    A `KeyboardInterrupt` may leave the caller between any two instructions. It would break a future or a condition, so
    this has only flags and a bare lock.
    """

    def __init__(self, work: Callable[["Call"], list[Reply]]) -> None:
        self.is_done = self.is_abandoned = False
        self._work = work
        self._replies: list[Reply] = []
        self._error: BaseException | None = None
        self._waker = threading.Lock()
        self._waker.acquire()

    def run(self) -> None:
        try:
            self._replies = self._work(self)
        except BaseException as error:
            self._error = error
        self.is_done = True
        self._waker.release()

    def wait(self, gives_up: Callable[[], bool] = bool) -> bool:
        """Returns whether it is done."""
        while not (self.is_done or gives_up()):
            self._waker.acquire(timeout=LOOK_SECONDS)
        return self.is_done

    def take(self) -> list[Reply]:
        """The outcome, which only the first to ask gets."""
        replies, error, self._replies, self._error = self._replies, self._error, [], None
        if error is None:
            return replies
        try:
            raise error
        finally:
            # The traceback holds this frame, and a cycle would keep a dropped job alive.
            del error


class Launcher:
    """A line of JSON out for each line in, after a first that says it is ready.

    One thread makes all exchanges, and hands each reply with its request to `note`. So an interrupted caller can
    neither leave its reply for the next one, nor miss what it changed. The child stops once nobody holds its pipes.
    """

    def __init__(
        self,
        arguments: Sequence[str],
        inherited_files: Sequence[int],
        note: Callable[[object, Reply], None],
        expected: Sequence[str] = (),
    ) -> None:
        """A warning with one of the `expected` phrases is logged as progress."""
        self._expected, self._is_explained = expected, False
        self._note, self._owner, self._is_closed = note, os.getpid(), False
        self._log: collections.deque[str] = collections.deque(maxlen=KEPT_LOG_LINES)
        self._calls: queue.SimpleQueue[Call] = queue.SimpleQueue()
        self._running: Call | None = None
        self._ending = Call(self._end)
        self._follower = threading.Thread(target=self._follow_log, name="hashferry log", daemon=True)
        self._server = threading.Thread(target=self._serve, name="hashferry calls", daemon=True)
        self._pipes, has_threads = Pipes(), False
        try:
            self.process = self._pipes.start([executable(), *arguments], inherited_files)
            self._follower.start()
            self._server.start()
            has_threads = True
            LAUNCHERS.add(self)
            (self.ready,) = self._call(self._read_line)
        except BaseException:
            if hasattr(self, "process"):
                self._stop(lambda: not has_threads)
            else:
                self._pipes.close()
            raise

    def ask(self, requests: Sequence[object], ahead: int) -> list[Reply]:
        if os.getpid() != self._owner:
            raise UsageError("a job can be used only by the process that started it")
        return self._call(functools.partial(self._exchange, requests, ahead))

    def only_line(self) -> Reply:
        """For a command that ends after its first line."""
        self._follower.join()
        self.close()
        return self.ready

    def settle(self) -> None:
        """Waits until the replies to all earlier calls have been noted."""
        if os.getpid() == self._owner and not self._is_own_thread() and not self._ending.is_done:
            with contextlib.suppress(UsageError):
                self._call(lambda _: [])

    def close(self, seconds: float = math.inf) -> Reply | None:
        """Ends the input, and returns the last line. It is `None` if the job had stopped before, or must be stopped.

        After `seconds`, the launcher's own threads are left to finish.
        """
        if os.getpid() != self._owner:
            return None
        self._is_closed, start = True, time.monotonic()

        def is_late() -> bool:
            return self._is_own_thread() or time.monotonic() > start + seconds

        def is_held_up() -> bool:
            running = self._running
            return running is not None and running.is_abandoned and time.monotonic() > start + ABANDONED_SECONDS

        try:
            self._calls.put(self._ending)
            has_ended = self._ending.wait(lambda: is_late() or is_held_up())
        except BaseException:
            self._stop(is_late)
            raise
        if has_ended:
            return next(iter(self._ending.take()), None)
        if is_held_up():
            self._stop(is_late)
        return None

    def _is_own_thread(self) -> bool:
        return threading.current_thread() in (self._server, self._follower)

    def _call(self, work: Callable[[Call], list[Reply]]) -> list[Reply]:
        call = Call(work)
        try:
            if not self._ending.is_done:
                self._calls.put(call)
            if not call.wait(lambda: self._ending.is_done):
                raise UsageError(CLOSED)
        finally:
            call.is_abandoned = not call.is_done
        return call.take()

    def _stop(self, gives_up: Callable[[], bool]) -> None:
        """Interrupts a launcher that still runs."""
        is_interrupted = self.process.poll() is None
        self._is_explained |= is_interrupted
        self.process.send_signal(signal.SIGINT)
        self._calls.put(self._ending)
        if self._ending.wait(gives_up) and is_interrupted:
            # Its failure is no news, but its last line names the folder from which the job can be resumed.
            with contextlib.suppress(Error):
                self._ending.take()
            if self._log:
                LOG.warning("%s", self._log[-1])

    def _follow_log(self) -> None:
        for line in self._pipes.log_lines():
            self._log.append(line)
            is_warning = WARNING.match(line) and not any(phrase in line for phrase in self._expected)
            LOG.log(logging.WARNING if is_warning else logging.INFO, "%s", line)
        self.process.wait()

    def _serve(self) -> None:
        while not self._ending.is_done:
            self._running = self._calls.get()
            self._running.run()
            self._running = None

    def _exchange(self, requests: Sequence[object], ahead: int, call: Call) -> list[Reply]:
        if self._is_closed:
            raise UsageError(CLOSED)
        with self._explained():
            lines = [request if isinstance(request, bytes) else json.dumps(request).encode() for request in requests]
            replies = list(map(json.loads, self._pipes.exchange(lines, lambda: not call.is_abandoned, ahead)))
        for request, reply in zip(requests, replies, strict=False):
            self._note(request, reply)
        return replies

    def _read_line(self, _: Call) -> list[Reply]:
        with self._explained():
            return [json.loads(self._pipes.read_line())]

    def _end(self, call: Call) -> list[Reply]:
        try:
            if self.process.poll() is not None:
                self._tell_of_unseen_stop()
                return []
            self._pipes.end_input()
            return self._read_line(call)
        finally:
            self._follower.join()
            self._pipes.close()

    def _tell_of_unseen_stop(self) -> None:
        """A job that stops between two calls keeps its folder, and no exception has named that."""
        self._follower.join()
        if self.process.returncode == RESUMABLE and not self._is_explained and self._log:
            LOG.warning("%s", self._log[-1])

    @contextlib.contextmanager
    def _explained(self) -> Iterator[None]:
        try:
            yield
        except EOFError:
            self._follower.join()
            self._is_explained = True
            raise explain(self.process.returncode, self._log) from None


LAUNCHERS: weakref.WeakSet[Launcher] = weakref.WeakSet()


@atexit.register
def close_all() -> None:
    with contextlib.ExitStack() as closing:
        for launcher in list(LAUNCHERS):
            closing.callback(launcher.close)


def explain(exit_status: int, log: Sequence[str]) -> Error:
    _, marker, message = "\n".join(["", *(line.removeprefix("hashferry: ") for line in log)]).partition("\nerror: ")
    if not marker:
        message = "\n".join([f"the launcher ended with status {exit_status}", *log])
    if exit_status == 2:
        return InputError(message)
    if exit_status == 3:
        return BudgetError(message)
    error = JobError(message)
    error.exit_status = exit_status
    return error
