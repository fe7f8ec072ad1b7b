"""Each launch tries the refused steps of a file again, so short allocations never get beyond them.

Every launch is stopped after a third of the time that the whole file takes. The control has refused points instead.
"""

import contextlib
import json
import subprocess
import time

from common import CannotSetUp, kicked_ring, main

SOLVE = ["solve", "job.json", "-n", 2, "--points", "lines", "--memory", "10MiB", "--dir"]


def check(case):
    job = kicked_ring(16, 9, [0.1, 0.5], gradient=False, preparation=[])
    case.write("job.json", job)
    lines = []
    for number in range(20):
        angle = 0.8 + number / 1000
        step = {"grow": [{"pauli": gate["pauli"], "angle": angle} for gate in job["gates"]]}
        lines += [[0.8, angle] if case.is_control else step, {"steps": 0}]
    case.write("lines", "".join(json.dumps(line) + "\n" for line in lines))
    began = time.monotonic()
    whole = case.run(*SOLVE, "whole")
    seconds = (time.monotonic() - began) / 3
    if whole.output.count("out_of_memory") != 20:
        raise CannotSetUp(whole.tail())
    for _ in range(8):
        launch = case.start(*SOLVE, "state")
        with contextlib.suppress(subprocess.TimeoutExpired):
            launch.process.wait(seconds)
        launch.process.terminate()
        replies = len(launch.wait().output.splitlines()[1:])
        print(f"{replies} of {len(lines)} replies")
        if replies == len(lines):
            return True
    return False


main(check)
