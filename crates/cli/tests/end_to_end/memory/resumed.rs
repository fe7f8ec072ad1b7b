//! A resumed rank holds no more than a new one.

use std::collections::BTreeSet;

use fastrand::Rng;
use serde_json::{Value, json};

use super::exact_peak_bytes;
use crate::support::Scratch;

/// Its ranks are so small that the code which reads a commit back is a fifth of each.
#[test]
fn a_tiny_job_that_resumes_keeps_to_the_least_budget() {
    let (scratch, mut rng) = (Scratch::new(), Rng::with_seed(1));
    let mut gate = |index: usize| {
        let length = [2, 4, 4][index % 3];
        json!({"majorana": BTreeSet::from_iter(rng.choose_multiple(0..12, length)), "parameter": index})
    };
    let gates = Vec::from_iter((0..800).map(&mut gate));
    let points = Vec::from_iter((0..5).map(|_| Value::from_iter((0..800).map(|_| 0.1 + 0.4 * rng.f64()))));
    let job = json!({"kind": "pauli", "qubits": 6, "max_length": 4, "min_coefficient": 2e-6, "gates": gates,
        "parameters": points[0], "observable": [{"majorana": [0, 1], "coefficient": 1}]});
    scratch.write("job.json", job.to_string());
    let budget_bytes = scratch.json("plan job.json -n 16")["peak_rss_bytes"].as_u64().unwrap();
    for launch in 0..2 {
        let mut run =
            scratch.start(&format!("solve job.json -n 16 --dir state --memory {budget_bytes} --points - --json"));
        run.next_json();
        let build = json!({"build": points[0]});
        for line in points.iter().chain([&build]).chain(&points) {
            run.send_line(&line.to_string());
            assert!(run.next_json()["error"].is_null());
        }
        let finished = run.finish().expect(0, &[]);
        let peak_bytes = exact_peak_bytes(&finished.stdout.lines().last().unwrap().parse().unwrap());
        assert!(peak_bytes <= budget_bytes, "launch {launch} took {peak_bytes} of {budget_bytes} bytes");
    }
}
