//! Right answers at any P and placement.
//!
//! `known_answers.json` comes from other programs: monoprop 0.9.2 for the Ising jobs, and a Python transcription of
//! the workloads' definitions for the rest.

use serde_json::{Value, json};

use crate::support::{EXAMPLES, Scratch, assert_close};

fn known(job: &str) -> Value {
    serde_json::from_str::<Value>(include_str!("known_answers.json")).unwrap()[job].clone()
}

fn examples_match(command: &str) {
    let scratch = Scratch::new();
    for job in EXAMPLES {
        assert_close(&scratch.read_json(job), &known(job), &scratch.json(&format!("{command} {job}")));
    }
}

#[test]
fn the_reference_is_right() {
    examples_match("reference");
}

#[test]
fn few_processes_are_right() {
    ["solve -n 1", "solve -n 3", "solve -n 8"].into_iter().for_each(examples_match);
}

#[test]
fn sixty_four_processes_are_right() {
    examples_match("solve -n 64");
}

#[test]
fn a_prime_number_of_processes_is_right() {
    examples_match("solve -n 97");
}

#[test]
fn four_machines_are_right() {
    examples_match("solve -n 10 --machines 4");
}

#[test]
fn the_named_jobs_are_right() {
    let scratch = Scratch::new();
    for name in ["ising-200k", "xor-100k", "uniform-100k", "zipf-100k"] {
        scratch.write(name, scratch.run(&format!("example {name}")).expect(0, &[]).stdout);
        assert_close(&scratch.read_json(name), &known(name), &scratch.json(&format!("solve {name} -n 4")));
    }
}

#[test]
fn jobs_at_the_edges_match_the_reference() {
    let scratch = Scratch::new();
    let wide = json!({"qubits": 700, "observable": [{"pauli": "Z699 X64", "coefficient": 2}], "gates": [
        {"pauli": "Y64", "angle": 0.8}, {"pauli": "X699 Z0", "parameter": 1}, {"pauli": "Y699 Z300", "parameter": 0}]});
    let zeros = json!([{"pauli": "I", "coefficient": 3}, {"pauli": "Z1", "coefficient": 0}]);
    for (job, changes) in [
        ("shifts.json", json!({"terms": 1, "one_in": 1})),
        ("shifts.json", json!({"layers": 0})),
        ("scatter.json", json!({"terms": 3, "one_in": 1, "spread": 0})),
        ("scatter.json", json!({"evaluations": 0})),
        ("scatter.json", json!({"one_in": 1u64 << 40})),
        ("hot-keys.json", json!({"terms": 1025, "one_in": 1, "spread": 32, "seed": u64::MAX})),
        ("three-qubits.json", json!({"gates": []})),
        ("three-qubits.json", json!({"observable": []})),
        ("three-qubits.json", json!({"observable": zeros})),
        ("three-qubits.json", json!({"max_weight": 0})),
        ("three-qubits.json", json!({"min_coefficient": 0, "parameters": [0, 1]})),
        ("three-qubits.json", json!({"gates": [{"pauli": "", "parameter": 0}, {"pauli": "X1", "angle": 1}]})),
        ("three-qubits.json", json!({"gates": [{"pauli": "X1", "angle": 1}], "parameters": [], "evaluate_at": [[]]})),
        ("three-qubits.json", wide),
    ] {
        println!("{job} with {changes}");
        scratch.vary(job, "edge.json", changes);
        let right = scratch.json("reference edge.json");
        assert_close(&scratch.read_json("edge.json"), &right, &scratch.json("solve edge.json -n 5"));
    }
}

#[test]
fn an_answer_that_overflows_is_an_error() {
    let scratch = Scratch::new();
    let huge = json!([{"pauli": "Z0", "coefficient": 1.5e308}, {"pauli": "Z1", "coefficient": 1.5e308}]);
    scratch.vary("three-qubits.json", "huge.json", json!({"observable": huge, "gates": []}));
    for command in ["reference", "solve -n 2"] {
        assert_eq!(scratch.run(&format!("{command} huge.json --json")).expect(1, &["overflow"]).stdout, "");
    }
}

#[test]
fn a_stopped_or_finished_job_carries_on_at_another_process_count() {
    let scratch = Scratch::new();
    for (job, processes) in [("ising-ring.json", 13), ("shifts.json", 16), ("hot-keys.json", 13)] {
        let mut run = scratch.start_on_leash(&format!("solve {job} -n 8 --dir stopped-{job} --commit-every 4"));
        run.hold_after_commit(1);
        run.kill_all();
        // A `pauli` job's first commits are those of its count. This stop comes after them.
        let mut run = scratch.start_on_leash(&format!("solve {job} -n 8 --dir admitted-{job} --commit-every 4"));
        run.hold_once_admitted();
        run.kill_all();
        scratch.json(&format!("solve {job} -n 8 --dir finished-{job}"));
        for state in ["stopped", "admitted", "finished"] {
            let result = scratch.json(&format!("solve {job} -n {processes} --dir {state}-{job} --resize"));
            assert_close(&scratch.read_json(job), &known(job), &result);
            assert!(result["processes"] == processes && result["resumed_from_round"] != 0, "{state}: {result}");
        }
    }
}
