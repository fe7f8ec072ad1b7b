//! What is over does not end the job: a disk's old error, a disk that it does without, or other machines' faults.

use std::time::Duration;

use super::rules::running;
use super::schedules::assert_pass;
use super::world::{Checked, TIMEOUT, World, millis};
use crate::ErrorKind;
use crate::mutation::{Mutation, plant};

/// Disks fill by turns, and each has room again soon after. In the end the rest are no majority.
fn fill_disks_by_turns(seed: u64) -> Checked {
    // A machine that boots here has a folder that was just opened, so three would need all.
    let machines = 4 + (seed % 5) as u16;
    let mut world = running(machines, |world| (world.work_time, _) = (millis(300), world.rng.seed(seed)));
    let mut sick = Vec::from_iter(world.all());
    world.rng.shuffle(&mut sick);
    sick.truncate(usize::from(machines).div_ceil(2));
    let (last, earlier) = sick.split_last().unwrap();
    for &machine in earlier {
        world.fill_disk(machine);
        world.commit_more(3);
        world.agent(machine).unwrap().node.note_look_at_disk(true);
    }
    world.fill_disk(*last);
    // This is what their agents do.
    let mut waiting = earlier.to_vec();
    while world.endings.is_empty() && world.now < 100 * TIMEOUT {
        let now = world.now;
        for machine in std::mem::take(&mut waiting) {
            let node = &mut world.agent(machine).unwrap().node;
            if node.is_short_of_machines() && (!node.is_in_charge() || node.may_start_afresh(now)) {
                world.kill(machine);
                world.boot(machine);
            } else {
                waiting.push(machine);
            }
        }
        world.wait(world.config.beat())?;
    }
    world.verdict()?.map(drop).map_err(|error| error.message)
}

#[test]
fn disks_that_were_full_are_tried_again_before_the_job_ends_for_them() {
    assert_pass(0..30, fill_disks_by_turns);
    plant(Some(Mutation::TrustOldDiskError));
    let outcome = fill_disks_by_turns(0);
    plant(None);
    assert!(outcome.unwrap_err().contains("no storage space"));
}

#[test]
fn a_machine_is_needed_only_while_no_attempt_does_without_it() {
    let mut world = running(3, |world| (world.work_time, world.config.max_restarts) = (millis(600), 10));
    let needed_after = |world: &mut World, time: Duration| {
        let (until, mut needed) = (world.now + time, [Duration::ZERO; 2]);
        while world.now < until {
            world.wait(world.config.beat()).unwrap();
            let now = world.now;
            needed = [0, 1].map(|machine| world.agent(machine).unwrap().node.time_needed(now));
        }
        needed
    };
    world.fill_disk(0);
    let [left_out, member] = needed_after(&mut world, 3 * TIMEOUT);
    assert!(left_out.is_zero() && member >= 3 * TIMEOUT);
    world.kill(2);
    assert!(needed_after(&mut world, 3 * TIMEOUT)[0] > 2 * TIMEOUT);
}

/// A rank dies on each of these machines in turn, before any attempt has got anywhere.
fn strike_each_restart(victims: &[u16], is_crash: bool) -> World {
    let mut world = running(7, |world| world.config.max_restarts = 2);
    let mut last_epoch = None;
    for &victim in victims {
        let epoch_of = |world: &World| Some(world.agents[usize::from(victim)].as_ref()?.crew.as_ref()?.epoch);
        world.run_until(30 * TIMEOUT, |world| epoch_of(world) > last_epoch || !world.endings.is_empty()).unwrap();
        last_epoch = epoch_of(&world);
        world.end_rank(victim, is_crash);
    }
    world
}

#[test]
fn faults_of_different_machines_during_a_restart_use_up_one_restart() {
    let all = [3, 0, 6, 1, 5, 2];
    assert_eq!(strike_each_restart(&all, false).verdict().unwrap().unwrap().restarts, 6);
    strike_each_restart(&[3, 0, 3, 0], false).fail(ErrorKind::Resumable, &["giving up after 2 restarts"]);
    strike_each_restart(&all[..3], true).fail(ErrorKind::Failed, &["giving up after 2 restarts"]);
    plant(Some(Mutation::CountEveryFault));
    let verdict = strike_each_restart(&all[..3], false).verdict();
    plant(None);
    assert!(verdict.unwrap().unwrap_err().message.contains("giving up"));
}
