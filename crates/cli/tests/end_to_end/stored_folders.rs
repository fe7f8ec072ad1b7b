//! State folders that earlier releases made with the bundled solvers. See `tests/folders/README.md`.

mod false_estimates;
mod hosts;
mod solvers;
mod wrong_slopes;

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use serde_json::{Value, json};

use crate::own_solvers::example;
use crate::support::{Running, Scratch, assert_close};

/// The first release that stored errors.
const WITH_ERRORS: &str = "396046d6/bundled";

/// The last release whose propagator kept a journal.
const WITH_JOURNALS: &str = "6feeafd2";

/// The first release with commit format 7.
const WITH_PARITY: &str = "0.3.0";

const COUNTS: [&str; 3] = ["terms", "pairs", "contributions"];

/// What a release would have said of one answer or of several.
fn without_errors(answers: &Value) -> Value {
    if let Some(all) = answers.as_array() {
        return all.iter().map(without_errors).collect();
    }
    let mut answer = crate::support::without_errors(answers);
    answer.as_object_mut().unwrap().remove("earlier_rules");
    answer
}

/// Just the answers that were stored before today's rules must say so.
#[track_caller]
fn assert_marks(release: &str, result: &Value, kept: usize) {
    let has_todays_rules = ["30f970d", WITH_ERRORS, WITH_JOURNALS, WITH_PARITY].contains(&release);
    let marked = if !has_todays_rules && result["pairs"].is_u64() { kept } else { 0 };
    for (number, answer) in result["evaluations"].as_array().unwrap().iter().enumerate() {
        assert_eq!(answer["earlier_rules"].as_bool(), (number < marked).then_some(true), "{result}");
    }
}

/// A scratch folder with a copy of all that a release has stored.
fn unedited_copy_of(release: &str) -> Scratch {
    let (scratch, store) = (Scratch::new(), format!("{}/../../tests/folders/{release}/.", env!("CARGO_MANIFEST_DIR")));
    assert!(scratch.program("cp").args(["-R", &store, "."]).status().unwrap().success());
    scratch
}

fn copy_of(release: &str) -> Scratch {
    let scratch = unedited_copy_of(release);
    name_preparations(&scratch);
    scratch
}

/// The changelog's upgrade step, which leaves them the same jobs.
fn name_preparations(scratch: &Scratch) {
    for job in ["afresh.json", "growing.json"].into_iter().filter(|job| scratch.path(job).exists()) {
        scratch.vary(job, job, json!({"preparation": []}));
    }
}

fn job_file(stored: &Value) -> String {
    format!("{}.json", stored["job"].as_str().unwrap())
}

fn solve(name: &str, stored: &Value) -> String {
    format!("solve {} {} --dir {name}", job_file(stored), stored["options"].as_str().unwrap())
}

/// Resumes each folder whose name is wanted, has `judge` look at the result, and then opens the folder once more.
fn resume_each(
    release: &str,
    count: usize,
    is_wanted: impl Fn(&str) -> bool,
    judge: impl Fn(&Scratch, &Value, &Value),
) {
    let scratch = copy_of(release);
    let list = scratch.read_json("bundled-folders.json");
    let folders: Vec<_> = list.as_object().unwrap().iter().filter(|(name, _)| is_wanted(name)).collect();
    assert_eq!(folders.len(), count);
    for (name, stored) in folders {
        eprintln!("resuming {name}");
        let result = scratch.json(&solve(name, stored));
        assert_eq!(result["resumed_from_round"], stored["round"]);
        assert_keeps_evaluations(&result, stored);
        // An operator's answer has no stored time.
        assert_marks(release, &result, if name == "operator-finished" { 1 } else { kept(stored) });
        if name.ends_with("-finished") {
            assert_eq!(without_errors(&result["evaluations"]), without_errors(&stored["answer"]["evaluations"]));
            assert_counts(&result, &stored["answer"]);
        }
        judge(&scratch, stored, &result);

        let again = scratch.json(&solve(name, stored));
        assert_eq!(again["evaluations"], result["evaluations"]);
        // An operator is read from the terms at each launch, which takes time.
        if stored["job"] != "operator" {
            assert_eq!(again["seconds"]["evaluations"], result["seconds"]["evaluations"]);
        }
    }
}

/// How many evaluations the folder holds.
fn kept(stored: &Value) -> usize {
    stored["seconds"].as_array().unwrap().len()
}

/// An evaluation that was made again would report another time.
#[track_caller]
fn assert_keeps_evaluations(result: &Value, stored: &Value) {
    let first = |list: &Value| list.as_array().unwrap()[..kept(stored)].to_vec();
    assert_eq!(first(&result["seconds"]["evaluations"]), first(&stored["seconds"]));
    if stored["answer"]["evaluations"][0]["accuracy"].is_string() {
        return assert_eq!(first(&result["evaluations"]), first(&stored["answer"]["evaluations"]));
    }
    assert_eq!(first(&without_errors(&result["evaluations"])), first(&stored["answer"]["evaluations"]));
    // Those that were stored without errors have the limits.
    for answer in first(&result["evaluations"]).iter().filter(|_| result["pairs"].is_u64()) {
        assert!(answer["accuracy"] == "unknown" && answer["value_error"].as_f64() >= Some(1.0), "{answer}");
    }
}

#[track_caller]
fn assert_counts(result: &Value, right: &Value) {
    COUNTS.iter().for_each(|count| assert_eq!(result[count], right[count], "{count}"));
}

fn reference(scratch: &Scratch, stored: &Value) -> Value {
    scratch.json(&format!("reference {}", job_file(stored)))
}

/// Whether all numbers agree, in the same fields. Their errors are left aside.
fn is_near(got: &Value, right: &Value) -> bool {
    match (got, right) {
        (Value::Array(got), Value::Array(right)) => {
            got.len() == right.len() && got.iter().zip(right).all(|(got, right)| is_near(got, right))
        }
        (Value::Object(_), Value::Object(_)) => {
            let [got, right] = [got, right].map(|answer| without_errors(answer).as_object().unwrap().clone());
            got.keys().eq(right.keys()) && got.values().zip(right.values()).all(|(got, right)| is_near(got, right))
        }
        (Value::Number(got), Value::Number(right)) => (got.as_f64().unwrap() - right.as_f64().unwrap()).abs() < 1e-12,
        _ => got == right,
    }
}

fn matches_the_reference(scratch: &Scratch, stored: &Value, result: &Value) {
    if kept(stored) < result["evaluations"].as_array().unwrap().len() {
        assert_close(&scratch.read_json(&job_file(stored)), &reference(scratch, stored), result);
    }
    assert_counts(result, &stored["answer"]);
}

fn matches_the_reference_and_the_release(scratch: &Scratch, stored: &Value, result: &Value) {
    matches_the_reference(scratch, stored, result);
    assert!(is_near(&result["evaluations"], &stored["answer"]["evaluations"]), "{result} should be {stored}");
}

#[test]
fn a_folder_from_mid_build_gives_the_right_answer() {
    resume_each("0.1.0", 7, |name| name.ends_with("-building"), matches_the_reference);
}

#[test]
fn a_folder_from_mid_replay_keeps_its_evaluations_and_makes_the_rest() {
    resume_each("0.1.0", 7, |name| name.ends_with("-replaying"), matches_the_reference);
}

#[test]
fn a_finished_folder_gives_its_own_answer_without_working_again() {
    resume_each("0.1.0", 8, |name| name.ends_with("-finished"), matches_the_reference);
}

fn is_of(jobs: &[&str]) -> impl Fn(&str) -> bool {
    |name| jobs.contains(&name.split('-').next().unwrap())
}

#[test]
fn folders_from_every_pass_of_the_stages_resume() {
    let jobs = ["gathered", "spread", "angles", "parameters", "clifford", "majorana"];
    resume_each("752b25e", 17, is_of(&jobs), matches_the_reference_and_the_release);
}

#[test]
fn folders_of_jobs_that_propagate_afresh_resume() {
    resume_each("752b25e", 7, is_of(&["afresh", "checked"]), matches_the_reference_and_the_release);
}

#[test]
fn folders_of_synthetic_jobs_on_a_tape_resume() {
    resume_each("752b25e", 3, is_of(&["xor", "zipf"]), matches_the_reference_and_the_release);
}

#[test]
fn journals_are_replayed_over_the_routes_that_they_were_recorded_on() {
    resume_each("752b25e", 2, is_of(&["uniform"]), matches_the_reference_and_the_release);
}

#[test]
fn folders_of_commit_format_4_resume() {
    let jobs = ["gathered", "spread", "angles", "zero", "clifford", "majorana", "afresh", "checked"];
    resume_each("94b79f1", 22, is_of(&jobs), matches_the_reference_and_the_release);
    resume_each("94b79f1", 4, is_of(&["xor", "zipf", "uniform"]), matches_the_reference_and_the_release);
}

#[test]
fn folders_of_commit_format_5_resume() {
    let jobs = ["gathered", "spread", "angles", "zero", "clifford", "majorana", "afresh", "checked"];
    resume_each("30f970d", 17, is_of(&jobs), matches_the_reference_and_the_release);
    resume_each("30f970d", 3, is_of(&["xor", "zipf", "uniform"]), matches_the_reference_and_the_release);
}

#[test]
fn folders_with_errors_resume() {
    let jobs = ["gathered", "angles", "majorana", "afresh", "checked", "xor", "zipf"];
    resume_each(WITH_ERRORS, 11, is_of(&jobs), matches_the_reference_and_the_release);
}

#[test]
fn folders_of_6feeafd2_resume_from_every_phase() {
    let is_wanted = |name: &str| !name.contains("journal") && !name.starts_with("operator");
    resume_each(WITH_JOURNALS, 21, is_wanted, matches_the_reference_and_the_release);
}

#[test]
fn folders_of_commit_format_7_resume() {
    resume_each(WITH_PARITY, 9, |name| !name.starts_with("operator"), matches_the_reference_and_the_release);
}

/// Their plans have no baseline, and their stored evaluations no growth.
#[test]
fn new_points_of_6feeafd2_get_the_growth_of_a_new_job() {
    let is_wanted = |name: &str| ["gathered-between", "majorana-evaluating", "spread-evaluating"].contains(&name);
    resume_each(WITH_JOURNALS, 3, is_wanted, |scratch, stored, result| {
        let growths = |result: &Value| {
            Vec::from_iter(result["evaluations"].as_array().unwrap().iter().map(|answer| answer["growth"].as_f64()))
        };
        let mut right = growths(&scratch.json(&solve(&format!("new-{}", job_file(stored)), stored)));
        right[..kept(stored)].fill(None);
        assert!(growths(result) == right && right.last().unwrap().is_some(), "{:?} for {right:?}", growths(result));
    });
}

#[test]
fn so_do_those_that_end_in_a_journal() {
    resume_each(WITH_JOURNALS, 5, |name| name.contains("journal"), matches_the_reference_and_the_release);
}

/// So no later folder depends on the bytes that it sends. The index names the streams of every cut.
#[test]
fn today_a_propagator_saves_only_images_though_it_commits_every_round() {
    let scratch = copy_of(WITH_JOURNALS);
    let mut run = scratch.start("solve spread.json -n 3 --commit-every 1 --dir new --points -");
    run.next_json();
    run.send_line("[0.1, 0.2]");
    run.next_json();
    let last_round = run.committed_round();
    run.send_line("[0.3, 0.4]");
    run.wait_for("the second point's cuts", |run| (run.committed_round() > last_round).then_some(()));
    run.crash();
    let names = |folder: &str, stream: &str| {
        String::from_utf8_lossy(&fs::read(scratch.path(&format!("{folder}/machine-0/index"))).unwrap()).contains(stream)
    };
    assert!(names("spread-journal-evaluating", "journal"));
    assert!(names("new", "propagator") && !names("new", "journal"));
}

#[test]
fn a_provisional_commit_resumes_and_so_does_the_old_one_beside_it() {
    for options in ["-n 4 --resize", "-n 3"] {
        let (scratch, name) = (copy_of(WITH_JOURNALS), "spread-provisional");
        let stored = &scratch.read_json("provisional-folders.json")[name];
        let old = &scratch.read_json("bundled-folders.json")["spread-building"];
        let result = scratch.json(&format!("solve spread.json {options} --dir {name}"));
        assert_eq!(result["resumed_from_round"], if options == "-n 3" { old } else { stored }["round"]);
        assert!(is_near(&result["evaluations"], &stored["evaluations"]), "{result} should be {stored}");
    }
}

#[test]
fn stored_ladders_end_at_the_same_rung() {
    for scratch in [WITH_ERRORS, WITH_JOURNALS].map(copy_of) {
        for (name, stored) in scratch.read_json("ladder-folders.json").as_object().unwrap() {
            let result = scratch.json(&solve(name, stored));
            let answers = result["evaluations"].as_array().unwrap();
            let values: Value = answers.iter().map(|one| one["value"].clone()).collect();
            assert_eq!((&result["resumed_from_round"], &values), (&stored["round"], &stored["values"]));
            assert_close(&scratch.read_json(&job_file(stored)), &reference(&scratch, stored), &result);
        }
    }
}

/// Under a single budget, the rounding of a cut-off could hide that the two measure their rungs differently.
#[test]
fn a_stored_ladder_with_a_large_scale_ends_where_a_new_one_does() {
    for budget in ["16MiB", "17MiB", "18MiB"] {
        let scratch = copy_of(WITH_ERRORS);
        let stored = &scratch.read_json("scaled-folders.json")["scaled-climbing"];
        let [resumed, new] =
            ["scaled-climbing", "new"].map(|name| scratch.json(&solve(name, stored).replace("16MiB", budget)));
        assert!(resumed["resumed_from_round"].as_u64() > Some(0));
        assert_eq!(resumed["min_coefficient"], new["min_coefficient"], "{budget}");
        assert_eq!(resumed["evaluations"], new["evaluations"], "{budget}");
    }
}

#[test]
fn a_build_with_zeros_filed_under_fingerprints_of_88_bits_resumes() {
    resume_each("30f970d", 2, is_of(&["wide"]), matches_the_reference_and_the_release);
}

/// A data file may end in a hole and a guard byte.
fn bytes_before_guard(file: &[u8]) -> u64 {
    file.strip_suffix(&[1]).map_or(file.len(), |rest| rest.iter().rposition(|byte| *byte != 0).unwrap() + 1) as u64
}

/// Those folders have their second copies on their neighbours.
#[test]
fn copies_move_apart_at_the_upgrade_even_if_a_machine_is_lost_then() {
    for (name, machines) in [("gathered-four-finished", 4), ("gathered-six-between", 6)] {
        for lost in [None, Some(0), Some(machines - 1)] {
            let scratch = copy_of("30f970d");
            let stored = &scratch.read_json("bundled-folders.json")[name];
            let destroy =
                |machine: u16| fs::remove_dir_all(scratch.path(&format!("{name}/machine-{machine}"))).unwrap();
            let data_bytes = || -> u64 {
                let files = scratch.tree(name).into_iter().filter(|path| path.to_string_lossy().contains("/data-"));
                files.map(|path| bytes_before_guard(&fs::read(path).unwrap())).sum()
            };
            let old_bytes = data_bytes();
            lost.map(destroy);
            assert_keeps_evaluations(&scratch.json(&solve(name, stored)), stored);
            // A finished job makes no commit that would free the old copies.
            assert!(!name.ends_with("finished") || 10 * data_bytes() < 11 * old_bytes, "{}", data_bytes());
            (2..4).for_each(destroy);
            let word = if machines == 4 { scratch.vouch_for_half(&solve(name, stored)) } else { String::new() };
            assert_keeps_evaluations(&scratch.json(&format!("{} {word}", solve(name, stored))), stored);
        }
    }
}

/// The delays only spread the kills over the launch. The folder must be whole wherever one lands.
#[test]
fn folders_stay_whole_if_the_first_launches_after_an_upgrade_are_killed() {
    for (release, name) in [
        ("0.1.0", "pauli-machines-replaying"),
        ("0.1.0", "xor-waves-replaying"),
        ("752b25e", "gathered-between"),
        ("752b25e", "gathered-machines-evaluating"),
        ("94b79f1", "gathered-between"),
        ("94b79f1", "gathered-machines-between"),
        ("94b79f1", "gathered-shared-between"),
        ("30f970d", "gathered-six-between"),
        (WITH_JOURNALS, "spread-journal-evaluating"),
    ] {
        for delay_ms in [2, 5, 10, 20, 40] {
            eprintln!("killing {name} of {release} after {delay_ms} ms");
            let scratch = copy_of(release);
            let stored = &scratch.read_json("bundled-folders.json")[name];
            let mut run = scratch.start(&solve(name, stored));
            std::thread::sleep(Duration::from_millis(delay_ms));
            run.crash();

            let result = scratch.json(&solve(name, stored));
            assert!(result["resumed_from_round"].is_u64() && kept(stored) > 0);
            assert_keeps_evaluations(&result, stored);
            matches_the_reference(&scratch, stored, &result);
        }
    }
}

/// That release gave such a parameter other pairs.
#[test]
fn folders_with_a_parameter_at_zero_go_on_under_todays_rules() {
    resume_each("752b25e", 3, is_of(&["zero"]), goes_on_under_todays_rules);
}

fn goes_on_under_todays_rules(scratch: &Scratch, stored: &Value, result: &Value) {
    let rest = |result: &Value| json!(result["evaluations"].as_array().unwrap()[kept(stored)..]);
    let today = reference(scratch, stored);
    assert!(is_near(&rest(result), &rest(&today)), "{result} should be {today}");
    assert_counts(result, if rest(result) == json!([]) { &stored["answer"] } else { &today });
}

/// The coefficient of each string in the `.npy` files below a folder. A string of 7 qubits has 2 bytes.
fn operator(scratch: &Scratch, folder: &str) -> BTreeMap<Vec<u8>, f64> {
    let mut terms = BTreeMap::new();
    for path in scratch.tree(folder).iter().filter(|path| path.extension().is_some_and(|ending| ending == "npy")) {
        let bytes = fs::read(path).unwrap();
        for row in bytes[10 + usize::from(u16::from_le_bytes([bytes[8], bytes[9]]))..].chunks(10) {
            let (coefficient, string) = row.split_first_chunk().unwrap();
            assert_eq!(terms.insert(string.to_vec(), f64::from_le_bytes(*coefficient)), None);
        }
    }
    terms
}

#[test]
fn folders_of_a_job_with_an_operator_write_all_of_it() {
    let names = ["operator-propagating", "operator-finished"];
    let earlier = ["752b25e", "94b79f1", "30f970d"].into_iter().flat_map(|release| names.map(|name| (release, name)));
    for (release, name) in earlier.chain([(WITH_JOURNALS, names[0]), (WITH_PARITY, names[0])]) {
        resume_each(
            release,
            1,
            |folder| folder == name,
            |scratch, stored, result| {
                matches_the_reference_and_the_release(scratch, stored, result);
                let (got, right) = (operator(scratch, "operator"), operator(scratch, "operator-written"));
                assert!(right.len() > 100 && got.keys().eq(right.keys()));
                assert!(got.values().zip(right.values()).all(|(got, right)| (got - right).abs() < 1e-12));
            },
        );
    }
}

#[test]
fn folders_that_have_served_points_or_grown_answer_the_same_lines_again() {
    let folders: [(_, &[_]); 6] = [
        ("752b25e", &["served", "grown"]),
        ("94b79f1", &["served", "rebuilt", "grown", "grown-machines"]),
        ("30f970d", &["served", "rebuilt", "grown"]),
        (WITH_ERRORS, &["served", "rebuilt", "grown"]),
        (WITH_JOURNALS, &["served", "rebuilt", "grown", "grown-machines"]),
        (WITH_PARITY, &["served", "rebuilt", "grown"]),
    ];
    for (release, name) in
        folders.into_iter().flat_map(|(release, names)| names.iter().map(move |name| (release, *name)))
    {
        let scratch = copy_of(release);
        let stored = &scratch.read_json("served-folders.json")[name];
        // That release stored no steps, so they are new ones, and take the changelog's upgrade step.
        let side = if release == "752b25e" { r#"{"at":"start","grow""# } else { r#"{"grow""# };
        let text = |line: &Value| line.to_string().replace(r#"{"grow""#, side);
        let lines: Vec<_> = stored["lines"].as_array().unwrap().iter().map(text).collect();
        // The steps were made by another file, or by a release that did not note which.
        let start = name.starts_with("grown").then(|| "{\"steps\": 0}".to_owned());
        scratch.write("points", start.iter().chain(&lines).cloned().collect::<Vec<_>>().join("\n"));
        let stdout = scratch.run(&format!("{} --points points --json", solve(name, stored))).expect(0, &[]).stdout;
        let replies: Vec<Value> = stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        let [ready, answers @ .., report] = &replies[..] else { panic!("too few lines: {stdout}") };
        assert_eq!((&ready["ready"], &report["resumed_from_round"]), (&json!(true), &stored["round"]));
        let answers = &answers[start.iter().len()..];
        assert_eq!(answers.len(), lines.len());
        for (answer, right) in answers.iter().zip(stored["replies"].as_array().unwrap()) {
            let is_right = right.as_object().unwrap().iter().all(|(field, right)| is_near(&answer[field], right));
            assert!(is_right, "{answer} should be {right}");
            // Only a job that grows stores the answers to its lines.
            assert_eq!(answer["earlier_rules"] == true, release == "94b79f1" && name.starts_with("grown"), "{answer}");
        }
    }
}

#[test]
fn serving_an_old_folder_keeps_its_counts() {
    let (scratch, name) = (copy_of("0.1.0"), "pauli-from-zero-finished");
    let stored = &scratch.read_json("bundled-folders.json")[name];
    scratch.write("points", scratch.read_json(&job_file(stored))["parameters"].to_string());
    scratch.run(&format!("{} --points points", solve(name, stored))).expect(0, &[]);
    assert_counts(&scratch.json(&solve(name, stored)), &stored["answer"]);
}

#[test]
fn an_old_command_that_needs_an_upgrade_step_is_refused_with_its_folder_whole() {
    let scratch = unedited_copy_of("94b79f1");
    let (pooled, grown) = (
        &scratch.read_json("bundled-folders.json")["afresh-finished"],
        &scratch.read_json("served-folders.json")["grown"],
    );
    let lines: String = grown["lines"].as_array().unwrap().iter().map(|line| format!("{line}\n")).collect();
    scratch.write("points", &lines);
    let grow = || scratch.run(&format!("{} --points points", solve("grown", grown)));
    scratch.run(&solve("afresh-finished", pooled)).expect(2, &["\"preparation\": []"]);
    grow().expect(2, &["\"preparation\": []"]);

    name_preparations(&scratch);
    assert_keeps_evaluations(&scratch.json(&solve("afresh-finished", pooled)), pooled);
    grow().expect(2, &["{\"steps\": N}"]);
    scratch.write("points", format!("{{\"steps\": 0}}\n{lines}"));
    let last: Value = grow().expect(0, &[]).stdout.lines().last().unwrap().parse().unwrap();
    assert_eq!((&without_errors(&last), &last["accuracy"]), (&grown["replies"][1], &json!("unknown")));
}

/// That release stored a grown job's terms, and not its new gates.
#[test]
fn a_grown_folder_never_answers_for_another_circuit_in_silence() {
    const LOSS: &str = "did not store the new gates";
    let serve = |lines: &str, status| {
        let scratch = copy_of("752b25e");
        scratch.write("points", lines);
        let command = solve("grown", &scratch.read_json("served-folders.json")["grown"]);
        let stdout = scratch.run(&format!("{command} --points points")).expect(status, &[LOSS]).stdout;
        let replies: Vec<Value> = stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        assert!(replies[0]["warning"].as_str().unwrap().contains(LOSS), "{stdout}");
        (scratch, replies.last().unwrap().clone())
    };
    let gate = json!({"pauli": "X3", "angle": 1.1});
    let step = json!({"grow": [gate]}).to_string();
    for line in ["[0.6, 0.9]", &step] {
        let (_, reply) = serve(line, 2);
        assert!(reply["error"].as_str().unwrap().contains(LOSS) && reply["value"].is_null(), "{reply}");
    }

    // Asked to go on without them, or with other gates, it takes nothing from the terms that it holds.
    for (line, gates) in [("[0.6, 0.9]", vec![]), (&step, vec![gate])] {
        let lines = format!("{{\"steps\": 0}}\n{line}");
        let (scratch, reply) = serve(&lines, 0);
        let gates = [gates, scratch.read_json("growing.json")["gates"].as_array().unwrap().clone()].concat();
        scratch.vary("growing.json", "right.json", json!({"gates": gates}));
        let right = &scratch.json("reference right.json")["evaluations"][0];
        assert!(is_near(&reply["value"], &right["value"]), "{reply} should be {right}");
    }
}

#[test]
fn a_resize_keeps_the_answers_of_earlier_rules_and_their_marks() {
    for (release, name) in
        [("0.1.0", "pauli-from-zero-finished"), ("752b25e", "zero-between"), ("94b79f1", "zero-between")]
    {
        let scratch = copy_of(release);
        let stored = &scratch.read_json("bundled-folders.json")[name];
        for processes in [3, 4] {
            let result = scratch.json(&format!("solve {} -n {processes} --resize --dir {name}", job_file(stored)));
            assert_keeps_evaluations(&result, stored);
            assert_marks(release, &result, kept(stored));
            goes_on_under_todays_rules(&scratch, stored, &result);
        }
    }
}

/// The ready line of a stored folder with ties, and its answers at its own point before and after another.
fn serve_ties(job: &str) -> ([Value; 3], String) {
    let scratch = unedited_copy_of("752b25e-ties");
    let own = &scratch.read_json(&format!("{job}.json"))["parameters"];
    scratch.write("points", format!("{own}\n[0.5, 0.6]\n{own}\n"));
    let ended = scratch.run(&format!("solve {job}.json -n 2 --dir {job}-served --points points")).expect(0, &[]);
    let replies: Vec<Value> = ended.stdout.lines().map(|line| line.parse().unwrap()).collect();
    ([0, 1, 3].map(|line| replies[line].clone()), ended.stderr)
}

#[test]
fn a_served_check_has_the_ties_of_its_build() {
    let ([_, first, again], _) = serve_ties("checked");
    assert!(is_near(&first["value"], &first["fresh_value"]) && first == again, "{first} and {again}");
    assert!(first["earlier_rules"].is_null(), "{first}");
}

#[test]
fn a_served_folder_with_no_gradient_keeps_its_ties_and_says_so() {
    let ([_, first, again], log) = serve_ties("afresh");
    let stored = unedited_copy_of("752b25e-ties").read_json("served-folders.json");
    assert!(is_near(&first, &stored["afresh-served"]["replies"][0]) && first == again, "{first} and {again}");
    assert!(first["earlier_rules"] == true && log.contains("are marked `earlier_rules`"), "{first} {log}");
}

/// The folder has the build, and the propagation at the build's point.
#[test]
fn a_stored_check_has_the_ties_of_its_build() {
    for options in ["-n 2", "-n 3 --resize"] {
        let scratch = unedited_copy_of("752b25e-ties");
        let [result, again] =
            [(); 2].map(|()| scratch.json(&format!("solve checked.json {options} --dir checked-propagating")));
        let first = &result["evaluations"][0];
        assert!(is_near(&first["value"], &first["fresh_value"]), "{first}");
        assert_eq!(again["evaluations"], result["evaluations"]);
    }
}

#[test]
fn a_new_step_of_a_folder_with_earlier_rules_follows_todays() {
    let scratch = copy_of("94b79f1");
    let stored = &scratch.read_json("served-folders.json")["grown"];
    let steps = stored["lines"].as_array().unwrap().len();
    scratch.write(
        "points",
        format!("{}\n{}", json!({"steps": steps}), json!({"at": "start", "grow": [{"pauli": "X3", "angle": 1.1}]})),
    );
    let stdout = scratch.run(&format!("{} --points points", solve("grown", stored))).expect(0, &[]).stdout;
    let last: Value = stdout.lines().last().unwrap().parse().unwrap();
    assert!(last["steps"] == steps + 1 && last["earlier_rules"].is_null(), "{last}");
}

/// That commit had shorter notices about zeros, and today's rules and errors.
#[test]
fn work_of_layout_2_keeps_its_answers_and_gives_the_rest() {
    let scratch = copy_of("9d68493");
    for (name, stored) in scratch.read_json("bundled-folders.json").as_object().unwrap() {
        eprintln!("resuming {name}");
        let (result, right) = (scratch.json(&solve(name, stored)), &stored["answer"]);
        let first = |list: &Value| list.as_array().unwrap()[..kept(stored)].to_vec();
        assert_eq!(result["resumed_from_round"], stored["round"]);
        assert_eq!(first(&result["seconds"]["evaluations"]), first(&stored["seconds"]));
        assert_eq!(first(&result["evaluations"]), first(&right["evaluations"]));
        assert!(is_near(&result["evaluations"], &right["evaluations"]), "{result} should be {right}");
        assert_counts(&result, right);
    }
    assert_eq!(operator(&scratch, "operator"), operator(&scratch, "operator-written"));
}

#[test]
fn a_grown_job_of_layout_2_grows_on() {
    let scratch = copy_of("9d68493");
    let stored = &scratch.read_json("served-folders.json")["grown"];
    let step = json!({"at": "start", "grow": [{"pauli": "X3", "angle": 1.1}]});
    let last_reply = |folder: &str, before: &[Value]| -> Value {
        scratch.write("points", before.iter().chain([&step]).map(|line| format!("{line}\n")).collect::<String>());
        let stdout = scratch.run(&format!("{} --points points", solve(folder, stored))).expect(0, &[]).stdout;
        stdout.lines().last().unwrap().parse().unwrap()
    };
    let got = last_reply("grown", &[json!({"steps": 2})]);
    let right = last_reply("new", stored["lines"].as_array().unwrap());
    assert!(got["steps"] == 3 && is_near(&got, &right), "{got} should be {right}");
}

/// The program never gives the first part again, so only the stored terms can lead to the release's answer.
#[test]
fn a_solvers_own_propagation_goes_on_from_its_terms_and_keeps_its_layers() {
    resume_parting("nothing");
}

#[test]
fn so_it_does_if_the_solver_first_asks_for_the_build_that_the_upgrade_has_dropped() {
    ["build", "measure"].into_iter().for_each(resume_parting);
}

fn resume_parting(asked_again: &str) {
    let scratch = copy_of("30f970d");
    std::os::unix::fs::symlink(example("parting"), scratch.path("parting")).unwrap();
    for (name, next_part) in [("parting-within-a-part", 2), ("parting-between-parts", 3)] {
        for next_part in [next_part, 4] {
            let mut command = scratch.command(&format!("run -n 2 --dir {name} --accept-changes -- ./parting"));
            let ended = Running::start(command.env("ASK_AGAIN", asked_again)).finish().expect(0, &[]);
            let found: Value = ended.stdout.split_whitespace().map(|number| number.parse::<f64>().unwrap()).collect();
            // Of four layers, the plan's two are gone.
            let right = json!([next_part, 2, 1.7951236224980227, 0.0005373889112680254, 790, 120_959]);
            assert!(is_near(&found, &right), "{found} should be {right}");
        }
    }
}

/// `Z0 Z1` ends at cos² π/4, which rounds to just over `above`. Only `Z2` is truly larger.
#[test]
fn an_operator_leaves_out_the_ties_that_its_count_of_terms_does() {
    let (scratch, turn) = (Scratch::new(), json!({"pauli": "X0", "angle": std::f64::consts::FRAC_PI_4}));
    let job = json!({
        "kind": "pauli", "qubits": 7, "observable": [{"pauli": "Z0 Z1", "coefficient": 1}, {"pauli": "Z2", "coefficient": 1}],
        "gates": [turn, {"pauli": "X1", "angle": turn["angle"]}], "min_coefficient": 0.5, "gradient": false,
        "operator": {"folder": "out", "above": 0.5},
    });
    scratch.write("job.json", job.to_string());
    assert_eq!((&scratch.json("solve job.json -n 2")["terms"], operator(&scratch, "out").len()), (&json!(1), 1));
}
