//! Finding the sends of a wave that must wait, and the contributions that must wait for those.

use hashferry_core::engine::{bounds, consecutive};
use hashferry_core::{Budget, Buffer, Result};
use zerocopy::{FromBytes, Immutable, IntoBytes};

const NEVER: u32 = u32::MAX;

/// Reads of slots, or writes to them, each with its step.
#[derive(Clone, Copy)]
pub(super) struct Accesses<'a> {
    pub slots: &'a [u32],
    pub steps: &'a [u32],
}

/// A slot that the wave both reads and writes.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Contested {
    slot: u32,
    first_write: u32,
    first_blocked_read: u32,
}

pub(super) struct Conflicts {
    /// The positions of the reads that are blocked.
    pub blocked: Buffer<u32>,
    /// The positions of the writes that are held.
    pub held: Buffer<u32>,
    /// A bit for each slot modulo its length, which weeds out the many accesses that meet no other. It is small
    /// enough to stay in the cache.
    marks: Buffer<u64>,
    /// Open addressing. `first_write` is `NEVER` where it is empty.
    contested: Buffer<Contested>,
}

impl Conflicts {
    pub fn new(budget: &Budget) -> Self {
        const PURPOSE: &str = "scheduling a wave";
        Self {
            blocked: Buffer::named(budget, PURPOSE),
            held: Buffer::named(budget, PURPOSE),
            marks: Buffer::named(budget, PURPOSE),
            contested: Buffer::named(budget, PURPOSE),
        }
    }

    pub fn find(&mut self, reads: Accesses<'_>, writes: Accesses<'_>) -> Result<()> {
        if bounds(writes.steps).0 >= bounds(reads.steps).1 {
            self.blocked.clear();
            self.held.clear();
            return Ok(());
        }
        self.marks.set_len((reads.slots.len() / 2 + 1).next_power_of_two())?;
        let mut marks = Marks::cleared(&mut self.marks);
        reads.slots.chunks(RUN).for_each(|slots| marks.set_all(slots));
        marks.find(writes.slots, &mut self.held)?;
        let mut marks = Marks::cleared(&mut self.marks);
        self.held.iter().for_each(|&write| marks.set(writes.slots[write as usize]));
        marks.find(reads.slots, &mut self.blocked)?;

        // The writes to a hot key can be most of a wave, and take one entry. About as many slots are written as are read.
        let mut slots = self.held.len().min(self.blocked.len());
        while !self.note_first_writes(writes, slots)? {
            slots = self.held.len().min(2 * slots + 1);
        }
        let contested = &mut self.contested[..];
        retain(&mut self.blocked, |read| {
            let (entry, step) = look_up(contested, reads, read);
            let is_blocked = entry.first_write < step;
            entry.first_blocked_read = entry.first_blocked_read.min(if is_blocked { step } else { NEVER });
            is_blocked
        });
        retain(&mut self.held, |write| {
            let (entry, step) = look_up(contested, writes, write);
            entry.first_blocked_read <= step
        });
        Ok(())
    }

    /// Fills a table that is made for so many slots. Returns false if there are over twice as many.
    fn note_first_writes(&mut self, writes: Accesses<'_>, slots: usize) -> Result<bool> {
        self.contested.clear();
        self.contested.resize(3 * slots + 1, Contested { slot: 0, first_write: NEVER, first_blocked_read: NEVER })?;
        let (contested, mut filled) = (&mut self.contested[..], 0);
        Ok(self.held.iter().all(|&write| {
            let (entry, step) = look_up(contested, writes, write);
            filled += usize::from(entry.first_write == NEVER);
            entry.first_write = entry.first_write.min(step);
            filled <= 2 * slots
        }))
    }
}

/// Consecutive slots are marked, and looked up, this many at a time.
const RUN: usize = 64;

struct Marks<'a>(&'a mut [u64]);

impl<'a> Marks<'a> {
    fn cleared(words: &'a mut [u64]) -> Self {
        words.fill(0);
        Self(words)
    }

    #[inline(always)]
    fn word(&self, slot: usize) -> usize {
        (slot / 64) & (self.0.len() - 1)
    }

    #[inline(always)]
    fn set(&mut self, slot: u32) {
        self.0[self.word(slot as usize)] |= 1 << (slot % 64);
    }

    #[inline]
    fn set_all(&mut self, slots: &[u32]) {
        let Some(run) = consecutive(slots) else { return slots.iter().for_each(|&slot| self.set(slot)) };
        let bits = ((1u128 << run.len()) - 1) << (run.start % 64);
        self.0[self.word(run.start)] |= bits as u64;
        self.0[self.word(run.start + 64)] |= (bits >> 64) as u64;
    }

    /// Sets `found` to the positions of those `slots` that may have been marked.
    fn find(&self, slots: &[u32], found: &mut Buffer<u32>) -> Result<()> {
        found.clear();
        for (slots, first) in slots.chunks(RUN).zip((0..).step_by(RUN)) {
            let mut hits = match consecutive(slots) {
                Some(run) => {
                    let [low, high] = [0, 64].map(|offset| u128::from(self.0[self.word(run.start + offset)]));
                    ((high << 64 | low) >> (run.start % 64) & ((1 << run.len()) - 1)) as u64
                }
                None => test_each(self.0, slots),
            };
            while hits != 0 {
                found.push(first + hits.trailing_zeros())?;
                hits &= hits - 1;
            }
        }
        Ok(())
    }
}

/// A bit for each of up to 64 slots, set if it is marked.
#[multiversion::multiversion(targets("x86_64+bmi1+bmi2"))]
fn test_each(words: &[u64], slots: &[u32]) -> u64 {
    let Some(last) = words.len().checked_sub(1) else { return 0 };
    slots.iter().rfold(0, |hits, &slot| 2 * hits + (words[(slot as usize / 64) & last] >> (slot % 64) & 1))
}

#[inline]
fn look_up<'a>(contested: &'a mut [Contested], accesses: Accesses<'_>, position: u32) -> (&'a mut Contested, u32) {
    let slot = accesses.slots[position as usize];
    let mut at = ((u64::from(slot.wrapping_mul(0x9E37_79B1)) * contested.len() as u64) >> 32) as usize;
    while contested[at].first_write != NEVER && contested[at].slot != slot {
        at = if at + 1 == contested.len() { 0 } else { at + 1 };
    }
    contested[at].slot = slot;
    (&mut contested[at], accesses.steps[position as usize])
}

fn retain(positions: &mut Buffer<u32>, mut keeps: impl FnMut(u32) -> bool) {
    let (all, mut kept) = (&mut positions[..], 0);
    for at in 0..all.len() {
        all[kept] = all[at];
        kept += usize::from(keeps(all[at]));
    }
    positions.truncate(kept);
}
