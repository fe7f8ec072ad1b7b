//! While all disks are whole and hosts return within the wait, no attempt starts behind the last settled save.

use std::time::Duration;

use fastrand::Rng;

use super::disk::Restore;
use super::parity::covered;
use super::schedules::assert_pass;
use super::slowness::{CPU, seconds};
use super::world::{Checked, TIMEOUT, World, folder_of, millis};
use crate::mutation::{Mutation, plant};
use crate::{ErrorKind, Event, Pace};

/// What each round takes, at least.
const ROUND: Duration = Duration::from_secs(3);

impl World {
    /// Holds each start against what had been reported as saved or committed before it.
    pub fn check_saves_are_kept(&self) -> Checked {
        let mut saved = 0;
        for (_, _, event) in &self.events {
            let round = match event {
                Event::Started { round } if *round < saved => {
                    return Err(format!("it went back from round {saved} to {round}:\n{}", self.log(0)));
                }
                Event::Committed { round, .. } => Some(*round),
                Event::Notice(notice) => notice.strip_prefix("local save of round ").and_then(|it| it.parse().ok()),
                _ => None,
            };
            saved = saved.max(round.unwrap_or(0));
        }
        Ok(())
    }

    pub fn finish_with_all_saves(&mut self) -> Checked {
        self.check_saves_are_kept()?;
        self.finish_build(None).and_then(|()| self.check_saves_are_kept())
    }

    fn save_far_ahead(&mut self) -> Checked {
        self.are_copies_dear = Some(|_| true);
        self.work_time = ROUND;
        let is_far = |it: &World| it.locally_saved_round() > it.covered_round().max(it.reported_safe_point()) + 3;
        assert!(self.run_until(seconds(120), is_far)?, "{}", self.log(0));
        Ok(())
    }

    fn data_of(machine: u16) -> String {
        folder_of(machine).join("data").to_string_lossy().into_owned()
    }
}

/// A job whose last save lies some rounds beyond its commit, or beyond its parity if it has any.
fn with_uncovered_save(seed: u64, machines: u16, has_parity: bool) -> Checked<World> {
    let mut world = match has_parity {
        true => covered(seed, machines, |_| {})?,
        false => World::new(seed, machines, 2 * u32::from(machines), Pace::Timed),
    };
    world.parity.is_dear = has_parity.then_some(|_| true);
    world.boot_all();
    world.save_far_ahead().map(|()| world)
}

/// One host or two are paused, killed, cut off or without power, for less time than the work that rests on them has taken.
fn strike_for_a_while(seed: u64) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let (machines, has_parity) = (rng.u16(5..9), rng.u8(..4) > 0);
    let mut world = with_uncovered_save(seed, machines, has_parity)?;
    let mut victims = Vec::from_iter(world.all());
    rng.shuffle(&mut victims);
    victims.truncate(rng.usize(1..3));
    let safe_round = world.reported_safe_point().max(if victims.len() == 1 { world.covered_round() } else { 0 });
    let time = (ROUND * (world.locally_saved_round() - safe_round - 1) as u32).mul_f32(0.3 + 0.7 * rng.f32());
    match rng.u8(..4) {
        0 => victims.iter().for_each(|victim| world.pause(*victim, time)),
        1 => victims.iter().for_each(|victim| world.kill(*victim)),
        2 => victims.iter().for_each(|victim| world.lose_power(*victim)),
        _ => world.partition(&victims),
    }
    world.wait(time)?;
    world.cuts.clear();
    world.finish_with_all_saves()
}

#[test]
fn hosts_that_return_within_the_wait_cost_no_saved_work() {
    assert_pass(0..160, strike_for_a_while);
}

#[test]
fn giving_them_up_sooner_is_caught() {
    plant(Some(Mutation::GiveUpSaves));
    let caught = (0..10).try_for_each(strike_for_a_while);
    plant(None);
    assert!(caught.unwrap_err().contains("went back"));
}

#[test]
fn hosts_that_stay_away_are_waited_for_as_long_as_the_work_took_and_no_restart_is_spent_on_that() {
    for (seed, victims) in [(1, &[2][..]), (2, &[0]), (3, &[1, 2]), (4, &[0, 1])] {
        let mut world = with_uncovered_save(seed, 7, true).unwrap();
        let (saved, since) = (world.locally_saved_round(), world.now);
        let safe_round = if victims.len() == 1 { world.covered_round() } else { world.reported_safe_point() };
        victims.iter().for_each(|victim| world.destroy(*victim));
        assert_eq!(world.next_start(), safe_round);
        let rounds = (world.now - since).div_duration_f32(ROUND) - (saved - safe_round) as f32;
        assert!((-1.0..2.0).contains(&rounds) && world.restarts_told(3).len() == 1, "{rounds}: {}", world.log(3));
    }
}

#[test]
fn the_wait_outlasts_the_restarts_and_knows_the_work_of_earlier_launches() {
    let mut world = with_uncovered_save(1, 7, true).unwrap();
    let (saved, committed) = (world.locally_saved_round(), world.reported_safe_point());
    world.black_out();
    world.config.max_restarts = 2;
    world.boot_all();
    world.next_start();
    world.wait(millis(100)).unwrap();
    let since = world.now;
    [1, 2].into_iter().for_each(|victim| world.destroy(victim));
    assert_eq!(world.next_start(), committed);
    assert!(world.now - since > ROUND * (saved - committed - 1) as u32, "{}", world.log(0));
}

#[test]
fn a_launch_without_hosts_that_hold_saved_work_names_them_and_stops() {
    assert_pass(0..24, |seed| {
        let mut world = with_uncovered_save(seed, 8, seed % 3 > 0)?;
        let (hosts, kept) = (world.config.hosts.clone(), 6 + seed as u16 % 2);
        world.black_out();
        world.config.max_restarts = 2;
        let mut disks = Vec::new();
        match seed / 2 % 3 {
            0 => {}
            1 => world.config.hosts = hosts[..kept.into()].into(),
            _ => {
                // Others take their places, with empty folders.
                let renamed =
                    |(place, name): (u16, &String)| if place < kept { name.clone() } else { format!("new{place}") };
                world.config.hosts = (0..).zip(hosts.iter()).map(renamed).collect();
                for machine in kept..8 {
                    disks.push((machine, world.back_up(machine)));
                    world.destroy(machine);
                    world.boot(machine);
                }
            }
        }
        (0..kept).for_each(|machine| world.boot(machine));
        world.run_until(seconds(10), |world| world.agents.iter().all(Option::is_none))?;
        world.check_saves_are_kept()?;
        world.fail(ErrorKind::Resumable, &["host7"]);
        disks.iter().for_each(|(machine, disk)| world.put_back(*machine, disk, Restore::Snapshot));
        world.config.hosts = hosts;
        world.finish_with_all_saves()
    });
}

impl World {
    /// Launches those of the hosts that are listed and `present`, twice, and then all.
    fn launch_without_holders(&mut self, (listed, present): (usize, u16), named: &str) -> Checked {
        let hosts = self.config.hosts.clone();
        (self.config.hosts, self.config.max_restarts) = (hosts[..listed].into(), 2);
        for _ in 0..2 {
            (0..present).for_each(|machine| self.boot(machine));
            self.run_until(seconds(10), |world| world.agents.iter().all(Option::is_none))?;
            self.check_saves_are_kept()?;
            self.fail(ErrorKind::Resumable, &[named]);
        }
        self.config.hosts = hosts;
        self.finish_with_all_saves()
    }
}

/// Some hosts' first rank is a second copy, and with few ranks some have nothing else. Those show only the commit.
#[test]
fn so_it_does_if_an_attempt_has_resumed_from_that_save() {
    assert_pass(0..8, |seed| {
        let mut world = World::new(seed, 6, [12, 5][seed as usize % 2], Pace::Timed);
        world.boot_all();
        world.save_far_ahead()?;
        world.kill_rank(1);
        world.next_start();
        world.wait(millis(100))?;
        world.black_out();
        world.launch_without_holders(([6, 4][seed as usize / 2 % 2], 4), "host4")
    });
}

#[test]
fn so_it_does_if_it_lists_as_many_folders_but_some_are_outdated() {
    assert_pass(0..4, |seed| {
        let mut world = World::new(seed, 8, 16, Pace::Timed);
        world.work_time = ROUND;
        world.boot_all();
        world.commit_more(1);
        for machine in [0, 2] {
            world.kill(machine);
            world.next_start();
            world.wait(millis(500))?;
        }
        world.save_far_ahead()?;
        world.black_out();
        world.launch_without_holders((6, 6), "host7")
    });
}

#[test]
fn so_it_does_if_an_earlier_release_has_noted_no_holders() {
    assert_pass(0..4, |seed| {
        let mut world = with_uncovered_save(seed, 8, seed % 2 == 0)?;
        world.black_out();
        // The note is the file's last frame.
        world.all().for_each(|it| world.files.lock().unwrap().spoil_end(&folder_of(it).join("local-save")));
        world.launch_without_holders((6, 6), "the rest of its 8")
    });
}

#[test]
fn it_does_not_wait_for_a_host_that_was_lost_before_the_save() {
    assert_pass(0..4, |seed| {
        let mut world = World::new(seed, 7, 14, Pace::Timed);
        world.work_time = ROUND;
        world.boot_all();
        world.commit_more(1);
        world.destroy(6);
        world.next_start();
        world.save_far_ahead()?;
        world.black_out();
        world.destroy(seed as u16);
        world.config.max_restarts = 2;
        (0..6).for_each(|machine| world.boot(machine));
        world.start_from(world.reported_safe_point()).map(drop)
    });
}

#[test]
fn a_stop_does_not_sit_out_that_wait() {
    let mut world = with_uncovered_save(1, 7, true).unwrap();
    (world.config.timeout, world.config.max_restarts) = (600 * TIMEOUT, 2);
    world.black_out();
    world.boot_all();
    world.next_start();
    world.wait(millis(100)).unwrap();
    [1, 2].into_iter().for_each(|victim| world.kill(victim));
    world.wait(seconds(30)).unwrap();
    let awaited = world.agent(0).unwrap().node.directive().waiting.clone();
    assert!(awaited.is_some_and(|it| it.detail.ends_with("waits 600 s in all before it does that work again")));
    world.agent(3).unwrap().node.stop();
    assert!(world.run_until(seconds(2), |world| world.agents.iter().all(Option::is_none)).unwrap());
    world.endings.clear();
    world.finish_with_all_saves().unwrap();
}

#[test]
fn the_user_may_give_that_work_up() {
    let mut world = with_uncovered_save(1, 8, true).unwrap();
    world.black_out();
    world.config.accept_loss = true;
    (0..7).for_each(|machine| world.boot(machine));
    assert_eq!(world.next_start(), world.covered_round());
}

#[test]
fn a_save_that_cannot_be_read_is_left_as_it_is() {
    assert_pass(0..12, |seed| {
        let mut world = with_uncovered_save(seed, 5, seed % 2 == 0)?;
        let files = match seed / 2 % 3 {
            0 => vec![World::data_of(1)],
            1 => vec![World::data_of(1), World::data_of(2)],
            _ => world.all().map(|it| folder_of(it).join("local-save").to_string_lossy().into_owned()).collect(),
        };
        world.black_out();
        files.iter().for_each(|file| world.files.lock().unwrap().fail_reads(file, u32::MAX));
        world.boot_all();
        world.wait(5 * TIMEOUT)?;
        world.check_saves_are_kept()?;
        world.fail(ErrorKind::Resumable, &["could not be read, and may well be whole"]);
        files.iter().for_each(|file| world.files.lock().unwrap().fail_reads(file, 0));
        world.finish_with_all_saves()
    });
}

/// Returns as the attempt without them begins. Each byte that is fetched takes `byte_time`.
fn move_off(seed: u64, slow: &[u16], byte_time: Duration) -> Checked<World> {
    let mut world = covered(seed, 7, |world| (world.config.timeout, world.config.processes) = (30 * TIMEOUT, 42))?;
    world.copying.byte_times = world.all().map(|machine| (machine, byte_time)).collect();
    let strains = Vec::from_iter(slow.iter().map(|machine| (*machine, CPU)));
    while world.began.len() == 1 {
        assert!(world.now < seconds(70), "{}", world.log(0));
        world.strain(millis(200), &strains)?;
    }
    Ok(world)
}

#[test]
fn slow_hosts_hand_their_saves_over_however_long_that_takes() {
    assert_pass(0..4, |seed| {
        let mut world = move_off(seed, &[1, 2], millis(30))?;
        let since = world.now;
        world.next_start();
        assert!(world.now - since > seconds(10), "{}", world.log(0));
        world.copying.byte_times.clear();
        world.finish_with_all_saves()
    });
}

#[test]
fn a_host_that_is_left_out_helps_to_rebuild_one_that_is_lost() {
    assert_pass(0..6, |seed| {
        let mut world = move_off(seed, &[1], Duration::ZERO)?;
        world.parity.is_refused = true;
        world.wait(millis(500))?;
        let covered = world.covered_round();
        world.destroy([0, 2, 3, 5, 6, 2][seed as usize]);
        world.start_from(covered).map(drop)
    });
}

#[test]
fn heirs_that_lack_the_disk_for_a_save_wait_for_its_host() {
    assert_pass(0..8, |seed| {
        let mut world = covered(seed, 5, |_| {})?;
        world.agents.iter_mut().flatten().for_each(|agent| agent.runner.free_bytes = 10);
        world.pause(seed as u16 % 5, seconds(20));
        world.wait(seconds(21))?;
        world.finish_with_all_saves()
    });
}
