//! The code in a rank's resident size, on kernels that can map it a page at a time and on those that cannot.

use std::sync::LazyLock;

use rustix::process::Signal;
use serde_json::json;

use super::seccomp::{Calls, fail_calls};
use crate::support::{Running, Scratch, committed_round};

/// Tests of the smallest sizes hold only where this is so, which is from Linux 6.7. Elsewhere they say so.
pub fn code_is_mapped_by_page() -> bool {
    static IS_SO: LazyLock<bool> = LazyLock::new(|| {
        let is_so = Scratch::new().json("plan three-qubits.json -n 1")["peak_rss_bytes"].as_u64().unwrap() < 4 << 20;
        let release = rustix::system::uname().release().to_string_lossy().into_owned();
        if !is_so {
            hashferry_testing::skip(&format!(
                "the tightest limits on a rank's size: Linux {release} maps code in blocks"
            ));
        }
        is_so
    });
    *IS_SO
}

#[test]
fn the_smallest_job_is_within_its_plan() {
    let [planned, solved] = ["plan", "solve"]
        .map(|command| Scratch::new().json(&format!("{command} three-qubits.json -n 1"))["peak_rss_bytes"].clone());
    assert!(solved["max"].as_u64().unwrap() <= planned.as_u64().unwrap(), "{solved} is over {planned}");
}

/// It takes 1.5 MiB, and over 2 with its functions in the compiler's order. If this fails, run `scripts/order-code.py`.
#[test]
fn the_order_of_code_keeps_a_small_rank_small() {
    let plan = Scratch::new().json("plan three-qubits.json -n 2").to_string();
    let is_lean = cfg!(ordered_code) && !plan.contains("shared libraries") && rustix::param::page_size() == 4096;
    if !is_lean {
        hashferry_testing::skip(
            "the size of ordered code, which needs a static C library, LLD or GNU ld, and small pages",
        );
    } else if code_is_mapped_by_page() {
        let peaks = &Scratch::new().json("solve three-qubits.json -n 2")["exact_peak_rss_bytes"];
        assert!(peaks["max"].as_u64().unwrap() < 1800 << 10, "{peaks}");
    }
}

#[test]
fn a_job_keeps_to_the_planned_budget_on_a_kernel_that_maps_code_in_blocks() {
    let scratch = Scratch::new();
    scratch.vary("shifts.json", "small.json", json!({"terms": 1000}));
    let run = |arguments: String| {
        let mut command = scratch.command(&arguments);
        Running::start(fail_calls(&mut command, Calls::Only(libc::SYS_userfaultfd), libc::ENOSYS)).finish().json()
    };
    for job in ["three-qubits.json", "ising-ring.json", "small.json", "hot-keys.json"] {
        let budget = run(format!("plan {job} -n 4 --json"))["peak_rss_bytes"].as_u64().unwrap();
        let result = run(format!("solve {job} -n 4 --json --memory {budget}"));
        let peak = result["peak_rss_bytes"]["max"].as_u64().unwrap();
        assert!(peak <= budget, "{job} took {peak} of {budget}");
    }
}

/// A job that resumes, keeps a journal and propagates afresh on several machines runs much of the program.
#[test]
fn so_does_one_that_runs_much_of_the_code() {
    let scratch = Scratch::new();
    scratch.write("job.json", include_str!("much_code.json"));
    let job = "job.json -n 7 --machines 3 --commit-every 5 --count count";
    let budget = scratch.json(&format!("plan {job}"))["peak_rss_bytes"].as_u64().unwrap();
    let mut run = scratch.start_on_leash(&format!("solve {job} --dir state"));
    run.wait_for("a commit in the build", |run| {
        run.stderr().lines().filter_map(committed_round).find(|round| *round >= 20)
    });
    run.launcher().signal(Signal::TERM);
    run.finish();
    let result = scratch.json(&format!("solve {job} --dir state --memory {budget}"));
    let peak = result["exact_peak_rss_bytes"]["max"].as_u64().unwrap();
    assert!(peak <= budget, "it took {peak} of {budget}");
}
