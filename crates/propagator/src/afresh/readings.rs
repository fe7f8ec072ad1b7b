//! Sums that a solver reads from the terms at every stop, and how far those terms may be from the true ones.

use hashferry_core::{Result, World};
use serde::{Deserialize, Serialize};

use super::Propagation;
use super::errors::Gauge;
use crate::errors::finite;
use crate::{Algebra, ErrorMode, Norms, OwnTerms, Propagator};

/// What a solver reads from every propagation: at each of its stops, and at its end.
pub trait Readout: Send + Sync {
    /// If not, it only hears of the stops, and there are no readings.
    fn has_sums(&self) -> bool;

    /// What this rank's terms add to each sum. Every rank returns as many numbers.
    fn sums(&self, terms: OwnTerms<'_>) -> Result<Vec<f64>>;

    /// Hears of a stop as soon as it is passed, and again when a resumed program comes to it. It involves no other rank.
    fn passed(&self, world: &mut World, stop: Stop<'_>) -> Result<()>;
}

/// What a propagation has found at one of its stops.
#[derive(Clone, Copy, Debug)]
pub struct Stop<'a> {
    /// From 0.
    pub number: usize,
    /// The sum over all terms of coefficient times worth.
    pub value: f64,
    /// Its error, unless errors are switched off.
    pub error: Option<f64>,
    /// If the [`Readout`] has sums.
    pub reading: Option<&'a Reading>,
}

/// The sums of a [`Readout`], over all ranks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// In the readout's order.
    pub sums: Vec<f64>,
    /// It gives their errors.
    pub distance: Distance,
}

/// Bounds on how far some terms are from those of the untruncated circuit, in a [bounded](Algebra::is_bounded) algebra.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Distance {
    /// What the norms of the true terms cannot exceed. `one` bounds their expectation in any state.
    pub(super) norms: Norms,
    /// Of the expectation in any state.
    pub(super) in_any_state: f64,
    /// The root of the sum of the squares of the coefficients' errors.
    pub(super) of_coefficients: f64,
}

impl Distance {
    /// The error of the expectation in a state, in which a term's worth is a product of up to so many factors.
    pub fn of_expectation(&self, expectation: f64, factors: usize) -> f64 {
        let truncation = self.in_any_state.min(self.norms.value_limit(expectation));
        finite(truncation + self.norms.rounding(factors as f64, expectation))
    }

    /// The error of the coefficients' product with a vector of this length.
    pub fn of_overlap(&self, overlap: f64, length: f64) -> f64 {
        let most = length * libm::hypot(self.norms.two, self.norms.constant);
        finite((length * self.of_coefficients).min(overlap.abs() + most) + 4.0 * f64::EPSILON * most)
    }

    /// The error of the sum of some coefficients' squares, of which the constant is not one.
    pub fn of_squares(&self, squares: f64) -> f64 {
        let (root, off, most) = (squares.sqrt(), self.of_coefficients, self.norms.two * self.norms.two);
        let (fall, rise) = (off.min(root) * (2.0 * root - off.min(root)), off * (2.0 * root + off));
        finite(fall.max(rise.min(most - squares + 4.0 * f64::EPSILON * most)))
    }
}

/// A readout's sums over all ranks, and the sum of their losses.
pub fn sums(world: &mut World, readout: &dyn Readout, terms: OwnTerms<'_>, losses: f64) -> Result<(Vec<f64>, f64)> {
    let mut sums = [readout.sums(terms)?, vec![losses]].concat();
    world.all_reduce(&mut sums, |a, b| a + b)?;
    let losses = sums.pop().expect("it was added");
    Ok((sums, losses))
}

impl<A: Algebra> Propagator<A> {
    /// Gives every propagation its [`readings`](Propagation::readings). Commits hold those, so call it before the first
    /// propagation, and with the same readout in a resumed program.
    pub fn set_readout(&mut self, readout: std::sync::Arc<dyn Readout>) {
        self.state.afresh.readout = Some(readout);
    }

    /// Tells the readout of the stops that the latest terms have passed, from `first` on.
    pub(super) fn tell_own_stops(&self, world: &mut World, first: usize) -> Result<()> {
        let (Some(readout), Some((at, _))) = (&self.state.afresh.readout, &self.state.afresh.run) else {
            return Ok(());
        };
        let gauge = Gauge::new(&self.circuit, &self.algebra)?.with_gain(at.ledger.gain);
        (first..).zip(&at.values[first..]).try_for_each(|(number, &value)| {
            let error = (self.estimator.mode == ErrorMode::On).then(|| gauge.error_at_stop(number, value, &at.ledger));
            readout.passed(world, Stop { number, value, error, reading: at.readings.get(number) })
        })
    }

    /// The same for all stops of a result that was remembered.
    pub(super) fn tell_known_stops(&self, world: &mut World, known: &Propagation) -> Result<()> {
        let Some(readout) = &self.state.afresh.readout else { return Ok(()) };
        known.values.iter().enumerate().try_for_each(|(number, &value)| {
            let error = known.errors.as_ref().map(|errors| errors.values[number]);
            readout.passed(world, Stop { number, value, error, reading: known.readings.get(number) })
        })
    }
}
