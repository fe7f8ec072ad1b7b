//! A job that is stopped at one P carries on at another.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{Scratch, assert_close};

/// Stops a job of 8 processes soon after a round, and carries on with each new P from a copy of its folder.
fn grow(scratch: &Scratch, job: &str, stop_after_round: u64) {
    let right = scratch.json(&format!("reference {job}"));
    let mut run = scratch.start_on_leash(&format!("solve {job} -n 8 --dir old --commit-every 5"));
    run.hold_after_commit(stop_after_round);
    run.processes().into_iter().for_each(|process| process.signal(Signal::KILL));
    run.finish();

    for processes in [16, 13, 3] {
        assert!(scratch.command_after("rm -rf new; cp -a old new", "--version").output().unwrap().status.success());
        let command = format!("solve {job} -n {processes} --dir new");
        scratch.run(&command).expect(2, &["--resize"]);
        let result = scratch.json(&format!("{command} --resize"));
        assert_close(&scratch.read_json(job), &right, &result);
    }
    fs::remove_dir_all(scratch.path("old")).unwrap();
}

#[test]
fn lone_layers_are_built_again() {
    let scratch = Scratch::new();
    for pattern in ["xor", "zipf"] {
        let job = json!({"kind": "synthetic", "pattern": pattern, "values": "u64", "terms": 40_000, "layers": 300,
            "one_in": 10, "evaluations": 2});
        scratch.write("job.json", job.to_string());
        // In the build, and in the first backward pass.
        for round in [100, 700] {
            grow(&scratch, "job.json", round);
        }
    }
}

#[test]
fn a_resize_fits_the_budget_that_plan_gives_and_says_what_it_kept() {
    let scratch = Scratch::new();
    let job = json!({"kind": "synthetic", "pattern": "xor", "values": "u64", "terms": 2_000_000, "layers": 100,
        "one_in": 12, "evaluations": 12});
    scratch.write("job.json", job.to_string());
    let right = scratch.json("solve job.json -n 2 --no-commit");
    for (old, new) in [(2, 32), (32, 3)] {
        let mut run = scratch.start_on_leash(&format!("solve job.json -n {old} --dir from-{old} --commit-every 50"));
        run.hold_after_commit(400);
        run.kill_all();
        let need = scratch.json(&format!("plan job.json -n {new}"))["peak_rss_bytes"].as_u64().unwrap();
        let resize = |memory| {
            scratch.run(&format!("solve job.json -n {new} --dir from-{old} --resize --json --memory {memory}"))
        };
        resize(need / 2).expect(3, &[]);
        let said = format!("resized from {old} to {new} processes, and kept ");
        let finished = resize(need).expect(0, &[&said, " of 12 evaluations; the layers are built again"]);
        assert!(!finished.stderr.contains("resumed") && !finished.stderr.contains("kept 0"), "{}", finished.stderr);
        assert_close(&job, &right, &finished.json());
    }
}

#[test]
fn a_solver_that_ignores_a_resize_starts_again_only_if_the_loss_is_accepted() {
    let (scratch, solver) = (Scratch::new(), crate::own_solvers::example("saving"));
    scratch.run(&format!("run -n 2 --dir state -- {solver} keep")).expect(0, &[]);
    scratch.run(&format!("run -n 3 --dir state --resize -- {solver} keep")).expect(2, &["-n 2", "--accept-loss"]);
    scratch.run(&format!("run -n 2 --dir state -- {solver} keep")).expect(0, &["resumed"]);
    let log =
        scratch.run(&format!("run -n 3 --dir state --resize --accept-loss -- {solver} keep")).expect(0, &[]).stderr;
    let (before, _) = log.split_once("resized from 2 to 3 processes, and kept nothing").expect(&log);
    assert!(!before.contains("resumed"), "{log}");
}

#[test]
fn waves_are_built_again() {
    let scratch = Scratch::new();
    let job = json!({"kind": "synthetic", "pattern": "uniform", "values": "u64", "terms": 60_000, "layers": 1200,
        "one_in": 40, "evaluations": 3});
    scratch.write("job.json", job.to_string());
    for round in [60, 900] {
        grow(&scratch, "job.json", round);
    }
}

#[test]
fn a_pauli_job_carries_on_from_its_build_and_from_after_it() {
    let scratch = Scratch::new();
    scratch.vary("ising-ring.json", "built.json", json!({"evaluate_at": []}));
    let rounds = scratch.json("solve built.json -n 8")["rounds"].as_u64().unwrap();
    for round in [rounds / 8, rounds] {
        grow(&scratch, "ising-ring.json", round);
    }
}

#[test]
fn a_pauli_job_keeps_its_evaluations_through_resizes_and_a_crash_in_the_new_build() {
    let scratch = Scratch::new();
    let first = scratch.json("solve ising-ring.json -n 8 --dir state");
    // With all of its results kept, the job builds again only to serve.
    scratch.write("points", "[0.1, 0.2]");
    for (processes, next) in [(5, 5), (3, 12)] {
        let mut run = scratch.start_on_leash(&format!(
            "solve ising-ring.json -n {processes} --dir state --resize --commit-every 5 --points points"
        ));
        run.hold_after_commit(5);
        run.kill_all();
        let result = scratch.json(&format!("solve ising-ring.json -n {next} --dir state --resize"));
        assert_eq!(result["evaluations"], first["evaluations"]);
        // No evaluation takes the same time twice.
        assert_eq!(result["seconds"]["evaluations"], first["seconds"]["evaluations"]);
    }
}

#[test]
fn a_resize_that_does_not_fit_leaves_the_old_commit_as_it_was() {
    let scratch = Scratch::new();
    scratch.write("named.json", scratch.run("example ising-1m").stdout);
    scratch.write("points", "[0.7, 1.4]");
    scratch.write("none", "");
    for (name, fields) in
        [("replayed", json!({})), ("checked", json!({"check": true})), ("afresh", json!({"gradient": false}))]
    {
        scratch.vary("named.json", "job.json", fields);
        // Its answers are committed, so only a new point makes work for a job with no gradient.
        let serve = |points: &str, options: &str| {
            scratch.run(&format!("solve job.json --dir {name} --points {points} --commit-every 1 {options}"))
        };
        serve("none", "-n 4").expect(0, &[]);
        let refused = serve("points", "-n 1 --resize --memory 8MiB").expect(3, &["the old commit stays", "memory"]);
        assert!(refused.stderr.contains("count saved"), "{}", refused.stderr);
        assert!(!refused.stderr.contains("committed round"), "{}", refused.stderr);
        // It asks for nothing new, and ends with a commit of the solver's own.
        let idle = serve("none", "-n 1 --resize --memory 8MiB");
        idle.expect(if name == "afresh" { 0 } else { 3 }, &["the old commit stays"]);
        let resumed = serve("none", "-n 4 --json").expect(0, &[]);
        let report: Value = resumed.stdout.lines().last().unwrap().parse().unwrap();
        assert!(report["resumed_from_round"].as_u64() > Some(0) && report["resumed_from_round"] == report["rounds"]);
        serve("points", "-n 1 --resize").expect(0, &["committed round"]);
    }
}

/// More processes would go on with the build, and commit it.
#[test]
fn a_resized_job_goes_on_from_what_it_saved_before_it_was_known_to_fit() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-200k").stdout);
    let solve = |options: &str| format!("solve job.json --dir state --machines 2 --commit-every 2 {options}");
    let stop_after = |options: &str, round: u64| {
        let mut run = scratch.start_on_leash(&solve(options));
        run.hold_after_commit(round);
        let (round, log) = (run.committed_round(), run.stderr());
        run.kill_all();
        assert!(!log.contains("committed round"), "{log}");
        (round, log)
    };
    let resumed_from = |log: &str| log.split_once("resumed from round ")?.1.lines().next()?.parse::<u64>().ok();
    let (old, _) = stop_after("-n 7", 4);
    for processes in [6, 3] {
        let (mut saved, resize) = (0, format!("-n {processes} --resize"));
        for launch in 0..3 {
            let word = if launch == 2 { scratch.vouch_for_half(&solve(&resize)) } else { String::new() };
            let (round, log) = stop_after(&format!("{resize} {word}"), saved + 4);
            assert!(resumed_from(&log).unwrap_or(0) >= saved && (launch > 0 || log.contains("from 7 to")), "{log}");
            saved = round;
            // The second copy has both commits.
            if launch == 1 {
                std::fs::remove_dir_all(scratch.path("state/machine-1")).unwrap();
            }
        }
        let copy = scratch.program("cp").args(["-a", "state", &format!("at-{processes}")]).status().unwrap();
        assert!(copy.success());
        let result = scratch.json(&format!("solve job.json --dir at-{processes} --machines 2 {resize}"));
        assert!(result["resumed_from_round"].as_u64() >= Some(saved));
        let plain = scratch.json(&format!("solve job.json -n {processes} --no-commit"));
        assert_eq!(result["evaluations"], plain["evaluations"]);
    }
    let given_up = scratch.json(&solve("-n 7"));
    assert!(given_up["resumed_from_round"].as_u64() >= Some(old));
    assert_eq!(given_up["evaluations"], scratch.json("solve job.json -n 7 --no-commit")["evaluations"]);
}

#[test]
fn a_resize_keeps_every_evaluation_that_a_reported_commit_covers() {
    let scratch = Scratch::new();
    let job = json!({"kind": "synthetic", "pattern": "uniform", "terms": 400_000, "layers": 4, "one_in": 20_000});
    scratch.write("base.json", job.to_string());
    let with_evaluations = |count| scratch.vary("base.json", "job.json", json!({"evaluations": count}));
    let [one, two] = [1, 2].map(|count| {
        with_evaluations(count);
        scratch.json("solve job.json -n 2 --no-commit")["rounds"].as_u64().unwrap()
    });
    let (each, build) = (two - one, 2 * one - two);
    with_evaluations(500_000);
    let mut run = scratch.start("solve job.json -n 2 --dir state --commit-every 3");
    run.hold_after_commit(build + 40 * each);
    let finished = (run.committed_round() - build - 1) / each;
    run.kill_all();

    let mut run = scratch.start("solve job.json -n 3 --dir state --resize");
    let kept = run
        .wait_for("what it kept", |run| run.stderr().split_once("and kept ")?.1.split(' ').next()?.parse::<u64>().ok());
    assert!(kept >= finished, "{kept} of {finished} were kept");
}
