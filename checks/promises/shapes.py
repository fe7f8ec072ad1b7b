"""Random jobs, each with a process count and a pace that suit it."""

import json
import math
import subprocess
from dataclasses import dataclass
from pathlib import Path
from random import Random

from models import Job
from trial import TIMEOUT_S

# The launcher's default, for trials in which no fault has to outlast it.
LONG_TIMEOUT_S = 30.0
# From monoprop 0.9.2, which shares no code with hashferry.
KNOWN_ANSWERS = Path(__file__).parents[1] / "answers.json"


@dataclass
class Shape:
    job: Job
    processes: int
    pace: int | None
    timeout_s: float = TIMEOUT_S
    # The command that gives the right answer, or that answer.
    reference: str | Job = "reference job.json"
    is_on_one_core: bool = False


def example(name: str) -> Job:
    job: Job = json.loads(subprocess.run(["hashferry", "example", name], capture_output=True, check=True).stdout)
    return job


def synthetic(draw: Random, one_in: int, **fields: object) -> Job:
    return {
        "kind": "synthetic",
        "pattern": draw.choice(["uniform", "zipf", "xor"]),
        "terms": draw.randint(200_000, 500_000),
        # Dense layers take a round each, and so many of them would make a job too long.
        "layers": draw.randint(60, 120) if one_in <= 8 else draw.randint(600, 1200),
        "one_in": one_in,
        "spread": draw.choice([0, 3]),
        "evaluations": 12,
        "seed": draw.getrandbits(32),
        **fields,
    }


def waves(draw: Random) -> Shape:
    return Shape(synthetic(draw, draw.choice([64, 128, 300])), draw.randint(4, 8), draw.choice([1, 20, 300]))


def mixed(draw: Random) -> Shape:
    return Shape(synthetic(draw, draw.choice([8, 64, 128, 300])), draw.randint(4, 8), draw.choice([1, 20, 300]))


def logs(draw: Random) -> Shape:
    shape, processes = waves(draw), draw.randint(2, 3)
    shape.job |= {"pattern": draw.choice(["uniform", "xor"]), "terms": processes * 1_100_000, "evaluations": 3}
    return Shape(shape.job | {"layers": draw.randint(100, 200)}, processes, shape.pace)


def deep(draw: Random) -> Shape:
    """Logs at their edges: ranks on both sides of 2^20 terms or past 2^21, and the densest layers that use them."""
    processes, each = draw.randint(1, 5), draw.choice([2**20, 2**20 + 300, 1_400_000, 2**21 + 5000])
    sizes = {"terms": processes * each, "layers": draw.randint(40, 160), "evaluations": 3}
    kinds = {"pattern": draw.choice(["uniform", "uniform", "xor"]), "values": draw.choice(["u64", "f64"])}
    job = synthetic(draw, draw.choice([32, 33, 100, 500, 3000]), **sizes, **kinds)
    return Shape(job, processes, draw.choice([1, 5, 20]), LONG_TIMEOUT_S)


def hot(draw: Random) -> Shape:
    """Equal records to combine: from a handful to several passes of them a rank, over one hop or two."""
    sizes = {"terms": int(2 ** draw.uniform(6, 20.5)), "layers": draw.randint(8, 40), "evaluations": 8}
    kinds = {"pattern": "zipf", "values": draw.choice(["u64", "f64"])}
    job = synthetic(draw, draw.choice([1, 1, 2, 5, 16]), **sizes, **kinds)
    return Shape(job, draw.choice([1, 2, 3, 5, 8, 16, 17, 33]), draw.choice([1, 5, 20]), LONG_TIMEOUT_S)


def bulky(draw: Random) -> Shape:
    """Large frames between every two ranks, in every round."""
    job = synthetic(draw, draw.choice([2, 8]), pattern=draw.choice(["uniform", "zipf"]), spread=0, evaluations=10)
    return Shape(job, draw.randint(4, 8), draw.choice([20, 300]))


def runs(draw: Random) -> Shape:
    """Where every term sends, slots are consecutive. Small jobs put the ends of runs at every place in a block."""
    sizes = {"terms": int(2 ** draw.uniform(8, 17)), "layers": draw.randint(30, 80), "evaluations": 30}
    job = synthetic(draw, draw.choice([1, 1, 1, 2]), values=draw.choice(["u64", "f64"]), **sizes)
    return Shape(job, draw.randint(1, 6), draw.choice([1, 20, 100]))


def wide(draw: Random) -> Shape:
    """Beyond 256 processes. `xor` has more shifts than get direct links."""
    pattern = draw.choice(["uniform", "zipf", "uniform", "zipf", "xor"])
    sizes = {"terms": draw.randint(20_000, 300_000), "layers": 340 if pattern == "xor" else 12, "evaluations": 3}
    job = synthetic(draw, draw.choice([2, 8, 64]), pattern=pattern, values=draw.choice(["u64", "f64"]), **sizes)
    processes = draw.choice([257, 300, 512, draw.randint(258, 600)])
    return Shape(job, processes, 150 if pattern == "xor" else draw.choice([3, 10]), LONG_TIMEOUT_S)


def chatty(draw: Random) -> Shape:
    """Many small frames, or a few that are larger than a ring."""
    sizes = draw.choice([{"terms": 3000, "layers": 500}, {"terms": 400_000, "layers": 10}])
    job = synthetic(draw, draw.choice([1, 4]), evaluations=40, **sizes)
    return Shape(job, draw.randint(2, 4), draw.choice([None, 2000]), LONG_TIMEOUT_S)


def many_links(draw: Random) -> Shape:
    job = synthetic(draw, 8, terms=30_000, layers=30, evaluations=2)
    return Shape(job, draw.randint(8, 24), draw.choice([None, 20]), LONG_TIMEOUT_S)


def any_angle(draw: Random, clifford_share: float) -> float:
    if draw.random() < clifford_share:
        return draw.randint(-2, 4) * math.pi / 2 + draw.choice([0, 0, 0, 1e-9, -1e-4])
    return draw.uniform(-1.5, 1.5)


def circuit(draw: Random, qubits: int, gates: int, **cut_offs: object) -> Job:
    """Gates on `qubits` of a register that may be far wider, with repeats, identities and commuting stretches."""
    width = draw.choice([qubits, qubits, 33, 70, 200])
    used, count = draw.sample(range(width), qubits), draw.randint(1, 6)
    clifford_share = draw.choice([0, 0.3, 0.8])

    def string(letters: str, weight: int) -> str:
        first, is_local = draw.randrange(qubits), draw.random() < 0.8
        places = (used * 2)[first : first + min(weight, qubits)] if is_local else draw.sample(used, min(weight, qubits))
        return " ".join(f"{draw.choice(letters)}{place}" for place in places)

    listed: list[Job] = []
    while len(listed) < gates:
        letters = draw.choice(["XYZ", "XYZ", "XY", "X", "Y", "Z"])
        for _ in range(draw.randint(1, qubits)):
            pauli = string(letters, draw.choice([1, 1, 1, 2, 2, 2, 2, 3, 4, 0]))
            parameter = {"parameter": draw.randrange(count)}
            forms: list[Job] = [parameter, parameter, parameter | {"scale": draw.choice([-1, 0.5, 2, 0])}]
            angle = draw.choice([*forms, {"angle": any_angle(draw, clifford_share)}])
            listed += [{"pauli": pauli, **angle}] * draw.choice([1] * 9 + [2])
    strings = [
        string(draw.choice(["Z", "Z", "XYZ"]), draw.choice([1, 1, 1, 2, 2, 3, 0])) for _ in range(draw.randint(1, 4))
    ]
    return {
        "kind": "pauli",
        "qubits": width,
        "observable": [{"pauli": pauli, "coefficient": draw.uniform(-1, 1)} for pauli in strings],
        "gates": listed,
        "parameters": [any_angle(draw, clifford_share) for _ in range(count)],
        "evaluate_at": [[any_angle(draw, share) for _ in range(count)] for share in (0, 0.5, 1)],
        **cut_offs,
    }


def sudden(draw: Random) -> Job:
    """Next to nothing happens until the last gates of the build, each of which doubles the terms."""
    qubits = draw.randint(13, 17)
    small = [{"pauli": f"X{a} Z{b}", "angle": 1e-7} for b in range(qubits, qubits + 20) for a in range(qubits)]
    large = [{"pauli": f"X{qubit}", "parameter": 0} for qubit in range(qubits)]
    observable = [{"pauli": " ".join(f"Z{qubit}" for qubit in range(qubits)), "coefficient": 1.0}]
    fields = {"observable": observable, "gates": large + small, "parameters": [0.7]}
    return {"kind": "pauli", "qubits": qubits + 20, **fields, "min_coefficient": 2e-3 / 2 ** (qubits / 2)}


def small_circuit(draw: Random) -> Shape:
    qubits, weight = draw.randint(1, 7), draw.choice([None, None, 1, 2, 3, 5])
    cut_offs = {"max_weight": weight, "min_coefficient": draw.choice([None, 1.1e-7, 1.1e-3, 0.03, 0.2])}
    gates = draw.choice([draw.randint(1, 30), draw.randint(55, 130), draw.randint(130, 400)])
    return Shape(circuit(draw, qubits, gates, **cut_offs), draw.choice([1, 2, 3, 4, 5, 8, 13]), draw.choice([None, 7]))


def large_circuit(draw: Random) -> Shape:
    cut_offs = {"max_weight": draw.choice([None, 5]), "min_coefficient": draw.choice([1.1e-3, 3e-3])}
    job = circuit(draw, draw.randint(7, 10), draw.randint(300, 900), **cut_offs)
    return Shape(job, draw.randint(1, 6), draw.choice([1, 7, 40, 150]))


def either_kind(draw: Random) -> Shape:
    """A `pauli` job is counted again after a resize, beside its old commit."""
    job, pace = draw.choice([(lasting(draw).job, 1), (with_points(draw, large_circuit(draw).job, 16), 7)])
    return Shape(job, draw.randint(4, 8), pace * draw.choice([1, 5]))


def kicked_ring(draw: Random) -> Job:
    """A ring of qubits spread over a register of one to seven words, with kicks about any axis."""
    width = draw.choice([24, 32, 33, 64, 65, 127, 200])
    ring = draw.sample(range(width), draw.randint(20, min(width, 40)))
    gates: list[Job] = []
    for _ in range(draw.randint(5, 7)):
        gates += [{"pauli": f"{draw.choice('XXY')}{qubit}", "parameter": draw.randrange(2)} for qubit in ring]
        for step in (1, 5):
            pairs = zip(ring, ring[step:] + ring[:step], strict=True)
            gates += [{"pauli": f"Z{a} Z{b}", "parameter": draw.randrange(2, 4)} for a, b in pairs]
    return {
        "kind": "pauli",
        "qubits": width,
        "observable": [{"pauli": f"Z{qubit}", "coefficient": draw.uniform(0.2, 0.4)} for qubit in draw.sample(ring, 3)],
        "gates": gates,
        "parameters": [draw.uniform(0.4, 0.9) for _ in range(4)],
        "evaluate_at": [[any_angle(draw, share) for _ in range(4)] for share in (0, 0.5, 1)],
        "min_coefficient": draw.choice([6e-4, 1.1e-3]),
    }


def lattice(draw: Random) -> Shape:
    """Enough terms to fill the vector kernels' blocks, on either side of the 64 processes where their tables change."""
    return Shape(kicked_ring(draw), draw.choice([1, 2, 3, 4, 7, 8, 16, 65]), draw.choice([100, 500]), LONG_TIMEOUT_S)


def with_points(draw: Random, job: Job, count: int) -> Job:
    points = [[any_angle(draw, draw.choice([0, 0, 0.5])) for _ in job["parameters"]] for _ in range(count)]
    return job | {"evaluate_at": points}


def staged(draw: Random) -> Shape:
    """Two passes of eight points and one of one, on either side of 64 processes."""
    job = with_points(draw, kicked_ring(draw) | {"min_coefficient": draw.choice([1.1e-3, 2e-3])}, 16)
    return Shape(job, draw.choice([2, 3, 4, 7, 16, 65, 70]), draw.choice([None, 1, 1, 5, 5, 20]), LONG_TIMEOUT_S)


def batched(draw: Random) -> Shape:
    """The ring nearly turns back, so that little is pruned, and most rounds are those of passes of eight points."""
    job = with_points(draw, kicked_ring(draw) | {"min_coefficient": 4e-3}, 63)
    half = job["gates"][: len(job["gates"]) // 2]
    job["gates"] = half + [gate | {"scale": -0.9} for gate in reversed(half)]
    return Shape(job, draw.choice([2, 3, 4, 7, 66]), draw.choice([None, 1, 5, 20]), LONG_TIMEOUT_S)


def afresh(draw: Random) -> Shape:
    """Each point is propagated afresh, beside its evaluation or in place of it."""
    shape = staged(draw)
    shape.job = with_points(draw, shape.job, 4) | draw.choice([{"check": True}, {"gradient": False}])
    return shape


def any_circuit(draw: Random) -> Shape:
    job = draw.choice([kicked_ring(draw), kicked_ring(draw), large_circuit(draw).job, sudden(draw)])
    job = with_points(draw, job, draw.choice([0, 3, 9]))
    return Shape(job, draw.choice([1, 2, 3, 4, 7, 16, 66]), draw.choice([None, 1, 10, 10]), LONG_TIMEOUT_S)


def served(draw: Random) -> Shape:
    job = kicked_ring(draw) | {"min_coefficient": 0.01}
    return Shape(with_points(draw, job, 12), draw.randint(3, 7), draw.choice([None, 7]))


def movable(draw: Random) -> Shape:
    shape = served(draw)
    shape.job |= {"min_coefficient": draw.choice([0.01, 3e-3]), "check": draw.random() < 0.3}
    return Shape(shape.job, draw.choice([1, 3, 4, 7, 35]), draw.choice([None, 1, 7]), LONG_TIMEOUT_S)


def movable_on_two(draw: Random) -> Shape:
    return Shape(movable(draw).job, draw.randint(2, 5), None, LONG_TIMEOUT_S)


def routed(draw: Random) -> Shape:
    """Replays of several passes a rank, or else spreads of changing size on many ranks."""
    few, many = draw.choice([2, 3, 5, 17, 31]), draw.choice([67, 101, 131])
    processes, terms, layers = draw.choice([(few, few * 150_000, 4), (many, draw.choice([20_000, 600_000]), 24)])
    kinds = {"pattern": draw.choice(["uniform", "uniform", "zipf"]), "values": draw.choice(["u64", "f64"])}
    job = synthetic(draw, 1, terms=terms, layers=layers, spread=0 if processes == few else 6, evaluations=6, **kinds)
    return Shape(job, processes, draw.choice([None, 2, 10]), LONG_TIMEOUT_S)


def lasting(draw: Random, fewest: int = 4) -> Shape:
    """It outlasts several launches, since a rank runs only so many cuts ahead of the last commit."""
    return Shape(synthetic(draw, 8, terms=20_000, evaluations=25), draw.randint(fewest, 8), draw.choice([1, 2]))


def narrow_circuit(draw: Random, qubits: int, gates: int) -> Job:
    """Few qubits and no cut-off, so every string soon exists, and next to nothing is pruned."""
    strings = [" ".join(f"{draw.choice('XYZ')}{at}" for at in draw.sample(range(qubits), 2)) for _ in range(gates)]
    return {
        "kind": "pauli",
        "qubits": qubits,
        "observable": [{"pauli": "Z0", "coefficient": 1.0}],
        "gates": [{"pauli": string, "parameter": draw.randrange(12)} for string in strings],
        "parameters": [draw.uniform(0.25, 0.5) for _ in range(12)],
    }


def known(name: str, processes: int, is_on_one_core: bool) -> Shape:
    answer = json.loads(KNOWN_ANSWERS.read_text())[name]
    return Shape(example(name), processes, None, LONG_TIMEOUT_S, answer, is_on_one_core)


def million(draw: Random) -> Shape:
    return known("ising-1m", draw.randint(2, 4), is_on_one_core=True)


def ten_million(draw: Random) -> Shape:
    """The more ranks there are, the more classes lie at the edge of one's hashes."""
    return known("ising-10m", draw.randrange(301, 512, 2), is_on_one_core=False)


def parted_class(draw: Random) -> Shape:
    """Named for a fault that it showed at this P under an earlier hash. A unit test now looks for that."""
    job = example("ising-10m") | {"parameters": [math.pi / 4, 1.3], "min_coefficient": 1.45e-4}
    return Shape(job, 391, None, LONG_TIMEOUT_S, json.loads(KNOWN_ANSWERS.read_text())["parted_class"])


def no_gradient(draw: Random) -> Shape:
    """One long propagation with time values, or several short ones."""
    long, short = example("ising-1m"), example("ising-200k")
    long["preparation"] = []
    long |= {"evaluate_at": [], "values_of_last": [len(long["gates"]) * k // 5 for k in range(1, 5)]}
    short["evaluate_at"] = [[draw.uniform(0.7, 0.8), draw.uniform(1.4, 1.6)] for _ in range(5)]
    job = draw.choice([long, short]) | {"gradient": False}
    return Shape(job, draw.randint(2, 4), None, LONG_TIMEOUT_S, is_on_one_core=True)


def slow_replays(draw: Random, points: int = 2) -> Shape:
    """An evaluation takes one core over a second. The reference would take minutes, so one process stands in."""
    job = with_points(draw, narrow_circuit(draw, 9, 1000), points)
    return Shape(job, 2, None, LONG_TIMEOUT_S, "solve job.json -n 1 --no-commit", is_on_one_core=True)


def many_slow_replays(draw: Random) -> Shape:
    """So many that the 3 s which the ranks may always wait are a small part of their time."""
    return slow_replays(draw, 48)


def sizeable(draw: Random) -> Shape:
    """Its terms far outweigh a bare process."""
    job = draw.choice([example("ising-200k"), with_points(draw, narrow_circuit(draw, 7, 700), 2)])
    return Shape(job, draw.randint(1, 3), draw.choice([3, 10]), LONG_TIMEOUT_S)


def of_known_size(draw: Random) -> Shape:
    job = synthetic(draw, draw.choice([8, 64]), evaluations=2)
    return draw.choice([sizeable(draw), Shape(job, draw.randint(1, 3), draw.choice([20, 300]), LONG_TIMEOUT_S)])


def last_is_largest(draw: Random) -> Shape:
    job, small = example("ising-200k"), [draw.uniform(0.1, 0.2), 1.5]
    points = [[small[0] + 1e-9 * k, small[1]] for k in range(1, draw.randint(3, 6))]
    job |= {"gradient": False, "parameters": small, "evaluate_at": [*points, job["parameters"]]}
    return Shape(job, draw.randint(1, 2), None, LONG_TIMEOUT_S)


def lopsided(draw: Random) -> Shape:
    """A deep circuit whose terms all fall in a few classes, so that a count says little about another P."""
    job = narrow_circuit(draw, draw.randint(5, 6), draw.randint(5000, 9000))
    return Shape(job, draw.choice([16, 24, 33]), draw.choice([100, 300]), LONG_TIMEOUT_S)


def many_parameters(draw: Random) -> Shape:
    count, job = draw.randint(30_000, 80_000), narrow_circuit(draw, 4, 60)
    gates = [gate | {"parameter": draw.randrange(count)} for gate in job["gates"]]
    own, other = ([round(draw.uniform(0.3, 1), 2) for _ in range(count)] for _ in range(2))
    job |= {"gates": gates, "parameters": own, "evaluate_at": [other]}
    return Shape(job, draw.randint(1, 5), draw.choice([None, 7]), LONG_TIMEOUT_S)


def growing(draw: Random) -> Shape:
    job: Job = kicked_ring(draw) | {"evaluate_at": [], "gradient": False, "preparation": [], "min_coefficient": 2e-3}
    job["gates"] = job["gates"][: len(job["gates"]) // 2]
    return Shape(job, draw.randint(2, 7), draw.choice([None, None, 7]), LONG_TIMEOUT_S)


def with_operator(draw: Random) -> Shape:
    job = growing(draw).job | {"operator": {"folder": "out"}}
    return Shape(job, draw.randint(3, 9), None)


def million_afresh(draw: Random) -> Shape:
    """The build is long enough for a disk to be hung before it ends."""
    job = example("ising-1m") | {"evaluate_at": [], "gradient": False, "preparation": []}
    return Shape(job, draw.randint(2, 4), None, LONG_TIMEOUT_S, is_on_one_core=True)


def million_replayed(draw: Random) -> Shape:
    shape = million_afresh(draw)
    shape.job |= {"gradient": True, "check": draw.random() < 0.3}
    return shape
