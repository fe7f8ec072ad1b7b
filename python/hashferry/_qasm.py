"""Files of OpenQASM as circuits."""

import functools
import itertools
import os
import re
from pathlib import Path

from qiskit import qasm2
from qiskit.circuit import Delay, QuantumCircuit

from hashferry._native import InputError

# A file need not name its version, but one of OpenQASM 3 can hardly do without its own standard gates.
OPENQASM_3 = re.compile(r"""\A\s*(OPENQASM\s+3|include\s*["']stdgates\.inc)""")

# PennyLane writes this statement of OpenQASM 3 into files of 2. Those know no global phase.
GLOBAL_PHASE = re.compile(r"(?<=[;}])(\s*)(gphase\s*\([^;]*;?)")
# What follows its angle: any qubits, and the semicolon.
PHASES_END = re.compile(r"\s*(\w+(\s*\[\s*\d+\s*\])?\s*(,\s*|(?=;)))*;")


def load(path: str | os.PathLike[str]) -> QuantumCircuit:
    """A file of OpenQASM 2 or 3. One of 2 may use the gates that Qiskit once added to `qelib1.inc`, or define them."""
    text = without_comments(Path(path))
    if not text.strip():
        raise InputError(f"{os.fspath(path)} holds no circuit")
    if not OPENQASM_3.search(text):
        return load_openqasm_2(text, Path(path))
    # Its parser is slow to import.
    from hashferry._qasm3 import load_openqasm_3

    return load_openqasm_3(text, os.fspath(path))


def load_openqasm_2(text: str, path: Path) -> QuantumCircuit:
    texts, seen = [text], {"qelib1.inc"}
    for own in texts:
        for _, name in re.findall(r"""include\s*(["'])(.*?)\1""", own):
            if name not in seen and (path.parent / name).is_file():
                seen.add(name)
                texts.append(without_comments(path.parent / name))
    # If Qiskit is given a gate that the file declares as opaque, it takes each later gate for the one before.
    declared = {name: kind for kind, name in re.findall(r"\b(gate|opaque)\s+(\w+)", "\n".join(texts))}
    try:
        circuit = qasm2.loads(
            text if "gphase" in declared else GLOBAL_PHASE.sub(functools.partial(without_phase, path), text),
            include_path=[path.parent],
            custom_instructions=[gate for gate in qasm2.LEGACY_CUSTOM_INSTRUCTIONS if gate.name not in declared],
            custom_classical=qasm2.LEGACY_CUSTOM_CLASSICAL,
        )
    except qasm2.QASM2ParseError as error:
        raise InputError(error.message.replace("<input>", os.fspath(path))) from None
    if declared.get("delay") == "opaque":
        restore_delays(circuit)
    return circuit


def without_phase(path: Path, found: re.Match[str]) -> str:
    """Refuses a match that holds more than the one statement."""
    rest = found[2].partition("(")[2]
    depths = itertools.accumulate((letter == "(") - (letter == ")") for letter in rest)
    angle = sum(1 for _ in itertools.takewhile(lambda depth: depth >= 0, depths))
    if not PHASES_END.fullmatch(rest, angle + 1):
        line = found.string.count("\n", 0, found.start(2)) + 1
        raise InputError(f"{path}:{line}: this 'gphase' lacks its closing bracket or its semicolon")
    return found[1] + blanked(found[2])


def restore_delays(circuit: QuantumCircuit) -> None:
    """Qiskit writes a delay as an opaque gate, with its duration and no unit."""
    for place, instruction in enumerate(circuit.data):
        if instruction.name == "delay" and len(instruction.params) == len(instruction.qubits) == 1:
            circuit.data[place] = instruction.replace(operation=Delay(round(abs(instruction.params[0]))))
        elif not instruction.is_standard_gate() and instruction.operation.definition is not None:
            restore_delays(instruction.operation.definition)


def without_comments(path: Path) -> str:
    """Every other character keeps its line and its column."""
    text = path.read_text(encoding="utf-8-sig", errors="replace")
    return re.sub(r"//.*|(?s:/\*.*?\*/)", lambda comment: blanked(comment[0]), text)


def blanked(text: str) -> str:
    return re.sub(".", " ", text)
