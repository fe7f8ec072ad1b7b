//! Arithmetic whose rounding does not grow with the number of steps.

use std::array::from_mut;

use super::tables::PerPoint;

/// Adds to `sum`, and adds to `lost` exactly what that rounds away.
#[inline(always)]
pub fn add_compensated<const L: usize>(sum: &mut PerPoint<L>, lost: &mut PerPoint<L>, summand: PerPoint<L>) {
    let (mut sums, mut losses) = (*sum, *lost);
    for lane in 0..L {
        let (old, new) = (sums[lane], sums[lane] + summand[lane]);
        let taken = new - old;
        losses[lane] += (old - (new - taken)) + (summand[lane] - taken);
        sums[lane] = new;
    }
    (*sum, *lost) = (sums, losses);
}

/// A sum of floats whose error does not grow with their number, such as one over a rank's terms.
#[derive(Clone, Copy, Debug, Default)]
pub struct CompensatedSum {
    sum: f64,
    lost: f64,
}

impl CompensatedSum {
    /// Adds a number.
    #[inline(always)]
    pub fn add(&mut self, summand: f64) {
        add_compensated(from_mut(&mut self.sum), from_mut(&mut self.lost), [summand]);
    }

    /// The sum so far. It is not finite if any step has overflowed.
    #[inline]
    pub fn total(self) -> f64 {
        self.sum + self.lost
    }
}

/// Squares `high + low`. Plain squaring would double the error of all squarings before it.
pub fn square_precisely<const L: usize>(high: &mut PerPoint<L>, low: &mut PerPoint<L>) {
    for (high, low) in high.iter_mut().zip(low) {
        let square = *high * *high;
        let rest = high.mul_add(*high, -square) + 2.0 * *high * *low;
        *high = square + rest;
        *low = rest - (*high - square);
    }
}

/// The largest power of two that is no larger than a size, but no less than the least normal float.
pub fn unit_of(size: f64) -> f64 {
    f64::from_bits(size.to_bits() & f64::INFINITY.to_bits()).max(f64::MIN_POSITIVE)
}
