//! The records of a stage's rounds: terms on their way from home, and reports of visits on their way back.
//!
//! Once a build has met a small gate, each record ends with its term's [`FirstOrder`].

use zerocopy::IntoBytes;

use super::directory;
use super::first_order::FirstOrder;
use crate::propagator::data::bits::{SLACK, copy_at_least, load, low_bits};
use crate::propagator::data::key;
use crate::{Budget, Buffer, Records, Result};

/// In a tag: the term is large enough to ask for a partner.
pub const ASKS: u32 = 1;

/// A class's hash, whose high bits pick its rank, with [`ASKS`] in place of its lowest bit.
#[inline(always)]
pub fn class_tag(class: u32, asks: bool) -> u32 {
    class & !ASKS | u32::from(asks)
}

/// A term as it arrives for a stage: 4 bytes of its tag, 4 of its place at home, 8 of its value, and its key.
#[derive(Clone, Copy)]
pub struct Term<'a>(pub &'a [u8]);

impl<'a> Term<'a> {
    const HEAD_BYTES: usize = 16;

    #[inline(always)]
    pub fn tag(self) -> u32 {
        load(self.0, 0) as u32
    }

    #[inline(always)]
    pub fn place(self) -> u32 {
        load(self.0, 4) as u32
    }

    #[inline(always)]
    pub fn value(self) -> f64 {
        f64::from_bits(load(self.0, 8))
    }

    /// The bytes from its key on.
    #[inline(always)]
    pub fn key(self) -> &'a [u8] {
        &self.0[Self::HEAD_BYTES..]
    }

    /// Up to the end of its key.
    #[inline(always)]
    pub fn length(self, words: usize) -> usize {
        Self::HEAD_BYTES + key::length(self.key(), words)
    }

    #[inline(always)]
    pub fn first_order(self, words: usize) -> FirstOrder {
        FirstOrder::read(&self.0[self.length(words)..])
    }
}

/// How a report names its term.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Whose<'a> {
    /// By the place that it came with.
    Live(u32),
    /// By the bytes from its key on, and the key's length.
    Key(&'a [u8], usize),
}

/// A visit and two flags in 5 bytes, the value after the stage unless that is 0, and then the term.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Report<'a> {
    pub visit: u64,
    pub value: f64,
    pub whose: Whose<'a>,
}

const IS_LIVE: u64 = 1;
const HAS_VALUE: u64 = 2;
pub const VISIT_BITS: u32 = 38;

impl<'a> Report<'a> {
    pub const NONE: Self = Self { visit: 0, value: 0.0, whose: Whose::Live(0) };

    /// Reads one from the front of `bytes`.
    #[inline(always)]
    pub fn take(bytes: &mut &'a [u8], length: usize) -> Self {
        let head = load(bytes, 0);
        let has_value = u64::from(head & HAS_VALUE != 0);
        let (value, at) = (f64::from_bits(load(bytes, 5) * has_value), 5 + 8 * has_value as usize);
        let whose = if head & IS_LIVE != 0 {
            Whose::Live(load(bytes, at) as u32)
        } else {
            Whose::Key(&bytes[at..], length - at)
        };
        *bytes = &bytes[length..];
        Self { visit: head >> 2 & low_bits(VISIT_BITS), value, whose }
    }
}

/// Records that wait for a round.
pub struct Outbox {
    hashes: Buffer<u32>,
    lengths: Buffer<u32>,
    bytes: Buffer<u8>,
}

impl Outbox {
    pub fn new(budget: &Budget) -> Self {
        Self { hashes: Buffer::new(budget), lengths: Buffer::new(budget), bytes: Buffer::new(budget) }
    }

    pub fn clear(&mut self) {
        self.hashes.clear();
        self.lengths.clear();
        self.bytes.clear();
    }

    /// Returns the memory that is not in use.
    pub fn shrink(&mut self) {
        self.hashes.shrink_to_fit();
        self.lengths.shrink_to_fit();
        self.bytes.shrink_to_fit();
    }

    pub fn records(&self) -> Records<'_> {
        Records::ragged(&self.hashes, &self.bytes, &self.lengths)
    }

    /// The records, in so many parts.
    pub fn slices(&self, count: usize) -> impl Iterator<Item = Records<'_>> {
        let mut bytes = &self.bytes[..];
        (0..count).map(move |slice| {
            let places = self.hashes.len() * slice / count..self.hashes.len() * (slice + 1) / count;
            let lengths = &self.lengths[places.clone()];
            let own = bytes.split_off(..lengths.iter().map(|&length| length as usize).sum()).expect("they add up");
            Records::ragged(&self.hashes[places], own, lengths)
        })
    }

    #[inline(always)]
    fn push(&mut self, most_bytes: usize, write: impl FnOnce(&mut [u8]) -> (u32, usize)) -> Result<()> {
        let start = self.bytes.len();
        let (hash, length) = write(self.bytes.extend_by(most_bytes)?);
        self.bytes.truncate(start + length);
        self.hashes.push(hash)?;
        self.lengths.push(length as u32)
    }

    /// Ends the last record with it.
    #[inline(always)]
    pub fn push_first_order(&mut self, first_order: FirstOrder) -> Result<()> {
        *self.lengths.last_mut().expect("a record was pushed") += FirstOrder::BYTES as u32;
        self.bytes.extend_from_slice(first_order.as_bytes())
    }

    #[inline(always)]
    pub fn push_term(&mut self, tag: u32, place: u32, value: f64, packed: &[u8], words: usize) -> Result<()> {
        let length = key::length(packed, words);
        self.push(
            Term::HEAD_BYTES + length + SLACK,
            #[inline(always)]
            |record| {
                record[..4].copy_from_slice(&tag.to_le_bytes());
                record[4..8].copy_from_slice(&place.to_le_bytes());
                record[8..Term::HEAD_BYTES].copy_from_slice(&value.to_le_bytes());
                copy_at_least(packed, &mut record[Term::HEAD_BYTES..], length);
                (tag & !ASKS, Term::HEAD_BYTES + length)
            },
        )
    }

    /// Reports a visit of a term that arrived, or else of the one with this key.
    #[inline(always)]
    pub fn push_report(&mut self, visit: u64, value: f64, arrived: Option<Term<'_>>, key: &[u64]) -> Result<()> {
        self.push(
            13 + key::most_bytes(key.len()) + SLACK,
            #[inline(always)]
            |record| {
                let head =
                    visit << 2 | (HAS_VALUE * u64::from(value != 0.0)) | (IS_LIVE * u64::from(arrived.is_some()));
                record[..8].copy_from_slice(&head.to_le_bytes());
                record[5..13].copy_from_slice(&value.to_le_bytes());
                let at = 5 + 8 * usize::from(value != 0.0);
                let (hash, length) = match arrived {
                    Some(term) => {
                        record[at..at + 4].copy_from_slice(&term.place().to_le_bytes());
                        (directory::hash(term.key(), key::length(term.key(), key.len())), 4)
                    }
                    None => {
                        let length = key::pack(key, &mut record[at..]);
                        (directory::hash(&record[at..], length), length)
                    }
                };
                ((hash >> 32) as u32, at + length)
            },
        )
    }
}
