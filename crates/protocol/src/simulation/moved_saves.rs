//! A save follows its ranks to other machines, so a move needs no commit.

use std::time::Duration;

use super::parity::covered;
use super::schedules::assert_pass;
use super::slowness::{CPU, seconds};
use super::world::{Checked, TIMEOUT, World, folder_of, millis};
use crate::Pace;
use crate::mutation::{Mutation, StoreMutation, plant};

/// Its ranks are 4 and 5.
const RETURNER: u16 = 2;

/// All machines have lost power, after the others had made saves without the returner. With the round of the last.
fn saved_by_the_others(seed: u64) -> (World, u64) {
    let mut world = World::new(seed, 4, 8, Pace::Timed);
    world.are_copies_dear = Some(|_| true);
    world.copying.plan_bytes = 5000;
    world.boot_all();
    world.commit_more(1);
    world.lose_power(RETURNER);
    world.next_start();
    let saved = world.save_more(4);
    world.black_out();
    (world, saved)
}

impl World {
    fn is_home(&self) -> bool {
        self.layout(RETURNER).is_some_and(|layout| layout.ranks_of(RETURNER) == [4, 5])
    }
}

#[test]
fn a_machine_that_returns_fetches_only_what_the_save_has_changed() {
    for seed in 0..10 {
        let (mut world, saved) = saved_by_the_others(seed);
        let committed = world.reported_safe_point();
        world.copying.fetched_bytes = 0;
        world.boot_all();
        assert_eq!((world.next_start(), world.reported_safe_point()), (saved, committed), "seed {seed}");
        // It may lack the commit's plans of its own two ranks and of its buddy's, and its buddy the copies of its own.
        assert!(world.is_home() && world.copying.fetched_bytes < 8 * 5000, "{}", world.copying.fetched_bytes);
        world.succeed(None);
    }
}

#[test]
fn a_machine_that_returns_gets_its_ranks_only_once_it_has_the_disk_for_their_save() {
    let (mut world, saved) = saved_by_the_others(1);
    world.boot_all();
    world.agent(RETURNER).unwrap().runner.free_bytes = 1000;
    assert_eq!(world.next_start(), saved);
    assert!(!world.is_home() && world.was_told("host2 is left out: too little disk"), "{}", world.log(0));
    world.succeed(None);
}

/// It has the room only once the save that it had when it left is gone.
fn back_with_an_outdated_save(seed: u64) -> (World, u64) {
    let mut world =
        covered(seed % 5, 4, |world| (world.copying.plan_bytes, world.config.processes) = (2000, 8)).unwrap();
    world.lose_power(RETURNER);
    world.next_start();
    let saved = world.save_more(2);
    world.black_out();
    world.boot_all();
    let files = world.files.lock().unwrap().contents();
    let own = files.iter().filter(|(path, _)| path.starts_with(folder_of(RETURNER)));
    let runner = &mut world.agent(RETURNER).unwrap().runner;
    (runner.free_bytes, runner.folder_bytes) = (1000, 20_000 + own.map(|(_, bytes)| bytes.len() as u64).sum::<u64>());
    (world, saved)
}

#[test]
fn an_outdated_save_makes_way_for_the_new_one_and_no_power_cut_within_that_loses_any() {
    assert_pass(0..60, |seed| {
        let (mut world, saved) = back_with_an_outdated_save(seed);
        let data_files = |world: &World| {
            let (files, start) = (world.files.lock().unwrap().contents(), folder_of(RETURNER).join("data"));
            files.keys().filter(|path| path.to_string_lossy().starts_with(&*start.to_string_lossy())).count()
        };
        if seed < 5 {
            let before = data_files(&world);
            let is_open = |world: &World| world.agents[2].iter().flat_map(|it| &it.crew).any(|it| it.store.is_some());
            assert!(world.run_until(TIMEOUT, is_open)? && data_files(&world) < before && world.is_home());
        } else {
            world.light_fuse(RETURNER, seed - 5, true);
            world.wait(millis(300))?;
            world.black_out();
            world.boot_all();
        }
        world.start_from(saved).and_then(|_| world.finish_with_all_saves())
    });
}

#[test]
fn one_that_has_no_room_to_copy_ahead_beside_its_old_save_fetches_when_it_is_taken_in() {
    let mut world = covered(1, 4, |world| world.config.processes = 8).unwrap();
    world.lose_power(RETURNER);
    world.next_start();
    world.save_more(2);
    world.copying.stock_room_bytes = Some(0);
    world.boot(RETURNER);
    assert!(world.run_until(seconds(20), |world| world.is_home()).unwrap(), "{}", world.log(0));
    world.finish_with_all_saves().unwrap();
}

/// Each seed is a victim, a fault, and a moment from the launch to the start of the ranks.
fn strike_the_move(seed: u64) -> Checked {
    let (mut world, saved) = saved_by_the_others(seed);
    let (victim, step) = (seed as u16 % 4, seed / 12);
    world.boot_all();
    match seed / 4 % 3 {
        0 => {
            world.light_fuse(victim, step, true);
            let seen = world.events.len();
            world.run_until(TIMEOUT, |world| {
                world.agents[usize::from(victim)].is_none() || world.has_started_since(seen)
            })?;
        }
        1 => world.wait(millis(6 * step))?,
        _ => {
            // The move is over, and its heir is gone before the next save.
            world.next_start();
            world.destroy(RETURNER);
            world.boot(RETURNER);
            world.next_start();
        }
    }
    world.black_out();
    world.boot_all();
    let round = world.next_start();
    if round < saved {
        return Err(format!("it went back from round {saved} to {round}"));
    }
    world.finish(None)?.map(drop).map_err(|error| error.message)
}

#[test]
fn a_power_cut_at_any_step_of_the_move_keeps_the_save() {
    assert_pass(0..480, strike_the_move);
}

#[test]
fn giving_up_a_save_that_has_moved_is_caught() {
    plant(Some(Mutation::Store(StoreMutation::DropMovedSave)));
    let is_caught = (0..24).any(|seed| strike_the_move(seed).is_err_and(|why| why.contains("went back")));
    plant(None);
    assert!(is_caught);
}

/// Returns as the attempt without the slow machine begins. With the last commit and save before that.
fn move_off(slow: u16, byte_time: Duration) -> (World, [u64; 2]) {
    let mut world = World::new(1, 5, 20, Pace::Timed);
    (world.config.timeout, world.work_time) = (30 * TIMEOUT, seconds(3));
    world.are_copies_dear = Some(|_| true);
    world.copying.byte_times = world.all().map(|machine| (machine, byte_time)).collect();
    world.boot_all();
    world.strain(seconds(20), &[]).unwrap();
    let before = [world.reported_safe_point(), world.locally_saved_round()];
    while world.began.len() == 1 {
        assert!(world.now < seconds(60), "{}", world.log(1));
        world.strain(millis(200), &[(slow, CPU)]).unwrap();
    }
    (world, before)
}

#[test]
fn a_slow_machine_hands_its_save_over_and_no_commit_is_made() {
    for slow in [0, 3] {
        let (mut world, [committed, saved]) = move_off(slow, millis(1));
        assert!(world.was_told(&format!("saving, to move the ranks of host{slow}")));
        assert!(world.next_start() > saved && world.reported_safe_point() == committed, "{}", world.log(1));
        assert!(!world.members(1).unwrap().contains(&slow));
        world.work_time = Duration::ZERO;
        assert_eq!(world.verdict().unwrap().unwrap().restarts, 0);
    }
}

#[test]
fn so_it_does_if_the_save_is_slower_to_fetch_than_to_make_again() {
    let (mut world, [_, saved]) = move_off(3, millis(200));
    let (since, seen) = (world.now, world.events.len());
    assert!(world.run_until(seconds(1000), |world| world.has_started_since(seen)).unwrap());
    assert!(world.now - since > seconds(60) && world.locally_saved_round() > saved, "{}", world.log(1));
    world.check_saves_are_kept().unwrap();
}
