//! The PageRank example, against its own serial computation.

use bytesize::ByteSize;
use rustix::process::Signal;
use serde_json::Value;

use crate::own_solvers::example;
use crate::support::Scratch;

fn assert_matches_serial(scratch: &Scratch, program: &str, job: &str, run: &Value) {
    let serial = scratch.program(program).args(job.split(' ')).arg("serial").output().unwrap();
    let right: [f64; 3] = serde_json::from_slice(&serial.stdout).unwrap();
    let found: [f64; 3] = serde_json::from_str(run["result"].as_str().unwrap()).unwrap();
    assert!((right[0] - 1.0).abs() < 1e-10 && right[1] > 0.01, "the scores sum to 1, and page 0 is a hub: {right:?}");
    assert!(found.iter().zip(right).all(|(found, right)| (found - right).abs() < 1e-10), "{found:?} is not {right:?}");
}

#[test]
fn a_killed_rank_changes_no_bit() {
    // Ranks run up to 256 cuts ahead of the commit, so the job has more than that left when the kill comes.
    let (scratch, pagerank, job) = (Scratch::new(), example("pagerank"), "5000 600");
    let calm = scratch.run(&format!("run -n 5 --json --no-commit -- {pagerank} {job}")).json();
    assert_matches_serial(&scratch, &pagerank, job, &calm);

    let mut run = scratch.start_on_leash(&format!("run -n 5 --json --commit-every 1 -- {pagerank} {job}"));
    run.hold_after_commit(20).signal(Signal::KILL);
    let killed = run.finish().expect(0, &["restart 1: rank 1 "]).json();
    assert!(killed["resumed_from_round"].as_u64().unwrap() >= 20);
    assert_eq!(killed["result"], calm["result"]);
}

/// Each iteration has a small sum, whose way depends on how many ranks each machine has.
#[test]
fn the_number_of_machines_changes_no_bit() {
    let (scratch, pagerank) = (Scratch::new(), example("pagerank"));
    let [one, others @ ..] = [1, 2, 3, 5, 8].map(|machines| {
        let words = format!("run -n 11 --machines {machines} --json --no-commit -- {pagerank} 5000 20");
        scratch.run(&words).json()["result"].clone()
    });
    assert!(!one.is_null() && others.iter().all(|other| *other == one), "{one} and {others:?}");
}

#[test]
fn the_declared_budget_holds_and_memory_falls_in_spite_of_hubs() {
    let (scratch, pagerank, job) = (Scratch::new(), example("pagerank"), "1000000 3");
    let peaks = [2, 4, 8].map(|processes| {
        let run =
            |memory: &str| scratch.run(&format!("run -n {processes} --json --memory {memory} -- {pagerank} {job}"));
        let refusal = run("6MiB").expect(3, &["--memory "]).stderr;
        let budget = refusal.split("--memory ").last().unwrap().split_once(',').unwrap().0;
        let result = run(budget).json();
        assert_matches_serial(&scratch, &pagerank, job, &result);
        let peak_bytes = result["peak_rss_bytes"]["max"].as_u64().unwrap();
        assert!(peak_bytes <= budget.parse::<ByteSize>().unwrap().as_u64(), "{peak_bytes} bytes are over {budget}");
        peak_bytes
    });
    assert!(peaks.is_sorted_by(|a, b| a > b), "{peaks:?}");
}
