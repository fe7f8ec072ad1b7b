"""What faults cost at the default timeout and pace."""

import time
from signal import SIGKILL

from faults import announce, on_machines, suspended, until_named, wait_for_death
from launch import send
from record import COMMIT
from trial import Trial

TAKEOVER_S, KILLS, KILL_GAP_S = 4.0, 12, 3.0


def takeover(trial: Trial) -> None:
    """One fault a launch, since each silence lengthens the wait for the next."""
    for machine in (0, trial.random.randrange(1, trial.machines)):
        trial.start()
        trial.settle()
        victims = on_machines(trial, machine)
        announce(trial, f"freeze machine {machine}", victims, ["cut off"], TAKEOVER_S + 2)
        start = time.time()
        with suspended([victim.pid for victim in victims]):
            with until_named(trial):
                pass
            took = time.time() - start
            trial.recorder.add("deadline", statement=37, name="a take-over", took=took, limit=TAKEOVER_S + 2)
            trial.wait_for_progress()
            announce(trial, "kill everything", trial.launch.processes(), ["dead"])
            wait_for_death(trial.launch.kill())
        trial.finish(-SIGKILL)
    trial.release()
    trial.start()
    trial.finish(0)


def harried(trial: Trial) -> None:
    """More kills than `--max-restarts`, and more often than the usual commits."""
    trial.start(max_restarts=10)
    trial.settle()
    for _ in range(KILLS):
        victim = trial.random.choice(trial.launch.ranks())
        announce(trial, f"kill rank {victim.rank}", [victim], ["dead"], 2)
        with trial.recorder.expecting(38, f"a kill every {KILL_GAP_S:.0f} s", says=[COMMIT.pattern]):
            send([victim.pid], SIGKILL)
            time.sleep(KILL_GAP_S)
        trial.wait("ranks", trial.launch.ranks)
    trial.release()
    trial.finish(0)
