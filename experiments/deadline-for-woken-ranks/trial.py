"""Gives each rank a deadline that the kernel enforces, and tries two faults.

Usage: trial.py HASHFERRY frozen|suspended [bare]
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/known_bugs/history"))
from common import FOLDER, Cluster, send_signal, wait_until, write

# SIGKILL comes 2 s after the last renewal. The agent would order the renewals; here a thread makes them.
SOLVER = """
import ctypes, signal, struct, sys, threading, time, numpy as np, hashferry

def keep_renewing():
    libc, timer = ctypes.CDLL(None), ctypes.c_void_p()
    event = struct.pack("qii48x", 0, signal.SIGKILL, 0)
    assert libc.timer_create(time.CLOCK_BOOTTIME, event, ctypes.byref(timer)) == 0
    while libc.timer_settime(timer, 0, struct.pack("4q", 0, 0, 2, 0), None) == 0:
        time.sleep(0.2)

if sys.argv[2] != "bare":
    threading.Thread(target=keep_renewing, daemon=True).start()
with hashferry.join("progress") as world:
    for step in world.steps(12):
        world.all_reduce(np.ones(1))
        if world.rank == 0:
            print("computing step", step, flush=True)
            time.sleep(0.5)
            open(sys.argv[1], "w").write(f"step {step}")
    world.checkpoint()
"""
case, form = sys.argv[2], (*sys.argv[3:], "deadline")[0]
cluster, output = Cluster(3), Path(FOLDER, "output.txt")
program = [os.environ.get("PYTHON", "python3"), write("solver.py", SOLVER), output, form]
hosts = cluster.start_all("run", "-n", 3, "--json", "--timeout", "3s", "--commit-every", 1, program=program)
assert wait_until(lambda: hosts[0].said("computing step 3"), 40, 0.005), hosts[0].text()
frozen = hosts if case == "suspended" else hosts[:1]
for host in frozen:
    host.signal_all(signal.SIGSTOP)
if case == "suspended":
    time.sleep(5)
else:
    assert [host.end(40) for host in hosts[1:]] == [0, 0]
for host in frozen:
    for pid in reversed(host.family()):
        send_signal([pid], signal.SIGCONT)
        time.sleep(0.05)
time.sleep(3)
hosts[1].end(40)
print(f"{case}, {form}: the file says {output.read_text()!r}; restarts: {hosts[1].text().count('] restart ')}")
