"""A served folder of release 752b25e keeps the build with that engine's ties, and a check has today's.

So `value` and `fresh_value` differ at the build's own point. The control's cut-off has no tie.
$OLD_752B25E must name that release's binary.
"""

import json
import math
import os
import subprocess
import tempfile

from common import HASHFERRY, IS_CONTROL, finish, give_up

QUBITS, POINT = 12, [math.pi / 4] * 2
bonds = [(q, (q + 1) % QUBITS) for q in range(QUBITS)] + [(q, (q + 5) % QUBITS) for q in range(0, QUBITS, 3)]
step = [{"pauli": f"X{q}", "parameter": 0} for q in range(QUBITS)]
step += [{"pauli": f"Z{a} Z{b}", "parameter": 1} for a, b in bonds]
job = {
    "kind": "pauli",
    "qubits": QUBITS,
    "observable": [{"pauli": "Z2", "coefficient": 1}],
    "gates": step * 7,
    "parameters": POINT,
    "min_coefficient": 2**-9 * (1.01 if IS_CONTROL else 1),
    "check": True,
}
with tempfile.TemporaryDirectory() as folder:
    with open(f"{folder}/job.json", "w") as file:
        json.dump(job, file)
    for binary in os.environ.get("OLD_752B25E") or give_up("$OLD_752B25E is not set"), HASHFERRY:
        command = [binary, "solve", "job.json", "-n", "2", "--dir", "state", "--points", "-"]
        done = subprocess.run(command, cwd=folder, input=f"[0.5, 0.6]\n{POINT}\n", capture_output=True, text=True)
        if done.returncode != 0:
            give_up(done.stderr)
        answer = json.loads(done.stdout.splitlines()[-1])
        print(f"{binary}: value {answer['value']}, fresh_value {answer['fresh_value']}")
finish(abs(answer["value"] - answer["fresh_value"]) > 1e-12)
