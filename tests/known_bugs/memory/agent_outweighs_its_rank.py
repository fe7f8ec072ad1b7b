"""An agent is over a tenth larger than the worst of its small ranks. In the control, the ranks are large."""

import harness
from harness import size


def check(case):
    job = {"kind": "synthetic", "pattern": "zipf", "terms": 2_000_000, "layers": 10, "one_in": 4, "values": "u64"}
    case.write("job.json", job)
    result = case.run("solve", "job.json", "-n", 4 if case.is_control else 64, "--machines", 4, "--json").result
    rank, agent = result["peak_rss_bytes"]["max"], result["agent_peak_rss_bytes"]
    print(f"expected: an agent of at most {size(rank + rank // 10)}\ngot: {size(agent)}")
    return 10 * agent <= 11 * rank


harness.main(check)
