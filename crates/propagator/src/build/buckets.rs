//! The layout of the table of zeros: buckets of 17 to 32 slots, of which a term has two to choose from.
//!
//! A hash's first bits are its first bucket. A term that has found no room there lies in its second, which is near. A slot has
//! a *tag* of the hash's last bits, and a *body* with the filing and all of the fingerprint that rank, bucket and tag do not imply.
//! A bucket is its [`Head`], its tags, and then its bodies, bit to bit.

use std::hint::select_unpredictable;

use hashferry_core::prefetch;
use hashferry_packed::bits::{low_bits, mix, set_bits};
use serde::{Deserialize, Serialize};
use wide::{i8x16, i16x16};

use super::notice::{Delivered, Filing, Packing};

pub const MOST_SLOTS: usize = 32;

/// A tag has so many bits of the hash, and then one for whether this is its term's second bucket.
const TAG_BITS: u32 = 15;
const SECOND: u16 = 1 << TAG_BITS;

/// A term's two buckets are among so many in a row. Chance would overfill fewer.
pub const NEIGHBOURS: u32 = 1024;

/// A body starts at any bit, and is read with the rest of so many bytes.
const WORD_BYTES: usize = 16;
const MOST_BODY_BITS: u32 = u128::BITS - 7;

/// A term whose buckets are both full takes the slot of another, which then looks for one. Half of those find one at once.
const MOST_EVICTIONS: u64 = 500;

/// How many of a bucket's slots are taken, which are the first. Above that is a filter of the tags that it has turned away.
#[derive(Clone, Copy)]
pub struct Head(u16);

impl Head {
    const LEN_BITS: u32 = 6;

    #[inline(always)]
    pub fn len(self) -> usize {
        usize::from(self.0) % (1 << Self::LEN_BITS)
    }

    #[inline(always)]
    pub fn may_have_turned_away(self, tag: u16) -> bool {
        self.0 & Self::mark(tag) != 0
    }

    /// It is 0 for a tag in its second bucket.
    #[inline(always)]
    fn mark(tag: u16) -> u16 {
        (1u32 << Self::LEN_BITS << ((u32::from(tag) * (u16::BITS - Self::LEN_BITS)) >> TAG_BITS)) as u16
    }
}

/// The bits that a body needs, besides those of the hash.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Fields {
    rest_bits: u32,
    tail_bits: u32,
    pub filing_bits: u32,
}

impl Fields {
    /// Those of a hash and a rest.
    pub fn print_bytes(self) -> usize {
        (u64::BITS + self.rest_bits + self.tail_bits).div_ceil(8) as usize
    }

    pub fn of(packing: Packing) -> Self {
        // Each change rewrites all bodies.
        let filing_bits = (packing.visit_bits + 1).next_multiple_of(4);
        Self { rest_bits: packing.rest_bits, tail_bits: packing.width.tail_bits(), filing_bits }
    }
}

/// One of a term's two buckets, and its tag there.
#[derive(Clone, Copy, Default)]
pub struct Choice {
    pub bucket: u32,
    pub tag: u16,
}

/// A term with no slot, and the bucket that it tries next.
pub type Seeker = (Delivered, Choice);

/// From its lowest bit, a body has the filing, the tail, the rest, and the middle of the hash. The default has no buckets.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Shape {
    pub fields: Fields,
    /// A power of two.
    pub buckets: u32,
    pub slots: usize,
    pub bucket_bytes: usize,
    middle_bits: u32,
    body_bits: u32,
    /// For a body that starts at each bit of a byte.
    body_masks: [u128; 8],
}

impl Shape {
    /// The smallest with so many slots in all, and with bodies that are not too long.
    pub fn new(fields: Fields, all_slots: usize) -> Self {
        let bits = u64::BITS - TAG_BITS + fields.rest_bits + fields.tail_bits + fields.filing_bits;
        let buckets = all_slots.div_ceil(MOST_SLOTS).next_power_of_two().max(2 << bits.saturating_sub(MOST_BODY_BITS));
        let slots = all_slots.div_ceil(buckets).max(MOST_SLOTS / 2 + 1);
        let body_bits = (bits - buckets.ilog2()).max(u64::BITS);
        Self {
            fields,
            buckets: buckets as u32,
            slots,
            bucket_bytes: size_of::<Head>() + (slots * (u16::BITS + body_bits) as usize).div_ceil(8),
            middle_bits: u64::BITS - TAG_BITS - buckets.ilog2(),
            body_bits,
            body_masks: std::array::from_fn(|start| ((1 << body_bits) - 1) << start),
        }
    }

    pub fn all_slots(&self) -> usize {
        self.buckets as usize * self.slots
    }

    /// What so many of the first buckets take.
    pub fn bytes_of(&self, buckets: u32) -> usize {
        self.start(buckets) + WORD_BYTES
    }

    #[inline(always)]
    pub fn start(&self, bucket: u32) -> usize {
        bucket as usize * self.bucket_bytes
    }

    #[inline(always)]
    fn tag_at(&self, bucket: u32, slot: usize) -> usize {
        self.start(bucket) + size_of::<Head>() + slot * size_of::<u16>()
    }

    #[inline(always)]
    pub fn bodies_at(&self, bucket: u32) -> usize {
        self.tag_at(bucket, self.slots)
    }

    /// Where a slot's body starts.
    #[inline(always)]
    pub fn bit(&self, bucket: u32, slot: usize) -> usize {
        8 * self.bodies_at(bucket) + slot * self.body_bits as usize
    }

    #[inline(always)]
    pub fn first(&self, hash: u64) -> Choice {
        Choice { bucket: (hash >> (self.middle_bits + TAG_BITS)) as u32, tag: hash as u16 & !SECOND }
    }

    /// The second for the first, and the first for the second.
    #[inline(always)]
    pub fn other(&self, Choice { bucket, tag }: Choice) -> Choice {
        let change = (u32::from(tag) % NEIGHBOURS) & (self.buckets - 1);
        Choice { bucket: bucket ^ change.max(1), tag: tag ^ SECOND }
    }

    /// A term's body, if that starts at this bit of a byte. Other bits follow it.
    #[inline(always)]
    fn body(&self, term: &Delivered, start: u32) -> u128 {
        let Fields { rest_bits, tail_bits, filing_bits } = self.fields;
        let print = u128::from(term.hash >> TAG_BITS) << ((rest_bits + tail_bits) % 64) | u128::from(term.rest);
        print << ((filing_bits + start) % 64) | u128::from(term.filing.0 << start)
    }

    #[inline(always)]
    pub fn head(&self, bytes: &[u8], bucket: u32) -> Head {
        Head(u16::from_le_bytes(read(bytes, self.start(bucket))))
    }

    #[inline(always)]
    pub fn prefetch_tags(&self, bytes: &[u8], bucket: u32) {
        prefetch(bytes, self.start(bucket));
        prefetch(bytes, self.start(bucket) + 64);
    }

    /// Fetches what adding a term to a crowded table mostly takes.
    #[inline(always)]
    pub fn prefetch_end(&self, bytes: &[u8], hash: u64) {
        let bucket = self.first(hash).bucket;
        self.prefetch_tags(bytes, bucket);
        [1, 65].into_iter().for_each(|back| prefetch(bytes, self.start(bucket + 1) - back));
    }

    #[inline(always)]
    pub fn filing(&self, bytes: &[u8], bit: usize) -> Filing {
        Filing(u64::from_le_bytes(read(bytes, bit / 8)) >> (bit % 8) & low_bits(self.fields.filing_bits))
    }
}

#[inline(always)]
fn read<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    bytes[at..at + N].try_into().expect("it is as long")
}

/// The table while its size stays the same.
pub struct Buckets<'a> {
    pub shape: &'a Shape,
    pub bytes: &'a mut [u8],
}

impl Buckets<'_> {
    #[inline(always)]
    fn write<const N: usize>(&mut self, at: usize, bytes: [u8; N]) {
        self.bytes[at..at + N].copy_from_slice(&bytes);
    }

    #[inline(always)]
    fn word(&self, bit: usize) -> u128 {
        u128::from_le_bytes(read(self.bytes, bit / 8))
    }

    #[inline(always)]
    pub fn head(&self, bucket: u32) -> Head {
        self.shape.head(self.bytes, bucket)
    }

    #[inline(always)]
    fn set_head(&mut self, bucket: u32, head: u16) {
        self.write(self.shape.start(bucket), head.to_le_bytes());
    }

    #[inline(always)]
    pub fn clear(&mut self, bucket: u32) {
        self.set_head(bucket, 0);
    }

    #[inline(always)]
    pub fn prefetch_body(&self, bit: usize) {
        prefetch(self.bytes, bit / 8);
        prefetch(self.bytes, bit / 8 + WORD_BYTES - 1);
    }

    /// A bit for each taken slot with this tag, and the bit of the first slot that is not taken.
    #[inline(always)]
    pub fn matching(&self, Choice { bucket, tag }: Choice) -> (u64, u64) {
        let [low, high, tags @ ..]: [u8; size_of::<Head>() + 2 * MOST_SLOTS] =
            read(self.bytes, self.shape.start(bucket));
        let (halves, end): ([[i16; 16]; 2], u64) =
            (zerocopy::transmute!(tags), 1 << Head(u16::from_le_bytes([low, high])).len());
        let tag = i16x16::splat(tag.to_le() as i16);
        let bits = |half| i8x16::from_i16x16_saturate(i16x16::from(half).simd_eq(tag)).to_bitmask();
        (u64::from(bits(halves[0]) | bits(halves[1]) << 16) & (end - 1), end)
    }

    /// If a body is this term's, it gets the term's filing and tail, and the filing that it had is returned. One that was filed
    /// before fingerprints had tails has 0 for that, which stands for any.
    #[inline(always)]
    pub fn exchange(&mut self, bit: usize, term: &Delivered) -> Option<Filing> {
        let (Fields { tail_bits, filing_bits, .. }, start, stored) =
            (self.shape.fields, bit as u32 % 8, self.word(bit));
        let changes = (stored ^ self.shape.body(term, start)) & self.shape.body_masks[bit % 8];
        let is_same = (changes >> 64) as u64 | changes as u64 >> (start + filing_bits) == 0;
        // After a long filing, the tail reaches into the second word.
        let has_no_tail = || (stored >> ((start + filing_bits) % 64)) as u64 & low_bits(tail_bits) == 0;
        if !(is_same || (has_no_tail() && changes >> (start + filing_bits + tail_bits) == 0)) {
            return None;
        }
        self.write(bit / 8, (stored ^ changes).to_le_bytes());
        Some(Filing(stored as u64 >> start & low_bits(filing_bits)))
    }

    pub fn set_filing(&mut self, bit: usize, filing: Filing) {
        let change = (self.shape.filing(self.bytes, bit).0 ^ filing.0) << (bit % 8);
        self.write(bit / 8, (self.word(bit) as u64 ^ change).to_le_bytes());
    }

    /// Like [`exchange`](Self::exchange), for whichever slot of a bucket has the term.
    #[cold]
    pub fn exchange_in(mut self, choice: Choice, term: &Delivered) -> Option<Filing> {
        set_bits(self.matching(choice).0).find_map(|slot| self.exchange(self.shape.bit(choice.bucket, slot), term))
    }

    /// A slot's term, and its other bucket.
    #[inline(always)]
    fn get(&self, bucket: u32, slot: usize) -> Seeker {
        let (shape, bit) = (self.shape, self.shape.bit(bucket, slot));
        let other =
            shape.other(Choice { bucket, tag: u16::from_le_bytes(read(self.bytes, shape.tag_at(bucket, slot))) });
        let first = u64::from(select_unpredictable(other.tag & SECOND == 0, other.bucket, bucket));
        let print = self.word(bit) >> ((bit as u32 % 8 + shape.fields.filing_bits) % 64);
        let rest_bits = (shape.fields.rest_bits + shape.fields.tail_bits) % 64;
        let middle = (print >> rest_bits) as u64 & low_bits(shape.middle_bits);
        let hash = (first << shape.middle_bits | middle) << TAG_BITS | u64::from(other.tag & !SECOND);
        (Delivered { hash, rest: print as u64 & low_bits(rest_bits), filing: shape.filing(self.bytes, bit) }, other)
    }

    /// A bucket's terms, as a table with these fields takes them.
    #[inline(always)]
    pub fn terms<'t>(&self, bucket: u32, fields: Fields, room: &'t mut [Delivered; MOST_SLOTS]) -> &'t [Delivered] {
        let terms = &mut room[..self.head(bucket).len()];
        for (slot, term) in terms.iter_mut().enumerate() {
            (*term, _) = self.get(bucket, slot);
            term.rest <<= fields.tail_bits - self.shape.fields.tail_bits;
        }
        terms
    }

    /// Adds a term that the table lacks. If its first bucket is full, it joins the seekers instead.
    #[inline(always)]
    pub fn add(&mut self, term: &Delivered, seekers: &mut Vec<Seeker>) {
        let first = self.shape.first(term.hash);
        if !self.append(first, term) {
            self.turn_away(first);
            seekers.push((*term, self.shape.other(first)));
        }
    }

    #[inline(always)]
    fn turn_away(&mut self, Choice { bucket, tag }: Choice) {
        self.set_head(bucket, self.head(bucket).0 | Head::mark(tag));
    }

    /// Returns whether the bucket had room.
    #[inline(always)]
    fn append(&mut self, choice: Choice, term: &Delivered) -> bool {
        let head = self.head(choice.bucket);
        let has_room = head.len() < self.shape.slots;
        if has_room {
            self.set(choice, head.len(), term);
            self.set_head(choice.bucket, head.0 + 1);
        }
        has_room
    }

    #[inline(always)]
    fn set(&mut self, Choice { bucket, tag }: Choice, slot: usize, term: &Delivered) {
        let bit = self.shape.bit(bucket, slot);
        let stored = self.word(bit);
        let changes = (stored ^ self.shape.body(term, bit as u32 % 8)) & self.shape.body_masks[bit % 8];
        self.write(bit / 8, (stored ^ changes).to_le_bytes());
        self.write(self.shape.tag_at(bucket, slot), tag.to_le_bytes());
    }

    /// Finds each seeker a slot. In a full bucket it takes that of another term, which seeks in turn. A term is left over if it
    /// comes to a bucket before `floor`, or if the turns run out. `top` has any first bits that the hashes lack.
    #[inline(always)]
    pub fn seat(&mut self, seekers: &mut Vec<Seeker>, (floor, top): (u32, u64), left_over: &mut Vec<Delivered>) {
        let (slots, mut turn) = (self.shape.slots, 0);
        while !seekers.is_empty() {
            turn += 1;
            let victim = |term: &Delivered| ((mix(term.hash ^ top ^ turn) >> 32) as usize * slots) >> 32;
            seekers.iter().for_each(|(_, choice)| self.shape.prefetch_tags(self.bytes, choice.bucket));
            for (term, Choice { bucket, .. }) in seekers.iter() {
                let len = self.head(*bucket).len();
                self.prefetch_body(self.shape.bit(*bucket, select_unpredictable(len < slots, len, victim(term))));
            }
            let mut count = 0;
            for at in 0..seekers.len() {
                let (term, choice) = seekers[at];
                if choice.bucket < floor || turn > MOST_EVICTIONS {
                    left_over.push(term);
                } else if !self.append(choice, &term) {
                    seekers[count] = self.get(choice.bucket, victim(&term));
                    self.turn_away(self.shape.other(seekers[count].1));
                    self.set(choice, victim(&term), &term);
                    count += 1;
                }
            }
            seekers.truncate(count);
        }
    }
}
