//! A rank's result of a spread. Segments are added as they come, in [runs](crate::runs), and go to the rank's box a few
//! kilobytes at a time. A small result goes through the ring, and so does that of a rank with no boxes.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::ops::Range;

use zerocopy::IntoBytes;

use super::bundle::Slice;
use super::news::Witness;
use crate::limits::{BOX_BYTES, LENT_BYTES};
use crate::runs::RunWriter;
use crate::shared::Stretch;
use crate::switch::Record;
use crate::wire::{Head, Kind, Landed, MAX_NUMBER_BYTES, frame_header, malformed};

pub(super) struct Inbox {
    room: Option<Stretch>,
    /// What has not been written to the room, and where it belongs.
    staged: Vec<u8>,
    staged_start: usize,
    most_staged_bytes: usize,
    /// The bytes before the first segment, and up to the end of the last.
    front_bytes: usize,
    end: usize,
    writer: RunWriter,
    /// By source: where the rest of each long segment belongs.
    unfinished: BTreeMap<u32, Range<usize>>,
}

impl Inbox {
    pub fn new(room: Option<Stretch>, front_bytes: usize, most_staged_bytes: usize, ranks: u32) -> Self {
        Self {
            room,
            staged: vec![0; front_bytes],
            staged_start: 0,
            most_staged_bytes,
            front_bytes,
            end: front_bytes,
            writer: RunWriter::new(ranks),
            unfinished: BTreeMap::new(),
        }
    }

    /// Adds a short segment.
    #[inline(always)]
    pub fn add(&mut self, source: u32, bytes: &[u8]) -> io::Result<()> {
        self.begin_segment(source, bytes.len(), bytes)
    }

    /// Adds a slice of a long one. Those of a source must come in order.
    pub fn add_slice(&mut self, source: u32, Slice { start, segment_bytes }: Slice, bytes: &[u8]) -> io::Result<()> {
        let due_bytes = segment_bytes.checked_sub(start).filter(|&due| bytes.len() <= due && due as u64 <= BOX_BYTES);
        let due_bytes = due_bytes.ok_or_else(malformed)?;
        match self.unfinished.entry(source) {
            Entry::Vacant(_) if start == 0 => {
                self.begin_segment(source, segment_bytes, bytes)?;
                let rest = self.end - (due_bytes - bytes.len())..self.end;
                self.unfinished.extend((!rest.is_empty()).then_some((source, rest)));
                Ok(())
            }
            Entry::Occupied(mut rest) if rest.get().len() == due_bytes => {
                let offset = rest.get().start;
                rest.get_mut().start += bytes.len();
                if rest.get().is_empty() {
                    rest.remove();
                }
                self.write(offset, bytes)
            }
            _ => Err(malformed()),
        }
    }

    /// Sets aside the room for a whole segment, and writes its first bytes.
    #[inline(always)]
    fn begin_segment(&mut self, source: u32, segment_bytes: usize, bytes: &[u8]) -> io::Result<()> {
        let has_room = self.staged.capacity() - self.staged.len() >= 2 * MAX_NUMBER_BYTES + bytes.len();
        if has_room && self.end == self.staged_start + self.staged.len() {
            self.writer.start(source, segment_bytes, |byte| self.staged.push(byte));
            self.end = self.staged_start + self.staged.len() + segment_bytes;
            self.staged.extend_from_slice(bytes);
            return Ok(());
        }
        let (mut numbers, mut count, start) = ([0; 2 * MAX_NUMBER_BYTES], 0, self.end);
        self.writer.start(source, segment_bytes, |byte| (numbers[count], count) = (byte, count + 1));
        self.end += count + segment_bytes;
        self.write(start, &numbers[..count]).and_then(|()| self.write(start + count, bytes))
    }

    fn write(&mut self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        if self.end as u64 > BOX_BYTES {
            return Err(malformed());
        }
        if self.room.is_none() {
            self.staged.resize(self.staged.len().max(offset + bytes.len()), 0);
            self.staged[offset..][..bytes.len()].copy_from_slice(bytes);
            return Ok(());
        }
        if offset != self.staged_start + self.staged.len() || self.staged.len() + bytes.len() > self.most_staged_bytes {
            self.flush()?;
            self.staged_start = offset;
        }
        self.staged.reserve_exact(self.most_staged_bytes.saturating_sub(self.staged.len()).max(bytes.len()));
        self.staged.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.room.iter().try_for_each(|room| room.write(self.staged_start, &self.staged))?;
        self.staged.clear();
        Ok(())
    }

    /// What hands the result to rank `to`. It starts with the witness's terms.
    pub fn finish(mut self, to: u32, Witness { terms, rank }: Witness, front: &[u8]) -> io::Result<Record> {
        if !self.unfinished.is_empty() {
            return Err(malformed());
        }
        let (header, front) = (frame_header(&terms, self.end), &front[..front.len().min(self.front_bytes)]);
        let is_all_staged = self.staged_start == 0 && self.staged.len() == self.end;
        if is_all_staged {
            self.staged[..front.len()].copy_from_slice(front);
        }
        let Some(room) = self.room.clone().filter(|_| !is_all_staged || self.end >= LENT_BYTES) else {
            let head = Head::new(Kind::Spread, rank, to, 0, header.len() + self.end);
            return Ok([head.as_bytes(), &header, &self.staged].concat().into());
        };
        self.flush()?;
        if !is_all_staged {
            room.write(0, front)?;
        }
        let landed = Landed { header, offset: 0, bytes: self.end as u64 };
        Ok(Record::copied(Head::new(Kind::Landed, rank, to, 0, size_of::<Landed>()), landed.as_bytes()))
    }

    #[cfg(test)]
    pub fn held_bytes(&self) -> usize {
        self.staged.len()
    }
}
