//! The terms of a build that records nothing, which are all that it has.

use hashferry_core::Result;

use super::reach::Reach;
use super::rotations::Rotations;
use super::sweep::{Fate, Rules};
use super::terms::Terms;
use super::{Build, Setting, released, row};
use crate::Algebra;
use crate::limits::BATCH;

/// One rank's share of an operator. Each term is on one rank, and no coefficient is 0.
#[derive(Clone, Copy)]
pub struct OwnTerms<'a>(&'a Terms);

impl OwnTerms<'_> {
    /// Visits all of them, a batch at a time: the keys back to back, and their coefficients.
    pub fn each_batch(self, mut visit: impl FnMut(&[u64], &[f64]) -> Result<()>) -> Result<()> {
        let mut values = Vec::new();
        let rows = released::in_stored_order(self.0).filter(|row| row::value(row) != 0.0);
        self.0.each_batch(rows, (BATCH / self.0.words).max(1), |keys, rows| {
            values.clear();
            values.extend(rows.iter().map(|row| row::value(row)));
            visit(keys, &values)
        })
    }

    pub(crate) fn coefficients(&self) -> impl Iterator<Item = f64> {
        self.0.iter().map(row::value)
    }
}

impl Build {
    /// Applies the last stage's cosines, which the next stage would have done.
    pub fn settle(&mut self, setting: Setting<'_>, algebra: &mut dyn Algebra) -> Result<OwnTerms<'_>> {
        let setting = self.complete(setting);
        let last = self.owed(setting)?;
        self.scratch.has_looked_ahead = false;
        let (lens, sweep) = (&mut self.scratch.lens, &mut self.scratch.exchange.sweep);
        lens.move_to(&last, Rotations::default(), Reach::FULL, 0, setting.threshold)?;
        let rules = Rules { lens, fate: Fate::afresh(setting.threshold, 0.0), asking: None, are_most_acted: false };
        sweep.start(&self.terms, lens)?;
        sweep.finish_alone(&mut self.terms, &rules, algebra, &mut self.mail.unsent)?;
        self.losses += std::mem::take(&mut sweep.losses);
        self.position.owes_cosines = false;
        Ok(OwnTerms(&self.terms))
    }

    /// Gives each of the settled terms another key, and perhaps the other sign. A row may lie on any rank, so none moves.
    pub fn rename(&mut self, rename: &dyn Fn(&[u64], &mut [u64]) -> bool) -> Result<()> {
        self.terms.rename(rename)
    }

    /// Makes the terms, once settled, those that another circuit's first gate meets.
    pub fn count_gates_anew(&mut self) {
        self.record.stages.truncate(1);
        self.position.survey = None;
    }

    /// What truncation has taken from the sum of squares on this rank, in the circuit's unit.
    pub fn losses(&self) -> f64 {
        self.losses.squares
    }

    /// Over all ranks.
    pub fn pairs(&self) -> u64 {
        self.position.pairs
    }
}
