//! What a host holds for a job outside its ranks, beyond what any agent takes.

use hashferry_workloads::answer::{Passed, Reading};
use hashferry_workloads::job::{Method, PauliJob};
use hashferry_workloads::{Job, Mode, Sizer};

use crate::limits::REPLIES_DUE;

/// An agent has the answer as rank 0 gave it, in the verdict that it passes on, and in its own ending. One that talks
/// to others has it once more, on its way.
const ANSWERS_IN_A_LONE_AGENT: u64 = 3;
const ANSWERS_IN_A_LINKED_AGENT: u64 = 4;

/// A launcher has it decoded, and ready to print.
const ANSWERS_IN_A_LAUNCHER: u64 = 2;

/// The lists that hold one evaluation in those two forms.
const EVALUATION_BYTES: u64 = 320;

/// Of what is read ahead, the text and the requests are held once each. Half is on its way to the ranks, in three copies
/// and with its answers.
const COPIES_OF_READ_AHEAD: u64 = 4;

/// What a list takes besides its numbers, in the allocator.
const LIST_BYTES: usize = 24;

/// The size of the answer at one point.
#[derive(Default)]
struct Shape {
    /// With their errors.
    numbers: usize,
    /// What the launcher alone holds: the lists of its readings, and its series as that was passed.
    own_bytes: usize,
}

impl Shape {
    fn of(PauliJob { qubits, parameters, additions, .. }: &PauliJob) -> Self {
        let (cuts, counts) = (additions.cuts.len(), additions.readouts.counts(*qubits));
        let plain = match additions.method {
            Method::Afresh => cuts + additions.pool.len(),
            Method::Replayed | Method::Checked => parameters.len() + additions.term_values.len(),
        };
        // Readings always have their errors.
        let (read, lists) = (2 * counts.iter().sum::<usize>(), 2 * counts.iter().filter(|count| **count > 0).count());
        let readings = if read > 0 { cuts + 1 } else { 0 };
        Self {
            numbers: (plain << u8::from(additions.errors.are_wanted)) + readings * (read + 1),
            own_bytes: readings * (size_of::<Reading>() + 2 * lists * LIST_BYTES)
                + cuts * (size_of::<Passed>() + lists * LIST_BYTES + 8 * read),
        }
    }
}

/// All that a launch needs of its job. As it was read, a large observable takes eight times as much.
pub struct PackedJob {
    payload: Vec<u8>,
    pub(super) sizer: Sizer,
    pub evaluations: u64,
    pub(super) min_coefficient: Option<f64>,
    shape: Shape,
    point_bytes: usize,
    /// Its points come from `--points`.
    pub is_served: bool,
}

impl PackedJob {
    /// The job's memory is free when this returns.
    pub fn new(job: Job) -> Self {
        let (evaluations, shape, point_bytes) = match &job {
            Job::Synthetic(job) => (job.evaluations, Shape::default(), 0),
            Job::Pauli(job) => (job.points().count() as u64, Shape::of(job), size_of_val(&job.parameters[..])),
        };
        let (payload, sizer) = (hashferry_workloads::payload(&job, Mode::default()), Sizer::new(&job));
        let min_coefficient = if let Job::Pauli(job) = &job { job.min_coefficient } else { None };
        drop(job);
        hashferry_agent::return_freed_memory();
        Self { payload, sizer, evaluations, min_coefficient, shape, point_bytes, is_served: false }
    }

    /// With what the ranks are given in this mode.
    pub(super) fn into_sizer(mut self, mode: Mode) -> (Sizer, Vec<u8>) {
        hashferry_workloads::set_mode(&mut self.payload, mode);
        (self.sizer, self.payload)
    }

    /// What the host of rank 0 holds for the clients of `--serve`. A request has its point and that of its build.
    fn desk_bytes(&self) -> u64 {
        hashferry_agent::desk_bytes(2 * self.point_bytes as u64, 8 * self.shape.numbers as u64 + EVALUATION_BYTES)
    }

    /// For a host with so many of the job's agents.
    pub(super) fn launcher_bytes(&self, agents: u32, machines: u32, has_clients: bool) -> u64 {
        // Each has a few sums and a time as well.
        let answer_bytes = self.evaluations * 8 * (self.shape.numbers as u64 + 5);
        let in_agents =
            if machines == 1 { ANSWERS_IN_A_LONE_AGENT } else { ANSWERS_IN_A_LINKED_AGENT * u64::from(agents) };
        // A launcher whose agents are processes of their own has copies beside theirs, and keeps its payload to restart
        // them. That one is held already.
        let (answers, payloads) =
            if agents > 1 { (in_agents + ANSWERS_IN_A_LAUNCHER, 2 * agents) } else { (in_agents, 0) };
        let ahead_bytes =
            if self.is_served { hashferry_agent::read_ahead_bytes().min(REPLIES_DUE * self.point_bytes) } else { 0 };
        answers * answer_bytes
            + self.evaluations * (EVALUATION_BYTES + self.shape.own_bytes as u64)
            + if has_clients { self.desk_bytes() } else { COPIES_OF_READ_AHEAD * ahead_bytes as u64 }
            + u64::from(payloads) * self.payload.len() as u64
    }
}

#[test]
fn an_answer_at_all_limits_fits_in_a_message() {
    use hashferry_workloads::job::limits::{EVALUATIONS, GRADIENT_ENTRIES};
    // Cuts, a pool and readings may each have half of the entries, with their errors. A reading has eight lengths.
    let most_bytes = GRADIENT_ENTRIES / 2 * (3 * 16 + 8) + EVALUATIONS * EVALUATION_BYTES;
    assert!(std::hint::black_box(most_bytes) < hashferry_control::wire::MAX_MESSAGE_BYTES as u64);
}
