//! The two types of value.

use hashferry::Value;

use crate::answer::{Results, Sums};

pub(super) trait Number: Value + Default + Send + Sync {
    fn drawn(bits: u64) -> Self;
    fn weight(bits: u64) -> Self;
    fn times(self, other: Self) -> Self;
    fn bits(self) -> u64;
    fn results(contributions: u64, evaluations: impl Iterator<Item = [u64; 2]>) -> Results;

    #[inline(always)]
    fn plus(mut self, other: Self) -> Self {
        self.combine(other);
        self
    }
}

impl Number for u64 {
    #[inline(always)]
    fn drawn(bits: u64) -> Self {
        bits | 1
    }

    #[inline(always)]
    fn weight(bits: u64) -> Self {
        Self::drawn(bits) << 1
    }

    #[inline(always)]
    fn times(self, other: Self) -> Self {
        self.wrapping_mul(other)
    }

    fn bits(self) -> u64 {
        self
    }

    fn results(contributions: u64, evaluations: impl Iterator<Item = [u64; 2]>) -> Results {
        let evaluations = evaluations.map(|[value, adjoint]| Sums { value, adjoint }).collect();
        Results::SyntheticU64 { contributions, evaluations }
    }
}

impl Number for f64 {
    #[inline(always)]
    fn drawn(bits: u64) -> Self {
        (bits >> 11) as i64 as f64 / (1u64 << 53) as f64 - 0.5
    }

    #[inline(always)]
    fn weight(bits: u64) -> Self {
        Self::drawn(bits)
    }

    #[inline(always)]
    fn times(self, other: Self) -> Self {
        self * other
    }

    fn bits(self) -> u64 {
        self.to_bits()
    }

    fn results(contributions: u64, evaluations: impl Iterator<Item = [u64; 2]>) -> Results {
        let sums = |bits: [u64; 2]| Sums { value: f64::from_bits(bits[0]), adjoint: f64::from_bits(bits[1]) };
        Results::SyntheticF64 { contributions, evaluations: evaluations.map(sums).collect() }
    }
}
