//! Every phase saves its progress, and a job that is refused or hit goes on from there.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::own_solvers::example;
use crate::support::{Process, Running, Scratch, committed_round, eventually, result_bits};

/// A scratch folder whose `job.json` is a named job with some fields replaced.
fn scratch_with(name: &str, changes: Value) -> Scratch {
    let scratch = Scratch::new();
    scratch.write("named.json", scratch.run(&format!("example {name}")).stdout);
    scratch.vary("named.json", "job.json", changes);
    scratch
}

fn last_saved_round(stderr: &str) -> u64 {
    stderr.lines().rev().find_map(committed_round).unwrap_or(0)
}

#[test]
fn a_first_build_that_is_hit_again_and_again_gets_further_each_time() {
    let scratch = scratch_with("ising-1m", json!({}));
    let mut run = scratch.start_on_leash("solve job.json -n 2 --max-restarts 1 --json");
    run.wait_for_log("started");
    let mut rank = run.rank(1);
    for restart in 1..=4 {
        rank.signal(Signal::KILL);
        run.wait_for("the next attempt", |run| {
            let stderr = run.stderr();
            let after = stderr.split_once(&format!("restart {restart}:"))?.1;
            (after.contains("started") || after.contains("resumed")).then_some(())
        });
        rank = run.hold_after_commit(run.committed_round() + 1);
    }
    assert!(run.stderr().contains("count saved at round") && !run.stderr().contains("committed round"));
    rank.signal(Signal::CONT);
    let result = run.finish().expect(0, &["resumed from round", "committed round"]).json();
    assert_eq!(result_bits(&result), result_bits(&scratch.json("solve job.json -n 2")));
}

#[test]
fn a_job_that_is_refused_after_its_count_goes_on_without_building_again() {
    let scratch = scratch_with("ising-200k", json!({}));
    let need_bytes = scratch.json("plan job.json -n 3")["peak_rss_bytes"].as_u64().unwrap();
    let refused = scratch.run(&format!("solve job.json -n 3 --memory {}", need_bytes - 1));
    let stderr = refused.expect(3, &["count saved at round", "does not fit"]).stderr;
    assert!(!stderr.contains("committed round"), "{stderr}");

    let folder = stderr.trim_end().rsplit_once("--dir ").unwrap().1;
    let resumed = scratch.json(&format!("solve job.json -n 3 --memory {need_bytes} --dir {folder}"));
    let whole = scratch.json("solve job.json -n 3");
    assert_eq!((result_bits(&resumed), &resumed["rounds"]), (result_bits(&whole), &whole["rounds"]));
    assert_eq!(resumed["resumed_from_round"], last_saved_round(&stderr));
    assert!(resumed["peak_rss_bytes"]["max"].as_u64().unwrap() <= need_bytes);
}

#[test]
fn a_signal_keeps_the_finished_points_of_a_job_that_propagates_afresh() {
    for method in ["gradient", "check"] {
        // It would take many minutes to finish.
        let points: Vec<_> = (1..100_000).map(|step| json!([0.7 + 1e-6 * f64::from(step), 1.4])).collect();
        let scratch = Scratch::new();
        scratch.vary("ising-ring.json", "job.json", json!({method: method == "check", "evaluate_at": points}));
        let rounds_of_one = scratch.json("solve ising-ring.json -n 2")["rounds"].as_u64().unwrap();
        let mut saved_round = 0;
        eventually("a few points to be saved", || {
            let mut run = scratch.start("solve job.json -n 2 --dir state");
            run.wait_for_log(&if saved_round == 0 { "started".into() } else { format!("from round {saved_round}\n") });
            sleep(Duration::from_millis(500));
            run.launcher().signal(Signal::TERM);
            let earlier_round = std::mem::replace(
                &mut saved_round,
                last_saved_round(&run.finish().expect(75, &["count saved"]).stderr),
            );
            (earlier_round > 4 * rounds_of_one && saved_round > earlier_round).then_some(())
        });
    }
}

#[test]
fn a_time_series_that_outgrows_its_budget_goes_on_when_given_more() {
    let steps: Vec<_> = (1..=20).map(|step| 271 * step).collect();
    let fields = json!({"gradient": false, "preparation": [], "values_of_last": steps, "evaluate_at": []});
    let scratch = scratch_with("ising-1m", fields);
    let whole = scratch.json("solve job.json -n 2 --no-commit");
    let bytes = whole["peak_rss_bytes"]["max"].as_u64().unwrap() * 3 / 4;
    let stopped = scratch.run(&format!("solve job.json -n 2 --dir state --commit-every 1 --memory {bytes}"));
    let stderr = stopped.expect(3, &["count saved", "budget"]).stderr;
    assert!(!stderr.contains("committed round"), "{stderr}");

    let resumed = scratch.json("solve job.json -n 2 --dir state");
    assert_eq!((result_bits(&resumed), &resumed["rounds"]), (result_bits(&whole), &whole["rounds"]));
    assert_eq!(resumed["resumed_from_round"], last_saved_round(&stderr));
}

#[test]
fn the_peak_of_a_launch_covers_the_attempts_before_its_last() {
    assert_peak_outlives("", |run| run.rank(1));
}

#[test]
fn the_peak_of_a_launch_outlives_its_only_agent() {
    let is_agent = |process: &Process| process.rank.is_none() && process.machine().is_some();
    assert_peak_outlives("--machines 1", |run| run.family().into_iter().find(is_agent).unwrap());
}

fn assert_peak_outlives(options: &str, victim: impl Fn(&mut Running) -> Process) {
    // Each gate doubles the terms, and hardly any reaches the value, so the build takes far more than an evaluation.
    let gates = Vec::from_iter((0..20).map(|qubit| json!({"pauli": format!("X{qubit}"), "parameter": 0})));
    let observable = json!([{"pauli": String::from_iter((0..20).map(|qubit| format!("Z{qubit} "))), "coefficient": 1}]);
    let job = json!({"kind": "pauli", "qubits": 20, "observable": observable, "gates": gates, "parameters": [0.7]});
    let scratch = Scratch::new();
    scratch.write("job.json", job.to_string());
    let peak_bytes = |is_hit: bool| {
        let mut run = scratch.start(&format!("solve job.json -n 2 --points - --json --dir state {options}"));
        let point = run.next_json()["parameters"].to_string();
        if is_hit {
            victim(&mut run).signal(Signal::KILL);
        }
        run.send_line(&point);
        let stdout = run.finish().expect(0, &[]).stdout;
        let result: Value = serde_json::from_str(stdout.lines().last().unwrap()).unwrap();
        assert_eq!(result["restarts"], u32::from(is_hit));
        ["max", "median"].map(|figure| result["peak_rss_bytes"][figure].as_f64().unwrap())
    };
    let undisturbed = peak_bytes(false);
    fs::remove_dir_all(scratch.path("state")).unwrap();
    let hit = peak_bytes(true);
    assert!((0..2).all(|figure| hit[figure] > 0.9 * undisturbed[figure]), "{hit:?} against {undisturbed:?}");
    // A launch that only resumes never holds the build.
    assert!(peak_bytes(false)[0] < 0.8 * undisturbed[0]);
}

#[test]
fn another_circuit_in_the_same_folder_is_built_anew() {
    let (scratch, solver) = (Scratch::new(), example("varying"));
    let answer = |shape: &str, options: &str| {
        let mut command = scratch.command(&format!("run {options} -- {solver}"));
        Running::start(command.env("SHAPE", shape)).finish().expect(0, &[]).stdout
    };
    // Distinct angles, words and parameters. Each differs from the one before in one of them.
    let shapes = ["1 1 1", "2 1 1", "12 1 1", "1 1 1", "1 2 1", "1 2 3", "1 2 1", "1 1 1"];
    // A build that is made again after a change of circuit is not that of the first one.
    for shape in shapes.into_iter().chain(["1 1 1 12"; 3]) {
        assert_eq!(answer(shape, "-n 2 --dir state"), answer(shape, "-n 2"), "{shape}");
    }
    assert_eq!(answer("1 2 2", "-n 3 --dir state --resize"), answer("1 2 2", "-n 3"));
}

#[test]
fn a_users_file_called_count_is_never_replaced() {
    let scratch = Scratch::new();
    scratch.write("tally", "four years of tallies");
    for (dir, make) in [("copied", "cp tally"), ("linked", "ln -s ../tally")] {
        let shell = format!("mkdir {dir}; {make} {dir}/count");
        let mut command = scratch.command_after(&shell, &format!("solve ising-ring.json -n 2 --dir {dir}"));
        Running::start(&mut command).finish().expect(0, &["another file has that name"]);
        assert_eq!(fs::read(scratch.path(dir).join("count")).unwrap(), b"four years of tallies");
    }
}
