//! When a term asks for its partner.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::first_order::FirstOrder;
use super::slopes::SlopeFloor;
use crate::propagator::limits::NEGLIGIBLE_IN_BUILD;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Threshold {
    min_coefficient: Option<f64>,
    pub(super) slope_floor: SlopeFloor,
    /// Smaller coefficients become 0.
    negligible: f64,
}

impl Threshold {
    pub fn new(min_coefficient: Option<f64>) -> Self {
        let negligible = NEGLIGIBLE_IN_BUILD * min_coefficient.unwrap_or(0.0);
        Self { min_coefficient, slope_floor: SlopeFloor::default(), negligible }
    }

    /// For a build whose coefficients are the answer. It has no slopes, and its stages round nothing away. With no
    /// `min_coefficient`, every term that is not 0 asks.
    pub fn afresh(self) -> Self {
        Self { negligible: 0.0, ..Self::new(Some(self.least())) }
    }

    /// Differs between thresholds that make different builds.
    pub fn digest(self) -> u64 {
        let least = self.min_coefficient.map_or(u64::MAX, f64::to_bits);
        self.slope_floor.name().map_or(least, |floor| xxh3_64_with_seed(&floor.to_le_bytes(), least))
    }

    /// What a sine times a coefficient must exceed.
    #[inline(always)]
    pub fn least(self) -> f64 {
        self.min_coefficient.unwrap_or(0.0)
    }

    /// With no threshold the pairs do not depend on the coefficients. The build then holds 1 for each term, or 0 for
    /// one that fixed quarter turns have emptied, and its sines and cosines are likewise 1 or 0.
    #[inline(always)]
    pub fn only_marks(self) -> bool {
        self.min_coefficient.is_none()
    }

    #[inline(always)]
    pub fn rounded(self, value: f64) -> f64 {
        if value.abs() < self.negligible { 0.0 } else { value }
    }

    #[inline(always)]
    pub fn rounded_first_order(self, first_order: FirstOrder) -> FirstOrder {
        if first_order.size() < self.negligible { FirstOrder::default() } else { first_order }
    }
}
