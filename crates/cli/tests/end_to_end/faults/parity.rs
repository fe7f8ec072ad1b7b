//! A build on a small disk, whose saves have parity in place of second copies.

use std::time::Duration;

use rustix::process::Signal;

use super::namespace::Namespace;
use super::resized_builds::{GOES_ON, assert_like_a_new_job};
use super::{Log, processes_on, signal_all};
use crate::support::{Running, Scratch, result_bits};

const JOB: &str = "solve job.json -n 7";

/// Lets the job creep on until it has made parity of a later round than `after` in its present attempt, and returns that.
fn next_covered_round(run: &mut Running, attempts: usize, after: u64) -> u64 {
    run.wait_for("parity", |run| {
        std::thread::sleep(Duration::from_millis(400));
        let log = run.stderr();
        let since = log.rsplit("resumed from").next().filter(|_| Log(&log).starts().count() == attempts)?;
        let covered = since.lines().rev().find_map(|line| line.split_once("parity covers round ")?.1.parse().ok());
        covered.filter(|round| *round > after)
    })
}

#[test]
fn one_lost_disk_after_another_is_rebuilt_with_no_commit_and_the_same_bits() {
    let scratch = Scratch::new();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    scratch.write("job.json", scratch.run("example ising-1m").stdout);
    mounts.run("mkdir state && mount -t tmpfs -o size=500m,mode=700 small state");
    let mut run = mounts.start_on_leash(&format!("{JOB} --machines 4 --dir state --json"));
    let mut covered_rounds = Vec::new();
    for (attempts, machine) in [(1, 1), (2, 3), (3, 0)] {
        // The first parity after a rebuild is made anew. The next keeps most of it.
        let first = if attempts == 2 { next_covered_round(&mut run, attempts, 0) } else { 0 };
        covered_rounds.push(next_covered_round(&mut run, attempts, first));
        let victims = processes_on(&run, machine);
        signal_all(&victims, Signal::STOP);
        mounts.run(&format!("rm -r state/machine-{machine}"));
        signal_all(&victims, Signal::KILL);
    }
    next_covered_round(&mut run, 4, 0);
    let log = run.stderr();
    let starts: Vec<_> = Log(&log).starts().skip(1).collect();
    assert!(starts.iter().zip(&covered_rounds).all(|(start, covered)| start >= covered), "{log}");
    assert!(Log(&log).committed_round() < covered_rounds[0] && log.matches("from parity").count() == 3, "{log}");
    assert_eq!(result_bits(&run.finish().json()), result_bits(&scratch.json(&format!("{JOB} --no-commit"))));
}

#[test]
fn a_resize_goes_on_from_a_local_save_of_which_one_disk_is_lost() {
    let scratch = Scratch::new();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    scratch.write("job.json", scratch.run("example ising-1m").stdout);
    mounts.run("mkdir state && mount -t tmpfs -o size=500m,mode=700 small state");
    let mut run = mounts.start_on_leash(&format!("{JOB} --machines 4 --dir state"));
    let covered = next_covered_round(&mut run, 1, 0);
    run.crash();
    assert!(Log(&run.stderr()).committed_round() < covered, "{}", run.stderr());
    mounts.run("rm -r state/machine-2");
    let mut run = mounts.start_on_leash("solve job.json -n 12 --machines 5 --dir state --json --resize");
    run.wait_for_log("resizing from round");
    let resized = run.finish().expect(0, &[GOES_ON, "from parity"]);
    let round = resized.stderr.split("resizing from round ").nth(1).and_then(|rest| rest.split(' ').next());
    assert!(round.unwrap().parse::<u64>().unwrap() >= covered, "{}", resized.stderr);
    assert_like_a_new_job(&resized.json(), &scratch.json(&format!("{JOB} --no-commit")));
}
