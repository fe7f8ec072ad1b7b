//! Who takes the ranks of a lost or small machine, when memory is short or spares are at hand.

use std::sync::Arc;

use super::rules::{running, stopped};
use super::schedules::assert_all_pass;
use super::world::{Checked, TIMEOUT, World, millis};
use crate::{ErrorKind, Layout, Pace};

impl World {
    /// That of the attempt in which this machine is.
    pub fn layout(&self, witness: u16) -> Option<Arc<Layout>> {
        Some(self.agents[usize::from(witness)].as_ref()?.crew.as_ref()?.layout.clone())
    }
}

/// Each machine runs 12 ranks, and has room for one more.
fn nearly_full(machines: u16) -> World {
    running(machines, |world| {
        (world.config.processes, world.config.max_restarts) = (12 * u32::from(machines), 3);
        world.config.means.room_bytes = 13;
    })
}

#[test]
fn as_many_machines_take_over_as_it_takes() {
    for lost in [0, 5] {
        let mut world = nearly_full(13);
        world.destroy(lost);
        assert_eq!(world.verdict().unwrap().unwrap().restarts, 1);
    }
}

#[test]
fn they_wait_if_they_lack_the_room_together() {
    let mut world = nearly_full(12);
    world.destroy(5);
    world.fail(ErrorKind::Resumable, &["host5", "too little memory"]);
    assert!(world.succeed(None).resumed_from_round >= 8);
}

#[test]
fn spares_run_nothing_until_each_takes_the_place_of_a_lost_machine() {
    let mut world = running(7, |world| {
        (world.config.processes, world.config.arrangement.spares, world.config.means.room_bytes) = (10, 2, 2);
    });
    assert_eq!(world.layout(6).unwrap().machine_of, [0, 0, 1, 1, 2, 2, 3, 3, 4, 4]);
    for lost in [0, 2] {
        world.destroy(lost);
        world.commit_more(3);
    }
    assert_eq!(world.layout(6).unwrap().machine_of, [5, 5, 1, 1, 6, 6, 3, 3, 4, 4]);
    assert_eq!(world.verdict().unwrap().unwrap().restarts, 2);
}

#[test]
fn a_spare_lets_one_of_two_machines_be_lost() {
    for lost in 0..3 {
        let mut world = running(3, |world| world.config.arrangement.spares = 1);
        world.destroy(lost);
        assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8);
    }
}

#[test]
fn spares_and_racks_may_change_between_launches() {
    let mut world = stopped(6, |_| {});
    for (spares, racks) in [(2, vec![]), (1, vec![0, 1, 2, 0, 1, 2]), (0, vec![0, 0, 0, 0, 1, 1])] {
        (world.config.arrangement.spares, world.config.arrangement.racks) = (spares, racks);
        world.destroy(spares);
        world.boot_all();
        world.commit_more(2);
        world.black_out();
    }
    assert!(world.succeed(None).resumed_from_round >= 14);
}

/// A new job of three ranks a machine.
fn with_rooms(seed: u64, rooms: &[u64], adjust: impl FnOnce(&mut World)) -> World {
    let mut world = World::new(seed, rooms.len() as u16, 3 * rooms.len() as u32, Pace::EveryRounds(1));
    world.rooms = (0..).zip(rooms.iter().copied()).collect();
    world.config.max_restarts = 3;
    adjust(&mut world);
    world.boot_all();
    world
}

#[test]
fn a_small_machine_runs_fewer_ranks() {
    for rooms in [[4, 4, 1, 3], [0, 4, 4, 4], [12, 0, 0, 0]] {
        let mut world = with_rooms(1, &rooms, |_| {});
        world.commit_more(2);
        assert_eq!([0, 1, 2, 3].map(|machine| world.layout(0).unwrap().ranks_of(machine).len() as u64), rooms);
        assert!(world.was_told("the ranks go by free memory"));
        assert_eq!(world.verdict().unwrap().unwrap().restarts, 0);
    }
}

#[test]
fn a_job_that_they_cannot_hold_together_is_refused() {
    with_rooms(1, &[4, 4, 0, 3], |_| {}).fail(ErrorKind::Budget, &["does not fit"]);
}

#[test]
fn a_need_that_is_known_costs_no_attempt() {
    for (rooms, attempts) in [([4, 4, 1, 3], 1), ([4, 4, 0, 3], 0)] {
        let mut world = with_rooms(1, &rooms, |world| world.config.means.need_bytes = 1);
        assert_eq!(world.verdict().unwrap().is_ok(), attempts > 0);
        assert_eq!(world.began.len(), attempts);
    }
}

#[test]
fn no_rank_leaves_for_room_if_a_folder_is_in_memory() {
    for need_bytes in [0, 1] {
        let mut world = with_rooms(1, &[1, 9], |world| {
            (world.config.means.holds_folder, world.config.means.need_bytes) = (true, need_bytes);
        });
        world.fail(ErrorKind::Budget, &["does not fit"]);
        assert_eq!(world.reported_safe_point(), 0);
    }
}

#[test]
fn unequal_shares_that_a_disk_cannot_hold_are_refused_before_any_attempt() {
    // Machines 1 and 3 each keep the ten ranks of both, where equal shares would make six.
    for (most_ranks_kept, fits) in [(10, true), (9, false)] {
        let mut world = with_rooms(1, &[1, 5, 1, 5], |world| {
            (world.config.means.most_ranks_kept, world.config.means.need_bytes) = (Some(most_ranks_kept), 1)
        });
        match fits {
            true => assert!(world.verdict().unwrap().is_ok()),
            false => drop(world.fail(ErrorKind::Limit, &["too little disk", "host1"])),
        }
        assert_eq!(world.began.len(), usize::from(fits));
    }
}

#[test]
fn a_rank_that_needs_its_own_machine_does_not_leave_it_for_room() {
    for (anchored_ranks, rooms) in [(1, [0, 9, 9]), (9, [9, 9, 2])] {
        let mut world = with_rooms(1, &rooms, |world| world.config.anchored_ranks = anchored_ranks);
        world.fail(ErrorKind::Budget, &["does not fit"]);
    }
}

#[test]
fn a_job_that_has_run_waits_if_a_new_machine_leaves_too_little_room() {
    for lost in [0, 1] {
        let mut world = with_rooms(1, &[3, 3, 4], |world| world.config.max_restarts = 10);
        world.commit_more(2);
        for room in [1, 2] {
            world.destroy(lost);
            world.rooms.insert(lost, room);
            world.boot(lost);
            world.wait(3 * TIMEOUT).unwrap();
        }
        assert!(world.verdict().unwrap().is_ok());
    }
}

/// Unequal machines, which have just the room to do without one of them.
fn run_unequal(seed: u64) -> Checked {
    let mut rng = fastrand::Rng::with_seed(seed);
    let machines = rng.usize(3..7);
    let (lost, mut rooms) = (rng.usize(..machines), vec![0; machines - 1]);
    (0..3 * machines).for_each(|_| rooms[rng.usize(..machines - 1).min(rng.usize(..machines))] += 1);
    rng.shuffle(&mut rooms);
    rooms.insert(lost, rng.u64(..9));
    let mut world = with_rooms(rng.u64(..), &rooms, |_| {});
    world.run_until(10 * TIMEOUT, |world| world.reported_safe_point() > 1)?;
    world.kill_rank(rng.u16(..machines as u16));
    world.wait(millis(rng.u64(..300)))?;
    world.destroy(lost as u16);
    world.verdict()?.map(drop).map_err(|error| error.message)
}

#[test]
fn unequal_machines_carry_on_whenever_they_have_the_room_together() {
    assert_all_pass(run_unequal);
}

#[test]
fn draining_the_only_large_machine_at_the_launch_does_not_end_the_job() {
    let mut world = with_rooms(1, &[0, 1, 12, 9], |_| {});
    world.commit_more(2);
    world.black_out();
    world.boot_all();
    world.agent(2).unwrap().node.ask_to_leave();
    assert_eq!(world.verdict().unwrap().unwrap().restarts, 0);
    assert!(matches!(&world.farewells[..], [(2, Err(why))] if why.contains("too little memory")));
}

#[test]
fn a_take_over_waits_for_a_large_machine_that_its_leader_has_never_heard() {
    let mut world = with_rooms(1, &[1, 6, 3, 9], |_| {});
    world.commit_more(2);
    world.black_out();
    (0..3).for_each(|machine| world.boot(machine));
    world.fail(ErrorKind::Resumable, &["host3", "too little memory"]);
    assert!(world.succeed(None).resumed_from_round >= 2);
}

#[test]
fn a_take_over_does_not_wait_if_no_machine_could_raise_the_budget() {
    let mut world = with_rooms(1, &[1, 6, 3, 9], |_| {});
    world.commit_more(2);
    world.black_out();
    world.config.means.allowed_bytes = Some(0);
    (0..3).for_each(|machine| world.boot(machine));
    world.fail(ErrorKind::Budget, &["does not fit"]);
}

#[test]
fn a_new_job_must_fit_without_its_spares_but_an_accepted_one_uses_them_rather_than_stop() {
    for need_bytes in [0, 1] {
        let mut world = World::new(1, 3, 6, Pace::EveryRounds(1));
        (world.config.means.room_bytes, world.config.means.need_bytes) = (2, need_bytes);
        world.config.arrangement.spares = 1;
        world.boot_all();
        world.fail(ErrorKind::Budget, &["does not fit"]);
        world.config.means.room_bytes = 3;
        world.boot_all();
        world.commit_more(8);
        world.black_out();
        world.config.means.room_bytes = 2;
        assert!(world.succeed(None).resumed_from_round >= 8);
    }
}

/// Whether a request that outgrows a rank of machine `full` is refused, once machine 2 is lost.
fn is_request_refused(full: u16, adjust: fn(&mut World)) -> bool {
    let mut world = super::rules::running(4, adjust);
    world.kill(2);
    world.commit_more(2);
    let is_refused = |world: &World| world.events.iter().any(|(.., it)| matches!(it, crate::Event::TooLarge { .. }));
    for _ in 0..50 {
        let Some(agent) = world.agent(full) else { break };
        if let Some(view) = agent.crew.as_ref().and_then(|crew| agent.node.crew(crew.epoch)) {
            view.failure = Some(crate::Error::new(ErrorKind::Budget, "it does not fit"));
            (view.failed_after, view.refused_request) = (Some(0), Some((1, "it does not fit".into())));
        }
        world.wait(super::world::millis(20)).unwrap();
    }
    is_refused(&world)
}

#[test]
fn a_request_is_refused_in_a_take_over_only_if_the_lost_machine_would_not_help() {
    // The small machine runs two ranks in place of one, which is still no more than an equal share.
    assert!(!is_request_refused(1, |world| world.rooms = [(0, 1000), (1, 600), (2, 3000), (3, 1000)].into()));
    assert!(is_request_refused(3, |world| world.config.arrangement.spares = 1));
}

/// Ranks that are told so do not count what they read back as the job's need.
#[test]
fn ranks_hear_of_a_refused_request_until_the_next_commit() {
    let refused = |world: &mut World| world.agent(1).unwrap().crew.as_ref().unwrap().refused;
    let mut world = running(3, |_| {});
    (world.work_time, world.config.pace) = (100 * TIMEOUT, Pace::EveryRounds(100));
    world.wait(TIMEOUT).unwrap();
    let view = world.view(0).unwrap();
    view.failure = Some(crate::Error::new(ErrorKind::Budget, "it does not fit"));
    (view.failed_after, view.refused_request) = (Some(0), Some((7, "it does not fit".into())));
    for fault in [World::kill_rank, World::kill] {
        world.wait(TIMEOUT).unwrap();
        fault(&mut world, 0);
        world.wait(3 * TIMEOUT).unwrap();
        assert_eq!(refused(&mut world), Some(7));
    }
    world.config.pace = Pace::EveryRounds(1);
    for expected in [Some(7), None] {
        world.kill_rank(1);
        world.wait(2 * TIMEOUT).unwrap();
        assert_eq!(refused(&mut world), expected);
    }
}
