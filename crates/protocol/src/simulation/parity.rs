//! Builds whose saves have parity.

use std::time::Duration;

use fastrand::Rng;

use super::local_saves::run_relaunches_in;
use super::schedules::{assert_all_pass, assert_pass, run_adjusted};
use super::world::{Checked, TIMEOUT, World, folder_of, millis};
use crate::mutation::{Mutation, StoreMutation, plant};
use crate::{ErrorKind, Event, Pace};

impl World {
    pub fn covered_round(&self) -> u64 {
        let round = |event: &Event| match event {
            Event::Notice(notice) => notice.strip_prefix("parity covers round ")?.parse().ok(),
            _ => None,
        };
        self.events.iter().rev().find_map(|(.., event)| round(event)).unwrap_or(0)
    }

    /// Returns at the moment when a cover of this round or a later one is reported.
    pub fn cover(&mut self, round: u64) -> Checked<u64> {
        let seen = self.events.len();
        let is_new = |(.., it): &(_, _, Event)| matches!(it, Event::Notice(it) if it.starts_with("parity covers"));
        let has_come = |world: &World| world.events[seen..].iter().any(is_new) && world.covered_round() >= round;
        match self.run_until(millis(60_000), has_come)? {
            true => Ok(self.covered_round()),
            false => Err(format!("no parity was made:\n{}", self.log(0))),
        }
    }

    pub fn start_from(&mut self, least_round: u64) -> Checked<u64> {
        match self.next_start() {
            round if round >= least_round => Ok(round),
            round => Err(format!("it went back from round {least_round} to {round}")),
        }
    }

    pub fn finish_build(&mut self, lost: Option<u16>) -> Checked {
        self.work_time = Duration::ZERO;
        self.finish(lost)?.map(drop).map_err(|error| error.message)
    }
}

/// Each save gets its parity. Returns once the second has, which keeps some of the first.
pub fn covered(seed: u64, machines: u16, adjust: impl FnOnce(&mut World)) -> Checked<World> {
    let mut world = World::new(seed, machines, 2 * u32::from(machines) - 1, Pace::Timed);
    world.are_copies_dear = Some(|_| true);
    world.parity.is_dear = Some(|_| false);
    (world.parity.has_even_steps, world.jobs_per_tidy) = (true, [1, 3, 8][seed as usize % 3]);
    world.work_time = millis(3000);
    adjust(&mut world);
    world.boot_all();
    let first = world.cover(0)?;
    world.cover(first + 1).map(|_| world)
}

#[test]
fn any_lost_machine_is_rebuilt_by_a_spare_or_by_the_others() {
    assert_pass(0..120, |seed| {
        let machines = 3 + seed as u16 % 10;
        let mut world = covered(seed, machines, |_| {})?;
        let (committed, covered, victim) =
            (world.reported_safe_point(), world.covered_round(), world.rng.u16(..machines));
        world.destroy(victim);
        let lost = Some(victim).filter(|_| seed / 10 % 2 == 0 && machines > 3);
        world.all().filter(|machine| Some(*machine) != lost).for_each(|machine| world.boot(machine));
        world.start_from(covered)?;
        assert!(committed < covered && committed == world.reported_safe_point() && world.was_told("from parity"));
        world.finish_build(lost)
    });
}

#[test]
fn so_is_a_rack() {
    assert_pass(0..12, |seed| {
        let (rack, has_spares) = (seed as u16 % 4, seed % 3 == 0);
        let mut world = covered(seed, 12, |world| world.config.arrangement.racks = (0..12).map(|it| it / 3).collect())?;
        let covered = world.covered_round();
        (3 * rack..3 * rack + 3).for_each(|machine| world.destroy(machine));
        has_spares.then(|| world.boot_all());
        world.start_from(covered)?;
        world.boot_all();
        world.finish_build(None)
    });
}

#[test]
fn two_losses_in_one_set_go_back_to_the_commit_and_say_so() {
    let mut world = covered(1, 7, |_| {}).unwrap();
    [1, 2].into_iter().for_each(|machine| world.destroy(machine));
    assert_eq!(world.next_start(), world.reported_safe_point());
    assert!(world.was_told("going back"));
    world.boot_all();
    world.finish_build(None).unwrap();
}

/// The victim loses its disk, or all lose power first, at each change that some machine makes to its disk over two covers.
fn strike_a_cover(seed: u64) -> Checked {
    let mut world = covered(seed % 5, 4, |_| {})?;
    let (watched, victim) = (seed as u16 % 4, seed as u16 / 4 % 4);
    world.light_fuse(watched, seed / 3, true);
    assert!(world.run_until(millis(40_000), |world| world.agents[usize::from(watched)].is_none())?);
    let covered = world.covered_round();
    seed.is_multiple_of(2).then(|| world.black_out());
    world.destroy(victim);
    world.boot_all();
    world.start_from(covered)?;
    world.finish_build(None)
}

#[test]
fn a_loss_at_any_step_of_saving_goes_back_only_to_the_last_cover() {
    assert_pass(0..900, strike_a_cover);
}

/// At each change that a machine makes to its disk from the loss to the new cover, all lose power, or the heir its disk again.
/// Once the job has said that it is covered again, another machine is lost.
fn strike_a_rebuild(seed: u64) -> Checked {
    let mut world = covered(seed % 5, 5, |_| {})?;
    let (covered, heir, watched) = (world.covered_round(), 3, [3, 0, 3, 4][seed as usize % 4]);
    world.destroy(heir);
    world.boot(heir);
    world.light_fuse(watched, seed / 4, true);
    assert!(world.run_until(millis(40_000), |world| world.agents[usize::from(watched)].is_none())?);
    if seed % 4 < 2 {
        world.black_out()
    } else {
        world.destroy(heir)
    }
    world.boot_all();
    let round = world.start_from(covered)?;
    let covered = world.cover(round)?;
    world.destroy(seed as u16 % 3);
    world.boot_all();
    world.start_from(covered)?;
    world.finish_build(None)
}

#[test]
fn so_does_one_at_any_step_of_rebuilding_and_a_second_strike() {
    assert_pass(0..600, strike_a_rebuild);
}

fn with_bug<T>(bug: StoreMutation, run: impl FnOnce() -> T) -> T {
    plant(Some(Mutation::Store(bug)));
    let outcome = run();
    plant(None);
    outcome
}

#[test]
fn giving_up_a_cover_early_is_caught() {
    let went_back = |seed| strike_a_cover(seed).is_err_and(|why| why.contains("went back"));
    assert!(with_bug(StoreMutation::DropCoverEarly, || (0..900).any(went_back)));
}

fn lose_a_machine(seed: u64) -> Checked<World> {
    let mut world = covered(seed, 4, |world| world.jobs_per_tidy = 1)?;
    // Until then the indexes name the first cover too, which is sound.
    world.wait(millis(100))?;
    world.destroy(2);
    world.boot(2);
    world.wait(10 * TIMEOUT)?;
    Ok(world)
}

#[test]
fn stale_parity_leads_to_the_commit_and_never_to_other_bytes() {
    for seed in 0..20 {
        let mut world = with_bug(StoreMutation::KeepStaleParity, || lose_a_machine(seed)).unwrap();
        let back = format!("going back to round {}", world.reported_safe_point());
        assert!(world.was_told("have failed their checksums") && world.was_told(&back), "{}", world.log(0));
        world.finish_build(None).unwrap();
    }
}

#[test]
fn taking_rebuilt_ranks_unchecked_is_caught() {
    let caught = with_bug(StoreMutation::TrustParity, || lose_a_machine(1).map(drop));
    assert!(caught.unwrap_err().contains("did not cut"));
}

#[test]
fn a_crash_keeps_the_older_cover_and_most_of_its_parity() {
    for seed in 0..10 {
        let mut world = covered(seed, 5, |world| world.copying.plan_bytes = 10_000).unwrap();
        world.parity.is_dear = Some(|_| true);
        assert!(
            world.run_until(millis(60_000), |world| world.locally_saved_round() > world.covered_round() + 2).unwrap()
        );
        let (saved, covered) = (world.locally_saved_round(), world.covered_round());
        world.black_out();
        world.boot_all();
        assert!(world.next_start() == saved && covered < saved);
        if seed % 2 == 0 {
            world.wait(millis(100)).unwrap();
            world.destroy(1);
            assert_eq!(world.next_start(), covered, "{}", world.log(0));
        } else {
            world.parity.is_dear = Some(|_| false);
            world.parity.sent_bytes = 0;
            world.cover(saved).unwrap();
            assert!(world.parity.sent_bytes < 10_000, "{}", world.parity.sent_bytes);
        }
    }
}

#[test]
fn damaged_parity_costs_only_the_save() {
    assert_pass(0..40, |seed| {
        let mut world = covered(seed, 5, |_| {})?;
        world.black_out();
        let files = folder_of(1).join("data");
        world.files.lock().unwrap().flip_bits(&files.to_string_lossy(), &mut Rng::with_seed(seed));
        // Its buddy is 3.
        world.destroy(if seed % 2 == 0 { 0 } else { 2 });
        world.finish_build(None)
    });
}

#[test]
fn parity_comes_every_two_minutes_however_dear_and_no_commit_does() {
    let mut world = World::new(1, 4, 8, Pace::Timed);
    world.are_copies_dear = Some(|_| true);
    world.parity.is_dear = Some(|_| true);
    (world.work_time, world.config.timeout) = (millis(60_000), 30 * TIMEOUT);
    world.boot_all();
    world.wait(millis(200_000)).unwrap();
    let committed = world.reported_safe_point();
    world.wait(millis(1_100_000)).unwrap();
    assert!(world.reported_safe_point() == committed && world.times_told(0, "parity covers") >= 6, "{}", world.log(0));
}

#[test]
fn the_pruning_renews_a_stale_cover_however_dear_that_is() {
    let mut world = covered(1, 4, |_| {}).unwrap();
    world.parity.is_dear = Some(|_| true);
    assert!(world.run_until(millis(60_000), |world| world.locally_saved_round() > world.covered_round() + 2).unwrap());
    let covered = world.covered_round();
    world.wait(millis(6000)).unwrap();
    assert_eq!(world.covered_round(), covered);
    world.parity.is_pruning = Some(|_| true);
    // The ranks say so at their next safe point, and cut at the one after.
    world.wait(millis(7000)).unwrap();
    assert!(world.covered_round() > covered, "{}", world.log(0));
}

#[test]
fn a_loss_before_the_first_commit_of_the_plan_goes_back_only_to_the_last_cover() {
    assert_pass(0..20, |seed| {
        let mut world = covered(seed, 5, |_| {})?;
        world.parity.is_built = Some(|_| true);
        world.are_copies_dear = Some(|_| false);
        world.wait(millis(500 * seed))?;
        let safe = world.covered_round().max(world.reported_safe_point());
        world.destroy(seed as u16 % 5);
        world.boot_all();
        world.start_from(safe)?;
        world.finish_build(None)
    });
}

#[test]
fn a_build_whose_parity_keeps_failing_goes_back_to_commits() {
    let mut world = covered(1, 4, |_| {}).unwrap();
    let covered = world.covered_round();
    world.parity.is_refused = true;
    world.are_copies_dear = Some(|_| false);
    assert!(world.run_until(millis(20_000), |world| world.reported_safe_point() > covered).unwrap());
    assert_eq!(world.began.len(), 1);
}

#[test]
fn a_stop_commits_if_there_is_room_and_else_ends_with_parity() {
    for seed in 0..20 {
        let mut world = covered(seed, 4, |_| {}).unwrap();
        world.parity.is_dear = Some(|_| true);
        world.parity.is_disk_tight = seed % 2 == 0;
        let saved = world.save_more(2);
        world.agent(0).unwrap().node.stop();
        world.fail(ErrorKind::Resumable, &["signal"]);
        assert_eq!(world.reported_safe_point() < saved, world.parity.is_disk_tight);
        world.destroy(seed as u16 % 4);
        world.boot_all();
        assert!(world.next_start() > saved, "seed {seed}");
    }
}

#[test]
fn a_build_that_keeps_losing_disks_still_gets_further_with_no_commit() {
    for seed in 0..10 {
        let mut world = covered(seed, 5, |_| {}).unwrap();
        let (committed, first) = (world.reported_safe_point(), world.covered_round());
        world.parity.is_dear = Some(|_| true);
        for machine in 1..5 {
            world.destroy(machine);
            world.boot(machine);
            world.next_start();
            world.wait(millis(10_000)).unwrap();
        }
        assert!(world.covered_round() > first && world.reported_safe_point() == committed, "{}", world.log(0));
    }
}

#[test]
fn so_does_one_that_keeps_going_back_to_its_commit() {
    for seed in 0..10 {
        let mut world = World::new(seed, 5, 9, Pace::Timed);
        world.are_copies_dear = Some(|_| true);
        world.parity.is_dear = Some(|_| true);
        (world.parity.has_even_steps, world.work_time) = (true, millis(3000));
        world.boot_all();
        world.save_more(4);
        let committed = world.reported_safe_point();
        // The second time, the leader is among them.
        for machine in [3, 0] {
            // It takes two of one set to lose the save.
            [machine, machine + 1].into_iter().for_each(|machine| world.destroy(machine));
            world.boot_all();
            assert_eq!(world.next_start(), committed);
            world.wait(millis(20_000)).unwrap();
        }
        assert!(world.covered_round() > committed, "{}", world.log(0));
        assert_eq!(world.reported_safe_point(), committed, "{}", world.log(0));
    }
}

pub fn make_it_a_build(world: &mut World) {
    world.config.pace = Pace::Timed;
    world.are_copies_dear = Some(|now| now.as_secs() % 11 < 9);
    world.parity.is_dear = Some(|now| now.as_secs() % 7 < 2);
}

#[test]
fn random_schedules_with_parity_keep_every_promise() {
    assert_all_pass(|seed| run_adjusted(seed, 4, make_it_a_build));
}

#[test]
fn so_do_those_whose_builds_are_pruned_and_evaluated() {
    fn make_it_a_job(world: &mut World) {
        make_it_a_build(world);
        world.parity.is_pruning = Some(|now| now.as_secs() % 13 >= 4);
        world.parity.is_built = Some(|now| now.as_secs() % 13 >= 8);
        world.parity.is_disk_tight = world.rng.bool();
    }
    assert_all_pass(|seed| run_adjusted(seed, 4, make_it_a_job));
    assert_pass(0..100, |seed| run_relaunches_in(seed, make_it_a_job));
}

#[test]
fn random_drains_resizes_and_new_lists_with_parity_lose_no_commit() {
    assert_pass(0..100, |seed| run_relaunches_in(seed, make_it_a_build));
}
