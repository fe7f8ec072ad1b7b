//! A rank's result of a spread. It goes into the rank's box as far as that has room, and then through the ring.

use std::io;

use zerocopy::IntoBytes;

use super::bundle::Slice;
use super::{Queue, Record};
use crate::limits::RESULT_PART_BYTES;
use crate::shared::Stretch;
use crate::wire::{
    HEAD_BYTES, Head, Kind, Landed, MAX_NUMBER_BYTES, Maxima, SegmentWriter, Terms, frame_header, malformed, take,
};

pub(super) struct Outcome {
    room: Option<Stretch>,
    /// The maxima, and the segments that are in the room.
    front_bytes: usize,
    /// Records with the other segments, whose heads are filled in last.
    parts: Vec<Vec<u8>>,
    first_part_bytes: usize,
    writer: SegmentWriter,
    last_source: Option<u32>,
    /// Of its segment.
    missing_bytes: usize,
}

impl Outcome {
    pub fn new(room: Option<Stretch>, expected_bytes: usize) -> Self {
        Self {
            room: room.filter(|room| room.len() >= size_of::<Maxima>()),
            front_bytes: size_of::<Maxima>(),
            parts: Vec::new(),
            first_part_bytes: RESULT_PART_BYTES.min(HEAD_BYTES + 2 * (MAX_NUMBER_BYTES + expected_bytes)),
            writer: SegmentWriter::default(),
            last_source: None,
            missing_bytes: 0,
        }
    }

    /// Adds a segment, or a slice of one. Sources must ascend, and so must the slices of each.
    #[inline(always)]
    pub fn add(&mut self, source: u32, Slice { start, segment_bytes }: Slice, mut bytes: &[u8]) -> io::Result<()> {
        let is_new = self.last_source.replace(source) != Some(source);
        let is_next = if is_new {
            start == 0 && self.missing_bytes == 0
        } else {
            start > 0 && segment_bytes.checked_sub(start) == Some(self.missing_bytes)
        };
        self.missing_bytes = segment_bytes
            .checked_sub(start)
            .and_then(|rest| rest.checked_sub(bytes.len()))
            .filter(|_| is_next)
            .ok_or_else(malformed)?;
        let (most_bytes, end) = (segment_bytes.saturating_add(2 * MAX_NUMBER_BYTES), &mut self.front_bytes);
        if let Some(room) =
            self.room.as_mut().filter(|room| self.parts.is_empty() && (!is_new || most_bytes <= room.len() - *end))
        {
            let room = room.bytes_mut();
            if is_new {
                self.writer.start(source, segment_bytes, |byte| (room[*end], *end) = (byte, *end + 1));
            }
            room[*end..][..bytes.len()].copy_from_slice(bytes);
            *end += bytes.len();
            return Ok(());
        }
        let mut part = part_with_room(&mut self.parts, 2 * MAX_NUMBER_BYTES, self.first_part_bytes);
        if is_new {
            self.writer.start(source, segment_bytes, |byte| part.push(byte));
        }
        while bytes.len() > part.capacity() - part.len() {
            part.extend_from_slice(take(&mut bytes, part.capacity() - part.len()));
            part = part_with_room(&mut self.parts, 1, self.first_part_bytes);
        }
        part.extend_from_slice(bytes);
        Ok(())
    }

    /// The frame starts with the terms of rank `from`.
    pub fn send(self, [from, to]: [u32; 2], terms: Terms, maxima: Maxima, queue: &mut Queue) -> io::Result<()> {
        if self.missing_bytes > 0 {
            return Err(malformed());
        }
        let bytes = self.front_bytes + self.parts.iter().map(|part| part.len() - HEAD_BYTES).sum::<usize>();
        let header = frame_header(&terms, bytes);
        let record = |kind, body: &[u8]| Record::copied(Head::new(kind, from, to, 0, body.len()), body);
        if let Some(mut room) = self.room {
            room.bytes_mut()[..size_of::<Maxima>()].copy_from_slice(maxima.as_bytes());
            queue.push(record(Kind::Landed, Landed { header, offset: 0, bytes: self.front_bytes as u64 }.as_bytes()));
        } else {
            queue.push(record(Kind::Spread, &[&header, maxima.as_bytes()].concat()));
        }
        for mut part in self.parts {
            Head::new(Kind::Spread, from, to, 0, part.len() - HEAD_BYTES).rewrite(&mut part);
            queue.push(part);
        }
        Ok(())
    }
}

/// The last part, or a new one if that lacks the room for so many bytes.
#[inline]
fn part_with_room(parts: &mut Vec<Vec<u8>>, bytes: usize, first_part_bytes: usize) -> &mut Vec<u8> {
    if parts.last().is_none_or(|part| part.len() + bytes > part.capacity()) {
        let mut part = Vec::with_capacity(if parts.is_empty() { first_part_bytes } else { RESULT_PART_BYTES });
        part.resize(HEAD_BYTES, 0);
        parts.push(part);
    }
    parts.last_mut().expect("one has room")
}
