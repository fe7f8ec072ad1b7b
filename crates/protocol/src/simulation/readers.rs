//! Who reads the points of a job that ends with them, while the first host is away.

use std::collections::BTreeMap;
use std::time::Duration;

use super::rules::running;
use super::world::{TIMEOUT, World, millis};
use crate::mutation::{Mutation, plant};
use crate::{ErrorKind, Event};

/// A job on five machines, with the digest of each one's file. 0 stands for a pipe.
fn reading(files: [u64; 5]) -> World {
    let mut world = running(5, |world| {
        (world.config.has_reader, world.config.max_restarts) = (true, 3);
        world.points_files = BTreeMap::from_iter((0..).zip(files).filter(|(_, file)| *file > 0));
    });
    world.work_time = 100 * TIMEOUT;
    world
}

impl World {
    /// Has rank 0 wait for requests. The reader calls it whenever that is awake.
    fn serve_for(&mut self, time: Duration) {
        for _ in 0..time.as_millis() / 20 {
            for machine in self.all() {
                let (now, Some(agent)) = (self.now, self.agent(machine)) else { continue };
                let roles = agent.node.directive().roles;
                let is_heard = self.agent(roles.reader).is_some_and(|reader| reader.paused_until <= now);
                if let Some(view) = self.view(machine).filter(|_| roles.desk == machine) {
                    (view.is_idle, view.lacks_reader, view.longest_request) = (true, !is_heard, Some(millis(1)));
                }
            }
            self.wait(millis(20)).unwrap();
        }
    }

    /// The machines that have been told to read, in order.
    fn readers(&self) -> Vec<u16> {
        self.events
            .iter()
            .filter(|(.., event)| *event == Event::Reading(true))
            .map(|(_, machine, _)| *machine)
            .collect()
    }
}

#[test]
fn the_first_host_with_the_same_file_stands_in_and_so_on_whoever_leads() {
    let readers = || {
        let mut world = reading([7, 8, 0, 7, 7]);
        for machine in [0, 3] {
            world.destroy(machine);
            world.serve_for(5 * TIMEOUT);
        }
        assert_eq!(world.endings, []);
        world.readers()
    };
    assert_eq!(readers(), [3, 4]);
    plant(Some(Mutation::ReadAnyFile));
    let planted = readers();
    plant(None);
    assert_eq!(planted, [1]);
}

#[test]
fn the_first_host_reads_again_once_it_is_heard_though_it_is_no_member() {
    let mut world = reading([7; 5]);
    world.fill_disk(0);
    world.kill_rank(1);
    world.serve_for(3 * TIMEOUT);
    assert_eq!((world.members(4), world.readers()), (Some(vec![1, 2, 3, 4]), vec![]));
    world.pause(0, 4 * TIMEOUT);
    world.serve_for(7 * TIMEOUT);
    assert_eq!((world.members(4), world.readers()), (Some(vec![1, 2, 3, 4]), vec![1, 0]));
}

#[test]
fn a_launch_without_the_first_host_reads_on_only_if_the_rest_agree() {
    for (files, readers) in [([7; 5], &[1][..]), ([7, 7, 7, 8, 7], &[])] {
        let mut world = reading(files);
        world.black_out();
        (1..5).for_each(|machine| world.boot(machine));
        world.serve_for(3 * TIMEOUT);
        assert_eq!((world.members(4), &world.readers()[..]), (Some(vec![1, 2, 3, 4]), readers));
    }
}

#[test]
fn with_no_stand_in_the_job_waits_a_timeout_for_each_restart_left_and_one_more() {
    for files in [[0, 7, 7, 7, 7], [7, 8, 8, 8, 8], [0; 5]] {
        let mut world = reading(files);
        for _ in 0..3 {
            world.pause(0, 4 * TIMEOUT);
            world.serve_for(8 * TIMEOUT);
        }
        assert!(world.endings.is_empty() && world.awaited_machines(4).contains(&0));
        world.destroy(0);
        world.serve_for(7 * TIMEOUT);
        assert!(!world.endings.is_empty() && world.readers().is_empty());
        world.fail(ErrorKind::Resumable, &["giving up waiting: rank 0 on host0", "only host0 reads the points"]);
    }
}
