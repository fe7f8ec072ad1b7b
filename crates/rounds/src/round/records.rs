//! What goes into a round, and what comes out.

use std::any::type_name;
use std::ops::Range;

use zerocopy::{FromBytes, IntoBytes};

use crate::Result;
use crate::error::require;
use crate::memory::{Buffer, Plain};

/// Whether an open round merges equal records on their way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Combine {
    /// Every record arrives.
    No,
    /// Records with the same bytes and tag become one at each hop, and the values that follow them are added.
    /// The owner of a hot key then gets a few records a round in place of one from every sender.
    Equal,
}

/// Either kind of round, for code that serves both.
#[derive(Clone, Copy, Debug)]
pub enum RoundKind {
    /// `World::open_round`.
    Open(Combine),
    /// `World::shift_round`, with this shift.
    Shift(u32),
}

/// The records that one rank sends in a round. Each goes to the owner of its hash.
///
/// All ranks must use the same form: the same type and width or none, and tags or none.
#[derive(Clone, Copy, Debug)]
pub struct Records<'a> {
    pub(super) hashes: &'a [u32],
    pub(super) bytes: &'a [u8],
    /// `None` when the records differ in length.
    pub(super) width: Option<usize>,
    /// Each record's tag, or its length.
    pub(super) marks: Option<&'a [u32]>,
    /// The name of the elements' type.
    pub(super) element: &'static str,
}

impl<'a> Records<'a> {
    /// One record of `width` elements for each hash.
    pub fn fixed<T: Plain>(hashes: &'a [u32], elements: &'a [T], width: usize) -> Self {
        let width = Some(width * size_of::<T>());
        Self { hashes, bytes: elements.as_bytes(), width, marks: None, element: type_name::<T>() }
    }

    /// Like [`fixed`](Self::fixed), with a number that travels beside each record.
    pub fn tagged<T: Plain>(hashes: &'a [u32], elements: &'a [T], width: usize, tags: &'a [u32]) -> Self {
        Self { marks: Some(tags), ..Self::fixed(hashes, elements, width) }
    }

    /// Records of any lengths, back to back in `bytes`.
    pub fn ragged(hashes: &'a [u32], bytes: &'a [u8], lengths: &'a [u32]) -> Self {
        Self { hashes, bytes, width: None, marks: Some(lengths), element: type_name::<u8>() }
    }

    /// The number of records.
    #[inline]
    pub fn len(&self) -> usize {
        self.hashes.len()
    }

    /// Whether there is none.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.hashes.is_empty()
    }

    pub(super) fn check(&self) -> Result<()> {
        let count = self.len();
        require!(count <= u32::MAX as usize, "a rank sends at most {} records in a round", u32::MAX);
        require!(self.marks.is_none_or(|marks| marks.len() == count), "{count} hashes need as many tags or lengths");
        let bytes = self.bytes_of(0..count);
        require!(bytes == self.bytes.len(), "{count} records should take {bytes} bytes, not {}", self.bytes.len());
        Ok(())
    }

    pub(super) fn lengths(&self) -> Option<&'a [u32]> {
        self.marks.filter(|_| self.width.is_none())
    }

    pub(super) fn bytes_of(&self, records: Range<usize>) -> usize {
        match self.lengths() {
            Some(lengths) => lengths[records].iter().map(|&length| length as usize).sum(),
            None => records.len().saturating_mul(self.width.unwrap_or(0)),
        }
    }

    /// Sets `starts` to where each ragged record starts, and the last ends.
    pub(super) fn find_starts(&self, starts: &mut Buffer<u64>) -> Result<()> {
        let Some(lengths) = self.lengths() else { return Ok(()) };
        starts.set_len(lengths.len() + 1)?;
        let starts = &mut starts[..];
        starts[0] = 0;
        lengths.iter().enumerate().for_each(|(at, &length)| starts[at + 1] = starts[at] + u64::from(length));
        Ok(())
    }

    pub(super) fn split_at(&self, count: usize) -> (Self, Self) {
        let (hashes, bytes) = (self.hashes.split_at(count), self.bytes.split_at(self.bytes_of(0..count)));
        let marks = self.marks.map(|marks| marks.split_at(count));
        (
            Self { hashes: hashes.0, bytes: bytes.0, marks: marks.map(|marks| marks.0), ..*self },
            Self { hashes: hashes.1, bytes: bytes.1, marks: marks.map(|marks| marks.1), ..*self },
        )
    }
}

/// Some of the records that arrive in a round. Their order depends only on the job and P.
#[derive(Clone, Copy, Debug)]
pub struct Arrivals<'a> {
    pub(super) count: usize,
    pub(super) bytes: &'a [u8],
    pub(super) width: Option<usize>,
    pub(super) marks: &'a [u32],
}

impl<'a> Arrivals<'a> {
    /// The number of records.
    #[inline]
    pub fn len(&self) -> usize {
        self.count
    }

    /// Whether there is none.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// The records back to back, as the elements that they were sent as.
    ///
    /// # Panics
    /// If the bytes are not a whole number of `T`.
    pub fn elements<T: Plain>(&self) -> &'a [T] {
        <[T]>::ref_from_bytes(self.bytes).expect("records are read as the type that they were sent as")
    }

    /// Each record's tag, or its length if the records are ragged. Empty if they have neither.
    #[inline]
    pub fn tags(&self) -> &'a [u32] {
        self.marks
    }

    /// Each record's bytes.
    pub fn iter(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let Self { count, bytes, width, marks } = *self;
        (0..count).scan(bytes, move |rest, index| rest.split_off(..width.unwrap_or_else(|| marks[index] as usize)))
    }
}
