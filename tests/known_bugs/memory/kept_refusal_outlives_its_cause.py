"""Host 1 has too little memory for a line. Once it has enough, the same file still gets that line's old refusal.

The control removes DIR/answers between the launches.
"""

import os

from common import CannotSetUp, kicked_ring, main

SOLVE = "solve job.json -n 2 --hosts 127.0.20.1,127.0.20.2 --port 25400 --secret-file secret --points lines"


def launch(case, *budgets):
    hosts = [
        case.start(*SOLVE.split(), "--machine", host, "--dir", f"disk-{host}", "--memory", budget)
        for host, budget in enumerate(budgets)
    ]
    for host in hosts:
        host.wait()
    return hosts[0]


def check(case):
    case.write("job.json", kicked_ring(16, 9, [0.1, 0.5], gradient=False, preparation=[]))
    case.write("secret", "0123456789abcdef0123")
    os.chmod(case.path("secret"), 0o600)
    case.write("lines", "[0.1, 0.5]\n[0.8, 0.8]\n[0.2, 0.5]\n")
    first = launch(case, "500MiB", "10MiB")
    if "out_of_memory" not in first.output:
        raise CannotSetUp(first.tail())
    if case.is_control:
        os.remove(case.path("disk-0/answers"))
    second = launch(case, "500MiB", "500MiB")
    print(f"status {second.status}:\n{second.output}")
    return second.status == 0


main(check)
