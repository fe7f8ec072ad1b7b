//! What a job computes. Rank 0 publishes an [`Answer`], encoded with postcard.

use hashferry::PropagationErrors;
pub use hashferry::{Accuracy, Capping, Estimate, Ladder, LadderBound, Rung, Verdict, is_stale};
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
    /// What the errors of all evaluations took besides, if any has them.
    pub error_seconds: Option<f64>,
    /// The cut-offs that were tried, if the job was fitted to its budget.
    pub ladder: Option<Ladder>,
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
    /// An earlier release has found it, under other rules of truncation than today's.
    pub earlier_rules: bool,
    /// The sum of the coefficients of the terms with only Z factors.
    pub value: f64,
    /// Its derivative by each parameter.
    pub gradient: Vec<f64>,
    /// Its derivative by the coefficient of each entry of the file's observable, if the job asks for those.
    pub term_values: Vec<f64>,
    /// See [`hashferry::Evaluation::growth`]. The reference has none.
    pub growth: Option<f64>,
    /// If the job asks for it: that of the value, and where that has an error, a rough one for each slope.
    pub estimate: Option<(Estimate, Vec<f64>)>,
    /// The reference has none, and a job may leave them out.
    pub errors: Option<Errors>,
}

/// How far an answer may be from that of the untruncated circuit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Errors {
    /// That of the value.
    pub value: f64,
    /// The share of the observable's squared norm that truncation has kept, unless an earlier release found the answer.
    pub kept: Option<f64>,
    /// What the errors rest on.
    pub accuracy: Accuracy,
    /// One for each of the job's cuts or, with a gradient, of its `term_values`.
    pub values: Vec<f64>,
    /// One for each slope, of the gradient or of the pool.
    pub slopes: Vec<f64>,
}

impl Errors {
    /// From a propagation's, the slopes of its pool, and the 1-norms of their generators.
    pub(crate) fn afresh(errors: &PropagationErrors, slopes: &[f64], norms: impl IntoIterator<Item = f64>) -> Self {
        let slopes = slopes.iter().zip(norms).map(|(&slope, norm)| errors.of_slope(slope, norm)).collect();
        Self {
            value: errors.value,
            kept: errors.kept,
            accuracy: errors.accuracy,
            values: errors.values.clone(),
            slopes,
        }
    }
}

impl Expectation {
    /// False if the job's numbers overflowed.
    pub fn is_finite(&self) -> bool {
        self.value.is_finite() && self.gradient.iter().chain(&self.term_values).all(|slope| slope.is_finite())
    }
}

/// A `pauli` job that was propagated at one point with that point's own pairs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fresh {
    /// An earlier release has found it, under other rules of truncation than today's.
    pub earlier_rules: bool,
    /// The observable's expectation.
    pub value: f64,
    /// The root of what truncation took from the sum of the coefficients' squares.
    pub dropped: f64,
    /// One for each of the job's cuts.
    pub values: Vec<f64>,
    /// One for each candidate of its pool.
    pub slopes: Vec<f64>,
    /// Those of the numbers above.
    pub errors: Option<Errors>,
    /// If the job has readouts, one for each of its cuts, and one for the whole circuit.
    pub readings: Vec<Reading>,
    /// If the job has `max_terms`.
    pub capping: Option<Capping>,
    /// That of the value, if the job asks for it and has no build.
    pub estimate: Option<Estimate>,
    /// What the build's pairs give at that point, if there is a build.
    pub replayed: Option<Expectation>,
}

/// What is read from one circuit's operator, in the order of [`Readouts::NAMES`](crate::job::Readouts::NAMES).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// The lists.
    pub numbers: [Vec<f64>; 4],
    /// Their errors, which cost nothing, and so are there even if the job shows none. The reference has none.
    pub errors: [Vec<f64>; 4],
}

impl Reading {
    /// False if a number has overflowed.
    pub fn is_finite(&self) -> bool {
        self.numbers.iter().flatten().all(|number| number.is_finite())
    }
}

/// What rank 0 says as soon as a propagation has passed one of the job's cuts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Passed {
    /// Among the job's points, or 0 if it serves.
    pub point: usize,
    /// Among its cuts.
    pub cut: usize,
    /// The observable's expectation there.
    pub value: f64,
    /// Its error.
    pub value_error: f64,
    /// If the job has readouts.
    pub reading: Option<Reading>,
}

/// The reply of a `pauli` job that serves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "there is one at a time")]
pub enum Outcome {
    /// By [`Method::Replayed`](crate::job::Method::Replayed).
    Replayed(Expectation),
    /// By either of the others.
    Fresh(Fresh),
}
