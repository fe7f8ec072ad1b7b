//! What truncation takes from the sum of the coefficients' squares, in a propagation afresh.
//!
//! A pair keeps that sum, so it falls only where a term is scaled between its pairs. That is added up as it happens. The
//! difference of the whole sums would hold the rounding of every pair too.

use std::ops::AddAssign;

use hashferry_core::{Budget, Buffer, Result};

use super::block::Cell;
use super::gates::Gates;
use crate::window::{after, before};

#[derive(Clone, Copy, Default)]
pub struct Losses {
    pub squares: f64,
    /// The sum of `|x sin θ|` over each gate and each term `x` that it leaves without a pair, if the threshold counts that.
    pub leaks: f64,
}

impl AddAssign for Losses {
    fn add_assign(&mut self, more: Self) {
        self.squares += more.squares;
        self.leaks += more.leaks;
    }
}

/// Of a term that was scaled, in the square of a unit.
#[inline(always)]
pub fn loss(before: f64, after: f64, per_unit: f64) -> f64 {
    let (before, after) = (before * per_unit, after * per_unit);
    (before - after) * (before + after)
}

/// Those of the terms that a block pairs. The next sweep scales the others.
pub struct BlockLosses {
    /// For each term: its value as it came, or as its latest pair has left it.
    pub values: Buffer<f64>,
    /// Its mask at that time, if leaks are counted.
    masks: Buffer<u64>,
    pub sum: Losses,
}

impl BlockLosses {
    pub fn new(budget: &Budget) -> Self {
        Self { values: Buffer::new(budget), masks: Buffer::new(budget), sum: Losses::default() }
    }

    pub fn start(&mut self, cells: &[Cell], gates: &Gates<'_>) -> Result<()> {
        self.sum = Losses::default();
        self.values.set_len(cells.len())?;
        self.values.iter_mut().zip(cells).for_each(|(value, cell)| *value = cell.value);
        self.masks.set_len(cells.len() * usize::from(gates.threshold.counts_leaks))?;
        self.masks.iter_mut().zip(cells).for_each(|(mask, cell)| *mask = cell.mask);
        Ok(())
    }

    /// Adds what the ends of a gate's pairs have leaked since their last ones. It comes before they are turned.
    #[inline(never)]
    pub fn add_leaks(&mut self, cells: &[Cell], pairs: &[[u32; 2]], gate: usize, gates: &Gates<'_>) -> Result<()> {
        self.masks.resize(cells.len(), 0)?;
        let (masks, values, mut leaks) = (&mut self.masks[..], &self.values[..], self.sum.leaks);
        for term in pairs.as_flattened().iter().map(|&term| term as usize) {
            let unpaired = std::mem::replace(&mut masks[term], cells[term].mask & after(gate)) & before(gate);
            if unpaired != 0 {
                leaks += values[term].abs() * gates.threshold.per_unit * gates.leak_shares.of(unpaired);
            }
        }
        self.sum.leaks = leaks;
        Ok(())
    }

    /// With those of the terms that were paired, since their last pairs.
    pub fn total(&self, cells: &[Cell], paired: &[u32], gates: &Gates<'_>) -> Losses {
        let (per_unit, mut total) = (gates.threshold.per_unit, self.sum);
        let paired = || paired.iter().map(|&term| term as usize);
        total.squares += paired().map(|term| loss(self.values[term], cells[term].value, per_unit)).sum::<f64>();
        if gates.threshold.counts_leaks {
            for term in paired() {
                total.leaks += self.values[term].abs() * per_unit * gates.leak_shares.of(self.masks[term]);
            }
        }
        total
    }

    pub fn age(&mut self) {
        self.values.age();
        self.masks.age();
    }
}
