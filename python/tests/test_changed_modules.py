"""A folder belongs to the modules that its ranks have loaded."""

import os
import shutil
import socket
import subprocess
import sys
import zipfile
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


def launch(*options, processes=2):
    return command("run", "-n", processes, "--dir", "state", *options, "--", sys.executable, "-Bum", "solver")


def a_library():
    words = Path("/proc/self/maps").read_text().split()
    return Path(next(word for word in words if "/libm.so" in word or "/libm-" in word)).read_bytes()


@pytest.mark.parametrize("edited", ["solver", "early", "late"])
def test_an_edited_module_is_refused(edited, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name, text in [("solver", SOLVER), ("early", "FACTOR = 2\n"), ("late", "FACTOR = 3\n")]:
        (tmp_path / f"{name}.py").write_text(text)
    assert [launch().stdout for _ in range(2)] == ["6\n"] * 2
    with open(f"{edited}.py", "a") as module:
        module.write("FACTOR = 5\n")
    refused = launch()
    assert refused.returncode == 2 and f"{edited}.py has changed" in refused.stderr
    assert [launch(*options).stdout for options in [["--accept-changes"], []]] == ["6\n"] * 2


def test_a_module_that_is_edited_between_its_import_and_the_join_is_refused(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    edit = "import early\nif early.FACTOR == 2:\n    open('early.py', 'w').write('FACTOR = 50')\n"
    for name, text in [
        ("solver", SOLVER.replace("import early\n", edit)),
        ("early", "FACTOR = 2"),
        ("late", "FACTOR = 3"),
    ]:
        Path(f"{name}.py").write_text(text)
    assert launch(processes=1).stdout == "6\n"
    refused = launch(processes=1)
    assert refused.returncode == 2 and "early.py has changed" in refused.stderr
    assert launch("--accept-changes", processes=1).stdout == "6\n"
    Path("early.py").touch()
    assert launch(processes=1).stdout == "6\n"


BY_PATH = """
import importlib.util, sys
spec = importlib.util.spec_from_file_location("early", "early.py")
sys.modules["early"] = importlib.util.module_from_spec(spec)
spec.loader.exec_module(sys.modules["early"])
"""
UNLISTED = BY_PATH.replace('sys.modules["early"]', "early")
LOADS = {"by name": "import early\n", "by path": BY_PATH}


@pytest.mark.parametrize("load", LOADS.values(), ids=LOADS)
def test_a_module_that_is_edited_before_the_package_is_imported_is_refused(load, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("solver.py").write_text(load + "open('early.py', 'w').write('FACTOR = 50')\n" + SOLVER)
    Path("early.py").write_text("FACTOR = 2")
    Path("late.py").write_text("FACTOR = 3")
    launch(processes=1).check_returncode()
    assert launch(processes=1).returncode == 2


@pytest.fixture(params=["installed", "on PYTHONPATH"])
def run_solver(request, tmp_path, monkeypatch):
    """Without `site`, no `.pth` file is read, as for a package that is only on `PYTHONPATH`."""
    monkeypatch.chdir(tmp_path)
    Path("early.py").write_text("FACTOR = 2")
    Path("late.py").write_text("FACTOR = 3")
    python = [sys.executable, "-B"]
    if request.param != "installed":
        monkeypatch.setenv("PYTHONPATH", os.pathsep.join(filter(None, sys.path)))
        python.append("-S")
    return lambda *options: command("run", "-n1", "--dir=state", *options, "--", *python, "-m", "solver")


def write_solver(start):
    """The pause is for the clock of files, which lags."""
    Path("solver.py").write_text("import os, time\ntime.sleep(0.02)\n" + start + SOLVER.replace("import early\n", ""))


EDIT = "if os.path.exists('edited'):\n    open('early.py', 'w').write('FACTOR = 5')\n    os.remove('edited')\n"


@pytest.mark.parametrize(
    "load", ["import early\n", BY_PATH + "import early\n", UNLISTED], ids=[*LOADS, "not in sys.modules"]
)
def test_one_edit_before_the_package_is_imported_is_refused_however_both_are_loaded(load, run_solver):
    write_solver(load + EDIT)
    Path("edited").touch()
    assert run_solver().stdout == "6\n"
    for _ in range(2):
        refused = run_solver()
        assert refused.returncode == 2 and "early.py" in refused.stderr
    assert [run_solver(*options).stdout for options in [["--accept-changes"], []]] == ["6\n"] * 2


def test_a_module_that_is_not_in_sys_modules_is_checked(run_solver):
    write_solver(UNLISTED)
    assert [run_solver().stdout for _ in range(2)] == ["6\n"] * 2
    Path("early.py").write_text("FACTOR = 5")
    assert "early.py has changed" in run_solver().stderr


def test_an_edit_while_the_ranks_of_a_resume_start_does_not_pass_for_generated(run_solver):
    write_solver(EDIT + "import early\n")
    assert run_solver().stdout == "6\n"
    Path("edited").touch()
    refused = run_solver()
    assert refused.returncode == 2 and "early.py" in refused.stderr
    assert [run_solver(*options).stdout for options in [["--accept-changes"], []]] == ["6\n"] * 2


LEADS_NOWHERE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: the old folder is unknown")


@pytest.mark.parametrize(
    ("run_solver", "folder"),
    [
        ("installed", "."),
        ("installed", "in"),
        pytest.param("on PYTHONPATH", ".", marks=LEADS_NOWHERE),
        pytest.param("on PYTHONPATH", "in", marks=LEADS_NOWHERE),
    ],
    indirect=["run_solver"],
)
def test_a_module_that_is_loaded_by_a_relative_path_is_checked_after_a_change_of_folder(run_solver, folder) -> None:
    write_solver(
        f"import importlib.machinery, sys\nsys.path.insert(0, os.getcwd())\nos.chdir({folder!r})\n"
        "early = importlib.machinery.SourceFileLoader('early', 'early.py').load_module()\nos.chdir('out')\n"
    )
    Path(folder, "out").mkdir(parents=True)
    early = Path("early.py").rename(Path(folder, "early.py"))
    assert [run_solver().stdout for _ in range(2)] == ["6\n"] * 2
    early.write_text("FACTOR = 5")
    assert "early.py has changed" in run_solver().stderr


@pytest.mark.parametrize("run_solver", ["installed"], indirect=True)
def test_a_module_stays_the_users_when_a_start_writes_the_same_bytes(run_solver) -> None:
    write_solver("import shutil\nif os.path.exists('staged'):\n    shutil.copy('staged', 'early.py')\nimport early\n")
    assert run_solver().stdout == "6\n"
    Path("staged").write_text("FACTOR = 2")
    assert [run_solver().stdout for _ in range(2)] == ["6\n"] * 2
    Path("staged").write_text("FACTOR = 5")
    refused = run_solver()
    assert refused.returncode == 2 and "early.py has changed" in refused.stderr
    assert [run_solver(*options).stdout for options in [["--accept-changes"], []]] == ["6\n"] * 2


def test_a_module_that_a_wrapper_generates_at_once_blocks_nothing(tmp_path, monkeypatch) -> None:
    """The clock of files lags by up to a tick, so only some starts would show it."""
    monkeypatch.chdir(tmp_path)
    Path("solver.py").write_text(SOLVER)
    Path("late.py").write_text("FACTOR = 3")
    Path("go.sh").write_text(f'echo "FACTOR = 2 # $$" > early.py; exec {sys.executable} -B solver.py')
    for job in range(10):
        launches = (command("run", "-n1", f"--dir=state{job}", "--", "sh", "go.sh") for _ in range(2))
        assert [one.stdout for one in launches] == ["6\n"] * 2


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a known race: machines start in turn")
def test_a_module_that_one_rank_generates_at_once_for_all_machines_blocks_nothing(tmp_path, monkeypatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("solver.py").write_text(SOLVER)
    Path("late.py").write_text("FACTOR = 3")
    Path("go.sh").write_text(
        'if [ $HASHFERRY_RANK = 0 ]; then echo "FACTOR = 2 # $$" > made; mv made early.py; fi\n'
        f"sleep 0.4; exec {sys.executable} -B solver.py"
    )
    for job in range(4):
        words = ["run", "-n2", "--machines=2", f"--dir=state{job}", "--", "sh", "go.sh"]
        for is_resume in [False, True]:
            ended = command(*words)
            assert not (is_resume and ended.returncode == 2 and "early.py" in ended.stderr)
            # Only that refusal is the known bug.
            if (ended.returncode, ended.stdout) != (0, "6\n"):
                pytest.fail(ended.stderr)


def test_a_module_that_each_attempt_generates_blocks_nothing_however_the_package_is_found(run_solver):
    write_solver("open('early.py', 'w').write(f'FACTOR = 2 # {os.getpid()}')\n" + UNLISTED)
    assert [run_solver().stdout for _ in range(3)] == ["6\n"] * 3


def test_an_extension_that_is_built_once_blocks_nothing(run_solver):
    write_solver(
        "import shutil\nif not os.path.exists('built'):\n    os.mkdir('built')\n"
        f"    shutil.copy({hashferry._native.__file__!r}, 'built')\nimport early, built._native\n"
    )
    assert [run_solver().stdout for _ in range(2)] == ["6\n"] * 2


@pytest.mark.parametrize("run_solver", ["installed"], indirect=True)
def test_a_module_that_is_generated_once_and_loaded_by_its_path_blocks_nothing(run_solver):
    write_solver(EDIT + UNLISTED)
    Path("edited").touch()
    assert [run_solver().stdout for _ in range(2)] == ["15\n"] * 2


def test_a_script_that_a_wrapper_generates_once_blocks_nothing(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name, text in [("model", SOLVER), ("early", "FACTOR = 2"), ("late", "FACTOR = 3")]:
        Path(f"{name}.py").write_text(text)
    Path("go.sh").write_text(f"sleep 0.02; [ -e made.py ] || cp model.py made.py; exec {sys.executable} made.py")
    assert [command("run", "-n1", "--dir=state", "--", "sh", "go.sh").stdout for _ in range(2)] == ["6\n"] * 2


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: it passes for a file that a wrapper staged"
)
@pytest.mark.parametrize("run_solver", ["on PYTHONPATH"], indirect=True)
def test_an_older_file_that_replaces_a_module_before_the_package_is_imported_is_refused(run_solver):
    write_solver("import early\nif os.path.exists('other'):\n    os.replace('other', 'early.py')\n")
    Path("other").write_text("FACTOR = 5")
    run_solver().check_returncode()
    assert run_solver().returncode == 2


RUNS = {
    "run_path": "import runpy, types\nearly = types.SimpleNamespace(**runpy.run_path('early.py'))\n",
    "exec": "early = type(os)('early')\nexec(compile(open('early.py').read(), 'early.py', 'exec'), vars(early))\n",
    "found first": "import importlib.util, runpy, types\nimportlib.util.find_spec('early')\n"
    "early = types.SimpleNamespace(**runpy.run_path('early.py'))\n",
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: no module is left of it")
@pytest.mark.parametrize("run", RUNS.values(), ids=RUNS)
def test_a_file_that_is_run_before_the_package_is_imported_is_checked(run, run_solver):
    write_solver(run)
    assert [run_solver().stdout for _ in range(2)] == ["6\n"] * 2
    Path("early.py").write_text("FACTOR = 5")
    assert run_solver().returncode == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: no module is left of it")
def test_so_is_a_zip_application(run_solver) -> None:
    write_solver(RUNS["run_path"].replace("early.py", "early.pyz"))
    statuses = []
    for factor in [2, 5]:
        with zipfile.ZipFile("early.pyz", "w") as archive:
            archive.writestr("__main__.py", f"FACTOR = {factor}")
        statuses.append(run_solver().returncode)
    assert statuses == [0, 2]


@pytest.mark.parametrize("run_solver", ["installed"], indirect=True)
@pytest.mark.parametrize(
    "generate", [EDIT, "open('early.py', 'w').write(f'FACTOR = 5 # {os.getpid()}')\n"], ids=["once", "each time"]
)
def test_a_file_that_is_generated_and_run_by_then_blocks_nothing(generate, run_solver) -> None:
    write_solver(generate + RUNS["run_path"])
    Path("edited").touch()
    assert [run_solver().stdout for _ in range(3)] == ["15\n"] * 3


def test_one_relative_name_is_checked_in_each_folder(run_solver) -> None:
    write_solver(
        "import hashferry, runpy, early\n"
        "for case in 'ab':\n    os.chdir(case)\n    runpy.run_path('params.py')\n    os.chdir('..')\n"
    )
    for case in "ab":
        Path(case).mkdir()
        Path(case, "params.py").write_text("")
    assert [run_solver().stdout for _ in range(2)] == ["6\n"] * 2
    Path("b/params.py").write_text("SIZE = 5")
    assert "b/params.py has changed" in run_solver().stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: it passes for the code's source")
def test_a_data_file_that_has_the_name_of_compiled_code_is_not_checked(tmp_path, monkeypatch) -> None:
    monkeypatch.chdir(tmp_path)
    start = "import os, hashferry\ncode = compile('1', 'formula', 'eval')\neval(code)\nos.chdir('out')\neval(code)\n"
    for name, text in [("solver", start + SOLVER), ("early", "FACTOR = 2"), ("late", "FACTOR = 3")]:
        Path(f"{name}.py").write_text(text)
    Path("out").mkdir()
    Path("out/formula").write_text("a note")
    if (first := launch()).returncode:
        pytest.fail(first.stderr)
    Path("out/formula").write_text("another note")
    assert launch().returncode == 0


def test_a_module_that_is_only_written_again_before_the_join_blocks_nothing(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("solver.py").write_text(SOLVER.replace("early\n", "early\nopen('early.py', 'w').write('FACTOR = 2')\n", 1))
    Path("early.py").write_text("FACTOR = 2")
    Path("late.py").write_text("FACTOR = 3")
    assert [launch(processes=1).stdout for _ in range(2)] == ["6\n"] * 2


@pytest.mark.parametrize(
    "start",
    [
        "import early\nopen('early.py', 'w').write('FACTOR = 2')\n",
        "import os\nif not os.path.exists('made.py'):\n    open('made.py', 'w').write('')\nimport made\n",
    ],
    ids=["written again", "generated once"],
)
def test_a_module_that_the_job_writes_before_the_package_is_imported_blocks_nothing(start, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name, text in [("solver", start + SOLVER), ("early", "FACTOR = 2"), ("late", "FACTOR = 3")]:
        Path(f"{name}.py").write_text(text)
    assert [launch(processes=1).stdout for _ in range(3)] == ["6\n"] * 3


HOOK = """
import sys
class Hook:
    def find_spec(self, name, path, target=None):
        others = [other for other in sys.meta_path if other is not self]
        return next(filter(None, (other.find_spec(name, path, target) for other in others)), None)
sys.meta_path.append(Hook())
"""


def test_an_import_hook_may_ask_all_other_finders(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name, text in [("solver", HOOK + SOLVER), ("early", "FACTOR = 2"), ("late", "FACTOR = 3")]:
        Path(f"{name}.py").write_text(text)
    assert launch(processes=1).stdout == "6\n"


def test_a_module_that_the_job_generates_blocks_nothing(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    generate = "import os, time\ntime.sleep(0.02)\nopen('early.py', 'w').write(f'FACTOR = 2 # {os.getpid()}')\n"
    (tmp_path / "solver.py").write_text(generate + SOLVER)
    (tmp_path / "late.py").write_text("FACTOR = 3\n")
    assert [launch(processes=1).stdout for _ in range(2)] == ["6\n"] * 2


@pytest.mark.parametrize("change", ["package", "zip"])
def test_a_module_is_followed_into_a_package_or_an_archive(change, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "modules.zip"), prepend=":")
    (tmp_path / "solver.py").write_text(SOLVER)
    (tmp_path / "late.py").write_text("FACTOR = 3\n")

    def write(place, factor):
        if change == "zip":
            with zipfile.ZipFile("modules.zip", "w") as archive:
                archive.writestr("early.py", f"FACTOR = {factor}")
        else:
            (tmp_path / place).parent.mkdir(exist_ok=True)
            (tmp_path / place).write_text(f"FACTOR = {factor}")

    write("early.py", 2)
    assert launch().stdout == "6\n"
    (tmp_path / "early.py").unlink(missing_ok=True)
    write("early/__init__.py", 5)
    assert launch().returncode == 2


def test_a_library_that_is_loaded_after_the_join_is_followed_to_its_next_version(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name, text in [("solver", SOLVER), ("early", "FACTOR = 2\n")]:
        Path(f"{name}.py").write_text(text)
    Path("late.py").write_text("import ctypes\nFACTOR = 3\nctypes.CDLL('./libmodel.so.1')\n")
    Path("libmodel.so.1.0").write_bytes(a_library())
    Path("libmodel.so.1").symlink_to("libmodel.so.1.0")
    assert [launch().stdout for _ in range(2)] == ["6\n"] * 2
    Path("libmodel.so.1.1").write_bytes(a_library() + b"changed")
    Path("libmodel.so.1").unlink()
    Path("libmodel.so.1").symlink_to("libmodel.so.1.1")
    # The resumed job must load it again to be seen with it.
    Path("early.py").write_text("FACTOR = 2\nimport late\n")
    assert "libmodel.so.1.1 has changed" in launch().stderr


def test_a_copy_of_the_project_is_held_against_its_own_modules(tmp_path, monkeypatch):
    (tmp_path / "first").mkdir()
    monkeypatch.chdir(tmp_path / "first")
    for name, text in [("solver", SOLVER), ("early", "FACTOR = 2\n"), ("late", "FACTOR = 3\n")]:
        Path(f"{name}.py").write_text(text)
    assert launch().stdout == "6\n"
    shutil.copytree(".", tmp_path / "copy")
    Path("late.py").write_text("FACTOR = 50\n")
    monkeypatch.chdir(tmp_path / "copy")
    assert launch().stdout == "6\n"


LIBRARIES = {
    "the first of two with one name": ("a/plugin.so", "", "CDLL('a/plugin.so'), CDLL('b/plugin.so')"),
    "the second": ("b/plugin.so", "", "CDLL('a/plugin.so'), CDLL('b/plugin.so')"),
    "one of an installed package": ("site-packages/model/core.so", "CDLL('site-packages/model/core.so')", ""),
    "one that is closed again": ("a/plugin.so", "", "_ctypes.dlclose(CDLL('a/plugin.so')._handle)"),
    "one that C opens just before a commit": ("a/plugin.so", "", "CDLL(None).dlopen(b'a/plugin.so', 2)"),
}
LOADER = """
import _ctypes, os, hashferry
from ctypes import CDLL
{}
with hashferry.join("loader") as world:
    for step in world.steps(3):
        if step == 1:
            {}
        world.checkpoint()
    os._exit(1)
"""


@pytest.mark.parametrize(("changed", "at_first", "in_a_step"), LIBRARIES.values(), ids=LIBRARIES)
def test_a_changed_library_is_refused(changed, at_first, in_a_step, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("solver.py").write_text(LOADER.format(at_first, in_a_step or "pass"))
    for path in map(Path, {changed, "a/plugin.so", "b/plugin.so"}):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(a_library() + path.parts[0].encode())
    for _ in range(2):
        assert launch("--max-restarts", 0, processes=1).returncode == 1
    Path(changed).write_bytes(a_library() + b"changed")
    refused = launch("--max-restarts", 0, processes=1)
    assert refused.returncode == 2 and f"{changed} has changed" in refused.stderr


PHASES = """
import ctypes, os, sys, hashferry

def load(folder):
    ctypes.CDLL(f"{folder}/kernel.so")
    sys.path.insert(0, folder)
    sys.modules.pop("model", None)
    import model
    return model.AMOUNT

with hashferry.join("phases") as world:
    total = 0
    for folder in ["coarse", "fine", "fine"]:
        total += world.once(lambda: load(folder))
        world.checkpoint()
        if not os.path.exists(f"killed-{total}"):
            open(f"killed-{total}", "w").close()
            os.kill(os.getpid(), 9)
    world.publish(str(total))
"""


def write_phases(solver):
    Path("solver.py").write_text(solver)
    for folder, amount in [("coarse", 1), ("fine", 1000)]:
        Path(folder).mkdir()
        Path(folder, "kernel.so").write_bytes(a_library() + folder.encode())
        Path(folder, "model.py").write_text(f"AMOUNT = {amount}")


NEW_LAUNCH = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: it passes for a changed path")


@pytest.mark.parametrize("is_launched_again", [False, pytest.param(True, marks=NEW_LAUNCH)])
def test_a_later_phase_may_load_other_files_of_the_same_names(is_launched_again, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_phases(PHASES)
    for _ in range(3 * is_launched_again):
        ended = launch("--max-restarts", 0, processes=1)
        assert "SIGKILL" in ended.stderr and "has changed" not in ended.stderr
    assert launch(processes=1).stdout == "2001\n"
    Path("fine/model.py").write_text("AMOUNT = 5")
    assert "fine/model.py has changed" in launch(processes=1).stderr


LOADS_LATE = """
import ctypes, os, sys, hashferry
sys.path += ["first", "coarse"]
with hashferry.join("late") as world:
    {}
    for step in world.steps(2):
        if step == 1 and not os.path.exists("stopped"):
            os._exit(os.mkdir("stopped") or 1)
        world.checkpoint()
"""


def link_to(folder):
    Path("chosen").write_text(folder)
    Path("links/kernel.so").unlink(missing_ok=True)
    Path("links/kernel.so").symlink_to(f"../{folder}/kernel.so")


LIBRARY = "ctypes.CDLL('kernel.so')"
REPLACEMENTS = {
    "another search path for modules": ("import model", lambda patch: patch.setenv("PYTHONPATH", "fine")),
    "another for libraries": (LIBRARY, lambda patch: patch.setenv("LD_LIBRARY_PATH", "fine")),
    "a folder that is moved into the search path": ("import model", lambda _: Path("fine").rename("first")),
    "a new library earlier in it": (LIBRARY, lambda _: shutil.copytree("fine", "first")),
    "a link that is made or turned": (LIBRARY, lambda _: Path("first").symlink_to("fine")),
    "a link in a folder of its own": ("ctypes.CDLL('links/kernel.so')", lambda _: link_to("fine")),
    "a path that a file gives": ("sys.path.insert(0, open('chosen').read()); import model", lambda _: link_to("fine")),
    "another checkout": (
        "sys.path.insert(0, os.path.abspath('../lib')); import model",
        lambda patch: (Path("state").rename("../../v2/run/state"), patch.chdir("../../v2/run")),
    ),
}


@pytest.mark.parametrize(("load", "replace"), REPLACEMENTS.values(), ids=REPLACEMENTS)
def test_a_file_that_takes_the_place_of_another_is_no_later_phase(load, replace, tmp_path, monkeypatch):
    monkeypatch.setenv("LD_LIBRARY_PATH", "first:coarse")
    for checkout, folder in [("v2", "fine"), ("v1", "coarse")]:
        (tmp_path / checkout / "run/links").mkdir(parents=True)
        monkeypatch.chdir(tmp_path / checkout / "run")
        write_phases(LOADS_LATE.format(load))
        shutil.copytree(folder, "../lib")
    link_to("coarse")
    assert launch("--max-restarts", 0, processes=1).returncode == 1
    replace(monkeypatch)
    assert "has changed" in launch(processes=1).stderr


ONE_RANK_IMPORTS = """
import hashferry

with hashferry.join("one rank") as world:
    world.once(lambda: __import__("late").FACTOR if world.rank == 0 else 0)
    world.checkpoint()
"""


def test_a_module_of_one_machine_is_checked_though_its_folder_is_lost(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("solver.py").write_text(ONE_RANK_IMPORTS)
    Path("late.py").write_text("FACTOR = 3")
    launch("--machines", 2).check_returncode()
    shutil.rmtree("state/machine-0")
    Path("late.py").write_text("FACTOR = 4")
    assert "late.py has changed" in launch("--machines", 2).stderr
    Path("late.py").write_text("FACTOR = 3")
    launch("--machines", 2).check_returncode()


LAST_RANK_IMPORTS = """
import hashferry

with hashferry.join("last rank") as world:
    factors = world.restore("factors", [])
    if world.rank == world.size - 1:
        import late
        factors.append(late.FACTOR)
    world.barrier()
    world.commit({"factors": factors})
    print(factors)
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: only the first rank's list is read")
def test_a_module_that_only_a_later_rank_of_a_machine_imports_is_checked(tmp_path, monkeypatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("solver.py").write_text(LAST_RANK_IMPORTS)
    Path("late.py").write_text("FACTOR = 3")
    assert [launch(processes=3).returncode for _ in range(2)] == [0, 0]
    Path("late.py").write_text("FACTOR = 4")
    assert "late.py has changed" in launch(processes=3).stderr
    assert [launch(*options, processes=3).returncode for options in [["--accept-changes"], []]] == [0, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: only the first rank's list is read")
def test_so_is_one_that_takes_its_place_from_another_folder(tmp_path, monkeypatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("solver.py").write_text(LAST_RANK_IMPORTS)
    statuses = []
    for factor, folder in enumerate(["first", "second"]):
        Path(folder).mkdir()
        Path(folder, "late.py").write_text(f"FACTOR = {factor}")
        monkeypatch.setenv("PYTHONPATH", folder, prepend=":")
        statuses.append(launch(processes=3).returncode)
    assert statuses == [0, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: only the first rank's maps are read")
def test_so_is_a_library_that_only_a_later_rank_loads(tmp_path, monkeypatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("solver.py").write_text(LAST_RANK_IMPORTS)
    Path("late.py").write_text("import ctypes\nFACTOR = 3\nctypes.CDLL('./model.so')")
    statuses = []
    for mark in [b"1", b"2"]:
        Path("model.so").write_bytes(a_library() + mark)
        statuses.append(launch(processes=3).returncode)
    assert statuses == [0, 2]


# After so long a step, each rank cuts at its next safe point, and waits for no other.
LONG_STEP = "time.sleep(10 + 2 * (world.rank == 0))"


def test_a_faster_rank_does_not_let_another_checkout_in(tmp_path, monkeypatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("solver.py").write_text(f"""
import os, time, hashferry

with hashferry.join("slow rank") as world:
    world.once(lambda: __import__("late").FACTOR)
    world.checkpoint()
    if os.path.exists("crash"):
        os._exit(1)
    for _ in world.steps(1):
        {LONG_STEP}
        import late
    world.checkpoint()
""")
    for factor, folder in enumerate(["first", "second"]):
        Path(folder).mkdir()
        Path(folder, "late.py").write_text(f"FACTOR = {factor}")
    Path("crash").touch()
    monkeypatch.setenv("PYTHONPATH", "first", prepend=":")
    assert launch("--max-restarts=0").returncode == 1
    Path("crash").unlink()
    monkeypatch.setenv("PYTHONPATH", "second", prepend=":")
    assert "second/late.py has changed" in launch().stderr


def test_a_generated_module_that_a_later_rank_once_reached_first_blocks_nothing(tmp_path, monkeypatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("solver.py").write_text(f"""
import importlib, time, hashferry

with hashferry.join("slow rank") as world:
    launches = world.restore("launches", 0)
    if world.rank == 0:
        open("kernel.py", "w").write(f"# {{time.time()}}")
    world.barrier()
    importlib.invalidate_caches()
    world.safe_point({{"launches": launches}})
    if not launches:
        {LONG_STEP}
    import kernel
    world.safe_point({{"launches": launches + 1}})
    world.commit({{"launches": launches + 1}})
""")
    assert [launch().returncode for _ in range(3)] == [0] * 3


def test_nor_does_a_later_ranks_own_after_a_crash(tmp_path, monkeypatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("solver.py").write_text("""
import importlib, os, time, hashferry

with hashferry.join("own kernels") as world:
    launches = world.restore("launches", 0)
    open(f"kernel_{world.rank}.py", "w").write(f"# {time.time()}")
    importlib.invalidate_caches()
    importlib.import_module(f"kernel_{world.rank}")
    if world.rank == 1 and launches == 1 and os.path.exists("kill"):
        time.sleep(2)
        os.remove("kill")
        os.kill(os.getpid(), 9)
    world.commit({"launches": launches + 1})
""")
    Path("kill").touch()
    assert [launch().returncode for _ in range(3)] == [0] * 3


@pytest.mark.parametrize("base", ["Exception", "TimeoutError"])
@pytest.mark.parametrize("spoilt", ["PathFinder.find_spec", "_look"])
def test_the_start_up_hook_swallows_no_exception_of_a_signal_handler(spoilt, base, tmp_path, monkeypatch) -> None:
    monkeypatch.chdir(tmp_path)
    start = f"""
import _hashferry_early as hook

class OutOfTime({base}):
    pass

def interrupted(*_):
    hook.{spoilt} = original
    raise OutOfTime

original, hook.{spoilt} = hook.{spoilt}, interrupted
try:
    import late
    raise SystemExit("swallowed")
except OutOfTime:
    pass
"""
    for name, text in [("solver", start + SOLVER), ("early", "FACTOR = 2"), ("late", "FACTOR = 3")]:
        Path(f"{name}.py").write_text(text)
    assert launch().stdout == "6\n"


@pytest.mark.parametrize("is_generated", [False, True])
def test_ranks_may_have_their_own_modules_of_one_name(is_generated, tmp_path, monkeypatch) -> None:
    monkeypatch.chdir(tmp_path)
    start = "import os, sys\nfolder = os.environ['HASHFERRY_RANK']\nsys.path.insert(0, folder)\n"
    generate = "open(f'{folder}/early.py', 'w').write(f'FACTOR = 2 # {os.getpid()}')\n"
    write_solver(start + generate * is_generated + "import early\n")
    Path("late.py").write_text("FACTOR = 3")
    for rank in "0123":
        Path(rank).mkdir()
        Path(rank, "early.py").write_text(f"FACTOR = 2 # {rank}")
    assert [launch(processes=4).stdout for _ in range(3)] == ["6\n"] * 3


def test_nothing_that_a_refused_module_has_made_is_committed(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("solver.py").write_text(LAST_RANK_IMPORTS)
    for factor, folder in enumerate(["first", "second"]):
        Path(folder).mkdir()
        Path(folder, "late.py").write_text(f"FACTOR = {factor}")
    # The cut races the refusal.
    for turn in range(1, 16):
        with monkeypatch.context() as patch:
            patch.setenv("PYTHONPATH", "first", prepend=":")
            resumed = launch("--machines", 3, processes=3)
            assert str([0] * turn) in resumed.stdout + resumed.stderr
        with monkeypatch.context() as patch:
            patch.setenv("PYTHONPATH", "second", prepend=":")
            refused = launch("--machines", 3, processes=3)
            assert refused.returncode == 2 and "second/late.py has changed" in refused.stderr


PACKAGE_USER = """
import os, hashferry
host = int(os.environ["HASHFERRY_MACHINE"])
if not {is_late}:
    import model
with hashferry.join("package") as world:
    for step in world.steps(8):
        if step == 5 * host:
            import model
        world.checkpoint()
"""


@pytest.mark.parametrize("is_late", [False, True], ids=["at the join", "several commits apart"])
@pytest.mark.parametrize(("factor", "status"), [(1, 0), (2, 2)])
def test_hosts_are_compared_on_a_package_though_one_imports_more_of_it(is_late, factor, status, tmp_path, monkeypatch):
    monkeypatch.setenv("HASHFERRY_SECRET", "a secret of the tests")
    monkeypatch.setenv("PYTHONPATH", "site-packages", prepend=":")
    (tmp_path / "solver.py").write_text(PACKAGE_USER.format(is_late=is_late))
    start = "import os\nif os.environ['HASHFERRY_MACHINE'] == '1':\n    from . import more\nfrom . import core"
    for host in range(2):
        package = tmp_path / f"host-{host}/site-packages/model"
        package.mkdir(parents=True)
        for name, text in [("__init__", start), ("more", ""), ("core", f"FACTOR = {factor**host}")]:
            (package / f"{name}.py").write_text(text)
    with socket.create_server(("127.0.255.1", 0)) as claim:
        words = [hashferry.executable(), "run", "-n2", "--hosts=127.0.0.[34-35]", f"--port={claim.getsockname()[1]}"]
        solver = ["--dir=state", "--", sys.executable, tmp_path / "solver.py"]
        hosts = [
            subprocess.Popen([*words, f"--machine={k}", *solver], cwd=tmp_path / f"host-{k}", stderr=subprocess.PIPE)
            for k in range(2)
        ]
        logs = [host.communicate(timeout=60)[1] for host in hosts]
    assert [host.returncode for host in hosts] == [status] * 2, logs
    assert (b"model differs between" in logs[0]) == bool(status)


READS_ITS_PART = """
import os, sys, hashferry

with hashferry.join("parts") as world:
    open(sys.argv[1]).read()
    if os.path.exists("history"):
        open("history").read()
    world.restore("launches", 0)
    world.barrier()
    world.commit({"launches": 1})
    if world.rank == 0:
        with open("history", "a") as history:
            history.write("1")
"""


@pytest.mark.parametrize(("name", "edited"), [("part-$HASHFERRY_RANK", "part-3"), ("$SIZE-$HASHFERRY_RANK", "4-0")])
def test_the_inputs_that_a_resize_brings_are_checked_and_the_jobs_own_files_are_not(
    name, edited, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    Path("solver.py").write_text(READS_ITS_PART)
    Path("go.sh").write_text(f"exec {sys.executable} solver.py {name} history")
    for prefix in ["part", 2, 4]:
        for rank in range(4):
            Path(f"{prefix}-{rank}").write_text("A")

    def run(size, *options):
        monkeypatch.setenv("SIZE", str(size))
        return command("run", "-n", size, "--dir=state", *options, "--", "sh", "go.sh")

    assert [run(2).returncode, run(4, "--resize").returncode] == [0, 0]
    if name.startswith("part"):
        assert [run(4).returncode for _ in range(2)] == [0, 0]
    Path(edited).write_text("B")
    assert f"{edited} has changed" in run(4).stderr
