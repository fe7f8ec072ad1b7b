"""A job's inputs are the files that it reads before it has written them, however it comes by their names."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

import hashferry

SOLVER = """
import glob, os, pathlib, runpy, signal, subprocess, sys, tempfile, time
import hashferry

read, shell = lambda path: open(path).read(), subprocess.getoutput
{start}
with hashferry.join("opens") as world:
    world.once(lambda: bool(({step})) and False)
    world.checkpoint()
    {then}
"""
PYTHON = f"{sys.executable} -B solver.py"


@pytest.fixture(autouse=True)
def project(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    shell("echo 1 > deck; echo 7 > other; echo deck > index; ln -s deck link; mkdir case; touch blank")


def shell(line: str) -> None:
    subprocess.run(line, shell=True, check=True)


def prepare(step: str = "0", start: str = "", then: str = "pass", wrapper: str = ":") -> None:
    Path("solver.py").write_text(SOLVER.format(start=start, step=step, then=then))
    Path("job").write_text(f"{wrapper}; exec {PYTHON}")


def expect(status: int, text: str = "", options: str = "-n1", **variables: str) -> None:
    words = [hashferry.executable(), "run", "--dir=state", *options.split(), "--", "sh", "job"]
    ended = subprocess.run(words, env=os.environ | variables, capture_output=True, text=True, timeout=100, check=False)
    assert ended.returncode == status and text in ended.stderr, ended.stderr


@pytest.mark.parametrize(
    ("step", "change", "text"),
    [
        ("read(read('index').strip())", "echo 2 > deck", "deck has changed"),
        ("read('link')", "ln -sf other link", "link has changed"),
        ("read('/proc/self/cwd/deck')", "echo 2 > deck", "deck has changed"),
        ("open('deck', 'r+').read()", "echo 2 > deck", "deck has changed"),
        ("shell('cd case; cat ../deck')", "rm deck", "deck, which the job has read, is gone"),
        ("os.link('deck', 'case/hard'), read('case/hard')", "echo 2 > deck", "deck has changed"),
        ("os.link('deck', 'case/hard'), read('case/hard')", "rm case/hard; echo 2 > case/hard", "hard has changed"),
        ("read(f'/proc/self/fd/{os.open(\"case\", 0)}/../deck')", "echo 2 > deck", "deck has changed"),
        ("read(f'/proc/{os.getpid()}/root{os.getcwd()}/link')", "ln -sf other link", "link has changed"),
        ("os.path.exists('/proc/thread-self/cwd/more')", "echo 2 > more", "more, which the job has looked for"),
        ("shell('touch deck'), read('deck')", "echo 2 > deck", "deck has changed. Undo"),
        ("shell('echo 5 > draft; ln draft deck; mv -n draft deck'), read('deck')", "echo 2 > deck", "changed. Undo"),
        ("shell('ln -s other link'), read('link')", "ln -sf other link", "link has changed"),
        ("shell('mkdir case; rm -f case/deck; ls case')", "cp deck case", "has gained case/deck"),
        ("os.path.exists('other')", "rm other", "other, which the job has looked for, is gone"),
        ("[os.path.exists(str(n)) for n in range(5000)], os.listdir('case')", "cp deck case", "has gained case/deck"),
        ("len(os.listdir())", "cp deck more", "has gained more"),
        ("len(os.listdir('case')), open('case/result', 'w')", "cp deck case", "has gained case/deck"),
        ("glob.glob('d*', root_dir=os.getcwd())", "touch deck2", "d*, which the job has listed, has gained deck2"),
        ("glob.glob('d*', dir_fd=os.open('.', 0))", "touch deck2", "has gained deck2"),
        ("__import__('ctypes').CDLL(None).getdents64(os.open('case', 0), bytes(99), 99)", "touch case/a", "case/a"),
        ("os.symlink('../deck', 'case/soft'), read('case/soft'), os.remove('case/soft')", "echo 2 > deck", "deck has"),
        ("shell('set -C; echo 5 > deck'), read('deck')", "echo 2 > deck", "deck has changed"),
        ("os.path.getsize('deck')", "echo 22 > deck", "deck, which the job has looked for, has changed its size"),
        (
            "os.path.exists('more') and read('more')",
            "echo 2 > more",
            "more, which the job has looked for, has appeared",
        ),
        ("os.path.exists('flag')", "touch flag", "flag, which the job has looked for, has appeared"),
        ("os.path.exists('blank')", "rm blank", "blank, which the job has looked for, is gone"),
        ("open('blank', 'r+').read()", "echo 2 > blank", "blank, which the job has looked for, has changed its size"),
        ("glob.glob('case/*')", "cp deck case", "case/*, which the job has listed, has gained case/deck"),
        ("glob.glob('d*')", "touch deck2", "has gained deck2"),
        ("glob.glob('ca*/deck')", "mkdir case2; cp deck case2", "has gained case2"),
        ("glob.glob('**/d*', recursive=True)", "touch deck2", "has gained deck2"),
        ("glob.glob('**/deck', recursive=True)", "mkdir -p more/in; cp deck more/in", "has gained more/in/deck"),
        ("glob.glob('*/deck')", "mkdir more; cp deck more", "*/deck, which the job has listed, has gained more/deck"),
        ("list(pathlib.Path().rglob('*ck'))", "mkdir more; cp deck more", "has gained more/deck"),
        ("os.readlink('link')", "ln -sf other link", "the link link, which the job has read, now leads to other"),
        ("shell('cat $(realpath link)')", "ln -sf other link", "now leads to other"),
        ("pathlib.Path('link').resolve().read_text()", "rm link; cp other link", "which the job has read, is gone"),
        ("list(map(list, [glob.iglob('d*'), glob.iglob('o*')]))", "touch deck2", "has gained deck2"),
        ("glob.iglob('case/*.dat'), os.listdir('case')", "cp deck case", "has gained case/deck"),
        ("list(os.fwalk('case'))", "cp deck case", "has gained case/deck"),
        ("list(pathlib.Path().glob('*er'))", "rm other", "*er, which the job has listed, has lost a name"),
        ("list(os.walk('case'))", "mkdir case/more", "has gained case/more"),
        ("glob.glob('b*/')", "rm blank; mkdir blank", "has gained blank/"),
        ("glob.glob('b*/')", "ln -sf case blank", "has gained blank/"),
        ("glob.glob('c*/')", "rmdir case; touch case", "has gained case ("),
        ("shell('ls case')", "cp deck case", "has gained case/deck"),
        ("exec('try: import tuning\\nexcept ImportError: pass')", "touch tuning.py", "the origin of the module tuning"),
        ("open('defaults', 'w').write('1'), read('defaults')", "echo 2 > defaults", "since the job wrote it"),
    ],
)
def test_a_change_to_what_a_finished_step_has_used_is_refused(step: str, change: str, text: str) -> None:
    prepare(step)
    expect(0)
    expect(0)
    shell(change)
    expect(2, text)
    expect(0, options="-n1 --accept-changes")
    expect(0)


@pytest.mark.parametrize("where", ["start", "step"])
def test_a_wrapper_must_make_the_same_file_again_though_no_argument_names_it(where: str) -> None:
    prepare(**{where: "read('made')"}, wrapper="echo $RATE > made")
    for rate, status in [("1", 0), ("1", 0), ("2", 2)]:
        expect(status, "made has changed" * bool(status), RATE=rate)


@pytest.mark.parametrize(
    ("wrapper", "step"),
    [
        ("ln -sf case/$CHOICE/model.py now.py", "__import__('now')"),
        ("ln -sfn case/$CHOICE now", "read('now/model.py')"),
        ("export PYTHONPATH=$(mktemp -dp $PWD); echo $CHOICE > $PYTHONPATH/model.py", "__import__('model')"),
    ],
)
def test_nor_may_it_lead_a_finished_step_to_other_bytes(wrapper: str, step: str) -> None:
    shell("mkdir case/1 case/2; echo 1 > case/1/model.py; echo 2 > case/2/model.py")
    prepare(step, wrapper=wrapper)
    for choice, status in [("1", 0), ("1", 0), ("2", 2)]:
        expect(status, ".py has changed" * bool(status), CHOICE=choice)


def test_a_module_is_the_users_though_the_job_has_opened_it_to_add_nothing() -> None:
    shell("echo 1 > model.py")
    prepare(start="open('model.py', 'a').close(); import model")
    expect(0, options="-n2")
    shell("echo 2 > model.py")
    expect(2, "model.py has changed", "-n2")


@pytest.mark.parametrize("folder", ["beside-os", "old.unfinished", "libpython3", "a.egg-info-old", "case/.cache"])
def test_no_name_near_a_module_makes_it_anothers(folder: str) -> None:
    shell(f"mkdir -p {folder} beside-os; touch beside-os/os.py; echo 1 > {folder}/model.py")
    prepare(start=f"sys.path.append('{folder}'); import model")
    expect(0)
    shell(f"echo 22 > {folder}/model.py")
    expect(2, "model.py has changed")


@pytest.mark.parametrize(
    ("make", "step"),
    [
        ("cp model.py .cache/blob; ln -sf .cache/blob linked.py", "__import__('linked')"),
        ("cp model.py .cache/blob; ln -sf .cache/blob link", "read('link')"),
        ("$PYTHON -m zipfile -c .cache/a.zip model.py", "sys.path.insert(0, '.cache/a.zip'), __import__('model')"),
        (
            "$PYTHON -m compileall -bf model.py; mv model.pyc .cache",
            "sys.path.insert(0, '.cache'), __import__('model')",
        ),
        ("cp model.py .cache/tool; chmod +x .cache/tool", "shell('.cache/tool')"),
        ("cp model.py .cache/rules", "__import__('runpy').run_path('.cache/rules')"),
        ("cp model.py .cache/rules.cfg", "exec(read('.cache/rules.cfg'))"),
        ("cp model.py .cache/child", "subprocess.run([sys.executable, '.cache/child'])"),
        ("(echo '#!/bin/sh'; cat model.py) > .cache/tool", "shell('sh .cache/tool')"),
    ],
)
def test_code_in_a_cache_is_checked_and_so_is_what_a_link_leads_to(make: str, step: str) -> None:
    prepare(step)
    for value, status in [(1, 0), (2, 2)]:
        shell(f"PYTHON={sys.executable}; mkdir -p .cache; echo X={value} > model.py; {make}")
        for _ in range(2):
            expect(status, "has changed" * bool(status))


@pytest.mark.parametrize(
    ("data", "step"),
    [
        ("{}", "read('.cache/data')"),
        ("hits", "read('.cache/data'), exec('hats = 1'), eval('1234')"),
        ("[1]", "__import__('ast').literal_eval(read('.cache/data'))"),
        ("\\200", "open('.cache/data', 'rb').read()"),
        ("a\\0", "read('.cache/data')"),
        ("hits", "shell('cat .cache/data')"),
    ],
)
def test_a_tool_may_read_its_data_in_a_cache_and_then_write_it(data: str, step: str) -> None:
    prepare(f"{step}, shell('echo >> .cache/data')")
    shell(f"mkdir .cache; printf '{data}' > .cache/data")
    for _ in range(2):
        expect(0)


RUNS = ["runpy.run_path('{}')", "exec(read('{}'))", "subprocess.run([sys.executable, '{}'], check=True)"]


@pytest.mark.parametrize("run", RUNS)
@pytest.mark.parametrize("path", [".cache/rules", ".git/rules", "__pycache__/rules"])
def test_what_python_runs_among_a_tools_data_is_checked(path: str, run: str) -> None:
    prepare(run.format(path))
    for value, status in [(1, 0), (1, 0), (2, 2)]:
        shell(f"mkdir -p {Path(path).parent}; printf '[{value}]\\r\\n' > {path}")
        expect(status, "rules has changed" * bool(status))


@pytest.mark.parametrize("run", RUNS[::2])
@pytest.mark.parametrize("source", ["rm model.py", "echo 0 > model.py"])
def test_so_is_bytecode_that_it_runs_straight_from_its_cache(source: str, run: str) -> None:
    cache = f"__pycache__/model.{sys.implementation.cache_tag}.pyc"
    prepare(run.format(cache))
    for value, status in [(1, 0), (2, 2)]:
        shell(f"echo X={value} > model.py; {sys.executable} -m py_compile model.py; {source}")
        for _ in range(2):
            expect(status, ".pyc has changed" * bool(status))


@pytest.mark.parametrize(
    ("folder", "name", "start"),
    [
        ("/var/lib", "model.py", "sys.path.append('/var/lib'); import model"),
        ("/etc", "model.py", "sys.path.append('/etc'); import model"),
        ("/etc", "rules", "runpy.run_path('/etc/rules')"),
        ("/var/lib", "rules", "exec(read('/var/lib/rules'))"),
    ],
)
def test_code_among_the_systems_data_is_checked(folder: str, name: str, start: str) -> None:
    mount = f"mount --bind case {folder}"
    if subprocess.getstatusoutput(f"unshare -rm {mount}")[0]:
        pytest.skip("a folder in the place of the system's, which needs user namespaces")
    own = f"open(own := '{folder}/own', 'w').write(str(os.getpid())); runpy.run_path(own)"
    prepare(start=f"{own}; {start}")
    Path("job").write_text(f"exec unshare -rm sh -c '{mount}; exec {PYTHON}'")
    for value, status in [(1, 0), (1, 0), (2, 2)]:
        shell(f"echo {value} > case/{name}")
        expect(status, "has changed" * bool(status))


@pytest.mark.skipif(not shutil.which("git"), reason="it needs git")
def test_a_solver_may_ask_git_for_its_version() -> None:
    commit = "git -c user.name=a -c user.email=a@example.org -c commit.gpgsign=false commit -q --allow-empty -m next"
    prepare(start="subprocess.run('git describe --always --dirty && git status', shell=True, check=True)")
    # The new time has git write its index again.
    for line in [f"git init -q; git add deck; {commit}; touch -t 200001010000 deck", f"{commit}; touch plot.png"]:
        shell(line)
        expect(0)


SWAP = "mv case old; mv new case; cat way/deck; mv case new; mv old case"


@pytest.mark.parametrize(
    ("line", "status"),
    [(SWAP, 2), (f"{SWAP}; touch case/more", 2), ("ln -sfn new way; ln -sfn case way", 2), ("touch a case/more", 0)],
)
@pytest.mark.parametrize(("option", "variables"), [("--inputs-named", {}), ("", {"HASHFERRY_INPUTS_NAMED": "1"})])
def test_a_folder_that_is_swapped_and_put_back_is_seen_with_no_tracer(
    line: str, status: int, option: str, variables: dict[str, str]
) -> None:
    shell("mkdir new; cp other new/deck; cp deck case; ln -s case way")
    prepare(f"shell('{line}')")
    expect(status, "the way to way/deck" * bool(status), f"-n1 {option} --input=way/deck", **variables)


def test_a_rank_may_not_start_from_another_file() -> None:
    prepare(start="read(os.environ['DECK'])")
    expect(0, DECK="deck")
    expect(2, "other is new to the job", DECK="other")


@pytest.mark.parametrize(
    "step",
    [
        "open('other', 'w').write(str(os.getpid())), read('other')",
        "(file := tempfile.NamedTemporaryFile()).write(b'1'), file.flush(), read(file.name)",
        "open('draft', 'w').write(str(os.getpid())), os.rename('draft', 'other'), read('other')",
        "shell('rm -r case; mkdir new; echo $$ > new/part; mv new case'), read('case/part')",
        "(log := open('log', 'a', 1)).write('1\\n'), read('log'), log.write('2\\n'), read('log')",
        "(db := os.open('db', os.O_RDWR | os.O_CREAT)), read('db'), os.write(db, b'%d' % time.time_ns()), read('db')",
        "os.path.exists('result') or open('result', 'w').write('1')",
        "open('blank', 'a+').write('1'), read('blank')",
        "os.listdir('case'), os.mkdir(f'case/{time.time_ns()}')",
        "[os.remove(old) for old in glob.glob('oth*')]",
        "os.path.exists('blank') and os.remove('blank')",
        "os.readlink('link'), shell(f'ln -sf {time.time_ns()} link')",
        "os.link('deck', staged := f'case/{time.time_ns()}'), read(staged), os.remove(staged)",
        "read('deck'), shell('touch deck'), os.chmod('deck', 0o600)",
        "os.makedirs('run.pycbc', exist_ok=True), open(a := 'run.pycbc/a', 'w').write(str(time.time())), read(a)",
        "open('other', 'a').write('1'), read('other')",
        "os.path.exists('other.1') or os.rename('other', 'other.1')",
        "os.path.exists('more') or os.symlink('deck', 'more')",
        "glob.glob('*/part'), os.mkdir(new := str(time.time_ns())), open(f'{new}/part', 'w')",
    ],
)
def test_a_jobs_own_files_stop_nothing(step: str) -> None:
    prepare(step, start=step, then=step)
    for _ in range(3):
        expect(0)


def test_nor_does_one_that_it_has_first_written_after_its_last_commit() -> None:
    prepare(start="os.path.exists('cache') and read('cache')", then="open('cache', 'w').write('1'); os._exit(1)")
    expect(1, options="-n1 --max-restarts=0")
    expect(1, "resumed", options="-n1 --max-restarts=0")


def test_nor_does_a_result_that_every_machine_has_looked_for_and_one_has_written_at_the_end() -> None:
    prepare(start="os.path.exists('result')")
    with open("solver.py", "a") as solver:
        solver.write("os.environ['HASHFERRY_RANK'] == '0' and open('result', 'w').write('1')")
    for _ in range(2):
        expect(0, options="-n2 --machines=2")


def test_nor_does_one_that_was_put_in_place_just_before_the_host_was_lost() -> None:
    prepare(then="world.write('result', lambda draft: open(draft, 'w').write('1') and None); os._exit(1)")
    expect(1, options="-n1 --max-restarts=0")
    os.remove("state/machine-0/written")
    expect(1, "resumed", options="-n1 --max-restarts=0")


def test_machines_may_pass_each_other_files_in_every_step() -> None:
    write = "world.rank == turn % 3 and open(f'case/{turn % 2}', 'w').write(str(turn))"
    turn = f"{write}, world.barrier(), read(f'case/{{turn % 2}}'), world.barrier()"
    prepare(then=f"[(world.once(lambda: bool(({turn}))), world.checkpoint()) for turn in range(7)]")
    for _ in range(2):
        expect(0, options="-n3 --machines=3")


def test_a_job_that_writes_what_it_has_read_must_name_that_as_an_output() -> None:
    prepare("read('other'), open('other', 'a').write('1')")
    for _ in range(2):
        expect(2, "other has changed while the job ran")
    expect(0, options="-n1 --output=other")


def test_a_file_that_a_step_has_missed_may_not_be_read_by_a_later_one() -> None:
    os.mkfifo("asked")
    prepare(
        "os.path.exists('more')",
        then="open('asked', 'w').close(); read('asked'); os.path.exists('more') and read('more')",
    )
    with subprocess.Popen(["sh", "-c", ": < asked; echo 2 > more; : > asked"]):
        expect(2, "more has changed while the job ran")


@pytest.mark.parametrize(("where", "looks"), [("start", 1), ("step", 2), ("then", 1)])
def test_an_empty_file_is_a_signal_if_the_job_looks_for_it_again(where: str, looks: int) -> None:
    prepare(
        **{where: f"[os.path.exists('pause') for _ in range({looks})]" + "; world.checkpoint()" * (where == "then")}
    )
    for line in [":", "touch pause", "rm pause"]:
        shell(line)
        expect(0)


@pytest.mark.parametrize("look", ["os.path.exists('pause')", "glob.glob('pau*')"])
def test_a_name_is_a_signal_once_the_job_has_seen_it_come(look: str) -> None:
    os.mkfifo("asked")
    prepare(f"{look}, open('asked', 'w').close(), read('asked'), {look}")
    with subprocess.Popen(["sh", "-c", ": < asked; touch pause; : > asked"]):
        expect(0)
    for line in [":", "rm pause"]:
        shell(line)
        expect(0)


def test_a_listing_holds_the_names_that_were_there_at_the_call() -> None:
    os.mkfifo("asked")
    prepare(start="os.listdir('case'), open('asked', 'w').close(), read('asked')")
    with subprocess.Popen(["sh", "-c", ": < asked; cp deck case; : > asked"]):
        expect(0)
    with subprocess.Popen(["sh", "-c", ": < asked; : > asked"]):
        expect(2, "has gained case/deck")


def test_a_variable_that_has_changed_is_named_if_the_solver_has_its_name() -> None:
    prepare(start="os.getenv('COUPLING')")
    finish()
    words = [hashferry.executable(), "run", "-n1", "--dir=state", "--", "sh", "job"]
    ended = subprocess.run(["env", "COUPLING=2", "UNUSED=1", *words], capture_output=True, text=True, check=True)
    assert "the variable COUPLING has changed" in ended.stderr and "UNUSED" not in ended.stderr, ended.stderr


def test_the_job_may_move_a_folder_away_that_it_has_looked_into() -> None:
    shell("mkdir case/inner; cp deck case/old")
    prepare("os.listdir('case'), os.path.exists('case/old'), os.rename('case', 'kept'), os.mkdir('case')")
    expect(0)
    expect(0)


def test_a_hard_link_that_one_host_makes_hides_no_edit_from_another() -> None:
    stage = "world.rank or os.link('deck', 'staged'), world.barrier(), world.rank and read('staged'), world.barrier()"
    prepare(f"{stage}, world.rank or os.remove('staged')")
    for line, status in [(":", 0), (":", 0), ("echo 2 > deck", 2)]:
        shell(line)
        expect(status, "deck has changed" * bool(status), "-n2 --machines=2")


def test_a_listed_folder_may_gain_the_logs_of_later_launches() -> None:
    prepare("os.listdir(), shell('ls')")
    for launch in "123":
        shell(f"{hashferry.executable()} run -n1 --dir=state -- sh job > log-{launch} 2>&1")
    for number in ["1234", "1235"]:
        shell(f"touch scan.o{number}")
        expect(0, PBS_JOBID=f"{number}.server")


@pytest.mark.parametrize(
    "late",
    ["open('blank', 'r+').write('1')", "os.mkdir('case/new')", "os.remove('case/old')", "os.rename('other', 'case/a')"],
)
def test_what_the_job_has_done_to_a_name_after_its_last_commit_stops_nothing(late: str) -> None:
    shell("touch case/old")
    prepare("os.listdir('case'), open('blank', 'r+'), os.path.exists('case/old')", then=f"{late}; os._exit(1)")
    expect(1, options="-n1 --max-restarts=0")
    expect(1, "resumed", options="-n1 --max-restarts=0")


@pytest.mark.parametrize(
    ("step", "change"),
    [
        ("os.listdir(), shell('ls')", "touch slurm-2.out"),
        ("list(__import__('pkgutil').iter_modules())", "touch plot.png"),
        ("glob.glob('d*', root_dir='case')", "touch case/plot.png deck2"),
        ("glob.glob('**/deck', recursive=True), open('case/result', 'w')", "touch case/plot.png"),
        ("glob.glob('case/*.dat')", "touch case/plot.png"),
        ("glob.glob('**/deck', recursive=True), glob.glob('*/deck')", "mkdir plots; touch plots/deck.png"),
        ("os.listdir('case')", "touch case/.deck.swp"),
        ("shell(f'PYTHONPATH=case {sys.executable} -c pass')", "touch case/notes"),
        ("sys.path.append('case'), list(__import__('importlib.metadata').metadata.distributions())", "touch case/a"),
        ("sys.path.append('case'), __import__('importlib.util').util.find_spec('none')", "touch case/notes"),
    ],
)
def test_a_name_may_come_where_no_listing_has_chosen_inputs(step: str, change: str) -> None:
    prepare(step)
    expect(0)
    shell(change)
    expect(0)


@pytest.mark.parametrize(
    ("wrapper", "step"),
    [
        ("cd $CASE", "read('deck')"),
        ("cd $CASE/inner", "read('../deck')"),
        ("export PATH=$PWD/$CASE:$PATH", "shell('tool')"),
        ("export LD_LIBRARY_PATH=$PWD/$CASE", "__import__('ctypes').CDLL('libown.so')"),
    ],
)
def test_a_wrapper_may_not_lead_a_finished_step_to_another_file(wrapper: str, step: str) -> None:
    words = Path("/proc/self/maps").read_text().split()
    library = next(word for word in words if "/libm.so" in word or "/libm-" in word)
    prepare(step)
    Path("job").write_text(f"{wrapper}; exec {sys.executable} -B {Path.cwd()}/solver.py")
    for case, value, status in [("a", 1, 0), ("b", 1, 0), ("c", 2, 2)]:
        shell(f"mkdir -p {case}/inner; cd {case}; echo {value} > deck; echo echo {value} > tool; chmod +x tool")
        shell(f"cat {library} {case}/deck > {case}/libown.so")
        expect(status, "would now be found in place of a/" * bool(status), CASE=case)
    expect(0, options="-n1 --accept-changes", CASE="c")
    expect(0, CASE="c")


@pytest.mark.parametrize(
    ("old", "new"),
    [("model.py", "model/__init__.py"), ("model.py", "model.abi3.so"), ("case/model/__init__.py", "model.py")],
)
def test_nor_may_another_form_of_its_module_hide_one(old: str, new: str) -> None:
    prepare("__import__('model')", start="sys.path.append('case')")
    for path, status in [(Path(old), 0), (Path(new), 2)]:
        path.parent.mkdir(exist_ok=True)
        path.write_text(str(status))
        expect(status, f"{new} has changed" * bool(status))


def test_memory_that_processes_share_is_no_input() -> None:
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as memory:
        shell(f"echo 1 > {memory.name}")
        opened = f"__import__('_posixshmem').shm_open('{Path(memory.name).name}', os.O_RDWR)"
        prepare(start=f"os.write({opened}, b'%d' % os.getpid())")
        for _ in range(2):
            expect(0)


def test_a_project_may_be_staged_in_another_place_at_each_launch() -> None:
    prepare("os.listdir(stage), os.path.exists(f'{stage}/flag')", "stage = os.environ['STAGE']; read(f'{stage}/deck')")
    for stage, deck, status in [("a", 1, 0), ("b", 1, 0), ("c", 2, 2)]:
        shell(f"rm -rf case/*; mkdir case/{stage}; echo {deck} > case/{stage}/deck; touch case/{stage}/flag")
        expect(status, STAGE=f"case/{stage}")


def test_a_link_may_lead_to_the_solver_in_another_place_but_not_to_other_decks() -> None:
    prepare("read(decks / 'deck')", "pathlib.Path(__file__).resolve(); decks = pathlib.Path('decks').resolve()")
    Path("job").write_text(f"exec {sys.executable} -B now/solver.py")
    shell("mkdir a b case/1 case/2; cp solver.py a; mv solver.py b; cp deck case/1; cp other case/2/deck")
    for code, decks, status in [("a", 1, 0), ("b", 1, 0), ("b", 2, 2)]:
        shell(f"ln -sfn {code} now; ln -sfn case/{decks} decks")
        expect(status, "now leads to case/2" * bool(status))
    expect(0, options="-n1 --output=decks")


def test_no_signal_makes_a_traced_call_fail() -> None:
    timer = "signal.signal(signal.SIGALRM, lambda *_: 0); signal.setitimer(signal.ITIMER_REAL, 2e-4, 2e-4)"
    prepare(start=f"{timer}; [os.stat('deck') for _ in range(3000)]; signal.setitimer(signal.ITIMER_REAL, 0)")
    expect(0, options="-n1 --max-restarts=0")


def test_a_package_that_is_only_on_the_search_path_misses_no_script(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PYTHONPATH", str(Path(hashferry.__file__).parents[1]))
    prepare(f"shell('{sys.executable} -S child.py')", start="exec(read('early.py'))")
    Path("job").write_text(f"exec {sys.executable} -BS solver.py")
    shell("echo 1 > child.py; echo 1 > early.py")
    expect(0)
    for name in ["child.py", "early.py"]:
        shell(f"echo 2 > {name}")
        expect(2, f"{name} has changed")
        shell(f"echo 1 > {name}")


def test_modules_of_one_name_in_two_folders_without_an_init_are_told_apart() -> None:
    shell("mkdir a b; echo 1 > a/config.py; echo 2 > b/config.py")
    prepare("__import__('ab'[world.rank] + '.config')")
    expect(0, options="-n2")
    shell("echo 3 > b/config.py")
    expect(2, "b/config.py has changed", "-n2")


def test_a_module_is_checked_though_python_reads_only_its_cache_under_a_prefix(tmp_path: Path) -> None:
    shell("echo 1 > model.py")
    prepare("__import__('model')")
    Path("job").write_text(f"unset PYTHONDONTWRITEBYTECODE; exec {sys.executable} solver.py")
    for line, status in [(":", 0), ("rm -r state", 0), ("echo 22 > model.py", 2)]:
        shell(line)
        expect(status, PYTHONPYCACHEPREFIX=str(tmp_path / "case"))


def test_ranks_that_join_among_themselves_commit_only_if_they_are_watched_or_say_so() -> None:
    alone = "import types; alone = types.SimpleNamespace(rank=0, size=1, allgather=lambda mine: [mine])"
    solver = SOLVER.format(start=alone, step="read('deck')", then="pass")
    Path("solver.py").write_text(solver.replace('join("opens")', "join_among(alone, 'opens', dir='state')"))
    for start, text in [
        ("", "Start each rank as `hashferry watch PROGRAM`"),
        ("HASHFERRY_INPUTS_NAMED=1", ""),
        (f"rm -r state; {hashferry.executable()} watch", ""),
        (f"echo 2 > deck; {hashferry.executable()} watch", "deck has changed"),
    ]:
        status, output = subprocess.getstatusoutput(f"export PYTHONHASHSEED=0; {start} {PYTHON}")
        assert bool(status) == bool(text) and text in output, output


known_issue = pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue: see tests/known_bugs")


def finish() -> None:
    """A failure here does not pass for the known issue."""
    subprocess.run([hashferry.executable(), "run", "-n1", "--dir=state", "--", "sh", "job"], check=True)


def test_a_link_that_a_wrapper_makes_may_not_lead_elsewhere_once_it_has_been_resolved() -> None:
    prepare("read(os.path.realpath('link'))", wrapper="ln -sf ${DECK:-deck} link")
    for deck, status in [("deck", 0), ("deck", 0), ("other", 2)]:
        expect(status, "link has changed" * bool(status), DECK=deck)


@known_issue
def test_nor_may_one_that_leads_to_a_folder() -> None:
    shell("mkdir more; cp deck case; cp other more/deck")
    prepare("read(os.path.realpath('now/deck'))", wrapper="ln -sfn $(printenv CA''SE || echo case) now")
    finish()
    expect(2, CASE="more")


@known_issue
def test_a_name_that_passes_for_a_signal_is_checked() -> None:
    prepare("[os.path.exists('flag') for _ in range(2)]")
    finish()
    shell("touch flag")
    expect(2)


@known_issue
def test_a_listing_of_a_sticky_folder_is_checked() -> None:
    shell("chmod +t case")
    prepare("len(os.listdir('case'))")
    finish()
    shell("cp deck case")
    expect(2)


@known_issue
def test_a_listed_folder_of_results_may_gain_a_plot() -> None:
    prepare("os.listdir('case'), open('case/result', 'w')")
    finish()
    shell("touch case/plot.png")
    expect(0)


@known_issue
def test_a_link_to_the_place_for_results_may_lead_elsewhere() -> None:
    prepare("open(os.path.realpath('link'), 'w')")
    finish()
    shell("ln -sf other link")
    expect(0)


@known_issue
def test_a_file_that_only_a_lost_folder_knew_to_be_the_jobs_own_stops_nothing() -> None:
    prepare("os.path.exists('cache')", then="open('cache', 'w').write('1'); os._exit(1)")
    subprocess.run([hashferry.executable(), "run", "-n1", "--dir=state", "--max-restarts=0", "sh", "job"], check=False)
    os.remove("state/machine-0/written")
    expect(1, "resumed", options="-n1 --max-restarts=0")


@known_issue
def test_an_input_that_passes_for_a_tools_data_is_checked() -> None:
    prepare("read('.cache/deck')")
    shell("mkdir .cache; cp deck .cache")
    finish()
    shell("echo 2 > .cache/deck")
    expect(2)


@known_issue
def test_a_deck_in_memory_is_checked_though_it_is_opened_for_both() -> None:
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as deck:
        prepare(f"open('{deck.name}', 'r+').read()")
        shell(f"echo 1 > {deck.name}")
        finish()
        shell(f"echo 2 > {deck.name}")
        expect(2)


@known_issue
def test_a_variable_that_the_solver_reads_may_not_change() -> None:
    prepare(start="os.getenv('COUPLING')")
    finish()
    expect(2, COUPLING="2")


@known_issue
def test_a_variable_may_not_lead_a_finished_step_to_another_file() -> None:
    prepare("read(os.getenv('DECK', 'deck'))")
    finish()
    expect(2, DECK="other")


@known_issue
def test_a_listed_folder_may_gain_a_name_that_the_job_passes_over() -> None:
    prepare("[name for name in os.listdir('case') if name.endswith('.dat')]")
    finish()
    shell("touch case/notes")
    expect(0)


@known_issue
def test_an_old_result_may_be_opened_for_both_and_only_written() -> None:
    prepare("open('other', 'a+').write('1')")
    expect(0)


@known_issue
def test_a_file_that_the_job_has_only_listed_may_grow() -> None:
    prepare(wrapper="ls -l")
    finish()
    shell("echo more >> other")
    expect(0)


@known_issue
def test_an_old_log_may_be_opened_to_append_and_read_before_its_first_line() -> None:
    prepare("(log := open('other', 'a')), open('other').read(), log.write('1'), log.close()")
    expect(0)
