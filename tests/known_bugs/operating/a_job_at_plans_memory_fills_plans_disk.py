"""A job with no gradient has the memory that `plan` asks for, and no fault. Near its budget it saves often, and two
saves take a few percent more disk than `plan` asks for. On just that disk it ends with 75.

It does not show in a tmpfs, so the folder is measured instead. The control has ample memory.
"""

import contextlib
import time
from pathlib import Path

import harness


def check(case):
    step = [{"pauli": f"X{site}", "parameter": 0} for site in range(12)]
    step += [{"pauli": f"Z{site} Z{(site + 1) % 12}", "parameter": 1} for site in range(12)]
    job = {"kind": "pauli", "qubits": 12, "observable": [{"pauli": "Z0", "coefficient": 1}], "gates": step * 14}
    job |= {"parameters": [0.6, 0.6], "evaluate_at": [[0.601, 0.6], [0.602, 0.6]]}
    job |= {"gradient": False, "min_coefficient": 5e-5}
    case.write("job.json", job)
    plan = case.plan("job.json", "-n", 2, "--dir", "unused")
    memory, most_bytes = plan["peak_rss_bytes"] * (20 if case.is_control else 1), 0
    launch = case.start("solve", "job.json", "-n", 2, "--memory", memory, "--dir", "state")
    while launch.status is None:
        with contextlib.suppress(FileNotFoundError):
            most_bytes = max(
                most_bytes, sum(512 * path.stat().st_blocks for path in Path(case.path("state")).rglob("*"))
            )
        time.sleep(0.001)
    if launch.status != 0:
        raise harness.CannotSetUp(launch.tail())
    print(f"expected: at most {harness.size(plan['disk_bytes'])}\ngot:      {harness.size(most_bytes)}")
    return most_bytes <= plan["disk_bytes"]


harness.main(check)
