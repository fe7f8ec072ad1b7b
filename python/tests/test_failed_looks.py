"""A call on a job's file may fail, as on a network disk. That does not show that the file is absent."""

import os
import shutil
import socket
import subprocess
import sys
import time
import zipfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import hashferry

SOLVER = """
import sys, hashferry, model

open(sys.argv[1]).read()
with hashferry.join("looks") as world:
    world.commit({"launches": world.restore("launches", 0) + 1})
    world.barrier()
"""


@pytest.fixture(autouse=True)
def job(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    if not shutil.which("strace") or subprocess.run(["strace", "-o", "trace", "true"], check=False).returncode:
        pytest.skip("failed calls, which need strace")
    Path("solver.py").write_text(SOLVER)
    Path("go").write_text(
        f'#!/bin/sh\ncat "$1" > /dev/null\nexec {sys.executable} -B solver.py $PWD/part-$HASHFERRY_RANK'
    )
    Path("go").chmod(0o755)
    for name in ["model.py", "input", "part-0"]:
        Path(name).write_text("# A")


def launch(name: str = "", call: str = "", when: int | str = 0) -> subprocess.CompletedProcess[str]:
    """In each thread, the calls of these numbers on the file fail."""
    options = f"-f --seccomp-bpf -o trace --trace={call} --inject={call}:error=ESTALE:when={when}"
    spoil = ["strace", *options.split(), "-P", Path(name).absolute()]
    job = [hashferry.executable(), "run", "-n1", "--dir=state", "--", Path("go").absolute(), Path("input").absolute()]
    words = list(map(str, [*spoil, *job] if name else job))
    return subprocess.run(words, capture_output=True, text=True, timeout=100, check=False)


@pytest.mark.parametrize("tries", [1, 3])
@pytest.mark.parametrize("name", ["go", "input", "part-0", "model.py"])
def test_a_failed_look_leaves_no_file_unchecked(name: str, tries: int) -> None:
    for when in range(1, 6):
        shutil.rmtree("state", ignore_errors=True)
        first = launch(name, "statx", f"{when}..{when + tries - 1}")
        assert first.returncode == 0 or (first.returncode == 75 and "Stale file handle" in first.stderr), first.stderr
        assert launch().returncode == 0
        Path(name).write_text(Path(name).read_text() + " # B")
        assert f"{name} has changed" in launch().stderr, when


@pytest.mark.parametrize("name", ["go", "input", "part-0", "model.py"])
def test_nor_is_it_taken_for_a_change(name: str) -> None:
    assert launch().returncode == 0
    assert {launch(name, "statx", f"{when}..{when + 2}").returncode for when in range(1, 4)} <= {0, 75}
    assert launch().returncode == 0


@pytest.mark.parametrize(("name", "call"), [("input", "statx"), ("model.py", "statx"), ("unread", "read")])
def test_one_failed_call_stops_no_job(name: str, call: str) -> None:
    Path("unread").write_text("# A")
    Path("go").write_text(Path("go").read_text() + " $PWD/unread")
    assert [launch(name, call, when).returncode for when in [1, 2, 3, 1]] == [0] * 4


def test_a_module_that_is_replaced_between_two_tries_does_not_pass_for_the_loaded_one() -> None:
    Path("new").write_text("# B")
    # Only the agent's reads fail.
    strace = ["strace", "-f", "-b", "execve", "-o", "trace"]
    spoil = [*strace, "--trace=read", "--inject=read:error=ESTALE:when=1..2", "-P"]
    job = [hashferry.executable(), "run", "-n1", "--dir=state", "--", Path("go").absolute(), Path("input").absolute()]
    with subprocess.Popen(list(map(str, [*spoil, Path("model.py").absolute(), *job]))) as first:
        while "INJECTED" not in Path("trace").read_text():
            assert first.poll() is None
            time.sleep(0.001)
        Path("new").rename("model.py")
    assert first.returncode == 0
    resumed = launch()
    assert resumed.returncode == 2 and "model.py has" in resumed.stderr, resumed.stderr


def as_user() -> list[str]:
    words = ["setpriv", "--inh-caps=-all", "--bounding-set=-all"] if os.getuid() == 0 else []
    if words and (not shutil.which("setpriv") or subprocess.run([*words, "true"], check=False).returncode):
        pytest.skip("a private folder, which root sees through without setpriv")
    return words


def launch_from_path(folders: list[Path], *before: str) -> subprocess.CompletedProcess[str]:
    job = [*before, str(hashferry.executable()), "run", "-n1", "--dir=state", "--", "go", "/dev/null"]
    environment = {**os.environ, "PATH": ":".join([*map(str, folders), os.environ["PATH"]])}
    return subprocess.run(job, env=environment, capture_output=True, text=True, timeout=100, check=False)


def test_one_failed_look_does_not_pick_a_later_program_of_the_path(tmp_path: Path) -> None:
    folders = [tmp_path / "first", tmp_path / "second"]
    for folder in folders:
        folder.mkdir()
        shutil.copy("go", folder)
        (folder / "go").write_text(f"{Path('go').read_text()} # {folder.name}")
    spoil = ["strace", "-o", "trace", "--trace=statx", "--inject=statx:error=ESTALE:when=1", "-P"]
    assert launch_from_path(folders, *spoil, str(folders[0] / "go")).returncode == 0
    assert "INJECTED" in Path("trace").read_text()
    assert launch_from_path(folders).returncode == 0


def test_nor_is_one_picked_that_only_a_relative_path_reaches(tmp_path: Path) -> None:
    hidden, shown = tmp_path / "private/job", tmp_path / "open"
    for folder in [hidden, shown]:
        folder.mkdir(parents=True)
        shutil.copy("go", folder)
        (folder / "go").write_text(f"#!/bin/sh\nexec {sys.executable} -B {tmp_path}/solver.py /dev/null")
    os.chdir(hidden)
    Path("state").symlink_to(tmp_path / "state")
    (tmp_path / "state").mkdir()
    before = as_user()
    hidden.parent.chmod(0)
    try:
        first = launch_from_path([hidden, shown], *before)
        (shown / "go").write_text((shown / "go").read_text() + " # B")
        second = launch_from_path([hidden, shown], *before)
    finally:
        (tmp_path / "private").chmod(0o700)
    assert first.returncode == 0 and "go has changed" in second.stderr, (first, second)


LATE_REPORT = """
import os, sys, hashferry

with hashferry.join("looks") as world:
    world.commit({"launches": world.restore("launches", 0) + 1})
    import model
    with open(sys.argv[1], "w") as report:
        report.write(f"{os.getpid()}")
    world.commit({"launches": 0})
"""


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: the stop records nothing, not even the job's writes"
)
def test_a_stop_at_a_lasting_failure_remembers_an_output() -> None:
    Path("solver.py").write_text(LATE_REPORT)
    if (first := launch("model.py", "statx", "1+")).returncode != 75:
        pytest.fail(first.stderr)
    assert launch().returncode == 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: one host's failure is a refusal for the whole job"
)
def test_a_lasting_failure_on_one_host_of_three_leaves_the_others_running() -> None:
    Path("secret").write_text("a secret of this test alone")
    Path("secret").chmod(0o600)
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
    options = f"-n3 --timeout=2s --secret-file=secret --port={port} --hosts=127.0.0.1,127.0.0.2,127.0.0.3".split()
    solver = [sys.executable, "-B", "solver.py", str(Path("input").absolute())]
    spoil = ["strace", "-f", "--seccomp-bpf", "-o", "trace", "--trace=statx", "--inject=statx:error=ESTALE", "-P"]

    def statuses(is_failing: bool) -> list[int]:
        def run(host: int) -> int:
            job = [hashferry.executable(), "run", *options, f"--dir=host{host}", f"--machine={host}", "--", *solver]
            words = [*spoil, solver[-1], *job] if is_failing and host == 2 else job
            return subprocess.run(list(map(str, words)), capture_output=True, timeout=100, check=False).returncode

        with ThreadPoolExecutor(3) as pool:
            return list(pool.map(run, range(3)))

    assert statuses(is_failing=False) == [0, 0, 0]
    assert statuses(is_failing=True)[:2] == [0, 0]


@pytest.mark.parametrize("library", ["./model.so", "../model.so"])
def test_a_library_below_a_folder_that_cannot_be_searched_is_checked(
    library: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    maps = Path("/proc/self/maps").read_text().split()
    content = Path(next(word for word in maps if "/libm.so" in word or "/libm-" in word)).read_bytes()
    # The command must not name it.
    monkeypatch.setenv("LIBRARY", library)
    solver = "import ctypes, os\nctypes.CDLL(os.environ['LIBRARY'])" + SOLVER.replace(", model", "")
    job = [*as_user(), str(hashferry.executable()), "run", "-n1", "--dir=state", "--", sys.executable, "-c", solver]
    Path("private/project/job").mkdir(parents=True)
    os.chdir("private/project/job")
    (tmp_path / "private").chmod(0)
    try:
        ends = []
        for mark in [b"1", b"1", b"2"]:
            Path(library).write_bytes(content + mark)
            ends.append(subprocess.run([*job, "/dev/null"], capture_output=True, text=True, timeout=100, check=False))
    finally:
        (tmp_path / "private").chmod(0o700)
    assert [one.returncode for one in ends] == [0, 0, 2] and "model.so has changed" in ends[2].stderr, ends


def launches_around_edits(solver: str, edit: Callable[[int], object], tmp_path: Path) -> int:
    """The status of a resume after an edit. The solver is in a variable, so the command names none of its files."""
    job = [*as_user(), str(hashferry.executable()), "run", "-n1", f"--dir={tmp_path}/state", "--", sys.executable]
    job += ["-Bc", "import os; exec(os.environ['SOLVER'])", "/dev/null"]
    ends = []
    for value in [1, 22]:
        edit(value)
        time.sleep(0.1)
        environment = {**os.environ, "SOLVER": solver}
        ends.append(subprocess.run(job, env=environment, capture_output=True, text=True, timeout=100, check=False))
    if ends[0].returncode or ends[1].returncode not in (0, 2):
        pytest.fail(str(ends))
    return ends[1].returncode


OUT_OF_REACH = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: a denial counts as absence")


@pytest.mark.parametrize("mode", [0o700, pytest.param(0, marks=OUT_OF_REACH)])
def test_a_zip_file_below_a_folder_that_cannot_be_searched_is_checked(mode: int, tmp_path: Path) -> None:
    def edit(value: int) -> None:
        with zipfile.ZipFile("lib.zip", "w") as archive:
            archive.writestr("model.py", f"FACTOR = {value}")

    Path("private/job").mkdir(parents=True)
    os.chdir("private/job")
    (tmp_path / "private").chmod(mode)
    try:
        assert launches_around_edits("import sys\nsys.path[0] = 'lib.zip'" + SOLVER, edit, tmp_path) == 2
    finally:
        (tmp_path / "private").chmod(0o700)


@pytest.mark.parametrize("mode", [0o700, pytest.param(0, marks=OUT_OF_REACH)])
def test_so_is_a_module_whose_folder_is_closed_after_its_import(mode: int, tmp_path: Path) -> None:
    def edit(value: int) -> None:
        Path("lib").chmod(0o700)
        Path("lib/model.py").write_text(f"FACTOR = {value}")

    Path("lib").mkdir()
    start = f"import sys\nsys.path[0] = 'lib'\nimport hashferry, model\nos.chmod('lib', {mode})"
    try:
        assert launches_around_edits(start + SOLVER, edit, tmp_path) == 2
    finally:
        Path("lib").chmod(0o700)


def test_a_file_that_cannot_be_read_is_not_recorded_without_its_bytes() -> None:
    ended = launch("input", "read", "1+")
    assert ended.returncode == 75 and "input could not be checked" in ended.stderr


@pytest.mark.parametrize("failures", [1, 2, 1000])
@pytest.mark.parametrize("first", [0, 1, 2])
def test_a_module_that_its_rank_cannot_look_at_is_checked(first: int, failures: int) -> None:
    spoil = f"""
import os, hashferry, itertools
stat, count = os.stat, itertools.count()
def failing(path, **options):
    if str(path).endswith("model.py") and 0 <= next(count) - {first} < {failures}:
        raise OSError(116, "Stale file handle")
    return stat(path, **options)
os.stat = failing
import model
os.stat = stat
"""
    Path("solver.py").write_text(spoil + SOLVER)
    assert [launch().returncode for _ in range(2)] == [0, 0]
    Path("model.py").write_text("# B")
    assert "model.py has changed" in launch().stderr
