//! Who takes a lost machine's ranks, when memory is short or spares are at hand.

use std::sync::Arc;

use super::rules::{running, stopped};
use super::world::World;
use crate::ErrorKind;
use crate::protocol::Layout;

impl World {
    /// That of the attempt in which this machine is.
    pub fn layout(&self, witness: u16) -> Option<Arc<Layout>> {
        Some(self.agents[usize::from(witness)].as_ref()?.crew.as_ref()?.layout.clone())
    }
}

/// Each machine runs 12 ranks, and has room for one more.
fn nearly_full(machines: u16) -> World {
    running(machines, |world| {
        (world.config.processes, world.config.max_restarts) = (12 * u32::from(machines), 3);
        world.config.means.room_bytes = 13;
    })
}

#[test]
fn as_many_machines_take_over_as_it_takes() {
    for lost in [0, 5] {
        let mut world = nearly_full(13);
        world.destroy(lost);
        assert_eq!(world.verdict().unwrap().unwrap().restarts, 1);
    }
}

#[test]
fn they_wait_if_they_lack_the_room_together() {
    let mut world = nearly_full(12);
    world.destroy(5);
    world.fail(ErrorKind::Resumable, &["host5", "too little memory"]);
    assert!(world.succeed(None).resumed_from_round >= 8);
}

#[test]
fn spares_run_nothing_until_each_takes_the_place_of_a_lost_machine() {
    let mut world = running(7, |world| {
        (world.config.processes, world.config.arrangement.spares, world.config.means.room_bytes) = (10, 2, 2);
    });
    assert_eq!(world.layout(6).unwrap().machine_of, [0, 0, 1, 1, 2, 2, 3, 3, 4, 4]);
    for lost in [0, 2] {
        world.destroy(lost);
        world.commit_more(3);
    }
    assert_eq!(world.layout(6).unwrap().machine_of, [5, 5, 1, 1, 6, 6, 3, 3, 4, 4]);
    assert_eq!(world.verdict().unwrap().unwrap().restarts, 2);
}

#[test]
fn a_spare_lets_one_of_two_machines_be_lost() {
    for lost in 0..3 {
        let mut world = running(3, |world| world.config.arrangement.spares = 1);
        world.destroy(lost);
        assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8);
    }
}

#[test]
fn spares_and_racks_may_change_between_launches() {
    let mut world = stopped(6, |_| {});
    for (spares, racks) in [(2, vec![]), (1, vec![0, 1, 2, 0, 1, 2]), (0, vec![0, 0, 0, 0, 1, 1])] {
        (world.config.arrangement.spares, world.config.arrangement.racks) = (spares, racks);
        world.destroy(spares);
        world.boot_all();
        world.commit_more(2);
        world.black_out();
    }
    assert!(world.succeed(None).resumed_from_round >= 14);
}
