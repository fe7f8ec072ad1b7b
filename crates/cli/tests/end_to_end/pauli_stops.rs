//! A `pauli` job that is stopped again and again, so that images are cut in each of its passes.

use std::collections::BTreeSet;
use std::f64::consts::FRAC_PI_2;
use std::fs;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;

use crate::support::{Scratch, committed_round, eventually, result_bits};

/// Equal parts of the rounds, so that the build, the pruning and each way of a replay have one at least.
const STRETCHES: u64 = 9;

#[test]
fn every_pass_resumes_with_the_same_bits() {
    let scratch = Scratch::new();
    // Clifford gates leave most coefficients 0, and the build stores those differently.
    scratch.vary("ising-ring.json", "job.json", json!({"parameters": [0.6, FRAC_PI_2], "evaluate_at": [[0.7, 1.4]]}));
    let whole = scratch.json("solve job.json -n 3");
    let (rounds, evaluation_seconds) = (whole["rounds"].as_u64().unwrap(), &whole["seconds"]["evaluations"][1]);
    let longest_run = Duration::from_secs_f64(evaluation_seconds.as_f64().unwrap());

    let (mut stopped_in, mut stops) = (BTreeSet::new(), 0);
    eventually("a stop in every stretch", || {
        let mut stops_at_the_end = 0_u32;
        loop {
            let mut run = scratch.start("solve job.json -n 3 --dir state --json");
            run.wait_for_log("s] ");
            stops += 1;
            sleep(longest_run.mul_f64(f64::from(stops % 8) / 8.0));
            // On an idle machine a finished job needs longer than that to print, so its signal comes later each time.
            if let Some(doublings) = stops_at_the_end.checked_sub(8) {
                sleep(longest_run * 2_u32.pow(doublings));
            }
            if !run.has_ended() {
                run.launcher().signal(Signal::USR1);
            }
            let finished = run.finish();
            if finished.status != Some(75) {
                assert_eq!(result_bits(&finished.json()), result_bits(&whole));
                fs::remove_dir_all(scratch.path("state")).unwrap();
                return (0..STRETCHES).all(|stretch| stopped_in.contains(&stretch)).then_some(());
            }
            let committed: Vec<u64> = finished.stderr.lines().filter_map(committed_round).collect();
            stopped_in.extend(committed.iter().map(|round| round * STRETCHES / rounds));
            stops_at_the_end += u32::from(committed.contains(&rounds));
        }
    });
}

#[test]
fn sigterm_to_busy_ranks_changes_nothing_in_any_pass() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-200k").stdout);
    let command = "solve job.json -n 4 --machines 2 --max-restarts 0 --commit-every 5 --json";
    let mut run = scratch.start_on_leash(command);
    run.hold_after_commit(1);
    let ranks = run.ranks(0..4);
    ranks[1].signal(Signal::CONT);
    run.let_go();
    eventually("the job to end", || {
        ranks.iter().for_each(|rank| rank.signal(Signal::TERM));
        run.has_ended().then_some(())
    });
    let result = run.finish().json();
    assert_eq!(result["restarts"], 0);
    assert_eq!(result_bits(&result), result_bits(&scratch.run(command).json()));
}

#[test]
fn a_pass_of_eight_points_resumes_within_the_budget_of_one() {
    let scratch = Scratch::new();
    let mut job: serde_json::Value = serde_json::from_str(&scratch.run("example ising-1m").stdout).unwrap();
    job["evaluate_at"] = (1..8).map(|step| json!([0.7 + 0.01 * f64::from(step), 1.4])).collect();
    scratch.write("job.json", job.to_string());
    let options = "job.json -n 2 --commit-every 4";
    let need_bytes = scratch.json(&format!("plan {options}"))["peak_rss_bytes"].as_u64().unwrap();
    // At the default pace, a slow build would make the passes narrower, and the rounds more.
    let whole = scratch.json("solve job.json -n 2 --no-commit");
    assert!(whole["peak_rss_bytes"]["max"].as_u64().unwrap() > need_bytes, "the points should share a pass");

    let mut run = scratch.start_on_leash(&format!("solve {options} --dir state"));
    let last_round = whole["rounds"].as_u64().unwrap();
    run.hold_after_commit(last_round - 80);
    assert!(run.committed_round() < last_round);
    run.kill_all();
    let resumed = scratch.json(&format!("solve {options} --dir state --memory {need_bytes}"));
    assert_eq!(resumed["evaluations"], whole["evaluations"]);
    assert!(resumed["peak_rss_bytes"]["max"].as_u64().unwrap() <= need_bytes);
}

#[test]
fn a_resize_keeps_results_and_counts_and_fits_the_budget_of_a_new_job() {
    let scratch = Scratch::new();
    let finished = scratch.json("solve ising-ring.json -n 1 --dir state");
    let need_bytes = scratch.json("plan ising-ring.json -n 2 --commit-every 5")["peak_rss_bytes"].as_u64().unwrap();
    let resize = format!("solve ising-ring.json -n 2 --commit-every 5 --memory {need_bytes} --dir state --resize");
    let resized = scratch.run(&format!("{resize} --json")).expect(0, &["kept 2 finished evaluations"]).json();
    for field in ["terms", "pairs", "evaluations"] {
        assert_eq!(resized[field], finished[field]);
    }
    assert_eq!(resized["rounds"], 0);

    scratch.write("points", "[0.1, 0.2]");
    scratch.run(&format!("{resize} --points points")).expect(0, &[]);
}
