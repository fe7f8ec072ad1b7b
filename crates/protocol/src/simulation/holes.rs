//! Dead blocks are freed while their files are in use.

use super::schedules::assert_pass;
use super::world::{Checked, World, millis};
use crate::Pace;
use crate::mutation::{Mutation, StoreMutation, plant};

/// The power fails on all machines just after one hole. Then a disk is lost, so the commit beneath the saves must be whole too.
fn cut_power_at_hole(seed: u64) -> Checked {
    let mut world = World::new(seed / 20, 3, 6, Pace::Timed);
    world.are_copies_dear = Some(|now| now.as_secs() % 11 < 9);
    (world.work_time, world.jobs_per_tidy) = (millis(500), 1);
    world.files.lock().unwrap().last_hole = Some(seed % 20 + 1);
    world.boot_all();
    let has_met_it = |world: &World| world.files.lock().unwrap().holes > seed % 20;
    if !world.run_until(millis(100_000), has_met_it)? {
        return Err("too few holes were made".into());
    }
    let saved = world.locally_saved_round();
    world.black_out();
    world.boot_all();
    if world.next_start() < saved {
        return Err(format!("the save of round {saved} is lost"));
    }
    world.destroy(seed as u16 % 3);
    world.finish(None)?.map(drop).map_err(|error| error.message)
}

#[test]
fn a_power_cut_at_each_hole_loses_no_save_and_no_commit() {
    assert_pass(0..100, cut_power_at_hole);
}

#[test]
fn freeing_what_only_the_commit_needs_is_caught() {
    plant(Some(Mutation::Store(StoreMutation::FreeOlderStates)));
    let is_caught = (0..100).filter_map(|seed| cut_power_at_hole(seed).err()).any(|why| why.contains("recovered"));
    plant(None);
    assert!(is_caught);
}
