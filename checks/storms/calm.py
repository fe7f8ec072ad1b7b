"""Many short jobs: against the trusted build, and to the bit across machines, budgets, paces and kills."""

import json
import re
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random

import jobs
from answers import differences

Check = Callable[[str, Path, Path, Path, Path], Iterator[str]]
# The terms and the processes to draw from, by the words of a name.
SIZES = {
    "calm": ([100, 2_000, 20_000, 20_000, 150_000], [1, 1, 2, 3, 4, 5, 7, 8, 12, 16, 19, 33, 40, 67, 70]),
    "calm+wide": ([2_000, 20_000, 150_000, 400_000], [65, 66, 71, 96, 128, 131]),
    "calm+deep": ([2_000, 20_000, 60_000], [1, 2, 3, 4, 8, 16, 33]),
    "calm+large": ([2_000_000], [1, 2, 2, 3]),
}


def draw_job(draw: Random, trusted: Path, folder: Path, sizes: list[int], is_deep: bool = False) -> jobs.Job:
    terms = draw.choice(sizes)
    if draw.random() < 0.1:
        return jobs.synthetic(draw, terms) | {"evaluations": 1}
    job = jobs.sized(trusted, (jobs.deep_circuit if is_deep else jobs.any_circuit)(draw), terms, folder)
    job["evaluate_at"] = [jobs.point(draw, job, draw.choice([0, 0.1, 0.6])) for _ in range(draw.choice([1, 2, 9]))]
    afresh = {"gradient": False, "evaluate_at": job["evaluate_at"][:1], "weights": True}
    extras: list[jobs.Job] = [{"term_values": True}, {"slope_floor": 0}, afresh, afresh | {"max_terms": terms // 2}]
    return job | draw.choice([{}, {}, {}, *extras])


def with_estimate(name: str, job: jobs.Job) -> jobs.Job:
    return job | {"estimate": True, "errors": True} if "estimate" in name and job["kind"] == "pauli" else job


def changed_by_estimate(new: Path, processes: int, job: jobs.Job, answers: str, folder: Path) -> set[str]:
    without = json.loads(jobs.run(new, f"solve JOB -n {processes} --no-commit", jobs.plain(job), folder).stdout)
    pairs = zip(without["evaluations"], json.loads(answers), strict=True)
    return {name for one, other in pairs for name in one if one[name] != other.get(name)}


def kill_at(binary: Path, words: str, round_: int, folder: Path) -> None:
    """Kills a launch once it has reported that round."""
    command = [str(binary), "solve", *words.replace("JOB", "aside.json").split()]
    with subprocess.Popen(command, cwd=folder, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as launch:
        for line in launch.stderr or ():
            if (saved := re.search(r"(?:committed|saved at) round (\d+)", line)) and int(saved[1]) >= round_:
                launch.kill()


def check(name: str, new: Path, trusted: Path, released: Path, folder: Path) -> Iterator[str]:
    draw = Random(name)
    sizes, counts = SIZES[name.split("-")[0].replace("+estimate", "")]
    job = with_estimate(name, draw_job(draw, trusted, folder, sizes, "deep" in name))
    (folder / f"{name}.json").write_text(json.dumps(job))
    processes = draw.choice(counts)
    right = jobs.run(trusted, "solve JOB -n 1 --no-commit", jobs.plain(job), folder)
    answers, rounds = set[str](), 1
    for way in ["ample", "tight", "upgraded"][: 3 - ("estimate" in job)] * (not right.returncode):
        shutil.rmtree(folder / "state", ignore_errors=True)
        words, budget = f"JOB -n {processes} --machines {draw.randint(1, min(processes, 7))} --dir state", None
        words += draw.choice([" --no-commit", ""] if way == "ample" else [" --commit-every 2", " --commit-every 9"])
        if way == "tight":
            plan = jobs.run(new, f"plan {words}".replace(" --dir state", ""), job, folder)
            if plan.returncode:
                yield f"PLAN {words}: {plan.stderr[-400:]}"
                continue
            words += f" --memory {(budget := json.loads(plan.stdout)['peak_rss_bytes'])}"
        for round_ in sorted(
            int(rounds * draw.random() ** 2) for _ in range(["ample", "upgraded", "tight"].index(way))
        ):
            kill_at(released if way == "upgraded" else new, words, round_, folder)
        done = jobs.run(new, f"solve {words}", job, folder)
        if done.returncode:
            yield f"STATUS {done.returncode} {way} {words}: {done.stderr[-400:]}"
            continue
        result = json.loads(done.stdout)
        rounds = result["rounds"]
        answers |= {json.dumps(result["evaluations"])} if way != "upgraded" else set()
        yield from (f"WRONG {way} {words}: {what}" for what in differences(job, result, json.loads(right.stdout)))
        yield from (f"RESTART {way} {words}: {line}" for line in done.stderr.splitlines() if "] restart" in line)
        if budget and result["peak_rss_bytes"]["max"] > budget:
            yield f"MEMORY {words}: {result['peak_rss_bytes']}"
    shutil.rmtree(folder / "state", ignore_errors=True)
    yield from [f"BITS differ at P={processes}"] * (len(answers) > 1)
    if "estimate" in job and answers and (names := changed_by_estimate(new, processes, job, answers.pop(), folder)):
        yield f"BITS of {names} change with the estimate at P={processes}"


def run(check: Check, name: str, binaries: list[Path], folder: Path, seconds: float) -> tuple[int, list[str]]:
    deadline, count, found = time.time() + seconds, 0, list[str]()
    new, trusted, released = binaries
    while time.time() < deadline:
        count += 1
        found += [f"{name}.{count}: {what}" for what in check(f"{name}.{count}", new, trusted, released, folder)]
    return count, found
