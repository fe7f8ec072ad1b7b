//! Where a gate's angle comes from.

use serde::{Deserialize, Serialize};

/// A gate's angle θ.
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
}

impl Angle {
    /// θ at a point.
    #[inline]
    pub fn at(self, point: &[f64]) -> f64 {
        match self {
            Self::Fixed(angle) => angle,
            Self::Parameter { index, scale } => scale * point[index as usize],
        }
    }

    /// The exact sine and cosine, if the angle is fixed and within rounding of a multiple of π/2.
    pub fn quarter_turns(self) -> Option<(f64, f64)> {
        let Self::Fixed(angle) = self else { return None };
        let (sin, cos) = libm::sincos(angle);
        let rounding = (4.0 * f64::EPSILON * angle.abs()).min(1e-13);
        (sin.abs().min(cos.abs()) <= rounding).then(|| (sin.round(), cos.round()))
    }
}
