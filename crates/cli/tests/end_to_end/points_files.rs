//! A file of points with gradients goes on after a stop, and still gets all of its replies.

use rustix::process::Signal;
use serde_json::json;

use crate::support::Scratch;

const POINTS: usize = 600;

#[test]
fn the_same_command_evaluates_only_the_points_that_have_had_no_answer() {
    let scratch = Scratch::new();
    let line = |number: usize| match number {
        10 => json!({"build": [0.3, 0.9]}),
        20 => json!([1]),
        _ => json!([0.001 * number as f64, 0.4]),
    };
    scratch.write("points", (0..POINTS).map(|number| format!("{}\n", line(number))).collect::<String>());
    let solve = |options: &str| format!("solve ising-ring.json -n 2 --points points --json {options}");
    let replies_and_result = |options: &str| {
        let mut lines: Vec<_> = scratch.run(&solve(options)).expect(0, &[]).stdout.lines().map(String::from).collect();
        let result: serde_json::Value = lines.pop().unwrap().parse().unwrap();
        (lines, result["rounds"].as_u64().unwrap() - result["resumed_from_round"].as_u64().unwrap())
    };
    let (wanted, all_rounds) = replies_and_result("--no-commit");

    // A rank that is held keeps the job from ending before the signal.
    let mut run = scratch.start(&solve(""));
    let rank = run.hold_after_commit(all_rounds * 2 / 3);
    run.launcher().signal(Signal::KILL);
    rank.signal(Signal::CONT);
    let log = run.finish().stderr;
    let dir = log.split_once("commits go to ").unwrap().1.lines().next().unwrap();

    let (replies, rounds) = replies_and_result(&format!("--dir {dir}"));
    assert_eq!(replies, wanted);
    assert!(rounds < all_rounds / 2, "{rounds} of {all_rounds} rounds were run again");
    assert!(!scratch.path(dir).join("answers").exists());
}
