"""What saving costs a job on one core while nothing fails, on a disk that is slow and healthy."""

from builds import watch
from case import Case
from tampering import SYNCS, WRITES
from trial import PATIENCE_S


def tenth(case: Case) -> None:
    """A sync takes 0.1 to 0.3 s, and a write of up to 128 KiB takes 1 to 3 ms."""
    slowness = case.random.randint(1, 3)
    delays = f"-e inject={SYNCS}:delay_exit={100 * slowness}ms -e inject={WRITES}:delay_exit={slowness}ms"
    case.wrapper = f"strace -qq -o /dev/null -f --seccomp-bpf -e trace={SYNCS},{WRITES} {delays}".split()
    launch = case.start("--dir state")
    watch(launch, case.folder / "state/machine-0", case.recorder, 10 * PATIENCE_S)
    case.finish([launch])
    case.recorder.add("costed", launch=launch.number)
