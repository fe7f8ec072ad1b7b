"""`pauli` jobs that are cut in each pass, or that get the least memory that they are said to need, or less."""

import re
import time
from signal import SIGKILL

from case import Case
from faults import suspended
from launch import Launch, send
from record import COMMIT, RESUME, logged, of_kind

CUTS = 12
PASSES = re.compile(rb"stage build|stage pruning|stage replay|propagator")


def least_budget(case: Case, options: str) -> int:
    pace = f"--commit-every {case.pace}" if case.pace else ""
    return int(case.output(f"plan job.json -n {case.processes} {pace} {options}")["peak_rss_bytes"])


def note_image(case: Case) -> None:
    """Notes the pass that the newest image was cut in, by the last region that the index names."""
    names = [name for index in case.folder.glob("state/machine-0/index") for name in PASSES.findall(index.read_bytes())]
    case.recorder.add("image", of=names[-1].decode() if names else "none")


def any_rounds(case: Case, count: int) -> list[int]:
    """Every other one lies in the last quarter, since the replays have few rounds."""
    rounds = of_kind(case.recorder.events, "calm")[-1]["result"]["rounds"]
    return sorted(case.random.randint(1 + number % 2 * rounds * 3 // 4, rounds) for number in range(count))


def creep(case: Case, launch: Launch, round_: int) -> bool:
    """Holds a rank back, so that the job cannot outrun its commits, until one reaches this round. False if it ends.

    At the default pace there are too few commits to go by, so it stops after a random share of the job.
    """
    seen, bursts, held = len(case.recorder.events), case.random.uniform(1, 50 * case.calm_s), list[int]()

    def has_arrived() -> bool:
        nonlocal bursts, held
        held = held or [rank.pid for rank in launch.ranks()[:1]]
        with suspended(held):
            time.sleep(0.01)
        fresh = case.recorder.events[seen:]
        if not case.pace:
            bursts -= bool(held)
            return bursts < 0
        return any(int(reached) >= round_ for _, reached in logged(fresh, COMMIT) + logged(fresh, RESUME))

    case.wait(f"round {round_}", lambda: launch.has_ended() or has_arrived())
    return not launch.has_ended()


def stages(case: Case) -> None:
    """Walks through a job with many points. A launch with the least budget may find a wide pass under way."""
    options = f"--dir state --machines {case.any_machines()} --count count"
    least = f"--memory {least_budget(case, options)}"
    for round_ in any_rounds(case, CUTS):
        launch = case.start(f"{options} {case.random.choice(['', '', least])}")
        if not creep(case, launch, round_):
            break
        if case.random.random() < (0.3 if case.pace else 0.8):
            case.stop("SIGTERM", launch)
        else:
            case.kill("kill everything", [launch])
        note_image(case)
    else:
        launch = case.start(options)
    case.finish([launch])


def tight(case: Case) -> None:
    """The count may come from another P. A restore must fit the budget too, so ranks are killed."""
    counted_at = case.random.choice([None, None, 1, 3, 8, case.processes])
    count = "--count count" if counted_at else ""
    if counted_at:
        case.output(f"plan job.json -n {counted_at} {count}")
    least = least_budget(case, count)
    for number, budget in enumerate([least, least - 4096, int(least * case.random.uniform(0.6, 1))]):
        case.recorder.add("afresh")
        launch = case.start(f"--dir state-{number} --memory {budget} {count}")
        case.recorder.add("budget", launch=launch.launcher.pid, bytes=budget, least=least)
        for round_ in any_rounds(case, 4):
            if creep(case, launch, round_) and (ranks := launch.ranks()):
                case.recorder.add("fault", name="kill a rank")
                send([case.random.choice(ranks).pid], SIGKILL)
        case.wait("the launcher's exit", launch.has_ended)
        # A count from another P gives only a bound, so less may do.
        may_fit = counted_at not in (None, case.processes) and launch.launcher.returncode == 0
        launch.finish(0 if budget == least or may_fit else 3)


def regrown(case: Case) -> None:
    """Each launch has another P, and the least budget that a new job would need there."""
    for round_ in [*any_rounds(case, 3), None]:
        case.processes = case.random.choice([1, 2, 3, 5, 8, 16, 66])
        case.run_calmly(case.processes)
        case.recorder.add("resize")
        least = least_budget(case, "")
        launch = case.start(f"--dir state --resize --memory {least}")
        case.recorder.add("budget", launch=launch.launcher.pid, bytes=least, least=least)
        if round_ is None or not creep(case, launch, round_):
            break
        case.stop("SIGTERM", launch)
    case.finish([launch])
