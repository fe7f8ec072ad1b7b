//! What a recorded build has kept of the observable.

use super::reach::Reach;
use super::rotations::Rotations;
use super::seen::Seen;
use super::{Build, Setting};
use crate::Result;
use crate::propagator::CompensatedSum;
use crate::propagator::limits::BATCH;

impl Build {
    /// This rank's sum of `(coefficient / norm)²`, without the constant. It changes no row, and no stage may follow it.
    pub fn squares(&mut self, setting: Setting<'_>, norm: f64) -> Result<f64> {
        let setting = self.complete(setting);
        let (last, terms, lens) = (self.owed(setting)?, &self.terms, &mut self.scratch.lens);
        lens.move_to(&last, Rotations::default(), Reach::FULL, 0, setting.threshold)?;
        let (norm, mut seen, mut sum) = (setting.threshold.seed(norm), Seen::EMPTY, CompensatedSum::default());
        // The first bin is for the key with no bits.
        for bin in terms.bins.iter().skip(1) {
            for start in (0..bin.rows).step_by(BATCH) {
                seen.list(bin, (start..bin.rows).take(BATCH), 0, |_| true);
                lens.look(terms, bin, &mut seen);
                for entry in 0..seen.len {
                    let share = lens.weigh(terms, bin, &seen, entry).0.value / norm;
                    sum.add(share * share);
                }
            }
        }
        Ok(sum.total())
    }
}
