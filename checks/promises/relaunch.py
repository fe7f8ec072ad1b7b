"""Short jobs under `solve` that are hit at random moments, or launched in a way that cannot work, and then resumed."""

import contextlib
import json
import os
import random
import shutil
import time
from collections.abc import Iterable
from pathlib import Path
from signal import SIGKILL

import ailments
import backups
import bars
import budgets
import clients
import costs
import flips
import growth
import hounding
import ladders
import limited
import local_saves
import neighbours
import noisy
import operators
import pairs
import pools
import rebuilding
import refusals
import rehearsals
import resizing
import rooms
import shapes
import shelves
import streams
import unwell
from case import Case
from connections import established
from faults import competing, filtering, suspended
from launch import Launch, send
from record import COMMIT, ONLY_HALF, RESTART, RESUME, Recorder, asked_token, logged
from trial import TIMEOUT_S, Stuck

FAULTS_A_JOB = 5


def strike(case: Case, launch: Launch, options: str, rank_share: float) -> Launch:
    """Kills one rank, or else everything, and returns the launch that carries on."""
    if (ranks := launch.ranks()) and case.random.random() < rank_share:
        case.recorder.add("fault", name="kill a rank")
        send([case.random.choice(ranks).pid], SIGKILL)
        return launch
    case.kill("kill everything", [launch])
    return case.start(options)


def kills(case: Case) -> None:
    options = f"--dir state --machines {case.any_machines()}"
    launch = case.start(options)
    for _ in range(FAULTS_A_JOB):
        if case.random.random() < 0.7:
            case.wait_for_commit(launch)
        if not case.outlasts_a_delay(launch):
            break
        launch = strike(case, launch, options, 0.5)
    case.finish([launch])


def traced(case: Case) -> None:
    """Enough machines for routers to have two grids. The trace is that of the attempt that ends the job."""
    machines = min(case.processes, case.random.choice([2, 3, 11, 19, 37]))
    options = f"--dir state --machines {machines} --trace trace.json" + case.random.choice(["", " --tcp"])
    launch = case.start(options)
    for _ in range(2):
        case.wait_for_commit(launch)
        if not case.outlasts_a_delay(launch):
            break
        launch = strike(case, launch, options, 0.5)
    case.finish([launch])
    try:
        events = json.loads((case.folder / "trace.json").read_text())["traceEvents"]
    except ValueError:
        events = []
    names = [event["args"]["name"] for event in events if event["name"] == "process_name"]
    rounds = {event["args"]["round"] for event in events if event["ph"] == "X" and event["pid"] == 0}
    case.recorder.add("trace", machines=machines, names=names, rounds=sorted(rounds), launch=launch.number)


def hosts(case: Case) -> None:
    names = case.any_hosts()

    def start(machines: Iterable[int], more: str = "") -> list[Launch]:
        return [case.start_host(names, machine, f"--dir host-{machine} {more}") for machine in machines]

    launches = start(range(len(names)))
    victim = case.random.randrange(len(names))
    case.wait_for_commit(launches[victim])
    if case.outlasts_a_delay(launches[victim]):
        seen = len(case.recorder.events)
        case.kill(f"kill and wipe host {victim} of {len(names)}", [launches.pop(victim)])
        shutil.rmtree(case.folder / f"host-{victim}")
        # Of three or more, the rest can take over, and then they finish without it.
        if len(names) == 2 or case.random.random() < 0.6:
            time.sleep(case.random.uniform(0, TIMEOUT_S / 3))
            returned = start([victim])
            if len(names) == 2:
                # One wiped folder of two is half of them. Only after their refusal do the hosts get the user's word.
                case.wait("the other host's exit", launches[0].has_ended)
                if launches[0].launcher.returncode == 0:
                    case.finish(launches)
                    launches = start([1 - victim])
                case.finish(launches + returned, 1)
                if not logged(case.recorder.events[seen:], ONLY_HALF):
                    raise Stuck("the hosts ended without saying that only half of the folders have a vote")
                case.finish(start(range(2), f"--take-over={asked_token(case.recorder.events)}"))
                return
            case.finish(launches)
            launches = returned
            # If the kill came too late to stop the others, they finished without it. It waits until they are back.
            if not logged(case.recorder.events[seen:], RESUME):
                launches += start(machine for machine in range(len(names)) if machine != victim)
    case.finish(launches)


def shared(case: Case) -> None:
    def start() -> list[Launch]:
        names = case.any_hosts()
        return [case.start_host(names, machine, "--dir state --shared-storage") for machine in range(len(names))]

    launches = start()
    for _ in range(FAULTS_A_JOB - 2):
        case.wait_for_commit(launches[0])
        if not case.outlasts_a_delay(launches[0], 0.2):
            break
        if len(launches) > 2 and case.random.random() < 0.3:
            case.kill("kill one host for good", [launches.pop(case.random.randrange(len(launches)))])
            break
        case.kill("kill every host, and move to others", launches)
        launches = start()
    case.finish(launches)


def resize(case: Case) -> None:
    old, machines = case.processes, case.any_machines()
    new = case.random.choice([2 * old, old + 3, old - 1 if old > machines else old + 1])
    case.run_calmly(new)
    launch = case.start(f"--dir state --machines {machines}")
    case.wait_for_commit(launch)
    case.outlasts_a_delay(launch, 1)
    case.stop(f"SIGTERM, to go from {old} to {new}", launch)
    case.recorder.add("resize", old=old, new=new)
    case.processes, options = new, f"--dir state --machines {case.random.randint(machines, min(3, new))} --resize"
    launch = case.start(options)
    for _ in range(FAULTS_A_JOB):
        if not case.outlasts_a_delay(launch, 0.3):
            break
        launch = strike(case, launch, options, 0.4)
    case.finish([launch])


def undisturbed(case: Case) -> None:
    case.finish([case.start(f"--dir state --machines {case.any_machines()}")])


def passes(case: Case) -> None:
    """Walks through a `pauli` job a commit or two at a time, and notes the pass that each image was cut in."""
    for _ in range(4 * FAULTS_A_JOB):
        launch = case.start(f"--dir state --machines {min(2, case.processes)}")
        case.wait_for_commit(launch)
        if not case.outlasts_a_delay(launch, 0.05):
            break
        if case.random.random() < 0.4:
            case.stop("SIGTERM", launch)
        else:
            case.kill("kill everything", [launch])
        budgets.note_image(case)
    else:
        launch = case.start(f"--dir state --machines {min(2, case.processes)}")
    case.finish([launch])


def rings(case: Case) -> None:
    """Pauses outlast the 2 ms for which a partner polls, so it falls asleep and has to be woken."""
    with case.recorder.expecting(12, "pauses among ranks that share memory", never=[RESTART.pattern]):
        launch, deadline, pauses = case.start("--dir state"), time.time() + 8, 0
        while not launch.has_ended() and time.time() < deadline:
            pids = [rank.pid for rank in launch.ranks() if case.random.random() < 0.5]
            with suspended(pids):
                time.sleep(case.random.choice([0.001, 0.002, 0.003, 0.005, 0.03]))
            pauses += bool(pids)
            time.sleep(case.random.uniform(0, 0.004))
        case.recorder.add("fault", name=f"{pauses} short pauses")
        case.finish([launch])


def crowded(case: Case) -> None:
    """Each rank has a core, so it polls, until other programs come to compete for that core. They come and go."""
    cores = case.random.sample(sorted(os.sched_getaffinity(0)), min(case.processes, len(os.sched_getaffinity(0))))
    case.wrapper = ["taskset", "-c", ",".join(map(str, cores))]
    with (
        case.recorder.expecting(12, "programs that compete for cores", never=[RESTART.pattern]),
        competing(cores * 2) as rivals,
    ):
        launch, deadline, spells = case.start("--dir state"), time.time() + 8, 0
        while not launch.has_ended() and time.time() < deadline:
            share = case.random.choice([0, 0.5, 1, 1])
            with suspended([pid for pid in rivals if case.random.random() < share]):
                time.sleep(case.random.choice([0.002, 0.02, 0.1, 0.4]))
            spells += 1
            if case.random.random() < 0.15 and not launch.has_ended():
                launch = strike(case, launch, "--dir state", 0)
        case.recorder.add("fault", name=f"{spells} spells of competition")
        case.finish([launch])


def lossy(case: Case) -> None:
    """Lost handshakes make a rank dial again, and a late answer can then leave two connections for one link."""
    flags, percent = case.random.choice([("syn", 30), ("syn,ack", 30), ("ack", 2)])
    rules = f"tcp flags {flags} / syn,ack numgen random mod 100 < {percent} drop\nnumgen random mod 1000 < 3 drop\n"
    case.recorder.add("fault", name=f"lose {percent}% of packets with {flags}")
    with filtering(rules), case.recorder.expecting(12, "lost packets", never=[RESTART.pattern]):
        case.finish([case.start(f"--dir state --machines {case.random.randint(2, 4)} --tcp")])


def wall_in(case: Case, names: list[str], walled: str, verdict: str) -> str:
    """One host's wall admits nothing. Returns the options for the folders that the stopped job has left."""
    name, label = f"a firewall on {walled} of {names}: {verdict}", len(case.launches)
    named, never = rf"on {walled} is cut off", ["is dead", rf"rank \d+ on (?!{walled} )\S+ is "]

    def start(options: str) -> list[Launch]:
        case.recorder.add("fault", name=name)
        return [case.start_host(names, k, options.format(k)) for k in range(len(names))]

    with filtering(f"ip daddr {walled} tcp flags syn / syn,ack {verdict}\n"):
        # With a restart left, two or more others take over.
        if len(names) > 2:
            with case.recorder.expecting(10, name, [named], never):
                case.finish(start(f"--dir carried-{label}-{{}}"))
            case.recorder.add("afresh")
        with case.recorder.expecting(10, name, [f"error: .*{named}"], never):
            case.finish(start(f"--dir stopped-{label}-{{}} --max-restarts {int(len(names) == 2)}"), 75)
    return f"--dir stopped-{label}-{{}}"


def firewall(case: Case) -> None:
    """A wall drops all calls, then one rejects them on each host but the first, and then all admit only one port."""
    names = [f"127.0.0.{number}" for number in case.random.sample(range(1, 20), case.random.randint(3, 4))]
    verdicts = ["drop", "reject", "reject with tcp reset"]
    wall_in(case, names[:2], names[1], case.random.choice(verdicts))
    wall_in(case, names, case.random.choice(names[1:]), "drop")
    for walled in names[1:]:
        options = wall_in(case, names, walled, case.random.choice(verdicts[1:]))
    with (
        filtering(f"tcp flags syn / syn,ack tcp dport != 7431 {case.random.choice(verdicts)}\n"),
        case.recorder.expecting(12, "firewalls that admit one port", never=[RESTART.pattern]),
    ):
        case.finish([case.start_host(names, k, options.format(k)) for k in range(len(names))])


def frames(case: Case) -> None:
    """One machine's large packets to another are lost, as with a wrong MTU. Handshakes and heartbeats still pass."""
    machines = case.random.randint(2, 4)
    (a, b), spares_heartbeats = case.random.sample(range(machines), 2), case.random.random() < 0.7
    rule = f"ip saddr 127.0.0.{a + 1} ip daddr 127.0.0.{b + 1} meta length > {case.random.choice([600, 1500])}"
    launch = case.start(f"--dir state --machines {machines}")
    case.wait_for_commit(launch)
    # The quietest connection of a pair carries its heartbeats.
    quietest = [each for each in established() if set(each.machines) == {a, b}][: int(spares_heartbeats)]
    with filtering("".join(each.rules("accept") for each in quietest) + f"{rule} drop\n"):
        seen = len(case.recorder.events)
        case.recorder.add("fault", name=f"drop {rule}, but {quietest}", ends=[a, b], limit=case.timeout_s + 2)
        case.wait("a culprit", lambda: launch.has_ended() or logged(case.recorder.events[seen:], RESTART))
    case.finish([launch])


def settings(case: Case) -> None:
    names = case.any_hosts()
    (case.folder / "other.json").write_text(json.dumps(case.job | {"seed": case.job["seed"] + 1}))
    odd, usual = case.random.randrange(len(names)), ("", "job.json")
    wrong = case.random.choice([("", "other.json"), ("-n 9", "job.json"), ("--commit-every 2", "job.json")])
    name = f"host {odd} of {len(names)} has {wrong}"
    case.recorder.add("fault", name=name)
    with case.recorder.expecting(20, name, says=["error: "], never=[COMMIT.pattern]):
        given = enumerate(wrong if k == odd else usual for k in range(len(names)))
        launches = [case.start_host(names, k, f"--dir host-{k} --timeout 30s {more}", job) for k, (more, job) in given]
        case.finish(launches, 2)
    case.finish([case.start_host(names, k, f"--dir host-{k}") for k in range(len(names))])


def outage(case: Case) -> None:
    """Two of three hosts stay away. Then the first two lose their folders, and with them both copies of their ranks."""
    names = [f"127.0.0.{k + 1}" for k in range(3)]
    launches = [case.start_host(names, k, f"--dir host-{k}") for k in range(3)]
    case.wait_for_commit(launches[0])
    case.kill("kill every host", launches)
    with case.recorder.expecting(21, "no majority", says=[rf"error: .*{names[0]}.*{names[1]}"], never=[COMMIT.pattern]):
        case.finish([case.start_host(names, 2, "--dir host-2 --max-restarts 0")], 75)
    for k in (0, 1):
        shutil.rmtree(case.folder / f"host-{k}")
    case.recorder.add("fault", name="wipe two hosts")
    with case.recorder.expecting(18, "both copies lost", says=[rf"error: .*{names[0]}"], never=[COMMIT.pattern]):
        case.finish([case.start_host(names, k, f"--dir host-{k}") for k in range(3)], 1)
    case.recorder.add("loss")
    token = asked_token(case.recorder.events)
    case.finish([case.start_host(names, k, f"--dir host-{k} --accept-loss={token}") for k in range(3)])


def folders(case: Case) -> None:
    """Most hosts lose their folders. Of five, that may leave a copy of every rank, but never a majority."""
    names = [f"127.0.0.{k + 1}" for k in range(case.random.randint(3, min(5, case.processes)))]

    def start(options: str = "") -> list[Launch]:
        return [case.start_host(names, k, f"--dir state {options}") for k in range(len(names))]

    launches = start()
    case.wait_for_commit(launches[0])
    ranks = {rank.rank: rank.machine for launch in launches for rank in launch.ranks()}
    case.kill("kill every host", launches)
    lost = sorted(case.random.sample(range(len(names)), case.random.randint(len(names) // 2 + 1, len(names) - 1)))
    for k in lost:
        shutil.rmtree(case.folder / f"state/machine-{k}")
    name = f"wipe hosts {lost} of {len(names)}"
    case.recorder.add("fault", name=name)
    kept = "|".join(str(rank) for rank, machine in ranks.items() if machine not in lost)
    says = [rf"error: .*ranks? (?!({kept}) )\d", *(rf"error: .*state/machine-{k} on {names[k]}\b" for k in lost)]
    with case.recorder.expecting(29, name, says=says, never=[COMMIT.pattern]):
        case.finish(start(), 1)
    case.recorder.add("loss")
    case.finish(start(f"--accept-loss={asked_token(case.recorder.events)}"))


SCENARIOS = {
    "waves": (shapes.waves, kills),
    "logs": (shapes.logs, kills),
    "runs": (shapes.runs, kills),
    "wide": (shapes.wide, kills),
    "hosts": (shapes.mixed, hosts),
    "shared": (shapes.mixed, shared),
    "resize": (shapes.mixed, resize),
    "split": (shapes.runs, resize),
    "circuits": (shapes.small_circuit, undisturbed),
    "passes": (shapes.large_circuit, passes),
    "rebuild": (shapes.large_circuit, resize),
    "rings": (shapes.chatty, rings),
    "lossy": (shapes.many_links, lossy),
    "firewall": (shapes.mixed, firewall),
    "settings": (shapes.mixed, settings),
    "outage": (shapes.mixed, outage),
    "folders": (shapes.mixed, folders),
    "frames": (shapes.bulky, frames),
    "hot": (shapes.hot, kills),
    "deep": (shapes.deep, kills),
    "lattice": (shapes.lattice, kills),
    "crowded": (shapes.chatty, crowded),
    "stages": (shapes.staged, budgets.stages),
    "batches": (shapes.batched, budgets.stages),
    "afresh": (shapes.afresh, budgets.stages),
    "tight": (shapes.any_circuit, budgets.tight),
    "regrown": (shapes.staged, budgets.regrown),
    "reader": (shapes.served, streams.reader),
    "unread": (shapes.served, streams.unread),
    "backups": (lambda draw: shapes.lasting(draw, fewest=5), backups.backups),
    "backup_of_three": (shapes.lasting, backups.backup_of_three),
    "bare_majority": (shapes.lasting, backups.bare_majority),
    "replaced": (shapes.lasting, backups.replaced),
    "stranger": (shapes.lasting, backups.stranger),
    "rollback": (shapes.lasting, backups.rollback),
    "squatter": (shapes.lasting, backups.squatter),
    "first_build": (shapes.million, hounding.from_the_start),
    "no_gradient": (shapes.no_gradient, hounding.from_the_start),
    "evaluations": (shapes.slow_replays, hounding.in_evaluations),
    "ten_million": (shapes.ten_million, hounding.on_machines),
    "parted_class": (shapes.parted_class, hounding.on_machines),
    "advice": (shapes.of_known_size, refusals.advice),
    "short_memory": (shapes.sizeable, refusals.short_memory),
    "short_disk": (shapes.sizeable, refusals.short_disk),
    "late_point": (shapes.last_is_largest, refusals.late_point),
    "durable_steps": (shapes.million_afresh, growth.durable),
    "durable_interval": (
        lambda draw: draw.choice([shapes.million_afresh, shapes.million_replayed])(draw),
        growth.durable_at_an_interval,
    ),
    "durable_points": (shapes.million_replayed, growth.durable),
    "tenth": (shapes.many_slow_replays, costs.tenth),
    "estimates": (shapes.lopsided, budgets.estimates),
    "queue": (shapes.many_parameters, budgets.queue),
    "peaks": (shapes.million, budgets.peaks),
    "grown": (shapes.growing, growth.grown),
    "carried": (shapes.growing, growth.carried),
    "moved": (shapes.movable, rebuilding.moved),
    "moved_resized": (shapes.movable, rebuilding.moved_and_resized),
    "durable_builds": (shapes.movable_on_two, rebuilding.durable),
    "routed": (shapes.routed, traced),
    "one_folder": (shapes.with_operator, operators.one_folder),
    "own_folders": (shapes.with_operator, operators.own_folders),
    "synced": (shapes.with_operator, operators.synced),
    "overwritten": (shapes.with_operator, operators.overwritten),
    "cut_resize": (shapes.either_kind, resizing.solved),
    "prepared": (pools.prepared, pools.solve),
    "adapt": (pools.with_pool, pools.adapt),
    "both_ends": (pools.with_pool, pools.adapt_at_both_ends),
    "bars": (bars.truncated, pools.solve),
    "grown_bars": (bars.growing, pools.adapt_at_both_ends),
    "flipped": (flips.shape, flips.flipped),
    "few_flips": (flips.shape, flips.few_flips),
    "named_flips": (flips.shape, flips.named_flips),
    "bad_link": (flips.shape, flips.bad_link),
    "neighbours": (neighbours.shape, neighbours.neighbours),
    "two_of_five": (lambda draw: neighbours.shape(draw, fewest=5), neighbours.two_of_five),
    "clients": (lambda draw: neighbours.shape(draw, fewest=5), clients.clients),
    "named_clients": (lambda draw: neighbours.shape(draw, fewest=5), clients.named_clients),
    "racks": (neighbours.shape, neighbours.racks),
    "drained": (neighbours.shape, neighbours.drained),
    "spares": (neighbours.shape, neighbours.spares),
    "left_out": (lambda draw: neighbours.shape(draw, fewest=5), neighbours.left_out),
    "slow_hosts": (unwell.shape, unwell.slow_hosts),
    "slow_reader": (unwell.shape, unwell.slow_reader),
    "lost_pair": (neighbours.shape, unwell.lost_pair),
    "pair_grown": (lambda draw: pairs.on_all_hosts(shapes.growing(draw), draw), pairs.grown),
    "pair_moved": (lambda draw: pairs.on_all_hosts(shapes.movable(draw), draw), pairs.moved),
    "shelved_flips": (shelves.deep, shelves.flipped),
    "large_tight": (shelves.ten_million, shelves.large_and_tight),
    "shelved": (shelves.shape, shelves.killed),
    "shelved_lost": (shelves.shape, shelves.lost),
    "shelved_shared": (shelves.shape, lambda case: shelves.lost(case, "state")),
    "large_copies": (shelves.large, shelves.large_copies),
    "shelved_damage": (shelves.shape, shelves.damaged),
    "shelved_direct": (shelves.large_on_two, shelves.read_directly),
    "only_copy": (shelves.deep, shelves.damaged_alone),
    "shelved_power": (shelves.shape, shelves.without_power),
    "shelved_full": (shelves.shape, shelves.filled),
    "local_kills": (local_saves.shape, local_saves.killed),
    "local_losses": (local_saves.shape, local_saves.lost),
    "local_stops": (local_saves.shape, local_saves.stopped),
    "fitted": (ladders.shape, ladders.on_machines),
    "fitted_hosts": (ladders.shape, ladders.on_hosts),
    "noisy": (noisy.small, noisy.solve),
    "noisy_rings": (noisy.ring, budgets.stages),
    "full_host": (neighbours.shape, lambda case: ailments.sick_host(case, "full disk")),
    "dying_ranks": (neighbours.shape, lambda case: ailments.sick_host(case, "dying ranks")),
    "sick_reader": (neighbours.shape, ailments.sick_reader),
    "tried_again": (neighbours.shape, ailments.tried_again),
    "two_strangers": (neighbours.shape, lambda case: ailments.two_faults(case, "strangers")),
    "two_partners": (neighbours.shape, lambda case: ailments.two_faults(case, "partners")),
    "two_with_reader": (neighbours.shape, lambda case: ailments.two_faults(case, "reader")),
    "slow_and_sick": (unwell.shape, ailments.slow_and_sick),
    "busy_keeper": (unwell.shape, lambda case: ailments.slow_keeper(case, "short of CPU")),
    "lossy_keeper": (unwell.shape, lambda case: ailments.slow_keeper(case, "packet loss")),
    "slow_keeper": (unwell.shape, lambda case: ailments.slow_keeper(case, "slow disk")),
    "slow_link": (unwell.talkative, unwell.slow_link),
    "all_alike": (unwell.shape, unwell.all_alike),
    "named_ailments": (ailments.patient, ailments.timed),
    "nearly_full": (rooms.shape, rooms.nearly_full),
    "uneven": (rooms.shape, rooms.uneven),
    "shelved_rack": (shelves.shape, shelves.rack_lost),
    "local_rack": (local_saves.shape, local_saves.rack_lost),
    "capped": (limited.capped, pools.solve),
    "blocks": (limited.with_blocks, limited.blocks),
    "others": (limited.for_others, limited.others),
    "rehearsed": (lambda draw: rehearsals.shape(draw, [1, 2, 3, 7, 16]), rehearsals.resume_everywhere),
    "rehearsed_wide": (lambda draw: rehearsals.shape(draw, [17, 19, 33]), rehearsals.resume_everywhere),
}


def run(binaries: Path, folder: Path, seed: str, seconds: float) -> None:
    recorder, deadline, number = Recorder(folder), time.time() + seconds, 0
    recorder.add("trial", workload="relaunch")
    draw_shape, scenario = SCENARIOS[seed.split("-")[0]]
    cores = sorted(os.sched_getaffinity(0))
    while time.time() < deadline:
        number += 1
        draw = random.Random(f"{seed}-{number}")
        with contextlib.ExitStack() as stack:
            try:
                shape = draw_shape(draw)
                os.sched_setaffinity(0, [random.choice(cores)] if shape.is_on_one_core else cores)
                case = Case(binaries, folder / f"job-{number}", recorder, draw, shape)
                stack.callback(case.close)
                scenario(case)
            except Stuck as error:
                recorder.add("stuck", why=str(error))
