//! State folders that earlier releases made with `programs/stored*`. See `tests/folders/README.md`.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::declared::{EARLIER_VALUES, HEAT};
use crate::in_cpp::BUILT;
use crate::support::*;
use crate::tape::SPARSE_LAYERS;

/// For the folders of solvers with steps, of `30f970d` and earlier.
const TRUST_PORT: [(&str, &str); 1] = [("HASHFERRY_TRUST_PORT", "1")];

#[test]
fn the_layers_and_regions_in_stored_folders_replay() {
    let (program, store) = (compile("cc", "stored"), format!("{CRATE}/../../tests/folders/0.1.0"));
    let list = json(&std::fs::read_to_string(format!("{store}/c-folders.json")).unwrap());
    let undisturbed = json(&succeed(command("hashferry").args(["run", "-n", "2", "--"]).arg(&program)));
    for (name, stored) in list.as_object().unwrap() {
        eprintln!("resuming {name}");
        let copy = tempfile::tempdir().unwrap();
        succeed(command("cp").args(["-R", &format!("{store}/{name}/.")]).arg(copy.path()));
        let mut job = command("hashferry");
        job.args(["run", "--json", "--accept-changes"]).args(stored["options"].as_str().unwrap().split(' '));
        let report = json(&succeed(job.arg("--dir").arg(copy.path()).arg("--").arg(&program)));
        assert_eq!(report["resumed_from_round"], stored["round"]);
        let result = json(report["result"].as_str().unwrap());
        // The solver builds no layer before its first step again.
        assert_eq!(result["first_step"], stored["first_step"]);
        assert_eq!([&result["sum"], &undisturbed["sum"]], [&stored["sum"]; 2]);
    }
}

fn numbers(list: &Value) -> Vec<f64> {
    list.as_array().unwrap().iter().map(|number| number.as_f64().unwrap()).collect()
}

/// Whole numbers must be equal.
fn are_close(left: &Value, right: &Value) -> bool {
    let (left, right) = (numbers(left), numbers(right));
    left.len() == right.len() && left.iter().zip(right).all(|(left, right)| (left - right).abs() < 1e-12)
}

#[test]
fn declared_state_tapes_and_a_propagator_go_on_from_stored_folders() {
    let program = compile_file("c++", "tests/programs/stored_parts.cpp");
    for release in ["752b25e", "94b79f1", "30f970d", "6feeafd2", "0.3.0"] {
        go_on_from(release, &program);
    }
}

fn go_on_from(release: &str, program: &Path) {
    let scratch = tempfile::tempdir().unwrap();
    succeed(command("cp").args(["-R", &format!("{CRATE}/../../tests/folders/{release}/.")]).arg(scratch.path()));
    let list = json(&std::fs::read_to_string(scratch.path().join("cpp-folders.json")).unwrap());
    for (name, stored) in list.as_object().unwrap() {
        eprintln!("resuming {name} of {release}");
        let (part, options) = (stored["part"].as_str().unwrap(), stored["options"].as_str().unwrap());
        let job = |words: &str| {
            let mut job = launch(&format!("run {options} {words}"), scratch.path(), program);
            job.arg(part);
            job
        };
        let (status, log) = fail(&mut job(&format!("--dir {name}")));
        assert!(status == 2 && log.contains("--accept-changes"), "{log}");

        let mut upgrade = job(&format!("--dir {name} --accept-changes --json"));
        // A propagator has no steps.
        if !["6feeafd2", "0.3.0"].contains(&release) && !name.starts_with("cpp-propagator") {
            let (status, log) = fail(&mut upgrade);
            assert!(status == 2 && log.contains("HASHFERRY_TRUST_PORT=1"), "{log}");
            upgrade.envs(TRUST_PORT);
        }
        let report = json(&succeed(&mut upgrade));
        assert_eq!(report["resumed_from_round"], stored["round"]);
        let result = json(report["result"].as_str().unwrap());
        assert_eq!(result["steps"], stored["steps"], "a step that was done is not run again");
        let undisturbed = json(&succeed(job("--json").env("SEED", "7")));
        for right in [&json(undisturbed["result"].as_str().unwrap()), stored] {
            assert!(are_close(&result["results"], &right["results"]), "{result} should be {right}");
        }

        // A point or a pass has three results. A point that was evaluated again would report another time.
        let seconds = numbers(&stored["seconds"]);
        let finished =
            if part == "pairs" { 2 - stored["steps"].as_u64().unwrap().min(2) as usize } else { seconds.len() };
        assert_eq!(numbers(&result["seconds"])[..seconds.len()], seconds);
        assert_eq!(numbers(&result["results"])[..3 * finished], numbers(&stored["results"])[..3 * finished]);

        let again = json(&succeed(job(&format!("--dir {name}")).envs(TRUST_PORT)));
        assert_eq!((&again["results"], &again["seconds"]), (&result["results"], &result["seconds"]));
        assert_eq!(again["steps"], 0);
    }
}

#[test]
fn the_ported_examples_go_on_from_the_folders_of_their_released_forms() {
    let scratch = tempfile::tempdir().unwrap();
    succeed(command("cp").args(["-R", &format!("{CRATE}/../../tests/folders/30f970d/.")]).arg(scratch.path()));
    let list = json(&std::fs::read_to_string(scratch.path().join("cpp-example-folders.json")).unwrap());
    let answer =
        |output: &str| output.split(", \"peak_rss_bytes").next().unwrap().trim_end_matches(['}', '\n']).to_owned();
    for (name, stored) in list.as_object().unwrap() {
        let [example, arguments, options, right] =
            ["program", "arguments", "options", "output"].map(|field| stored[field].as_str().unwrap());
        let program = match example {
            "heat" => HEAT.clone(),
            "sparse_layers" => SPARSE_LAYERS.clone(),
            _ => BUILT.join(example),
        };
        let check = |options: &str| {
            let mut job = launch(&format!("run {options} --dir {name}"), scratch.path(), &program);
            let output = job.args(arguments.split_whitespace()).envs(TRUST_PORT).output().unwrap();
            let log = String::from_utf8(output.stderr).unwrap();
            assert!(output.status.success(), "{name}: {log}");
            let output = String::from_utf8(output.stdout).unwrap();
            if example == "own_index" && !name.ends_with("finished") {
                // Its unfinished passes go by other stages than that release's, and so round otherwise.
                let [got, right] = [&*output, right].map(json);
                assert_eq!([&got["terms"], &got["pairs"]], [&right["terms"], &right["pairs"]], "{name}");
                assert!(are_close(&got["results"], &right["results"]), "{got} should be {right}");
            } else {
                assert_eq!(answer(&output), answer(right), "{name}");
            }
            log
        };
        let log = check(&format!("{options} --accept-changes"));
        assert!(log.contains(&format!("from round {}", stored["round"])), "{name}: {log}");
        check(options);
        if example == "heat" {
            check("-n 3 --resize");
        }
    }
}

/// Gives the launches of a job whose build has read a variable under 94b79f1.
fn upgraded_build() -> impl Fn(&str) -> Command {
    let scratch = tempfile::tempdir().unwrap();
    succeed(command("cp").args(["-R", &format!("{CRATE}/../../tests/folders/94b79f1-build")]).arg(scratch.path()));
    move |options| {
        let mut job = launch(&format!("run --dir 94b79f1-build {options}"), scratch.path(), &EARLIER_VALUES);
        job.arg("upgraded").envs(TRUST_PORT);
        job
    }
}

#[test]
fn a_build_that_recorded_no_inputs_moves_only_on_the_users_word() {
    let job = upgraded_build();
    let (status, log) = fail(&mut job("-n 3 --resize --accept-changes"));
    assert!(status == 2 && log.contains("reads \"stride\"") && log.contains("HASHFERRY_TRUST_BUILDS=1"), "{log}");
    assert_eq!(succeed(job("-n 3 --resize --accept-changes").env("HASHFERRY_TRUST_BUILDS", "1")), "3\n");
    // The build has now recorded the variable, and a step has changed it.
    assert_eq!(fail(job("-n 4 --resize").env("HASHFERRY_TRUST_BUILDS", "1")).0, 2);

    let job = upgraded_build();
    assert_eq!(succeed(&mut job("-n 2 --accept-changes")), "3\n");
    assert_eq!(fail(&mut job("-n 3 --resize")).0, 2);
    assert_eq!(succeed(&mut job("-n 2")), "3\n");
}

#[test]
fn a_new_step_opens_no_state_that_may_hold_its_change() {
    let job = upgraded_build();
    let (status, log) = fail(job("-n 2 --accept-changes").env("LOOK_AND_SET", "1"));
    assert!(status == 2 && log.contains("may hold that change already"), "{log}");
}

#[test]
fn solvers_with_steps_go_on_from_the_folders_of_396046d6() {
    let store = format!("{CRATE}/../../tests/folders/396046d6");
    let list = json(&std::fs::read_to_string(format!("{store}/solver-folders.json")).unwrap());
    let typed = compile_file("c++", "tests/programs/stored_types.cpp");
    for (name, program, options) in [
        ("solver-c-recording", &*SPARSE_LAYERS, "-n 2"),
        ("solver-c-replaying", &*SPARSE_LAYERS, "-n 2"),
        ("solver-cpp-stepping", &typed, "-n 2"),
        ("solver-cpp-stepping", &typed, "-n 3 --resize"),
        ("solver-cpp-lone-column", &typed, "-n 2"),
        ("solver-cpp-lone-column", &typed, "-n 3 --resize"),
    ] {
        let (scratch, words) = (tempfile::tempdir().unwrap(), list[name]["program"].as_str().unwrap());
        succeed(command("cp").args(["-R", &format!("{store}/{name}")]).arg(program).arg(scratch.path()));
        let words = format!("run {options} --dir {name} --accept-changes -- {words}");
        let output = command("hashferry").current_dir(&scratch).args(words.split(' ')).output().unwrap();
        let [answer, log] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        assert!(answer.trim() == list[name]["answer"] && log.contains("carrying on"), "{name}: {answer}{log}");
    }
}

#[test]
fn solvers_go_on_from_the_folders_of_6feeafd2_and_have_published_every_line_once() {
    let store = format!("{CRATE}/../../tests/folders/6feeafd2");
    let list = json(&std::fs::read_to_string(format!("{store}/solver-folders.json")).unwrap());
    let programs = tempfile::tempdir().unwrap();
    for (name, source) in
        [("structs", "stored_structs.c"), ("stored", "stored.c"), ("stored_types", "stored_types.cpp")]
    {
        compile_into(
            &programs.path().join(name),
            if source.ends_with(".c") { "cc" } else { "c++" },
            &format!("tests/programs/{source}"),
        );
    }
    let folders: Vec<_> = list.as_object().unwrap().iter().filter(|(name, _)| name.starts_with("solver-c")).collect();
    assert_eq!(folders.len(), 9);
    for (name, stored) in folders {
        let [words, options] = ["program", "options"].map(|field| stored[field].as_str().unwrap());
        let open = |options: &str| {
            succeed(command("rm").args(["-rf", "state"]).current_dir(&programs));
            succeed(command("cp").args(["-R", &format!("{store}/{name}"), "state"]).current_dir(&programs));
            let words = format!("run {options} --dir state --accept-changes --json -- {words}");
            json(&succeed(command("hashferry").current_dir(&programs).args(words.split(' '))))
        };
        let report = open(options);
        assert_eq!((&report["resumed_from_round"], &report["result"]), (&stored["round"], &stored["answer"]), "{name}");
        if !name.contains("own") && !name.contains("journal") {
            assert_eq!(open("-n 3 --resize")["result"], stored["answer"], "{name}");
        }
    }
}

#[test]
fn a_journal_of_large_shift_rounds_is_replayed_in_the_passes_that_it_was_recorded_in() {
    let scratch = tempfile::tempdir().unwrap();
    let stored = format!("{CRATE}/../../tests/folders/396046d6/journaled-shifts");
    succeed(command("cp").args(["-R", &stored]).arg(scratch.path()));
    std::fs::copy(compile("cc", "stored_shifts"), scratch.path().join("stored_shifts")).unwrap();
    let options = "run -n 2 --dir journaled-shifts --commit-every 1 --accept-changes";
    assert_eq!(succeed(&mut launch(options, scratch.path(), Path::new("./stored_shifts"))), "[rank 0] 1 350000\n");
}
