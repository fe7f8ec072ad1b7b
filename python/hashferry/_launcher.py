"""The `hashferry` executable as a child process that does not outlive this one."""

import collections
import contextlib
import importlib.metadata
import json
import logging
import os
import signal
import subprocess
import threading
import weakref
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from hashferry._native import BudgetError, Error, InputError, UsageError

LOG = logging.getLogger("hashferry")
# The launcher's last words are a few lines, or a refusal with its parts.
KEPT_LOG_LINES = 50


class JobError(Error):
    """The job stopped. With an `exit_status` of 75, the same job in the same `dir` carries on from its last commit."""

    exit_status: int


def executable() -> Path:
    """The `hashferry` command that was installed with this package, whether or not it is on the PATH."""
    for file in importlib.metadata.files("hashferry") or ():
        if file.name == "hashferry":
            return Path(file.locate()).resolve()
    raise Error("this package was built without the hashferry executable; install it with `pip install .`")


class Launcher:
    """A line of JSON out for each line in, after a first that says it is ready.

    The child stops by itself once nobody holds the other ends of its pipes.
    """

    def __init__(self, arguments: Sequence[str], inherited_files: Sequence[int]) -> None:
        self.process = process = subprocess.Popen(
            [executable(), *arguments],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            pass_fds=inherited_files,
            encoding="utf-8",
            errors="replace",
            # Ctrl-C in a notebook or a debugger is for the driver, and must not cost the build.
            start_new_session=True,
        )
        assert process.stdin and process.stdout and process.stderr
        self._requests, self._replies, self._progress = process.stdin, process.stdout, process.stderr
        self._is_inherited = False
        self._log: collections.deque[str] = collections.deque(maxlen=KEPT_LOG_LINES)
        # Exchanges run to their end here, so an interrupted caller cannot leave its answer for the next one.
        self._exchanges = ThreadPoolExecutor(1)
        self._follower = threading.Thread(target=self._follow_log, name="hashferry log", daemon=True)
        self._follower.start()
        LAUNCHERS.add(self)
        try:
            self.ready = self._reply()
        except BaseException:
            self._stop()
            raise

    def ask(self, requests: Sequence[object]) -> list[dict[str, Any]]:
        if self._is_inherited:
            raise UsageError("a job can be used only by the process that started it")
        return self._exchanges.submit(self._exchange, [json.dumps(request) for request in requests]).result()

    def close(self) -> dict[str, Any] | None:
        """Ends the input, and returns the last line. It is `None` if the job had stopped before."""
        if self._is_inherited:
            return None
        try:
            self._exchanges.shutdown(cancel_futures=True)
            if self.process.poll() is not None:
                return None
            self._requests.close()
            last = self._reply()
            self._follower.join()
            return last
        finally:
            self._stop()

    def disown(self) -> None:
        """In a forked worker, lets go of the pipes, which would keep the job alive."""
        self._is_inherited = True
        # The files' locks may be held by threads that the worker does not have.
        with open(os.devnull, "r+b") as nothing:
            for pipe in (self._requests, self._replies, self._progress):
                os.dup2(nothing.fileno(), pipe.fileno(), inheritable=False)

    def _stop(self) -> None:
        is_interrupted = self.process.poll() is None
        self.process.send_signal(signal.SIGINT)
        self._follower.join()
        self._exchanges.shutdown()
        LAUNCHERS.discard(self)
        for pipe in (self._requests, self._replies, self._progress):
            with contextlib.suppress(BrokenPipeError):
                pipe.close()
        if is_interrupted and self._log:
            # It names the folder from which the job can be resumed.
            LOG.warning("%s", self._log[-1])

    def _follow_log(self) -> None:
        for line in map(str.rstrip, self._progress):
            self._log.append(line)
            LOG.info("%s", line)
        self.process.wait()

    def _exchange(self, lines: Sequence[str]) -> list[dict[str, Any]]:
        if len(lines) == 1:
            self._write(lines)
            return [self._reply()]
        # The launcher takes no more lines while its replies are not read.
        writer = threading.Thread(target=self._write, args=[lines], name="hashferry requests", daemon=True)
        writer.start()
        try:
            return [self._reply() for _ in lines]
        finally:
            writer.join()

    def _write(self, lines: Sequence[str]) -> None:
        # A launcher that has gone explains itself when its reply is missed.
        with contextlib.suppress(BrokenPipeError):
            self._requests.writelines(line + "\n" for line in lines)
            self._requests.flush()

    def _reply(self) -> dict[str, Any]:
        line = self._replies.readline()
        if not line.endswith("\n"):
            self._follower.join()
            raise explain(self.process.returncode, self._log)
        reply: dict[str, Any] = json.loads(line)
        return reply


LAUNCHERS: weakref.WeakSet[Launcher] = weakref.WeakSet()


def disown_all() -> None:
    for launcher in LAUNCHERS:
        launcher.disown()


os.register_at_fork(after_in_child=disown_all)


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
