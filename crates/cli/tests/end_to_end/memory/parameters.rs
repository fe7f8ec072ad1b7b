//! Many parameters and many points: no rank holds a long point, a long gradient or all of the results.

use std::fs;
use std::sync::mpsc::channel;

use hashferry::Prediction;
use hashferry_agent::{Event, Launch};
use hashferry_control::env;
use serde_json::{Value, json};

use super::{exact_peak_bytes, solve};
use crate::support::{Scratch, assert_close, rehearse, result_bits};

/// Numbers that differ from one parameter to the next, and from one `seed` to the next.
fn point(parameters: usize, seed: usize) -> Vec<f64> {
    (0..parameters).map(|index| ((index * 7 + seed * 13) % 101) as f64 / 4096.0 + seed as f64 * 1e-9).collect()
}

/// A ring of four qubits. Most of its angles are too small to make pairs, so terms wait through thousands of gates.
/// The gates' parameters are scattered, and some are shared.
fn ring(gates: usize, parameters: usize, points: usize) -> Value {
    let gate = |number: usize| {
        let (qubit, is_large) = (number * 5 / 3 % 4, number % (gates / 12) == 1);
        let pauli =
            if number.is_multiple_of(3) { format!("Z{qubit} Z{}", (qubit + 1) % 4) } else { format!("X{qubit}") };
        json!({"pauli": pauli, "parameter": number * 7919 % (gates - 5) * parameters / gates, "scale": if is_large { 40 } else { 1 }})
    };
    json!({
        "kind": "pauli", "qubits": 4, "observable": [{"pauli": "Z0", "coefficient": 3.0}, {"pauli": "Z1 Z2", "coefficient": 1.0}],
        "gates": (0..gates).map(gate).collect::<Vec<_>>(), "min_coefficient": 0.08, "slope_floor": 0,
        "parameters": point(parameters, 0), "evaluate_at": (1..points).map(|seed| point(parameters, seed)).collect::<Vec<_>>(),
    })
}

fn with(mut job: Value, field: &str, value: Value) -> Value {
    job[field] = value;
    job
}

fn planned_bytes(scratch: &Scratch, options: &str) -> u64 {
    scratch.json(&format!("plan job.json {options}"))["peak_rss_bytes"].as_u64().unwrap()
}

/// What a plan allows for a lone rank's process, without its data.
fn planned_process_bytes() -> u64 {
    let plan = Scratch::new().json("plan three-qubits.json -n 1");
    let is_process = |part: &&Value| part["name"] == "process" || part["name"] == "shared libraries";
    plan["parts"].as_array().unwrap().iter().filter(is_process).map(|part| part["bytes"].as_u64().unwrap()).sum()
}

/// What the worst rank takes beyond that of a `small` job is its share of the results.
fn assert_excess_falls(job: &Value, small: &Value, result_bytes: u64, slack_bytes: u64) {
    let scratch = Scratch::new();
    scratch.write("job.json", job.to_string());
    let right = scratch.json("reference job.json");
    for processes in [1, 4, 16] {
        let options = format!("-n {processes}");
        let budget_bytes = planned_bytes(&scratch, &options);
        let result = scratch.json(&format!("solve job.json {options} --memory {budget_bytes}"));
        assert_close(job, &right, &result);
        let floor_bytes = exact_peak_bytes(&solve(small, &options));
        // Long messages reach all of the rings between ranks, which a small job hardly touches.
        let ring_bytes = Prediction::floor_bytes(processes) - Prediction::floor_bytes(1);
        let share_bytes = ring_bytes + result_bytes / u64::from(processes);
        let most_bytes = floor_bytes + share_bytes + slack_bytes;
        assert!(
            exact_peak_bytes(&result) <= most_bytes,
            "{} bytes at P = {processes}, of {most_bytes}",
            exact_peak_bytes(&result)
        );
        // This limit is close, so it rests on no measured size.
        let most_asked_bytes = planned_process_bytes() + share_bytes + (1340 << 10);
        assert!(budget_bytes <= most_asked_bytes, "{budget_bytes} bytes are asked for at P = {processes}");
    }
}

/// The results have so many numbers, and their errors so many more.
fn assert_both_fall(parameters: usize, points: usize, [results, errors]: [usize; 2]) {
    for (has_errors, numbers) in [(false, results), (true, results + errors)] {
        let job = |parameters, points| with(ring(120, parameters, points), "errors", has_errors.into());
        assert_excess_falls(&job(parameters, points), &job(2, 1), 8 * numbers as u64, 512 << 10);
    }
}

#[test]
fn a_rank_holds_only_its_share_of_long_gradients() {
    let (parameters, points) = (200_000, 3);
    // Errors take a number for each slope, and then two for each parameter: its scales' sum, and the probe's slope.
    assert_both_fall(parameters, points, [points + 1, points + 3].map(|rows| rows * parameters));
}

#[test]
fn a_rank_holds_only_its_share_of_many_results() {
    let (parameters, points) = (500, 1500);
    assert_both_fall(parameters, points, [3, 4].map(|others| (others + parameters) * points));
}

#[test]
fn the_disk_that_a_job_asks_for_holds_its_results() {
    let scratch = Scratch::new();
    scratch.write("job.json", ring(120, 500, 400).to_string());
    scratch.json("solve job.json -n 2 --dir state");
    let disk_bytes = |command| scratch.json(command)["disk_bytes"].as_u64().unwrap();
    assert!(disk_bytes("status --dir state") <= disk_bytes("plan job.json -n 2"));
}

#[test]
fn a_rank_holds_only_its_share_of_many_propagations() {
    let (candidates, points) = (1000, 200);
    let job = with(with(ring(24, 2, points), "gradient", false.into()), "preparation", json!([]));
    let job = with(job, "pool", vec![json!([{"pauli": "X0", "coefficient": 1.0}]); candidates].into());
    // Every rank holds the pool. Only a second point runs the code that saves one before the next, about 512 KiB.
    let small = with(job.clone(), "evaluate_at", json!([]));
    assert_excess_falls(&job, &small, 8 * (candidates * points) as u64, 640 << 10);
}

/// The replies to so many points, all of which wait from the start.
fn replies(scratch: &Scratch, parameters: usize, points: usize, options: &str) -> Vec<Value> {
    scratch.write(
        "points",
        (1..=points).map(|seed| json!(point(parameters, seed)).to_string() + "\n").collect::<String>(),
    );
    let stdout = scratch.run(&format!("solve job.json --points points {options}")).expect(0, &[]).stdout;
    stdout.lines().skip(1).map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn waiting_points_keep_to_the_planned_budget() {
    let cases = [
        (8_000, "-n 2", "check", false),
        (50_000, "-n 3 --machines 3", "check", false),
        (50_000, "-n 2 --commit-every 3", "check", true),
        (50_000, "-n 4 --machines 2", "gradient", false),
    ];
    for (parameters, options, field, value) in cases {
        let (scratch, job) = (Scratch::new(), |points| with(ring(120, parameters, points), field, value.into()));
        let listed = solve(&job(13), options);
        scratch.write("job.json", job(1).to_string());
        let options = format!("{options} --memory {}", planned_bytes(&scratch, options));
        assert_eq!(replies(&scratch, parameters, 12, &options), listed["evaluations"].as_array().unwrap()[1..]);
    }
}

#[test]
fn waiting_points_keep_to_a_limit_on_the_size_of_files() {
    let scratch = Scratch::new();
    scratch.write("job.json", ring(120, 50_000, 1).to_string());
    let expected = replies(&scratch, 50_000, 8, "-n 2");
    // That is 1 or 2 MiB, by the shell's size of block.
    let mut command = scratch.command_after("ulimit -f 2048", "solve job.json --points points -n 2 --no-commit");
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let lines = str::from_utf8(&output.stdout).unwrap().lines().skip(1);
    assert!(lines.map(|line| serde_json::from_str::<Value>(line).unwrap()).eq(expected));
}

#[test]
fn passes_of_several_points_leave_room_for_later_results() {
    let (scratch, job) = (Scratch::new(), ring(120, 40_000, 48));
    scratch.write("job.json", job.to_string());
    let budget_bytes = planned_bytes(&scratch, "-n 1");
    let result = scratch.json(&format!("solve job.json -n 1 --memory {budget_bytes}"));
    let seconds = &result["seconds"]["evaluations"];
    assert!(seconds[0] == seconds[3] && seconds[46] != seconds[47], "only the first points should share passes");
    assert_eq!(result_bits(&result), result_bits(&solve(&job, "-n 1")));
}

#[test]
fn a_count_that_is_resumed_in_a_pass_of_several_points_needs_only_the_room_of_one() {
    let (scratch, job) = (Scratch::new(), ring(120, 20_000, 48));
    scratch.write("job.json", job.to_string());
    let options = format!("-n 1 --memory {}", planned_bytes(&scratch, "-n 1"));
    // A stop within the first build leaves no count, so every later launch is a trial.
    let trace = || fs::read_to_string(scratch.path("state-traces/0")).unwrap();
    while rehearse(&scratch, &options, "state", 1).is_none() && !trace().contains("replay inputs") {}
    assert_eq!(result_bits(&rehearse(&scratch, &options, "state", 0).unwrap()), result_bits(&solve(&job, "-n 1")));
}

#[test]
fn slopes_by_bands_are_right_and_keep_their_bits_through_cuts() {
    let (scratch, job) = (Scratch::new(), ring(9000, 10_000, 4));
    scratch.write("job.json", job.to_string());
    let rehearse = |folder, every| rehearse(&scratch, "-n 3 --count count", folder, every);
    scratch.json("plan job.json -n 3 --count count");
    let whole = rehearse("whole", 0).unwrap();
    assert_close(&job, &scratch.json("reference job.json"), &whole);
    let alone = solve(&with(job.clone(), "evaluate_at", json!([job["evaluate_at"][2]])), "-n 3");
    assert_eq!(alone["evaluations"][1], whole["evaluations"][3]);

    // The pass ends with the two sweeps of its first band. The one before those ends 64 stages earlier.
    let trace = fs::read_to_string(scratch.path("whole-traces/0")).unwrap();
    let last_in_pass = trace.lines().collect::<Vec<_>>().iter().rposition(|line| line.contains("far flows")).unwrap();
    for every in [last_in_pass - 80, 40, 36] {
        assert!(rehearse("cut", every).is_none());
    }
    let resumed = (0..12).find_map(|_| rehearse("cut", 1)).unwrap();
    assert_eq!(result_bits(&resumed), result_bits(&whole));
}

#[test]
fn results_that_are_dealt_out_survive_resizes() {
    for job in [ring(120, 9000, 5), with(ring(120, 30, 100), "check", true.into())] {
        let scratch = Scratch::new();
        scratch.write("job.json", job.to_string());
        let first = scratch.json("solve job.json -n 3 --dir state");
        for processes in [3, 2, 7, 1] {
            let again = scratch.json(&format!("solve job.json -n {processes} --dir state --resize"));
            assert_eq!(result_bits(&again), result_bits(&first));
            assert_eq!(again["seconds"]["evaluations"], first["seconds"]["evaluations"]);
        }
    }
}

/// It is also the program of its launcher, which takes over the process's signals, and of its rank. That answers each
/// request with how many it was shown.
#[test]
fn a_solver_is_shown_only_the_requests_that_it_has_room_for() {
    const NAME: &str = "memory::parameters::a_solver_is_shown_only_the_requests_that_it_has_room_for";
    const BUDGET_BYTES: u64 = 256 << 20;
    if std::env::var_os(env::RANK).is_some() {
        let status = hashferry::run(NAME, |world| {
            let _own = world.budget().reserve(BUDGET_BYTES - world.budget().used_bytes() - (12 << 20))?;
            // By then all of the requests are waiting.
            std::thread::sleep(std::time::Duration::from_millis(200));
            while let Some((id, requests)) = world.next_requests()? {
                world.answer(id, &[requests.len() as u8, requests[0][0]])?;
            }
            Ok(())
        });
        std::process::exit((status != std::process::ExitCode::SUCCESS).into());
    }
    let program = std::env::current_exe().unwrap();
    if std::env::var_os("IS_LAUNCHER").is_none() {
        let scratch = Scratch::new();
        let output = scratch.program(program.to_str().unwrap()).args(["--exact", NAME]).env("IS_LAUNCHER", "").output();
        let stdout = String::from_utf8(output.unwrap().stdout).unwrap();
        return assert!(stdout.contains("ok. 1 passed"), "{stdout}");
    }
    let ((sender, requests), mut answers) = (channel(), Vec::new());
    (0..8).for_each(|number| sender.send(vec![number; 1 << 20]).unwrap());
    drop(sender);
    let command = vec![program.into(), "--exact".into(), NAME.into()];
    let launch = Launch { memory_bytes: Some(BUDGET_BYTES), ..Launch::new(command, 1, [0; 32]) };
    hashferry_agent::run(launch, Some(requests), |event| {
        if let Event::Answer(answer) = event {
            answers.push(answer);
        }
    })
    .unwrap();
    assert!(answers.iter().map(|answer| answer[1]).eq(0..8), "{answers:?}");
    assert_eq!(answers.iter().map(|answer| answer[0]).max(), Some(2));
}
