"""Jobs that stop and resume at every safe point, since a random kill seldom finds one that alone resumes wrongly."""

from random import Random

import noisy
import shapes
from case import Case
from shapes import LONG_TIMEOUT_S, Shape
from trial import Stuck

MOST_LAUNCHES = 500


def shape(draw: Random, sizes: list[int]) -> Shape:
    """A pass has one point or four."""
    ring = shapes.kicked_ring(draw) | {"min_coefficient": 2e-3}
    job = draw.choice([ring, shapes.narrow_circuit(draw, 8, draw.randint(80, 200))])
    job = shapes.with_points(draw, job, draw.choice([0, 3]))
    if draw.random() < 0.3:
        job = noisy.with_noise(draw, job, 0.004)
    job |= {"term_values": draw.random() < 0.5, "errors": draw.random() < 0.3}
    return Shape(job, draw.choice(sizes), draw.choice([None, None, 3]), LONG_TIMEOUT_S)


def resume_everywhere(case: Case) -> None:
    """Ranks stop as `hashferry test-resume` tells them. They leave a file, and `solve` gives 1."""
    case.wrapper, mark = ["env", f"HASHFERRY_REHEARSAL=1 {case.folder}"], case.folder / "stopped"
    for _ in range(MOST_LAUNCHES):
        launch = case.start("--dir state")
        case.wait("the launcher's exit", launch.has_ended)
        launch.finish(1 if mark.exists() else 0)
        if not mark.exists():
            break
        mark.unlink()
        case.recorder.add("fault", name="stop at the next safe point")
    if not 1 < len(case.launches) < MOST_LAUNCHES:
        raise Stuck(f"a job that was to stop at each safe point had {len(case.launches)} launches")
