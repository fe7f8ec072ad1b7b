"""A folder belongs to the code that its ranks have loaded, and to the seed of Python's hashes."""

import gzip
import mmap
import os
import py_compile
import shutil
import subprocess
import sys
import tempfile
import threading
import zipfile
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

import hashferry
from support import command

SOLVER = """
import hashferry
import early

with hashferry.join("product") as world:
    def multiply():
        import late
        return early.FACTOR * late.FACTOR

    product = world.once(multiply)
    world.checkpoint()
    if world.rank == 0:
        world.publish(str(product))
"""


@pytest.fixture(autouse=True)
def project(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "project").mkdir()
    monkeypatch.chdir(tmp_path / "project")
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    write({"solver.py": SOLVER, "early.py": "FACTOR = 2\n", "late.py": "FACTOR = 3\n"})


def write(files: dict[str, str]) -> None:
    for name, text in files.items():
        Path(name).parent.mkdir(exist_ok=True)
        Path(name).write_text(text)


def edit(name: str) -> None:
    with open(name, "a") as file:
        file.write("FACTOR = 5\n")


def add_lines(at_first: str = "", in_the_step: str = "pass") -> None:
    start = f"import ctypes, os, sys, time\n{at_first}"
    write({"solver.py": start + SOLVER.replace("import late", f"import late\n        {in_the_step}")})


def write_library(name: str, mark: bytes = b"") -> None:
    words = Path("/proc/self/maps").read_text().split()
    library = Path(next(word for word in words if "/libm.so" in word or "/libm-" in word))
    Path(name).parent.mkdir(exist_ok=True)
    Path(name).write_bytes(library.read_bytes() + mark)


def state() -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in Path("state").rglob("*") if path.is_file()}


def launch(options: str = "", python: str = "-Bum solver") -> subprocess.CompletedProcess[str]:
    return command("run", "-n2", "--dir=state", *options.split(), "--", sys.executable, *python.split())


def expect_answer(options: str = "", python: str = "-Bum solver") -> None:
    ended = launch(options, python)
    assert (ended.returncode, ended.stdout) == (0, "6\n"), ended.stderr


def expect_refusal(text: str, options: str = "", python: str = "-Bum solver") -> None:
    ended = launch(options, python)
    assert (ended.returncode, ended.stdout) == (2, "") and text in ended.stderr, ended.stderr
    assert "committed round" not in ended.stderr


@pytest.mark.parametrize("edited", ["solver.py", "early.py", "late.py"])
def test_an_edited_module_is_refused_until_it_is_accepted_once(edited: str) -> None:
    expect_answer()
    edit(edited)
    before = state()
    expect_refusal(f"{edited} has changed")
    assert state() == before
    expect_answer("--accept-changes")
    expect_answer()


@pytest.mark.parametrize("edited", ["solver.py", "late.py"])
def test_a_module_of_a_skipped_step_is_still_checked_after_an_accepted_change(edited: str) -> None:
    expect_answer()
    edit(edited)
    expect_answer("--accept-changes --machines=2")
    expect_answer()
    edit("late.py")
    for machines in [2, 1]:
        expect_refusal("late.py has changed", f"--machines={machines}")


def test_a_file_that_is_not_loaded_or_keeps_its_bytes_stops_nothing() -> None:
    write({"unused.py": ""})
    expect_answer()
    edit("unused.py")
    write({"early.py": "FACTOR = 2\n", "late.py": "FACTOR = 3\n"})
    expect_answer()


@pytest.mark.parametrize("name", ["solver.py", "early.py", "libown.so"])
def test_an_edit_to_code_that_is_loaded_already_stops_the_job_before_it_commits(name: str) -> None:
    write_library("libown.so")
    add_lines("ctypes.CDLL('./libown.so')", f"open('{name}', 'a').write('# edit')")
    expect_refusal(f"{name} has changed while the job ran", python="-B solver.py")


def test_but_a_new_link_to_it_does_not() -> None:
    add_lines(in_the_step="world.rank or [os.link(name, name + '~') for name in ['early.py', 'solver.py', 'late.py']]")
    expect_answer("--input late.py", "-B solver.py")


@pytest.mark.parametrize(("name", "load"), [("own.py", "import own"), ("libown.so", "ctypes.CDLL('./libown.so')")])
def test_code_that_only_a_machines_second_rank_loads_is_checked(name: str, load: str) -> None:
    write({"own.py": ""})
    write_library("libown.so")
    add_lines(in_the_step=f"if world.rank == 1: {load}")
    expect_answer()
    edit(name)
    expect_refusal(f"{name} has changed")


def test_a_library_is_followed_to_its_next_version() -> None:
    add_lines("ctypes.CDLL('./libown.so')")
    write_library("libown.so.1")
    os.symlink("libown.so.1", "libown.so")
    expect_answer()
    write_library("libown.so.2", b"2")
    os.remove("libown.so")
    os.symlink("libown.so.2", "libown.so")
    expect_refusal("libown.so has changed")


def test_a_module_is_followed_into_an_archive() -> None:
    add_lines("sys.path.insert(0, os.path.abspath('code.zip'))")
    expect_answer()
    for factor, text in [(4, "is new to the job"), (5, "has changed")]:
        with zipfile.ZipFile("code.zip", "w") as archive:
            archive.writestr("early.py", f"FACTOR = {factor}")
        expect_refusal(f"code.zip {text}")
        expect_answer("--accept-changes")


def test_a_module_is_followed_into_a_package() -> None:
    expect_answer()
    os.remove("early.py")
    write({"early/__init__.py": "FACTOR = 5\n"})
    expect_refusal("early/__init__.py has changed")


def test_installed_packages_are_checked_though_they_lie_within_the_standard_library() -> None:
    write({"python/_sitebuiltins.py": "", "python/standard.py": "", "python/site-packages/model.py": ""})
    folders = "sys.path += map(os.path.abspath, ['python', 'python/site-packages'])"
    add_lines(f"{folders}; import standard, model")
    expect_answer()
    edit("python/standard.py")
    expect_answer()
    edit("python/site-packages/model.py")
    expect_refusal("site-packages/model.py has changed")


PACKAGE_USER = """
import os, sys, hashferry

machine = int(os.environ["HASHFERRY_MACHINE"])
sys.path.append(os.path.abspath(f"{machine}/site-packages"))
if sys.argv[1] == "early":
    import model
with hashferry.join("package") as world:
    for step in range(8):
        world.once(lambda: exec("import model") if step == 5 * machine else None)
        world.checkpoint()
"""


@pytest.mark.parametrize("when", ["early", "late"])
@pytest.mark.parametrize(("factor", "status"), [(1, 0), (2, 2)])
def test_hosts_are_compared_on_a_package_though_one_imports_more_of_it(when: str, factor: int, status: int) -> None:
    start = "import os\nif os.environ['HASHFERRY_MACHINE'] == '1':\n    from . import more\nfrom . import core"
    for machine in range(2):
        os.makedirs(package := f"{machine}/site-packages/model")
        files = {"__init__": start, "more": "", "core": f"FACTOR = {factor**machine}"}
        write({f"{package}/{name}.py": text for name, text in files.items()})
    write({"solver.py": PACKAGE_USER})
    ended = launch("--machines 2", f"-B solver.py {when}")
    assert (ended.returncode, "model.core differs between" in ended.stderr) == (status, bool(status)), ended.stderr


LAST_RANK_IMPORTS = """
import hashferry

with hashferry.join("last rank") as world:
    factors = world.restore("factors", [])
    if world.rank == world.size - 1:
        import model
        factors.append(model.FACTOR)
    world.barrier()
    world.commit({"factors": factors})
    print(factors)
"""


def test_nothing_that_a_refused_module_has_made_is_committed(monkeypatch: pytest.MonkeyPatch) -> None:
    def launch_with(folder: str) -> subprocess.CompletedProcess[str]:
        with monkeypatch.context() as patch:
            patch.setenv("PYTHONPATH", folder, prepend=":")
            return command("run", "-n3", "--machines=3", "--dir=state", "--", sys.executable, "-B", "solver.py")

    write({"solver.py": LAST_RANK_IMPORTS, "first/model.py": "FACTOR = 0", "second/model.py": "FACTOR = 1"})
    # The cut races the refusal.
    for turn in range(1, 16):
        resumed = launch_with("first")
        assert str([0] * turn) in resumed.stdout + resumed.stderr
        refused = launch_with("second")
        assert refused.returncode == 2 and "second/model.py has changed" in refused.stderr


def test_a_module_is_followed_through_a_link_that_is_turned() -> None:
    write({"old/model.py": "# old", "new/model.py": "# new"})
    add_lines("sys.path.append('link/..'); import model")
    for tree in ["old", "new"]:
        os.mkdir(f"{tree}/bin")
    os.symlink("old/bin", "link")
    expect_answer()
    os.remove("link")
    os.symlink("new/bin", "link")
    expect_refusal("model.py has changed")


def test_a_copy_of_the_project_is_held_against_its_own_modules(monkeypatch: pytest.MonkeyPatch) -> None:
    expect_answer()
    monkeypatch.chdir(shutil.copytree(".", "../copy"))
    edit("../project/late.py")
    expect_answer()
    edit("late.py")
    expect_refusal("late.py has changed")


def test_a_module_that_is_replaced_by_its_like_before_the_package_is_imported_is_refused() -> None:
    write({"twin": "FACTOR = 7\n"})
    shutil.copystat("early.py", "twin")
    add_lines("import early\nif os.environ['HASHFERRY_RANK'] == '0': time.sleep(0.05); os.rename('twin', 'early.py')")
    expect_refusal("early.py has changed while the job ran")


def test_so_is_one_whose_link_is_turned_to_an_older_tree_after_its_import() -> None:
    write({"old/model.py": "# old", "new/model.py": "# new"})
    os.symlink("old", "link")
    os.symlink("new", "turned")
    add_lines("sys.path.append('link')", "import model; world.barrier(); world.rank or os.rename('turned', 'link')")
    expect_refusal("model.py has changed while the job ran")


def test_so_is_one_whose_folder_is_replaced_by_an_older_one() -> None:
    write({"lib/model.py": "# loaded", "older/model.py": "# older"})
    if subprocess.getoutput("stat --format %W lib") == "0":
        pytest.skip("a folder's rename, which an overlay without times of birth does not show")
    swap = "world.rank or (os.rename('lib', 'away'), os.rename('older', 'lib'))"
    add_lines("sys.path.append('lib')", f"import model; world.barrier(); {swap}; world.barrier()")
    expect_refusal("model.py has changed while the job ran")


def test_a_module_of_a_skipped_step_is_sought_where_it_would_be_imported(monkeypatch: pytest.MonkeyPatch) -> None:
    os.remove("late.py")
    write({"../one/late.py": "FACTOR = 3\n", "../other/late.py": "FACTOR = 4\n"})
    monkeypatch.setenv("PYTHONPATH", "../one", prepend=":")
    expect_answer()
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", "../other", prepend=":")
        expect_refusal("other/late.py has changed")
    os.rename("../one", "../moved")
    expect_refusal("one/late.py, which the job has read, is gone")
    monkeypatch.setenv("PYTHONPATH", "../moved", prepend=":")
    expect_answer()
    edit("../moved/late.py")
    expect_refusal("moved/late.py has changed")


def test_so_it_is_in_a_container() -> None:
    if subprocess.getstatusoutput("unshare -rm true")[0]:
        pytest.skip("a container, which needs user namespaces")
    os.remove("late.py")
    write({"image/late.py": "FACTOR = 3\n", "app/late.py": "FACTOR = 3\n"})
    add_lines("sys.path.append('app')")
    line = f"mount --bind image app && exec {sys.executable} -B solver.py"
    for edited, status in [("app/late.py", 0), ("app/late.py", 0), ("image/late.py", 2)]:
        edit(edited)
        ended = command("run", "-n2", "--dir=state", "--", "unshare", "-rm", "sh", "-c", line)
        assert ended.returncode == status and ("late.py has changed" in ended.stderr) == bool(status), ended.stderr


@pytest.mark.parametrize("neighbour", ["model.py", "other.py"])
def test_a_module_is_checked_though_its_rank_has_changed_folder(neighbour: str) -> None:
    write({"model.py": "# loaded", f"work/{neighbour}": "# not loaded"})
    add_lines("import model; model.__file__ = 'model.py'; os.chdir('work')")
    expect_answer()
    edit(f"work/{neighbour}")
    expect_answer()
    edit("model.py")
    expect_refusal("model.py has changed")


def test_python_may_cache_the_modules_of_an_input_folder_which_must_gain_nothing_else() -> None:
    write({"lib/model.py": ""})
    add_lines("sys.dont_write_bytecode = False; sys.path.append('lib'); import model")
    expect_answer("--input lib")
    shutil.rmtree("lib/__pycache__")
    expect_answer("--input lib")
    add_lines(in_the_step="open('lib/new', 'w')")
    expect_refusal("lib/new has changed while the job ran", "--no-commit --input lib --output lib/log")


@pytest.mark.parametrize("disk", [".", "/dev/shm"])
def test_an_edit_through_a_map_that_is_dirty_already_gives_no_result(disk: str) -> None:
    add_lines(in_the_step="world.rank or (open('joined', 'w').close(), open('edited').read())")
    os.mkfifo("joined")
    os.mkfifo("edited")
    with tempfile.NamedTemporaryFile(dir=disk) as file:
        file.truncate(1)
        with mmap.mmap(file.fileno(), 1) as deck:
            deck[0] = 1

            def edit_deck() -> None:
                Path("joined").read_text()
                deck[0] = 2
                Path("edited").write_text("")

            threading.Thread(target=edit_deck, daemon=True).start()
            expect_refusal("has changed while the job ran", f"--no-commit --input {file.name}")


def test_so_is_one_that_is_edited_and_loaded_again() -> None:
    add_lines("import importlib", "open('early.py', 'a').write('# edit'); importlib.reload(early)")
    expect_refusal("early.py has changed while the job ran", "--no-commit")


@pytest.mark.parametrize("output", ["made", "made/code_0.py --output made/code_1.py"])
def test_generated_code_may_be_edited_only_if_it_is_named_as_an_output(output: str) -> None:
    generate = "open(f'made/code_{world.rank}.py', 'w').write(f'# {os.getpid()}'); importlib.invalidate_caches()"
    os.mkdir("made")
    add_lines("import importlib; sys.path.append('made')", f"{generate}; __import__(f'code_{{world.rank}}')")
    expect_answer()
    expect_answer()
    edit("made/code_0.py")
    expect_refusal("made/code_0.py has changed")
    expect_answer(f"--output {output}")


@pytest.mark.parametrize(("machines", "text"), [("", "different files as the module own"), ("--machines 2", "differs")])
def test_ranks_may_have_their_own_modules_of_one_name_only_as_inputs(machines: str, text: str) -> None:
    write({"0/own.py": "# 0", "1/own.py": "# 1"})
    add_lines(in_the_step="sys.path.append(str(world.rank)); import own")
    expect_refusal(text, machines)
    expect_refusal(text, f"{machines} --no-commit")
    expect_answer(f"{machines} --input 0 --input 1")
    edit("1/own.py")
    expect_refusal("1/own.py has changed", f"{machines} --input 0 --input 1")


def test_a_later_phase_may_load_another_library_of_the_same_name() -> None:
    write_library("first/libown.so", b"1")
    write_library("second/libown.so", b"2")
    add_lines(in_the_step="ctypes.CDLL('first/libown.so')")
    later = "world.checkpoint(); ctypes.CDLL('second/libown.so'); world.once(lambda: 0); world.checkpoint()"
    write({"solver.py": Path("solver.py").read_text().replace("world.checkpoint()", later)})
    expect_answer()
    expect_answer()
    edit("second/libown.so")
    expect_refusal("second/libown.so has changed")


def test_modules_with_no_file_of_their_own_stop_nothing() -> None:
    made_up = "made_up = sys.modules['made_up'] = type(sys)('made_up'); made_up.__file__ = 'nowhere.py'"
    add_lines(f"{made_up}; sys.modules['barred'] = None; sys.modules[7] = sys")
    expect_answer()


@pytest.mark.parametrize("stand_in", ["types.SimpleNamespace()", "types.ModuleType('early')"])
def test_a_module_that_puts_something_else_in_its_place_is_checked(stand_in: str) -> None:
    write({"early.py": f"import sys, types\nnew = sys.modules['early'] = {stand_in}\nnew.FACTOR = 2\n"})
    expect_answer()
    edit("early.py")
    expect_refusal("early.py has changed")


@pytest.mark.parametrize("name", ["early.py", "late.py"])
def test_bytecode_that_has_outlived_an_edit_is_refused(name: str) -> None:
    # Python 3.15 sets no such name.
    add_lines("import early; vars(early).pop('__cached__', None)")
    py_compile.compile(name, invalidation_mode=py_compile.PycInvalidationMode.TIMESTAMP)
    old = os.stat(name)
    os.utime(name, ns=(0, old.st_mtime_ns))
    expect_answer("--no-commit")
    write({name: "FACTOR = 7\n"})
    os.utime(name, ns=(0, old.st_mtime_ns))
    expect_refusal(".pyc, which is not what its source now says")


def test_a_library_whose_name_begins_like_hashferrys_is_the_users() -> None:
    add_lines("ctypes.CDLL('./libhashferry_model.so')")
    write_library("libhashferry_model.so")
    expect_answer()
    edit("libhashferry_model.so")
    expect_refusal("libhashferry_model.so has changed")


def test_the_package_hooks_nothing_outside_a_rank_and_replaces_nothing_in_one() -> None:
    listen = "import sys; events = []; sys.addaudithook(lambda event, _: events.append(event)); import hashferry"
    unheard = "assert 'sys.addaudithook' not in events and '_hashferry_imports' not in sys.modules"
    subprocess.run([sys.executable, "-c", f"{listen}; {unheard}"], check=True)
    owners = "[builtins, os, sys, *vars(importlib.machinery).values()]"
    parts = f"[part for owner in {owners} for part in getattr(owner, '__dict__', dict()).values()]"
    add_lines(
        "import builtins, importlib.machinery",
        f"assert all(getattr(part, '__module__', '') != '_hashferry_imports' for part in {parts})",
    )
    expect_answer()


def test_the_listener_leaves_no_frame_in_a_traceback_and_no_file_unfinished() -> None:
    failure = "try:\n    import nowhere\nexcept ImportError as error:\n    assert not error.__traceback__.tb_next"
    add_lines(f"import gzip; log = gzip.open('log' + os.environ['HASHFERRY_RANK'], 'w'); log.write(b'1')\n{failure}")
    ended = launch()
    assert ended.stdout == "6\n" and "[rank" not in ended.stderr
    assert gzip.decompress(Path("log0").read_bytes()) == b"1"


SPEC = "spec = importlib.util.spec_from_file_location('own', 'own.py'); spec.loader.exec_module(type(sys)('own'))"
LOADS = [
    "runpy.run_path('own.py')",
    "runpy.run_module('own')",
    "import own; del sys.modules['own']",
    "text = open('own.py').read(); open('early.py').read(); exec(text)",
    SPEC,
    "subprocess.run([sys.executable, '-Bc', 'import own'])",
    "_ctypes.dlclose(ctypes.CDLL('./libown.so')._handle)",
]


@pytest.mark.parametrize(("load", "is_early"), [(load, place % 2 == 0) for place, load in enumerate(LOADS)])
def test_code_that_leaves_no_trace_in_the_process_is_checked(load: str, is_early: bool) -> None:
    write({"own.py": "FACTOR = 1\n"})
    write_library("libown.so")
    add_lines(f"import _ctypes, importlib.util, runpy, subprocess\n{load * is_early}", "pass" if is_early else load)
    expect_answer()
    expect_answer()
    edit(name := "libown.so" if "own.so" in load else "own.py")
    expect_refusal(f"{name} has changed")


def test_so_is_a_solver_that_another_module_runs() -> None:
    expect_answer(python=(python := "-Bm cProfile -o /dev/null -m solver"))
    edit("solver.py")
    expect_refusal("solver.py has changed", python=python)


@pytest.mark.parametrize("folders", [["site-packages", "none"], ["none", "site-packages"]])
def test_an_optional_module_may_neither_appear_nor_go(folders: list[str], monkeypatch: pytest.MonkeyPatch) -> None:
    write({"site-packages/tuning.py": ""})
    add_lines("sys.path.append(os.environ['MORE'])\ntry: import tuning\nexcept ImportError: pass")
    monkeypatch.setenv("MORE", folders[0])
    expect_answer()
    monkeypatch.setenv("MORE", folders[1])
    expect_refusal("the origin of the module tuning")


def test_nor_may_it_be_moved_into_place_before_a_restart() -> None:
    write({"later/__init__.py": ""})
    add_lines("try: import tuning\nexcept ImportError: pass")
    move = "os.rename('later', 'tuning'), time.sleep(0.05), os.kill(os.getpid(), 9)"
    crash = f"world.checkpoint(); world.rank or os.path.exists('tuning') or ({move})"
    write({"solver.py": Path("solver.py").read_text().replace("world.checkpoint()", crash)})
    ended = launch()
    assert ended.returncode == 2 and "the origin of the module tuning" in ended.stderr, ended.stderr


def test_a_job_may_evaluate_its_own_notes() -> None:
    add_lines(in_the_step="world.rank or (open('notes', 'w').write('[1]'), eval(open('notes').read()))")
    expect_answer()


def test_but_functions_in_brackets_are_code() -> None:
    write({"rules": "[lambda: 1]"})
    add_lines("eval(open('rules').read())")
    expect_answer()
    write({"rules": "[lambda: 2]"})
    expect_refusal("rules has changed")


def lose_machine_1(line: str, options: str = "") -> subprocess.CompletedProcess[str]:
    """Its rank makes `../cache` after the commit, and then freezes its agent."""
    freeze = "open('../cache', 'w'), os.kill(os.getppid(), 19), time.sleep(60)"
    fault = f"world.checkpoint(); world.rank != 1 or os.path.exists('../cache') or ({freeze})"
    write({"solver.py": Path("solver.py").read_text().replace("world.checkpoint()", fault)})
    return command(
        "run", "-n3", "--machines=3", "--timeout=2s", "--dir=state", *options.split(), "--", "sh", "-c", line
    )


def start_an_heir_with_more_code(sign: str, hosts: str, options: str = "") -> subprocess.CompletedProcess[str]:
    write({"1/other.py": ""} | {f"{host}/reader.py": "" for host in hosts})
    add_lines(
        f"sys.path.append('')\nif os.environ['HASHFERRY_RANK'] == '1' and os.path.exists('{sign}'): import reader"
    )
    return lose_machine_1(f"cd $HASHFERRY_MACHINE; exec {sys.executable} -B ../solver.py", options)


def test_an_heir_may_not_start_with_code_that_the_lost_host_lacked() -> None:
    ended = start_an_heir_with_more_code("reader.py", "02")
    assert (ended.returncode, ended.stdout) == (2, "") and "the module reader is new to the job" in ended.stderr


def test_but_with_code_that_is_named_as_an_output() -> None:
    assert start_an_heir_with_more_code("../cache", "012", "--output=0/reader.py --output=2/reader.py").stdout == "6\n"


@pytest.mark.parametrize("folder", [".", "lib", "../elsewhere"])
def test_a_later_launch_may_start_with_other_code_that_is_named_as_an_output(
    folder: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    write({f"{folder}/reader.py": ""})
    write_library("libmesh.so")
    start = f"if os.path.exists('mesh'): sys.path.append('{folder}'); import reader\nelse: ctypes.CDLL('./libmesh.so')"
    add_lines(start, "open('mesh', 'w')")
    for login in "123":
        monkeypatch.setenv("SSH_TTY", login)
        expect_answer(f"--output {folder}/reader.py --output libmesh.so")


SPELLINGS = ["'FIRST'", "'SIM_FIRST'", "'SIM_' + 'FIRST'", "'sim_first'.upper()"]


@pytest.mark.parametrize("name", SPELLINGS)
def test_but_not_by_a_variable_that_it_reads_nor_by_a_wrappers_argument(
    name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    write({"a.py": "", "b.py": "", "job": f"exec {sys.executable} -B solver.py $SECOND"})
    add_lines(f"__import__(os.environ[{name}]); __import__(sys.argv[1])")
    for first, second, status in [("a", "a", 0), ("b", "a", 2), ("a", "b", 2)]:
        monkeypatch.setenv(eval(name), first)
        monkeypatch.setenv("SECOND", second)
        ended = command("run", "-n2", "--dir=state", "--", "sh", "job")
        assert (ended.returncode, "the module b is new" in ended.stderr) == (status, bool(status)), ended.stderr


@pytest.mark.parametrize("name", SPELLINGS)
def test_nor_may_an_heir_by_a_variable_that_differs_on_its_host(name: str) -> None:
    write({"reader.py": ""})
    add_lines(f"os.environ['HASHFERRY_RANK'] == '1' and os.environ[{name}] != '1' and __import__('reader')")
    ended = lose_machine_1(f"export {eval(name)}=$HASHFERRY_MACHINE; exec {sys.executable} -B solver.py")
    assert ended.returncode == 2 and "the module reader is new" in ended.stderr, ended.stderr


def test_nor_with_an_old_folder_that_has_been_moved_into_its_reach() -> None:
    write({"../plugin/__init__.py": ""})
    add_lines("sys.dont_write_bytecode = False; os.path.exists('plugin') and __import__('plugin')")
    expect_answer()
    os.rename("../plugin", "plugin")
    expect_refusal("the module plugin is new to the job")


@pytest.mark.parametrize("is_missed_again", [True, False])
def test_a_restart_may_find_a_module_on_a_path_that_the_solver_adds_before_it_joins(is_missed_again: bool) -> None:
    write({"lib/helper.py": ""})
    find = "sys.path.append('lib'); import helper"
    lines = [f"if os.path.exists('cache'): {find}", "try: import helper\nexcept ImportError: pass"]
    add_lines("\n".join(reversed(lines) if is_missed_again else lines), find)
    crash = "world.checkpoint(); world.rank or os.path.exists('cache') or (open('cache', 'w'), os.kill(os.getpid(), 9))"
    write({"solver.py": Path("solver.py").read_text().replace("world.checkpoint()", crash)})
    expect_answer()
    expect_answer()


def test_nor_may_one_machine_lack_it() -> None:
    write({"0/tuning.py": ""})
    add_lines("sys.path.append(os.environ['HASHFERRY_MACHINE'])\ntry: import tuning\nexcept ImportError: pass")
    expect_refusal("the origin of the module tuning", "--machines=2")
    expect_answer("--machines=2 --output 0")


def test_a_restart_may_start_with_other_code_and_write_its_log_again() -> None:
    write({"reader.py": "", "job": f"exec {sys.executable} -B solver.py log"})
    write_library("libmesh.so")
    start = "__import__('reader') if os.path.exists('mesh') else ctypes.CDLL('./libmesh.so')"
    log = "import hashferry; time.sleep(0.02); open('log', 'a').write('began')"
    add_lines(f"{start}; {log}")
    crash = "world.checkpoint(); world.rank or os.path.exists('mesh') or (open('mesh', 'w'), os.kill(os.getpid(), 9))"
    write({"solver.py": Path("solver.py").read_text().replace("world.checkpoint()", crash)})
    ended = command("run", "-n2", "--dir=state", "--", "sh", "job")
    assert ended.stdout == "6\n" and "restart 1" in ended.stderr, ended.stderr


def test_ranks_may_run_their_own_scripts_of_one_name_from_a_copy_that_is_then_removed() -> None:
    write({"0/params.py": "# 0", "1/params.py": "# 1"})
    add_lines("import runpy", "runpy.run_path(f'{world.rank}/params.py')")
    line = f"own=../copy-$HASHFERRY_RANK; mkdir $own; cp *.py $own; {sys.executable} -B $own/solver.py; rm -r $own"
    ended = command("run", "-n2", "--dir=state", "--", "sh", "-c", line)
    assert ended.stdout == "6\n", ended.stderr


def test_a_plugin_that_is_new_at_the_start_is_refused() -> None:
    add_lines("os.path.exists('plugin.py') and __import__('plugin')")
    expect_answer()
    write({"plugin.py": ""})
    expect_refusal("the module plugin is new to the job")


@pytest.mark.parametrize("options", ["--input old", "--input old --input new"])
def test_naming_code_as_an_input_hides_no_switch(options: str, monkeypatch: pytest.MonkeyPatch) -> None:
    write({"old/model.py": "# old", "new/model.py": "# new"})
    add_lines("sys.path.append(os.environ['MORE']); import model")
    monkeypatch.setenv("MORE", "old")
    expect_answer(options)
    monkeypatch.setenv("MORE", "new")
    expect_refusal("new/model.py", options)


def test_code_that_an_accepted_change_gives_to_a_finished_step_is_checked() -> None:
    expect_answer()
    write({"model/__init__.py": "", "model/rates.py": "from . import table", "model/table.py": ""})
    add_lines(in_the_step="from model import rates")
    expect_answer("--accept-changes")
    expect_answer()
    edit("model/table.py")
    expect_refusal("model/table.py has changed")


@pytest.mark.parametrize("options", ["--input lib", "--input lib --output lib/log"])
def test_a_file_that_passes_through_an_input_folder_stops_the_job(options: str) -> None:
    write({"lib/plot.py": ""})
    add_lines(in_the_step="world.rank or (open('lib/new', 'w').close(), os.remove('lib/new'))")
    expect_refusal("has changed while the job ran", options)


def test_but_not_the_draft_of_an_output() -> None:
    write({"lib/plot.py": ""})
    journal = "open('lib/log-journal', 'w').close(), os.remove('lib/log-journal')"
    add_lines(in_the_step=f"world.rank or (open('lib/new', 'w').close(), os.rename('lib/new', 'lib/log'), {journal})")
    expect_answer("--input lib --output lib/log")


def test_an_edit_between_the_import_and_the_join_is_refused_whatever_the_clocks_say() -> None:
    # The process that joins is younger than the edit, as it seems to be if a file server's clock is behind.
    fork = "time.sleep(0.03); os.fork() and os._exit(os.wait()[1] >> 8)"
    add_lines(f"import early; open('early.py', 'a').write('FACTOR = 5'); {fork}")
    ended = command("run", "-n1", "--dir=state", "--", sys.executable, "-B", "solver.py")
    assert ended.returncode == 2 and "early.py has changed while the job ran" in ended.stderr, ended.stderr


def test_a_rank_that_is_signalled_with_its_child_commits_nothing_of_that_childs_output() -> None:
    signal_all = "mkdir once && kill {os.getppid()} {os.getpid()} $$"
    child = f"os.popen(f'echo 1; {signal_all}; echo 2').read()"
    add_lines(in_the_step=f"early.FACTOR = world.all_reduce(0 if world.rank else len({child}.split()))")
    assert launch().returncode == 75
    expect_answer()


def test_nor_does_a_job_whose_producer_is_signalled_with_it() -> None:
    read = "len(sys.stdin.readline() + ('' if world.rank else open('reading', 'w+').read()) + sys.stdin.read())"
    add_lines(in_the_step=f"early.FACTOR = world.all_reduce({read})")
    job = f"exec {hashferry.executable()} run -n2 --dir=state -- {sys.executable} -B solver.py"
    for more, end in [("until [ -e reading ]; do sleep 0.01; done; kill $$", (75, "")), ("echo", (0, "6\n"))]:
        ended = subprocess.run(["bash", "-c", f"{job} < <(echo; {more})"], capture_output=True, text=True, check=False)
        assert (ended.returncode, ended.stdout) == end, ended.stderr


def test_a_set_of_strings_has_one_order_in_all_ranks_and_launches(monkeypatch: pytest.MonkeyPatch) -> None:
    add_lines("print(''.join(set('abcdefghijklmnop')), file=open('orders', 'a'))")
    expect_answer()
    expect_answer()
    assert len(set(Path("orders").read_text().split())) == 1
    monkeypatch.setenv("PYTHONHASHSEED", "7")
    expect_refusal("the variable PYTHONHASHSEED has changed")
    assert len(set(Path("orders").read_text().split())) == 2


def test_a_python_that_ignores_the_seed_may_not_commit() -> None:
    expect_refusal("run Python without -E and -I", python="-BE solver.py")
    expect_answer("--no-commit", python="-BE solver.py")


def join_alone(settings: str) -> None:
    alone = "import types; alone = types.SimpleNamespace(rank=0, size=1, allgather=lambda mine: [mine])\n"
    join = f"join_among(alone, 'product', {settings})"
    write({"solver.py": alone + Path("solver.py").read_text().replace('join("product")', join), "deck": ""})


def run_alone(*arguments: str, **variables: str) -> str:
    words = [hashferry.executable(), "watch", sys.executable, "-B", "solver.py", *arguments]
    environment = {**os.environ, **variables}
    ended = subprocess.run(words, env=environment, capture_output=True, text=True, timeout=100, check=False)
    assert not (ended.returncode and ended.stdout)
    return ended.stderr if ended.returncode else ended.stdout


def test_ranks_that_join_among_themselves_need_a_seed_and_take_the_lists_as_settings() -> None:
    join_alone("dir='state', inputs=['deck'], outputs=['early.py'], env=['RATE']")
    assert "mpirun -x PYTHONHASHSEED=0" in run_alone()
    assert run_alone(PYTHONHASHSEED="1") == "6\n"
    edit("early.py")
    assert run_alone(PYTHONHASHSEED="1") == "6\n"
    assert "the variable RATE has changed" in run_alone(PYTHONHASHSEED="1", RATE="2")
    edit("deck")
    assert "deck has changed" in run_alone(PYTHONHASHSEED="1")


def test_they_give_no_result_after_an_edit_that_no_commit_follows() -> None:
    add_lines(in_the_step="open('deck', 'w').write('edit')")
    join_alone("no_commit=True, inputs=['deck']")
    assert "deck has changed while the job ran" in run_alone()


def test_their_arguments_are_checked_though_they_have_left_their_folder() -> None:
    write({"results/log": ""})
    add_lines("os.chdir('results')")
    join_alone("dir='state'")
    for _ in range(2):
        assert run_alone("deck", PYTHONHASHSEED="1", PWD=os.getcwd()) == "6\n"
    edit("deck")
    assert "deck has changed" in run_alone("deck", PYTHONHASHSEED="1", PWD=os.getcwd())


def run_wrapper(before: str, arguments: str) -> subprocess.CompletedProcess[str]:
    write({"job": f"{before}; exec {sys.executable} -B solver.py {arguments}"})
    return command("run", "-n1", "--dir=state", "--", "sh", "job")


def expect_status(status: int, ended: subprocess.CompletedProcess[str]) -> None:
    assert ended.returncode == status, ended.stderr


def test_a_module_of_a_child_with_variables_of_its_own_is_checked() -> None:
    write({"own.py": ""})
    add_lines("import subprocess; subprocess.run([sys.executable, '-Bc', 'import own'], env={}, check=True)")
    expect_answer()
    edit("own.py")
    expect_status(2, launch())


def test_so_is_a_copy_that_a_wrapper_makes_for_another_rank_than_0() -> None:
    add_lines(in_the_step="open(sys.argv[1]).read()")
    write(
        {
            "job": f"cp deck$HASHFERRY_RANK copy.$$; exec {sys.executable} -B solver.py copy.$$",
            "deck0": "0",
            "deck1": "1",
        }
    )
    assert command("run", "-n2", "--dir=state", "--", "sh", "job").returncode == 0
    edit("deck1")
    expect_status(2, command("run", "-n2", "--dir=state", "--", "sh", "job"))


def test_a_job_may_evaluate_its_own_notes_that_are_no_literal() -> None:
    add_lines(in_the_step="world.rank or (open('notes', 'w').write('set()'), eval(open('notes').read()))")
    expect_status(0, launch())


def test_a_wrapper_may_pass_a_log_that_it_begins_anew_at_each_start() -> None:
    for _ in range(2):
        expect_status(0, run_wrapper("date +%N > log", "log"))


def test_a_wrappers_decks_may_not_swap_places() -> None:
    write({"a": "1", "b": "2", "order": "a b"})
    assert run_wrapper(":", "$(cat order)").returncode == 0
    write({"order": "b a"})
    expect_status(2, run_wrapper(":", "$(cat order)"))


def test_an_edit_to_a_wrappers_deck_before_the_first_join_stops_the_job() -> None:
    write({"deck": "1"})
    add_lines("open('deck').read(); os.system('echo 2 > deck')")
    expect_status(2, run_wrapper(":", "deck"))


def test_a_wrapper_may_not_pass_one_more_copy() -> None:
    write({"decks/a": "1"})
    assert run_wrapper("cp -r decks $$", "$$/*").returncode == 0
    write({"decks/b": "2"})
    expect_status(2, run_wrapper("cp -r decks $$", "$$/*"))


def test_a_deck_that_another_ranks_wrapper_makes_late_is_checked() -> None:
    add_lines(
        "import hashferry; open('began', 'w').close()\nwhile not os.path.exists('made'): time.sleep(0.01)",
        "open('deck').read()",
    )
    make = "until [ -e began ]; do sleep 0.01; done; sleep 0.05; cp template deck; touch made"
    write({"job": f"[ $HASHFERRY_RANK = 0 ] || ({make}); exec {sys.executable} -B solver.py deck", "template": "1"})
    assert command("run", "-n2", "--dir=state", "--", "sh", "job").returncode == 0
    for name in ["began", "made"]:
        os.remove(name)
    edit("template")
    expect_status(2, command("run", "-n2", "--dir=state", "--", "sh", "job"))


def test_a_finished_job_may_write_its_report_twice_under_a_new_name(monkeypatch: pytest.MonkeyPatch) -> None:
    write({"solver.py": f"import sys{SOLVER}open(sys.argv[1], 'w').write('6')"})
    for name in ["monday", "tuesday", "tuesday"]:
        monkeypatch.setenv("NAME", name)
        expect_status(0, run_wrapper(":", "$NAME"))


def test_all_ranks_may_evaluate_the_notes_of_one_and_again_on_resuming() -> None:
    note = "world.rank or open('notes', 'w').write(f'int({os.getpid()})'); world.barrier(); eval(open('notes').read())"
    add_lines("os.path.exists('notes') and eval(open('notes').read())", note)
    expect_answer()
    expect_answer()


def test_a_temporary_copy_may_be_run_and_its_original_is_checked() -> None:
    write({"own.py": "FACTOR = 1\n"})
    add_lines("import runpy, shutil, tempfile; runpy.run_path(shutil.copy('own.py', tempfile.mkdtemp(dir='..')))")
    expect_answer()
    expect_answer()
    edit("own.py")
    expect_refusal("own.py has changed")


def test_default_settings_that_the_job_has_written_and_run_may_not_be_edited() -> None:
    add_lines("import runpy", "world.rank or (open('own.py', 'w').write('FACTOR = 1\\n'), runpy.run_path('own.py'))")
    for options in ["", "--accept-changes"]:
        expect_answer(options)
        expect_answer()
        edit("own.py")
        expect_refusal("own.py has changed")


def test_a_copy_that_a_finished_step_has_read_is_still_checked_after_an_accepted_change() -> None:
    write({"deck": "1"})
    add_lines(in_the_step="open(sys.argv[1]).read()")
    expect_status(0, run_wrapper("cp deck $$", "$$"))
    edit("deck")
    expect_status(0, command("run", "-n1", "--dir=state", "--accept-changes", "--", "sh", "job"))
    edit("deck")
    expect_status(2, run_wrapper("cp deck $$", "$$"))


@pytest.mark.parametrize(
    "choice", ["open('choice').read()", "'ab'[os.path.exists('flag')]", "os.environ['LEDOM'[::-1]]"]
)
def test_no_unlisted_file_or_computed_variable_may_choose_other_code(
    choice: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    write({"a.py": "", "b.py": "", "choice": "a"})
    monkeypatch.setenv("MODEL", "a")
    add_lines(f"__import__({choice})")
    expect_answer()
    write({"choice": "b", "flag": ""})
    monkeypatch.setenv("MODEL", "b")
    expect_refusal("choice has changed" if "open" in choice else "the module b is new")


@pytest.fixture
def outsider() -> Iterator[Callable[[str], str]]:
    """Takes a line of shell, and gives the code with which a rank waits while somebody else runs that."""
    shells = []

    def arrange(line: str) -> str:
        os.mkfifo("asked")
        os.mkfifo("done")
        shells.append(subprocess.Popen(["sh", "-c", f": < asked; {line}; : > done"]))
        return "(open('asked', 'w').close(), open('done').read())"

    yield arrange
    for shell in shells:
        shell.kill()
        shell.wait()


def test_a_restart_may_not_choose_other_code_by_a_file_that_is_not_the_jobs(outsider: Callable[[str], str]) -> None:
    write({"tuning.py": ""})
    add_lines("os.path.exists('flag') and __import__('tuning')")
    crash = f"'tuning' in sys.modules or ({outsider('touch flag')}, os.kill(os.getpid(), 9))"
    later = f"world.checkpoint(); world.rank or {crash}"
    write({"solver.py": Path("solver.py").read_text().replace("world.checkpoint()", later)})
    ended = launch()
    assert ended.returncode == 2 and "the module tuning is new to the job" in ended.stderr, ended.stderr


OWN_SCRIPT = """import runpy
def make(text, mode='w'): open('own.py', mode).write(f'FACTOR = {text}\\n')
def run(): runpy.run_path('own.py')
"""


@pytest.mark.parametrize("step", ["make(1), run(), make(2), run()", "make(1), exec(open('own.py').read())"])
def test_a_script_of_the_jobs_may_not_be_edited_however_it_was_written_and_run(step: str) -> None:
    add_lines(OWN_SCRIPT, f"world.rank or ({step})")
    expect_answer()
    expect_answer()
    edit("own.py")
    expect_refusal("own.py has changed")


@pytest.mark.parametrize("then", ["run()", "run(), make(1)", "0"])
def test_nor_may_it_be_edited_within_a_launch(then: str, outsider: Callable[[str], str]) -> None:
    add_lines(OWN_SCRIPT, f"world.rank or (make(1), run(), {outsider('echo >> own.py')}, {then})")
    expect_refusal("own.py has changed", "--no-commit" if then == "0" else "")


@pytest.mark.parametrize("mode", "wa")
def test_a_restart_may_find_a_script_that_the_job_has_written_since_its_commit(mode: str) -> None:
    add_lines(OWN_SCRIPT, "world.rank or (make(1), run())")
    crash = "os.path.exists('crashed') or (open('crashed', 'w'), os.kill(os.getpid(), 9))"
    later = f"world.checkpoint(); world.once(lambda: bool(world.rank or (make(2, '{mode}'), run(), {crash})))"
    write({"solver.py": Path("solver.py").read_text().replace("world.checkpoint()", later)})
    expect_answer()
    expect_answer()


def test_a_copy_of_which_the_solver_takes_only_the_size_is_checked() -> None:
    write({"deck": "1"})
    add_lines(in_the_step="os.path.getsize('copy')")
    assert run_wrapper("cp deck copy", "copy").returncode == 0
    edit("deck")
    expect_status(2, run_wrapper("cp deck copy", "copy"))


def launch_into(redirection: str) -> subprocess.CompletedProcess[str]:
    job = f"{hashferry.executable()} run -n2 --dir=state --input=case -- {sys.executable} -Bum solver"
    return subprocess.run(["sh", "-c", f"{job} {redirection}"], check=False, capture_output=True, text=True)


@pytest.mark.parametrize("stream", "12")
def test_an_input_folder_may_hold_the_launchs_log_but_no_data_in_its_place(stream: str) -> None:
    write({"case/deck": "1"})
    add_lines("print('began', flush=True)")
    for _ in range(2):
        expect_status(0, launch_into(f"{stream}> case/log"))
    write({"case/log": "2"})
    ended = launch("--input=case")
    assert ended.returncode == 2 and "case/log is new to the job" in ended.stderr, ended.stderr
    os.remove("case/log")
    expect_status(2, launch_into(f"{stream}>> case/deck"))


def test_a_file_that_was_listed_empty_may_take_the_output() -> None:
    write({"case/out": ""})
    expect_answer("--input=case")
    expect_status(0, launch_into("> case/out"))


def test_a_script_that_a_rank_writes_for_its_child_may_not_be_edited() -> None:
    child = "os.system(f'{sys.executable} own.py')"
    add_lines(OWN_SCRIPT, f"world.rank or (make(1), {child}, make(2), {child})")
    expect_answer()
    expect_answer()
    edit("own.py")
    expect_refusal("own.py has changed")


def add_steps(*steps: str) -> None:
    """Rank 0 does what comes before the bar, and then rank 1 the rest. Each is a step with a commit."""
    lines = ["import hashferry, os", OWN_SCRIPT, "with hashferry.join('own') as world:"]
    for first, second in (step.split("|") for step in steps):
        both = f"world.rank or ({first}), world.barrier(), world.rank and ({second}), world.barrier()"
        lines.append(f"    world.once(lambda: bool(({both}))); world.checkpoint()")
    write({"solver.py": "\n".join(lines), "crash": ""})


CRASH = "os.path.exists('crash') and (os.remove('crash'), os._exit(9))"


@pytest.mark.parametrize("is_edited", [False, True])
def test_nor_may_one_that_only_another_rank_has_run(is_edited: bool) -> None:
    add_steps("make(1) | run()", f"0 | {CRASH}, run()")
    expect_status(1, launch("--max-restarts=0"))
    if is_edited:
        edit("own.py")
    ended = launch()
    assert (ended.returncode, "own.py has changed" in ended.stderr) == (2 * is_edited, is_edited), ended.stderr


@pytest.mark.parametrize("later", [[f"make(2) | run(), {CRASH}"], ["make(2) | 0", f"0 | {CRASH}, run()"]])
@pytest.mark.parametrize("options", ["", "--max-restarts=0"])
def test_but_its_writer_may_write_it_again(later: list[str], options: str) -> None:
    add_steps("make(1) | run()", *later)
    expect_status(int(bool(options)), launch(options))
    expect_status(0, launch())


@pytest.mark.parametrize("is_edited", [False, True])
@pytest.mark.parametrize(
    "use",
    [
        f"os.system('{sys.executable} own.py'), make(2)",
        "run(), os.remove('own.py')",
        "open('own.py', 'a').close(), run()",
    ],
    ids=["child", "removed", "opened"],
)
def test_nothing_that_comes_with_its_next_run_hides_an_edit(use: str, is_edited: bool) -> None:
    add_steps("make(1), run() | 0", f"{CRASH}, {use} | 0")
    expect_status(1, launch("--max-restarts=0"))
    if is_edited:
        edit("own.py")
    expect_status(2 * is_edited, launch())


def test_another_ranks_run_excuses_no_edit(outsider: Callable[[str], str]) -> None:
    add_steps(f"make(1), run(), {outsider('echo >> own.py')} | run()")
    expect_status(2, launch())


NO_EVENTS = "echo 0 > /proc/sys/user/max_inotify_instances"


def test_a_machine_may_evaluate_the_notes_of_another() -> None:
    add_lines(
        in_the_step="world.rank or open('notes', 'w').write('set()'); world.barrier(); eval(open('notes').read())"
    )
    expect_status(0, launch("--machines=2"))


def test_a_wrapper_may_pass_a_log_that_it_adds_to_at_each_start() -> None:
    assert run_wrapper("echo >> log", "log").returncode == 0
    expect_status(0, run_wrapper("echo >> log", "log"))


def test_a_library_that_compiled_code_has_closed_again_is_checked() -> None:
    write_library("libown.so")
    add_lines(
        "c = ctypes.CDLL(None); c.dlopen.restype = ctypes.c_void_p; c.dlclose.argtypes = [ctypes.c_void_p]",
        "c.dlclose(c.dlopen(b'./libown.so', os.RTLD_NOW))",
    )
    expect_answer()
    edit("libown.so")
    expect_status(2, launch())


def test_a_script_of_a_child_that_is_not_python_is_checked() -> None:
    write({"own.sh": "exit\n"})
    add_lines(in_the_step="os.system('sh own.sh')")
    expect_answer()
    edit("own.sh")
    expect_status(2, launch())


def test_an_edit_to_a_wrappers_deck_that_compiled_code_has_read_before_the_join_stops_the_job() -> None:
    write({"deck": "1"})
    add_lines("import hashferry; time.sleep(0.05); os.system('cat deck >&2; echo 2 > deck')")
    expect_status(2, run_wrapper(":", "deck"))


def test_an_edit_to_the_script_of_a_rank_that_a_resize_removes_is_seen() -> None:
    start = "with hashferry.join('own') as world:\n"
    step = "    world.once(lambda: bool(world.rank and (make(1), run())) and False); world.checkpoint(); run()"
    write({"solver.py": f"import hashferry\n{OWN_SCRIPT}{start}{step}"})
    expect_status(0, launch())
    edit("own.py")
    expect_status(2, command("run", "-n1", "--dir=state", "--resize", "--", sys.executable, "-Bum", "solver"))


def swap_without_events(last: str, option: str = "") -> subprocess.CompletedProcess[str]:
    if subprocess.getstatusoutput(f"unshare -r sh -c '{NO_EVENTS}'")[0]:
        pytest.skip("a limit on inotify, which needs user namespaces")
    write({"case/deck": "1", "other/deck": "2"})
    swap = "mv case kept; mv other case; cat case/deck >&2; mv case other; mv kept case"
    add_lines(in_the_step=f"world.rank or os.system('{swap}; {last}')")
    job = f"{hashferry.executable()} run -n2 {option} --dir=state --input=case/deck -- {sys.executable} -B solver.py"
    words = ["unshare", "-r", "sh", "-c", f"{NO_EVENTS}; exec {job}"]
    return subprocess.run(words, capture_output=True, text=True, check=False)


@pytest.mark.parametrize(("last", "option"), [("touch case/new", ""), (":", "--inputs-named")])
def test_a_folder_that_is_swapped_and_put_back_is_seen_without_events(last: str, option: str) -> None:
    expect_status(2, swap_without_events(last, option))


def test_an_edit_to_a_deck_that_the_wrapper_has_made_stops_the_job(outsider: Callable[[str], str]) -> None:
    add_lines("open('deck').read()", f"{outsider('echo 2 > deck')}; open('deck').read()")
    expect_status(2, run_wrapper("echo 1 > deck", "deck"))


class KnownIssueError(Exception):
    pass


known_issue = pytest.mark.xfail(raises=KnownIssueError, strict=True, reason="a known issue: see tests/known_bugs")


def should_end_with(status: int, ended: subprocess.CompletedProcess[str]) -> None:
    assert ended.returncode in (0, 2), ended.stderr
    if ended.returncode != status:
        raise KnownIssueError


@known_issue
def test_a_swap_that_a_new_file_hides_is_seen_with_neither_events_nor_a_tracer() -> None:
    should_end_with(2, swap_without_events("touch case/new", "--inputs-named"))


@known_issue
def test_a_wrappers_log_may_be_read_by_others() -> None:
    add_lines(in_the_step="os.system('cat log > /dev/null')")
    assert run_wrapper("echo >> log", "log").returncode == 0
    should_end_with(0, run_wrapper("echo >> log", "log"))


@known_issue
def test_an_edit_through_a_map_in_memory_is_seen_though_it_is_undone() -> None:
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        file.write(b"1")
        file.flush()
        deck = f"import mmap; deck = mmap.mmap(os.open('{file.name}', os.O_RDWR), 1); first = deck[0]"
        add_lines(deck, "deck[0] = 0; deck[0] = first")
        should_end_with(2, launch(f"--input {file.name}"))


@known_issue
def test_a_solver_that_only_prints_a_new_variable_may_choose_other_code(monkeypatch: pytest.MonkeyPatch) -> None:
    write({"reader.py": ""})
    start = "print(os.getenv('JOB_ID'), file=sys.stderr); os.path.exists('mesh') and __import__('reader')"
    add_lines(start, "open('mesh', 'w')")
    expect_answer()
    monkeypatch.setenv("JOB_ID", "2")
    should_end_with(0, launch())


@known_issue
def test_an_output_of_a_launch_that_made_no_commit_is_no_input() -> None:
    add_lines("open(sys.argv[1], 'a'); os.path.exists('mended') or sys.exit(1)", "open(sys.argv[1], 'a').write('1')")
    assert launch("--max-restarts=0", "-B solver.py log").returncode == 1
    write({"mended": ""})
    should_end_with(0, launch(python="-B solver.py log"))


@known_issue
def test_a_resume_may_load_a_second_library_of_the_same_name() -> None:
    write_library("first/libown.so", b"1")
    write_library("second/libown.so", b"2")
    add_lines(in_the_step="ctypes.CDLL('first/libown.so')")
    later = "world.checkpoint(); os.path.exists('later') and ctypes.CDLL('second/libown.so')"
    write({"solver.py": Path("solver.py").read_text().replace("world.checkpoint()", later)})
    expect_answer()
    write({"later": ""})
    should_end_with(0, launch())


@known_issue
def test_a_finished_job_keeps_an_accepted_change_on_more_machines() -> None:
    expect_answer("--machines=2")
    edit("early.py")
    expect_answer("--accept-changes")
    should_end_with(0, launch("--machines=2"))


@known_issue
def test_an_input_folder_may_hold_the_log_of_an_earlier_launch() -> None:
    write({"case/deck": ""})
    expect_status(0, launch_into("2> case/first.log"))
    should_end_with(0, launch("--input=case"))


@known_issue
def test_a_later_launch_may_start_with_other_code_by_its_own_choice() -> None:
    write({"reader.py": ""})
    add_lines("os.path.exists('mesh') and __import__('reader')", "open('mesh', 'w')")
    expect_answer()
    should_end_with(0, launch())


@known_issue
def test_an_edit_between_the_writing_of_a_script_and_its_first_run_is_seen(outsider: Callable[[str], str]) -> None:
    add_lines(OWN_SCRIPT, f"world.rank or (make(1), {outsider('echo >> own.py')}, run())")
    should_end_with(2, launch())


@pytest.mark.parametrize("line", ["chmod 600 deck", "chmod 600 early.py", "touch early.py"])
@pytest.mark.parametrize("options", ["", "--machines=2"])
def test_a_job_goes_on_if_its_files_keep_their_bytes(line: str, options: str) -> None:
    write({"deck": "1"})
    add_lines(in_the_step=f"world.rank or os.system('{line}')")
    expect_answer(f"--input deck {options}")


@known_issue
def test_so_it_does_if_somebody_else_touches_them(outsider: Callable[[str], str]) -> None:
    add_lines(in_the_step=f"world.rank or {outsider('touch early.py')}")
    should_end_with(0, launch())


@known_issue
def test_an_heir_may_start_with_other_code_by_its_own_choice() -> None:
    should_end_with(0, start_an_heir_with_more_code("../cache", "012"))
