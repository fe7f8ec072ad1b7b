//! A machine that returns copies its ranks behind the running job.

use std::time::Duration;

use super::ranks::SAFE_POINTS_PER_ANSWER;
use super::rules::running;
use super::schedules::{assert_pass, run_adjusted};
use super::world::{Checked, TIMEOUT, World, folder_of, millis};
use crate::Event;
use crate::bounds::{LARGE_CUT_BYTES, LEAST_PATIENCE};
use crate::mutation::{Mutation, StoreMutation, plant};

pub const JOINER: u16 = 1;
/// It keeps the joiner's second copies, once that is back.
pub const BUDDY: u16 = 3;

const PLAN_BYTES: usize = 20_000;
/// The joiner's four ranks take 8 s.
const SLOW_BYTE: Duration = Duration::from_micros(100);
/// They take days.
const STUCK_BYTE: Duration = Duration::from_secs(10);

const STEP: Duration = Duration::from_secs(2);

/// Most of each rank never changes. The job has half a minute to go.
fn at_work(machines: u16, seed: u64) -> World {
    let mut world = running(machines, |world| {
        world.rng.seed(seed);
        (world.copying.plan_bytes, world.config.max_restarts) = (PLAN_BYTES, 5);
    });
    world.work_time = STEP;
    world
}

/// The others have taken over from the joiner, which has just been started with an empty folder.
pub fn back(seed: u64, byte_time: Duration) -> World {
    let mut world = at_work(5, seed);
    world.destroy(JOINER);
    world.commit_more(2);
    world.copying.byte_times.insert(JOINER, byte_time);
    world.boot(JOINER);
    world
}

impl World {
    /// The longest time without a commit.
    fn gap_since(&self, since: Duration) -> Duration {
        let commits = self.events.iter().filter(|(time, _, it)| *time > since && matches!(it, Event::Committed { .. }));
        let times: Vec<_> = [since].into_iter().chain(commits.map(|(time, ..)| *time)).chain([self.now]).collect();
        times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
    }

    fn is_member(&self, machine: u16) -> bool {
        self.agents[usize::from(machine)].as_ref().is_some_and(|agent| agent.crew.is_some())
    }

    fn drain_large_job(&mut self) {
        self.view(JOINER).unwrap().stored_bytes = LARGE_CUT_BYTES;
        self.agent(JOINER).unwrap().node.ask_to_leave();
    }

    fn has_stock(&self, machine: u16) -> bool {
        let start = folder_of(machine).join("stock-");
        self.files
            .lock()
            .unwrap()
            .contents()
            .keys()
            .any(|path| path.to_string_lossy().starts_with(start.to_str().unwrap()))
    }

    fn wait_until_whole(&mut self) -> Checked {
        let since = Some(self.now);
        let is_whole = self.run_until(25 * TIMEOUT, |world| world.whole_since > since)?;
        if is_whole { Ok(()) } else { Err("the machine has not returned".into()) }
    }
}

#[test]
fn a_slow_link_stops_no_commit_and_the_copies_are_right() {
    let mut world = back(1, SLOW_BYTE);
    let (since, attempts, fetched_before) = (world.now, world.began.len(), world.copying.fetched_bytes);
    world.wait_until_whole().unwrap();
    world.commit_more(1);
    let (gap, fetched_bytes) = (world.gap_since(since), world.copying.fetched_bytes - fetched_before);
    assert!(gap < 2 * STEP && fetched_bytes < PLAN_BYTES, "{gap:?}, {fetched_bytes} bytes");
    assert!(world.was_told("host1 is catching up") && world.began.len() == attempts + 1);
    assert!(!world.all().any(|machine| world.has_stock(machine)));
    world.destroy(BUDDY);
    world.succeed(Some(BUDDY));
}

#[test]
fn a_far_machine_is_taken_in_though_each_call_is_slow() {
    let mut world = back(1, Duration::ZERO);
    world.copying.call_time = millis(1200);
    let since = world.now;
    world.wait_until_whole().unwrap();
    assert!(world.now - since < 8 * STEP, "it took {:?}", world.now - since);
}

#[test]
fn a_job_that_answers_requests_takes_it_in_after_an_answer() {
    let mut world = back(1, Duration::ZERO);
    world.view(0).unwrap().longest_request = Some(5 * STEP);
    world.wait_until_whole().unwrap();
    assert_eq!(world.reported_safe_point(), 3 * SAFE_POINTS_PER_ANSWER);
}

#[test]
fn returning_early_is_caught() {
    plant(Some(Mutation::ReturnEarly));
    let mut world = back(1, SLOW_BYTE);
    let since = world.now;
    world.wait(10 * TIMEOUT).unwrap();
    plant(None);
    assert!(world.gap_since(since) > 2 * STEP);
}

#[test]
fn taking_a_stocked_block_for_another_is_caught() {
    plant(Some(Mutation::Store(StoreMutation::TrustStock)));
    let mut world = back(1, Duration::ZERO);
    let caught = world.wait_until_whole().and_then(|()| world.wait(TIMEOUT));
    plant(None);
    assert!(caught.unwrap_err().contains("did not cut"));
}

#[test]
fn one_that_is_stuck_costs_nothing_and_stays_out_at_a_restart() {
    let hang = |world: &mut World| world.hang_disk(JOINER, 1000 * TIMEOUT);
    let fill = |world: &mut World| world.light_fuse(JOINER, 3, false);
    for (byte_time, harm) in [(STUCK_BYTE, (|_| {}) as fn(&mut World)), (Duration::ZERO, hang), (Duration::ZERO, fill)]
    {
        let mut world = back(1, byte_time);
        let (since, attempts) = (world.now, world.began.len());
        harm(&mut world);
        world.commit_more(4);
        assert!(world.began.len() == attempts && world.gap_since(since) < STEP + millis(300));
        world.kill_rank(2);
        world.commit_more(1);
        // So it does under a new leader.
        world.kill(0);
        world.boot(0);
        world.commit_more(1);
        let (attempts, gap) = (world.began.len() - attempts, world.gap_since(since));
        assert!(attempts == 2 && gap < 2 * STEP && !world.is_member(JOINER), "{attempts} attempts, {gap:?}");
        assert!(world.verdict().unwrap().is_ok());
    }
}

#[test]
fn it_has_no_vote_until_it_has_caught_up() {
    let mut world = back(1, STUCK_BYTE);
    world.commit_more(2);
    // With its vote, these would be a majority.
    [2, 4].into_iter().for_each(|machine| world.lose_power(machine));
    let safe_point = world.reported_safe_point();
    world.wait(4 * TIMEOUT).unwrap();
    assert!(world.reported_safe_point() == safe_point && !world.is_member(JOINER));
}

#[test]
fn a_job_that_lacks_the_room_without_it_waits_for_its_copies() {
    let mut world = running(5, |world| {
        (world.copying.plan_bytes, world.config.means.room_bytes, world.config.max_restarts) = (PLAN_BYTES, 3, 20);
    });
    world.work_time = STEP;
    world.destroy(JOINER);
    world.commit_more(2);
    world.copying.byte_times.insert(JOINER, SLOW_BYTE);
    world.boot(JOINER);
    world.wait(TIMEOUT).unwrap();
    world.destroy(2);
    world.commit_more(1);
    assert!(world.is_member(JOINER));
}

#[test]
fn one_that_replaces_a_member_at_once_costs_no_more_than_a_dead_one() {
    for joiner in [0, JOINER] {
        let mut world = at_work(5, 1);
        let since = world.now;
        world.kill(joiner);
        world.destroy(joiner);
        world.copying.byte_times.insert(joiner, SLOW_BYTE * 3 / 2);
        world.boot(joiner);
        world.commit_more(2);
        assert!(world.was_told("is left out: it is still catching up") && !world.is_member(joiner));
        world.wait_until_whole().unwrap();
        assert!(world.gap_since(since) < LEAST_PATIENCE + STEP + TIMEOUT, "{:?}", world.gap_since(since));
        world.succeed(None);
    }
}

#[test]
fn one_that_is_stuck_does_not_keep_another_out() {
    let mut world = at_work(7, 1);
    [JOINER, 2].into_iter().for_each(|machine| world.destroy(machine));
    world.commit_more(2);
    world.copying.byte_times.insert(JOINER, STUCK_BYTE);
    world.boot_all();
    let since = world.now;
    world.commit_more(4);
    assert!(world.is_member(2) && !world.is_member(JOINER) && world.gap_since(since) < 2 * STEP);
}

#[test]
fn the_heirs_of_a_drained_machine_copy_ahead_too() {
    let mut world = at_work(5, 1);
    world.all().for_each(|machine| _ = world.copying.byte_times.insert(machine, SLOW_BYTE));
    let (since, fetched_before) = (world.now, world.copying.fetched_bytes);
    world.drain_large_job();
    assert!(world.run_until(25 * TIMEOUT, |world| world.farewells == [(JOINER, Ok(()))]).unwrap());
    let (gap, fetched_bytes) = (world.gap_since(since), world.copying.fetched_bytes - fetched_before);
    assert!(gap < 2 * STEP && fetched_bytes < PLAN_BYTES, "{gap:?}, {fetched_bytes} bytes");
    [JOINER, BUDDY].into_iter().for_each(|machine| world.destroy(machine));
    world.commit_more(1);
}

#[test]
fn a_fault_at_any_step_of_a_drain_loses_nothing() {
    assert_pass(0..240, |seed| {
        let mut world = at_work(5, seed);
        world.work_time = millis(200);
        world.all().for_each(|machine| _ = world.copying.byte_times.insert(machine, SLOW_BYTE / 50));
        world.drain_large_job();
        world.wait(millis(50 * (seed / 16 % 15)))?;
        strike(&mut world, seed);
        recover_and_lose_a_disk(world, seed / 16)
    });
}

#[test]
fn a_member_frees_its_stock_if_the_return_is_off_or_its_disk_is_tight() {
    for is_tight in [false, true] {
        let mut world = back(1, SLOW_BYTE);
        world.wait(TIMEOUT).unwrap();
        let member = world.all().find(|machine| *machine != JOINER && world.has_stock(*machine)).unwrap();
        match is_tight {
            true => world.view(member).unwrap().is_disk_tight = true,
            false => world.kill(JOINER),
        }
        world.wait(TIMEOUT).unwrap();
        assert!(!world.has_stock(member));
        world.boot(JOINER);
        world.wait_until_whole().unwrap();
    }
}

/// Sixteen seeds in a row have each victim and each fault.
fn strike(world: &mut World, seed: u64) {
    let victim = [JOINER, BUDDY, 0, 2][seed as usize % 4];
    match seed / 4 % 4 {
        0 => world.kill(victim),
        1 => world.partition(&[victim]),
        2 => world.lose_power(victim),
        _ => world.black_out(),
    }
}

/// Once the job is whole again, the joiner's or its buddy's copies have to be right.
fn recover_and_lose_a_disk(mut world: World, turn: u64) -> Checked {
    world.wait(millis(1500))?;
    world.cuts.clear();
    let since = Some(world.now - millis(1500));
    world.boot_all();
    world.run_until(4 * TIMEOUT, |world| world.whole_since > since)?;
    if world.whole_since > since {
        world.destroy([JOINER, BUDDY][turn as usize % 2]);
    }
    world.work_time = Duration::ZERO;
    world.finish(None)?.map(drop).map_err(|error| error.message)
}

/// Each seed is a victim, a fault and a moment, from the joiner's start to the first commit with it.
#[test]
fn a_death_a_cut_or_a_power_loss_at_any_step_loses_nothing() {
    assert_pass(0..480, |seed| {
        let mut world = back(seed, SLOW_BYTE / 20);
        let moment = seed / 16 % 30;
        let attempts = world.began.len();
        // The steps of the restart follow each other within milliseconds.
        match moment.checked_sub(10) {
            None => world.wait(millis(60 * moment))?,
            Some(moment) => {
                world.run_until(10 * TIMEOUT, |world| world.began.len() > attempts)?;
                world.wait(millis(12 * moment))?;
            }
        }
        strike(&mut world, seed);
        recover_and_lose_a_disk(world, seed / 16)
    });
}

#[test]
fn a_power_loss_at_each_change_to_a_stocking_disk_loses_nothing() {
    for victim in [JOINER, BUDDY] {
        for changes in 0.. {
            let mut world = back(changes, Duration::ZERO);
            let since = Some(world.now);
            world.light_fuse(victim, changes, true);
            let is_over = |world: &World| world.agents[usize::from(victim)].is_none() || world.whole_since > since;
            assert!(world.run_until(10 * TIMEOUT, is_over).unwrap());
            if world.agent(victim).is_some() {
                assert!(changes > 20, "the fuse must have met the stock and its hand-over");
                break;
            }
            assert_eq!(recover_and_lose_a_disk(world, changes), Ok(()), "{victim}, after {changes} changes");
        }
    }
}

#[test]
fn random_schedules_with_slow_links_keep_every_promise() {
    assert_pass(0..200, |seed| {
        run_adjusted(seed, 4, |world| {
            (world.copying.plan_bytes, world.work_time) = (500, TIMEOUT);
            world
                .all()
                .for_each(|machine| _ = world.copying.byte_times.insert(machine, SLOW_BYTE * world.rng.u32(..20)));
        })
    });
}
