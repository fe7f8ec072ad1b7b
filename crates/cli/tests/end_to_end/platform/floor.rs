//! The code in a rank's resident size, on kernels that can map it a page at a time and on those that cannot.

use serde_json::json;

use super::seccomp::{Calls, fail_calls};
use crate::support::{Running, Scratch};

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
