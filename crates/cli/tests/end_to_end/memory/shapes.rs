//! On circuits of every awkward shape, the worst rank falls with P until the floor, and an accepted job keeps its budget.

use serde_json::{Value, json};

use super::jobs::{Random, doubling, one_asker_in_a_crowd};
use super::{exact_peak_bytes, peak_bytes, solve};
use crate::support::{Scratch, assert_close};

/// What one rank may hold beyond a bare process however many there are: a class at work, and the tables of a stage.
const UNDIVIDED_BYTES: u64 = 2 << 20;

/// The same for keys of thousands of qubits. A class that is too large must arrive before it can be refused.
const UNDIVIDED_WIDE_BYTES: u64 = 5 << 20;

/// Runs a job at the very budget that `plan` gives for it. Its points are also sent as requests, all at once.
fn solve_as_planned(job: &Value, processes: u64) -> Value {
    let (scratch, options) = (Scratch::new(), format!("job.json -n {processes}"));
    scratch.write("job.json", job.to_string());
    let need_bytes = scratch.json(&format!("plan {options}"))["peak_rss_bytes"].as_u64().unwrap();
    let mut command = format!("solve {options} --memory {need_bytes} --json");
    let points = job["evaluate_at"].as_array().map_or(&[][..], Vec::as_slice);
    if !points.is_empty() {
        scratch.write("points", points.iter().map(|point| format!("{point}\n")).collect::<String>());
        command += " --points points";
    }
    let stdout = scratch.run(&command).expect(0, &[]).stdout;
    let lines: Vec<Value> = serde_json::Deserializer::from_str(&stdout).into_iter().map(Result::unwrap).collect();
    assert!(lines.len() > points.len() && lines.iter().all(|line| line["error"].is_null()), "{stdout:.500}");
    let result = lines[lines.len() - 1].clone();
    assert!(peak_bytes(&result) <= need_bytes, "{} is over {need_bytes} at P = {processes}", peak_bytes(&result));
    result
}

/// With four times the ranks or more, what the worst holds above the floor must at least halve.
fn assert_promises(seeds: std::ops::Range<u8>, undivided_bytes: u64, draw: impl Fn(&mut Random) -> Value) {
    for seed in seeds {
        let mut random = Random::new(seed);
        let job = draw(&mut random);
        let processes = [1, random.between(4, 5), random.between(20, 24)];
        let results = processes.map(|processes| solve_as_planned(&job, processes));
        results.iter().for_each(|result| assert_close(&job, &results[0], result));
        let floors = processes.map(|processes| exact_peak_bytes(&solve(&doubling(8), &format!("-n {processes}"))));
        let above =
            [0, 1, 2].map(|at| exact_peak_bytes(&results[at]).saturating_sub(floors[at] + undivided_bytes) >> 10);
        let report = format!("seed {seed}: at P = {processes:?}, the worst rank is {above:?} KiB above the floor");
        println!("{report}");
        assert!(above[0] > 4 << 10, "the job is too small to tell; {report}");
        assert!(above.is_sorted_by(|few, more| 2 * more <= *few), "{report}");
    }
}

#[test]
fn deep_and_narrow() {
    assert_promises(1..3, UNDIVIDED_BYTES, Random::deep_and_narrow);
}

#[test]
fn wide_keys() {
    assert_promises(3..5, UNDIVIDED_WIDE_BYTES, Random::wide_keys);
}

/// As Majorana strings, each of these terms and gates has about 12,000 bits.
#[test]
fn long_strings_keep_the_budget() {
    let string = |number: u64| format!("{}{}", ['X', 'Y'][number as usize % 2], 6000 - number / 2);
    let observable = (0..300).map(|number| json!({"pauli": string(number), "coefficient": 1.0}));
    let gates = (0..200).map(|number| json!({"pauli": string(number), "parameter": number % 9}));
    let mut job = doubling(1);
    (job["observable"], job["gates"]) = (observable.collect(), gates.collect());
    (job["qubits"], job["max_length"], job["parameters"]) = (6001.into(), 2.into(), vec![0.3; 9].into());
    (job["min_coefficient"], job["check"]) = (1e-3.into(), true.into());
    assert!(solve_as_planned(&job, 2)["pairs"].as_u64() > Some(0));
}

#[test]
fn many_parameters() {
    assert_promises(5..7, UNDIVIDED_BYTES, |random| {
        let (mut job, parameters) = (doubling(19), random.between(100_000, 200_000));
        random.share_out_parameters(&mut job, parameters, [300, 500]);
        job
    });
}

#[test]
fn a_huge_class_that_one_term_calls_for() {
    assert_promises(11..12, UNDIVIDED_BYTES, |_| one_asker_in_a_crowd());
}

#[test]
fn many_waiting_points() {
    assert_promises(7..9, UNDIVIDED_BYTES, |random| {
        let (mut job, parameters) = (random.coupled_cluster(200, 6e-5), random.between(1500, 2500));
        job["parameters"] = random.point(parameters, 10, 100);
        job["evaluate_at"] = (0..random.between(100, 150)).map(|_| random.point(parameters, 10, 100)).collect();
        job
    });
}

#[test]
fn a_replay_that_is_small_after_pruning() {
    assert_promises(9..11, UNDIVIDED_BYTES, |random| random.coupled_cluster(300, 6e-5));
}

/// Here the build takes less than a megabyte a rank, and the whole replay would take more on one.
#[test]
fn a_small_replay_is_shared_by_a_few_ranks_and_the_others_take_no_part() {
    let result = solve(&Random::new(11).coupled_cluster(300, 1.5e-4), "-n 96 --no-commit");
    let (peaks, routing) = (&result["exact_peak_rss_bytes"], &result["routing_bytes"]);
    assert!(exact_peak_bytes(&result) <= peaks["median"].as_u64().unwrap() + (768 << 10), "{peaks}");
    assert!(routing["max"].as_u64() > Some(0) && routing["median"] == 0, "{routing}");
}

/// The pool's 60,000 strings take many pieces, and a generator's lie in two where a piece ends among them.
#[test]
fn no_rank_holds_the_pool() {
    let string = |number: u64| {
        let axis = |qubit: u32| ['Z', 'X', 'Y'][(number / 3u64.pow(qubit) % 3) as usize];
        let factors = (0..4).map(|qubit| format!("{}{qubit} ", axis(qubit)));
        json!({"pauli": String::from_iter(factors) + "Z9", "coefficient": 1.0 + number as f64 / 1e5})
    };
    let mut job = doubling(4);
    (job["qubits"], job["gradient"], job["preparation"]) = (10.into(), false.into(), json!([]));
    let bare_bytes = exact_peak_bytes(&solve_as_planned(&job, 3));
    job["pool"] =
        (0..600).map(|candidate| Value::from_iter((100 * candidate..100 * (candidate + 1)).map(string))).collect();
    let result = solve_as_planned(&job, 3);
    assert!(exact_peak_bytes(&result) < bare_bytes + (1 << 20), "{} for {bare_bytes}", exact_peak_bytes(&result));

    let scratch = Scratch::new();
    scratch.write("job.json", job.to_string());
    let slopes = |result: &Value| {
        Vec::from_iter(result["evaluations"][0]["slopes"].as_array().unwrap().iter().flat_map(Value::as_f64))
    };
    let (found, right) = (slopes(&result), slopes(&scratch.json("reference job.json")));
    assert!(found.len() == 600 && right.iter().filter(|slope| slope.abs() > 1e-3).count() > 300, "{right:?}");
    assert!(found.iter().zip(right).all(|(found, right)| (found - right).abs() < 1e-12));
}

/// See `journal/bugs/B3-the-worst-rank-stopped-falling.md`.
#[test]
#[should_panic = "the slopes do not fall"]
fn known_issue_the_slopes_of_a_pool_fall_with_the_number_of_ranks() {
    let mut job = doubling(4);
    (job["qubits"], job["gradient"], job["preparation"]) = (10.into(), false.into(), json!([]));
    job["pool"] = vec![json!([{"pauli": "Y0 Z9", "coefficient": 1.0}]); 100_000].into();
    let [few, many] = [2, 8].map(|processes| bytes_over_the_floor(&job, processes));
    assert!(many < few / 2, "the slopes do not fall: {few} bytes, and then {many}");
}

/// See `journal/bugs/B3-the-worst-rank-stopped-falling.md`.
#[test]
#[should_panic = "the gate's tables do not fall"]
fn known_issue_the_tables_of_a_very_long_gate_fall_with_the_number_of_ranks() {
    let (mut job, factors) = (doubling(4), String::from_iter((0..65_536).map(|qubit| format!("X{qubit} "))));
    (job["qubits"], job["gates"]) = (65_536.into(), json!([{"pauli": factors, "parameter": 0}]));
    job["observable"][0]["pauli"] = "Z0".into();
    let [few, many] = [2, 8].map(|processes| bytes_over_the_floor(&job, processes));
    assert!(many < (few / 2).max(1 << 20), "the gate's tables do not fall: {few} bytes, and then {many}");
}

#[test]
#[should_panic = "the readings do not fall"]
fn known_issue_the_readings_of_a_series_fall_with_the_number_of_ranks() {
    let mut job = doubling(4);
    (job["qubits"], job["gradient"], job["preparation"]) = (1000.into(), false.into(), json!([]));
    job["gates"] = vec![json!({"pauli": "X0", "parameter": 0}); 200].into();
    (job["weights"], job["values_of_last"]) = (true.into(), (1..=200).collect());
    let [few, many] = [2, 8].map(|processes| bytes_over_the_floor(&job, processes));
    assert!(many < (few / 2).max(1 << 20), "the readings do not fall: {few} bytes, and then {many}");
}

/// What the worst rank holds beyond that of a job with next to nothing.
fn bytes_over_the_floor(job: &Value, processes: u64) -> u64 {
    let [own, floor] =
        [job, &doubling(4)].map(|job| exact_peak_bytes(&solve(job, &format!("-n {processes} --no-commit"))));
    own.saturating_sub(floor)
}

#[test]
fn on_many_ranks_a_class_of_a_few_qubits_has_a_bound_on_its_pairs() {
    let (mut random, mut job) = (Random::new(1), doubling(6));
    let mut gate = |_| {
        let factors = (0..6).map(|qubit| format!("{}{qubit} ", random.pick(&['X', 'Y', 'Z'])));
        json!({"pauli": String::from_iter(factors), "angle": 0.3})
    };
    job["gates"] = (0..256).map(&mut gate).collect();
    let bytes = bytes_over_the_floor(&job, 65);
    assert!(bytes < 2000 << 10, "{bytes}");
}

#[test]
fn the_tables_of_wide_keys_take_little() {
    let mut job = doubling(65_536);
    job["gates"].as_array_mut().unwrap().truncate(2);
    let bytes = bytes_over_the_floor(&job, 2);
    assert!(bytes < 1 << 20, "{bytes}");
}

/// A process takes about 2 MiB of the floor of 4, and the record of a deeper circuit takes some more.
#[test]
fn on_very_wide_keys_and_on_a_deep_circuit_the_worst_rank_comes_down_to_the_floor() {
    let (mut random, mut wide, mut deep) = (Random::new(1), doubling(16_384), doubling(6));
    wide["gates"].as_array_mut().unwrap().truncate(10);
    let mut gate = |_| {
        let first = random.pick(&[0, 1, 2, 3, 4, 5]);
        let factors = [first, (first + random.pick(&[1, 2, 3, 4, 5])) % 6]
            .map(|qubit| format!("{}{qubit} ", random.pick(&['X', 'Y', 'Z'])));
        json!({"pauli": factors.concat(), "angle": 0.3})
    };
    deep["gates"] = (0..1000).map(&mut gate).collect();
    for (job, processes, most_bytes) in [(deep, 65, 1850 << 10), (wide, 16, 2 << 20)] {
        let bytes = bytes_over_the_floor(&job, processes);
        assert!(bytes < most_bytes, "{bytes} at P = {processes}");
    }
}

/// Its 2 million terms were 512 classes of 4,096 in one stage. A hash gave some rank ten of them, where the mean is four.
#[test]
fn few_large_classes_do_not_pile_up_on_one_of_many_ranks() {
    let gates =
        [0, 1].map(|parameter| (0..21).map(move |qubit| json!({"pauli": format!("X{qubit}"), "parameter": parameter})));
    let all = Vec::from_iter((0..21).map(|qubit| format!("Z{qubit}"))).join(" ");
    let job = json!({
        "kind": "pauli", "qubits": 21, "observable": [{"pauli": all, "coefficient": 1.0}],
        "gates": Vec::from_iter(gates.into_iter().flatten()), "parameters": [-0.6, 0.7],
    });
    let result = solve(&job, "-n 128 --no-commit");
    let value = result["evaluations"][0]["value"].as_f64().unwrap();
    assert!((value - 0.1f64.cos().powi(21)).abs() < 1e-9, "{value}");
    let above_kib = (exact_peak_bytes(&result) - result["exact_peak_rss_bytes"]["median"].as_u64().unwrap()) >> 10;
    assert!(above_kib < 1100, "the worst rank has {above_kib} KiB more than the median");
}
