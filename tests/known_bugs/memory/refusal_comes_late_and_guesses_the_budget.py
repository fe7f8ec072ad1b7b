"""A `pauli` job with no count builds until its memory is full. Its refusal then names about three times what it needs.

It has nine tenths of its need. The control gives it the count that `plan` made.
"""

import re

import harness
from harness import MIB, size


def check(case):
    case.write("job.json", case.run("example", "ising-10m").output)
    need = case.plan("job.json", "-n", 4, "--count", "count")["peak_rss_bytes"]
    done = case.run("solve", "job.json", "-n", 4, "--memory", int(0.9 * need), *["--count", "count"] * case.is_control)
    print(f"expected: a refusal before any work, which names a budget near {size(need)}")
    print(f"got: status {done.status}\n{done.tail(8)}")
    if done.status != 3:
        raise harness.CannotSetUp("the job was not refused")
    named = re.search(r"--memory (\d+)([KM])iB", done.log)
    is_near = bool(named) and need <= int(named[1]) * {"K": 1024, "M": MIB}[named[2]] <= 1.1 * need
    return is_near and "ran out of memory" not in done.log and "count saved" not in done.log


harness.main(check)
