//! Where a rotation's angle comes from, or a channel's rate.

use serde::{Deserialize, Serialize};

/// A gate's angle θ, or its rate if it is noise.
///
/// A gate with a rate is a *channel*. It scales the terms that it acts on by `exp(-2 rate)`, and makes no pair. A rate may
/// be negative.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Angle {
    /// The same at every point.
    Fixed(f64),
    /// `scale * point[index]`.
    Parameter {
        /// Within the circuit's parameters.
        index: u32,
        /// The factor.
        scale: f64,
    },
    /// A rate that is the same at every point.
    Rate(f64),
    /// A rate of `scale * point[index]`.
    RateParameter {
        /// Within the circuit's parameters.
        index: u32,
        /// The factor.
        scale: f64,
    },
}

impl Angle {
    /// θ or the rate at a point.
    #[inline]
    pub fn at(self, point: &[f64]) -> f64 {
        match self {
            Self::Fixed(number) | Self::Rate(number) => number,
            Self::Parameter { index, scale } | Self::RateParameter { index, scale } => scale * point[index as usize],
        }
    }

    /// The index and the scale of its parameter, unless it is fixed.
    #[inline]
    pub fn parameter(self) -> Option<(u32, f64)> {
        match self {
            Self::Fixed(_) | Self::Rate(_) => None,
            Self::Parameter { index, scale } | Self::RateParameter { index, scale } => Some((index, scale)),
        }
    }

    /// Whether its gate is a channel.
    #[inline]
    pub fn is_rate(self) -> bool {
        matches!(self, Self::Rate(_) | Self::RateParameter { .. })
    }

    /// What stands for the sine and the cosine of a channel with this rate.
    pub fn turn_of_rate(rate: f64) -> (f64, f64) {
        (0.0, libm::exp(-2.0 * rate))
    }

    /// The least of 0 and its rate at any point.
    pub fn least_rate(self) -> f64 {
        match self {
            Self::Fixed(_) | Self::Parameter { .. } => 0.0,
            Self::Rate(rate) => rate.min(0.0),
            Self::RateParameter { .. } => f64::NEG_INFINITY,
        }
    }

    /// The [gain](crate::Circuit::gain) of channels whose negative rates have this sum.
    pub fn gain(rates: f64) -> f64 {
        crate::finite(Self::turn_of_rate(rates).1)
    }

    /// The exact sine and cosine, if the angle is fixed and within rounding of a multiple of π/2.
    pub fn quarter_turns(self) -> Option<(f64, f64)> {
        let Self::Fixed(angle) = self else { return None };
        let (sin, cos) = libm::sincos(angle);
        let rounding = (4.0 * f64::EPSILON * angle.abs()).min(1e-13);
        (sin.abs().min(cos.abs()) <= rounding).then(|| (sin.round(), cos.round()))
    }
}
