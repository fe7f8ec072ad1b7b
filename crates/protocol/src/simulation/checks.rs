//! A restart checks both copies before the ranks resume.

use std::time::Duration;

use super::catching_up::{BUDDY, JOINER, back};
use super::rules::running;
use super::schedules::{assert_pass, run_adjusted};
use super::world::{Checked, TIMEOUT, World, folder_of, millis};
use crate::Event;
use crate::mutation::{Mutation, plant};

const CHECK_TIME: Duration = Duration::from_secs(3);

/// It runs this rank, and [`BUDDY`] keeps the second copy.
const RUNNER: u16 = 1;
const RANK: u32 = 2;

fn with_slow_checks(seed: u64) -> World {
    let mut world = running(5, |world| {
        world.rng.seed(seed);
        (world.copying.plan_bytes, world.copying.check_time, world.config.max_restarts) = (2000, CHECK_TIME, 5);
    });
    world.work_time = millis(500);
    world
}

impl World {
    fn spoil_plan(&mut self, machine: u16, rank: u32) {
        self.files.lock().unwrap().spoil_run(&folder_of(machine), super::ranks::plan_byte(rank));
    }

    /// Returns once it has.
    fn start_again(&mut self) -> Checked {
        let told = self.events.len();
        let has_started =
            |world: &Self| world.events[told..].iter().any(|(.., it)| matches!(it, Event::Started { .. }));
        self.kill_rank(4);
        if self.run_until(10 * TIMEOUT, has_started)? { Ok(()) } else { Err("no start".into()) }
    }

    fn commit_anew(&mut self) -> Checked {
        let attempt = self.began.keys().last().copied();
        let has_committed = self.run_until(20 * TIMEOUT, |world| world.oracle.reported.map(|it| it.0) >= attempt)?;
        if has_committed { Ok(()) } else { Err("no commit".into()) }
    }

    fn finish_well(&mut self, lost: Option<u16>) -> Checked {
        self.finish(lost)?.map(drop).map_err(|error| error.message)
    }
}

#[test]
fn the_ranks_start_as_soon_as_the_check_has_passed() {
    let mut world = with_slow_checks(1);
    let since = world.now;
    world.start_again().unwrap();
    assert!(world.now - since >= CHECK_TIME && world.copying.checks == 5);
    world.commit_anew().unwrap();
    assert!((CHECK_TIME..CHECK_TIME + TIMEOUT).contains(&(world.now - since)), "{:?}", world.now - since);
}

#[test]
fn a_survey_reads_all_unless_the_same_agent_has_had_the_commit_and_has_checked_it() {
    let mut world = with_slow_checks(1);
    world.kill_rank(4);
    assert!(world.run_until(TIMEOUT, |world| world.copying.checks == 5).unwrap());
    world.start_again().unwrap();
    assert_eq!(world.copying.checks, 5);
    world.commit_anew().unwrap();
    world.wait(millis(50)).unwrap();
    world.kill(RUNNER);
    world.boot(RUNNER);
    world.commit_more(1);
    assert_eq!(world.copying.checks, 5 + 4);
}

/// One copy is damaged just before a restart, and the other is lost just after the next commit.
fn lose_one_copy_after_the_other([damaged, destroyed]: [u16; 2]) -> Checked<World> {
    let mut world = with_slow_checks(1);
    world.spoil_plan(damaged, RANK);
    world.start_again()?;
    world.commit_anew()?;
    world.destroy(destroyed);
    world.finish_well(None).map(|()| world)
}

#[test]
fn damage_to_either_copy_is_mended_before_the_next_commit_and_costs_no_restart() {
    for pair in [[RUNNER, BUDDY], [BUDDY, RUNNER]] {
        let world = lose_one_copy_after_the_other(pair).unwrap();
        assert!(world.was_told("fails its checksum; every rank has a whole copy elsewhere"));
        assert_eq!(world.restarts_told(0).len(), 2);
    }
}

/// One copy is damaged, a third machine is lost, and the other copy goes at the moment when the job has resumed.
fn lose_the_other_copy_at_the_start(seed: u64) -> Checked {
    let mut world = with_slow_checks(seed);
    let [damaged, destroyed] = [[RUNNER, BUDDY], [BUDDY, RUNNER]][seed as usize % 2];
    world.spoil_plan(damaged, RANK);
    world.destroy(4);
    world.next_start();
    world.destroy(destroyed);
    world.finish_well(None)
}

#[test]
fn a_job_that_has_resumed_has_two_sound_copies() {
    assert_pass(0..10, lose_the_other_copy_at_the_start);
}

/// Nothing else reads a second copy while the job runs calmly.
#[test]
fn a_scrub_finds_a_damaged_copy_before_the_other_is_lost() {
    assert_pass(0..6, |seed| {
        let mut world = with_slow_checks(seed);
        world.spoil_plan(BUDDY, RANK);
        assert_eq!(world.all().filter(|machine| world.scrub(*machine)).collect::<Vec<_>>(), [BUDDY]);
        world.next_start();
        world.destroy(RUNNER);
        world.finish_well(None)
    });
}

#[test]
fn resuming_before_the_check_is_caught() {
    plant(Some(Mutation::ResumeUnchecked));
    let caught = (0..10).try_for_each(lose_the_other_copy_at_the_start);
    plant(None);
    assert!(caught.unwrap_err().contains("cannot be recovered"));
}

/// Both new copies of the ranks that return are damaged while they lie in stock.
fn return_with_bad_stock(is_disk_roomy: bool) -> Checked {
    let mut world = back(1, Duration::ZERO);
    (world.copying.check_time, world.copying.is_disk_roomy) = (CHECK_TIME, is_disk_roomy);
    world.wait(millis(300))?;
    for (machine, rank) in [JOINER, BUDDY].into_iter().flat_map(|machine| [(machine, 2), (machine, 3)]) {
        world.spoil_plan(machine, rank);
    }
    world.finish_well(None)?;
    assert!(world.was_told("fails its checksum"));
    Ok(())
}

#[test]
fn the_old_hosts_keep_their_copies_until_the_new_ones_are_checked() {
    [false, true].into_iter().for_each(|is_disk_roomy| assert_eq!(return_with_bad_stock(is_disk_roomy), Ok(())));
}

#[test]
fn shedding_before_the_check_is_caught() {
    plant(Some(Mutation::ResumeUnchecked));
    let caught = return_with_bad_stock(false);
    plant(None);
    assert!(caught.unwrap_err().contains("cannot be recovered"));
}

#[test]
fn a_host_is_not_let_go_until_the_others_have_checked_their_copies() {
    let mut world = with_slow_checks(1);
    world.agent(4).unwrap().node.ask_to_leave();
    assert!(world.run_until(5 * TIMEOUT, |world| world.copying.checks > 0).unwrap());
    let since = world.now;
    world.wait(millis(500)).unwrap();
    world.view(0).unwrap().is_idle = true;
    assert!(world.run_until(10 * TIMEOUT, |world| !world.farewells.is_empty()).unwrap());
    assert!(world.now - since >= CHECK_TIME);
}

/// Each seed is a damaged copy, a victim, a fault and a moment, from the first kill to the commit after the mending.
#[test]
fn a_death_a_cut_or_a_power_loss_at_any_step_loses_nothing() {
    assert_pass(0..576, |seed| {
        let mut world = with_slow_checks(seed);
        let ([damaged, other], moment) = ([[RUNNER, BUDDY], [BUDDY, RUNNER]][seed as usize % 2], seed / 24 % 24);
        (world.copying.check_time, world.copying.is_disk_roomy) = (millis(100), seed / 24 % 2 == 0);
        world.spoil_plan(damaged, RANK);
        world.kill_rank(4);
        let attempts = world.began.len();
        world.run_until(TIMEOUT, |world| world.began.len() > attempts)?;
        world.wait(millis(18 * moment))?;
        let victim = [damaged, other, 0][seed as usize / 2 % 3];
        match seed / 6 % 4 {
            0 => world.kill(victim),
            1 => world.partition(&[victim]),
            2 => world.lose_power(victim),
            _ => world.black_out(),
        }
        world.wait(millis(1500))?;
        world.cuts.clear();
        world.boot_all();
        world.commit_more(4);
        world.destroy(other);
        world.work_time = Duration::ZERO;
        world.finish_well(None)
    });
}

#[test]
fn random_schedules_with_slow_checks_keep_every_promise() {
    assert_pass(0..200, |seed| {
        run_adjusted(seed, 1, |world| {
            (world.copying.plan_bytes, world.copying.is_disk_roomy) = (500, world.rng.bool());
            world.copying.check_time = millis(world.rng.u64(..2000));
        })
    });
}
