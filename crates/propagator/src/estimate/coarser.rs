//! The two coarser runs that come before a propagation. Their terms are gone by then, so they raise no peak.

use hashferry_core::{Result, World};
use serde::{Deserialize, Serialize};

use crate::{Algebra, Point, Propagator};

const RUNS: usize = 2;

/// Each has so many times the cut-off of the next.
const STEP: f64 = 4.0;

/// What they have found so far. All ranks have the same.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Coarser {
    /// The digest of the propagation that they are for.
    pub digest: u64,
    /// The value of each, and the norm that it dropped.
    runs: Vec<[f64; 2]>,
}

impl Coarser {
    pub fn are_done_for(&self, digest: u64) -> bool {
        self.digest == digest && self.runs.len() == RUNS
    }

    /// The largest distance from this value, less for a run that dropped more.
    pub(super) fn trend(&self, value: f64, dropped: f64) -> f64 {
        let of_run = |[other, more]: &[f64; 2]| (value - other).abs() * (dropped / more).min(1.0).sqrt();
        self.runs.iter().map(of_run).fold(0.0, f64::max)
    }
}

impl<A: Algebra> Propagator<A> {
    /// Makes those that the last commit lacks. All ranks must call it.
    pub(crate) fn run_coarser(&mut self, world: &mut World, point: &Point<'_>, digest: u64) -> Result<()> {
        if self.state.afresh.coarser.digest != digest {
            self.state.afresh.coarser = Coarser { digest, runs: Vec::new() };
        }
        for steps in (1..=RUNS - self.state.afresh.coarser.runs.len()).rev() {
            let (threshold, readout) = (self.threshold, self.state.afresh.readout.take());
            if threshold.has_cut_off() {
                self.threshold.set_cut_off(threshold.least() * STEP.powi(steps as i32));
            }
            self.algebra.coarsen(steps as u32);
            let found = self.value_and_dropped(world, point, steps as u64);
            self.algebra.coarsen(0);
            (self.threshold, self.state.afresh.readout) = (threshold, readout);
            self.state.afresh.coarser.runs.push(found?);
        }
        Ok(())
    }
}
