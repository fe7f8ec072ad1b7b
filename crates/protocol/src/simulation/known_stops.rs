//! Expected failures: jobs that stop, though their machines could carry them. `tests/known_bugs/README.md` lists them.

use super::rebuilds::of_kind;
use super::rules::{running, stopped};
use super::world::{World, millis};
use crate::{Event, Rebuild};

#[test]
#[should_panic = "no storage space"]
fn known_issue_a_full_disk_hands_over_the_work_of_an_unfinished_resize() {
    let mut world = stopped(6, |world| world.config.max_restarts = 3);
    (world.config.processes, world.config.resize) = (15, true);
    world.boot_all();
    let has_saved =
        |world: &World| world.events.iter().any(|it| matches!(it.2, Event::Committed { is_count: true, .. }));
    assert!(world.run_until(millis(20_000), has_saved).unwrap());
    world.fill_disk(1);
    world.destroy(4);
    world.verdict().unwrap().unwrap();
}

#[test]
#[should_panic = "cannot be recovered"]
fn known_issue_a_grown_job_builds_again_if_a_pair_is_gone_at_its_launch() {
    let mut world = stopped(6, of_kind(Rebuild::WithRecap));
    world.launcher_has_recap = false;
    [1, 4].into_iter().for_each(|machine| world.destroy(machine));
    world.succeed(None);
}

#[test]
#[should_panic = "no storage space"]
fn known_issue_two_sound_machines_carry_a_job_beside_three_full_ones() {
    let mut world = running(5, |world| world.config.max_restarts = 3);
    (2..5).for_each(|machine| world.fill_disk(machine));
    world.verdict().unwrap().unwrap();
}
