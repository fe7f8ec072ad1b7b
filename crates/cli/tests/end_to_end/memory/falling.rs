//! Memory falls at every doubling of P, and does not grow as a job goes on.

use serde_json::{Value, json};

use super::jobs::{self, Random, synthetic};
use super::{declaring, exact_peak_bytes, peak_bytes, solve};
use crate::own_solvers::example;
use crate::support::Scratch;

/// Four doublings, the last of which gives open rounds a second hop. The jobs are just large enough for their data to
/// outweigh the process itself at the end, as it does for 90 million terms at 4,096.
const PROCESSES: [u32; 5] = [2, 4, 8, 16, 32];

/// What a resident size varies by between runs. The kernel counts pages in batches, on each core.
const NOISE_BYTES: u64 = 512 << 10;

/// The worst rank's peak must fall 1.25 times at each doubling, and the machine's total for each rank must fall too.
fn check_fall(run: impl Fn(&str) -> Value) -> Result<(), String> {
    let sizes = PROCESSES.map(|processes| {
        let result = run(&format!("-n {processes}"));
        (peak_bytes(&result) >> 10, result["machine_bytes_per_rank"]["total"].as_u64().unwrap() >> 10)
    });
    let report = format!("at P = {PROCESSES:?}, the peaks and totals in KiB are {sizes:?}");
    println!("{report}");
    let falls =
        sizes.is_sorted_by(|(peak, total), (next_peak, next_total)| 4 * peak >= 5 * next_peak && total > next_total);
    if falls { Ok(()) } else { Err(report) }
}

#[track_caller]
fn assert_falls(job: &Value) {
    check_fall(|options| solve(job, options)).unwrap();
}

fn named(name: &str) -> Value {
    Scratch::new().run(&format!("example {name}")).json()
}

#[test]
fn for_each_pattern() {
    for pattern in ["xor", "uniform", "zipf"] {
        assert_falls(&synthetic(pattern, 4_000_000, 2000, 500));
    }
}

/// Here sockets once outweighed the data: every shift had partners of its own.
#[test]
fn for_a_machine_with_its_kernel_up_to_1000_processes() {
    let mut job = synthetic("xor", 9_000_000, 600, 500);
    job["evaluations"] = 1.into();
    let shares = [250, 500, 1000]
        .map(|processes| solve(&job, &format!("-n {processes} --no-commit"))["machine_bytes_per_rank"].take());
    let totals = shares.each_ref().map(|share| share["total"].as_u64().unwrap());
    assert!(totals.is_sorted_by(|total, next| 4 * total >= 5 * next), "{shares:?}");
    assert!(shares.iter().all(|share| share["sockets"].as_u64() < Some(64 << 10)), "{shares:?}");
}

#[test]
fn for_pauli() {
    assert_falls(&named("ising-1m"));
}

#[test]
fn with_hot_keys() {
    assert_falls(&synthetic("zipf", 1_000_000, 150, 5));
}

#[test]
fn with_a_few_heavy_layers() {
    assert_falls(&synthetic("uniform", 4_000_000, 3, 1));
}

#[test]
fn with_nearly_empty_layers() {
    assert_falls(&synthetic("uniform", 8_000_000, 60_000, 2_000_000));
}

#[test]
fn with_thousands_of_generators() {
    assert_falls(&Random::new(1).circuit(80, 40, 6000, 0.02, 2e-4));
}

#[test]
fn with_keys_in_a_small_subspace() {
    assert_falls(&jobs::small_subspace());
}

#[test]
fn with_a_job_file_of_megabytes() {
    assert_falls(&jobs::long_file());
}

#[test]
fn but_not_with_a_table_of_length_p_for_each_layer() {
    let check = |fault| {
        check_fall(|options| Scratch::new().run(&declaring(options, &format!("shifts 22 4000 256 {fault}"))).json())
    };
    check("").unwrap();
    check("dense-tables").unwrap_err();
}

#[test]
fn evaluations_add_neither_memory_nor_disk() {
    let (scratch, points) = (Scratch::new(), |count| vec![[0.7, 1.4]; count]);
    let jobs = [
        // Both are long enough to fill the journal's buffer, which is a cost of the first cuts alone.
        ("scatter.json", [20, 400].map(|count| json!({"terms": 300_000, "evaluations": count}))),
        // Eight points share a pass, which is the most that do.
        ("ising-ring.json", [8, 100].map(|count| json!({"evaluate_at": points(count)}))),
    ];
    for (job, changes) in jobs {
        let [few, many] = [0, 1].map(|at| {
            scratch.vary(job, "job.json", changes[at].clone());
            let result = scratch.json(&format!("solve job.json -n 3 --dir {job}-{at} --commit-every 500"));
            let files = scratch.tree(&format!("{job}-{at}"));
            [exact_peak_bytes(&result), files.iter().map(|path| path.metadata().unwrap().len()).sum()]
        });
        assert!(many[0] <= few[0] + NOISE_BYTES && many[1] <= 2 * few[1] + (64 << 10), "{job}: {few:?}, then {many:?}");
    }
}

#[test]
fn cycles_of_appending_and_dropping_add_no_memory() {
    let window = example("window");
    let [few, many] =
        [100, 3000].map(|cycles| Scratch::new().run(&format!("run -n 1 --json -- {window} {cycles}")).json());
    assert!(peak_bytes(&many) <= peak_bytes(&few) + NOISE_BYTES, "{few}, then {many}");
}
