//! The terms that are known to reach the value, and their new slots.
//!
//! Slots are given out a block at a time, in the order in which pruning needs them, so the blocks that still matter in
//! any window are a prefix. A block takes terms of one *cohort*, which were created at about the same time, so a sweep
//! can also pass by the blocks that are not born yet.

use hashferry::{Budget, Buffer, Result};

use super::blocks::{fetch_all, has_bit, set_bit};
use super::limits::{LANES, MOST_COHORTS, SMALLEST_COHORT_TERMS};
use super::strings::is_diagonal;

/// In place of an old slot, where a block is not full.
pub const VACANT: u32 = u32::MAX;

pub struct Found {
    /// By new slot, in whole blocks. The terms with only Z factors come first, in blocks of their own.
    pub old_slots: Buffer<u32>,
    /// One bit for each old slot, which is small enough to stay in the cache.
    pub bits: Buffer<u64>,
    /// By old slot, where its bit is set.
    pub new_slots: Buffer<u32>,
    /// For each cohort, its next new slot. At the start of a block, it needs another.
    next_slots: Vec<u32>,
    cohort_bits: u32,
}

/// The most cohorts that so many terms form. Each leaves at most one block partly vacant.
pub fn cohorts(terms: usize) -> usize {
    (terms >> cohort_bits(terms)) + 1
}

fn cohort_bits(terms: usize) -> u32 {
    (terms / MOST_COHORTS).max(SMALLEST_COHORT_TERMS).next_power_of_two().ilog2()
}

impl Found {
    /// The keys with only Z factors, and their number.
    pub fn diagonal(budget: &Budget, keys: &[u64], words: usize) -> Result<(Self, usize)> {
        let mut old_slots = Buffer::new(budget);
        for (slot, key) in keys.chunks_exact(words).enumerate() {
            if is_diagonal(key.iter().copied()) {
                old_slots.push(slot as u32)?;
            }
        }
        let diagonal = old_slots.len();
        old_slots.resize(diagonal.next_multiple_of(LANES), VACANT)?;
        Ok((Self::new(budget, keys.len() / words, diagonal, old_slots)?, diagonal))
    }

    pub fn new(budget: &Budget, terms: usize, diagonal: usize, old_slots: Buffer<u32>) -> Result<Self> {
        let (mut bits, mut new_slots) = (Buffer::zeroed(budget, terms.div_ceil(64))?, Buffer::zeroed(budget, terms)?);
        let (mut next_slots, cohort_bits) = (vec![0; cohorts(terms)], cohort_bits(terms));
        for (new, &old) in (0..).zip(old_slots.iter()).filter(|&(_, &old)| old != VACANT) {
            set_bit(&mut bits, old);
            new_slots[old as usize] = new;
            if new as usize >= diagonal {
                next_slots[old as usize >> cohort_bits] = new + 1;
            }
        }
        Ok(Self { old_slots, bits, new_slots, next_slots, cohort_bits })
    }

    /// Turns old slots into new ones, and adds the terms that are not found yet.
    pub fn renumber(&mut self, slots: &mut [u32]) -> Result<()> {
        let (bits, new_slots, total) = (&mut self.bits[..], &mut self.new_slots[..], slots.len());
        for block in (0..total).step_by(LANES).map(|first| first..total.min(first + LANES)) {
            fetch_all(new_slots, &slots[block.end..slots.len().min(block.end + LANES)], 1);
            // Whether a term is new is a toss-up, so the new ones are picked out without a branch.
            let (mut fresh, mut count) = ([0; LANES], 0);
            for &old in &slots[block.clone()] {
                fresh[count % LANES] = old;
                count += usize::from(!has_bit(bits, old));
                set_bit(bits, old);
            }
            for &old in &fresh[..count] {
                let next = &mut self.next_slots[old as usize >> self.cohort_bits];
                if (*next as usize).is_multiple_of(LANES) {
                    *next = self.old_slots.len() as u32;
                    self.old_slots.extend_from_slice(&[VACANT; LANES])?;
                }
                (new_slots[old as usize], self.old_slots[*next as usize]) = (*next, old);
                *next += 1;
            }
            slots[block].iter_mut().for_each(|slot| *slot = new_slots[*slot as usize]);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_hold_one_cohort_and_a_restored_numbering_carries_on_alike() {
        let (budget, terms) = (Budget::unlimited(), 5 * SMALLEST_COHORT_TERMS);
        let keys: Vec<u64> = (0..terms as u64).map(|slot| slot % 500).collect();
        let layer = |number: usize| (0..700).map(|at| ((700 * number + at) * 7919 % terms) as u32).collect::<Vec<_>>();
        let (mut found, diagonal) = Found::diagonal(&budget, &keys, 1).unwrap();
        for number in 0..70 {
            let saved = Buffer::collect(&budget, found.old_slots.iter().copied()).unwrap();
            let mut restored = Found::new(&budget, terms, diagonal, saved).unwrap();
            let (mut slots, mut slots_after_restore) = (layer(number), layer(number));
            found.renumber(&mut slots).unwrap();
            restored.renumber(&mut slots_after_restore).unwrap();
            assert_eq!(slots, slots_after_restore);
            assert!(slots.iter().map(|&new| found.old_slots[new as usize]).eq(layer(number)));
        }
        assert!(found.old_slots.len() <= terms + LANES * cohorts(terms));
        for block in found.old_slots.chunks(LANES).skip(diagonal.div_ceil(LANES)) {
            let cohort = |old: u32| old as usize / SMALLEST_COHORT_TERMS;
            assert!(block.iter().all(|&old| old == VACANT || cohort(old) == cohort(block[0])));
        }
    }
}
