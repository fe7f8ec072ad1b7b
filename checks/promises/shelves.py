"""`pauli` jobs at their least budget, whose record and plan lie in the store, under a stream of points."""

import contextlib
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random
from signal import SIGKILL, SIGTERM

import power
from case import Case
from faults import suspended, wait_for_death
from fleet import Fleet
from flips import DAMAGED, PARTNERS
from launch import Process, cpu_seconds, is_alive, proc_text, send
from record import BEGUN, Event, address, logged, of_kind
from shapes import LONG_TIMEOUT_S, Shape, example, known, narrow_circuit, with_points
from tampering import SYNCS, WRITES, tampering
from wire import Link, tapped

# A job that builds again gives the right answers too, so only its log shows that a commit was lost.
LOSSES = ["builds again", "--accept-loss", "undone"]
# The reference would take several times as long as the trial.
STAND_IN = "solve job.json -n 1 --no-commit"
MOST_HITS = 16
LARGE_READ_BYTES = 8 << 10


def deep(draw: Random) -> Shape:
    """Its plan is most of its memory."""
    job = with_points(draw, narrow_circuit(draw, 8, draw.randint(300, 400)), 2)
    return Shape(job, draw.randint(5, 7), draw.choice([None, None, 1, 5, 20]), reference=STAND_IN)


def shape(draw: Random) -> Shape:
    """Half have quarter turns, so that the build files zeros, of which a cut saves only what is new."""
    drawn = deep(draw)
    if draw.random() < 0.5:
        drawn.job = with_points(draw, example("ising-1m") | {"min_coefficient": draw.uniform(4e-4, 7e-4)}, 2)
    return drawn


def large(draw: Random) -> Shape:
    """Each of five hosts deposits tens of megabytes."""
    job = with_points(draw, narrow_circuit(draw, 9, draw.randint(450, 550)), 1)
    return Shape(job, 5, None, LONG_TIMEOUT_S, STAND_IN)


def large_on_two(draw: Random) -> Shape:
    return Shape(large(draw).job, 2, draw.choice([None, 20]), LONG_TIMEOUT_S, STAND_IN)


def ten_million(_: Random) -> Shape:
    """Errors are left out, so that the budget has no room for them."""
    drawn = known("ising-10m", 2, is_on_one_core=False)
    drawn.job["errors"] = False
    return drawn


class ShelvedFleet(Fleet):
    """Half of these have no saved count, and half of those with no pace commit at a short interval."""

    def __init__(self, case: Case, statement: int, hosts: int, shared: str | None = None) -> None:
        super().__init__(case, statement, [None] * hosts, shared=shared)
        self.options = "" if case.pace else case.random.choice(["", "--commit-interval 300ms"])
        pace = f"--commit-every {case.pace}" if case.pace else self.options
        plan = case.output(f"plan job.json -n {case.processes} --machines {hosts} --count count {pace}")
        self.least, self.ample = plan["peak_rss_bytes"], plan["ample_budget_bytes"]
        self.options += case.random.choice(["", " --count count"])

    def refill(self, budget: int = 0) -> None:
        for machine in set(self.machines) - set(self.launches):
            self.start([machine], f"{self.options} --memory {budget or self.least}")
            launch = self.launches[machine].number
            self.case.recorder.add("budget", launch=launch, bytes=budget or self.least, least=self.least)

    def ranks(self) -> list[int]:
        return [rank.pid for launch in self.launches.values() for rank in launch.ranks()]

    def creep(self, what: str, condition: Callable[[], object]) -> None:
        """Holds the ranks back meanwhile, so that the build lasts for more faults."""

        def holds() -> object:
            with suspended(self.ranks()):
                time.sleep(0.3)
                return condition()

        self.wait(what, holds)

    def let_work(self, share: float) -> None:
        """For this share of the job's CPU time, which a busy machine does not cut short."""
        ranks = self.ranks()
        due = cpu_seconds(ranks) + share * self.case.calm_cpu_s
        self.wait("some work", lambda: cpu_seconds(ranks) >= due or not (ranks and all(map(is_alive, ranks))))

    @contextlib.contextmanager
    def until_begun(self) -> Iterator[None]:
        """Until an attempt has begun with none of the ranks that there are now."""
        old, fresh = set(self.ranks()), self.since_now()
        yield
        self.wait("the end of the old ranks", lambda: not old & set(self.ranks()))
        self.wait("a new attempt", lambda: logged(fresh(), BEGUN))

    def walk(self, hits: list[Callable[["ShelvedFleet"], None]], most: int = MOST_HITS) -> None:
        """Up to `most` hits land in the build and the pruning, and then each kind in the evaluations."""

        def land(hit: Callable[[ShelvedFleet], None]) -> None:
            self.let_work(self.case.random.uniform(0, min(0.5, 4 / most)))
            self.case.recorder.add("hit", statement=self.statement, is_in_build=not self.lines())
            hit(self)

        fresh = self.since_now()
        with self.case.recorder.expecting(self.statement, "a job with shelves", never=LOSSES):
            with self.until_begun():
                self.refill()
            while len(of_kind(fresh(), "hit")) < most and not of_kind(fresh(), "stdout"):
                land(self.case.random.choice(hits))
            for hit in hits:
                self.await_answers()
                land(hit)
            self.await_answers()

    def note_reading(self) -> None:
        """A rank reads nothing but its shelves in an evaluation."""

        def read_bytes() -> dict[int, int]:
            return {pid: int(words[1]) for pid in self.ranks() if (words := proc_text(pid, "io").split())}

        before = read_bytes()
        self.await_answers()
        read = sum(count - before.get(pid, 0) for pid, count in read_bytes().items())
        self.case.recorder.add("reading", bytes=read, shelved=self.ample - self.least)


def kill_a_rank(fleet: ShelvedFleet) -> None:
    fleet.wait("a rank", fleet.ranks)
    with fleet.until_begun():
        fleet.case.recorder.add("fault", name="kill a rank")
        send(sorted(fleet.ranks(), key=lambda _: fleet.case.random.random())[:1], SIGKILL)


def kill_everything(fleet: ShelvedFleet) -> None:
    fleet.kill("kill everything", fleet.machines)
    with fleet.until_begun():
        fleet.refill()


def stop(fleet: ShelvedFleet) -> None:
    fleet.case.recorder.add("fault", name="SIGTERM")
    fleet.launches[0].launcher.send_signal(SIGTERM)
    fleet.case.wait("the job's end", fleet.launches[0].has_ended)
    fleet.finish(75)


def change_budget(fleet: ShelvedFleet) -> None:
    """So a commit that was made with the plan on the disk is resumed with it in memory, and the other way round."""
    stop(fleet)
    with fleet.until_begun():
        fleet.refill(fleet.case.random.randint(fleet.least, 2 * fleet.ample - fleet.least))


def destroy(fleet: ShelvedFleet, victim: int) -> None:
    with fleet.until_begun():
        fleet.kill(f"destroy host {victim}", [victim])
        fleet.wipe([] if fleet.shared else [victim])


def lose_two_in_turn(fleet: ShelvedFleet) -> None:
    """The second goes as soon as the job has resumed, or a little later. Mostly it kept the first one's copies."""
    draw, count = fleet.case.random, len(fleet.machines)
    first = draw.randrange(1, count)
    partners = [(first + count // 2) % count, (first - count // 2) % count, draw.randrange(count)]
    destroy(fleet, first)
    due = time.time() + draw.choice([0, draw.uniform(0, 2)])
    fleet.creep("a delay", lambda: time.time() > due)
    destroy(fleet, draw.choice([machine for machine in partners if machine not in (0, first)]))
    bring_back(fleet)


def bring_back(fleet: ShelvedFleet) -> None:
    fleet.refill()
    fleet.creep("ranks on every host", lambda: all(launch.ranks() for launch in fleet.launches.values()))
    # Only an attempt that has begun has two copies of every rank.
    kill_a_rank(fleet)


def lose_neighbours(fleet: ShelvedFleet) -> None:
    """Both at once. They return empty when the others have resumed."""
    first = fleet.case.random.randrange(1, len(fleet.machines) - 1)
    with fleet.until_begun():
        fleet.kill(f"destroy hosts {first} and {first + 1}", [first, first + 1])
        fleet.wipe([first, first + 1])
    bring_back(fleet)


def flip_bits(case: Case, folder: Path) -> None:
    """One in about every 100 kB of each data file, in place."""
    case.recorder.add("fault", name=f"flip bits in {folder.name}")
    draw = Random(case.random.random())
    for path in folder.glob("machine-*/data-*"):
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            size = os.fstat(file.fileno()).st_size
            for at in draw.sample(range(size), -(-size // 100_000)):
                flipped = bytes(byte ^ 1 << draw.randrange(8) for byte in os.pread(file.fileno(), 1, at))
                os.pwrite(file.fileno(), flipped, at)


def damage_a_host(fleet: ShelvedFleet) -> None:
    """The ranks have time to meet the damage. A restart then finds what they have not, before another host gets any."""
    with suspended(fleet.ranks()):
        flip_bits(fleet.case, fleet.case.folder / f"host-{fleet.case.random.choice(fleet.machines)}")
    fleet.let_work(fleet.case.random.uniform(0, 0.3))
    kill_a_rank(fleet)


def cut_power(fleet: ShelvedFleet) -> None:
    send([launch.launcher.pid for launch in fleet.launches.values()] + (ranks := fleet.ranks()), SIGKILL)
    wait_for_death(ranks)
    fleet.kill("cut the power", fleet.machines)
    fleet.case.recorder.add("power", dropped=power.drop_unsynced(fleet.case.folder))
    with fleet.until_begun():
        fleet.refill()


def files_now_and_soon(folder: Path) -> list[Path]:
    """`strace` takes whole names, and no folder."""
    epoch, number = max(([*map(int, path.name.split("-")[1:])] for path in folder.glob("data-*")), default=[0, 0])
    names = [f"data-{epoch + later}-{each}" for later in range(4) for each in range(number + 300)]
    names += [path.name + ending for path in folder.iterdir() for ending in ("", ".new")]
    return [folder, *(folder / name for name in names)]


def fill_disk(fleet: ShelvedFleet) -> None:
    """A small disk would be a tmpfs, which gets no shelves. So `strace` fails one agent's writes or syncs.

    The agent also writes to memory that it shares with its ranks, and a full disk would not fail those writes.
    """
    case = fleet.case
    victim, calls = case.random.choice(fleet.machines), case.random.choice([WRITES, WRITES, SYNCS])
    files = files_now_and_soon(case.folder / f"state/machine-{victim}") if calls == WRITES else []
    case.recorder.add("fault", name=f"no space for {calls} on host {victim}")
    with (
        case.recorder.expecting(71, "a full disk", says=[rf"error: .*{address(victim)}.*state/.*No space left"]),
        tampering([Process(fleet.launches[victim].launcher.pid, victim, None)], calls, "error=ENOSPC", files),
    ):
        case.wait("the job's end", fleet.launches[0].has_ended)
        fleet.finish(75)
    with fleet.until_begun():
        fleet.refill()


def killed(case: Case) -> None:
    with ShelvedFleet(case, 67, case.random.randint(1, 4), case.random.choice([None, "state"])) as fleet:
        fleet.walk([kill_a_rank, kill_everything, change_budget])
        kill_everything(fleet)
        fleet.await_answers()
        fleet.note_reading()
        fleet.finish()


def lost(case: Case, shared: str | None = None) -> None:
    with ShelvedFleet(case, 68, 5, shared) as fleet:
        fleet.walk([lose_two_in_turn], 4)
        fleet.finish()


def rack_lost(case: Case) -> None:
    with ShelvedFleet(case, 57, 5) as fleet:
        fleet.walk([lose_neighbours], 4)
        fleet.finish()


def large_copies(case: Case) -> None:
    """One commit must copy many deposits. Two hosts then go, after a stop or after the build."""
    with ShelvedFleet(case, 68, 5) as fleet, case.recorder.expecting(68, "large copies", never=LOSSES):
        fleet.options = "--count count"
        with fleet.until_begun():
            fleet.refill(case.random.choice([fleet.least, 2 * fleet.ample]))
        fleet.let_work(case.random.uniform(0.2, 0.7))
        first = case.random.randint(1, 3)
        if case.random.random() < 0.6:
            stop(fleet)
            fleet.wipe([first, first + 1])
            fleet.refill()
        else:
            fleet.await_answers()
            fleet.kill(f"destroy hosts {first} and {first + 1}", [first, first + 1])
        fleet.await_answers()
        fleet.finish()


def damaged(case: Case) -> None:
    with ShelvedFleet(case, 69, case.random.randint(2, 4)) as fleet:
        fleet.walk([damage_a_host])
        fleet.finish()


def read_directly(case: Case) -> None:
    """Ranks of this size read their plan past the page cache, if the file system allows it."""
    with ShelvedFleet(case, 69, 2) as fleet:
        fleet.least = max(fleet.least, case.random.randint(36 << 20, 44 << 20))
        fleet.walk([kill_a_rank, kill_everything, damage_a_host], 4)
        fleet.finish()


def damaged_alone(case: Case) -> None:
    """With no second copy, the job must stop and say so."""
    with ShelvedFleet(case, 69, 1) as fleet:
        fleet.refill()
        fleet.await_answers()
        with case.recorder.expecting(69, "damage to the only copy", says=[r"error: .*host-0/machine-0"]):
            flip_bits(case, case.folder / "host-0")
            case.wait("the job's end", fleet.launches[0].has_ended)
            fleet.finish(1)


def without_power(case: Case) -> None:
    """On one host, since a second copy would hide what the first has lost."""
    case.wrapper = power.TRACE.split()
    with ShelvedFleet(case, 70, 1) as fleet:
        fleet.walk([cut_power])
        fleet.finish()


def flipped(case: Case) -> None:
    """Its frames and copies are large, and take other ways through the routers than those of small jobs."""

    def flip(fleet: ShelvedFleet) -> None:
        draw = Random(case.random.random())

        def aim(_: Link, data: bytes) -> int | None:
            if len(data) < LARGE_READ_BYTES or draw.random() < 0.8:
                return None
            wire.aim = None
            return draw.randrange(8 * len(data))

        case.recorder.add("fault", name=f"flip a bit in a large read between {wire.ends}")
        fresh, wire.aim = fleet.since_now(), aim
        fleet.wait("a large read", lambda: not wire.aim)
        fleet.wait("word of the damage", lambda: logged(fresh(), DAMAGED))
        # Damage between agents ends no attempt, and the next flip must not land in one that is ending.
        kill_a_rank(fleet)

    with tapped(case.random.choice(PARTNERS)) as wire, ShelvedFleet(case, 55, 4) as fleet:
        fleet.walk([flip] * 4)
        fleet.finish()


def filled(case: Case) -> None:
    with ShelvedFleet(case, 71, case.random.randint(2, 3), "state") as fleet:
        fleet.walk([fill_disk])
        fleet.finish()


def large_and_tight(case: Case) -> None:
    """What a rank holds without a charge shows only beside a large build, and some only after a cut."""
    least = case.output(f"plan job.json -n {case.processes}")["peak_rss_bytes"]
    for options in ("--no-commit", "--dir state --commit-interval 1s"):
        launch = case.start(f"{options} --memory {least}")
        case.recorder.add("budget", launch=launch.number, bytes=least, least=least)
        case.finish([launch])


def violations(events: list[Event]) -> Iterator[tuple[int, str]]:
    """Other judges see to the answers, commits and statuses. This one sees that the faults met what they were for."""
    if (hits := of_kind(events, "hit")) and not any(hit["is_in_build"] for hit in hits):
        yield hits[0]["statement"], "no fault landed in a build, so the trial showed too little"
    if (cuts := of_kind(events, "power")) and not any(cut["dropped"] for cut in cuts):
        yield 70, "no loss of power dropped a byte, so the trial showed nothing"
    for reading in of_kind(events, "reading"):
        if reading["bytes"] < reading["shelved"] - (2 << 20):
            yield 67, f"evaluations read {reading['bytes']} bytes, with {reading['shelved']} less than an ample budget"
