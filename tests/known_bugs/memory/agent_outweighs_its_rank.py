"""With one rank a machine, the agent is several times its rank, and the largest process stops falling with P.

Peaks are read from /proc. The control has all ranks on one machine, where they share an agent.
"""

import contextlib
import itertools
import time

import harness
from harness import MIB, size


def peaks(case, processes):
    machines = 1 if case.is_control else processes
    launch, seen = case.start("solve", "job.json", "-n", processes, "--machines", machines, "--json"), 0
    end = time.time() + 90
    while launch.status is None and time.time() < end:
        ranks = set(launch.ranks().values())
        for pid in set(launch.descendants()) - ranks:
            with contextlib.suppress(OSError):
                seen = max(seen, harness.status_bytes(pid, "VmHWM"))
        time.sleep(0.1)
    result = launch.wait(1).result
    agent = max(seen, result["agent_peak_rss_bytes"]) * machines // processes
    print(
        f"  P = {processes} on {machines}: worst rank {size(result['exact_peak_rss_bytes']['max'])}, "
        f"agent {size(agent)} for each rank"
    )
    return agent


def check(case):
    case.write(
        "job.json",
        {"kind": "synthetic", "pattern": "zipf", "terms": 2_000_000, "layers": 10, "one_in": 4, "values": "u64"},
    )
    print("expected: above 4 MiB, the agent's part for each rank falls by a tenth or more when P doubles\ngot:")
    agents = [peaks(case, processes) for processes in (16, 32, 64)]
    return all(more <= max(4 * MIB, 0.9 * fewer) for fewer, more in itertools.pairwise(agents))


harness.main(check)
