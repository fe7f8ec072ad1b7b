//! A rank's frames in a spread, which hold the news, any riders, and then a segment for each partner.

use std::ops::Range;

use hashferry_router::wire::{MAX_NUMBER_BYTES, Maxima, Riders, SegmentWriter, Segments, number_bytes, put_number};
use hashferry_router::{Merged, Runs};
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
        Self::with_riders(buffer, (news, &[]), segments, bytes)
    }

    /// The same for a frame with sums, and then maxima.
    pub fn with_riders(
        buffer: &'a mut Buffer<u8>,
        (news, riders): (News, &[&[u64]]),
        segments: usize,
        bytes: usize,
    ) -> Result<Self> {
        let start = buffer.len();
        buffer.extend_from_slice(news.as_bytes())?;
        riders.iter().try_for_each(|words| buffer.extend_from_slice(words.as_bytes()))?;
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

    /// Sends all of `outgoing`, which is one frame with no riders.
    pub fn exchange<'a>(
        self,
        links: &mut Links,
        label: Label,
        outgoing: &[u8],
        incoming: &'a mut Buffer<u8>,
    ) -> Result<(News, Arrived<'a>)> {
        self.describe(links, (label, Riders::default()), outgoing)?;
        let landing = self.complete(links, Riders::default(), outgoing, incoming)?;
        Ok((landing.news, landing.segments.read(incoming, links.size)))
    }

    /// Describes the exchange of all of `outgoing` to the links.
    pub fn describe(self, links: &mut Links, (label, riders): (Label, Riders), outgoing: &[u8]) -> Result<()> {
        if self == Self::Spread {
            links.begin_spread(label, riders, 0..outgoing.len());
            return Ok(());
        }
        let (rank, size) = (links.rank, links.size);
        let mut segments = Segments::new(&outgoing[riders.front_bytes()..], size);
        links.begin(label);
        for partner in (0..size).filter(|&partner| partner != rank) {
            links.send(partner, 0..riders.front_bytes());
            links.receive_unsized(partner);
        }
        while let Some((partner, bytes)) = segments.next() {
            let end = outgoing.len() - segments.rest.len();
            links.send(partner, end - bytes.len()..end);
        }
        require!(segments.rest.is_empty(), "rank {rank} has written between the lanes of a post");
        Ok(())
    }

    /// Completes the exchange that has been described. What arrives replaces the contents of `incoming`.
    pub fn complete(
        self,
        links: &mut Links,
        riders: Riders,
        outgoing: &[u8],
        incoming: &mut Buffer<u8>,
    ) -> Result<Landing> {
        incoming.clear();
        links.complete(outgoing, incoming)?;
        if self == Self::Spread {
            if incoming.box_span().is_none() {
                links.charge_router_for(outgoing.len().max(incoming.len()))?;
            }
            let (news, words) = read_front(incoming, riders)?;
            let start = riders.front_bytes();
            let runs = Runs::find(&incoming[start..], links.size).ok_or_else(malformed)?;
            return Ok(Landing { news, riders: words.collect(), segments: Places::Spread { start, runs } });
        }
        let (mut news, words) = read_front(outgoing, riders)?;
        let (mut known, mut lanes) = (Vec::from_iter(words), Vec::with_capacity(links.size as usize));
        for (source, frame) in links.received() {
            let (theirs, words) = read_front(&incoming[frame.clone()], riders)?;
            news = news.max(theirs);
            for (index, (known, word)) in known.iter_mut().zip(words).enumerate() {
                *known = if index < riders.sums.into() { known.wrapping_add(word) } else { word.max(*known) };
            }
            let lane = frame.start + riders.front_bytes()..frame.end;
            lanes.extend((!lane.is_empty()).then_some((source, lane)));
        }
        Ok(Landing { news, riders: known, segments: Places::Direct(lanes) })
    }
}

fn read_front(frame: &[u8], riders: Riders) -> Result<(News, impl Iterator<Item = u64>)> {
    let front = frame.get(..riders.front_bytes()).and_then(|front| News::read_from_prefix(front).ok());
    let (news, words) = front.ok_or_else(malformed)?;
    Ok((news, words.as_chunks().0.iter().map(|word| u64::from_ne_bytes(*word))))
}

/// What an exchange has brought.
pub(super) struct Landing {
    pub news: News,
    /// The sums, and then the maxima.
    pub riders: Vec<u64>,
    pub segments: Places,
}

/// Where the segments lie in the incoming buffer.
pub(super) enum Places {
    Spread { start: usize, runs: Runs },
    Direct(Vec<(u32, Range<usize>)>),
}

impl Default for Places {
    fn default() -> Self {
        Self::Direct(Vec::new())
    }
}

impl Places {
    pub fn read(self, incoming: &[u8], processes: u32) -> Arrived<'_> {
        match self {
            Self::Spread { start, runs } => Arrived::Spread(runs.merge(&incoming[start..], processes)),
            Self::Direct(lanes) => Arrived::Direct(lanes.into_iter(), incoming),
        }
    }
}

/// The segments that have come for this rank, in order of source.
#[derive(Clone)]
pub(super) enum Arrived<'a> {
    Spread(Merged<'a>),
    Direct(std::vec::IntoIter<(u32, Range<usize>)>, &'a [u8]),
}

impl<'a> Arrived<'a> {
    pub fn none() -> Self {
        Places::default().read(&[], 0)
    }

    /// The bytes of the next segment, which must be from this rank.
    #[inline]
    pub fn expect(&mut self, source: u32) -> Result<&'a [u8]> {
        self.next().filter(|(rank, _)| *rank == source).map(|(_, bytes)| bytes).ok_or_else(malformed)
    }

    pub fn expect_end(mut self) -> Result<()> {
        self.next().map_or(Ok(()), |_| Err(malformed()))
    }
}

impl<'a> Iterator for Arrived<'a> {
    type Item = (u32, &'a [u8]);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        match self {
            Self::Spread(segments) => segments.next(),
            Self::Direct(lanes, all) => lanes.next().map(|(source, lane)| (source, &all[lane])),
        }
    }
}

#[cold]
pub(super) fn malformed() -> Error {
    Error::Malformed("what arrived in an open round is not what its senders announced".to_owned())
}
