//! Stops a job at a chosen safe point.

use std::fs;

use hashferry_control::{REHEARSAL_STOP, env};
use serde_json::Value;

use super::Scratch;

/// Solves `job.json`, and stops after so many safe points. Returns the result if it has ended before.
///
/// Rank 0's safe points are the lines of `FOLDER-traces/0`.
pub fn rehearse(scratch: &Scratch, options: &str, folder: &str, every: usize) -> Option<Value> {
    let traces = scratch.path(&format!("{folder}-traces"));
    fs::create_dir_all(&traces).unwrap();
    let mut command = scratch.command(&format!("solve job.json {options} --dir {folder} --json"));
    let output = command.env(env::REHEARSAL, format!("{every} {}", traces.display())).output().unwrap();
    let is_stopped = fs::remove_file(traces.join(REHEARSAL_STOP)).is_ok();
    assert!(is_stopped || output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    (!is_stopped).then(|| serde_json::from_slice(&output.stdout).unwrap())
}
