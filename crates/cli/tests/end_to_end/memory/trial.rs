//! A `pauli` job reports a committed round only once an exact count has shown that it fits, and `plan` says the same.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use super::jobs::{Random, doubling, sudden};
use super::{declaring, peak_bytes};
use crate::own_solvers::example;
use crate::support::{Finished, Scratch, committed_round, result_bits};

const ON_TRIAL: &str = "counting the job";

fn scratch_with(job: &Value) -> Scratch {
    let scratch = Scratch::new();
    scratch.write("job.json", job.to_string());
    scratch
}

/// What a refusal says, between the progress and the name of the folder.
#[track_caller]
fn refusal(finished: Finished) -> String {
    let stderr = finished.expect(3, &["does not fit"]).stderr;
    assert!(!stderr.contains("committed round"), "{stderr}");
    stderr.split_once("error: ").unwrap().1.split("hashferry: the job's state").next().unwrap().into()
}

#[test]
fn a_job_that_grows_suddenly_is_refused_before_any_committed_round() {
    let scratch = scratch_with(&sudden());
    let whole = scratch.json("solve job.json -n 2");
    for (number, options) in ["", "--commit-every 1", "--machines 2"].iter().enumerate() {
        let solve = format!("solve job.json -n 2 --dir state-{number} {options}");
        let finished = scratch.run(&format!("{solve} --memory 7MiB"));
        let saved_round = finished.stderr.lines().rev().find_map(committed_round).unwrap_or(0);
        let refused = refusal(finished);
        assert!(refused.contains("needs: more than 7.0 MiB") && refused.contains("of the gates built"), "{refused}");
        assert!(saved_round > 0 || !options.contains("--commit-every"));
        let resumed = scratch.json(&solve);
        assert_eq!((result_bits(&resumed), &resumed["resumed_from_round"]), (result_bits(&whole), &saved_round.into()));
    }
    // With nothing saved, the folder is bound to no P yet.
    refusal(scratch.run("solve job.json -n 2 --dir state --memory 7MiB --commit-every 1000000"));
    scratch.json("solve job.json -n 3 --dir state");
}

#[test]
fn plan_and_solve_agree_to_the_byte_on_random_circuits() {
    for seed in 160..166 {
        let mut random = Random::new(seed);
        let (qubits, length) = (random.between(16, 60), random.between(2, 10));
        let scratch = scratch_with(&random.circuit(qubits, length, 80 * qubits / length, 0.3, 4e-4));
        let options = format!("job.json -n {} {}", random.between(1, 12), random.pick(&["", "--commit-every 50"]));
        let need_bytes = scratch.json(&format!("plan {options}"))["peak_rss_bytes"].as_u64().unwrap();
        let result = scratch.json(&format!("solve {options} --memory {need_bytes}"));
        assert!(peak_bytes(&result) <= need_bytes, "{result} is over {need_bytes}");
        let [planned, solved] = ["plan", "solve"]
            .map(|command| refusal(scratch.run(&format!("{command} {options} --memory {}", need_bytes - 1))));
        assert_eq!(planned, solved);
    }
}

#[test]
fn a_saved_count_admits_a_job_only_at_its_own_process_count() {
    let scratch = scratch_with(&sudden());
    let need_bytes = scratch.json("plan job.json -n 2 --count count")["peak_rss_bytes"].as_u64().unwrap();
    assert_eq!(scratch.run("plan job.json -n 2 --count count").expect(0, &[]).stderr, "");
    let solve = |bytes| scratch.run(&format!("solve job.json -n 2 --count count --json --memory {bytes}"));
    assert!(!solve(need_bytes - 1).expect(3, &["smallest P"]).stderr.contains("started"));
    let solved = solve(need_bytes);
    assert!(!solved.stderr.contains(ON_TRIAL) && peak_bytes(&solved.json()) <= need_bytes);

    // At another P the job is counted again, whether its budget is exact or ample.
    for processes in [1, 5, 8] {
        let plan = scratch.json(&format!("plan job.json -n {processes}"));
        let [need_bytes, ample_bytes] =
            ["peak_rss_bytes", "ample_budget_bytes"].map(|field| plan[field].as_u64().unwrap());
        for (command, bytes) in [("plan", need_bytes), ("solve", need_bytes), ("solve", 10 * need_bytes)] {
            fs::copy(scratch.path("count"), scratch.path("copy")).unwrap();
            let arguments = format!("{command} job.json -n {processes} --memory {bytes} --count copy --json");
            let result = scratch.run(&arguments).expect(0, &[ON_TRIAL]).json();
            assert!(command == "plan" || peak_bytes(&result) <= bytes.min(ample_bytes), "{result}");
        }
    }
    // For other hosts, it is an estimate.
    let on_hosts = "plan job.json -n 512 --hosts n[1-32] --count count --no-commit";
    let plan = scratch.json(&format!("{on_hosts} --memory 64MiB"));
    assert!(plan["basis"] == "estimate" && plan["fits"].is_null(), "{plan}");
    let too_little = plan["peak_rss_bytes"].as_u64().unwrap() - 1;
    scratch.run(&format!("{on_hosts} --memory {too_little}")).expect(3, &["not known whether", "needs: about"]);
    // Another job's count is replaced, and another kind of file is left alone.
    scratch.run("plan ising-ring.json -n 2 --count count").expect(0, &[ON_TRIAL]);
    scratch.run("plan ising-ring.json -n 2 --count job.json").expect(2, &["not a file of counts"]);
    assert_eq!(scratch.read_json("job.json"), sudden());
}

#[test]
fn the_smallest_process_count_of_a_job_that_fits_is_no_more_than_its_own() {
    let scratch = scratch_with(&sudden());
    let need_bytes = &scratch.json("plan job.json -n 6")["peak_rss_bytes"];
    let plan = scratch.json(&format!("plan job.json -n 6 --memory {need_bytes}"));
    assert!(plan["fits"] == true && plan["smallest_processes"] == 6, "{plan}");
}

#[test]
fn a_folder_keeps_its_count() {
    let scratch = scratch_with(&sudden());
    scratch.run("solve job.json -n 2 --dir state").expect(0, &[ON_TRIAL]);
    let plan = scratch.run("plan job.json -n 2 --dir state --json");
    assert!(plan.stderr.is_empty() && plan.json()["basis"] == "count");
    fs::remove_file(scratch.path("state/count")).unwrap();
    scratch.run("solve job.json -n 2 --dir state").expect(0, &["resumed from round"]);
}

#[test]
fn a_job_is_counted_once_in_a_launch_that_restarts() {
    let scratch = Scratch::new();
    let mut run = scratch.start_on_leash("solve ising-ring.json -n 2 --commit-every 4 --json");
    run.hold_once_admitted().signal(Signal::KILL);
    let finished = run.finish().expect(0, &["restart 1"]);
    assert_eq!(finished.stderr.matches(ON_TRIAL).count(), 1, "{}", finished.stderr);
    assert_eq!(result_bits(&finished.json()), result_bits(&scratch.json("solve ising-ring.json -n 2")));
}

#[test]
fn plan_gives_no_guess_for_a_job_that_it_cannot_count() {
    let scratch = scratch_with(&doubling(40));
    let plan = scratch.run("plan job.json -n 4 --memory 16MiB --json").expect(3, &["more than 16.0 MiB"]);
    let plan: Value = serde_json::from_str(&plan.stdout).unwrap();
    assert!(plan["fits"] == false && plan["basis"] == "lower_bound" && plan["smallest_processes"].is_null(), "{plan}");
    assert!(plan["peak_rss_bytes"].as_u64() > Some(16 << 20), "{plan}");

    // Many hosts would have more memory than this one can count in.
    let mut small_host = scratch.command_after("ulimit -d 200000", "plan job.json -n 512 --hosts n[1-32] --no-commit");
    let plan = crate::support::Running::start(&mut small_host).finish().expect(3, &["not known whether"]);
    assert!(plan.stdout.contains("at least") && plan.stdout.trim_end().ends_with("not known"), "{}", plan.stdout);
}

#[test]
fn a_solver_that_declares_nothing_is_told_so_once() {
    const WARNING: &str = "has not declared its sizes";
    let scratch = Scratch::new();
    let silent = scratch.run(&format!("run -n 3 -- {} 1000", example("collatz"))).expect(0, &[]);
    assert_eq!(silent.stderr.matches(WARNING).count(), 1, "{}", silent.stderr);
    for command in [&declaring("-n 2", "even 10 2 100"), "solve scatter.json -n 2", "solve three-qubits.json -n 2"] {
        assert!(!scratch.run(command).expect(0, &[]).stderr.contains(WARNING), "{command}");
    }
}

/// A resized job has those results while it builds, and must fit where `plan` says that a new job does.
#[test]
fn the_count_of_a_checked_job_has_room_for_all_of_its_results_beside_the_build() {
    let kicks: Vec<_> = (0..14).map(|qubit| json!({"pauli": format!("X{qubit}"), "parameter": 0})).collect();
    let all_z: String = (0..14).map(|qubit| format!("Z{qubit} ")).collect();
    // The floor makes the build large, and a propagation afresh has none.
    let counted_bytes = |points: u32| {
        let job = json!({
            "kind": "pauli", "qubits": 14, "observable": [{"pauli": all_z, "coefficient": 1}], "gates": kicks,
            "parameters": [1e-3], "min_coefficient": 1e-4, "slope_floor": 1, "check": true,
            "evaluate_at": Vec::from_iter((1..=points).map(|step| [f64::from(step) / 1e12])),
        });
        let plan = scratch_with(&job).json("plan job.json -n 1");
        plan["parts"].as_array().unwrap().iter().find(|part| part["name"] == "terms and stages").unwrap()["bytes"]
            .as_u64()
            .unwrap()
    };
    let (few, many) = (counted_bytes(1), counted_bytes(1500));
    assert!(many >= few + 1500 * 24, "{few} bytes for one point, and {many} for 1,500");
}
