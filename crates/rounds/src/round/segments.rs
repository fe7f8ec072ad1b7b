//! A rank's frames in a spread, which hold the maxima and then a segment for each partner.

use std::ops::Range;

use hashferry_router::wire::{EVERYONE, MAX_NUMBER_BYTES, Maxima, SegmentWriter, Segments, number_bytes, put_number};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::error::require;
use crate::limits::MAX_DIRECT_POST_PROCESSES;
use crate::link::{Label, Links};
use crate::memory::Buffer;
use crate::{Error, Result};

/// What a rank tells all others with its frame. It hears the largest of each.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct News {
    pub has_more_passes: u32,
    pub has_late_lanes: u32,
    /// The rank's [vote](super::ballot) in an open round, and the bytes of its lanes in a post.
    pub load: u32,
    pub windows: u32,
}

impl News {
    fn max(self, other: Self) -> Self {
        let [mine, theirs]: [Maxima; 2] = zerocopy::transmute!([self, other]);
        let most: Maxima = std::array::from_fn(|at| mine[at].max(theirs[at]));
        zerocopy::transmute!(most)
    }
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

/// How the segments of a frame reach their ranks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Carrier {
    /// The routers take the frame apart, and put one together for each rank.
    Spread,
    /// Each rank gets the news and its segment in a frame of its own, which needs no router within a machine.
    Direct,
}

impl Carrier {
    pub fn of_posts(processes: u32) -> Self {
        if processes <= MAX_DIRECT_POST_PROCESSES { Self::Direct } else { Self::Spread }
    }

    /// Sends all of `outgoing`, which is one frame.
    pub fn exchange<'a>(
        self,
        links: &mut Links,
        label: Label,
        outgoing: &[u8],
        incoming: &'a mut Buffer<u8>,
    ) -> Result<(News, Arrived<'a>)> {
        if self == Self::Direct {
            return exchange_directly(links, label, outgoing, incoming);
        }
        begin(links, label, 0..outgoing.len());
        complete(links, outgoing, incoming)
    }
}

fn exchange_directly<'a>(
    links: &mut Links,
    label: Label,
    outgoing: &[u8],
    incoming: &'a mut Buffer<u8>,
) -> Result<(News, Arrived<'a>)> {
    let (rank, size) = (links.rank, links.size);
    let (mut news, rest) = News::read_from_prefix(outgoing).map_err(|_| malformed())?;
    let mut segments = Segments::new(rest, size);
    links.begin(label);
    for partner in (0..size).filter(|&partner| partner != rank) {
        links.send(partner, 0..size_of::<News>());
        links.receive_unsized(partner);
    }
    while let Some((partner, bytes)) = segments.next() {
        let end = outgoing.len() - segments.rest.len();
        links.send(partner, end - bytes.len()..end);
    }
    require!(segments.rest.is_empty(), "rank {rank} has written between the lanes of a post");
    incoming.clear();
    links.complete(outgoing, incoming)?;
    let mut lanes = Vec::with_capacity(size as usize);
    for (source, frame) in links.received() {
        let (theirs, bytes) = News::read_from_prefix(&incoming[frame]).map_err(|_| malformed())?;
        news = news.max(theirs);
        lanes.extend((!bytes.is_empty()).then_some((source, bytes)));
    }
    Ok((news, Arrived::Direct(lanes.into_iter())))
}

pub(super) fn complete<'a>(
    links: &mut Links,
    outgoing: &[u8],
    incoming: &'a mut Buffer<u8>,
) -> Result<(News, Arrived<'a>)> {
    incoming.clear();
    links.complete(outgoing, incoming)?;
    links.charge_router_for(outgoing.len().max(incoming.len()))?;
    let (news, bytes) = News::read_from_prefix(incoming).map_err(|_| malformed())?;
    Ok((news, Arrived::Spread(Segments::new(bytes, links.size))))
}

/// The segments that have come for this rank, in order of source.
#[derive(Clone)]
pub(super) enum Arrived<'a> {
    Spread(Segments<'a>),
    Direct(std::vec::IntoIter<(u32, &'a [u8])>),
}

impl<'a> Arrived<'a> {
    pub fn none() -> Self {
        Self::Spread(Segments::new(&[], 0))
    }

    /// The bytes of the next segment, which must be from this rank.
    #[inline]
    pub fn expect(&mut self, source: u32) -> Result<&'a [u8]> {
        self.next().filter(|(rank, _)| *rank == source).map(|(_, bytes)| bytes).ok_or_else(malformed)
    }

    pub fn expect_end(self) -> Result<()> {
        let is_at_end = match self {
            Self::Spread(segments) => segments.rest.is_empty(),
            Self::Direct(lanes) => lanes.len() == 0,
        };
        if is_at_end { Ok(()) } else { Err(malformed()) }
    }
}

impl<'a> Iterator for Arrived<'a> {
    type Item = (u32, &'a [u8]);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        match self {
            Self::Spread(segments) => segments.next(),
            Self::Direct(lanes) => lanes.next(),
        }
    }
}

#[cold]
pub(super) fn malformed() -> Error {
    Error::Malformed("what arrived in an open round is not what its senders announced".to_owned())
}
