//! Hosts that join a running job. Those that replace every host of a served one are in `clients`.

use std::fs;

use rustix::process::Signal;
use serde_json::json;

use super::machines::Cluster;
use super::namespace::Namespace;
use super::rebuilds::{POINT, ask};
use super::{Log, TIMEOUT, assert_resumed, kill_everything, wait_for_attempt, wait_for_commit};
use crate::own_solvers::example;
use crate::support::{Port, Running, Scratch, result_bits};

/// A job of four ranks, and hosts that have the memory for one each.
fn with_small_hosts(test: impl FnOnce(&Scratch, &dyn Fn(&str) -> Running)) {
    let scratch = crate::fit::quench(16, 9, json!({"errors": false, "min_coefficient": 5e-5}));
    scratch.write("secret", "a secret of the tests");
    let Some(mounts) = Namespace::new(&scratch) else { return };
    mounts.run("echo 'MemAvailable: 62000 kB' > meminfo && mount --bind meminfo /proc/meminfo");
    let solve = format!("solve job.json -n 4 --json --secret-file secret {TIMEOUT}");
    test(&scratch, &|options| mounts.start(&format!("{solve} {options}")));
}

#[test]
fn a_build_that_outgrows_its_hosts_waits_for_more_and_keeps_its_bits() {
    with_small_hosts(|scratch, start| {
        let wait = "--wait-for-hosts 10min --commit-every 4";
        scratch.run("init --dir disk-1").expect(0, &[]);
        let mut hosts = vec![start(&format!("--hosts 127.0.0.1 {wait} --dir disk-1"))];
        let join = |host| start(&format!("--hosts 127.0.0.1 --join=127.0.0.{host} {wait} --dir disk-{host}"));
        hosts[0].wait_for_log("waits 600s for more hosts to --join");
        hosts[0].wait_for_log("hosts like this one");
        hosts.push(join(2));
        hosts[1].wait_for_log("waits 600s for more hosts to --join");
        hosts.extend([3, 4].map(join));
        let bits = result_bits(&scratch.json("solve job.json -n 4 --no-commit"));
        for result in hosts.into_iter().map(|host| host.finish().json()) {
            assert_eq!(result_bits(&result), bits);
            assert!(result["resumed_from_round"].as_u64() > Some(0) && result["restarts"] == 0, "{result}");
            assert_eq!(result["machines"], 4);
        }
    });
}

#[test]
fn it_is_refused_as_ever_if_none_comes_or_its_own_budget_is_the_limit() {
    with_small_hosts(|_, start| {
        for (case, (options, waits)) in [("1s", true), ("10min --memory 12MiB", false)].into_iter().enumerate() {
            let on =
                |it| format!("--hosts 127.0.0.[1-2] --machine {it} --dir disk-{case}-{it} --wait-for-hosts {options}");
            for host in [0, 1].map(|machine| start(&on(machine))) {
                let log = host.finish().expect(3, &["does not fit in memory"]).stderr;
                assert_eq!(log.contains("for more hosts to --join"), waits, "{log}");
            }
        }
    });
}

impl Cluster {
    fn start_joiner(&self, host: usize, options: &str) -> Running {
        self.scratch.start(&format!("{} --join=127.0.1.{host} {options}", self.command))
    }
}

#[test]
fn a_host_that_has_been_replaced_is_turned_away_when_it_wakes_or_is_launched_again() {
    let mut cluster = Cluster::start(3, TIMEOUT);
    let sleeper = cluster.runs[0].take().unwrap();
    super::signal_all(&sleeper.family(), Signal::STOP);
    cluster.runs[0] = Some(cluster.start_joiner(9, "--dir new"));
    cluster.witness().wait_for_log("127.0.1.9 takes the place of 127.0.1.1");
    super::signal_all(&sleeper.family(), Signal::CONT);
    let refusal = ["127.0.1.9 has taken the place of 127.0.1.1", "add --join"];
    sleeper.finish().expect(2, &refusal);
    cluster.scratch.run(&format!("{} --machine 0 --dir disk-0", cluster.command)).expect(2, &refusal);
    cluster.assert_unharmed();
}

#[test]
fn a_spare_joins_two_hosts_which_then_survive_a_loss() {
    for (shared, options, dir) in [(None, "", "new"), (Some("state"), "--shared-storage", "state")] {
        let mut cluster = Cluster::new(shared, 2, &format!("{TIMEOUT} {options}"));
        cluster.launch_on_leash();
        let mut spare = cluster.start_joiner(9, &format!("--join-as spare --dir {dir}"));
        cluster.runs[0].as_mut().unwrap().wait_for("a commit with the spare", |_| {
            let log = spare.stderr();
            (Log(&log).starts().count() > 0 && Log(&log).is_committing()).then_some(())
        });
        assert!(spare.family().iter().all(|process| process.rank.is_none()));
        cluster.runs[0].as_mut().unwrap().let_go();
        cluster.kill(0);
        spare.rank(0);
        assert_resumed(spare.finish(), 1);
        cluster.assert_unharmed();
    }
}

/// The job is idle, so only the commit that it owes can give the added hosts their votes.
#[test]
fn an_idle_job_that_has_grown_outlasts_most_of_its_first_hosts_and_resumes_by_its_first_commands() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    scratch.write("secret", "a secret of the tests");
    let call = format!("--port {port} --secret-file secret");
    let start = |host: usize| {
        let place = if host <= 3 { format!("--machine {}", host - 1) } else { format!("--join=127.0.1.{host}") };
        scratch.start(&format!(
            "solve ising-ring.json -n 10 --serve --hosts 127.0.1.[1-3] {call} {TIMEOUT} {place} --dir {host}"
        ))
    };
    let mut hosts = Vec::from_iter((1..=3).map(start));
    let mut client = scratch.start(&format!("ask ising-ring.json --hosts 127.0.1.1 {call} --timeout 3min"));
    client.next_json();
    let answer = ask(&mut client, POINT);
    for host in [4, 5] {
        hosts.push(start(host));
        wait_for_attempt(hosts.last_mut().unwrap(), 1);
    }
    for (host, lost) in hosts.drain(..2).enumerate() {
        kill_everything(lost);
        fs::rename(scratch.path(&(host + 1).to_string()), scratch.path(&format!("lost-{host}"))).unwrap();
    }
    assert_eq!(ask(&mut client, POINT), answer);
    hosts.into_iter().for_each(|host| drop(kill_everything(host)));
    let mut hosts = Vec::from_iter((1..=5).map(start));
    hosts[2].wait_for_log("the job goes on with its present 5");
    assert_eq!(ask(&mut client, POINT), answer);
}

#[test]
fn the_first_host_of_a_job_that_began_alone_waits_for_the_others_if_it_has_lost_its_folder() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    scratch.write("secret", "a secret of the tests");
    let call = format!("--hosts 127.0.1.1 --port {port} --secret-file secret");
    let start = |host: usize| {
        let place = if host == 1 { String::new() } else { format!("--join=127.0.1.{host}") };
        scratch.start(&format!(
            "solve ising-ring.json -n 6 --serve {call} {TIMEOUT} --max-restarts 100 {place} --dir {host}"
        ))
    };
    let connect = || scratch.start(&format!("ask ising-ring.json {call} --timeout 3min"));
    scratch.run("init --dir 1").expect(0, &[]);
    let (mut hosts, mut client) = (vec![start(1)], connect());
    client.next_json();
    for host in [2, 3] {
        hosts.push(start(host));
        wait_for_attempt(hosts.last_mut().unwrap(), 1);
    }
    ask(&mut client, r#"{"build": [0.7, 0.6]}"#);
    let answer = ask(&mut client, POINT);
    drop(client);
    hosts.into_iter().for_each(|host| drop(kill_everything(host)));
    scratch.run("init --dir 1").expect(2, &["holds a job already"]);
    fs::remove_dir_all(scratch.path("1/machine-0")).unwrap();

    let (mut first, mut client) = (start(1), connect());
    first.wait_for_log("hashferry init --dir 1");
    let _others = [2, 3].map(start);
    client.next_json();
    assert_eq!(ask(&mut client, POINT), answer);
    first.rank(0);
}

#[test]
fn a_joiner_with_another_job_or_input_is_refused_and_the_job_goes_on() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    scratch.write("secret", "a secret of the tests");
    let start = |host: &str, data: &str, options: &str| {
        fs::create_dir(scratch.path(host)).unwrap();
        scratch.write(&format!("{host}/data"), data);
        let place = format!("--hosts 127.0.1.[1-2] --port {port} --secret-file ../secret --dir state {TIMEOUT}");
        let command = format!("run {place} --input data --commit-every 20 {options} -- {} 100000", example("plodding"));
        Running::start(&mut scratch.command_after(&format!("cd {host}"), &command))
    };
    let join = "-n 4 --join=127.0.1.9";
    start("early", "right", join)
        .finish()
        .expect(75, &["--join needs the --hosts, --port and secret of a running job"]);
    let [mut first, _second] = [0, 1].map(|it| start(&format!("host-{it}"), "right", &format!("-n 4 --machine {it}")));
    wait_for_commit(&mut first);
    start("far", "right", "-n 4 --join=192.0.2.1").finish().expect(2, &["does not have the address"]);
    start("other", "right", "-n 5 --join=127.0.1.9")
        .finish()
        .expect(2, &["cannot join", "another job, release or setting"]);
    start("lost", "right", &format!("{join} --in-place-of nobody")).finish().expect(2, &["is not on the job's list"]);
    start("wrong", "wrong", join).finish().expect(2, &["127.0.1.9 cannot join", "data"]);
    let mut joiner = start("right", "right", join);
    wait_for_attempt(&mut joiner, 1);
    assert!(
        first.stderr().contains("which now has 3 hosts") && !first.stderr().contains("restart"),
        "{}",
        first.stderr()
    );
}
