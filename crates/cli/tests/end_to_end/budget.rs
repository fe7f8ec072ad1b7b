//! `plan`, and refusals at start-up.

use serde_json::{Value, json};

use crate::support::{Running, Scratch};

fn number_after(text: &str, label: &str) -> u64 {
    let digits = text.split_once(label).unwrap().1.split(|character: char| !character.is_ascii_digit()).next();
    digits.unwrap().parse().unwrap()
}

#[test]
fn a_refusal_names_a_budget_and_a_process_count_that_do() {
    let scratch = Scratch::new();
    scratch.vary("hot-keys.json", "job.json", json!({"terms": 1_000_000, "one_in": 100}));
    let refused = scratch.run("solve job.json -n 2 --memory 10MiB --dir state --json");
    let refused = refused.expect(3, &["keys and values", "layers", "its budget: 10.0 MiB"]);
    assert!(refused.stdout.is_empty() && !scratch.path("state").exists());

    let kib = number_after(&refused.stderr, "would do: --memory ");
    let processes = number_after(&refused.stderr, "smallest P that would do: ");
    for (processes, budget_bytes) in [(2, kib << 10), (processes, 10 << 20)] {
        let result = scratch.json(&format!("solve job.json -n {processes} --memory {budget_bytes}"));
        assert!(result["peak_rss_bytes"]["max"].as_u64().unwrap() <= budget_bytes, "{result}");
    }
    for options in [format!("-n 2 --memory {}KiB", kib - 1), format!("-n {} --memory 10MiB", processes - 1)] {
        let plan = scratch.run(&format!("plan job.json {options} --json")).expect(3, &[]);
        assert_eq!(serde_json::from_str::<Value>(&plan.stdout).unwrap()["fits"], false);
    }
}

#[test]
fn the_prediction_is_not_below_the_peak() {
    let scratch = Scratch::new();
    for job in crate::support::EXAMPLES {
        let plan = scratch.json(&format!("plan {job} -n 3"));
        let result = scratch.json(&format!("solve {job} -n 3"));
        assert_eq!(plan["fits"], true);
        assert!(plan["peak_rss_bytes"].as_u64() >= result["peak_rss_bytes"]["max"].as_u64(), "{plan} {result}");
        assert!(plan["links"].as_u64() >= result["links"]["max"].as_u64(), "{plan} {result}");
    }
}

#[test]
fn counting_a_pauli_job_leaves_the_agent_small() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-1m").stdout);
    // Only an exact count can accept the smallest budget.
    let budget_bytes = scratch.json("plan job.json -n 1")["peak_rss_bytes"].as_u64().unwrap();
    let result = scratch.json(&format!("solve job.json -n 1 --no-commit --memory {}", budget_bytes * 21 / 20));
    assert!(budget_bytes > 32 << 20 && result["agent_peak_rss_bytes"].as_u64().unwrap() < 16 << 20, "{result}");
}

#[test]
fn a_finished_job_is_refused_a_budget_that_cannot_hold_it() {
    let scratch = Scratch::new();
    scratch.json("solve ising-ring.json -n 1 --dir state");
    scratch.write("points", "[0.1, 0.2]");
    let serve = "solve ising-ring.json -n 1 --dir state --points points";
    scratch.run(&format!("{serve} --memory 3MiB")).expect(3, &["budget"]);
    scratch.run(serve).expect(0, &["resumed from round"]);
}

#[test]
fn free_memory_disk_and_file_descriptors_are_budgets_too() {
    let scratch = Scratch::new();
    scratch.vary("scatter.json", "vast.json", json!({"terms": 1u64 << 40, "layers": 10_000_000}));
    scratch.run("solve vast.json -n 2").expect(3, &["free, shared by 2", "too little disk"]);
    scratch.run("reference vast.json").expect(3, &["free"]);
    let mut few_files = scratch.command_after("ulimit -n 20", "solve scatter.json -n 64");
    Running::start(&mut few_files).finish().expect(3, &["file descriptors", "the limit is 20"]);
    let mut few_for_agent = scratch.command_after("ulimit -n 400", "plan scatter.json -n 64");
    Running::start(&mut few_for_agent).finish().expect(3, &["an agent needs 512", "the limit is 400"]);
    Running::start(few_for_agent.args(["--machines", "2"])).finish().expect(0, &[]);
}

/// `build.rs` links statically wherever it can, and the floor depends on that.
#[test]
fn a_rank_with_next_to_no_data_stays_under_three_mebibytes() {
    let result = Scratch::new().json("solve three-qubits.json -n 8");
    let most_kib = if crate::platform::code_is_mapped_by_page() { 3072 } else { 4608 };
    assert!(result["peak_rss_bytes"]["max"].as_u64().unwrap() < most_kib << 10, "{result}");
}
