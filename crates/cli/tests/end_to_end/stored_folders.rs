//! State folders that earlier releases made with the bundled solvers. See `tests/folders/README.md`.

use serde_json::Value;

use crate::support::{Scratch, assert_close};

const STORE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/folders/0.1.0");

/// Resumes a copy of each folder whose name ends so, and then opens that copy once more.
fn resume_each(ending: &str) {
    let scratch = Scratch::new();
    assert!(scratch.program("cp").args(["-R", &format!("{STORE}/."), "."]).status().unwrap().success());
    let list = scratch.read_json("bundled-folders.json");
    let folders: Vec<_> = list.as_object().unwrap().iter().filter(|(name, _)| name.ends_with(ending)).collect();
    assert!(folders.len() >= 7);
    for (name, stored) in folders {
        eprintln!("resuming {name}");
        let job = format!("{}.json", stored["job"].as_str().unwrap());
        let command = format!("solve {job} {} --dir {name}", stored["options"].as_str().unwrap());
        let result = scratch.json(&command);
        assert_eq!(result["resumed_from_round"], stored["round"]);

        // An evaluation that was made again would report another time.
        let kept = stored["seconds"].as_array().unwrap().len();
        let first = |list: &Value| list.as_array().unwrap()[..kept].to_vec();
        assert_eq!(first(&result["seconds"]["evaluations"]), first(&stored["seconds"]));
        assert_eq!(first(&result["evaluations"]), first(&stored["answer"]["evaluations"]));
        if kept < result["evaluations"].as_array().unwrap().len() {
            assert_close(&scratch.read_json(&job), &scratch.json(&format!("reference {job}")), &result);
        }
        for count in ["terms", "pairs", "contributions"] {
            assert_eq!(result[count], stored["answer"][count], "{count}");
        }

        let again = scratch.json(&command);
        assert_eq!(again["evaluations"], result["evaluations"]);
        assert_eq!(again["seconds"]["evaluations"], result["seconds"]["evaluations"]);
    }
}

#[test]
fn a_folder_from_mid_build_gives_the_right_answer() {
    resume_each("-building");
}

#[test]
fn a_folder_from_mid_replay_keeps_its_evaluations_and_makes_the_rest() {
    resume_each("-replaying");
}

#[test]
fn a_finished_folder_gives_its_own_answer_without_working_again() {
    resume_each("-finished");
}
