//! What truncation takes from the sum of the coefficients' squares, in a propagation afresh.
//!
//! A pair keeps that sum, so it falls only where a term is scaled between its pairs. That is added up as it happens. The
//! difference of the whole sums would hold the rounding of every pair too.

use std::ops::AddAssign;

#[derive(Clone, Copy, Default)]
pub struct Losses {
    pub squares: f64,
    /// The sum of `|x sin θ|` over each gate and each term `x` that it leaves without a pair, if the threshold counts that.
    pub leaks: f64,
}

impl AddAssign for Losses {
    fn add_assign(&mut self, more: Self) {
        self.squares += more.squares;
        self.leaks += more.leaks;
    }
}

/// Of a term that was scaled, in the square of a unit.
#[inline(always)]
pub fn loss(before: f64, after: f64, per_unit: f64) -> f64 {
    let (before, after) = (before * per_unit, after * per_unit);
    (before - after) * (before + after)
}

/// Adds up numbers in an order that vectors of any width can keep.
#[inline(always)]
pub fn sum_by_lanes(numbers: &[f64]) -> f64 {
    let ((whole, rest), mut sums) = (numbers.as_chunks::<16>(), [0.0; 16]);
    whole.iter().for_each(|numbers| (0..16).for_each(|lane| sums[lane] += numbers[lane]));
    sums.iter().chain(rest).sum()
}
