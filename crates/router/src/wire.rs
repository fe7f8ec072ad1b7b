//! What passes between a rank and its router, and between routers: records, each a [`Head`] and its bytes.

use std::borrow::Cow;
use std::io;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::limits::MOST_RESERVED_BYTES;

/// The partner of a spread.
pub const EVERYONE: u32 = u32::MAX;

/// A rank's frame in a spread starts with so many bytes on which all must agree. It gets back another's that differ, if
/// any do. Then come the length of the rest as a `u64`, the [`Maxima`], and the segments.
pub const TERMS_BYTES: usize = 32;

/// Numbers that each rank adds to a spread. It gets back the largest of each.
pub type Maxima = [u32; 4];

/// What a record is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// From a rank: a whole frame for `to`.
    Frame = 1,
    /// From a rank: it wants the next frame of `from`, and calls that wish `number`.
    Want,
    /// Part of a frame. To a rank, `number` is that of its wish.
    Piece,
    /// The part that ends a frame.
    LastPiece,
    /// To a rank: part of its frame of a spread. `from` is the rank whose terms it starts with.
    Spread,
    /// Between routers: the ranks of router `from` have taken `number` bytes of what rank `to` has sent them.
    Credit,
    /// Between routers: part of one's share of hop `number` of a spread, on grid `to`.
    PartOfParcel,
    /// The part that ends it.
    LastOfParcel,
    /// Rank `from` has left, after `number` spreads.
    Gone,
}

/// The start of a record.
#[derive(Clone, Copy, Debug, Default, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Head {
    kind: u32,
    /// See [`Kind`].
    pub from: u32,
    /// See [`Kind`].
    pub to: u32,
    /// See [`Kind`].
    pub number: u32,
    /// The bytes that follow.
    pub bytes: u64,
}

/// The size of a [`Head`].
pub const HEAD_BYTES: usize = size_of::<Head>();

impl Head {
    /// A head with these fields.
    pub fn new(kind: Kind, from: u32, to: u32, number: u32, bytes: usize) -> Self {
        Self { kind: kind as u32, from, to, number, bytes: bytes as u64 }
    }

    /// `None` if the head is damaged.
    pub fn kind(&self) -> Option<Kind> {
        use Kind::*;
        [Frame, Want, Piece, LastPiece, Spread, Credit, PartOfParcel, LastOfParcel, Gone]
            .get(self.kind.wrapping_sub(1) as usize)
            .copied()
    }

    /// A record that has this head, and room for its bytes.
    pub(crate) fn record(self) -> Vec<u8> {
        let mut record = Vec::with_capacity(HEAD_BYTES + self.bytes.min(MOST_RESERVED_BYTES as u64) as usize);
        record.extend_from_slice(self.as_bytes());
        record
    }

    pub(crate) fn of(record: &[u8]) -> Self {
        Self::read_from_prefix(record).expect("a record starts with its head").0
    }

    pub(crate) fn rewrite(self, record: &mut [u8]) {
        record[..HEAD_BYTES].copy_from_slice(self.as_bytes());
    }
}

/// Collects a head from bytes that come in any portions.
#[derive(Default)]
pub(crate) struct HeadReader {
    head: Head,
    read: usize,
}

impl HeadReader {
    pub fn take(&mut self, bytes: &mut &[u8]) -> Option<Head> {
        let part = take(bytes, HEAD_BYTES - self.read);
        self.head.as_mut_bytes()[self.read..][..part.len()].copy_from_slice(part);
        self.read = (self.read + part.len()) % HEAD_BYTES;
        (self.read == 0 && !part.is_empty()).then_some(self.head)
    }
}

/// Collects whole records from bytes that come in any portions.
#[derive(Default)]
pub(crate) struct RecordReader {
    head: HeadReader,
    /// With the bytes that it still lacks.
    open: Option<(Vec<u8>, u64)>,
}

impl RecordReader {
    /// Hands over each record that these bytes end. If they are exactly one, they are not copied again.
    pub fn take_all(
        &mut self,
        bytes: Cow<'_, [u8]>,
        mut each: impl FnMut(Vec<u8>) -> io::Result<()>,
    ) -> io::Result<()> {
        let is_one_record = Head::read_from_prefix(&bytes).is_ok_and(|(head, rest)| head.bytes == rest.len() as u64);
        if is_one_record && self.open.is_none() && self.head.read == 0 {
            return each(bytes.into_owned());
        }
        let mut rest = &*bytes;
        std::iter::from_fn(|| self.take(&mut rest)).try_for_each(each)
    }

    pub fn take(&mut self, bytes: &mut &[u8]) -> Option<Vec<u8>> {
        if self.open.is_none() {
            self.open = self.head.take(bytes).map(|head| (head.record(), head.bytes));
        }
        let (record, missing) = self.open.as_mut()?;
        let part = take(bytes, *missing as usize);
        record.extend_from_slice(part);
        *missing -= part.len() as u64;
        self.open.take_if(|(_, missing)| *missing == 0).map(|(record, _)| record)
    }
}

/// Splits off up to `most` bytes.
pub(crate) fn take<'a>(bytes: &mut &'a [u8], most: usize) -> &'a [u8] {
    bytes.split_off(..most.min(bytes.len())).expect("no more than there is")
}

pub(crate) fn malformed() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "what it sent does not decode")
}

/// The most bytes that [`put_number`] writes.
pub const MAX_NUMBER_BYTES: usize = 10;

/// The bytes that [`put_number`] writes.
#[inline(always)]
pub fn number_bytes(number: usize) -> usize {
    (number | 1).ilog2() as usize / 7 + 1
}

/// Writes a number, seven bits to a byte.
#[inline(always)]
pub fn put_number(mut number: usize, mut put: impl FnMut(u8)) {
    while number >= 0x80 {
        put(number as u8 | 0x80);
        number >>= 7;
    }
    put(number as u8);
}

/// Reads what [`put_number`] wrote.
#[inline(always)]
pub fn take_number(bytes: &mut &[u8]) -> Option<usize> {
    let mut number = 0;
    for shift in (0..usize::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        number |= usize::from(byte & 0x7F) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

/// Writes what comes before each segment's bytes: how many ranks it skips, and its length.
#[derive(Clone, Copy, Default)]
pub struct SegmentWriter {
    next_rank: u32,
}

impl SegmentWriter {
    /// Starts a segment. Ranks must ascend.
    #[inline(always)]
    pub fn start(&mut self, rank: u32, bytes: usize, mut put: impl FnMut(u8)) {
        put_number((rank - self.next_rank) as usize, &mut put);
        put_number(bytes, put);
        self.next_rank = rank + 1;
    }
}

/// Reads segments, each a rank and its bytes. It stops early at one that is damaged.
#[derive(Clone, Copy)]
pub struct Segments<'a> {
    /// What has not been read. Check that it is empty in the end.
    pub rest: &'a [u8],
    pub(crate) next_rank: usize,
    ranks: u32,
}

impl<'a> Segments<'a> {
    /// The segments in `bytes`, in a job of so many ranks.
    pub fn new(bytes: &'a [u8], ranks: u32) -> Self {
        Self { rest: bytes, next_rank: 0, ranks }
    }
}

impl<'a> Iterator for Segments<'a> {
    type Item = (u32, &'a [u8]);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let mut rest = self.rest;
        let rank = self.next_rank.checked_add(take_number(&mut rest)?).filter(|&rank| rank < self.ranks as usize)?;
        let length = take_number(&mut rest)?;
        let bytes = rest.split_off(..length)?;
        (self.rest, self.next_rank) = (rest, rank + 1);
        Some((rank as u32, bytes))
    }
}
