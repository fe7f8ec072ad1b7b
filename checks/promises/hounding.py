"""Jobs that are hit again and again, sooner than the phase that they are in would end."""

import time
from signal import SIGKILL

from case import Case
from faults import wait_for_death
from launch import Launch, cpu_seconds, is_alive, send
from record import COMMIT, logged
from saving import MOST_IN_VAIN, attempts_in_vain
from trial import Stuck

# A job that needs this many to get through a few gaps' worth of work is as good as stuck.
MOST_FAULTS = 100


def let_work(case: Case, launch: Launch, gap_s: float) -> list[int]:
    """Returns the ranks once they have used this much more CPU time, which a busy machine does not cut short."""
    case.wait("all ranks", lambda: launch.has_ended() or len(launch.ranks()) == case.processes)
    ranks = [rank.pid for rank in launch.ranks()]
    due = cpu_seconds(ranks) + gap_s

    def is_due() -> bool:
        time.sleep(len(ranks) / 10_000)
        return cpu_seconds(ranks) >= due or not all(map(is_alive, ranks[:1]))

    case.wait(f"{gap_s:.1f} s of work", lambda: launch.has_ended() or is_due())
    return [pid for pid in ranks if is_alive(pid)]


def hound(case: Case, launch: Launch, options: str, gap_s: float, rank_share: float = 1) -> None:
    seen = len(case.recorder.events)
    case.recorder.add("hounded", gap=gap_s)
    for _ in range(MOST_FAULTS):
        ranks = let_work(case, launch, gap_s)
        if launch.has_ended() or not ranks:
            break
        if attempts_in_vain(case.recorder.events[seen:]) > MOST_IN_VAIN:
            raise Stuck("the job got no further")
        if case.random.random() < rank_share:
            case.recorder.add("fault", name="kill a rank")
            send([case.random.choice(ranks)], SIGKILL)
            wait_for_death(ranks)
        else:
            case.kill("kill everything", [launch])
            launch = case.start(options)
    else:
        raise Stuck(f"the job had not ended after {MOST_FAULTS} faults")
    case.finish([launch])


def from_the_start(case: Case) -> None:
    options = f"--dir state --max-restarts {MOST_IN_VAIN}"
    hound(case, case.start(options), options, case.calm_cpu_s / 4)


def in_evaluations(case: Case) -> None:
    options, seen = f"--dir state --max-restarts {MOST_IN_VAIN}", len(case.recorder.events)
    seconds = case.calm["seconds"]
    launch = case.start(options)
    case.wait("the end of the count", lambda: launch.has_ended() or logged(case.recorder.events[seen:], COMMIT))
    hound(case, launch, options, 0.6 * case.calm_cpu_s * min(seconds["evaluations"]) / seconds["total"])


def on_machines(case: Case) -> None:
    options = f"--dir state --max-restarts {MOST_IN_VAIN} --machines {case.random.randint(2, 4)}"
    hound(case, case.start(options), options, case.calm_cpu_s / 3, rank_share=0.6)
