"""A deep job that release 752b25e has finished is launched again with the budget that `plan` gives, and exits with 3.

The control's folder is of this release. $OLD_752B25E must name that release's binary.
"""

import json
import os
import random
import subprocess
import tempfile

from common import HASHFERRY, IS_CONTROL, finish, give_up

draw, COUNT = random.Random(1), 1500
strings = [" ".join(f"{draw.choice('XYZ')}{qubit}" for qubit in draw.sample(range(6), 2)) for _ in range(COUNT)]
own, *others = ([0.2 + draw.random() for _ in range(COUNT)] for _ in range(21))
job = {
    "kind": "pauli",
    "qubits": 6,
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "gates": [{"pauli": string, "parameter": draw.randrange(COUNT)} for string in strings],
    "parameters": own,
    "evaluate_at": others,
}
old = HASHFERRY if IS_CONTROL else os.environ.get("OLD_752B25E") or give_up("$OLD_752B25E is not set")
with tempfile.TemporaryDirectory() as folder:
    with open(f"{folder}/job.json", "w") as file:
        json.dump(job, file)

    def run(binary, command, *options):
        words = [binary, command, "job.json", "-n", "3", "--json", *options]
        return subprocess.run(words, cwd=folder, capture_output=True, text=True)

    plan, first = run(HASHFERRY, "plan"), run(old, "solve", "--dir", "state")
    if plan.returncode or first.returncode:
        give_up(plan.stderr + first.stderr)
    budget = json.loads(plan.stdout)["peak_rss_bytes"] * 101 // 100
    again = run(HASHFERRY, "solve", "--dir", "state", "--memory", str(budget))
    print(again.stderr)
finish(again.returncode != 0)
