"""`pauli` jobs that are cut in each pass, or that get the least memory that they are said to need, or less."""

import itertools
import json
import re
import shutil
import time
from signal import SIGKILL

from case import Case
from faults import suspended
from launch import Launch, send
from record import COMMIT, RESUME, logged, of_kind, reached
from talk import Talk

CUTS = 12
PASSES = re.compile(rb"travelling build|stage pruning|stage replay|propagator")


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
        return any(each >= round_ for each in reached(fresh))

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


def squeeze(case: Case, counted_at: int | None, kills: int) -> None:
    """Whatever count a launch is given, its verdict must be that of a count at its own P.

    A count that is resumed is judged on what it has left to build, so less may do then. Each budget that is too
    small is therefore tried undisturbed too.
    """
    least = least_budget(case, "")
    budgets = [least, least - 4096, int(least * case.random.uniform(0.6, 1))]
    if counted_at:
        case.output(f"plan job.json -n {counted_at} --count first-count")
        shutil.copy(case.folder / "first-count", case.folder / "count")
        pace = f"--commit-every {case.pace}" if case.pace else ""
        plan = case.output(f"plan job.json -n {case.processes} {pace} --count count")
        case.recorder.add("estimate", plan=plan, least=least)
        budgets += [plan["peak_rss_bytes"]] * (plan["peak_rss_bytes"] != least)
    launches = [(budget, kills) for budget in budgets] + [(budget, 0) for budget in budgets if kills and budget < least]
    for number, (budget, faults) in enumerate(launches):
        if counted_at:
            shutil.copy(case.folder / "first-count", case.folder / "count")
        seen = len(case.recorder.events)
        case.recorder.add("afresh")
        launch = case.start(f"--dir state-{number} --memory {budget}" + " --count count" * bool(counted_at))
        case.recorder.add("budget", launch=launch.number, bytes=budget, least=least)
        # A restore must fit the budget too.
        for round_ in any_rounds(case, faults):
            if creep(case, launch, round_) and (ranks := launch.ranks()):
                case.recorder.add("fault", name="kill a rank")
                send([case.random.choice(ranks).pid], SIGKILL)
        case.wait("the launcher's exit", launch.has_ended)
        count = itertools.takewhile(lambda event: not logged([event], COMMIT), case.recorder.events[seen:])
        may_fit = bool(logged(list(count), RESUME)) and launch.launcher.returncode == 0
        launch.finish(0 if budget >= least or may_fit else 3)


def tight(case: Case) -> None:
    squeeze(case, case.random.choice([None, None, 1, 3, 8, case.processes]), kills=4)


def estimates(case: Case) -> None:
    squeeze(case, case.random.choice([1, 2]), kills=0)


def queue(case: Case) -> None:
    """All points are waiting from the start, and the budget is the one that `plan` asks for."""
    pool, least = [case.job["parameters"], *case.job["evaluate_at"]], least_budget(case, "")
    asked = case.random.choices(range(len(pool)), k=case.random.randint(16, 40))
    (case.folder / "points").write_text("".join(json.dumps(pool[point]) + "\n" for point in asked))
    launch = case.start(f"--dir state --points points --memory {least}")
    case.recorder.add("stream", launch=launch.number, asked=asked)
    case.recorder.add("budget", launch=launch.number, bytes=least, least=least)
    case.finish([launch])


def peaks(case: Case) -> None:
    """The build sets the peak, and the attempt after the kill only replays."""
    talk = Talk(case, case.start(f"--dir state --points - --machines {case.any_machines()}"))
    talk.hear()
    case.recorder.add("peak", launch=talk.launch.number, bytes=talk.launch.peak_bytes())
    victims = [each for each in talk.launch.processes() if each.rank is not None or case.random.random() < 0.3]
    victim = case.random.choice(victims)
    case.recorder.add("fault", name=f"kill {victim}")
    send([victim.pid], SIGKILL)
    talk.ask(case.job["evaluate_at"][0])
    talk.end()


def regrown(case: Case) -> None:
    """Each launch has another P, and the least budget that a new job would need there."""
    for round_ in [*any_rounds(case, 3), None]:
        case.processes = case.random.choice([1, 2, 3, 5, 8, 16, 66])
        case.run_calmly(case.processes)
        case.recorder.add("resize")
        least = least_budget(case, "")
        launch = case.start(f"--dir state --resize --memory {least}")
        case.recorder.add("budget", launch=launch.number, bytes=least, least=least)
        if round_ is None or not creep(case, launch, round_):
            break
        case.stop("SIGTERM", launch)
    case.finish([launch])
