//! Folders that are put back from a backup.

use super::disk::Restore;
use super::rules::{running, stopped};
use super::world::{TIMEOUT, World, millis};
use crate::ErrorKind;
use crate::mutation::{Mutation, plant};

const COPIES: [Restore; 2] = [Restore::CopyAll, Restore::CopyChanged];

/// Machine 2 misses some commits. Then all stop, and machine 1's folder goes back to before those.
fn only_machine_zero_knows(how: Restore) -> World {
    one_misses_and_one_goes_back(3, how)
}

fn one_misses_and_one_goes_back(machines: u16, how: Restore) -> World {
    let mut world = running(machines, |world| world.config.max_restarts = 3);
    let backup = world.back_up(1);
    world.lose_power(2);
    world.commit_more(6);
    world.black_out();
    world.put_back(1, &backup, how);
    world
}

/// The same on five machines, so that the four others are enough for a launch.
fn two_miss_and_two_go_back(how: Restore) -> World {
    let mut world = running(5, |world| world.config.max_restarts = 3);
    let backups = [1, 2].map(|machine| (machine, world.back_up(machine)));
    [3, 4].into_iter().for_each(|machine| world.lose_power(machine));
    world.commit_more(6);
    world.black_out();
    backups.iter().for_each(|(machine, backup)| world.put_back(*machine, backup, how));
    world
}

#[test]
fn a_folder_that_was_put_back_does_not_count_toward_a_majority() {
    for how in COPIES {
        let mut world = only_machine_zero_knows(how);
        let reported = world.reported_safe_point();
        [1, 2].into_iter().for_each(|machine| world.boot(machine));
        world.fail(ErrorKind::Resumable, &["host0", "job/machine-1 on host1 was copied or put back"]);
        assert!(world.succeed(None).resumed_from_round >= reported && !world.was_told("undone"));
    }
}

/// One folder that has gone back is outvoted whether or not it is known for a copy, so it takes two.
#[test]
fn trusting_such_folders_is_caught() {
    let mut world = two_miss_and_two_go_back(Restore::CopyAll);
    (1..5).for_each(|machine| world.boot(machine));
    world.fail(ErrorKind::Resumable, &["host0", "were copied or put back"]);

    let mut world = two_miss_and_two_go_back(Restore::CopyAll);
    plant(Some(Mutation::TrustCopy));
    let verdict = world.finish(Some(0));
    plant(None);
    assert!(verdict.unwrap_err().contains("was reported"));
}

#[test]
fn a_copy_stays_one_until_it_has_caught_up_whenever_the_power_fails() {
    for (how, moment) in COPIES.into_iter().flat_map(|how| (0..120).map(move |moment| (how, moment))) {
        let mut world = only_machine_zero_knows(how);
        world.boot_all();
        world.wait(millis(moment)).unwrap();
        world.black_out();
        // Two of three would wait in any case, unless a bare majority is trusted.
        plant(Some(Mutation::TrustCold));
        [1, 2].into_iter().for_each(|machine| world.boot(machine));
        let waited = world.wait(3 * TIMEOUT);
        plant(None);
        waited.unwrap();
        world.succeed(None);
    }
}

#[test]
fn a_copy_counts_again_once_it_has_caught_up() {
    // Three of four need every vote.
    let mut world = one_misses_and_one_goes_back(4, Restore::CopyAll);
    world.boot_all();
    world.commit_more(2);
    world.black_out();
    assert!(world.succeed(Some(0)).resumed_from_round >= 16);
}

#[test]
fn a_copy_does_not_make_up_for_a_lost_folder_without_the_flag() {
    let mut world = only_machine_zero_knows(Restore::CopyAll);
    world.destroy(0);
    world.boot_all();
    world.fail(ErrorKind::Failed, &["host0", "job/machine-1 on host1 was copied", "--accept-loss"]);
    world.config.accept_loss = true;
    assert!(world.succeed(None).resumed_from_round >= 8 && world.was_told("that is undone"));
}

#[test]
fn a_job_whose_folders_were_all_copied_resumes_and_says_so() {
    for machines in 1..=3 {
        let mut world = stopped(machines, |_| {});
        for machine in world.all() {
            world.put_back(machine, &world.back_up(machine), Restore::CopyAll);
        }
        assert!(world.succeed(None).resumed_from_round >= 8 && world.was_told("copied or put back"));
    }
}

/// Nothing tells snapshots from machines that were away, until one returns that knows better. It takes two of five
/// machines, or one of three for which the user has vouched.
#[test]
fn a_commit_that_a_snapshot_has_undone_is_named_when_its_witness_returns() {
    let cases = [(0, true), (0, false), (3, true), (3, false)];
    for (machines, (restarts, is_running)) in [3, 5].into_iter().flat_map(|count| cases.map(|case| (count, case))) {
        let case = format!("{machines} machines, {restarts} restarts, running: {is_running}");
        let mut world = match machines {
            3 => only_machine_zero_knows(Restore::Snapshot),
            _ => two_miss_and_two_go_back(Restore::Snapshot),
        };
        (world.config.max_restarts, world.config.take_over) = (10, machines == 3);
        (1..machines).for_each(|machine| world.boot(machine));
        assert!(world.run_until(5 * TIMEOUT, |world| world.oracle.untold_loss.is_some()).unwrap(), "{case}");
        for _ in 0..restarts {
            world.commit_more(2);
            world.kill_rank(1);
        }
        // That the very last commit was reported is not synced, and a power cut may lose it.
        world.commit_more(2);
        if !is_running {
            world.black_out();
        }
        let (witness, reported) = (world.back_up(0), world.reported_safe_point());
        world.boot_all();
        // A launch is refused as a whole. A running job turns the witness away.
        let refused = if is_running { 1 } else { usize::from(machines) };
        assert!(world.run_until(5 * TIMEOUT, |world| world.endings.len() == refused).unwrap(), "{case}");
        for (_, ending) in std::mem::take(&mut world.endings) {
            let error = ending.verdict.unwrap_err();
            assert!(error.kind == ErrorKind::Usage && error.message.contains("is undone"), "{case}: {error}");
        }
        assert!(world.back_up(0) == witness, "{case}");
        assert_eq!(world.oracle.untold_loss, None, "{case}");
        if is_running {
            assert!(world.verdict().unwrap().is_ok() && world.was_told("is undone"), "{case}");
        } else {
            // The user moves the folder away, as the refusal advises.
            world.destroy(0);
            world.config.take_over = false;
            assert!(world.succeed(None).resumed_from_round >= reported, "{case}");
        }
        assert_eq!(world.oracle.untold_loss, None, "{case}");
    }
}

#[test]
fn the_flag_goes_back_to_a_backup_that_lies_beside_the_folders_of_added_machines() {
    for machines in [1, 2] {
        let mut world = stopped(machines, |world| world.config.shared_storage = true);
        let backups: Vec<_> = world.all().map(|machine| world.back_up(machine)).collect();
        world.set_machines(2 * machines);
        world.boot_all();
        world.commit_more(4);
        world.black_out();
        world.set_machines(machines);
        world.all().zip(&backups).for_each(|(machine, backup)| world.put_back(machine, backup, Restore::CopyAll));
        world.config.accept_loss = true;
        world.oracle.forget();
        assert!(world.succeed(None).resumed_from_round >= 8);
    }
}
