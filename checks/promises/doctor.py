"""Shows that the check can fail: each forgery spoils a real record, and must be caught under the right statement."""

import itertools
import json
import math
import pickle
import re
import time
from collections.abc import Callable

import ailments
import bars
import flips
import judge
import ladders
import local_saves
import loss
import matrices
import saving
import vectors
from judge import Record
from record import (
    BEGUN,
    COMMIT,
    CULPRIT,
    RESTART,
    RESUME,
    SAVED,
    WAITED,
    WAIVER,
    Event,
    address,
    logged,
    of_kind,
    of_launch,
    periods,
)
from witness_log import Applied, RankLog

Forgery = Callable[[Record], object]
HOSTS = ("shared_cuts", "named_hosts")
MOVED = ("moved", "moved_resized", "durable_builds", "pair_moved")
GROWING = ("grown", "pair_grown", "carried")
STREAMS = ("reader", "queue", "peaks", "one_folder", "own_folders", "synced", "adapt", "others", *GROWING, *MOVED)
FLIPS = ("flipped", "few_flips", "named_flips")
# With the statement that their answers are judged under.
FLEETS = dict.fromkeys((*FLIPS, "bad_link"), 55) | {"neighbours": 57, "two_of_five": 57, "racks": 58}
FLEETS |= {"spares": 59, "left_out": 60, "drained": 64, "slow_hosts": 65, "slow_reader": 65, "lost_pair": 66}
FLEETS |= {"clients": 87, "named_clients": 87}
SICK = dict.fromkeys(("full_host", "dying_ranks", "sick_reader"), 60) | {"tried_again": 81}
DOUBLE = dict.fromkeys(("two_strangers", "two_partners", "two_with_reader", "slow_and_sick"), 79)
DOUBLE |= dict.fromkeys(("busy_keeper", "lossy_keeper", "slow_keeper"), 80)
FLEETS |= SICK | DOUBLE | {"slow_link": 65, "named_ailments": 82, "all_alike": 83, "nearly_full": 84, "uneven": 84}
WALKS = {"shelved": 67, "shelved_lost": 68, "shelved_shared": 68, "shelved_damage": 69, "shelved_power": 70}
WALKS |= {"shelved_full": 71, "shelved_flips": 55, "shelved_rack": 57, "shelved_direct": 69}
LOCAL = ("local_kills", "local_losses", "local_stops", "local_rack")
SHELVED = WALKS | {"large_copies": 68, "only_copy": 69} | dict.fromkeys(LOCAL, 73)
FITTED = ("fitted", "fitted_hosts")
GROWN = ("both_ends", "grown_bars")
FORGERIES: dict[str, list[tuple[int, Forgery]]] = {}


def forges(statement: int, *workloads: str) -> Callable[[Forgery], Forgery]:
    def register(forgery: Forgery) -> Forgery:
        for workload in workloads:
            FORGERIES.setdefault(workload, []).append((statement, forgery))
        return forgery

    return register


def last_log(record: Record) -> RankLog:
    return max((ranks[0] for ranks in record.attempts.values() if 0 in ranks), key=lambda log: log.time)


def an_open_round(record: Record) -> Applied:
    return next(each for step, each in last_log(record).applied.items() if step % 6 == 0 and len(set(each.rows)) > 1)


def line(text: str, time: float) -> Event:
    return {"time": time, "kind": "stderr", "line": f"hashferry: [0.0s] {text}"}


def first_restart(record: Record) -> Event:
    """The line that names the victim of a fault on one rank or machine."""
    faults = periods(record.events, "fault")
    single = next(period for period in faults if period[0]["name"].startswith("kill rank"))
    return next(event for event in of_kind(single, "stderr") if RESTART.search(event["line"]))


def an_answer(events: list[Event]) -> Event:
    return [event for event in of_kind(events, "stdout") if '"value"' in event["line"]][-1]


def shift_value(event: Event, by: float) -> None:
    answer = json.loads(event["line"])
    event["line"] = json.dumps({**answer, "value": answer["value"] + by})


@forges(1, "witness")
def contribution_applied_twice(record: Record) -> None:
    rows = an_open_round(record).rows
    rows.append(rows[0])


@forges(1, "witness")
def step_applied_twice(record: Record) -> None:
    steps = last_log(record).steps
    steps.append(steps[-1])


@forges(2, "witness", "points")
def resumed_behind_a_commit(record: Record) -> None:
    record.events += [line("committed round 1000000000", 0), line("resumed from round 999999999", 0)]


@forges(2, "witness")
def committed_rounds_exchanged_again(record: Record) -> None:
    log = last_log(record)
    record.events.append(line(f"committed round {log.applied[log.steps[-1]].round}", log.time - 1))


@forges(3, "witness")
def restored_another_state(record: Record) -> None:
    last_log(record).digest ^= 1


@forges(4, "witness")
def commit_reported_early(record: Record) -> None:
    next(event for event in of_kind(record.events, "stderr") if COMMIT.search(event["line"]))["time"] = 0


@forges(5, "points")
def hung(record: Record) -> None:
    record.events.append({"kind": "stuck", "why": "no progress"})


@forges(6, "points")
def wrong_exit_status(record: Record) -> None:
    of_kind(record.events, "exit")[-1]["status"] = 1


@forges(7, "points")
def value_out_of_tolerance(record: Record) -> None:
    shift_value(an_answer(record.calm_events), 1e-11)


@forges(8, "points")
def value_off_in_its_last_bits(record: Record) -> None:
    shift_value(an_answer(record.events), 1e-15)


@forges(8, "witness")
def arrivals_in_another_order(record: Record) -> None:
    rows = an_open_round(record).rows
    rows.append(rows.pop(0))


@forges(9, "witness")
def round_with_partial_data(record: Record) -> None:
    an_open_round(record).rows.pop()


@forges(10, "timed")
def bystander_blamed(record: Record) -> None:
    event = first_restart(record)
    event["line"] = CULPRIT.sub(lambda found: found[0].replace(found[1], str(int(found[1]) + 1), 1), event["line"])


@forges(11, "timed")
def culprit_named_late(record: Record) -> None:
    first_restart(record)["time"] += 2


@forges(12, "timed")
def busy_rank_blamed(record: Record) -> None:
    busy = next(event for event in of_kind(record.events, "fault") if event["name"].startswith("busy"))
    record.events.insert(record.events.index(busy) + 1, first_restart(record))


@forges(13, "points")
def answer_dropped(record: Record) -> None:
    record.events.remove(an_answer(record.events))


@forges(13, "points")
def answer_repeated(record: Record) -> None:
    record.events.append(an_answer(record.events))


@forges(7, "sizes")
def wrong_sum(record: Record) -> None:
    of_kind(record.events, "answer")[0]["result"]["evaluations"][0]["adjoint"] += "0"


@forges(14, "sizes")
def table_of_counts_for_each_layer(record: Record) -> None:
    run = of_kind(record.events, "answer")[2]
    run["result"]["routing_bytes"]["max"] += 4 * run["result"]["processes"] * run["job"]["layers"]


@forges(15, "sizes")
def memory_does_not_fall(record: Record) -> None:
    small, large, *_ = of_kind(record.events, "memory")
    large["seen_bytes"] = judge.peak_bytes(small)


@forges(16, "sizes")
def refusal_after_writing(record: Record) -> None:
    of_kind(record.events, "refusal")[-1]["is_changed"] = True


@forges(17, "sizes")
def budget_passed(record: Record) -> None:
    run = of_kind(record.events, "memory")[0]
    run["seen_bytes"] = run["budget"] + 1


@forges(18, "sizes")
def other_job_accepted(record: Record) -> None:
    of_kind(record.events, "refusal")[0]["status"] = 0


def nudge_result(record: Record, change: Callable[[float], float]) -> None:
    event = an_answer(record.events)
    result = json.loads(event["line"])
    value = result["evaluations"][-1]["value"]
    result["evaluations"][-1]["value"] = value + "0" if isinstance(value, str) else change(value)
    event["line"] = json.dumps(result)


@forges(7, "relaunch")
def sum_out_of_tolerance(record: Record) -> None:
    case = of_kind(record.events, "case")[-1]
    right = case["reference"]["evaluations"][-1]
    nudge_result(record, lambda sum_: sum_ + 2 * judge.tolerance(case["job"], "value", right))


@forges(7, "circuits")
def gradient_out_of_tolerance(record: Record) -> None:
    of_kind(record.events, "calm")[-1]["result"]["evaluations"][-1]["gradient"][-1] += 1e-9


@forges(23, "relaunch")
def false_deadlock(record: Record) -> None:
    record.events.append(line("restart 1: rank 0 on machine-0 is deadlocked in round 0", 0))


def silence(record: Record) -> None:
    record.events = [event for event in record.events if not re.search("error: |stalled", event.get("line", ""))]


for number, kind in [(10, "firewall"), (20, "settings"), (21, "outage"), (22, "disks"), (23, "early")]:
    forges(number, kind)(silence)
forges(22, "syncs")(silence)
forges(30, "absent")(silence)


def reword(record: Record, pattern: str, replacement: str | Callable[[re.Match[str]], str]) -> None:
    for event in of_kind(record.events, "stderr"):
        event["line"] = re.sub(pattern, replacement, event["line"])


@forges(29, "folders")
def lost_paths_left_out(record: Record) -> None:
    reword(record, r"machine-\d", "")


@forges(29, "folders")
def lost_ranks_left_out(record: Record) -> None:
    reword(record, r"ranks? \d", "")


@forges(28, "frames")
def lost_frames_called_a_deadlock(record: Record) -> None:
    reword(record, "is cut off", "is deadlocked")


@forges(28, "frames")
def lost_frames_named_late(record: Record) -> None:
    for fault in of_kind(record.events, "fault"):
        fault["time"] -= 3


@forges(24, "late", "waiver")
def ranks_ran_on(record: Record) -> None:
    """Fills the last wait with steps. In `waiver`, that is a bound that never came back."""
    log = min((ranks[0] for ranks in record.attempts.values()), key=lambda log: log.time)
    start, stop = loss.standstills(log, of_kind(record.events, "paced")[0]["time"])[-1]
    before = [each for each in log.applied.values() if each.time <= start]
    # Every other one of the steps before the wait moves into it, which leaves no gap behind.
    for each, tenths in zip(before[::-2], range(int(10 * start), int(10 * stop) + 1), strict=False):
        each.time = tenths / 10


@forges(24, "waiver")
def waiver_without_notice(record: Record) -> None:
    reword(record, WAIVER.pattern, "")


@forges(26, "late")
def wait_played_down(record: Record) -> None:
    reword(record, WAITED.pattern, "] the ranks waited 0.1 s for a commit")


@forges(27, "late", "waiver", "named")
def waiver_too_soon(record: Record) -> None:
    first = of_kind(record.events, "fault")[0]
    record.events.append(line("warning: commits are slow; a crash may lose 15 s", first["time"] + 10.5))


@forges(27, "nap")
def waiver_for_a_suspended_rank(record: Record) -> None:
    at = record.events.index(of_kind(record.events, "expected")[0])
    record.events.insert(at, line("warning: commits are slow; a crash may lose 15 s", 0))


@forges(4, "disks")
def commit_on_a_hung_disk(record: Record) -> None:
    hung = next(event for event in of_kind(record.events, "expect") if event["statement"] == 4)
    record.events.insert(record.events.index(hung) + 1, line("committed round 1", time.time()))


@forges(24, "pace", "hasty", "builds", "phases")
def commits_left_out(record: Record) -> None:
    end = (of_kind(record.events, "paced") + of_kind(record.events, "watched"))[-1]["time"]
    record.events = [event for event in record.events if event["time"] >= end or not logged([event], SAVED)]


@forges(27, "pace", "hasty", "builds")
def long_wait_with_no_waiver(record: Record) -> None:
    record.events.append(line("the ranks waited 60.0 s for a commit", record.events[-1]["time"]))


@forges(25, "hasty")
def short_job_cut_early(record: Record) -> None:
    next(event for event in record.events if logged([event], COMMIT))["time"] -= 4


@forges(8, "relaunch")
def sum_off_by_one_bit(record: Record) -> None:
    record.events = [event for event in record.events if event["kind"] != "resize"]
    nudge_result(record, lambda sum_: math.nextafter(sum_, math.inf))


@forges(2, "relaunch")
def relaunched_behind_a_commit(record: Record) -> None:
    relaunch = [{"kind": "launch", "launch": 0}, line("resumed from round 1", 0) | {"launch": 0}]
    record.events += [line("committed round 1000000000", 0), *relaunch]


@forges(2, "relaunch")
def restarted_from_nothing(record: Record) -> None:
    restart = [line(text, 0) | {"launch": 0} for text in ("restart 1: a fault", "started", "committed round 1")]
    record.events += [line("committed round 1000000000", 0), {"kind": "fault", "name": "a fault"}, *restart]


def miss_a_deadline(record: Record) -> None:
    deadline = of_kind(record.events, "deadline")[0]
    deadline["took"] += deadline["limit"]


for number, kind in [(31, "connections"), (31, "openings"), (32, "stops"), (32, "unread"), (37, "takeover")]:
    forges(number, kind)(miss_a_deadline)
forges(72, "interval")(miss_a_deadline)
forges(33, "changes")(silence)
forges(18, "squatter")(silence)
forges(3, "edited")(restored_another_state)
forges(9, "beyond")(round_with_partial_data)


def last_stream(record: Record) -> list[Event]:
    """The answers of the last reader that succeeded."""
    readers = [of_launch(record.events, each) for each in of_kind(record.events, "stream") if each["asked"]]
    whole = [own for own in readers if any(event["status"] == 0 for event in of_kind(own, "exit"))]
    return [event for event in of_kind(whole[-1], "stdout") if event["line"].startswith('{"value"')]


@forges(34, "reader")
def success_with_a_point_unanswered(record: Record) -> None:
    record.events.remove(last_stream(record)[-1])


@forges(34, "reader")
def answer_to_another_point(record: Record) -> None:
    shift_value(last_stream(record)[0], 0.5)


@forges(35, "backups")
def backup_made_a_majority(record: Record) -> None:
    at = record.events.index(of_kind(record.events, "expected")[0])
    record.events.insert(at, line("resumed from round 1", 0))


@forges(35, "rollback")
def commits_undone_in_silence(record: Record) -> None:
    reword(record, "undone", "")


@forges(36, "tight", "estimates", "short_memory")
def out_of_memory_after_a_commit(record: Record) -> None:
    refused = next(event for event in of_kind(record.events, "exit") if event["status"] == 3)
    record.events.append(line("committed round 1", 0) | {"launch": refused["launch"]})


@forges(38, "harried")
def no_progress_between_kills(record: Record) -> None:
    reword(record, "committed", "")


@forges(39, "steps", "crowds")
def step_lost_in_a_resize(record: Record) -> None:
    result = of_kind(record.events, "stdout")[-1]
    result["line"] = result["line"].replace('"result":"', '"result":"1')


@forges(19, "pauses")
def bystander_held_up(record: Record) -> None:
    pause = of_kind(record.events, "pause")[0]
    pause["through"] = pause["free"][1:]


@forges(24, "loaded")
def waiver_after_the_loss(record: Record) -> None:
    commits_left_out(record)
    reword(record, WAIVER.pattern, "")
    watched = of_kind(record.events, "watched")[0]
    record.events.insert(
        record.events.index(watched), line("warning: commits are slow; a crash may lose 99 s", watched["time"])
    )


@forges(2, "builds", "loaded", "phases")
def saved_count_forgotten(record: Record) -> None:
    reword(record, RESUME.pattern, "] started")


@forges(2, "relaunch")
def relaunched_from_nothing(record: Record) -> None:
    relaunch = [{"kind": "launch", "launch": 0}, line("started", 0) | {"launch": 0}]
    record.events += [line("count saved at round 1000000000", 0), *relaunch]


@forges(10, "firewall")
def wall_blamed_on_a_bystander(record: Record) -> None:
    at = record.events.index(of_kind(record.events, "expected")[0])
    record.events.insert(at, line("waiting: rank 0 on 127.0.0.99 is cut off in round 1", 0))


@forges(10, "points")
def cut_never_named(record: Record) -> None:
    record.events.append({"kind": "fault", "name": "a cut", "victims": [], "words": ["cut off"], "limit": 5})


@forges(16, "sizes")
def uncounted_job_said_to_fit(record: Record) -> None:
    of_kind(record.events, "uncounted")[0]["stderr"] += "\nhashferry: [0.0s] committed round 1"


@forges(16, "tight")
def refusal_with_no_reason(record: Record) -> None:
    reword(record, "budget", "")


@forges(1, "ten_million", "parted_class")
def pair_lost(record: Record) -> None:
    of_kind(record.events, "calm")[0]["result"]["pairs"] -= 1


@forges(40, "first_build", "no_gradient", "evaluations", "ten_million", "parted_class")
def same_round_over_and_over(record: Record) -> None:
    record.events += [line("resumed from round 1000000000", 0)] * 10


@forges(41, "short_memory", "short_disk", "late_point")
def refused_work_thrown_away(record: Record) -> None:
    reword(record, BEGUN.pattern, "] started")


@forges(41, "short_disk")
def disk_called_memory(record: Record) -> None:
    reword(record, "error: ", "error: the job does not fit in memory: ")


@forges(42, "durable_steps", "durable_points", "durable_builds", "durable_interval")
def answer_before_its_commit(record: Record) -> None:
    at = record.events.index(of_kind(record.events, "synced")[1])
    record.events.insert(at, of_kind(record.events[at:], "stdout")[0])


@forges(43, "tenth")
def evaluations_wait_just_too_long(record: Record) -> None:
    end = of_kind(record.events, "stdout")[-1]["time"]
    _, seconds, _ = list(saving.phase_costs(record.events))[1]
    record.events = [event for event in record.events if event["kind"] != "asleep"]
    # The manual's rule is written out, so that a judge which allows more is caught.
    record.events.append({"kind": "asleep", "since": end - seconds / 10 - 3.1, "time": end})


@forges(44, "estimates")
def estimate_called_a_bound(record: Record) -> None:
    estimate = of_kind(record.events, "estimate")[0]
    estimate["plan"] |= {"basis": "upper_bound", "peak_rss_bytes": estimate["least"] - 1}


@forges(45, "grown", "carried")
def step_forgotten(record: Record) -> None:
    look = of_kind(record.events, "look")[-1]
    look["reply"] = of_kind(record.events, "case")[-1]["reference"]["evaluations"][0]


@forges(45, "grown", "pair_grown")
def step_with_other_bits(record: Record) -> None:
    reply = of_kind(record.events, "reply")[-1]["reply"]
    reply["value"] = math.nextafter(reply["value"], math.inf)


@forges(50, *MOVED)
def answer_from_the_build_before(record: Record) -> None:
    """Only one, after the last move of the first job."""
    case = periods(record.events, "case")[0]
    *earlier, last = of_kind(case, "moved reply")
    before = next(event["build"] for event in reversed(earlier) if event["build"] != last["build"])
    answers = of_kind(case, "build")[before]["answers"]
    since = [*earlier, last][-len(answers) :]
    event = max(since, key=lambda event: abs(event["reply"]["value"] - answers[event["point"]]["value"]))
    event["reply"] = answers[event["point"]]


@forges(50, "moved", "durable_builds", "pair_moved")
def rebuilt_with_other_bits(record: Record) -> None:
    reply = next(event for event in of_kind(record.events, "moved reply") if "point" in event)["reply"]
    reply["value"] = math.nextafter(reply["value"], math.inf)


@forges(50, *MOVED)
def pair_lost_in_a_build(record: Record) -> None:
    next(event for event in of_kind(record.events, "moved reply") if "built" in event["reply"])["reply"]["pairs"] -= 1


@forges(51, "routed")
def machine_missing_from_the_trace(record: Record) -> None:
    of_kind(record.events, "trace")[0]["names"].pop()


@forges(46, "one_folder", "own_folders", "overwritten")
def file_of_another_answer(record: Record) -> None:
    for folder in of_kind(record.events, "files")[-1]["folders"]:
        for file in folder.values():
            file[1] += 1


@forges(46, "one_folder", "own_folders", "overwritten")
def file_missing_at_the_end(record: Record) -> None:
    last = of_kind(record.events, "files")[-1]
    last["folders"] = [{name: file for name, file in each.items() if "-0-" not in name} for each in last["folders"]]


@forges(48, "synced")
def folder_synced_after_the_answer(record: Record) -> None:
    for sync in of_kind(record.events, "sync"):
        sync["until"] += 1000 * sync["paths"][0].endswith("/out")


@forges(48, "synced")
def file_never_synced(record: Record) -> None:
    for sync in of_kind(record.events, "sync"):
        sync["paths"] = [path for path in sync["paths"] if "/terms-0-" not in path]


@forges(49, "advice")
def refusal_names_no_budget(record: Record) -> None:
    reword(record, "would do: --memory", "would do: not known")


@forges(17, "queue")
def waiting_points_passed_the_budget(record: Record) -> None:
    of_kind(record.events, "budget")[-1]["bytes"] //= 3


forges(34, "queue")(answer_to_another_point)
for number, forgery in FORGERIES["points"]:
    forges(number, "replays")(forgery)


@forges(47, "peaks")
def peak_forgotten(record: Record) -> None:
    of_kind(record.events, "peak")[0]["bytes"] *= 2


@forges(43, "tenth")
def three_seconds_more_in_each_phase(record: Record) -> None:
    record.events = [event for event in record.events if event["kind"] != "asleep"]
    start = logged(record.events, BEGUN)[0][0]
    for _, seconds, _ in list(saving.phase_costs(record.events))[:2]:
        record.events.append({"kind": "asleep", "since": start, "time": start + loss.allowance(seconds) - 0.1})
        start += seconds


@forges(10, "replays")
def unnamed_cut_held_the_answers_up(record: Record) -> None:
    fault = {"kind": "fault", "name": "a cut", "victims": [], "words": ["cut off"], "limit": 5, "time": 0}
    record.events += [fault, an_answer(record.events) | {"time": 6}, {"kind": "idle", "is_timed": True, "time": 7}]


@forges(10, "openings")
def end_of_a_cut_called_dead(record: Record) -> None:
    reword(record, "is cut off", "is dead")


@forges(2, "hosts", "shared", "shared_cuts", "named_hosts")
def commit_reported_beyond_a_cut(record: Record) -> None:
    """Host 1 is cut off, and reports a commit that the others go back behind."""
    lines = [(1, "committed round 1000000000"), (2, "resumed from round 1000000000"), (1, "committed round 1000000001")]
    first, *rest = (line(text, math.inf) | {"launch": launch} for launch, text in lines)
    record.events += [first, {"kind": "fault", "name": "a cut", "victims": [], "words": [], "limit": None}, *rest]


def error_of_a_bystander(record: Record, name: str) -> Event:
    fault, *rest = next(period for period in periods(record.events, "fault") if period[0]["name"].startswith(name))
    hosts = [host for host in of_kind(record.events, "host") if host["machine"] != fault["victims"][0][1]]
    return next(event for host in hosts for event in of_launch(rest, host) if logged([event], RESTART))


@forges(10, *HOSTS)
def one_host_blames_another(record: Record) -> None:
    event = error_of_a_bystander(record, "freeze")
    event["line"] = re.sub(r"on 127\.0\.0\.(\d)", lambda found: f"on {address(int(found[1]))}", event["line"])


@forges(10, *HOSTS)
def host_named_by_its_number(record: Record) -> None:
    reword(record, r"on 127\.0\.0\.(\d)", lambda found: f"on machine-{int(found[1]) - 1}")


@forges(10, *HOSTS)
def one_host_hears_of_no_error(record: Record) -> None:
    record.events.remove(error_of_a_bystander(record, "freeze"))


@forges(11, "named_hosts")
def dead_host_named_late(record: Record) -> None:
    error_of_a_bystander(record, "kill host")["time"] += 2


def shown_when(record: Record, state: str) -> Event:
    shown: Event = [event for event in of_kind(record.events, "status") if event["due"] == state][-1]["shown"]
    return shown


@forges(53, *HOSTS)
def status_ahead_of_what_survived(record: Record) -> None:
    shown_when(record, "stopped")["committed_round"] += 1_000_000


@forges(53, *HOSTS)
def status_behind_the_last_commit(record: Record) -> None:
    shown_when(record, "finished")["committed_round"] -= 1


@forges(53, *HOSTS)
def killed_job_shown_as_running(record: Record) -> None:
    shown_when(record, "stopped")["state"] = "running"


@forges(53, *HOSTS)
def status_blames_a_bystander(record: Record) -> None:
    for event in of_kind(record.events, "status"):
        if event["due"] == "running" and event["shown"]["culprit"]:
            event["shown"]["culprit"]["rank"] += 1


@forges(53, *HOSTS)
def status_shows_no_wait(record: Record) -> None:
    for event in of_kind(record.events, "status"):
        if event["machine"] == 1 and not event["due"]:
            event["shown"]["state"] = "running"


forges(1, *HOSTS)(contribution_applied_twice)
forges(3, *HOSTS)(restored_another_state)
forges(9, *HOSTS)(round_with_partial_data)
forges(39, "cut_steps")(step_lost_in_a_resize)


@forges(52, "cut_resize", "cut_steps")
def bystander_blamed_in_a_resize(record: Record) -> None:
    hit = next(event for event in record.events if "is_in_resize" in event)
    record.events.insert(record.events.index(hit) + 1, line("restart 1: rank 0 on machine-9 is cut off in round 0", 0))


@forges(52, "cut_resize", "cut_steps")
def started_afresh_in_place_of_a_resize(record: Record) -> None:
    reword(record, "resized from", "")


@forges(52, "cut_resize")
def finished_evaluations_dropped(record: Record) -> None:
    record.events += [line(f"resized from 2 to 3 processes, and kept {count} of 9 evaluations", 0) for count in (2, 1)]


@forges(54, "prepared", "adapt")
def preparation_left_out(record: Record) -> None:
    """Here the right answer is forged, as if the manual had no `preparation`."""
    for case, *events in periods(record.events, "case"):
        for event in of_kind(events, "exact")[:1]:
            event["right"] = vectors.evaluate(case["job"] | {"preparation": []}, event["point"])


@forges(54, "adapt", "both_ends")
def slopes_of_the_step_before(record: Record) -> None:
    for earlier, later in itertools.pairwise(of_kind(record.events, "exact")[::-1]):
        earlier["reply"]["slopes"] = later["reply"]["slopes"]


def last_bit_of(field: str) -> Forgery:
    def forgery(record: Record) -> None:
        event = an_answer(record.events)
        whole = json.loads(event["line"])
        answer = whole.get("evaluations", [whole])[-1]
        answer[field] = math.nextafter(answer[field], math.inf)
        event["line"] = json.dumps(whole)

    forgery.__name__ = f"last_bit_of_{field}"
    return forgery


def last_point_unanswered(record: Record) -> None:
    record.events.remove(an_answer(record.events))


def built_again_after_a_loss(record: Record) -> None:
    reword(record, RESUME.pattern + ".*", "] started")


for fleet, number in FLEETS.items():
    for forgery in (last_bit_of("value"), last_bit_of("value_error"), last_point_unanswered):
        forges(number, fleet)(forgery)
    if number not in (55, 83):
        forges(number, fleet)(built_again_after_a_loss)


@forges(55, *FLIPS)
def no_flip_in_a_build(record: Record) -> None:
    for flip in of_kind(record.events, "flip"):
        flip["is_in_build"] = False


@forges(56, *FLIPS)
def one_flip_unnoticed(record: Record) -> None:
    for event in of_kind(periods(record.events, "fault")[0], "stderr"):
        record.events.remove(event)


@forges(56, *FLIPS, "bad_link")
def damage_blamed_on_a_bystander(record: Record) -> None:
    reword(record, r"127\.0\.0\.[12]\b", address(8))


@forges(56, *FLIPS)
def damaged_attempt_went_on(record: Record) -> None:
    reword(record, r"restart \d+: ", "")


@forges(56, "named_flips")
def damage_named_late(record: Record) -> None:
    of_kind(record.events, "flip")[0]["time"] -= flips.NAMED_S


@forges(59, "spares")
def idle_spare_given_a_rank(record: Record) -> None:
    of_kind(record.events, "places")[0]["spares"][0].append(0)


@forges(59, "spares")
def lost_ranks_shared_out(record: Record) -> None:
    place = of_kind(record.events, "places")[1]
    place["working"][0].append(next(filter(None, place["spares"])).pop())


@forges(64, "drained")
def reader_drained(record: Record) -> None:
    of_kind(record.events, "drain")[0]["status"] = 0


@forges(65, "slow_hosts")
def wrong_cause_named(record: Record) -> None:
    reword(record, "slow disk", "slow link")


def commit_given_up(record: Record) -> None:
    reword(record, RESUME.pattern, "] the job builds again")


def no_hit_in_a_build(record: Record) -> None:
    for hit in of_kind(record.events, "hit"):
        hit["is_in_build"] = False


for fleet, number in SHELVED.items():
    forges(number, fleet)(last_bit_of("value"))
    forges(2, fleet)(relaunched_behind_a_commit)
    if fleet != "only_copy":
        forges(number, fleet)(commit_given_up)
        forges(number, fleet)(last_point_unanswered)
    if fleet in WALKS:
        forges(number, fleet)(no_hit_in_a_build)
forges(69, "only_copy")(silence)
forges(71, "shelved_full")(silence)


@forges(67, "shelved")
def plan_never_read(record: Record) -> None:
    of_kind(record.events, "reading")[0].update(bytes=0, shelved=4 << 20)


@forges(70, "shelved_power")
def nothing_dropped(record: Record) -> None:
    for cut in of_kind(record.events, "power"):
        cut["dropped"] = 0


def truth_beyond_the_error_of(*fields: str) -> Forgery:
    def forgery(record: Record) -> None:
        for reply, right in (pair for case in periods(record.events, "case") for pair in bars.answers(case)):
            for field, given, error, _, reach in bars.numbers(reply, right):
                if field in fields:
                    beyond = given + 1.001 * error + 1e-11 * (reach + 1)
                    right[field] = beyond if field == "value" else [beyond, *right[field][1:]]
                    return

    forgery.__name__ = f"truth_beyond_the_error_of_{fields[0]}"
    return forgery


forges(61, "bars", "prepared", *GROWN)(truth_beyond_the_error_of("value"))
forges(61, "bars", "prepared", *GROWN)(truth_beyond_the_error_of("gradient", "slopes"))


@forges(61, *GROWN)
def slopes_without_errors(record: Record) -> None:
    del of_kind(record.events, "exact")[-1]["reply"]["slopes_error"]


@forges(61, *GROWN)
def error_that_says_nothing(record: Record) -> None:
    of_kind(record.events, "exact")[-1]["reply"]["value_error"] = 1e9


@forges(61, *GROWN)
def accuracy_unknown_in_silence(record: Record) -> None:
    of_kind(record.events, "exact")[-1]["reply"]["accuracy"] = "unknown"
    reword(record, "unknown", "")


@forges(8, "bars")
def error_with_other_bits(record: Record) -> None:
    """Of the undisturbed run, as the last result may be one after a resize."""
    case, calm = (of_kind(record.events, kind)[0] for kind in ("case", "calm"))
    record.events = [record.trial, case, calm, {"kind": "stdout", "line": json.dumps(calm["result"])}]
    last_bit_of("value_error")(record)


@forges(62, "edits", "piped")
def answer_of_two_inputs(record: Record) -> None:
    step_lost_in_a_resize(record)


@forges(62, "edits", "piped")
def edit_unnoticed(record: Record) -> None:
    reword(record, "error: ", "")


@forges(63, "writes")
def half_a_file(record: Record) -> None:
    event = of_kind(record.events, "written")[0]
    event["text"] = event["text"][: len(event["text"]) // 2]


@forges(63, "writes")
def file_set_back(record: Record) -> None:
    record.events.append(of_kind(periods(record.events, "afresh")[-1], "written")[0])


@forges(63, "writes")
def last_file_never_written(record: Record) -> None:
    record.events.remove(of_kind(record.events, "written")[-1])


@forges(73, *LOCAL)
def local_save_passed_over(record: Record) -> None:
    reword(record, local_saves.LOCAL_SAVE.pattern, "] local save of round 1000000")


@forges(73, *LOCAL)
def local_saves_in_silence(record: Record) -> None:
    reword(record, local_saves.WARNING.pattern, "")


def after_a_lost_save(record: Record, *texts: str) -> None:
    loss = of_kind(record.events, "save lost")[0]
    at = record.events.index(loss) + 1
    record.events[at:at] = [line(text, loss["time"]) | {"launch": loss["launch"]} for text in texts]


@forges(2, "local_losses", "local_rack")
def commit_lost_with_the_save(record: Record) -> None:
    after_a_lost_save(record, "started")


@forges(74, "local_losses")
def save_lost_in_silence(record: Record) -> None:
    after_a_lost_save(record, "resumed from round 1")
    reword(record, local_saves.GOING_BACK.pattern, "")


@forges(75, "local_losses")
def no_commit_after_a_lost_save(record: Record) -> None:
    after_a_lost_save(record, "resumed from round 1", "local save of round 2")


@forges(75, "local_losses")
def no_parity_after_a_lost_save(record: Record) -> None:
    saves = [f"local save of round {round_}" for round_ in range(2, 7)]
    after_a_lost_save(record, "resumed from round 1", "parity covers some of those saves", *saves, "committed round 7")


forges(76, *FITTED)(last_bit_of("value"))
forges(76, *FITTED)(last_bit_of("value_error"))
forges(2, *FITTED)(relaunched_behind_a_commit)


@forges(77, *FITTED)
def first_rung_climbed_again(record: Record) -> None:
    lines = of_kind(periods(record.events, "case")[-1], "stderr")
    record.events.append(next(event for event in lines if logged([event], ladders.RUNG)) | {"launch": 0})


@forges(77, *FITTED)
def logged_rung_taken_back(record: Record) -> None:
    reword(record, r"(\d) terms", r"\g<1>0 terms")


@forges(7, "noisy_rings")
def last_of_a_list_out_of_tolerance(record: Record) -> None:
    answer = of_kind(record.events, "calm")[-1]["result"]["evaluations"][-1]
    answer["term_values" if "term_values" in answer else "otocs"][-1] += 1e-9


@forges(78, "noisy_rings")
def logged_value_taken_back(record: Record) -> None:
    """The last job may have had no series."""
    of_kind(record.events, "case")[-1]["job"] |= {"otocs": [], "values_of_last": [1]}
    case = periods(record.events, "case")[-1]
    calm = of_kind(case, "calm")[0]
    for evaluation in calm["result"]["evaluations"] + case[0]["reference"]["evaluations"]:
        evaluation["values"] = [0.5]
    record.events = [record.trial, case[0], calm, line("evaluation 0, last 1 gates: value 0.5000000000000001", 0)]


@forges(61, "noisy")
def truth_beyond_the_error_of_a_list(record: Record) -> None:
    reply, right = next(bars.answers(periods(record.events, "case")[0]))
    field = next(field for field in matrices.FIELDS if field in reply)
    right[field][0] = reply[field][0] + 1.001 * reply[f"{field}_error"][0] + 1e-10


def after_the_first_fault(record: Record, text: str) -> None:
    fault = of_kind(periods(record.events, "expect")[0], "fault")[0]
    record.events.insert(record.events.index(fault) + 1, line(text, fault["time"]))


def bystander_left_out(record: Record) -> None:
    after_the_first_fault(record, f"{address(10)} is left out")


def left_out_for_no_reason(record: Record) -> None:
    reword(record, "|".join(ailments.SICK.values()), "")


for fleet, number in (SICK | DOUBLE).items():
    forges(number, fleet)(bystander_left_out)
    if fleet in SICK:
        forges(number, fleet)(left_out_for_no_reason)


@forges(2, *DOUBLE)
def built_again_in_silence(record: Record) -> None:
    record.events += [{"kind": "may build again"}, {"kind": "fault", "name": "a fault"}, line("started", 0)]


@forges(65, "slow_link")
def link_taken_for_a_disk(record: Record) -> None:
    reword(record, "slow link", "slow disk")


@forges(81, "tried_again")
def tried_again_too_soon(record: Record) -> None:
    of_kind(record.events, "tried again")[0]["after"] /= 2


forges(82, "named_ailments")(miss_a_deadline)


@forges(83, "all_alike")
def moved_for_nothing(record: Record) -> None:
    record.events.insert(record.events.index(of_kind(record.events, "expected")[0]), line("resumed from round 9", 0))


@forges(84, "nearly_full", "uneven")
def one_rank_too_many(record: Record) -> None:
    of_kind(record.events, "loads")[-1]["loads"][0][0] += 1


@forges(85, "capped")
def one_term_too_many(record: Record) -> None:
    limit, event = of_kind(record.events, "case")[-1]["job"]["max_terms"], an_answer(record.events)
    event["line"] = re.sub(r'"most_terms": ?\d+', f'"most_terms":{limit + 1}', event["line"], count=1)


@forges(86, "blocks")
def particles_leaked(record: Record) -> None:
    of_kind(record.events, "exact")[-1]["right"]["value"] += 1e-9


@forges(54, "others")
def answers_out_of_order(record: Record) -> None:
    for earlier, later in itertools.pairwise(of_kind(record.events, "exact")):
        earlier["reply"] = later["reply"]


forges(61, "capped", "blocks", "others")(truth_beyond_the_error_of("value"))


def verdicts(record: Record, kind: str) -> dict[str, bool]:
    """Whether each forgery for this kind of record is caught. The record itself must break no statement."""
    clean, caught = pickle.dumps(record), {}
    # A stream's result has no evaluations to forge.
    is_stream = kind in (*STREAMS, *FLEETS, *SHELVED, *GROWN, *FITTED)
    shared = FORGERIES["relaunch"] if record.trial["workload"] == "relaunch" and not is_stream else []
    for statement, forgery in FORGERIES.get(kind, []) + shared:
        forged = pickle.loads(clean)
        forgery(forged)
        caught[forgery.__name__] = any(broken == statement for broken, _ in judge.violations(forged))
    return caught
