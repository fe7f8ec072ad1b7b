"""The files of a propagated operator, which are read all the while as machines freeze and are taken over."""

import ast
import contextlib
import functools
import json
import re
import shutil
import time
import zlib
from pathlib import Path

from case import Case
from faults import small_disk, suspended
from growth import draw_steps
from launch import Launch
from talk import Talk
from tampering import SYNCS

STEPS, HOSTS = 8, [f"127.0.0.{k + 1}" for k in range(3)]
TRACED = re.compile(r"^([\d.]+) (\w+)\((.*)\) += 0 .*<([\d.]+)>$", re.MULTILINE)


@functools.lru_cache(256)
def describe(data: bytes) -> tuple[str, int]:
    """The whole operator's name, from the comment that ends the header, and a sum over the rows in any order."""
    start = 10 + int.from_bytes(data[8:10], "little")
    header = ast.literal_eval(data[10:start].decode())
    width = 8 + header["descr"][1][2][0]
    end, name = start + width * header["shape"][0], data[10:start].decode().partition("#")[2].strip()
    return name, sum(1 + zlib.crc32(data[at : at + width]) for at in range(start, end, width))


def read_folder(folder: Path) -> dict[str, tuple[str, int]]:
    found = {}
    for path in sorted(folder.glob("terms-*-of-*.npy")):
        with contextlib.suppress(FileNotFoundError):
            found[path.name] = describe(path.read_bytes())
    return found


class Reader:
    """Records each new state of the folders, with the answers that it may be of."""

    def __init__(self, case: Case, folders: list[Path]) -> None:
        self.case, self.folders, self.last = case, folders, list[dict[str, tuple[str, int]]]()

    def read(self, answers: list[int], must_be_whole: bool = False) -> None:
        found = [read_folder(folder) for folder in self.folders]
        if must_be_whole or found != self.last:
            self.case.recorder.add("files", folders=found, answers=answers, must_be_whole=must_be_whole)
        self.last = found


def calm_steps(case: Case) -> list[object]:
    steps, talk = draw_steps(case, STEPS), Talk(case, case.start("--no-commit --points -"))
    talk.hear()
    for step in [case.job["parameters"], *steps]:
        talk.ask(step)
        case.recorder.add("calm files", files=read_folder(case.folder / "out"))
    talk.end()
    shutil.rmtree(case.folder / "out")
    return steps


def grow(case: Case, steps: list[object], talk: Talk, reader: Reader, machines: list[Launch]) -> None:
    """A machine freezes at the first change to the files, and wakes two answers later."""
    talk.hear()
    talk.ask(case.job["parameters"])
    machine, first = case.random.randint(1, 2), case.random.randint(1, STEPS - 3)
    with contextlib.ExitStack() as frozen:
        for answer, step in enumerate(steps, 1):
            if answer == first:
                victims = [each.pid for launch in machines for each in launch.processes() if each.machine == machine]
                victims += [launch.launcher.pid for launch in machines[machine : machine + 1]]
                before, deadline = {*reader.folders[-1].iterdir()}, time.time() + 5
            talk.send(step)
            if answer == first:
                while {*reader.folders[-1].iterdir()} == before and time.time() < deadline:
                    pass
                frozen.enter_context(suspended(victims))
                case.recorder.add("fault", name=f"freeze machine {machine}")
            talk.hear(functools.partial(reader.read, [answer - 1, answer]))
            reader.read([answer], must_be_whole=answer <= first + 2)
            if answer == first + 2:
                frozen.close()
                # Long enough, mostly, for it to get its ranks back.
                deadline = time.time() + case.random.uniform(0.5, 2.5) * case.timeout_s
                while time.time() < deadline:
                    reader.read([answer])
    talk.end()
    case.finish(machines[1:])
    reader.read([STEPS], must_be_whole=True)


def one_folder(case: Case) -> None:
    steps, reader = calm_steps(case), Reader(case, [case.folder / "out"])
    launch = case.start("--dir state --points - --machines 3")
    grow(case, steps, Talk(case, launch), reader, [launch])


def own_folders(case: Case) -> None:
    steps, launches = calm_steps(case), []
    for machine in range(len(HOSTS)):
        (home := case.folder / f"host-{machine}").mkdir()
        shutil.copy(case.folder / "secret", home)
        case.wrapper = ["env", "-C", str(home)]
        launches.append(case.start_host(HOSTS, machine, "--dir state --points -", "../job.json"))
    talk, *_ = [Talk(case, launch) for launch in launches]
    grow(case, steps, talk, Reader(case, [case.folder / f"host-{k}/out" for k in range(len(HOSTS))]), launches)


def overwritten(case: Case) -> None:
    """The operator's disk is full at first. Once the job has ended, another writes there, and it is run again."""
    out = case.folder / "out"
    case.recorder.add("calm files", files=read_folder(out))
    shutil.rmtree(out)
    reader, other = Reader(case, [out]), case.job | {"parameters": [0.9 * each for each in case.job["parameters"]]}
    (case.folder / "other.json").write_text(json.dumps(other))
    with small_disk(out) as resize:
        resize(8192)
        with case.recorder.expecting(6, "a full disk for the operator", says=[r"error: .*\bout\b.*No space left"]):
            case.finish([case.start("--dir state")], 75)
        reader.read([0])
        resize(1 << 28)
        for processes in (case.processes, case.processes + 1, None):
            case.finish([case.start("--dir state")])
            reader.read([0], must_be_whole=True)
            if processes:
                case.output(f"solve other.json -n {processes} --no-commit")


def synced(case: Case) -> None:
    """Every sync and rename is traced. Each sync starts late, so an answer that does not wait for it comes first."""
    steps, out = calm_steps(case), (case.folder / "out").resolve()
    calls = f"-e trace={SYNCS},/^rename -e inject={SYNCS}:delay_enter=50ms"
    case.wrapper = f"strace -qq -ff -o trace -ttt -T -y --seccomp-bpf {calls}".split()
    talk = Talk(case, case.start(f"--dir state --points - --machines {case.any_machines()}"))
    talk.hear()
    for step in steps:
        talk.ask(step)
    talk.end()
    for trace in case.folder.glob("trace.*"):
        for since, call, arguments, seconds in TRACED.findall(trace.read_text()):
            span = {"since": float(since), "until": float(since) + float(seconds)}
            names = re.findall(r'"(.*?)"' if "rename" in call else r"<(.*)>", arguments)
            paths = [str((case.folder / name).resolve()) for name in names]
            if Path(paths[-1]).is_relative_to(out):
                case.recorder.add("rename" if "rename" in call else "sync", paths=paths, **span)
    case.recorder.add("traced", launch=talk.launch.number, folder=str(out), processes=case.processes)
