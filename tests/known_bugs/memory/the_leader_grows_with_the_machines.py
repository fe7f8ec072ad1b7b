"""The largest process of a small job is larger on 256 machines than on 32. The control compares 32 with 32."""

import harness
from harness import MIB, size


def largest_agent(case, machines):
    done = case.run("solve", "job.json", "-n", 4 * machines, "--machines", machines, "--json")
    return done.result["agent_peak_rss_bytes"]


def check(case):
    job = {"kind": "synthetic", "pattern": "uniform", "terms": 100_000, "layers": 4, "one_in": 5, "values": "u64"}
    case.write("job.json", job)
    few, many = largest_agent(case, 32), largest_agent(case, 32 if case.is_control else 256)
    print(f"expected: under {size(few + MIB)}\ngot: {size(many)}")
    return many < few + MIB


harness.main(check)
