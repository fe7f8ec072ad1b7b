"""A machine that was taken over wakes, prints, and overwrites a solver's own file.

Rank 0 writes its step to a shared file. Its host is frozen in mid-step, and the others finish the job. When it
wakes, the file goes back to an old step. The control kills the frozen host instead.
"""

import os
import signal
import time
from pathlib import Path

from common import CONTROL, FOLDER, Cluster, cannot_set_up, send_signal, verdict, wait_until, write

SOLVER = """
import sys, time, numpy as np, hashferry
with hashferry.join("progress") as world:
    def compute(step):
        world.all_reduce(np.ones(1))
        if world.rank == 0:
            print("computing step", step, flush=True)
            time.sleep(0.5)
            open(sys.argv[1], "w").write(f"step {step}")
            print("wrote step", step, flush=True)
    world.steps(12, compute)
    world.checkpoint()
"""
cluster, output = Cluster(3), os.path.join(FOLDER, "output.txt")
program = [os.environ.get("PYTHON", "python3"), write("solver.py", SOLVER), output]
frozen, *others = cluster.start_all("run", "-n", 3, "--json", "--timeout", "3s", "--commit-every", 1, program=program)
if not wait_until(lambda: frozen.said("computing step 3"), 40, 0.005):
    cannot_set_up(frozen.text())
frozen.signal_all(signal.SIGSTOP)
if [launcher.end(40) for launcher in others] != [0, 0] or Path(output).read_text() != "step 11":
    cannot_set_up(others[0].text())
woke = time.time()
# The order in which a machine's processes get a core is arbitrary. Here the rank comes first.
for pid in reversed(frozen.family()):
    send_signal([pid], signal.SIGKILL if CONTROL else signal.SIGCONT)
    time.sleep(0.05)
time.sleep(3)
print("after waking, host 0 said:", frozen.text(woke))
verdict(Path(output).read_text() != "step 11", "the file still says: step 11", Path(output).read_text())
