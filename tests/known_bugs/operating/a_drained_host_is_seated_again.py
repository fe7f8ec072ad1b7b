"""Three of five hosts are drained at about the same time. One that has been let go is in the next attempt, and the job
restarts for its death.

The control waits for each drain before it asks for the next.
"""

import time

import harness

HOSTS = 5


def drain_three(case, trial):
    """Returns the first host's log."""
    folders = [f"state-{trial}-{host}" for host in range(HOSTS)]
    job = ["solve", "job.json", "-n", HOSTS, "--points", "-", "--timeout", "2s"]
    hosts = [case.start_host(host, HOSTS, *job, "--dir", folder) for host, folder in enumerate(folders)]
    hosts[0].wait_for("committed round")
    time.sleep(trial % 7 / 50)
    drains = []
    for host in (4, 3, 1):
        drains.append(case.start("drain", "--dir", folders[host]))
        if case.is_control:
            drains[-1].wait()
        time.sleep(0.002 * (trial % 40))
    for drain in drains:
        drain.wait()
    log = hosts[0].log
    for host in hosts:
        host.kill()
    return log


def check(case):
    observable, gates = [{"pauli": "Z0", "coefficient": 1}], [{"pauli": "X0", "parameter": 0}]
    fields = {"kind": "pauli", "qubits": 6, "gradient": False, "parameters": [0.3]}
    case.write("job.json", {**fields, "observable": observable, "gates": gates})
    print("expected: no restart")
    for trial in range(2 if case.is_control else 80):
        if "restart 1" in (log := drain_three(case, trial)):
            print(f"got, in trial {trial}:\n{log}")
            return False
    return True


harness.main(check)
