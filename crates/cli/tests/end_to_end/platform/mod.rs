//! Clusters as they are: old kernels, batch systems' limits, and file systems that lack calls.

mod limits;
mod missing_calls;
mod seccomp;

const JOB: &str = "solve shifts.json -n 4 --json";
