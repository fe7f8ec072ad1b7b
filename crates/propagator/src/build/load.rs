//! A number of rows that all ranks add up. A survey has hundreds, so each takes only four bytes.

use std::ops::{Add, AddAssign};

use zerocopy::{FromBytes, Immutable, IntoBytes};

/// The other bits are then a float's.
const IS_ROUNDED: u32 = 1 << 31;

/// It is exact below 2^31, and otherwise has 24 bits. A reduction adds in one order, so the rounding repeats.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(transparent)]
pub struct Load(u32);

impl Load {
    #[inline(always)]
    pub fn new(rows: u64) -> Self {
        Self(if rows < IS_ROUNDED.into() { rows as u32 } else { (rows as f32).to_bits() | IS_ROUNDED })
    }

    #[inline(always)]
    pub fn rows(self) -> u64 {
        if self.0 < IS_ROUNDED { self.0.into() } else { f32::from_bits(self.0 ^ IS_ROUNDED) as u64 }
    }

    #[cold]
    fn add_large(self, other: Self) -> Self {
        Self::new(self.rows() + other.rows())
    }
}

impl Add for Load {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        match self.0.saturating_add(other.0) {
            sum @ ..IS_ROUNDED => Self(sum),
            _ => self.add_large(other),
        }
    }
}

impl AddAssign for Load {
    #[inline(always)]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

#[test]
fn small_sums_are_exact_and_large_ones_close() {
    let sizes = [0, 1, (1 << 30) - 1, 1 << 30, (1 << 31) - 1, 1 << 31, (1 << 32) + 5, 1_000_000_000_007];
    for (a, b) in sizes.into_iter().flat_map(|a| sizes.map(|b| (a, b))) {
        let error = (Load::new(a) + Load::new(b)).rows().abs_diff(a + b);
        assert!(error <= if a + b < 1 << 31 { 0 } else { (a + b) >> 23 }, "{a} + {b}");
    }
}
