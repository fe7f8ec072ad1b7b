//! The two solvers that come with hashferry, `synthetic` and `pauli`, and the job files that describe their input.

pub mod answer;
pub mod job;
pub mod pauli;
pub mod reference;
pub mod synthetic;

use std::os::unix::fs::FileExt;
use std::process::ExitCode;

use hashferry::{Error, Prediction, World};

pub use answer::Answer;
pub use job::Job;
pub use pauli::{Effort, Mode, Question, Spare};

/// A payload opens with its kind. The workload's own bytes follow.
pub const PAYLOAD_HEADER_BYTES: u64 = 1;
const SYNTHETIC: u8 = b's';
const PAULI: u8 = b'p';

/// Names the layout of what the workloads commit. The launcher names the job, by [`Job::fingerprint`].
const STATE_FORMAT: &str = "hashferry workloads 2";

/// What every rank of a job is given. Only a `pauli` job has modes.
pub fn payload(job: &Job, mode: Mode) -> Vec<u8> {
    let (kind, mut payload) = match job {
        Job::Synthetic(job) => (SYNTHETIC, synthetic::payload(job)),
        Job::Pauli(job) => (PAULI, pauli::payload(job, mode)),
    };
    payload.insert(0, kind);
    payload
}

/// A job's need at any P.
pub type Predictor<'a> = Box<dyn Fn(u32) -> Prediction + 'a>;

/// What is costly to find out is found once, as far as the question needs. The [`Effort`] is for the job's [`Mode`].
pub fn predictor<'a>(job: &'a Job, question: Question<'_>) -> hashferry::Result<(Predictor<'a>, Effort)> {
    Ok(match job {
        Job::Synthetic(job) => (Box::new(synthetic::plan(job)), Effort::default()),
        Job::Pauli(job) => {
            let estimate = pauli::estimate(job, question)?;
            let effort = estimate.effort(question.processes);
            (Box::new(move |processes| estimate.predict(processes)), effort)
        }
    })
}

/// A rank's program, in a world that was given a [`payload`].
pub fn run(world: &mut World) -> hashferry::Result<()> {
    let mut kind = [0];
    world.payload().read_exact_at(&mut kind, 0)?;
    match kind[0] {
        SYNTHETIC => synthetic::run(world),
        PAULI => pauli::run(world),
        _ => Err(Error::Malformed("the payload is of no known workload".into())),
    }
}

/// The whole life of a rank's process.
pub fn run_rank() -> ExitCode {
    hashferry::run(STATE_FORMAT, run)
}
