//! What an evaluation sends: few of its values leave their ranks, and on small ranks its two passes share their rounds.

use std::f64::consts::FRAC_PI_2;
use std::fs;

use serde_json::{Value, json};

use crate::support::{Scratch, assert_close, rehearse, result_bits};

/// Writes `job.json`, with so many points after that of the build.
fn write_ising(scratch: &Scratch, points: usize) -> Value {
    let mut job = scratch.run("example ising-200k").json();
    job["evaluate_at"] = (0..points).map(|point| json!([0.7, 1.4 - 0.01 * point as f64])).collect();
    job["errors"] = false.into();
    scratch.write("job.json", job.to_string());
    job
}

#[test]
fn most_values_stay_in_their_ranks_and_a_stage_takes_one_round_for_both_passes() {
    let scratch = Scratch::new();
    let solve = |points, processes: u64| {
        (write_ising(&scratch, points), scratch.json(&format!("solve job.json -n {processes} --no-commit")))
    };
    let (job, alone) = solve(1, 1);
    for processes in [19, 70] {
        let [(_, shorter), (_, result)] = [0, 1].map(|points| solve(points, processes));
        assert_close(&job, &alone, &result);
        // About 50 stages have a round.
        let rounds = result["rounds"].as_u64().unwrap() - shorter["rounds"].as_u64().unwrap();
        assert!(rounds < 60, "{rounds} at P = {processes}");
        // Groups that stayed where they were recorded would come to 20 MB.
        let bytes = processes * result["traffic_bytes"]["median"].as_u64().unwrap();
        assert!(bytes < 8_000_000, "{bytes} at P = {processes}");
    }
}

#[test]
fn passes_that_meet_keep_their_bits_through_cuts_in_both_halves() {
    let scratch = Scratch::new();
    write_ising(&scratch, 3);
    scratch.json("plan job.json -n 19 --count count");
    let rehearse = |folder, every| rehearse(&scratch, "-n 19 --count count", folder, every);
    let whole = rehearse("whole", 0).unwrap();
    let trace = fs::read_to_string(scratch.path("whole-traces/0")).unwrap();
    let first_in_pass = trace.lines().position(|line| line.contains("straddling numbers")).unwrap();
    assert!(rehearse("cut", first_in_pass + 1).is_none());
    let (cuts, resumed) = (0..40).find_map(|cuts| Some((cuts, rehearse("cut", 7)?))).unwrap();
    assert!(cuts >= 6, "{cuts}");
    assert_eq!(result_bits(&resumed), result_bits(&whole));
}

#[test]
fn long_waits_keep_their_bits_through_cuts_and_in_shared_passes() {
    check_long_waits(1500, 5);
}

/// The gates' flows then become slopes once for their own band, and again after each sweep.
#[test]
fn so_do_waits_through_three_bands() {
    check_long_waits(8300, 33);
}

/// The weak fields make few pairs, so most outputs wait through all of them, by panels. It is cut after every so many steps.
fn check_long_waits(weak_end: usize, steps: usize) {
    let (qubits, weak) = (12, 96..weak_end);
    let gate = |number: usize| {
        let string = match (number % qubits, number / qubits % 4) {
            (qubit, 0) => format!("Z{qubit} Z{}", (qubit + 1) % qubits),
            (qubit, layer) => format!("{}{qubit}", ['X', 'Y', 'Z'][layer - 1]),
        };
        json!({"pauli": string, "parameter": number})
    };
    let angle = |number: usize| (3 + number % 11) as f64 * if weak.contains(&number) { 3e-4 } else { 0.05 };
    let at = Vec::from_iter((0..weak.end + weak.start).map(angle));
    let points = Vec::from_iter([FRAC_PI_2, 2.5, 0.0].map(|angle| [&at[..700], &[angle], &at[701..]].concat()));
    let mut job = json!({
        "kind": "pauli", "qubits": qubits, "gates": Vec::from_iter((0..at.len()).map(gate)), "parameters": at,
        "observable": [{"pauli": "Z0", "coefficient": 1}], "evaluate_at": points, "min_coefficient": 2e-3,
        "slope_floor": 0, "errors": false,
    });
    let scratch = Scratch::new();
    scratch.write("job.json", job.to_string());
    let whole = rehearse(&scratch, "-n 2", "whole", 0).unwrap();
    assert_close(&job, &scratch.json("reference job.json"), &whole);
    let trace = fs::read_to_string(scratch.path("whole-traces/0")).unwrap();
    let before = trace.lines().position(|line| line.contains("replay inputs")).unwrap();
    let mut stops = [before].into_iter().chain(std::iter::repeat(steps));
    let resumed = stops.find_map(|every| rehearse(&scratch, "-n 2", "cut", every)).unwrap();
    assert_eq!(resumed["evaluations"], whole["evaluations"]);
    job["evaluate_at"] = json!([points[1]]);
    scratch.write("job.json", job.to_string());
    assert_eq!(scratch.json("solve job.json -n 2 --no-commit")["evaluations"][1], whole["evaluations"][2]);
}

#[test]
fn a_class_whose_pairs_are_unpacked_in_stretches_has_the_right_slopes() {
    let letter = |number: usize| ['X', 'Y', 'Z'][number % 3];
    let gate = |n: usize| {
        let string = format!("{}{} {}{}", letter(n / 2), n % 6, letter(n / 7), (n + 1 + n % 5) % 6);
        json!({"pauli": string, "parameter": n / 5 % 2})
    };
    let job = json!({
        "kind": "pauli", "qubits": 6, "observable": [{"pauli": "Z0", "coefficient": 1}],
        "gates": Vec::from_iter((0..400).map(gate)), "parameters": [0.3, 0.7],
    });
    let scratch = Scratch::new();
    scratch.write("job.json", job.to_string());
    let right = scratch.json("reference job.json");
    for processes in [1, 17] {
        assert_close(&job, &right, &scratch.json(&format!("solve job.json -n {processes} --no-commit")));
    }
}

/// The cut-off leaves groups whose keys belong to pruned terms, and whose paths have gates with no kept pair. The chain is long
/// enough for outputs to wait through stages that treat a whole group alike.
#[test]
fn truncated_circuits_with_an_angle_for_each_gate_are_right_at_odd_process_counts() {
    let (scratch, mut state) = (Scratch::new(), 7u64);
    let mut draw = |below: usize| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (state >> 33) as usize % below
    };
    for (processes, qubits, gates) in [(1, 8, 150), (3, 14, 300), (19, 40, 900)] {
        let gate = |number: usize| {
            let first = draw(qubits);
            let string = Vec::from_iter(
                (0..=draw(3)).map(|at| format!("{}{}", ['X', 'Y', 'Z'][draw(3)], (first + at) % qubits)),
            );
            json!({"pauli": string.join(" "), "parameter": number})
        };
        let gates = Vec::from_iter((0..gates).map(gate));
        let mut angle = || if draw(8) == 0 { FRAC_PI_2 } else { (draw(1001) as f64 - 500.0) / 1103.0 };
        let [built, other] = [(); 2].map(|()| Vec::from_iter(gates.iter().map(|_| angle())));
        let job = json!({
            "kind": "pauli", "qubits": qubits, "gates": gates, "parameters": built, "evaluate_at": [other],
            "observable": [{"pauli": "Z0", "coefficient": 0.6}, {"pauli": "Z5 Z6", "coefficient": 0.4}],
            "min_coefficient": 1.1e-3, "errors": false,
        });
        scratch.write("job.json", job.to_string());
        let result = scratch.json(&format!("solve job.json -n {processes} --no-commit"));
        assert_close(&job, &scratch.json("reference job.json"), &result);
    }
}
