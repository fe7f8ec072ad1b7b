//! The rules of truncation, of this release and of earlier ones.
//!
//! Stored answers stay as they were given, and no result may mix two rules. So work that an earlier release began is
//! finished under that release's rules. A build's digest tells which those are.

use serde::{Deserialize, Serialize};

use crate::Angle;

/// Commits hold these, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Rules {
    /// It had no slope floor.
    Of0_1_0,
    /// Nor had this, but it moved angles near 0. It let a quarter turn silence a term that no other can ask for.
    Of752b25e,
    /// This silenced them too. Its slope floor took no account of scales, or of terms that were written in parts. Like the others, it
    /// left ties to rounding.
    Of94b79f1,
    /// Afresh, a term that no other can ask for stopped asking once it was exactly 0.
    Of6910915,
    Current,
}

impl Rules {
    /// Where two give a build the same digest, they give it the same pairs.
    pub const NEWEST_FIRST: [Self; 5] =
        [Self::Current, Self::Of6910915, Self::Of94b79f1, Self::Of752b25e, Self::Of0_1_0];

    /// The θ that a recorded build takes for a gate whose own is `radians`.
    pub fn built_at(self, angle: Angle, radians: f64) -> f64 {
        match angle {
            Angle::Parameter { index, scale } if self == Self::Of752b25e && libm::sin(radians).abs() < 1e-6 => {
                let step = 0.1 + 0.025 * f64::from(index.wrapping_mul(0x9E37_79B9)) / f64::from(u32::MAX);
                radians + (scale * step).clamp(-0.5, 0.5)
            }
            _ => radians,
        }
    }

    pub fn have_slope_floor(self) -> bool {
        self >= Self::Of94b79f1
    }

    pub fn heed_heavy_terms(self) -> bool {
        self == Self::Of0_1_0 || self >= Self::Of6910915
    }

    /// Whether ties have a margin and quarter turns are exact, and no sum of the build overflows or passes for truncation.
    pub fn allow_for_rounding(self) -> bool {
        self >= Self::Of6910915
    }
}
