//! A launch on another list of hosts makes the commit that this calls for, though the job would make none by itself.

use super::rules::stopped;
use super::world::{TIMEOUT, World};
use crate::mutation::{Mutation, plant};
use crate::{Pace, Role};

/// Readies a launch on so many hosts, which has most of a minute's work left and no commit of its own before the end.
fn relaunch_on(machines: u16, mut world: World) -> World {
    world.config.hosts = (0..machines).map(|machine| format!("host{machine}")).collect();
    world.agents = (0..machines).map(|_| None).collect();
    (world.config.pace, world.work_time) = (Pace::EveryRounds(24), 2 * TIMEOUT);
    world.boot_all();
    world.pass(5 * TIMEOUT).unwrap();
    world
}

fn outlasts_its_first_host() -> bool {
    let mut world = relaunch_on(5, stopped(2, |_| {}));
    world.config.max_restarts = 3;
    world.destroy(0);
    world.run_until(20 * TIMEOUT, |world| world.was_told("take over the ranks of host0")).unwrap()
}

#[test]
fn the_hosts_of_a_longer_list_get_their_votes_at_once() {
    assert!(outlasts_its_first_host());
    plant(Some(Mutation::SkipCommitOfList));
    assert!(!outlasts_its_first_host());
}

/// Returns whether it gets its place while another host holds the folder of that number.
fn join_after_a_shorter_list() -> bool {
    let mut world = relaunch_on(3, stopped(4, |world| world.config.shared_storage = true));
    let host = usize::from(world.join(Role::Any));
    assert!(world.pass_until(5 * TIMEOUT, |world| world.agents[host].is_some()).unwrap(), "{}", world.log(0));
    world.agents.iter().flatten().any(|agent| agent.runner.standing().inherited.contains(&3))
}

#[test]
fn a_joiner_gets_a_leftover_folder_once_a_commit_has_freed_it() {
    assert!(!join_after_a_shorter_list());
    plant(Some(Mutation::SkipCommitOfList));
    assert!(join_after_a_shorter_list());
}

#[test]
#[should_panic = "the others wait"]
fn known_issue_the_hosts_of_a_longer_list_vote_while_a_resize_is_on_trial() {
    let mut world = stopped(2, |_| {});
    (world.config.processes, world.config.resize) = (9, true);
    let mut world = relaunch_on(5, world);
    world.destroy(0);
    let has_taken_over = |world: &World| world.was_told("take over the ranks of host0");
    assert!(world.run_until(20 * TIMEOUT, has_taken_over).unwrap(), "the others wait");
}
