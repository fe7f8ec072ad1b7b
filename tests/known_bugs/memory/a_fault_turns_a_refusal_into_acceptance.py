"""`plan` refuses a budget, and `solve` finishes in it if a rank dies during the count. The control kills no rank."""

import os
import signal

import harness


def check(case):
    case.write("job.json", case.run("example", "ising-1m").output)
    options = ["job.json", "-n", 2, "--commit-every", 5]
    options += ["--memory", case.plan(*options)["peak_rss_bytes"] - 4096]
    planned = case.run("plan", *options).status
    launch = case.start("solve", *options)
    if not case.is_control:
        launch.wait_for("count saved", times=2)
        os.kill(launch.ranks()[1], signal.SIGKILL)
    print(f"expected: solve gives the verdict of plan, whose status is {planned}")
    print(f"got: status {launch.wait().status}, after {launch.log.count('restart ')} restarts")
    return launch.status == planned


harness.main(check)
