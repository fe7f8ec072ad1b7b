"""Four hosts each have the disk that `plan` asks for. One is killed early in a build, and the others take over while
the state is small. It grows until an heir's disk is full, and the job ends instead of waiting for the lost host.

The control kills no host.
"""

import time

import harness

HOSTS = 4


def check(case):
    points = [[0.7 + step / 1000, 1.4] for step in range(3000)]
    case.write("job.json", {**case.example("ising-200k"), "evaluate_at": points})
    job = ["job.json", "-n", 4, "--count", "count"]
    size = case.plan(*job, *harness.place(0, HOSTS))["disk_bytes"]
    disks = [case.disk(f"disk-{host}", size + (64 << 10)) for host in range(HOSTS)]
    first, *_, last = [
        case.start_host(host, HOSTS, "solve", *job, "--timeout", "2s", "--dir", f"{disk}/state")
        for host, disk in enumerate(disks)
    ]
    first.wait_for("started")
    if not case.is_control:
        last.kill()
    deadline = time.monotonic() + 25
    while first.status is None and "cannot take over" not in first.log and time.monotonic() < deadline:
        time.sleep(0.1)
    print(f"host 0, on {size} bytes:\n{first.tail(12)}")
    return "No space left" not in first.log


harness.main(check)
