//! A host comes back with a list of hosts that the job has left behind, or with that of another run.

use fastrand::Rng;

use super::{EACH_ROUND, running};
use crate::Role;
use crate::mutation::{Mutation, plant};
use crate::simulation::disk::Restore;
use crate::simulation::schedules::assert_pass;
use crate::simulation::world::{Checked, TIMEOUT, World, millis};

impl World {
    fn commit_twice(&mut self) {
        let goal = self.reported_safe_point() + 2;
        assert!(self.pass_until(30 * TIMEOUT, |world| world.reported_safe_point() >= goal).unwrap());
    }
}

/// The last host is replaced, and the first is backed up. Then the job goes back to its first list, or another run has that.
fn run_stale_list(seed: u64) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let machines = rng.u16(3..6);
    let mut world = running(seed, machines, EACH_ROUND);
    world.kill(machines - 1);
    world.take_in(Role::Any);
    world.commit_twice();
    world.hosts().for_each(|host| world.kill(host));
    let (backup, list) = (world.back_up(0), world.joining.stored[&0].clone());
    let is_another_run = rng.bool();
    if is_another_run {
        world = running(seed + 1000, machines, EACH_ROUND);
        world.agents.push(None);
    } else {
        world.joining.stored.clear();
        world.boot_all();
        assert!(world.pass_until(30 * TIMEOUT, |world| world.is_seated(machines - 1)).unwrap());
    }
    world.commit_twice();
    world.put_back(0, &backup, if is_another_run { Restore::Snapshot } else { Restore::CopyAll });
    world.joining.stored.insert(0, list);
    world.pass(millis(rng.u64(..3000)))?;
    world.boot(0);
    world.pass(3 * TIMEOUT)?;
    if world.was_replaced(machines - 1) {
        return Err("a sound host has been evicted".into());
    }
    if is_another_run {
        world.kill(0);
        world.endings.retain(|(host, _)| *host != 0);
    }
    world.finish_on(&Vec::from_iter(u16::from(is_another_run)..machines))?.map(drop).map_err(|error| error.message)
}

#[test]
fn random_stale_lists_evict_no_host() {
    assert_pass(0..40, run_stale_list);
}

#[test]
fn heeding_a_stale_list_is_caught() {
    plant(Some(Mutation::HeedStaleList));
    let caught = (0..10).filter(|seed| run_stale_list(*seed).is_err_and(|why| why.contains("evicted"))).count();
    plant(None);
    assert_eq!(caught, 10);
}

#[test]
fn a_replacement_that_leads_a_resize_need_not_have_asked_for_it() {
    let mut world = running(1, 3, EACH_ROUND);
    world.black_out();
    (world.config.processes, world.config.resize, world.work_time) = (15, true, 20 * TIMEOUT);
    world.start(&[0, 1, 2]);
    world.config.resize = false;
    world.destroy(0);
    let heir = world.join(Role::InPlaceOf("host0".into()));
    assert!(world.pass_until(100 * TIMEOUT, |world| world.is_seated(heir)).unwrap());
    let committed = world.agent(heir).unwrap().node.standing().record.and_then(|record| record.commit);
    assert_eq!(committed.map(|commit| commit.processes), Some(12));
    world.kill(1);
    world.succeed_on(&[heir, 2]);
}
