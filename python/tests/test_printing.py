"""What a rank prints."""

from support import run_ranks

SOLVER = """
import os, signal
import hashferry

with hashferry.join("printing") as world:
    world.once(lambda: print("a line of a committed step"))
    world.checkpoint()
    os.kill(os.getpid(), signal.SIGKILL)
"""


def test_a_line_does_not_die_in_the_buffer_of_its_rank(tmp_path, monkeypatch):
    monkeypatch.delenv("PYTHONUNBUFFERED", raising=False)
    (tmp_path / "solver.py").write_text(SOLVER)
    done = run_ranks(f"-n 1 --dir {tmp_path}/state --max-restarts 0", tmp_path / "solver.py")
    assert done.stdout == "[rank 0] a line of a committed step\n", done.stderr


def test_nor_does_one_of_its_c_code(tmp_path, monkeypatch):
    monkeypatch.delenv("PYTHONUNBUFFERED", raising=False)
    (tmp_path / "solver.py").write_text("import ctypes\n" + SOLVER.replace('print("', 'ctypes.CDLL(None).puts(b"'))
    done = run_ranks(f"-n 1 --dir {tmp_path}/state --max-restarts 0", tmp_path / "solver.py")
    assert done.stdout == "[rank 0] a line of a committed step\n", done.stderr
