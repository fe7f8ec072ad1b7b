"""The commit that ends a served pass lacks its results. A stop that comes in the pass's last step takes that commit for
its own, and ends the ranks before they answer. The next launch makes the whole pass again. With `term_values`, that
last step is most of a point's time.

The control has the same points in `evaluate_at`, and the same stop.
"""

import json

import served
from harness import CannotSetUp, main


def check(case):
    job = served.job(term_values=True, error_terms=100_000)
    case.write("job.json", job | ({"evaluate_at": served.points(1)} if case.is_control else {}))
    case.write("points", "".join(json.dumps(point) + "\n" for point in [job["parameters"], *served.points(1)]))
    words = [
        "solve",
        "job.json",
        "-n",
        2,
        "--json",
        "--commit-every",
        1,
        *["--points", "points"] * (not case.is_control),
    ]
    rounds = case.run(*words, "--dir", "clean").result["rounds"]
    launch = case.start(*words, "--dir", "state")
    # The errors add no rounds, so the last pass is then among those.
    served.wait_until(launch, lambda: served.last_commit(launch) == rounds)
    for _ in range(100):
        launch.process.terminate()
        if launch.wait().status not in (0, 75):
            raise CannotSetUp(launch.tail())
        if launch.status == 0 or served.last_commit(launch) > rounds:
            break
        launch = case.start(*words, "--dir", "state")
        served.wait_until(launch, lambda: "resumed from" in launch.log and (case.is_control or launch.output))  # noqa: B023
        served.time.sleep(0.02)
    print(
        f"undisturbed, the job takes {rounds} rounds; with stops after those, it commits {served.last_commit(launch)}"
    )
    return served.last_commit(launch) <= rounds


main(check)
