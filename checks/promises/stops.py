"""SIGTERM to a job that cannot make its last commit."""

import contextlib
import time
from collections.abc import Iterator
from signal import SIGTERM

from connections import established
from faults import SHORT_S, dropping, filtering, on_machines, suspended, wait_for_death
from tampering import HANG, SYNCS, WRITES, tampering
from trial import Trial

# The manual's grace, and time for the signal to spread and the processes to go.
STOP_S = 9 + 3


@contextlib.contextmanager
def flagged(trial: Trial, name: str) -> Iterator[None]:
    (flag := trial.folder / f"{name}-{trial.random.randrange(trial.processes)}").touch()
    yield
    flag.unlink()


def obstacle(trial: Trial, name: str) -> contextlib.AbstractContextManager[None]:
    machine, everyone = trial.random.randrange(trial.machines), range(trial.machines)
    if name in ("busy", "absent"):
        return flagged(trial, name)
    if name in (SYNCS, WRITES):
        return tampering(on_machines(trial, machine), name, HANG)
    if name == "connection":
        return filtering(trial.random.choice(established()).rules("drop"))
    if name == "network":
        return dropping([(a, b) for a in everyone for b in everyone if a != b])
    victims = on_machines(trial, machine) if name == "machine" else [trial.random.choice(trial.launch.ranks())]
    return suspended([victim.pid for victim in victims])


def stops(trial: Trial) -> None:
    anyone = [[rank, machine] for rank in range(trial.processes) for machine in range(trial.machines)]
    words = ["cut off", "stopped", "absent"]
    for name in ("absent", "busy", "rank", "machine", "connection", "network", SYNCS, WRITES):
        if name != "absent":
            trial.start()
            trial.settle()
        trial.recorder.add("fault", name=f"hold up ({name}), and SIGTERM", victims=anyone, words=words, limit=None)
        with obstacle(trial, name):
            if name == "absent":
                trial.start()
            time.sleep(trial.random.choice([SHORT_S, 4 * SHORT_S]))
            pids, start = [process.pid for process in trial.launch.processes()], time.time()
            trial.launch.launcher.send_signal(SIGTERM)
            trial.wait("the launcher's exit", trial.launch.has_ended)
            trial.recorder.add(
                "deadline", statement=32, name=f"SIGTERM ({name})", took=time.time() - start, limit=STOP_S
            )
        trial.finish(75)
        wait_for_death(pids)
    trial.release()
    trial.start()
    trial.finish(0)
