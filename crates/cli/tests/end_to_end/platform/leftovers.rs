//! Hosts that see more than one machine's folder, though storage is not said to be shared.

use std::fs;

use crate::own_solvers::example;
use crate::support::{Finished, Port, Running, Scratch};

const RUN: &str = "run -n 5 --commit-every 5";

pub struct Job {
    scratch: Scratch,
    port: Port,
}

impl Job {
    pub fn new() -> Self {
        Self { scratch: Scratch::new(), port: Port::claim() }
    }

    fn start(&self, options: &str) -> Running {
        let command = format!("{RUN} {options} --output round -- {} round", example("plodding"));
        Running::start(&mut self.scratch.command_after("export HASHFERRY_SECRET='a secret of the tests'", &command))
    }

    pub fn start_hosts(&self, order: &[u8], dir: impl Fn(u8) -> String) -> Vec<Running> {
        (0..order.len()).rev().map(|machine| self.start_host(order, machine, &dir(order[machine]))).collect()
    }

    pub fn start_host(&self, order: &[u8], machine: usize, dir: &str) -> Running {
        let list = order.iter().map(|host| format!("127.0.2.{host}")).collect::<Vec<_>>().join(",");
        self.start(&format!("--hosts {list} --port {} --machine {machine} --dir {dir}", self.port))
    }

    pub fn shell(&self, line: &str) {
        assert!(self.scratch.program("sh").args(["-c", line]).status().unwrap().success());
    }
}

pub fn own_disk(host: u8) -> String {
    format!("disk-{host}")
}

fn rounds_after(words: &str, log: &str) -> Vec<u64> {
    let number = |rest: &str| rest.split(|letter: char| !letter.is_ascii_digit()).next()?.parse().ok();
    log.split(words).skip(1).filter_map(number).collect()
}

/// Kills the launchers after a commit, and returns the round that they resumed from and one that was reported.
pub fn commit(mut runs: Vec<Running>) -> (u64, u64) {
    // The ledgers have noted the first by the time of the second.
    runs[0].wait_for("commits", |run| (rounds_after("committed round ", &run.stderr()).len() > 1).then_some(()));
    let log = runs[0].stderr();
    runs.into_iter().for_each(Running::kill_all);
    (rounds_after("resumed from round ", &log).pop().unwrap_or(0), rounds_after("committed round ", &log)[0])
}

/// Every host gets a copy of all machines' folders, and the job goes on in one of each.
fn moved_to_three_hosts() -> (Job, u64) {
    let job = Job::new();
    commit(vec![job.start("--machines 3 --dir state")]);
    job.shell("rm state/*/held-by*; for k in 1 2 3; do cp -a state disk-$k; done");
    let (_, reported) = commit(job.start_hosts(&[1, 2, 3], own_disk));
    (job, reported)
}

#[test]
fn a_reordered_host_takes_its_own_folder_and_not_a_leftover() {
    let (job, reported) = moved_to_three_hosts();
    assert!(commit(job.start_hosts(&[2, 3, 1], own_disk)).0 >= reported);
}

#[test]
fn a_host_with_no_folder_of_its_new_number_takes_its_own_among_leftovers() {
    let job = Job::new();
    commit(vec![job.start("--machines 2 --dir state")]);
    job.shell("rm state/*/held-by*; for k in 1 2; do cp -a state disk-$k; done; mv state disk-9");
    let (_, reported) = commit(job.start_hosts(&[1, 2], own_disk));
    // Under other names they cannot tell which is theirs, and the first host has only the old commit.
    job.shell("cp -a disk-1 disk-7; cp -a disk-2 disk-8");
    let refusals = job.start_hosts(&[9, 6, 7, 8], own_disk).into_iter().map(|it| it.finish().expect(1, &["only half"]));
    let word = Vec::from_iter(refusals).remove(0).asked_option();
    for options in [word.replace("--take-over", "--accept-loss"), word] {
        for host in job.start_hosts(&[9, 6, 7, 8], |host| format!("{} {options}", own_disk(host))) {
            host.finish().expect(2, &["holds a later commit"]);
        }
    }
    assert!(commit(job.start_hosts(&[3, 4, 1, 2], own_disk)).0 >= reported);
}

#[test]
fn leftovers_that_bear_the_names_of_listed_hosts_make_way_too() {
    let job = Job::new();
    commit(job.start_hosts(&[1, 2, 3], |_| "state".into()));
    job.shell("rm state/*/held-by*; for k in 1 2 3; do cp -a state disk-$k; done");
    let (_, reported) = commit(job.start_hosts(&[1, 2, 3], own_disk));
    assert!(commit(job.start_hosts(&[2, 1, 3], own_disk)).0 >= reported);
}

#[test]
fn hosts_with_new_names_do_not_go_back_to_leftovers() {
    let (job, reported) = moved_to_three_hosts();
    let disk = |host: u8| own_disk(host - 3);
    let refused: Vec<Finished> = job.start_hosts(&[5, 6, 4], disk).into_iter().map(Running::finish).collect();
    refused.into_iter().for_each(|host| _ = host.expect(2, &["holds a later commit"]));
    assert!(commit(job.start_hosts(&[4, 5, 6], disk)).0 >= reported);
}

#[test]
fn hosts_that_see_one_folder_do_not_rename_it_from_under_each_other() {
    let job = Job::new();
    for trial in 0..3 {
        let dir = format!("state-{trial}");
        let (_, reported) = commit(vec![job.start(&format!("--dir {dir}"))]);
        // They all come to the folder at once.
        let lock = fs::File::open(job.scratch.path(&format!("{dir}/lock"))).unwrap();
        lock.lock().unwrap();
        let hosts = job.start_hosts(&[1, 2, 3, 4, 5], |_| dir.clone());
        std::thread::sleep(std::time::Duration::from_millis(100));
        lock.unlock().unwrap();
        assert!(commit(hosts).0 >= reported);
    }
}

#[test]
fn hosts_that_have_exchanged_their_names_keep_their_folders() {
    let job = Job::new();
    let (_, reported) = commit(job.start_hosts(&[1, 2, 3], own_disk));
    job.shell("mv disk-1 aside; mv disk-2 disk-1; mv aside disk-2");
    assert!(commit(job.start_hosts(&[1, 2, 3], own_disk)).0 >= reported);
}

#[test]
fn a_job_goes_back_to_a_backup_that_later_leftovers_have_displaced() {
    let job = Job::new();
    let (_, backed_up) = commit(job.start_hosts(&[1, 2, 3, 4, 5], own_disk));
    job.shell("rm disk-*/*/held-by*; for k in 1 2 3 4 5; do cp -a disk-$k backup-$k; done");
    (0..2).for_each(|_| _ = commit(job.start_hosts(&[1, 4, 3, 2, 5], own_disk)));
    job.shell("for k in 1 2 3 4 5; do cp -r backup-$k/. disk-$k; done");
    assert!(commit(job.start_hosts(&[1, 2, 3, 4, 5], |host| own_disk(host) + " --accept-loss")).0 >= backed_up);
}

#[test]
fn a_backup_that_lands_beside_the_folders_of_another_order_is_not_passed_over() {
    for order in [[1, 2, 3], [2, 3, 1]] {
        let job = Job::new();
        let (_, backed_up) = commit(job.start_hosts(&[1, 2, 3], own_disk));
        job.shell("rm disk-*/*/held-by*; for k in 1 2 3; do cp -a disk-$k backup-$k; done");
        commit(job.start_hosts(&[2, 3, 1], own_disk));
        job.shell("for k in 1 2 3; do cp -a backup-$k/. disk-$k; done");
        if order[0] == 1 && job.scratch.path("disk-1").metadata().unwrap().created().is_ok() {
            job.shell("chmod -R go-w disk-*");
        }
        let refusals = job.start_hosts(&order, own_disk).into_iter().map(Running::finish);
        refusals.for_each(|host| _ = host.expect(2, &["to go back to a backup, move the later ones away"]));
        for (machine, host) in order.into_iter().enumerate() {
            job.shell(&format!(
                "cd disk-{host}; mv machine-{machine} kept; rm -r machine-*; mv kept machine-{machine}"
            ));
        }
        let hosts = job.start_hosts(&order, own_disk);
        assert!(commit(hosts).0 >= backed_up);
    }
}
