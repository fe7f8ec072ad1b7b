//! `solve --points`.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{Scratch, without_errors};

const POINTS: [[f64; 2]; 3] = [[0.1, 0.2], [std::f64::consts::FRAC_PI_2, -3.0], [1e-9, 40.0]];

/// The plain job's result, and its evaluations at `POINTS`.
fn expected(scratch: &Scratch) -> (Value, Vec<Value>) {
    scratch.vary("ising-ring.json", "listed.json", json!({"evaluate_at": POINTS}));
    let result = scratch.json("solve listed.json -n 4");
    let evaluations = result["evaluations"].as_array().unwrap()[1..].to_vec();
    (result, evaluations)
}

#[test]
fn points_are_answered_in_order_through_bad_lines_and_killed_ranks() {
    let scratch = Scratch::new();
    let (result, answers) = expected(&scratch);
    let mut run = scratch.start("solve ising-ring.json -n 4 --points -");
    for line in ["[1]", "\u{feff}[0.1, 0.2]\r", "", "[0.1, \"x\"]"] {
        run.send_line(line);
    }
    let ready = json!({"ready": true, "terms": result["terms"], "pairs": result["pairs"], "parameters": [0.6, 0.9]});
    assert_eq!(run.next_json(), ready);
    assert!(run.next_json()["error"].as_str().unwrap().starts_with("line 1, column 1: the point has length 1"));
    assert_eq!(run.next_json(), answers[0]);
    assert!(run.next_json()["error"].as_str().unwrap().starts_with("line 4, column 7, at [1]: expected a number"));

    for (rank, restart) in [(0, "restart 1: rank 0 on "), (3, "restart 2: rank 3 on ")] {
        let rank = run.rank(rank);
        rank.signal(Signal::STOP);
        POINTS.iter().for_each(|point| run.send_line(&format!("{point:?}")));
        rank.signal(Signal::KILL);
        assert_eq!(answers.iter().map(|_| run.next_json()).collect::<Vec<_>>(), answers);
        run.wait_for_log(restart);
    }
    assert_eq!(run.finish().expect(0, &[]).stdout.lines().count(), 10);
}

#[test]
fn a_finished_folder_answers_new_points_without_building_again() {
    let scratch = Scratch::new();
    let (_, answers) = expected(&scratch);
    let built = scratch.json("solve ising-ring.json -n 4 --dir state");
    scratch.write("points", POINTS.map(|point| format!("{point:?}")).join("\n"));
    for _ in 0..2 {
        let stdout = scratch.run("solve ising-ring.json -n 4 --dir state --points points --json").expect(0, &[]).stdout;
        let lines: Vec<Value> = stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        assert_eq!(lines[1..4], answers);
        assert!(lines[4]["resumed_from_round"].as_u64() >= built["rounds"].as_u64(), "{}", lines[4]);
    }
    assert_eq!(scratch.json("solve ising-ring.json -n 4 --dir state")["evaluations"], built["evaluations"]);
}

#[test]
fn refused_points_are_counted_and_a_file_of_nothing_else_is_an_error() {
    let scratch = Scratch::new();
    let solve = |points: &str| {
        scratch.write("points", points);
        scratch.run("solve ising-ring.json -n 2 --points points")
    };
    solve("0.1 0.2\n0.3 0.4\n").expect(2, &["no line of the points could be used: line 1, column "]);
    solve("[0.1, 0.2]\n\n[0.3]\n").expect(0, &["1 of 2 points were refused, the first at line 3, column 1"]);
    assert!(!solve("\n").expect(0, &[]).stderr.contains("refused"));
}

#[test]
fn points_that_wait_share_passes_and_keep_their_bits() {
    let scratch = Scratch::new();
    let answers = expected(&scratch).1;
    scratch.vary("ising-ring.json", "bare.json", json!({"errors": false}));
    let rounds = |job: &str, answers: &[Value], repeats: usize| {
        let lines: Vec<_> = POINTS.iter().cycle().take(repeats).map(|point| format!("{point:?}\n")).collect();
        std::fs::write(scratch.path("points"), lines.concat()).unwrap();
        let stdout = scratch.run(&format!("solve {job} -n 4 --points points --json")).expect(0, &[]).stdout;
        let replies: Vec<Value> = stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        assert!(replies[1..=repeats].iter().eq(answers.iter().cycle().take(repeats)));
        replies[repeats + 1]["rounds"].as_u64().unwrap()
    };
    // Each point's errors take rounds of their own.
    let bare = Vec::from_iter(answers.iter().map(without_errors));
    let [one, two, three, fifteen] = [1, 2, 3, 15].map(|repeats| rounds("bare.json", &bare, repeats));
    assert!(two > one);
    assert_eq!(fifteen, two);
    // Growth takes none, but its baseline takes a pass, since the first point is not the build's.
    let for_baseline = two - one;
    let for_errors = rounds("ising-ring.json", &answers, 3) - three - for_baseline;
    assert_eq!(rounds("ising-ring.json", &answers, 15), two + for_baseline + 5 * for_errors);
}

/// The kills fall within the builds, and new ranks start with the job's own gates.
#[test]
fn a_build_with_other_gates_has_the_bits_of_a_job_with_those_through_kills() {
    let scratch = Scratch::new();
    let whole = scratch.read_json("ising-ring.json");
    let (gates, point) = (whole["gates"].as_array().unwrap(), &whole["parameters"]);
    scratch.vary("ising-ring.json", "whole.json", json!({"takes_gates": true, "evaluate_at": []}));
    scratch.vary("whole.json", "job.json", json!({"gates": gates[..5]}));
    let lines = [json!({"build": point, "gates": gates}), point.clone(), json!({"build": point}), point.clone()];
    scratch.write("lines", lines.map(|line| format!("{line}\n")).concat());
    let first = |job: &str| scratch.json(&format!("solve {job} -n 3"))["evaluations"][0].clone();
    let (wanted, command) =
        ([first("whole.json"), first("job.json")], "solve job.json -n 3 --points lines --commit-every 1 --json");
    let check = |output: String, restarts: u64| {
        let replies = Vec::from_iter(output.lines().map(|line| line.parse::<Value>().unwrap()));
        assert_eq!(([&replies[2], &replies[4]], &replies[5]["restarts"]), (wanted.each_ref(), &json!(restarts)));
        replies[5]["rounds"].as_u64().unwrap()
    };
    let rounds = check(scratch.run(command).expect(0, &[]).stdout, 0);
    for fifths in 1..4 {
        let mut run = scratch.start_on_leash(command);
        run.hold_after_commit(rounds * fifths / 5).signal(rustix::process::Signal::KILL);
        check(run.finish().expect(0, &[]).stdout, 1);
    }
    let refused = scratch.run("solve ising-ring.json -n 1 --points lines").stdout;
    assert!(refused.lines().nth(1).unwrap().contains("takes_gates"), "{refused}");
}
