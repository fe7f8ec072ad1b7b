//! A machine that returns with an empty folder, and so has no vote.

use super::rules::running;
use super::world::{TIMEOUT, World, millis};
use crate::ErrorKind;

/// The others have taken over from machine 1, and its timeout is the usual one.
fn taken_over(machines: u16) -> World {
    let mut world = running(machines, |world| (world.config.timeout, world.config.max_restarts) = (30 * TIMEOUT, 2));
    world.work_time = 2 * TIMEOUT;
    world.destroy(1);
    world.commit_more(2);
    world
}

impl World {
    fn catches_up_promptly(&mut self) -> bool {
        let since = Some(self.now);
        self.boot_all();
        self.run_until(6 * TIMEOUT, |world| world.whole_since > since).unwrap()
    }
}

#[test]
fn it_catches_up_promptly_so_that_two_more_of_five_may_be_lost() {
    let mut world = taken_over(5);
    assert!(world.catches_up_promptly());
    [2, 3].into_iter().for_each(|machine| world.destroy(machine));
    assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 10);
}

#[test]
fn it_waits_for_the_timeout_if_votes_abound_or_it_keeps_failing() {
    assert!(!taken_over(12).catches_up_promptly());
    let mut world = taken_over(5);
    assert!(world.catches_up_promptly());
    world.destroy(1);
    world.commit_more(2);
    assert!(!world.catches_up_promptly() && world.endings.is_empty());
}

#[test]
fn a_job_that_lacks_its_vote_names_its_folder_and_a_remedy_that_works() {
    for (machines, remedy) in [(6, "or spares with empty folders in their place"), (5, "--accept-loss")] {
        let mut world = taken_over(machines);
        world.boot(1);
        world.wait(millis(100)).unwrap();
        [2, 3].into_iter().for_each(|machine| world.destroy(machine));
        world.fail(ErrorKind::Resumable, &["job/machine-1 on host1 is empty or has yet to catch up", remedy]);
        world.config.accept_loss = remedy == "--accept-loss";
        assert!(world.succeed(None).resumed_from_round >= 10);
    }
}
