//! Reads that fail, files that vanish or were never synced, and how far `--accept-loss` goes back.

use super::rules::{running, stopped};
use super::world::{TIMEOUT, World, folder_of, millis};
use crate::{ErrorKind, OnlyCopy, Pace};

fn fail_reads(world: &World, start: &str, count: u32) {
    world.files.lock().unwrap().fail_reads(start, count);
}

#[test]
fn one_failed_read_is_tried_again() {
    let mut world = stopped(1, |_| {});
    fail_reads(&world, "job/machine-0/", 1);
    assert!(world.succeed(None).resumed_from_round >= 8);
}

#[test]
fn a_commit_that_cannot_be_read_is_never_given_up() {
    for file in ["job/machine-0/data", "job/machine-0/index"] {
        let mut world = stopped(1, |world| world.config.accept_loss = true);
        fail_reads(&world, file, u32::MAX);
        world.boot_all();
        world.fail(ErrorKind::Resumable, &["could not be read", file]);
        fail_reads(&world, file, 0);
        assert!(world.succeed(None).resumed_from_round >= 8);
    }
}

#[test]
fn a_copy_that_cannot_be_read_is_made_anew_from_the_other() {
    let mut world = stopped(2, |_| {});
    fail_reads(&world, "job/machine-0/index", u32::MAX);
    world.boot_all();
    world.commit_more(4);
    assert!(world.was_told("on host0, job/machine-0/index"));
    world.destroy(1);
    assert!(world.succeed(None).resumed_from_round >= 12);
}

#[test]
fn one_slot_of_a_ledger_is_enough() {
    let mut world = stopped(2, |_| {});
    // All tries of the first slot.
    fail_reads(&world, "job/machine-1/ledger", 3);
    assert!(world.succeed(None).resumed_from_round >= 8);
}

/// After a power cut, the other slot may be a commit behind.
#[test]
fn a_slot_that_cannot_be_read_undoes_no_commit() {
    // Whether the first slot is the one ahead changes with each commit.
    for (machines, unread, more) in (0..4).flat_map(|more| [(1, 1, more), (2, 1, more), (2, 2, more)]) {
        let mut world = running(machines, |world| world.rng.seed(more));
        world.commit_more(more);
        world.black_out();
        let reported = world.reported_safe_point();
        (0..unread).for_each(|machine| fail_reads(&world, &format!("job/machine-{machine}/ledger"), 3));
        let resumed = world.succeed(None).resumed_from_round;
        assert!(resumed >= reported, "{unread} of {machines} went back from round {reported} to {resumed}");
    }
}

#[test]
fn unread_slots_stop_a_launch_unless_half_of_the_folders_are_sound() {
    for (machines, unread) in [(1, 1), (2, 2), (3, 1), (3, 2), (3, 3)] {
        let mut world = stopped(machines, |world| world.config.accept_loss = true);
        let before = world.files.lock().unwrap().contents();
        (0..unread).for_each(|machine| fail_reads(&world, &format!("job/machine-{machine}/ledger"), 3));
        world.boot_all();
        if 2 * unread > machines {
            world.fail(ErrorKind::Resumable, &["could not be read", "job/machine-0/ledger"]);
            assert!(before == world.files.lock().unwrap().contents());
        } else {
            world.commit_more(1);
        }
        assert!(world.succeed(None).resumed_from_round >= 8 && !world.was_told("is undone"));
    }
}

/// The promise has replaced the ledger with the slot that was read, and the record of the other folder has yet to come.
#[test]
fn what_is_left_of_such_a_ledger_has_no_vote_until_it_has_caught_up() {
    let mut world = stopped(2, |world| world.config.take_over = true);
    let ledger = |world: &World| world.files.lock().unwrap().contents()[&folder_of(0).join("ledger")].clone();
    let before = ledger(&world);
    fail_reads(&world, "job/machine-0/ledger", 3);
    world.boot_all();
    assert!(world.run_until(super::world::millis(5000), |world| ledger(world) != before).unwrap());
    world.black_out();
    world.destroy(1);
    world.boot_all();
    world.fail(ErrorKind::Failed, &["--accept-loss"]);
}

#[test]
fn nor_does_a_take_over_trust_one() {
    let mut world = stopped(3, |world| (world.config.take_over, world.config.max_restarts) = (true, 2));
    fail_reads(&world, "job/machine-0/ledger", 3);
    [0, 1].into_iter().for_each(|machine| world.boot(machine));
    world.fail(ErrorKind::Resumable, &["host2", "job/machine-0/ledger"]);
}

#[test]
fn accepting_a_loss_keeps_the_newest_cut_that_is_whole() {
    let mut went_back = 0;
    for seed in 0..20 {
        let mut world = stopped(1, |world| world.rng.seed(seed));
        // A fresh index, so that no tidy-up has folded the cuts away.
        world.boot_all();
        world.commit_more(1);
        let (before, index) = (world.reported_safe_point(), folder_of(0).join("index"));
        let start = world.files.lock().unwrap().contents()[&index].clone();
        world.commit_more(1);
        world.black_out();
        if !world.files.lock().unwrap().contents()[&index].starts_with(&start) {
            continue;
        }
        world.files.lock().unwrap().spoil_end(&index);
        world.config.accept_loss = true;
        world.oracle.forget();
        assert!(world.succeed(None).resumed_from_round >= before, "seed {seed}");
        went_back += u32::from(world.was_told("going back to round"));
    }
    assert!(went_back > 0);
}

#[test]
fn an_inherited_folder_without_a_ledger_still_gives_its_ranks() {
    let mut world = stopped(4, |world| world.config.shared_storage = true);
    world.files.lock().unwrap().purge("job/machine-3/ledger");
    world.config.hosts = world.config.hosts[..2].into();
    world.agents.truncate(2);
    assert!(world.succeed(None).resumed_from_round >= 8);
}

#[test]
fn a_power_cut_while_an_inherited_folder_is_emptied_passes_for_no_damage() {
    for seed in 0..40 {
        let mut world = stopped(2, |world| {
            world.rng.seed(seed);
            world.config.shared_storage = true;
        });
        world.set_machines(1);
        world.boot_all();
        world.commit_more(1);
        world.light_fuse(0, seed % 8, true);
        assert!(world.run_until(super::world::millis(5000), |world| world.agents[0].is_none()).unwrap());
        world.files.lock().unwrap().lose_power(&folder_of(1), &mut world.rng);
        world.events.clear();
        assert!(world.succeed(None).resumed_from_round >= 9, "seed {seed}");
        assert!(!world.was_told("machine-1/data"), "seed {seed} tells of a missing file");
    }
}

#[test]
fn commits_on_files_that_nobody_had_synced_outlast_the_power() {
    for seed in 0..20 {
        let mut world = stopped(1, |world| world.rng.seed(seed));
        world.files.lock().unwrap().forget_syncs(&folder_of(0));
        world.boot_all();
        world.commit_more(1);
        world.black_out();
        assert!(world.succeed(None).resumed_from_round >= 9, "seed {seed}");
    }
}

#[test]
fn files_that_are_purged_under_an_agent_are_put_back() {
    for (seed, file) in (0..20).zip(["job/machine-0/data", "job/machine-0/index"].into_iter().cycle()) {
        let mut world = running(1, |world| world.rng.seed(seed));
        world.files.lock().unwrap().purge(file);
        world.commit_more(1);
        world.black_out();
        assert!(world.succeed(None).resumed_from_round >= 9, "seed {seed}");
    }
}

#[test]
fn an_epoch_that_comes_twice_leaves_the_files_of_the_first_alone() {
    let mut world = stopped(2, |_| {});
    let ledgers =
        |world: &World| [0, 1].map(|machine| world.files.lock().unwrap().back_up(&folder_of(machine).join("ledger")));
    let old = ledgers(&world);
    // Machine 1 fetches its ranks into files of the next epoch, and no commit follows.
    world.files.lock().unwrap().purge("job/machine-1/data");
    world.boot_all();
    let has_started = |world: &World| {
        world.agents.iter().flatten().all(|agent| agent.crew.iter().any(|crew| crew.ranks[0].passed > 0))
    };
    assert!(world.run_until(super::world::millis(5000), has_started).unwrap());
    world.black_out();
    for (machine, ledger) in (0..).zip(&old) {
        world.files.lock().unwrap().put_back(
            &folder_of(machine).join("ledger"),
            ledger,
            super::disk::Restore::Snapshot,
        );
        // It would give the old ledger away.
        world.files.lock().unwrap().purge(&format!("job/machine-{machine}/ledger-writes"));
    }
    world.boot_all();
    world.commit_more(1);
    world.black_out();
    world.destroy(0);
    assert!(world.succeed(None).resumed_from_round >= 9);
}

#[test]
fn a_loss_after_a_take_over_names_the_folders_that_are_gone() {
    let mut world = running(5, |_| {});
    world.lose_power(0);
    world.commit_more(4);
    world.black_out();
    [2, 4].into_iter().for_each(|machine| world.destroy(machine));
    world.boot_all();
    world.fail(ErrorKind::Failed, &["(look in job/machine-2 on host2 and job/machine-4 on host4)"]);
}

#[test]
fn accepting_the_loss_of_the_only_ledger_says_that_the_job_begins_again() {
    let mut world = stopped(1, |world| world.config.accept_loss = true);
    world.files.lock().unwrap().purge("job/machine-0/ledger");
    world.oracle.forget();
    assert_eq!(world.succeed(None).resumed_from_round, 0);
    assert!(world.was_told("ledger is missing or damaged; going back to round 0"));
}

#[test]
fn a_ruined_data_file_goes_once_its_ranks_are_fetched_again() {
    let mut world = stopped(2, |_| {});
    world.files.lock().unwrap().ruin("job/machine-0/data");
    let mut ruined = world.files.lock().unwrap().contents();
    ruined.retain(|path, _| path.to_string_lossy().starts_with("job/machine-0/data"));
    world.succeed(None);
    let left = world.files.lock().unwrap().contents();
    assert!(!ruined.is_empty() && ruined.keys().all(|path| !left.contains_key(path)));
}

#[test]
fn a_job_ends_only_after_a_last_look_at_every_only_copy() {
    for is_damaged in [false, true] {
        let mut world = World::new(1, 3, 3, Pace::Timed);
        world.boot_all();
        world.wait(millis(500)).unwrap();
        world.view(2).unwrap().only_copy = Some(OnlyCopy::default());
        let looks = |world: &World| world.agents[2].as_ref().map(|it| it.node.directive().commits.mending.looks);
        assert!(world.run_until(600 * TIMEOUT, |world| looks(world) != Some(0)).unwrap());
        world.wait(TIMEOUT / 2).unwrap();
        assert!(world.endings.is_empty(), "{:?}", world.endings);
        world.view(2).unwrap().only_copy = Some(OnlyCopy { looks: 1, lost_files: 1, is_damaged });
        let damage = world.succeed(None).damage;
        assert_eq!(damage.is_some_and(|damage| damage.contains("job/machine-2")), is_damaged);
    }
}

#[test]
fn a_stop_of_waiting_ranks_waits_until_every_only_copy_is_whole() {
    let mut world = World::new(1, 3, 3, Pace::Interval(600 * TIMEOUT));
    world.boot_all();
    world.wait(5 * TIMEOUT).unwrap();
    world.view(0).unwrap().is_idle = true;
    world.view(2).unwrap().only_copy = Some(OnlyCopy::default());
    world.agent(0).unwrap().node.stop();
    for (lost_files, is_damaged) in [(0, true), (2, false)] {
        world.wait(TIMEOUT / 2).unwrap();
        assert!(world.endings.is_empty(), "{:?}", world.endings);
        let asked = world.agent(2).unwrap().node.directive().commits.mending;
        assert_eq!((asked.looks, asked.lost_files), (1, lost_files));
        world.view(2).unwrap().only_copy = Some(OnlyCopy { looks: 1, lost_files: 2, is_damaged });
    }
    world.fail(ErrorKind::Resumable, &["stopped on a signal"]);
}
