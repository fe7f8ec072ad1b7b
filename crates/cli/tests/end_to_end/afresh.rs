//! Jobs that propagate afresh, killed between commits that are cut within their propagations.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{Finished, Scratch, result_bits};

fn assert_kills_change_nothing(changes: Value, written: &[&str]) {
    let scratch = Scratch::new();
    scratch.vary("ising-ring.json", "job.json", changes);
    let whole = scratch.json("solve job.json -n 3 --count count");
    let take = |name: &&str| (fs::read(scratch.path(name)).unwrap(), fs::remove_file(scratch.path(name)).unwrap());
    let files: Vec<_> = written.iter().map(take).collect();
    for (fifths, count) in (1..4).flat_map(|fifths| [(fifths, ""), (fifths, "--count count")]) {
        let round = whole["rounds"].as_u64().unwrap() * fifths / 5;
        let mut run = scratch.start_on_leash(&format!("solve job.json -n 3 {count} --commit-every 3 --json"));
        run.hold_after_commit(round).signal(Signal::KILL);
        let resumed = run.finish().json();
        assert_eq!((result_bits(&resumed), &resumed["restarts"]), (result_bits(&whole), &json!(1)));
        assert!(resumed["resumed_from_round"].as_u64().unwrap() >= round);
        assert!(written.iter().map(take).eq(files.iter().cloned()));
    }
}

#[test]
fn values_of_ends_and_slopes_keep_their_bits() {
    let pool = json!([[{"pauli": "Y0", "coefficient": 1}]]);
    let fields = json!({"gradient": false, "preparation": [], "values_of_last": [10, 50, 90], "pool": pool});
    assert_kills_change_nothing(fields, &[]);
}

#[test]
fn readouts_at_every_step_keep_their_bits() {
    let qubits = Scratch::new().read_json("ising-ring.json")["qubits"].as_u64().unwrap() as usize;
    let fields = json!({
        "gradient": false, "preparation": [], "values_of_last": [10, 50, 90], "weights": true, "otocs": ["X1", "Z0 Y2"],
        "overlaps": [[{"pauli": "Z0", "coefficient": 1}]], "states": [vec![[0.6, 0.1, -0.7]; qubits]],
    });
    assert_kills_change_nothing(fields, &[]);
}

#[test]
fn checks_keep_their_bits() {
    assert_kills_change_nothing(json!({"check": true}), &[]);
}

#[test]
fn estimates_keep_their_bits() {
    for gradient in [false, true] {
        let fields = json!({"estimate": true, "gradient": gradient, "max_weight": null, "min_coefficient": 2e-4});
        assert_kills_change_nothing(fields, &[]);
    }
}

#[test]
fn the_operator_keeps_its_bytes() {
    let changes = json!({"gradient": false, "evaluate_at": [], "operator": {"folder": "out"}});
    assert_kills_change_nothing(changes, &["out/terms-0-of-3.npy", "out/terms-1-of-3.npy", "out/terms-2-of-3.npy"]);
}

#[test]
fn a_job_that_outgrows_its_budget_is_refused_and_writes_nothing() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-10m").stdout);
    scratch.vary("job.json", "job.json", json!({"gradient": false, "evaluate_at": [], "operator": {"folder": "out"}}));
    scratch.run("solve job.json -n 2 --memory 8MiB").expect(3, &["does not fit"]);
    assert_eq!(scratch.tree("out").len(), 1);
}

/// The account alone has room for this job, whose peak lasts some milliseconds.
#[test]
fn a_job_that_passes_its_budget_by_a_little_is_not_accepted() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-1m").stdout);
    scratch.vary("job.json", "job.json", json!({"gradient": false, "evaluate_at": []}));
    let solve = |budget_bytes: u64| scratch.run(&format!("solve job.json -n 2 --json --memory {budget_bytes}"));
    let peak_bytes = |run: Finished| run.json()["exact_peak_rss_bytes"]["max"].as_u64().unwrap();
    let planned_bytes = scratch.json("plan job.json -n 2")["peak_rss_bytes"].as_u64().unwrap();
    let budget_bytes = peak_bytes(solve(planned_bytes)) - (192 << 10);
    let run = solve(budget_bytes);
    if run.status == Some(0) {
        assert!(peak_bytes(run) <= budget_bytes);
    } else {
        assert!(!run.expect(3, &["does not fit"]).stderr.contains("committed round"));
    }
}

#[test]
fn a_growth_that_is_cut_short_is_applied_once() {
    let scratch = Scratch::new();
    let gates = scratch.read_json("ising-ring.json")["gates"].as_array().unwrap().clone();
    scratch.vary("ising-ring.json", "whole.json", json!({"gradient": false, "evaluate_at": []}));
    scratch.vary("whole.json", "job.json", json!({"gates": []}));
    let lines = gates.rchunks(gates.len() / 3).map(|step| format!("{}\n", json!({"grow": step, "at": "start"})));
    scratch.write("lines", lines.collect::<String>());
    let command = "solve job.json -n 3 --points lines --commit-every 3 --json";
    let split = |finished: Finished| {
        let mut lines: Vec<Value> = finished.expect(0, &[]).stdout.lines().map(|line| line.parse().unwrap()).collect();
        (lines.pop().unwrap(), lines)
    };
    let (summary, answers) = split(scratch.run(command));
    let (grown, expected) = (&answers[answers.len() - 1], &scratch.json("reference whole.json")["evaluations"][0]);
    assert!((grown["value"].as_f64().unwrap() - expected["value"].as_f64().unwrap()).abs() < 1e-12, "{grown}");
    for fifths in 1..4 {
        let mut run = scratch.start_on_leash(command);
        run.hold_after_commit(summary["rounds"].as_u64().unwrap() * fifths / 5).signal(Signal::KILL);
        let (resumed, resumed_answers) = split(run.finish());
        assert_eq!((&resumed_answers, &resumed["restarts"]), (&answers, &json!(1)));
        assert_eq!(resumed["rounds"], summary["rounds"], "it passed some gates again");
    }
}

#[test]
fn a_resize_keeps_the_points_that_were_propagated() {
    let scratch = Scratch::new();
    scratch.vary("ising-ring.json", "job.json", json!({"gradient": false}));
    let (first, resized) =
        (scratch.json("solve job.json -n 2 --dir state"), scratch.json("solve job.json -n 3 --dir state --resize"));
    assert_eq!(result_bits(&resized), result_bits(&first));
    assert_eq!(resized["seconds"]["evaluations"], first["seconds"]["evaluations"]);
}

#[test]
fn points_that_were_finished_outlast_a_later_one_that_outgrows_the_budget() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-1m").stdout);
    let points = json!([[0.02, 1.4], [0.03, 1.4], scratch.read_json("job.json")["parameters"]]);
    scratch.vary("job.json", "job.json", json!({"gradient": false, "parameters": [0.01, 1.4], "evaluate_at": points}));
    // The last point then needs about twice the budget.
    scratch.vary("job.json", "job.json", json!({"min_coefficient": 3e-4}));
    scratch.vary("job.json", "small.json", json!({"evaluate_at": [points[0], points[1]]}));
    scratch.run("solve job.json -n 2 --dir state --memory 6MiB").expect(3, &[]);
    let (small, resumed) =
        (scratch.json("solve small.json -n 2 --memory 6MiB"), scratch.json("solve job.json -n 2 --dir state"));
    assert!(resumed["resumed_from_round"].as_u64() >= small["rounds"].as_u64(), "{resumed} after {small}");
    assert_eq!(result_bits(&resumed), result_bits(&scratch.json("solve job.json -n 2")));
}

#[test]
fn finished_points_outlast_one_that_outgrows_the_budget_within_a_stage() {
    let scratch = Scratch::new();
    // At a tiny angle the 400 terms stay 400. At the last point each becomes 4,096.
    let term = |number: u32| {
        let qubits = (0..26).filter(|&qubit| qubit < 12 || number >> (qubit - 12) & 1 == 1);
        json!({"pauli": qubits.map(|qubit| format!("Z{qubit} ")).collect::<String>(), "coefficient": 1})
    };
    let gates: Vec<_> = (0..12).map(|qubit| json!({"pauli": format!("X{qubit}"), "parameter": 0})).collect();
    let mut points: Vec<_> = (2..52).map(|number| [f64::from(number) * 1e-7]).collect();
    let job = json!({"kind": "pauli", "qubits": 26, "observable": Vec::from_iter((0..400).map(term)), "gates": gates,
        "parameters": [1e-7], "evaluate_at": points, "min_coefficient": 1e-5, "gradient": false});
    scratch.write("small.json", job.to_string());
    points.push([0.785]);
    scratch.vary("small.json", "job.json", json!({"evaluate_at": points}));
    let small = scratch.json("solve small.json -n 2 --memory 12MiB");
    scratch.run("solve job.json -n 2 --dir state --memory 12MiB").expect(3, &[]);
    assert!(scratch.program("cp").args(["-a", "state", "copy"]).status().unwrap().success());
    let [resumed, copied] = ["state", "copy"].map(|dir| scratch.json(&format!("solve job.json -n 2 --dir {dir}")));
    // The small points make no round. One that was made again would report another time.
    let first = |list: &Value| list.as_array().unwrap()[..51].to_vec();
    assert_eq!(first(&resumed["seconds"]["evaluations"]), first(&copied["seconds"]["evaluations"]));
    assert_eq!(first(&resumed["evaluations"]), first(&small["evaluations"]));
}
