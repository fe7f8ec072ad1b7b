//! A rank's share of all terms: those whose *home* it is, by a hash that never changes.
//!
//! An entry is the term's latest visit in five bytes, and then its packed key. A term is known by its entry's offset.

use multiversion::multiversion;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::classes::mix;
use crate::error::require;
use crate::propagator::data::bits::{Five, SLACK, copy_at_least, from_five, load, set_bits, start_alike, to_five};
use crate::propagator::data::key;
use crate::{Budget, Buffer, Result, prefetch};

const VISIT_BYTES: usize = size_of::<Five>();
const SLOTS: usize = 12;

/// The hash of the key in the first `length` bytes. Its high half picks the home.
#[inline(always)]
pub fn hash(packed: &[u8], length: usize) -> u64 {
    let (mut hash, mut at) = (0x9E37_79B9_7F4A_7C15, 0);
    while at < length {
        let both = u128::from(load(packed, at)) | u128::from(load(packed, at + 8)) << 64;
        let both = both & u128::MAX >> (128 - 8 * (length - at).min(16));
        let product = u128::from(both as u64 ^ hash) * u128::from((both >> 64) as u64 ^ 0xD1B5_4A32_D192_ED03);
        (hash, at) = (product as u64 ^ (product >> 64) as u64, at + 16);
    }
    mix(hash)
}

/// A cache line of the index. A full one passes terms on to the next.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Bucket {
    /// A byte of each term's hash, which is not 0.
    tags: [u8; SLOTS],
    /// The count of terms in the lowest byte, and then two more bits of each offset.
    rest: u32,
    offsets: [u32; SLOTS],
}

impl Bucket {
    #[inline(always)]
    fn tag(hash: u64) -> u8 {
        ((hash >> 32) as u8).max(1)
    }

    #[inline(always)]
    fn len(&self) -> usize {
        usize::from(self.rest as u8)
    }

    /// A bit for each slot with this hash's tag.
    #[inline(always)]
    fn matches(&self, hash: u64) -> u64 {
        let tags = wide::u8x16::from(*self.as_bytes().first_chunk::<16>().expect("it is longer"));
        u64::from(tags.simd_eq(wide::u8x16::splat(Self::tag(hash))).to_bitmask()) & ((1 << SLOTS) - 1)
    }

    #[inline(always)]
    fn term(&self, slot: usize) -> usize {
        self.offsets[slot] as usize | (self.rest as usize >> (8 + 2 * slot) & 3) << 32
    }

    #[inline(always)]
    fn push(&mut self, hash: u64, term: usize) {
        let slot = self.len();
        (self.tags[slot], self.offsets[slot]) = (Self::tag(hash), term as u32);
        self.rest += 1 + (((term >> 32) as u32) << (8 + 2 * slot));
    }
}

#[inline(always)]
fn first_bucket(index: &[Bucket], hash: u64) -> usize {
    ((u64::from(hash as u32) * index.len() as u64) >> 32) as usize
}

pub struct Directory {
    pub words: usize,
    pub entries: Buffer<u8>,
    pub terms: usize,
    index: Buffer<Bucket>,
}

impl Directory {
    /// The index is made when it is first needed.
    pub fn new(budget: &Budget, words: usize, entries: Buffer<u8>, terms: usize) -> Self {
        Self { words, entries, terms, index: Buffer::new(budget) }
    }

    /// The bytes from a term's key on.
    #[inline(always)]
    pub fn key_in(entries: &[u8], term: usize) -> &[u8] {
        &entries[term + VISIT_BYTES..]
    }

    /// Each term, with the bytes from its key on, the key's length, and its latest visit.
    pub fn iter(&self) -> impl Iterator<Item = (usize, &[u8], usize, u64)> {
        entries(&self.entries, self.words)
    }

    /// Notes a term's latest visit, and returns the one before.
    #[inline(always)]
    pub fn visit(&mut self, term: usize, visit: u64) -> u64 {
        let latest = self.entries[term..].first_chunk_mut().expect("an entry starts with a visit");
        from_five(std::mem::replace(latest, to_five(visit)))
    }

    /// Must come before so many calls of [`find_or_add`](Self::find_or_add).
    #[inline(always)]
    pub fn make_room(&mut self, terms: usize) -> Result<()> {
        let most_bytes = self.entries.len() + terms * (VISIT_BYTES + key::most_bytes(self.words));
        require!(most_bytes >> 34 == 0, "the packed keys of one process take 16 GiB at most; use more processes");
        if self.terms + terms < self.index.len() * SLOTS * 7 / 8 {
            return Ok(());
        }
        // A small index doubles, since it will soon grow again and weighs little.
        let buckets = (self.terms + terms) * if self.terms < 1 << 12 { 5 } else { 3 } / (2 * SLOTS * 7 / 8) + 32;
        self.index.release();
        self.index.set_len(buckets)?;
        fill(&mut self.index, &self.entries, self.words);
        Ok(())
    }

    /// Closes up the terms for which `keeps` is true. It is given each term, its latest visit and what it would become.
    pub fn retain(&mut self, mut keeps: impl FnMut(usize, u64, usize) -> bool) {
        let (bytes, mut term, mut end) = (&mut self.entries[..], 0, 0);
        self.terms = 0;
        while let Some((visit, packed)) = bytes[term..].split_first_chunk() {
            let length = VISIT_BYTES + key::length(packed, self.words);
            if keeps(term, from_five(*visit), end) {
                bytes.copy_within(term..term + length, end);
                (end, self.terms) = (end + length, self.terms + 1);
            }
            term += length;
        }
        self.entries.truncate(end);
        self.entries.shrink_to_fit();
        self.drop_index();
    }

    /// Frees the index, which [`make_room`](Self::make_room) would make again.
    pub fn drop_index(&mut self) {
        self.index.release();
    }

    #[inline(always)]
    pub fn fetch_bucket(&self, hash: u64) {
        prefetch(&self.index, first_bucket(&self.index, hash));
    }

    /// Starts to fetch the entry that is likely to have this hash. Its bucket should have been fetched.
    #[inline(always)]
    pub fn fetch_entry(&self, hash: u64) {
        let (index, entries) = (&self.index[..], &self.entries[..]);
        let first = first_bucket(index, hash);
        let matches = index[first].matches(hash);
        let term = index[first].term((matches.trailing_zeros() as usize).min(SLOTS - 1)) * usize::from(matches != 0);
        prefetch(entries, term);
        prefetch(entries, term + 20);
        prefetch(index, first + usize::from(index[first].len() == SLOTS));
    }

    /// The term whose key is the first `length` bytes of `packed`. A new one has no visit.
    #[inline(always)]
    pub fn find_or_add(&mut self, packed: &[u8], length: usize, hash: u64) -> Result<usize> {
        let (index, entries) = (&mut self.index[..], &self.entries[..]);
        let mut at = first_bucket(index, hash);
        loop {
            for term in set_bits(index[at].matches(hash)).map(|slot| index[at].term(slot)) {
                if start_alike(Self::key_in(entries, term), packed, length) {
                    return Ok(term);
                }
            }
            if index[at].len() < SLOTS {
                break;
            }
            at = (at + 1) % index.len();
        }
        let term = entries.len();
        let (visit, key) = self.entries.extend_by(VISIT_BYTES + length + SLACK)?.split_at_mut(VISIT_BYTES);
        visit.fill(0);
        copy_at_least(packed, key, length);
        self.entries.truncate(term + VISIT_BYTES + length);
        index[at].push(hash, term);
        self.terms += 1;
        Ok(term)
    }
}

#[inline(always)]
fn entries(bytes: &[u8], words: usize) -> impl Iterator<Item = (usize, &[u8], usize, u64)> {
    let mut next = 0;
    std::iter::from_fn(
        #[inline(always)]
        move || {
            let (visit, packed) = bytes[next..].split_first_chunk()?;
            let (term, length) = (next, key::length(packed, words));
            next += VISIT_BYTES + length;
            Some((term, packed, length, from_five(*visit)))
        },
    )
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn fill(index: &mut [Bucket], bytes: &[u8], words: usize) {
    let (mut terms, mut batch) = (entries(bytes, words), [(0, 0); 64]);
    loop {
        let mut count = 0;
        for (waiting, (term, packed, length, _)) in batch.iter_mut().zip(&mut terms) {
            (*waiting, count) = ((term, hash(packed, length)), count + 1);
            prefetch(index, first_bucket(index, waiting.1));
        }
        if count == 0 {
            return;
        }
        for &(term, hash) in &batch[..count] {
            let mut at = first_bucket(index, hash);
            while index[at].len() == SLOTS {
                at = (at + 1) % index.len();
            }
            index[at].push(hash, term);
        }
    }
}
