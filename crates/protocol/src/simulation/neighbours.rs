//! Machines that fail together, because they stand side by side.

use super::rules::{running, stopped};
use super::world::{World, millis};
use crate::mutation::{Mutation, plant};
use crate::{ErrorKind, Pace};

/// As releases up to `30f970d` left it.
fn with_copies_on_neighbours(machines: u16) -> World {
    plant(Some(Mutation::PairNeighbours));
    let world = stopped(machines, |_| {});
    plant(None);
    world
}

#[test]
fn any_two_neighbours_or_a_quarter_of_the_list_may_be_destroyed_at_once() {
    for machines in [5, 6, 7, 8, 13, 16] {
        let length = (machines / 4).max(2);
        for first in 0..=machines - length {
            let mut world = running(machines, |_| {});
            (first..first + length).for_each(|machine| world.destroy(machine));
            assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8, "from {first} of {machines}");
        }
    }
}

#[test]
fn so_may_those_whose_partners_are_away() {
    for second in [0, 4, 7, 8, 9, 10, 13] {
        let mut world = running(16, |_| {});
        (0..3).for_each(|machine| world.destroy(machine + 1));
        world.commit_more(3);
        (second..second + 3).for_each(|machine| world.destroy(machine));
        assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 11, "from {second}");
    }
}

#[test]
fn any_rack_may_be_destroyed_wherever_its_machines_are_listed() {
    for racks in [vec![0, 1, 2, 0, 1, 2], vec![0, 1, 0, 2, 0, 1, 2, 3, 0], vec![0, 1, 2, 3, 3, 2, 1, 0]] {
        for lost in 0..3 {
            let mut world = running(racks.len() as u16, |world| world.config.arrangement.racks.clone_from(&racks));
            world
                .all()
                .filter(|machine| racks[usize::from(*machine)] == lost)
                .for_each(|machine| world.destroy(machine));
            assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8, "{lost} of {racks:?}");
        }
    }
}

#[test]
fn copies_on_neighbours_are_lost_with_them() {
    let mut world = with_copies_on_neighbours(6);
    [2, 3].into_iter().for_each(|machine| world.destroy(machine));
    world.boot_all();
    world.fail(ErrorKind::Failed, &["cannot be recovered", "job/machine-2 on host2", "job/machine-3 on host3"]);
}

#[test]
fn they_have_moved_by_the_time_that_the_ranks_start() {
    for machines in [4, 5, 6, 9] {
        let mut world = with_copies_on_neighbours(machines);
        world.start(&world.all().collect::<Vec<_>>());
        world.black_out();
        [2, 3].into_iter().for_each(|machine| world.destroy(machine));
        assert!(world.succeed(None).resumed_from_round >= 8);
    }
}

#[test]
fn the_old_copies_are_freed_by_then_even_after_a_power_cut() {
    let data_bytes = |world: &World| -> usize {
        let files = world.files.lock().unwrap().contents();
        files.iter().filter(|(path, _)| path.to_string_lossy().contains("data-")).map(|(_, bytes)| bytes.len()).sum()
    };
    for moment in 0..100 {
        let mut world = with_copies_on_neighbours(6);
        let old_bytes = data_bytes(&world);
        world.config.pace = Pace::EveryRounds(1000);
        world.boot_all();
        world.wait(millis(2 * moment)).unwrap();
        world.black_out();
        world.start(&[0, 1, 2, 3, 4, 5]);
        assert!(data_bytes(&world) <= old_bytes, "at {moment}: {} after {old_bytes}", data_bytes(&world));
    }
}

#[test]
fn any_machine_may_be_lost_at_any_moment_of_that_move() {
    for moment in 0..240 {
        let machines = [4, 5, 6][usize::from(moment % 3)];
        let (mut world, lost) = (with_copies_on_neighbours(machines), moment / 3 % machines);
        world.boot_all();
        world.wait(millis(moment.into())).unwrap();
        world.black_out();
        world.destroy(lost);
        assert!(world.succeed(Some(lost)).resumed_from_round >= 8, "at {moment} ms");
    }
}

#[test]
fn hosts_that_know_only_their_own_racks_survive_the_loss_of_one_and_keep_their_pairs() {
    for lost in 0..3 {
        let mut world = running(12, |world| world.own_racks = (0..12).map(|machine| 7 + machine % 3).collect());
        let is_left = |machine: &u16| machine % 3 != lost;
        let buddies =
            |world: &World| Vec::from_iter(world.all().map(|machine| world.layout(lost + 1).unwrap().buddy(machine)));
        let before = buddies(&world);
        world.all().filter(|machine| !is_left(machine)).for_each(|machine| world.destroy(machine));
        world.commit_more(4);
        for machine in
            world.all().filter(is_left).map(usize::from).filter(|machine| before[*machine].iter().all(is_left))
        {
            assert_eq!(buddies(&world)[machine], before[machine]);
        }
    }
}
