"""A saved class that has been edited does not take its old values for others, even under `--accept-changes`."""

import pytest

from support import run_ranks

PROGRAM = """
import dataclasses, enum, typing
import hashferry

{definition}

with hashferry.join("edited") as world:
    if {way!r} == "result":
        saved = world.once(lambda: {value})
        world.checkpoint()
    elif {way!r} == "variable":
        variable = hashferry.Variable.shared(world, "saved", None)
        world.once(lambda: setattr(variable, "value", {value}))
        world.checkpoint()
        saved = world.once(lambda: variable.value) if world.is_resumed else {value}
    else:
        saved = world.restore("saved", {value})
        world.commit(state={{"saved": saved}})
    assert {check}, "a wrong answer"
"""

BY_PLACE = "Saved(low=1, high=2)", "saved.low == 1", "{}: int = 0"
KINDS = {
    "named tuple": ("class Saved(typing.NamedTuple):", *BY_PLACE),
    "slots": ("@dataclasses.dataclass(frozen=True, slots=True)\nclass Saved:", *BY_PLACE),
    "enum": ("class Saved(enum.Enum):", "Saved.low", "saved is Saved.low", "{} = enum.auto()"),
}


@pytest.mark.parametrize("way", ["result", "variable", "own"])
@pytest.mark.parametrize("kind", KINDS)
def test_names_that_change_places_are_refused_and_new_ones_are_not(tmp_path, kind, way):
    head, value, check, line = KINDS[kind]

    def launch(*names):
        definition = "\n    ".join([head, *map(line.format, names)])
        program = tmp_path / "solver.py"
        program.write_text(PROGRAM.format(definition=definition, way=way, value=value, check=check))
        return run_ranks(f"-n 2 --dir {tmp_path}/state --accept-changes", program)

    launch("low", "high").check_returncode()
    swapped = launch("high", "low")
    assert swapped.returncode == 1 and "was saved with other fields" in swapped.stderr, swapped.stderr
    # Python leaves a new slot empty.
    launch("low", "high", *([] if kind == "slots" else ["more"])).check_returncode()
