//! The two solvers that come with hashferry, `synthetic` and `pauli`, and the job files that describe their input.

pub mod answer;
pub mod job;
pub mod pauli;
pub mod reference;
mod sizer;
pub mod synthetic;

use std::os::unix::fs::FileExt;
use std::process::ExitCode;

use hashferry::{Error, World};
use serde::{Deserialize, Serialize};

pub use answer::Answer;
pub use job::Job;
pub use pauli::{COUNT_FORMAT, Count};
pub use sizer::Sizer;

/// A payload opens with its kind and [`Mode::need_bytes`], or 0. The workload's own bytes follow.
pub const PAYLOAD_HEADER_BYTES: u64 = 9;
const SYNTHETIC: u8 = b's';
const PAULI: u8 = b'p';

/// Names the layout of what the workloads commit. The launcher names the job, by [`Job::fingerprint`].
const STATE_FORMAT: &str = "hashferry workloads 2";

/// What one launch asks of a job. It may differ between the launches that share a state folder, and between hosts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Mode {
    /// Answer requests in place of the job's own points.
    pub serve: bool,
    /// The need at which the launcher has accepted the job. Without one, a `pauli` job goes on trial.
    pub need_bytes: Option<u64>,
    /// End once a trial has reported its count.
    pub only_counts: bool,
}

/// What every rank of a job is given.
pub fn payload(job: &Job, mode: Mode) -> Vec<u8> {
    let (kind, own) = match job {
        Job::Synthetic(job) => (SYNTHETIC, synthetic::payload(job)),
        Job::Pauli(job) => (PAULI, pauli::payload(job, mode)),
    };
    [&[kind][..], &need_of(mode), &own].concat()
}

/// Makes a [`payload`] into that of the same job in another mode.
pub fn set_mode(payload: &mut [u8], mode: Mode) {
    let (header, own) = payload.split_at_mut(PAYLOAD_HEADER_BYTES as usize);
    header[1..].copy_from_slice(&need_of(mode));
    if header[0] == PAULI {
        pauli::set_mode(own, mode);
    }
}

fn need_of(mode: Mode) -> [u8; 8] {
    mode.need_bytes.unwrap_or(0).to_le_bytes()
}

/// A rank's program, in a world that was given a [`payload`].
pub fn run(world: &mut World) -> hashferry::Result<()> {
    let mut header = [0; PAYLOAD_HEADER_BYTES as usize];
    world.payload().read_exact_at(&mut header, 0)?;
    let [kind, need_bytes @ ..] = header;
    let need_bytes = u64::from_le_bytes(need_bytes);
    match kind {
        SYNTHETIC => world.admit(need_bytes).and_then(|()| synthetic::run(world)),
        PAULI => pauli::run(world),
        _ => Err(Error::Malformed("the payload is of no known workload".into())),
    }
}

/// The whole life of a rank's process.
pub fn run_rank() -> ExitCode {
    hashferry::run(STATE_FORMAT, run)
}
