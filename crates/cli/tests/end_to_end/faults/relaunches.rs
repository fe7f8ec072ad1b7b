//! A served job that an operator launches again: without a mount, on another list of hosts, or at one size after another.

use std::fs;
use std::os::unix::fs::symlink;

use hashferry_testing::Leash;
use serde_json::json;

use super::rebuilds::{POINT, STEP, ask};
use super::resized_builds::GOES_ON;
use super::{TIMEOUT, kill_everything};
use crate::support::{Port, Running, Scratch};

/// A job with no gradient, which commits only for a step.
struct Served {
    scratch: Scratch,
    port: Port,
}

impl Served {
    fn new() -> Self {
        let scratch = Scratch::new();
        scratch.write("secret", "a secret of the tests");
        scratch.vary("ising-ring.json", "job.json", json!({"gradient": false}));
        Self { scratch, port: Port::claim() }
    }

    fn start(&self, hosts: usize, options: &str) -> Running {
        let call = format!("--hosts 127.0.1.[1-{hosts}] --port {} --secret-file secret {TIMEOUT}", self.port);
        self.scratch.start(&format!("solve job.json -n 6 --serve --max-restarts 100 {call} {options}"))
    }

    fn start_all(&self, hosts: usize, options: impl Fn(usize) -> String) -> Vec<Running> {
        (0..hosts).map(|host| self.start(hosts, &format!("--machine {host} {}", options(host)))).collect()
    }

    /// Checks that the job has so many steps, and adds one.
    fn add_step(&self, steps: u64) {
        let call = format!("--hosts 127.0.1.2 --port {} --secret-file secret --timeout 3min", self.port);
        let mut client = self.scratch.start(&format!("ask job.json {call}"));
        assert_eq!(client.next_json()["grown_steps"].as_u64().unwrap_or(0), steps);
        ask(&mut client, &json!({"steps": steps}).to_string());
        assert_eq!(ask(&mut client, STEP)["steps"], steps + 1);
    }
}

fn kill_all(hosts: Vec<Running>) {
    hosts.into_iter().for_each(|host| drop(kill_everything(host)));
}

/// A link stands for each host's mount.
#[test]
fn a_host_that_starts_before_its_mount_gets_no_ranks_until_that_comes() {
    let job = Served::new();
    let mount_point = |host: usize| job.scratch.path(&format!("mount-{host}"));
    let options = |host| format!("--shared-storage --dir mount-{host}/job");
    fs::create_dir(job.scratch.path("storage")).unwrap();
    (0..3).for_each(|host| symlink("storage", mount_point(host)).unwrap());
    let mut hosts = job.start_all(3, options);
    job.add_step(0);
    kill_everything(hosts.pop().unwrap());
    fs::remove_file(mount_point(2)).unwrap();
    fs::create_dir(mount_point(2)).unwrap();
    hosts.push(job.start(3, &format!("--machine 2 {}", options(2))));
    hosts[1].wait_for_log("127.0.1.3 is left out: it has yet to show that it sees the shared storage");
    job.add_step(1);
    assert!(!mount_point(2).join("job/machine-2/index").exists());

    symlink("storage", job.scratch.path("mounted")).unwrap();
    let (from, to, here) = (job.scratch.path("mounted"), mount_point(2), rustix::fs::CWD);
    rustix::fs::renameat_with(here, from, here, to, rustix::fs::RenameFlags::EXCHANGE).unwrap();
    hosts[2].rank(5);
    kill_all(hosts);
    let _hosts = job.start_all(3, options);
    job.add_step(2);
}

#[test]
fn an_idle_job_on_a_longer_list_outlasts_its_first_host() {
    let (job, options) = (Served::new(), |host| format!("--dir disk-{host}"));
    let hosts = job.start_all(2, options);
    job.add_step(0);
    kill_all(hosts);
    let mut hosts = job.start_all(5, options);
    hosts[4].wait_for_log("committed round");
    kill_everything(hosts.remove(0));
    job.add_step(1);
}

#[test]
fn an_idle_job_on_a_shorter_list_takes_in_a_host() {
    const OPTIONS: &str = "--shared-storage --dir state";
    let job = Served::new();
    let mut hosts = job.start_all(3, |_| OPTIONS.into());
    // The second launch has a leftover folder with ranks, and the third an empty one.
    for steps in 0..2 {
        job.add_step(steps);
        kill_all(hosts);
        hosts = job.start_all(2, |_| OPTIONS.into());
    }
    hosts[0].wait_for_log("resumed from");
    let mut joiner = job.start(2, &format!("{OPTIONS} --join=127.0.1.9"));
    joiner.wait_for_log("127.0.1.9 has joined the job");
    job.add_step(2);
}

#[test]
fn a_second_resize_goes_on_with_the_build_of_the_first() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-200k").stdout);
    let launch = |processes| format!("solve job.json -n {processes} --points - --dir state --resize --commit-every 1");
    let answer = |mut run: Running| {
        run.next_json();
        (ask(&mut run, POINT)["value"].as_f64().unwrap(), run.finish().expect(0, &[]).stderr)
    };
    let (value, _) = answer(scratch.start(&launch(1)));
    let mut command = scratch.command(&launch(2));
    let leash = Leash::put_on(&mut command);
    let mut run = Running::start(&mut command);
    leash.give(10);
    run.send_line(POINT);
    run.wait_for("a save of the build", |run| {
        let rounds = run.stderr();
        let mut rounds = rounds.lines().filter_map(|line| line.split_once("count saved at round ")?.1.parse().ok());
        rounds.any(|round: u64| round >= 15).then_some(())
    });
    run.crash();
    let (resized, log) = answer(scratch.start(&launch(3)));
    assert!(log.contains("resized from 2 to 3") && log.contains(GOES_ON), "{log}");
    assert!((resized - value).abs() < 1e-9, "{resized} should be {value}");
}
