//! A prediction is close above the real peak, and a job that is accepted keeps its budget.

use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use super::jobs::{Random, sudden, synthetic};
use super::{declaring, peak_bytes, published};
use crate::platform::code_is_mapped_by_page;
use crate::support::{Running, Scratch, folder_in_memory};

/// The budget that a refusal recommends, with half of its margin. These ranks differ little in size.
fn smallest_budget_bytes(scratch: &Scratch, command: impl Fn(&str) -> String) -> u64 {
    let refusal = scratch.run(&command("--memory 6MiB")).expect(3, &["use --memory "]).stderr;
    refusal.split_once("use --memory ").unwrap().1.split(',').next().unwrap().parse::<u64>().unwrap() - (384 << 10)
}

fn planned_bytes(scratch: &Scratch, job: &Value, options: &str) -> u64 {
    scratch.write("job.json", job.to_string());
    scratch.json(&format!("plan job.json {options}"))["peak_rss_bytes"].as_u64().unwrap()
}

#[track_caller]
fn assert_close_above(predicted_bytes: u64, result: &Value, what: &str) {
    let ratio = predicted_bytes as f64 / peak_bytes(result) as f64;
    println!("{ratio:.2} of {} KiB: {what:.200}", peak_bytes(result) >> 10);
    // Where code is mapped in blocks, a prediction allows for all of it, and a large rank holds less.
    let most = if code_is_mapped_by_page() { 1.5 } else { 1.6 };
    assert!((1.0..=most).contains(&ratio), "the prediction is {ratio:.2} times the peak, for {what}");
}

/// Runs the job with no more than its prediction, since the account must not refuse it either.
#[track_caller]
fn assert_planned_well(job: &Value, options: &str) {
    let scratch = Scratch::new();
    let predicted_bytes = planned_bytes(&scratch, job, options);
    let result = scratch.json(&format!("solve job.json {options} --memory {predicted_bytes}"));
    assert_close_above(predicted_bytes, &result, &format!("{options} {job}"));
}

#[test]
fn predictions_for_random_synthetic_jobs() {
    for seed in 100..130 {
        let mut random = Random::new(seed);
        let processes = random.between(1, 24);
        let terms = processes * random.between(100_000, 500_000);
        let pace = random.pick(&["", "", "--commit-every 200"]);
        assert_planned_well(&random.synthetic(terms, processes * 1_000_000), &format!("-n {processes} {pace}"));
    }
}

#[test]
fn predictions_beyond_64_processes() {
    for (pattern, processes, one_in) in
        [("uniform", 70, 100), ("uniform", 128, 2), ("xor", 100, 200), ("zipf", 130, 100)]
    {
        let job = synthetic(pattern, processes * 60_000, 4 * one_in, one_in);
        assert_planned_well(&job, &format!("-n {processes}"));
    }
}

/// Each wave has thousands of layers, and the records of hot keys are most of what the fullest rank schedules.
#[test]
fn the_prediction_covers_long_waves_to_hot_keys() {
    for (terms, layers, one_in, seed, processes) in
        [(795_449, 46_875, 42_818, 272, 32), (646_735, 19_669, 17_479, 261, 16)]
    {
        let mut job = json!({"kind": "synthetic", "pattern": "zipf", "terms": terms, "layers": layers});
        (job["one_in"], job["seed"]) = (one_in.into(), seed.into());
        assert_planned_well(&job, &format!("-n {processes}"));
    }
}

/// With the first seed, the hottest key sends five times in one wave, and all that comes for it is held for many.
#[test]
fn the_prediction_covers_the_writes_that_a_hot_keys_sends_hold_up() {
    for seed in [604_356_543, 1] {
        let job = json!({"kind": "synthetic", "pattern": "zipf", "values": "u64", "terms": 6_113_280, "one_in": 192_000,
            "layers": 168_000, "seed": seed});
        assert_planned_well(&job, "-n 16 --no-commit");
    }
}

/// A rank's share of each job is that of `xor-90m` among 4,096, where its layers are a third of its peak.
#[test]
fn predictions_for_waves_of_shifts() {
    for processes in [64, 128] {
        let mut job = synthetic("xor", processes * 22_000, 5000, 500);
        job["shifts"] = 271.into();
        assert_planned_well(&job, &format!("-n {processes}"));
    }
}

#[test]
fn the_plans_of_the_large_jobs_are_close_above_their_measured_peaks() {
    let (scratch, measured) = (Scratch::new(), include_str!("../../../../../benchmarks/memory.json"));
    let measured: Value = serde_json::from_str(measured).unwrap();
    // They were measured with all layers in memory, which is what a plan counts if the folder is on no disk.
    let Some(folder) = folder_in_memory() else { return };
    let options = format!("--hosts n[1-512] --no-commit --dir {}", folder.path().join("state").display());
    for name in ["xor-90m", "uniform-90m", "zipf-90m"].into_iter().filter(|_| code_is_mapped_by_page()) {
        let job = serde_json::from_str(&scratch.run(&format!("example {name}")).stdout).unwrap();
        for (processes, point) in measured[name]["hashferry"].as_object().unwrap() {
            let predicted_bytes = planned_bytes(&scratch, &job, &format!("-n {processes} {options}"));
            let result = json!({"peak_rss_bytes": {"max": point["peak_rss_bytes"]}});
            assert_close_above(predicted_bytes, &result, &format!("{name} at P = {processes}"));
        }
    }
}

#[test]
fn predictions_for_ranks_that_defer_contributions() {
    for (pattern, one_in) in [("uniform", 300), ("xor", 100)] {
        let job = json!({"kind": "synthetic", "pattern": pattern, "terms": 4_000_000, "layers": 400, "one_in": one_in});
        assert_planned_well(&job, "-n 2");
    }
}

#[test]
fn predictions_for_random_circuits() {
    for seed in 130..138 {
        let mut random = Random::new(seed);
        let (qubits, length) = (random.between(16, 100), random.between(3, 12));
        let job = random.circuit(qubits, length, 100 * qubits / length, 0.25, 3e-4);
        assert_planned_well(&job, &format!("-n {}", random.between(1, 8)));
    }
}

#[test]
fn a_saved_count_settles_its_own_process_count_to_the_byte_and_no_other() {
    let scratch = Scratch::new();
    for processes in [1, 2, 5, 8] {
        let options = format!("-n {processes} --count count");
        // The file holds the count of the last P, if any.
        let need_bytes = planned_bytes(&scratch, &sudden(), &options);
        assert_eq!(need_bytes, planned_bytes(&scratch, &sudden(), &format!("-n {processes}")));
        let solve = |bytes| scratch.run(&format!("solve job.json {options} --json --memory {bytes}"));
        assert!(!solve(need_bytes - 1).expect(3, &["smallest P"]).stderr.contains("started"));
        let solved = solve(need_bytes);
        assert!(!solved.stderr.contains("counting the job"), "{}", solved.stderr);
        assert_close_above(need_bytes, &solved.json(), &options);
    }
}

/// Points share a pass only where there is room, so many need no more than two do.
#[test]
fn evaluations_add_no_memory_within_the_smallest_budget() {
    let scratch = Scratch::new();
    let mut job = scratch.read_json("ising-ring.json");
    let [few, many] = [2, 100].map(|count| {
        job["evaluate_at"] = json!(vec![[0.7, 1.4]; count]);
        let options = "-n 3 --commit-every 500";
        let need_bytes = planned_bytes(&scratch, &job, options);
        [need_bytes, peak_bytes(&scratch.json(&format!("solve job.json {options} --memory {need_bytes}")))]
    });
    assert!(many.iter().zip(few).all(|(&many, few)| many <= few + (512 << 10)), "{few:?}, then {many:?}");
}

#[test]
fn predictions_for_a_solver_that_declares_its_sizes() {
    for (seed, traffic) in (140..156).zip(["even", "hot", "skewed", "shifts"].into_iter().cycle()) {
        let mut random = Random::new(seed);
        let (processes, layers) = (random.between(1, 20), random.between(2, 500));
        let key_bits = processes.ilog2() + random.pick(&[16, 17, 19]);
        let arguments =
            format!("{traffic} {key_bits} {layers} {}", processes * random.between(100_000, 1_000_000) / layers);
        let result = Scratch::new().run(&declaring(&format!("-n {processes}"), &arguments)).json();
        let predicted_bytes = published(&result)["predicted_bytes"].as_u64().unwrap();
        assert_close_above(predicted_bytes, &result, &format!("{arguments} at P = {processes}"));
    }
}

/// Lets one rank run for only a tenth of the time, while the others have more and more to send to it.
fn finish_with_a_slow_rank(mut run: Running, rank: u32) -> Value {
    let (rank, mut pauses) = (run.rank(rank), 0);
    rank.signal(Signal::STOP);
    run.let_go();
    while !run.has_ended() && pauses < 100 {
        rank.signal(Signal::STOP);
        sleep(Duration::from_millis(18));
        rank.signal(Signal::CONT);
        sleep(Duration::from_millis(2));
        pauses += 1;
    }
    run.finish().json()
}

#[test]
fn the_smallest_budget_holds_with_hot_keys_and_a_slow_receiver() {
    let scratch = Scratch::new();
    let budget_bytes = planned_bytes(&scratch, &synthetic("zipf", 2_000_000, 400, 40), "-n 20");
    let command = |bytes: u64| format!("solve job.json -n 20 --json --memory {bytes}");
    scratch.run(&command(budget_bytes - 1)).expect(3, &["does not fit"]);
    // Rank 17 owns key 0, the hottest.
    let result = finish_with_a_slow_rank(scratch.start_on_leash(&command(budget_bytes)), 17);
    assert!(peak_bytes(&result) <= budget_bytes, "{result} is over {budget_bytes}");
}

#[test]
fn the_smallest_budget_holds_when_all_send_to_one_slow_rank() {
    for options in ["-n 6", "-n 20 --tcp", "-n 70"] {
        let scratch = Scratch::new();
        let command = |memory: &str| declaring(&format!("{options} {memory}"), "skewed 20 10 600000");
        let budget_bytes = smallest_budget_bytes(&scratch, command);
        let result = finish_with_a_slow_rank(scratch.start_on_leash(&command(&format!("--memory {budget_bytes}"))), 0);
        assert!(peak_bytes(&result) <= budget_bytes, "{result} is over {budget_bytes}");
    }
}

#[test]
fn a_solver_that_outgrows_its_declaration_stops_and_resumes_with_more() {
    let scratch = Scratch::new();
    let command = |options: &str| declaring(&format!("-n 3 {options}"), "even 19 100 60000 understate");
    let budget_bytes = smallest_budget_bytes(&scratch, command);
    let stopped = scratch.run(&command(&format!("--dir state --memory {budget_bytes}")));
    let stopped = stopped.expect(3, &["out of budget", "would bring this process to", "a larger --memory"]);
    assert!(stopped.stdout.is_empty());

    let resumed = scratch.run(&command("--dir state --memory 100MiB")).json();
    assert!(resumed["resumed_from_round"].as_u64() >= Some(10) && peak_bytes(&resumed) > budget_bytes, "{resumed}");
    assert_eq!(published(&resumed)["checksum"], published(&scratch.run(&command("")).json())["checksum"]);
}

/// The same few keys send in every layer, so chance in their owners is never averaged out.
#[test]
fn a_deep_job_of_few_terms_keeps_the_budget_that_plan_gives() {
    let scratch = Scratch::new();
    for (pattern, terms, processes, layers) in
        [("uniform", 200, 12, 30_000), ("uniform", 100, 4, 60_000), ("zipf", 256, 2, 150_000)]
    {
        let job = json!({"kind": "synthetic", "pattern": pattern, "terms": terms, "layers": layers, "one_in": 1,
            "evaluations": 0});
        let planned = planned_bytes(&scratch, &job, &format!("-n {processes}"));
        scratch.json(&format!("solve job.json -n {processes} --no-commit --memory {planned}"));
    }
}

#[test]
fn a_folder_that_has_served_another_build_is_judged_like_any_other() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-200k").stdout);
    scratch.write("build", "{\"build\": [0.1, 0.1]}");
    scratch.write("point", "[0.7, 1.4]");
    for (dir, options) in [("same", "-n 4"), ("resized", "-n 2 --resize")] {
        scratch.run(&format!("solve job.json -n 4 --dir {dir} --points build")).expect(0, &[]);
        let refused = scratch.run(&format!("solve job.json {options} --dir {dir} --points point --memory 6MiB"));
        let refused = refused.expect(3, &[]);
        assert!(refused.stdout.is_empty() && !refused.stderr.contains("committed round"), "{refused:?}");
        scratch.run(&format!("solve job.json {options} --dir {dir} --points point")).expect(0, &[]);
    }
}

#[test]
fn a_resize_saves_no_count_that_leaves_out_the_points_it_has_kept() {
    let scratch = Scratch::new();
    scratch.write("named.json", scratch.run("example ising-200k").stdout);
    let large = scratch.read_json("named.json")["parameters"].clone();
    let points: Vec<_> =
        [large].into_iter().chain((0..300).map(|at| json!([0.01 + f64::from(at) / 1e6, 0.1]))).collect();
    scratch.vary("named.json", "job.json", json!({"check": true, "parameters": [0.01, 0.1], "evaluate_at": points}));
    let mut run = scratch.start("solve job.json -n 2 --dir state");
    // A point is saved before the next begins.
    run.wait_for("four points", |run| (run.stderr().matches("count saved").count() >= 4).then_some(()));
    run.crash();
    scratch.json("solve job.json -n 3 --dir state --resize --count count");
    let planned = |options| scratch.json(&format!("plan job.json -n 3 {options}"))["peak_rss_bytes"].clone();
    assert_eq!(planned("--count count"), planned(""));
}
