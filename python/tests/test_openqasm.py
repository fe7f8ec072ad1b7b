"""Texts of OpenQASM, held against matrices that were drawn with them. No parser of Qiskit's has a part in those."""

import functools
import random

import numpy as np
import pytest
import scipy.linalg
from qiskit_aer import noise

import hashferry
from hashferry.qiskit import gates, job, load

QUBITS = 4
ONE, X, Y, Z = np.eye(2), np.array([[0, 1], [1, 0]]), np.array([[0, -1j], [1j, 0]]), np.diag([1, -1])
HEADS = {2: 'OPENQASM 2.0;\ninclude "qelib1.inc";\n', 3: 'OPENQASM 3.0;\ninclude "stdgates.inc";\n'}
INPUT = 0.37


def turn(generator):
    return lambda angle: np.cos(angle / 2) * np.eye(len(generator)) - 1j * np.sin(angle / 2) * generator


def controlled(matrix, state=1):
    return scipy.linalg.block_diag(*[np.eye(len(matrix)), matrix][:: 1 if state else -1])


def u(theta, phi, lam):
    return phase(phi) @ turn(Y)(theta) @ phase(lam)


def phase(angle):
    return np.diag([1, np.exp(1j * angle)])


FIXED = {"id": ONE, "x": X, "y": Y, "z": Z, "h": (X + Z) / 2**0.5, "s": phase(np.pi / 2), "sdg": phase(-np.pi / 2)}
FIXED |= {"t": phase(np.pi / 4), "sx": 1j**0.5 * turn(X)(np.pi / 2), "swap": np.eye(4)[[0, 2, 1, 3]]}
FIXED |= {f"c{name}": controlled(FIXED[name]) for name in ("x", "y", "z", "h", "swap")}
TURNS = {"rx": turn(X), "ry": turn(Y), "rz": turn(Z), "p": phase}
# Each gate's numbers of angles and of qubits, and its matrix, in which the first qubit is the highest.
STANDARD = {name: (0, len(own).bit_length() - 1, lambda own=own: own) for name, own in FIXED.items()}
STANDARD |= {name: (1, 1, own) for name, own in TURNS.items()}
STANDARD |= {f"c{name}": (1, 2, lambda angle, own=own: controlled(own(angle))) for name, own in TURNS.items()}
STANDARD |= {"cu": (4, 2, lambda *angles: controlled(np.exp(1j * angles[3]) * u(*angles[:3])))}


def product(factors, width):
    """Of matrices with their qubits, in the order in which they act."""
    found = np.eye(2**width).reshape([2] * width + [-1])
    for matrix, qubits in factors:
        count = len(qubits)
        found = np.tensordot(np.reshape(matrix, [2] * 2 * count), found, (range(count, 2 * count), qubits))
        found = np.moveaxis(found, range(count), qubits)
    return found.reshape(2**width, -1)


def assert_is(entries, point, right):
    def factor(entry):
        if "gate" in entry:
            return (FIXED | {"sxdg": FIXED["sx"].conj()})[entry["gate"]], entry["qubits"]
        words = entry["pauli"].split()
        angle = entry["angle"] if "angle" in entry else entry["scale"] * point[entry["parameter"]]
        string = functools.reduce(np.kron, [FIXED[word[0].lower()] for word in words])
        return turn(string)(angle), [int(word[1:]) for word in words]

    rest = product(map(factor, entries), QUBITS) @ right.conj().T
    assert np.abs(rest - rest[0, 0] * np.eye(len(rest))).max() < 1e-9


MODIFIERS = {
    "inv": (0, lambda matrix: matrix.conj().T),
    "pow(2)": (0, lambda matrix: matrix @ matrix),
    "pow(-3)": (0, lambda matrix: np.linalg.matrix_power(matrix, -3)),
    "ctrl": (1, controlled),
    "negctrl": (1, lambda matrix: controlled(matrix, 0)),
    "ctrl(2)": (2, lambda matrix: controlled(controlled(matrix))),
}
RANGES = {
    "": [0, 1, 2, 3],
    "[0:-1]": [0, 1, 2, 3],
    "[2:-1:0]": [2, 1, 0],
    "[-3:2:-1]": [1, 3],
    "[{3, 0}]": [3, 0],
    "[:1]": [0, 1],
}


def drawn_call(draw, version, known, names, qubits):
    """A statement, and what gives its matrix and its qubits from the values of the names."""
    while True:
        name = draw.choice([*known, *list(known)[-3:] * 4])
        modifiers = draw.choices(list(MODIFIERS), k=draw.choice([0, 1, 2]) * (version == 3))
        count, width, matrix = known[name]
        if (width := width + sum(MODIFIERS[own][0] for own in modifiers)) <= len(qubits):
            break
    angles = [(round(draw.uniform(-3, 3), 2), draw.choice([*names, "pi"])) for _ in range(count)]
    places = draw.sample(range(len(qubits)), width)

    def factor(values):
        found = matrix(*(scale * (values | {"pi": np.pi})[own] for scale, own in angles))
        return functools.reduce(lambda inner, own: MODIFIERS[own][1](inner), reversed(modifiers), found), places

    listed = f"({', '.join(f'{scale} * {own}' for scale, own in angles)})" * bool(angles)
    return f"{' @ '.join([*modifiers, name])}{listed} {', '.join(qubits[place] for place in places)};", factor


def drawn_file(draw, version):
    known = STANDARD | {"gphase": (1, 0, lambda angle: np.exp([[1j * angle]]))} if version == 3 else dict(STANDARD)
    lines = ["qubit[4] q;", "input float theta;"] if version == 3 else ["qreg q[4];", "opaque delay(t) a;"]
    delay = "" if version == 3 else "delay(16) c;"
    for name in ("own", "ecr", "rzz"):
        names, qubits = draw.sample(["theta", "phi", "a10", "a9"], draw.randrange(4)), "cab"[: draw.randint(1, 3)]
        texts, factors = zip(*(drawn_call(draw, version, known, names, qubits) for _ in range(3)), strict=True)
        lines.append(f"gate {name}({', '.join(names)}) {', '.join(qubits)} {{ {delay} {' '.join(texts)} }}")

        def matrix(*angles, names=names, factors=factors, qubits=qubits):
            return product([own(dict(zip(names, angles, strict=True))) for own in factors], len(qubits))

        known[name] = (len(names), len(qubits), matrix)
    factors = []
    for _ in range(5):
        text, factor = drawn_call(draw, version, known, ["theta"] * (version == 3), [f"q[{n}]" for n in range(QUBITS)])
        places = draw.choice(list(RANGES)) * (version == 3)
        lines += [
            text,
            f"ry(0.3) q{places};",
            draw.choice(["barrier q;", "delay[8dt] q;" if version == 3 else "delay(8) q;"]),
        ]
        factors += [factor({"theta": INPUT}), *((turn(Y)(0.3), [qubit]) for qubit in RANGES[places])]
    return HEADS[version] + "\n".join(lines), product(factors, QUBITS)


@pytest.fixture
def read(tmp_path):
    def circuit(text):
        (tmp_path / "own.qasm").write_text(text)
        return load(tmp_path / "own.qasm")

    return circuit


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("seed", range(25))
def test_a_drawn_text_has_the_matrix_that_was_drawn_with_it(read, version, seed):
    text, right = drawn_file(random.Random(seed), version)
    circuit, point = read(text), [INPUT] * (version == 3)
    assert_is(gates(circuit, circuit.parameters), point, right)
    assert_is(gates(circuit.assign_parameters(point)), [], right)


@pytest.mark.parametrize(
    ("text", "right"),
    [
        ("pow(0.5) @ p(4.0)", phase(2 - np.pi)),
        ("pow(0.5) @ x", FIXED["sx"]),
        ("ctrl @ pow(0.5) @ gphase(4.0)", phase(2 - np.pi)),
    ],
)
def test_a_root_is_the_principal_one(read, text, right):
    assert_is(gates(read(f"{HEADS[3]}qubit[4] q; {text} q[0];")), [], product([(right, [0])], QUBITS))


@pytest.mark.parametrize(
    ("version", "text", "words"),
    [
        (3, "qubit[3] q; x q[0:3];", "only 3 places"),
        (3, "qubit[3] q; x q[2:0];", "is empty"),
        (3, "qubit[3] q; rx(1/2) q;", "divides integers"),
        (3, "qubit[3] q; pow(1/2) @ x q;", "divides integers"),
        (3, "qubit[3] q; for int i in [0:2] { x q[i]; }", "loop is control flow"),
        (3, "qubit[3] q; rx(1, 2) q;", "takes 1 angles"),
        (2, "qreg q[3]; gphase(0.3)\nx q[0];", ":3: this 'gphase' lacks"),
        (2, "qreg q[3]; gphase((0.3)) q[0]\nrx(0.2) q[0];", "'gphase' lacks"),
        (2, "qreg q[3]; gphase(0.3 rx(0.2) q;", "'gphase' lacks"),
        (2, "qreg q[3]; opaque sx a; gate own a { h a; } own q; sx q;", "'sx' on qubits"),
        (2, "qreg q[3]; opaque delay a, b; delay q[0], q[1];", "'delay' on qubits"),
    ],
)
def test_what_has_no_clear_meaning_is_named(read, version, text, words):
    with pytest.raises(hashferry.InputError, match=words):
        job(read(HEADS[version] + text), "ZZZ")


@pytest.mark.parametrize(
    "angle", ["t + 1", "1 - t", "2 * t - 3 * (s + 1)", "t * s", "1 / t", "-(t / s)", "t" + " + 1" * 40]
)
def test_the_angles_of_a_gate_are_plain_numbers(read, angle):
    text = f"gate own(t, s) a {{ rx({angle}) a; }} qubit[4] q; own(0.4, 1.5) q[0];"
    right = turn(X)(eval(angle, {"t": 0.4, "s": 1.5}))
    assert_is(gates(read(HEADS[3] + text)), [], product([(right, [0])], QUBITS))


def test_a_root_within_a_gate_and_many_controls_are_converted(read):
    text = "gate own(a) c, d { pow(0.5) @ cp(a) c, d; } qubit[4] q; own(0.4) q[0], q[1];"
    assert_is(gates(read(HEADS[3] + text)), [], product([(controlled(phase(0.2)), [0, 1])], QUBITS))
    many = ", ".join(f"q[{qubit}]" for qubit in range(18))
    assert 0 < len(gates(read(f"{HEADS[3]}qubit[18] q; ctrl(17) @ rz(0.3) {many};"))) < 5000


def test_standard_gates_keep_the_names_that_a_noise_model_knows(read):
    model = noise.NoiseModel()
    model.add_all_qubit_quantum_error(noise.PauliLindbladError(["Z"], [0.1]), ["id", "sdg"])
    model.add_all_qubit_quantum_error(noise.PauliLindbladError(["XX"], [0.1]), "cx")
    found = gates(read(HEADS[3] + "qubit[2] q; id q[0]; inv @ s q[1]; ctrl @ x q[0], q[1];"), noise=model)
    assert [entry["noise"] for entry in found if "noise" in entry] == ["Z0", "Z1", "X0 X1"]
