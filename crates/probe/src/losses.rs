//! What a probe has left out. These are sums of sizes, since lost terms can all count with one sign.

use serde::{Deserialize, Serialize};
use wide::f32x4;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::directions::DIRECTIONS;
use super::table::{Row, squares};

/// Sums over the terms that a probe has dropped.
#[derive(Clone, Copy, Default, Serialize, Deserialize, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Losses {
    /// Of the sizes of their coefficients.
    pub coefficients: f64,
    /// Of the sizes of their derivatives, in each direction.
    pub tangents: [f64; DIRECTIONS],
    /// At least the square of the largest derivative that a single term lost.
    pub largest_tangent: f64,
}

impl Losses {
    #[inline(always)]
    pub(crate) fn add_row(&mut self, row: &Row) {
        let sizes = f32x4::from(row.tangents).abs();
        self.add(row.coefficient.abs(), sizes, sizes);
    }

    /// Those of some terms.
    #[inline(always)]
    pub(crate) fn add(&mut self, coefficients: f64, tangents: f32x4, largest: f32x4) {
        self.coefficients += coefficients;
        self.tangents.iter_mut().zip(tangents.to_array()).for_each(|(sum, more)| *sum += f64::from(more));
        self.largest_tangent = self.largest_tangent.max(squares(largest.to_array()).into());
    }

    /// With those of another rank.
    pub(crate) fn join(self, other: Self) -> Self {
        Self {
            coefficients: self.coefficients + other.coefficients,
            tangents: std::array::from_fn(|place| self.tangents[place] + other.tangents[place]),
            largest_tangent: self.largest_tangent.max(other.largest_tangent),
        }
    }
}
