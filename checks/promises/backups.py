"""Folders that are put back from a backup, and a launch into the shared folder of a live job."""

import shutil
import time

from case import Case
from faults import suspended
from launch import Launch
from record import COMMIT, RESUME, logged

FIVE_HOSTS = [f"127.0.0.{k + 1}" for k in range(5)]
HOSTS = FIVE_HOSTS[:3]
WAYS_TO_PUT_BACK = ["over", "anew", "rename"]


def start(case: Case, *machines: int, options: str = "", hosts: list[str] = HOSTS) -> list[Launch]:
    return [case.start_host(hosts, k, f"--dir host-{k} {options}") for k in machines]


def put_back(case: Case, machine: int, how: str) -> None:
    """With the files' own times: over the folder, in its place, or by a rename."""
    folder, backup = case.folder / f"host-{machine}", case.folder / f"backup-{machine}"
    case.recorder.add("fault", name=f"put back host {machine}, {how}")
    if how != "over":
        shutil.rmtree(folder)
    if how == "rename":
        backup.rename(folder)
    else:
        shutil.copytree(backup, folder, dirs_exist_ok=True)


def back_up_early(case: Case, hosts: list[str] = HOSTS) -> None:
    advance_all(case, hosts)
    for k in range(len(hosts)):
        shutil.copytree(case.folder / f"host-{k}", case.folder / f"backup-{k}")


def advance(case: Case, *machines: int, hosts: list[str] = HOSTS) -> None:
    options = "--take-over" if len(machines) < len(hosts) else ""
    seen, launches = len(case.recorder.events), start(case, *machines, options=options, hosts=hosts)
    case.wait("the resumption", lambda: logged(case.recorder.events[seen:], RESUME))
    for _ in range(4):
        case.wait_for_commit(launches[0])
    case.kill("kill every host", launches)


def backups(case: Case) -> None:
    """Two hosts of five miss some commits. With two others' backups, they would be enough to take over."""
    # The two that are put back are neighbours, so both copy to the witness, which then holds every rank.
    roles = [(0, [3, 4], [1, 2]), (2, [3, 4], [0, 1]), (4, [0, 1], [2, 3]), (4, [1, 2], [0, 3])]
    witness, restored, away = case.random.choice(roles)
    wait_for_witness(case, FIVE_HOSTS, witness, restored, away)


def backup_of_three(case: Case) -> None:
    """Two hosts of three would wait in any case, and must name the backup."""
    witness, restored, away = case.random.sample(range(len(HOSTS)), 3)
    wait_for_witness(case, HOSTS, witness, [restored], [away])


def wait_for_witness(case: Case, hosts: list[str], witness: int, restored: list[int], away: list[int]) -> None:
    back_up_early(case, hosts)
    advance(case, witness, *restored, hosts=hosts)
    how = case.random.choice(WAYS_TO_PUT_BACK)
    for machine in restored:
        put_back(case, machine, how)
    waiting = assert_waits(case, "backups and old folders", (*restored, *away), "", "copied or put back", hosts)
    case.finish(waiting + start(case, witness, hosts=hosts))


def assert_waits(
    case: Case, what: str, machines: tuple[int, ...], options: str, why: str, hosts: list[str] = HOSTS
) -> list[Launch]:
    with case.recorder.expecting(35, what, says=[why], never=[COMMIT.pattern, RESUME.pattern]):
        launches = start(case, *machines, options=options, hosts=hosts)
        time.sleep(2.5 * case.timeout_s)
    return launches


def bare_majority(case: Case) -> None:
    """Either of two hosts that are launched could have gone back to a snapshot, and only the third would know."""
    late, one, other = case.random.sample(range(len(HOSTS)), 3)
    advance_all(case)
    case.finish(assert_waits(case, "two of three at a launch", (one, other), "", "--take-over") + start(case, late))


def advance_all(case: Case, hosts: list[str] = HOSTS) -> None:
    launches = start(case, *range(len(hosts)), hosts=hosts)
    case.wait_for_commit(launches[0])
    case.kill("kill every host", launches)


def replaced(case: Case) -> None:
    """A spare and a witness commit. The host that the spare replaced then returns, beside the one that was away."""
    witness, returning, away = case.random.sample(range(len(HOSTS)), 3)
    folder, shelf = case.folder / f"host-{returning}", case.folder / "shelf"
    advance_all(case)
    folder.rename(shelf)
    advance(case, 0, 1, 2)
    advance(case, witness, returning)
    shutil.rmtree(folder)
    shelf.rename(folder)
    case.finish(
        assert_waits(case, "a replaced folder", (returning, away), "--take-over", "away or replaced")
        + start(case, witness)
    )


def stranger(case: Case) -> None:
    """One host has the folder of an earlier run, which was launched more often."""
    host = case.random.randrange(len(HOSTS))
    folder, shelf = case.folder / f"host-{host}", case.folder / "shelf"
    advance_all(case)
    advance(case, 0, 1, 2)
    folder.rename(shelf)
    for k in range(len(HOSTS)):
        shutil.rmtree(case.folder / f"host-{k}", ignore_errors=True)
    case.recorder.add("loss")
    advance_all(case)
    shutil.rmtree(folder)
    shelf.rename(folder)
    with case.recorder.expecting(35, "another run's folder", says=["two runs"], never=[COMMIT.pattern, RESUME.pattern]):
        case.finish(start(case, 0, 1, 2), 2)
    shutil.rmtree(folder)
    case.finish(start(case, 0, 1, 2))


def rollback(case: Case) -> None:
    """Every folder is put back, which undoes reported commits."""
    back_up_early(case)
    advance(case, 0, 1, 2)
    for k in range(len(HOSTS)):
        put_back(case, k, case.random.choice(WAYS_TO_PUT_BACK))
    case.recorder.add("loss")
    with case.recorder.expecting(35, "every folder put back", says=["undone"]):
        case.finish(start(case, 0, 1, 2))


def squatter(case: Case) -> None:
    """Host 0 is taken over, which leaves its part of the shared folder unlocked."""
    launches = [case.start_host(HOSTS, k, "--dir state --shared-storage") for k in range(len(HOSTS))]
    case.wait_for_commit(launches[0])
    seen = len(case.recorder.events)
    case.kill("kill host 0 for good", [launches.pop(0)])
    case.wait("the take-over", lambda: launches[0].has_ended() or logged(case.recorder.events[seen:], RESUME))
    ranks = [rank.pid for launch in launches for rank in launch.ranks()]
    with suspended(ranks), case.recorder.expecting(18, "a second launch", says=["error: .*state"]):
        case.finish([case.start(f"--dir state {case.random.choice(['', '--shared-storage'])}")], 2)
    case.finish(launches)
