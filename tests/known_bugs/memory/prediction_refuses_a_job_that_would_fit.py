"""A `zipf` job with few sends a rank in each layer is refused at one and a half times its real peak.

The control has a few heavy layers.
"""

import harness
from harness import size


def check(case):
    terms, layers, one_in = (1_000_000, 100, 4) if case.is_control else (100_000, 100_000, 1000)
    case.write("job.json", {"kind": "synthetic", "pattern": "zipf", "terms": terms, "layers": layers, "one_in": one_in})
    options = ["job.json", "-n", 32]
    peak = case.run("solve", *options, "--json").result["exact_peak_rss_bytes"]["max"]
    predicted = case.plan(*options)["peak_rss_bytes"]
    done = case.run("solve", *options, "--memory", int(1.5 * peak))
    print(f"the peak is {size(peak)}, and plan predicts {size(predicted)}: {predicted / peak:.2f} times as much")
    print(f"expected: accepted with 1.5 times the peak\ngot: status {done.status}")
    return done.status == 0


harness.main(check)
