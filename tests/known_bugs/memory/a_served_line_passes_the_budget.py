"""At the least budget under which a line is answered, its peak is above that budget.

The control has its point in the job.
"""

import json

from harness import CannotSetUp, main


def check(case):
    job = case.example("ising-1m") | {"gradient": False, "evaluate_at": []}
    case.write("points", json.dumps(job["parameters"]))
    case.write("job.json", job if case.is_control else job | {"parameters": [0.01, 1.4]})
    words = ["solve", "job.json", "-n", 2, "--json", *["--points", "points"] * (not case.is_control), "--memory"]

    def peak(budget):
        done = case.run(*words, budget)
        return done.status == 0 and '"error"' not in done.output and done.result["exact_peak_rss_bytes"]["max"]

    if not (ample := peak("100MiB")):
        raise CannotSetUp("the point is refused under any budget")
    low, high = ample * 3 // 4, ample * 5 // 4
    for _ in range(9):
        found = peak(budget := (low + high) // 2)
        if found > budget:
            print(f"it took {found} bytes of {budget}")
            return False
        low, high = (low, budget) if found else (budget, high)
    return True


main(check)
