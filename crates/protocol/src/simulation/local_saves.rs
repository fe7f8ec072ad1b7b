//! Jobs whose second copies are too dear for most cuts.

use std::time::Duration;

use fastrand::Rng;

use super::schedules::{assert_all_pass, assert_pass, run_adjusted};
use super::world::{Checked, TIMEOUT, World, folder_of, millis};
use crate::{Event, Pace};

const MACHINES: u16 = 4;

impl World {
    pub fn locally_saved_round(&self) -> u64 {
        let round = |event: &Event| match event {
            Event::Notice(notice) => notice.strip_prefix("local save of round ")?.parse().ok(),
            _ => None,
        };
        self.events.iter().rev().find_map(|(.., event)| round(event)).unwrap_or(0)
    }

    /// Returns at the moment when one is reported.
    pub fn save_more(&mut self, rounds: u64) -> u64 {
        let goal = self.locally_saved_round().max(self.reported_safe_point()) + rounds;
        assert!(self.run_until(millis(20_000), |world| world.locally_saved_round() >= goal).unwrap());
        self.locally_saved_round()
    }

    pub fn has_started_since(&self, seen_events: usize) -> bool {
        self.events[seen_events..].iter().any(|(.., event)| matches!(event, Event::Started { .. }))
    }

    pub fn next_start(&mut self) -> u64 {
        let seen = self.events.len();
        let start = |world: &World| {
            world.events[seen..]
                .iter()
                .find_map(|(.., event)| if let Event::Started { round } = event { Some(*round) } else { None })
        };
        assert!(self.run_until(millis(60_000), |world| start(world).is_some()).unwrap(), "{}", self.log(0));
        start(self).unwrap()
    }
}

/// With the rounds of its commit and of its local save.
fn saved(seed: u64, timeout: Duration) -> (World, u64, u64) {
    let mut world = World::new(seed, MACHINES, 8, Pace::Timed);
    world.config.timeout = timeout;
    world.are_copies_dear = Some(|_| true);
    world.boot_all();
    let (saved, committed) = (world.save_more(10), world.reported_safe_point());
    assert!(0 < committed && committed + 3 < saved, "{committed}, {saved}");
    (world, committed, saved)
}

#[test]
fn a_dead_rank_or_a_power_cut_goes_back_only_to_the_local_save() {
    for seed in 0..20 {
        let (mut world, committed, saved) = saved(seed, TIMEOUT);
        world.kill_rank(1);
        assert_eq!(world.next_start(), saved);
        let saved = world.save_more(2);
        world.black_out();
        world.boot_all();
        assert_eq!((world.next_start(), world.reported_safe_point()), (saved, committed));
        world.succeed(None);
    }
}

#[test]
fn so_it_does_if_the_ranks_go_by_free_memory_which_a_new_leader_does_not_know() {
    for small_room in [0, 1] {
        let mut world = World::new(small_room, MACHINES, 8, Pace::Timed);
        world.are_copies_dear = Some(|_| true);
        world.rooms.insert(2, small_room);
        world.boot_all();
        let saved = world.save_more(10);
        world.black_out();
        world.boot_all();
        assert_eq!(world.next_start(), saved);
        world.succeed(None);
    }
}

#[test]
fn a_lost_machine_or_a_damaged_save_goes_back_to_the_commit() {
    for seed in 0..20 {
        let (mut world, committed, _) = saved(seed, TIMEOUT);
        if seed % 2 == 0 {
            world.destroy(seed as u16 / 2 % MACHINES);
        } else {
            world.black_out();
            world.files.lock().unwrap().ruin(&folder_of(2).join("data").to_string_lossy());
            world.boot_all();
        }
        assert_eq!(world.next_start(), committed);
        assert!(world.verdict().unwrap().is_ok());
    }
}

#[test]
fn a_job_that_keeps_losing_disks_still_gets_further() {
    for seed in 0..20 {
        let (mut world, committed, _) = saved(seed, TIMEOUT);
        for machine in 1..MACHINES {
            world.destroy(machine);
            world.boot(machine);
            world.next_start();
            world.wait(millis(5000)).unwrap();
        }
        assert!(world.reported_safe_point() > committed, "seed {seed}");
    }
}

#[test]
fn a_stop_gives_a_resumed_local_save_its_second_copies() {
    for seed in 0..20 {
        let (mut world, _, saved) = saved(seed, TIMEOUT);
        world.kill_rank(1);
        assert_eq!(world.next_start(), saved);
        world.wait(millis(100)).unwrap();
        world.agent(0).unwrap().node.stop();
        assert!(world.verdict().unwrap().is_err());
        world.black_out();
        world.destroy(seed as u16 % MACHINES);
        assert!(world.succeed(None).resumed_from_round > saved);
    }
}

#[test]
fn a_silent_machine_is_waited_for_as_long_as_its_local_save_has_taken() {
    let mut world = World::new(1, MACHINES, 8, Pace::Timed);
    (world.config.timeout, world.work_time) = (60 * TIMEOUT, millis(1000));
    world.are_copies_dear = Some(|_| true);
    world.boot_all();
    assert!(world.run_until(millis(60_000), |world| world.locally_saved_round() >= 12).unwrap());
    world.pause(2, millis(6500));
    assert_eq!(world.verdict().unwrap().unwrap().restarts, 0);
}

#[test]
fn random_schedules_with_local_saves_keep_every_promise() {
    assert_all_pass(|seed| {
        run_adjusted(seed, 4, |world| {
            world.config.pace = Pace::Timed;
            world.are_copies_dear = Some(|now| now.as_secs() % 11 < 9);
        })
    });
}

/// Each fault waits for a new local save. A disk is harmed only while every machine has caught up.
pub fn run_relaunches_in(seed: u64, adjust: fn(&mut World)) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let mut world = World::new(rng.u64(..), rng.u16(3..7), rng.u32(2..12), Pace::Timed);
    world.are_copies_dear = Some(|_| true);
    (world.work_time, world.config.resize) = (millis(1000), true);
    adjust(&mut world);
    let mut changed = Duration::ZERO;
    for _ in 0..rng.u32(5..20) {
        world.boot_all();
        let saved = world.locally_saved_round();
        world.run_until(millis(8000), |world| world.locally_saved_round() != saved)?;
        let machine = rng.u16(world.all());
        match rng.u8(..10) {
            0 => world.kill_rank(machine),
            1 | 2 => {
                world.black_out();
                world.boot_all();
                world.light_fuse(machine, rng.u64(..40), true);
            }
            3 => world.light_fuse(machine, rng.u64(..20), true),
            4 => world.agent(machine).into_iter().for_each(|agent| agent.node.ask_to_leave()),
            5 => {
                world.black_out();
                world.endings.clear();
                world.config.processes ^= 1;
            }
            _ if world.whole_since <= Some(changed) => {}
            harm => {
                changed = world.now;
                match harm {
                    6 => world.rearrange(&mut rng),
                    7 => world.destroy(machine),
                    _ => {
                        let files = folder_of(machine).join("data");
                        world.files.lock().unwrap().flip_bits(&files.to_string_lossy(), &mut rng);
                        world.kill(machine);
                    }
                }
                world.config.pace = Pace::Timed;
            }
        }
    }
    world.finish(None)?.map(drop).map_err(|error| error.message)
}

#[test]
fn random_drains_resizes_and_new_lists_after_local_saves_lose_no_commit() {
    assert_pass(0..100, |seed| run_relaunches_in(seed, |_| {}));
}

#[test]
fn a_stop_keeps_the_local_save_for_a_machine_that_is_away() {
    for seed in 0..10 {
        let (mut world, _, saved) = saved(seed, TIMEOUT);
        world.kill(2);
        let has_failed = |world: &World| !world.agents[0].as_ref().unwrap().node.directive().is_running();
        assert!(world.run_until(2 * TIMEOUT, has_failed).unwrap());
        world.agents[0].as_mut().unwrap().node.stop();
        world.wait(20 * TIMEOUT).unwrap();
        assert!(!world.was_told("going back"), "seed {seed}");
        world.black_out();
        world.boot_all();
        assert!(world.next_start() >= saved, "seed {seed}");
    }
}

#[test]
fn a_stop_during_a_restart_commits_the_local_save() {
    for seed in 0..10 {
        let (mut world, _, saved) = saved(seed, TIMEOUT);
        world.kill_rank(1);
        let has_failed = |world: &World| !world.agents[0].as_ref().unwrap().node.directive().is_running();
        assert!(world.run_until(TIMEOUT, has_failed).unwrap());
        world.wait(millis(seed)).unwrap();
        world.agents[0].as_mut().unwrap().node.stop();
        world.fail(crate::ErrorKind::Resumable, &["signal"]);
        assert!(world.reported_safe_point() >= saved, "seed {seed}");
    }
}

#[test]
fn a_crash_during_a_drain_keeps_the_local_save() {
    for seed in 0..10 {
        let (mut world, _, saved) = saved(seed, TIMEOUT);
        world.agent(2).unwrap().node.ask_to_leave();
        world.kill_rank(1);
        assert_eq!(world.next_start(), saved, "seed {seed}");
        assert!(world.run_until(20 * TIMEOUT, |world| world.farewells == [(2, Ok(()))]).unwrap(), "seed {seed}");
    }
}

#[test]
fn a_stop_does_not_go_back_to_an_older_local_save() {
    for seed in 0..20 {
        let (mut world, ..) = saved(seed, TIMEOUT);
        let older = world.back_up(2);
        world.kill_rank(1);
        world.next_start();
        world.save_more(1);
        world.black_out();
        world.put_back(2, &older, super::disk::Restore::Snapshot);
        let seen = world.events.len();
        world.boot_all();
        world.agents[0].as_mut().unwrap().node.stop();
        world.wait(20 * TIMEOUT).unwrap();
        assert!(!world.has_started_since(seen), "seed {seed}");
    }
}
