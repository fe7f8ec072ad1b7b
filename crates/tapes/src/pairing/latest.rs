//! What the filing keeps for each of a solver's slots.

use hashferry_core::engine::require;
use hashferry_core::{Budget, Buffer, Result, mixing_hash};
use zerocopy::IntoBytes;

/// The bits of a visit's id.
pub const ID_BITS: u32 = 48;
pub const ID_MASK: u64 = (1 << ID_BITS) - 1;

/// The keys of a rank's slots, back to back.
#[derive(Clone, Copy)]
pub struct SlotKeys<'a> {
    pub all: &'a [u64],
    pub words: usize,
}

impl<'a> SlotKeys<'a> {
    pub fn new(all: &'a [u64], words: usize) -> Result<Self> {
        require!(all.len().is_multiple_of(words), "{} words are not whole keys of {words}", all.len());
        require!(all.len() / words < u32::MAX as usize, "a rank has fewer than {} slots", u32::MAX);
        Ok(Self { all, words })
    }

    pub fn slots(self) -> usize {
        self.all.len() / self.words
    }

    #[inline(always)]
    pub fn of(self, slot: u32) -> &'a [u64] {
        &self.all[slot as usize * self.words..][..self.words]
    }

    /// Refuses too few for so many slots.
    pub fn check_cover(self, slots: usize) -> Result<()> {
        require!(slots <= self.slots(), "the pairs need the keys of {slots} slots, but {} were given", self.slots());
        Ok(())
    }
}

/// For each slot, the id of its term's latest visit, or 0. Above that lie some bits of its key's hash, since a solver that moved
/// its terms to other slots would otherwise get a wrong answer without a word.
pub struct Latest(pub Buffer<u64>);

#[inline(always)]
fn seal(key: &[u64]) -> u64 {
    u64::from(mixing_hash(key.as_bytes())) << ID_BITS
}

impl Latest {
    pub fn new(budget: &Budget) -> Self {
        Self(Buffer::named(budget, "the latest visits of a solver's terms"))
    }

    pub fn extend_to(&mut self, keys: SlotKeys<'_>) -> Result<()> {
        keys.check_cover(self.0.len())?;
        self.0.resize(keys.slots(), 0)
    }

    #[inline(always)]
    pub fn get(&self, slot: u32, keys: SlotKeys<'_>) -> Result<u64> {
        let entry = self.0[slot as usize];
        require!(
            entry == 0 || entry & !ID_MASK == seal(keys.of(slot)),
            "slot {slot} has another key than at an earlier layer; a term must stay in its slot until all pairs are given"
        );
        Ok(entry & ID_MASK)
    }

    #[inline(always)]
    pub fn set(&mut self, slot: u32, keys: SlotKeys<'_>, id: u64) {
        self.0[slot as usize] = if id == 0 { 0 } else { id | seal(keys.of(slot)) };
    }
}
