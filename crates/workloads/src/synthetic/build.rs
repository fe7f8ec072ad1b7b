//! The build: each sender works out its destination, and the tape records it.

use hashferry::{Buffer, Result, World};

use super::Solver;
use super::number::Number;
use super::rules::Rules;
use crate::job::Pattern;

/// The sends of one rank.
pub(super) struct Sends {
    pub slots: Buffer<u32>,
    pub destinations: Buffer<u64>,
    pub hashes: Buffer<u32>,
}

impl Sends {
    fn find(&mut self, rules: &Rules, keys: &[u64], layer: u64) -> Result<()> {
        self.slots.clear();
        self.destinations.clear();
        for run in rules.senders(keys, layer) {
            rules.destinations(&keys[run.clone()], layer, self.destinations.extend_by(run.len())?);
            self.slots.extend_by(run.len())?.iter_mut().zip(run).for_each(|(slot, at)| *slot = at as u32);
        }
        if rules.job.pattern == Pattern::Xor {
            let (slots, destinations, mut kept) = (&mut self.slots[..], &mut self.destinations[..], 0);
            for at in 0..slots.len() {
                (slots[kept], destinations[kept]) = (slots[at], destinations[at]);
                kept += usize::from(destinations[at] < rules.job.terms);
            }
            self.slots.truncate(kept);
            self.destinations.truncate(kept);
        }
        rules.hash_all(&self.destinations, &mut self.hashes)
    }
}

/// Every lookup of a large index misses the cache, and a sparser one needs a second line less often.
pub(super) fn has_sparse_index(keys: u64) -> bool {
    keys >= 1 << 20
}

impl<N: Number> Solver<N> {
    pub(super) fn build(&mut self, world: &mut World) -> Result<()> {
        let budget = world.budget().clone();
        let mut sends =
            Sends { slots: Buffer::new(&budget), destinations: Buffer::new(&budget), hashes: Buffer::new(&budget) };
        if has_sparse_index(self.table.len() as u64) {
            self.table.reserve(self.table.len() / 8 * 11)?;
        }
        for layer in u64::from(self.tape.layers())..self.rules.job.layers {
            sends.find(&self.rules, self.table.keys(), layer)?;
            self.progress.contributions += sends.slots.len() as u64;
            let (Sends { slots, destinations: keys, hashes }, exchanges) = (&sends, self.tape.progress());
            let shift = self.rules.linear_hash(self.rules.shift(layer));
            let sends = hashferry::Sends { slots, keys, hashes, tags: &[], shift };
            self.tape.record(world, sends, |keys, slots| self.table.find(keys, slots))?;
            // A wave that is half filled would only add to a commit.
            if self.tape.progress() != exchanges {
                self.safe_point(world)?;
            }
        }
        while self.tape.finish_some(world, |keys, slots| self.table.find(keys, slots))? {
            self.safe_point(world)?;
        }
        self.table.drop_index();
        Ok(())
    }
}
