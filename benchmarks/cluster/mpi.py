"""The MPI baseline on the machines: shared memory within each, and TCP between them."""

import json
import shlex
import subprocess
import time
from pathlib import Path

from contenders import Result, RunError, mpi_arguments, mpi_result
from shapes import Job

from .network import SUBNET, Network
from .plan import Plan


def launch_agent(network: Network, folder: Path) -> Path:
    """A script that takes ssh's place: it runs a command in the namespaces of a host."""
    path = folder / "enter"
    cases = "".join(f'{m.name}) exec {shlex.join(m.enter)} sh -c "$*";;\n' for m in network.machines)
    path.write_text(f"#!/bin/sh\nhost=$1\nshift\ncase $host in\n{cases}esac\n")
    path.chmod(0o700)
    return path


def solve(plan: Plan, network: Network, job: Job, folder: Path) -> Result:
    assert plan.mpi
    hosts = folder / "hostfile"
    slots = -(-plan.processes // plan.machines)
    hosts.write_text("".join(f"{machine.name} slots={slots}\n" for machine in network.machines))
    parameters = {
        "plm_rsh_agent": launch_agent(network, folder),
        "orte_tmpdir_base": folder,
        "oob_tcp_if_include": SUBNET,
        "pml": "ob1",
        "btl": "self,vader,tcp",
        "btl_tcp_if_include": SUBNET,
        "btl_vader_eager_limit": 32768,
        "btl_vader_backing_directory": "/dev/shm",
        "mpi_yield_when_idle": 1,
    }
    command = [*network.machines[0].enter, "mpirun", "--allow-run-as-root", "--bind-to", "none"]
    command += ["-np", str(plan.processes), "--hostfile", str(hosts)]
    for name, value in parameters.items():
        command += ["--mca", name, str(value)]
    # Segments that a killed job leaves there then go with the mount namespace.
    subprocess.run(["mount", "-t", "tmpfs", "none", "/dev/shm"], check=True)
    launched = time.monotonic()
    done = subprocess.run([*command, plan.mpi, *mpi_arguments(job, plan.program)], capture_output=True, text=True)
    if done.returncode:
        raise RunError(f"mpirun exited with {done.returncode}:\n{done.stderr[:2000]}")
    result = mpi_result(json.loads(done.stdout))
    result["seconds"]["total"] = time.monotonic() - launched
    return result
