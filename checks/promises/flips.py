"""Bits that flip on the wire between two hosts, under a stream of points."""

import itertools
import re
import time
from collections.abc import Iterator
from random import Random

from case import Case
from fleet import Fleet
from record import RESTART, SAVED, Event, address, logged, of_kind, periods
from shapes import LONG_TIMEOUT_S, Shape, kicked_ring, narrow_circuit, with_points
from trial import TIMEOUT_S
from wire import Link, Wire, tapped

DAMAGED = re.compile(r"(.*bytes were damaged on their way.*)")
# A read mostly begins with a frame. The manual gives that a length of 4 bytes, in a head of 12.
PARTS = {"length": range(0, 4), "head": range(4, 12), "body": range(12, 1 << 20)}
KINDS = ["agents", "routers", "copies"]
Flip = tuple[str, str]  # a kind and a part
# Of four hosts, these keep each other's copies. So they have links of every kind.
PARTNERS = [[0, 2], [1, 3]]
# A link that has carried more has finished its handshake.
HANDSHAKE_BYTES, HANDSHAKE_REPLIES = 600, 4
# The manual's "about 2 s", and the 2 s that every time limit here allows.
NAMED_S = 4.0
# Both agents may call, and they then keep two connections.
DIAL_S = 1.0
# So that a build outlasts the flips that are meant for it.
BUILD_DELAY_S = 0.1


def shape(draw: Random) -> Shape:
    """Every link is in use: each point is also propagated afresh, or else no term is pruned from the replay."""
    checked = kicked_ring(draw) | {"min_coefficient": 0.01, "check": True}
    job = with_points(draw, draw.choice([checked, narrow_circuit(draw, 7, 250)]), 6)
    return Shape(job, draw.randint(4, 8), draw.choice([1, 2]), LONG_TIMEOUT_S)


def links_by_kind(fleet: Fleet, wire: Wire) -> dict[str, list[Link]]:
    """Each attempt opens a link for routers, which both ends write to, and one for the copies of each end."""

    def sort() -> dict[str, list[Link]]:
        links: dict[str, list[Link]] = {kind: [] for kind in KINDS}
        for link in wire.links.copy():
            kind = "routers" if link.replies > HANDSHAKE_REPLIES else "copies"
            links["agents" if link.is_lasting else kind].append(link)
        return links

    fleet.wait("links of every kind", lambda: all(sort().values()))
    return sort()


def note_agents_links(wire: Wire, older: list[Link]) -> None:
    """Those that have opened while no attempt began."""
    for link in wire.links.copy():
        link.is_lasting |= link not in older


def flip_once(fleet: Fleet, wire: Wire, kind: str, part: str, limit_s: float | None) -> None:
    case, draw = fleet.case, Random(fleet.case.random.random())
    links, older = links_by_kind(fleet, wire)[kind], wire.links.copy()
    case.recorder.add("fault", name=f"flip a bit of a {part} between the {kind} of {wire.ends}", tapped=wire.ends)
    fresh, reads = fleet.since_now(), itertools.count(-draw.randrange(3))

    def aim(link: Link, data: bytes) -> int | None:
        within = range(PARTS[part].start, min(PARTS[part].stop, len(data)))
        if not within or link not in links or next(reads) < 0:
            return None
        wire.aim, bit = None, 8 * draw.choice(within) + draw.randrange(8)
        case.recorder.add("flip", link=kind, bit=bit, of=len(data), is_in_build=not fleet.lines(), limit=limit_s)
        return bit

    def is_over() -> bool:
        flips = of_kind(fresh(), "flip")
        return bool(flips) and (bool(logged(fresh(), DAMAGED)) or time.time() > flips[0]["time"] + case.timeout_s + 2)

    wire.aim = aim
    fleet.wait("a flip", is_over)
    await_calm(fleet)
    if kind == "agents":
        time.sleep(DIAL_S)
        note_agents_links(wire, older)


def await_calm(fleet: Fleet) -> None:
    """Until every host has reported two commits since the last word of a fault, from whichever host."""
    fresh = fleet.since_now()

    def is_calm() -> bool:
        lines = reversed(of_kind(fresh(), "stderr"))
        late = itertools.takewhile(lambda event: not re.search("damaged|restart", event["line"]), lines)
        hosts = [event["launch"] for event in late if SAVED.search(event["line"])]
        return all(hosts.count(launch.number) > 1 for launch in fleet.launches.values())

    fleet.wait("commits", is_calm)


def flip_in_recovery(fleet: Fleet, wire: Wire) -> None:
    """One end comes back with an empty disk. Its handshakes and what it fetches are damaged, six times at most."""
    case, machine = fleet.case, max(wire.ends)
    fleet.kill(f"kill and wipe host {machine}", [machine])
    fleet.wipe([machine])
    places = [int(2 ** case.random.uniform(0, 17)) for _ in range(6)]
    due = dict[Link, int]()

    def aim(link: Link, data: bytes) -> int | None:
        if places and (bit := due.setdefault(link, places[-1]) - 8 * link.carried) in range(8 * len(data)):
            case.recorder.add("early flip", bit=due[link])
            places.pop()
            return bit
        return None

    wire.aim = aim
    fleet.start([machine])
    fleet.settle()
    wire.aim = None
    fleet.settle()


def ruin(fleet: Fleet, wire: Wire) -> None:
    """Every large read is damaged, until the job gives up. With more restarts it must get round the link."""
    fleet.kill("kill every host", fleet.machines)
    name = f"damage every large read between {wire.ends}"
    fleet.case.recorder.add("fault", name=name)
    wire.aim = lambda link, data: 4 * len(data) if link.carried > HANDSHAKE_BYTES and len(data) > 64 else None
    ends = "".join(rf"(?=.*{address(end)}\b)" for end in wire.ends)
    with fleet.case.recorder.expecting(56, name, says=[rf"error: {ends}.*damaged"]):
        fleet.start(fleet.machines, "--max-restarts 2")
        fleet.case.wait("the job's end", fleet.launches[0].has_ended)
        fleet.finish(75)
    either = "|".join(map(address, wire.ends))
    with fleet.case.recorder.expecting(56, name, never=[rf"\b(?!{either})127\S+ is left out"]):
        fleet.start(fleet.machines, f"--max-restarts 10 --timeout {TIMEOUT_S}s")
        fleet.await_answers()
    fleet.kill("kill every host, and repair the link", fleet.machines)
    wire.aim = None
    fleet.start(fleet.machines)
    fleet.settle()


def flip_all(case: Case, in_build: list[Flip], later: list[Flip], limit_s: float | None = None) -> None:
    with tapped(case.random.choice(PARTNERS)) as wire, Fleet(case, 55, [None] * 4) as fleet:
        wire.delay_s = BUILD_DELAY_S
        fleet.start(wire.ends)
        fleet.wait("a link between the agents", lambda: any(link.carried > HANDSHAKE_BYTES for link in wire.links))
        time.sleep(DIAL_S)
        note_agents_links(wire, [])
        fleet.start(machine for machine in fleet.machines if machine not in wire.ends)
        await_calm(fleet)
        for kind, part in in_build:
            flip_once(fleet, wire, kind, part, limit_s)
        wire.delay_s = 0
        fleet.settle()
        for kind, part in case.random.sample(later, len(later)):
            flip_once(fleet, wire, kind, part, limit_s)
            fleet.await_answers()
        fleet.finish()
        fleet.wipe(fleet.machines)


def flipped(case: Case) -> None:
    """Each kind of link has a build of its own, since one would not outlast all flips."""
    for kind in KINDS:
        case.recorder.add("afresh")
        flip_all(case, [(kind, "body"), (kind, "length")], [(kind, part) for part in PARTS])


def few_flips(case: Case) -> None:
    flip_all(case, [("routers", "body")], [("routers", "length"), ("agents", "body")])


def named_flips(case: Case) -> None:
    flip_all(case, [("routers", "body")], [(kind, "length") for kind in KINDS], NAMED_S)


def bad_link(case: Case) -> None:
    with tapped(case.random.choice(PARTNERS)) as wire, Fleet(case, 55, [None] * 4) as fleet:
        fleet.start(fleet.machines)
        fleet.settle()
        flip_in_recovery(fleet, wire)
        ruin(fleet, wire)
        fleet.finish()


def violations(events: list[Event]) -> Iterator[tuple[int, str]]:
    if len({flip["is_in_build"] for flip in of_kind(events, "flip")}) == 1:
        yield 55, "no bit was flipped in a build, or none in an evaluation, so the trial showed too little"
    for fault, *rest in (period for case in periods(events, "case") for period in periods(case, "fault")):
        for flip in of_kind(rest, "flip"):
            ends, named = set(map(address, fault["tapped"])), logged(rest, DAMAGED)
            if not named:
                yield 56, f"{fault['name']}: nothing was said of bit {flip['bit']} in {flip['of']} bytes"
            elif bool(logged(rest, RESTART)) == (flip["link"] == "agents"):
                yield 56, f"{fault['name']} led to {len(logged(rest, RESTART))} reports of a restart"
            for _, line in named + logged(rest, RESTART):
                if set(re.findall(r"127\.0\.0\.\d+", line)) != ends or not DAMAGED.search(line):
                    yield 56, f"{fault['name']} was blamed on: {line}"
            if named and flip["limit"] and (delay := named[0][0] - flip["time"]) > flip["limit"]:
                yield 56, f"{fault['name']} was named after {delay:.2f} s, and the limit is {flip['limit']} s"
