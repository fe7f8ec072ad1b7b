//! Racks, spares, and hosts that the job does without though they live.

use std::fs::File;
use std::io;

use rustix::process::Signal;

use super::machines::Cluster;
use super::namespace::Namespace;
use super::{LOAD, Log, TIMEOUT, assert_resumed, signal_all, wait_for_attempt, wait_for_commit};
use crate::support::Running;

impl Cluster {
    fn ranks_on(&self, machine: usize) -> Vec<u32> {
        let processes = self.runs[machine].iter().flat_map(Running::family);
        let mut ranks: Vec<_> = processes.filter_map(|process| process.rank).collect();
        ranks.sort_unstable();
        ranks
    }

    fn destroy_at_once(&mut self, machines: [usize; 2]) {
        let runs = machines.iter().flat_map(|machine| &self.runs[*machine]);
        signal_all(&runs.flat_map(Running::processes).collect::<Vec<_>>(), Signal::STOP);
        machines.into_iter().for_each(|machine| self.destroy(machine));
    }
}

#[test]
fn two_neighbours_are_lost_at_once_with_their_disks() {
    let mut cluster = Cluster::start(6, &format!("{TIMEOUT} --max-restarts 2"));
    cluster.destroy_at_once([2, 3]);
    let log = cluster.assert_unharmed();
    assert!(log.contains("take over the ranks of 127.0.1.3, 127.0.1.4"), "{log}");
}

#[test]
fn so_is_a_rack_whose_hosts_are_half_the_list_apart() {
    let mut cluster = Cluster::new(None, 6, &format!("{TIMEOUT} --max-restarts 2"));
    cluster
        .scratch
        .write("hosts", (1..=6).map(|host| format!("127.0.1.{host} rack={}\n", host % 3)).collect::<String>());
    cluster.command = cluster.command.replace("--hosts 127.0.1.[1-6]", "--hostfile hosts");
    cluster.launch();
    cluster.destroy_at_once([0, 3]);
    let log = cluster.assert_unharmed();
    assert!(log.contains("take over the ranks of 127.0.1.1, 127.0.1.4"), "{log}");
}

#[test]
fn a_spare_runs_no_rank_until_it_takes_the_place_of_a_lost_host() {
    let mut cluster = Cluster::start(3, &format!("{TIMEOUT} --spares 1"));
    assert!(cluster.ranks_on(2).is_empty());
    cluster.destroy(0);
    wait_for_attempt(cluster.witness(), 2);
    assert_eq!(cluster.ranks_on(2), [0, 1, 2, 3]);
    cluster.assert_unharmed();
}

#[test]
fn plan_counts_on_no_spare_and_knows_what_a_small_rack_must_keep() {
    let scratch = super::scratch();
    scratch.vary("shifts.json", "job.json", serde_json::json!({"terms": 4_000_000}));
    scratch.write("hosts", "a[1-6] rack=a\nb[1-2] rack=b");
    let plan = |hosts: &str| scratch.json(&format!("plan job.json -n 16 {hosts}"));
    let [four, spared, eight, racked] =
        ["--hosts n[1-4]", "--hosts n[1-8] --spares 4", "--hosts n[1-8]", "--hostfile hosts"].map(plan);
    assert!(
        ["disk_bytes", "agent_files"].iter().all(|field| four[field] == spared[field] && four[field] != eight[field])
    );
    assert_eq!(racked["disk_bytes"], four["disk_bytes"]);
    scratch.run("plan job.json -n 16 --hosts a,b --spares 2").expect(2, &["--spares 2 leaves none"]);
}

#[test]
fn a_job_whose_spares_stay_idle_ends_and_resumes_with_the_same_bits() {
    let scratch = super::scratch();
    let bits = |options| crate::support::result_bits(&scratch.json(&format!("solve ising-ring.json -n 3 {options}")));
    let [plain, spared, again] =
        ["", "--machines 5 --spares 2 --dir state --trace trace", "--machines 5 --spares 3 --dir state"].map(bits);
    assert!(plain == spared && plain == again);
}

#[test]
fn a_host_whose_ranks_keep_dying_is_left_out() {
    let mut cluster = Cluster::start(4, "");
    let sick = cluster.runs[1].take().unwrap();
    cluster.witness().wait_for("the notice", |run| {
        sick.family().iter().filter(|process| process.rank.is_some()).for_each(|rank| rank.signal(Signal::KILL));
        run.stderr().contains("127.0.1.2 is left out: its ranks keep dying").then_some(())
    });
    cluster.runs[1] = Some(sick);
    let log = cluster.assert_unharmed();
    assert!(Log(&log).restarts().iter().all(|restart| restart.contains("on 127.0.1.2 is dead")), "{log}");
}

#[test]
fn so_is_one_whose_disk_is_full_even_if_it_leads() {
    for sick in [0, 2] {
        let scratch = super::scratch();
        let Some(mounts) = Namespace::new(&scratch) else { return };
        mounts.run(&format!("mkdir disk-{sick} && mount -t tmpfs -o size=32m small disk-{sick}"));
        let start = |machine| {
            let place = format!("--hosts 127.0.0.[1-4] --port 7431 --machine {machine} --dir disk-{machine}/state");
            mounts.start_after("export HASHFERRY_SECRET='a secret of the tests'", &format!("{LOAD} {place}"))
        };
        let mut hosts: Vec<_> = (0..4).map(start).collect();
        wait_for_commit(&mut hosts[3]);
        // The job frees old files as it goes, so the disk is topped up until it has noticed.
        let mut ballast = File::create(mounts.path(&format!("disk-{sick}/ballast"))).unwrap();
        hosts[3].wait_for("the notice", |run| {
            assert_eq!(io::copy(&mut io::repeat(1), &mut ballast).unwrap_err().kind(), io::ErrorKind::StorageFull);
            run.stderr().contains(&format!("127.0.0.{} is left out", sick + 1)).then_some(())
        });
        hosts.into_iter().for_each(|host| assert_resumed(host.finish().expect(0, &["No space left on device"]), 1));
    }
}

#[test]
fn a_host_is_drained_with_no_restart_and_its_disk_is_then_not_needed() {
    for drained in [0, 1] {
        let mut cluster = Cluster::start(3, "");
        // The job must not end before the agent has heard the call.
        let held = cluster.witness().rank(7);
        held.signal(Signal::STOP);
        let drain = cluster.scratch.start(&format!("drain --dir disk-{drained}"));
        cluster.witness().wait_for_log("asks to leave");
        held.signal(Signal::CONT);
        drain.finish().expect(0, &["has left the job"]);
        cluster.runs[drained].take().unwrap().finish().expect(75, &["has been drained"]);
        cluster.scratch.run(&format!("drain --dir disk-{drained}")).expect(2, &["has no part in a job"]);
        std::fs::remove_dir_all(cluster.scratch.path(&format!("disk-{drained}"))).unwrap();
        let log = cluster.assert_unharmed();
        assert!(Log(&log).restarts().is_empty(), "{log}");
    }
}

#[test]
fn one_of_two_is_not() {
    let mut cluster = Cluster::start(2, "");
    let held = cluster.witness().rank(7);
    held.signal(Signal::STOP);
    cluster.scratch.run("drain --dir disk-0").expect(1, &["cannot do without this host", "no majority"]);
    held.signal(Signal::CONT);
    cluster.finish().into_iter().for_each(|host| assert_eq!(super::assert_unharmed(host)["restarts"], 0));
}
