"""What the scripts share: a scratch folder, launches, hosts on loopback and small disks.

run.py gives each script a network and a mount table of its own, so no port is taken and no mount needs root.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

MIB = 1 << 20
# Exit statuses. Python ends with 1 on any uncaught error, which must not pass for the bug.
BEHAVES, CANNOT_SET_UP, SHOWS = 0, 2, 3


class CannotSetUp(Exception):
    """The case could not be arranged, so nothing is known about the system."""


class Case:
    """One script's binary, folder and processes."""

    def __init__(self, stack):
        self.binary = os.path.abspath(sys.argv[1])
        self.is_control = sys.argv[2:3] == ["--control"]
        self.stack = stack
        self.folder = tempfile.mkdtemp(prefix="hashferry-case-")
        stack.callback(shutil.rmtree, self.folder, ignore_errors=True)
        os.environ["TMPDIR"] = self.folder

    def path(self, name):
        return os.path.join(self.folder, name)

    def write(self, name, content):
        with open(self.path(name), "w") as file:
            file.write(content if isinstance(content, str) else json.dumps(content, separators=(",", ":")))

    def start(self, *words):
        launch = Launch(self, [str(word) for word in words])
        self.stack.callback(launch.kill)
        return launch

    def start_host(self, host, hosts, *words):
        return self.start(*words, *place(host, hosts))

    def run(self, *words):
        return self.start(*words).wait()

    def example(self, name):
        return json.loads(self.run("example", name).output)

    def plan(self, *words):
        done = self.run("plan", *words, "--json")
        if not done.output:
            raise CannotSetUp(f"plan exited with {done.status}: {done.log}")
        return json.loads(done.output)

    def disk(self, name, size_bytes):
        """A new file system of this size."""
        os.mkdir(folder := self.path(name))
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_bytes},mode=700", "small", folder], check=True)
        self.stack.callback(subprocess.run, ["umount", "-l", folder])
        return folder


class Launch:
    """One `hashferry` command. Its output and its log go to files."""

    def __init__(self, case, words):
        self.files = [tempfile.NamedTemporaryFile(dir=case.folder, delete=False) for _ in range(2)]  # noqa: SIM115
        self.process = subprocess.Popen(
            [case.binary, *words],
            cwd=case.folder,
            stdin=subprocess.PIPE,
            text=True,
            stdout=self.files[0],
            stderr=self.files[1],
            start_new_session=True,
            env=dict(os.environ, HASHFERRY_SECRET="a secret of the tests"),
        )

    status = property(lambda self: self.process.poll())
    output = property(lambda self: Path(self.files[0].name).read_text(errors="replace"))
    log = property(lambda self: Path(self.files[1].name).read_text(errors="replace"))
    result = property(lambda self: json.loads(self.output.splitlines()[-1]))

    def tail(self, lines=4):
        return "\n".join("    " + line[:300] for line in self.log.splitlines()[-lines:])

    def wait(self, seconds=200):
        try:
            self.process.wait(seconds)
        except subprocess.TimeoutExpired:
            raise CannotSetUp(f"still running after {seconds} s:\n{self.tail()}") from None
        return self

    def wait_for(self, text, seconds=200, times=1):
        end = time.time() + seconds
        while self.log.count(text) < times:
            if self.status is not None or time.time() > end:
                raise CannotSetUp(f"the log never said {text!r}:\n{self.tail()}")
            time.sleep(0.01)

    def descendants(self, pid=None):
        found, pid = [], pid or self.process.pid
        with contextlib.suppress(OSError):
            for task in os.listdir(f"/proc/{pid}/task"):
                for child in Path(f"/proc/{pid}/task/{task}/children").read_text().split():
                    found += [int(child), *self.descendants(int(child))]
        return found

    def ranks(self):
        """The process of each rank."""
        found = {}
        for pid in self.descendants():
            with contextlib.suppress(OSError):
                for entry in Path(f"/proc/{pid}/environ").read_bytes().split(b"\0"):
                    if entry.startswith(b"HASHFERRY_RANK="):
                        found[int(entry.split(b"=")[1])] = pid
        return found

    def kill(self):
        if self.status is None:
            for pid in [self.process.pid, *self.descendants()]:
                with contextlib.suppress(OSError):
                    os.kill(pid, signal.SIGKILL)
            self.process.wait()


def place(host, hosts):
    """The options of one of so many hosts."""
    return ["--hosts", f"127.0.0.[1-{hosts}]", "--machine", host]


def use_in_package(case):
    """Makes the Python package start the binary under test."""
    import hashferry._launcher

    hashferry._launcher.executable = lambda: case.binary


def size(bytes_):
    return f"{bytes_ / MIB:.1f} MiB"


def status_bytes(pid, field):
    """A field of /proc/PID/status, such as VmRSS."""
    for line in Path(f"/proc/{pid}/status").read_text().splitlines():
        if line.startswith(field + ":"):
            return int(line.split()[1]) << 10
    return 0


def main(check):
    """`check` takes a Case, and returns whether the system behaved."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(CANNOT_SET_UP))
    try:
        with contextlib.ExitStack() as stack:
            behaves = check(Case(stack))
    except Exception:
        traceback.print_exc()
        sys.exit(CANNOT_SET_UP)
    print("the system behaves" if behaves else "THE BUG SHOWS")
    sys.exit(BEHAVES if behaves else SHOWS)
