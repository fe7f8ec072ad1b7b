//! A take-over, or a launch on a longer list, that starts before the new buddies have their ranks.

use super::rules::running;
use super::world::{TIMEOUT, World, millis};
use crate::mutation::{Mutation, plant};

const MACHINES: u16 = 8;
const LOST: u16 = 7;

/// Returns at the moment when the first machine resumes.
fn taken_over(seed: u64) -> World {
    let mut world = running(MACHINES, |world| {
        world.rng.seed(seed);
        world.config.max_restarts = 5;
    });
    world.destroy(LOST);
    let lost_at = world.now;
    assert!(world.run_until(5 * TIMEOUT, |world| world.has_copies_since(lost_at)).unwrap());
    world
}

#[test]
fn only_the_heirs_have_fetched_the_lost_ranks_when_the_job_resumes() {
    let (mut world, rank) = (taken_over(1), 2 * u32::from(LOST));
    let heir = world.layout(0).unwrap().machine_of[rank as usize];
    let has_rank = |machine: &u16| {
        let crew = world.agent(*machine).unwrap().crew.as_ref().unwrap();
        crew.store.as_ref().unwrap().resume(rank, false).is_some()
    };
    assert_eq!(Vec::from_iter((0..LOST).filter(has_rank)), [heir, LOST - MACHINES / 2]);
}

#[test]
fn any_other_machine_may_be_destroyed_from_that_moment_on() {
    for (second, delay) in (0..LOST).flat_map(|second| [0, 100, 300, 1000].map(|delay| (second, delay))) {
        let mut world = taken_over(delay);
        world.wait(millis(delay)).unwrap();
        world.destroy(second);
        assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8, "{second} after {delay} ms");
    }
}

#[test]
fn the_same_holds_when_a_rack_is_lost() {
    for second in 0..9 {
        let mut world = running(12, |world| world.config.max_restarts = 5);
        (9..12).for_each(|lost| world.destroy(lost));
        let lost_at = world.now;
        assert!(world.run_until(5 * TIMEOUT, |world| world.has_copies_since(lost_at)).unwrap());
        let has_rank = |machine: &u16| {
            let crew = world.agent(*machine).unwrap().crew.as_ref().unwrap();
            crew.store.as_ref().unwrap().resume(18, false).is_some()
        };
        assert_eq!(Vec::from_iter((0..9).filter(has_rank)), [0, 3]);
        world.destroy(second);
        assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8, "{second}");
    }
}

#[test]
fn any_rack_may_follow_a_lost_machine_though_each_knows_only_its_own_rack() {
    const RACKS: [u16; 12] = [0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2];
    for (first, rack) in [1, 6, 11].into_iter().flat_map(|first| (0..3).map(move |rack| (first, rack))) {
        let mut world = running(12, |world| {
            (world.config.processes, world.config.max_restarts, world.own_racks) = (36, 5, RACKS.into());
        });
        world.destroy(first);
        let lost_at = world.now;
        assert!(world.run_until(5 * TIMEOUT, |world| world.has_copies_since(lost_at)).unwrap());
        (0..12).filter(|machine| RACKS[usize::from(*machine)] == rack).for_each(|machine| world.destroy(machine));
        world.commit_more(2);
    }
}

/// Returns at the moment when the job resumes on twice the machines. `wiped` has lost its disk before that launch.
fn grown(seed: u64, wiped: Option<u16>) -> World {
    let mut world = running(6, |world| {
        world.rng.seed(seed);
        (world.config.processes, world.config.max_restarts) = (24, 5);
    });
    world.black_out();
    wiped.into_iter().for_each(|machine| world.destroy(machine));
    world.set_machines(12);
    world.boot_all();
    let launched_at = world.now;
    assert!(world.run_until(5 * TIMEOUT, |world| world.has_copies_since(launched_at)).unwrap());
    world
}

#[test]
fn an_added_machine_has_fetched_only_the_ranks_that_it_runs_when_the_job_resumes() {
    let mut world = grown(1, None);
    for machine in 6..12 {
        let crew = world.agent(machine).unwrap().crew.as_ref().unwrap();
        let held = (0..24).filter(|rank| crew.store.as_ref().unwrap().resume(*rank, false).is_some());
        assert_eq!(Vec::from_iter(held), crew.layout.ranks_of(machine));
    }
    world.commit_more(2);
    world.destroy(0);
    world.succeed(Some(0));
}

fn outlives_a_loss_as_it_resumes(wiped: Option<u16>, second: u16, delay: u64) -> bool {
    let mut world = grown(delay, wiped);
    world.wait(millis(delay)).unwrap();
    world.destroy(second);
    world.boot_all();
    matches!(world.verdict(), Ok(Ok(outcome)) if outcome.resumed_from_round >= 8)
}

#[test]
fn any_machine_of_a_longer_list_may_be_destroyed_once_the_job_has_resumed() {
    for (wiped, second) in [None, Some(3)].into_iter().flat_map(|wiped| (0..12).map(move |second| (wiped, second))) {
        for delay in [0, 100, 1000] {
            assert!(outlives_a_loss_as_it_resumes(wiped, second, delay), "{wiped:?}, {second} after {delay} ms");
        }
    }
}

#[test]
fn resuming_there_on_an_only_copy_is_caught() {
    plant(Some(Mutation::CopyOnlyCopiesLate));
    let has_outlived = outlives_a_loss_as_it_resumes(Some(3), 0, 0);
    plant(None);
    assert!(!has_outlived);
}

#[test]
fn when_room_is_short_the_lost_machines_partner_holds_no_more_than_two_shares() {
    for machines in [6, 8, 12] {
        let share = u32::from(machines) - 1;
        let mut world = running(machines, |world| {
            (world.config.processes, world.config.means.need_bytes) = (share * u32::from(machines), 1);
            world.config.means.room_bytes = u64::from(share) + 2;
            world.rooms.insert(1, share.into());
        });
        world.destroy(0);
        let lost_at = world.now;
        assert!(world.run_until(5 * TIMEOUT, |world| world.has_copies_since(lost_at)).unwrap());
        let has_started = |world: &World| world.agents.iter().flatten().all(|it| it.node.directive().is_running());
        assert!(world.run_until(TIMEOUT, has_started).unwrap());
        let store = world.agent(machines / 2).unwrap().crew.as_ref().unwrap().store.clone().unwrap();
        let held = (0..world.config.processes).filter(|rank| store.resume(*rank, false).is_some()).count() as u32;
        assert!((2 * share..=2 * (share + 2)).contains(&held), "{held} ranks on one of {machines}");
    }
}
