//! A rank's result of a spread. It goes into the rank's box as far as that has room, and then through the ring.

use std::io;

use zerocopy::IntoBytes;

use super::{Queue, Record};
use crate::limits::RESULT_PART_BYTES;
use crate::shared::Stretch;
use crate::wire::{
    HEAD_BYTES, Head, Kind, Landed, MAX_NUMBER_BYTES, Maxima, SegmentWriter, Terms, frame_header, malformed,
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
}

impl Outcome {
    pub fn new(room: Option<Stretch>, expected_bytes: usize) -> Self {
        Self {
            room: room.filter(|room| room.len() >= size_of::<Maxima>()),
            front_bytes: size_of::<Maxima>(),
            parts: Vec::new(),
            first_part_bytes: RESULT_PART_BYTES.min(HEAD_BYTES + 2 * expected_bytes),
            writer: SegmentWriter::default(),
            last_source: None,
        }
    }

    /// Sources must ascend.
    #[inline]
    pub fn add(&mut self, source: u32, bytes: &[u8]) -> io::Result<()> {
        if self.last_source.replace(source) == Some(source) {
            return Err(malformed());
        }
        let (most_bytes, end) = (2 * MAX_NUMBER_BYTES + bytes.len(), &mut self.front_bytes);
        if let Some(room) = self.room.as_mut().filter(|room| self.parts.is_empty() && *end + most_bytes <= room.len()) {
            let room = room.bytes_mut();
            self.writer.start(source, bytes.len(), |byte| (room[*end], *end) = (byte, *end + 1));
            room[*end..][..bytes.len()].copy_from_slice(bytes);
            *end += bytes.len();
            return Ok(());
        }
        if self.parts.last().is_none_or(|part| part.len() + most_bytes > part.capacity()) {
            let usual_bytes = if self.parts.is_empty() { self.first_part_bytes } else { RESULT_PART_BYTES };
            let mut part = Vec::with_capacity(usual_bytes.max(HEAD_BYTES + most_bytes));
            part.resize(HEAD_BYTES, 0);
            self.parts.push(part);
        }
        let part = self.parts.last_mut().expect("one has room");
        self.writer.start(source, bytes.len(), |byte| part.push(byte));
        part.extend_from_slice(bytes);
        Ok(())
    }

    /// The frame starts with the terms of rank `from`.
    pub fn send(self, [from, to]: [u32; 2], terms: Terms, maxima: Maxima, queue: &mut Queue) {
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
    }
}
