//! The terms of a build that records nothing, which are all that it has.

use hashferry_core::{Result, World};

use super::arrivals::Piling;
use super::dealing::Dealer;
use super::fingerprint::Width;
use super::mail::Mail;
use super::reach::Reach;
use super::rotations::Rotations;
use super::sweep::{Fate, Rules};
use super::terms::Terms;
use super::{Build, Position, Setting, row};
use crate::Algebra;
use crate::limits::BATCH;
use crate::record::Record;

/// One rank's share of an operator. Each term is on one rank, and no coefficient is 0.
#[derive(Clone, Copy)]
pub struct OwnTerms<'a>(&'a Terms);

impl OwnTerms<'_> {
    /// Visits all of them, a batch at a time: the keys back to back, and their coefficients.
    pub fn each_batch(self, mut visit: impl FnMut(&[u64], &[f64]) -> Result<()>) -> Result<()> {
        let mut values = Vec::new();
        self.0.each_batch(
            (BATCH / self.0.words).max(1),
            |value| value != 0.0,
            |keys, places| {
                let bytes = &self.0.sheets.bytes[..];
                values.clear();
                values.extend(places.iter().map(|&place| row::value(bytes, place)));
                visit(keys, &values)
            },
        )
    }

    /// At least as many as there are.
    pub fn most(self) -> usize {
        self.0.len()
    }

    /// Those whose coefficients are larger in size.
    pub(crate) fn count_over(self, least: f64) -> Result<usize> {
        let mut count = 0;
        self.0.each_group(|listed| {
            count += listed.values.iter().filter(|value| value.abs() > least).count();
            Ok(())
        })?;
        Ok(count)
    }
}

/// Whether a value has had the cosines of the last stage.
#[derive(Clone, Copy, PartialEq)]
pub enum Cosines {
    Due,
    Applied,
}

/// How far a build that records nothing has come.
pub struct Standing {
    /// How many each stage has had, from stage 0 on.
    pub stage_gates: Vec<u32>,
    /// Due, if they are for any term.
    pub cosines: Cosines,
    pub pairs: u64,
    pub has_heavy_term: bool,
    /// See [`Build::losses`].
    pub lost_squares: f64,
}

impl Build {
    /// One that records nothing, and awaits its [stored terms](Self::push_stored).
    pub fn afresh_at(world: &World, words: usize, standing: Standing) -> Result<Self> {
        let (budget, mut record, mut end_gate) = (world.budget(), Record::new(world), 0);
        for gates in standing.stage_gates {
            end_gate += gates;
            record.end_stage((end_gate - gates) as usize..end_gate as usize, [0; 2])?;
        }
        let position =
            Position { owes_cosines: standing.cosines == Cosines::Due, pairs: standing.pairs, ..Position::START };
        let mut build = Self::new(
            world,
            position,
            Terms::new(budget, words, row::Form::BARE),
            Mail::new(world, Width::Narrow)?,
            record,
        )?;
        (build.has_heavy_term, build.losses.squares) = (standing.has_heavy_term, standing.lost_squares);
        Ok(build)
    }

    pub fn push_stored(&mut self, key: &[u64], value: f64, cosines: Cosines) -> Result<()> {
        if cosines == Cosines::Due { self.terms.push_due(key, value) } else { self.terms.push(key, value, 0) }
    }

    /// Applies the last stage's cosines, which the next stage would have done.
    pub fn settle(&mut self, setting: Setting<'_>, algebra: &mut dyn Algebra) -> Result<OwnTerms<'_>> {
        self.scratch.has_looked_ahead = false;
        // A sweep changes the order of the rows, and so the last bits of later sums. Reading them again must not.
        if !self.position.owes_cosines {
            return Ok(OwnTerms(&self.terms));
        }
        let setting = self.complete(setting);
        self.aim_draws(setting, algebra)?;
        let last = self.owed(setting)?;
        let (lens, sweep) = (&mut self.scratch.lens, &mut self.scratch.exchange.sweep);
        lens.move_to(&last, Rotations::default(), Reach::FULL, 0, setting.threshold)?;
        sweep.start(&mut self.terms, lens)?;
        let mut rules = Rules {
            lens,
            algebra,
            fate: Fate::afresh(setting.threshold, 0.0),
            asking: None,
            piling: Piling::NO_ROWS,
            dealer: Dealer::NO_ROWS,
            are_most_acted: false,
        };
        sweep.finish_alone(&mut self.terms, &mut rules, &mut self.mail.unsent)?;
        self.terms.close_gaps();
        self.losses += std::mem::take(&mut sweep.losses);
        self.position.owes_cosines = false;
        // Whoever reads the terms may take memory without a charge.
        self.scratch.pages.free_idle();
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
