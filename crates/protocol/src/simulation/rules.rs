//! Each rule of recovery and of naming the culprit, as the schedule that would break a simpler version.

use std::time::Duration;

use hashferry_control::MAX_EXPOSURE;

use super::ranks::LAST_SAFE_POINT;
use super::world::{TIMEOUT, World, folder_of, millis};
use crate::mutation::{Mutation, plant};
use crate::{Error, ErrorKind, Event, Fault, Outcome, Pace};

/// A job that has committed a third of its rounds.
pub fn running(machines: u16, adjust: impl FnOnce(&mut World)) -> World {
    let mut world = World::new(1, machines, 2 * u32::from(machines), Pace::EveryRounds(1));
    adjust(&mut world);
    world.boot_all();
    world.commit_more(8);
    world
}

pub fn stopped(machines: u16, adjust: impl FnOnce(&mut World)) -> World {
    let mut world = running(machines, adjust);
    world.black_out();
    world
}

impl World {
    pub fn commit_more(&mut self, safe_points: u64) {
        let goal = self.reported_safe_point() + safe_points;
        let has_committed = self.run_until(millis(20_000), |world| world.reported_safe_point() >= goal).unwrap();
        assert!(has_committed, "no commit of safe point {goal}: {:?}", self.endings);
    }

    pub fn succeed(&mut self, lost: Option<u16>) -> Box<Outcome> {
        self.finish(lost).unwrap().unwrap()
    }

    pub fn fail(&mut self, kind: ErrorKind, words: &[&str]) -> Error {
        let error = self.verdict().unwrap().unwrap_err();
        assert!(error.kind == kind && words.iter().all(|word| error.message.contains(word)), "{error:?}");
        error
    }

    fn ruin(&mut self, machine: u16, file: &str) {
        self.files.lock().unwrap().ruin(&folder_of(machine).join(file).to_string_lossy());
    }

    pub fn set_machines(&mut self, machines: u16) {
        self.config.hosts = (0..machines).map(|machine| format!("new{machine}")).collect();
        self.agents = (0..machines).map(|_| None).collect();
    }

    /// Checks that `listener` is told of one failure, in time, and of the right one.
    fn assert_names(&mut self, listener: u16, machine: u16, fault: Fault, within: Duration) {
        let since = self.now;
        self.wait(3 * TIMEOUT).unwrap();
        let told = self.restarts_told(listener);
        assert!(
            matches!(told[..], [(time, culprit)] if (culprit.machine, culprit.fault) == (machine, fault) && time - since <= within),
            "{told:?}"
        );
    }
}

#[test]
fn either_of_two_machines_may_come_back_wiped() {
    for machine in 0..2 {
        let mut world = stopped(2, |_| {});
        world.destroy(machine);
        assert!(world.succeed(None).resumed_from_round >= 8);
    }
}

#[test]
fn a_spare_catches_up_so_that_its_buddy_can_be_lost_next() {
    let mut world = running(4, |_| {});
    world.destroy(1);
    world.boot(1);
    world.commit_more(4);
    world.destroy(3);
    assert!(world.succeed(None).resumed_from_round >= 12);
}

#[test]
fn a_majority_takes_over_machine_zero_and_makes_two_copies_again() {
    let mut world = running(5, |_| {});
    world.destroy(0);
    world.commit_more(4);
    assert!(world.was_told("take over the ranks of host0"));
    world.destroy(2);
    assert!(world.run_until(millis(20_000), |world| !world.endings.is_empty()).unwrap());
    assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 12);
}

#[test]
fn a_machine_that_returns_gets_its_ranks_back() {
    let mut world = running(3, |world| world.config.pace = Pace::Timed);
    world.lose_power(2);
    assert!(world.run_until(millis(5000), |world| world.was_told("take over")).unwrap());
    let returned = Some(world.now);
    assert_eq!(world.succeed(None).restarts, 1);
    assert!(world.whole_since > returned);
}

#[test]
fn a_minority_commits_nothing_and_names_the_hosts() {
    let mut world = stopped(5, |world| world.config.max_restarts = 2);
    let reported = world.oracle.reported;
    // These two hold a copy of every rank.
    [0, 1].into_iter().for_each(|machine| world.boot(machine));
    world.fail(ErrorKind::Resumable, &["host2, host3, host4"]);
    assert_eq!(world.oracle.reported, reported);
}

#[test]
fn unreachable_is_not_gone() {
    let mut world = stopped(5, |world| world.config.max_restarts = 4);
    (world.config.accept_loss, world.config.take_over) = (true, true);
    [0, 2, 4].into_iter().for_each(|machine| world.boot(machine));
    world.fail(ErrorKind::Resumable, &["host1, host3", "no other machine holds rank 2"]);
    assert!(world.succeed(None).resumed_from_round >= 8);
}

#[test]
fn losing_both_copies_is_said_and_going_back_takes_the_flag() {
    let mut world = stopped(5, |_| {});
    [1, 3].into_iter().for_each(|machine| world.destroy(machine));
    for _ in 0..2 {
        world.boot_all();
        world.fail(ErrorKind::Failed, &["rank 2", "host1", "--accept-loss"]);
    }
    world.config.accept_loss = true;
    world.oracle.forget();
    assert_eq!(world.succeed(None).resumed_from_round, 0);
    assert!(world.was_told("going back to round 0"));
}

/// Machine 2 misses some commits, and then the two that made them are lost.
fn only_a_stale_disk_is_left() -> World {
    let mut world = running(3, |world| world.config.max_restarts = 3);
    world.lose_power(2);
    world.commit_more(6);
    world.black_out();
    world.destroy(0);
    world
}

#[test]
fn a_wiped_majority_is_not_taken_for_an_older_job() {
    let mut world = only_a_stale_disk_is_left();
    world.destroy(1);
    world.boot_all();
    let places = "job/machine-0 on host0, job/machine-1 on host1";
    world.fail(ErrorKind::Failed, &["2 of the job's 3 machines", "host0, host1", "rank 0 and 3 more", places]);
}

#[test]
fn a_blank_machine_does_not_count_toward_a_majority() {
    let run = |mutation| {
        let mut world = only_a_stale_disk_is_left();
        // Otherwise two of three would wait in any case.
        world.config.take_over = true;
        plant(mutation);
        [0, 2].into_iter().for_each(|machine| world.boot(machine));
        let contents = world.files.lock().unwrap().contents();
        let verdict = world.verdict();
        plant(None);
        let is_untouched = contents == world.files.lock().unwrap().contents();
        is_untouched && matches!(verdict, Ok(Err(Error { kind: ErrorKind::Resumable, .. })))
    };
    assert!(run(None));
    assert!(!run(Some(Mutation::TrustBlank)));
}

#[test]
fn a_damaged_copy_is_named_and_repaired_from_the_other() {
    for file in ["data", "index", "ledger"] {
        let mut world = stopped(2, |world| world.config.take_over = file == "ledger");
        world.ruin(0, file);
        world.boot_all();
        world.commit_more(4);
        assert!(file == "ledger" || world.was_told(&format!("on host0, job/machine-0/{file}")), "{file}");
        world.destroy(1);
        assert!(world.succeed(None).resumed_from_round >= 12);
    }
}

#[test]
fn damage_to_the_only_copy_is_never_a_fresh_start() {
    for file in ["data", "index", "ledger"] {
        let mut world = stopped(1, |_| {});
        world.ruin(0, file);
        for _ in 0..2 {
            world.boot_all();
            world.fail(ErrorKind::Failed, &["host0", &format!("job/machine-0/{file}")]);
        }
    }
}

#[test]
fn a_full_disk_stops_the_job_and_the_last_commit_survives() {
    for changes in 0..30 {
        let mut world = running(2, |_| {});
        world.light_fuse(1, changes, false);
        world.fail(ErrorKind::Resumable, &["job/machine-1"]);
        world.black_out();
        assert!(world.succeed(None).resumed_from_round >= 8);
    }
}

#[test]
fn a_leader_that_wakes_in_an_old_epoch_does_no_harm() {
    let mut world = running(3, |_| {});
    world.pause(0, 2 * TIMEOUT + millis(800));
    world.commit_more(2);
    assert_eq!(world.succeed(None).restarts, 1);
    assert!(world.restarts_told(1).iter().all(|(_, culprit)| culprit.machine == 0));
}

#[test]
fn a_finished_folder_finishes_again() {
    let mut world = running(3, |_| {});
    world.verdict().unwrap().unwrap();
    world.black_out();
    assert_eq!(world.succeed(None).resumed_from_round, LAST_SAFE_POINT);
}

#[test]
fn another_p_is_refused_untouched_or_else_inherits() {
    for (machines, processes) in [(2, 7), (4, 16), (3, 3)] {
        let mut world = stopped(2, |_| {});
        let contents = world.files.lock().unwrap().contents();
        world.set_machines(machines);
        world.config.processes = processes;
        world.boot_all();
        world.fail(ErrorKind::Usage, &["4 processes", "--resize"]);
        assert!(contents == world.files.lock().unwrap().contents());

        // The old commit stays whole until the new P has one.
        world.config.resize = true;
        world.events.clear();
        world.boot_all();
        assert!(
            world
                .run_until(TIMEOUT, |world| world
                    .events
                    .iter()
                    .any(|(.., event)| matches!(event, Event::Started { .. })))
                .unwrap()
        );
        world.black_out();
        world.destroy(0);
        assert!(world.succeed(None).resumed_from_round >= 8);
    }
}

#[test]
fn added_machines_are_not_lost_ones_whenever_the_power_fails() {
    for (before, after) in [(1, 3), (2, 5)] {
        // A machine's few steps of recovery take milliseconds each, so this meets every state between them.
        for moment in 0.. {
            let mut world = stopped(before, |_| {});
            let reported = world.reported_safe_point();
            world.set_machines(after);
            world.boot_all();
            let has_committed = world.run_until(millis(moment), |world| world.reported_safe_point() > reported);
            world.black_out();
            assert!(world.succeed(None).resumed_from_round >= reported, "{before} to {after}, at {moment} ms");
            if has_committed.unwrap() {
                break;
            }
        }
    }
}

#[test]
fn added_machines_count_from_their_first_commit() {
    let mut world = stopped(1, |_| {});
    world.set_machines(3);
    world.boot_all();
    world.commit_more(2);
    world.destroy(0);
    world.succeed(Some(0));
    assert!(world.was_told("take over the ranks of new0"));
}

#[test]
fn a_hung_disk_is_named_and_waited_for() {
    for victim in [0, 2] {
        let mut world = running(3, |_| {});
        let since = world.now;
        world.hang_disk(victim, 5 * TIMEOUT);
        assert_eq!(world.succeed(None).restarts, 0);
        let mut waits = world.events.iter().filter_map(|(time, listener, event)| match event {
            Event::Waiting(culprit) if *listener == 1 => Some((*time - since, culprit)),
            _ => None,
        });
        let (time, culprit) = waits.next().unwrap();
        assert_eq!((culprit.machine, culprit.fault, waits.next()), (victim, Fault::Stalled, None));
        assert!((TIMEOUT..TIMEOUT + millis(500)).contains(&time), "{time:?}");
        assert!(culprit.detail.ends_with(&format!("job/machine-{victim}")), "{culprit}");
    }
}

/// A job at the default pace, one of whose disks hangs from its first second on.
fn with_a_hung_disk(seed: u64, time: Duration, timeout: Duration, is_anchored: bool) -> World {
    let mut world = World::new(seed, 3, 6, Pace::Timed);
    (world.config.timeout, world.config.anchored_ranks) = (timeout, if is_anchored { 6 } else { 0 });
    world.boot_all();
    world.wait(millis(1000)).unwrap();
    world.hang_disk(seed as u16 % 3, time);
    world
}

fn safe_points_passed(world: &World) -> Vec<u64> {
    let crews = world.agents.iter().flatten().flat_map(|agent| &agent.crew);
    crews.flat_map(|crew| &crew.ranks).map(|rank| rank.passed).collect()
}

/// Once its time is up, a rank goes on only as far as the cut that is ordered.
fn furthest_while_waiting(world: &mut World) -> Vec<u64> {
    let cut = world.agent(0).unwrap().node.directive().commits.order.any_from;
    safe_points_passed(world).into_iter().map(|passed| passed.max(cut)).collect()
}

#[test]
fn ranks_wait_for_a_late_commit_and_nobody_is_blamed() {
    for seed in 0..40 {
        let mut world = with_a_hung_disk(seed, millis(12_000), TIMEOUT, false);
        world.wait(MAX_EXPOSURE).unwrap();
        let most = furthest_while_waiting(&mut world);
        world.wait(millis(2500)).unwrap();
        let passed = safe_points_passed(&world);
        assert!(passed.iter().zip(&most).all(|(passed, most)| passed <= most), "{seed}: {passed:?}, {most:?}");
        assert!(!world.was_told("commits are slow"), "{seed}");
        assert_eq!(world.succeed(None).restarts, 0);
        // The time that is told began when the first rank ran out of its own, within a step of 1.5 s.
        let began = world.events.iter().find_map(|(now, _, event)| match event {
            Event::HeldBack(time) => Some(*now - *time),
            _ => None,
        });
        assert!((MAX_EXPOSURE..MAX_EXPOSURE + millis(1600)).contains(&began.unwrap()), "{seed}: {began:?}");
    }
}

/// Checks that the hung disk has been called slow once, and nothing else has. Returns the other notices.
fn notices_but_the_disks(world: &World, seed: u64) -> Vec<(Duration, &str)> {
    let notices = world.events.iter().filter_map(|(now, listener, event)| match event {
        Event::Notice(notice) if *listener == 1 => Some((*now, notice.as_str())),
        _ => None,
    });
    let (slow, others): (Vec<_>, _) = notices.partition(|(_, notice)| notice.contains("is slow"));
    let victim = seed % 3;
    let named = format!("warning: rank {} on host{victim} is slow in round ", 2 * victim);
    let is_right = |it: &str| it.starts_with(&named) && it.ends_with(": its machine has a disk that does not answer");
    assert!(matches!(slow[..], [(_, notice)] if is_right(notice)), "{seed}: {slow:?}");
    others
}

/// Nothing is committed before `end`, so each figure must hold until the next notice or until then.
fn assert_waiver_is_told(notices: &[(Duration, &str)], end: Duration, seed: u64) {
    let waivers = notices.iter().filter(|(_, notice)| notice.starts_with("warning: commits are slow"));
    assert!(waivers.count() == 1 && notices.len() <= 5, "{seed}: {notices:?}");
    let ends = notices.iter().skip(1).map(|(now, _)| *now).chain([end]);
    for ((_, notice), until) in notices.iter().zip(ends) {
        let seconds = notice.split("a crash may lose ").nth(1).and_then(|rest| rest.split(' ').next()?.parse().ok());
        assert!(Duration::from_secs(seconds.unwrap()) >= until, "{seed}: {notices:?}");
    }
}

#[test]
fn ranks_do_not_wait_for_a_disk_that_would_cost_a_tenth_of_the_run() {
    for seed in 0..40 {
        // The wait becomes dear before the disk is named.
        let mut world = with_a_hung_disk(seed, millis(60_000), millis(30_000), true);
        world.wait(millis(45_000)).unwrap();
        assert_eq!((safe_points_passed(&world), world.reported_safe_point()), (vec![LAST_SAFE_POINT; 6], 0));
        assert_eq!(world.succeed(None).restarts, 0);
        assert_waiver_is_told(&notices_but_the_disks(&world, seed), millis(60_000), seed);
    }
}

#[test]
fn a_disk_that_is_named_as_stalled_brings_no_waiver() {
    let mut bounded = 0;
    for seed in 0..40 {
        let mut world = with_a_hung_disk(seed, millis(60_000), TIMEOUT, true);
        while !world.events.iter().any(|(.., event)| matches!(event, Event::Waiting(_))) {
            assert!(world.now < millis(30_000), "{seed}: the disk was not named");
            world.wait(millis(100)).unwrap();
        }
        // A slow rank may be so late with its cut that the wait was dear before the disk was asked for anything.
        let was_waived = world.was_told("commits are slow");
        world.wait((MAX_EXPOSURE + millis(1000)).saturating_sub(world.now)).unwrap();
        let most = if was_waived { vec![LAST_SAFE_POINT; 6] } else { furthest_while_waiting(&mut world) };
        world.wait(millis(59_000) - world.now).unwrap();
        let passed = safe_points_passed(&world);
        assert!(passed.iter().zip(&most).all(|(passed, most)| passed <= most), "{seed}: {passed:?}, {most:?}");
        assert_eq!(passed == [LAST_SAFE_POINT; 6], was_waived, "{seed}");
        assert_eq!(world.succeed(None).restarts, 0);
        assert_eq!(world.was_told("commits are slow"), was_waived, "{seed}");
        notices_but_the_disks(&world, seed);
        bounded += usize::from(!was_waived);
    }
    assert!(bounded >= 39, "{bounded}");
}

/// Runs until the others take over, which the manual promises within 18 s of the hang. Calls `check` as long as the first
/// attempt lasts. Returns when the second began.
fn leave_a_hung_disk(world: &mut World, seed: u64, mut check: impl FnMut(&mut World)) -> Duration {
    while world.began.len() == 1 {
        assert!(world.now < millis(19_000), "{seed}: the host was not left out");
        check(world);
        world.wait(millis(100)).unwrap();
    }
    assert_eq!((world.succeed(None).restarts, world.began.len()), (0, 2), "{seed}");
    assert!(world.now < millis(60_000), "{seed}: the job waited for the disk");
    assert_eq!(world.times_told(1, &format!("host{} is left out", seed % 3)), 1, "{seed}");
    *world.began.values().max().unwrap()
}

#[test]
fn ranks_that_can_move_are_told_of_the_waiver_too_and_then_leave_the_disk() {
    for seed in 0..40 {
        let mut world = with_a_hung_disk(seed, millis(60_000), millis(30_000), false);
        let moved = leave_a_hung_disk(&mut world, seed, |_| {});
        let mut notices = notices_but_the_disks(&world, seed);
        notices.retain(|(now, notice)| {
            *now < moved && *notice != format!("committing, to move the ranks of host{}", seed % 3)
        });
        assert_waiver_is_told(&notices, moved, seed);
    }
}

#[test]
fn if_it_is_named_as_stalled_they_wait_until_they_leave_it() {
    let mut bounded = 0;
    for seed in 0..40 {
        let mut world = with_a_hung_disk(seed, millis(60_000), TIMEOUT, false);
        while !world.events.iter().any(|(.., event)| matches!(event, Event::Waiting(_))) {
            assert!(world.began.len() == 1, "{seed}: the disk was not named");
            world.wait(millis(100)).unwrap();
        }
        let was_waived = world.was_told("commits are slow");
        world.wait((MAX_EXPOSURE + millis(1000)).saturating_sub(world.now)).unwrap();
        let most = furthest_while_waiting(&mut world);
        leave_a_hung_disk(&mut world, seed, |world| {
            // The machines end their ranks one by one.
            for rank in world.agents.iter().flatten().flat_map(|agent| &agent.crew).flat_map(|crew| &crew.ranks) {
                assert!(was_waived || rank.passed <= most[rank.rank as usize], "{seed}: {}, {most:?}", rank.passed);
            }
        });
        assert_eq!(world.was_told("commits are slow"), was_waived, "{seed}");
        notices_but_the_disks(&world, seed);
        bounded += usize::from(!was_waived);
    }
    assert!(bounded >= 39, "{bounded}");
}

#[test]
fn an_empty_folder_on_shared_storage_may_only_lack_its_mount() {
    let mut world = stopped(3, |world| world.config.shared_storage = true);
    world.destroy(2);
    world.boot_all();
    world.fail(ErrorKind::Failed, &["job/machine-2 on host2", "is mounted on every host"]);
}

#[test]
fn shared_storage_resumes_on_any_number_of_machines() {
    let mut world = stopped(3, |world| world.config.shared_storage = true);
    for machines in [7, 2, 1, 4] {
        world.set_machines(machines);
        world.boot_all();
        world.commit_more(2);
        world.black_out();
    }
    world.succeed(Some(1));
}

#[test]
fn a_signal_to_one_machine_commits_and_stops_all() {
    let mut world = World::new(1, 3, 6, Pace::Timed);
    world.boot_all();
    world.wait(millis(2000)).unwrap();
    let furthest = world
        .agents
        .iter()
        .flatten()
        .flat_map(|agent| &agent.crew)
        .flat_map(|crew| &crew.ranks)
        .map(|rank| rank.passed)
        .max();
    world.agent(2).unwrap().node.stop();
    world.fail(ErrorKind::Resumable, &["signal"]);
    assert!(Some(world.reported_safe_point()) > furthest);
}

#[test]
fn a_fault_shorter_than_the_timeout_is_waited_out_by_name() {
    let mut world = running(4, |_| {});
    world.pause(2, TIMEOUT * 3 / 4);
    assert_eq!(world.succeed(None).restarts, 0);
    assert!(world.events.iter().any(|(.., event)| matches!(event, Event::Waiting(culprit) if culprit.machine == 2)));
}

#[test]
fn a_machine_that_only_queues_for_a_core_is_not_mentioned() {
    for victim in [0, 2] {
        // With no restart to spend, nobody takes over. Otherwise the word must come before they do, at 4 s.
        for (restarts, silence, is_mentioned) in [(0, 4000, false), (0, 7000, true), (9, 1500, false), (9, 3000, true)]
        {
            let mut world =
                running(4, |world| (world.config.timeout, world.config.max_restarts) = (30 * TIMEOUT, restarts));
            let silence = millis(silence);
            world.pause(victim, silence);
            world.wait(silence).unwrap();
            assert_eq!(world.succeed(None).restarts, 0);
            assert_eq!(world.awaited_machines(1), is_mentioned.then_some(victim).into_iter().collect(), "{silence:?}");
        }
    }
}

#[test]
fn hosts_that_come_a_moment_late_are_not_mentioned() {
    let mut world = World::new(1, 5, 10, Pace::EveryRounds(1));
    (0..3).for_each(|machine| world.boot(machine));
    world.wait(TIMEOUT / 4).unwrap();
    assert_eq!(world.succeed(None).restarts, 0);
    assert!((0..5).all(|listener| world.awaited_machines(listener).is_empty()));
}

#[test]
fn hosts_that_come_late_are_not_told_of_their_own_absence() {
    let mut world = World::new(1, 5, 10, Pace::EveryRounds(1));
    (0..3).for_each(|machine| world.boot(machine));
    world.wait(3 * TIMEOUT).unwrap();
    assert_eq!(world.succeed(None).restarts, 0);
    assert!(world.awaited_machines(1).contains(&3));
    assert!(world.awaited_machines(3).is_empty() && world.awaited_machines(4).is_empty());
}

#[test]
fn the_true_culprit_is_named_once_whether_or_not_it_leads() {
    for (machines, victim) in [(3, 0), (3, 2), (4, 1), (20, 0), (20, 8)] {
        let (listener, late) = (1 + u16::from(victim == 1), TIMEOUT + millis(800));
        let mut world = running(machines, |_| {});
        world.kill(victim);
        world.assert_names(listener, victim, Fault::Dead, millis(500));

        let mut world = running(machines, |_| {});
        world.partition(&[victim]);
        world.assert_names(listener, victim, Fault::CutOff, late);
        assert!(world.restarts_told(victim).iter().all(|(_, culprit)| culprit.machine == victim));

        let mut world = running(machines, |_| {});
        world.pause(victim, 10 * TIMEOUT);
        world.assert_names(listener, victim, Fault::CutOff, late);
    }
}

#[test]
fn a_one_way_cut_between_two_machines_that_reach_the_rest_is_worked_around() {
    for cut in [(1, 3), (3, 1)] {
        let mut world = running(4, |_| {});
        world.cuts.insert(cut);
        world.assert_names(0, 3, Fault::CutOff, TIMEOUT + millis(500));
        assert!(world.restarts_told(0)[0].1.detail.contains("host1"));
        assert_eq!(world.succeed(None).restarts, 1);
    }
}
