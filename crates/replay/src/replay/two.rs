//! Arithmetic on two numbers for each point, such as those at the ends of a pair. For one point they share a register,
//! and with AVX2 those of two pairs do.

use std::ops::{Add, Mul, Sub};

use hashferry_packed::picked::avx::Avx;
use hashferry_packed::tables::{PerPoint, zip};
use wide::f64x2;

#[inline(always)]
pub fn times<const L: usize>(a: PerPoint<L>, b: PerPoint<L>) -> PerPoint<L> {
    zip(a, b, |a, b| a * b)
}

/// Rounds what is smaller than `least` to 0, before it can turn into a slow denormal.
#[inline(always)]
pub fn rounded<const L: usize>(lanes: PerPoint<L>, least: PerPoint<L>) -> PerPoint<L> {
    zip(lanes, least, |number, least| if number.abs() < least { 0.0 } else { number })
}

#[derive(Clone, Copy)]
pub struct Two<const L: usize>(pub [PerPoint<L>; 2]);

impl<const L: usize> Two<L> {
    pub const ZERO: Self = Self([[0.0; L]; 2]);

    #[inline(always)]
    fn vector(self) -> f64x2 {
        f64x2::from([self.0[0][0], self.0[1][0]])
    }

    #[inline(always)]
    fn of_vector(vector: f64x2) -> Self {
        let [first, second] = vector.to_array();
        Self([[first; L], [second; L]])
    }

    #[inline(always)]
    pub fn swapped(self) -> Self {
        Self([self.0[1], self.0[0]])
    }

    #[inline(always)]
    pub fn rounded(self, least: PerPoint<L>) -> Self {
        if L == 1 {
            Self::of_vector(!self.vector().abs().simd_lt(f64x2::splat(least[0])) & self.vector())
        } else {
            Self([rounded(self.0[0], least), rounded(self.0[1], least)])
        }
    }
}

/// Those of two pairs.
#[derive(Clone, Copy)]
pub struct Four<const L: usize>(pub [Two<L>; 2], pub Option<Avx>);

impl<const L: usize> Four<L> {
    #[inline(always)]
    fn vector(self) -> [f64; 4] {
        let [Two([a, b]), Two([c, d])] = self.0;
        [a[0], b[0], c[0], d[0]]
    }

    #[inline(always)]
    fn with(self, [a, b, c, d]: [f64; 4]) -> Self {
        Self([Two([[a; L], [b; L]]), Two([[c; L], [d; L]])], self.1)
    }

    #[inline(always)]
    pub fn swapped(self) -> Self {
        match self.1 {
            Some(avx) if L == 1 => self.with(avx.swapped(self.vector())),
            _ => Self([self.0[0].swapped(), self.0[1].swapped()], None),
        }
    }

    #[inline(always)]
    pub fn rounded(self, least: PerPoint<L>) -> Self {
        match self.1 {
            Some(avx) if L == 1 => self.with(avx.rounded(self.vector(), [least[0]; 4])),
            _ => Self([self.0[0].rounded(least), self.0[1].rounded(least)], None),
        }
    }
}

macro_rules! operators {
    ($($name:ident $method:ident),+) => {$(
        impl<const L: usize> $name for Two<L> {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                if L == 1 {
                    Self::of_vector(self.vector().$method(other.vector()))
                } else {
                    Self([zip(self.0[0], other.0[0], f64::$method), zip(self.0[1], other.0[1], f64::$method)])
                }
            }
        }

        impl<const L: usize> $name for Four<L> {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                match self.1 {
                    Some(avx) if L == 1 => self.with(avx.$method(self.vector(), other.vector())),
                    _ => Self([self.0[0].$method(other.0[0]), self.0[1].$method(other.0[1])], None),
                }
            }
        }
    )+};
}

operators!(Add add, Sub sub, Mul mul);
