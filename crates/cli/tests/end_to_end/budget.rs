//! `plan`, and refusals at start-up.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{Running, Scratch, eventually, result_bits};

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
        let tight = scratch.json(&format!("solve {job} -n 3 --memory {}", plan["peak_rss_bytes"]));
        for (field, result) in [("ample_budget_bytes", &result), ("peak_rss_bytes", &tight)] {
            assert!(plan[field].as_u64() >= result["peak_rss_bytes"]["max"].as_u64(), "{plan} {result}");
        }
        assert!(plan["links"].as_u64() >= result["links"]["max"].as_u64(), "{plan} {result}");
    }
}

#[test]
fn a_pauli_job_that_cannot_fit_commits_nothing() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-10m").stdout);
    let refused = scratch.run("solve job.json -n 2 --memory 8MiB --dir state --json");
    let refused = refused.expect(3, &["its budget: 8.0 MiB", "smallest P", "a larger P keeps the work"]);
    assert!(refused.stdout.is_empty() && !refused.stderr.contains("committed round"), "{refused:?}");
}

#[test]
fn a_refused_pauli_job_goes_on_from_its_saved_count_with_more() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-1m").stdout);
    let command = "solve job.json -n 2 --commit-every 10";
    let refused = scratch.run(&format!("{command} --memory 12MiB --dir state"));
    let log = refused.expect(3, &["its budget: 12.0 MiB", "count saved at round"]).stderr;
    assert!(!log.contains("committed round"), "{log}");
    let saved_round = log.lines().rev().find_map(crate::support::committed_round);
    let resumed = scratch.json(&format!("{command} --dir state"));
    assert!(resumed["resumed_from_round"].as_u64() >= saved_round, "{resumed}");
    assert_eq!(result_bits(&resumed), result_bits(&scratch.json("solve job.json -n 2 --no-commit")));
}

#[test]
fn a_count_ends_with_its_launcher() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-91m").stdout);
    for command in ["plan", "solve"] {
        let mut run = scratch.start(&format!("{command} job.json -n 2 --memory 512MiB --no-commit"));
        let counter = run.rank(1);
        let resident_bytes = || {
            let sizes = std::fs::read_to_string(format!("/proc/{}/statm", counter.pid)).unwrap_or_default();
            sizes.split(' ').nth(1).map_or(0, |pages| pages.parse().unwrap()) * rustix::param::page_size()
        };
        run.wait_for("the count to begin", |_| (resident_bytes() > 8 << 20).then_some(()));
        run.launcher().signal(Signal::KILL);
        eventually("the count to end", || {
            assert!(resident_bytes() < 256 << 20, "the count goes on without its launcher");
            run.processes().is_empty().then_some(())
        });
    }
}

#[test]
fn counting_a_pauli_job_leaves_the_agent_small() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-1m").stdout);
    // Each of two ranks then needs far more than the agent may have.
    let least = scratch.read_json("job.json")["min_coefficient"].as_f64().unwrap();
    scratch.vary("job.json", "job.json", json!({"min_coefficient": least * 0.5}));
    let budget_bytes = scratch.json("plan job.json -n 2")["peak_rss_bytes"].as_u64().unwrap();
    let result = scratch.json(&format!("solve job.json -n 2 --no-commit --memory {}", budget_bytes * 21 / 20));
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

#[test]
fn a_refusal_advises_nothing_that_the_launch_rules_out() {
    let scratch = Scratch::new();
    let small = scratch.json("plan scatter.json -n 8 --machines 4");
    assert_eq!(small["smallest_processes"], 4, "{small}");

    scratch.vary("scatter.json", "large.json", json!({"terms": 40_000_000}));
    let mut limited = scratch.command_after("ulimit -d 200000", "solve large.json -n 2");
    Running::start(&mut limited).finish().expect(3, &["KiB, under a higher ulimit"]);
}

#[test]
fn plan_asks_each_host_for_the_disk_of_the_fullest() {
    let scratch = Scratch::new();
    // Large enough for its commits to decide, and not the least that any folder is given.
    scratch.vary("scatter.json", "job.json", json!({"terms": 300_000}));
    let asked_bytes = |options: &str| scratch.json(&format!("plan job.json {options}"))["disk_bytes"].as_f64().unwrap();
    // The processes, the hosts, and the most ranks that one of them keeps.
    for (processes, hosts, kept) in [(12, 3, 12), (12, 4, 6), (10, 5, 6), (9, 4, 5)] {
        let whole_bytes = asked_bytes(&format!("-n {processes}"));
        let share = asked_bytes(&format!("-n {processes} --hosts 127.0.0.[1-{hosts}]")) / whole_bytes;
        let ranks = share * f64::from(processes);
        assert!((-0.01..1.01).contains(&(ranks - f64::from(kept))), "{ranks} ranks for {hosts} hosts");
    }
}

#[test]
fn plan_gives_the_disk_that_outlasts_a_lost_host() {
    let scratch = Scratch::new();
    scratch.vary("scatter.json", "job.json", json!({"terms": 3_000_000}));
    let share = |options: &str| {
        let plan = scratch.json(&format!("plan job.json -n 112 --machine 0 {options}"));
        let after = plan["disk_bytes_after_a_loss"].as_u64();
        after.map(|bytes| (100 * bytes + 50).div_euclid(plan["disk_bytes"].as_u64().unwrap()))
    };
    // A spare may stand too near to the partner of the lost host, whose copies then go to a third.
    let lists = ["127.0.0.[1-8]", "127.0.0.[1-17] --spares 1", "127.0.0.[1-2]"];
    assert_eq!(lists.map(|hosts| share(&format!("--hosts {hosts}"))), [Some(114), Some(150), None]);
}

#[test]
fn plan_counts_a_folder_that_stays_during_a_move_or_resize() {
    let scratch = Scratch::new();
    scratch.vary("scatter.json", "job.json", json!({"terms": 300_000}));
    scratch.json("solve job.json -n 4 --machines 4 --shared-storage --dir state");
    let bytes = |command: &str| scratch.json(command)["disk_bytes"].as_u64().unwrap();
    let stored = bytes("status --dir state");
    assert!(stored > 0);
    for (options, more) in [("-n 4 --machines 4", 0), ("-n 4 --machines 2", stored), ("-n 6 --machines 4", stored)] {
        let asked = |dir| bytes(&format!("plan job.json {options} --shared-storage --dir {dir}"));
        assert_eq!(asked("state"), asked("unused") + more, "{options}");
    }
}
