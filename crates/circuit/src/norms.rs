//! The sizes of an observable, and the bounds that follow from them alone.

use hashferry_core::Result;
use hashferry_packed::rounding::CompensatedSum;
use serde::{Deserialize, Serialize};

use crate::limits::STAGE_GATES;
use crate::{Angle, Circuit, Point};

/// The sizes of an observable without its constant, once terms with one key are added up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Norms {
    /// The sum of the coefficients' sizes.
    pub one: f64,
    /// The root of the sum of their squares.
    pub two: f64,
    /// The largest size.
    pub largest: f64,
    /// The coefficient of the key with no bits.
    pub constant: f64,
}

impl Norms {
    /// The bits do not depend on the order of `sizes`.
    pub(crate) fn new(mut sizes: Vec<f64>, constant: f64) -> Self {
        sizes.sort_unstable_by_key(|size| size.to_bits());
        let (largest, mut squares) = (sizes.last().copied().unwrap_or(0.0), CompensatedSum::default());
        for share in sizes.iter().filter(|&&size| size > 0.0).map(|size| size / largest) {
            squares.add(share * share);
        }
        let one = sizes.iter().fold(0.0, |sum, size| sum + size);
        Self { one: finite(one), two: finite(largest * squares.total().sqrt()), largest, constant }
    }

    /// Those that bound the answers of a circuit with this [gain](Circuit::gain).
    pub fn with_gain(self, gain: f64) -> Self {
        Self { one: finite(self.one * gain), ..self }
    }

    /// How far any value can be from the true one, in a [bounded](crate::Algebra::is_bounded) algebra.
    pub fn value_limit(&self, value: f64) -> f64 {
        finite((value - self.constant).abs() + self.one)
    }

    /// The same for a slope. `scales` is the sum of the sizes of the scales of its parameter's gates, with those of
    /// channels counted twice.
    pub fn slope_limit(&self, slope: f64, scales: f64) -> f64 {
        finite(slope.abs() + scales * self.one)
    }

    /// A bound on a value's rounding, given the circuit's [`turning`](Circuit::turning). A slope's is this times its `scales`.
    pub fn rounding(&self, turning: f64, value: f64) -> f64 {
        finite(2.0 * f64::EPSILON * (1.0 + turning) * finite(self.one + self.constant.abs()).max(value.abs()))
    }
}

/// Whether a key is that of the observable's constant, on which no gate acts.
#[inline]
pub fn is_constant(key: &[u64]) -> bool {
    key.iter().all(|&word| word == 0)
}

/// Takes infinity and NaN to the largest float.
#[inline]
pub fn finite(size: f64) -> f64 {
    size.min(f64::MAX)
}

impl Circuit {
    /// Those of the observable.
    pub fn norms(&self) -> Result<Norms> {
        if let Some(norms) = self.stored_norms() {
            return Ok(norms);
        }
        let mut sums = std::collections::BTreeMap::<Vec<u64>, f64>::new();
        let mut constant = 0.0;
        self.each_term(|key, coefficient| {
            *if is_constant(key) { &mut constant } else { sums.entry(key.to_vec()).or_default() } += coefficient;
            Ok(())
        })?;
        Ok(Norms::new(sums.into_values().map(f64::abs).collect(), constant))
    }

    /// The sum of `1 + |θ|` over the gates, with which rounding grows.
    pub fn turning(&self, point: &Point<'_>) -> Result<f64> {
        let mut turning = 0.0;
        self.each_radians(point, |radians| turning += 1.0 + radians.abs()).map(|()| turning)
    }

    /// The most by which the gates can enlarge an operator: the product of `exp(-2 rate)` over the negative rates.
    pub fn gain(&self, point: &Point<'_>) -> Result<f64> {
        let mut rates = 0.0;
        if self.has_noise() {
            self.each_angle_at(point, |angle, rate| rates += if angle.is_rate() { rate.min(0.0) } else { 0.0 })?;
        }
        Ok(Angle::gain(rates))
    }

    /// Whether it has noise, and a point has the same angles as another and no lower rate.
    pub fn only_adds_noise(&self, point: &Point<'_>, other: &Point<'_>) -> Result<bool> {
        let mut only_adds = self.has_noise();
        for first in (0..if only_adds { self.gate_count() } else { 0 }).step_by(STAGE_GATES) {
            let radians = [point.radians(), other.radians()];
            self.each_gate(first..self.gate_count().min(first + STAGE_GATES), |gate| {
                let [own, others] = radians.each_ref().map(|radians| radians(gate.angle));
                only_adds &= own == others || (gate.angle.is_rate() && own > others);
            })?;
        }
        Ok(only_adds)
    }

    /// The least `|sin θ cos θ|` of a rotation that a parameter turns.
    pub fn distance_from_clifford(&self, point: &Point<'_>) -> Result<f64> {
        let mut least = f64::INFINITY;
        self.each_angle_at(point, |angle, radians| {
            if matches!(angle, Angle::Parameter { scale, .. } if scale != 0.0) {
                least = least.min(libm::sin(2.0 * radians).abs() / 2.0);
            }
        })?;
        Ok(least)
    }

    /// Visits the θ or the rate of each gate, in order.
    pub fn each_radians(&self, point: &Point<'_>, mut visit: impl FnMut(f64)) -> Result<()> {
        self.each_angle_at(point, |_, radians| visit(radians))
    }

    fn each_angle_at(&self, point: &Point<'_>, mut visit: impl FnMut(Angle, f64)) -> Result<()> {
        (0..self.gate_count()).step_by(STAGE_GATES).try_for_each(|first| {
            let radians = point.radians();
            let gates = first..self.gate_count().min(first + STAGE_GATES);
            self.each_gate(gates, |gate| visit(gate.angle, radians(gate.angle)))
        })
    }
}
