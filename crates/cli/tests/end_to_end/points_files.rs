//! A file of points goes on after a stop, and still gets all of its replies.

use rustix::process::Signal;
use serde_json::json;

use crate::support::{BINARY, Running, Scratch};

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

#[test]
fn a_job_with_no_gradient_keeps_more_answers_than_its_commits_hold_and_ends_with_the_last_operator() {
    let scratch = Scratch::new();
    // Each answer takes 8 KiB, so the commits hold those of eight points.
    let pool = vec![[json!({"pauli": "Y0", "coefficient": 1})]; 1000];
    let fields =
        json!({"gradient": false, "preparation": [], "evaluate_at": [], "pool": pool, "operator": {"folder": "out"}});
    scratch.vary("three-qubits.json", "job.json", fields);
    let points =
        |count: u32| (0..count).map(|step| format!("[{}, 0.4]\n", f64::from(step) / 100.0)).collect::<String>();
    let solve = |options: &str| format!("solve job.json -n 2 --points points {options}");
    let operator = || scratch.tree("out").iter().map(|path| std::fs::read(path).ok()).collect::<Vec<_>>();
    scratch.write("points", points(40));
    let whole = scratch.run(&solve("--dir whole")).expect(0, &[]);
    let last_operator = operator();

    scratch.write("points", points(2000));
    let mut run = scratch.start(&solve("--dir state"));
    (0..=41).for_each(|_| drop(run.next_json()));
    run.launcher().signal(Signal::TERM);
    assert!(!run.finish().expect(75, &[]).stderr.contains("evaluated again"));
    scratch.write("points", points(40));
    let again = scratch.run(&solve("--dir state")).expect(0, &[]);
    assert!(again.stdout == whole.stdout && operator() == last_operator);
    assert!(again.stderr.matches("committed round").count() <= 3, "{}", again.stderr);
}

fn other_circuit(angle: f64) -> String {
    let gates = json!([{"pauli": "X0", "angle": angle}]);
    format!("{}\n", json!({"observable": [{"pauli": "Z0", "coefficient": 1}], "gates": gates}))
}

#[test]
fn the_answers_to_other_circuits_are_kept_too() {
    let scratch = Scratch::new();
    scratch.vary("three-qubits.json", "job.json", json!({"gradient": false}));
    let lines = |count: u32| String::from_iter((1..=count).map(|line| other_circuit(f64::from(line) / 100.0)));
    // The job cannot end while its replies fill the pipe.
    scratch.write("points", lines(20_000));
    let mut run = scratch.start("solve job.json -n 2 --points points --dir state");
    (0..=40).for_each(|_| drop(run.next_json()));
    run.launcher().signal(Signal::TERM);
    run.finish().expect(75, &[]);
    scratch.write("points", lines(40));
    let [again, whole] = ["state", "whole"].map(|dir| {
        let output =
            scratch.run(&format!("solve job.json -n 2 --points points --json --dir {dir}")).expect(0, &[]).stdout;
        let (replies, result) = output.trim_end().rsplit_once('\n').unwrap();
        (replies.to_owned(), result.parse::<serde_json::Value>().unwrap())
    });
    assert_eq!((again.0, &again.1["rounds"]), (whole.0, &again.1["resumed_from_round"]));
}

#[test]
fn another_circuit_at_the_top_of_a_file_is_not_taken_for_a_step() {
    let scratch = Scratch::new();
    scratch.vary("three-qubits.json", "job.json", json!({"gradient": false, "preparation": []}));
    for lines in [json!({"grow": [{"pauli": "X0", "angle": 0.3}]}).to_string(), other_circuit(0.3) + "[0.1, 0.2]"] {
        scratch.write("lines", lines);
        scratch.run("solve job.json -n 2 --dir state --points lines").expect(0, &[]);
    }
}

#[test]
fn a_launch_without_a_count_keeps_the_build_of_a_line() {
    let scratch = Scratch::new();
    scratch.write("points", json!({"build": [0.3, 0.9]}).to_string());
    let rounds = || {
        let output = scratch.run("solve ising-ring.json -n 2 --points points --json --dir state").expect(0, &[]).stdout;
        output.lines().last().unwrap().parse::<serde_json::Value>().unwrap()["rounds"].take()
    };
    let first = rounds();
    std::fs::remove_file(scratch.path("state/count")).unwrap();
    assert_eq!(rounds(), first);
}

#[test]
fn a_file_that_could_not_be_read_through_makes_no_steps() {
    let scratch = Scratch::new();
    if !scratch.program("sh").args(["-c", "strace -o /dev/null true"]).output().unwrap().status.success() {
        return hashferry_testing::skip("a read that fails, which needs strace");
    }
    scratch.vary("three-qubits.json", "job.json", serde_json::json!({"gradient": false, "preparation": []}));
    scratch.write("lines", "{\"grow\": [{\"pauli\": \"X0\", \"angle\": 0.3}]}\n");
    let solve = "solve job.json -n 2 --dir state --points lines";
    // The second read is the one that would find the end. The count is for each thread.
    let fault = "set -- strace -f -o /dev/null -P $PWD/lines -e trace=read -e inject=read:error=EIO:when=2 \"$@\"";
    let failed = Running::start(&mut scratch.command_after(fault, solve)).finish();
    assert!(failed.status != Some(0) && failed.stderr.contains("cannot read lines"), "{failed:?}");
    assert!(!failed.stdout.contains("value"), "{failed:?}");
    assert!(scratch.run(solve).expect(0, &[]).stdout.contains("\"steps\":1"));
}

#[test]
fn a_file_that_is_written_anew_stops_the_job_and_one_that_is_replaced_does_not() {
    for (new, status) in [("points", 2), ("next", 0)] {
        let scratch = Scratch::new();
        let points = |angle: f64| format!("[{angle:.200}, 0.4]\n").repeat(10_000);
        scratch.vary("three-qubits.json", "job.json", json!({"errors": false}));
        scratch.write("points", points(0.25));
        scratch.write("new", points(1.25));
        // The job cannot get far while nobody reads its replies.
        let edit = format!("read ready; read first; cat new > {new}; mv next points; cat > replies");
        let line = format!("set -o pipefail; {BINARY} solve job.json -n 1 --points points | {{ {edit}; }}");
        let ended = Running::start(scratch.program("bash").args(["-c", &line])).finish().expect(status, &[]);
        assert_eq!(ended.stderr.contains("it has changed while the job ran"), status == 2);
        let replies = std::fs::read_to_string(scratch.path("replies")).unwrap();
        let values: std::collections::HashSet<_> = replies.lines().map(|reply| reply.split(',').next()).collect();
        assert_eq!(values.len(), 1);
    }
}

#[test]
fn a_line_that_is_answered_has_kept_the_budget() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-1m").stdout);
    scratch.write("points", scratch.read_json("job.json")["parameters"].to_string());
    scratch.vary("job.json", "job.json", json!({"gradient": false, "evaluate_at": [], "parameters": [0.01, 1.4]}));
    let peak = |budget: u64| {
        let finished = scratch.run(&format!("solve job.json -n 2 --json --points points --memory {budget}"));
        let result = finished.stdout.lines().last().filter(|_| finished.status == Some(0))?;
        result.parse::<serde_json::Value>().unwrap()["exact_peak_rss_bytes"]["max"].as_u64()
    };
    let ample = peak(100 << 20).unwrap();
    let mut budgets = [ample * 3 / 4, ample * 5 / 4];
    for _ in 0..9 {
        let budget = budgets[0].midpoint(budgets[1]);
        let found = peak(budget);
        assert!(found <= Some(budget), "{found:?} of {budget}");
        budgets[usize::from(found.is_some())] = budget;
    }
}
