"""Hangs or fails an agent's calls to its disk."""

import contextlib
import subprocess
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from launch import Process, proc_text

SYNCS, WRITES = "fsync,fdatasync", "pwrite64"
HANG = "delay_enter=600s"


def is_traced(pid: int) -> bool:
    statuses = [proc_text(pid, f"task/{task.name}/status") for task in Path(f"/proc/{pid}").glob("task/*")]
    return not any("TracerPid:\t0\n" in status for status in statuses)


@contextlib.contextmanager
def tampering(machine: list[Process], calls: str, how: str, only: Iterable[Path] = ()) -> Iterator[None]:
    """Has `strace` delay or fail these calls of a machine's agent, on any file or `only` on some."""
    agent = next(process.pid for process in machine if process.rank is None)
    # It lets go of a rank that the agent starts meanwhile, which needs a tracer of its own.
    command = f"strace -qq -o /dev/null -f -b execve -p {agent} -e trace={calls} -e inject={calls}:{how}"
    with subprocess.Popen([*command.split(), *(f"--trace-path={path}" for path in only)]) as tracer:
        try:
            while tracer.poll() is None and not is_traced(agent):
                time.sleep(0.01)
            yield
        finally:
            tracer.terminate()
            # If the agent was killed within a delayed call, `strace` can wait for it for ever.
            with contextlib.suppress(subprocess.TimeoutExpired):
                tracer.wait(5)
            tracer.kill()
