//! A machine that asks to leave.

use fastrand::Rng;

use super::rules::{running, stopped};
use super::schedules::assert_all_pass;
use super::world::{Checked, TIMEOUT, World, millis};
use crate::{Error, ErrorKind, Farewell, Pace};

impl World {
    fn drain(&mut self, machine: u16) -> Farewell {
        self.agent(machine).unwrap().node.ask_to_leave();
        assert!(self.run_until(millis(1500), |world| !world.farewells.is_empty()).unwrap());
        self.farewells.pop().unwrap().1
    }

    /// Has all ranks say that they are counted up to this safe point.
    fn count_until(&mut self, safe_point: u64) {
        self.all().for_each(|machine| self.view(machine).into_iter().for_each(|view| view.trial_until = safe_point));
    }

    /// Makes the ranks run out of memory wherever more than two run, until the job ends or refuses that request.
    fn outgrow_heirs(&mut self, request: Option<u64>) {
        self.endings.clear();
        while self.endings.is_empty() && self.agent(3).unwrap().node.directive().refused_request.is_none() {
            for machine in self.all() {
                let is_heir = self.layout(machine).is_some_and(|layout| layout.ranks_of(machine).len() > 2);
                let node = self.agent(machine).map(|agent| &mut agent.node);
                let node = node.filter(|node| is_heir && node.directive().is_running());
                if let Some(view) = node.and_then(|node| node.crew(node.directive().epoch?)) {
                    view.failure = Some(Error::new(ErrorKind::Budget, "it does not fit"));
                    (view.failed_after, view.refused_request) = (Some(0), request.map(|id| (id, String::new())));
                }
            }
            self.wait(millis(1)).unwrap();
        }
    }
}

#[test]
fn a_request_that_needs_a_drained_machine_is_refused_if_that_stays_away() {
    for (drained, is_leader_replaced) in [(2, false), (0, false), (2, true)] {
        let mut world = running(4, |world| (world.work_time, world.config.max_restarts) = (millis(600), 2));
        assert_eq!(world.drain(drained), Ok(()));
        if is_leader_replaced {
            world.commit_more(1);
            world.kill(0);
            world.boot(0);
        }
        world.outgrow_heirs(Some(7));
        world.verdict().unwrap().unwrap();
    }
}

#[test]
fn but_not_if_that_has_come_back_and_is_lost() {
    let mut world = running(4, |world| (world.work_time, world.config.max_restarts) = (millis(600), 2));
    assert_eq!(world.drain(2), Ok(()));
    world.boot(2);
    world.wait(2 * TIMEOUT).unwrap();
    world.kill(2);
    world.outgrow_heirs(Some(7));
    world.fail(ErrorKind::Resumable, &["giving up waiting", "host2"]);
}

#[test]
fn a_drain_within_a_count_is_refused() {
    let mut world = running(4, |world| world.work_time = millis(300));
    world.count_until(u64::MAX);
    assert!(world.drain(2).unwrap_err().contains("still being counted"));
    assert_eq!(world.layout(2).unwrap().ranks_of(2), [4, 5]);
    world.verdict().unwrap().unwrap();
}

#[test]
fn unless_the_count_ends_within_a_timeout() {
    let mut world = running(4, |world| world.work_time = millis(300));
    world.count_until(u64::MAX);
    world.agent(2).unwrap().node.ask_to_leave();
    world.wait(TIMEOUT / 2).unwrap();
    assert_eq!(world.members(0), Some(vec![0, 1, 2, 3]));
    world.count_until(0);
    assert_eq!(world.drain(2), Ok(()));
}

#[test]
fn or_each_rank_keeps_its_memory() {
    type Adjust = fn(&mut World);
    let cases: [Adjust; 2] =
        [|world| world.config.arrangement.spares = 1, |world| world.config.means.allowed_bytes = Some(300)];
    for adjust in cases {
        let mut world = running(4, adjust);
        world.count_until(u64::MAX);
        assert_eq!(world.drain(2), Ok(()));
    }
}

#[test]
fn a_drain_goes_by_the_memory_that_is_free_now() {
    let mut world = running(4, |world| world.work_time = millis(300));
    world.view(0).unwrap().need_bytes = 100;
    world.present_rooms = world.all().map(|machine| (machine, 250)).collect();
    assert!(world.drain(2).unwrap_err().contains("too little memory"));
    world.commit_more(2);
    world.present_rooms.remove(&1);
    assert_eq!(world.drain(2), Ok(()));
    assert!([0, 3].iter().all(|machine| world.layout(0).unwrap().ranks_of(*machine).len() <= 2));
}

#[test]
fn a_lack_of_memory_that_it_finds_does_not_end_a_launch_that_has_yet_to_commit() {
    let mut world = stopped(4, |world| world.config.means.need_bytes = 100);
    (world.work_time, world.config.pace) = (100 * TIMEOUT, Pace::EveryRounds(100));
    world.start(&[0, 1, 2, 3]);
    world.wait(TIMEOUT / 2).unwrap();
    let view = world.view(0).unwrap();
    (view.is_idle, view.need_bytes) = (true, 100);
    world.present_rooms = world.all().map(|machine| (machine, 150)).collect();
    assert!(world.drain(2).unwrap_err().contains("too little memory"));
    assert_eq!(world.endings, []);
}

#[test]
fn a_drain_takes_one_new_attempt() {
    for seed in 0..20 {
        let mut world = running(20, |world| (world.config.timeout, _) = (30 * TIMEOUT, world.rng.seed(seed)));
        world.agent(7).unwrap().node.ask_to_leave();
        assert!(world.run_until(10 * TIMEOUT, |world| world.endings.len() > 1).unwrap());
        assert!(world.began.len() <= 2, "{seed}: {:?}", world.began);
    }
}

/// Its last report no longer asks to leave, and the leader may take some beats to learn that it has gone.
#[test]
fn a_drained_machine_is_not_taken_for_one_that_has_returned() {
    for drained in [1, 2, 4] {
        let mut world = running(5, |world| (world.config.timeout, world.hears_last_words) = (30 * TIMEOUT, true));
        assert_eq!(world.drain(drained), Ok(()));
        while let Some(leader) = world.agent(0) {
            assert_eq!(leader.node.directive().catch_up, None, "{drained}");
            world.wait(millis(20)).unwrap();
        }
        assert!(!world.was_told("catching up"));
    }
}

#[test]
fn a_drained_machine_costs_no_restart_and_may_be_destroyed_with_its_buddy() {
    for (machines, drained) in [(5, 0), (5, 1), (20, 0), (20, 7)] {
        let mut world = running(machines, |world| world.config.timeout = 30 * TIMEOUT);
        assert_eq!(world.drain(drained), Ok(()));
        assert!(matches!(std::mem::take(&mut world.endings)[..], [(machine, _)] if machine == drained));
        let goal = world.reported_safe_point() + 3;
        assert!(world.run_until(millis(1500), |world| world.reported_safe_point() >= goal).unwrap());
        assert!(world.restarts_told(4).is_empty());
        [drained, drained + machines / 2].into_iter().for_each(|machine| world.destroy(machine));
        assert_eq!(world.verdict().unwrap().unwrap().restarts, 1);
    }
}

#[test]
fn one_that_the_job_needs_hears_why_and_keeps_its_ranks() {
    type Adjust = fn(&mut World);
    let cases: [(u16, Adjust, &str); 3] = [
        (2, |_| {}, "no majority"),
        (4, |world| world.config.has_reader = true, "reads the points"),
        (4, |world| world.config.means.room_bytes = 2, "too little memory"),
    ];
    for (machines, adjust, why) in cases {
        let mut world = running(machines, adjust);
        for _ in 0..2 {
            assert!(world.drain(0).unwrap_err().contains(why));
            world.commit_more(2);
            assert_eq!(world.layout(0).unwrap().ranks_of(0), [0, 1]);
        }
        assert_eq!(world.verdict().unwrap().unwrap().restarts, 0);
    }
}

#[test]
fn no_attempt_is_made_without_one_whose_memory_the_job_has_needed() {
    let mut world = running(4, |world| world.config.means.room_bytes = 2);
    world.agent(1).unwrap().node.ask_to_leave();
    assert!(!world.run_until(TIMEOUT, |world| world.members(0) == Some(vec![0, 2, 3])).unwrap());
    assert!(world.farewells[0].1.as_ref().is_err_and(|why| why.contains("too little memory")));
}

#[test]
fn a_drain_is_refused_though_one_heir_hears_of_its_ranks_only_after_another_has_lacked_the_files() {
    for late in [1, 3] {
        let mut world = running(4, |world| world.most_ranks = world.all().map(|machine| (machine, 2)).collect());
        world.starved.insert(late);
        world.agent(2).unwrap().node.ask_to_leave();
        assert_eq!(world.verdict().unwrap().unwrap().restarts, 0);
        assert!(matches!(&world.farewells[..], [(2, Err(why))] if why.contains("open files")));
    }
}

#[test]
fn a_refused_drain_leaves_the_ranks_where_they_were() {
    let mut world = running(4, |world| {
        world.most_ranks = world.all().map(|machine| (machine, 2)).collect();
        world.rooms.insert(1, 3000);
    });
    let before = world.layout(0);
    assert!(world.drain(2).unwrap_err().contains("open files"));
    world.commit_more(2);
    assert_eq!(world.layout(0), before);
}

#[test]
fn a_machine_that_returns_with_too_few_files_does_not_end_the_job() {
    for (machines, lost) in [(3, 0), (3, 2), (6, 1)] {
        let mut world = running(machines, |world| world.work_time = millis(400));
        world.destroy(lost);
        world.commit_more(2);
        world.most_ranks.insert(lost, 1);
        world.boot(lost);
        assert_eq!(world.verdict().unwrap().unwrap().restarts, 1);
        assert!(world.was_told(&format!("host{lost} is left out: too few open files")));
    }
}

#[test]
fn a_drain_does_not_wait_for_the_commit_interval() {
    let mut world = World::new(1, 3, 3, Pace::Interval(600 * TIMEOUT));
    world.boot_all();
    world.wait(2 * TIMEOUT).unwrap();
    world.agent(2).unwrap().node.ask_to_leave();
    assert!(world.run_until(8 * TIMEOUT, |world| world.farewells == [(2, Ok(()))]).unwrap());
}

#[test]
fn a_stop_between_two_orders_of_a_line_commits_the_first() {
    let mut world = World::new(1, 3, 3, Pace::Interval(600 * TIMEOUT));
    world.boot_all();
    world.wait(5 * TIMEOUT).unwrap();
    for is_idle in [true, false] {
        let agent = world.agent(0).unwrap();
        let view = agent.node.crew(agent.crew.as_ref().unwrap().epoch).unwrap();
        (view.is_idle, view.asked_after) = (is_idle, 3);
        agent.node.stop();
        world.wait(millis(50)).unwrap();
    }
    world.fail(crate::ErrorKind::Resumable, &["stopped on a signal", "committed"]);
}

#[test]
fn one_whose_partner_fails_just_then_hands_over_its_copies_and_leaves() {
    for harm in [World::destroy, World::fill_disk] {
        let mut world = running(8, |_| {});
        harm(&mut world, 5);
        assert_eq!(world.drain(1), Ok(()));
        [1, 2].into_iter().for_each(|machine| world.destroy(machine));
        assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8);
    }
}

#[test]
fn machines_leave_only_while_the_rest_are_a_majority() {
    let mut world = running(5, |_| {});
    assert_eq!([1, 3].map(|machine| world.drain(machine)), [Ok(()), Ok(())]);
    assert!(world.drain(2).unwrap_err().contains("no majority"));
    assert!(world.verdict().unwrap().is_ok());
}

#[test]
fn one_that_has_been_let_go_is_in_no_later_attempt() {
    for seed in 0..10 {
        let mut world = running(5, |world| world.rng.seed(seed));
        world.hears_last_words = true;
        [4, 3].into_iter().for_each(|machine| world.agent(machine).unwrap().node.ask_to_leave());
        assert!(world.run_until(3 * TIMEOUT, |world| world.members(1) == Some(vec![0, 1, 2])).unwrap());
        world.agent(1).unwrap().node.ask_to_leave();
        // The two hear at once that they may go, and that the attempt has ended for the third.
        world.cuts.extend(world.all().flat_map(|machine| [(machine, 3), (machine, 4)]));
        let directive = |world: &World| world.agents[0].as_ref().unwrap().node.directive().clone();
        let has_ended = |world: &World| directive(world).drained.len() == 2 && !directive(world).is_running();
        world.run_until(TIMEOUT, has_ended).unwrap();
        world.cuts.clear();
        assert_eq!(world.verdict().unwrap().unwrap().restarts, 0, "{seed}");
    }
}

/// Machines ask to leave amid faults. Each that may is destroyed at once, and a blank one takes its place later.
fn run_drains(seed: u64) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let machines = rng.u16(3..7);
    let mut world = World::new(rng.u64(..), machines, rng.u32(1..10), Pace::EveryRounds(rng.u64(1..4)));
    (world.config.arrangement.spares, world.loss_percent) = (rng.u16(..2), [0, 0, 5][rng.usize(..3)]);
    world.config.arrangement.racks = (0..machines * rng.u16(..2)).map(|_| rng.u16(..3)).collect();
    world.boot_all();
    for _ in 0..rng.u32(3..15) {
        world.run_until(millis(rng.u64(..600)), |world| !world.farewells.is_empty())?;
        let left = std::mem::take(&mut world.farewells).into_iter().filter(|(_, farewell)| farewell.is_ok());
        left.for_each(|(machine, _)| world.destroy(machine));
        let machine = rng.u16(..machines);
        match rng.u8(..8) {
            0 => world.lose_power(machine),
            1 => world.kill_rank(machine),
            2 => world.light_fuse(machine, rng.u64(..20), false),
            3 => world.pause(machine, millis(rng.u64(..2000))),
            _ => world.agent(machine).into_iter().for_each(|agent| agent.node.ask_to_leave()),
        }
        world.all().filter(|_| rng.bool()).for_each(|machine| world.boot(machine));
    }
    world.finish(None)?.map(drop).map_err(|error| error.message)
}

#[test]
fn random_drains_lose_no_commit() {
    // A leader that woke let a member go, whose agent had been started anew.
    assert_eq!(run_drains(1956), Ok(()));
    assert_all_pass(run_drains);
}

#[test]
fn every_host_hears_which_are_away_and_how() {
    use crate::Absence::{Drained, LeftOut, Silent};
    let mut world = running(7, |_| {});
    world.drain(2).unwrap();
    world.work_time = millis(500);
    world.fill_disk(4);
    world.commit_more(2);
    world.pause(0, 3 * TIMEOUT);
    world.wait(2 * TIMEOUT).unwrap();
    for machine in [1, 3, 4, 5, 6] {
        assert_eq!(world.agent(machine).unwrap().node.directive().absences, [(0, Silent), (2, Drained), (4, LeftOut)]);
    }
}
