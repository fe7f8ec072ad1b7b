//! A machine that is slow, and what must not be taken for one.

use std::time::Duration;

use fastrand::Rng;

use super::schedules::assert_all_pass;
use super::world::{Checked, TIMEOUT, World, millis};
use crate::bounds::{MAX_SLOW_MACHINES, PROBATION_TIMEOUTS};
use crate::mutation::{Mutation, plant};
use crate::price::Price;
use crate::{Event, Fault, Pace, Strain};

const WELL: Strain = Strain {
    waiting: 0.1,
    longest_runnable: 0.7,
    longest_run: 0.4,
    total_runnable: 1.4,
    total_run: 0.9,
    disk_busy: 0.05,
    round_trip_seconds: 2e-4,
    stolen: 0.0,
    resent: 0.0,
    paused: 0.0,
    sum_seconds: 2e-5,
};

/// A sound machine beside one that takes ten times as long.
const WAITING: Strain = Strain {
    waiting: 0.91,
    longest_runnable: 0.07,
    longest_run: 0.04,
    total_runnable: 0.14,
    total_run: 0.09,
    disk_busy: 0.0,
    ..WELL
};

pub const CPU: Strain = Strain { longest_run: 0.04, total_run: 0.09, disk_busy: 0.3, round_trip_seconds: 0.05, ..WELL };
const LINK: Strain = Strain { round_trip_seconds: 0.02, ..WAITING };
const LOSS: Strain = Strain { resent: 0.3, ..LINK };
const DISK: Strain = Strain { disk_busy: 0.95, ..WAITING };
const PAUSES: Strain = Strain { paused: 0.9, ..WAITING };
const CAUSES: [(Strain, &str); 4] =
    [(CPU, "short of CPU"), (LINK, "slow link"), (LOSS, "packet loss"), (DISK, "slow disk")];

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// A job with the default timeout, whose steps take so long.
pub fn long_job(machines: u16, step: Duration, adjust: impl FnOnce(&mut World)) -> World {
    let mut world = World::new(1, machines, 4 * u32::from(machines), Pace::EveryRounds(1));
    world.config.timeout = 30 * TIMEOUT;
    adjust(&mut world);
    world.boot_all();
    world.commit_more(1);
    world.work_time = step;
    world
}

impl World {
    /// For so long, these machines show these strains, and the others wait for any of them that is a member.
    pub fn strain(&mut self, time: Duration, slow: &[(u16, Strain)]) -> Checked {
        let until = self.now + time;
        while self.now < until {
            for agent in self.agents.iter_mut().flatten() {
                let Some((crew, view)) =
                    agent.crew.as_ref().and_then(|crew| Some((crew, agent.node.crew(crew.epoch)?)))
                else {
                    continue;
                };
                let is_held_up = slow.iter().any(|(machine, _)| crew.layout.members.contains(machine));
                let own = slow.iter().find(|(machine, _)| *machine == agent.ident.machine);
                view.strain = own.map_or(if is_held_up { WAITING } else { WELL }, |(_, strain)| *strain);
            }
            self.wait(millis(200))?;
        }
        Ok(())
    }

    pub fn times_told(&self, listener: u16, words: &str) -> usize {
        let told = self.events.iter().filter(|(_, machine, _)| *machine == listener);
        told.filter(|(.., event)| matches!(event, Event::Notice(notice) if notice.contains(words))).count()
    }

    fn finish_without_restarts(&mut self) {
        self.work_time = Duration::ZERO;
        assert_eq!(self.verdict().unwrap().unwrap().restarts, 0);
    }
}

#[test]
fn a_slow_machine_is_named_with_its_cause_and_then_left_out() {
    for (machines, slow) in [(3, 2), (6, 0), (6, 5), (20, 0), (20, 7)] {
        for (strain, cause) in CAUSES.into_iter().chain([(PAUSES, "suspended 90% of the time")]) {
            let mut world = long_job(machines, seconds(3), |world| world.config.has_reader = true);
            world.strain(seconds(10), &[(slow, strain)]).unwrap();
            let named = &world.agent(1).unwrap().node.directive().slow;
            assert!(matches!(&named[..], [it] if (it.machine, it.fault) == (slow, Fault::Slow)), "{named:?}");
            assert_eq!((world.times_told(1, cause), world.began.len()), (1, 1));
            world.strain(seconds(20), &[(slow, strain)]).unwrap();
            assert!(!world.members(1).unwrap().contains(&slow) && world.was_told(&format!("host{slow} is left out")));
            let directive = world.agent(slow).unwrap().node.directive();
            assert!(directive.leader.machine != slow && directive.slow.len() == 1);
            assert_eq!((world.times_told(1, cause), world.began.len()), (1, 2));
            world.finish_without_restarts();
        }
    }
}

#[test]
fn machines_that_are_awaited_are_not_slow_for_what_they_last_reported() {
    let mut world = long_job(6, seconds(30), |_| {});
    world.strain(seconds(1), &[(2, DISK), (5, DISK)]).unwrap();
    [2, 5].into_iter().for_each(|machine| world.lose_power(machine));
    world.strain(seconds(20), &[(2, DISK)]).unwrap();
    assert_eq!((world.began.len(), world.times_told(1, "is slow")), (1, 0));
}

#[test]
fn round_trips_that_a_hypervisor_has_held_up_are_no_slow_link() {
    for (stolen, cause) in [(0.75, "short of CPU"), (0.05, "slow link")] {
        let mut world = long_job(4, seconds(30), |_| {});
        let strain = Strain { longest_runnable: 0.3, total_runnable: 0.4, stolen, ..LINK };
        world.strain(seconds(25), &[(2, strain)]).unwrap();
        assert_eq!(["is slow", cause].map(|words| world.times_told(1, words)), [1, 1]);
    }
}

#[test]
fn it_is_tried_again_after_a_probation_that_doubles() {
    let mut world = long_job(4, seconds(20), |world| world.config.timeout = 4 * TIMEOUT);
    for times in [1, 2] {
        while world.members(1).unwrap().contains(&0) {
            world.strain(seconds(1), &[(0, CPU)]).unwrap();
        }
        let probation = times * PROBATION_TIMEOUTS * world.config.timeout;
        world.strain(probation * 3 / 4, &[]).unwrap();
        assert_eq!(world.members(1).unwrap(), [1, 2, 3]);
        world.strain(probation / 4 + seconds(30), &[]).unwrap();
        assert_eq!(world.members(1).unwrap(), [0, 1, 2, 3]);
    }
    assert!(world.agent(1).unwrap().node.directive().slow.is_empty());
}

#[test]
fn a_leader_that_resigns_does_not_lengthen_the_probation_of_others() {
    let mut world = long_job(6, seconds(30), |_| {});
    world.strain(seconds(200), &[(4, CPU)]).unwrap();
    world.strain(seconds(30), &[(0, CPU)]).unwrap();
    assert_eq!(world.members(1).unwrap(), [1, 2, 3, 5]);
    world.strain(seconds(160), &[]).unwrap();
    assert_eq!(world.members(1).unwrap(), [1, 2, 3, 4, 5]);
}

#[test]
fn each_of_many_in_turn_is_named_and_is_said_to_be_left_out_once() {
    let mut world = long_job(21, seconds(30), |_| {});
    let slow = 0..=MAX_SLOW_MACHINES as u16;
    slow.clone().for_each(|machine| world.strain(seconds(30), &[(machine, DISK)]).unwrap());
    let told = |machine| ["slow", "left out"].map(|what| world.times_told(20, &format!("host{machine} is {what}")));
    assert_eq!(Vec::from_iter(slow.map(told)), [[1, 1]; MAX_SLOW_MACHINES + 1]);
}

#[test]
fn a_loss_that_takes_over_half_of_the_time_is_left_within_half_a_minute() {
    let mut world = long_job(10, seconds(3), |world| world.config.processes = 160);
    let strain = |machine| Strain { waiting: 0.6, ..if machine == 2 { LOSS } else { WAITING } };
    world.strain(seconds(31), &Vec::from_iter(world.all().map(|machine| (machine, strain(machine))))).unwrap();
    assert!(world.was_told("host2 is left out"));
}

#[test]
fn a_starved_machine_whose_ranks_mostly_exchange_leaves_as_promptly() {
    let mut world = long_job(4, seconds(3), |_| {});
    world
        .strain(seconds(22), &[(3, Strain { waiting: 0.88, longest_runnable: 0.6, total_runnable: 2.7, ..CPU })])
        .unwrap();
    assert!(world.was_told("host3 is left out"));
}

#[test]
fn two_are_left_out_at_once_and_in_turn_if_they_keep_each_others_copies() {
    for (slow, rest) in [([1, 2], [0, 3, 4, 5]), ([1, 4], [0, 2, 3, 5]), ([0, 3], [1, 2, 4, 5]), ([0, 1], [2, 3, 4, 5])]
    {
        let mut world = long_job(6, seconds(5), |_| {});
        world.strain(seconds(35), &slow.map(|machine| (machine, LINK))).unwrap();
        assert_eq!(world.members(5).unwrap(), rest);
        assert!(rest.contains(&world.agent(5).unwrap().node.directive().leader.machine));
        world.finish_without_restarts();
    }
}

#[test]
fn a_slow_disk_that_a_worse_fault_leaves_little_to_do_goes_in_the_same_move() {
    let mut world = long_job(7, seconds(5), |_| {});
    while world.began.len() == 1 {
        world.strain(seconds(4), &[(2, LOSS), (4, Strain { disk_busy: 0.17, ..WAITING })]).unwrap();
        world.strain(seconds(4), &[(2, LOSS)]).unwrap();
    }
    assert_eq!(world.members(0).unwrap(), [0, 1, 3, 5, 6]);
}

#[test]
fn a_link_that_falls_silent_is_put_down_to_the_end_that_loses_packets() {
    for (lossy, partner) in [(2, 5), (5, 2)] {
        let mut world = long_job(7, seconds(5), |_| {});
        world.cuts.extend([(lossy, partner), (partner, lossy)]);
        world.strain(seconds(4), &[(lossy, LOSS)]).unwrap();
        assert_eq!(world.agent(0).unwrap().node.directive().waiting.as_ref().unwrap().machine, lossy);
        world.strain(seconds(3), &[(lossy, LOSS)]).unwrap();
        assert_eq!(world.layout(0).unwrap().away(7), [lossy]);
    }
}

#[test]
fn or_to_the_end_that_is_known_to_be_slow_whether_or_not_it_reads_the_points() {
    let outcome = |partner: u16, has_reader| {
        let mut world = long_job(7, seconds(5), |world| world.config.has_reader = has_reader);
        world.strain(seconds(7), &[(0, LINK)]).unwrap();
        world.cuts.extend([(0, partner), (partner, 0)]);
        world.strain(seconds(7), &[(0, LINK)]).unwrap();
        world.cuts.clear();
        world.strain(seconds(15), &[(0, LINK)]).unwrap();
        let blamed = Vec::from_iter(world.restarts_told(1).iter().map(|(_, culprit)| culprit.machine));
        (world.layout(1).unwrap().away(7), blamed)
    };
    plant(Some(Mutation::BlameFarEnd));
    let is_caught = (1..7).any(|partner| outcome(partner, true).1 == [partner]);
    plant(None);
    assert!(is_caught);
    for partner in 1..7 {
        let (away, blamed) = outcome(partner, true);
        assert!(away == [0] && matches!(blamed[..], [] | [0]), "{partner}: {away:?} {blamed:?}");
        assert_eq!(outcome(partner, false), (away, blamed));
    }
}

#[test]
fn one_that_has_the_only_copy_hands_it_over_before_it_is_left_out() {
    let mut world = long_job(6, seconds(5), |_| {});
    while !world.was_told("to move the ranks of host4") {
        assert!(world.now < seconds(40));
        world.strain(millis(200), &[(4, DISK)]).unwrap();
    }
    world.destroy(1);
    world.strain(seconds(15), &[(4, DISK)]).unwrap();
    assert_eq!(world.members(0).unwrap(), [0, 2, 3, 5]);
    assert_eq!(world.times_told(0, "to move the ranks of host4"), 2);
    world.destroy(4);
    assert!(world.verdict().unwrap().is_ok());
}

#[test]
fn a_commit_that_the_slow_disk_holds_up_is_not_waited_for() {
    let mut world = long_job(5, seconds(3), |_| {});
    world.hang_disk(2, seconds(100));
    world.strain(seconds(30), &[(2, DISK)]).unwrap();
    assert_eq!(world.members(0).unwrap(), [0, 1, 3, 4]);
    world.commit_more(2);
}

#[test]
fn but_it_is_if_minutes_of_work_have_only_local_saves() {
    let mut world = World::new(1, 5, 10, Pace::Timed);
    (world.config.timeout, world.work_time) = (30 * TIMEOUT, seconds(12));
    world.are_copies_dear = Some(|now| now < seconds(120));
    world.boot_all();
    world.strain(seconds(120), &[]).unwrap();
    let saved = world.locally_saved_round();
    assert!(saved > world.reported_safe_point() + 5);
    world.hang_disk(2, seconds(50));
    world.strain(seconds(120), &[(2, DISK)]).unwrap();
    assert!(world.was_told("host2 is left out"));
    assert!(world.events.iter().any(|(.., event)| matches!(event, Event::Started { round } if *round >= saved)));
}

#[test]
fn a_move_waits_until_it_would_have_saved_the_time_to_copy_the_state() {
    let mut world = long_job(6, seconds(20), |_| {});
    for agent in world.agents.iter_mut().flatten() {
        let view = agent.node.crew(agent.crew.as_ref().unwrap().epoch).unwrap();
        (view.copies, view.stored_bytes) = ((100 << 20, Price { cost: seconds(1), latency: seconds(1) }), 4000 << 20);
    }
    world.strain(seconds(25), &[]).unwrap();
    world.strain(seconds(44), &[(2, CPU)]).unwrap();
    assert!(world.was_told("is slow") && !world.was_told("to move the ranks"));
    world.strain(seconds(10), &[(2, CPU)]).unwrap();
    assert_eq!(world.members(0).unwrap(), [0, 1, 3, 4, 5]);
}

#[test]
fn one_that_the_job_needs_keeps_only_the_ranks_that_cannot_move() {
    for kept in [&[0][..], &[]] {
        let mut world = long_job(2, seconds(20), |world| world.config.anchored_ranks = kept.len() as u32);
        world.strain(seconds(100), &[(0, CPU)]).unwrap();
        assert_eq!((&world.layout(1).unwrap().ranks_of(0)[..], world.began.len()), (kept, 2));
        world.strain(PROBATION_TIMEOUTS * world.config.timeout, &[]).unwrap();
        assert_eq!(world.layout(1).unwrap().ranks_of(0), [0, 1, 2, 3]);
        world.finish_without_restarts();
    }
}

#[test]
fn where_no_move_would_help_it_is_only_named() {
    type Adjust = fn(&mut World);
    let cases: [(u16, Strain, Adjust); 3] =
        [(2, DISK, |_| {}), (2, LOSS, |_| {}), (4, CPU, |world| world.config.anchored_ranks = 16)];
    for (machines, strain, adjust) in cases {
        let mut world = long_job(machines, seconds(5), adjust);
        world.strain(seconds(90), &[(0, strain)]).unwrap();
        assert_eq!((world.times_told(1, "on host0 is slow"), world.began.len()), (1, 1));
    }
}

#[test]
fn if_the_others_lack_the_memory_it_keeps_its_ranks_and_is_seldom_asked_again() {
    let mut world = long_job(4, seconds(30), |world| world.config.means.room_bytes = 4);
    world.strain(seconds(500), &[(2, CPU)]).unwrap();
    assert_eq!(world.layout(0).unwrap().ranks_of(2).len(), 4);
    assert!((1..=4).contains(&world.times_told(0, "to move the ranks")));
    world.finish_without_restarts();
}

#[test]
fn an_hour_of_even_noise_hot_keys_and_short_bursts_moves_nothing() {
    let (mut world, mut rng) = (long_job(6, seconds(200), |_| {}), Rng::with_seed(1));
    while world.now < seconds(3600) {
        let (machine, (strain, _)) = (rng.u16(..6), CAUSES[rng.usize(..4)]);
        let (time, strains) = match rng.u8(..4) {
            0 => (seconds(60), world.all().map(|machine| (machine, strain)).collect()),
            1 => (seconds(60), vec![(machine, WELL)]),
            // The owner of a hot key holds up the job, so the slow one does not.
            2 => (seconds(60), vec![(machine, WELL), ((machine + 1) % 6, strain)]),
            _ => (seconds(4), vec![(machine, strain)]),
        };
        world.strain(time, &strains).unwrap();
        world.strain(seconds(10), &[]).unwrap();
    }
    assert!(world.began.len() == 1 && !world.was_told("is slow"));
}

#[test]
fn a_disk_that_has_more_to_store_may_take_longer() {
    for (bytes, is_slow) in [(4000, false), (1000, true)] {
        let mut world = long_job(4, seconds(20), |_| {});
        for agent in world.agents.iter_mut().flatten() {
            let view = agent.node.crew(agent.crew.as_ref().unwrap().epoch).unwrap();
            view.disk_bytes = if agent.ident.machine == 2 { bytes } else { 1000 };
        }
        for _ in 0..5 {
            world.strain(seconds(5), &[0, 1, 2, 3].map(|machine| (machine, DISK))).unwrap();
            world.strain(seconds(15), &[(2, DISK)]).unwrap();
        }
        assert_eq!(world.was_told("is slow"), is_slow);
    }
}

/// Machines turn slow and well again, amid other faults.
fn run_slowness(seed: u64) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let (machines, pace) = (rng.u16(2..7), [Pace::Timed, Pace::EveryRounds(1)][rng.usize(..2)]);
    let mut world = World::new(rng.u64(..), machines, rng.u32(2..14), pace);
    (world.config.timeout, world.work_time, world.loss_percent) = (4 * TIMEOUT, seconds(3), [0, 0, 5][rng.usize(..3)]);
    world.boot_all();
    for _ in 0..2 {
        let slow: Vec<_> = (0..rng.u8(1..3)).map(|_| (rng.u16(..machines), CAUSES[rng.usize(..4)].0)).collect();
        world.strain(seconds(17), &slow)?;
        for _ in 0..4 {
            world.strain(millis(rng.u64(..4000)), &slow)?;
            let machine = rng.u16(..machines);
            match rng.u8(..10) {
                0 => world.lose_power(machine),
                1 => world.kill_rank(machine),
                2 => world.pause(machine, millis(rng.u64(..6000))),
                3 => world.agent(machine).into_iter().for_each(|agent| agent.node.ask_to_leave()),
                _ => world.boot_all(),
            }
        }
    }
    world.work_time = Duration::ZERO;
    world.finish(None)?.map(drop).map_err(|error| error.message)
}

#[test]
fn random_slow_machines_lose_no_commit() {
    assert_all_pass(run_slowness);
}

/// Only the fixed sum tells it from the owner of a hot key.
#[test]
fn a_machine_with_a_low_clock_is_named_and_left_out() {
    for (sum_seconds, is_slow) in [(10.0 * WELL.sum_seconds, true), (1.8 * WELL.sum_seconds, false)] {
        let mut world = long_job(4, seconds(3), |_| {});
        let busy = Strain { longest_runnable: 0.9, longest_run: 0.9, total_runnable: 0.9, total_run: 0.9, ..WELL };
        world.strain(seconds(25), &[(2, Strain { sum_seconds, ..busy })]).unwrap();
        assert_eq!(["has slow cores", "host2 is left out"].map(|words| world.was_told(words)), [is_slow; 2]);
    }
}

/// All queue three times as long as they run, and one takes 1.4 times as long as that.
#[test]
#[should_panic = "unnamed"]
fn known_issue_the_slowest_of_machines_that_all_lack_cpu_is_named() {
    let strain = |runnable: f32| Strain {
        waiting: 1.0 - runnable,
        longest_runnable: runnable,
        total_runnable: 2.0 * runnable,
        longest_run: 0.17,
        total_run: 0.17,
        ..WELL
    };
    let mut world = long_job(4, seconds(30), |_| {});
    world.strain(seconds(60), &Vec::from_iter((0..).zip([0.68, 0.68, 0.95, 0.68].map(strain)))).unwrap();
    assert!(world.was_told("on host2 is slow"), "it costs over a quarter of the time, and is unnamed");
}
