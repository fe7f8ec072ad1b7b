//! A host on which the job does not fit.

use super::rules::{running, stopped};
use super::world::{Due, TIMEOUT, World, millis};
use crate::{Error, ErrorKind, Gossip, Pace};

impl World {
    fn refuse_on(&mut self, machine: u16, listener: u16) {
        let refusal = Error::new(ErrorKind::Budget, "it does not fit\n  by far");
        self.deliver(listener, Due::Gossip(machine, Gossip::Refusal(refusal)));
    }
}

#[test]
fn a_launch_that_needs_that_host_ends_after_one_timeout_with_its_refusal() {
    for (mut world, short, listener) in [(World::new(1, 20, 20, Pace::Timed), 7, 15), (stopped(3, |_| {}), 0, 2)] {
        let began = world.now;
        world.all().filter(|machine| *machine != short).for_each(|machine| world.boot(machine));
        world.refuse_on(short, listener);
        world.fail(ErrorKind::Budget, &[&format!("on host{short}, it does not fit\n  by far")]);
        assert!(world.now - began < 2 * TIMEOUT);
    }
}

#[test]
fn a_host_that_tries_again_within_that_time_is_let_in() {
    let mut world = World::new(1, 2, 2, Pace::Timed);
    world.boot(0);
    world.wait(3 * TIMEOUT).unwrap();
    world.refuse_on(1, 0);
    world.wait(TIMEOUT * 3 / 4).unwrap();
    world.boot(1);
    assert!(world.verdict().unwrap().is_ok());
}

#[test]
fn a_launch_that_can_do_without_it_takes_over() {
    let mut world = stopped(4, |_| {});
    (0..3).for_each(|machine| world.boot(machine));
    world.refuse_on(3, 1);
    assert!(world.verdict().unwrap().is_ok());
}

#[test]
fn a_job_that_has_committed_waits_for_a_better_spare() {
    for is_mended in [true, false] {
        let mut world = running(2, |world| (world.config.max_restarts, world.config.take_over) = (5, true));
        world.destroy(1);
        world.wait(millis(1500)).unwrap();
        world.refuse_on(1, 0);
        world.wait(TIMEOUT).unwrap();
        if is_mended {
            world.boot(1);
            assert!(world.verdict().unwrap().is_ok());
        } else {
            world.fail(ErrorKind::Resumable, &["giving up waiting", "on host1, it does not fit"]);
        }
    }
}

#[test]
fn a_refusal_is_forgotten_once_its_host_is_heard() {
    let mut world = running(2, |world| world.config.max_restarts = 2);
    world.refuse_on(1, 0);
    world.commit_more(3);
    world.destroy(1);
    assert!(!world.fail(ErrorKind::Resumable, &["giving up waiting"]).message.contains("fit"));
}

#[test]
fn the_last_cut_of_a_rank_that_runs_out_is_committed_though_others_have_cut_again() {
    let mut world = running(2, |_| {});
    while world.view(0).unwrap().last_cut <= world.reported_safe_point() {
        world.wait(millis(1)).unwrap();
    }
    let view = world.view(0).unwrap();
    let last_cut = view.last_cut;
    (view.failure, view.failed_after) = (Some(Error::new(ErrorKind::Budget, "it does not fit")), Some(last_cut));
    view.last_cut += 1;
    world.fail(ErrorKind::Budget, &["does not fit"]);
    assert!(world.reported_safe_point() >= last_cut);
}
