//! Which folders may vote: spares, hosts that return, other runs, shrunk jobs and disks that go back.

mod tokens;

use std::path::Path;
use std::sync::Arc;

use fastrand::Rng;
use hashferry_store::{Epoch, Folder, Ledger, Lineage, Record};

use super::disk::{Backup, MemoryDisk, Restore};
use super::rules::{running, stopped};
use super::schedules::assert_all_pass;
use super::world::{Checked, Due, TIMEOUT, World, folder_of, millis};
use crate::mutation::{Mutation, StoreMutation, plant};
use crate::{ErrorKind, Event, Gossip, Pace};

impl World {
    /// Takes a machine's disk out, and leaves an empty one.
    fn take_out(&mut self, machine: u16) -> Backup {
        self.lose_power(machine);
        let disk = self.back_up(machine);
        self.destroy(machine);
        disk
    }

    /// Unlike a backup, this gives the oracle no excuse for a loss.
    pub fn put_in(&mut self, machine: u16, disk: &Backup) {
        self.kill(machine);
        self.files.lock().unwrap().put_back(&folder_of(machine), disk, Restore::Snapshot);
    }

    fn boot_these(&mut self, machines: &[u16]) {
        machines.iter().for_each(|machine| self.boot(*machine));
    }

    fn has_started(&self) -> bool {
        self.events.iter().any(|(.., event)| matches!(event, Event::Started { .. }))
    }

    /// Boots these machines, and runs until their ranks have started.
    pub fn start(&mut self, machines: &[u16]) {
        self.events.clear();
        self.boot_these(machines);
        let has_started = |world: &Self, machine: &u16| {
            world.events.iter().any(|(_, teller, event)| teller == machine && matches!(event, Event::Started { .. }))
        };
        assert!(self.run_until(10 * TIMEOUT, |world| machines.iter().all(|one| has_started(world, one))).unwrap());
    }

    /// These machines must end with this error, and leave every file as it was.
    fn refuse(&mut self, machines: &[u16], kind: ErrorKind, words: &[&str]) {
        let contents = self.files.lock().unwrap().contents();
        self.boot_these(machines);
        self.fail(kind, words);
        assert!(contents == self.files.lock().unwrap().contents());
    }

    /// Without the safeguard, these machines must undo a reported commit.
    fn assert_loses_without(mut self, safeguard: Mutation, machines: &[u16]) {
        plant(Some(safeguard));
        self.boot_these(machines);
        let verdict = self.verdict();
        plant(None);
        assert!(verdict.unwrap_err().contains("reported"), "{safeguard:?}");
    }
}

fn few_restarts(world: &mut World) {
    world.config.max_restarts = 5;
}

/// The same job, begun elsewhere and launched more often.
fn other_run(machines: u16, launches: usize) -> World {
    let mut world = World::new(77, machines, 2 * u32::from(machines), Pace::EveryRounds(1));
    for _ in 0..launches {
        world.boot_all();
        world.commit_more(1);
        world.black_out();
    }
    world
}

#[test]
fn another_runs_folder_is_refused_and_nothing_is_changed() {
    for (machines, launches) in [(2, 1), (2, 4), (3, 1), (3, 4), (5, 4)] {
        for stranger in [0, machines - 1] {
            let mut world = stopped(machines, few_restarts);
            world.put_in(stranger, &other_run(machines, launches).back_up(stranger));
            let (all, name) = (world.all().collect::<Vec<_>>(), format!("job/machine-{stranger} on host{stranger}"));
            for accept_loss in [false, true] {
                world.config.accept_loss = accept_loss;
                world.refuse(&all, ErrorKind::Usage, &["two runs", &name]);
            }
            world.destroy(stranger);
            assert!(world.succeed(None).resumed_from_round >= 8);
        }
    }
}

#[test]
fn trusting_another_run_is_caught() {
    let mut world = stopped(2, few_restarts);
    world.put_in(1, &other_run(2, 4).back_up(1));
    world.assert_loses_without(Mutation::TrustStranger, &[0, 1]);
}

#[test]
fn a_running_job_turns_another_runs_folder_away_and_goes_on() {
    for (machines, stranger) in [(2, 0), (2, 1), (3, 0), (3, 2), (20, 0), (20, 7)] {
        let mut world = running(machines, |_| {});
        world.put_in(stranger, &other_run(machines, 4).back_up(stranger));
        let contents = world.back_up(stranger);
        world.boot(stranger);
        assert!(world.run_until(5 * TIMEOUT, |world| !world.endings.is_empty()).unwrap());
        let (machine, ending) = world.endings.pop().unwrap();
        let error = ending.verdict.unwrap_err();
        assert!(machine == stranger && error.kind == ErrorKind::Usage && error.message.contains("two runs"), "{error}");
        world.wait(millis(100)).unwrap();
        assert!(world.was_told("two runs") && world.endings.is_empty() && world.back_up(stranger) == contents);
        world.destroy(stranger);
        assert!(world.succeed(None).resumed_from_round >= 8);
    }
}

#[test]
fn another_runs_folder_without_a_commit_is_as_good_as_empty() {
    let mut other = World::new(77, 3, 6, Pace::Timed);
    for _ in 0..4 {
        other.start(&[0, 1, 2]);
        other.black_out();
    }
    let mut world = stopped(2, few_restarts);
    world.put_in(1, &other.back_up(1));
    assert!(world.succeed(None).resumed_from_round >= 8);

    // So it is for a job that has no commit either.
    for is_running in [true, false] {
        let mut world = World::new(1, 3, 6, Pace::Timed);
        world.start(&[0, 1, 2]);
        if !is_running {
            world.black_out();
        }
        world.put_in(1, &other.back_up(1));
        world.succeed(None);
    }
}

#[test]
fn a_stranger_that_inherits_folders_is_still_one_host() {
    let other = other_run(9, 2);
    let mut world = running(3, |world| world.config.shared_storage = true);
    world.put_in(1, &other.back_up(1));
    for orphan in [4, 7] {
        world.files.lock().unwrap().put_back(&folder_of(orphan), &other.back_up(orphan), Restore::Snapshot);
    }
    world.boot(1);
    world.wait(millis(500)).unwrap();
    assert!(matches!(world.endings[..], [(1, _)]), "{:?}", world.endings);
}

#[test]
fn a_copy_of_the_job_that_has_run_on_by_itself_is_refused() {
    let run_on = |launches: u64, seeds_from: u64| {
        let mut world = stopped(2, few_restarts);
        world.rng = Rng::with_seed(seeds_from + launches);
        for _ in 0..launches {
            world.boot_all();
            world.commit_more(3);
            world.black_out();
        }
        world
    };
    // The world began with the seed 1, so from 0 the job's agents even get their old lives again.
    for seeds_from in [0, 100] {
        let mut world = run_on(1, seeds_from);
        world.put_in(1, &run_on(3, seeds_from).back_up(1));
        let words = ["two histories", "job/machine-0 on host0", "job/machine-1 on host1"];
        world.refuse(&[0, 1], ErrorKind::Usage, &words);
    }
}

/// The job has a third of its commits. A twin has run on from there, in so many launches of one commit or more.
fn with_a_twin(machines: u16, launches: usize) -> (World, World) {
    let [world, mut twin] = [(); 2].map(|()| stopped(machines, few_restarts));
    twin.rng = Rng::with_seed(5);
    for _ in 0..launches {
        twin.boot_all();
        twin.commit_more(1);
        twin.black_out();
    }
    (world, twin)
}

#[test]
fn a_copy_that_has_run_on_is_turned_away_though_the_job_has_not() {
    for (machines, launches) in [(2, 1), (2, 3), (3, 1), (3, 3)] {
        let (mut world, twin) = with_a_twin(machines, launches);
        world.config.pace = Pace::EveryRounds(1000);
        world.start(&world.all().collect::<Vec<_>>());
        world.put_in(1, &twin.back_up(1));
        world.boot(1);
        world.wait(millis(500)).unwrap();
        let is_turned_away = |error: &crate::Error| error.message.contains("two histories");
        let [(1, ending)] = &world.endings[..] else { panic!("{machines}, {launches}: {:?}", world.endings) };
        assert!(ending.verdict.as_ref().is_err_and(is_turned_away));
    }
}

#[test]
fn a_copy_that_has_run_on_beyond_the_reach_of_its_line_is_refused() {
    let (mut world, mut twin) = with_a_twin(2, 3);
    world.boot_all();
    world.commit_more(2);
    world.black_out();
    // The job is too short for so many launches, so the twin's line is cut by hand.
    twin.change_ledger(1, |ledger| ledger.lineage = Lineage::default());
    world.put_in(1, &twin.back_up(1));
    world.refuse(&[0, 1], ErrorKind::Usage, &["two histories", "job/machine-0 on host0", "job/machine-1 on host1"]);
}

/// A resize lets the short job run again, so each of these launches makes commits.
fn outgrow_the_ledgers_line(world: &mut World, machines: &[u16]) {
    (world.config.resize, world.config.take_over) = (true, true);
    for launch in 1..=36 {
        world.config.processes = 6 + launch % 2;
        world.boot_these(machines);
        world.verdict().unwrap().unwrap();
    }
}

#[test]
fn a_clone_on_most_machines_is_refused_however_long_it_has_run_but_a_machine_away_as_long_catches_up() {
    let (mut world, mut twin) = with_a_twin(3, 0);
    world.boot_all();
    world.commit_more(2);
    world.wait(millis(50)).unwrap();
    world.all().for_each(|machine| world.kill(machine));
    outgrow_the_ledgers_line(&mut twin, &[1, 2]);
    [1, 2].into_iter().for_each(|machine| world.put_in(machine, &twin.back_up(machine)));
    world.refuse(&[0, 1, 2], ErrorKind::Usage, &["two histories", "job/machine-0 on host0"]);
    twin.succeed(None);
    assert!(twin.files.lock().unwrap().contents().contains_key(&folder_of(0).join("lineage")));
}

/// Machine 1 misses the enrolment of a new folder, so its own has no vote, though the two that are lost were no majority.
#[test]
fn a_whole_commit_resumes_though_disks_are_lost_while_a_folder_has_no_vote() {
    let mut world = running(5, few_restarts);
    world.lose_power(1);
    world.commit_more(2);
    world.destroy(2);
    world.boot(2);
    world.commit_more(6);
    world.black_out();
    [3, 4].into_iter().for_each(|machine| world.destroy(machine));
    world.succeed(None);
}

impl World {
    fn change_ledger(&mut self, machine: u16, change: impl FnOnce(&mut Ledger)) {
        let disk = MemoryDisk { files: self.files.clone(), only: None, fuse: Arc::new(u64::MAX.into()) };
        let folder = Folder::new(Arc::new(disk), Path::new("job"), machine, [7; 32]);
        let mut ledger = Ledger::read(&folder, &mut Vec::new()).unwrap().unwrap();
        change(&mut ledger);
        ledger.write(&folder).unwrap();
    }

    fn drop_names(&mut self) {
        self.all().for_each(|machine| self.change_ledger(machine, |ledger| ledger.tenure = Default::default()));
    }

    /// Leaves in the ledgers only what the oldest release wrote.
    fn strip_ledgers(&mut self) {
        let strip = |ledger: &mut Ledger| (ledger.tenure, ledger.lineage, ledger.reported) = Default::default();
        self.all().for_each(|machine| self.change_ledger(machine, strip));
    }

    /// Leaves the ledgers as the last release without names did after an attempt of all machines.
    fn age_ledgers(&mut self) {
        for machine in self.all() {
            self.change_ledger(machine, |ledger| {
                ledger.tenure = Default::default();
                ledger.lineage = Lineage::default().then(ledger.reported);
            });
        }
    }
}

/// The job's folders were copied for a twin on so many machines, which has committed. The job has not.
fn with_a_copied_twin(machines: u16, twin_machines: u16) -> (World, World) {
    let (world, mut twin) = with_a_twin(machines, 0);
    twin.all().for_each(|machine| twin.put_back(machine, &twin.back_up(machine), Restore::CopyAll));
    twin.set_machines(twin_machines);
    twin.config.accept_loss = twin_machines < machines;
    twin.boot_all();
    twin.commit_more(2);
    twin.black_out();
    (world, twin)
}

#[test]
fn a_copy_that_has_run_on_never_replaces_its_original_at_a_launch() {
    for (machines, taken) in [(2, 1), (3, 1), (3, 2), (4, 2), (4, 3), (5, 4)] {
        let (mut world, twin) = with_a_copied_twin(machines, machines);
        (0..taken).for_each(|machine| world.put_in(machine, &twin.back_up(machine)));
        world.refuse(&world.all().collect::<Vec<_>>(), ErrorKind::Usage, &["two histories", "from a copy"]);
    }
}

#[test]
fn nor_does_one_that_was_then_moved_and_has_made_no_commit_since() {
    for (machines, taken, moves) in [(2, 1, 1), (2, 1, 2), (3, 1, 1), (3, 2, 1), (4, 3, 2)] {
        let (mut world, mut twin) = with_a_copied_twin(machines, machines);
        let all: Vec<_> = world.all().collect();
        twin.config.pace = Pace::EveryRounds(1000);
        for _ in 0..moves {
            twin.all().for_each(|machine| twin.put_back(machine, &twin.back_up(machine), Restore::CopyAll));
            // The second launch begins no branch, and must not forget one.
            for _ in 0..2 {
                twin.start(&all);
                twin.black_out();
            }
        }
        (0..taken).for_each(|machine| world.put_in(machine, &twin.back_up(machine)));
        world.refuse(&all, ErrorKind::Usage, &["two histories", "from a copy"]);
    }
}

/// The job's own folder holds just what a snapshot of the clone's would, which must catch up.
#[test]
#[should_panic = "unwrap_err"]
fn known_issue_a_clone_of_a_snapshot_that_has_run_on_is_refused() {
    let (mut world, twin) = with_a_twin(2, 1);
    world.put_in(1, &twin.back_up(1));
    // The twin's oracle knows the commits of both, and none of them may be undone.
    world.oracle = twin.oracle;
    world.boot_all();
    world.fail(ErrorKind::Usage, &["two histories"]);
}

#[test]
fn a_copy_that_has_run_on_alone_is_turned_away_by_the_running_job() {
    let (mut world, twin) = with_a_copied_twin(2, 1);
    world.config.pace = Pace::EveryRounds(1000);
    world.start(&[0, 1]);
    // Either may prove to have the higher epoch, and the twin's commits are then called undone.
    world.oracle.folder_is_put_back(false);
    world.put_in(1, &twin.back_up(0));
    world.boot(1);
    world.wait(millis(500)).unwrap();
    let [(1, ending)] = &world.endings[..] else { panic!("{:?}", world.endings) };
    assert!(ending.verdict.as_ref().is_err_and(|error| error.message.contains("two histories")));
}

/// So many of two folders are copies. They take over from the third, and commit.
fn copies_have_taken_over(copies: u16) -> World {
    let mut world = stopped(3, |world| (world.config.max_restarts, world.config.take_over) = (5, true));
    (0..copies).for_each(|machine| world.put_back(machine, &world.back_up(machine), Restore::CopyAll));
    world.boot_these(&[0, 1]);
    world.commit_more(2);
    world.black_out();
    world
}

#[test]
fn a_host_that_was_away_while_a_copy_and_an_original_took_over_catches_up() {
    assert!(copies_have_taken_over(1).succeed(None).resumed_from_round >= 10);
}

#[test]
fn copies_that_have_taken_over_by_themselves_replace_no_original() {
    let mut world = copies_have_taken_over(2);
    world.refuse(&[0, 1, 2], ErrorKind::Usage, &["two histories", "from a copy"]);
    world.destroy(2);
    assert!(world.succeed(None).resumed_from_round >= 10);
}

#[test]
fn a_backup_from_before_a_move_still_catches_up() {
    let (world, mut moved) = with_a_copied_twin(3, 3);
    moved.put_back(1, &world.back_up(1), Restore::CopyAll);
    assert!(moved.succeed(None).resumed_from_round >= 10);
}

#[test]
fn a_move_is_refused_for_no_folder_whenever_the_power_fails() {
    for moment in 0..150 {
        let mut world = stopped(3, few_restarts);
        (0..2).for_each(|machine| world.put_back(machine, &world.back_up(machine), Restore::CopyAll));
        world.boot_all();
        world.wait(millis(2 * moment)).unwrap();
        world.black_out();
        assert!(world.succeed(None).resumed_from_round >= 8, "at {moment}");
    }
}

#[test]
fn nor_are_later_moves_of_a_job_that_is_on_a_branch() {
    for moment in 0..100 {
        let mut world = with_a_copied_twin(3, 3).1;
        for first in 0..2 {
            (first..first + 2).for_each(|machine| world.put_back(machine, &world.back_up(machine), Restore::CopyAll));
            world.boot_all();
            world.wait(millis(moment)).unwrap();
            world.black_out();
        }
        assert!(world.succeed(None).resumed_from_round >= 10, "at {moment}");
    }
}

#[test]
fn a_restore_of_two_folders_beside_a_spare_resumes_whenever_the_power_fails() {
    for moment in 0..150 {
        let mut world = stopped(3, few_restarts);
        (0..2).for_each(|machine| world.put_back(machine, &world.back_up(machine), Restore::CopyAll));
        world.destroy(2);
        world.boot_all();
        world.wait(millis(moment)).unwrap();
        world.black_out();
        assert!(world.succeed(None).resumed_from_round >= 8, "at {moment}");
    }
}

#[test]
fn accepting_a_loss_does_not_let_an_older_copy_replace_a_whole_commit() {
    let (mut world, mut twin) = with_a_twin(2, 0);
    twin.config.pace = Pace::Timed;
    for _ in 0..3 {
        twin.start(&[0, 1]);
        twin.black_out();
    }
    world.boot_all();
    world.commit_more(3);
    world.black_out();
    world.put_in(1, &twin.back_up(1));
    world.config.accept_loss = true;
    world.refuse(&[0, 1], ErrorKind::Usage, &["two histories"]);
}

#[test]
fn added_hosts_that_alone_have_recorded_a_commit_do_not_take_over() {
    let mut world = stopped(3, |world| (world.config.max_restarts, world.config.shared_storage) = (5, true));
    world.set_machines(7);
    world.start(&[0, 1, 2, 3, 4, 5, 6]);
    let has_recorded = |world: &World, machine: usize| {
        world.agents[machine].as_ref().unwrap().runner.standing().record.is_some_and(|record| record.machines == 7)
    };
    let is_proposed = |world: &World| world.agents[0].as_ref().unwrap().node.directive().commits.proposed.is_some();
    assert!(world.run_until(5 * TIMEOUT, is_proposed).unwrap());
    (0..3).for_each(|machine| world.lose_power(machine));
    assert!(world.run_until(TIMEOUT, |world| (3..7).all(|machine| has_recorded(world, machine))).unwrap());
    world.fail(ErrorKind::Resumable, &["new0"]);
}

#[test]
fn a_host_that_gets_its_folder_back_is_tried_again() {
    let mut world = running(5, |world| world.config.max_restarts = 20);
    // These two keep each other's copies, so the job has to wait for the folder.
    world.lose_power(1);
    let disk = world.take_out(3);
    world.events.clear();
    world.boot(3);
    world.wait(5 * TIMEOUT).unwrap();
    assert!(!world.has_started());
    world.put_in(3, &disk);
    world.boot(3);
    assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8);
}

/// Two hosts have the folders of a run that was launched more often, and one has the job's. None has a name.
fn two_nameless_runs(other_launches: usize) -> World {
    let (mut world, mut other) = (stopped(3, few_restarts), other_run(3, other_launches));
    [&mut world, &mut other].into_iter().for_each(World::age_ledgers);
    (0..2).for_each(|machine| world.put_in(machine, &other.back_up(machine)));
    world
}

#[test]
fn a_nameless_folder_that_a_spare_had_replaced_must_be_moved_away() {
    let mut world = stopped(3, few_restarts);
    world.age_ledgers();
    let replaced = world.take_out(2);
    for _ in 0..2 {
        world.boot_all();
        world.commit_more(2);
        world.black_out();
    }
    world.age_ledgers();
    world.put_in(2, &replaced);
    world.refuse(&[0, 1, 2], ErrorKind::Usage, &["nothing shows", "job/machine-2 on host2"]);
    world.destroy(2);
    assert!(world.succeed(None).resumed_from_round >= 12);
}

#[test]
fn nameless_folders_of_two_runs_are_refused_and_one_that_was_only_away_is_not() {
    two_nameless_runs(4).refuse(&[0, 1, 2], ErrorKind::Usage, &["two histories", "job/machine-2 on host2"]);

    let mut world = running(3, few_restarts);
    world.lose_power(2);
    world.commit_more(4);
    world.black_out();
    world.drop_names();
    assert!(world.succeed(None).resumed_from_round >= 12);
}

/// Three of four machines have been in an attempt of an earlier release, which has dropped their names.
fn lose_three_names(world: &mut World) {
    let epoch = Epoch { counter: 50, id: 1 };
    for machine in 0..3 {
        world.change_ledger(machine, |ledger| {
            (ledger.promised, ledger.tenure) = (epoch, Default::default());
            ledger.record = ledger.record.map(|record| Record { epoch, ..record });
        });
    }
}

#[test]
#[should_panic = "two runs"]
fn known_issue_folders_that_an_earlier_release_has_rewritten_are_refused() {
    let mut world = stopped(4, few_restarts);
    lose_three_names(&mut world);
    world.succeed(None);
}

#[test]
fn they_go_on_once_the_other_folders_are_moved_away() {
    let mut world = stopped(4, few_restarts);
    lose_three_names(&mut world);
    world.refuse(&[0, 1, 2, 3], ErrorKind::Usage, &["two runs", "job/machine-3 on host3"]);
    world.destroy(3);
    assert!(world.succeed(None).resumed_from_round >= 8);
}

#[test]
fn those_of_another_run_are_still_refused_and_so_are_those_of_a_copy() {
    for (mut world, mut other) in [(stopped(4, few_restarts), other_run(4, 2)), with_a_copied_twin(4, 4)] {
        lose_three_names(&mut other);
        (0..3).for_each(|machine| world.put_in(machine, &other.back_up(machine)));
        world.refuse(&[0, 1, 2, 3], ErrorKind::Usage, &["two "]);
    }
}

#[test]
fn a_backup_that_was_tried_replaces_no_folders_whose_ledgers_lack_the_reported_commit() {
    // The oldest release that is still read wrote no more than this.
    let strip = |ledger: &mut Ledger| (ledger.tenure, ledger.lineage, ledger.reported) = Default::default();
    for is_backup_named in [false, true] {
        let [mut world, mut backup] = [(); 2].map(|()| running(3, few_restarts));
        world.commit_more(4);
        world.black_out();
        world.all().for_each(|machine| world.change_ledger(machine, strip));
        backup.config.pace = Pace::EveryRounds(1000);
        for _ in 0..2 {
            backup.black_out();
            backup.start(&[0, 1, 2]);
        }
        backup.black_out();
        if !is_backup_named {
            backup.change_ledger(0, strip);
        }
        world.put_in(0, &backup.back_up(0));
        world.refuse(&[0, 1, 2], ErrorKind::Usage, &["two ", "job/machine-0 on host0"]);
    }
}

#[test]
fn nor_such_folders_that_have_since_been_resumed_with_no_commit() {
    let [mut world, mut backup] = [(); 2].map(|()| running(3, few_restarts));
    world.commit_more(4);
    for (world, launches) in [(&mut world, 1), (&mut backup, 3)] {
        world.black_out();
        world.age_ledgers();
        world.config.pace = Pace::EveryRounds(1000);
        for _ in 0..launches {
            world.start(&[0, 1, 2]);
            world.black_out();
        }
        world.all().for_each(|machine| world.change_ledger(machine, |ledger| ledger.reported = None));
    }
    world.put_in(0, &backup.back_up(0));
    world.refuse(&[0, 1, 2], ErrorKind::Usage, &["two histories", "job/machine-0 on host0"]);
}

#[test]
fn nor_does_a_tried_backup_on_most_hosts_replace_such_a_folder() {
    let [mut world, mut backup] = [(); 2].map(|()| running(3, few_restarts));
    world.commit_more(4);
    world.black_out();
    world.age_ledgers();
    world.change_ledger(2, |ledger| ledger.reported = None);
    backup.black_out();
    backup.age_ledgers();
    backup.config.pace = Pace::EveryRounds(1000);
    backup.start(&[0, 1, 2]);
    backup.black_out();
    (0..2).for_each(|machine| world.put_in(machine, &backup.back_up(machine)));
    for accept_loss in [false, true] {
        world.config.accept_loss = accept_loss;
        world.refuse(&[0, 1, 2], ErrorKind::Usage, &["two histories", "job/machine-2 on host2", "did not note"]);
    }
}

#[test]
fn nor_does_one_on_a_single_host_that_was_tried_with_this_release() {
    for (machines, commits) in [(2, 0), (2, 1), (3, 0), (3, 1)] {
        let [mut world, mut backup] = [(); 2].map(|()| running(machines, few_restarts));
        let all: Vec<_> = world.all().collect();
        world.commit_more(6);
        for world in [&mut world, &mut backup] {
            world.black_out();
            world.strip_ledgers();
        }
        backup.config.pace = Pace::EveryRounds(if commits == 0 { 1000 } else { 1 });
        backup.start(&all);
        backup.commit_more(commits);
        backup.black_out();
        world.put_in(0, &backup.back_up(0));
        world.refuse(&all, ErrorKind::Usage, &["two histories", "job/machine-0 on host0"]);
    }
}

#[test]
fn nor_does_one_that_has_made_commits_and_is_still_behind() {
    for is_resumed in [false, true] {
        let [mut world, mut backup] = [(); 2].map(|()| running(3, few_restarts));
        world.commit_more(8);
        world.black_out();
        world.strip_ledgers();
        if is_resumed {
            world.config.pace = Pace::EveryRounds(1000);
            world.start(&[0, 1, 2]);
            world.black_out();
        }
        for _ in 0..2 {
            backup.black_out();
            backup.boot_all();
            backup.commit_more(1);
        }
        backup.black_out();
        backup.strip_ledgers();
        (0..2).for_each(|machine| world.put_in(machine, &backup.back_up(machine)));
        world.refuse(&[0, 1, 2], ErrorKind::Usage, &["two histories", "job/machine-2 on host2"]);
    }
}

/// Under the oldest release, a machine stored a commit alone, and the others took over. Returns that machine too.
fn with_a_lone_commit(is_adopted: bool) -> (World, u16) {
    let mut world = running(3, |world| (world.config.max_restarts, world.config.take_over) = (5, true));
    let lone = |world: &World| {
        let record = |machine: u16| world.agents[usize::from(machine)].as_ref().unwrap().runner.standing().record;
        (0..3).find(|&one| (0..3).all(|other| other == one || record(other) < record(one)))
    };
    assert!(world.run_until(5 * TIMEOUT, |world| lone(world).is_some()).unwrap());
    let machine = lone(&world).unwrap();
    let others: Vec<_> = world.all().filter(|other| *other != machine).collect();
    world.black_out();
    if is_adopted {
        let epoch = Epoch { counter: 2, id: 1 };
        world.all().for_each(|machine| world.change_ledger(machine, |ledger| ledger.promised = epoch));
        world.change_ledger(machine, |ledger| ledger.record = ledger.record.map(|record| Record { epoch, ..record }));
    }
    world.config.pace = Pace::EveryRounds(1000);
    world.start(&others);
    world.black_out();
    world.strip_ledgers();
    (world, machine)
}

/// Its ledger is that of a job beside a tried backup, which must be refused.
#[test]
#[should_panic = "did not note"]
fn known_issue_a_folder_of_the_oldest_release_that_stored_a_commit_alone_catches_up() {
    with_a_lone_commit(false).0.succeed(None);
}

#[test]
fn that_folder_is_refused_and_the_job_goes_on_once_it_is_moved_away() {
    for is_adopted in [false, true] {
        let (mut world, lone) = with_a_lone_commit(is_adopted);
        let reported = world.reported_safe_point();
        world.refuse(&[0, 1, 2], ErrorKind::Usage, &["did not note", &format!("job/machine-{lone} on host{lone}")]);
        world.destroy(lone);
        assert!(world.succeed(None).resumed_from_round >= reported);
    }
}

#[test]
fn accepting_a_loss_does_not_let_another_branch_pass_for_an_attempt_that_went_back() {
    for is_reported in [false, true] {
        let (mut world, mut twin) = with_a_copied_twin(3, 3);
        for _ in 0..2 {
            world.boot_all();
            world.commit_more(2);
            world.black_out();
        }
        twin.config.pace = Pace::EveryRounds(1000);
        for _ in 0..3 {
            twin.start(&[0, 1, 2]);
            twin.black_out();
        }
        if !is_reported {
            [&mut world, &mut twin].into_iter().for_each(World::strip_ledgers);
            world.change_ledger(2, |ledger| {
                let epoch = Epoch { counter: ledger.promised.counter + 1, id: 1 };
                ledger.record = ledger.record.map(|record| Record { epoch, ..record });
                (ledger.tenure.run, ledger.tenure.branch) = (Some(epoch), Some(epoch));
            });
        }
        // As launches that get no further than their promises leave it.
        world.change_ledger(2, |ledger| ledger.promised.counter += 10);
        (0..2).for_each(|machine| world.put_in(machine, &twin.back_up(machine)));
        world.config.accept_loss = true;
        world.refuse(&[0, 1, 2], ErrorKind::Usage, &["two histories", "job/machine-2 on host2"]);
    }
}

#[test]
fn a_tried_backup_that_takes_the_votes_of_the_jobs_folders_is_named_as_the_one_to_move_away() {
    for is_copied_back in [false, true] {
        let (mut world, mut backup) = with_a_twin(3, 0);
        backup.all().for_each(|machine| backup.put_back(machine, &backup.back_up(machine), Restore::CopyAll));
        backup.config.pace = Pace::EveryRounds(1000);
        backup.start(&[0, 1, 2]);
        backup.black_out();
        match is_copied_back {
            true => world.put_back(0, &backup.back_up(0), Restore::CopyAll),
            false => world.put_in(0, &backup.back_up(0)),
        }
        let advice = "If job/machine-0 on host0 is from a backup that has been launched, move it away";
        world.refuse(&[0, 1, 2], ErrorKind::Failed, &[advice]);
        world.destroy(0);
        assert!(world.succeed(None).resumed_from_round >= 8);
    }
}

#[test]
fn a_nameless_folder_gives_way_to_no_majority_of_a_run_that_is_further_on() {
    for (how, is_other_named) in
        [Restore::Snapshot, Restore::CopyAll].into_iter().flat_map(|how| [(how, false), (how, true)])
    {
        let mut world = two_nameless_runs(12);
        if is_other_named {
            let mut other = other_run(3, 11);
            other.age_ledgers();
            other.boot_all();
            other.commit_more(1);
            other.black_out();
            (0..2).for_each(|machine| world.put_in(machine, &other.back_up(machine)));
        }
        // The job may have been moved to another disk, so that a copy is all there is of it.
        world.put_back(2, &world.back_up(2), how);
        world.refuse(&[0, 1, 2], ErrorKind::Usage, &["two ", "job/machine-2 on host2"]);
    }
}

#[test]
fn nor_to_a_backup_that_has_been_run_beyond_it() {
    for (age, launches) in
        [World::drop_names, World::age_ledgers, World::strip_ledgers].into_iter().flat_map(|age| [(age, 1), (age, 3)])
    {
        let [mut world, mut backup] = [(); 2].map(|()| running(3, few_restarts));
        backup.black_out();
        backup.boot_all();
        let shared = backup.agents.iter().flatten().filter_map(|agent| agent.runner.standing().record?.commit).max();
        world.commit_more(3);
        world.black_out();
        // The note of a report is not synced, so a power cut can take it back.
        world.change_ledger(2, |ledger| ledger.reported = shared);
        for _ in 0..launches {
            backup.boot_all();
            backup.commit_more(6 / launches);
            backup.black_out();
        }
        [&mut world, &mut backup].into_iter().for_each(age);
        (0..2).for_each(|machine| world.put_in(machine, &backup.back_up(machine)));
        world.refuse(&[0, 1, 2], ErrorKind::Usage, &["two histories", "job/machine-2 on host2"]);
    }
}

#[test]
fn the_others_take_over_from_an_added_host_before_the_first_commit_on_the_longer_list() {
    for lost in [0, 4] {
        let mut world = stopped(3, few_restarts);
        world.config.pace = Pace::Timed;
        world.set_machines(5);
        world.start(&[0, 1, 2, 3, 4]);
        world.lose_power(lost);
        assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8);
    }
}

#[test]
fn the_old_hosts_alone_do_not_take_over_a_longer_list() {
    let mut world = stopped(3, |world| (world.config.max_restarts, world.config.take_over) = (5, true));
    world.config.pace = Pace::Timed;
    world.set_machines(7);
    world.start(&[0, 1, 2, 3, 4, 5, 6]);
    world.black_out();
    world.refuse(&[0, 1, 2, 3], ErrorKind::Resumable, &["new4"]);
}

#[test]
fn a_folder_that_a_longer_list_has_renamed_still_counts_in_the_old_one() {
    let mut world = stopped(1, |world| world.config.shared_storage = true);
    let disk = world.take_out(0);
    world.files.lock().unwrap().put_back(&folder_of(1), &disk, Restore::Snapshot);
    assert!(world.succeed(None).resumed_from_round >= 8);
}

/// Spares replace the last `spares` machines. Then a bare majority with them commits, and the old disks return.
fn replaced_hosts_return(machines: u16, spares: u16) -> (World, Vec<u16>) {
    let mut world = stopped(machines, few_restarts);
    let mut disks = Vec::new();
    for machine in machines - spares..machines {
        disks.push((machine, world.take_out(machine)));
        world.start(&world.all().collect::<Vec<_>>());
    }
    let behind: Vec<_> = (0..machines / 2).map(|place| 2 * place).collect();
    for &machine in &behind {
        world.kill(machine);
        world.commit_more(3);
    }
    world.black_out();
    disks.iter().for_each(|(machine, disk)| world.put_in(*machine, disk));
    (world, behind.into_iter().chain(machines - spares..machines).collect())
}

#[test]
fn a_replaced_folder_has_no_vote_even_on_the_users_word() {
    for (machines, spares) in [(3, 1), (5, 2)] {
        let (mut world, present) = replaced_hosts_return(machines, spares);
        world.config.take_over = true;
        world.refuse(&present, ErrorKind::Resumable, &["host1", "away or replaced when another folder joined"]);
        // What only the spares held is not for these to know.
        if machines == 3 {
            assert!(world.succeed(None).resumed_from_round >= 11);
        }
    }
}

#[test]
fn skipping_the_fence_is_caught() {
    let (mut world, present) = replaced_hosts_return(3, 1);
    world.config.take_over = true;
    world.assert_loses_without(Mutation::SkipFence, &present);
}

#[test]
fn a_spare_costs_no_folder_its_vote_whenever_the_power_fails() {
    for moment in 0.. {
        let mut world = stopped(3, few_restarts);
        world.destroy(2);
        world.events.clear();
        world.boot_all();
        let has_started = world.run_until(millis(moment), World::has_started).unwrap();
        world.black_out();
        world.config.take_over = true;
        assert!(world.succeed(Some(2)).resumed_from_round >= 8, "at {moment} ms");
        if has_started {
            break;
        }
    }
}

#[test]
fn a_host_that_was_added_and_made_no_commit_has_no_vote_in_the_old_list() {
    let mut world = stopped(3, |world| (world.config.max_restarts, world.config.take_over) = (5, true));
    world.config.pace = Pace::Timed;
    world.set_machines(4);
    world.start(&[0, 1, 2, 3]);
    world.black_out();
    let added = world.take_out(3);
    world.config.pace = Pace::EveryRounds(1);
    world.set_machines(3);
    world.boot_these(&[0, 1]);
    world.commit_more(3);
    world.black_out();
    world.put_in(1, &added);
    world.refuse(&[1, 2], ErrorKind::Resumable, &["new0"]);
}

#[test]
fn copies_count_under_any_numbers_of_a_longer_list() {
    let mut world = stopped(3, few_restarts);
    let disks = [0, 1, 2].map(|machine| world.take_out(machine));
    world.set_machines(6);
    (3..).zip(&disks).for_each(|(machine, disk)| world.put_back(machine, disk, Restore::CopyAll));
    assert!(world.succeed(None).resumed_from_round >= 8);
}

/// A bare majority commits, and one of its disks goes back to before that. Returns a majority that knows nothing.
fn a_disk_goes_back(machines: u16) -> (World, Vec<u16>) {
    let mut world = stopped(machines, few_restarts);
    let (snapshot, mut unaware) = (world.back_up(1), vec![1]);
    world.start(&world.all().collect::<Vec<_>>());
    for machine in (0..(machines - 1) / 2).map(|place| 2 * place + 2) {
        world.kill(machine);
        world.commit_more(2);
        unaware.push(machine);
    }
    world.black_out();
    world.put_in(1, &snapshot);
    (world, unaware)
}

#[test]
fn a_bare_majority_that_is_launched_waits_for_one_more() {
    for machines in [3, 5, 7] {
        let (mut world, unaware) = a_disk_goes_back(machines);
        let reported = world.reported_safe_point();
        world.refuse(&unaware, ErrorKind::Resumable, &["host0", "job/machine-1 on host1", "spares", "--take-over"]);
        assert!(world.succeed(None).resumed_from_round >= reported);
    }
}

/// No rule can do better: the four hold the very bytes and times of a job whose fifth host has only died.
#[test]
#[should_panic = "was reported"]
fn known_issue_two_folders_that_go_back_unseen_undo_no_commit() {
    let mut world = stopped(5, few_restarts);
    let snapshots = [1, 2, 3, 4].map(|machine| world.back_up(machine));
    world.config.take_over = true;
    world.boot_these(&[0, 1, 2]);
    world.commit_more(2);
    world.black_out();
    (1..3).zip(&snapshots).for_each(|(machine, snapshot)| world.put_in(machine, snapshot));
    assert!((1..).zip(&snapshots).all(|(machine, snapshot)| world.back_up(machine) == *snapshot));
    world.config.take_over = false;
    world.boot_these(&[1, 2, 3, 4]);
    world.fail(ErrorKind::Resumable, &["host0"]);
}

#[test]
fn trusting_a_bare_majority_is_caught() {
    let (world, unaware) = a_disk_goes_back(3);
    world.assert_loses_without(Mutation::TrustCold, &unaware);
}

#[test]
fn a_launch_takes_over_with_one_more_than_a_bare_majority_or_a_spare_or_the_flag() {
    for machines in [4, 5, 6] {
        assert!(stopped(machines, few_restarts).succeed(Some(0)).resumed_from_round >= 8);
    }
    let mut world = stopped(3, few_restarts);
    world.destroy(0);
    assert!(world.succeed(None).resumed_from_round >= 8);

    let mut world = stopped(3, |world| world.config.take_over = true);
    assert!(world.succeed(Some(0)).resumed_from_round >= 8 && world.was_told("as --take-over allows"));
}

/// Five machines become one, whose first commit is its last act, and are then five again.
fn shrunk_and_grown(moment: u64) -> World {
    let mut world = stopped(5, |world| (world.config.shared_storage, world.config.max_restarts) = (true, 5));
    world.set_machines(1);
    world.boot_all();
    world.commit_more(1);
    world.wait(millis(moment)).unwrap();
    world.black_out();
    world.set_machines(5);
    world
}

#[test]
fn the_folders_that_a_shrunk_job_has_left_never_outvote_it() {
    for moment in 0..20 {
        let mut world = shrunk_and_grown(moment);
        let reported = world.reported_safe_point();
        world.config.take_over = true;
        world.refuse(&[1, 2, 3, 4], ErrorKind::Resumable, &["new0"]);
        assert!(world.succeed(None).resumed_from_round >= reported);
    }
}

#[test]
fn sparing_their_votes_is_caught() {
    plant(Some(Mutation::Store(StoreMutation::SpareOrphans)));
    shrunk_and_grown(0).assert_loses_without(Mutation::Store(StoreMutation::SpareOrphans), &[1, 2, 3, 4]);
}

#[test]
fn a_shrunk_launch_that_made_no_commit_does_not_undo_later_ones() {
    for seed in 0..8 {
        let mut world = stopped(5, |world| world.config.shared_storage = true);
        (world.rng, world.config.pace) = (Rng::with_seed(seed), Pace::Timed);
        for _ in 0..2 {
            world.set_machines(1);
            world.start(&[0]);
            world.black_out();
        }
        world.config.pace = Pace::EveryRounds(1);
        world.set_machines(5);
        world.boot_these(&[1, 2, 3, 4]);
        world.commit_more(3);
        world.black_out();
        assert!(world.succeed(None).resumed_from_round >= 11);
    }
}

#[test]
fn the_commit_of_a_signal_is_noted_as_reported() {
    let mut world = World::new(1, 3, 6, Pace::Timed);
    world.boot_all();
    world.wait(millis(2000)).unwrap();
    world.agent(2).unwrap().node.stop();
    world.fail(ErrorKind::Resumable, &["signal"]);
    world.boot_all();
    for agent in world.agents.iter().flatten() {
        let noted = agent.runner.standing().seats[0].reported.map(|commit| (commit.epoch, commit.safe_point));
        assert!(noted.is_some() && noted == world.oracle.reported);
    }
}

#[test]
fn the_last_words_of_an_earlier_launch_mean_nothing_to_this_one() {
    let mut earlier = running(3, |_| {});
    let mut said = Vec::new();
    for _ in 0..3 {
        earlier.commit_more(1);
        said.push(earlier.agent(1).unwrap().node.directive().clone());
    }
    earlier.verdict().unwrap().unwrap();
    said.extend(earlier.last_directive.take());

    let mut world = World::new(2, 3, 6, Pace::EveryRounds(1));
    world.boot_these(&[0, 1]);
    world.wait(TIMEOUT).unwrap();
    for (delay, directive) in (0..).zip(said) {
        world.after(millis(delay), 1, Due::Gossip(2, Gossip::Directive(directive)));
    }
    world.wait(3 * TIMEOUT).unwrap();
    assert!(world.endings.is_empty() && world.events.iter().all(|(.., event)| matches!(event, Event::Waiting(_))));
    assert_eq!(world.succeed(None).resumed_from_round, 0);
}

#[test]
fn a_host_that_slept_through_a_refusal_does_not_hand_it_to_the_next_launch() {
    // Machine 2 freezes as the launch is refused, and the verdict waits in its socket.
    let mut world = World::new(1, 3, 6, Pace::EveryRounds(1));
    world.boot_these(&[0, 2]);
    world.wait(millis(100)).unwrap();
    world.pause(2, 3 * TIMEOUT);
    world.agent(0).unwrap().node.fail(crate::Error::new(ErrorKind::Usage, "a mistake"));
    world.wait(2 * TIMEOUT).unwrap();
    assert!(matches!(std::mem::take(&mut world.endings)[..], [(0, _)]));

    world.boot(1);
    let woken = world.agent(2).unwrap().paused_until;
    world.run_until(woken - world.now - millis(1), |_| false).unwrap();
    world.agent(2).unwrap().node.link_up(1, woken);
    world.wait(TIMEOUT).unwrap();
    assert!(matches!(world.endings[..], [(2, _)]), "{:?}", world.endings);
}

/// Machines fail and disks are exchanged at random. Between two attempts on all machines, one disk may be lost, go
/// back to a snapshot, give way to one that was replaced, or be another run's. No reported commit may be undone.
fn run_exchanges(seed: u64) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let machines = [2, 3, 3, 3, 4, 5, 5][rng.usize(..7)];
    let mut world = World::new(rng.u64(..), machines, 2 * u32::from(machines), Pace::EveryRounds(1));
    let (mut shelf, mut harmed, mut stranger) = (Vec::<(u16, Backup)>::new(), None, None);
    world.boot_all();
    for _ in 0..rng.u32(5..40) {
        let most_millis = [30, 300, 2000][rng.usize(..3)];
        world.wait(millis(rng.u64(..most_millis)))?;
        let (machine, may_harm) = (rng.u16(..machines), world.whole_since > harmed && stranger.is_none());
        if may_harm {
            world.stop_vouching();
        }
        let old = rng.usize(..shelf.len().max(1));
        match rng.u8(..12) {
            0 | 1 => world.lose_power(machine),
            2 => world.black_out(),
            3 => world.pause(machine, millis(rng.u64(..3000))),
            4 => world.light_fuse(machine, rng.u64(..20), true),
            5 | 6 if stranger.is_none() => shelf.push((machine, world.back_up(machine))),
            7 if may_harm => {
                shelf.push((machine, world.take_out(machine)));
                harmed = Some(world.now);
            }
            8..=10 if may_harm && !shelf.is_empty() => {
                world.put_in(shelf[old].0, &shelf[old].1);
                harmed = Some(world.now);
            }
            11 if may_harm && world.oracle.reported.is_some() => {
                world.put_in(machine, &other_run(machines, 3).back_up(machine));
                stranger = Some(machine);
            }
            _ => {}
        }
        world.all().filter(|_| rng.u8(..5) < 2).for_each(|machine| world.boot_as_told(machine));
    }
    if let Some(machine) = stranger {
        world.black_out();
        world.destroy(machine);
        world
            .endings
            .retain(|(_, ending)| !ending.verdict.as_ref().is_err_and(|error| error.message.contains("two runs")));
    }
    world.finish(None)?.map(drop).map_err(|error| error.message)
}

#[test]
fn random_exchanges_of_disks_undo_no_commit() {
    // A leader that woke took old reports for proof against a sound folder.
    assert_eq!(run_exchanges(3183), Ok(()));
    assert_all_pass(run_exchanges);
}

#[test]
fn machines_that_are_left_off_the_list_count_as_away() {
    for (then, now) in [(2, 1), (4, 2)] {
        let mut world = stopped(then, few_restarts);
        world.set_machines(now);
        world.refuse(&Vec::from_iter(0..now), ErrorKind::Failed, &["may hold a newer commit", "--accept-loss"]);
        world.config.accept_loss = true;
        assert!(world.succeed(None).resumed_from_round >= 8 && world.was_told("which is not here"));
    }
    let mut world = stopped(3, few_restarts);
    world.set_machines(2);
    assert!(world.succeed(None).resumed_from_round >= 8 && world.was_told("which is not here"));
}

/// The first half has gone on beside empty hosts, on the user's word. Returns the disks of the second half.
fn first_half_goes_on(machines: u16) -> (World, Vec<Backup>) {
    let mut world = stopped(machines, few_restarts);
    let second = (machines / 2..machines).map(|machine| world.take_out(machine)).collect();
    world.refuse(&Vec::from_iter(world.all()), ErrorKind::Failed, &["only half", "--take-over"]);
    world.config.take_over = true;
    world.boot_all();
    world.commit_more(2);
    world.black_out();
    world.config.take_over = false;
    (world, second)
}

/// That is why half of the folders need the user's word.
#[test]
fn a_half_that_was_left_behind_equals_one_whose_other_half_is_lost() {
    let ((mut left_behind, second), mut bereft) = (first_half_goes_on(2), stopped(2, few_restarts));
    left_behind.take_out(0);
    left_behind.put_in(1, &second[0]);
    bereft.destroy(0);
    assert!((0..2).all(|machine| left_behind.back_up(machine) == bereft.back_up(machine)));
    bereft.succeed(None);
}

#[test]
fn the_second_half_does_not_go_on_beside_empty_hosts_in_any_order_or_as_copies() {
    for machines in [2, 4, 6] {
        for (place, how) in [(machines / 2, Restore::Snapshot), (0, Restore::Snapshot), (0, Restore::CopyAll)] {
            let (mut world, second) = first_half_goes_on(machines);
            let (all, reported) = (Vec::from_iter(world.all()), world.reported_safe_point());
            let newer = Vec::from_iter(world.all().map(|machine| world.take_out(machine)));
            for (machine, disk) in (place..).zip(&second) {
                world.files.lock().unwrap().put_back(&folder_of(machine), disk, how);
            }
            world.refuse(&all, ErrorKind::Failed, &["only half", "launch with its folders"]);
            (0..).zip(&newer).for_each(|(machine, disk)| world.put_in(machine, disk));
            assert!(world.succeed(None).resumed_from_round >= reported);
        }
    }
}

#[test]
fn trusting_half_of_the_folders_is_caught() {
    let (mut world, second) = first_half_goes_on(2);
    world.take_out(0);
    world.put_in(1, &second[0]);
    world.assert_loses_without(Mutation::TrustHalf, &[0, 1]);
}

/// The host that was replaced may only be paused, and later meet an empty one in the same way.
#[test]
fn a_half_that_has_kept_running_needs_the_users_word_too() {
    let mut world = running(2, few_restarts);
    world.destroy(1);
    world.boot(1);
    world.fail(ErrorKind::Failed, &["only half", "job/machine-1 on host1", "--take-over"]);
    world.config.take_over = true;
    assert!(world.succeed(None).resumed_from_round >= 8);
}

#[test]
fn a_replaced_disk_does_not_make_a_lost_majority_pass_for_a_minority() {
    let mut world = stopped(5, few_restarts);
    let replaced = world.take_out(2);
    world.boot_all();
    world.commit_more(2);
    for machine in [0, 1] {
        world.lose_power(machine);
        world.commit_more(2);
    }
    (2..5).for_each(|machine| world.destroy(machine));
    world.put_in(2, &replaced);
    world.refuse(&[0, 1, 2, 3, 4], ErrorKind::Failed, &["have lost their folders", "grown steps"]);
}
