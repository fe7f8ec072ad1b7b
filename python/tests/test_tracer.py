"""A rank's tracer records what the kernel has answered, and neither holds up a rank nor changes what its calls do."""

import os
import shutil
import signal
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

import hashferry
from support import command, family, status, wait_until
from test_opened_files import PYTHON, expect, prepare, project, shell  # noqa: F401 (`project` is a fixture)

PROGRAMS = Path(__file__).parent / "programs"


def compile_c(name: str, flags: str = "") -> None:
    if subprocess.getstatusoutput(f"cc -D_GNU_SOURCE {PROGRAMS / name}.c -o {name} {flags}")[0]:
        pytest.skip(f"{name}.c, which needs a C compiler and {flags or 'no more'}")


def contain(mount: str) -> None:
    if subprocess.getstatusoutput("unshare -rm true")[0]:
        pytest.skip("a container, which needs user namespaces")
    Path("job").write_text(f"exec unshare -rm sh -c '{mount} && exec {PYTHON}'")


# With the option, the mount is closed to all outside the container.
@pytest.mark.parametrize("option", ["", "-o allow_other"])
def test_a_rank_may_read_its_deck_from_a_file_server_that_it_has_started(option: str) -> None:
    if not os.access("/dev/fuse", os.W_OK):
        pytest.skip("a file server, which needs /dev/fuse")
    compile_c("file_server", "$(pkg-config --cflags --libs fuse3)")
    shell("mkdir behind; cp deck behind")
    prepare("read('case/deck'), os.listdir('behind')")
    # It stays in the rank's group, and so ends with it.
    wait = "until [ -e case/deck ]; do kill -0 $! || exit; sleep 0.01; done"
    contain(f"{{ ./file_server -f -s {option} case & }} && {wait}")
    for line, expected in [(":", 0), (":", 0), ("echo 2 > behind/deck", 2)]:
        shell(line)
        expect(expected, "/deck has changed" * bool(expected))


@pytest.mark.parametrize(
    ("step", "change", "text"),
    [
        ("read('far')", "echo 2 > outside/deck", "far has changed"),
        ("os.path.getsize('far')", "echo 22 > outside/deck", "far, which the job has looked for, has changed its size"),
        ("os.path.exists('case/more')", "cp deck outside/more", "case/more, which the job has looked for"),
        ("os.listdir('case')", "cp deck outside/more", "case/more"),
        ("os.readlink('case/link')", "ln -sf other outside/link", "now leads to other"),
    ],
)
def test_a_path_is_followed_as_the_ranks_container_has_it(step: str, change: str, text: str) -> None:
    shell("mkdir outside; cp -a deck link outside; ln -s $PWD/case/deck far")
    prepare(step)
    contain("mount --bind outside case")
    expect(0)
    expect(0)
    shell(change)
    expect(2, text)


@pytest.mark.skipif(os.uname().machine != "x86_64", reason="only there can a tracer undo a signal's work")
def test_an_ignored_signal_fails_no_wait_and_cuts_no_write_short() -> None:
    compile_c("woken", "-pthread")
    ended = command("watch", "./woken")
    assert (ended.returncode, ended.stdout) == (0, "received 1\nwrote 1048576\nhandled: received -1\n"), ended.stderr


def test_no_file_is_opened_through_a_ring() -> None:
    setup = (
        "import ctypes; c = ctypes.CDLL(None, use_errno=True); c.syscall(425, 1, bytes(120)); print(ctypes.get_errno())"
    )
    assert command("watch", sys.executable, "-c", setup).stdout == "38\n"


def test_a_32_bit_program_is_refused() -> None:
    Path("old.s").write_text(".globl _start\n_start: movl $1, %eax; xorl %ebx, %ebx; int $0x80\n")
    if subprocess.getstatusoutput("as --32 old.s -o old.o && ld -m elf_i386 old.o -o old && ./old")[0]:
        return  # No such program can run here.
    prepare("shell('./old')")
    expect(2, "It runs a 32-bit program")
    expect(0, options="-n1 --inputs-named")


def test_a_rank_that_waits_for_its_tracer_is_not_called_stopped() -> None:
    wake = "signal.raise_signal(signal.SIGCHLD)"
    prepare(f"[{wake} for _ in iter(lambda: time.monotonic() > end, True)]", "end = time.monotonic() + 4")
    assert "is stopped" not in command("run", "-n2", "--no-commit", "--timeout=1s", "--", "sh", "job").stderr


def test_a_tracer_outlives_a_signal_for_all_of_a_jobs_processes() -> None:
    tracer = "$(sed -n 's/TracerPid://p' /proc/$$/status)"
    ended = command("watch", "sh", "-c", f"for name in TERM INT HUP USR1; do kill -$name {tracer}; done; cat deck")
    assert (ended.returncode, ended.stdout) == (0, "1\n"), ended.stderr


@pytest.mark.parametrize("machines", [1, 2])
def test_an_edit_that_lies_in_a_databases_log_is_refused(machines: int) -> None:
    with closing(sqlite3.connect("db", isolation_level=None)) as editor:
        editor.executescript("pragma journal_mode=wal; create table deck(rate); insert into deck values(1)")
    # The ranks take turns, so that each removes the log that it has made.
    read = "db = sqlite3.connect('db'); db.execute('select rate from deck').fetchone(); db.close()"
    prepare(start=f"import fcntl, sqlite3; fcntl.flock(turn := open('job'), fcntl.LOCK_EX); {read}; turn.close()")
    expect(0, options=(options := f"-n2 --machines={machines}"))
    expect(0, options=options)
    with closing(sqlite3.connect("db", isolation_level=None)) as editor:
        editor.execute("update deck set rate = 7")
        expect(2, "has changed since the job wrote it", options)


def test_a_file_that_the_job_has_removed_and_made_again_may_outlast_its_agent() -> None:
    again = (
        "os.kill(os.getppid(), signal.SIGSTOP); open('journal', 'w').write('2'); os.kill(os.getppid(), signal.SIGKILL)"
    )
    step = "open('journal', 'w').write('1'), os.remove('journal')"
    prepare(step, then=f"os.path.exists('journal') and read('journal') or exec({again!r})")
    expect(-signal.SIGKILL)
    expect(0)


def test_a_listed_folder_may_gain_a_result_that_a_dying_agent_has_not_recorded() -> None:
    late = "os.kill(os.getppid(), signal.SIGSTOP); open('case/2', 'w'); os.kill(os.getppid(), signal.SIGKILL)"
    prepare("os.listdir('case'), open('case/1', 'w')", then=f"os.getenv('AGAIN') or exec({late!r})")
    expect(-signal.SIGKILL)
    for _ in range(2):
        expect(0, AGAIN="1")


@pytest.mark.parametrize("size", [1, 5 << 20])
def test_an_old_result_may_be_written_over_with_the_same_bytes_and_read(size: int) -> None:
    Path("result").write_bytes(bytes(size))
    os.utime("result", (0, 0))
    write = "os.write(os.open('result', os.O_WRONLY), {})"
    prepare(f"{write.format(f'bytes({size})')}, read('result'), {write.format('bytes([1])')}")
    expect(0)


def test_a_large_deck_is_checked_though_the_job_touches_it() -> None:
    prepare("shell('touch deck'), read('deck')")
    for byte, status_then in [(b"1", 0), (b"2", 2)]:
        Path("deck").write_bytes(byte * (5 << 20))
        os.utime("deck", (0, 0))
        expect(status_then, "deck has changed" * bool(status_then))


def test_ignored_signals_hold_up_no_timer() -> None:
    signals = "[signal.pthread_kill(first, signal.SIGCHLD) for _ in iter(lambda: time.sleep(0.01), 0)]"
    nag = f"first = threading.get_ident(); threading.Thread(target=lambda: {signals}, daemon=True)"
    start = "import asyncio, os, signal, threading, time"
    assert (
        command("watch", sys.executable, "-c", f"{start}; {nag}.start(); asyncio.run(asyncio.sleep(0.5))").returncode
        == 0
    )


@pytest.mark.parametrize(("first", "option"), [("step", ""), ("then", "--accept-changes")])
def test_a_deck_that_the_job_has_only_made_empty_is_the_users(first: str, option: str) -> None:
    read = "os.read(os.open('more', os.O_RDWR | os.O_CREAT), 9) or os._exit(1)"
    prepare(**{first: read + "; world.checkpoint()" * (first == "then")})
    expect(1, options="-n1 --max-restarts=0")
    shell("echo 1 > more")
    expect(0, options=f"-n1 {option}")
    shell("echo 2 > more")
    expect(2, "more has changed. Undo that")


def test_a_packages_data_may_not_gain_a_table_though_other_packages_may_come() -> None:
    shell("mkdir -p site-packages/rates/tables; touch site-packages/rates/__init__.py")
    prepare("os.listdir('site-packages/rates/tables'), os.listdir('site-packages')")
    for line, expected in [(":", 0), ("touch site-packages/other.py", 0), ("cp deck site-packages/rates/tables", 2)]:
        shell(line)
        expect(expected, "has gained site-packages/rates/tables/deck" * bool(expected))


def test_a_machines_folder_may_be_a_link() -> None:
    shell("mkdir -m 700 state disk; ln -s ../disk state/machine-0")
    prepare(then="open('state/machine-0/ledger', 'rb').read(); world.once(lambda: 0); world.checkpoint()")
    expect(0)
    expect(0)


PASS_ON = "world.rank or open(name, 'w').write('1'), world.barrier(), read(name), world.barrier()"


def test_a_host_that_has_written_many_files_still_tells_of_one_that_is_read() -> None:
    many = "world.rank or [open(f'case/{number}', 'w').close() for number in range(2100)]"
    prepare(f"{many}, {PASS_ON}, world.rank or os.remove(name), world.barrier()", start="name = 'field'")
    expect(0, options="-n8 --machines=8")


def test_word_of_a_write_may_take_any_time() -> None:
    """The writer's agent is stopped until the reader's has long been waiting."""
    pause = "world.rank and (os.kill(os.getppid(), signal.SIGSTOP), open('field', 'w').write('1'))"
    meet = "world.rank or [time.sleep(0.01) for _ in iter(lambda: os.path.exists('field'), True)]"
    tell = "world.rank or (read('field'), open('read', 'w').close())"
    prepare(f"{pause}, {meet}, {tell}, world.barrier(), world.rank and os.remove('field'), world.barrier()")
    words = [hashferry.executable(), "run", "-n2", "--machines=2", "--timeout=100s", "--", "sh", "job"]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as job:
        try:
            wait_until(Path("read").exists, 100)
            # An agent of 0.3.0 gave up after 2.1 s.
            with pytest.raises(subprocess.TimeoutExpired):
                job.wait(3)
        finally:
            for pid in filter(lambda pid: status(pid)[0] == "T", family(job.pid)):
                os.kill(pid, signal.SIGCONT)
        log = job.communicate()[1]
    assert job.returncode == 0, log


def test_a_file_that_somebody_else_makes_while_the_job_runs_is_an_input_on_every_host() -> None:
    os.mkfifo("asked")
    prepare("world.rank or (open('asked', 'w').close(), read('asked')), world.barrier(), read('more')")
    with subprocess.Popen(["sh", "-c", ": < asked; echo 1 > more; : > asked"]):
        expect(0, options="-n3 --machines=3")
    shutil.copy("other", "more")
    expect(2, "more has changed", "-n3 --machines=3")


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="a known race: the signal may come before the wait")
def test_an_ignored_signal_fails_no_timed_wait_for_events() -> None:
    # Python's own calls would wait again.
    wait = (
        "import ctypes, subprocess; c = ctypes.CDLL(None); child = subprocess.Popen(['sleep', '0.5']); "
        "print(c.epoll_wait(c.epoll_create1(0), ctypes.create_string_buffer(16), 1, 2000))"
    )
    assert command("watch", sys.executable, "-c", wait).stdout == "0\n"
