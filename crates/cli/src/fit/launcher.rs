//! What a host holds for a job outside its ranks, beyond what any agent takes.

use hashferry_workloads::job::Method;
use hashferry_workloads::{Job, Mode, Sizer};

/// An agent has the answer as rank 0 gave it, in the verdict that it passes on, and in its own ending. One that talks
/// to others has it once more, on its way.
const ANSWERS_IN_A_LONE_AGENT: u64 = 3;
const ANSWERS_IN_A_LINKED_AGENT: u64 = 4;

/// A launcher has it decoded, and ready to print.
const ANSWERS_IN_A_LAUNCHER: u64 = 2;

/// The lists that hold one evaluation in those two forms.
const EVALUATION_BYTES: u64 = 320;

/// All that a launch needs of its job. As it was read, a large observable takes eight times as much.
pub struct PackedJob {
    payload: Vec<u8>,
    pub(super) sizer: Sizer,
    pub evaluations: u64,
    pub(super) min_coefficient: Option<f64>,
    /// Of each, with their errors.
    numbers: usize,
}

impl PackedJob {
    /// The job's memory is free when this returns.
    pub fn new(job: Job) -> Self {
        let (evaluations, numbers) = match &job {
            Job::Synthetic(job) => (job.evaluations, 0),
            Job::Pauli(job) if job.additions.method == Method::Afresh => {
                (job.points().count() as u64, job.additions.cuts.len() + job.additions.pool.len())
            }
            Job::Pauli(job) => (job.points().count() as u64, job.parameters.len()),
        };
        let has_errors = matches!(&job, Job::Pauli(job) if job.additions.errors.are_wanted);
        let numbers = if has_errors { 2 * numbers } else { numbers };
        let (payload, sizer) = (hashferry_workloads::payload(&job, Mode::default()), Sizer::new(&job));
        let min_coefficient = if let Job::Pauli(job) = &job { job.min_coefficient } else { None };
        drop(job);
        hashferry_agent::return_freed_memory();
        Self { payload, sizer, evaluations, min_coefficient, numbers }
    }

    /// With what the ranks are given in this mode.
    pub(super) fn into_sizer(mut self, mode: Mode) -> (Sizer, Vec<u8>) {
        hashferry_workloads::set_mode(&mut self.payload, mode);
        (self.sizer, self.payload)
    }

    /// For a host with so many of the job's agents.
    pub(super) fn launcher_bytes(&self, agents: u32, machines: u32) -> u64 {
        // Each has a few sums and a time as well.
        let answer_bytes = self.evaluations * 8 * (self.numbers as u64 + 5);
        let in_agents =
            if machines == 1 { ANSWERS_IN_A_LONE_AGENT } else { ANSWERS_IN_A_LINKED_AGENT * u64::from(agents) };
        // A launcher whose agents are processes of their own has copies beside theirs, and keeps its payload to restart
        // them. That one is held already.
        let (answers, payloads) =
            if agents > 1 { (in_agents + ANSWERS_IN_A_LAUNCHER, 2 * agents) } else { (in_agents, 0) };
        answers * answer_bytes + self.evaluations * EVALUATION_BYTES + u64::from(payloads) * self.payload.len() as u64
    }
}
