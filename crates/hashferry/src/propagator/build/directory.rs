//! A rank's share of all terms: those whose *home* it is, by a hash that never changes.
//!
//! An entry is the term's latest visit in five bytes, and then its packed key. A term is known by its entry's offset.

use xxhash_rust::xxh3::xxh3_64;

use crate::error::require;
use crate::propagator::data::bits::{Five, from_five, load, low_bits, to_five, width_of};
use crate::propagator::data::key;
use crate::{Budget, Buffer, Result, prefetch};

const VISIT_BYTES: usize = size_of::<Five>();

/// The hash of a packed key. Its high half picks the home.
#[inline(always)]
pub fn hash(packed: &[u8]) -> u64 {
    xxh3_64(packed)
}

pub struct Directory {
    pub words: usize,
    pub entries: Buffer<u8>,
    pub terms: usize,
    /// Open addressing. A slot is 0, or some bits of a hash above an entry's offset plus 1.
    index: Buffer<u8>,
    slots: usize,
    slot_bytes: usize,
    offset_bits: u32,
}

impl Directory {
    /// The index is made when it is first needed.
    pub fn new(budget: &Budget, words: usize, entries: Buffer<u8>, terms: usize) -> Self {
        Self { words, entries, terms, index: Buffer::new(budget), slots: 0, slot_bytes: 4, offset_bits: 0 }
    }

    /// The bytes from a term's key on.
    #[inline(always)]
    pub fn key_in(entries: &[u8], term: usize) -> &[u8] {
        &entries[term + VISIT_BYTES..]
    }

    /// Each term, with its packed key and its latest visit.
    pub fn iter(&self) -> impl Iterator<Item = (usize, &[u8], u64)> {
        entries(&self.entries, self.words)
    }

    /// Notes a term's latest visit, and returns the one before.
    #[inline(always)]
    pub fn visit(&mut self, term: usize, visit: u64) -> u64 {
        let latest = self.entries[term..].first_chunk_mut().expect("an entry starts with a visit");
        from_five(std::mem::replace(latest, to_five(visit)))
    }

    /// Must come before so many calls of [`find_or_add`](Self::find_or_add).
    pub fn make_room(&mut self, terms: usize) -> Result<()> {
        let most_bytes = self.entries.len() + terms * (VISIT_BYTES + key::most_bytes(self.words));
        if 4 * (self.terms + terms) < 3 * self.slots && most_bytes >> self.offset_bits == 0 {
            return Ok(());
        }
        require!(self.terms < 1 << 31 && most_bytes < 1 << 38, "a process holds at most 2^31 terms, in 256 GiB");
        self.slots = (2 * (self.terms + terms)).max(1024);
        self.offset_bits = width_of(2 * most_bytes as u64);
        self.slot_bytes = (self.offset_bits as usize + 5).div_ceil(8).max(4);
        self.index.release();
        self.index.set_len(self.slots * self.slot_bytes + 8)?;
        self.fill_index();
        Ok(())
    }

    /// Frees the index, which [`make_room`](Self::make_room) would make again.
    pub fn drop_index(&mut self) {
        self.index.release();
        self.slots = 0;
    }

    fn fill_index(&mut self) {
        const AHEAD: usize = 32;
        let (layout, index) = (self.layout(), &mut self.index[..]);
        let (mut waiting, mut count) = ([(0, 0); AHEAD], 0);
        let place = |index: &mut [u8], (term, hash): (usize, u64)| {
            let mut at = layout.first(hash);
            while layout.read(index, at) != 0 {
                at = layout.next(at);
            }
            layout.write(index, at, hash, term);
        };
        for (term, packed, _) in entries(&self.entries, self.words) {
            let hash = hash(packed);
            prefetch(index, layout.first(hash));
            let due = std::mem::replace(&mut waiting[count % AHEAD], (term, hash));
            if count >= AHEAD {
                place(index, due);
            }
            count += 1;
        }
        waiting.into_iter().take(count).for_each(|due| place(index, due));
    }

    #[inline(always)]
    fn layout(&self) -> Layout {
        Layout { slots: self.slots, slot_bytes: self.slot_bytes, offset_bits: self.offset_bits }
    }

    #[inline(always)]
    pub fn fetch_slot(&self, hash: u64) {
        prefetch(&self.index, self.layout().first(hash));
    }

    /// Starts to fetch the entry that is likely to have this hash. Its slot should have been fetched.
    #[inline(always)]
    pub fn fetch_entry(&self, hash: u64) {
        let layout = self.layout();
        if let (_, Some(term)) = layout.probe(&self.index, layout.first(hash), hash) {
            prefetch(&self.entries, term);
        }
    }

    /// The term with this key. A new one has no visit.
    #[inline(always)]
    pub fn find_or_add(&mut self, packed: &[u8], hash: u64) -> Result<usize> {
        let layout = self.layout();
        let mut at = layout.first(hash);
        loop {
            match layout.probe(&self.index, at, hash) {
                (_, Some(term)) if Self::key_in(&self.entries, term).starts_with(packed) => return Ok(term),
                (found, Some(_)) => at = layout.next(found),
                (vacant, None) => {
                    let term = self.entries.len();
                    let (visit, key) = self.entries.extend_by(VISIT_BYTES + packed.len())?.split_at_mut(VISIT_BYTES);
                    visit.fill(0);
                    key.copy_from_slice(packed);
                    layout.write(&mut self.index, vacant, hash, term);
                    self.terms += 1;
                    return Ok(term);
                }
            }
        }
    }
}

#[inline(always)]
fn entries(bytes: &[u8], words: usize) -> impl Iterator<Item = (usize, &[u8], u64)> {
    let mut next = 0;
    std::iter::from_fn(move || {
        let (visit, rest) = bytes[next..].split_first_chunk()?;
        let (term, packed) = (next, &rest[..key::length(rest, words)]);
        next += VISIT_BYTES + packed.len();
        Some((term, packed, from_five(*visit)))
    })
}

/// How the index is read. Places in it are counted in bytes.
#[derive(Clone, Copy)]
struct Layout {
    slots: usize,
    slot_bytes: usize,
    offset_bits: u32,
}

impl Layout {
    #[inline(always)]
    fn first(self, hash: u64) -> usize {
        ((u64::from(hash as u32) * self.slots as u64) >> 32) as usize * self.slot_bytes
    }

    #[inline(always)]
    fn next(self, at: usize) -> usize {
        if at + self.slot_bytes == self.slots * self.slot_bytes { 0 } else { at + self.slot_bytes }
    }

    #[inline(always)]
    fn mask(self) -> u64 {
        low_bits(8 * self.slot_bytes as u32)
    }

    #[inline(always)]
    fn tag(self, hash: u64) -> u64 {
        (hash >> 32 << self.offset_bits) & self.mask()
    }

    #[inline(always)]
    fn read(self, index: &[u8], at: usize) -> u64 {
        load(index, at) & self.mask()
    }

    /// The slot must be vacant.
    #[inline(always)]
    fn write(self, index: &mut [u8], at: usize, hash: u64, term: usize) {
        let word = load(index, at) | self.tag(hash) | (term as u64 + 1);
        index[at..at + 8].copy_from_slice(&word.to_le_bytes());
    }

    /// The first slot from `at` on that is vacant or has the hash's tag, with its term.
    #[inline(always)]
    fn probe(self, index: &[u8], mut at: usize, hash: u64) -> (usize, Option<usize>) {
        loop {
            match self.read(index, at) {
                0 => return (at, None),
                slot if (slot ^ self.tag(hash)) >> self.offset_bits == 0 => {
                    return (at, Some((slot & low_bits(self.offset_bits)) as usize - 1));
                }
                _ => at = self.next(at),
            }
        }
    }
}
