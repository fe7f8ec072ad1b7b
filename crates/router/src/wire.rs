//! What passes between a rank and its router, and between routers: records, each a [`Head`] and its bytes.

use std::io;
use std::ops::Range;

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, TryFromBytes};

use crate::limits::{BATCHED_RECORD_BYTES, LONE_RECORD_BYTES, MARKS, MOST_RESERVED_BYTES, SHEAF_BYTES};

/// The partner of a spread.
pub const EVERYONE: u32 = u32::MAX;

/// A rank's frame in a spread starts with so many bytes on which all must agree. It gets back another's that differ, if
/// any do. Then come the length of the rest as a `u64`, the [`Maxima`], any [`Riders`], and the segments.
pub const TERMS_BYTES: usize = 32;

/// Every frame starts with its terms, and the length of its payload as a `u64`.
pub const FRAME_HEADER_BYTES: usize = TERMS_BYTES + 8;

pub(crate) type Terms = [u8; TERMS_BYTES];

pub(crate) fn frame_header(terms: &Terms, payload_bytes: usize) -> [u8; FRAME_HEADER_BYTES] {
    let mut header = [0; FRAME_HEADER_BYTES];
    header[..TERMS_BYTES].copy_from_slice(terms);
    header[TERMS_BYTES..].copy_from_slice((payload_bytes as u64).as_bytes());
    header
}

/// One of the small frames of a sheaf.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, packed)]
pub struct SheafLane {
    /// The rank at its other end.
    pub rank: u32,
    /// Of its payload.
    pub bytes: u16,
}

/// The body of a [`Kind::Sheaf`] or a [`Kind::WantSheaf`].
#[derive(Clone, Copy)]
pub(crate) struct Sheaf<'a> {
    pub terms: &'a Terms,
    pub lanes: &'a [SheafLane],
    pub payloads: &'a [u8],
}

impl<'a> Sheaf<'a> {
    pub fn read(record: &'a [u8]) -> io::Result<Self> {
        let (terms, rest) = record[HEAD_BYTES..].split_first_chunk().ok_or_else(malformed)?;
        let (count, rest) = u16::read_from_prefix(rest).map_err(|_| malformed())?;
        let (lanes, payloads) =
            <[SheafLane]>::ref_from_prefix_with_elems(rest, count.into()).map_err(|_| malformed())?;
        let bytes: usize = lanes.iter().map(|lane| usize::from(lane.bytes)).sum();
        let is_whole = payloads.len() == if Head::of(record).kind() == Some(Kind::Sheaf) { bytes } else { 0 };
        let is_sound = is_whole && (1..=SHEAF_BYTES).contains(&(lanes.len() * FRAME_HEADER_BYTES + bytes));
        is_sound.then_some(Self { terms, lanes, payloads }).ok_or_else(malformed)
    }

    /// What its frames take of their sender's credit.
    pub fn credit_bytes(&self) -> usize {
        self.lanes.len() * FRAME_HEADER_BYTES + self.payloads.len()
    }

    /// Splits off the first lanes.
    pub fn take(&mut self, count: usize) -> Self {
        let lanes = self.lanes.split_off(..count).expect("it has as many");
        let payloads = take(&mut self.payloads, lanes.iter().map(|lane| usize::from(lane.bytes)).sum());
        Self { terms: self.terms, lanes, payloads }
    }

    pub fn record(&self, from: u32) -> Vec<u8> {
        let count = self.lanes.len() as u16;
        let parts = [self.terms, count.as_bytes(), self.lanes.as_bytes(), self.payloads];
        let bytes = parts.iter().map(|part| part.len()).sum();
        let mut record = Head::new(Kind::Sheaf, from, self.lanes[0].rank, 0, bytes).record();
        parts.iter().for_each(|part| record.extend_from_slice(part));
        record
    }
}

/// Some bytes in one of a rank's [boxes](crate::Boxes).
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Span {
    /// Counted from the start of its first box.
    pub start: u64,
    /// How many they are.
    pub bytes: u64,
}

impl Span {
    /// Some of these bytes.
    pub fn part(self, range: &Range<usize>) -> Self {
        assert!(range.end as u64 <= self.bytes);
        Self { start: self.start + range.start as u64, bytes: range.len() as u64 }
    }
}

/// Where a frame's payload lies. The second span is often empty.
pub type Place = [Span; 2];

/// A frame that stays in its sender's box.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Lent {
    /// Its start.
    pub header: [u8; FRAME_HEADER_BYTES],
    /// The rest.
    pub place: Place,
}

/// A frame that a router has put into its receiver's box.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Landed {
    /// Its start.
    pub header: [u8; FRAME_HEADER_BYTES],
    /// Where its payload starts, in the room of a [`Kind::WantWithin`].
    pub offset: u64,
    /// The size of the payload.
    pub bytes: u64,
}

/// Numbers that each rank adds to a spread. It gets back the largest of each.
pub type Maxima = [u32; 4];

/// How many `u64` follow the maxima: some that are summed over all ranks, and then some of which each gets the largest.
#[derive(Clone, Copy, Debug, Default, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Riders {
    /// Sums wrap around.
    pub sums: u16,
    /// These come on top of the [`Maxima`].
    pub maxima: u16,
}

impl Riders {
    /// The bytes of a payload that come before its segments.
    pub fn front_bytes(self) -> usize {
        size_of::<Maxima>() + size_of::<u64>() * (usize::from(self.sums) + usize::from(self.maxima))
    }

    /// As the `number` of a head.
    pub fn number(self) -> u32 {
        zerocopy::transmute!(self)
    }
}

/// A place in a frame's segments from which they can be read.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
pub struct Mark {
    pub(crate) offset: u64,
    /// The rank from which the next gap counts.
    pub(crate) next_rank: u32,
}

/// Where the segments start for each of some evenly spaced ranks, and those after it.
pub type Marks = [Mark; MARKS];

/// A power of two, so that marks mostly fall where machines change.
pub(crate) fn ranks_per_mark(ranks: u32) -> usize {
    (ranks as usize).next_power_of_two().div_ceil(MARKS)
}

/// The marks of a frame's segments, in a job of so many ranks.
pub fn marks(all: &[u8], ranks: u32) -> Marks {
    let (mut segments, step) = (Segments::new(all, ranks), ranks_per_mark(ranks));
    std::array::from_fn(|mark| {
        let mut ahead = segments;
        while ahead.next().is_some_and(|(rank, _)| (rank as usize) < mark * step) {
            segments = ahead;
        }
        Mark { offset: (all.len() - segments.rest.len()) as u64, next_rank: segments.next_rank as u32 }
    })
}

/// A rank's frame of a spread that stays in its box until it has the result.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct LentPost {
    /// Its start.
    pub header: [u8; FRAME_HEADER_BYTES],
    /// The rest.
    pub payload: Span,
    /// Those of its segments.
    pub marks: Marks,
}

/// What a record is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes)]
#[repr(u8)]
pub enum Kind {
    /// From a rank: a whole frame for `to`. If `number` is 1, it does not wait to share packets with other ranks' frames.
    Frame = 1,
    /// From a rank: it wants the next frame of `from`, and calls that wish `number`.
    Want,
    /// Part of a frame. To a rank, `number` is that of its wish.
    Piece,
    /// The part that ends a frame.
    LastPiece,
    /// To a rank: its result of a spread, which has [runs](crate::Runs), or a sheaf. `from` is the rank whose terms it starts with.
    Spread,
    /// Between routers: the ranks of router `from` have taken `number` bytes of what rank `to` has sent them.
    Credit,
    /// Between routers: part of one's hop message in hop `number` of the spread that is numbered `from`.
    PartOfHopMessage,
    /// The end of that hop message, with what its sender has heard of all ranks.
    EndOfHopMessage,
    /// Rank `from` has left, after `number` spreads.
    Gone,
    /// From a rank: a frame for `to` that is [`Lent`] until its [tally](crate::Tally) counts it as returned.
    Lend,
    /// The same, and until it has had all frames with these terms, early ones may be kept in this one's place.
    Give,
    /// From a rank: a wish, with the [`Place`] for a payload of just that size.
    WantAt,
    /// From a rank: a wish, or its next spread, with a [`Span`] of room for a payload of any size.
    WantWithin,
    /// To a rank: the frame of wish `number`, or of a spread, has [`Landed`].
    Landed,
    /// From a rank, and between routers: small frames of `from`. It has their terms, their number as a `u16`, a
    /// [`SheafLane`] for each, and then their payloads.
    Sheaf,
    /// From a rank: a wish for the next frames of several ranks, given as a sheaf with no payloads. It gets them as one.
    WantSheaf,
    /// Between routers: spread `from` is large, and the sender can take a hop message of any size in hop `number`.
    Ready,
    /// From a rank: its whole frame of a spread. `number` stands for its [`Riders`].
    Post,
    /// The same as a [`LentPost`].
    LendPost,
    /// Between routers: rank `from` lacks the credit for the `number` bytes that remain of its frame for rank `to`.
    AskCredit,
    /// The answer of router `from`: rank `to` has its full credit for that frame, or for good if `number` is 1.
    Grant,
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
        Kind::try_read_from_bytes(&[u8::try_from(self.kind).ok()?]).ok()
    }

    /// Whether it belongs to a spread, and is for the router at the link's other end.
    pub(crate) fn is_hop_message(&self) -> bool {
        use Kind::*;
        matches!(self.kind(), Some(PartOfHopMessage | EndOfHopMessage | Ready))
    }

    pub(crate) fn is_piece(&self) -> bool {
        matches!(self.kind(), Some(Kind::Piece | Kind::LastPiece))
    }

    /// Whether this record, on its way to a rank, is the last for one wish that is not for a sheaf.
    pub fn ends_frame(&self) -> bool {
        matches!(self.kind(), Some(Kind::LastPiece | Kind::Landed))
    }

    /// Whether the bytes that follow have a seal to themselves.
    pub(crate) fn is_lone(&self) -> bool {
        (BATCHED_RECORD_BYTES as u64..=LONE_RECORD_BYTES as u64).contains(&self.bytes)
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

    /// Reads only what comes before the next segment's bytes: its rank and its length.
    #[inline(always)]
    pub(crate) fn start(&mut self) -> Option<(u32, usize)> {
        let mut rest = self.rest;
        let rank = self.next_rank.checked_add(take_number(&mut rest)?).filter(|&rank| rank < self.ranks as usize)?;
        let length = take_number(&mut rest)?;
        (self.rest, self.next_rank) = (rest, rank + 1);
        Some((rank as u32, length))
    }
}

impl<'a> Iterator for Segments<'a> {
    type Item = (u32, &'a [u8]);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let mut after = *self;
        let (rank, length) = after.start()?;
        let bytes = after.rest.split_off(..length)?;
        *self = after;
        Some((rank, bytes))
    }
}
