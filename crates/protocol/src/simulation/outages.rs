//! What a lost machine costs with the default timeout, and whom it is blamed on.

use std::time::Duration;

use super::world::{World, millis};
use crate::bounds::LEAST_PATIENCE;
use crate::{ErrorKind, Event, Fault, Pace};

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn with_defaults(seed: u64, machines: u16, adjust: impl FnOnce(&mut World)) -> World {
    let mut world = World::new(seed, machines, machines.into(), Pace::Timed);
    (world.config.timeout, world.config.max_restarts) = (seconds(30), 10);
    adjust(&mut world);
    world.boot_all();
    world.time_to_start();
    world.wait(millis(1000)).unwrap();
    world
}

impl World {
    /// Runs until an attempt starts its ranks.
    fn time_to_start(&mut self) -> Duration {
        let (since, mut told) = (self.now, self.events.len());
        while !self.events[told..].iter().any(|(.., event)| matches!(event, Event::Started { .. })) {
            assert!(self.now - since < seconds(100), "no attempt starts");
            told = self.events.len();
            self.wait(millis(20)).unwrap();
        }
        self.now - since
    }

    /// Every machine that any user has been told is at fault.
    fn blamed(&self) -> Vec<(u16, Fault)> {
        let mut blamed: Vec<_> = self
            .all()
            .flat_map(|listener| self.restarts_told(listener))
            .map(|(_, culprit)| (culprit.machine, culprit.fault))
            .collect();
        blamed.dedup();
        blamed
    }
}

/// What the leader takes to notice, and the few round trips of a restart.
const SLACK: Duration = Duration::from_millis(1200);

#[test]
fn a_lost_machine_costs_seconds_whether_or_not_it_leads() {
    for (machines, victim) in [(3, 0), (3, 2), (4, 0), (4, 1), (32, 0), (32, 9), (256, 0), (256, 64), (1000, 0)] {
        let mut world = with_defaults(1, machines, |world| world.message_cost = Duration::from_micros(100));
        world.destroy(victim);
        let time = world.time_to_start();
        assert!(time < LEAST_PATIENCE + SLACK, "{machines} machines, {victim} lost: {time:?}");
        assert_eq!(world.blamed(), [(victim, Fault::CutOff)]);
    }
}

fn starts_and_outlives_a_rack_in_seconds(machines: u16, processes: u32, slack: Duration) {
    let mut world = with_defaults(1, machines, |world| {
        (world.config.processes, world.message_cost) = (processes, Duration::from_micros(100));
    });
    assert!(world.now < seconds(3), "{:?}", world.now);
    (16..32).for_each(|victim| world.destroy(victim));
    let time = world.time_to_start();
    assert!(time < LEAST_PATIENCE + slack, "{time:?}");
}

#[test]
fn so_does_a_lost_rack() {
    starts_and_outlives_a_rack_in_seconds(128, 2048, SLACK / 2);
}

#[test]
fn and_one_among_a_thousand_machines() {
    starts_and_outlives_a_rack_in_seconds(1000, 16_384, SLACK);
}

#[test]
fn a_restart_looks_up_only_the_names_of_machines_that_have_come_back() {
    let mut world = with_defaults(1, 20, |_| {});
    world.kill(7);
    world.boot(7);
    world.time_to_start();
    assert_eq!(world.agent(2).unwrap().looked_up, [7]);
}

#[test]
fn so_does_one_that_is_frozen_or_cut_off_or_whose_agent_stays_dead() {
    let faults: [fn(&mut World, u16); 3] =
        [|world, victim| world.pause(victim, seconds(60)), |world, victim| world.partition(&[victim]), World::kill];
    for (seed, fault) in (0..60).zip(faults.into_iter().cycle()) {
        let (machines, victim) = ([3, 5, 20][seed as usize / 3 % 3], seed as u16 / 9 % 3);
        let mut world = with_defaults(seed, machines, |_| {});
        fault(&mut world, victim);
        let time = world.time_to_start();
        assert!(time < LEAST_PATIENCE + SLACK, "{seed}: {time:?}");
        assert!(matches!(world.blamed()[..], [(machine, _)] if machine == victim), "{seed}: {:?}", world.blamed());
    }
}

#[test]
fn a_job_that_is_slow_to_start_waits_longer_only_while_its_bound_is_waived() {
    for (victim, is_waived) in [(0, false), (2, false), (0, true), (2, true)] {
        let mut world = with_defaults(1, 4, |world| world.joining_time = seconds(12));
        if is_waived {
            world.hang_disk(3, seconds(60));
            assert!(world.run_until(seconds(29), |world| world.was_told("a crash may lose")).unwrap());
            world.wait(millis(500)).unwrap();
        }
        let (since, wait) = (world.now, if is_waived { seconds(12) } else { LEAST_PATIENCE });
        world.destroy(victim);
        world.wait(seconds(20)).unwrap();
        let time = world.restarts_told(1)[0].0 - since;
        assert!(time.abs_diff(wait) < SLACK, "{victim}, {is_waived}: {time:?}");
    }
}

#[test]
fn one_leader_after_another_costs_no_more() {
    let mut world = with_defaults(1, 7, |_| {});
    for victim in 0..3 {
        world.destroy(victim);
        assert!(world.time_to_start() < LEAST_PATIENCE + SLACK, "{victim}");
        world.wait(millis(500)).unwrap();
    }
}

#[test]
fn machines_far_apart_that_have_lost_their_buddies_keep_each_others_copies() {
    let mut world = with_defaults(1, 32, |_| {});
    for victim in [4, 17, 20] {
        world.destroy(victim);
        world.time_to_start();
        world.wait(seconds(3)).unwrap();
    }
    assert_eq!(world.verdict().unwrap().unwrap().restarts, 3);
}

#[test]
fn a_new_leader_that_is_slow_to_be_heard_does_not_blame_itself() {
    let mut world = with_defaults(1, 256, |_| {});
    world.destroy(0);
    assert!(world.run_until(seconds(40), |world| world.agents[1].as_ref().unwrap().crew.is_none()).unwrap());
    (80..256).for_each(|machine| world.pause(machine, millis(1900)));
    world.time_to_start();
    assert_eq!(world.blamed(), [(0, Fault::CutOff)]);
    assert!(world.was_told("take over the ranks of host0") && !world.was_told("host0, "));
}

#[test]
fn a_brief_silence_is_waited_out() {
    for seed in 0..40 {
        let (mut world, victim) = (with_defaults(seed, 5, |_| {}), seed as u16 % 5);
        if seed % 2 == 0 {
            world.pause(victim, seconds(3))
        } else {
            world.partition(&[victim])
        }
        world.wait(seconds(3)).unwrap();
        world.cuts.clear();
        assert_eq!(world.succeed(None).restarts, 0, "{seed}");
    }
}

/// The restarts that follow from such pauses, each of these machines in turn.
fn restarts_after_pauses(machines: &[u16], pauses: &[u64]) -> u32 {
    let mut world = with_defaults(1, 4, |world| world.work_time = seconds(1));
    for (pause, machine) in pauses.iter().flat_map(|pause| machines.iter().map(|it| (millis(*pause), *it))) {
        world.pause(machine, pause);
        world.wait(pause + millis(1000)).unwrap();
    }
    world.succeed(None).restarts
}

#[test]
fn a_machine_that_grows_slower_is_given_longer_while_that_keeps_the_gap_short() {
    for victim in [0, 2] {
        assert_eq!([6400, 8000].map(|last| restarts_after_pauses(&[victim], &[2500, 4500, last])), [0, 1]);
    }
}

#[test]
fn several_that_grow_slower_are_given_longer_still() {
    for victims in [[0, 2], [1, 3]] {
        assert_eq!(restarts_after_pauses(&victims, &[2500, 4500, 8000]), 0);
    }
}

#[test]
fn a_needless_take_over_is_not_repeated() {
    for victim in [0, 2] {
        let mut world = with_defaults(1, 4, |_| {});
        for machine in [victim, 3, 1] {
            world.pause(machine, seconds(6));
            world.wait(seconds(7)).unwrap();
        }
        assert_eq!(world.succeed(None).restarts, 1);
    }
}

#[test]
fn a_silence_that_the_others_cannot_carry_is_waited_out_for_the_timeout() {
    type Adjust = fn(&mut World);
    let cases: [(u16, &[u16], Adjust); 6] = [
        (2, &[0], |_| {}),
        (2, &[1], |_| {}),
        (4, &[1, 2], |_| {}),
        (5, &[1, 3], |_| {}),
        (3, &[0], |world| world.config.max_restarts = 0),
        (3, &[2], |world| world.config.placed = Some(vec![0, 1, 2])),
    ];
    for (machines, side, adjust) in cases {
        let mut world = with_defaults(1, machines, adjust);
        world.partition(side);
        world.wait(seconds(20)).unwrap();
        world.cuts.clear();
        assert_eq!(world.succeed(None).restarts, 0, "{side:?} of {machines}");
    }
}

#[test]
fn a_job_that_is_hit_every_three_seconds_ends_well() {
    for seed in 0..20 {
        let mut world = with_defaults(seed, 3, |world| world.config.max_restarts = 5);
        while world.endings.is_empty() {
            assert!(world.now < seconds(200), "{seed}: it makes no progress");
            if seed % 2 == 0 {
                world.kill_rank(1);
            } else {
                // The leader's successor must know of the progress too.
                let leader = world.agent(2).unwrap().node.directive().leader.machine;
                world.kill(leader);
                world.boot(leader);
            }
            world.wait(seconds(3)).unwrap();
        }
        assert!(world.succeed(None).restarts > 5, "{seed}");
    }
}

#[test]
fn failures_without_progress_still_end_the_job() {
    let mut world = with_defaults(1, 3, |_| {});
    while world.endings.is_empty() {
        // Machine 1 is soon left out.
        world.kill_rank(if world.layout(2).is_some_and(|layout| layout.members.len() == 2) { 2 } else { 1 });
        world.wait(millis(10)).unwrap();
    }
    world.fail(ErrorKind::Resumable, &["giving up after 10 restarts"]);
}

/// It may commit the same state each time, as when the crash comes in writing out a committed result.
#[test]
fn a_solver_that_crashes_after_its_first_commit_each_time_is_given_up() {
    let mut world = World::new(1, 1, 1, Pace::EveryRounds(1));
    world.config.max_restarts = 2;
    world.boot_all();
    for _ in 0..3 {
        let reported = world.oracle.reported;
        world.run_until(seconds(5), |world| world.oracle.reported > reported).unwrap();
        world.end_rank(0, true);
        world
            .run_until(seconds(5), |world| {
                world.agents[0].as_ref().is_none_or(|agent| agent.node.directive().commits.committed.is_none())
            })
            .unwrap();
    }
    world.fail(ErrorKind::Failed, &["giving up after 2 restarts"]);
}

#[test]
fn a_lost_machine_is_named_though_the_one_that_waits_for_it_is_paused_again_and_again() {
    for (victim, other) in [(1, 0), (0, 1)] {
        let mut world = with_defaults(1, 2, |world| world.config.timeout = seconds(8));
        world.destroy(victim);
        for _ in 0..4 {
            world.wait(seconds(4)).unwrap();
            world.pause(other, millis(4500));
            world.wait(millis(4500)).unwrap();
        }
        assert_eq!(world.blamed(), [(victim, Fault::CutOff)]);
    }
}

/// As when large packets are lost: each link falls silent at its next padding.
#[test]
fn a_machine_whose_links_fall_silent_one_by_one_is_the_only_one_named() {
    for seed in 0..200 {
        let (machines, timeout) = ([3, 4, 5, 6, 20][seed as usize % 5], [1, 3, 8, 30][seed as usize / 5 % 4]);
        let mut world = with_defaults(seed, machines, |world| world.config.timeout = seconds(timeout));
        let (victim, spread) = (world.rng.u16(..3), 2 * world.config.beat());
        let mut others: Vec<_> = world
            .all()
            .filter(|other| *other != victim)
            .map(|other| (spread.mul_f64(world.rng.f64()), other))
            .collect();
        others.sort();
        let since = world.now;
        for (delay, other) in others {
            world.wait(since + delay - world.now).unwrap();
            world.cuts.extend([(victim, other), (other, victim)]);
        }
        world.wait(seconds(timeout + 5)).unwrap();
        for (_, teller, event) in &world.events {
            if let Event::Waiting(culprit) | Event::Restarting { culprit, .. } = event {
                assert_eq!(culprit.machine, victim, "{seed}: host{teller} says: {culprit}");
            }
        }
        assert_eq!(world.blamed(), [(victim, Fault::CutOff)], "{seed}");
    }
}

#[test]
fn a_failure_that_a_leader_finds_as_it_wakes_ends_the_job_only_if_it_still_leads() {
    for (seed, is_taken_over) in (0..10).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut world = with_defaults(seed, 3, |_| {});
        world.pause(0, seconds(if is_taken_over { 7 } else { 3 }));
        let agent = world.agent(0).unwrap();
        let view = agent.node.crew(agent.crew.as_ref().unwrap().epoch).unwrap();
        view.failure = Some(crate::Error::new(ErrorKind::Resumable, "a draft is gone"));
        world.wait(seconds(60)).unwrap();
        assert_eq!(world.endings.len(), 3);
        assert!(world.endings.iter().all(|(_, ending)| ending.verdict.is_ok() == is_taken_over), "{seed}");
    }
}

/// 40 machines whose beats are out of step, and whose ranks wait for a request.
fn idle(seed: u64) -> World {
    let mut world = with_defaults(seed, 40, |world| {
        world.work_time = seconds(1000);
        for machine in world.all() {
            world.boot(machine);
            let pause = millis(world.rng.u64(..40));
            world.wait(pause).unwrap();
        }
    });
    let first = world.agent(0).unwrap();
    first.node.crew(first.crew.as_ref().unwrap().epoch).unwrap().is_idle = true;
    let pause = millis(world.rng.u64(1500..1900));
    world.wait(pause).unwrap();
    world
}

#[test]
fn an_idle_leader_rests_between_its_beats_until_there_is_news() {
    for victim in 9..16 {
        let mut world = idle(victim.into());
        let is_roused = |world: &World| !world.agents[0].as_ref().unwrap().node.is_resting();
        assert!(!world.run_until(seconds(2), is_roused).unwrap());
        world.kill_rank(victim);
        // Anything wakes its agent.
        world.soon(victim, super::world::Due::Disk);
        assert!(world.run_until(millis(50), |world| !world.restarts_told(0).is_empty()).unwrap());
    }
}

#[test]
fn its_deadlines_for_a_silence_do_not_wait_for_a_beat() {
    for victim in 1..20 {
        let mut world = idle(victim.into());
        let patience = world.agent(0).unwrap().node.directive().experience.patience.unwrap();
        world.lose_power(victim);
        world.wait(patience / 2 + world.config.beat() / 4).unwrap();
        assert_eq!(world.awaited_machines(0), [victim].into());
        world.wait(patience / 2).unwrap();
        assert_eq!(world.blamed(), [(victim, Fault::CutOff)]);
    }
}

/// Only the routers' links are cut, as under `--interface`. Each machine finds at a beat of its own that they have healed.
#[test]
fn nobody_is_left_out_as_an_outage_of_the_chosen_network_heals() {
    let mut world = super::rules::running(5, |_| {});
    let (timeout, beat) = (world.config.timeout, world.config.beat());
    for machine in 0..5 {
        world.agent(machine).unwrap().node.note_stalls((0..machine).map(|other| (other, timeout)).collect());
    }
    world.wait(3 * timeout).unwrap();
    assert_eq!(world.members(0), None);
    for machine in 0..5 {
        world.agent(machine).unwrap().node.note_stalls([].into());
        world.wait(beat).unwrap();
    }
    assert!(world.run_until(timeout, |world| world.members(0).is_some()).unwrap());
    assert_eq!(world.members(0), Some(vec![0, 1, 2, 3, 4]));
}

#[test]
fn a_job_that_serves_waits_seven_seconds_at_most_though_several_hosts_have_paused_before() {
    let time_to_take_over = |rebuild| {
        let mut world = World::new(1, 5, 5, Pace::EveryRounds(1));
        (world.config.timeout, world.config.rebuild, world.work_time) = (seconds(30), rebuild, seconds(4));
        world.boot_all();
        world.wait(seconds(25)).unwrap();
        for (machine, pause) in [(1, 3500), (2, 6000), (3, 6500)] {
            world.pause(machine, millis(pause));
            world.wait(seconds(8)).unwrap();
        }
        assert_eq!(world.blamed(), []);
        world.pause(4, seconds(100));
        world.time_to_start()
    };
    let [building, serving] = [crate::Rebuild::IfQuick, crate::Rebuild::Always].map(time_to_take_over);
    assert!(building > seconds(10) && serving < seconds(7) + SLACK, "{building:?} {serving:?}");
}
