//! Results, logs and `status`.

use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::json;

use crate::own_solvers::example;
use crate::support::{Port, Process, Running, Scratch, committed_round, eventually};

#[test]
fn a_run_reports_what_it_used() {
    let scratch = Scratch::new();
    let finished = scratch.run("solve scatter.json -n 4 --commit-every 50 --json");
    let commits: Vec<u64> = finished.stderr.lines().filter_map(committed_round).collect();
    let result = finished.json();
    // One commit may cover several cuts.
    let (last, earlier) = commits.split_last().unwrap();
    assert!(result["rounds"] == *last && commits.is_sorted() && earlier.iter().all(|round| round % 50 == 0));
    for spread in ["peak_rss_bytes", "routing_bytes", "traffic_bytes", "messages", "links"] {
        let [max, median] = ["max", "median"].map(|which| result[spread][which].as_u64().unwrap());
        assert!(max >= median && median > 0, "{spread} in {result}");
    }
    assert_eq!([&result["processes"], &result["resumed_from_round"], &result["restarts"]], [4, 0, 0]);
    assert!(result["disk_bytes_written"].as_u64().unwrap() > 30_000 * 8);
    let seconds = &result["seconds"];
    assert_eq!(seconds["evaluations"].as_array().unwrap().len(), 2);
    assert!(seconds["total"].as_f64() > seconds["build"].as_f64());

    let summary = scratch.run("solve scatter.json -n 4").expect(0, &[]).stdout;
    let value = format!("value {}", result["evaluations"][1]["value"]);
    assert!(["30,000", &value, "peak memory"].iter().all(|text| summary.contains(text)), "{summary}");
}

#[test]
fn a_solvers_output_is_labelled_and_its_failure_ends_the_job() {
    let scratch = Scratch::new();
    scratch.write("solver", "echo \"no input for $HASHFERRY_RANK: $1\" >&2; exit 4");
    let finished = scratch.run("run -n 1 --max-restarts 0 -- sh solver --dir");
    assert!(finished.status != Some(0) && finished.stderr.contains("[rank 0] no input for 0: --dir\n"), "{finished:?}");
}

#[test]
fn status_shows_the_step_with_the_value_and_the_norm_of_the_answer_also_after_a_kill() {
    let scratch = Scratch::new();
    // Each of ten terms keeps its cosine and loses its sine, since that is under the cut-off. The later gates commute with all.
    let gate = |pauli: String| json!({"pauli": pauli, "parameter": 0});
    let gates: Vec<_> =
        (0..200).map(|_| "Z0".into()).chain((0..10).map(|qubit| format!("X{qubit}"))).map(gate).collect();
    let terms: Vec<_> = (0..10).map(|qubit| json!({"pauli": format!("Z{qubit}"), "coefficient": 3.0})).collect();
    let job = json!({"kind": "pauli", "qubits": 10, "observable": terms, "gates": gates, "parameters": [0.3], "min_coefficient": 1.0});
    scratch.write("built.json", job.to_string());
    scratch.vary("built.json", "afresh.json", json!({"gradient": false, "values_of_last": [10], "preparation": []}));
    let (value, kept) = (30.0 * 0.3_f64.cos(), 100.0 * 0.3_f64.cos().powi(2));
    for (job, task) in [("built", "errors of evaluation"), ("afresh", "propagation, 210 of 210 gates")] {
        let mut run = scratch.start(&format!("solve {job}.json -n 4 --machines 2 --points - --dir {job}"));
        run.next_json();
        run.rank(1).signal(Signal::KILL);
        run.wait_for_log("restart 1");
        run.send_line("[-0.3]");
        run.next_json();
        let end = format!("last value {value:.6}, {kept:.1}% of the squared norm kept");
        eventually(task, || {
            let status = scratch.json(&format!("status --dir {job}"));
            status["step"].as_str().filter(|step| step.starts_with(task) && step.ends_with(&end)).map(drop)
        });
        run.finish().expect(0, &[]);
    }
}

#[test]
fn a_job_that_takes_points_does_not_announce_those_of_its_file() {
    let scratch = Scratch::new();
    scratch.vary("three-qubits.json", "job.json", json!({"evaluate_at": vec![[0.1, 0.2]; 5]}));
    let mut run = scratch.start("solve job.json -n 2 --points - --dir state");
    run.next_json();
    run.send_line("[0.3, 0.4]");
    run.next_json();
    let step = eventually("the evaluation", || {
        let status = scratch.json("status --dir state");
        status["step"].as_str().filter(|step| step.contains("evaluation")).map(str::to_owned)
    });
    assert!(step.contains("evaluation 1 of 1"), "{step}");
    run.finish().expect(0, &[]);
}

#[test]
fn status_follows_a_job_from_running_to_stuck_to_stopped_to_finished() {
    let scratch = Scratch::new();
    let in_state = |state: &str| {
        eventually(state, || Some(scratch.json("status --dir state")).filter(|status| status["state"] == state))
    };
    let mut run = scratch.start("solve ising-ring.json -n 4 --points - --dir state --max-restarts 0");
    run.next_json();
    assert_eq!(in_state("running")["processes"], 4);

    let rank = run.rank(2);
    rank.signal(Signal::STOP);
    run.send_line("[0.1, 0.2]");
    let culprit = &in_state("waiting")["culprit"];
    assert_eq!((&culprit["rank"], &culprit["fault"]), (&json!(2), &json!("stopped")));
    assert!(scratch.run("status --dir state").stdout.contains("rank 2 on "));
    run.wait_for_log("waiting: rank 2 on ");

    rank.signal(Signal::KILL);
    let committed = run.committed_round();
    run.finish().expect(75, &["rank 2 on "]);
    let stopped = in_state("stopped");
    assert_eq!((&stopped["committed_round"], &stopped["culprit"]["fault"]), (&json!(committed), &json!("dead")));

    scratch.json("solve ising-ring.json -n 4 --dir state");
    in_state("finished");
}

/// The leader may be killed before it has written that down, and an agent that starts again comes too late.
#[test]
fn status_says_finished_whichever_agent_is_killed_as_the_job_ends() {
    let scratch = Scratch::new();
    for trial in 0..30 {
        let dir = format!("state-{trial}");
        let mut run = scratch.start(&format!("solve ising-ring.json -n 2 --machines 2 --points - --dir {dir}"));
        run.next_json();
        let is_victim = |process: &_| Process::machine(*process) == Some(trial % 2) && process.rank.is_none();
        let victim = run.family().into_iter().find(is_victim).unwrap();
        let status_file = scratch.path(&format!("{dir}/machine-0/status.json"));
        std::thread::scope(|scope| {
            let ending = scope.spawn(move || run.finish().expect(0, &[]));
            let is_finished = || std::fs::read_to_string(&status_file).is_ok_and(|text| text.contains("finished"));
            let deadline = Instant::now() + Duration::from_millis(2 * u64::from(trial));
            while Instant::now() < deadline && !is_finished() && !ending.is_finished() {}
            victim.signal(Signal::KILL);
        });
        assert_eq!(scratch.json(&format!("status --dir {dir}"))["state"], "finished", "{trial}");
    }
}

/// An earlier leader's file stays in its folder, and a power cut may empty the last leader's.
#[test]
fn status_believes_no_file_from_before_the_last_commit() {
    let scratch = Scratch::new();
    scratch.json("solve three-qubits.json -n 2 --dir state");
    let old = std::fs::read(scratch.path("state/machine-0/status.json")).unwrap();
    let mut run = scratch.start("solve three-qubits.json -n 3 --dir state --resize --points -");
    run.next_json();
    run.launcher().signal(Signal::TERM);
    // The end of its input would finish the job.
    eventually("the stop", || run.has_ended().then_some(()));
    run.finish().expect(75, &[]);
    scratch.write("state/machine-0/status.json", old);
    let status = scratch.json("status --dir state");
    assert_eq!((&status["state"], &status["processes"]), (&json!("stopped"), &json!(3)));
}

/// The frozen host still holds its folder, as does a new launch that has yet to write its status.
#[test]
fn status_says_stopped_beside_a_frozen_leader() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    scratch.write("secret", "a secret of the tests");
    let [mut leader, second, third] = [0, 1, 2].map(|machine| {
        let place = format!("--hosts 127.0.0.[1-3] --port {port} --machine {machine} --secret-file secret");
        scratch.start(&format!("solve ising-ring.json -n 3 --points - --dir state --timeout 3s {place}"))
    });
    leader.next_json();
    leader.launcher().signal(Signal::STOP);
    second.launcher().signal(Signal::TERM);
    [second, third].into_iter().for_each(|run| drop(run.finish()));
    let state = &scratch.json("status --dir state")["state"];
    assert!(state == "stopped", "status says {state}");
}

#[test]
fn a_launch_on_a_commit_at_round_0_is_logged_as_a_resume() {
    let scratch = Scratch::new();
    let launch = format!("run -n 2 --dir state -- {} no-rounds", example("stepping"));
    Running::start(scratch.command(&launch).env("STOP", "1")).finish().expect(1, &["committed round 0"]);
    let log = scratch.run(&launch).expect(0, &[]).stderr;
    assert!(log.contains("resumed from round 0"), "it is logged as a start: {log}");
}

#[test]
fn status_and_plan_go_by_the_ledgers_where_a_status_file_says_otherwise() {
    let scratch = Scratch::new();
    let rounds = scratch.json("solve three-qubits.json -n 2 --dir state")["rounds"].take();
    let need = |dir: &str| scratch.json(&format!("plan three-qubits.json -n 4 --dir {dir}"))["disk_bytes"].as_u64();
    // As a resize leaves it that has saved work.
    let mut file = scratch.read_json("state/machine-0/status.json");
    (file["status"]["processes"], file["status"]["progress"]["committed_round"]) = (4.into(), 999.into());
    scratch.write("state/machine-0/status.json", file.to_string());
    assert!(need("state") > need("new"));
    // As a later attempt leaves it, before a restore.
    file["status"]["epoch"] = 9.into();
    scratch.write("state/machine-0/status.json", file.to_string());
    let status = scratch.json("status --dir state");
    assert!(status["state"] == "stopped" && status["committed_round"] == rounds, "{status}");
}
