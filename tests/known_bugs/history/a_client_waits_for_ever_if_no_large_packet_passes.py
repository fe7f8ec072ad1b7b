"""No host gets a client's large packets. Its calls and beats pass, so it never gives up on its long line.

In the control the line gets its reply.
"""

import contextlib
import json
import subprocess

import harness

DROP = "table ip cuts { chain input { type filter hook input priority 0; meta length gt 1000 drop; }; }"


def check(case):
    gates, observable = [{"pauli": "X0", "parameter": 0}], [{"pauli": "Z0", "coefficient": 1}]
    point = [0.5] * 500
    case.write(
        "job.json", {"kind": "pauli", "qubits": 1, "observable": observable, "gates": gates, "parameters": point}
    )
    case.start("solve", "job.json", "-n", 1, "--serve", "--timeout", "3s", "--dir", "state").wait_for("started")
    client = case.start("ask", "job.json", "--timeout", "10s")
    with contextlib.suppress(subprocess.TimeoutExpired):
        client.process.wait(3)
    if "ready" not in client.output:
        raise harness.CannotSetUp(client.tail())
    if not case.is_control:
        subprocess.run(["/usr/sbin/nft", DROP], check=True)
    with contextlib.suppress(subprocess.TimeoutExpired):
        client.process.communicate(json.dumps(point) + "\n", timeout=40)
    print(f"expected: the client ends within four of its timeouts\ngot: status {client.status}\n{client.tail()}")
    return client.status is not None


harness.main(check)
