//! What a term would gain if one *small* gate before it had its sine raised to the slope floor.
//!
//! A gate is small if it has a parameter and its sine is under the floor. It hands on next to nothing, so by the
//! coefficients alone its slope would get no pairs. See `journal/slopes-of-small-angles.md`.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::Angle;

/// Two measures of it, of which the larger asks for pairs. Neither is ever raised again.
#[derive(Clone, Copy, Debug, Default, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct FirstOrder {
    /// Over all paths, with signs. It follows what many short steps add up to, but two parameters may cancel in it.
    sum: f64,
    /// The size of the largest path, which nothing cancels.
    largest: f64,
}

impl FirstOrder {
    /// What a gate adds for each unit of coefficient that it pairs, which is 0 unless it is small.
    pub fn of_gate(angle: Angle, sin: f64, floor: f64) -> Self {
        match angle {
            Angle::Parameter { index, scale } if sin.abs() < floor && scale != 0.0 => {
                // Parameters differ in weight, so that two gates which undo each other leave something in the sum.
                let weight = 1.0 - f64::from(index.wrapping_mul(0x9E37_79B9)) / (1u64 << 33) as f64;
                // The parameter's slope is the angle's times the scale.
                let raised = (floor * scale.abs()).clamp(floor, 1.0);
                Self { sum: (weight * raised).copysign(scale), largest: raised }
            }
            _ => Self::default(),
        }
    }

    /// Whether the sum alone decides all that it will, if no gate ever hands on more than this share of a path.
    #[inline(always)]
    pub fn needs_only_sum(self, largest_share: f64, bar: f64) -> bool {
        (self.largest * largest_share <= bar) & (self.sum != 0.0)
    }

    #[inline(always)]
    pub fn size(self) -> f64 {
        self.sum.abs().max(self.largest)
    }

    #[inline(always)]
    pub fn times(self, factor: f64) -> Self {
        Self { sum: self.sum * factor, largest: self.largest * factor.abs() }
    }

    /// With the paths of both.
    #[inline(always)]
    pub fn and(self, other: Self) -> Self {
        Self { sum: self.sum + other.sum, largest: self.largest.max(other.largest) }
    }
}
