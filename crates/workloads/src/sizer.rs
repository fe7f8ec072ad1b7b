//! A job's need at any P, from what is known of its size.

use hashferry::Prediction;

use crate::{Count, Job, pauli, synthetic};

/// Predicts one job's need. It does not hold the job.
pub enum Sizer {
    /// The job's fields give its size, by P and by whether its layers may go to a disk.
    Formula(Box<dyn Fn(u32, bool) -> Prediction>),
    /// Only a build does.
    Pauli(pauli::Sizer),
}

impl Sizer {
    /// It builds nothing.
    pub fn new(job: &Job) -> Self {
        match job {
            Job::Synthetic(job) => Self::Formula(Box::new(synthetic::plan(job))),
            Job::Pauli(job) => match pauli::Sizer::formula(job) {
                Some(need) => Self::Formula(Box::new(move |processes, _| need(processes))),
                None => Self::Pauli(pauli::Sizer::new(job)),
            },
        }
    }

    /// Whether the job's size is unknown until it has been built.
    pub fn wants_count(&self) -> bool {
        !matches!(self, Self::Formula(_))
    }

    /// The need of the worst of so many processes. For a job that wants a count and has none, it is a lower bound.
    pub fn need(&self, count: Option<&Count>, processes: u32, shelves_layers: bool) -> Prediction {
        match self {
            Self::Formula(need) => need(processes, shelves_layers),
            Self::Pauli(sizer) => sizer.need(count.unwrap_or(&Count::default()), processes),
        }
    }
}
