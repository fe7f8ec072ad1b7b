"""A machine that gets a rank may have other files than its cuts name: of a later checkout, or its own by design."""

import os
import socket
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

import hashferry
from support import command

SOLVER = """
import os, hashferry

with hashferry.join("checkouts") as world:
    versions = world.restore("versions", [])
    if str(world.rank) in os.environ["IMPORTERS"]:
        import late
        versions.append(late.VERSION)
    world.barrier()
    world.commit({"versions": versions})
    print(versions)
"""

Launch = Callable[..., subprocess.CompletedProcess[str]]


@pytest.fixture
def launch(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Launch:
    monkeypatch.chdir(tmp_path)
    Path("solver.py").write_text(SOLVER)
    for version, checkout in enumerate(["old", "new"]):
        Path(checkout).mkdir()
        Path(checkout, "late.py").write_text(f"VERSION = {version}")

    def run(checkout: str, importers: str, machines: int, *options: str) -> subprocess.CompletedProcess[str]:
        if options:
            # With no change to accept, the option would say that machines are meant to differ.
            Path("solver.py").write_text(Path("solver.py").read_text() + "\n")
        with monkeypatch.context() as patch:
            patch.setenv("PYTHONPATH", checkout, prepend=":")
            patch.setenv("IMPORTERS", importers)
            place = ["-n", 3, "--machines", machines, "--dir", "state"]
            return command("run", *place, *options, "--", sys.executable, "-Bum", "solver")

    return run


@pytest.mark.parametrize("machines", [1, 2])
def test_an_old_checkout_in_a_cut_does_not_replace_a_newer_record(launch: Launch, machines: int) -> None:
    launch("old", "012", 3).check_returncode()
    launch("new", "0", 3, "--accept-changes").check_returncode()
    refused = launch("old", "0", machines)
    assert refused.returncode == 2 and "old/late.py has changed" in refused.stderr
    resumed = launch("new", "0", machines)
    assert resumed.returncode == 0 and "[0, 1, 1]" in resumed.stdout + resumed.stderr


def test_a_record_of_a_checkout_that_another_machine_has_left_is_refused(launch: Launch) -> None:
    launch("old", "012", 3).check_returncode()
    launch("new", "2", 3, "--accept-changes").check_returncode()
    refused = launch("old", "0", 1)
    assert refused.returncode == 2 and "old/late.py is not the file" in refused.stderr
    launch("new", "0", 1, "--accept-changes").check_returncode()
    launch("new", "0", 1).check_returncode()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: nothing says which record is the newer")
def test_so_it_is_if_that_machine_has_loaded_only_the_new_one(launch: Launch) -> None:
    launch("old", "0", 3).check_returncode()
    launch("new", "2", 3, "--accept-changes").check_returncode()
    assert launch("old", "0", 1).returncode == 2


HOSTS_SOLVER = """
import os, sys, hashferry, build

with hashferry.join("hosts") as world:
    open(sys.argv[1]).read()
    if "IDLE" not in os.environ:
        world.commit({})
    world.barrier()
"""


def give_each_host(folder: Path, name: str, text: str) -> None:
    for host in range(3):
        (folder / str(host)).mkdir(exist_ok=True)
        (folder / str(host) / name).write_text(text.replace("HOST_NUMBER", str(host)))


def launch_hosts(folder: Path, options: str, hosts: int = 3, **variables: str) -> list[int]:
    with socket.create_server(("127.0.255.1", 0)) as probe:
        place = f"run --hosts 127.0.37.[1-3] --port {probe.getsockname()[1]} --dir state {options}".split()
    environment = {**os.environ, "HASHFERRY_SECRET": "a secret of the tests", **variables}
    is_wrapped = (folder / "0/go.sh").exists()
    solver = ["--", "sh", "go.sh"] if is_wrapped else ["--", sys.executable, "-B", "solver.py", "shard"]
    commands = [[str(hashferry.executable()), *place, "--machine", str(host), *solver] for host in range(hosts)]
    runs = [subprocess.Popen(words, cwd=folder / str(host), env=environment) for host, words in enumerate(commands)]
    try:
        return [run.wait(100) for run in runs]
    finally:
        for run in runs:
            run.kill()


def test_hosts_keep_their_shards_through_a_resize(tmp_path: Path) -> None:
    for name, text in [("solver.py", HOSTS_SOLVER), ("build.py", ""), ("shard", "HOST_NUMBER")]:
        give_each_host(tmp_path, name, text)
    assert launch_hosts(tmp_path, "-n 3 --accept-changes") == [0] * 3
    assert launch_hosts(tmp_path, "-n 6 --resize") == [0] * 3


def test_hosts_keep_builds_that_were_accepted_after_the_commit(tmp_path: Path) -> None:
    for name, text in [("solver.py", HOSTS_SOLVER), ("shard", "")]:
        give_each_host(tmp_path, name, text)
    for build in ["first", "second"]:
        give_each_host(tmp_path, "build.py", f"# {build} of HOST_NUMBER")
        assert launch_hosts(tmp_path, "-n 3 --accept-changes") == [0] * 3
    assert launch_hosts(tmp_path, "-n 3 --accept-changes", IDLE="1") == [0] * 3
    assert launch_hosts(tmp_path, "-n 3 --take-over --timeout 3s", hosts=2) == [0] * 2


WRITES_ITS_RESULT = """
import sys, hashferry

with hashferry.join("results") as world:
    world.commit({})
    open(sys.argv[1], "w").write("the new result")
    world.barrier()
"""


RENAMES_ITS_RESULT = (
    WRITES_ITS_RESULT
    + """
import os, shutil
os.replace(shutil.copy(sys.argv[1], sys.argv[1] + ".new"), sys.argv[1])
"""
)
OTHER_INODE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: it passes for another file")


@pytest.mark.parametrize(
    "solver", [WRITES_ITS_RESULT, pytest.param(RENAMES_ITS_RESULT, marks=OTHER_INODE)], ids=["in place", "renamed"]
)
def test_a_ranks_own_result_in_a_shared_folder_stops_no_take_over(solver: str, tmp_path: Path) -> None:
    names = "case $HASHFERRY_RANK in 0) name=../out-0;; 1) name=../out-1;; 2) name=../out-2;; esac"
    give_each_host(tmp_path, "solver.py", solver)
    give_each_host(tmp_path, "go.sh", f"{names}\nexec {sys.executable} -B solver.py $name")
    for rank in range(3):
        (tmp_path / f"out-{rank}").write_text("old")
    assert launch_hosts(tmp_path, "-n 3") == [0] * 3
    assert launch_hosts(tmp_path, "-n 3 --take-over --timeout 3s", hosts=2) == [0] * 2
