//! Coefficients of two floats, so that the rounding of thousands of cosines between two pairs does not add up.

use std::ops::Mul;

/// The second float is what the first has lost to rounding.
#[derive(Clone, Copy, Default)]
pub struct Precise(pub f64, f64);

impl From<f64> for Precise {
    fn from(number: f64) -> Self {
        Self(number, 0.0)
    }
}

impl Mul<f64> for Precise {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        let product = self.0 * factor;
        let lost = self.0.mul_add(factor, -product) + self.1 * factor;
        let sum = product + lost;
        if sum.is_finite() { Self(sum, lost - (sum - product)) } else { product.into() }
    }
}

impl From<Precise> for f64 {
    fn from(number: Precise) -> Self {
        number.0
    }
}
