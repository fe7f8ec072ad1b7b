"""Short jobs that are resized in mid-build. Twins of a stopped folder must get the same bits, whatever hits one."""

import json
import shutil
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from random import Random

import jobs
from answers import differences
from calm import draw_job, kill_at, with_estimate

SIZES = [2_000, 20_000, 60_000, 150_000]
# What the logs have said of the resizes so far.
SEEN = Counter[str]()
NEWS = ("goes on after", "starts again", "builds again", "cannot be recovered")


def check(name: str, new: Path, trusted: Path, released: Path, folder: Path) -> Iterator[str]:
    draw = Random(name)
    while (job := draw_job(draw, trusted, folder, SIZES))["kind"] != "pauli":
        pass
    job = with_estimate(name, job)
    (folder / f"{name}.json").write_text(json.dumps(job))
    right = jobs.run(trusted, "solve JOB -n 1 --no-commit --memory 200MiB", jobs.plain(job), folder)
    # A point that is propagated afresh can have a hundred times the terms of the first.
    if right.returncode:
        return
    machines = draw.choice([1, 1, 3, 4])
    sizes = [machines * draw.choice([1, 1, 2]) + draw.choice([0, 0, 1])]
    for _ in range(draw.choice([1, 1, 2, 3])):
        sizes.append(min(70, draw.choice([2 * sizes[-1], 2 * sizes[-1], sizes[-1] + 1, 3 * sizes[-1] + 2])))

    def words(processes: int, state: str) -> str:
        return f"JOB -n {processes} --machines {machines} --dir {state} --resize --commit-every {draw.choice([1, 5])}"

    def early(most: int) -> int:
        return 1 + int(most * draw.random() ** 2)

    for state in ("state", "twin"):
        shutil.rmtree(folder / state, ignore_errors=True)
    ready = jobs.run(new, f"solve JOB -n {sizes[0]} --no-commit", job | {"evaluate_at": []}, folder)
    rounds = json.loads(ready.stdout)["rounds"] // 2
    (folder / "aside.json").write_text(json.dumps(job))
    first = draw.choice([new] * 5 + [new if "estimate" in job else released])
    for processes in sizes[:-1]:
        kill_at(first if processes == sizes[0] else new, words(processes, "state"), early(rounds), folder)
        rounds //= 2
    shutil.copytree(folder / "state", folder / "twin")
    said = f"{sizes} on {machines}" + " from the release" * (first == released)
    calm = jobs.run(new, f"solve {words(sizes[-1], 'twin')}", job, folder)
    SEEN.update(each for each in NEWS if each in calm.stderr)

    budget = ""
    if draw.random() < 0.5:
        plan = jobs.run(new, f"plan JOB -n {sizes[-1]} --machines {machines} --commit-every 1", job, folder)
        budget = f" --memory {json.loads(plan.stdout)['peak_rss_bytes']}"
    for round_ in sorted(early(2 * rounds) for _ in range(draw.randint(1, 3))):
        kill_at(new, words(sizes[-1], "state") + budget, round_, folder)
    lost = draw.choice([[], [], [draw.randrange(machines)]]) * (machines > 1)
    for machine in lost:
        shutil.rmtree(folder / f"state/machine-{machine}")
    hit = jobs.run(new, f"solve {words(sizes[-1], 'state')}{budget}", job, folder)

    answers = set[str]()
    for way, done in (f"{said}, calm", calm), (f"{said}, hit{budget}, lost {lost}", hit):
        if done.returncode:
            yield f"STATUS {done.returncode} {way}: {done.stderr[-600:]}"
            continue
        result = json.loads(done.stdout)
        answers.add(json.dumps(result["evaluations"]))
        yield from (f"WRONG {way}: {what}" for what in differences(job, result, json.loads(right.stdout)))
        yield from (f"RESTART {way}: {line}" for line in done.stderr.splitlines() if "] restart" in line)
    yield from [f"BITS {said}{budget}, lost {lost}"] * (len(answers) > 1)
