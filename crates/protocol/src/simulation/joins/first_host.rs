//! The hosts on which a job began lose their folders after others have joined, and get their old commands.

use fastrand::Rng;

use super::{EACH_ROUND, running};
use crate::mutation::{Mutation, plant};
use crate::simulation::disk::Restore;
use crate::simulation::schedules::assert_pass;
use crate::simulation::world::{Checked, TIMEOUT, World, millis};
use crate::{ErrorKind, Role};

/// Returns once the job has committed on the longer list.
fn grow(world: &mut World, hosts: usize) {
    (world.agents.len()..hosts).for_each(|_| _ = world.take_in(Role::Worker));
    assert!(world.pass_until(30 * TIMEOUT, |world| world.has_committed_on(hosts)).unwrap());
    world.config.may_have_grown = true;
}

/// The first host may be back long before the others, or be cut off from them.
fn run_first_host(seed: u64) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let mut world = running(seed, 1, EACH_ROUND);
    let backup = world.back_up(0);
    grow(&mut world, rng.usize(3..6));
    let (hosts, runs) = (Vec::from_iter(world.hosts()), world.agent(0).unwrap().node.standing().running());
    world.destroy(0);
    if rng.bool() {
        world.put_back(0, &backup, Restore::CopyAll);
    }
    match rng.u8(..3) {
        0 => hosts.iter().for_each(|host| world.lose_power(*host)),
        1 => world.partition(&[0]),
        _ => {}
    }
    world.pass(millis(rng.u64(..3000)))?;
    world.launch_again(0);
    (world.work_time, world.events) = (millis(10), Vec::new());
    world.pass(millis(rng.u64(..6000)))?;
    let mut agents = world.agents.iter().flatten();
    if agents.any(|agent| agent.node.standing().running().is_some_and(|run| Some(run) != runs)) {
        return Err("a second run has been reported".into());
    }
    world.cuts.clear();
    world.finish_on(&hosts)?.map(drop).map_err(|error| error.message)
}

#[test]
fn random_first_hosts_that_have_lost_their_folders_start_no_second_run() {
    assert_pass(0..60, run_first_host);
}

#[test]
fn founding_a_job_unasked_is_caught() {
    plant(Some(Mutation::FoundUnasked));
    let caught = (0..60).find_map(|seed| run_first_host(seed).err());
    plant(None);
    assert!(caught.unwrap().contains("reported"));
}

#[test]
fn a_lone_host_that_nobody_calls_says_how_to_start_a_new_job_and_takes_no_joiner() {
    let mut world = World::new(1, 1, 2, EACH_ROUND);
    (world.config.may_have_grown, world.config.max_restarts) = (true, 3);
    world.boot_all();
    world.join(Role::Any);
    world.pass(2 * TIMEOUT).unwrap();
    world.fail(ErrorKind::Resumable, &["job holds no job", "hashferry init --dir job"]);
    assert!(world.began.is_empty());
}

#[test]
#[should_panic = "reported"]
fn known_issue_all_hosts_of_a_longer_first_list_may_lose_their_folders() {
    let mut world = running(1, 2, EACH_ROUND);
    grow(&mut world, 5);
    world.hosts().for_each(|host| world.lose_power(host));
    world.all().for_each(|host| world.destroy(host));
    world.boot_all();
    world.pass(5 * TIMEOUT).unwrap();
}

#[test]
#[should_panic = "reported"]
fn known_issue_a_first_host_may_go_back_to_a_snapshot_from_before_the_joins() {
    let mut world = running(1, 1, EACH_ROUND);
    let snapshot = world.back_up(0);
    grow(&mut world, 3);
    world.hosts().for_each(|host| world.lose_power(host));
    world.destroy(0);
    world.put_in(0, &snapshot);
    world.boot(0);
    world.pass(5 * TIMEOUT).unwrap();
}
