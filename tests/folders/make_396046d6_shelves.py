"""Makes the stored folders of commit 396046d6 that have shelves or a local save.

Its arguments are those of make_94b79f1.py. It needs `tc`, user namespaces, and that release's `python`.
"""

import functools
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import make_752b25e as maker
import numpy
from make_752b25e import ANGLES, BETWEEN, Json

STOPS: dict[str, maker.Stop] = {"shelved-building": ("build", 0, 0.8), "shelved-between": BETWEEN}
SLOW_LINK = (
    "ip link set lo up mtu 1500 && tc qdisc add dev lo root tbf rate 12mbit burst 32k latency 50ms && "
    'echo 4096 16384 16384 > /proc/sys/net/ipv4/tcp_wmem && exec "$@"'
)


def save_locally(scratch: Path) -> Json:
    """Copies are dear only if they have megabytes, hence an archive. Returns the steps of the save and the commit."""
    shutil.copy(Path(__file__).with_name("rewriting_of_396046d6.py"), scratch / "solver.py")
    # The folder is to name no path of this machine.
    own_paths = [os.path.realpath(sys.executable), sys.base_prefix, sys.prefix, Path(numpy.__file__).parents[1]]
    unlisted = " ".join(f"--output={path}" for path in own_paths)
    words = f"run -n 1 --machines 2 --spares 1 --dir state {unlisted} -- python solver.py"
    command, state = [str(maker.BINARY), *words.split()], scratch / "kept"
    slowed = ["taskset", "-c", str(max(os.sched_getaffinity(0))), "unshare", "-rn", "sh", "-c", SLOW_LINK, "sh"]
    with subprocess.Popen([*slowed, *command], cwd=scratch, stderr=subprocess.PIPE, text=True) as launch:
        assert any("local save of round" in line for line in launch.stderr or [])
        launch.kill()
    time.sleep(1)
    shutil.copytree(scratch / "state", state, ignore=shutil.ignore_patterns("held-by+*"))
    shutil.make_archive(str(maker.OUT / "locally-saved"), "xztar", state)
    (scratch / "enough").touch()
    steps = {}
    for name, lost in [("saved", []), ("committed", ["machine-0"])]:
        shutil.rmtree(scratch / "state")
        shutil.copytree(state, scratch / "state", ignore=shutil.ignore_patterns(*lost))
        steps[name] = int(maker.run(command, scratch, dict(os.environ)))
    return steps


def make_folders(scratch: Path) -> Json:
    folders, options = {}, "-n 2 --count count"
    maker.run([str(maker.BINARY), "plan", str(maker.OUT / "shelved.json"), *options.split()], scratch)
    for name, stop in STOPS.items():
        launch, state = functools.partial(maker.solve, "shelved", options), maker.OUT / name
        maker.store(launch, state, stop, scratch)
        first, second = (maker.resume(launch, state, scratch) for _ in range(2))
        folders[name] = {
            "round": first["resumed_from_round"],
            "seconds": maker.kept(first["seconds"]["evaluations"], second["seconds"]["evaluations"]),
            "evaluations": first["evaluations"],
        }
    return folders | {"locally-saved": save_locally(scratch)}


if __name__ == "__main__":
    maker.OUT.mkdir(exist_ok=True)
    job = maker.ring(9, 12, ANGLES, max_weight=5, min_coefficient=6e-4)
    (maker.OUT / "shelved.json").write_text(json.dumps(job, separators=(",", ":")) + "\n")
    maker.write_list("shelved", make_folders)
