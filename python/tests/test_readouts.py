"""Overlaps, OTOCs, product states, weights and blocks on running ranks, against matrices and against `reference`."""

import functools
import json
import os

import numpy as np
import pytest

import hashferry
from support import command, kill_a_rank

pytestmark = pytest.mark.filterwarnings("ignore::hashferry.AccuracyWarning")

DRAWS = int(os.environ.get("HASHFERRY_DRAWS", "12"))
QUBITS, NAMES = 5, ("overlaps", "otocs", "states", "weights")
PAULIS = np.array([[[1, 0], [0, 1]], [[0, 1], [1, 0]], [[0, -1j], [1j, 0]], [[1, 0], [0, -1]]])
STRINGS = np.array(list(np.ndindex(*[4] * QUBITS)))
MATRICES = np.array([functools.reduce(np.kron, PAULIS[string]) for string in STRINGS])


class Drawn:
    """A job on a few qubits, which may lie in different words of its keys."""

    def __init__(self, seed):
        self.random = random = np.random.default_rng(seed)
        limit = [{}, {"max_weight": 2}, {"max_length": 4}][seed % 3]
        qubits = int(random.choice([QUBITS, 70, 70 if "max_length" in limit else 1100]))
        # The Majoranas of a Pauli string stay few only between neighbours.
        self.places = np.sort(random.choice(qubits, QUBITS, replace=False))
        if "max_length" in limit and qubits > QUBITS:
            self.places = 30 + np.arange(QUBITS)
        gates = [self.entry() for _ in range(16)]
        gates.insert(13, {"gate": "h", "qubits": [int(self.places[1])]})
        vectors = random.normal(size=(10, qubits, 3))
        vectors /= np.linalg.norm(vectors, axis=2, keepdims=True) * random.choice([1, 1.3], (10, 1, 1))
        self.fields = {
            "kind": "pauli",
            "qubits": qubits,
            "observable": self.terms(4),
            "gates": gates,
            "parameters": [0.7],
            "min_coefficient": [None, 1e-4, 0.02, 0][seed // 3 % 4],
            **limit,
        }
        self.readouts = {
            "gradient": False,
            "preparation": [],
            "values_of_last": [4, 9, 9, 17],
            "overlaps": [self.terms(300), [], self.fields["observable"]],
            "otocs": [self.string() for _ in range(130)],
            "states": vectors.tolist(),
            "weights": True,
        }

    def string(self):
        letters = self.random.choice(list("IIIXYZ"), QUBITS)
        return " ".join(f"{letter}{qubit}" for letter, qubit in zip(letters, self.places, strict=True))

    def terms(self, count):
        strings = [" ".join(f"I{qubit}" for qubit in self.places)] + [self.string() for _ in range(count)]
        return [{"pauli": string, "coefficient": self.random.normal()} for string in strings]

    def entry(self):
        if self.random.random() < 0.15:
            return {"noise": self.string(), "rate": self.random.uniform(-0.05, 0.1)}
        block = []
        for string in (self.string() for _ in range(self.random.choice([1, 6]))):
            if all(np.allclose(commutator(matrix(string), matrix(gate["pauli"])), 0) for gate in block):
                block.append({"pauli": string, "parameter": 0, "scale": self.random.normal(0, 0.5)})
        return {"block": block} if len(block) > 1 else block[0]

    def exact(self, count):
        """The lists of the circuit of the last so many entries."""
        operator = total(self.fields["observable"])
        for gate in reversed([one for entry in self.fields["gates"][-count:] for one in entry.get("block", [entry])]):
            operator = self.passed(operator, gate)
        coefficients = np.einsum("pij,ji", MATRICES, operator).real / len(operator)
        states = np.einsum("sqa,aij->sqij", np.array(self.readouts["states"])[:, self.places], PAULIS[1:]) + PAULIS[0]
        return {
            "overlaps": [np.vdot(total(terms), operator).real / len(operator) for terms in self.readouts["overlaps"]],
            "otocs": [(abs(commutator(operator, matrix(own))) ** 2).sum(1).mean() for own in self.readouts["otocs"]],
            "states": [np.vdot(functools.reduce(np.kron, state / 2), operator).real for state in states],
            "weights": np.bincount((STRINGS > 0).sum(axis=1), coefficients**2, self.fields["qubits"] + 1),
        }

    def passed(self, operator, gate):
        if "noise" in gate:
            own, stays = matrix(gate["noise"]), (1 + np.exp(-2 * gate["rate"])) / 2
            return stays * operator + (1 - stays) * own @ operator @ own
        if "gate" in gate:
            unitary = (matrix("I X I I I") + matrix("I Z I I I")) / np.sqrt(2)
        else:
            half = gate["scale"] * self.fields["parameters"][0] / 2
            unitary = np.cos(half) * MATRICES[0] - 1j * np.sin(half) * matrix(gate["pauli"])
        return unitary.conj().T @ operator @ unitary


def matrix(string):
    return MATRICES[int("".join(str("IXYZ".index(factor[0])) for factor in string.split()), 4)]


def total(terms):
    return sum((term["coefficient"] * matrix(term["pauli"]) for term in terms), 0 * MATRICES[0])


def commutator(first, second):
    return first @ second - second @ first


def answer(tmp_path, fields, *words):
    (tmp_path / "job.json").write_text(json.dumps(fields))
    run = command(*words, tmp_path / "job.json", "--json")
    assert run.returncode == 0, run.stderr
    return json.loads(run.stdout)


@pytest.mark.parametrize("seed", range(DRAWS))
def test_readouts_match_the_reference_and_their_errors_hold(tmp_path, seed):
    drawn = Drawn(seed)
    fields = drawn.fields | drawn.readouts
    solved, reference = answer(tmp_path, fields, "solve", "-n", 3), answer(tmp_path, fields, "reference")
    (own,), (plain,) = solved["evaluations"], reference["evaluations"]
    exact = [drawn.exact(count) for count in (*fields["values_of_last"], 17)]
    for name in NAMES:
        numbers, errors = (np.array([*own[f"{name}_of_last{end}"], own[name + end]]) for end in ("", "_error"))
        assert abs(numbers - [*plain[f"{name}_of_last"], plain[name]]).max() < 1e-11
        assert (abs(numbers - [lists[name] for lists in exact]) <= errors + 1e-13).all(), name
        assert seed % 12 > 0 or errors.max() < 1e-9
    with hashferry.PauliJob(fields | {"parameters": [0.1]}, 3) as job:
        kill_a_rank(job)
        served = job.evaluate(fields["parameters"])
    assert job.summary["restarts"] == 1
    assert all(np.array_equal(getattr(served, name), numbers) for name, numbers in own.items())


def test_overlaps_of_more_strings_than_a_rank_holds_at_once(tmp_path):
    drawn = Drawn(0)
    drawn.readouts["overlaps"] = [drawn.terms(600)] * 80
    (own,) = answer(tmp_path, drawn.fields | drawn.readouts, "solve", "-n", 2)["evaluations"]
    assert own["overlaps"] == pytest.approx(drawn.exact(17)["overlaps"], abs=1e-11) and abs(own["overlaps"][0]) > 0.1


@pytest.mark.parametrize("seed", [seed for seed in range(DRAWS) if seed % 3])
def test_blocks_follow_the_reference_in_a_build_and_in_steps(tmp_path, seed):
    fields = Drawn(seed).fields
    built = fields | {"evaluate_at": [[0.4]], "check": True}
    solved, reference = answer(tmp_path, built, "solve", "-n", 3), answer(tmp_path, built, "reference")
    assert (solved["terms"], solved["pairs"]) == (reference["terms"], reference["pairs"])
    for own, plain in zip(solved["evaluations"], reference["evaluations"], strict=True):
        assert all(own[name] == pytest.approx(plain[name], abs=1e-11) for name in ("value", "gradient", "fresh_value"))
    if fields["qubits"] > 1024:
        return
    first, middle, last = (fields["gates"][start : start + 6] for start in (0, 6, 12))
    for steps, (gates, side) in enumerate([(first, "start"), (last, "end")]):
        with hashferry.PauliJob(fields | {"gradient": False, "gates": middle}, 2, dir=tmp_path / "state") as job:
            job.continue_from(steps)
            grown = job.grow(gates, at=side)
    assert grown.value == pytest.approx(reference["evaluations"][0]["fresh_value"], abs=1e-11)
