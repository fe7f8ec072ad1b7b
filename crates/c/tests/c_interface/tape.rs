//! Tapes from C and C++, and their examples.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use serde_json::{Value, json};

use crate::in_cpp::{BUILT, example};
use crate::kill::{kill_once, with_pid_files};
use crate::support::*;

pub static SPARSE_LAYERS: LazyLock<PathBuf> = LazyLock::new(|| compile_file("cc", "../../examples/c/sparse_layers.c"));

pub fn last_of_reference(folder: &Path, job: Value) -> Value {
    fs::write(folder.join("job.json"), job.to_string()).unwrap();
    let output = succeed(command("hashferry").args(["reference", "job.json", "--json"]).current_dir(folder));
    let mut answer = json(&output);
    answer["evaluations"] = answer["evaluations"].as_array().unwrap().last().unwrap().clone();
    answer
}

/// The circuit of `own_index.cpp` as a job.
pub fn kicked_lattice(side: u32, kicks: u32, least: f64) -> Value {
    let mut gates = Vec::new();
    for kick in 0..kicks {
        for at in 0..side * side {
            let neighbours = [(at + 1, at % side + 1 < side), (at + side, at + side < side * side)];
            let bond = |(other, _)| json!({"pauli": format!("Z{at} Z{other}"), "parameter": 2 * kick});
            gates.extend(neighbours.into_iter().filter(|&(_, exists)| exists).map(bond));
        }
        gates.extend((0..side * side).map(|at| json!({"pauli": format!("X{at}"), "parameter": 2 * kick + 1})));
    }
    gates.reverse();
    let point = |more: f64| [0.3 + more, 0.6 + more].repeat(kicks as usize);
    json!({
        "kind": "pauli", "qubits": side * side, "gates": gates, "min_coefficient": least,
        "observable": [{"pauli": format!("Z{}", side / 2 * side + side / 2), "coefficient": 1}],
        "parameters": point(0.0), "evaluate_at": [point(0.01)],
    })
}

#[test]
fn the_solver_with_its_own_index_is_short_and_matches_the_reference() {
    assert!(fs::read_to_string(example("own_index.cpp")).unwrap().lines().count() <= 200);
    let folder = tempfile::tempdir().unwrap();
    let right = last_of_reference(folder.path(), kicked_lattice(8, 6, 1e-3));
    let gradient = right["evaluations"]["gradient"].as_array().unwrap();
    for words in ["run -n 1", "run -n 5 --machines 2"] {
        let got = json(&succeed(&mut with_pid_files(words, folder.path(), &BUILT.join("own_index"), "8 6 1e-3 2")));
        assert_eq!((&got["terms"], &got["pairs"]), (&right["terms"], &right["pairs"]));
        assert!(got["stages"].as_u64() < Some(30), "of 1,056 layers: {got}");
        let (expected, results) =
            ([&right["evaluations"]["value"]].into_iter().chain(gradient), got["results"].as_array());
        assert_eq!(results.unwrap().len(), 26);
        for (got, right) in results.unwrap()[13..].iter().zip(expected) {
            assert!((got.as_f64().unwrap() - right.as_f64().unwrap()).abs() < 1e-11, "{got} should be {right}");
        }
    }
}

#[test]
fn the_solver_with_its_own_index_keeps_its_bits_through_a_kill_and_through_restarts() {
    let folder = tempfile::tempdir().unwrap();
    let job = |words, arguments| with_pid_files(words, folder.path(), &BUILT.join("own_index"), arguments);
    // No rank runs more than 256 cuts ahead of the commit, and far more follow each cue.
    let undisturbed = succeed(&mut job("run -n 3 --no-commit", "5 6 2e-3 200"));
    for cue in ["committed round", "point 60 took"] {
        assert_eq!(kill_once(&mut job("run -n 3 --commit-every 1", "5 6 2e-3 200"), folder.path(), cue), undisturbed);
    }
    assert!(succeed(&mut job("test-resume -n 2 --every 3", "4 5 1e-4 2")).starts_with("the result is the same"));
}

#[test]
fn sparse_layers_match_the_reference_through_a_kill_and_through_restarts() {
    let folder = tempfile::tempdir().unwrap();
    let job = |words, arguments| with_pid_files(words, folder.path(), &SPARSE_LAYERS, arguments);
    let synthetic = json!({
        "kind": "synthetic", "pattern": "uniform", "values": "u64",
        "terms": 30_000, "layers": 400, "one_in": 100, "evaluations": 40,
    });
    let (right, sizes) = (last_of_reference(folder.path(), synthetic), "30000 400 100 40");
    let killed = kill_once(&mut job("run -n 3 --commit-every 1", sizes), folder.path(), "evaluation 10 took");
    assert_eq!(json(&killed), right["evaluations"]);
    assert!(succeed(&mut job("test-resume -n 2", "3000 30 60 1")).starts_with("the result is the same"));
    succeed(&mut job("run -n 2 --dir state", "3000 30 60 1"));
    let (status, log) = fail(&mut job("run -n 3 --dir state --resize", "3000 30 60 1"));
    assert!(status == 2 && log.contains("a tape is scheduled for one number"), "{log}");
}

#[test]
fn the_ported_walks_keep_their_answer_through_a_kill() {
    let folder = tempfile::tempdir().unwrap();
    let job = |words| with_pid_files(words, folder.path(), &BUILT.join("walks"), "20000 400 5");
    let killed = kill_once(&mut job("run -n 3 --commit-every 1"), folder.path(), "committed round");
    assert_eq!(json(&killed)["walks"], json(&succeed(&mut job("run -n 2 --no-commit")))["walks"]);
}

#[test]
fn each_call_works_or_is_refused() {
    let (program, folder) = (compile_file("c++", "tests/programs/taping.cpp"), tempfile::tempdir().unwrap());
    assert_eq!(succeed(&mut launch("run -n 3", folder.path(), &program)), "right\n");
    for (mistake, message) in [
        ("weigh", "from a weight"),
        ("undeclared", "must be declared state"),
        ("turn", "from a turn"),
        ("backward", "`turn_back` is NULL"),
    ] {
        let (status, log) = fail(launch("run -n 1 --no-commit", folder.path(), &program).arg(mistake));
        assert_eq!((status, log.matches(message).count()), (1, 1), "{log}");
    }
}
