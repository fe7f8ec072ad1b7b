//! Expected failures: jobs that stop, though their machines could carry them. `tests/known_bugs/README.md` lists them.

use super::rebuilds::of_kind;
use super::rules::{running, stopped};
use super::world::{TIMEOUT, World, millis};
use crate::{Error, ErrorKind, Event, Pace, Rebuild};

#[test]
#[should_panic = "giving up after 10 restarts"]
fn known_issue_a_new_job_leaves_out_the_machine_of_standard_input_if_its_ranks_keep_dying() {
    let mut world = World::new(1, 5, 10, Pace::EveryRounds(1));
    (world.config.max_restarts, world.config.anchored_ranks) = (10, 1);
    world.boot_all();
    world.crash_ranks(20 * TIMEOUT, |_, machine| machine == 0);
    world.verdict().unwrap().unwrap();
}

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

#[test]
#[should_panic = "too little disk"]
fn known_issue_a_take_over_gets_past_six_heirs_without_disk() {
    let mut world = running(13, |world| (world.config.processes, world.config.max_restarts) = (156, 2));
    world.destroy(1);
    while world.endings.is_empty() {
        for agent in world.agents[2..8].iter_mut().flatten() {
            let crew = agent.crew.as_ref().filter(|crew| crew.layout.kept_by(agent.ident.machine).len() > 24);
            let failure = Error::new(ErrorKind::Limit, "too little disk");
            let crew = crew.filter(|crew| crew.layout.members.len() < 13);
            crew.and_then(|crew| agent.node.crew(crew.epoch)).map(|view| view.failure.insert(failure));
        }
        world.wait(millis(2)).unwrap();
    }
    world.verdict().unwrap().unwrap();
}
