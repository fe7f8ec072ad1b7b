//! An error that can be printed, where the bound is far too wide. See `journal/an-error-that-can-be-printed.md`.
//!
//! A value's true error is the sum of all dropped contributions, each times its string's expectation just before that gate.
//!
//! | part | what it is | module |
//! | --- | --- | --- |
//! | *leak* and *noise* | a sample's sum in a `product` state, and the root of its squares | `build::draws` |
//! | *audit* | the sum of the largest draws, each propagated by itself | `audit` |
//! | *trend* | the distance to the values of two `coarser` runs | `coarser` |
//! | *missing* | the norm of what was dropped, where contributions to one key add up first | `build::repeats` |
//!
//! All come from a propagation afresh. An evaluation has one at its point (`of_build`), and its slopes have a `witness`.

mod audit;
mod coarser;
mod of_build;
mod product;
mod witness;

use hashferry_core::{Result, World};
use serde::{Deserialize, Serialize};

use self::audit::Audit;
pub use self::coarser::Coarser;
pub use self::product::ProductStates;
use crate::{Accuracy, Algebra, ErrorMode, PropagationErrors, Propagator};

/// The parts' sum is multiplied by this. A factor of 1.2 covered 99% of the circuits that the weights were chosen on.
const SAFETY: f64 = 3.0;
const TREND_WEIGHT: f64 = 1.0 / 4.0;
const MISSING_WEIGHT: f64 = 1.0 / 30.0;

/// In an echo the value is far from the product state's, and the sample sees next to nothing of the trend. The trend is then
/// all there is to go by, and weighs up to so much more. A sample explains a trend of so many times its size.
const ECHO_WEIGHT: f64 = 2.0;
const EXPLAINING: f64 = 10.0;

/// Estimates have missed where less of the squared norm was kept, or where more than the rest was missing.
const LEAST_KEPT: f64 = 0.9;

/// An error of a larger share of the observable's 1-norm is not worth printing.
const MOST_SHARE: f64 = 1.0 / 8.0;

/// Whether an answer can be printed with its [`Estimate`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// Nothing was truncated, and the estimate bounds the rounding.
    Exact,
    /// The estimate is likely to exceed the true error.
    Estimated,
    /// The point is too far from its build for an estimate. Build there.
    Strayed,
    /// Too much was dropped for an estimate, or the answer was stored without what one rests on.
    NotConverged,
}

impl Verdict {
    /// Its name in small letters.
    pub fn name(self) -> &'static str {
        match self {
            Self::Exact => "exact",
            Self::Estimated => "estimated",
            Self::Strayed => "strayed",
            Self::NotConverged => "not_converged",
        }
    }
}

/// How far a value is likely to be from that of the untruncated circuit. It is no bound, and never exceeds the bound.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Estimate {
    /// What it is worth.
    pub verdict: Verdict,
    /// There is one if the verdict is exact or estimated.
    pub error: Option<f64>,
}

impl Estimate {
    /// A narrow bound serves where there is no `guess`.
    pub(crate) fn new(guess: Option<f64>, bound: f64, accuracy: Accuracy, one_norm: f64) -> Self {
        match guess.map_or(bound, |guess| guess.min(bound)) {
            _ if accuracy == Accuracy::Exact => Self { verdict: Verdict::Exact, error: Some(bound) },
            error if error <= MOST_SHARE * one_norm => Self { verdict: Verdict::Estimated, error: Some(error) },
            _ => Self { verdict: Verdict::NotConverged, error: None },
        }
    }
}

impl<A: Algebra> Propagator<A> {
    /// Gives later propagations an [`Estimate`], unless errors are off. All ranks must do the same.
    ///
    /// It is off by default, since it doubles their time: see `journal/an-error-that-can-be-printed.md`. Turn it on for a
    /// number that is to be printed. An algebra without [sites](Algebra::has_sites) gets only what its bound says.
    pub fn estimate_propagations(&mut self, are_estimated: bool) {
        self.estimator.estimates_propagations = are_estimated;
    }

    /// This rank's leak in the latest propagation, and the sum of the squares of its draws. A test holds them against the truth.
    #[doc(hidden)]
    pub fn own_leak(&self) -> Option<[f64; 2]> {
        let (unit, (sample, ..)) = (self.circuit.unit(), self.state.afresh.evidence()?);
        Some([unit * sample.leak, unit * unit * sample.squares])
    }

    /// Whether the next propagation has coarser runs and draws.
    pub(crate) fn samples_losses(&self) -> bool {
        let is_wanted = self.estimator.estimates_propagations && self.estimator.mode != ErrorMode::Off;
        let truncates = self.threshold.least() > 0.0 || !self.algebra.keeps_all();
        is_wanted && truncates && self.max_terms.is_none() && self.algebra.has_sites()
    }

    /// That of the latest terms, which have passed their gates. All ranks must call it.
    pub(crate) fn estimate_terms(
        &mut self,
        world: &mut World,
        [value, dropped]: [f64; 2],
        errors: &PropagationErrors,
    ) -> Result<Estimate> {
        let (norms, unit) = (self.circuit.norms()?, self.circuit.unit());
        let judge = |guess| Estimate::new(guess, errors.value, errors.accuracy, norms.one);
        let is_worthwhile = errors.accuracy != Accuracy::Exact && errors.kept >= Some(LEAST_KEPT) && value.is_finite();
        let Some((sample, point, coarser)) = self.state.afresh.evidence().filter(|_| is_worthwhile) else {
            return Ok(judge(None));
        };
        let mut sums = [sample.leak, sample.squares];
        world.all_reduce(&mut sums, |a, b| a + b)?;
        let (gain, rounding) = (self.circuit.gain(point)?, norms.rounding(3.0 * self.circuit.turning(point)?, value));
        let (sampled, trend) = (gain * unit * (sums[0].abs() + sums[1].sqrt()), coarser.trend(value, dropped));
        let surprise = ((value - sample.product_value.unwrap_or(value)).abs() / norms.one).min(1.0);
        let missing = dropped.hypot(unit * sample.repeats.clone().norm(world)?);
        if (missing / norms.two).powi(2) > 1.0 - LEAST_KEPT {
            return Ok(judge(None));
        }
        // The whole operator keeps its norm, so the kept terms are off by as much as makes room for the missing ones.
        let unseen = gain * missing * (MISSING_WEIGHT + missing / norms.two / 2.0);
        let guess = |audit: Audit| {
            let seen = sampled + gain * audit.beyond_chance;
            let unexplained = if trend > 0.0 { trend / (trend + EXPLAINING * seen) } else { 0.0 };
            let trend_weight = TREND_WEIGHT + ECHO_WEIGHT * surprise * unexplained;
            // Only what exceeds all that is missing must be chance.
            SAFETY * (seen + trend_weight * trend + unseen) + gain * audit.whole.min(missing) + rounding
        };
        // With this much, no audit could bring it under the bound or the limit.
        if judge(Some(SAFETY * (sampled + TREND_WEIGHT * trend))) == judge(None) {
            return Ok(judge(None));
        }
        Ok(judge(Some(guess(audit::run(world, (&self.circuit, point), &sample, &mut self.algebra)?))))
    }
}
