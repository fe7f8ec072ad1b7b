//! What is reported as covered outlasts one host of each set at every moment, and no stop or drain makes copies that the
//! disks have no room for.

use hashferry_store::Job;

use super::parity::covered;
use super::schedules::assert_pass;
use super::slowness::seconds;
use super::world::{Checked, TIMEOUT, World, folder_of, millis};
use crate::mutation::{Mutation, plant};
use crate::{ErrorKind, Event};

impl World {
    fn sets(&self) -> Vec<Vec<u16>> {
        self.all().find_map(|machine| self.layout(machine)).expect("an attempt is under way").parity_sets()
    }

    fn covers_told_since(&self, seen_events: usize) -> usize {
        let told = self.events[seen_events..].iter().filter(|(_, machine, _)| *machine == 0);
        told.filter(|(.., it)| matches!(it, Event::Notice(it) if it.starts_with("parity covers"))).count()
    }

    /// Returns once every host has said so.
    fn restart(&mut self) -> Checked<u64> {
        let round = self.next_start();
        self.wait(millis(100)).map(|()| round)
    }
}

/// The victims include two buddies, wherever those are of different sets. They come back empty, or not at all.
#[test]
fn one_host_of_each_set_may_be_lost_whoever_keeps_whose_copies() {
    assert_pass(0..48, |seed| {
        let mut world = covered(seed, [10, 11, 14, 18][seed as usize % 4], |_| {})?;
        let (covered, mut sets) = (world.covered_round(), world.sets());
        let first = world.rng.u16(world.all());
        let buddy = world.layout(first).and_then(|layout| layout.buddy(first)).expect("it runs ranks");
        world.rng.shuffle(&mut sets);
        let victim = |set: &Vec<u16>| [first, buddy].into_iter().find(|it| set.contains(it)).unwrap_or(set[0]);
        sets.iter().map(victim).for_each(|victim| world.destroy(victim));
        (seed / 4 % 2 == 0).then(|| world.boot_all());
        let round = world.start_from(covered)?;
        // It must resume again, and then give every rank its two copies of a commit.
        world.wait(millis(100))?;
        world.kill_rank(world.all().find(|it| world.agents[usize::from(*it)].is_some()).expect("most are left"));
        world.start_from(round)?;
        world.finish_build(None)?;
        world.black_out();
        world.destroy(first);
        world.endings.clear();
        world.finish_build(None)
    });
}

/// The disks have no room for second copies, the ranks are slow to restore, and a renewal takes several rounds.
fn tight(seed: u64, machines: u16) -> Checked<World> {
    let mut world = covered(seed, machines, |_| {})?;
    (world.parity.is_disk_tight, world.parity.restore_time) = (true, 2 * TIMEOUT);
    (world.parity.step_time, world.work_time) = (millis(900), seconds(2));
    world.wait(seconds(4)).map(|()| world)
}

fn drain_and_lose_a_host(seed: u64) -> Checked {
    let mut world = tight(seed, 6)?;
    let (committed, leaver) = (world.reported_safe_point(), seed as u16 % 6);
    world.agent(leaver).expect("it lives").node.ask_to_leave();
    assert!(world.run_until(seconds(60), |world| !world.farewells.is_empty())?, "{}", world.log(0));
    assert_eq!(world.farewells, [(leaver, Ok(()))]);
    if world.reported_safe_point() > committed {
        return Err("it made second copies".into());
    }
    let covered = world.covered_round();
    world.wait(millis(20))?;
    [leaver, (leaver + 1 + seed as u16 / 6 % 2) % 6].into_iter().for_each(|machine| world.destroy(machine));
    world.start_from(covered).map(drop)
}

#[test]
fn a_drained_host_goes_once_the_others_have_parity_and_they_make_no_second_copies() {
    assert_pass(0..12, drain_and_lose_a_host);
}

#[test]
fn letting_it_go_sooner_is_caught() {
    plant(Some(Mutation::LetGoUncovered));
    let caught = (0..6).try_for_each(drain_and_lose_a_host);
    plant(None);
    assert!(caught.unwrap_err().contains("went back"));
}

#[test]
fn a_drain_is_refused_if_the_others_could_have_neither_parity_nor_second_copies() {
    assert_pass(0..3, |seed| {
        let mut world = tight(seed, 3)?;
        let committed = world.reported_safe_point();
        world.agent(seed as u16).expect("it lives").node.ask_to_leave();
        world.run_until(seconds(60), |world| !world.farewells.is_empty())?;
        assert!(matches!(&world.farewells[..], [(_, Err(why))] if why.contains("disk")), "{}", world.log(0));
        assert_eq!(world.reported_safe_point(), committed);
        world.finish_with_all_saves()
    });
}

#[test]
fn a_stop_costs_one_save_and_its_parity_even_within_a_restart() {
    assert_pass(0..16, |seed| {
        let mut world = tight(seed, 5)?;
        world.config.timeout = 30 * TIMEOUT;
        world.black_out();
        world.boot_all();
        world.restart()?;
        world.wait(seconds(seed))?;
        let (committed, seen) = (world.reported_safe_point(), world.events.len());
        world.agent(1).expect("it lives").node.stop();
        let error = world.fail(ErrorKind::Resumable, &["signal"]);
        let saved = world.locally_saved_round();
        assert!(error.message.ends_with(&format!("round {saved} saved with parity")), "{error}: {}", world.log(0));
        assert!(world.covers_told_since(seen) <= 2 && world.reported_safe_point() == committed, "{}", world.log(0));
        world.destroy(seed as u16 % 5);
        world.boot_all();
        world.start_from(saved).map(drop)
    });
}

#[test]
fn parity_that_one_host_has_given_up_counts_no_more_and_is_made_again() {
    assert_pass(0..8, |seed| {
        let mut world = covered(seed, 5, |world| world.config.timeout = 60 * TIMEOUT)?;
        world.parity.is_dear = Some(|_| true);
        let (covered, victim) = (world.covered_round(), [2, 0][seed as usize % 2]);
        let epoch = *world.began.keys().last().expect("it runs");
        world.parity.is_refused = seed < 4;
        world.act(1, crate::Action::Disk(epoch, Job::GiveUpCovers))?;
        world.wait(millis(500))?;
        if world.parity.is_refused {
            world.pause(victim, seconds(6));
            world.wait(seconds(8))?;
            assert_eq!(world.began.len(), 1, "{}", world.log(1));
            return world.finish_with_all_saves();
        }
        world.destroy(victim);
        world.start_from(covered).map(drop)
    });
}

/// The damaged bytes are parity, which no rank reads and no renewal sends again.
fn spoil_parity(seed: u64) -> Checked<World> {
    let world = covered(seed, 4, |world| world.copying.plan_bytes = 3000)?;
    // A plan of host 0 and one of host 2 go into this host's parity.
    let others = super::ranks::plan_byte(0) ^ super::ranks::plan_byte(4);
    let before = world.files.lock().unwrap().contents();
    world.files.lock().unwrap().spoil_run(&folder_of(1), others);
    assert!(before != world.files.lock().unwrap().contents());
    Ok(world)
}

#[test]
fn a_restart_or_a_scrub_finds_damaged_parity_and_has_it_made_again() {
    assert_pass(0..6, |seed| {
        let mut world = spoil_parity(seed)?;
        match seed < 3 {
            true => world.kill_rank(3),
            false => assert!(world.scrub(1)),
        }
        let round = world.restart()?;
        let covered = world.cover(round + 1)?;
        assert!(!world.was_told("rebuilding"), "a rank was damaged");
        world.wait(millis(100))?;
        world.destroy([0, 2, 3][seed as usize % 3]);
        world.start_from(covered).map(drop)
    });
}

/// Power fails while only one host has yet to store a cover, or to hear that all have. Any host may then be lost.
#[test]
fn power_cuts_within_renewals_never_cost_the_last_whole_parity() {
    assert_pass(0..40, |seed| {
        let mut world = covered(seed, 5, |_| {})?;
        let covers_of = |world: &World, machine: u16| {
            world.agents[usize::from(machine)].as_ref().map_or(Vec::new(), |it| it.runner.standing().covered_saves)
        };
        let (stale, slow) = (1, 2);
        assert!(world.run_until(seconds(20), |world| covers_of(world, stale).len() == 1)?);
        assert!(world.run_until(seconds(20), |world| covers_of(world, stale).len() == 2)?);
        world.wait(millis(3))?;
        world.pause(stale, seconds(1));
        world.wait(millis(100))?;
        for _ in 0..2 + seed % 3 {
            world.black_out();
            world.boot_all();
            world.restart()?;
            let newest = covers_of(&world, stale).pop();
            let is_sealing = |world: &World| {
                world.agents[slow]
                    .as_ref()
                    .is_some_and(|it| it.jobs.iter().any(|job| matches!(job.1, Job::SealCover(_))))
            };
            assert!(world.run_until(seconds(20), is_sealing)?);
            world.hang_disk(slow as u16, seconds(1));
            world.run_until(millis(500), |world| covers_of(world, stale).pop() > newest)?;
        }
        assert!(world.all().all(|machine| covers_of(&world, machine).len() <= 3));
        let covered = world.covered_round();
        world.black_out();
        world.destroy([0, 3, 4][seed as usize / 3 % 3]);
        world.boot_all();
        world.start_from(covered).map(drop)
    });
}

#[test]
fn joiners_that_become_half_of_a_list_with_racks_do_not_end_its_parity() {
    assert_pass(0..4, |seed| {
        let mut world = covered(seed, 4, |world| {
            (world.config.processes, world.config.arrangement.racks) = (16, (0..4).collect());
        })?;
        (0..4).for_each(|_| _ = world.join(crate::Role::Any));
        let has_grown =
            |world: &World| world.layout(0).is_some_and(|it| (0..8).all(|host| !it.ranks_of(host).is_empty()));
        assert!(world.pass_until(seconds(120), has_grown)?, "{}", world.log(0));
        assert_eq!(world.sets().concat().len(), 8);
        let seen = world.events.len();
        assert!(world.pass_until(seconds(60), |world| world.covers_told_since(seen) > 1)?, "{}", world.log(0));
        let covered = world.covered_round();
        world.destroy(4 + seed as u16);
        world.start_from(covered).map(drop)
    });
}
