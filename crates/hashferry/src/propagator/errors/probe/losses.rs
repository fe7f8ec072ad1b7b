//! What a probe has left out on its way in one direction.

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::directions::DIRECTIONS;
use super::table::{Row, squares};

/// A sum over coefficients, and then over their derivatives in each direction.
pub type Sums = [f64; 1 + DIRECTIONS];

#[derive(Clone, Copy, Default, Serialize, Deserialize, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Losses {
    /// The squares of the terms that a gate did not pair, times the size of its sine. The square of the sine would give the
    /// norm that is lost, but short steps add up in phase.
    pub unpaired: Sums,
    /// The squares of the terms that were dropped to make room.
    pub dropped: Sums,
    /// The sizes of all that was lost. No value is off by more than the first.
    pub sizes: Sums,
    /// How often terms were dropped.
    pub thinnings: f64,
    /// The square of the largest derivative that a single term lost.
    pub largest_tangent: f64,
}

impl Losses {
    #[inline(always)]
    pub fn drop_row(&mut self, row: &Row) {
        self.dropped[0] += row.coefficient * row.coefficient;
        self.dropped[1..].iter_mut().zip(row.tangents).for_each(|(sum, one)| *sum += f64::from(one * one));
        self.sizes[0] += row.coefficient.abs();
        self.sizes[1..].iter_mut().zip(row.tangents).for_each(|(sum, one)| *sum += f64::from(one.abs()));
        self.largest_tangent = self.largest_tangent.max(squares(row.tangents).into());
    }

    /// With those of another rank.
    pub fn join(self, other: Self) -> Self {
        Self {
            unpaired: std::array::from_fn(|place| self.unpaired[place] + other.unpaired[place]),
            dropped: std::array::from_fn(|place| self.dropped[place] + other.dropped[place]),
            sizes: std::array::from_fn(|place| self.sizes[place] + other.sizes[place]),
            thinnings: self.thinnings.max(other.thinnings),
            largest_tangent: self.largest_tangent.max(other.largest_tangent),
        }
    }

    /// Both kinds together. A term may be made and dropped again and again, in phase for as many `steps` as a turn takes.
    pub fn squares(&self, steps: f64) -> Sums {
        std::array::from_fn(|place| self.unpaired[place] + steps.min(self.thinnings).max(1.0) * self.dropped[place])
    }
}
