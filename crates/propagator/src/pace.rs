//! Keeps a pass of several points so short that commits can fall between passes, where they are small.

use hashferry_core::{Result, World, engine};

use super::limits::{BUILD_WORK, PRUNE_WORK};

/// A point that is expected to take less is never the reason for a cut within a pass.
const QUICK_SECONDS: f64 = 1.0;

/// A longer pass would be cut, and the cut of several points is as many times as large.
const PASS_SECONDS: f64 = 8.0;

/// What one point is expected to take. All ranks have the same figure.
#[derive(Clone, Copy, Default)]
pub struct Pace(Option<f64>);

impl Pace {
    /// The first guess, unless it has been made.
    pub fn start(&mut self, world: &mut World, build_seconds: f64) -> Result<()> {
        if self.0.is_none() && world.commits() && !engine::commits(world).go_by_rounds() {
            self.0 = Some(world.broadcast_value(&(build_seconds / (BUILD_WORK + PRUNE_WORK)))?);
        }
        Ok(())
    }

    /// Whether so many points may share a pass.
    pub fn allows(self, lanes: usize) -> bool {
        self.0.is_none_or(|seconds| seconds < QUICK_SECONDS || seconds * (lanes as f64) < PASS_SECONDS)
    }

    /// Notes what a point took. Quick jobs are spared the message.
    pub fn note(&mut self, world: &mut World, seconds: f64) -> Result<()> {
        if self.0.is_some_and(|expected| expected >= QUICK_SECONDS) {
            self.0 = Some(world.broadcast_value(&seconds)?);
        }
        Ok(())
    }
}
