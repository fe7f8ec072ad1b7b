//! What a recorded build has kept of the observable, and what it has left out.

use hashferry_core::Result;

use super::lens::Seen;
use super::reach::Reach;
use super::rotations::Rotations;
use super::{Build, Setting};
use crate::CompensatedSum;
use crate::limits::NEGLIGIBLE_IN_BUILD;

impl Build {
    /// This rank's sum of `(coefficient / norm)²`, without the constant. It adds the last stage's leaks, changes no row,
    /// and no stage may follow it.
    pub fn squares(&mut self, setting: Setting<'_>, norm: f64) -> Result<f64> {
        let setting = self.complete(setting);
        let (last, terms, lens) = (self.owed(setting)?, &self.terms, &mut self.scratch.lens);
        lens.move_to(&last, Rotations::default(), Reach::FULL, 0, setting.threshold)?;
        lens.prepare(terms)?;
        let (norm, mut seen, mut sum) = (setting.threshold.seed(norm), Seen::EMPTY, CompensatedSum::default());
        terms.each_group(|listed| {
            for rows in listed.batches(0) {
                let mut batch = listed.batch(rows);
                lens.look(terms, &batch, &mut seen);
                self.losses += lens.losses(&batch, &mut seen);
                lens.scale(&mut batch, &seen);
                for (&length, value) in batch.lengths.iter().zip(batch.values) {
                    if length as usize > terms.keys.least_bytes() {
                        sum.add((*value / norm).powi(2));
                    }
                }
            }
            Ok(())
        })?;
        Ok(sum.total())
    }

    /// What truncation alone has taken from those [squares](Self::squares), where noise has taken some too.
    pub fn truncated_squares(&self, setting: Setting<'_>, norm: f64) -> f64 {
        self.losses.squares / (setting.threshold.seed(norm) * setting.threshold.per_unit).powi(2)
    }

    /// The sum of the sizes of what this rank has left out so far, if that is counted.
    pub fn left_out(&self, setting: Setting<'_>) -> Option<f64> {
        // A term is rounded to 0 at most once after each of its pairs.
        let roundings = 2 * self.position.pairs + setting.circuit.term_count() as u64;
        let rounded = roundings as f64 * NEGLIGIBLE_IN_BUILD * setting.threshold.least();
        self.leaks().map(|leaks| leaks / setting.threshold.seed(setting.threshold.per_unit) + rounded)
    }
}
