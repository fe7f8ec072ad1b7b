"""Jobs with no gradient, checks, pools and growth on native ranks, held against a state vector."""

import json
import os
from pathlib import Path

import numpy as np
import pytest
from scipy.stats import spearmanr

import hashferry
from hashferry import PauliJob
from support import command, exact_value, kill_a_rank

STEP = [{"pauli": f"X{qubit}", "parameter": 0} for qubit in range(8)]
STEP += [{"pauli": f"Z{qubit} Z{(qubit + 1) % 8}", "parameter": 1} for qubit in range(8)]


def ring(steps: int, **fields: object) -> dict:
    return {
        "kind": "pauli",
        "qubits": 8,
        "initial_state": [2, 3],
        "observable": [{"pauli": "Z3", "coefficient": 1.0}],
        "gates": STEP * steps,
        "parameters": [0.6, 0.9],
        **fields,
    }


def test_a_job_grows_through_kills_and_has_the_value_of_every_step() -> None:
    exact = [exact_value(ring(steps), [0.6, 0.9]) for steps in range(8)]
    with PauliJob(ring(0, gradient=False), 3) as job:
        values = [job.evaluate().value]
        for step in range(1, 8):
            if step in (3, 6):
                kill_a_rank(job)
            values.append(job.grow(STEP).value)
        with pytest.raises(ValueError, match=r"at grow\[0\].pauli: qubit 8 is out of range"):
            job.grow([{"pauli": "X8", "angle": 1}])
        assert job.evaluate([0.2, 0.0]).value == pytest.approx(exact_value(ring(7), [0.2, 0.0]), abs=1e-12)
        # A Clifford gate that is not undone changes every generator, so this one starts again.
        flipped = job.grow([{"gate": "x", "qubits": [3]}], at="start")
        assert flipped.value == pytest.approx(exact_value(ring(7, initial_state=[2]), [0.6, 0.9]), abs=1e-12)
        with pytest.raises(hashferry.UsageError, match="no gradient"):
            job(job.parameters)
    assert job.summary["restarts"] == 2
    assert values == pytest.approx(exact, abs=1e-12)

    with PauliJob(ring(7, gradient=False, preparation=[], values_of_last=[16 * steps for steps in range(8)]), 2) as job:
        result = job.evaluate()
    assert result.values == pytest.approx(exact, abs=1e-12)
    assert result.dropped < 1e-7


def test_a_pool_has_the_slopes_of_a_state_vector_through_a_kill() -> None:
    pool = [{"Y3": 1.0}, {"X3 Y4": 0.5, "Y3 X4": -0.5}, {"Z3": 1.0}, {"Z1 Y2 X3 X4": 2.0}, {}]
    terms = [[{"pauli": string, "coefficient": number} for string, number in sums.items()] for sums in pool]
    gates = [*STEP, {"pauli": "Y2", "angle": 0.7}, {"pauli": "Y3", "angle": 0.4}, {"pauli": "Y4", "angle": 1.1}] * 4

    def value(candidate: dict[str, float], angle: float) -> float:
        first = [{"pauli": string, "angle": angle * number} for string, number in candidate.items()]
        return exact_value(ring(4, gates=first + gates), [0.5, 0.4])

    with PauliJob(ring(4, gates=gates, gradient=False, preparation=[], pool=terms), 3) as job:
        kill_a_rank(job)
        slopes = job.evaluate([0.5, 0.4]).slopes
    assert job.summary["restarts"] == 1
    assert np.count_nonzero(np.abs(slopes) > 1e-3) == 3
    assert slopes == pytest.approx([(value(own, 1e-5) - value(own, -1e-5)) / 2e-5 for own in pool], abs=1e-8)


def test_a_check_follows_the_true_error_through_a_kill() -> None:
    points = np.random.default_rng(1).uniform(0.1, 1.5, (30, 2))
    exact = np.array([exact_value(ring(6), point) for point in points])
    drifts, errors, dropped, fresh_errors = [], [], [], []
    for least in (3e-2, 3e-3, 3e-4):
        with PauliJob(ring(6, check=True, min_coefficient=least, parameters=[0.3, 0.3]), 2) as job:
            own = job.evaluate()
            kill_a_rank(job)
            results = [job.evaluate(point) for point in points]
            assert job.evaluate_all(points[:9])[0].tolist() == [result.value for result in results[:9]]
        assert job.summary["restarts"] == 1
        assert own.value == pytest.approx(own.fresh_value, abs=1e-12)
        drifts += [abs(result.value - result.fresh_value) for result in results]
        dropped += [result.dropped for result in results]
        errors.extend(np.abs([result.value for result in results] - exact))
        fresh_errors.extend(np.abs([result.fresh_value for result in results] - exact))
    assert spearmanr(drifts, errors).statistic > 0.9
    # The dropped norm knows nothing of the state, so it ranks cut-offs better than points, and errs on the safe side.
    assert spearmanr(dropped, fresh_errors).statistic > 0.69
    assert (np.array(fresh_errors) < dropped).all()
    assert (np.diff(np.median(np.reshape([dropped, fresh_errors], (2, 3, -1)), axis=2)) < 0).all()


def test_the_command_line_prints_what_the_reference_does_and_plan_writes_no_operator(tmp_path: Path) -> None:
    def run(*words: object, **fields: object) -> dict:
        (tmp_path / "job.json").write_text(json.dumps(ring(4, min_coefficient=1e-3, **fields)))
        return json.loads(command(*words, tmp_path / "job.json", "--json").stdout)

    for fields in ({"check": True}, {"gradient": False, "preparation": [], "values_of_last": [20]}):
        found, expected = (run(*words, evaluate_at=[[1, 0.2]], **fields) for words in (["solve", "-n2"], ["reference"]))
        assert (found["terms"], found["pairs"]) == (expected["terms"], expected["pairs"])
        for own, right in zip(found["evaluations"], expected["evaluations"], strict=True):
            errors = [f"{name}_error" for name in right if name != "dropped"]
            assert all(own.pop(name) for name in [*errors, "kept", "accuracy"])
            own.pop("growth", None)
            assert list(own) == list(right)
            assert np.hstack(list(own.values())) == pytest.approx(np.hstack(list(right.values())), abs=1e-10)

    folder = tmp_path / "terms"
    written = {"gradient": False, "operator": {"folder": str(folder), "above": 1e-3}}
    assert run("plan", "-n2", **written)["fits"] and not folder.exists()
    assert run("solve", "-n2", **written)["terms"] == sum(map(len, hashferry.operator_parts(folder)))
    (folder / "terms-1-of-2.npy").unlink()
    with pytest.raises(hashferry.InputError, match="lacks terms-1-of-2"):
        hashferry.operator_parts(folder)
    left = (folder / "terms-0-of-2.npy").read_bytes()
    assert run("solve", "-n3", **written)["terms"] == sum(map(len, hashferry.operator_parts(folder)))
    (folder / "terms-0-of-2.npy").write_bytes(left)
    with pytest.raises(hashferry.InputError, match=r"runs on \[2, 3\] processes"):
        hashferry.operator_parts(folder)


def test_a_script_says_whether_it_repeats_a_folders_steps_or_adds_to_them(tmp_path: Path) -> None:
    fields, exact = ring(0, gradient=False), [exact_value(ring(steps), [0.6, 0.9]) for steps in range(1, 7)]
    with PauliJob(fields, 2, dir=tmp_path) as job:
        first = [job.grow(STEP) for _ in range(3)]
    with PauliJob(ring(3, gradient=False), 2) as whole:
        assert (job.terms, job.pairs) == (job.summary["terms"], job.summary["pairs"]) == (whole.terms, whole.pairs)
    with PauliJob(fields, 2, dir=tmp_path) as job:
        assert (job.steps, job.terms, job.evaluate()) == (3, whole.terms, first[2])
    with PauliJob(fields, 2, dir=tmp_path) as job:
        with pytest.raises(ValueError, match=r"repeats them or adds to them.*continue_from"):
            job.grow(STEP)
        job.continue_from(0)
        assert (job.steps, job.evaluate().value) == (0, -1)
        again = []
        while job.steps < 4:
            again.append(job.grow(STEP))
    assert again[:3] == first

    with PauliJob(fields, 2, dir=tmp_path) as job:
        missing = 6 - job.steps
        with pytest.raises(ValueError, match=r"repeats them or adds to them.*continue_from"):
            job.grow(STEP)
        job.continue_from(job.steps)
        again += [job.grow(STEP) for _ in range(missing)]
    assert [result.steps for result in again] == [1, 2, 3, 4, 5, 6]
    assert [result.value for result in again] == pytest.approx(exact, abs=1e-12)


def test_a_reader_gets_one_whole_operator_or_an_error(tmp_path: Path) -> None:
    fields = ring(0, gradient=False, operator={"folder": str(tmp_path)})
    one = tmp_path / "terms-1-of-3.npy"
    with PauliJob(fields, 3) as job:
        early_name, early_file = job.operator, one.read_bytes()
        parts = hashferry.operator_parts(tmp_path, early_name)
        assert sorted(map(len, parts)) == [0, 0, 1] and np.concatenate(parts)["coefficient"].tolist() == [1.0]
        job.grow(STEP * 2)
    parts = hashferry.operator_parts(tmp_path, job.operator)
    assert sum(map(len, parts)) == job.terms and np.array_equal(np.load(one), parts[1])
    del parts
    with pytest.raises(hashferry.InputError, match="a later answer or another job"):
        hashferry.operator_parts(tmp_path, early_name)
    one.write_bytes(one.read_bytes()[:-1])
    with pytest.raises(hashferry.InputError, match=r"terms-1-of-3\.npy is damaged"):
        hashferry.operator_parts(tmp_path)
    one.write_bytes(early_file)
    with pytest.raises(hashferry.InputError, match="mixes the files of different answers"):
        hashferry.operator_parts(tmp_path)


@pytest.mark.filterwarnings("error::UserWarning")
def test_no_flipped_bit_of_an_operator_passes(tmp_path: Path) -> None:
    with PauliJob(ring(1, gradient=False, operator={"folder": str(tmp_path)}), 1) as job:
        assert len(hashferry.operator_parts(tmp_path)[0]) == job.terms
    path = tmp_path / "terms-0-of-1.npy"
    good = path.read_bytes()
    for bit in range(8 * len(good)):
        path.write_bytes((int.from_bytes(good, "little") ^ 1 << bit).to_bytes(len(good), "little"))
        with pytest.raises(hashferry.InputError, match="is damaged"):
            hashferry.operator_parts(tmp_path)
    with pytest.raises(hashferry.InputError, match="cannot be read"):
        hashferry.operator_parts(tmp_path / "missing")


def test_parts_hold_no_descriptors_and_stay_mapped_while_a_view_lives(tmp_path: Path) -> None:
    PauliJob(ring(3, gradient=False, operator={"folder": str(tmp_path)}), 3).close()
    parts = hashferry.operator_parts(tmp_path)
    rank = np.argmax(list(map(len, parts)))
    expected = np.load(tmp_path / f"terms-{rank}-of-3.npy")["coefficient"]
    assert not any(str(tmp_path) in os.path.realpath(link) for link in Path("/proc/self/fd").iterdir())
    view = parts[rank]["coefficient"]
    del parts
    assert Path("/proc/self/maps").read_text().count(str(tmp_path)) == 1
    assert len(view) and np.array_equal(view, expected) and not view.flags.writeable
    del view
    assert str(tmp_path) not in Path("/proc/self/maps").read_text()
