"""On machines of 16 ranks, an agent takes more than a rank and its own 16 MiB together. The control has few terms."""

import harness
from harness import MIB, size


def check(case):
    terms = 50_000 if case.is_control else 5_500_000
    case.write("job.json", {"kind": "synthetic", "pattern": "uniform", "terms": terms, "layers": 2, "one_in": 1})
    result = case.run("solve", "job.json", "-n", 80, "--machines", 5, "--no-commit", "--json").result
    agent, rank = result["agent_peak_rss_bytes"], result["peak_rss_bytes"]["max"]
    print(f"expected: an agent of at most {size(rank + 16 * MIB)}\ngot: {size(agent)}")
    return agent <= rank + 16 * MIB


harness.main(check)
