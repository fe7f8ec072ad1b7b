"""What one run is to do. It passes as JSON to the process that carries it out, and is kept with the result."""

from dataclasses import dataclass, field
from typing import Any

# A line of the results file: a `Plan` as "plan", and whatever the run found before it ended.
Record = dict[str, Any]

OURS = "hashferry"
FAULTS = ("power", "pause", "cut", "destroy")


@dataclass(frozen=True)
class Plan:
    step: str
    job: str
    processes: int
    machines: int
    round_trip_ms: float
    loss_percent: float
    binary: str
    switch: str
    # What each packet costs its sender's core.
    packet_us: int = 0
    # hashferry's options besides the cluster's.
    options: list[str] = field(default_factory=list)
    # Cuts a `synthetic` job to this many layers and one evaluation.
    layers: int | None = None
    # `OURS`, or a mode of the MPI baseline, which is `mpi`.
    program: str = OURS
    mpi: str | None = None
    # The machine that each fault strikes.
    victims: dict[str, int] = field(default_factory=dict)
