"""Makes the stored C and C++ folders of commit 30f970d. Its arguments are those of make_94b79f1.py."""

import functools
from pathlib import Path

import make_752b25e as maker
from make_30f970d import kill_after
from make_94b79f1 import MACHINES, OWN
from make_752b25e import JOURNAL, Json

# A source, its arguments, the options, and where to stop under each name.
EXAMPLES: list[tuple[str, str, str, dict[str, maker.Stop]]] = [
    ("cpp/walks.cpp", "600 60 3", "-n 3", {"recording": 30, "forward": 0.82, "backward": 0.97, "finished": None}),
    ("cpp/walks.cpp", "600 60 3", MACHINES, {"machines-sweeping": 0.92}),
    ("cpp/walks.cpp", "6000 12 300", JOURNAL, {"journal": 150}),
    ("c/heat.c", "", "-n 2", {"spreading": 100, "finished": None}),
    ("c/sparse_layers.c", "600 30 20 2", "-n 2", {"replaying": 0.9, "finished": None}),
    ("cpp/own_index.cpp", "3 4 1e-3 2", "-n 2", {"recording": 60, "compiling": 87, "passing": 0.95, "finished": None}),
]


def command(program: list[str], options: str, state: Path) -> list[str]:
    return [str(maker.BINARY), "run", *options.split(), "--json", "--dir", str(state), "--", *program]


def examples(scratch: Path) -> Json:
    folders = {}
    for source, arguments, options, stops in EXAMPLES:
        program = maker.compile_released(f"examples/{source}", scratch)
        words = [str(program), *arguments.split()]
        launch = functools.partial(command, words, options)
        output = maker.run([str(maker.BINARY), "run", *options.split(), "--", *words], scratch).decode()
        for name, stop in stops.items():
            state = maker.OUT / f"cpp-{program.name}-{name}"
            maker.store(launch, state, stop, scratch)
            facts = {"program": program.name, "arguments": arguments, "options": options, "output": output}
            folders[state.name] = facts | {"round": maker.resume(launch, state, scratch)["resumed_from_round"]}
    return folders


if __name__ == "__main__":
    maker.kill_after = kill_after
    # The others end before a kill could fall.
    wanted = [stopped for stopped in OWN if stopped[1] != JOURNAL]
    maker.OUT.mkdir(exist_ok=True)
    maker.write_list("cpp", functools.partial(maker.own_solvers, wanted))
    maker.write_list("cpp-example", examples)
