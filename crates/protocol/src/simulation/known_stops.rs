//! Expected failures: jobs that stop, though their machines could carry them. `tests/known_bugs/README.md` lists them.

use super::rebuilds::of_kind;
use super::rules::{running, stopped};
use crate::Rebuild;

#[test]
#[should_panic = "cannot be recovered"]
fn known_issue_a_grown_job_of_an_earlier_release_builds_again_if_a_pair_is_gone_at_its_upgrade() {
    let mut world = stopped(6, of_kind(Rebuild::WithRecap));
    (world.launcher_has_recap, world.ranks_keep_recap) = (false, false);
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
