"""In a debug build, a tiny job that is resumed passes the least budget, since a rank then keeps more code.

The control is not resumed.
"""

import json
from random import Random

import harness


def check(case):
    draw = Random(1)
    strings = [sorted(draw.sample(range(12), draw.choice([2, 4, 4]))) for _ in range(800)]
    points = [[draw.uniform(0.1, 0.5) for _ in strings] for _ in range(5)]
    job = {"kind": "pauli", "qubits": 6, "parameters": points[0], "max_length": 4, "min_coefficient": 2e-6}
    job["gates"] = [{"majorana": each, "parameter": index} for index, each in enumerate(strings)]
    case.write("job.json", job | {"observable": [{"majorana": [0, 1], "coefficient": 1}]})
    budget, peaks = case.plan("job.json", "-n", 16)["peak_rss_bytes"], []
    for lines in [points, [*points, {"build": points[0]}, *points]][case.is_control :]:
        launch = case.start("solve", "job.json", "-n", 16, "--dir=state", "--memory", budget, "--points=-", "--json")
        launch.process.stdin.write("".join(json.dumps(line) + "\n" for line in lines))
        launch.process.stdin.close()
        peaks.append(launch.wait().result["peak_rss_bytes"]["max"])
    print(f"expected: at most {budget} bytes\ngot: {peaks}")
    return max(peaks) <= budget


harness.main(check)
