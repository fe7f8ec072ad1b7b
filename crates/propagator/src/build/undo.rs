//! What a stage's blocks have overwritten in the rows that arrived, until its verdict.

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::bits::SLACK;
use hashferry_packed::unaligned::{read, write};

use super::row::{self, TAG_BYTES};
use super::terms::Terms;

/// In place of a distance that two bytes cannot hold. The place itself follows.
const FAR: i16 = i16::MIN;

pub struct UndoLog {
    /// For each row: its distance from the one before, and its old head without the tag.
    bytes: Buffer<u8>,
    last_place: usize,
}

impl UndoLog {
    pub fn new(budget: &Budget) -> Self {
        Self { bytes: Buffer::new(budget), last_place: 0 }
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.last_place = 0;
    }

    pub fn discard(&mut self) {
        self.bytes.discard();
    }

    pub fn age(&mut self) {
        self.bytes.age();
    }

    /// Notes the heads of some rows, each of which may be noted once in a stage, and marks them as settled.
    #[inline(always)]
    pub fn note(&mut self, terms: &mut Terms, places: impl ExactSizeIterator<Item = usize>) -> Result<()> {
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
            rows[place - head_bytes - TAG_BYTES] |= row::SETTLED_TAG;
        }
        self.last_place = last_place;
        self.bytes.truncate(start + end);
        Ok(())
    }

    /// Gives those rows their heads back. They stay marked, which does no harm, since no cosines are then due.
    pub fn undo(&self, terms: &mut Terms) {
        let (head_bytes, mut log, mut place) = (terms.form().head_bytes(), &self.bytes[..], 0usize);
        while let Some((&distance, rest)) = log.split_first_chunk() {
            (place, log) = match i16::from_le_bytes(distance) {
                FAR => (u64::from_le_bytes(read(rest, 0)) as usize, &rest[8..]),
                distance => (place.wrapping_add_signed(distance.into()), rest),
            };
            terms.sheets.bytes[place - head_bytes..place].copy_from_slice(&log[..head_bytes]);
            log = &log[head_bytes..];
        }
    }
}
