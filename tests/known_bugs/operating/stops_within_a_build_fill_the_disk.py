"""A stop cuts a build whatever the disk. On the least disk that `plan` accepts, two such stops fill it.

The control sends no signal.
"""

import time

import harness


def shows(case, name, options, sign):
    case.write("job.json", case.example(name))
    job = ["job.json", *options, "--memory", "400MiB", "--count", f"count-{name}"]
    size = case.plan(*job)["least_disk_bytes"] + (64 << 10)
    began = time.monotonic()
    case.run("solve", *job, "--dir", f"whole-{name}")
    seconds = time.monotonic() - began
    for part in (0.2, 0.35, 0.5, 0.6, 0.7, 0.8):
        disk = case.disk(f"disk-{name}-{part}", size)
        for stop in (part * seconds, 0.2 * seconds, None):
            launch = case.start("solve", *job, "--dir", f"{disk}/state")
            if stop and not case.is_control:
                time.sleep(stop)
                launch.process.terminate()
            if sign in launch.wait().log:
                print(f"{name}, on {size} bytes:\n{launch.tail(6)}")
                return True
    return False


def check(case):
    is_filled = shows(case, "ising-1m", ["-n", 2], "No space left")
    is_refused = shows(case, "ising-200k", ["-n", 8, "--machines", 8], "too little disk")
    return not (is_filled or is_refused)


harness.main(check)
