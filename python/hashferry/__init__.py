"""Message routing for hash-partitioned parallel solvers.

`join` is the way in for a rank program, which `hashferry run -n 8 -- python solver.py` starts. `PauliJob` drives the
bundled operator propagation from one ordinary Python process.
"""

from hashferry._converge import Convergence, Rung, converge
from hashferry._driver import PauliJob, PauliResult
from hashferry._launcher import JobError, executable
from hashferry._mpi import join_among
from hashferry._native import (
    AccuracyWarning,
    AddTape,
    Budget,
    BudgetError,
    Circuit,
    Column,
    Error,
    Evaluation,
    InputError,
    KernelPairing,
    Keys,
    LinearHash,
    OpenLayer,
    Pairing,
    PairTape,
    PartnerLostError,
    Propagator,
    Replay,
    Reservation,
    Route,
    Shelf,
    Table,
    UsageError,
    Variable,
    World,
    join,
    mixing_hash,
    owner,
)
from hashferry._objective import Objective
from hashferry._operator import operator_parts
from hashferry._optimize import Minimum, minimize
from hashferry._steps import Outcome, Stop
from hashferry._threads import run_in_threads

__all__ = [
    "AccuracyWarning",
    "AddTape",
    "Budget",
    "BudgetError",
    "Circuit",
    "Column",
    "Convergence",
    "Error",
    "Evaluation",
    "InputError",
    "JobError",
    "KernelPairing",
    "Keys",
    "LinearHash",
    "Minimum",
    "Objective",
    "OpenLayer",
    "Outcome",
    "PairTape",
    "Pairing",
    "PartnerLostError",
    "PauliJob",
    "PauliResult",
    "Propagator",
    "Replay",
    "Reservation",
    "Route",
    "Rung",
    "Shelf",
    "Stop",
    "Table",
    "UsageError",
    "Variable",
    "World",
    "converge",
    "executable",
    "join",
    "join_among",
    "minimize",
    "mixing_hash",
    "operator_parts",
    "owner",
    "run_in_threads",
]
