"""Jobs that run short of memory or disk, and are then given more."""

import json
import re

from budgets import least_budget
from case import Case
from faults import small_disk
from launch import Launch
from record import BEGUN, logged, periods

ADVICE = re.compile(r"the smallest (?:budget|P) that would do: (?:--memory )?(\d+\w*)$")


def await_refusal(case: Case, launch: Launch, lacks: str, statuses: tuple[int, ...], keeps: int) -> bool:
    """The next launch must resume from round `keeps` or a later one. False if the job fitted after all."""
    case.wait("the launcher's exit", launch.has_ended)
    status = launch.launcher.returncode
    launch.finish(status if status in statuses else statuses[0])
    if status:
        # A job that lacks disk may be refused before it has ever begun, and then has no work to keep.
        if lacks == "disk" and not logged(periods(case.recorder.events, "case")[-1], BEGUN):
            keeps = 0
        case.recorder.add("refused", launch=launch.number, lacks=lacks, keeps=keeps)
    return bool(status)


def short_memory(case: Case) -> None:
    """A new job runs out on the way, or only at its peak or its verdict. Once it has resumed, a little less may do."""
    least, machines = least_budget(case, ""), case.any_machines()

    def start(folder: str, budget: int) -> Launch:
        launch = case.start(f"--dir {folder} --machines {machines} --memory {budget}")
        case.recorder.add("budget", launch=launch.number, bytes=budget, least=least)
        return launch

    for folder, budget in (("early", int(least * case.random.uniform(0.7, 0.95))), ("late", least - 4096)):
        case.recorder.add("afresh")
        await_refusal(case, start(folder, budget), "memory", (3,), keeps=1)
        if folder == "early":
            await_refusal(case, start(folder, least - 4096), "memory", (3, 0), keeps=1)
        case.finish([start(folder, least)])


def short_disk(case: Case) -> None:
    """The disk grows until the job ends, which it must with the room that `plan` asks for."""
    asked = case.output(f"plan job.json -n {case.processes} --commit-every {case.pace}")["disk_bytes"]
    with small_disk(case.folder / "disk") as resize:
        for share in (case.random.uniform(0.05, 0.15), 0.3, 0.6):
            resize(int(share * asked))
            if not await_refusal(case, case.start("--dir disk/state"), "disk", (3, 75, 0), keeps=1):
                break
        else:
            resize(asked)
            case.finish([case.start("--dir disk/state")])


def advice(case: Case) -> None:
    """A job of known size is refused before it starts, and then gets just what the refusal names."""
    options = "--count count" if case.job["kind"] == "pauli" else ""
    plan = case.output(f"plan job.json -n {case.processes} --commit-every {case.pace} {options}")
    short, seen = int(plan["peak_rss_bytes"] * case.random.uniform(0.7, 0.99)), len(case.recorder.events)
    with case.recorder.expecting(49, "too little memory", says=[r"would do: --memory \d"], never=[BEGUN.pattern]):
        case.finish([case.start(f"--dir state --memory {short} {options}")], 3)
    figures = [figure for _, figure in logged(case.recorder.events[seen:], ADVICE)]
    with small_disk(case.folder / "disk") as resize:
        resize(int(plan["least_disk_bytes"] * case.random.uniform(0.3, 0.95)))
        with case.recorder.expecting(49, "too little disk", says=["too little disk"], never=[BEGUN.pattern]):
            case.finish([case.start(f"--dir disk/state {options}")], 3)
        resize(plan["least_disk_bytes"] + 4096)
        case.finish([case.start(f"--dir disk/state {options}")])
    for figure in figures:
        if figure.isdigit():
            case.processes = int(figure)
            case.run_calmly(case.processes)
        case.recorder.add("afresh")
        case.finish([case.start(f"--dir state-{figure} --memory {short if figure.isdigit() else figure} {options}")])


def late_point(case: Case) -> None:
    """A job with no gradient outgrows its budget at its last point. All before it take the same rounds."""
    *small, _ = case.job["evaluate_at"]
    results = []
    for points in (small[:-1], small):
        (case.folder / "small.json").write_text(json.dumps(case.job | {"evaluate_at": points}))
        results.append(case.output(f"solve small.json -n {case.processes} --no-commit"))
    keeps = (results[1]["rounds"] - results[0]["rounds"]) * (1 + len(small))
    budget = (results[1]["peak_rss_bytes"]["max"] + case.calm["peak_rss_bytes"]["max"]) // 2
    await_refusal(case, case.start(f"--dir state --memory {budget}"), "memory", (3,), keeps)
    case.finish([case.start("--dir state")])
