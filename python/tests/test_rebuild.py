"""Building again on the same ranks, held against jobs that were built there."""

import json
import os
import re
import signal
import subprocess
from pathlib import Path

import numpy as np
import pytest

import hashferry
from hashferry import PauliJob
from support import Leashed, kill_a_rank, ranks

# More parameters than a rank keeps in memory, so that it reads them from the requests.
STRINGS = [string for q in range(7) for string in (f"X{q}", f"Z{q} Z{(q + 1) % 7}", f"Y{q}")] * 4
POINTS = [size * np.random.default_rng(4).uniform(-1, 1, len(STRINGS)) for size in (0.3, 0.1, 0.7, 0.5)]


def fields(point: np.ndarray, **more: object) -> dict:
    gates = [{"pauli": string, "parameter": number} for number, string in enumerate(STRINGS)]
    job = {"kind": "pauli", "qubits": 7, "observable": [{"pauli": "Z3", "coefficient": 1}], "gates": gates}
    return job | {"parameters": point.tolist(), "min_coefficient": 1e-4, **more}


def answer(job: PauliJob) -> tuple:
    result = job.evaluate(POINTS[-1])
    return job.terms, job.pairs, job.parameters.tolist(), result.value, result.fresh_value, result.gradient.tolist()


def built_at(point: np.ndarray, **more: object) -> tuple:
    with PauliJob(fields(point, **more), 3) as job:
        return answer(job)


@pytest.mark.parametrize(
    ("more", "options"),
    [({}, []), ({}, ["--no-commit"]), ({"check": True, "slope_floor": 0.05}, ["--commit-every=3", "--machines=3"])],
)
def test_each_build_has_the_bits_of_a_new_job_through_kills(more: dict, options: list[str]) -> None:
    high, none = {"slope_floor": 0.3}, {"slope_floor": 0}
    moves = [(POINTS[1], high), (POINTS[1], {}), (POINTS[0], high), (POINTS[0], none)]
    expected = [built_at(point, **more | floor) for point, floor in moves]
    assert len({terms for terms, *_ in expected}) == len(moves)
    with PauliJob(fields(POINTS[0], **more), 3, options=options) as job:
        for number, (point, floor) in enumerate(moves):
            if number == 2:
                kill_a_rank(job)
            job.rebuild(point, **floor)
            if number == 0:
                kill_a_rank(job)
            assert answer(job) == expected[number]
    assert job.summary["restarts"] == 2


def test_a_folder_that_holds_another_build_still_answers_for_the_job(tmp_path: Path) -> None:
    own, moved = built_at(POINTS[0]), built_at(POINTS[2])
    for goes_back in False, False, True, True:
        with PauliJob(fields(POINTS[0]), 3, dir=tmp_path / "state") as job:
            assert job.terms == own[0] and (not goes_back or answer(job) == own)
            job.rebuild(POINTS[2])
            assert answer(job) == moved
    (tmp_path / "job.json").write_text(json.dumps(fields(POINTS[0], evaluate_at=[])))
    words = [hashferry.executable(), "solve", tmp_path / "job.json", "-n3", "--json", "--dir", tmp_path / "state"]
    result = json.loads(subprocess.check_output(words))
    with PauliJob(fields(POINTS[0]), 3) as job:
        assert (result["terms"], result["evaluations"][0]["value"]) == (own[0], job(POINTS[0])[0])


def test_lines_that_wait_together_keep_their_builds_and_bad_ones_change_nothing(tmp_path: Path) -> None:
    point, far = POINTS[-1].tolist(), POINTS[2].tolist()
    bad = [{"build": [1.0]}, {"build": point, "slope_floor": -1}, {"build": point, "floor": 1}, {"build": 3}]
    lines = [point] * 5 + [{"build": point}, {"build": far}, *bad] + [point] * 9
    (tmp_path / "job.json").write_text(json.dumps(fields(POINTS[0])))
    words = [hashferry.executable(), "solve", tmp_path / "job.json", "-n3", "--points=-"]
    output = subprocess.check_output(words, input="".join(json.dumps(line) + "\n" for line in lines), text=True)
    _, *replies = map(json.loads, output.splitlines())
    own, moved = built_at(POINTS[0]), built_at(POINTS[2])
    assert [reply.get("value") for reply in replies] == [own[3]] * 5 + [None] * 6 + [moved[3]] * 9
    assert replies[6] == {"built": True, "terms": moved[0], "pairs": moved[1]}
    causes = ["has length 1", "cannot be negative", "floor", "at build"]
    assert all(cause in reply["error"] for cause, reply in zip(causes, replies[7:11], strict=True))


@pytest.mark.parametrize("machines", [1, 3])
def test_a_kill_within_a_build_resumes_it_and_each_line_gets_one_reply(tmp_path: Path, machines: int) -> None:
    point, deep = POINTS[-1].tolist(), fields(POINTS[0])
    (tmp_path / "job.json").write_text(json.dumps(deep | {"gates": 4 * deep["gates"]}))
    lines = [{"build": POINTS[2].tolist(), "slope_floor": 0.3}, *[point] * 5, {"build": point}, point]
    text = "".join(json.dumps(line) + "\n" for line in lines)
    words = [hashferry.executable(), "solve", tmp_path / "job.json", "-n3", "--points=-", f"--machines={machines}"]
    expected = subprocess.check_output(words, input=text, text=True).splitlines()
    assert len(expected) == 1 + len(lines)

    def commits() -> list[int]:
        return [int(number) for number in re.findall(r"committed round (\d+)\n", job.log())]

    with Leashed([*words, "--commit-every=4", "--json"]) as job:
        job.run_until(lambda: job.output().endswith("\n") and commits())
        ready, victim, own_rounds = job.output(), ranks(job.launcher.pid)[1], commits()[0]
        job.launcher.stdin.write(text)
        job.launcher.stdin.flush()
        job.run_until(lambda: commits()[-1] > own_rounds + 20)
        reached = commits()[-1]
        os.kill(victim, signal.SIGSTOP)
        assert job.output() == ready, "the build had ended"
        os.kill(victim, signal.SIGKILL)
        *replies, last = job.finish().splitlines()
    assert replies == expected
    assert json.loads(last)["restarts"] == 1 and json.loads(last)["resumed_from_round"] >= reached


def test_a_build_that_outgrows_the_budget_raises_and_leaves_the_job_and_its_folder_usable(tmp_path: Path) -> None:
    # Each gate doubles the terms, unless its angle is 0.
    gates = [{"pauli": f"X0 X{site}", "parameter": 0} for site in range(1, 20)]
    job = fields(np.zeros(1), qubits=20, observable=[{"pauli": "Z0", "coefficient": 1}], gates=gates, slope_floor=0)
    for _ in range(2):
        with PauliJob(job, 1, memory="8MiB", dir=tmp_path) as small:
            assert (small.terms, small([0.0])[0]) == (1, 1)
            with pytest.raises(hashferry.BudgetError):
                small.rebuild([np.pi / 4])
            assert (small.terms, small.parameters.tolist(), small([0.0])[0]) == (1, [0], 1)
        assert small.summary["restarts"] == 0
    with pytest.raises(hashferry.BudgetError), PauliJob(job, 1, memory="8MiB") as small:
        small.rebuild([np.pi / 4])


def test_a_step_that_outgrows_the_budget_raises_and_the_job_grows_on() -> None:
    job = {"kind": "pauli", "qubits": 24, "observable": [{"pauli": "Z0", "coefficient": 1}], "gates": []}
    with PauliJob({**job, "gradient": False}, 1, memory="8MiB") as small:
        with pytest.raises(hashferry.BudgetError, match="does not fit in memory"):
            small.grow([{"pauli": f"X0 X{site}", "angle": 0.7} for site in range(1, 24)])
        assert small.grow([{"pauli": "X0", "angle": 0.5}]).value == pytest.approx(np.cos(0.5)) and small.steps == 1
