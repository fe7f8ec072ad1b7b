//! The budget and the P that a refusal estimates, when a count has run out of memory.

use serde_json::Value;

use super::jobs::doubling;
use crate::support::Scratch;

/// The budget in MiB, and the P.
fn advice(scratch: &Scratch, options: &str) -> [u64; 2] {
    let log = scratch.run(&format!("solve job.json -n 2 {options}")).expect(3, &["ran out of memory"]).stderr;
    ["about --memory ", "P that would do: about "].map(|words| {
        let rest = log.split_once(words).unwrap_or_else(|| panic!("{log}")).1;
        rest.split(|letter: char| !letter.is_ascii_digit()).next().unwrap().parse().unwrap()
    })
}

fn scratch_with(job: &Value) -> Scratch {
    let scratch = Scratch::new();
    scratch.write("job.json", job.to_string());
    scratch
}

#[test]
fn a_resumed_count_estimates_what_an_unbroken_one_does() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-10m").stdout);
    let options = |mib: u64, folder| format!("--memory {mib}MiB --commit-every 1 --dir {folder}");
    let [unbroken, _] = advice(&scratch, &options(12, "same"));
    advice(&scratch, &options(11, "smaller"));
    for folder in ["same", "smaller"] {
        let [resumed, _] = advice(&scratch, &options(12, folder));
        assert_eq!(resumed, unbroken, "the estimate has changed, after a count under the {folder} budget");
    }
}

#[test]
#[should_panic = "does not fit"]
fn known_issue_the_budget_that_a_refusal_estimates_suffices() {
    let scratch = scratch_with(&doubling(26));
    let [mib, _] = advice(&scratch, "--memory 10MiB --no-commit");
    scratch.json(&format!("solve job.json -n 2 --memory {mib}MiB --no-commit"));
}

#[test]
#[should_panic = "does not fit"]
fn known_issue_the_processes_that_a_refusal_estimates_suffice() {
    let scratch = scratch_with(&doubling(26));
    let [_, processes] = advice(&scratch, "--memory 10MiB --no-commit");
    scratch.json(&format!("solve job.json -n {processes} --memory 10MiB --no-commit"));
}
