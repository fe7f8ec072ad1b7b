//! How far an evaluation may be from the untruncated circuit's. See `journal/every-answer-has-an-error.md`.
//!
//! | the build's `findings` | the errors |
//! | --- | --- |
//! | it truncated nothing | rounding, from the observable's `norms` |
//! | it lost over a quarter of the squared norm | the `bounds` |
//! | anything else | a `verdict` on what a `probe` finds at the point |
//!
//! Whatever those are, a point has strayed if its build has gone `stale`.

mod coincidences;
mod doubts;
mod findings;
mod pass;
mod rows;
mod stale;
mod terms;
mod verdict;

use std::sync::Arc;

pub use hashferry_circuit::{Norms, finite};
use hashferry_core::{Result, World};
use hashferry_probe::Directions;
pub use hashferry_probe::{Bounds, MOST_LEFT_OUT, per_parameter};
use serde::{Deserialize, Serialize};

pub use self::doubts::{Doubt, NOT_CONVERGED};
pub use self::findings::Findings;
pub use self::pass::Estimating;
pub use self::rows::ErrorRows;
use self::stale::Sight;
pub use self::stale::{MOST_GROWTH, is_stale};
use super::{Algebra, Propagator};

/// A build or a propagation that keeps less of the squared norm has an unknown accuracy.
pub const LEAST_KEPT: f64 = 0.75;

/// How far an [`Evaluation`](super::Evaluation) may be from that of the untruncated circuit. All numbers are finite.
#[derive(Clone, Debug, PartialEq)]
pub struct Errors {
    /// The value's error.
    pub value: f64,
    /// Each slope's.
    pub gradient: Vec<f64>,
    /// That of each term's value. In a [bounded](Algebra::is_bounded) algebra these are bounds, whatever the `accuracy` is.
    pub term_values: Vec<f64>,
    /// The share of the observable's squared norm, without its constant, that the build has kept. There is none if an
    /// earlier release made the build, or if *keep* alone truncated it, since it then has no coefficients.
    pub kept: Option<f64>,
    /// Where the errors come from.
    pub accuracy: Accuracy,
    /// The time that they took.
    pub seconds: f64,
}

impl Errors {
    /// With no lists yet.
    fn of_value(value: f64, kept: Option<f64>, accuracy: Accuracy) -> Self {
        Self { value, gradient: Vec::new(), term_values: Vec::new(), kept, accuracy, seconds: 0.0 }
    }
}

/// Where some [`Errors`] come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Accuracy {
    /// Nothing was truncated, and they bound the rounding.
    Exact,
    /// In a [bounded](Algebra::is_bounded) algebra the value's is a bound. The others are cautious estimates.
    Estimated,
    /// The point has left what the build can answer, by its [growth](super::Evaluation::growth) or by its errors. Those still
    /// hold. Build again there. If it is the build's own point, build more finely, or a little beside it for slopes.
    Strayed,
    /// Some are at or near the limits, which hold for any answer. The value may still have a narrow bound.
    Unknown,
}

impl Accuracy {
    /// The label of any answer, given what its errors rest on. It is void if a number has overflowed, or has an error
    /// that says nothing.
    pub(crate) fn settled(self, kept: Option<f64>, is_void: bool) -> Self {
        let keeps_little = self == Self::Estimated && kept.is_some_and(|kept| kept < LEAST_KEPT);
        if is_void || keeps_little { Self::Unknown } else { self }
    }

    /// The label of a replayed point with this growth.
    fn unless_stale(self, growth: Option<f64>) -> Self {
        if is_stale(growth) { Self::Strayed } else { self }
    }

    /// Its name in small letters.
    pub fn name(self) -> &'static str {
        match self {
            Self::Exact => "exact",
            Self::Estimated => "estimated",
            Self::Strayed => "strayed",
            Self::Unknown => "unknown",
        }
    }
}

/// Whether evaluations come with their [`Errors`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ErrorMode {
    /// They do.
    #[default]
    On,
    /// The next ones have only their [growth](super::Evaluation::growth), but the job's memory need allows for later ones that do.
    Paused,
    /// None does.
    Off,
}

/// What a program has asked for, and what it has been told. No commit holds it.
pub struct Estimator {
    pub mode: ErrorMode,
    terms: Option<u64>,
    /// There are none while errors are off.
    bounds: Option<Arc<Bounds>>,
    /// Of the circuit of the bounds, once a probe has needed them.
    directions: Option<Directions>,
    pub warns: bool,
    pub estimates_propagations: bool,
    pub estimates_builds: bool,
    pub tolerance: Option<f64>,
    /// That of the build with this digest.
    sight: Option<(u64, Sight)>,
    /// The last build that was warned of, for each [`Doubt`].
    told: [Option<u64>; Doubt::KINDS],
}

impl Estimator {
    /// Differs between settings that give one evaluation different errors.
    pub fn settings(&self) -> u64 {
        if self.mode == ErrorMode::On { self.terms.map_or(1, |terms| terms.saturating_add(2)) } else { 0 }
    }

    /// The next probe finds them again.
    pub fn drop_directions(&mut self) {
        self.directions = None;
    }

    pub fn new() -> Self {
        Self {
            mode: ErrorMode::On,
            terms: None,
            bounds: None,
            directions: None,
            warns: true,
            estimates_propagations: false,
            estimates_builds: false,
            tolerance: None,
            sight: None,
            told: [None; Doubt::KINDS],
        }
    }

    pub fn bounds(&self) -> &Bounds {
        self.bounds.as_ref().expect("they are updated before each evaluation")
    }
}

impl<A: Algebra> Propagator<A> {
    /// Says whether later evaluations come with their errors. All ranks must do the same.
    pub fn set_errors(&mut self, mode: ErrorMode) {
        self.estimator.mode = mode;
        self.state.log.entries.errors.are_shown = mode == ErrorMode::On;
        self.state.log.entries.shows_growths = mode != ErrorMode::Off;
        if mode == ErrorMode::Off {
            (self.estimator.bounds, self.state.log.entries.errors.bounds) = (None, None);
        }
    }

    /// Lets the probe that estimates errors hold so many terms, whatever time and memory that takes and however much the
    /// build has lost. `None` goes back to the default. All ranks must do the same, before the build is measured.
    pub fn set_error_terms(&mut self, terms: Option<u64>) {
        self.estimator.terms = terms;
    }

    /// For a solver that tells its user of each [`Accuracy`] itself. Otherwise the job's log has a warning, once a build,
    /// of one that is unknown and of a point that has strayed.
    pub fn silence_accuracy_warnings(&mut self) {
        self.estimator.warns = false;
    }

    /// Must come before any evaluation is given, since the circuit may have grown.
    pub(super) fn update_bounds(&mut self, world: &World) -> Result<()> {
        let (estimator, log) = (&mut self.estimator, &mut self.state.log);
        let are_current = estimator.bounds.as_ref().is_some_and(|bounds| bounds.digest == self.circuit.digest());
        if !are_current && estimator.mode != ErrorMode::Off {
            let bounds = Arc::new(Bounds::new(world, &self.circuit, &self.algebra)?);
            log.entries.errors.bounds = Some((log.entries.len() - log.ahead(), bounds.clone()));
            (estimator.bounds, estimator.directions) = (Some(bounds), None);
        }
        Ok(())
    }
}
