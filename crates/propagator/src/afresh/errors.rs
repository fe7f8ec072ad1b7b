//! How far a propagation may be from the untruncated circuit's. See `journal/errors-with-no-gradient.md`.

use hashferry_core::{Result, World, engine};
use serde::{Deserialize, Serialize};

use super::{Distance, Propagation};
use crate::build::{Build, Setting};
use crate::errors::{MOST_LEFT_OUT, NOT_CONVERGED, finite};
use crate::{Accuracy, Algebra, Circuit, Norms, Propagator};

/// How far a [`Propagation`] may be from that of the untruncated circuit. All numbers are finite.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PropagationErrors {
    /// The value's error.
    pub value: f64,
    /// That of the value at each stop.
    pub values: Vec<f64>,
    /// The share of the observable's squared norm, without its constant, that is left. There is none if the result was
    /// stored without its errors.
    pub kept: Option<f64>,
    /// Where the value's error comes from. Earlier stops may be known where it is not.
    pub accuracy: Accuracy,
    /// What truncation and rounding may add to the expectation in any state, if that is known.
    operator: Option<f64>,
    norms: Norms,
}

impl PropagationErrors {
    /// Those that hold whatever was truncated, in a [bounded](Algebra::is_bounded) algebra.
    pub fn limits(norms: Norms, value: f64, values: &[f64]) -> Self {
        Gauge { norms, unit: 1.0, is_bounded: true, worth: 1.0, gain: 1.0 }.limits(value, values)
    }

    /// The error of a slope that was read from the terms: that of one more gate at θ = 0, whose generator has this 1-norm.
    /// The algebra must be [bounded](Algebra::is_bounded).
    pub fn of_slope(&self, slope: f64, generator_norm: f64) -> f64 {
        let limit = self.norms.slope_limit(slope, generator_norm) + generator_norm * self.norms.rounding(0.0, 0.0);
        finite(self.operator.map_or(limit, |error| limit.min(generator_norm * error)))
    }
}

/// What a propagation under way has noted for its errors.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// The [turning](Circuit::turning) of all gates that it has passed or is passing.
    pub turning: f64,
    /// The errors at its first stops. Those at the others are the limits.
    pub stops: Vec<f64>,
    /// See [`Propagation::earlier_rules`].
    pub has_earlier_rules: bool,
    /// The [gain](Circuit::gain) of those gates, unless it is 1. It has a region of its own.
    #[serde(skip)]
    pub gain: Option<f64>,
}

impl Ledger {
    /// Adds the gain of more gates.
    pub fn add_gain(&mut self, more: f64) {
        self.gain = Some(finite(self.gain.unwrap_or(1.0) * more)).filter(|&gain| gain > 1.0);
    }
}

/// Turns what a build has lost and leaked into errors.
#[derive(Clone, Copy)]
pub struct Gauge {
    norms: Norms,
    unit: f64,
    is_bounded: bool,
    /// The most that a term is taken to be worth.
    worth: f64,
    /// The most by which negative rates can enlarge what was lost or rounded.
    gain: f64,
}

impl Gauge {
    pub fn new(circuit: &Circuit, algebra: &dyn Algebra) -> Result<Self> {
        Ok(Self {
            norms: circuit.norms()?,
            unit: circuit.unit(),
            is_bounded: algebra.is_bounded(),
            worth: 1.0,
            gain: 1.0,
        })
    }

    /// For gates that have this [gain](Circuit::gain), if any.
    pub fn with_gain(self, gain: Option<f64>) -> Self {
        Self { gain: gain.unwrap_or(1.0), ..self }
    }

    /// Where the algebra does not bound a term's worth, it goes by those of the build's terms. All ranks must call it.
    pub fn weighing(
        self,
        world: &mut World,
        build: &mut Build,
        setting: Setting<'_>,
        algebra: &mut dyn Algebra,
    ) -> Result<Self> {
        if self.is_bounded || build.leaks().is_none() {
            return Ok(self);
        }
        let (mut largest, mut worths) = ([self.worth], Vec::new());
        build.settle(setting, algebra)?.each_batch(|keys, coefficients| {
            worths.resize(coefficients.len(), 0.0);
            algebra.worth(keys, &mut worths)?;
            largest[0] = worths.iter().fold(largest[0], |largest, worth| worth.abs().max(largest));
            Ok(())
        })?;
        world.all_reduce(&mut largest, f64::max).map(|()| Self { worth: largest[0], ..self })
    }

    /// From the sum of all ranks' [losses](Build::losses).
    pub fn kept(&self, losses: f64) -> f64 {
        (1.0 - self.lost(losses)).max(0.0)
    }

    /// The share of the squared norm that these losses are.
    pub fn lost(&self, losses: f64) -> f64 {
        if losses > 0.0 { (losses.sqrt() * (self.unit / self.norms.two)).powi(2) } else { 0.0 }
    }

    /// The most that truncation has changed a value so far. Once that says nothing, the build counts no more leaks,
    /// and this involves no other rank. All ranks must call it.
    pub fn truncation(&self, world: &mut World, build: &mut Build) -> Result<Option<f64>> {
        let Some(leaks) = build.leaks() else { return Ok(None) };
        let mut sum = [leaks];
        world.all_reduce(&mut sum, |a, b| a + b)?;
        let left_out = sum[0] * self.unit;
        if left_out > MOST_LEFT_OUT * self.norms.one {
            build.stop_counting_leaks();
            return Ok(None);
        }
        Ok(Some(finite(left_out * self.worth * self.gain)))
    }

    /// An angle that is taken for a quarter turn may be off by twice what rounding is allowed.
    fn with_rounding(&self, truncation: f64, turning: f64, value: f64) -> f64 {
        finite(truncation + self.worth * self.norms.with_gain(self.gain).rounding(3.0 * turning, value))
    }

    /// It holds however the gates have rounded.
    fn limit(&self, value: f64) -> f64 {
        let limit = self.norms.with_gain(self.gain).value_limit(value);
        if self.is_bounded { self.with_rounding(limit, 0.0, value) } else { f64::MAX }
    }

    pub fn error(&self, value: f64, truncation: Option<f64>, turning: f64) -> f64 {
        self.with_rounding(truncation.unwrap_or(f64::MAX), turning, value).min(self.limit(value))
    }

    pub fn error_at_stop(&self, number: usize, value: f64, ledger: &Ledger) -> f64 {
        ledger.stops.get(number).copied().unwrap_or_else(|| self.error(value, None, ledger.turning))
    }

    /// For terms with this value, after all ranks' [losses](Build::losses). See `journal/readouts.md`.
    pub fn distance(&self, value: f64, truncation: Option<f64>, losses: f64, turning: f64) -> Distance {
        // Each gate drops a vector, and their lengths add up to no more than the root of their count times their squares.
        // The turning exceeds that count, and each gate's square is known only to the rounding of all squares.
        let unseen = 4.0 * f64::EPSILON * turning * (self.gain * self.norms.two / self.unit).powi(2);
        let by_squares = (turning * (losses.max(0.0) + unseen)).sqrt() * self.unit * self.gain;
        let by_sizes = truncation.unwrap_or(f64::MAX);
        Distance {
            norms: Norms { two: finite(self.norms.two * self.gain), ..self.norms.with_gain(self.gain) },
            in_any_state: self.with_rounding(by_sizes, turning, value),
            of_coefficients: self.with_rounding(by_sizes.min(by_squares), turning, value),
        }
    }

    pub fn limits(&self, value: f64, values: &[f64]) -> PropagationErrors {
        self.errors(value, values, [None; 2], &Ledger::default())
    }

    pub fn errors(
        &self,
        value: f64,
        values: &[f64],
        [truncation, kept]: [Option<f64>; 2],
        ledger: &Ledger,
    ) -> PropagationErrors {
        let limit = self.with_gain(None).limit(value);
        let is_swamped = self.gain > 1.0 && self.error(value, truncation, ledger.turning) >= limit;
        let is_void = is_swamped || !values.iter().chain([&value]).all(|value| value.is_finite());
        let accuracy = match truncation {
            Some(0.0) => Accuracy::Exact,
            Some(error) if error < limit => Accuracy::Estimated,
            _ => Accuracy::Unknown,
        };
        PropagationErrors {
            value: self.error(value, truncation, ledger.turning),
            values: values
                .iter()
                .enumerate()
                .map(|(number, &value)| self.error_at_stop(number, value, ledger))
                .collect(),
            kept,
            accuracy: accuracy.settled(kept, is_void),
            operator: truncation.map(|error| self.with_rounding(error, ledger.turning, value)),
            norms: self.norms.with_gain(self.gain),
        }
    }
}

impl<A: Algebra> Propagator<A> {
    /// Once in an attempt, since each point has a propagation of its own. A build has its own warning.
    pub(super) fn warn_of_propagation(&mut self, world: &mut World, found: &Propagation) -> Result<()> {
        if found.earlier_rules {
            self.warn_of_earlier_rules(world)?;
        }
        if !self.estimator.warns || self.is_built() {
            return Ok(());
        }
        let [of_accuracy, of_estimate] = &mut self.state.afresh.has_warned;
        let is_unknown = found.errors.as_ref().is_some_and(|errors| errors.accuracy == Accuracy::Unknown);
        if is_unknown && !std::mem::replace(of_accuracy, true) {
            let advice = match found.estimate {
                Some(_) => "any estimate is no bound",
                None => "--estimate gives a new job a likely error",
            };
            let cause = "a propagation has dropped too much or was stored without errors";
            engine::notify(world, &format!("warning: the accuracy is unknown, since {cause}; {advice}"))?;
        }
        if found.estimate.is_some_and(|estimate| estimate.error.is_none()) && !std::mem::replace(of_estimate, true) {
            engine::notify(world, NOT_CONVERGED)?;
        }
        Ok(())
    }
}
