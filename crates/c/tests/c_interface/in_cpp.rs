//! `hashferry.hpp`, and the programs of `examples/cpp`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use serde_json::{Value, json};

use crate::kill::{kill_once, with_pid_files};
use crate::support::*;

pub static BUILT: LazyLock<PathBuf> = LazyLock::new(|| {
    let built = PREFIX.join("cpp");
    succeed(command("cmake").args(["-S", &example(""), "-B"]).arg(&built).env("CMAKE_PREFIX_PATH", &*PREFIX));
    succeed(command("cmake").arg("--build").arg(&built).arg("--parallel"));
    built
});

static WRAPPED: LazyLock<PathBuf> = LazyLock::new(|| compile_file("c++", "tests/programs/wrapped.cpp"));

pub fn example(name: &str) -> String {
    format!("{CRATE}/../../examples/cpp/{name}")
}

#[test]
fn every_wrapper_works_and_resumes_from_every_safe_point() {
    let folder = tempfile::tempdir().unwrap();
    assert_eq!(succeed(&mut launch("run -n 3", folder.path(), &WRAPPED)), "13 keys, 21\n");
    assert_eq!(fs::read_to_string(folder.path().join("kept.txt")).unwrap(), "6");
    assert!(succeed(&mut launch("test-resume -n 2", folder.path(), &WRAPPED)).starts_with("the result is the same"));
}

#[test]
fn an_exception_ends_the_job_once_even_if_it_is_caught() {
    let folder = tempfile::tempdir().unwrap();
    for (mistake, expected_status, message) in [
        ("receive", 1, "the callback `receive` returned 1"),
        ("step", 1, "left a step half done"),
        ("rule", 1, "from a rule"),
        ("sign", 1, "opposite answers"),
        ("odd", 1, "not a std::exception"),
        ("input", 2, "a bad job"),
    ] {
        let (status, log) = fail(launch("run -n 3 --no-commit", folder.path(), &WRAPPED).arg(mistake));
        assert_eq!((status, log.matches(message).count()), (expected_status, 1), "{log}");
        assert!(fail(command(&*WRAPPED).arg(mistake)).1.contains(message), "{mistake}, with no launcher");
    }
}

#[test]
fn a_retain_that_ran_out_of_budget_ends_the_job_even_if_it_is_caught() {
    let folder = tempfile::tempdir().unwrap();
    let (status, log) = fail(launch("run -n 3 --no-commit", folder.path(), &WRAPPED).arg("retain"));
    assert!(status == 3 && log.contains("the retained layers"), "{log}");
}

#[test]
fn ranks_that_differ_in_an_operation_are_refused() {
    let folder = tempfile::tempdir().unwrap();
    let (status, log) = fail(launch("run -n 3 --no-commit", folder.path(), &WRAPPED).arg("operation"));
    assert!(status == 1 && log.contains("different operations"), "{log}");
}

#[test]
fn ranks_that_differ_in_the_type_of_records_or_of_a_broadcast_are_refused() {
    let folder = tempfile::tempdir().unwrap();
    for mistake in ["records", "broadcast"] {
        let (status, log) = fail(launch("run -n 3 --no-commit", folder.path(), &WRAPPED).arg(mistake));
        assert!(status == 1 && log.contains("different types"), "{log}");
    }
}

#[test]
fn the_padding_of_a_struct_stops_no_resume() {
    let (turn, program) = (turn(), compile_file("c++", "tests/programs/padded.cpp"));
    assert_eq!(succeed(&mut launch("run -n 2 --commit-every 1", turn.folder.path(), &program)), "[rank 0] 190\n");
}

#[test]
fn equal_values_are_equal_whatever_their_unused_bytes() {
    let (turn, program) = (turn(), compile_file("c++", "tests/programs/unused_bytes.cpp"));
    succeed(&mut launch("run -n 2", turn.folder.path(), &program));
}

#[test]
#[should_panic = "differ in the shared variable"]
fn known_issue_so_are_those_with_a_private_optional() {
    let (folder, program) = (tempfile::tempdir().unwrap(), compile_file("c++", "tests/programs/private_optional.cpp"));
    succeed(&mut launch("run -n 2", folder.path(), &program));
}

#[test]
fn a_point_far_from_the_build_has_strayed_by_its_growth() {
    let (folder, program) = (tempfile::tempdir().unwrap(), compile_file("c++", "tests/programs/straying.cpp"));
    assert_eq!(succeed(&mut launch("run -n 2", folder.path(), &program)), "right\n");
}

#[test]
fn records_that_differ_only_in_their_padding_are_combined() {
    assert_eq!(succeed(command(&*WRAPPED).arg("padding")), "1 records\n");
}

#[test]
fn keeping_a_region_that_was_never_committed_is_refused_where_no_cut_falls() {
    let folder = tempfile::tempdir().unwrap();
    let (status, log) = fail(launch("run -n 2 --commit-every 100", folder.path(), &WRAPPED).arg("keep"));
    assert!(status == 1 && log.contains("can be kept only"), "{log}");
}

#[test]
fn threads_may_look_at_an_array_together() {
    succeed(command(&*WRAPPED).arg("threads"));
}

#[test]
fn the_heat_example_agrees_with_its_twin_in_c_at_another_size() {
    let folder = tempfile::tempdir().unwrap();
    for words in ["run -n 3 --dir state", "run -n 2 --dir state --resize"] {
        assert_eq!(succeed(&mut launch(words, folder.path(), &BUILT.join("heat"))), "the hottest node has 4.353236\n");
    }
}

/// Writes `job.json` and `job.txt`: a job of `examples/jobs`, with changes.
fn write_job(folder: &Path, name: &str, changes: Value) {
    let mut job = json(&fs::read_to_string(example(&format!("../jobs/{name}.json"))).unwrap());
    job.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    fs::write(folder.join("job.json"), job.to_string()).unwrap();
    let text = succeed(command("python3").arg(example("job_as_text.py")).arg(folder.join("job.json")));
    fs::write(folder.join("job.txt"), text).unwrap();
}

fn propagation(words: &str, folder: &Path) -> Command {
    with_pid_files(words, folder, &BUILT.join("propagation"), "job.txt")
}

/// The counts, and then each value and its gradient.
fn numbers(output: &str) -> Vec<f64> {
    let result = json(output);
    let evaluations = result["evaluations"].as_array().unwrap().iter();
    let sums = evaluations.flat_map(|each| [&each["value"]].into_iter().chain(each["gradient"].as_array().unwrap()));
    [&result["terms"], &result["pairs"]].into_iter().chain(sums).map(|number| number.as_f64().unwrap()).collect()
}

fn assert_is_right(folder: &Path, output: &str) {
    let right = numbers(&succeed(command("hashferry").args(["reference", "job.json", "--json"]).current_dir(folder)));
    let got = numbers(output);
    let is_close = got.len() == right.len() && got.iter().zip(&right).all(|(got, right)| (got - right).abs() < 1e-11);
    assert!(is_close, "{got:?} should be {right:?}");
}

#[test]
fn the_propagation_example_is_short_and_matches_the_reference() {
    assert!(fs::read_to_string(example("propagation.cpp")).unwrap().lines().count() <= 120);
    let folder = tempfile::tempdir().unwrap();
    let gates = [("X0 Y40", 0), ("Z40 Y199", 1), ("Y0", 1), ("X199 X40", 0), ("Z0 X199", 1)];
    let gates = [gates; 3].concat().into_iter().map(|(pauli, at)| json!({"pauli": pauli, "parameter": at}));
    let observable = json!([{"pauli": "Z0 Z40", "coefficient": 1}, {"pauli": "I", "coefficient": -0.5}]);
    let wide = json!({"qubits": 200, "observable": observable, "gates": gates.collect::<Vec<_>>()});
    for (name, changes) in [("three-qubits", json!({})), ("three-qubits", wide), ("ising-ring", json!({}))] {
        write_job(folder.path(), name, changes);
        assert_is_right(folder.path(), &succeed(&mut propagation("run -n 5 --machines 2", folder.path())));
    }
    write_job(folder.path(), "three-qubits", json!({}));
    succeed(&mut propagation("test-resume -n 2", folder.path()));
    fs::write(folder.path().join("job.txt"), "3 two").unwrap();
    assert_eq!(fail(&mut propagation("run -n 2", folder.path())).0, 2);
}

#[test]
fn the_propagation_example_has_the_errors_of_the_bundled_solver() {
    let folder = tempfile::tempdir().unwrap();
    write_job(folder.path(), "ising-ring", json!({}));
    let errors = |output: String| -> Vec<f64> {
        let result = json(&output);
        let evaluations = result["evaluations"].as_array().unwrap().iter();
        let errors = evaluations
            .flat_map(|each| each["gradient_error"].as_array().unwrap().iter().chain([&each["value_error"]]));
        errors.map(|error| error.as_f64().unwrap()).collect()
    };
    let got = errors(succeed(&mut propagation("run -n 2", folder.path())));
    let right =
        errors(succeed(command("hashferry").args(["solve", "job.json", "-n", "2", "--json"]).current_dir(&folder)));
    let is_close = got.iter().zip(&right).all(|(got, right)| (got / right - 1.0).abs() < 1e-6);
    assert!(is_close && got.len() == right.len(), "{got:?} should be {right:?}");
}

#[test]
fn the_propagation_example_keeps_its_bits_through_a_kill() {
    let folder = tempfile::tempdir().unwrap();
    // No rank runs more than 256 cuts ahead of the commit, and these points take about 600 rounds.
    let points: Vec<_> = (0..400).map(|step| [0.5 + f64::from(step) / 999.0, 0.9]).collect();
    write_job(folder.path(), "ising-ring", json!({"evaluate_at": points}));
    let undisturbed = succeed(&mut propagation("run -n 3 --no-commit", folder.path()));
    assert_is_right(folder.path(), &undisturbed);

    let killed =
        kill_once(&mut propagation("run -n 3 --commit-every 1", folder.path()), folder.path(), "committed round");
    assert_eq!(numbers(&killed), numbers(&undisturbed));
}

#[test]
fn a_key_replaces_its_line_and_a_safe_point_needs_one() {
    let (program, folder) = (compile_file("c++", "tests/programs/keyed.cpp"), tempfile::tempdir().unwrap());
    for right in ["new\n3 cells\n", "resumed\n3 cells\n"] {
        assert_eq!(succeed(&mut launch("run -n 2 --dir state", folder.path(), &program)), right);
    }
    let (status, log) = fail(launch("run -n 2", folder.path(), &program).arg("without"));
    assert!(status == 1 && log.contains("without a key"), "{log}");
}
