//! A rank's frames in a spread, which hold the maxima and then a segment for each partner.

use std::ops::Range;

use hashferry_router::wire::{EVERYONE, MAX_NUMBER_BYTES, Maxima, SegmentWriter, Segments, number_bytes, put_number};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::link::{Label, Links};
use crate::memory::Buffer;
use crate::{Error, Result};

/// What a rank tells all others with its frame. It hears the largest of each.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct News {
    pub has_more_passes: u32,
    pub has_late_lanes: u32,
    pub lanes: u32,
    pub windows: u32,
}

const _: () = assert!(size_of::<News>() == size_of::<Maxima>());

/// Appends a frame to a buffer.
pub(super) struct FrameWriter<'a> {
    buffer: &'a mut Buffer<u8>,
    frame: Range<usize>,
    segments: SegmentWriter,
}

impl<'a> FrameWriter<'a> {
    /// Makes room for at most so many segments, with so many bytes in all.
    pub fn new(buffer: &'a mut Buffer<u8>, news: News, segments: usize, bytes: usize) -> Result<Self> {
        let start = buffer.len();
        buffer.extend_from_slice(news.as_bytes())?;
        let frame = start..buffer.len();
        // A gap between ranks takes three bytes at most, and a length seldom more.
        buffer.extend_by(bytes + 6 * segments + MAX_NUMBER_BYTES * (bytes >> 21))?;
        Ok(Self { buffer, frame, segments: SegmentWriter::default() })
    }

    /// Adds a segment of some numbers and then room for so many bytes. Returns where that starts. Ranks must ascend.
    #[inline]
    pub fn reserve(&mut self, rank: u32, numbers: &[usize], bytes: usize) -> usize {
        let (room, mut end) = (&mut self.buffer[..], self.frame.end);
        let mut put = |byte| (room[end], end) = (byte, end + 1);
        self.segments.start(rank, numbers.iter().map(|&number| number_bytes(number)).sum::<usize>() + bytes, &mut put);
        numbers.iter().for_each(|&number| put_number(number, &mut put));
        self.frame.end = end + bytes;
        end
    }

    /// Adds a segment of these bytes.
    #[inline]
    pub fn add(&mut self, rank: u32, bytes: &[u8]) {
        let start = self.reserve(rank, &[], bytes.len());
        self.buffer[start..][..bytes.len()].copy_from_slice(bytes);
    }

    /// Where the frame lies.
    pub fn finish(self) -> Range<usize> {
        self.buffer.truncate(self.frame.end);
        self.frame
    }
}

/// Describes a spread, whose incoming frame is appended to the incoming buffer.
pub(super) fn begin(links: &mut Links, label: Label, frame: Range<usize>) {
    links.begin(label);
    links.send(EVERYONE, frame);
    links.receive_unsized(EVERYONE);
}

/// Runs a spread of all of `outgoing`.
pub(super) fn exchange<'a>(
    links: &mut Links,
    label: Label,
    outgoing: &[u8],
    incoming: &'a mut Buffer<u8>,
) -> Result<(News, Segments<'a>)> {
    begin(links, label, 0..outgoing.len());
    complete(links, outgoing, incoming)
}

pub(super) fn complete<'a>(
    links: &mut Links,
    outgoing: &[u8],
    incoming: &'a mut Buffer<u8>,
) -> Result<(News, Segments<'a>)> {
    incoming.clear();
    links.complete(outgoing, incoming)?;
    links.charge_router_for(outgoing.len().max(incoming.len()))?;
    let (news, bytes) = News::read_from_prefix(incoming).map_err(|_| malformed())?;
    Ok((news, Segments::new(bytes, links.size)))
}

/// The bytes of the next segment, which must be from this rank.
#[inline]
pub(super) fn expect<'a>(segments: &mut Segments<'a>, source: u32) -> Result<&'a [u8]> {
    segments.next().filter(|(rank, _)| *rank == source).map(|(_, bytes)| bytes).ok_or_else(malformed)
}

pub(super) fn expect_end(segments: Segments<'_>) -> Result<()> {
    if segments.rest.is_empty() { Ok(()) } else { Err(malformed()) }
}

#[cold]
pub(super) fn malformed() -> Error {
    Error::Malformed("what arrived in an open round is not what its senders announced".to_owned())
}
