//! A stage's gates as the build applies them.

use serde::{Deserialize, Serialize};

use crate::propagator::Point;
use crate::propagator::limits::NEGLIGIBLE_IN_BUILD;
use crate::propagator::window::Window;

/// When a term asks for its partner.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Threshold(Option<f64>);

impl Threshold {
    pub fn new(min_coefficient: Option<f64>) -> Self {
        Self(min_coefficient)
    }

    /// Differs between thresholds that make different builds.
    pub fn digest(self) -> u64 {
        self.0.map_or(u64::MAX, f64::to_bits)
    }

    /// What a sine times a coefficient must exceed.
    #[inline(always)]
    pub fn least(self) -> f64 {
        self.0.unwrap_or(0.0)
    }

    /// With no threshold the pairs do not depend on the coefficients. The build then holds 1 for each term, or 0 for
    /// one that fixed quarter turns have emptied, and its sines and cosines are likewise 1 or 0.
    #[inline(always)]
    pub fn only_marks(self) -> bool {
        self.0.is_none()
    }

    #[inline(always)]
    pub fn rounded(self, value: f64) -> f64 {
        if value.abs() < NEGLIGIBLE_IN_BUILD * self.least() { 0.0 } else { value }
    }
}

#[derive(Default)]
pub struct Rotations {
    pub window: Window,
    /// Each gate's sine and cosine.
    pub turns: Vec<(f64, f64)>,
}

impl Rotations {
    /// A build that is recorded also serves other points, so it makes pairs where a sine is 0 at this one.
    pub fn new(window: Window, point: &Point<'_>, threshold: Threshold, is_recorded: bool) -> Self {
        let turns = if threshold.only_marks() {
            let marks = window.angles.iter().map(|angle| angle.quarter_turns().unwrap_or((1.0, 1.0)));
            marks.map(|(sin, cos)| (sin.abs(), cos.abs())).collect()
        } else {
            let radians = point.radians();
            window.turns(|angle| if is_recorded { angle.built_from(radians(angle)) } else { radians(angle) }).collect()
        };
        Self { window, turns }
    }

    pub fn truncate(&mut self, gates: usize) {
        self.window.truncate(gates);
        self.turns.truncate(gates);
    }

    /// Whether a gate can make a pair.
    pub fn can_pair(&self, gate: usize) -> bool {
        self.turns[gate].0 != 0.0
    }
}
