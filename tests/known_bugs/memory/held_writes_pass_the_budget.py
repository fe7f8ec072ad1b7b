"""At the budget that `plan` names, a `zipf` job whose hottest key sends five times in one long wave peaks above it.

The control has another seed.
"""

import common
from common import size


def check(case):
    shape = {"kind": "synthetic", "pattern": "zipf", "values": "u64", "terms": 6_113_280, "one_in": 192_000}
    case.write("job.json", shape | {"layers": 168_000, "seed": 1 if case.is_control else 604_356_543})
    options = ["job.json", "-n", 16, "--no-commit"]
    budget = case.plan(*options)["peak_rss_bytes"]
    done = case.run("solve", *options, "--json", "--memory", budget)
    print(f"expected: status 0, and a peak within {size(budget)}\ngot: status {done.status}")
    if done.status != 0:
        return False
    peak = done.result["exact_peak_rss_bytes"]["max"]
    print(f"and a peak of {size(peak)}")
    return peak <= budget


common.main(check)
