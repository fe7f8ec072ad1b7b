//! What a stage's blocks have overwritten in the rows that arrived, until its verdict.

use hashferry_core::engine::{Shelf, Shelving};
use hashferry_core::{Buffer, Result, World};
use hashferry_packed::bits::SLACK;
use hashferry_packed::unaligned::{read, write};

use super::row;
use super::terms::Terms;

/// In place of a distance that two bytes cannot hold. The place itself follows.
const FAR: i16 = i16::MIN;

/// The log moves to its shelf whenever it has a byte for each of the rank's rows, and at least so many.
const LEAST_SHELVED_BYTES: usize = if cfg!(test) { 1 << 10 } else { 256 << 10 };

pub struct UndoLog {
    /// For each row: its distance from the one before, and its old head without the tag.
    bytes: Buffer<u8>,
    last_place: usize,
    /// Where each call's rows end there.
    ends: Vec<usize>,
    /// The rows before those. They are seldom read, so a tight budget can send them to the disk.
    earlier: Shelf,
}

impl UndoLog {
    pub fn new(world: &World) -> Self {
        Self {
            bytes: Buffer::new(world.budget()),
            last_place: 0,
            ends: Vec::new(),
            earlier: Shelf::new(world, "undo log", Shelving::MemoryIfRoom),
        }
    }

    /// Empties the log and a buffer, and gives each the other's memory.
    pub fn trade(&mut self, world: &World, other: &mut Buffer<u32>) {
        self.bytes.trade(other);
        self.last_place = 0;
        self.ends.clear();
        self.earlier.renew(world, Shelving::MemoryIfRoom);
    }

    /// Notes the heads of some rows, each of which may be noted once in a stage, and marks them as settled.
    #[inline(always)]
    pub fn note(&mut self, terms: &mut Terms, places: impl ExactSizeIterator<Item = usize>) -> Result<()> {
        let tagged_bytes = terms.arrived_form().head_bytes();
        let (head_bytes, rows, start) = (terms.form().head_bytes(), &mut terms.sheets.bytes[..], self.bytes.len());
        let (log, mut end) = (self.bytes.extend_by(places.len() * (10 + head_bytes) + SLACK)?, 0);
        let mut last_place = self.last_place;
        for place in places {
            let distance = place.wrapping_sub(std::mem::replace(&mut last_place, place)) as isize;
            let distance = std::hint::select_unpredictable(distance as i16 as isize == distance, distance as i16, FAR);
            write(log, end, distance.to_le_bytes());
            write(log, end + 2, (place as u64).to_le_bytes());
            end += 2 + 8 * usize::from(distance == FAR);
            write::<SLACK>(log, end, read(rows, place - head_bytes));
            end += head_bytes;
            rows[place - tagged_bytes] |= row::SETTLED_TAG;
        }
        self.last_place = last_place;
        self.bytes.truncate(start + end);
        self.ends.push(start + end);
        if self.bytes.len() < terms.len().max(LEAST_SHELVED_BYTES) { Ok(()) } else { self.shelve() }
    }

    fn shelve(&mut self) -> Result<()> {
        let mut start = 0;
        for end in self.ends.drain(..) {
            self.earlier.open().extend_from_slice(&self.bytes[std::mem::replace(&mut start, end)..end])?;
            self.earlier.seal_from(1)?;
        }
        self.bytes.clear();
        Ok(())
    }

    /// Gives those rows their heads back. They stay marked, which does no harm, since no cosines are then due.
    pub fn undo(&mut self, terms: &mut Terms) -> Result<()> {
        let (head_bytes, mut place) = (terms.form().head_bytes(), 0usize);
        let mut apply = |log: &mut &[u8]| {
            while let Some((&distance, rest)) = log.split_first_chunk() {
                (place, *log) = match i16::from_le_bytes(distance) {
                    FAR => (u64::from_le_bytes(read(rest, 0)) as usize, &rest[8..]),
                    distance => (place.wrapping_add_signed(distance.into()), rest),
                };
                terms.sheets.bytes[place - head_bytes..place].copy_from_slice(&log[..head_bytes]);
                *log = &log[head_bytes..];
            }
        };
        if !self.earlier.is_empty() {
            self.earlier.close()?;
            let mut reader = self.earlier.reader()?;
            reader.start(0..self.earlier.len(), 0..0);
            while reader.take(&mut apply)?.is_some() {}
        }
        apply(&mut &self.bytes[..]);
        Ok(())
    }
}
