//! A rank's frame in a spread, which is cut into bundles a stretch at a time.

use std::io;
use std::ops::Range;

use zerocopy::FromBytes;

use super::bundle::{Bundle, Slice};
use super::news::News;
use crate::Placement;
use crate::limits::BUNDLE_BYTES;
use crate::shared::Stretch;
use crate::wire::{FRAME_HEADER_BYTES, LentPost, Marks, Riders, Segments, Terms, malformed, marks, take};

/// Where a frame's segments lie.
enum Store {
    Box(Stretch),
    /// They have come through the ring, since they are few or the rank has no boxes.
    Heap(Vec<u8>),
}

pub(in crate::switch) struct Frame {
    pub(super) terms: Terms,
    pub(super) riders: Riders,
    pub(super) news: News,
    source: u32,
    store: Store,
    marks: Marks,
}

/// How far some of a frame's segments have been read.
pub(super) struct Cursor {
    unread: Range<usize>,
    /// The rank from which the next gap counts.
    next_rank: usize,
    /// In a long segment, which is for the rank before that.
    next_slice: Option<Slice>,
}

impl Cursor {
    pub fn unread_bytes(&self) -> usize {
        self.unread.len()
    }
}

impl Frame {
    /// A whole frame, with its header, in a job of so many ranks.
    pub fn copied((source, ranks): (u32, u32), riders: Riders, mut bytes: Vec<u8>) -> io::Result<Self> {
        let front = bytes.get(..FRAME_HEADER_BYTES + riders.front_bytes()).ok_or_else(malformed)?;
        let (terms, front_bytes) = (*front.first_chunk().expect("it starts with the terms"), front.len());
        let news = News::of_rank((source, terms), riders, &front[FRAME_HEADER_BYTES..], bytes.len());
        bytes.drain(..front_bytes);
        Ok(Self { terms, riders, news, source, marks: marks(&bytes, ranks), store: Store::Heap(bytes) })
    }

    /// A frame whose payload stays in its rank's box.
    pub fn lent(source: u32, riders: Riders, post: &LentPost, mut payload: Stretch) -> io::Result<Self> {
        let (mut front, terms) = (Vec::new(), Terms::read_from_prefix(&post.header).expect("they come first").0);
        let segments_bytes = payload.len().checked_sub(riders.front_bytes()).ok_or_else(malformed)?;
        payload.part(0..riders.front_bytes()).append_to(&mut front)?;
        let news = News::of_rank((source, terms), riders, &front, FRAME_HEADER_BYTES + payload.len());
        payload.skip(front.len());
        let offsets = post.marks.iter().map(|mark| mark.offset).chain([segments_bytes as u64]);
        let is_sound = { post.marks[0].offset } == 0 && offsets.is_sorted();
        let frame = Self { terms, riders, news, source, marks: post.marks, store: Store::Box(payload) };
        is_sound.then_some(frame).ok_or_else(malformed)
    }

    fn segments_bytes(&self) -> usize {
        match &self.store {
            Store::Box(stretch) => stretch.len(),
            Store::Heap(bytes) => bytes.len(),
        }
    }

    /// At the start of the segments from one mark up to another.
    pub(super) fn cursor(&self, marks: &Range<usize>) -> Cursor {
        let end = self.marks.get(marks.end).map_or(self.segments_bytes(), |mark| mark.offset as usize);
        let first = self.marks[marks.start];
        Cursor { unread: first.offset as usize..end, next_rank: first.next_rank as usize, next_slice: None }
    }

    /// Reads as much as fits `buffer`, and hands `pack` each bundle with its router. Returns how many bytes that was.
    pub(super) fn read(
        &self,
        cursor: &mut Cursor,
        buffer: &mut [u8],
        placement: &Placement,
        pack: impl FnMut(u32, &Bundle<'_>) -> io::Result<()>,
    ) -> io::Result<usize> {
        let (start, count) = (cursor.unread.start, cursor.unread.len().min(buffer.len()));
        let bytes = match &self.store {
            Store::Box(stretch) => stretch.read(start, &mut buffer[..count]).map(|()| &buffer[..count])?,
            Store::Heap(bytes) => &bytes[start..][..count],
        };
        // A short segment that the buffer has cut off is read again with the next.
        let taken = count - cursor.cut(self.source, bytes, placement, pack)?.len();
        cursor.unread.start += taken;
        let is_sound = taken > 0 && !(cursor.unread.is_empty() && cursor.next_slice.is_some());
        is_sound.then_some(taken).ok_or_else(malformed)
    }
}

impl Cursor {
    /// Returns the bytes that are left, which start a short segment.
    fn cut<'a>(
        &mut self,
        source: u32,
        mut bytes: &'a [u8],
        placement: &Placement,
        mut pack: impl FnMut(u32, &Bundle<'_>) -> io::Result<()>,
    ) -> io::Result<&'a [u8]> {
        while !bytes.is_empty() {
            let mut segments = Segments::new(bytes, placement.ranks());
            if let Some(slice) = self.next_slice {
                segments.next_rank = self.next_rank - 1;
                segments.rest = take(&mut bytes, BUNDLE_BYTES.min(slice.segment_bytes - slice.start));
                pack(placement.router_of[segments.next_rank], &Bundle { source, segments, slice: Some(slice) })?;
                let start = slice.start + segments.rest.len();
                self.next_slice = (start < slice.segment_bytes).then_some(Slice { start, ..slice });
                continue;
            }
            segments.next_rank = self.next_rank;
            let mut after = segments;
            let Some((rank, segment_bytes)) = after.start() else { break };
            if segment_bytes.saturating_add(bytes.len() - after.rest.len()) > BUNDLE_BYTES {
                (self.next_slice, self.next_rank) = (Some(Slice { start: 0, segment_bytes }), after.next_rank);
                bytes = after.rest;
                continue;
            }
            let (router, mut ahead) = (placement.router_of[rank as usize], segments);
            ahead.rest = &bytes[..bytes.len().min(BUNDLE_BYTES)];
            let (most_bytes, mut taken) = (ahead.rest.len(), ahead);
            while ahead.next().is_some_and(|(rank, _)| placement.router_of[rank as usize] == router) {
                taken = ahead;
            }
            (segments.rest, self.next_rank) = (take(&mut bytes, most_bytes - taken.rest.len()), taken.next_rank);
            if segments.rest.is_empty() {
                break;
            }
            pack(router, &Bundle { source, segments, slice: None })?;
        }
        Ok(bytes)
    }
}
