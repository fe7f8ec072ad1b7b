//! Finds a block's [sums of rates](crate::plan::rates).

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::columns;
use hashferry_packed::tables::Total;
use zerocopy::{IntoBytes, transmute_ref};

use crate::plan::block::Block;
use crate::plan::counts::Dictionary;
use crate::plan::groups::Groups;
use crate::plan::masks::Lookups;
use crate::plan::rates::{Kind, factor};
use crate::plan::turns::Turns;

pub struct RateAdder {
    /// For each end, and then each visit.
    masks: Buffer<u64>,
    sums: Buffer<f64>,
    entries: Buffer<u32>,
    dictionary: Dictionary,
    /// What the block stores of the kinds so far.
    pub bytes: Buffer<u8>,
}

/// Sets what each of a stage's channels adds to a sum of this kind.
pub fn shares(kind: Kind) -> impl Fn(&Turns, &mut [f64]) {
    move |turns, shares| {
        for (share, angle) in shares.iter_mut().zip(&turns.window.angles) {
            *share = match (angle.parameter(), kind) {
                (None, None) => angle.at(&[]),
                (Some((index, scale)), Some(own)) if index == own => scale,
                _ => 0.0,
            };
        }
    }
}

impl RateAdder {
    pub fn new(budget: &Budget) -> Self {
        let (masks, sums, entries) = (Buffer::new(budget), Buffer::new(budget), Buffer::new(budget));
        Self { masks, sums, entries, dictionary: Dictionary::new(budget), bytes: Buffer::new(budget) }
    }

    /// Appends the sums of one kind. The block's runs must still be by gate. `is_reversed` tells the gates whose pairs are yet to
    /// be turned round.
    #[inline(never)]
    pub fn add<F: Fn(&Turns, &mut [f64])>(
        &mut self,
        (block, groups): (&Block, &mut Groups),
        (kind, lookups): &mut (Kind, Lookups<'_, Total, F>),
        stage: usize,
        is_reversed: impl Fn(usize) -> bool,
    ) -> Result<()> {
        let (ends, own) = (block.ends.len(), lookups.get(stage)?);
        // A stage with no channel has none between its pairs.
        let first = if own.turns.is_blank() { 0 } else { ends };
        self.masks.set_len(first + block.visits())?;
        self.sums.set_len(first + block.waiting_past(0).visits)?;
        if own.turns.is_blank() {
            self.sums.fill(0.0);
        } else {
            groups.find_due(own, block, &mut self.masks);
            own.entries.look_up(&self.masks[..self.sums.len()], &mut self.sums);
            for (_, run) in block.runs().filter(|&(gate, _)| is_reversed(gate)) {
                self.sums.as_chunks_mut::<2>().0[run].iter_mut().for_each(|pair| pair.reverse());
            }
        }
        for (later, front) in block.waits(stage) {
            let Some(lookup) = lookups.unless_blank(later)? else { continue };
            groups.find_masks(lookup, front, &mut self.masks[..front.visits]);
            lookup.entries.join(&self.masks[..front.visits], &mut self.sums[first..][..front.visits]);
        }
        self.pack(*kind, first)
    }

    fn pack(&mut self, kind: Kind, ends: usize) -> Result<()> {
        self.dictionary.clear();
        let sums: &[u64] = transmute_ref!(&self.sums[..]);
        for sums in <[_; 2]>::from(sums.split_at(ends)) {
            self.entries.set_len(if sums.iter().all(|&sum| sum == 0) { 0 } else { sums.len() })?;
            self.dictionary.look_up(sums, &mut self.entries)?;
            columns::append(&mut self.bytes, &self.entries)?;
        }
        self.bytes.extend_from_slice((self.dictionary.entries().len() as u32).as_bytes())?;
        let numbers = self.bytes.extend_by(size_of_val(self.dictionary.entries()))?.as_chunks_mut().0;
        for (number, sum) in numbers.iter_mut().zip(self.dictionary.entries().iter().map(|&sum| f64::from_bits(sum))) {
            *number = if kind.is_none() { factor(sum) } else { sum }.to_ne_bytes();
        }
        Ok(())
    }
}
