"""A `pauli` job with no count builds for most of its time, and is then refused with no budget and no P that would do.

It has nine tenths of its need. The control gives it the count that `plan` made.
"""

import re
import time

import harness
from harness import size


def check(case):
    case.write("job.json", case.run("example", "ising-10m").output)
    began = time.time()
    need = case.plan("job.json", "-n", 4, "--count", "count")["peak_rss_bytes"]
    build_seconds, began = time.time() - began, time.time()
    done = case.run("solve", "job.json", "-n", 4, "--memory", int(0.9 * need), *["--count", "count"] * case.is_control)
    print(
        f"expected: a refusal at the start, which names a budget near {size(need)}; a build takes {build_seconds:.1f} s"
    )
    print(f"got: status {done.status} after {time.time() - began:.1f} s\n{done.tail(6)}")
    return done.status == 3 and bool(re.search(r"--memory \d+", done.log))


harness.main(check)
