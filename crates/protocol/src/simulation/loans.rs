//! A sick machine that is left out, and holds the only copy of some ranks.

use fastrand::Rng;

use super::rebuilds::{BUILDS_AGAIN, of_kind};
use super::rules::running;
use super::schedules::assert_pass;
use super::world::{Checked, TIMEOUT, World, folder_of, millis};
use crate::{ErrorKind, Pace, Rebuild};

const HANDS_OVER: &str = "hands over";

impl World {
    pub fn break_disk(&mut self, machine: u16) {
        self.fill_disk(machine);
        self.files.lock().unwrap().fail_reads(&folder_of(machine).join("data").to_string_lossy(), u32::MAX);
    }
}

/// Returns just before the others fetch from machine 1, whose partner is gone.
fn lending(seed: u64) -> World {
    let mut world = running(7, |world| (world.config.max_restarts, _) = (3, world.rng.seed(seed)));
    world.fill_disk(1);
    world.destroy(4);
    assert!(world.run_until(3 * TIMEOUT, |world| world.was_told(HANDS_OVER)).unwrap());
    world
}

#[test]
fn a_full_disk_hands_over_the_only_copy() {
    for (machines, full, partner) in [(5, 1, 3), (6, 0, 3), (6, 3, 0), (22, 2, 13)] {
        for harm in [World::fill_disk, World::break_disk, World::destroy] {
            let mut world = running(machines, |world| world.config.max_restarts = 1);
            world.fill_disk(full);
            harm(&mut world, partner);
            assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8);
            assert!(world.was_told(HANDS_OVER));
        }
    }
}

#[test]
fn so_does_a_machine_whose_ranks_keep_dying() {
    for is_partner_lost in [false, true] {
        let mut world = running(6, |world| world.config.max_restarts = 10);
        if is_partner_lost {
            world.destroy(3);
        }
        world.crash_ranks(8 * TIMEOUT, |_, machine| machine % 3 == 0);
        assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8);
    }
}

#[test]
fn the_others_have_two_copies_of_their_own_when_they_resume() {
    for second in [0, 2, 3, 5, 6] {
        let mut world = lending(second.into());
        let began = *world.began.last_key_value().unwrap().1;
        assert!(world.run_until(TIMEOUT, |world| world.has_copies_since(began - millis(1))).unwrap());
        [1, second].into_iter().for_each(|machine| world.destroy(machine));
        assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8);
    }
}

#[test]
fn so_they_have_if_only_the_lender_is_left_out() {
    for second in [0, 2, 3, 4, 5, 6, 7] {
        let mut world = running(8, |world| world.config.max_restarts = 3);
        world.black_out();
        world.files.lock().unwrap().purge("job/machine-5/data");
        world.boot_all();
        world.fill_disk(1);
        let since = world.now;
        assert!(world.run_until(TIMEOUT, |world| world.has_copies_since(since)).unwrap());
        [1, second].into_iter().for_each(|machine| world.destroy(machine));
        assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8);
    }
}

#[test]
fn a_lender_that_is_lost_or_out_of_reach_is_named_and_the_commit_stays_whole() {
    let faults: [fn(&mut World); 3] =
        [|world| world.kill(1), |world| world.lose_power(1), |world| world.partition(&[1])];
    for fault in faults {
        let mut world = lending(1);
        fault(&mut world);
        world.fail(ErrorKind::Resumable, &["host1"]);
        world.cuts.clear();
        assert!(world.succeed(Some(4)).resumed_from_round >= 8);
    }
}

#[test]
fn one_that_reaches_a_single_member_hands_its_ranks_to_that() {
    let mut world = lending(1);
    world.cuts.extend((2..7).map(|to| (1, to)));
    assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8);
    assert!(world.restarts_told(0).iter().any(|(_, culprit)| culprit.machine == 1));
}

#[test]
fn one_that_wakes_is_asked_again() {
    let mut world = lending(1);
    world.pause(1, 2 * TIMEOUT);
    world.kill_rank(2);
    assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8);
}

#[test]
fn a_job_builds_again_only_if_the_sick_machines_cannot_help() {
    type Harm = fn(&mut World, u16);
    let cases: [(Harm, Harm, bool); 3] = [
        (World::fill_disk, World::destroy, false),
        (World::break_disk, World::destroy, true),
        (World::break_disk, World::break_disk, true),
    ];
    for rebuild in [Rebuild::IfQuick, Rebuild::Always, Rebuild::WithRecap] {
        for (harm, harm_partner, builds_again) in cases {
            let mut world = running(6, of_kind(rebuild));
            harm(&mut world, 0);
            harm_partner(&mut world, 3);
            world.verdict().unwrap().unwrap();
            assert_eq!(world.was_told(BUILDS_AGAIN), builds_again);
        }
    }
}

#[test]
fn one_that_was_left_out_long_before_does_not_hinder_that() {
    for is_full in [true, false] {
        let mut world = running(8, of_kind(Rebuild::Always));
        world.work_time = millis(200);
        if is_full {
            world.fill_disk(2);
        }
        world.crash_ranks(TIMEOUT, |_, machine| machine == 2 && !is_full);
        assert!(world.was_told("host2 is left out"));
        [1, 5].into_iter().for_each(|machine| world.destroy(machine));
        world.crash_ranks(8 * TIMEOUT, |_, machine| machine == 2 && !is_full);
        assert_eq!(world.verdict().unwrap().unwrap().restarts, if is_full { 1 } else { 4 });
        assert!(world.was_told(BUILDS_AGAIN));
    }
}

/// A disk fills at about the time at which its partner fails, and more befalls the job as the ranks are handed over.
fn run_loans(seed: u64) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let machines = rng.u16(5..10);
    let pace = [Pace::Timed, Pace::EveryRounds(1), Pace::EveryRounds(4)][rng.usize(..3)];
    let mut world = World::new(rng.u64(..), machines, rng.u32(5..14), pace);
    (world.loss_percent, world.work_time) = ([0, 0, 5][rng.usize(..3)], millis(100));
    world.are_copies_dear = rng.bool().then_some(|now| now.as_secs() % 4 > 1);
    let mut may_destroy = true;
    for _ in 0..rng.u32(1..6) {
        world.boot_all();
        world.wait(millis(rng.u64(..3000)))?;
        let (full, other) = (rng.u16(..machines), rng.u16(..machines));
        let Some(partner) = world.layout(full).and_then(|layout| layout.buddy(full)) else { continue };
        world.light_fuse(full, rng.u64(..8), false);
        match rng.u8(..3) {
            0 if std::mem::take(&mut may_destroy) && world.oracle.has_reported => world.destroy(partner),
            1 => world.lose_power(partner),
            _ => world.light_fuse(partner, rng.u64(..8), false),
        }
        world.events.clear();
        world.run_until(3 * TIMEOUT, |world| world.was_told(HANDS_OVER))?;
        world.wait(millis(rng.u64(..60)))?;
        let victim = [full, other][rng.usize(..2)];
        match rng.u8(..7) {
            0 => world.black_out(),
            1 => world.lose_power(victim),
            2 => world.pause(victim, millis(rng.u64(..3000))),
            3 => world.partition(&[victim]),
            4 => world.light_fuse(other, rng.u64(..8), rng.bool()),
            _ => {}
        }
        world.wait(millis(rng.u64(..2000)))?;
        world.cuts.clear();
    }
    world.finish(None)?.map(drop).map_err(|error| error.message)
}

#[test]
fn random_loans_lose_no_commit() {
    // A lender that had been cut off for a moment had ended its loan, and the others waited for ever.
    assert_eq!([5, 365].map(run_loans), [Ok(()), Ok(())]);
    assert_pass(0..200, run_loans);
}
