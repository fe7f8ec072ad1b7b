"""The pipes to a child process, which no forked worker may keep open."""

import fcntl
import os
import select
import subprocess
import threading
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

# Lines that are sent ahead of their replies. It fills several passes, and bounds the work of an abandoned call.
LINES_AHEAD = 32

READ_BYTES = 1 << 16

# This process's ends of all pipes. A fork waits for the lock, so that none is open and not yet in the set.
OPEN: set[int] = set()
LOCK = threading.RLock()


def close_in_worker() -> None:
    while OPEN:
        os.close(OPEN.pop())
    LOCK.release()


os.register_at_fork(before=LOCK.acquire, after_in_parent=LOCK.release, after_in_child=close_in_worker)


def above_standard_streams(descriptor: int) -> int:
    """In a process that has closed a standard stream, a new file gets that number."""
    try:
        return fcntl.fcntl(descriptor, fcntl.F_DUPFD_CLOEXEC, 3)
    finally:
        os.close(descriptor)


class Pipes:
    """One thread may use the input and the output, and another the log."""

    def __init__(self) -> None:
        self._unread = bytearray()
        self._open: set[int] = set()

    def start(self, command: Sequence[str | Path], inherited_files: Sequence[int]) -> "subprocess.Popen[bytes]":
        """Wherever this is interrupted, `close` closes what it has left open."""
        with LOCK:
            ends: list[int] = []
            try:
                for _ in range(3):
                    ends.extend(map(above_standard_streams, os.pipe()))
                stdin, self._input, self._output, stdout, self._log, stderr = ends
                # Ctrl-C in a notebook or a debugger is for the driver, and must not cost the build.
                process = subprocess.Popen(
                    command, stdin=stdin, stdout=stdout, stderr=stderr, pass_fds=inherited_files, start_new_session=True
                )
                self._open = {self._input, self._output, self._log}
                OPEN.update(self._open)
            finally:
                self._open &= OPEN
                for end in set(ends) - OPEN:
                    os.close(end)
        os.set_blocking(self._input, False)
        return process

    def exchange(self, lines: Sequence[bytes], is_wanted: Callable[[], bool], ahead: int) -> list[bytes]:
        """A reply for each line. Once it is not wanted, only the lines that have been begun are seen through."""
        replies: list[bytes] = []
        unsent, begun = bytearray(), 0
        while True:
            while begun < min(len(lines), len(replies) + ahead) and (begun == 0 or is_wanted()):
                unsent += lines[begun] + b"\n"
                begun += 1
            if len(replies) == begun:
                return replies
            # The child takes no more lines while its replies are not read.
            if unsent and self._write_some(unsent):
                continue
            replies += self._read_some()

    def read_line(self) -> bytes:
        """One that answers no line, and that no other follows unasked."""
        while not (lines := self._read_some()):
            pass
        return lines[0]

    def _write_some(self, unsent: bytearray) -> bool:
        """Waits until either pipe is ready. Returns false if there is something to read."""
        waiting = select.poll()
        waiting.register(self._input, select.POLLOUT)
        waiting.register(self._output, select.POLLIN)
        ready = dict(waiting.poll())
        if self._input in ready:
            try:
                del unsent[: os.write(self._input, unsent)]
            except BrokenPipeError:
                # A child that has gone explains itself when its reply is missed.
                unsent.clear()
        return self._output not in ready

    def _read_some(self) -> list[bytes]:
        """The lines that the next bytes complete. Raises `EOFError` once the child has gone."""
        more = os.read(self._output, READ_BYTES)
        if not more:
            raise EOFError
        self._unread += more
        if b"\n" not in more:
            return []
        *lines, self._unread = self._unread.split(b"\n")
        return list(map(bytes, lines))

    def log_lines(self) -> Iterator[str]:
        with open(self._log, encoding="utf-8", errors="replace", closefd=False) as log:
            yield from map(str.rstrip, log)

    def end_input(self) -> None:
        self._close({self._input})

    def close(self) -> None:
        self._close(self._open)

    def _close(self, ends: set[int]) -> None:
        """It takes no lock, since whoever holds that may be waiting for it. A fork within it inherits no pipe."""
        for end in ends & self._open:
            with open(os.devnull, "rb") as nothing:
                os.dup2(nothing.fileno(), end, inheritable=False)
            self._open.remove(end)
            OPEN.remove(end)
            os.close(end)
