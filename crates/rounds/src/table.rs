//! This process's keys, each with a slot.
//!
//! The index is an array of cache lines, each with 16 words of a fingerprint and a slot. It holds no keys, so it
//! costs under 6 bytes a key when reserved, and it is rebuilt from the keys, so growing never holds two at once.

use std::sync::{PoisonError, RwLock, RwLockReadGuard};

use crate::error::require;
use crate::memory::{Budget, Buffer};
use crate::vector::{matching, prefetch};
use crate::{Error, Result};

/// At 11 words of 16, about one line in eleven is full, which sends a lookup on to the next.
const KEYS_PER_LINE: usize = 11;

/// Lookups whose cache misses overlap.
const BATCH: usize = 128;

type Line = [u32; 16];

/// Keys of a fixed number of 64-bit words. Slots count from 0 in order of insertion, and change only on request.
pub struct Table {
    words: usize,
    keys: Buffer<u64>,
    /// Threads that search share it, and the first of them builds it.
    index: RwLock<Index>,
}

/// Its methods take the table's keys.
struct Index {
    words: usize,
    lines: Buffer<Line>,
    /// The low bits of an index word, which hold its slot plus one. Zero is an empty word.
    slot_mask: u32,
    /// Keys that were handed over are checked when they are first indexed.
    may_repeat: bool,
}

/// Where to look for a key, and the fingerprint to look for.
#[derive(Clone, Copy, Default)]
struct Lookup {
    line: u32,
    fingerprint: u32,
}

impl Table {
    /// What [`find`](Self::find) gives for a key that is not there.
    pub const ABSENT: u32 = u32::MAX;

    /// The most keys in one process.
    pub const MAX_KEYS: usize = u32::MAX as usize - 1;

    /// An empty table for keys of `words` words.
    pub fn new(budget: &Budget, words: usize) -> Self {
        Self::from_keys(budget, words, Buffer::named(budget, "the table's keys"))
    }

    /// A table of these distinct keys, such as restored ones. It is indexed when it is first searched, which
    /// fails if two are equal.
    ///
    /// # Panics
    /// If `words` is 0, or does not divide the buffer's length.
    pub fn from_keys(budget: &Budget, words: usize, keys: Buffer<u64>) -> Self {
        assert!(words > 0 && keys.len().is_multiple_of(words), "{} words are not keys of {words}", keys.len());
        let lines = Buffer::named(budget, "the table's index");
        Self { words, index: RwLock::new(Index { words, lines, slot_mask: 0, may_repeat: !keys.is_empty() }), keys }
    }

    /// The most that a key costs in a table that grows by itself, index included.
    pub fn bytes_per_key(words: usize) -> u64 {
        (8 * words + (size_of::<Line>() * 3 / 2).div_ceil(KEYS_PER_LINE)) as u64
    }

    /// The words of one key.
    #[inline]
    pub fn words(&self) -> usize {
        self.words
    }

    /// The number of keys.
    #[inline]
    pub fn len(&self) -> usize {
        self.keys.len() / self.words
    }

    /// Whether there is no key.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// All keys, in slot order.
    #[inline]
    pub fn keys(&self) -> &[u64] {
        &self.keys
    }

    /// The key in a slot.
    #[inline]
    pub fn key(&self, slot: u32) -> &[u64] {
        &self.keys[slot as usize * self.words..][..self.words]
    }

    /// Frees the index. The next search builds it again.
    pub fn drop_index(&mut self) {
        own(&mut self.index).lines.release();
    }

    /// Frees the index and gives up the keys.
    pub fn into_keys(self) -> Buffer<u64> {
        self.keys
    }

    /// Makes the index large enough for `keys` keys in all.
    pub fn reserve(&mut self, keys: usize) -> Result<()> {
        own(&mut self.index).reserve(&self.keys, keys)
    }

    /// Appends the slot of each key to `slots`. Missing keys are added.
    pub fn insert(&mut self, keys: &[u64], slots: &mut Buffer<u32>) -> Result<()> {
        self.check_width(keys)?;
        let (mut len, index) = (self.len(), own(&mut self.index));
        for batch in keys.chunks(BATCH * self.words) {
            let most = len + batch.len() / self.words;
            if most > index.capacity() {
                index.reserve(&self.keys, most.max(Self::MAX_KEYS.min(len * 3 / 2)))?;
            }
            let lookups = index.lookups(batch);
            index.prefetch_keys(&self.keys, &lookups[..batch.len() / self.words]);
            for (key, lookup) in batch.chunks_exact(self.words).zip(lookups) {
                let mut slot = index.search(&self.keys, key, lookup);
                if slot == Self::ABSENT {
                    self.keys.extend_from_slice(key)?;
                    (slot, len) = (len as u32, len + 1);
                    index.add(lookup, slot);
                }
                slots.push(slot)?;
            }
        }
        Ok(())
    }

    /// Appends the slot of each key to `slots`, or [`ABSENT`](Self::ABSENT). Any number of threads may do so at once.
    pub fn find(&self, keys: &[u64], slots: &mut Buffer<u32>) -> Result<()> {
        self.check_width(keys)?;
        let old_len = slots.len();
        self.find_into(keys, slots.extend_by(keys.len() / self.words)?).inspect_err(|_| slots.truncate(old_len))
    }

    /// Like [`find`](Self::find), into an array with room for each key's slot.
    pub fn find_into(&self, keys: &[u64], slots: &mut [u32]) -> Result<()> {
        require!(keys.len() == slots.len() * self.words, "{} words are not {} keys", keys.len(), slots.len());
        let index = self.shared_index()?;
        for (batch, slots) in keys.chunks(BATCH * self.words).zip(slots.chunks_mut(BATCH)) {
            let lookups = &index.lookups(batch)[..slots.len()];
            index.prefetch_keys(&self.keys, lookups);
            for ((key, &lookup), slot) in batch.chunks_exact(self.words).zip(lookups).zip(slots) {
                *slot = index.search(&self.keys, key, lookup);
            }
        }
        Ok(())
    }

    fn shared_index(&self) -> Result<RwLockReadGuard<'_, Index>> {
        let read = || self.index.read().unwrap_or_else(PoisonError::into_inner);
        if let Some(index) = Some(read()).filter(|index| index.capacity() > 0) {
            return Ok(index);
        }
        self.index.write().unwrap_or_else(PoisonError::into_inner).reserve(&self.keys, 0)?;
        Ok(read())
    }

    /// Lets `remove` take out some keys, and close the gaps.
    #[doc(hidden)]
    pub fn remove_keys(&mut self, remove: impl FnOnce(&mut Buffer<u64>)) {
        self.drop_index();
        remove(&mut self.keys);
    }

    /// Gives slot `s` the key that had slot `old_slots[s]`. Keys that are not named are removed.
    pub fn renumber(&mut self, budget: &Budget, old_slots: &[u32]) -> Result<()> {
        self.drop_index();
        let mut named = Buffer::<u8>::zeroed(budget, self.len())?;
        let mut keys = Buffer::named(budget, "the table's keys");
        for &slot in old_slots {
            match named.get_mut(slot as usize) {
                Some(named @ 0) => *named = 1,
                _ => return Err(Error::Usage(format!("slot {slot} is out of range, or named twice"))),
            }
            keys.extend_from_slice(self.key(slot))?;
        }
        self.keys = keys;
        Ok(())
    }

    #[doc(hidden)]
    pub fn check_width(&self, keys: &[u64]) -> Result<()> {
        require!(keys.len().is_multiple_of(self.words), "{} words are not keys of {} words", keys.len(), self.words);
        Ok(())
    }
}

fn own(index: &mut RwLock<Index>) -> &mut Index {
    index.get_mut().unwrap_or_else(PoisonError::into_inner)
}

impl Index {
    fn capacity(&self) -> usize {
        (self.lines.len() * KEYS_PER_LINE).min(Table::MAX_KEYS)
    }

    fn reserve(&mut self, keys: &[u64], count: usize) -> Result<()> {
        let count = count.max(keys.len() / self.words).max(1);
        require!(count <= Table::MAX_KEYS, "a process holds at most {} keys; use more processes", Table::MAX_KEYS);
        if count <= self.capacity() {
            return Ok(());
        }
        self.lines.release();
        self.lines.set_len(count.div_ceil(KEYS_PER_LINE))?;
        self.slot_mask = u32::MAX >> (self.capacity() as u32).leading_zeros();
        for (first, batch) in (0usize..).step_by(BATCH).zip(keys.chunks(BATCH * self.words)) {
            let lookups = self.lookups(batch);
            for ((slot, key), lookup) in (first..).zip(batch.chunks_exact(self.words)).zip(lookups) {
                if self.may_repeat && self.search(keys, key, lookup) != Table::ABSENT {
                    self.lines.release();
                    return Err(Error::Usage(format!("the key in slot {slot} is in the table twice")));
                }
                self.add(lookup, slot as u32);
            }
        }
        self.may_repeat = false;
        Ok(())
    }

    /// Hashes a key, and starts to fetch its line. The hash has nothing in common with any owner hash.
    #[inline(always)]
    fn lookup(&self, key: &[u64]) -> Lookup {
        const SEED: u64 = 0x2D35_8DCC_AA6C_78A5;
        let fold = |state: u64, word: u64| {
            let product = u128::from(state ^ word) * 0xD6E8_FEB8_6659_FD93;
            (product >> 64) as u64 ^ product as u64
        };
        let (hash, lines) = (fold(key.iter().copied().fold(SEED, fold), 0), &self.lines[..]);
        let line = (((hash >> 32) * lines.len() as u64) >> 32) as u32;
        prefetch(lines, line as usize);
        Lookup { line, fingerprint: hash as u32 & !self.slot_mask }
    }

    #[inline]
    fn lookups(&self, batch: &[u64]) -> [Lookup; BATCH] {
        let mut lookups = [Lookup::default(); BATCH];
        if self.words == 1 {
            lookups.iter_mut().zip(batch).for_each(|(lookup, &key)| *lookup = self.lookup(&[key]));
        } else {
            lookups.iter_mut().zip(batch.chunks_exact(self.words)).for_each(|(lookup, key)| *lookup = self.lookup(key));
        }
        lookups
    }

    fn prefetch_keys(&self, keys: &[u64], lookups: &[Lookup]) {
        for &lookup in lookups {
            let line = &self.lines[lookup.line as usize];
            let matches = self.matches(line, lookup);
            let slot = if matches == 0 { 0 } else { self.slot_at(line, matches) };
            prefetch(keys, slot as usize * self.words);
            // Unless keys divide a cache line evenly, a key may end in the next line.
            if !matches!(self.words, 1 | 2 | 4 | 8) {
                prefetch(keys, (slot as usize + 1) * self.words - 1);
            }
        }
    }

    #[inline]
    fn matches(&self, line: &Line, lookup: Lookup) -> u32 {
        matching(line, !self.slot_mask, lookup.fingerprint) & !matching(line, u32::MAX, 0)
    }

    #[inline]
    fn slot_at(&self, line: &Line, matches: u32) -> u32 {
        (line[matches.trailing_zeros() as usize % 16] & self.slot_mask).wrapping_sub(1)
    }

    #[inline]
    fn search(&self, keys: &[u64], key: &[u64], lookup: Lookup) -> u32 {
        let mut at = lookup.line as usize;
        loop {
            let line = &self.lines[at];
            let mut matches = self.matches(line, lookup);
            while matches != 0 {
                let slot = self.slot_at(line, matches);
                if keys[slot as usize * self.words..][..self.words].iter().zip(key).all(|(a, b)| a == b) {
                    return slot;
                }
                matches &= matches - 1;
            }
            if line[15] == 0 {
                return Table::ABSENT;
            }
            at = self.line_after(at);
        }
    }

    #[inline]
    fn add(&mut self, lookup: Lookup, slot: u32) {
        let mut at = lookup.line as usize;
        while self.lines[at][15] != 0 {
            at = self.line_after(at);
        }
        let line = &mut self.lines[at];
        line[matching(line, u32::MAX, 0).trailing_zeros() as usize] = lookup.fingerprint | (slot + 1);
    }

    #[inline]
    fn line_after(&self, at: usize) -> usize {
        if at + 1 == self.lines.len() { 0 } else { at + 1 }
    }
}
