//! What a build is asked to do.

use hashferry_core::Result;

use super::Threshold;
use super::rotations::Rotations;
use crate::limits::STAGE_GATES;
use crate::window::Window;
use crate::{Circuit, Point};

/// What is the same for all stages.
#[derive(Clone, Copy)]
pub struct Setting<'a> {
    pub circuit: &'a Circuit,
    pub point: &'a Point<'a>,
    pub threshold: Threshold,
    /// If not, it keeps only the terms that are not 0, and makes no blocks and no links.
    pub is_recorded: bool,
    /// No stage goes past this gate.
    pub end: usize,
    /// If it records nothing, it drops the terms under this size but for those that add to the value. Each gate that acts
    /// on a term shrinks it, so a long circuit's stages would otherwise mostly sweep terms that can no longer matter.
    pub fades_under: f64,
}

impl Setting<'_> {
    pub(super) fn rotations(&self, gates: std::ops::Range<usize>) -> Result<Rotations> {
        Ok(Rotations::new(Window::load(self.circuit, gates)?, self.point, self.threshold))
    }

    /// The most that a stage which starts at a gate may have.
    pub(super) fn rotations_from(&self, first: usize) -> Result<Rotations> {
        self.rotations(first..self.end.min(first + STAGE_GATES))
    }

    /// The most of a path that any gate can hand on, after all that could enlarge it.
    pub(super) fn largest_share(&self) -> Result<f64> {
        let (mut sine, mut growth) = (0.0f64, 1.0);
        for first in (0..self.end).step_by(STAGE_GATES) {
            let stage = self.rotations_from(first)?;
            sine = stage.turns.iter().fold(sine, |sine, turn| sine.max(turn.0.abs()));
            growth *= stage.growth();
        }
        Ok(sine * growth)
    }
}
