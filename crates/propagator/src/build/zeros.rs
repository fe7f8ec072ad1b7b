//! A rank's share of the terms that are 0: each one's latest visit under its fingerprint, and no key.
//!
//! It is a hash table with linear probing. A slot has a *tag* of seven bits of the fingerprint, and an entry with the rest
//! and the filing. A term's first slot rises with its hash whatever the table's size, so the table grows in place.

use std::hint::select_unpredictable;

use hashferry_core::{Budget, Buffer, Result, Save, World, prefetch};
use hashferry_packed::bits::low_bits;
use multiversion::multiversion;
use serde::{Deserialize, Serialize};
use wide::u8x16;

use super::fingerprint::Width;
use super::notice::{Delivered, Filing, Packing, read_ending, write_ending};

/// The notices that are looked up together, which hides the latency of memory.
pub const LOOKUPS: usize = 64;

/// The tags that are compared at once. The table ends with as many vacant slots.
const WINDOW: usize = 32;

/// In a tag. A vacant slot's is 0.
const TAKEN: u8 = 0x80;

/// An entry starts with the bytes of a notice's low word that the tag lacks. Any tail follows, and then the high word.
const LOW_BYTES: usize = 7;

/// The table grows when nine slots in ten are taken, by a sixth. A slot takes 14 or 15 bytes, and growing moves each
/// term about seven times in all.
const FULL_TENTHS: usize = 9;
const GROWTH_PARTS: usize = 6;

/// A table with fewer slots doubles, since it will soon grow again and weighs little.
const SMALL_SLOTS: usize = 2048;

/// The slots that are emptied together as it grows.
const MOVED_SLOTS: usize = 512;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Shape {
    /// The slots that a search may start at.
    slots: usize,
    /// Some of these have no filing, since their terms have come back to life.
    taken: usize,
    filed: usize,
    print_bits: u32,
    high_bytes: usize,
    /// A commit holds it once, for all of the mail.
    #[serde(skip)]
    width: Width,
}

pub struct Zeros {
    shape: Shape,
    tags: Buffer<u8>,
    entries: Buffer<u8>,
}

/// The table while its size stays the same.
struct Slots<'a> {
    shape: Shape,
    tags: &'a mut [u8],
    entries: &'a mut [u8],
}

impl Shape {
    #[inline(always)]
    fn entry_bytes(self) -> usize {
        LOW_BYTES + self.width.tail_bytes() + self.high_bytes
    }

    #[inline(always)]
    fn first_slot(self, notice: Delivered) -> usize {
        ((u128::from(notice.low) * self.slots as u128) >> 64) as usize
    }

    #[inline(always)]
    fn filing(self, notice: Delivered) -> Filing {
        Filing(notice.high >> self.print_bits)
    }

    #[inline(always)]
    fn read(self, tag: u8, entries: &[u8], slot: usize) -> Delivered {
        let entry = &entries[slot * self.entry_bytes()..][..self.entry_bytes()];
        let low = u64::from_le_bytes(*entry.first_chunk().expect("an entry has eight bytes")) << 8 | u64::from(tag);
        Delivered { low, high: read_ending(self.high_bytes, entry), tail: self.width.read(&entry[LOW_BYTES..]) }
    }

    #[inline(always)]
    fn write(self, notice: Delivered, entries: &mut [u8], slot: usize) {
        let entry = &mut entries[slot * self.entry_bytes()..][..self.entry_bytes()];
        write_ending(notice.high, self.high_bytes, entry);
        entry[..8].copy_from_slice(&(notice.low >> 8 | notice.high << 56).to_le_bytes());
        self.width.write(notice.tail, &mut entry[LOW_BYTES..]);
    }
}

impl Slots<'_> {
    /// Makes the width a constant, so that no lookup tests it.
    #[inline(always)]
    fn fix_width(&mut self, is_wide: bool) {
        self.shape.width = if is_wide { Width::Wide } else { Width::Narrow };
    }

    /// The first slot from `start` on that is vacant or has this tag.
    #[inline(always)]
    fn next(&self, mut start: usize, tag: u8) -> usize {
        loop {
            let halves = self.tags[start..][..WINDOW].as_chunks().0.iter().map(|&half| u8x16::from(half));
            let stops = halves.map(|half| half.simd_eq(u8x16::splat(tag)) | half.simd_eq(u8x16::splat(0)));
            match stops.rfold(0, |bits, stops| bits << 16 | stops.to_bitmask()) {
                0 => start += WINDOW,
                bits => return start + bits.trailing_zeros() as usize,
            }
        }
    }

    #[inline(always)]
    fn get(&self, slot: usize) -> Delivered {
        self.shape.read(self.tags[slot], self.entries, slot)
    }

    #[inline(always)]
    fn set(&mut self, slot: usize, notice: Delivered) {
        self.tags[slot] = notice.low as u8;
        self.shape.write(notice, self.entries, slot);
    }

    /// Replaces a term's filing, and returns the one before. No slot before this one has the term.
    #[inline(always)]
    fn swap(&mut self, mut slot: usize, notice: Delivered) -> Filing {
        let (print, filing) = (low_bits(self.shape.print_bits), self.shape.filing(notice));
        let is_same = |other: Delivered| {
            (other.low ^ notice.low) | (other.high ^ notice.high) & print | u64::from(other.tail ^ notice.tail) == 0
        };
        let mut found = self.get(slot);
        while (found.low as u8 != 0) & !is_same(found) {
            slot = self.next(slot + 1, notice.low as u8);
            found = self.get(slot);
        }
        let was_taken = found.low as u8 != 0;
        let earlier = Filing(select_unpredictable(was_taken, self.shape.filing(found).0, 0));
        let is_taken = was_taken | (filing != Filing::NONE);
        self.set(slot, Delivered { low: select_unpredictable(is_taken, notice.low, 0), ..notice });
        self.shape.taken += usize::from(is_taken & !was_taken);
        self.shape.filed =
            self.shape.filed + usize::from(filing != Filing::NONE) - usize::from(earlier != Filing::NONE);
        earlier
    }
}

impl Zeros {
    pub fn new(budget: &Budget, width: Width) -> Self {
        Self { shape: Shape { width, ..Shape::default() }, tags: Buffer::new(budget), entries: Buffer::new(budget) }
    }

    pub fn restore(world: &mut World, width: Width) -> Result<Self> {
        let shape = Shape { width, ..world.restore_value("shape of zeros")?.unwrap_or_default() };
        Ok(Self { shape, tags: world.restore("tags of zeros")?, entries: world.restore("entries of zeros")? })
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.value("shape of zeros", &self.shape)
            .rewrite("tags of zeros", &self.tags)
            .rewrite("entries of zeros", &self.entries);
    }

    pub fn len(&self) -> usize {
        self.shape.filed
    }

    pub fn filings(&self) -> impl Iterator<Item = Filing> {
        let taken = self.tags.iter().enumerate().filter(|&(_, &tag)| tag != 0);
        taken.map(|(slot, &tag)| self.shape.filing(self.shape.read(tag, &self.entries, slot)))
    }

    /// Applies up to [`LOOKUPS`] notices, and sets the filing that each term had before.
    pub fn apply(&mut self, packing: Packing, notices: &[Delivered], earlier: &mut [Filing]) -> Result<()> {
        self.shape.print_bits = packing.print_bits;
        if packing.high_bytes > self.shape.high_bytes {
            self.widen(packing.high_bytes)?;
        }
        if 10 * (self.shape.taken + notices.len()) > FULL_TENTHS * self.shape.slots {
            self.grow()?;
        }
        self.keep_end_vacant(self.shape.slots, notices.len())?;
        self.shape = match self.shape.width {
            Width::Narrow => apply::<false>(self.slots(), notices, earlier),
            Width::Wide => apply::<true>(self.slots(), notices, earlier),
        };
        Ok(())
    }

    #[inline(always)]
    fn slots(&mut self) -> Slots<'_> {
        Slots { shape: self.shape, tags: &mut self.tags, entries: &mut self.entries }
    }

    /// Makes the table so long that it ends with a vacant window, even after `more` terms have been pushed past `slots`.
    fn keep_end_vacant(&mut self, slots: usize, more: usize) -> Result<()> {
        let overflowing = self.tags.iter().skip(slots).position(|&tag| tag == 0).unwrap_or(0);
        let len = (slots + overflowing + more + WINDOW).max(self.tags.len());
        self.entries.set_len(len * self.shape.entry_bytes())?;
        self.tags.resize(len, 0)
    }

    /// Makes room in each entry for a larger visit.
    fn widen(&mut self, high_bytes: usize) -> Result<()> {
        let (old, new) = (self.shape, Shape { high_bytes, ..self.shape });
        self.entries.set_len(self.tags.len() * new.entry_bytes())?;
        let entries = &mut self.entries[..];
        (0..self.tags.len()).rev().for_each(|slot| new.write(old.read(0, entries, slot), entries, slot));
        self.shape = new;
        Ok(())
    }

    /// From the last slot to the first, each term moves up to its new place, or is dropped if it has no filing.
    fn grow(&mut self) -> Result<()> {
        let (slots, mut end) = (self.shape.slots, self.tags.len());
        let grown = if slots < SMALL_SLOTS { 2 * slots.max(LOOKUPS) } else { slots + slots / GROWTH_PARTS };
        (self.shape.slots, self.shape.taken) = (grown, self.shape.filed);
        let mut early = Vec::new();
        while end > 0 {
            let start = end.saturating_sub(MOVED_SLOTS);
            self.keep_end_vacant(grown, early.len() + end - start)?;
            match self.shape.width {
                Width::Narrow => move_up::<false>(self.slots(), start, end, &mut early),
                Width::Wide => move_up::<true>(self.slots(), start, end, &mut early),
            }
            end = start;
        }
        Ok(())
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn apply<'a, const IS_WIDE: bool>(mut table: Slots<'a>, notices: &[Delivered], earlier: &mut [Filing]) -> Shape {
    table.fix_width(IS_WIDE);
    let (shape, mut slots) = (table.shape, [0; LOOKUPS]);
    // Each takes two dependent reads of far memory, so all make the first before any makes the second.
    for (slot, &notice) in slots.iter_mut().zip(notices) {
        *slot = shape.first_slot(notice);
        prefetch(table.tags, *slot);
        prefetch(table.tags, *slot + WINDOW - 1);
    }
    for (slot, notice) in slots.iter_mut().zip(notices) {
        *slot = table.next(*slot, notice.low as u8 | TAKEN);
        prefetch(table.entries, *slot * shape.entry_bytes());
        prefetch(table.entries, (*slot + 1) * shape.entry_bytes() - 1);
    }
    for ((earlier, &notice), slot) in earlier.iter_mut().zip(notices).zip(slots) {
        *earlier = table.swap(slot, Delivered { low: notice.low | u64::from(TAKEN), ..notice });
    }
    table.shape
}

/// Empties the slots from `start` to `end`. A term whose search would start before them waits in `early`.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn move_up<'a, const IS_WIDE: bool>(mut table: Slots<'a>, start: usize, end: usize, early: &mut Vec<Delivered>) {
    table.fix_width(IS_WIDE);
    let (shape, mut count) = (table.shape, early.len());
    early.resize(count + end - start, Delivered::default());
    for slot in start..end {
        let notice = table.get(slot);
        early[count] = notice;
        count += usize::from((notice.low as u8 != 0) & (shape.filing(notice) != Filing::NONE));
    }
    table.tags[start..end].fill(0);
    early.truncate(count);
    // A search would wait for the store of a neighbour's tag, so neighbours are far apart in time.
    for first in 0..WINDOW {
        for notice in early.iter_mut().skip(first).step_by(WINDOW) {
            if shape.first_slot(*notice) >= start {
                table.set(table.next(shape.first_slot(*notice), 0), std::mem::take(notice));
            }
        }
    }
    early.retain(|notice| notice.low != 0);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use hashferry_packed::bits::mix;

    use super::*;

    /// Some hashes crowd the table's first slots or its last, and some share all but their high word or their tail.
    #[test]
    fn each_notice_gets_the_filing_before_it_as_the_table_grows_and_widens() {
        for (crowd, width) in [(0, Width::Narrow), (u64::MAX, Width::Narrow), (0, Width::Wide), (u64::MAX, Width::Wide)]
        {
            let (mut zeros, mut expected, mut visit) = (Zeros::new(&Budget::unlimited(), width), BTreeMap::new(), 0);
            for batch in 0..3000u64 {
                let packing = Packing::new(5, visit + 1000 * batch * batch + 64, width);
                let notices = Vec::from_iter((0..batch % 65).map(|_| {
                    visit += 1;
                    let term = mix(visit) % (20 * batch + 1);
                    let low = if term.is_multiple_of(50) { mix(term) >> 9 ^ crowd } else { mix(term / 2) };
                    let filing = if mix(!visit).is_multiple_of(4) {
                        0
                    } else {
                        Filing::new(visit + 1000 * batch * batch, true).0
                    };
                    match width {
                        Width::Narrow => Delivered { low, high: filing << packing.print_bits | (term % 2), tail: 0 },
                        Width::Wide => Delivered {
                            low,
                            high: filing << packing.print_bits,
                            tail: 0x0707 | (term as u32 % 2) << 23,
                        },
                    }
                }));
                let mut earlier = [Filing::NONE; LOOKUPS];
                zeros.apply(packing, &notices, &mut earlier).unwrap();
                for (notice, earlier) in notices.iter().zip(earlier) {
                    let before = expected
                        .insert((notice.low | 0x80, notice.high & 1, notice.tail), notice.high >> packing.print_bits);
                    assert_eq!(earlier.0, before.unwrap_or(0));
                }
            }
            let [mut found, mut left] =
                [Vec::from_iter(zeros.filings().map(|filing| filing.0)), expected.into_values().collect()];
            for filings in [&mut found, &mut left] {
                filings.retain(|&filing| filing != 0);
                filings.sort_unstable();
            }
            assert!(found == left && zeros.len() == left.len() && left.len() > 20_000);
        }
    }
}
