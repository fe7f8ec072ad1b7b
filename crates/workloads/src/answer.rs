//! What a job computes. Rank 0 publishes an [`Answer`], encoded with postcard.

use serde::{Deserialize, Serialize};

/// A finished job's result, and the time that it took.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    /// The terms after the build.
    pub terms: u64,
    /// The part that depends on the workload.
    pub results: Results,
    /// The build, loading included.
    pub build_seconds: f64,
    /// One for each evaluation.
    pub evaluation_seconds: Vec<f64>,
}

/// A workload's counts and evaluations.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Results {
    /// `synthetic` with `u64` values.
    SyntheticU64 {
        /// Sends, over all layers.
        contributions: u64,
        /// In order.
        evaluations: Vec<Sums<u64>>,
    },
    /// `synthetic` with `f64` values. A sum that overflowed is left as it is, and the caller reports it.
    SyntheticF64 {
        /// Sends, over all layers.
        contributions: u64,
        /// In order.
        evaluations: Vec<Sums<f64>>,
    },
    /// `pauli`.
    Pauli {
        /// Pairs, over all layers.
        pairs: u64,
        /// One for each of [`PauliJob::points`](crate::job::PauliJob::points).
        evaluations: Vec<Expectation>,
    },
    /// `pauli`, with no gradient or with a check.
    Fresh {
        /// Pairs, over all layers of the build, or else of the first point.
        pairs: u64,
        /// One for each point.
        evaluations: Vec<Fresh>,
    },
    /// `pauli`, with no gradient, that has written its operator.
    Written {
        /// Pairs, over all layers.
        pairs: u64,
        /// What the files are stamped with.
        operator: u64,
        /// That of its one point.
        evaluations: Vec<Fresh>,
    },
}

/// One forward and backward replay of a `synthetic` job.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sums<T> {
    /// The readout of the forward pass.
    pub value: T,
    /// The readout of the backward pass.
    pub adjoint: T,
}

/// A `pauli` job at one point.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Expectation {
    /// The sum of the coefficients of the terms with only Z factors.
    pub value: f64,
    /// Its derivative by each parameter.
    pub gradient: Vec<f64>,
}

impl Expectation {
    /// False if the job's numbers overflowed.
    pub fn is_finite(&self) -> bool {
        self.value.is_finite() && self.gradient.iter().all(|slope| slope.is_finite())
    }
}

/// A `pauli` job that was propagated at one point with that point's own pairs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fresh {
    /// The observable's expectation.
    pub value: f64,
    /// The root of what truncation took from the sum of the coefficients' squares.
    pub dropped: f64,
    /// One for each of the job's cuts.
    pub values: Vec<f64>,
    /// One for each candidate of its pool.
    pub slopes: Vec<f64>,
    /// What the build's pairs give at that point, if there is a build.
    pub replayed: Option<Expectation>,
}

/// The reply of a `pauli` job that serves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// By [`Method::Replayed`](crate::job::Method::Replayed).
    Replayed(Expectation),
    /// By either of the others.
    Fresh(Fresh),
}
