"""A call on a job's file may fail, as on a network disk. That does not show that the file is absent."""

import contextlib
import itertools
import os
import py_compile
import shutil
import signal
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

import hashferry
from support import command, family, wait_until

SOLVER = """
import hashferry, model

with hashferry.join("looks") as world:
    world.commit({"launches": world.restore("launches", 0) + 1})
    world.barrier()
"""

# strace lets go of what starts a program, so as to spare the ranks. With settings for glibc, the launcher does not
# start itself again.
FOLLOW_THE_AGENT = "-f -b execve -E GLIBC_TUNABLES=glibc.malloc.tcache_max=128 -o trace"

SICK_SOLVER = """
import re, hashferry

def step():
    with open("pipe", "w") as pipe:
        pipe.write(re.search(r"TracerPid:\\s*(\\d+)", open("/proc/self/status").read())[1])
    open("pipe").read()
    {}

with hashferry.join("looks") as world:
    world.once(step)
    world.checkpoint()
"""


@pytest.fixture(autouse=True)
def job(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    if not shutil.which("strace") or subprocess.run(["strace", "-o", "trace", "true"], check=False).returncode:
        pytest.skip("failed calls, which need strace")
    Path("solver.py").write_text(SOLVER)
    Path("go").write_text(f"#!/bin/sh\nexec {sys.executable} -B solver.py")
    Path("go").chmod(0o755)
    for name in ["model.py", "input"]:
        Path(name).write_text("# A")


def launch(name: str = "", call: str = "", when: int | str = 0, restarts: int = 0) -> subprocess.CompletedProcess[str]:
    """In each thread of the agent, the calls of these numbers on the file fail."""
    options = f"{FOLLOW_THE_AGENT} --trace={call} --inject={call}:error=ESTALE:when={when}"
    spoil = ["strace", *options.split(), "-P", Path(name).absolute()]
    job = [hashferry.executable(), "run", "-n1", "--dir=state", f"--max-restarts={restarts}", "--"]
    job += [Path("go").absolute(), Path("input").absolute()]
    words = list(map(str, [*spoil, *job] if name else job))
    ended = subprocess.run(words, capture_output=True, text=True, timeout=100, check=False)
    assert not name or f"{call}(" in Path("trace").read_text(), "strace has lost the agent"
    return ended


@pytest.mark.parametrize("tries", [1, 3])
@pytest.mark.parametrize("name", ["go", "input", "model.py"])
def test_a_failed_look_leaves_no_file_unchecked(name: str, tries: int) -> None:
    for when in range(1, 6):
        shutil.rmtree("state", ignore_errors=True)
        first = launch(name, "statx", f"{when}..{when + tries - 1}")
        assert first.returncode == 0 or (first.returncode == 75 and "Stale file handle" in first.stderr), first.stderr
        assert launch().returncode == 0
        Path(name).write_text(Path(name).read_text() + " # B")
        assert f"{name} has changed" in launch().stderr, when


@pytest.mark.parametrize("name", ["go", "input", "model.py"])
def test_nor_is_it_taken_for_a_change(name: str) -> None:
    assert launch().returncode == 0
    assert {launch(name, "statx", f"{when}..{when + 2}").returncode for when in range(1, 4)} <= {0, 75}
    assert launch().returncode == 0


@pytest.mark.parametrize(("name", "call"), [("input", "statx"), ("model.py", "statx"), ("input", "read")])
def test_one_failed_call_stops_no_job(name: str, call: str) -> None:
    assert [launch(name, call, when).returncode for when in [1, 2, 3, 1]] == [0] * 4


def launch_with_a_sick_tracer(when: str) -> tuple[int, bool]:
    """The tracer's looks of these numbers in the step fail. Gives the exit status, and whether one did."""
    words = [hashferry.executable(), "run", "-n1", "--dir=state", "--max-restarts=0", "--", "./go"]
    with subprocess.Popen(words, stderr=subprocess.DEVNULL) as job:
        tracer = Path("pipe").read_text()
        spoil = f"strace -f -o trace --trace=statx --inject=statx:error=ESTALE:when={when} -p {tracer}"
        with subprocess.Popen(spoil.split(), stderr=subprocess.PIPE, text=True) as strace:
            assert strace.stderr
            is_attached = "attached" in strace.stderr.readline()
            Path("pipe").write_text("")
            job.wait()
    if not is_attached:
        pytest.skip("a tracer's failed calls, which need strace to attach to a process")
    return job.returncode, "INJECTED" in Path("trace").read_text()


@pytest.mark.parametrize("use", ["import model", "open('model.py').read()", "open('model.py', 'r+').read()"])
@pytest.mark.parametrize("tries", [1, 3])
def test_a_failed_look_of_a_ranks_tracer_leaves_no_file_unchecked(use: str, tries: int) -> None:
    os.mkfifo("pipe")
    Path("solver.py").write_text(SICK_SOLVER.format(use))
    for when in itertools.count(1):
        shutil.rmtree("state", ignore_errors=True)
        Path("model.py").write_text("# A")
        py_compile.compile("model.py")
        status, has_failed = launch_with_a_sick_tracer(f"{when}..{when + tries - 1}")
        if not has_failed:
            break
        Path("model.py").write_text("# B")
        if (status, tries) != (75, 3):
            ended = command("run", "-n1", "--dir=state", "--", "./go")
            assert status == 0 and "model.py has changed" in ended.stderr, when
    assert when > 1


def test_a_failure_that_lasts_ends_the_attempt() -> None:
    ended = launch("input", "read", "1+", restarts=1)
    restart = next(line for line in ended.stderr.splitlines() if "restart 1" in line)
    assert ended.returncode == 75 and "input could not be checked" in restart


def test_a_module_that_is_replaced_between_two_tries_does_not_pass_for_the_loaded_one() -> None:
    # The agent hashes only a large file itself.
    for name, mark in [("model.py", "A"), ("new", "B")]:
        Path(name).write_text("#" * (5 << 20) + mark)
    # Only the agent's first read fails, and that suspends the agent.
    options = f"{FOLLOW_THE_AGENT} --trace=read --inject=read:error=ESTALE:signal=STOP:when=1"
    words = ["strace", *options.split(), "-P", Path("model.py").absolute()]
    words += [hashferry.executable(), "run", "-n1", "--dir=state", "--", "./go"]
    with subprocess.Popen(list(map(str, words)), stderr=subprocess.PIPE, text=True) as tracer:

        def has_ended_once_woken() -> bool:
            for pid in family(tracer.pid)[1:2]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGCONT)
            return tracer.poll() is not None

        try:
            wait_until(lambda: "stopped by SIGSTOP" in Path("trace").read_text())
            Path("new").rename("model.py")
        finally:
            wait_until(has_ended_once_woken)
        log = tracer.stderr.read()
    assert (
        tracer.returncode == 2 and "model.py has changed while the job ran" in log and "committed round" not in log
    ), log


def launch_as_user(start: str) -> subprocess.CompletedProcess[str]:
    words = ["setpriv", "--inh-caps=-all", "--bounding-set=-all"] if os.getuid() == 0 else []
    if words and (not shutil.which("setpriv") or subprocess.run([*words, "true"], check=False).returncode):
        pytest.skip("a closed folder, which root sees through without setpriv")
    words += [str(hashferry.executable()), "run", "-n1", "--dir=state", "--", sys.executable]
    words += ["-Bc", f"import ctypes, os, sys\n{start}{SOLVER.replace(', model', '')}"]
    return subprocess.run(words, capture_output=True, text=True, timeout=100, check=False)


@pytest.mark.parametrize("name", ["./model.so", "../model.so", "model.zip"])
def test_code_below_a_folder_that_cannot_be_searched_is_checked(name: str, tmp_path: Path) -> None:
    maps = Path("/proc/self/maps").read_text().split()
    library = next(word for word in maps if "/libm.so" in word or "/libm-" in word)
    start = f"ctypes.CDLL('{name}')" if name.endswith(".so") else f"sys.path[0] = '{name}'; import model"
    Path("private/project/job").mkdir(parents=True)
    os.chdir("private/project/job")
    (tmp_path / "private").chmod(0)
    try:
        ends = []
        for mark in "112":
            # This is both a library and an archive.
            with zipfile.ZipFile(shutil.copyfile(library, name), "a") as archive:
                archive.writestr(zipfile.ZipInfo("model.py"), mark)
            ends.append(launch_as_user(start))
    finally:
        (tmp_path / "private").chmod(0o700)
    assert [one.returncode for one in ends] == [0, 0, 2] and f"{Path(name).name} has changed" in ends[2].stderr, ends


def test_a_module_whose_folder_is_closed_after_its_import_is_refused() -> None:
    os.renames("model.py", "lib/model.py")
    ended = launch_as_user("sys.path[0] = 'lib'; import model; os.chmod('lib', 0)")
    Path("lib").chmod(0o700)
    assert ended.returncode == 2 and "model.py could not be checked" in ended.stderr, ended.stderr
    assert "committed round" not in ended.stderr
