"""Pairings: the example against the reference, and a kernel against the same on a tape."""

import json
import sys
from pathlib import Path

import numpy as np
import pytest

import hashferry
from support import ROOT, command, kill_once, run_ranks

EXAMPLE = ROOT / "examples/python/own_pairs.py"
SOLVERS = Path(__file__).parent / "solvers"


def test_the_example_matches_the_reference(tmp_path: Path) -> None:
    bonds = [(one, other) for one in range(16) for other in (one + 1, one + 4) if other < 16]
    kick = [(f"Z{one} Z{other}", 0) for one, other in bonds if other - one == 4 or other % 4]
    kick += [(f"X{site}", 1) for site in range(16)]
    gates = [{"pauli": pauli, "parameter": 2 * number + half} for number in range(5) for pauli, half in kick]
    job = {"kind": "pauli", "qubits": 16, "gates": gates[::-1], "observable": [{"pauli": "Z10", "coefficient": 1}]}
    job |= {"min_coefficient": 1e-3, "parameters": [0.3, 0.6] * 5, "evaluate_at": [[0.31, 0.61] * 5]}
    (tmp_path / "job.json").write_text(json.dumps(job))
    right = json.loads(command("reference", tmp_path / "job.json", "--json").stdout)
    ended = run_ranks("-n 3", EXAMPLE, 4, 5, 0.3, 0.6, 1e-3, 2)
    assert ended.returncode == 0, ended.stderr
    got, last = json.loads(ended.stdout), right["evaluations"][-1]
    assert got["terms"] == right["terms"]
    assert got["results"][11:] == pytest.approx([last["value"], *last["gradient"]], abs=1e-11, rel=0)


def test_the_example_keeps_its_bits_through_a_kill_and_refuses_a_resize(tmp_path: Path) -> None:
    solver = [EXAMPLE, 4, 4, 0.3, 0.6, 1e-3, 90]
    assert kill_once("point 3 took", *solver) == run_ranks(f"-n 2 --dir {tmp_path}/state", *solver).stdout
    refused = run_ranks(f"-n 3 --resize --dir {tmp_path}/state", *solver)
    assert (refused.returncode, "a resize would lose all of it" in refused.stderr) == (2, True), refused.stderr


WITH_NO_LAYER = """
import sys
import hashferry
import numpy as np

with hashferry.join("no layer") as world:
    kind, stage, linear = sys.argv[1], int(sys.argv[2]), hashferry.LinearHash()
    table = hashferry.Keys(world, "keys", hash=linear)
    heat, everything = table.column("heat", 1.0), lambda: np.arange(len(table))
    world.once(lambda: table.insert_own(np.arange(64)))
    if kind == "tape":
        pairs = hashferry.PairTape(world, "pairs", linear, has_idle_terms=False)
        calls = [lambda: pairs.compile(table, everything, everything), lambda: pairs.forward(heat, kernel=None)]
    elif kind == "kernel":
        pairs = hashferry.KernelPairing(world, name="pairs", has_idle_terms=False)
        step = lambda end: lambda: world.once(lambda: end(table.keys(), everything()))
        calls = [step(pairs.start), step(pairs.finish)]
    else:
        (circuit := hashferry.Circuit(1, 0)).term(1, 0.5)
        pairs = hashferry.Pairing(world, circuit, name="pairs")
        calls = [lambda: world.once(lambda: pairs.finish(table.keys(), everything(), heat.values))]
    for call in calls[:stage]:
        call()
    world.checkpoint()
"""


@pytest.mark.parametrize(("kind", "stages"), [("tape", 3), ("kernel", 3), ("rotations", 2)])
def test_one_with_no_layer_is_empty_only_until_it_is_started(kind: str, stages: int, tmp_path: Path) -> None:
    (program := tmp_path / "solver.py").write_text(WITH_NO_LAYER)
    for stage in range(stages):
        first = run_ranks(f"-n 2 --dir {tmp_path}/{stage}", program, kind, stage)
        assert first.returncode == 0, first.stderr
        resized = run_ranks(f"-n 3 --resize --dir {tmp_path}/{stage}", program, kind, stage)
        is_refused = "and so is a pairing" in resized.stderr
        assert (resized.returncode, is_refused) == ((2, True) if stage else (0, False)), resized.stderr


@pytest.mark.parametrize("way", ["own", "declared"])
def test_a_kernel_gives_what_it_does_on_a_tape_and_resumes(way: str) -> None:
    solver = [SOLVERS / "kernel_pairing.py", way]
    ended, right = run_ranks("-n 3", *solver), run_ranks("-n 2", SOLVERS / "pairing.py")
    assert ended.returncode == 0, ended.stderr
    assert json.loads(ended.stdout) == pytest.approx(json.loads(right.stdout), abs=1e-12, rel=0)
    rehearsed = command("test-resume", "-n", 2, "--every", 7, "--", sys.executable, *solver)
    assert rehearsed.stdout.startswith("the result is the same"), rehearsed.stderr


def test_wrong_arguments_leave_the_pairing_as_it_was() -> None:
    def solver(world: hashferry.World) -> None:
        circuit, keys = hashferry.Circuit(1, 1), np.array([1], np.uint64)
        circuit.term(1, 0.5)
        pairing = hashferry.Pairing(world, circuit)
        with pytest.raises(hashferry.UsageError, match="has taken this circuit"):
            hashferry.Pairing(world, circuit)
        with pytest.raises(ValueError, match="must be finished"):
            pairing.evaluate_some([0.1])
        with pytest.raises(ValueError, match="each has had its layer"):
            pairing.add(1, keys)
        with pytest.raises(ValueError, match="1 slots need as many worths"):
            pairing.finish(keys, np.array([0]), [1, 2])
        with pytest.raises(ValueError, match="go together"):
            pairing.finish(keys, np.array([0]), [3], point=[0.1])
        with pytest.raises(hashferry.UsageError, match="has another name too"):
            world.safe_point({"one": pairing, "two": pairing})
        pairing.finish(keys, np.array([0]), [3], point=[0.1], values=[0.5])
        with pytest.raises(ValueError, match="not finite"):
            pairing.evaluate_some([np.nan])
        while (answer := pairing.evaluate_some([0.2])) is None:
            pass
        assert (answer[0], list(answer[1])) == (1.5, [0])

    hashferry.run_in_threads(1, solver)
