//! On shared storage, a host gets no ranks and no vote until it has shown that it sees that storage.

use fastrand::Rng;

use super::rules::{running, stopped};
use super::schedules::assert_pass;
use super::world::{Checked, TIMEOUT, World, millis};
use crate::leader::NOT_SHOWN;
use crate::mutation::{Mutation, plant};
use crate::{ErrorKind, Pace, Role};

fn share(world: &mut World) {
    (world.config.shared_storage, world.work_time) = (true, millis(500));
}

fn has_bare_member(world: &World) -> bool {
    let agents = world.mounting.bare.iter().filter_map(|host| world.agents[usize::from(*host)].as_ref());
    agents.into_iter().any(|agent| agent.crew.is_some())
}

/// Hosts reboot with and without their mounts, from the first launch on, on storage that may be slow to show a mark.
fn lose_mounts(seed: u64) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let machines = rng.u16(2..7);
    let mut world = World::new(seed, machines, 7, Pace::EveryRounds(1));
    share(&mut world);
    world.config.arrangement.spares = rng.u16(..2);
    world.mounting.delay = millis([0, 0, 300, 2500][rng.usize(..4)]);
    for _ in 0..rng.u32(2..9) {
        let host = rng.u16(..machines);
        match rng.u8(..5) {
            0 => world.black_out(),
            1 | 2 => world.set_mount(host, true),
            _ => world.set_mount(host, false),
        }
        world.boot_all();
        if world.run_until(millis(rng.u64(..5000)), has_bare_member)? {
            return Err(format!("one of {:?} is a member without its mount", world.mounting.bare));
        }
    }
    world.mounting.bare.clone().into_iter().for_each(|host| world.set_mount(host, true));
    world.finish(None)?.map(drop).map_err(|error| error.message)
}

#[test]
fn no_host_is_a_member_without_its_mount() {
    assert_pass(0..120, lose_mounts);
}

#[test]
fn trusting_any_storage_is_caught() {
    plant(Some(Mutation::TrustAnyStorage));
    let is_caught = (0..20).any(|seed| lose_mounts(seed).is_err_and(|why| why.contains("without its mount")));
    plant(None);
    assert!(is_caught);
}

#[test]
fn the_others_go_on_without_a_host_that_reboots_bare_and_take_it_in_once_it_has_the_mount() {
    for host in [0, 2] {
        let mut world = running(3, share);
        world.set_mount(host, false);
        world.commit_more(3);
        assert!(world.was_told(&format!("host{host} is left out: {NOT_SHOWN}")), "{}", world.log(1));
        world.set_mount(host, true);
        assert!(world.run_until(5 * TIMEOUT, |world| world.agents.iter().flatten().all(|it| it.has_run)).unwrap());
        world.succeed(None);
    }
}

#[test]
fn a_launch_names_the_host_that_lacks_the_mount_even_if_that_leads() {
    for host in 0..3 {
        let mut first = World::new(1, 3, 6, Pace::EveryRounds(1));
        share(&mut first);
        for mut world in [first, stopped(3, share)] {
            world.config.max_restarts = 4;
            world.set_mount(host, false);
            world.boot_all();
            world.fail(ErrorKind::Resumable, &[NOT_SHOWN, &format!("job on host{host} does not show")]);
        }
    }
}

#[test]
fn a_joiner_waits_for_its_mount() {
    let mut world = running(3, |world| (world.config.shared_storage, world.work_time) = (true, 2 * TIMEOUT));
    let host = world.join(Role::Any);
    world.mounting.bare.insert(host);
    assert!(!world.pass_until(5 * TIMEOUT, has_bare_member).unwrap());
    assert!(world.was_told(&format!("host3 is left out: {NOT_SHOWN}")), "{}", world.log(0));
    world.set_mount(host, true);
    assert!(world.pass_until(5 * TIMEOUT, |world| world.agents[3].iter().any(|agent| agent.has_run)).unwrap());
}

#[test]
fn a_host_whose_mount_fails_is_left_out() {
    for host in [0, 3] {
        let mut world = running(5, |world| world.config.shared_storage = true);
        world.fill_disk(host);
        assert!(world.verdict().unwrap().is_ok() && world.was_told("is left out"), "{}", world.log(1));
    }
}
