//! Where an evaluation's commits fall.
//!
//! A cut within an evaluation writes all of its inputs, and a commit after it writes next to nothing. So one that takes
//! seconds, but less than a crash may lose, passes no safe point and is committed at its end.

use std::ops::Range;

use super::limits::{BUILD_WORK, PRUNE_WORK};
use crate::{Result, World};

/// Shorter evaluations end often enough for the agents to cut between them.
const WHOLE_SECONDS: Range<f64> = 1.0..8.0;

/// What one point is expected to take. All ranks have the same figure.
#[derive(Clone, Copy, Default)]
pub struct Pace(Option<f64>);

impl Pace {
    pub fn is_known(self) -> bool {
        self.0.is_some()
    }

    /// The first guess. Returns whether the build was long enough to deserve a commit of its own.
    pub fn start(&mut self, world: &mut World, build_seconds: f64) -> Result<bool> {
        self.0 = Some(0.0);
        if world.commits() && world.commits.every_rounds.is_none() {
            self.0 = Some(world.broadcast_value(&(build_seconds / (BUILD_WORK + PRUNE_WORK)))?);
        }
        Ok(self.is_slow())
    }

    pub fn is_slow(self) -> bool {
        self.0.is_some_and(|seconds| seconds >= WHOLE_SECONDS.start)
    }

    /// Whether a pass of so many points goes without safe points.
    pub fn is_whole(self, lanes: usize) -> bool {
        self.is_slow() && self.0.is_some_and(|seconds| seconds * (lanes as f64) < WHOLE_SECONDS.end)
    }

    /// Whether so many points may share a pass. A long one would be cut, and the cut is as many times as large.
    pub fn allows(self, lanes: usize) -> bool {
        !self.is_slow() || self.is_whole(lanes)
    }

    /// Notes what a point took. Quick jobs are spared the message, and keep their safe points.
    pub fn note(&mut self, world: &mut World, seconds: f64) -> Result<()> {
        if self.is_slow() {
            self.0 = Some(world.broadcast_value(&seconds)?);
        }
        Ok(())
    }
}
