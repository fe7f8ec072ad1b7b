//! What a recorded build has kept of the observable, and what it has left out.

use hashferry_core::Result;

use super::reach::Reach;
use super::rotations::Rotations;
use super::row::{self, SETTLED};
use super::seen::Seen;
use super::{Build, Setting};
use crate::CompensatedSum;
use crate::limits::{BATCH, NEGLIGIBLE_IN_BUILD};

impl Build {
    /// This rank's sum of `(coefficient / norm)²`, without the constant. It adds the last stage's leaks, changes no row,
    /// and no stage may follow it.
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
                    let (row, share) =
                        (bin.from(seen.rows[entry]), lens.weigh(terms, bin, &seen, entry).0.value / norm);
                    sum.add(share * share);
                    if self.counts_leaks && !row::has(row, SETTLED) {
                        self.losses.leaks += row::value(row).abs() * seen.leak_shares[entry];
                    }
                }
            }
        }
        Ok(sum.total())
    }

    /// The sum of the sizes of what this rank has left out so far, if that is counted.
    pub fn left_out(&self, setting: Setting<'_>) -> Option<f64> {
        // A term is rounded to 0 at most once after each of its pairs.
        let roundings = 2 * self.position.pairs + setting.circuit.term_count() as u64;
        let rounded = roundings as f64 * NEGLIGIBLE_IN_BUILD * setting.threshold.least();
        self.leaks().map(|leaks| leaks / setting.threshold.seed(1.0) + rounded)
    }
}
