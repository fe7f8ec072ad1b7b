//! What `status` says of a job amid faults, and after them.

use rustix::process::Signal;
use serde_json::{Value, json};

use super::machines::Cluster;
use super::namespace::Namespace;
use super::{TIMEOUT, signal_all};
use crate::support::{Port, Running, Scratch, eventually};

const SERVE: &str = "solve three-qubits.json --points - --dir state/job";

#[test]
fn a_full_disk_shows_how_the_job_ended() {
    let scratch = Scratch::new();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    mounts.run("mkdir state && mount -t tmpfs -o size=8m small state");
    let mut run = mounts.start(&format!("{SERVE} -n 1"));
    run.next_json();
    run.wait_for("a status", |_| mounts.path("state/job/machine-0/status.json").exists().then_some(()));
    mounts.run("cat /dev/zero > state/filler || true");
    run.finish().expect(0, &[]);
    assert_eq!(mounts.start("status --dir state/job --json").finish().json()["state"], "finished");
}

#[test]
fn a_frozen_host_does_not_keep_a_finished_job_running() {
    let mut cluster = Cluster::start_in(Some("shared"), 3, &format!("{TIMEOUT} --shared-storage"));
    let frozen = cluster.runs[1].take().unwrap();
    signal_all(&frozen.processes(), Signal::STOP);
    cluster.assert_unharmed();
    assert_eq!(cluster.scratch.json("status --dir shared")["state"], "finished");
}

#[test]
fn a_host_that_was_left_out_knows_that_the_job_has_finished() {
    let mut cluster = Cluster::start(3, "");
    let first = cluster.runs[0].as_mut().unwrap();
    first.wait_for("the others to go on", |run| {
        run.processes().into_iter().filter(|process| process.rank.is_some()).for_each(|rank| rank.signal(Signal::KILL));
        run.stderr().contains("its ranks keep dying").then_some(())
    });
    cluster.assert_unharmed();
    assert_eq!(cluster.scratch.json("status --dir disk-0")["state"], "finished");
}

#[test]
fn a_resize_that_has_ended_without_a_commit_has_not_happened() {
    let scratch = Scratch::new();
    super::cleaners::serve(&scratch, "").finish().expect(0, &[]);
    scratch.run("solve job.json -n 2 --resize --points - --dir state").expect(0, &[]);
    let processes = &scratch.json("status --dir state")["processes"];
    scratch.run(&format!("solve job.json -n {processes} --points - --dir state")).expect(0, &[]);
}

#[test]
fn any_machine_with_the_secret_sees_which_hosts_are_away() {
    let mut cluster = super::rebuilds::serving(json!({}));
    cluster.reader().next_json();
    let port = cluster.command.split("--port ").nth(1).unwrap().split(' ').next().unwrap().to_owned();
    let call = format!("status --hosts 127.0.1.[1-5] --port {port} --secret-file secret");
    let await_away = |cluster: &Cluster, hosts: Value| {
        for command in [&call, "status --dir disk-4"] {
            eventually(command, || {
                let status = cluster.scratch.json(command);
                let away = status["away"].as_array().unwrap().iter().map(|it| json!([it["host"], it["state"]]));
                (status["state"] == "running" && Value::from_iter(away) == hosts).then_some(())
            });
        }
    };
    await_away(&cluster, json!([]));
    let status = cluster.scratch.json(&call);
    assert!(status["committed_round"].as_u64() > Some(0) && status["saved"].as_u64() > Some(0), "{status}");
    assert_eq!((&status["machines"], &status["processes"]), (&json!(5), &json!(7)));
    // The first of the list hangs, and it is the leader.
    let frozen = cluster.reader().processes();
    signal_all(&frozen, Signal::STOP);
    cluster.witness().wait_for_log("take over");
    assert!(cluster.scratch.run(&call).expect(0, &[]).stdout.contains("127.0.1.1 is not heard"));
    signal_all(&frozen, Signal::CONT);
    await_away(&cluster, json!([]));
    cluster.kill(2);
    await_away(&cluster, json!([["127.0.1.3", "silent"]]));
    cluster.scratch.write("wrong", "another secret of the tests");
    cluster.scratch.run(&call.replace("file secret", "file wrong")).expect(1, &["not this job's agent"]);
    cluster.finish();
    assert_eq!(cluster.scratch.json("status --dir disk-4")["away"], json!([]));
    cluster.scratch.run(&call).expect(1, &["no host of a running job"]);
}

/// A served job on five hosts at the default timeout, for which a host that is back waits before it gets its ranks.
struct Served {
    runs: Vec<Running>,
    scratch: Scratch,
    port: Port,
}

impl Served {
    fn start() -> Self {
        let mut served = Self { runs: Vec::new(), scratch: Scratch::new(), port: Port::claim() };
        served.scratch.write("secret", "a secret that is long enough");
        served.runs = (0..5).map(|machine| served.launch(machine)).collect();
        served.runs[0].wait_for_log("serving clients");
        served
    }

    fn call(&self) -> String {
        format!("--hosts 127.0.1.[1-5] --port {} --secret-file secret", self.port)
    }

    fn launch(&self, machine: usize) -> Running {
        self.scratch
            .start(&format!("solve three-qubits.json -n 5 --serve {} --machine {machine} --dir {machine}", self.call()))
    }

    fn await_status(&self, what: &str, is_it: impl Fn(&Value) -> bool) -> Value {
        eventually(what, || Some(self.scratch.json(&format!("status {}", self.call()))).filter(&is_it))
    }
}

#[test]
fn a_drained_host_that_is_back_is_no_longer_said_to_be_drained() {
    let mut served = Served::start();
    served.scratch.run("drain --dir 3").expect(0, &[]);
    served.runs.remove(3).finish().expect(75, &[]);
    served.await_status("the drain", |status| status["hosts"][3]["state"] == "drained" && status["phase"] == "idle");
    served.runs.push(served.launch(3));
    let back = served.await_status("the return", |status| status["hosts"][3]["state"] == "returning");
    assert_eq!(back["hosts"][3]["ranks"], 0, "{back}");
}

#[test]
fn an_idle_job_shows_its_terms_after_a_restart_and_no_step_or_waits() {
    let mut served = Served::start();
    let is_at_rest = |status: &Value| status["phase"] == "idle" && status["commit_age_seconds"].as_f64() > Some(3.0);
    let before = served.await_status("a rest", is_at_rest);
    served.runs[1].rank(1).signal(Signal::KILL);
    served.runs[0].wait_for_log("resumed");
    // Unlike the old ranks, the new ones have done no work.
    let after = served.await_status("the new ranks", |it| is_at_rest(it) && it["work_total"] == 0);
    for status in [after, before] {
        assert_eq!([&status["terms"], &status["step"], &status["waits"]], [&json!(10), &Value::Null, &json!([])]);
    }
    let text = served.scratch.run(&format!("status {}", served.call())).stdout;
    assert!(text.contains("with 1 restart in") && text.contains("present, 1 rank"), "{text}");
}

#[test]
fn status_with_no_options_names_both_ways_to_find_a_job() {
    Scratch::new().run("status").expect(2, &["--dir", "--hosts"]);
}
