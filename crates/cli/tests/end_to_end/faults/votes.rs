//! Folders that must not vote: another run's, one that was replaced or inherited, and one that may have gone back.

use std::fs;

use rustix::process::Signal;

use super::machines::Cluster;
use super::{LOAD, Log, TIMEOUT, assert_resumed, kill_everything, wait_for_commit};
use crate::support::Running;

impl Cluster {
    /// Kills the hosts, and returns the newest commit that any has reported.
    fn kill_all(&mut self) -> u64 {
        let runs: Vec<_> = self.runs.iter_mut().filter_map(Option::take).collect();
        runs.iter().for_each(|run| run.launcher().signal(Signal::KILL));
        runs.into_iter().map(|run| Log(&kill_everything(run)).committed_round()).max().unwrap()
    }

    /// Runs these hosts until they have committed.
    fn commit_on(&mut self, machines: &[usize], options: &str) -> u64 {
        machines.iter().for_each(|machine| self.boot(*machine, options));
        wait_for_commit(self.runs[machines[0]].as_mut().unwrap());
        self.kill_all()
    }

    /// Both hosts must refuse to go on from one folder. Returns the option that they ask for.
    fn refuse_half(&mut self, options: &str) -> String {
        (0..2).for_each(|machine| self.boot(machine, options));
        let words = self.finish().into_iter().map(|finished| finished.expect(1, &["only half"]).asked_option());
        words.reduce(|one, other| if one == other { one } else { panic!("{one} and {other}") }).unwrap()
    }

    /// A rename leaves the times of the files as they are.
    fn rename(&self, from: &str, to: &str) {
        fs::rename(self.scratch.path(from), self.scratch.path(to)).unwrap();
    }

    fn ledger(&self, machine: usize) -> Vec<u8> {
        fs::read(self.scratch.path(&format!("disk-{machine}/machine-{machine}/ledger"))).unwrap()
    }

    /// These hosts must wait for machine 0 with these words, and all must resume once it is there.
    fn assert_waits_for_the_first(&mut self, machines: &[usize], options: &str, words: &str, reported: u64) {
        machines.iter().for_each(|machine| self.boot(*machine, options));
        self.witness().wait_for_log(words);
        assert_eq!(Log(&self.witness().stderr()).starts().count(), 0);
        self.boot(0, options);
        self.finish().into_iter().for_each(|finished| assert_resumed(finished, reported));
    }
}

/// Two hosts that have committed, and in `other` the second's folder of an earlier run with a higher epoch.
fn with_an_earlier_run() -> (Cluster, u64) {
    let mut cluster = Cluster::start(2, "");
    cluster.kill_all();
    (0..2).for_each(|_| _ = cluster.commit_on(&[0, 1], ""));
    cluster.rename("disk-1", "other");
    fs::remove_dir_all(cluster.scratch.path("disk-0")).unwrap();
    let reported = cluster.commit_on(&[0, 1], "");
    (cluster, reported)
}

#[test]
fn a_folder_of_another_run_is_refused_and_both_stay_whole() {
    let (mut cluster, reported) = with_an_earlier_run();
    cluster.rename("disk-1", "own");
    cluster.rename("other", "disk-1");
    let before = [0, 1].map(|machine| cluster.ledger(machine));
    (0..2).for_each(|machine| cluster.boot(machine, ""));
    for finished in cluster.finish() {
        finished.expect(2, &["two runs", "disk-0/machine-0 on 127.0.1.1", "disk-1/machine-1 on 127.0.1.2"]);
    }
    assert!(before == [0, 1].map(|machine| cluster.ledger(machine)));
    cluster.rename("disk-1", "other");
    let word = cluster.refuse_half("");
    (0..2).for_each(|machine| cluster.boot(machine, &word));
    cluster.finish().into_iter().for_each(|finished| assert_resumed(finished, reported));
}

#[test]
fn a_running_job_turns_away_a_host_with_an_old_dir() {
    let (mut cluster, reported) = with_an_earlier_run();
    (0..2).for_each(|machine| cluster.boot(machine, ""));
    wait_for_commit(cluster.witness());
    cluster.kill(1);
    let stranger = cluster.scratch.run(&format!("{} --machine 1 --dir other", cluster.command));
    stranger.expect(2, &["two runs", "other/machine-1 on 127.0.1.2"]);
    cluster.runs[0].as_mut().unwrap().wait_for_log("two runs");
    cluster.boot(1, "");
    cluster.finish().into_iter().for_each(|finished| assert_resumed(finished, reported));
}

#[test]
fn half_of_the_hosts_go_on_beside_empty_ones_only_on_the_users_word() {
    let mut cluster = Cluster::start(2, "");
    cluster.kill_all();
    cluster.rename("disk-1", "second");
    let word = cluster.refuse_half("");
    let reported = cluster.commit_on(&[0, 1], &word);
    // The second half lacks that commit.
    cluster.rename("disk-0", "first");
    cluster.rename("disk-1", "spare");
    cluster.rename("second", "disk-1");
    for left_in_a_script in ["", "--take-over", "--accept-loss", &word] {
        cluster.refuse_half(left_in_a_script);
    }
    cluster.rename("disk-0", "empty");
    cluster.rename("first", "disk-0");
    let word = cluster.refuse_half(&word);
    (0..2).for_each(|machine| cluster.boot(machine, &word));
    cluster.finish().into_iter().for_each(|finished| assert_resumed(finished, reported));
}

#[test]
fn a_host_that_a_spare_has_replaced_has_no_vote_when_it_returns() {
    let mut cluster = Cluster::start(3, TIMEOUT);
    cluster.kill_all();
    cluster.rename("disk-2", "replaced");
    cluster.commit_on(&[0, 1, 2], "");
    let reported = cluster.commit_on(&[0, 2], "--take-over");
    cluster.rename("disk-2", "spare");
    cluster.rename("replaced", "disk-2");
    let words = "disk-2/machine-2 on 127.0.1.3 was away or replaced";
    cluster.assert_waits_for_the_first(&[1, 2], "--take-over", words, reported);
}

#[test]
fn two_of_three_hosts_wait_at_a_launch_and_name_the_ways_on() {
    let mut cluster = Cluster::start(3, TIMEOUT);
    let reported = cluster.kill_all();
    let words = "spares with empty folders in their place, or give --take-over";
    cluster.assert_waits_for_the_first(&[1, 2], "", words, reported);
}

#[test]
fn four_of_five_hosts_take_over_at_a_launch_and_so_do_two_of_three_on_the_users_word() {
    for (machines, options) in [(5, ""), (3, "--take-over")] {
        let mut cluster = Cluster::start(machines, TIMEOUT);
        let reported = cluster.kill_all();
        (1..machines).for_each(|machine| cluster.boot(machine, options));
        for finished in cluster.finish() {
            assert_eq!(finished.stderr.contains("as --take-over allows"), machines == 3, "{}", finished.stderr);
            assert_resumed(finished, reported);
        }
    }
}

#[test]
fn five_hosts_that_became_one_wait_for_it_when_they_are_five_again() {
    let mut cluster = Cluster::start_in(Some("shared"), 5, &format!("{TIMEOUT} --shared-storage"));
    cluster.kill_all();
    // Whether the others' folders are emptied before the kill is a matter of chance. The simulation has each case.
    let mut alone = cluster.scratch.start_on_leash(&format!("{LOAD} --dir shared --shared-storage"));
    wait_for_commit(&mut alone);
    let reported = Log(&kill_everything(alone)).committed_round();
    (1..5).for_each(|machine| cluster.boot(machine, "--take-over --max-restarts 0"));
    for log in cluster.runs.iter_mut().filter_map(Option::take).map(Running::finish) {
        assert_eq!(Log(&log.expect(75, &["127.0.1.1"]).stderr).starts().count(), 0);
    }
    (0..5).for_each(|machine| cluster.boot(machine, ""));
    cluster.finish().into_iter().for_each(|finished| assert_resumed(finished, reported));
}
