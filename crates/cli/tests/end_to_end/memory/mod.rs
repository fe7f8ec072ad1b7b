//! The promises about memory: it falls as P doubles, routing follows the traffic, and an accepted job keeps its budget.

mod accepted;
mod advice;
mod agents;
mod copied;
mod falling;
mod jobs;
mod just_enough;
mod lines;
mod machine;
mod parameters;
mod resumed;
mod routing;
mod shapes;
mod trial;

use serde_json::Value;

use crate::own_solvers::example;
use crate::support::Scratch;

fn peak_bytes(result: &Value) -> u64 {
    result["peak_rss_bytes"]["max"].as_u64().unwrap()
}

/// For comparing two peaks, each of which the kernel may have overstated.
fn exact_peak_bytes(result: &Value) -> u64 {
    result["exact_peak_rss_bytes"]["max"].as_u64().unwrap()
}

fn solve(job: &Value, options: &str) -> Value {
    let scratch = Scratch::new();
    scratch.write("job.json", job.to_string());
    scratch.json(&format!("solve job.json {options}"))
}

/// The command line that runs `tests/solvers/declaring.rs`.
fn declaring(options: &str, arguments: &str) -> String {
    static PROGRAM: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| example("declaring"));
    format!("run --json {options} -- {} {arguments}", *PROGRAM)
}

/// What that solver published.
fn published(result: &Value) -> Value {
    serde_json::from_str(result["result"].as_str().unwrap()).unwrap()
}
