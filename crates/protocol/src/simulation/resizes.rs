//! A resize that is hit before the job is known to fit goes on from its provisional commits, and can still be given up.

use hashferry_store::Job;

use super::ranks::LAST_OF_A_TRIAL;
use super::rules::stopped;
use super::world::{World, millis};
use crate::{ErrorKind, Event};

/// The rounds of the provisional commits that have been announced, and those at which attempts have started.
fn rounds(world: &World, is_start: bool) -> impl Iterator<Item = u64> {
    world.events.iter().filter_map(move |(.., event)| match *event {
        Event::Committed { round, is_count: true } if !is_start => Some(round),
        Event::Started { round } if is_start => Some(round),
        _ => None,
    })
}

#[test]
fn a_trial_survives_power_cuts_and_lost_disks_beside_the_old_commit() {
    for seed in 0..48 {
        let mut world = stopped(2 + seed as u16 % 3, |world| world.rng.seed(seed));
        let (old_processes, old_round, machines) = (world.config.processes, world.reported_safe_point(), world.all());
        let processes = if seed % 2 == 0 { old_processes + 3 } else { old_processes - 1 };
        (world.config.processes, world.config.resize) = (processes, true);
        // One disk of two is half of them.
        world.config.take_over = machines.len() == 2;
        let mut saved = 0;
        while saved < LAST_OF_A_TRIAL / 2 {
            world.events.clear();
            world.boot_all();
            assert!(world.run_until(millis(20_000), |world| rounds(world, false).next().is_some()).unwrap());
            assert!(rounds(&world, true).all(|round| round >= saved), "seed {seed} went back behind round {saved}");
            let (moment, victim) = (millis(world.rng.u64(..30)), world.rng.u16(machines.clone()));
            world.wait(moment).unwrap();
            saved = rounds(&world, false).max().unwrap();
            world.black_out();
            if world.rng.bool() {
                world.destroy(victim);
            }
        }
        let is_given_up = seed % 4 < 2 && saved < LAST_OF_A_TRIAL;
        if is_given_up {
            (world.config.processes, world.config.resize) = (old_processes, false);
        }
        let least_round = if is_given_up { old_round } else { saved };
        assert!(world.succeed(None).resumed_from_round >= least_round, "seed {seed}");
    }
}

/// Some machines have sealed their stores by then, and others have not.
#[test]
fn a_trial_survives_a_power_cut_while_its_ranks_move() {
    for seed in 0..120 {
        let mut world = stopped(3, |world| {
            world.rng.seed(seed);
            world.config.shared_storage = true;
        });
        (world.config.processes, world.config.resize) = (world.config.processes + 3, true);
        world.events.clear();
        world.boot_all();
        assert!(world.run_until(millis(20_000), |world| rounds(world, false).next().is_some()).unwrap());
        let saved = rounds(&world, false).max().unwrap();
        world.black_out();

        world.set_machines(4 + seed as u16 % 3);
        world.boot_all();
        let sealed = |world: &World| world.agents.iter().flatten().filter(|agent| agent.runner.is_sealed()).count();
        assert!(world.run_until(millis(20_000), |world| sealed(world) > seed as usize / 3 % 3).unwrap());
        world.black_out();

        world.events.clear();
        world.boot_all();
        assert!(world.run_until(millis(20_000), |world| rounds(world, true).next().is_some()).unwrap());
        assert!(rounds(&world, true).all(|round| round >= saved), "seed {seed} went back behind round {saved}");
        world.succeed(None);
    }
}

/// Cuts the power of a resized job of three machines as soon as one has noted a newer provisional commit than the others.
/// Returns that machine too, and the last round that was announced.
fn with_a_lone_note(seed: u64, shared_storage: bool) -> (World, u16, u64) {
    let noted = |world: &World| -> Vec<_> {
        let runners = world.agents.iter().flatten().map(|agent| &agent.runner);
        runners.map(|runner| runner.standing().save.map(|save| save.new)).collect()
    };
    let mut world = stopped(3, |world| {
        world.rng.seed(seed);
        world.config.shared_storage = shared_storage;
    });
    (world.config.processes, world.config.resize) = (world.config.processes + 3, true);
    world.events.clear();
    world.boot_all();
    assert!(world.run_until(millis(20_000), |world| rounds(world, false).next().is_some()).unwrap());
    let before = noted(&world).into_iter().max().unwrap();
    assert!(world.run_until(millis(20_000), |world| noted(world).iter().any(|new| *new > before)).unwrap());
    let ahead = noted(&world).iter().position(|new| *new > before).unwrap() as u16;
    let saved = rounds(&world, false).max().unwrap();
    world.black_out();
    world.events.clear();
    (world, ahead, saved)
}

/// The others hold the ranks of that commit, and drop those of the one before when they go on from it.
#[test]
fn a_trial_survives_the_loss_of_the_only_machine_that_noted_its_newest_commit() {
    for seed in 0..48 {
        let (mut world, ahead, saved) = with_a_lone_note(seed, seed % 2 == 1);
        world.boot_all();
        assert!(world.run_until(millis(20_000), |world| rounds(world, true).next().is_some()).unwrap());
        world.lose_power(ahead);

        world.events.clear();
        let resumed = world.succeed(Some(ahead)).resumed_from_round;
        assert!(resumed >= saved && !world.was_told("resizing from"), "seed {seed} went back behind round {saved}");
    }
}

/// The same on shared storage, after that machine alone has sealed its store, and so dropped its ranks of the commit before.
/// The others' disks are slow, and the power fails again before they have opened theirs.
fn with_a_lone_seal(seed: u64) -> (World, u16, u64) {
    let (mut world, ahead, saved) = with_a_lone_note(seed, true);
    world.boot_all();
    let is_opening = |world: &World, machine: u16| {
        let mut jobs = world.agents[usize::from(machine)].iter().flat_map(|agent| &agent.jobs);
        jobs.any(|(_, job)| matches!(job, Job::Open { .. }))
    };
    let mut quick: Vec<_> = world.all().filter(|machine| *machine != ahead).collect();
    while !quick.is_empty() {
        let is_any_opening = |world: &World| quick.iter().any(|machine| is_opening(world, *machine));
        assert!(world.run_until(millis(20_000), is_any_opening).unwrap());
        let machine = quick.remove(quick.iter().position(|machine| is_opening(&world, *machine)).unwrap());
        world.hang_disk(machine, millis(1000));
    }
    let is_sealed = |world: &World| world.agents[usize::from(ahead)].as_ref().unwrap().runner.is_sealed();
    assert!(world.run_until(millis(500), is_sealed).unwrap());
    world.black_out();
    world.events.clear();
    (world, ahead, saved)
}

#[test]
fn a_take_over_waits_for_the_machine_that_alone_has_sealed() {
    for seed in 0..48 {
        let (mut world, ahead, saved) = with_a_lone_seal(seed);
        world.config.take_over = true;
        world.all().filter(|machine| *machine != ahead).for_each(|machine| world.boot(machine));
        world.wait(millis(20_000)).unwrap();
        assert!(rounds(&world, true).next().is_none(), "seed {seed}");
        assert!(format!("{:?}", world.events).contains("no other machine holds"), "seed {seed}");
        assert!(world.succeed(None).resumed_from_round >= saved && !world.was_told("resizing from"), "seed {seed}");
    }
}

#[test]
fn a_launch_without_that_machine_in_its_list_finds_the_name_in_its_folder() {
    for seed in 0..48 {
        let (mut world, _, saved) = with_a_lone_seal(seed);
        world.set_machines(2);
        let resumed = world.succeed(None).resumed_from_round;
        assert!(resumed >= saved && !world.was_told("resizing from"), "seed {seed} began again");
    }
}

/// The same, after the others have gone on from the commit before, and dropped their ranks of the one that it names.
fn with_a_dropped_note(seed: u64, shared_storage: bool) -> (World, u16, u64) {
    let (mut world, ahead, saved) = with_a_lone_note(seed, shared_storage);
    world.config.take_over = true;
    world.all().filter(|machine| *machine != ahead).for_each(|machine| world.boot(machine));
    assert!(world.run_until(millis(60_000), |world| rounds(world, true).next().is_some()).unwrap());
    assert!(!world.was_told("resizing from"));
    world.black_out();
    world.events.clear();
    (world, ahead, saved)
}

#[test]
fn a_trial_survives_the_return_of_that_machine() {
    for seed in 0..48 {
        let (mut world, _, saved) = with_a_dropped_note(seed, seed >= 24);
        let resumed = world.succeed(None).resumed_from_round;
        assert!(resumed >= saved && !world.was_told("resizing from"), "seed {seed} began again");
    }
}

#[test]
fn a_trial_survives_a_move_to_one_machine_beside_a_dropped_note() {
    for seed in 0..48 {
        let (mut world, ahead, saved) = with_a_dropped_note(seed, true);
        // Only its own file is read.
        if ahead != 0 {
            world.set_machines(1);
            let resumed = world.succeed(None).resumed_from_round;
            assert!(resumed >= saved && !world.was_told("resizing from"), "seed {seed} began again");
        }
    }
}

#[test]
fn a_take_over_does_not_wait_for_the_commit_that_it_names() {
    for seed in 0..48 {
        let (mut world, ahead, saved) = with_a_dropped_note(seed, seed >= 24);
        let resumed = world.succeed(Some((ahead + 1 + seed as u16 % 2) % 3)).resumed_from_round;
        assert!(resumed >= saved && !world.was_told("resizing from"), "seed {seed} began again");
    }
}

#[test]
fn the_old_commit_outlasts_a_power_cut_while_that_one_is_passed_over() {
    for seed in 0..48 {
        let (mut world, ..) = with_a_dropped_note(seed, seed % 2 == 1);
        let old_round = world.reported_safe_point();
        world.boot_all();
        let (victim, changes) = (world.rng.u16(..3), world.rng.u64(..24));
        world.light_fuse(victim, changes, true);
        let is_hit = |world: &World| world.agents.iter().any(Option::is_none) || rounds(world, true).next().is_some();
        assert!(world.run_until(millis(20_000), is_hit).unwrap());
        world.black_out();
        // Shared storage has one copy.
        if !world.config.shared_storage {
            world.destroy(seed as u16 % 3);
        }
        (world.config.processes, world.config.resize) = (world.config.processes - 3, false);
        assert!(world.succeed(None).resumed_from_round >= old_round, "seed {seed}");
    }
}

/// A job of five machines that has grown from 6 ranks to 15, and has made a provisional commit.
fn grown(seed: u64) -> World {
    let mut world = stopped(5, |world| {
        world.rng.seed(seed);
        world.config.processes = 6;
    });
    (world.config.processes, world.config.resize) = (15, true);
    world.events.clear();
    world.boot_all();
    assert!(world.run_until(millis(20_000), |world| rounds(world, false).next().is_some()).unwrap());
    world
}

/// The other three are a majority, and hold all of the old commit.
#[test]
fn a_trial_waits_for_a_pair_of_machines_that_is_away() {
    for seed in 0..12 {
        let mut world = grown(seed);
        world.kill(1);
        world.kill(3);
        world.wait(millis(50)).unwrap();
        world.events.clear();
        world.wait(millis(20_000)).unwrap();
        world.succeed(None);
        assert!(!world.was_told("resizing from"), "seed {seed} began again");
    }
}

#[test]
fn a_trial_that_was_given_up_does_not_hold_up_a_take_over() {
    for seed in 0..12 {
        let mut world = grown(seed);
        world.black_out();
        world.config.processes = 10;
        world.events.clear();
        world.boot_all();
        assert!(world.run_until(millis(20_000), |world| rounds(world, true).next().is_some()).unwrap());
        world.black_out();
        world.config.processes = 15;
        world.succeed(Some(3));
    }
}

#[test]
fn nor_does_it_if_a_machine_that_was_away_meanwhile_still_has_its_ranks() {
    for seed in 0..12 {
        let mut world = grown(seed);
        world.black_out();
        (world.config.processes, world.config.take_over) = (10, true);
        world.events.clear();
        (0..4).for_each(|machine| world.boot(machine));
        assert!(world.run_until(millis(60_000), |world| rounds(world, true).next().is_some()).unwrap());
        world.black_out();
        world.config.processes = 15;
        world.succeed(Some(3));
    }
}

/// A machine that was taken over names an earlier commit, which may well be whole among those that are there.
#[test]
fn a_trial_does_not_go_back_to_an_earlier_commit_while_a_pair_is_away() {
    for seed in 0..60 {
        let mut world = grown(seed);
        let (late, first) = (seed as u16 % 5, rounds(&world, false).max().unwrap());
        world.lose_power(late);
        assert!(world.run_until(millis(20_000), |world| rounds(world, false).max() > Some(first + 2)).unwrap());
        let saved = rounds(&world, false).max().unwrap();
        world.black_out();

        let others: Vec<_> = world.all().filter(|machine| *machine != late).collect();
        let pair = [0, 1 + seed as usize / 20].map(|place| others[(seed as usize / 5 + place) % 4]);
        world.config.take_over = true;
        world.events.clear();
        world.all().filter(|machine| !pair.contains(machine)).for_each(|machine| world.boot(machine));
        world.wait(millis(10_000)).unwrap();
        world.succeed(None);
        assert!(rounds(&world, true).all(|round| round >= saved), "seed {seed} went back behind round {saved}");
    }
}

/// A stopped job that has made a provisional commit, with that commit's round and the data files that the resize has made.
fn with_saved_work(machines: u16) -> (World, u64, Vec<String>) {
    let mut world = stopped(machines, |_| {});
    let old_files = world.files.lock().unwrap().contents();
    (world.config.processes, world.config.resize) = (world.config.processes + 3, true);
    world.events.clear();
    world.boot_all();
    assert!(world.run_until(millis(20_000), |world| rounds(world, false).next().is_some()).unwrap());
    let saved = rounds(&world, false).max().unwrap();
    world.black_out();
    world.events.clear();
    let files = world.files.lock().unwrap().contents();
    let new_files = files.keys().filter(|path| !old_files.contains_key(*path)).map(|path| path.display().to_string());
    (world, saved, new_files.filter(|path| path.contains("/data")).collect())
}

fn fail_reads(world: &World, files: &[String], count: u32) {
    files.iter().for_each(|file| world.files.lock().unwrap().fail_reads(file, count));
}

#[test]
fn a_trial_that_cannot_be_read_is_not_given_up() {
    for machines in 1..4 {
        let (mut world, saved, files) = with_saved_work(machines);
        fail_reads(&world, &files, u32::MAX);
        world.boot_all();
        world.fail(ErrorKind::Resumable, &["could not be read", "/data-", "`provisional`"]);
        fail_reads(&world, &files, 0);
        assert!(world.succeed(None).resumed_from_round >= saved && !world.was_told("resizing from"));
    }
}

#[test]
fn nor_is_one_whose_name_cannot_be_read() {
    for (machines, unread) in [(1, 1), (2, 2), (3, 2)] {
        let (mut world, saved, _) = with_saved_work(machines);
        fail_reads(&world, &names(unread), u32::MAX);
        world.boot_all();
        world.fail(ErrorKind::Resumable, &["could not be read", "machine-0/provisional", "by removing"]);
        fail_reads(&world, &names(unread), 0);
        assert!(world.succeed(None).resumed_from_round >= saved && !world.was_told("resizing from"));
    }
}

fn names(machines: u16) -> Vec<String> {
    (0..machines).map(|machine| format!("job/machine-{machine}/provisional")).collect()
}

#[test]
fn the_other_machines_stand_in_for_a_name_that_cannot_be_read() {
    for machines in 2..4 {
        let (mut world, saved, _) = with_saved_work(machines);
        fail_reads(&world, &names(1), u32::MAX);
        world.boot_all();
        assert!(world.verdict().unwrap().unwrap().resumed_from_round >= saved && !world.was_told("resizing from"));
    }
}

/// Machines 0 and 1 of three have saved a resize's work while machine 2 was away. Returns the round of that too.
fn with_a_missed_save(seed: u64) -> (World, u64) {
    let mut world = stopped(3, |world| world.rng.seed(seed));
    (world.config.processes, world.config.resize, world.config.take_over) = (world.config.processes + 3, true, true);
    world.events.clear();
    (0..2).for_each(|machine| world.boot(machine));
    assert!(world.run_until(millis(60_000), |world| rounds(world, false).next().is_some()).unwrap());
    let saved = rounds(&world, false).max().unwrap();
    world.black_out();
    world.config.take_over = false;
    world.events.clear();
    (world, saved)
}

/// Leaves machine 2 with the newest record, before it has been told the name.
fn cut_power_as_it_returns(world: &mut World) {
    world.boot_all();
    let record = |world: &World| world.agents[2].as_ref().unwrap().runner.standing().record;
    let before = record(world);
    assert!(world.run_until(millis(20_000), |world| record(world) != before).unwrap());
    world.black_out();
}

#[test]
fn a_machine_that_missed_the_save_does_not_stand_in() {
    for seed in 0..16 {
        let (mut world, saved) = with_a_missed_save(seed);
        if seed % 2 == 1 {
            cut_power_as_it_returns(&mut world);
        }
        world.destroy(0);
        fail_reads(&world, &names(2), u32::MAX);
        world.boot_all();
        world.fail(ErrorKind::Resumable, &["could not be read", "machine-1/provisional"]);
        fail_reads(&world, &names(2), 0);
        assert!(world.succeed(None).resumed_from_round >= saved && !world.was_told("resizing from"), "seed {seed}");
    }
}

#[test]
fn one_that_saw_the_save_stands_in_beside_one_that_missed_it() {
    let (mut world, saved) = with_a_missed_save(0);
    fail_reads(&world, &names(1), u32::MAX);
    world.boot_all();
    assert!(world.verdict().unwrap().unwrap().resumed_from_round >= saved && !world.was_told("resizing from"));
}

#[test]
fn nor_does_one_that_returns_with_an_earlier_name() {
    let (mut world, first, _) = with_saved_work(3);
    world.config.take_over = true;
    (0..2).for_each(|machine| world.boot(machine));
    assert!(world.run_until(millis(60_000), |world| rounds(world, false).max() > Some(first + 2)).unwrap());
    let saved = rounds(&world, false).max().unwrap();
    world.black_out();
    world.config.take_over = false;
    cut_power_as_it_returns(&mut world);
    world.destroy(0);
    fail_reads(&world, &names(2), u32::MAX);
    world.events.clear();
    world.boot_all();
    world.fail(ErrorKind::Resumable, &["could not be read", "machine-1/provisional"]);
    fail_reads(&world, &names(2), 0);
    assert!(world.succeed(None).resumed_from_round >= saved && !world.was_told("resizing from"));
}

/// A failed listing leaves an agent in the same doubt about a file that is not there.
#[test]
fn an_unread_name_that_is_not_there_does_not_fail_the_commit() {
    let (mut world, ..) = with_saved_work(1);
    fail_reads(&world, &names(1), u32::MAX);
    (world.config.processes, world.config.resize) = (world.config.processes - 3, false);
    world.boot_all();
    world.files.lock().unwrap().purge(&names(1)[0]);
    assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8);
    assert_eq!(rounds(&world, true).count(), 1, "the job was started again");
}

#[test]
fn the_others_stand_in_after_an_attempt_that_saved_nothing() {
    let (mut world, saved, _) = with_saved_work(3);
    world.events.clear();
    world.boot_all();
    assert!(world.run_until(millis(20_000), |world| rounds(world, true).next().is_some()).unwrap());
    world.black_out();
    fail_reads(&world, &names(1), u32::MAX);
    world.boot_all();
    assert!(world.verdict().unwrap().unwrap().resumed_from_round >= saved && !world.was_told("resizing from"));
}

#[test]
fn a_launch_at_the_old_p_needs_no_such_name() {
    let (mut world, ..) = with_saved_work(1);
    fail_reads(&world, &names(1), u32::MAX);
    (world.config.processes, world.config.resize) = (world.config.processes - 3, false);
    world.boot_all();
    assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8);
    assert!(world.files.lock().unwrap().contents().keys().all(|path| !path.ends_with("provisional")));
}

#[test]
fn a_trial_that_is_damaged_or_whose_name_is_removed_begins_again() {
    for way in 0..3 {
        let (mut world, _, files) = with_saved_work(1);
        match way {
            0 => files.iter().for_each(|file| world.files.lock().unwrap().ruin(file)),
            1 => world.files.lock().unwrap().ruin("job/machine-0/provisional"),
            _ => {
                fail_reads(&world, &files, u32::MAX);
                world.files.lock().unwrap().purge("job/machine-0/provisional");
            }
        }
        world.succeed(None);
        assert!(world.was_told("resizing from"), "way {way}");
    }
}

#[test]
fn one_copy_of_a_trial_that_can_be_read_is_enough() {
    let (mut world, saved, mut files) = with_saved_work(3);
    files.retain(|file| file.contains("machine-1"));
    fail_reads(&world, &files, u32::MAX);
    assert!(world.succeed(None).resumed_from_round >= saved && !world.was_told("resizing from"));
}

#[test]
fn a_full_disk_hands_over_the_work_of_an_unfinished_resize() {
    let mut world = stopped(6, |world| world.config.max_restarts = 3);
    (world.config.processes, world.config.resize) = (15, true);
    world.boot_all();
    let has_saved =
        |world: &World| world.events.iter().any(|it| matches!(it.2, Event::Committed { is_count: true, .. }));
    assert!(world.run_until(millis(20_000), has_saved).unwrap());
    world.fill_disk(1);
    world.destroy(4);
    world.events.clear();
    world.verdict().unwrap().unwrap();
    assert!(world.was_told("hands over") && !world.was_told("resizing from"));
}
