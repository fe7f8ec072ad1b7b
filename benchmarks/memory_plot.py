"""Draws the points of memory.py and largest_process.py."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt
from matplotlib.lines import Line2D

MIB = 1 << 20
TICKS = [64, 128, 256, 512, 1024, 2048, 4096]
PROGRAMS = {
    "dense": ("MPI, dense", "#d55e00"),
    "sparse": ("MPI, sparse", "#cc79a7"),
    "hashferry": ("hashferry, worst rank", "#56b4e9"),
    "largest": ("hashferry, largest process, agents included", "#0072b2"),
}
# The dense mode keeps counts and offsets for both sides of 5,000 layers, as 4-byte integers.
TABLE_BYTES_PER_PROCESS = {"dense": 4 * 4 * 5000, "sparse": 0}


def extrapolate(mode: str, last: int, point: dict[str, Any], processes: int) -> float:
    """Favours MPI: all private memory but the dense tables shrinks with 1/P, and its shared memory stops growing."""
    tables = TABLE_BYTES_PER_PROCESS[mode]
    shared = point["peak_rss_bytes"] - point["private_bytes"]
    return float(shared + (point["private_bytes"] - tables * last) * last / processes + tables * processes)


def draw(points: dict[str, dict[str, dict[str, Any]]], ceiling_bytes: Callable[[str, int], float], path: Path) -> None:
    """One panel for each job. The same points give the same file."""
    plt.rcParams.update({"svg.hashsalt": "memory", "svg.fonttype": "none", "font.size": 10})
    figure, panels = plt.subplots(2, 2, figsize=(9, 6.5), sharex=True, sharey=True, layout="constrained")
    for panel, (name, programs) in zip(panels.flat, points.items(), strict=True):
        panel.plot(TICKS, [ceiling_bytes(name, count) / MIB for count in TICKS], ":", color="grey")
        for program, (_, colour) in PROGRAMS.items():
            if not (by_count := programs.get(program)):
                continue
            counts = sorted(map(int, by_count))
            peaks = [by_count[str(count)]["peak_rss_bytes"] / MIB for count in counts]
            panel.plot(counts, peaks, "o-", color=colour, markersize=5)
            last = counts[-1]
            if program in TABLE_BYTES_PER_PROCESS:
                counts = [last, *(count for count in TICKS if count > last)]
                peaks = [extrapolate(program, last, by_count[str(last)], count) / MIB for count in counts]
                panel.plot(counts, peaks, "o--", color=colour, markersize=5, markerfacecolor="white", zorder=1)
            label = f"{peaks[-1]:.3g}"
            panel.annotate(label, (counts[-1], peaks[-1]), (7, -3), textcoords="offset points", color=colour)
        panel.set(title=name, xscale="log", yscale="log", xlim=(52, 6800), ylim=(1.7, 600))
        panel.set_xticks(TICKS, [f"{count:,}" for count in TICKS])
        panel.set_yticks([3, 10, 30, 100, 300], ["3", "10", "30", "100", "300"])
        panel.minorticks_off()
        panel.grid(color="#e6e6e6")
        panel.spines[["top", "right"]].set_visible(False)
    keys = [Line2D([], [], color=colour, linewidth=3, label=label) for label, colour in PROGRAMS.values()]
    keys += [
        Line2D([], [], color="grey", linestyle=":", label="a rank's ceiling"),
        Line2D([], [], color="black", marker="o", label="measured"),
        Line2D([], [], color="black", marker="o", linestyle="--", markerfacecolor="white", label="extrapolated"),
    ]
    figure.legend(handles=keys, loc="outside upper center", ncols=4, frameon=False)
    figure.supxlabel("processes")
    figure.supylabel("peak memory, MiB")
    figure.savefig(path, metadata={"Date": None} if path.suffix == ".svg" else None)
