"""The parts that the converter makes of a circuit: named gates, Pauli rotations and noise."""

import math
from typing import NamedTuple, TypeAlias

from qiskit.circuit import ParameterExpression

from hashferry._native import InputError
from hashferry._qiskit_noise import Generator

CLIFFORDS = {"id", "x", "y", "z", "h", "s", "sdg", "sx", "sxdg", "cx", "cy", "cz", "swap"}
INVERSES = {"s": "sdg", "sdg": "s", "sx": "sxdg", "sxdg": "sx"}

# An angle that is so close to a multiple of π/2 is taken for it.
ROUNDING = 1e-14


class Named(NamedTuple):
    """One of `CLIFFORDS`, a measurement or a reset."""

    name: str
    qubits: list[int]
    place: str
    """Where it is in the user's circuit, for messages."""


class Rotation(NamedTuple):
    """`exp(-i angle G / 2)`. With no letters it is a phase."""

    letters: str
    qubits: list[int]
    angle: ParameterExpression | float
    place: str
    is_correction: bool = False
    """Qiskit's own circuit lacks it."""


class Noise(NamedTuple):
    """A Pauli channel."""

    generators: list[Generator]
    qubits: list[int]
    place: str


Step: TypeAlias = Named | Rotation | Noise


def inverse(step: Step) -> Step:
    if isinstance(step, Noise):
        raise InputError(f"{step.place} is noise, which has no inverse gate")
    if isinstance(step, Named):
        return step._replace(name=INVERSES.get(step.name, step.name))
    return step._replace(angle=-step.angle)


def quarter_turns(angle: float) -> int | None:
    turns = round(angle / (math.pi / 2))
    return turns if abs(angle - turns * math.pi / 2) <= ROUNDING else None
