//! A resize goes on from the local save that an engine has left, and keeps that until it has a cut of its own.

use fastrand::Rng;

use super::local_saves::run_relaunches_in;
use super::schedules::assert_pass;
use super::world::{Checked, World, millis};
use crate::mutation::{Mutation, StoreMutation, plant};
use crate::{ErrorKind, Event, Pace};

/// Ends a job that has saved beyond its commit, and readies a launch at another P. Returns the rounds of both too.
fn to_resize(seed: u64, adjust: impl FnOnce(&mut World)) -> (World, [u64; 2]) {
    let mut world = World::new(seed, 4, 7, Pace::Timed);
    world.are_copies_dear = Some(|_| true);
    world.copying.is_of_engine = true;
    adjust(&mut world);
    world.boot_all();
    let (saved, committed) = (world.save_more(5), world.reported_safe_point());
    world.black_out();
    world.events.clear();
    (world.config.processes, world.config.resize) = ([16, 9, 28, 5][seed as usize % 4], true);
    (world, [committed, saved])
}

/// The rounds from which attempts have resized.
fn inherited_rounds(world: &World) -> impl Iterator<Item = u64> {
    world.events.iter().filter_map(|(.., event)| match event {
        Event::Notice(notice) => notice.strip_prefix("resizing from round ")?.split(' ').next()?.parse().ok(),
        _ => None,
    })
}

fn finish_from(mut world: World, least_round: u64) -> Checked {
    world.work_time = millis(0);
    world.boot_all();
    world.finish(None)?.map_err(|error| error.message)?;
    match inherited_rounds(&world).min() {
        Some(round) if round >= least_round => Ok(()),
        round => Err(format!("it went back from round {least_round} to {round:?}")),
    }
}

/// Every machine or one loses power, at any moment up to the first cuts at the new P.
fn strike_the_resize(seed: u64) -> Checked {
    let ((mut world, [_, saved]), mut rng) = (to_resize(seed, |_| {}), Rng::with_seed(seed));
    if rng.bool() {
        world.set_machines(rng.u16(5..8));
    }
    for _ in 0..rng.u32(1..4) {
        world.boot_all();
        let (victim, sealed) = (rng.u16(world.all()), rng.usize(..4));
        let have_sealed = |world: &World| world.agents.iter().flatten().filter(|it| it.runner.is_sealed()).count();
        match rng.bool() {
            true => _ = world.run_until(millis(3000), |world| have_sealed(world) > sealed)?,
            false => {
                world.light_fuse(victim, rng.u64(..40), true);
                world.wait(millis(rng.u64(..400)))?;
            }
        }
        world.black_out();
    }
    finish_from(world, saved)
}

#[test]
fn no_power_cut_within_a_resize_loses_the_save() {
    assert_pass(0..160, strike_the_resize);
}

#[test]
fn giving_up_the_save_at_the_seal_is_caught() {
    plant(Some(Mutation::Store(StoreMutation::DropInheritedSave)));
    let is_caught = (0..40).any(|seed| strike_the_resize(seed).is_err_and(|why| why.contains("went back")));
    plant(None);
    assert!(is_caught);
}

#[test]
fn a_resize_that_has_made_no_cut_leaves_the_save_to_the_old_processes() {
    for seed in 0..12 {
        let (mut world, [_, saved]) = to_resize(seed, |_| {});
        world.boot_all();
        world.next_start();
        world.black_out();
        (world.config.processes, world.config.resize) = (7, false);
        world.boot_all();
        assert!(world.next_start() >= saved, "seed {seed}");
        world.succeed(None);
    }
}

#[test]
fn nor_may_a_launch_without_one_of_its_hosts_then_pass_the_save_over() {
    assert_pass(0..32, |seed| {
        let (mut world, [_, saved]) = to_resize(seed, |_| {});
        world.boot_all();
        world.next_start();
        world.black_out();
        world.events.clear();
        (world.config.resize, world.config.max_restarts) = (seed >= 16, 2);
        world.config.processes = if world.config.resize { 32 } else { 7 };
        world.all().filter(|machine| *machine != seed as u16 / 4 % 4).for_each(|machine| world.boot(machine));
        world.run_until(millis(5000), |world| world.agents.iter().all(Option::is_none))?;
        let start = world.events.iter().find_map(|(.., event)| match event {
            Event::Started { round } if world.config.resize => Some(inherited_rounds(&world).min().unwrap_or(*round)),
            Event::Started { round } => Some(*round),
            _ => None,
        });
        start.filter(|round| *round < saved).map_or(Ok(()), |round| Err(format!("it went back to round {round}")))
    });
}

#[test]
fn ranks_of_a_lost_disk_come_from_parity_or_else_the_resize_starts_from_the_commit() {
    assert_pass(0..48, |seed| {
        let has_parity = seed % 8 < 4;
        let (mut world, [committed, _]) = to_resize(seed, |world| {
            if has_parity {
                world.parity.is_dear = Some(|_| false);
                world.parity.has_even_steps = true;
                world.work_time = millis(3000);
            }
        });
        world.destroy(seed as u16 / 8 % 4);
        world.boot_all();
        world.next_start();
        let (told, round) = if has_parity { ("from parity", committed + 1) } else { ("cannot go on from", committed) };
        assert!(world.was_told(told), "seed {seed}: {}", world.log(0));
        finish_from(world, round)
    });
}

/// The first cut at a larger P is a commit, and lies beside the old save.
#[test]
fn a_resize_is_refused_if_a_disk_has_no_room_for_both_copies_of_the_save() {
    for (free_bytes, fits) in [(12_000, false), (40_000, true)] {
        let (mut world, [_, saved]) =
            to_resize(0, |world| (world.copying.plan_bytes, world.config.processes) = (4000, 8));
        world.boot_all();
        world.agent(3).unwrap().runner.free_bytes = free_bytes;
        if !fits {
            world.fail(ErrorKind::Limit, &["too little disk", "host3"]);
        }
        finish_from(world, saved).unwrap();
    }
}

/// Its cuts at the new P may need the old ranks beside them, and the save would not stay for that.
#[test]
fn any_other_solver_is_resized_from_its_commit() {
    let (mut world, [committed, saved]) = to_resize(0, |world| world.copying.is_of_engine = false);
    world.succeed(None);
    assert!(committed < saved && inherited_rounds(&world).eq([committed; 4]), "{}", world.log(0));
}

#[test]
fn random_drains_resizes_and_new_lists_of_an_engine_lose_no_commit() {
    assert_pass(0..60, |seed| run_relaunches_in(seed, |world| world.copying.is_of_engine = true));
}
