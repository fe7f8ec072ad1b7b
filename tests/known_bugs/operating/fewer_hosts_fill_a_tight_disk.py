"""A job on shared storage has the disk that `plan` asks for. It is stopped within an evaluation on eight hosts, and
launched on two, and so on. The ranks' copies fill the disk.

The control keeps its hosts.
"""

import time

import harness


def fills_disk(case, hosts):
    command = ["solve", "job.json", "-n", 8, "--shared-storage", "--dir", "state"]
    launches = [case.start_host(host, hosts, *command) for host in range(hosts)]
    while launches[0].status is None and "committed round" not in launches[0].log:
        time.sleep(0.1)
    time.sleep(1)
    launches[0].process.terminate()
    return "No space left" in "".join(launch.wait().log for launch in launches)


def check(case):
    points = [[0.7 + step / 1000, 1.4] for step in range(3000)]
    case.write("job.json", {**case.example("ising-200k"), "evaluate_at": points})
    plan = case.plan("job.json", "-n", 8, "--machines", 8, "--shared-storage", "--dir", "unused")
    case.disk("state", plan["disk_bytes"])
    if fills_disk(case, 8):
        raise harness.CannotSetUp("the first launch filled the disk")
    # It depends on where in an evaluation the last cut falls.
    is_full = any(fills_disk(case, 8 if case.is_control else hosts) for hosts in [2, 8] * 4)
    print(f"expected: the job goes on\ngot:      {'a full disk' if is_full else 'that'}")
    return not is_full


harness.main(check)
