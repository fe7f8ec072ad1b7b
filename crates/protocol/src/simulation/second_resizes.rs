//! A resize of an engine's job goes on from what an earlier resize has saved beside the commit.

use fastrand::Rng;

use super::rules::stopped;
use super::schedules::assert_pass;
use super::world::{Checked, World, millis};
use crate::Event;
use crate::mutation::{Mutation, plant};

/// A job of eight processes that has been resized to so many, and has lost power in that trial. Returns its last round too.
fn on_trial(seed: u64, processes: u32, adjust: fn(&mut World)) -> (World, u64) {
    let mut world = stopped(4, |world| {
        world.rng.seed(seed);
        world.copying.is_of_engine = true;
        adjust(world);
    });
    (world.config.processes, world.config.resize) = (processes, true);
    world.boot_all();
    let saved = |world: &World| {
        let counts = world.events.iter().filter_map(|(.., event)| match event {
            Event::Committed { round, is_count: true } => Some(*round),
            _ => None,
        });
        counts.max()
    };
    assert!(world.run_until(millis(20_000), |world| saved(world).is_some()).unwrap());
    world.black_out();
    let round = saved(&world).unwrap();
    world.events.clear();
    (world, round)
}

/// The round and the P from which each attempt has resized.
fn sources(world: &World) -> Vec<(u64, u32)> {
    let parse = |notice: &str| {
        let (round, rest) = notice.strip_prefix("resizing from round ")?.split_once(" of ")?;
        Some((round.parse().ok()?, rest.split(' ').next()?.parse().ok()?))
    };
    let source = |event: &Event| if let Event::Notice(notice) = event { parse(notice) } else { None };
    world.events.iter().filter_map(|(.., event)| source(event)).collect()
}

/// The second resize may have more hosts or one disk less, and loses power at any moment up to its first cuts.
fn resize_twice(seed: u64) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let [second, third] = [[9, 10], [11, 30], [3, 7], [16, 21]][rng.usize(..4)];
    let share: fn(&mut World) = |world| world.config.shared_storage = true;
    let (mut world, saved) = on_trial(seed, second, if seed.is_multiple_of(4) { share } else { |_| {} });
    world.config.processes = third;
    match rng.u8(..3) {
        0 => world.set_machines(rng.u16(5..8)),
        1 if !world.config.shared_storage => world.destroy(rng.u16(..4)),
        _ => {}
    }
    for _ in 0..rng.u32(..3) {
        world.boot_all();
        world.light_fuse(rng.u16(world.all()), rng.u64(..60), true);
        world.wait(millis(rng.u64(..200)))?;
        world.black_out();
    }
    world.finish(None)?.map_err(|error| error.message)?;
    match sources(&world).into_iter().find(|(round, processes)| *processes != second || *round < saved) {
        None if !sources(&world).is_empty() => Ok(()),
        other => Err(format!("it went back from round {saved} of {second} processes to {other:?}")),
    }
}

#[test]
fn no_power_cut_within_a_second_resize_loses_the_work_of_the_first() {
    assert_pass(0..120, resize_twice);
}

#[test]
fn dropping_the_first_resize_is_caught() {
    plant(Some(Mutation::DropEarlierResize));
    assert!(resize_twice(1).is_err_and(|why| why.contains("went back")));
}

#[test]
fn a_resize_that_goes_on_from_the_commit_says_what_it_leaves() {
    let of_any_solver: fn(&mut World) = |world| world.copying.is_of_engine = false;
    for ([second, third], adjust) in [([12, 16], of_any_solver), ([12, 10], |_| {})] {
        let (mut world, _) = on_trial(0, second, adjust);
        world.config.processes = third;
        world.succeed(None);
        assert!(sources(&world).iter().all(|(_, processes)| *processes == 8), "{}", world.log(0));
        assert!(world.was_told(&format!("of the one to {second} processes")), "{}", world.log(0));
    }
}

/// The commit may have no build to go on with, which only the ranks could tell.
#[test]
#[should_panic = "went back"]
fn known_issue_a_resize_beyond_the_first_size_goes_on_from_a_young_one_to_fewer() {
    let (mut world, _) = on_trial(0, 4, |_| {});
    world.config.processes = 16;
    world.succeed(None);
    assert!(sources(&world).iter().all(|(_, processes)| *processes == 4), "it went back");
}
