//! A job's own points are its start-up. A later line that outgrows the budget gets an error, and the job serves on.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{Port, Scratch};

const SMALL: [f64; 2] = [0.1, 0.5];
const LARGE: [f64; 2] = [0.8, 0.8];
const BUDGET: &str = "--memory 10MiB";

/// Steps of a kicked ring, whose size grows quickly with the first of its two angles.
fn steps(count: usize, angle: impl Fn(usize) -> (&'static str, Value)) -> Vec<Value> {
    let gate = |pauli: String, (field, value): (&str, Value)| json!({"pauli": pauli, field: value});
    let kicks = (0..16).map(|qubit| gate(format!("X{qubit}"), angle(0)));
    let step: Vec<_> =
        kicks.chain((0..16).map(|qubit| gate(format!("Z{qubit} Z{}", (qubit + 1) % 16), angle(1)))).collect();
    step.iter().cycle().take(count * step.len()).cloned().collect()
}

fn grow(count: usize, angle: f64) -> Value {
    json!({"grow": steps(count, |_| ("angle", json!(angle))), "at": "start"})
}

fn ring(fields: Value) -> Scratch {
    let scratch = Scratch::new();
    let job = json!({
        "kind": "pauli", "qubits": 16, "observable": [{"pauli": "Z0", "coefficient": 1}],
        "gates": steps(9, |parameter| ("parameter", json!(parameter))), "preparation": [],
        "parameters": SMALL, "min_coefficient": 1e-6,
    });
    scratch.write("ring.json", job.to_string());
    scratch.vary("ring.json", "job.json", fields);
    scratch
}

/// The replies to a pipe, which gets all lines at once. No attempt may count as a failure.
fn serve(scratch: &Scratch, options: &str, lines: &[Value]) -> Vec<Value> {
    let mut run = scratch.start(&format!("solve job.json -n 2 --points - --max-restarts 0 {options}"));
    lines.iter().for_each(|line| run.send_line(&line.to_string()));
    let done = run.finish().expect(0, &[]);
    let replies: Vec<Value> = done.stdout.lines().skip(1).map(|line| line.parse().unwrap()).collect();
    assert_eq!(replies.len(), lines.len(), "{}", done.stdout);
    replies
}

#[track_caller]
fn assert_too_large(reply: &Value, line: usize) {
    let is_named =
        reply["error"].as_str().is_some_and(|text| text.starts_with(&format!("line {line}: it does not fit")));
    assert!(is_named && reply["out_of_memory"] == true, "{reply}");
}

#[test]
fn a_build_that_does_not_fit_leaves_the_job_with_the_one_that_it_had() {
    let scratch = ring(json!({}));
    let (point, near, far) = (json!([0.11, 0.4]), json!({"build": [0.12, 0.5]}), json!({"build": LARGE}));
    let wanted = serve(&scratch, "--no-commit", &[point.clone(), near.clone(), point.clone()]);
    assert_ne!(wanted[0], wanted[2]);
    let lines = [&far, &point, &near, &far, &point].map(Value::clone);
    // With frequent commits, part of the build that fails has replaced the last one.
    for options in ["", "--commit-every 1 --machines 2", "--no-commit"] {
        let replies = serve(&scratch, &format!("{BUDGET} {options}"), &lines);
        assert_too_large(&replies[0], 1);
        assert_too_large(&replies[3], 4);
        assert_eq!([&replies[1], &replies[2], &replies[4]], [&wanted[0], &wanted[1], &wanted[2]], "{options}");
    }
}

#[test]
fn a_journal_leaves_room_for_the_job_s_own_build_after_another() {
    let own = [0.4717, 0.5];
    let scratch = ring(json!({"parameters": own}));
    let need_bytes = &scratch.json("plan job.json -n 2 --commit-every 2")["peak_rss_bytes"];
    let lines = [json!({"build": [0.38, 0.5]}), json!({"build": own}), json!(own)];
    let replies = serve(&scratch, &format!("--commit-every 2 --memory {need_bytes}"), &lines);
    assert!(replies.iter().all(|reply| reply["error"].is_null()), "{replies:?}");
}

#[test]
fn a_point_that_does_not_fit_afresh_costs_only_its_own_answer() {
    for fields in [json!({"check": true}), json!({"gradient": false})] {
        let (scratch, point) = (ring(fields), json!([0.11, 0.4]));
        let wanted = serve(&scratch, "--no-commit", std::slice::from_ref(&point));
        for pace in ["--commit-every 1", "--no-commit"] {
            let replies = serve(&scratch, &format!("{BUDGET} {pace}"), &[json!(LARGE), json!(LARGE), point.clone()]);
            (0..2).for_each(|line| assert_too_large(&replies[line], line + 1));
            assert_eq!(replies[2], wanted[0]);
        }
    }
}

#[test]
fn a_step_that_does_not_fit_is_not_added_and_no_later_one_takes_its_place_unasked() {
    let scratch = ring(json!({"gradient": false}));
    let (small, large) = (grow(1, 0.01), grow(9, 0.8));
    let wanted = serve(&scratch, "--no-commit", &[small.clone(), small.clone()]);
    let lines = [&small, &large, &small, &json!(SMALL), &json!({"steps": 1}), &small].map(Value::clone);
    let replies = serve(&scratch, &format!("{BUDGET} --dir state"), &lines);
    assert_too_large(&replies[1], 2);
    assert!(replies[2]["error"].as_str().unwrap().contains(r#"first send {"steps": 1}"#), "{}", replies[2]);
    assert_eq!([&replies[0], &replies[3], &replies[5]], [&wanted[0], &wanted[0], &wanted[1]]);
}

#[test]
fn a_file_with_a_line_that_does_not_fit_is_answered_to_its_end_and_fails_until_it_is_given_more() {
    let scratch = ring(json!({}));
    scratch.write("lines", format!("{}\n{}\n", json!({"build": [0.7, 0.6]}), json!(SMALL)));
    let solve = |options: &str| scratch.run(&format!("solve job.json -n 2 --points lines {options}"));
    let short = solve(&format!("--dir state {BUDGET}")).expect(1, &["1 of 2 lines need a larger --memory"]);
    assert!(short.stdout.lines().nth(2).unwrap().contains("gradient"), "{}", short.stdout);
    let again = solve(&format!("--dir state {BUDGET}")).expect(1, &[]);
    assert!(again.stdout == short.stdout && again.stderr.matches("resumed").count() == 1, "{again:?}");
    assert_eq!(solve("--dir state").expect(0, &[]).stdout, solve("--no-commit").stdout);
}

#[test]
fn a_file_s_steps_that_did_not_fit_are_tried_again_only_with_more_memory() {
    let scratch = ring(json!({"gradient": false}));
    let (small, back) = (grow(1, 0.01), json!({"steps": 1}));
    let lines = [&small, &grow(9, 0.8), &small, &json!([0.11, 0.4]), &back, &grow(9, 0.81), &back, &json!([0.12, 0.4])];
    scratch.write("lines", lines.map(|line| format!("{line}\n")).concat());
    let solve = |options: &str| scratch.run(&format!("solve job.json -n 2 --points lines --dir state {options}"));
    let [first, again] = [(); 2].map(|()| solve(BUDGET).expect(1, &["2 of 8 lines need a larger --memory"]));
    assert!(first.stdout.lines().skip(1).eq(again.stdout.lines().skip(1)), "{first:?} {again:?}");
    assert_eq!(again.stderr.matches("resumed").count(), 1, "{again:?}");
    let larger = solve("--memory 11MiB").expect(1, &[]);
    assert_eq!(larger.stderr.matches("resumed").count(), 3, "{larger:?}");
}

/// The line that does not fit leaves the first file's answers in the folder.
#[test]
fn new_points_above_a_kept_build_line_leave_those_below_it_on_that_build() {
    let scratch = ring(json!({}));
    let (points, build) = ("[0.11, 0.4]\n".repeat(3), json!({"build": [0.12, 0.5]}));
    let solve = |options: &str| scratch.run(&format!("solve job.json -n 2 --points lines {BUDGET} {options}"));
    scratch.write("lines", format!("{build}\n{}\n", json!({"build": LARGE})));
    solve("--dir state").expect(1, &[]);
    scratch.write("lines", format!("{points}{build}\n{points}"));
    assert_eq!(solve("--dir state").expect(0, &[]).stdout, solve("--no-commit").stdout);
}

#[test]
fn a_kept_refusal_goes_once_any_host_has_more_memory() {
    for fields in [json!({"gradient": false}), json!({"check": true})] {
        let (scratch, port) = (ring(fields), Port::claim());
        scratch.write("lines", format!("{}\n", json!([0.7, 0.6])));
        for (second_budget, status, attempts) in [("10MiB", 1, 2), ("10MiB", 1, 1), ("500MiB", 0, 1)] {
            let hosts = [(0, "500MiB"), (1, second_budget)].map(|(machine, budget)| {
                let place = format!("--hosts 127.0.0.[61-62] --port {port} --machine {machine} --dir disk-{machine}");
                let mut solve =
                    scratch.command(&format!("solve job.json -n 2 --points lines --memory {budget} {place}"));
                crate::support::Running::start(solve.env("HASHFERRY_SECRET", "0123456789abcdef0123"))
            });
            let [first, _] = hosts.map(|host| host.finish());
            let log = first.expect(status, &[]).stderr;
            assert_eq!(log.matches("] started").count() + log.matches("] resumed").count(), attempts, "{log}");
        }
    }
}

#[test]
fn a_file_that_has_grown_on_without_a_step_gets_the_same_answers_again() {
    let scratch = ring(json!({"gradient": false}));
    let (small, point) = (grow(1, 0.01), json!([0.11, 0.4]));
    let lines = [&grow(9, 0.8), &small, &point, &json!({"steps": 0}), &small, &point];
    scratch.write("lines", lines.map(|line| format!("{line}\n")).concat());
    let answers = || {
        let done = scratch.run(&format!("solve job.json -n 2 --points lines --dir state {BUDGET}")).expect(1, &[]);
        let replies = done.stdout.lines().skip(1).map(|line| line.parse::<Value>().unwrap());
        replies.map(|reply| (reply["value"].as_f64(), reply["steps"].as_u64())).collect::<Vec<_>>()
    };
    let first = answers();
    assert!(first[1] == (None, None) && first[2].1.is_none() && first[5].1 == Some(1), "{first:?}");
    assert_eq!(answers(), first);
}

#[test]
fn a_pipe_that_ends_without_a_step_that_did_not_fit_fails() {
    let scratch = ring(json!({"gradient": false}));
    let mut run = scratch.start(&format!("solve job.json -n 2 --points - {BUDGET}"));
    run.send_line(&json!({"grow": steps(9, |_| ("angle", json!(0.8))), "at": "start"}).to_string());
    run.finish().expect(1, &["need a larger --memory"]);
}

#[test]
fn a_job_with_no_gradient_reports_no_committed_round_until_its_own_points_have_fitted() {
    for (fields, options) in [(json!({"evaluate_at": [LARGE]}), ""), (json!({"parameters": LARGE}), "--points none")] {
        let scratch = ring(fields);
        scratch.vary("job.json", "job.json", json!({"gradient": false}));
        scratch.write("none", "");
        let refused = scratch.run(&format!("solve job.json -n 2 --commit-every 2 {BUDGET} {options}"));
        let refused = refused.expect(3, &["count saved", "does not fit in memory"]);
        assert!(!refused.stderr.contains("committed round") && refused.stdout.is_empty(), "{refused:?}");
    }
}

#[test]
fn another_build_in_the_folder_does_not_stop_a_job_that_fits() {
    let scratch = ring(json!({}));
    let solve = format!("solve job.json -n 2 --dir state {BUDGET}");
    let (first, point) = (scratch.json(&solve), [json!(SMALL)]);
    let far = [json!({"build": [0.7, 0.6]})];
    assert_too_large(&serve(&scratch, BUDGET, &far)[0], 1);
    serve(&scratch, "--dir state", &far);
    assert_eq!(scratch.json(&solve)["evaluations"], first["evaluations"]);
    serve(&scratch, "--dir state", &far);
    assert_eq!(serve(&scratch, &format!("--dir state {BUDGET}"), &point)[0], first["evaluations"][0]);
}

#[test]
fn a_kept_answer_is_not_given_if_its_operator_no_longer_fits() {
    let scratch = ring(json!({"gradient": false, "operator": {"folder": "out", "above": 1e-3}}));
    let points = format!("{}\n{}\n", json!([0.11, 0.4]), json!(LARGE));
    let solve = "solve job.json -n 2 --points lines --dir state";
    // The later points keep the job from ending before it is stopped.
    let later: String = (0..10_000).map(|number| format!("[0.12, 0.4{number:04}]\n")).collect();
    scratch.write("lines", points.clone() + &later);
    let mut run = scratch.start(solve);
    (0..4).for_each(|_| drop(run.next_json()));
    run.launcher().signal(Signal::TERM);
    run.finish().expect(75, &[]);
    scratch.write("lines", points);
    let again = scratch.run(&format!("{solve} {BUDGET}")).expect(1, &["1 of 2 lines need a larger --memory"]);
    assert_too_large(&again.stdout.lines().last().unwrap().parse().unwrap(), 2);
}

/// The name in the operator's files.
fn written_operator(scratch: &Scratch) -> String {
    let header = std::fs::read(scratch.path("out/terms-0-of-2.npy")).unwrap();
    String::from_utf8_lossy(&header[..192]).split("# operator ").nth(1).unwrap().trim().into()
}

#[test]
fn an_operator_that_was_skipped_is_written_after_all_if_the_next_line_no_longer_fits() {
    let lines = [json!([0.11, 0.4]), json!([0.7, 0.6]), json!([0.9, 1.2])].map(|line| format!("{line}\n"));
    // The commits record both answers, and the launcher keeps them too if the file ends with a line that does not fit.
    for count in [2, 3] {
        let scratch = ring(json!({"gradient": false, "operator": {"folder": "out", "above": 1e-3}}));
        scratch.write("lines", lines[..count].concat());
        let solve = |budget: &str| scratch.run(&format!("solve job.json -n 2 --points lines --dir state {budget}"));
        assert!(solve("--memory 30MiB").expect(count as i32 - 2, &[]).stdout.lines().nth(2).unwrap().contains("value"));
        // This replaces the last answer's operator and its terms, either of which would spare the next launch the work.
        scratch.run("solve job.json -n 2 --dir state").expect(0, &[]);
        let again = solve(BUDGET).expect(1, &["need a larger --memory"]);
        let replies: Vec<Value> = again.stdout.lines().map(|line| line.parse().unwrap()).collect();
        assert_too_large(&replies[2], 2);
        assert_eq!(replies[1]["operator"], written_operator(&scratch));
    }
}

/// Each point follows such a line. The last does not fit, which leaves the answers in the folder.
fn assert_a_rerun_makes_few_operators(line: &Value) {
    let scratch = ring(json!({"gradient": false, "operator": {"folder": "out", "above": 1e-3}}));
    let pairs: String = (0..8).map(|number| format!("{line}\n[0.11, 0.4{number}]\n")).collect();
    scratch.write("lines", format!("{pairs}{}\n", json!(LARGE)));
    let solve = format!("solve job.json -n 2 --points lines --dir state {BUDGET}");
    let [first, again] = [(); 2].map(|()| scratch.run(&solve).expect(1, &["1 of 17 lines"]));
    assert!(first.stdout.lines().skip(1).eq(again.stdout.lines().skip(1)), "{first:?} {again:?}");
    assert!(again.stdout.lines().nth(16).unwrap().contains(&written_operator(&scratch)));
    assert!(again.stderr.matches("committed round").count() <= 4, "operators were made again: {}", again.stderr);
}

#[test]
fn a_kept_point_s_operator_is_not_made_again_before_a_repeated_step() {
    assert_a_rerun_makes_few_operators(&grow(1, 0.01));
}

#[test]
fn nor_before_a_line_that_says_where_to_go_on_from() {
    assert_a_rerun_makes_few_operators(&json!({"steps": 0}));
}

#[test]
fn nor_that_of_a_step_before_one_that_did_not_fit() {
    let scratch = ring(json!({"gradient": false, "operator": {"folder": "out", "above": 1e-3}}));
    let (small, large) = (grow(1, 0.01), grow(9, 0.8));
    let triples: String = (1..=4).map(|steps| format!("{small}\n{large}\n{}\n", json!({"steps": steps}))).collect();
    scratch.write("lines", triples);
    let solve = format!("solve job.json -n 2 --points lines --dir state {BUDGET}");
    let [first, again] = [(); 2].map(|()| scratch.run(&solve).expect(1, &["4 of 12 lines"]));
    assert!(first.stdout.lines().skip(1).step_by(3).eq(again.stdout.lines().skip(1).step_by(3)), "{first:?} {again:?}");
    assert!(again.stdout.lines().nth(10).unwrap().contains(&written_operator(&scratch)));
    assert!(again.stderr.matches("committed round").count() <= 2, "operators were made again: {}", again.stderr);
}

#[test]
fn repeated_replies_and_their_operator_are_not_lost_to_a_line_that_cannot_be_read() {
    let scratch = ring(json!({"gradient": false, "operator": {"folder": "out", "above": 1e-3}}));
    scratch.write("lines", format!("{}\n{}\n{}\n", grow(1, 0.01), grow(1, 0.02), json!({"steps": 2})));
    // The last line is longer than any may be.
    std::fs::File::options().write(true).open(scratch.path("lines")).unwrap().set_len(129 << 20).unwrap();
    let solve = "solve job.json -n 2 --points lines --dir state";
    let [first, again] = [(); 2].map(|()| scratch.run(solve).expect(2, &["line 4 is longer"]));
    assert_eq!([&first, &again].map(|run| run.stdout.lines().count()), [4, 4], "{again:?}");
    assert!(again.stdout.lines().nth(2).unwrap().contains(&written_operator(&scratch)));
}

#[test]
fn a_grown_job_whose_operator_no_longer_fits_still_serves() {
    let scratch = ring(json!({"gradient": false, "gates": [], "operator": {"folder": "out", "above": 1e-3}}));
    let lines = [json!({"steps": 0}), json!(SMALL)];
    let wanted = serve(&scratch, "--dir state", &[grow(9, 0.65), lines[0].clone(), lines[1].clone()]);
    let mut run = scratch.start(&format!("solve job.json -n 2 --points - --dir state {BUDGET}"));
    let ready = run.next_json();
    assert!(ready["grown_steps"] == 1 && ready["operator"].is_null() && ready["warning"].is_string(), "{ready}");
    lines.iter().for_each(|line| run.send_line(&line.to_string()));
    assert_eq!([run.next_json(), run.next_json()], wanted[1..]);
    run.finish().expect(0, &[]);
}

/// The steps grow shorter as they are refused, so the last one that fits leaves next to nothing of the budget.
#[test]
fn a_job_that_has_grown_to_its_budget_ends_well() {
    let scratch = ring(json!({"gradient": false}));
    let gates = steps(20, |_| ("angle", json!(0.5)));
    let mut run = scratch.start("solve job.json -n 1 --points - --memory 7MiB");
    let (_, mut done, mut count, mut length) = (run.next_json(), 0, 0, 16);
    while length > 0 {
        run.send_line(&json!({"grow": gates[done..done + length], "at": "start"}).to_string());
        if run.next_json()["value"].is_null() {
            run.send_line(&json!({"steps": count}).to_string());
            (_, length) = (run.next_json(), length / 2);
        } else {
            (done, count) = (done + length, count + 1);
        }
    }
    run.send_line(&json!({"grow": [{"pauli": "Z0", "angle": 1e-9}], "at": "start"}).to_string());
    run.next_json();
    // A rank looks at its resident size every 250 ms at most.
    std::thread::sleep(std::time::Duration::from_millis(300));
    run.send_line(&json!({"steps": count}).to_string());
    run.finish().expect(0, &[]);
}

/// The replies of two launches of one file. Its first step fits, its second does not, and `rest` follows.
fn run_twice_past_a_large_step(rest: &[Value]) -> [Vec<Value>; 2] {
    let scratch = ring(json!({"gradient": false}));
    let lines = [&[grow(1, 0.01), grow(9, 0.8)], rest].concat();
    scratch.write("lines", lines.iter().map(|line| format!("{line}\n")).collect::<String>());
    [(); 2].map(|()| {
        let done = scratch.run(&format!("solve job.json -n 2 --points lines --dir state {BUDGET}")).expect(1, &[]);
        let replies: Vec<Value> = done.stdout.lines().skip(1).map(|line| line.parse().unwrap()).collect();
        assert_too_large(&replies[1], 2);
        replies
    })
}

#[test]
fn a_rerun_file_cannot_go_on_from_a_step_that_a_later_line_has_made() {
    let rest = [json!({"steps": 2}), json!([0.2, 0.5]), json!({"steps": 1}), grow(1, 0.2), json!({"steps": 2})];
    let [first, again] = run_twice_past_a_large_step(&rest);
    assert!(first[3]["error"].is_string() && first[6] == json!({"steps": 2}), "{first:?}");
    assert_eq!(first[2..], again[2..]);
}

#[test]
fn a_step_that_did_not_fit_is_still_called_so_after_the_file_has_repeated_its_steps() {
    let [first, again] = run_twice_past_a_large_step(&[json!({"steps": 0}), grow(1, 0.01), grow(1, 0.2)]);
    assert_eq!(first[2..], again[2..]);
}

#[test]
fn a_resize_after_a_build_line_fits_the_budget_of_plan() {
    let at = |angle: f64| [vec![angle, 0.5], vec![0.0; 2000]].concat();
    let scratch = ring(json!({"parameters": at(0.3)}));
    serve(&scratch, "--dir state", &[json!({"build": at(0.2)})]);
    let need_bytes = &scratch.json("plan job.json -n 3")["peak_rss_bytes"];
    let resize = format!("solve job.json -n 3 --points - --dir state --resize --memory {need_bytes}");
    scratch.start(&resize).finish().expect(0, &[]);
}
