"""On a small disk a build is not saved, and a crash loses all of it.

The disk has 100 MiB free. The control's has 2 GiB.
"""

import json
import random
import time

import harness


def check(case):
    draw = random.Random(1)
    gates = [
        {"pauli": " ".join(draw.choice("XYZ") + str(qubit) for qubit in draw.sample(range(4), 2)), "angle": 0.3}
        for _ in range(2_500_000)
    ]
    case.write(
        "job.json", {"kind": "pauli", "qubits": 4, "observable": [{"pauli": "Z0", "coefficient": 1}], "gates": gates}
    )
    folder = case.disk("disk", (2048 if case.is_control else 100) * harness.MIB) + "/state"
    launch = case.start("solve", "job.json", "-n", 2, "--dir", folder)
    launch.wait_for("count saved" if case.is_control else "too little disk to save the build")
    time.sleep(1)
    if launch.status is not None or "committed round" in launch.log:
        raise harness.CannotSetUp("the build was over too soon")
    launch.kill()
    status = json.loads(case.run("status", "--dir", folder, "--json").output)
    print("expected: once the first save is due, some of the build is saved")
    print(
        f"got: round {status['round']} was reached and round {status['committed_round']} saved, "
        f"in {harness.size(status['disk_bytes'])}\n{launch.tail()}"
    )
    return status["committed_round"] > 0


harness.main(check)
